#include "freeze.h"

#include <stddef.h>

#define OLDEST_GENERATION 2

PyObject *PyImport_ImportModule(const char *), *PyObject_GetAttrString(PyObject *, const char *);
PyObject *PyDict_GetItemString(PyObject *, const char *), *PyCFunction_NewEx(PyMethodDef *, PyObject *, PyObject *);
int PyArg_ParseTuple(PyObject *, const char *, ...), PyList_Insert(PyObject *, ssize_t, PyObject *);

static PyObject *gc, *unfreeze, *callbacks, *(*real_freeze)(PyObject *, PyObject *);
static bool must_stay_frozen;

static PyObject *note_freeze(PyObject *module, PyObject *unused) {
  must_stay_frozen = true;
  return real_freeze(module, unused);
}

bool prepare_freezing(void) {
  PyObject *freeze = (gc = PyImport_ImportModule("gc")) ? PyObject_GetAttrString(gc, "freeze") : NULL;
  if (!freeze) return false;
  PyMethodDef *definition = ((PyCFunctionObject *)freeze)->definition;
  real_freeze = definition->function;
  definition->function = note_freeze;
  return (unfreeze = PyObject_GetAttrString(gc, "unfreeze")) && (callbacks = PyObject_GetAttrString(gc, "callbacks"));
}

PyObject *unfreeze_heap(PyObject *self, PyObject *unused) { return must_stay_frozen ? Py_BuildValue("") : PyObject_CallNoArgs(unfreeze); }

// One that was written in Python would run signals' handlers, and the collector would swallow what those raise.
static PyObject *on_collection(PyObject *self, PyObject *arguments) {
  PyObject *phase, *details;
  if (!PyArg_ParseTuple(arguments, "OO", &phase, &details)) return NULL;
  PyObject *generation = PyDict_GetItemString(details, "generation");
  return generation && PyLong_AsLong(generation) == OLDEST_GENERATION ? unfreeze_heap(NULL, NULL) : Py_BuildValue("");
}

PyObject *freeze_heap(PyObject *self, PyObject *unused) {
  static PyMethodDef definition = {"on_collection", on_collection, METH_VARARGS, NULL};
  PyObject *callback = PyCFunction_NewEx(&definition, NULL, NULL);
  // The function may pop one of its own.
  return callback && !PyList_Insert(callbacks, 0, callback) ? real_freeze(gc, NULL) : NULL;
}
