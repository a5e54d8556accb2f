// A library that registers with `pthread_atfork` stops its threads before a fork, and starts them again afterwards. A
// clone may have no threads until its init has checked it, so that second step has to wait. The process therefore forks
// once, and the child becomes the template while it is still inside the first of the child's handlers. Clones come from
// `_Fork`, which runs no handlers. Each returns from that first handler in its own sandbox, and libc then runs the others.
#include "one_fork.h"

#include <errno.h>
#include <fcntl.h>
#include <pthread.h>

#include "internal.h"

// glibc has had it since 2.34.
extern pid_t _Fork(void) __attribute__((weak));

static _Thread_local bool is_serving;
static char *const *waiter_arguments;
static const char *ready_body, *reason, *clone_log_stream;
// A pipe that the parent's `exec` closes.
static int parent_has_threads[2];

// Init ends the sandbox when this process exits, so it has to stay. `exec` ends its threads and frees its memory.
static void become_waiter(void) {
  if (!is_serving) return;
  for (int fd = 0; fd < MAX_FILES; fd++) fcntl(fd, F_SETFD, FD_CLOEXEC);
  MUST(!execv("/proc/self/exe", waiter_arguments));
}

static void become_template(void) {
  if (!is_serving) return;
  is_serving = false;
  // Until they have ended, the parent's threads could use the descriptors that are about to be recorded.
  char byte;
  close(parent_has_threads[1]);
  MUST(TEMP_FAILURE_RETRY(read(parent_has_threads[0], &byte, 1)) == 0);
  close(parent_has_threads[0]);
  if (!(reason = template_inspect())) clone_log_stream = template_serve(_Fork, ready_body);
}

void one_fork_init(void) { MUST(!pthread_atfork(NULL, become_waiter, become_template)); }

const char *one_fork_serve(const char *suspects, char *const waiter[], const char **log_stream) {
  if (!_Fork) return "it started a thread, and cloning it needs glibc 2.34 or later";
  if (pipe2(parent_has_threads, O_CLOEXEC)) return "it has too many files open";
  ready_body = suspects;
  waiter_arguments = waiter;
  is_serving = true;
  MUST(fork() == 0);
  *log_stream = clone_log_stream;
  return reason;
}
