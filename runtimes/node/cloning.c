// The template library as a Node addon. template.cjs is its only caller.
#include <dlfcn.h>
#include <limits.h>
#include <sys/mman.h>

#include "../native/template.h"
#include "napi.h"
#include "threads.h"

// Functions in Node's own program. A C++ method takes its object as the first argument.
static int (*reseed_openssl)(void);
static void *(*current_isolate)(void);
static void (*collect_all_garbage)(void *isolate);

// init() returns undefined, or else why this platform is not supported.
static napi_value init(napi_env env, napi_call call) {
  reseed_openssl = dlsym(RTLD_DEFAULT, "RAND_poll");
  current_isolate = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate10GetCurrentEv");
  collect_all_garbage = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate21LowMemoryNotificationEv");
  if (!reseed_openssl || !current_isolate || !collect_all_garbage)
    return string_value(env, "this build of Node does not export the functions that cloning needs");
  return string_value(env, threads_init());
}

static napi_value collect_garbage(napi_env env, napi_call call) {
  collect_all_garbage(current_isolate());
  return NULL;
}

static napi_value reseed(napi_env env, napi_call call) {
  // By itself, OpenSSL notices a fork only if the pid has changed.
  MUST(reseed_openssl() == 1);
  return NULL;
}

// park() returns whether the other threads have stopped. If so, the next call must be to inspect().
static napi_value park(napi_env env, napi_call call) { return number_value(env, threads_park()); }

// allowClosing(fd) lets the next inspect() accept that connection.
static napi_value allow_closing(napi_env env, napi_call call) {
  uint32_t fd;
  if (!napi_get_value_uint32(env, first_argument(env, call), &fd)) template_allow_closing(fd);
  return NULL;
}

// inspect() returns undefined, and then the next call must be to serve(). Or it releases the threads, and returns why
// the process can't be cloned.
static napi_value inspect(napi_env env, napi_call call) {
  const char *reason = template_inspect();
  if (reason) threads_release();
  return string_value(env, reason);
}

// V8 marks its heap so that a fork leaves it out, which makes starting a child process faster.
static void include_all_memory_in_forks(void) {
  FILE *maps = fopen("/proc/self/maps", "re");
  MUST(maps);
  char line[PATH_MAX + 128], *start, *end;
  while (fgets(line, sizeof line, maps))
    if (sscanf(line, "%p-%p", &start, &end) == 2) madvise(start, end - start, MADV_DOFORK);
  fclose(maps);
}

// serve(suspects) returns only in clones, with the name of the log stream.
static napi_value serve(napi_env env, napi_call call) {
  char suspects[MAX_SUSPECTS_BYTES] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), suspects, sizeof suspects, NULL);
  include_all_memory_in_forks();
  const char *log_stream = template_serve(threads_fork, suspects);
  // This comes before the threads, one of which might otherwise draw from the template's generator.
  reseed(env, call);
  threads_restore();
  return string_value(env, log_stream);
}

static napi_value get_pid(napi_env env, napi_call call) { return number_value(env, getpid()); }

ADDON_INIT(napi_env env, napi_value exports) {
  export_function(env, exports, "init", init);
  export_function(env, exports, "collectGarbage", collect_garbage);
  export_function(env, exports, "reseed", reseed);
  export_function(env, exports, "park", park);
  export_function(env, exports, "allowClosing", allow_closing);
  export_function(env, exports, "inspect", inspect);
  export_function(env, exports, "serve", serve);
  export_function(env, exports, "getPid", get_pid);
  return exports;
}
