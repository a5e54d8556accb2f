// The template library as a Python module, `_lanternfish_template`.
#include "immortal.h"
#include "one_fork.h"
#include "template.h"

// The little that is needed of Python's stable ABI, so that building takes no Python headers.
typedef struct {
  const char *name;
  PyObject *(*function)(PyObject *, PyObject *);
  int flags;
  const char *doc;
} PyMethodDef;
typedef struct {
  ssize_t references;
  void *type, *init;
  ssize_t index;
  void *copy;
  const char *name, *doc;
  ssize_t size;
  PyMethodDef *methods;
  void *slots, *traverse, *clear, *free;
} PyModuleDef;
#define METH_NOARGS 4
#define METH_O 8
#define PYTHON_ABI_VERSION 3
PyObject *PyModule_Create2(PyModuleDef *, int), *Py_BuildValue(const char *, ...);
char *PyBytes_AsString(PyObject *);
long PyLong_AsLong(PyObject *);
void PyOS_BeforeFork(void), PyOS_AfterFork_Child(void);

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

static char suspects[MAX_SUSPECTS_BYTES];

// Takes, as bytes, the body of the template's `ready`.
static PyObject *set_suspects(PyObject *self, PyObject *text) {
  snprintf(suspects, sizeof suspects, "%s", PyBytes_AsString(text));
  return Py_BuildValue("");
}

// Returns only in clones, with the name of the log stream.
static PyObject *serve(PyObject *self, PyObject *unused) {
  const char *log_stream = template_serve(fork, suspects);
  PyOS_AfterFork_Child();
  return Py_BuildValue("s", log_stream);
}

// For a process with threads, in place of `before_fork`, `inspect` and `serve`. It takes the interpreter's path as bytes.
// It returns the name of the log stream in clones, or else as bytes the reason why this process can't be cloned.
static PyObject *serve_without_threads(PyObject *self, PyObject *interpreter) {
  char *waiter[] = {PyBytes_AsString(interpreter), "-ISc", "import posix\ntry:\n while posix.wait(): pass\nfinally: posix._exit(1)", NULL};
  const char *log_stream;
  PyOS_BeforeFork();
  const char *reason = one_fork_serve(suspects, waiter, &log_stream);
  PyOS_AfterFork_Child();
  return reason ? Py_BuildValue("y", reason) : Py_BuildValue("s", log_stream);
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
    {"set_suspects", set_suspects, METH_O, NULL},
    {"serve", serve, METH_NOARGS, NULL},
    {"serve_without_threads", serve_without_threads, METH_O, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_template", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_template(void) {
  one_fork_init();
  return PyModule_Create2(&module, PYTHON_ABI_VERSION);
}
