// Notes which native libraries ask the kernel for random bytes during a template's init. preload.c sees the calls.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include "draws.h"
#include "internal.h"

#define GRND_INSECURE 4
#define AHASH_KEY_BYTES 64

static draw_observer *observer;
static char names[512];
static pthread_mutex_t names_lock = PTHREAD_MUTEX_INITIALIZER;

static bool file_contains(const char *path, const char *text) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  size_t size = lseek(fd, 0, SEEK_END);
  void *bytes = mmap(NULL, size, PROT_READ, MAP_PRIVATE, fd, 0);
  close(fd);
  if (bytes == MAP_FAILED) return false;
  bool is_found = memmem(bytes, size, text, strlen(text));
  munmap(bytes, size);
  return is_found;
}

static bool starts_with(const char *text, const char *prefix) { return !strncmp(text, prefix, strlen(prefix)); }

static void note_draw(const void *caller, size_t size, unsigned flags) {
  Dl_info library = {.dli_fname = "native code"}, program = {0};
  dladdr(caller, &library);
  dladdr((void *)getauxval(AT_PHDR), &program);
  const char *name = basename(library.dli_fname);
  if (library.dli_fbase == program.dli_fbase || starts_with(name, "libpython") || starts_with(name, "libnode")) {
    // Each runtime watches the functions of its own language, but not what is read from the device.
    if (size != DRAW_FROM_DEVICE) return;
    name = "/dev/urandom";
  }
  // OpenSSL seeds itself again in a process with another pid.
  if (starts_with(name, "libcrypto")) return;
  // The keys of hash tables only have to be hard to guess. These are how Rust's own tables, and pydantic's, get theirs.
  if (!size || flags == GRND_INSECURE || (size == AHASH_KEY_BYTES && file_contains(library.dli_fname, "/ahash-"))) return;

  char entry[80];
  snprintf(entry, sizeof entry, " %.*s ", (int)strcspn(name, "."), name);
  pthread_mutex_lock(&names_lock);
  if (!strstr(names, entry)) strncat(names, entry, sizeof names - 1 - strlen(names));
  pthread_mutex_unlock(&names_lock);
}

void template_record_draws(void) {
  if ((observer = dlsym(RTLD_DEFAULT, "lanternfish_draw_observer")))
    *observer = note_draw;
  else
    strcpy(names, "unwatched-libraries");
}

const char *template_native_draws(void) { return names; }

void stop_recording_draws(void) {
  if (observer) *observer = NULL;
}
