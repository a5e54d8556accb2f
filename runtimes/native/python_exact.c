// The watcher as a Python module, `_lanternfish_exact`. ../lanternfish_exact.py is its only user.
#include <dlfcn.h>
#include <string.h>

#include "freeze.h"
#include "immortal.h"
#include "python.h"
#include "python_locks.h"
#include "template.h"
#include "watch.h"

#define METH_KEYWORDS 2
#define METH_FASTCALL 0x80
#define SLOT_NEW 65
// Where a type keeps `tp_alloc`, `tp_new` and `tp_as_sequence`, and where that keeps `sq_concat`, in words.
#define TYPE_ALLOCATE 38
#define TYPE_NEW 39
#define TYPE_SEQUENCE 13
#define SEQUENCE_CONCAT 1
// The same for `tp_as_number` and its slots.
#define TYPE_NUMBER 12
enum { NUMBER_ADD, NUMBER_SUBTRACT, NUMBER_MULTIPLY, NUMBER_INT = 16, NUMBER_SLOTS };
// Where an object keeps its type, and a counter its large number.
#define OBJECT_TYPE 1
#define COUNTER_NUMBER 3
#define CLOSURE_BYTES 64
#define PROTOCOL_TLS_CLIENT 16

extern PyObject _Py_NotImplementedStruct, _Py_NoneStruct, PyUnicode_Type, PyFloat_Type, PyLong_Type;
PyObject *PyMethod_New(PyObject *, PyObject *), *PyObject_Call(PyObject *, PyObject *, PyObject *);
PyObject *PyObject_Vectorcall(PyObject *, void *, size_t, PyObject *), *PyErr_Occurred(void);
PyObject *PyObject_Init(PyObject *, PyObject *), *PyObject_CallMethod(PyObject *, const char *, const char *, ...);
const char *PyBytes_AsString(PyObject *);
void *PyType_GetSlot(PyObject *, int);
int PyArg_ParseTuple(PyObject *, const char *, ...), PyGILState_Ensure(void), PyGC_Disable(void), PyGC_Enable(void);
void PyErr_Clear(void), PyGILState_Release(int);

// The fork may interrupt the interpreter anywhere: without the GIL, or with an exception under way. No collection may
// run meanwhile, because the interrupted instruction's objects can be out of the collector's sight.
static PyObject *python_before_fork, *python_after_fork, *interrupted_error[3];
static int gil_state, was_collecting;

static const char *before_fork(const char *action) {
  gil_state = PyGILState_Ensure();
  was_collecting = PyGC_Disable();
  PyErr_Fetch(&interrupted_error[0], &interrupted_error[1], &interrupted_error[2]);
  PyObject *phrase = PyObject_CallFunction(python_before_fork, "(z)", action);
  return phrase ? PyBytes_AsString(phrase) : NULL;
}

static bool after_fork(const char *log_stream) {
  if (!PyObject_CallFunction(python_after_fork, "(s)", log_stream)) return false;
  PyErr_Restore(interrupted_error[0], interrupted_error[1], interrupted_error[2]);
  if (was_collecting) PyGC_Enable();
  PyGILState_Release(gil_state);
  return true;
}

// From Python 3.14 on, importing ctypes makes a callback. The first one reads the clock and maps code, for libffi's allocator.
static void prepare_callbacks(void) {
  void *library = dlopen("libffi.so.8", RTLD_NOW);
  void *(*allocate)(size_t, void **) = library ? dlsym(library, "ffi_closure_alloc") : NULL;
  if (allocate) allocate(CLOSURE_BYTES, &(void *){NULL});
}

// Takes `before_fork` and `after_fork`.
static PyObject *begin(PyObject *self, PyObject *arguments) {
  static const struct watch_runtime runtime = {before_fork, after_fork, is_taking_python_lock};
  if (!PyArg_ParseTuple(arguments, "OO", &python_before_fork, &python_after_fork)) return NULL;
  Py_IncRef(arguments);
  prepare_callbacks();
  watch_begin(&runtime);
  return Py_BuildValue("");
}

static PyObject *fork_now(PyObject *self, PyObject *arguments) {
  const char *action = NULL;
  if (!PyArg_ParseTuple(arguments, "|s", &action)) return NULL;
  watch_fork(action);
  return Py_BuildValue("");
}

static PyObject *give_up(PyObject *self, PyObject *reason) { watch_give_up(PyBytes_AsString(reason)); }

// Takes a sample, the size of the header that does not depend on its value, and its own. Returns a real object like it, whose value
// is hidden: it can be stored and passed on, but nothing can depend on it before the fork. It is never freed.
static PyObject *hide(PyObject *self, PyObject *arguments) {
  PyObject *sample;
  ssize_t header, size;
  if (!PyArg_ParseTuple(arguments, "Onn", &sample, &header, &size)) return NULL;
  char *value = watch_hide(size);
  if (!value) return Py_BuildValue("O", &_Py_NotImplementedStruct);
  ssize_t *references = memcpy(value - header, sample, header);
  *references = 2;
  return (PyObject *)references;
}

static char *next_object;

static PyObject *take_next_object(PyObject *type, ssize_t items) {
  PyObject *object = PyObject_Init((PyObject *)next_object, type);
  return Py_IncRef(object), object;
}

// Takes a native type whose objects point into themselves, and the size of their header. Returns a new one, for `conceal`
// to hide the rest of once it has been set up. The collector does not know it, and it is never freed.
static PyObject *allocate(PyObject *self, PyObject *arguments) {
  void **type;
  ssize_t header;
  if (!PyArg_ParseTuple(arguments, "On", &type, &header)) return NULL;
  char *value = watch_hide(WATCH_PAGE_BYTES);
  if (!value) watch_give_up("it has too many deferred values");
  watch_set_hidden(value, false);
  next_object = value - header;
  void *usual = type[TYPE_ALLOCATE];
  type[TYPE_ALLOCATE] = take_next_object;
  PyObject *object = PyObject_CallMethod((PyObject *)type, "__new__", "O", type);
  type[TYPE_ALLOCATE] = usual;
  if (object != (PyObject *)next_object) watch_give_up("its generator could not be deferred");
  return object;
}

static PyObject *conceal(PyObject *self, PyObject *object) {
  watch_set_hidden((char *)((size_t)object | (WATCH_PAGE_BYTES - 1)) + 1, true);
  return Py_BuildValue("");
}

// Takes a program and one argument.
static PyObject *output_of(PyObject *self, PyObject *arguments) {
  char *command[3] = {NULL}, output[256] = "";
  if (!PyArg_ParseTuple(arguments, "ss", &command[0], &command[1])) return NULL;
  watch_run_program(command, output, sizeof output);
  return Py_BuildValue("s", output);
}

// Takes a hidden object, the object whose value it is to have, and where that value begins and ends.
static PyObject *fill(PyObject *self, PyObject *arguments) {
  char *hidden, *value;
  ssize_t start, end;
  if (!PyArg_ParseTuple(arguments, "OOnn", &hidden, &value, &start, &end)) return NULL;
  memcpy(hidden + start, value + start, end - start);
  return Py_BuildValue("");
}

static PyObject *is_hidden(PyObject *self, PyObject *object) { return PyLong_FromSsize_t(watch_is_hiding(object)); }

static PyObject *is_template(PyObject *self, PyObject *arguments) { return PyLong_FromSsize_t(is_watching); }

static PyObject *can_hold_output(PyObject *self, PyObject *length) {
  return PyLong_FromSsize_t(watch_can_hold_output(PyLong_AsLong(length)));
}

static PyObject *replace_output(PyObject *self, PyObject *arguments) {
  const char *text, *replacement;
  if (!PyArg_ParseTuple(arguments, "ss", &text, &replacement)) return NULL;
  MUST(strlen(text) == strlen(replacement));
  watch_replace_output(text, replacement);
  return Py_BuildValue("");
}

// Built-in functions are intercepted in the tables from which Python calls them, so nothing can tell them from the real ones.
// The wrappers stay, because a built-in function's hash is made from its address.
static struct hook {
  int flags;
  PyObject *(*real)(void *, void *, void *, void *);
  PyObject *stand_in;
  bool is_for_clones;
} hooks[27];
static size_t hook_count;

// Returns what a stand-in has returned, or NULL if the real function is to be called. One that fails ends the watch.
// The fork may have come in the middle of the stand-in. What it has made was then meant for a template, and is dropped.
static PyObject *take_result(PyObject *result) {
  if (result && (result == &_Py_NotImplementedStruct || !is_watching)) return Py_DecRef(result), NULL;
  if (!result) PyErr_Clear(), watch_fork("calls a built-in function in an unusual way");
  return result;
}

// Python passes at most four arguments, all in registers.
static PyObject *call_hook(const struct hook *hook, void *self, void *second, void *third, void *fourth) {
  PyObject *result = NULL;
  bool was_revealing_status = is_revealing_status, was_discarding_readings = is_discarding_readings;
  if (is_watching != hook->is_for_clones) {
    PyObject *bound = PyMethod_New(hook->stand_in, self ? self : &_Py_NoneStruct);
    if (!bound) return NULL;
    bool has_keywords = hook->flags & METH_KEYWORDS;
    // A finalizer must not find the stand-in's work half done, such as a generator with the template's seed.
    bool was_enabled = is_watching && PyGC_Disable();
    result = take_result(hook->flags & METH_FASTCALL  ? PyObject_Vectorcall(bound, second, (size_t)third, has_keywords ? fourth : NULL)
                         : hook->flags & METH_VARARGS ? PyObject_Call(bound, second, has_keywords ? third : NULL)
                                                      : PyObject_Vectorcall(bound, &second, !!(hook->flags & METH_O), NULL));
    Py_DecRef(bound);
    if (was_enabled) PyGC_Enable();
  }
  // In Python 3.11 any allocation may start a collection, whose finalizers must not read the clock unseen.
  bool has_paused_collector = is_discarding_readings && PyGC_Disable();
  if (!result) result = hook->real(self, second, third, fourth);
  if (has_paused_collector) PyGC_Enable();
  if (is_watching) is_revealing_status = was_revealing_status;
  if (is_discarding_readings) is_discarding_readings = was_discarding_readings;
  return result;
}

// For a stand-in to call. It lasts until the real function has returned.
static PyObject *reveal_status(PyObject *self, PyObject *arguments) {
  is_revealing_status = true;
  return Py_BuildValue("");
}

// The same.
static PyObject *allow_readings(PyObject *self, PyObject *arguments) {
  is_discarding_readings = true;
  return Py_BuildValue("");
}

#define EACH_HOOK(F) \
  F(0) F(1) F(2) F(3) F(4) F(5) F(6) F(7) F(8) F(9) F(10) F(11) F(12) F(13) F(14) F(15) F(16) F(17) F(18) F(19) \
  F(20) F(21) F(22) F(23) F(24) F(25) F(26)
#define DEFINE_HOOK(index)                                                           \
  static PyObject *hook_##index(void *self, void *second, void *third, void *fourth) { \
    return call_hook(&hooks[index], self, second, third, fourth);                    \
  }
#define NAME_HOOK(index) hook_##index,
EACH_HOOK(DEFINE_HOOK)

// Takes a built-in function, its stand-in, and whether that is for after the fork instead of before. The stand-in is given
// the function's module or instance and its arguments, and returns the result or `NotImplemented`.
static PyObject *intercept(PyObject *self, PyObject *arguments) {
  static void *const wrappers[] = {EACH_HOOK(NAME_HOOK)};
  PyCFunctionObject *function;
  PyObject *stand_in;
  int is_for_clones = false;
  if (!PyArg_ParseTuple(arguments, "OO|p", &function, &stand_in, &is_for_clones)) return NULL;
  MUST(hook_count < sizeof hooks / sizeof *hooks);
  Py_IncRef(stand_in);
  hooks[hook_count] = (struct hook){function->definition->flags, (void *)function->definition->function, stand_in, is_for_clones};
  function->definition->function = wrappers[hook_count++];
  return Py_BuildValue("");
}

static PyObject *(*real_concat)(PyObject *, PyObject *), *concat_stand_in;

static PyObject *concat(PyObject *left, PyObject *right) {
  bool has_hidden = watch_is_hiding(left) || watch_is_hiding(right);
  PyObject *result = has_hidden ? take_result(PyObject_CallFunction(concat_stand_in, "OO", left, right)) : NULL;
  return result ? result : real_concat(left, right);
}

// The stand-in is for `+` on a hidden string. Any way of joining that avoids this slot reads the value, which is safe.
static PyObject *intercept_concat(PyObject *self, PyObject *stand_in) {
  void **slots = ((void ***)&PyUnicode_Type)[TYPE_SEQUENCE];
  Py_IncRef(concat_stand_in = stand_in);
  real_concat = slots[SEQUENCE_CONCAT];
  slots[SEQUENCE_CONCAT] = concat;
  return Py_BuildValue("");
}

static PyObject *(*real_arithmetic[NUMBER_SLOTS])(PyObject *, PyObject *), *arithmetic_stand_in;

static PyObject *operate(int slot, const char *method, PyObject *left, PyObject *right) {
  bool has_hidden = watch_is_hiding(left) || watch_is_hiding(right);
  const char *format = right ? "sOO" : "sO";
  PyObject *result = has_hidden ? take_result(PyObject_CallFunction(arithmetic_stand_in, format, method, left, right)) : NULL;
  return result ? result : real_arithmetic[slot](left, right);
}

static PyObject *add(PyObject *left, PyObject *right) { return operate(NUMBER_ADD, "__add__", left, right); }
static PyObject *subtract(PyObject *left, PyObject *right) { return operate(NUMBER_SUBTRACT, "__sub__", left, right); }
static PyObject *multiply(PyObject *left, PyObject *right) { return operate(NUMBER_MULTIPLY, "__mul__", left, right); }
static PyObject *to_int(PyObject *value) { return operate(NUMBER_INT, "__int__", value, NULL); }

// The same for a hidden float. The stand-in is given the name of float's method, and the operands.
static PyObject *intercept_arithmetic(PyObject *self, PyObject *stand_in) {
  void **slots = ((void ***)&PyFloat_Type)[TYPE_NUMBER];
  Py_IncRef(arithmetic_stand_in = stand_in);
  memcpy(real_arithmetic, slots, sizeof real_arithmetic);
  slots[NUMBER_ADD] = add;
  slots[NUMBER_SUBTRACT] = subtract;
  slots[NUMBER_MULTIPLY] = multiply;
  slots[NUMBER_INT] = to_int;
  return Py_BuildValue("");
}

static PyObject *(*real_new_counter)(PyObject *, PyObject *, PyObject *);

// A counter that starts beyond a machine's word keeps its number as an object. So a hidden one can take that one's place, unread.
static PyObject *new_counter(PyObject *type, PyObject *arguments, PyObject *keywords) {
  PyObject *start = !keywords && PyTuple_Size(arguments) == 1 ? PyTuple_GetItem(arguments, 0) : NULL;
  if (!watch_is_hiding(start) || ((PyObject **)start)[OBJECT_TYPE] != &PyLong_Type) return real_new_counter(type, arguments, keywords);
  PyObject *large = Py_BuildValue("(K)", ~0ull), **counter = (PyObject **)real_new_counter(type, large, NULL);
  if (!counter || counter[COUNTER_NUMBER] != PyTuple_GetItem(large, 0)) return real_new_counter(type, arguments, keywords);
  Py_IncRef(counter[COUNTER_NUMBER] = start);
  return (PyObject *)counter;
}

// Takes `itertools.count`.
static PyObject *allow_hidden_counters(PyObject *self, PyObject *type) {
  real_new_counter = PyType_GetSlot(type, SLOT_NEW);
  ((void **)type)[TYPE_NEW] = new_counter;
  return Py_BuildValue("");
}

static PyObject *(*real_new_context)(PyObject *, PyObject *, PyObject *);

// A context draws the keys of a server's session tickets, which a client's never uses.
static PyObject *new_context(PyObject *type, PyObject *arguments, PyObject *keywords) {
  is_making_tls_client = PyTuple_Size(arguments) == 1 && PyLong_AsLong(PyTuple_GetItem(arguments, 0)) == PROTOCOL_TLS_CLIENT;
  PyErr_Clear();
  PyObject *context = real_new_context(type, arguments, keywords);
  is_making_tls_client = false;
  return context;
}

// Takes `_ssl._SSLContext`.
static PyObject *allow_tls_clients(PyObject *self, PyObject *type) {
  void **slot = (void **)type + TYPE_NEW;
  if (!real_new_context && *slot == PyType_GetSlot(type, SLOT_NEW)) {
    real_new_context = *slot;
    *slot = new_context;
  }
  return Py_BuildValue("");
}

static PyObject *make_immortal(PyObject *self, PyObject *tracked) {
  make_code_immortal(tracked, false);
  return Py_BuildValue("");
}

static PyMethodDef methods[] = {
    {"begin", begin, METH_VARARGS, NULL},
    {"fork", fork_now, METH_VARARGS, NULL},
    {"give_up", give_up, METH_O, NULL},
    {"hide", hide, METH_VARARGS, NULL},
    {"allocate", allocate, METH_VARARGS, NULL},
    {"conceal", conceal, METH_O, NULL},
    {"output_of", output_of, METH_VARARGS, NULL},
    {"fill", fill, METH_VARARGS, NULL},
    {"is_hidden", is_hidden, METH_O, NULL},
    {"is_template", is_template, METH_VARARGS, NULL},
    {"can_hold_output", can_hold_output, METH_O, NULL},
    {"replace_output", replace_output, METH_VARARGS, NULL},
    {"intercept", intercept, METH_VARARGS, NULL},
    {"reveal_status", reveal_status, METH_VARARGS, NULL},
    {"allow_readings", allow_readings, METH_VARARGS, NULL},
    {"intercept_arithmetic", intercept_arithmetic, METH_O, NULL},
    {"intercept_concat", intercept_concat, METH_O, NULL},
    {"allow_hidden_counters", allow_hidden_counters, METH_O, NULL},
    {"allow_tls_clients", allow_tls_clients, METH_O, NULL},
    {"make_constants_immortal", make_immortal, METH_O, NULL},
    {"freeze_heap", freeze_heap, METH_NOARGS, NULL},
    {"unfreeze_heap", unfreeze_heap, METH_NOARGS, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_exact", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_exact(void) {
  return prepare_freezing() ? PyModule_Create2(&module, PYTHON_ABI_VERSION) : NULL;
}
