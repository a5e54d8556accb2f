#include "watch.h"

#include <dlfcn.h>
#include <elf.h>
#include <errno.h>
#include <execinfo.h>
#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>

#include "internal.h"
#include "watch_calls.h"
#include "watch_tmp.h"

#define PAGE WATCH_PAGE_BYTES
// Each costs every clone a page fault.
#define MAX_HIDDEN_VALUES 128
#define ARENA_BYTES (MAX_HIDDEN_VALUES * 2 * PAGE)
#define LOG_STREAM "AWS_LAMBDA_LOG_STREAM_NAME"

volatile bool is_watching;
bool is_making_tls_client, is_revealing_status, is_discarding_readings;

_Noreturn void watch_give_up(const char *reason) {
  send_reply(REPLY_NOT_CLONEABLE, reason);
  _exit(0);
}

#ifdef __x86_64__
#define SA_RESTORER 0x04000000
#define SYSCALL_BYTES 2
#define AT_RANDOM_BYTES 16

static const struct watch_runtime *runtime;
// The kernel reads this at each system call.
static volatile char is_diverting;
// Pairs of pages, of which the second can't be touched. A long value takes the next pairs too.
static char *arena;
static int hidden_count;
// Nothing would fill a value that is hidden after this.
static bool has_ended;
static char *vdso;
static size_t vdso_bytes;
static struct {
  const char *name;
  long number;
  void *address;
} clocks[] = {
    {"__vdso_clock_gettime", SYS_clock_gettime, NULL},
    {"__vdso_clock_getres", SYS_clock_getres, NULL},
    {"__vdso_gettimeofday", SYS_gettimeofday, NULL},
    {"__vdso_time", SYS_time, NULL},
};
// The variable's value where `getenv` now finds it, and where `/proc` does.
static char *hidden_log_stream, *first_log_stream;
static char *hidden_random;
static void *interrupted_at;

// The only place from which a system call is not diverted. The unwinder knows a signal's frame by these very instructions.
extern char return_from_signal[] __attribute__((visibility("hidden")));
__asm__(".text; nop; return_from_signal: movq $15, %rax; syscall; nop; nop");
#define RETURN_FROM_SIGNAL_BYTES 11

struct kernel_action {
  void *handler;
  unsigned long flags;
  void *restorer;
  unsigned long mask;
};
static struct kernel_action usual_on_call, usual_on_fault;

static void set_action(int signal, const struct kernel_action *action, struct kernel_action *previous) {
  call_kernel(SYS_rt_sigaction, (long[6]){signal, (long)action, (long)previous, sizeof action->mask});
}

static void end_watch(void) {
  is_diverting = is_watching = false;
  has_ended = true;
  prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0);
  prctl(PR_SET_TSC, PR_TSC_ENABLE);
  mprotect(vdso, vdso_bytes, PROT_READ | PROT_EXEC);
  mprotect(arena, ARENA_BYTES, PROT_READ | PROT_WRITE);
  set_action(SIGSYS, &usual_on_call, NULL);
  set_action(SIGSEGV, &usual_on_fault, NULL);
}

// A fresh process has seen no fork, so no fork handler runs. Nothing needs one, since the clone has the template's pid.
void watch_fork(const char *action) {
  if (!is_watching) return;
  int error = errno;
  end_watch();
  const char *phrase = runtime->before_fork(action), *obstacle = template_inspect();
  if (!phrase || obstacle) watch_give_up(obstacle ? obstacle : "its runtime could not prepare for the fork");
  template_set_fork_reason(phrase);
  const char *log_stream = template_serve(_Fork);
  if (getpid() != CLONE_PID) watch_give_up("its clone has another pid");
  if (strlen(log_stream) != strlen(first_log_stream)) watch_give_up("its log stream's name has another length");
  strcpy(hidden_log_stream, strcpy(first_log_stream, log_stream));
  MUST(getrandom(hidden_random, AT_RANDOM_BYTES, 0) == AT_RANDOM_BYTES);
  if (!runtime->after_fork(log_stream)) watch_give_up("what it assumed no longer holds");
  replay_calls();
  errno = error;
}

static void find_stack(struct stack *stack) {
  void *all[24];
  int count = backtrace(all, 24), first = 0;
  while (first < count && all[first] != interrupted_at) first++;
  for (stack->count = 0; first < count && stack->count < 16;) stack->callers[stack->count++] = all[first++];
}

static void on_call(int signal, siginfo_t *info, void *context) {
  greg_t *saved = ((ucontext_t *)context)->uc_mcontext.gregs;
  long arguments[] = {saved[REG_RDI], saved[REG_RSI], saved[REG_RDX], saved[REG_R10], saved[REG_R8], saved[REG_R9]};
  int error = errno;
  is_diverting = false;
  interrupted_at = (void *)saved[REG_RIP];
  long result;
  // The other value is that of the 32-bit calls, which have other numbers.
  bool is_native = info->si_arch == 0xc000003e;
  const char *action = is_native ? try_call(info->si_syscall, arguments, find_stack, &result) : "makes a 32-bit call";
  if (action) {
    watch_fork(action);
    saved[REG_RIP] -= SYSCALL_BYTES;
  }
  saved[REG_RAX] = action ? info->si_syscall : result;
  is_diverting = is_watching;
  errno = error;
}

// Returns from the vDSO's function as if it had run, if the reading is harmless.
static bool try_reading(long number, greg_t *saved) {
  struct stack stack;
  interrupted_at = (void *)saved[REG_RIP];
  find_stack(&stack);
  if (number != SYS_clock_getres && !runtime->is_own_reading(stack.callers, stack.count) && !is_harmless_reading(&stack))
    return false;
  saved[REG_RAX] = call_kernel(number, (long[6]){saved[REG_RDI], saved[REG_RSI]});
  saved[REG_RIP] = *(greg_t *)saved[REG_RSP];
  saved[REG_RSP] += sizeof(greg_t);
  return true;
}

// The clone runs the instruction again. If the fault was a bug of the function's, it crashes then.
static void on_fault(int signal, siginfo_t *info, void *context) {
  greg_t *saved = ((ucontext_t *)context)->uc_mcontext.gregs;
  int error = errno;
  bool was_diverting = is_diverting;
  is_diverting = false;
  const char *action = "crashes";
  if (watch_is_hiding(info->si_addr))
    action = "uses a time, an ID or a random value";
  else if (info->si_code == SI_KERNEL || (size_t)((char *)info->si_addr - vdso) < vdso_bytes)
    action = "reads the clock";
  for (size_t index = 0; index < sizeof clocks / sizeof *clocks; index++)
    if ((void *)saved[REG_RIP] == clocks[index].address && try_reading(clocks[index].number, saved)) action = NULL;
  if (action) watch_fork(action);
  is_diverting = was_diverting && is_watching;
  errno = error;
}

char *watch_hide(size_t size) {
  size_t pairs = (PAGE + size - 1) / (2 * PAGE) + 1;
  if (has_ended || hidden_count + pairs > MAX_HIDDEN_VALUES) return NULL;
  char *visible = arena + 2 * PAGE * hidden_count;
  hidden_count += pairs;
  return mprotect(visible, PAGE, PROT_READ | PROT_WRITE) ? NULL : visible + PAGE;
}

bool watch_is_hiding(const void *address) { return is_watching && (size_t)((char *)address - arena) < ARENA_BYTES; }

void watch_set_hidden(char *address, bool is_hidden) {
  if (is_watching) MUST(!mprotect(address, PAGE, is_hidden ? PROT_NONE : PROT_READ | PROT_WRITE));
}

void watch_run_program(char *const arguments[], char *output, size_t size) {
  if (!is_watching) return;
  is_diverting = false;
  // A child would inherit the trap.
  prctl(PR_SET_TSC, PR_TSC_ENABLE);
  int ends[2], status = -1;
  pid_t child;
  posix_spawn_file_actions_t actions;
  if (!pipe2(ends, O_CLOEXEC | O_NONBLOCK)) {
    MUST(!posix_spawn_file_actions_init(&actions) && !posix_spawn_file_actions_adddup2(&actions, ends[1], STDOUT_FILENO));
    if (!posix_spawn(&child, arguments[0], &actions, NULL, arguments, (char *[]){NULL})) TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
    if (status || read(ends[0], output, size - 1) < 0) *output = 0;
    posix_spawn_file_actions_destroy(&actions);
    close(ends[0]);
    close(ends[1]);
  }
  MUST(!prctl(PR_SET_TSC, PR_TSC_SIGSEGV));
  is_diverting = true;
}

static bool hide_log_stream(void) {
  if (!(first_log_stream = getenv(LOG_STREAM)) || !(hidden_log_stream = watch_hide(PAGE))) return false;
  char *entry = memcpy(hidden_log_stream - sizeof LOG_STREAM, LOG_STREAM "=", sizeof LOG_STREAM);
  for (char **variable = environ; *variable; variable++)
    if (*variable == first_log_stream - sizeof LOG_STREAM) *variable = entry;
  return true;
}

// The kernel gives each new process some random bytes, from which Go's libraries seed their generator.
static bool hide_first_random_bytes(void) {
  extern unsigned long *__libc_stack_end;
  unsigned long *bytes = (unsigned long *)getauxval(AT_RANDOM);
  if (!(hidden_random = watch_hide(PAGE))) return false;
  for (unsigned long *word = __libc_stack_end; word + 1 < bytes; word++)
    if (word[0] == AT_RANDOM && word[1] == (unsigned long)bytes) return word[1] = (unsigned long)hidden_random;
  return false;
}

// A recursive lock holds its owner's ID, and the loader has one locked while a library's constructor runs.
static bool take_clones_thread_id(void) {
  // glibc describes the field for debuggers, as its size, count and offset.
  const unsigned *field = dlsym(RTLD_DEFAULT, "_thread_db_pthread_tid");
  pid_t *id = field ? (pid_t *)((char *)__builtin_thread_pointer() + field[2]) : NULL;
  return id && *id == gettid() && (*id = CLONE_PID);
}

static bool forbid_vdso(void) {
  void *library = dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD);
  if (!library || !(vdso = (char *)getauxval(AT_SYSINFO_EHDR))) return false;
  for (size_t index = 0; index < sizeof clocks / sizeof *clocks; index++)
    clocks[index].address = dlsym(library, clocks[index].name);
  const Elf64_Ehdr *header = (void *)vdso;
  // The kernel refuses to split the mapping, and that has the whole file, which ends with its section headers.
  vdso_bytes = header->e_shoff + header->e_shnum * header->e_shentsize;
  return !mprotect(vdso, vdso_bytes, PROT_READ);
}

void watch_begin(const struct watch_runtime *callbacks) {
  runtime = callbacks;
  // The first call loads the unwinder.
  if (!backtrace(&(void *){NULL}, 1) || !take_clones_thread_id()) watch_give_up("its C library is not a known one");
  arena = mmap(NULL, ARENA_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  MUST(arena != MAP_FAILED && hide_log_stream() && hide_first_random_bytes());
  find_constant_files();
  find_tmp();
  is_tmp_anonymous = true;
  struct kernel_action action = {on_call, SA_SIGINFO | SA_NODEFER | SA_RESTORER, return_from_signal, 0};
  set_action(SIGSYS, &action, &usual_on_call);
  action.handler = on_fault;
  set_action(SIGSEGV, &action, &usual_on_fault);
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, return_from_signal, RETURN_FROM_SIGNAL_BYTES, &is_diverting) ||
      !forbid_vdso() || prctl(PR_SET_TSC, PR_TSC_SIGSEGV))
    watch_give_up("this machine's kernel can't watch an import");
  is_diverting = is_watching = true;
}
#else
void watch_begin(const struct watch_runtime *callbacks) { watch_give_up("imports are watched only on x86-64"); }
void watch_fork(const char *action) {}
char *watch_hide(size_t size) { return NULL; }
bool watch_is_hiding(const void *address) { return false; }
void watch_set_hidden(char *address, bool is_hidden) {}
void watch_run_program(char *const arguments[], char *output, size_t size) {}
bool watch_can_hold_output(size_t length) { return false; }
void watch_replace_output(const char *text, const char *replacement) {}
#endif
