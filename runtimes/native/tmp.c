// Gives a clone its own copy of what the template wrote to /tmp.
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>

#include "internal.h"

#define MAX_DEPTH 64
#define NS_PER_S 1000000000LL

bool is_tmp_anonymous;

// An anonymous copy's files all seem to have just been written, like the import's deferred times, and in the same order.
#define AGE_DIVISOR 1000
static long long last_write_ns, copied_ns;

static long long in_ns(struct timespec time) { return time.tv_sec * NS_PER_S + time.tv_nsec; }

static struct timespec time_of_copy(struct timespec time) {
  if (!is_tmp_anonymous) return time;
  long long ns = copied_ns - (in_ns(time) < last_write_ns ? last_write_ns - in_ns(time) : 0) / AGE_DIVISOR;
  return (struct timespec){ns / NS_PER_S, ns % NS_PER_S};
}

static int is_child(const struct dirent *entry) { return strcmp(entry->d_name, ".") && strcmp(entry->d_name, ".."); }

static struct dirent *next_entry(DIR *folder) {
  struct dirent *entry;
  while ((entry = readdir(folder)) && !is_child(entry)) {}
  return entry;
}

static const char *inspect_folder(int fd, int depth, bool *is_empty) {
  DIR *folder = fdopendir(fd);
  MUST(folder);
  const char *reason = NULL;
  for (struct dirent *entry; !reason && (entry = next_entry(folder));) {
    *is_empty = false;
    if (entry->d_type == DT_LNK || entry->d_type == DT_SOCK) continue;
    struct stat status;
    MUST(!fstatat(fd, entry->d_name, &status, 0));
    if (is_tmp_anonymous && in_ns(status.st_mtim) > last_write_ns) last_write_ns = in_ns(status.st_mtim);
    // A copy would part a file from its other names, and would fill its holes.
    bool is_plain_file = entry->d_type == DT_REG && status.st_nlink == 1 && status.st_blocks * 512 >= status.st_size;
    bool is_folder = entry->d_type == DT_DIR && depth < MAX_DEPTH;
    if ((!is_folder && !is_plain_file) || faccessat(fd, entry->d_name, is_folder ? R_OK | X_OK : R_OK, 0))
      reason = refusal("it left something in /tmp that can't be copied (%s)", entry->d_name);
    else if (is_folder)
      reason = inspect_folder(openat(fd, entry->d_name, O_RDONLY | O_CLOEXEC), depth + 1, is_empty);
  }
  closedir(folder);
  return reason;
}

const char *inspect_tmp(bool *is_empty) {
  *is_empty = true;
  return inspect_folder(open("/tmp", O_RDONLY | O_CLOEXEC), 0, is_empty);
}

// The copying functions close both of their descriptors.
static void copy_file(int from, int to) {
  static char buffer[64 << 10];
  for (ssize_t length; (length = read(from, buffer, sizeof buffer));) MUST(length > 0 && write(to, buffer, length) == length);
  close(from);
  close(to);
}

// tmpfs numbers its files as they are made. Copies that are made in that order are also listed as the originals are.
static int by_inode(const struct dirent **one, const struct dirent **other) {
  return ((*one)->d_ino > (*other)->d_ino) - ((*one)->d_ino < (*other)->d_ino);
}

static void copy_folder(int from, int to) {
  struct dirent **entries;
  int count = scandirat(from, ".", &entries, is_child, by_inode);
  MUST(count >= 0);
  for (int index = 0; index < count; free(entries[index++])) {
    const char *name = entries[index]->d_name;
    struct stat status;
    MUST(!fstatat(from, name, &status, AT_SYMLINK_NOFOLLOW));
    // A socket's file is made again when the clone binds its own socket.
    if (S_ISSOCK(status.st_mode)) continue;
    if (S_ISLNK(status.st_mode)) {
      char target[PATH_MAX] = "";
      MUST(readlinkat(from, name, target, sizeof target - 1) > 0 && !symlinkat(target, to, name));
      continue;
    }
    if (S_ISDIR(status.st_mode)) {
      MUST(!mkdirat(to, name, 0700));
      copy_folder(openat(from, name, O_RDONLY), openat(to, name, O_RDONLY));
    } else {
      copy_file(openat(from, name, O_RDONLY), openat(to, name, O_WRONLY | O_CREAT, 0600));
    }
    struct timespec times[] = {time_of_copy(status.st_atim), time_of_copy(status.st_mtim)};
    MUST(!fchmodat(to, name, status.st_mode & 07777, 0) && !utimensat(to, name, times, 0));
  }
  free(entries);
  close(from);
  close(to);
}

void copy_tmp(int template_tmp) {
  int tmp = open("/tmp", O_RDONLY);
  // Files are dated by this clock, so none that is written later can seem older than a copy.
  struct timespec now;
  MUST(!clock_gettime(CLOCK_REALTIME_COARSE, &now));
  copied_ns = in_ns(now);
  copy_folder(template_tmp, tmp);
}
