// The template library as a Node addon. Only the files beside this one call it.
#include <dlfcn.h>
#include <malloc.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "../native/template.h"
#include "deferred_ids.h"
#include "napi.h"
#include "renewal.h"
#include "threads.h"
#include "watcher.h"

// How long an idle thread of libuv's pool is given to take up work.
#define POOL_TIMEOUT_MS 500

// The little that is needed of libuv, whose ABI is stable. These are the public fields of `uv_loop_t`.
struct uv_loop {
  void *data;
  unsigned handles;
  void *handle_queue[2];
  unsigned requests;
};
#define UV_WORK 7
int napi_get_uv_event_loop(napi_env, struct uv_loop **);
int uv_queue_work(struct uv_loop *, void *request, void (*work)(void *), void (*done)(void *, int));
size_t uv_req_size(int type);

// Functions in Node's own program. A C++ method takes its object as the first argument.
static int (*reseed_openssl)(void);
static void *(*current_isolate)(void);
static void (*collect_all_garbage)(void *isolate);
static void (*request_collection)(void *isolate, int is_minor);

// init() returns undefined, or else why this platform is not supported.
static napi_value init(napi_env env, napi_call call) {
  reseed_openssl = dlsym(RTLD_DEFAULT, "RAND_poll");
  current_isolate = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate10GetCurrentEv");
  collect_all_garbage = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate21LowMemoryNotificationEv");
  request_collection = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate34RequestGarbageCollectionForTestingENS0_21GarbageCollectionTypeE");
  if (!reseed_openssl || !current_isolate || !collect_all_garbage || !request_collection)
    return string_value(env, "this build of Node does not export the functions that cloning needs");
  return string_value(env, threads_init());
}

static napi_value collect_garbage(napi_env env, napi_call call) {
  collect_all_garbage(current_isolate());
  // Compiling a bundle leaves tens of megabytes there.
  malloc_trim(0);
  return NULL;
}

// collectWithoutShrinking() needs `--expose-gc`, or else V8 aborts.
static napi_value collect_without_shrinking(napi_env env, napi_call call) {
  request_collection(current_isolate(), false);
  malloc_trim(0);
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

static napi_value record_draws(napi_env env, napi_call call) {
  template_record_draws();
  return NULL;
}

static napi_value native_draws(napi_env env, napi_call call) { return string_value(env, template_native_draws()); }

static struct uv_loop *loop_of(napi_env env) {
  struct uv_loop *loop;
  MUST(!napi_get_uv_event_loop(env, &loop));
  return loop;
}

// countRequests() returns how many operations, such as a read or a hash, libuv has begun and not yet called back for.
static napi_value count_requests(napi_env env, napi_call call) { return number_value(env, loop_of(env)->requests); }

static atomic_uint held_threads;
static atomic_bool is_holding;

static void hold_thread(void *request) {
  held_threads++;
  while (is_holding) usleep(100);
}

static void free_request(void *request, int status) { free(request); }

// countPoolThreads(most) counts the threads of libuv's pool, which must have no requests, by giving work to all at once.
static napi_value count_pool_threads(napi_env env, napi_call call) {
  uint32_t most = 0;
  napi_get_value_uint32(env, first_argument(env, call), &most);
  held_threads = 0;
  is_holding = true;
  for (uint32_t index = 0; index < most; index++)
    MUST(!uv_queue_work(loop_of(env), calloc(1, uv_req_size(UV_WORK)), hold_thread, free_request));
  for (int waited_ms = 0; held_threads < most && waited_ms < POOL_TIMEOUT_MS; waited_ms++) usleep(1000);
  unsigned count = held_threads;
  is_holding = false;
  return number_value(env, count);
}

// serve(forkReason) returns only in clones, with the name of the log stream.
static napi_value serve(napi_env env, napi_call call) {
  char fork_reason[256] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), fork_reason, sizeof fork_reason, NULL);
  template_set_fork_reason(fork_reason);
  const char *log_stream = template_serve(threads_fork);
  // This comes before the threads, one of which might otherwise draw from the template's generator.
  reseed(env, call);
  deferred_ids_fill();
  threads_restore();
  return string_value(env, log_stream);
}

static napi_value get_pid(napi_env env, napi_call call) { return number_value(env, getpid()); }

ADDON_INIT(napi_env env, napi_value exports) {
  export_function(env, exports, "init", init);
  export_function(env, exports, "collectGarbage", collect_garbage);
  export_function(env, exports, "collectWithoutShrinking", collect_without_shrinking);
  export_function(env, exports, "reseed", reseed);
  export_function(env, exports, "park", park);
  export_function(env, exports, "allowClosing", allow_closing);
  export_function(env, exports, "inspect", inspect);
  export_function(env, exports, "recordDraws", record_draws);
  export_function(env, exports, "nativeDraws", native_draws);
  export_function(env, exports, "countRequests", count_requests);
  export_function(env, exports, "countPoolThreads", count_pool_threads);
  export_function(env, exports, "serve", serve);
  export_function(env, exports, "getPid", get_pid);
  export_renewal(env, exports);
  export_watcher(env, exports);
  napi_set_named_property(env, exports, "CLONE_PID", number_value(env, CLONE_PID));
  return exports;
}
