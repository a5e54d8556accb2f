// Sees each system call of the main thread before it is made (by syscall user dispatch), each reading of a clock (through
// preload.c) and each reading of a variable. At the first that purity.c denies, the process starts again.
//
// It is no security barrier: the function's code shares this process, and can only spoil its own clones.
#include "watcher.h"

#include "../native/template.h"

#ifdef __x86_64__

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include "../native/draws.h"
#include "../native/internal.h"
#include "deferred_ids.h"
#include "linking.h"
#include "purity.h"

#define SA_RESTORER 0x04000000
#define MAX_PLACE_BYTES 160
#define MAX_REASON_BYTES 256
// The function's code may have left Node in a state in which describing a place never returns.
#define DESCRIBE_TIMEOUT_S 1

int uv_os_getenv(const char *name, char *buffer, size_t *size);

// The kernel reads this before each system call.
static volatile char is_watching;
static pthread_t main_thread;
static draw_observer *clock_observer;
static bool has_seen_variable;
// What was denied.
static const char *verdict;
static char **first_arguments, **first_environment;

static napi_env script_env;
static napi_ref describe_place;
// exact.cjs keeps the safe point to fork at here, in case the next step is denied.
static uint32_t *safe_point;

// Only a system call that is made from here is not diverted. Unwinders know a signal's frame by these very bytes.
extern char return_from_signal[] __attribute__((visibility("hidden")));
__asm__(".text; nop; return_from_signal: movq $15, %rax; syscall; nop; nop");
#define RETURN_FROM_SIGNAL_BYTES 11

static void handle_signal(int number, void *handler) {
  struct {
    void *handler;
    unsigned long flags;
    void *restorer;
    unsigned long mask;
  } action = {handler, SA_SIGINFO | SA_NODEFER | SA_RESTORER, return_from_signal, 0};
  MUST(!syscall(SYS_rt_sigaction, number, &action, NULL, sizeof action.mask));
}

// Runs Node again in this process, and tells it where to fork and why.
static _Noreturn void start_again(const char *reason) {
  char mode[MAX_REASON_BYTES + 64];
  is_watching = false;
  alarm(0);
  snprintf(mode, sizeof mode, "exact %u %s", *safe_point, reason);
  close(MODE_FD);
  int file = memfd_create("template-mode", MFD_CLOEXEC);
  MUST(pwrite(file, mode, strlen(mode), 0) > 0 && dup2(file, MODE_FD) == MODE_FD);
  for (int fd = 0; fd <= MODE_FD; fd++) fcntl(fd, F_SETFD, 0);
  MUST(execve(first_arguments[0], first_arguments, first_environment) == 0);
  __builtin_unreachable();
}

static _Noreturn void start_again_without_place(void) {
  char reason[MAX_REASON_BYTES];
  is_watching = false;
  snprintf(reason, sizeof reason, "a step that %s", verdict);
  start_again(reason);
}

// Node does not expect JavaScript to be called from here. This process is about to be replaced, so a crash does no harm.
static _Noreturn void deny(const char *what) {
  char place[MAX_PLACE_BYTES] = "", reason[MAX_REASON_BYTES];
  napi_value function, result;
  if (verdict) start_again_without_place();
  verdict = what;
  is_watching = false;
  const int failures[] = {SIGSEGV, SIGBUS, SIGILL, SIGTRAP, SIGABRT, SIGALRM};
  for (size_t index = 0; index < sizeof failures / sizeof *failures; index++) handle_signal(failures[index], start_again_without_place);
  alarm(DESCRIBE_TIMEOUT_S);
  is_watching = true;
  napi_open_handle_scope(script_env, &(void *){0});
  napi_get_reference_value(script_env, describe_place, &function);
  if (!napi_call_function(script_env, function, function, 0, NULL, &result))
    napi_get_value_string_utf8(script_env, result, place, sizeof place, NULL);
  if (!*place) start_again_without_place();
  snprintf(reason, sizeof reason, "%s, which %s", place, what);
  start_again(reason);
}

static void on_system_call(int signal, siginfo_t *info, void *context) {
  greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
  const long a[] = {registers[REG_RDI], registers[REG_RSI], registers[REG_RDX], registers[REG_R10], registers[REG_R8], registers[REG_R9]};
  int saved_errno = errno;
  is_watching = false;
  const char *denied = judge_system_call(info->si_syscall, a);
  if (denied) deny(denied);
  long result = info->si_syscall == SYS_getpid ? CLONE_PID : syscall(info->si_syscall, a[0], a[1], a[2], a[3], a[4], a[5]);
  registers[REG_RAX] = result == -1 ? -errno : result;
  errno = saved_errno;
  is_watching = true;
}

// No other thread can run the function's code, because starting one is denied.
static bool is_watched(void) { return is_watching && pthread_equal(pthread_self(), main_thread); }

static void on_draw(const void *caller, size_t size, unsigned flags) {
  // Any other draw is a system call.
  const char *denied = size == DRAW_FROM_CLOCK && is_watched() ? judge_clock_reading(caller) : NULL;
  if (denied) deny(denied);
}

static char *on_getenv(const char *name) {
  has_seen_variable = true;
  const char *denied = is_watched() ? judge_variable_reading(name) : NULL;
  if (denied) deny(denied);
  return getenv(name);
}

// Returns whether libuv then calls ours.
static bool divert_getenv(void) {
  divert_function("getenv", on_getenv);
  uv_os_getenv("PATH", (char[1]){0}, &(size_t){1});
  return has_seen_variable;
}

// Reads a file of strings that each end in a zero byte, and closes it.
static char **read_strings(FILE *file) {
  MUST(file);
  char **strings = NULL;
  for (size_t count = 0;; count++) {
    MUST(strings = realloc(strings, (count + 1) * sizeof *strings));
    strings[count] = NULL;
    if (getdelim(&strings[count], &(size_t){0}, 0, file) >= 0) continue;
    strings[count] = NULL;
    fclose(file);
    return strings;
  }
}

// beginWatch(safePoint: Uint32Array, describePlace, commandLine: Buffer) returns undefined, or else why nothing can be watched.
static napi_value begin_watch(napi_env env, napi_call call) {
  napi_value arguments[3];
  void *command_line;
  size_t command_line_bytes;
  napi_get_cb_info(env, call, &(size_t){3}, arguments, NULL, NULL);
  MUST(!napi_get_buffer_info(env, arguments[0], (void **)&safe_point, NULL));
  MUST(!napi_create_reference(env, arguments[1], 1, &describe_place));
  MUST(!napi_get_buffer_info(env, arguments[2], &command_line, &command_line_bytes));
  script_env = env;
  main_thread = pthread_self();
  first_arguments = read_strings(fmemopen(command_line, command_line_bytes, "r"));
  first_environment = read_strings(fopen("/proc/self/environ", "re"));
  purity_init();
  deferred_ids_begin(start_again);
  clock_observer = dlsym(RTLD_DEFAULT, "lanternfish_draw_observer");
  if (!clock_observer || !divert_getenv()) return string_value(env, "this build of Node can't be watched");
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, return_from_signal, RETURN_FROM_SIGNAL_BYTES, &is_watching))
    return string_value(env, "this kernel can't report system calls");
  handle_signal(SIGSYS, on_system_call);
  *clock_observer = on_draw;
  is_watching = true;
  return NULL;
}

static napi_value end_watch(napi_env env, napi_call call) {
  is_watching = false;
  *clock_observer = NULL;
  MUST(!prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0));
  signal(SIGSYS, SIG_DFL);
  return NULL;
}

// restart(reason) does what a denied step does.
static napi_value restart(napi_env env, napi_call call) {
  char reason[MAX_REASON_BYTES] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), reason, sizeof reason, NULL);
  start_again(reason);
}

void export_watcher(napi_env env, napi_value exports) {
  export_function(env, exports, "beginWatch", begin_watch);
  export_function(env, exports, "endWatch", end_watch);
  export_function(env, exports, "restart", restart);
  export_function(env, exports, "deferId", defer_id);
}

#else

// Node is not cloned here at all.
void export_watcher(napi_env env, napi_value exports) {}

#endif
