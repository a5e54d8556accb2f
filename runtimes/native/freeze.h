// A collection writes to every object that it visits, which makes a clone copy most of the heap. So the collector passes over
// a template's objects until its first full collection.
#pragma once
#include <stdbool.h>

#include "python.h"

// Must come before the function's code. If that calls `gc.freeze` itself, nothing is unfrozen.
bool prepare_freezing(void);

PyObject *freeze_heap(PyObject *self, PyObject *unused);
PyObject *unfreeze_heap(PyObject *self, PyObject *unused);
