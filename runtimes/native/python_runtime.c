// The Python module `_lanternfish_runtime`: what every Python sandbox needs and Python can't do cheaply.
//
// What is written to standard output and error is sent at once, so none of it dies with the process. It goes in frames that
// name the thread, and the worker joins each thread's lines. No buffer is shared and no lock is held, so threads, forks and
// signal handlers need no care. Functions are wrapped in the tables from which Python calls them, so that the streams keep
// their types and `print` stays the built-in one, which compilers look for.
#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <stdio.h>
#include <sys/uio.h>
#include <unistd.h>

#include "channel.h"
#include "output.h"
#include "python.h"
#include "trace.h"

#define MEMORY_RETRY_MS 2

PyObject *PyBytes_FromStringAndSize(const char *, ssize_t), *PyUnicode_FromStringAndSize(const char *, ssize_t);
char *PyBytes_AsString(PyObject *);
ssize_t PyBytes_Size(PyObject *);
void PyErr_SetNone(PyObject *);
extern PyObject *PyExc_SystemExit;

// Python passes at most four arguments, all in registers.
typedef PyObject *Method(void *, void *, void *, void *);

// By descriptor, the buffers of standard output and error.
static PyObject *buffers[3];

// The pieces of the line that a call of `print` is in the middle of, which are sent together to save system calls.
// They can't be on that call's stack, because a greenlet that yields in it has its stack moved away.
typedef struct {
  int fd;
  size_t length;
  char bytes[512];
} Pieces;
static __thread Pieces pieces;
static __thread bool is_printing;

// Returns false if it has raised an exception.
static bool send_now(int fd, const char *bytes, size_t length) {
  while (length > 0) {
    char header[FRAME_HEADER_BYTES];
    struct iovec parts[] = {{header, 0}, {(void *)bytes, length}};
    if (is_log_socket(fd)) {
      parts[0].iov_len = FRAME_HEADER_BYTES;
      if (length > MAX_FRAME_BYTES) parts[1].iov_len = MAX_FRAME_BYTES;
      make_frame_header(header, parts[1].iov_len);
    }
    void *thread = PyEval_SaveThread();
    // The socket takes the whole of a frame, or none of it.
    ssize_t count = writev(fd, parts, 2);
    int error = count < 0 ? errno : 0;
    // A child process may have made the socket non-blocking.
    if (error == EAGAIN) poll(&(struct pollfd){.fd = fd, .events = POLLOUT}, 1, -1);
    // The worker may be short of memory for a moment.
    bool lacks_memory = parts[0].iov_len && (error == ENOBUFS || error == ENOMEM);
    if (lacks_memory) poll(NULL, 0, MEMORY_RETRY_MS);
    PyEval_RestoreThread(thread);
    if (error == EAGAIN || error == EINTR || lacks_memory) {
      if (PyErr_CheckSignals()) return false;
    } else if (error) {
      errno = error;
      PyErr_SetFromErrno(PyExc_OSError);
      return false;
    } else if ((count -= parts[0].iov_len) > 0) {
      bytes += count;
      length -= count;
    }
  }
  return true;
}

static bool send_pieces(void) {
  if (pieces.length == 0) return true;
  // A signal handler may print meanwhile.
  Pieces taken = pieces;
  pieces.length = 0;
  return send_now(taken.fd, taken.bytes, taken.length);
}

static bool send_output(int fd, const char *bytes, size_t length) {
  if (!is_printing || (pieces.length > 0 && pieces.fd != fd) || length > sizeof pieces.bytes - pieces.length)
    return send_pieces() && send_now(fd, bytes, length);
  memcpy(pieces.bytes + pieces.length, bytes, length);
  pieces.fd = fd;
  pieces.length += length;
  return !memchr(bytes, '\n', length) || send_pieces();
}

static PyObject *write_to(int fd, PyObject *data) {
  Py_buffer view;
  if (PyObject_GetBuffer(data, &view, 0)) return NULL;
  PyObject *count = send_output(fd, view.bytes, view.length) ? PyLong_FromSsize_t(view.length) : NULL;
  PyBuffer_Release(&view);
  return count;
}

static Method *real_print, *real_write;

// Takes the place of `BufferedWriter.write`.
static PyObject *write_bytes(void *self, void *data, void *third, void *fourth) {
  int fd = self == buffers[1] ? 1 : self == buffers[2] ? 2 : 0;
  return fd ? write_to(fd, data) : real_write(self, data, third, fourth);
}

static PyObject *print(void *self, void *values, void *count, void *keywords) {
  is_printing = true;
  PyObject *result = real_print(self, values, count, keywords), *type, *error, *traceback;
  is_printing = false;
  if (pieces.length == 0) return result;
  PyErr_Fetch(&type, &error, &traceback);
  if (!send_pieces() && result) {
    Py_DecRef(result);
    return NULL;
  }
  PyErr_Restore(type, error, traceback);
  return result;
}

static Method *replace(PyObject *function, Method *wrapper) {
  PyMethodDef *definition = ((PyCFunctionObject *)function)->definition;
  Method *real = (void *)definition->function;
  definition->function = (void *)wrapper;
  return real;
}

// Takes a tuple: `print`, and the `write` methods of the buffers of standard output and error.
static PyObject *unbuffer_output(PyObject *self, PyObject *functions) {
  Py_IncRef(functions);
  for (int fd = 1; fd <= 2; fd++) buffers[fd] = ((PyCFunctionObject *)PyTuple_GetItem(functions, fd))->self;
  real_print = replace(PyTuple_GetItem(functions, 0), print);
  real_write = replace(PyTuple_GetItem(functions, 1), write_bytes);
  // For native code. Without a buffer, `puts` would write its line in two pieces.
  setvbuf(stdout, NULL, _IOLBF, 0);
  return Py_BuildValue("");
}

// Writes bytes to descriptor 1, whatever has become of `sys.stdout`.
static PyObject *write_output(PyObject *self, PyObject *data) { return write_to(1, data); }

static PyObject *writes_to_log(PyObject *self, PyObject *nothing) { return PyLong_FromSsize_t(is_log_socket(1)); }

static PyObject *export_trace(PyObject *self, PyObject *trace) {
  Py_buffer view;
  if (PyObject_GetBuffer(trace, &view, 0)) return NULL;
  export_trace_id(view.bytes, view.length);
  PyBuffer_Release(&view);
  return Py_BuildValue("");
}

// Reads at least `wanted` bytes, and returns how many. It returns -1 if it has raised an exception.
static ssize_t read_at_least(char *bytes, size_t wanted, size_t room) {
  size_t filled = 0;
  while (filled < wanted) {
    void *thread = PyEval_SaveThread();
    ssize_t count = channel_read(bytes + filled, room - filled);
    PyEval_RestoreThread(thread);
    if (count > 0) filled += count;
    else if (count == 0) return PyErr_SetNone(PyExc_SystemExit), -1;
    else if (errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError), -1;
    else if (PyErr_CheckSignals()) return -1;
  }
  return filled;
}

typedef struct {
  const char *bytes;
  size_t length;
} Unread;

// The next `length` bytes of an event, of which some may have been read already.
static PyObject *take_bytes(Unread *unread, size_t length) {
  PyObject *taken = PyBytes_FromStringAndSize(NULL, length);
  if (!taken) return NULL;
  size_t ready = unread->length < length ? unread->length : length;
  char *rest = mempcpy(PyBytes_AsString(taken), unread->bytes, ready);
  unread->bytes += ready, unread->length -= ready;
  if (read_at_least(rest, length - ready, length - ready) >= 0) return taken;
  Py_DecRef(taken);
  return NULL;
}

// Waits for an event, and returns its request ID, token, payload, deadline and extras. It exits if the channel is closed.
static PyObject *receive_event(PyObject *self, PyObject *nothing) {
  static union {
    struct __attribute__((packed)) {
      uint32_t extras_length, payload_length;
      char token[8];
      unsigned long long deadline_ms;
      char request_id[36];
    } header;
    char bytes[MAILBOX_BYTES];
  } event;
  ssize_t count = read_at_least(event.bytes, sizeof event.header, sizeof event.bytes);
  if (count < 0) return NULL;
  Unread unread = {event.bytes + sizeof event.header, count - sizeof event.header};
  PyObject *extras = take_bytes(&unread, event.header.extras_length);
  PyObject *payload = extras ? take_bytes(&unread, event.header.payload_length) : NULL;
  if (!payload) return Py_DecRef(extras), NULL;
  return Py_BuildValue("NNNKN", PyUnicode_FromStringAndSize(event.header.request_id, sizeof event.header.request_id),
                       PyBytes_FromStringAndSize(event.header.token, sizeof event.header.token), payload,
                       event.header.deadline_ms, extras);
}

static PyObject *send_reply(PyObject *self, PyObject *reply) {
  const char *bytes = PyBytes_AsString(reply);
  if (!bytes) return NULL;
  for (ssize_t length = PyBytes_Size(reply); length > 0;) {
    void *thread = PyEval_SaveThread();
    ssize_t count = channel_write(bytes, length);
    PyEval_RestoreThread(thread);
    if (count >= 0) bytes += count, length -= count;
    else if (errno != EINTR) return PyErr_SetFromErrno(PyExc_OSError);
    else if (PyErr_CheckSignals()) return NULL;
  }
  return Py_BuildValue("");
}

static PyMethodDef methods[] = {
    {"receive_event", receive_event, METH_NOARGS, NULL},
    {"send_reply", send_reply, METH_O, NULL},
    {"unbuffer_output", unbuffer_output, METH_O, NULL},
    {"write_output", write_output, METH_O, NULL},
    {"writes_to_log", writes_to_log, METH_NOARGS, NULL},
    {"export_trace", export_trace, METH_O, NULL},
    {0},
};
static PyModuleDef module = {.references = 1, .name = "_lanternfish_runtime", .size = -1, .methods = methods};

__attribute__((visibility("default"))) PyObject *PyInit__lanternfish_runtime(void) {
  return PyModule_Create2(&module, PYTHON_ABI_VERSION);
}
