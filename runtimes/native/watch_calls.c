#include "watch_calls.h"

#ifdef __x86_64__
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <signal.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/un.h>

#include "internal.h"
#include "libraries.h"
#include "watch.h"
#include "watch_tmp.h"

#define COUNT(array) (sizeof array / sizeof *array)
#define MAX_OUTPUT_BYTES (64 << 10)
#define MAX_WRITES 512
#define GRND_INSECURE 4
#define RUST_KEY_BYTES 16
#define AHASH_KEY_BYTES 64
#define LIBXML2_KEY_BYTES 8
#define TCGETS2_NUMBER 0x802c542a
// OpenSSL reseeds in any process whose pid is not the one that it was seeded in, so no clone or child of one may have this.
#define NOBODYS_PID INT_MAX
#define OTHER_FILE "looks at a file that each sandbox has its own of"

// These folders are read-only, and so is all else that a sandbox sees of their file systems.
static const char *const CONSTANT_FOLDERS[] = {"/", "/etc", "/opt", "/usr", "/var/lang", "/var/runtime", "/var/task"};
static dev_t constant_devices[COUNT(CONSTANT_FOLDERS)];

// What the import has printed. Each clone prints it.
static char output[MAX_OUTPUT_BYTES];
static size_t output_length;
static struct {
  int fd;
  size_t length;
} writes[MAX_WRITES];
static size_t write_count;

// A file of /proc that is open by the leave of `is_counting_processors`, or 0.
static int cgroups_fd;

// A socket that the import takes to be bound to ANY_LOOPBACK_PORT, or 0.
static int bound_fd;
static const struct sockaddr_in6 ANY_LOOPBACK_PORT = {.sin6_family = AF_INET6, .sin6_addr = IN6ADDR_LOOPBACK_INIT};

long call_kernel(long number, const long arguments[6]) {
  register long r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4], r9 __asm__("r9") = arguments[5];
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(r10), "r"(r8), "r"(r9)
                   : "rcx", "r11", "memory");
  return number;
}

void find_constant_files(void) {
  struct stat status;
  for (size_t index = 0; index < COUNT(CONSTANT_FOLDERS); index++)
    if (!stat(CONSTANT_FOLDERS[index], &status)) constant_devices[index] = status.st_dev;
}

static bool is_constant(const struct stat *status) {
  if (!S_ISREG(status->st_mode) && !S_ISDIR(status->st_mode) && !S_ISLNK(status->st_mode)) return false;
  for (size_t index = 0; index < COUNT(constant_devices); index++)
    if (status->st_dev == constant_devices[index]) return true;
  return false;
}

// Whether the answer for this path may be the template's own, even if it is an error. `/tmp` is empty in every new sandbox.
static bool names_a_process(const char *path) {
  const char *rest = strstr(path, "proc/");
  return strstr(path, "dev/fd") || strstr(path, "dev/std") ||
         (rest && ((rest[5] >= '0' && rest[5] <= '9') || starts_with(rest + 5, "self") || starts_with(rest + 5, "thread-")));
}

// Those that the import has opened. Each is a constant or scratch file, or a socket, a pipe, an eventfd or an epoll that has never been used.
static bool is_own(int fd) { return fd > REQUESTS_FD; }
static bool is_output(int fd) { return fd == STDOUT_FILENO || fd == STDERR_FILENO; }

// The first library on the stack that does more than pass a call on.
static const char *calling_library(const struct stack *stack) {
  for (int index = 0; index < stack->count; index++) {
    Dl_info library;
    if (!dladdr(stack->callers[index], &library)) break;
    const char *name = basename(library.dli_fname);
    if (!starts_with(name, "linux-vdso") && !starts_with(name, "libc.so") && strcmp(library.dli_fname, "/.lanternfish/preload.so"))
      return library.dli_fname;
  }
  return "";
}

static bool is_seeding_tls(const struct stack *stack) {
  const char *library = is_making_tls_client ? calling_library(stack) : "";
  return starts_with(basename(library), "libcrypto.") && is_runtimes_library(library);
}

bool is_harmless_reading(const struct stack *stack) {
  const char *library = calling_library(stack);
  // `pdb` loads these. One dates its cache of terminals, and the other begins a timeout that Python never sets.
  bool is_for_terminal = starts_with(basename(library), "libtinfo.") || starts_with(basename(library), "libreadline.");
  return is_discarding_readings || (is_for_terminal && is_runtimes_library(library)) || is_seeding_tls(stack);
}

// The keys of hash tables only have to be hard to guess. These are how Rust's own tables, pydantic's and lxml's get theirs.
static bool is_seeding_hash_tables(const struct stack *stack, size_t size, unsigned flags) {
  static const char *seeded[16];
  const char *library = calling_library(stack);
  if (is_runtimes_library(library)) return false;
  if (size == RUST_KEY_BYTES && flags == GRND_INSECURE) return file_contains(library, "/rustc/");
  bool is_libxml2 = size == LIBXML2_KEY_BYTES && strstr(library, "/lxml/") && file_contains(library, "xmlInitParser");
  if (!is_libxml2 && (size != AHASH_KEY_BYTES || !file_contains(library, "/ahash-"))) return false;
  // It draws once, so any other draw of that size is for something else.
  for (size_t index = 0; index < COUNT(seeded) && seeded[index] != library; index++)
    if (!seeded[index]) return seeded[index] = library;
  return false;
}

// Rust's standard library looks in these for a quota. No sandbox has a cgroup file system, so it finds none.
static bool is_counting_processors(const char *path, void (*find_stack)(struct stack *)) {
  if (strcmp(path, "/proc/self/cgroup") && strcmp(path, "/proc/self/mountinfo")) return false;
  struct stack stack;
  find_stack(&stack);
  return file_contains(calling_library(&stack), "/rustc/");
}

// Fortran's runtime, which numpy and scipy load, asks what kind of file each standard stream is.
static bool is_opening_fortran_unit(int fd, void (*find_stack)(struct stack *)) {
  if (fd > STDERR_FILENO) return false;
  struct stack stack;
  find_stack(&stack);
  return starts_with(basename(calling_library(&stack)), "libgfortran");
}

// The C library tries this daemon's socket before it looks up a user or a host, and no sandbox has it.
static bool is_name_cache(const struct sockaddr_un *address, socklen_t length) {
  return length == sizeof *address && address->sun_family == AF_UNIX && !strcmp(address->sun_path, "/var/run/nscd/socket");
}

// No fault tells of RDRAND, so code is looked through before it can run.
static bool is_watchable_code(int fd) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && (is_runtimes_library(path) || !can_ask_processor_to_draw(path));
}

static const char *hold_output(int fd, const struct iovec *parts, int count, long *result) {
  size_t length = 0;
  for (int index = 0; index < count; length += parts[index++].iov_len) {
    if (write_count == MAX_WRITES || parts[index].iov_len > MAX_OUTPUT_BYTES - output_length - length) return "prints a lot";
    memcpy(output + output_length + length, parts[index].iov_base, parts[index].iov_len);
    // The bytes were hidden, so this is a clone by now, and it makes the call again.
    if (!is_watching) return "prints";
  }
  if (count <= 0) return "prints";
  writes[write_count].fd = fd;
  writes[write_count++].length = *result = length;
  output_length += length;
  return NULL;
}

bool watch_can_hold_output(size_t length) {
  // It may come in several writes.
  return is_watching && length <= MAX_OUTPUT_BYTES - output_length && write_count + 8 <= MAX_WRITES;
}

void watch_replace_output(const char *text, const char *replacement) {
  size_t length = strlen(text);
  for (char *next = output; (next = memmem(next, output + output_length - next, text, length)); next += length)
    memcpy(next, replacement, length);
}

// urllib3 does this to test for IPv6. Another socket is bound in its place, so that clones do not share the port.
static const char *hold_bind(int fd, const void *address, socklen_t length, long *result) {
  int kind[2];
  if (bound_fd || length != sizeof ANY_LOOPBACK_PORT || memcmp(address, &ANY_LOOPBACK_PORT, length) || !is_watching ||
      getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &kind[0], &(socklen_t){sizeof *kind}) ||
      getsockopt(fd, SOL_SOCKET, SO_TYPE, &kind[1], &(socklen_t){sizeof *kind}))
    return "uses the network";
  int trial = socket(kind[0], kind[1], 0);
  if (trial < 0) return "uses the network";
  *result = bind(trial, address, length) ? -errno : 0;
  close(trial);
  if (!*result) bound_fd = fd;
  return NULL;
}

void replay_calls(void) {
  if (bound_fd) MUST(!bind(bound_fd, (const void *)&ANY_LOOPBACK_PORT, sizeof ANY_LOOPBACK_PORT));
  const char *next = output;
  for (size_t index = 0; index < write_count; index++) {
    for (const char *end = next + writes[index].length; next < end;) {
      ssize_t length = TEMP_FAILURE_RETRY(write(writes[index].fd, next, end - next));
      MUST(length > 0);
      next += length;
    }
  }
}

// The call has been made. `status` is what it found, or NULL if it does not tell.
static const char *review_lookup(long result, const char *path, const struct stat *status) {
  if (result == -EFAULT) return OTHER_FILE;
  if (!(path && names_a_process(path)) && (result < 0 || !status || is_constant(status))) return NULL;
  return path && *path ? refusal(OTHER_FILE " (%.80s)", path) : OTHER_FILE;
}

// For itself, the runtime takes only a file's kind and size from its status.
static const char *review_status(long result, const char *path, const struct stat *status, void (*find_stack)(struct stack *)) {
  if (!result && !is_revealing_status && is_generated(status)) return NULL;
  if (!result && !is_revealing_status && (is_scratch(status) || S_ISFIFO(status->st_mode))) {
    struct stack stack;
    Dl_info program;
    find_stack(&stack);
    if (dladdr((void *)getauxval(AT_ENTRY), &program) && calling_library(&stack) == program.dli_fname) status = NULL;
  }
  return review_lookup(result, path, status);
}

static const char *try_open(long number, const long arguments[6], void (*find_stack)(struct stack *), long *result) {
  const char *path = (char *)arguments[number == SYS_openat];
  int flags = arguments[1 + (number == SYS_openat)];
  if (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) return "opens a file for writing";
  struct stat status = {0};
  if ((*result = call_kernel(number, arguments)) >= 0) fstat(*result, &status);
  if (*result >= 0 && is_counting_processors(path, find_stack)) return cgroups_fd = *result, NULL;
  const char *action = review_lookup(*result, path, &status);
  if (action && *result >= 0) close(*result);
  return action;
}

static const char *describe(long number) {
  switch (number) {
    case SYS_clone: case SYS_clone3: case SYS_fork: case SYS_vfork: case SYS_execve:
      return "starts a thread or a program";
    case SYS_rt_sigprocmask:
      return "starts a thread or a program, or blocks signals";
    case SYS_connect: case SYS_listen: case SYS_sendto: case SYS_sendmsg: case SYS_setsockopt: case SYS_getsockname:
      return "uses the network";
    case SYS_epoll_ctl: case SYS_epoll_wait: case SYS_epoll_pwait:
      return "runs an event loop";
    case SYS_mkdir: case SYS_mkdirat: case SYS_unlink: case SYS_unlinkat: case SYS_rename: case SYS_write: case SYS_writev:
      return "writes a file";
    case SYS_memfd_create: case SYS_sysinfo: case SYS_getrusage: case SYS_times:
      return "asks about the machine";
    case SYS_mmap: case SYS_mprotect:
      return "maps shared memory, or code that can draw random values unseen";
    case SYS_clock_gettime:
      return "reads the clock";
    case SYS_getrandom:
      return "draws random values";
    case SYS_exit_group:
      return "exits";
    default:
      return refusal("makes system call %ld", number);
  }
}

// By an epoll's descriptor.
static bool has_watch[MAX_FILES];

// Of the calls that can be judged by their arguments alone.
static bool is_repeatable(long number, const long arguments[6]) {
  int first = arguments[0], second = arguments[1], third = arguments[2], fourth = arguments[3];
  switch (number) {
    case SYS_brk: case SYS_munmap: case SYS_mremap: case SYS_getcwd: case SYS_uname: case SYS_getppid:
    case SYS_getuid: case SYS_geteuid: case SYS_getgid: case SYS_getegid:
    case SYS_socket: case SYS_socketpair: case SYS_pipe2: case SYS_eventfd2: case SYS_epoll_create1: case SYS_mbind:
      return true;
    case SYS_setfsuid: case SYS_setfsgid:
      return (id_t)first == (number == SYS_setfsuid ? geteuid() : getegid());
    case SYS_epoll_ctl:
      // A clone would add several in another order, and so report their events in that order.
      return second == EPOLL_CTL_ADD && is_own(third) && (unsigned)first < MAX_FILES && !has_watch[first];
    case SYS_getsockname:
      return is_own(first) && first != bound_fd;
    case SYS_mmap:
      if ((fourth & MAP_TYPE) != MAP_PRIVATE && ((fourth & MAP_TYPE) != MAP_SHARED || fourth & MAP_ANONYMOUS)) return false;
      if (fourth & MAP_ANONYMOUS) return !(third & PROT_EXEC);
      if (is_scratch_descriptor(arguments[4])) return false;
      return is_own(arguments[4]) && (!(third & PROT_EXEC) || (!(third & PROT_WRITE) && is_watchable_code(arguments[4])));
    case SYS_mprotect:
      return !(third & PROT_EXEC);
    case SYS_madvise:
      return third <= MADV_DONTNEED || third == MADV_FREE || third == MADV_HUGEPAGE || third == MADV_NOHUGEPAGE;
    case SYS_read: case SYS_pread64: case SYS_getdents64: case SYS_close:
      return is_own(first);
    case SYS_lseek:
      return is_own(first) || is_output(first);
    case SYS_fcntl:
      return (is_own(first) && second == F_SETFD) || (first != REQUESTS_FD && (second == F_GETFD || second == F_GETFL));
    case SYS_ioctl:
      // No sandbox has a terminal.
      return second == TCGETS || second == (int)TCGETS2_NUMBER || second == TIOCGWINSZ ||
             (is_own(first) && (second == FIOCLEX || second == FIONBIO));
    case SYS_getsockopt:
      return is_output(first) && second == SOL_SOCKET && third == SO_PEERCRED;
    case SYS_poll:
      return !second && !third;
    case SYS_futex:
      return (second & FUTEX_CMD_MASK) == FUTEX_WAKE;
    case SYS_rt_sigaction:
      return first != SIGSYS && first != SIGSEGV;
    case SYS_prlimit64:
      return !first && !arguments[2];
    case SYS_sched_getaffinity:
      return !first;
    case SYS_getrandom:
      return !arguments[1];
    default:
      return false;
  }
}

const char *try_call(long number, const long arguments[6], void (*find_stack)(struct stack *), long *result) {
  void *const *pointers = (void *const *)arguments;
  if (is_repeatable(number, arguments) || is_copyable_call(number, arguments)) {
    if (number == SYS_close && (int)arguments[0] == bound_fd) bound_fd = 0;
    if (number == SYS_close && (int)arguments[0] == cgroups_fd) cgroups_fd = 0;
    if ((number == SYS_close || number == SYS_epoll_ctl) && (unsigned)arguments[0] < MAX_FILES)
      has_watch[(unsigned)arguments[0]] = number == SYS_epoll_ctl;
    // That is how the kernel meets hidden memory.
    return (*result = call_kernel(number, arguments)) == -EFAULT ? "uses a time, an ID or a random value" : NULL;
  }
  // Judging the call has read hidden memory.
  if (!is_watching) return describe(number);
  struct stack stack;
  switch (number) {
    case SYS_open: case SYS_openat:
      return try_open(number, arguments, find_stack, result);
    case SYS_statx: {
      const struct statx *found = pointers[4];
      if ((*result = call_kernel(number, arguments)) < 0) return review_lookup(*result, pointers[1], NULL);
      if (cgroups_fd && (int)arguments[0] == cgroups_fd) return NULL;
      struct stat status = {.st_mode = found->stx_mode, .st_dev = makedev(found->stx_dev_major, found->stx_dev_minor)};
      return review_lookup(*result, pointers[1], &status);
    }
    case SYS_connect:
      if (!is_name_cache(pointers[1], arguments[2]) || !is_watching) break;
      return *result = -ENOENT, NULL;
    case SYS_fstat:
      if (is_opening_fortran_unit(arguments[0], find_stack)) return *result = call_kernel(number, arguments), NULL;
      return review_status(*result = call_kernel(number, arguments), NULL, pointers[1], find_stack);
    case SYS_stat: case SYS_lstat:
      return review_status(*result = call_kernel(number, arguments), pointers[0], pointers[1], find_stack);
    case SYS_newfstatat:
      return review_status(*result = call_kernel(number, arguments), pointers[1], pointers[2], find_stack);
    case SYS_statfs:
      return review_lookup(*result = call_kernel(number, arguments), pointers[0], &(struct stat){0});
    case SYS_access: case SYS_readlink:
      return review_lookup(*result = call_kernel(number, arguments), pointers[0], NULL);
    case SYS_faccessat: case SYS_faccessat2: case SYS_readlinkat:
      return review_lookup(*result = call_kernel(number, arguments), pointers[1], NULL);
    case SYS_write:
      if (!is_output(arguments[0])) break;
      return hold_output(arguments[0], &(struct iovec){pointers[1], arguments[2]}, 1, result);
    case SYS_writev:
      if (!is_output(arguments[0])) break;
      return hold_output(arguments[0], pointers[1], arguments[2], result);
    case SYS_bind:
      return hold_bind(arguments[0], pointers[1], arguments[2], result);
    case SYS_futex:
      // The runtime's own reading of the clock may be in this deadline, which would have passed in every clone.
      if (pointers[3] && (arguments[1] & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET) watch_give_up("it waits for a lock");
      break;
    case SYS_pidfd_open:
      // asyncio only tries whether it can. One that is still open at the fork costs the template.
      if (arguments[0] != CLONE_PID) break;
      return *result = call_kernel(number, (long[6]){getpid(), arguments[1]}), NULL;
    case SYS_gettid:
      return *result = CLONE_PID, NULL;
    case SYS_getpid:
      if (is_making_tls_client) find_stack(&stack);
      return *result = is_making_tls_client && is_seeding_tls(&stack) ? NOBODYS_PID : CLONE_PID, NULL;
    case SYS_getrandom:
      find_stack(&stack);
      if (!is_seeding_tls(&stack) && !is_seeding_hash_tables(&stack, arguments[1], arguments[2])) break;
      return *result = call_kernel(number, arguments), NULL;
  }
  return describe(number);
}
#endif
