#include "freeze.h"

#include <stdbool.h>
#include <stddef.h>

#define OLDEST_GENERATION 2

PyObject *PyObject_GetAttrString(PyObject *, const char *), *PyObject_CallMethod(PyObject *, const char *, const char *, ...);
PyObject *PyDict_GetItemString(PyObject *, const char *), *PyCFunction_NewEx(PyMethodDef *, PyObject *, PyObject *);
int PyArg_ParseTuple(PyObject *, const char *, ...), PyList_Append(PyObject *, PyObject *);

// One that was written in Python would run signals' handlers, and the collector would swallow what those raise.
static PyObject *on_collection(PyObject *unfreeze, PyObject *arguments) {
  static bool has_unfrozen;
  PyObject *phase, *details;
  if (!PyArg_ParseTuple(arguments, "OO", &phase, &details)) return NULL;
  PyObject *generation = has_unfrozen ? NULL : PyDict_GetItemString(details, "generation");
  if (!generation || PyLong_AsLong(generation) != OLDEST_GENERATION) return Py_BuildValue("");
  has_unfrozen = true;
  return PyObject_CallNoArgs(unfreeze);
}

PyObject *freeze_heap(PyObject *self, PyObject *gc) {
  static PyMethodDef definition = {"on_collection", on_collection, METH_VARARGS, NULL};
  PyObject *unfreeze = PyObject_GetAttrString(gc, "unfreeze");
  PyObject *callback = unfreeze ? PyCFunction_NewEx(&definition, unfreeze, NULL) : NULL;
  PyObject *callbacks = callback ? PyObject_GetAttrString(gc, "callbacks") : NULL;
  return callbacks && !PyList_Append(callbacks, callback) ? PyObject_CallMethod(gc, "freeze", NULL) : NULL;
}
