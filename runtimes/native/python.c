// The template library as a Python module, `_lanternfish_template`.
#include "immortal.h"
#include "python.h"
#include "template.h"

// Takes the descriptor of a connection that clones may find closed.
static PyObject *allow_closing(PyObject *self, PyObject *fd) {
  template_allow_closing(PyLong_AsLong(fd));
  return Py_BuildValue("");
}

// Returns None, or as bytes the reason why this process can't be cloned.
static PyObject *inspect(PyObject *self, PyObject *unused) { return Py_BuildValue("y", template_inspect()); }

// Runs the `before` functions of `os.register_at_fork`. Once is enough, since the template runs no Python afterwards.
static PyObject *before_fork(PyObject *self, PyObject *unused) {
  PyOS_BeforeFork();
  return Py_BuildValue("");
}

static PyObject *record_draws(PyObject *self, PyObject *unused) {
  template_record_draws();
  return Py_BuildValue("");
}

static PyObject *native_draws(PyObject *self, PyObject *unused) { return Py_BuildValue("y", template_native_draws()); }

// Clocks are watched in the tables from which Python calls them. Wrappers could be told from the real functions, would
// stay in clones wherever they had been imported by name, and can't be put in a built-in type such as `datetime`.
static PyObject *clock_observer;
static struct {
  PyMethodDef *definition;
  PyObject *(*function)(void *, void *, void *, void *);
} clocks[10];
static int clock_count;

// Python passes at most four arguments, all in registers.
#define WATCHED_CLOCK(index)                                                             \
  static PyObject *clock_##index(void *first, void *second, void *third, void *fourth) { \
    PyObject *result = PyObject_CallNoArgs(clock_observer);                              \
    Py_DecRef(result);                                                                   \
    return result ? clocks[index].function(first, second, third, fourth) : NULL;         \
  }
WATCHED_CLOCK(0) WATCHED_CLOCK(1) WATCHED_CLOCK(2) WATCHED_CLOCK(3) WATCHED_CLOCK(4)
WATCHED_CLOCK(5) WATCHED_CLOCK(6) WATCHED_CLOCK(7) WATCHED_CLOCK(8) WATCHED_CLOCK(9)

// Takes a tuple: a function to call before each reading, and then up to ten built-in functions that read a clock.
static PyObject *watch_clocks(PyObject *self, PyObject *functions) {
  void *watched[] = {clock_0, clock_1, clock_2, clock_3, clock_4, clock_5, clock_6, clock_7, clock_8, clock_9};
  Py_IncRef(clock_observer = PyTuple_GetItem(functions, 0));
  for (; clock_count < PyTuple_Size(functions) - 1; clock_count++) {
    PyMethodDef *definition = ((PyCFunctionObject *)PyTuple_GetItem(functions, clock_count + 1))->definition;
    clocks[clock_count].definition = definition;
    clocks[clock_count].function = (void *)definition->function;
    definition->function = watched[clock_count];
  }
  return Py_BuildValue("");
}

static PyObject *unwatch_clocks(PyObject *self, PyObject *unused) {
  for (int index = 0; index < clock_count; index++) clocks[index].definition->function = (void *)clocks[index].function;
  return Py_BuildValue("");
}

// Python's own are not run.
static PyObject *run_fork_handlers(PyObject *self, PyObject *unused) {
  template_run_fork_handlers();
  return Py_BuildValue("");
}

// Returns only in clones, with the name of the log stream.
static PyObject *serve(PyObject *self, PyObject *unused) {
  const char *log_stream = template_serve(fork);
  PyOS_AfterFork_Child();
  return Py_BuildValue("s", log_stream);
}

static PyObject *make_immortal(PyObject *self, PyObject *tracked) {
  make_code_immortal(tracked);
  return Py_BuildValue("");
}

static PyMethodDef methods[] = {
    {"make_code_immortal", make_immortal, METH_O, NULL},
    {"allow_closing", allow_closing, METH_O, NULL},
    {"inspect", inspect, METH_NOARGS, NULL},
    {"before_fork", before_fork, METH_NOARGS, NULL},
    {"record_draws", record_draws, METH_NOARGS, NULL},
    {"native_draws", native_draws, METH_NOARGS, NULL},
    {"watch_clocks", watch_clocks, METH_O, NULL},
    {"unwatch_clocks", unwatch_clocks, METH_NOARGS, NULL},
    {"run_fork_handlers", run_fork_handlers, METH_NOARGS, NULL},
    {"serve", serve, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_template", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_template(void) {
  return PyModule_Create2(&module, PYTHON_ABI_VERSION);
}
