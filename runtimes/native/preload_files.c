// Stands in for calls on files that the filter refuses, and that some programs can't do without.
#include "preload.h"

#include <errno.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

EXPORT ssize_t sendfile(int to, int from, off_t *offset, size_t count) {
  struct stat source;
  if (syscall(SYS_fstat, from, &source)) return -1;
  if (!S_ISREG(source.st_mode)) return errno = EINVAL, -1;
  char buffer[16 << 10];
  off_t start = offset ? *offset : lseek(from, 0, SEEK_CUR);
  size_t sent = 0;
  for (ssize_t length = sizeof buffer; length == sizeof buffer && sent < count; sent += length) {
    length = pread(from, buffer, count - sent < sizeof buffer ? count - sent : sizeof buffer, start + sent);
    if (length > 0) length = write(to, buffer, length);
    if (length < 0 && !sent) return -1;
    if (length < 0) break;
  }
  if (offset)
    *offset += sent;
  else
    lseek(from, start + sent, SEEK_SET);
  return sent;
}

ALIAS("sendfile") ssize_t sendfile64(int, int, off64_t *, size_t);

// Frameworks watch their own templates and settings, which are read-only here. So a descriptor that stays silent is exact.
EXPORT int inotify_init1(int flags) { return eventfd(0, flags); }
EXPORT int inotify_init(void) { return eventfd(0, 0); }
EXPORT int inotify_rm_watch(int fd, int watch) { return 0; }

// A path that can change gets the error of a machine that is out of watches, on which many programs poll.
EXPORT int inotify_add_watch(int fd, const char *path, uint32_t events) {
  struct stat file;
  struct statvfs mount;
  if (stat(path, &file) || statvfs(path, &mount)) return -1;
  return mount.f_flag & ST_RDONLY ? (int)(1 + file.st_ino % INT32_MAX) : (errno = ENOSPC, -1);
}
