// The template library as a Python module, `_lanternfish_template`.
#include <dirent.h>
#include <stdbool.h>
#include <sys/wait.h>

#include "template.h"

// The little that is needed of Python's stable ABI, so that building takes no Python headers.
typedef struct PyObject PyObject;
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
void PyOS_BeforeFork(void), PyOS_AfterFork_Child(void);

static bool has_other_threads(void) {
  DIR *threads = opendir("/proc/self/task");
  MUST(threads);
  int count = 0;
  for (struct dirent *entry; (entry = readdir(threads));) count += entry->d_name[0] != '.';
  closedir(threads);
  return count > 1;
}

// Some libraries, such as numpy's OpenBLAS, stop their threads at a fork and start them again when next needed.
static bool threads_outlast_a_fork(void) {
  if (!has_other_threads()) return false;
  pid_t child = fork();
  if (child == 0) _exit(0);
  if (child > 0) waitpid(child, NULL, 0);
  // The kernel lists a thread for a moment after it has been joined.
  for (int waited_ms = 0; waited_ms < 100 && has_other_threads(); waited_ms++) usleep(1000);
  return has_other_threads();
}

// Returns None, or as bytes the reason why this process can't be cloned.
static PyObject *inspect(PyObject *self, PyObject *unused) {
  return Py_BuildValue("y", threads_outlast_a_fork() ? "a native library started a thread" : template_inspect());
}

// Runs the `before` functions of `os.register_at_fork`. Once is enough, since the template runs no Python afterwards.
static PyObject *before_fork(PyObject *self, PyObject *unused) {
  PyOS_BeforeFork();
  return Py_BuildValue("");
}

static char suspects[MAX_SUSPECTS_BYTES];

// Takes, as bytes, what `serve` will report of the code that drew random values.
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

static PyMethodDef methods[] = {
    {"inspect", inspect, METH_NOARGS, NULL},
    {"before_fork", before_fork, METH_NOARGS, NULL},
    {"set_suspects", set_suspects, METH_O, NULL},
    {"serve", serve, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_template", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_template(void) {
  return PyModule_Create2(&module, PYTHON_ABI_VERSION);
}
