// The Python module `_lanternfish_output`. It flushes what a function prints at the end of each call, so none dies with the process.
//
// Unbuffered streams would write each piece of a `print` apart, and so mix the lines of threads and processes. The functions
// are wrapped in the tables from which Python calls them, so that `print` stays the built-in one, which compilers look for.
// Once the process has started a thread or has forked, an unfinished line waits for its end, or another's text could land in it.
// So it does while there is a signal handler, since one that prints during a flush raises an error.
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/single_threaded.h>

#include "python.h"

// Standard output and error, as text and as bytes.
#define STREAMS 4

// Python passes at most five arguments, all in registers.
typedef PyObject *Method(void *, void *, void *, void *, void *);

static PyObject *streams[STREAMS], *flushes[STREAMS];
// How many wrapped calls this thread is in, and a bit for each stream that they have written to.
static __thread unsigned depth, written;
static bool has_forked;
// A bit for each signal whose handler may print.
static uint64_t handled_signals;

static void note_fork(void) { has_forked = true; }

static PyObject *call_and_flush(Method *method, void *self, void *first, void *second, void *third, void *fourth) {
  depth++;
  PyObject *result = method(self, first, second, third, fourth);
  for (int index = 0; result && __libc_single_threaded && !has_forked && !handled_signals && index < STREAMS; index++) {
    if (self == streams[index]) written |= 1 << index;
    if (depth > 1 || !(written & 1 << index)) continue;
    written &= ~(1 << index);
    PyObject *flushed = PyObject_CallNoArgs(flushes[index]);
    if (!flushed) Py_DecRef(result), result = NULL;
    Py_DecRef(flushed);
  }
  if (--depth == 0) written = 0;
  return result;
}

#define WRAPPER(name)                                                                         \
  static Method *real_##name;                                                                 \
  static PyObject *name(void *self, void *first, void *second, void *third, void *fourth) {   \
    return call_and_flush(real_##name, self, first, second, third, fourth);                   \
  }
WRAPPER(print) WRAPPER(write_text) WRAPPER(write_bytes)

static Method *real_set_handler;
static PyObject *may_print, *signal_module;
static PyObject *set_handler(void *self, void *arguments, void *count, void *third, void *fourth) {
  if ((ssize_t)count != 2) return real_set_handler(self, arguments, count, third, fourth);
  PyObject *number = ((PyObject **)arguments)[0], *handler = ((PyObject **)arguments)[1];
  bool is_handled = true;
  // This comes first, since the new handler could otherwise run in it. Other interpreters can't call ours.
  if (self == signal_module) {
    PyObject *answer = PyObject_CallFunction(may_print, "(O)", handler);
    if (!answer) return NULL;
    is_handled = PyLong_AsLong(answer);
    Py_DecRef(answer);
  }
  PyObject *result = real_set_handler(self, arguments, count, third, fourth);
  if (!result) return NULL;
  uint64_t bit = (uint64_t)1 << (PyLong_AsLong(number) & 63);
  handled_signals = is_handled ? handled_signals | bit : handled_signals & ~bit;
  return result;
}

static Method *replace(PyObject *function, Method *wrapper) {
  PyMethodDef *definition = ((PyCFunctionObject *)function)->definition;
  Method *real = (void *)definition->function;
  definition->function = (void *)wrapper;
  return real;
}

// Takes a tuple: `print`, the `write` of a text stream and that of its buffer, `signal`, a function that says whether a
// signal's handler may print, and then the `flush` of each of the streams.
static PyObject *flush_after_each_call(PyObject *self, PyObject *functions) {
  Py_IncRef(functions);
  for (int index = 0; index < STREAMS; index++) {
    flushes[index] = PyTuple_GetItem(functions, 5 + index);
    streams[index] = ((PyCFunctionObject *)flushes[index])->self;
  }
  real_print = replace(PyTuple_GetItem(functions, 0), print);
  real_write_text = replace(PyTuple_GetItem(functions, 1), write_text);
  real_write_bytes = replace(PyTuple_GetItem(functions, 2), write_bytes);
  real_set_handler = replace(PyTuple_GetItem(functions, 3), set_handler);
  signal_module = ((PyCFunctionObject *)PyTuple_GetItem(functions, 3))->self;
  may_print = PyTuple_GetItem(functions, 4);
  pthread_atfork(note_fork, NULL, NULL);
  // For extensions. Without a buffer, `puts` would write its line in two pieces.
  setvbuf(stdout, NULL, _IOLBF, 0);
  return Py_BuildValue("");
}

// A clone is a fork, but shares its output with no other process.
static PyObject *forget_forks(PyObject *self, PyObject *unused) {
  has_forked = false;
  return Py_BuildValue("");
}

static PyMethodDef methods[] = {
    {"flush_after_each_call", flush_after_each_call, METH_O, NULL},
    {"forget_forks", forget_forks, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_output", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_output(void) {
  return PyModule_Create2(&module, PYTHON_ABI_VERSION);
}
