// Describes the function's own limits as the machine, in `sysconf` and in the files that the sandbox's /proc lacks.
#include "preload.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <time.h>
#include <unistd.h>

#include "draws.h"

#define TICKS_PER_SECOND 100

// glibc's other name for `sysconf`. `dlsym` may allocate, and allocators call it as they start.
long __sysconf(int);
extern draw_observer lanternfish_draw_observer;

static void copy_file(int to, const char *path) {
  char buffer[4096];
  int from = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  for (ssize_t length; (length = read(from, buffer, sizeof buffer)) > 0 && write(to, buffer, length) == length;) {}
  close(from);
}

static long number_in(const char *text) {
  long number = 0;
  while (text && *text >= '0' && *text <= '9') number = 10 * number + *text++ - '0';
  return number;
}

// Both are zero in a program that was started without the function's environment.
static long cpus(void) { return number_in(getenv("LANTERNFISH_CPUS")); }
static long total_kb(void) { return number_in(getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE")) << 10; }

// The limit, less the anonymous memory of the sandbox's processes.
static long available_kb(void) {
  long kb = total_kb();
  DIR *processes = opendir("/proc");
  for (struct dirent *entry; processes && (entry = readdir(processes));) {
    char path[32], status[2048] = "";
    snprintf(path, sizeof path, "/proc/%ld/status", number_in(entry->d_name));
    int fd = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) continue;
    const char *field = read(fd, status, sizeof status - 1) > 0 ? strstr(status, "RssAnon:") : NULL;
    if (field) kb -= number_in(field + strcspn(field, "0123456789"));
    close(fd);
  }
  if (processes) closedir(processes);
  return kb > 0 ? kb : 0;
}

static void write_meminfo(int fd) {
  long available = available_kb();
  dprintf(fd, "MemTotal: %ld kB\nMemFree: %ld kB\nMemAvailable: %ld kB\n", total_kb(), available, available);
  dprintf(fd, "Buffers: 0 kB\nCached: 0 kB\nActive: %ld kB\nInactive: 0 kB\n", total_kb() - available);
  dprintf(fd, "SwapTotal: 0 kB\nSwapFree: 0 kB\nShmem: 0 kB\n");
}

static void write_cpuinfo(int fd) {
  for (long cpu = 0, count = cpus(); cpu < count; cpu++) {
    dprintf(fd, "processor\t: %ld\n", cpu);
    copy_file(fd, "/.lanternfish/processor");
    dprintf(fd, "physical id\t: 0\nsiblings\t: %ld\ncore id\t\t: %ld\ncpu cores\t: %ld\n\n", count, cpu, count);
  }
}

// The processors were busy for as long as this process and its children have run.
static void write_stat(int fd) {
  struct tms used;
  struct timespec uptime;
  times(&used);
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  long user = used.tms_utime + used.tms_cutime, system = used.tms_stime + used.tms_cstime, count = cpus();
  long idle = count * (uptime.tv_sec * TICKS_PER_SECOND + uptime.tv_nsec / (1000000000 / TICKS_PER_SECOND)) - user - system;
  dprintf(fd, "cpu  %ld 0 %ld %ld 0 0 0 0 0 0\n", user, system, idle);
  for (long cpu = 0; cpu < count; cpu++)
    dprintf(fd, "cpu%ld %ld 0 %ld %ld 0 0 0 0 0 0\n", cpu, user / count, system / count, idle / count);
  dprintf(fd, "intr 0\nctxt 0\nbtime %ld\nsoftirq 0\n", (long)(time(NULL) - uptime.tv_sec));
}

static void write_uptime(int fd) {
  struct timespec uptime;
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  dprintf(fd, "%ld.%02ld 0.00\n", uptime.tv_sec, uptime.tv_nsec / 10000000);
}

static void write_uuid(int fd) {
  unsigned short parts[8];
  getentropy(parts, sizeof parts);
  dprintf(fd, "%04x%04x-%04x-4%03x-%04x-%04x%04x%04x\n", parts[0], parts[1], parts[2], parts[3] >> 4,
          0x8000 | parts[4] >> 2, parts[5], parts[6], parts[7]);
}

static void write_release(int fd) {
  struct utsname kernel;
  if (!uname(&kernel)) dprintf(fd, "%s\n", kernel.release);
}

static void write_version(int fd) {
  struct utsname kernel;
  if (!uname(&kernel)) dprintf(fd, "Linux version %s %s\n", kernel.release, kernel.version);
}

static void write_mounts(int fd) { copy_file(fd, "/proc/self/mounts"); }

static const struct proc_file {
  const char *name, *text;
  void (*write)(int fd);
} proc_files[] = {
    {"cpuinfo", .write = write_cpuinfo},
    {"diskstats", ""},
    {"filesystems", "nodev\tproc\nnodev\ttmpfs\n\text4\n\txfs\n"},
    {"loadavg", "0.00 0.00 0.00 1/1 1\n"},
    {"meminfo", .write = write_meminfo},
    {"mounts", .write = write_mounts},
    {"stat", .write = write_stat},
    {"sys/kernel/hostname", "sandbox\n"},
    {"sys/kernel/osrelease", .write = write_release},
    {"sys/kernel/random/uuid", .write = write_uuid},
    {"uptime", .write = write_uptime},
    {"version", .write = write_version},
    {"vmstat", "pgpgin 0\npgpgout 0\npswpin 0\npswpout 0\n"},
};

static const struct proc_file *find_file(const char *path) {
  if (strncmp(path, "/proc/", 6) || !cpus()) return NULL;
  for (size_t index = 0; index < sizeof proc_files / sizeof *proc_files; index++)
    if (!strcmp(path + 6, proc_files[index].name)) return &proc_files[index];
  return NULL;
}

int generate_file(const void *caller, const char *path, int flags) {
  if (!strncmp(path, "/proc/net/", 10)) {
    char own[64];
    snprintf(own, sizeof own, "/proc/self/net/%s", path + 10);
    return syscall(SYS_openat, AT_FDCWD, own, flags, 0);
  }
  const struct proc_file *file = find_file(path);
  // A template could not tell whose reading of the clock that was. Node then asks the kernel, which is watched.
  if (lanternfish_draw_observer && file && file->write == write_uptime) return -1;
  int fd = file ? syscall(SYS_memfd_create, path, flags & O_CLOEXEC ? MFD_CLOEXEC : 0) : -1;
  if (fd < 0) return -1;
  if (lanternfish_draw_observer && file->write == write_uuid) lanternfish_draw_observer(caller, DRAW_FROM_DEVICE, 0);
  if (file->write)
    file->write(fd);
  else
    dprintf(fd, "%s", file->text);
  lseek(fd, 0, SEEK_SET);
  return fd;
}

// Programs ask whether those files exist before they open them. They are told of this one, which is as readable.
#define REAL_FILE "/proc/self/stat"

EXPORT int stat(const char *path, struct stat *status) {
  int result = syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
  return result && errno == ENOENT && find_file(path) ? stat(REAL_FILE, status) : result;
}

EXPORT int stat64(const char *path, struct stat64 *status) { return stat(path, (struct stat *)status); }

EXPORT int access(const char *path, int mode) {
  int result = syscall(SYS_faccessat, AT_FDCWD, path, mode);
  return result && errno == ENOENT && find_file(path) ? access(REAL_FILE, mode) : result;
}

// _SC_NPROCESSORS_CONF stays the machine's, because programs use it to size arrays that `sched_getcpu` indexes.
EXPORT long sysconf(int name) {
  if (name == _SC_NPROCESSORS_ONLN && cpus()) return cpus();
  if (name == _SC_PHYS_PAGES && total_kb()) return total_kb() / (getpagesize() >> 10);
  if (name == _SC_AVPHYS_PAGES && total_kb()) return available_kb() / (getpagesize() >> 10);
  return __sysconf(name);
}

EXPORT int get_nprocs(void) { return sysconf(_SC_NPROCESSORS_ONLN); }

// Most programs that call this only count the processors.
EXPORT int sched_getaffinity(pid_t pid, size_t size, cpu_set_t *set) {
  memset(set, 0, size);
  if (syscall(SYS_sched_getaffinity, pid, size, set) < 0) return -1;
  long limit = cpus(), seen = 0;
  for (size_t cpu = 0; limit && cpu < 8 * size; cpu++)
    if (CPU_ISSET_S(cpu, size, set) && ++seen > limit) CPU_CLR_S(cpu, size, set);
  return 0;
}
