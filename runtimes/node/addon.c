// What every Node sandbox needs and JavaScript can't do cheaply.
#include <stdlib.h>

#include "napi.h"

// v8::V8::SetFlagsFromString(const char *)
void v8_set_flags(const char *flags) __asm__("_ZN2v82V818SetFlagsFromStringEPKc");

// setV8Flags(flags) does the same as `v8.setFlagsFromString`, whose module takes 10 ms to load.
static napi_value set_v8_flags(napi_env env, napi_call call) {
  char flags[256] = "";
  napi_get_value_string_utf8(env, first_argument(env, call), flags, sizeof flags, NULL);
  v8_set_flags(flags);
  return NULL;
}

// checksum(text) returns a 53-bit hash, without the cost of loading `crypto`. It guards against accidents, not attacks.
static napi_value checksum(napi_env env, napi_call call) {
  napi_value text = first_argument(env, call);
  size_t length = 0;
  napi_get_value_string_utf16(env, text, NULL, 0, &length);
  size_t word_count = length / 4 + 1;
  uint64_t *words = calloc(word_count, sizeof *words), hash = length;
  if (!words) abort();
  napi_get_value_string_utf16(env, text, (uint16_t *)words, length + 1, NULL);
  for (size_t index = 0; index < word_count; index++) {
    hash = (hash ^ words[index]) * 0x9e3779b97f4a7c15;
    hash ^= hash >> 32;
  }
  free(words);
  return number_value(env, hash >> 11);
}

ADDON_INIT(napi_env env, napi_value exports) {
  export_function(env, exports, "setV8Flags", set_v8_flags);
  export_function(env, exports, "checksum", checksum);
  return exports;
}
