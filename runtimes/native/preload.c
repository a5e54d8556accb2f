// Loaded into every dynamically linked program in a sandbox, through /etc/ld.so.preload. It supplies what programs
// expect of Linux and the sandbox can't safely give them. It is a convenience, and nothing relies on it for isolation.
//
// - Our own runtimes' standard output is a socket, which the kernel won't open by name, so /dev/stdout and its like are duplicated.
// - A call that is passed to init can be interrupted by a signal until init takes it up, so it is then made again.
// - A template is told of each request for random bytes or for the time, since its clones would share what was made from them.
//
// The files named preload_*.c are its other parts.
#include "preload.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <gnu/lib-names.h>
#include <signal.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "draws.h"

// glibc's other names for what is replaced here. `dlsym` may allocate, and allocators call these as they start.
FILE *_IO_fopen(const char *, const char *);
int __fcntl(int, int, ...);
int __connect(int, __CONST_SOCKADDR_ARG, socklen_t);

EXPORT draw_observer lanternfish_draw_observer;

#define NOTE_DRAW(size, flags) \
  (lanternfish_draw_observer ? lanternfish_draw_observer(__builtin_return_address(0), size, flags) : (void)0)

#ifdef __x86_64__
static long call_kernel(long number, long first, long second, long third, long fourth, long fifth, long sixth) {
  register long r10 __asm__("r10") = fourth, r8 __asm__("r8") = fifth, r9 __asm__("r9") = sixth;
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(first), "S"(second), "d"(third), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  return number < 0 && number > -4096 ? (errno = -number, -1) : number;
}

// Rust's `getrandom` crate called this until version 0.3. Allocators call it as they start, so `dlsym` can't find glibc's.
EXPORT long syscall(long number, ...) {
  long arguments[6];
  va_list rest;
  va_start(rest, number);
  for (int index = 0; index < 6; index++) arguments[index] = va_arg(rest, long);
  va_end(rest);
  if (number == SYS_getrandom) NOTE_DRAW(arguments[1], arguments[2]);
  // See preload_signals.c. Python makes the first of these calls this way.
  bool sends_signal = number == SYS_pidfd_send_signal || number == SYS_kill || number == SYS_tkill || number == SYS_tgkill ||
                      number == SYS_rt_sigqueueinfo || number == SYS_rt_tgsigqueueinfo || number == SYS_prctl ||
                      number == SYS_timer_create;
  long result;
  do result = call_kernel(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
  while (sends_signal && result < 0 && errno == EINTR);
  return result;
}
#else
#define call_kernel syscall
#endif

static ssize_t draw(void *bytes, size_t size, unsigned flags) {
  return call_kernel(SYS_getrandom, (long)bytes, size, flags, 0, 0, 0);
}

static void fill(void *bytes, size_t size) {
  for (ssize_t count; size; bytes = (char *)bytes + count, size -= count)
    if ((count = TEMP_FAILURE_RETRY(draw(bytes, size, 0))) < 0) abort();
}

EXPORT ssize_t getrandom(void *bytes, size_t size, unsigned flags) {
  NOTE_DRAW(size, flags);
  return draw(bytes, size, flags);
}

EXPORT int getentropy(void *bytes, size_t size) {
  if (size > 256) return errno = EIO, -1;
  NOTE_DRAW(size, 0);
  return fill(bytes, size), 0;
}

EXPORT void arc4random_buf(void *bytes, size_t size) {
  NOTE_DRAW(size, 0);
  fill(bytes, size);
}

EXPORT uint32_t arc4random(void) {
  uint32_t word;
  NOTE_DRAW(sizeof word, 0);
  return fill(&word, sizeof word), word;
}

// C++'s `std::random_device`, which would ask the processor.
ALIAS("arc4random") uint32_t _ZNSt13random_device9_M_getvalEv(void);

// A seed counts as a draw, because it may have come from the clock.
#define WATCH_SEED(name, type)                       \
  EXPORT void name(type seed) {                      \
    NOTE_DRAW(sizeof seed, 0);                       \
    ((void (*)(type))dlsym(RTLD_NEXT, #name))(seed); \
  }
WATCH_SEED(srand, unsigned)
WATCH_SEED(srandom, unsigned)
WATCH_SEED(srand48, long)

static int ask_kernel_the_time(clockid_t clock, struct timespec *now) {
  return call_kernel(SYS_clock_gettime, clock, (long)now, 0, 0, 0, 0);
}

// Allocators read the clock as they start, before `dlsym` may be called. glibc's function needs no system call.
static int (*read_clock)(clockid_t, struct timespec *) = ask_kernel_the_time;
static int (*read_time_of_day)(struct timeval *, void *);

__attribute__((constructor)) static void find_clocks(void) {
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  read_time_of_day = dlsym(RTLD_NEXT, "gettimeofday");
}

EXPORT int clock_gettime(clockid_t clock, struct timespec *now) {
  NOTE_DRAW(DRAW_FROM_CLOCK, 0);
  return read_clock(clock, now);
}

EXPORT int gettimeofday(struct timeval *now, void *zone) {
  NOTE_DRAW(DRAW_FROM_CLOCK, 0);
  return read_time_of_day ? read_time_of_day(now, zone) : call_kernel(SYS_gettimeofday, (long)now, (long)zone, 0, 0, 0, 0);
}

EXPORT time_t time(time_t *copy) {
  struct timespec now;
  NOTE_DRAW(DRAW_FROM_CLOCK, 0);
  read_clock(CLOCK_REALTIME_COARSE, &now);
  return copy ? *copy = now.tv_sec : now.tv_sec;
}

EXPORT int timespec_get(struct timespec *now, int base) {
  NOTE_DRAW(DRAW_FROM_CLOCK, 0);
  return ((int (*)(struct timespec *, int))dlsym(RTLD_NEXT, "timespec_get"))(now, base);
}

EXPORT clock_t clock(void) {
  struct timespec used;
  NOTE_DRAW(DRAW_FROM_CLOCK, 0);
  read_clock(CLOCK_PROCESS_CPUTIME_ID, &used);
  return used.tv_sec * CLOCKS_PER_SEC + used.tv_nsec / (1000000000 / CLOCKS_PER_SEC);
}

// ctypes, cffi and JNA open the C library by name, and so would pass this one by. They are given this one, through which
// all of the C library's other symbols are found too.
EXPORT void *dlopen(const char *path, int flags) {
  void *(*load)(const char *, int) = dlsym(RTLD_NEXT, "dlopen");
  // This must stay a tail call: glibc finds the caller's RUNPATH and $ORIGIN by the return address.
  return load(path && !strcmp(path, LIBC_SO) ? "/.lanternfish/preload.so" : path, flags);
}

static void note_opened(const void *caller, const char *path) {
  if (lanternfish_draw_observer && (!strcmp(path, "/dev/urandom") || !strcmp(path, "/dev/random")))
    lanternfish_draw_observer(caller, DRAW_FROM_DEVICE, 0);
}

static int duplicate_output(const char *path, int flags) {
  static const char *const names[] = {"/dev/stdout", "/dev/fd/1", "/proc/self/fd/1",
                                      "/dev/stderr", "/dev/fd/2", "/proc/self/fd/2"};
  for (int index = 0; index < 6; index++)
    if (!strcmp(path, names[index])) return fcntl(1 + index / 3, flags & O_CLOEXEC ? F_DUPFD_CLOEXEC : F_DUPFD, 0);
  return -1;
}

// Called only after the kernel has refused to open `path`. If there is no substitute, its `errno` stands.
static int substitute(const void *caller, const char *path, int flags) {
  return errno == ENXIO ? duplicate_output(path, flags) : errno == ENOENT ? generate_file(caller, path, flags) : -1;
}

static int open_or_substitute(const void *caller, int folder, const char *path, int flags, va_list rest) {
  mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
  int fd = syscall(SYS_openat, folder, path, flags, mode);
  if (fd >= 0) note_opened(caller, path);
  return fd >= 0 ? fd : substitute(caller, path, flags);
}

EXPORT int openat(int folder, const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int fd = open_or_substitute(__builtin_return_address(0), folder, path, flags, rest);
  va_end(rest);
  return fd;
}

EXPORT int open(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int fd = open_or_substitute(__builtin_return_address(0), AT_FDCWD, path, flags, rest);
  va_end(rest);
  return fd;
}

// What a program that was compiled with _FORTIFY_SOURCE calls.
EXPORT int __open_2(const char *path, int flags) { return open(path, flags, 0); }

EXPORT FILE *fopen(const char *path, const char *mode) {
  FILE *file = _IO_fopen(path, mode);
  if (file) note_opened(__builtin_return_address(0), path);
  int fd = file ? -1 : substitute(__builtin_return_address(0), path, strchr(mode, 'e') ? O_CLOEXEC : 0);
  return fd < 0 ? file : fdopen(fd, mode);
}

// The C library's own would not call the `fopen` above, and so would not find /proc/mounts.
EXPORT FILE *setmntent(const char *path, const char *mode) {
  char closed_on_exec[16];
  snprintf(closed_on_exec, sizeof closed_on_exec, "%se", mode);
  return fopen(path, closed_on_exec);
}

ALIAS("open") int open64(const char *, int, ...);
ALIAS("openat") int openat64(int, const char *, int, ...);
ALIAS("__open_2") int __open64_2(const char *, int);
ALIAS("fopen") FILE *fopen64(const char *, const char *);

// Init never fails these with EINTR, so that error means that the call has not begun.
EXPORT int connect(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
  return TEMP_FAILURE_RETRY(__connect(fd, address, length));
}

EXPORT int bind(int fd, __CONST_SOCKADDR_ARG address, socklen_t length) {
  return TEMP_FAILURE_RETRY(syscall(SYS_bind, fd, address.__sockaddr__, length));
}

EXPORT int listen(int fd, int backlog) { return TEMP_FAILURE_RETRY(syscall(SYS_listen, fd, backlog)); }

// As on Linux, a signal interrupts only a call that has to wait for a lock. So such a call first tries without waiting.
// A handler that ran meanwhile would be over before the wait began, so signals are held back until it is known to be needed.
static sigset_t hold_signals(void) {
  sigset_t all, before;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &before);
  return before;
}

// Lets them go, and says whether to wait for the lock. If a signal has ended that wait already, `errno` is then EINTR.
static int must_wait(int result, const sigset_t *before) {
  int error = errno;
  sigset_t pending;
  if (result < 0 && error == EAGAIN && sigpending(&pending) == 0) {
    for (int number = 1; number < NSIG; number++) {
      struct sigaction action;
      if (sigismember(&pending, number) != 1 || sigismember(before, number) || sigaction(number, NULL, &action)) continue;
      if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN && !(action.sa_flags & SA_RESTART)) error = EINTR;
    }
  }
  sigprocmask(SIG_SETMASK, before, NULL);
  errno = error;
  return result < 0 && error == EAGAIN;
}

EXPORT int flock(int fd, int operation) {
  if (operation & LOCK_NB) return TEMP_FAILURE_RETRY(syscall(SYS_flock, fd, operation));
  sigset_t before = hold_signals();
  int result = TEMP_FAILURE_RETRY(syscall(SYS_flock, fd, operation | LOCK_NB));
  return must_wait(result, &before) ? syscall(SYS_flock, fd, operation) : result;
}

EXPORT int fcntl(int fd, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void *argument = va_arg(rest, void *);
  va_end(rest);
  if (command == F_OFD_SETLK) return TEMP_FAILURE_RETRY(__fcntl(fd, command, argument));
  if (command == F_OFD_SETLKW) {
    sigset_t before = hold_signals();
    int result = TEMP_FAILURE_RETRY(__fcntl(fd, F_OFD_SETLK, argument));
    if (!must_wait(result, &before)) return result;
  }
  return __fcntl(fd, command, argument);
}

ALIAS("fcntl") int fcntl64(int, int, ...);
