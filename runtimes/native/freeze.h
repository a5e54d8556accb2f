#pragma once
#include "python.h"

// Takes the module `gc`. A collection writes to every object that it visits, which makes a clone copy most of the heap. So the
// collector passes over all objects that exist now, until its first full collection.
PyObject *freeze_heap(PyObject *self, PyObject *gc);
