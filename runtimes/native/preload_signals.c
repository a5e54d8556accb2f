// Init takes note of each call that could kill a runtime. A signal can interrupt one before that, so it is then made again.
#include "preload.h"

#include <dlfcn.h>
#include <errno.h>
#include <gnu/lib-names.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SEND(...) TEMP_FAILURE_RETRY(syscall(__VA_ARGS__))

EXPORT int kill(pid_t process, int number) { return SEND(SYS_kill, process, number); }
EXPORT int killpg(pid_t group, int number) { return group < 0 ? (errno = EINVAL, -1) : kill(-group, number); }
EXPORT int tgkill(pid_t process, pid_t thread, int number) { return SEND(SYS_tgkill, process, thread, number); }
EXPORT int raise(int number) { return tgkill(getpid(), syscall(SYS_gettid), number); }

EXPORT int pidfd_send_signal(int process, int number, siginfo_t *details, unsigned flags) {
  return SEND(SYS_pidfd_send_signal, process, number, details, flags);
}

EXPORT int sigqueue(pid_t process, int number, union sigval value) {
  siginfo_t details = {.si_signo = number, .si_code = SI_QUEUE};
  details.si_pid = getpid(), details.si_uid = getuid(), details.si_value = value;
  return SEND(SYS_rt_sigqueueinfo, process, number, &details);
}

// For `PR_SET_PDEATHSIG`. No option that the filter allows can wait.
EXPORT int prctl(int option, ...) {
  long arguments[4];
  va_list rest;
  va_start(rest, option);
  for (int index = 0; index < 4; index++) arguments[index] = va_arg(rest, long);
  va_end(rest);
  return SEND(SYS_prctl, option, arguments[0], arguments[1], arguments[2], arguments[3]);
}

// A signal's handler may call it, and must not call `dlsym`. Before glibc 2.34 it is in a library that may be loaded late.
static int (*signal_thread)(pthread_t, int);
__attribute__((constructor)) static void find_pthread_kill(void) {
  signal_thread = dlsym(RTLD_NEXT, "pthread_kill");
  dlerror();
}

EXPORT int pthread_kill(pthread_t thread, int number) {
  if (!signal_thread) signal_thread = dlsym(dlopen(LIBPTHREAD_SO, RTLD_LAZY), "pthread_kill");
  int error;
  while ((error = signal_thread(thread, number)) == EINTR) continue;
  return error;
}

// Before glibc 2.36, `dlsym` may give its oldest version, which has another kind of ID.
static void *find_timer_create(void *library) {
  return dlvsym(library, "timer_create", "GLIBC_2.3.3") ?: dlsym(library, "timer_create");
}

EXPORT int timer_create(clockid_t clock, struct sigevent *event, timer_t *timer) {
  // Before glibc 2.34 it is in a library that the caller may have loaded only for itself.
  int (*create)(clockid_t, struct sigevent *, timer_t *) =
      find_timer_create(RTLD_NEXT) ?: find_timer_create(dlopen(LIBRT_SO, RTLD_LAZY));
  return TEMP_FAILURE_RETRY(create(clock, event, timer));
}
