// The template library as a Python module, `_lanternfish_template`.
#include "freeze.h"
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

static PyObject *inspect_beside_threads(PyObject *self, PyObject *unused) {
  return Py_BuildValue("y", template_inspect_beside_threads());
}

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
} clocks[21];
static int clock_count;

// Python passes at most four arguments, all in registers.
static PyObject *read_clock(int index, void *first, void *second, void *third, void *fourth) {
  if (!clock_observer) return clocks[index].function(first, second, third, fourth);
  const PyMethodDef *definition = clocks[index].definition;
  PyObject *result = definition->flags == METH_VARARGS ? PyObject_CallFunction(clock_observer, "sO", definition->name, second)
                                                       : PyObject_CallFunction(clock_observer, "s()", definition->name);
  Py_DecRef(result);
  return result ? clocks[index].function(first, second, third, fourth) : NULL;
}

#define EACH_CLOCK(F) \
  F(0) F(1) F(2) F(3) F(4) F(5) F(6) F(7) F(8) F(9) F(10) F(11) F(12) F(13) F(14) F(15) F(16) F(17) F(18) F(19) F(20)
#define DEFINE_CLOCK(index)                                                              \
  static PyObject *clock_##index(void *first, void *second, void *third, void *fourth) { \
    return read_clock(index, first, second, third, fourth);                              \
  }
#define NAME_CLOCK(index) clock_##index,
EACH_CLOCK(DEFINE_CLOCK)

// Takes a tuple: a function to call before each reading, and then up to 21 built-in functions that read a clock. The first is
// given the clock's name, and its arguments if Python passes those as a tuple.
static PyObject *watch_clocks(PyObject *self, PyObject *functions) {
  void *watched[] = {EACH_CLOCK(NAME_CLOCK)};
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
  // The wrappers stay, because a built-in function's hash is made from its address.
  clock_observer = NULL;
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
  make_code_immortal(tracked, true);
  return Py_BuildValue("");
}

static PyMethodDef methods[] = {
    {"make_code_immortal", make_immortal, METH_O, NULL},
    {"allow_closing", allow_closing, METH_O, NULL},
    {"inspect", inspect, METH_NOARGS, NULL},
    {"inspect_beside_threads", inspect_beside_threads, METH_NOARGS, NULL},
    {"before_fork", before_fork, METH_NOARGS, NULL},
    {"record_draws", record_draws, METH_NOARGS, NULL},
    {"native_draws", native_draws, METH_NOARGS, NULL},
    {"watch_clocks", watch_clocks, METH_O, NULL},
    {"unwatch_clocks", unwatch_clocks, METH_NOARGS, NULL},
    {"run_fork_handlers", run_fork_handlers, METH_NOARGS, NULL},
    {"serve", serve, METH_NOARGS, NULL},
    {"freeze_heap", freeze_heap, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_template", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_template(void) {
  return prepare_freezing() ? PyModule_Create2(&module, PYTHON_ABI_VERSION) : NULL;
}
