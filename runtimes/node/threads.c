// A thread is parked inside a signal handler, so the kernel has saved all of its registers on its stack. A fork copies
// that stack. The child starts a new thread on it, with the old thread-local storage, which returns from the signal.
#include "threads.h"

#include "../native/template.h"

#if defined(__x86_64__) && __has_include(<sys/rseq.h>)

#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <gnu/libc-version.h>
#include <limits.h>
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <ucontext.h>

// The oldest and newest minor versions of glibc 2 that this has been tested with. It depends on how glibc lays out a thread.
#define MIN_GLIBC 36
#define MAX_GLIBC 41
// glibc reserves this signal for cancelling threads, and so lets no thread block it.
#define PARK_SIGNAL 32
// libuv's pool has at most 1,024 threads.
#define MAX_THREADS 1040
// Room for the parking handler's own frame, beneath which a restored thread's first few calls are made.
#define HANDLER_FRAME_BYTES 512
#define THREAD_FLAGS (CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM)

struct thread {
  ucontext_t *registers;
  char *storage, *free_stack;
  int saved_errno;
};

// The kernel's form of `struct sigaction`.
struct kernel_action {
  void *handler;
  unsigned long flags;
  void *restorer;
  unsigned long mask;
};

static struct thread threads[MAX_THREADS];
static atomic_int thread_count, parked_count, is_released;
static atomic_bool any_was_working;
// Where in a thread's storage glibc keeps its ID.
static unsigned id_offset;

static pid_t *id_in(char *storage) { return (pid_t *)(storage + id_offset); }

const char *threads_init(void) {
  static char reason[80];
  int minor = 0;
  sscanf(gnu_get_libc_version(), "2.%d", &minor);
  // glibc describes the field for debuggers, as its size, count and offset.
  const unsigned *id_field = dlsym(RTLD_DEFAULT, "_thread_db_pthread_tid");
  if (id_field) id_offset = id_field[2];
  if (minor >= MIN_GLIBC && minor <= MAX_GLIBC && id_field && *id_in(__builtin_thread_pointer()) == gettid()) return NULL;
  snprintf(reason, sizeof reason, "cloning Node has not been tested with glibc %s", gnu_get_libc_version());
  return reason;
}

// A thread that is working might hold a lock that records its ID, or one that the child needs before it is restored.
static bool was_waiting(const ucontext_t *context) {
  static const char syscall_instruction[] = {0x0f, 0x05};
  const char *next = (const char *)context->uc_mcontext.gregs[REG_RIP];
  greg_t call_or_result = context->uc_mcontext.gregs[REG_RAX];
  // The signal either ended the wait, or the kernel has set the thread up to make the same call again.
  if (call_or_result == -EINTR) return !memcmp(next - 2, syscall_instruction, 2);
  return call_or_result == SYS_futex && !memcmp(next, syscall_instruction, 2);
}

static void park(int signal, siginfo_t *info, void *context) {
  struct thread *thread = &threads[thread_count++];
  char *free_stack = (char *)__builtin_frame_address(0) - HANDLER_FRAME_BYTES;
  *thread = (struct thread){context, __builtin_thread_pointer(), free_stack, errno};
  if (!was_waiting(context)) any_was_working = true;
  parked_count++;
  while (!is_released) syscall(SYS_futex, &is_released, FUTEX_WAIT_PRIVATE, 0, NULL);
  errno = thread->saved_errno;
  parked_count--;
}

// Returns the previous action. glibc's `sigaction` refuses this signal, so it fills in an action for another one.
static struct kernel_action install_handler(void) {
  struct sigaction action = {.sa_sigaction = park, .sa_flags = SA_SIGINFO | SA_RESTART}, other;
  struct kernel_action filled_in, previous;
  sigfillset(&action.sa_mask);
  MUST(!sigaction(SIGRTMAX, &action, &other));
  MUST(!syscall(SYS_rt_sigaction, SIGRTMAX, NULL, &filled_in, sizeof filled_in.mask));
  MUST(!sigaction(SIGRTMAX, &other, NULL));
  MUST(!syscall(SYS_rt_sigaction, PARK_SIGNAL, &filled_in, &previous, sizeof filled_in.mask));
  return previous;
}

// Lists the other threads. It does not allocate, because a parked thread may hold the allocator's lock.
static int list_others(DIR *listing, pid_t ids[MAX_THREADS]) {
  int count = 0;
  rewinddir(listing);
  for (struct dirent *entry; (entry = readdir(listing));) {
    pid_t id = atoi(entry->d_name);
    MUST(count < MAX_THREADS);
    if (id && id != gettid()) ids[count++] = id;
  }
  return count;
}

bool threads_park(void) {
  static pid_t ids[MAX_THREADS];
  DIR *listing = opendir("/proc/self/task");
  MUST(listing);
  thread_count = is_released = any_was_working = 0;
  struct kernel_action previous = install_handler();
  int count = list_others(listing, ids);
  // They are parked one at a time, so that it is clear which one has exited if it never answers.
  for (int index = 0; index < count; index++) {
    int parked_before = parked_count;
    tgkill(getpid(), ids[index], PARK_SIGNAL);
    while (parked_count == parked_before && !tgkill(getpid(), ids[index], 0)) usleep(50);
  }
  MUST(!syscall(SYS_rt_sigaction, PARK_SIGNAL, &previous, NULL, sizeof previous.mask));
  bool all_are_waiting = !any_was_working && list_others(listing, ids) == parked_count;
  if (!all_are_waiting) threads_release();
  closedir(listing);
  return all_are_waiting;
}

void threads_release(void) {
  is_released = true;
  syscall(SYS_futex, &is_released, FUTEX_WAKE_PRIVATE, INT_MAX);
  while (parked_count) usleep(50);
}

// `fork` would put the other threads' stacks up for reuse, and libuv's fork handler would make it forget its pool.
pid_t threads_fork(void) { return _Fork(); }

static int resume(void *argument) {
  const struct thread *thread = argument;
  register_restartable_sequences();
  errno = thread->saved_errno;
  __asm__ volatile("mov %0, %%rsp; syscall" ::"r"(thread->registers), "a"(SYS_rt_sigreturn) : "memory");
  __builtin_unreachable();
}

static int do_nothing(void *argument) { return 0; }

// V8 keeps each thread's first ID, and its recursive locks know their owner by that. So no thread of a clone may get an ID
// that one had in the template. The kernel gives them out in order.
static void use_up_old_ids(void) {
  static _Alignas(16) char stack[4096];
  pid_t last_id = getpid();
  for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
    for (pid_t count = *id_in(thread->storage) - last_id; count > 0; count--) {
      MUST((last_id = clone(do_nothing, stack + sizeof stack, THREAD_FLAGS | CLONE_VFORK, NULL)) > 0);
      while (!tgkill(getpid(), last_id, 0)) usleep(10);
    }
  }
}

void threads_restore(void) {
  // The same flags as `pthread_create`. The kernel stores the new ID where glibc keeps it, and clears it at exit.
  const int flags = THREAD_FLAGS | CLONE_SETTLS | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
  // A new thread inherits this mask, and gets its own back as it returns from the signal.
  sigset_t all_signals, mask;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, &mask);
  use_up_old_ids();
  // None may be left out, because glibc still lists it, and calls such as `setgid` wait for every listed thread.
  for (struct thread *thread = threads; thread < threads + thread_count; thread++) {
    pid_t *id = id_in(thread->storage);
    MUST(clone(resume, thread->free_stack, flags, thread, id, thread->storage, id) > 0);
  }
  sigprocmask(SIG_SETMASK, &mask, NULL);
}

#else

const char *threads_init(void) { return "Node can be cloned only on x86-64, with glibc 2.36 or later"; }
bool threads_park(void) { return false; }
void threads_release(void) {}
pid_t threads_fork(void) { return -1; }
void threads_restore(void) {}

#endif
