#include "renewal.h"

#include <dlfcn.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>

#include "../native/template.h"
#include "linking.h"

// c-ares fetches this many bytes ahead for each resolver, and makes the IDs of its queries from them.
#define RESOLVER_POOL_BYTES 256

// Node's class `Environment` is smaller than this.
#define MAX_ENVIRONMENT_WORDS 512

int napi_create_double(napi_env, double, napi_value *);

// When `performance.now` was zero, by the monotonic clock and by the time of day.
struct origin {
  uint64_t *monotonic_ns;
  double *unix_us;
};
// The process's, which each new Worker copies, and the main thread's copy.
static struct origin origins[2];
// Of `process.uptime`.
static uint64_t *start_ns;
static void *resolver_pool;

static ssize_t note_resolver_pool(void *bytes, size_t size, unsigned flags) {
  if (size == RESOLVER_POOL_BYTES) resolver_pool = bytes;
  return getrandom(bytes, size, flags);
}

// findOrigins() returns whether it found them all.
static napi_value find_origins(napi_env env, napi_call call) {
  start_ns = dlsym(RTLD_DEFAULT, "_ZN4node11per_process15node_start_timeE");
  origins[0].monotonic_ns = dlsym(RTLD_DEFAULT, "_ZN4node11performance25performance_process_startE");
  origins[0].unix_us = dlsym(RTLD_DEFAULT, "_ZN4node11performance35performance_process_start_timestampE");
  void *(*current_isolate)(void) = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate10GetCurrentEv");
  void *(*context_of)(void *) = dlsym(RTLD_DEFAULT, "_ZN2v87Isolate17GetCurrentContextEv");
  uint64_t *(*environment_of)(void *) = dlsym(RTLD_DEFAULT, "_ZN4node21GetCurrentEnvironmentEN2v85LocalINS0_7ContextEEE");
  if (!start_ns || !origins[0].monotonic_ns || !origins[0].unix_us || !current_isolate || !context_of || !environment_of)
    return number_value(env, 0);
  // The class's layout differs between versions, but it always has the two side by side.
  uint64_t *words = environment_of(context_of(current_isolate()));
  for (uint64_t *word = words; word < words + MAX_ENVIRONMENT_WORDS && !origins[1].unix_us; word++)
    if (*word == *origins[0].monotonic_ns && !memcmp(word + 1, origins[0].unix_us, sizeof(double)))
      origins[1] = (struct origin){word, (double *)(word + 1)};
  return number_value(env, !!origins[1].unix_us);
}

// prepareRenewal(makeResolver) returns what that does, which must then be kept. It may draw nothing else.
static napi_value prepare_renewal(napi_env env, napi_call call) {
  napi_value function = first_argument(env, call), resolver = NULL;
  divert_function("getrandom", note_resolver_pool);
  napi_call_function(env, function, function, 0, NULL, &resolver);
  divert_function("getrandom", getrandom);
  return resolver;
}

// renew(uptimeSeconds) returns the new `performance.timeOrigin`.
static napi_value renew(napi_env env, napi_call call) {
  double seconds = 0;
  struct timespec now, today;
  napi_get_value_double(env, first_argument(env, call), &seconds);
  clock_gettime(CLOCK_MONOTONIC, &now);
  clock_gettime(CLOCK_REALTIME, &today);
  // Node takes the origin first, and the milestones of `performance.nodeTiming` count from that.
  int64_t lead_ns = *start_ns - *origins[0].monotonic_ns;
  *start_ns = now.tv_sec * 1000000000ull + now.tv_nsec - (uint64_t)(seconds * 1e9);
  for (int index = 0; index < 2; index++) {
    *origins[index].monotonic_ns = *start_ns - lead_ns;
    *origins[index].unix_us = (today.tv_sec - seconds) * 1e6 + (today.tv_nsec - lead_ns) / 1000;
  }
  if (resolver_pool) MUST(!getentropy(resolver_pool, RESOLVER_POOL_BYTES));
  napi_value unix_ms = NULL;
  napi_create_double(env, *origins[0].unix_us / 1000, &unix_ms);
  return unix_ms;
}

void export_renewal(napi_env env, napi_value exports) {
  export_function(env, exports, "findOrigins", find_origins);
  export_function(env, exports, "prepareRenewal", prepare_renewal);
  export_function(env, exports, "renew", renew);
}
