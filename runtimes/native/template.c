// The template's loop, and the steps by which a new clone moves into its own sandbox.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/wait.h>
#if __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#endif

#include "internal.h"

#define MAX_DESCRIPTORS 2
#define MAX_FORKERS 7
#define FORKER_IDLE_MS 100
#define MAX_REASONS_BYTES 1000
#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_READ 22
#define MADV_POPULATE_WRITE 23
#endif

struct message {
  char text[128];
  int fds[MAX_DESCRIPTORS], fd_count;
};

static char working_directory[PATH_MAX];
static bool tmp_is_empty;
static const char *fork_reason = "";

const char *refusal(const char *format, ...) {
  static char text[512];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof text, format, arguments);
  va_end(arguments);
  return text;
}

// A fork shares these mappings instead of copying them, so each clone would see what the others write.
static const char *find_shared_memory(void) {
  FILE *maps = fopen("/proc/self/maps", "re");
  MUST(maps);
  char line[PATH_MAX + 128], mode[5];
  const char *reason = NULL;
  while (!reason && fgets(line, sizeof line, maps)) {
    int path_at = 0;
    if (sscanf(line, "%*s %4s %*s %*s %*s %n", mode, &path_at) != 1 || mode[3] != 's') continue;
    char *path = line + path_at;
    path[strcspn(path, "\n")] = 0;
    if (mode[1] == 'w' || !strncmp(path, "/tmp/", 5) || strstr(path, " (deleted)"))
      reason = refusal("it has mapped shared memory (%s)", path);
  }
  fclose(maps);
  return reason;
}

static const char *find_other_process(void) {
  DIR *processes = opendir("/proc");
  MUST(processes);
  const char *reason = NULL;
  for (struct dirent *entry; !reason && (entry = readdir(processes));) {
    char link[64], program[256] = "";
    int pid = atoi(entry->d_name);
    snprintf(link, sizeof link, "/proc/%d/exe", pid);
    // A process that has ended, and not been waited for, has no program.
    if (pid && pid != getpid() && readlink(link, program, sizeof program - 1) > 0)
      reason = refusal("it started a process that is still running (%s)", program);
  }
  closedir(processes);
  // A clone has no children, and Python takes a child that can't be waited for to have succeeded.
  if (!reason && !waitid(P_ALL, 0, &(siginfo_t){0}, WEXITED | WNOHANG | WNOWAIT))
    reason = "it started a process that it has not waited for";
  return reason;
}

// A fork copies neither the kernel's timers nor the signals that are pending.
static const char *find_signal_to_come(void) {
  for (int kind = ITIMER_REAL; kind <= ITIMER_PROF; kind++) {
    struct itimerval timer;
    if (!getitimer(kind, &timer) && timerisset(&timer.it_value)) return "it has set an alarm";
  }
  FILE *timers = fopen("/proc/self/timers", "re");
  bool has_timer = timers && fgetc(timers) != EOF;
  if (timers) fclose(timers);
  if (has_timer) return "it has made a timer with timer_create";
  sigset_t pending;
  sigemptyset(&pending);
  return sigpending(&pending) || sigisemptyset(&pending) ? NULL : "it has a signal pending";
}

static void add_reason(char *reasons, const char *reason) {
  size_t length = strlen(reasons);
  if (reason) snprintf(reasons + length, MAX_REASONS_BYTES - length, "%s%s", length ? ". Also, " : "", reason);
}

static char obstacles[MAX_REASONS_BYTES];

const char *template_inspect_beside_threads(void) {
  *obstacles = 0;
  if (!getcwd(working_directory, sizeof working_directory)) add_reason(obstacles, "its working directory has been deleted");
  add_reason(obstacles, find_other_process());
  add_reason(obstacles, find_signal_to_come());
  return *obstacles ? obstacles : NULL;
}

const char *template_inspect(void) {
  // Another process could be changing the descriptors and files.
  bool is_alone = !find_other_process();
  template_inspect_beside_threads();
  if (is_alone) add_reason(obstacles, record_descriptors());
  add_reason(obstacles, find_shared_memory());
  if (is_alone) add_reason(obstacles, inspect_tmp(&tmp_is_empty));
  return *obstacles ? obstacles : NULL;
}

// Ends the process quietly if the other side has hung up, which means that it is no longer wanted.
// Returns false if it was not to wait, and there is no message.
static bool receive(int socket, struct message *message, int flags) {
  union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof message->fds)];
  } control;
  struct iovec text = {message->text, sizeof message->text - 1};
  struct msghdr parts = {.msg_iov = &text, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  ssize_t length = TEMP_FAILURE_RETRY(recvmsg(socket, &parts, MSG_CMSG_CLOEXEC | flags));
  if (length < 0 && errno == EAGAIN && flags & MSG_DONTWAIT) return false;
  if (length <= 0) _exit(0);
  MUST(CMSG_FIRSTHDR(&parts) && !(parts.msg_flags & MSG_CTRUNC));
  message->text[length] = 0;
  message->fd_count = (control.header.cmsg_len - CMSG_LEN(0)) / sizeof(int);
  memcpy(message->fds, CMSG_DATA(&control.header), message->fd_count * sizeof(int));
  return true;
}

// Forks by way of a process that exits at once, so that the clone's own init adopts it and sees its exit status.
// That process comes from vfork, which copies no page tables. So does its parent, which enters the pid namespace because
// the caller could never leave it again. Returns true in the clone.
static __attribute__((noinline)) bool fork_orphan(int pid_namespace, pid_t (*fork_process)(void)) {
  static volatile bool is_forking;
  if (vfork() == 0) {
    MUST(!setns(pid_namespace, CLONE_NEWPID));
    close(pid_namespace);
    if (vfork() != 0) _exit(0);
    // A signal to a process group reaches all of its members, whatever their namespaces. The clone itself must not lead
    // the session, or it could never start one, as a fresh process can.
    MUST(setsid() > 0);
    int has_exited[2];
    MUST(!pipe(has_exited));
    is_forking = true;
    if (fork_process() == 0) {
      // That process dies with the clone's sandbox, so the clone must not be ready until it has left fork.
      close(has_exited[1]);
      MUST(read(has_exited[0], &(char){0}, 1) == 0);
      close(has_exited[0]);
      return true;
    }
    is_forking = false;
    _exit(0);
  }
  // If that process was killed inside fork, it has left libc's locks held in the memory that it shared with us.
  MUST(!is_forking);
  return false;
}

static bool has_request_within(int ms) { return poll(&(struct pollfd){REQUESTS_FD, POLLIN, 0}, 1, ms) > 0; }

// A fork takes milliseconds, and one process can do only one at a time. So while requests queue, the template copies itself
// into forkers, which serve them beside it. No fork handler runs, so their clones are like its own. Returns true in the forker.
static bool add_forker(void) {
  static pid_t forkers[MAX_FORKERS];
  for (pid_t *forker = forkers; forker < forkers + MAX_FORKERS; forker++)
    if (*forker <= 0 || kill(*forker, 0)) return (*forker = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0)) == 0;
  return false;
}

void register_restartable_sequences(void) {
#ifdef RSEQ_SIG
  char *area = (char *)__builtin_thread_pointer() + __rseq_offset;
  if (__rseq_size) syscall(SYS_rseq, area, __rseq_size < 32 ? 32 : __rseq_size, 0, RSEQ_SIG);
#endif
}

// Copies the pages that earlier clones wrote in their first invoke, and maps the code that they ran. Init sends their addresses, and then hangs up.
static void prefetch_pages(int init) {
  struct iovec ranges[64];
  for (ssize_t length; (length = recv(init, ranges, sizeof ranges, MSG_WAITALL)) > 0;) {
    // This fails for memory that an earlier clone mapped only during its invoke, which does no harm.
    for (struct iovec *range = ranges; range < ranges + length / sizeof *ranges; range++)
      if (madvise(range->iov_base, range->iov_len, MADV_POPULATE_WRITE)) madvise(range->iov_base, range->iov_len, MADV_POPULATE_READ);
  }
}

// V8 and some native libraries mark memory so that a fork leaves it out, which makes starting a child process faster.
static void include_all_memory_in_forks(void) {
  FILE *maps = fopen("/proc/self/maps", "re");
  MUST(maps);
  char line[PATH_MAX + 128], *start, *end;
  while (fgets(line, sizeof line, maps))
    if (sscanf(line, "%p-%p", &start, &end) == 2) madvise(start, end - start, MADV_DOFORK);
  fclose(maps);
}

// The copy that /proc/self/environ shows. Every stream's name in a version is as long.
static char *first_log_stream;
__attribute__((constructor)) static void find_log_stream(void) { first_log_stream = getenv("AWS_LAMBDA_LOG_STREAM_NAME"); }

// Returns the name of the clone's log stream.
static const char *enter_sandbox(int init) {
  static struct message message;
  int template_tmp = tmp_is_empty ? -1 : open("/tmp", O_RDONLY | O_DIRECTORY | O_CLOEXEC);

  MUST(write(init, "?", 1) == 1);
  receive(init, &message, 0);
  MUST(!setns(message.fds[0], CLONE_NEWNS) && !setns(message.fds[1], CLONE_NEWNET));
  for (int index = 0; index < message.fd_count; index++) close(message.fds[index]);
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct none[_LINUX_CAPABILITY_U32S_3] = {0};
  MUST(!syscall(SYS_capset, &header, none));

  MUST(write(init, "!", 1) == 1);
  receive(init, &message, 0);
  prefetch_pages(init);
  close(init);
  MUST(dup3(message.fds[0], CHANNEL_FD, O_CLOEXEC) == CHANNEL_FD);
  close(message.fds[0]);
  if (!tmp_is_empty) copy_tmp(template_tmp);
  MUST(!chdir(working_directory));
  renew_descriptors(message.fds[1]);
  close(message.fds[1]);
  if (first_log_stream && strlen(first_log_stream) == strlen(message.text)) strcpy(first_log_stream, message.text);
  return message.text;
}

void send_reply(uint32_t kind, const char *text) {
  uint32_t header[] = {kind, strlen(text)};
  struct iovec parts[] = {{header, sizeof header}, {(void *)text, header[1]}, {&(uint64_t){0}, sizeof(uint64_t)}};
  MUST(writev(CHANNEL_FD, parts, 3) == (ssize_t)(sizeof header + header[1] + sizeof(uint64_t)));
}

void template_set_fork_reason(const char *text) { fork_reason = text; }

const char *template_serve(pid_t (*fork_process)(void)) {
  sigset_t all_signals, signal_mask;
  sigfillset(&all_signals);
  sigprocmask(SIG_SETMASK, &all_signals, &signal_mask);
  // The kernel then reaps the template's children, even while the template is frozen.
  struct sigaction ignore = {.sa_handler = SIG_IGN}, child_action;
  sigaction(SIGCHLD, &ignore, &child_action);

  include_all_memory_in_forks();
  close_sockets();
  stop_recording_draws();
  send_reply(REPLY_READY, fork_reason);
  for (bool is_forker = false;;) {
    struct message request;
    if (is_forker && !has_request_within(FORKER_IDLE_MS)) _exit(0);
    if (!receive(REQUESTS_FD, &request, is_forker ? MSG_DONTWAIT : 0)) continue;
    int pid_namespace = request.fds[0], init = request.fds[1];
    if (fork_orphan(pid_namespace, fork_process)) {
      close(REQUESTS_FD);
      register_restartable_sequences();
      const char *log_stream = enter_sandbox(init);
      sigaction(SIGCHLD, &child_action, NULL);
      sigprocmask(SIG_SETMASK, &signal_mask, NULL);
      return log_stream;
    }
    close(pid_namespace);
    close(init);
    if (!is_forker && has_request_within(0)) is_forker = add_forker();
  }
}
