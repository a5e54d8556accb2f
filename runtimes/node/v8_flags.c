// V8 rejects cached code, even that of Node's own modules, unless the hash of its flags is the usual one.
#include "v8_flags.h"

#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

// No other word of Node's data changes to this.
#define MARKER 0x1a57e2f1

void v8_set_flags(const char *flags) __asm__("_ZN2v82V818SetFlagsFromStringEPKc");
uint32_t v8_hash_flags(void) __asm__("_ZN2v814ScriptCompiler20CachedDataVersionTagEv");

static int *threshold, usual_threshold;

// setV8Flags(flags) does the same as `v8.setFlagsFromString`, whose module takes 10 ms to load. It undoes raiseThreshold.
static napi_value set_v8_flags(napi_env env, napi_call call) {
  char flags[256] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), flags, sizeof flags, NULL);
  if (usual_threshold) *threshold = usual_threshold;
  usual_threshold = 0;
  v8_set_flags(flags);
  return NULL;
}

static void set_number(const char *name, int value) {
  char flag[128];
  snprintf(flag, sizeof flag, "--%s=%d", name, value);
  v8_set_flags(flag);
}

// findThreshold(name) notes where V8 keeps that flag, which must be a number that has no bearing on bytecode.
static napi_value find_threshold(napi_env env, napi_call call) {
  char name[64] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), name, sizeof name, NULL);
  int *data = dlsym(RTLD_DEFAULT, "__data_start"), *end = dlsym(RTLD_DEFAULT, "_edata");
  int *before = data && end ? calloc(end - data, sizeof *data) : NULL;
  if (!before) return NULL;
  memcpy(before, data, (end - data) * sizeof *data);
  set_number(name, MARKER);
  for (int *word = data; word < end; word++)
    if (*word == MARKER && before[word - data] != MARKER) threshold = word;
  if (threshold) set_number(name, before[threshold - data]);
  free(before);
  return NULL;
}

// raiseThreshold(factor) leaves the hash as it was, since V8 keeps that until a flag is next set.
static napi_value raise_threshold(napi_env env, napi_call call) {
  uint32_t factor = 1;
  napi_get_value_uint32(env, first_argument(env, call), &factor);
  v8_hash_flags();
  if (!threshold || usual_threshold) return NULL;
  usual_threshold = *threshold;
  *threshold *= factor;
  return NULL;
}

void export_v8_flags(napi_env env, napi_value exports) {
  export_function(env, exports, "setV8Flags", set_v8_flags);
  export_function(env, exports, "findThreshold", find_threshold);
  export_function(env, exports, "raiseThreshold", raise_threshold);
}
