// What every Node sandbox needs and JavaScript can't do cheaply.
#include <errno.h>
#include <stdlib.h>
#include <unistd.h>

#include "../native/channel.h"
#include "../native/trace.h"
#include "napi.h"
#include "v8_flags.h"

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

// The arguments (buffer, start, end) as a range of bytes, which is empty if they are out of bounds.
static size_t range_argument(napi_env env, napi_call call, char **bytes) {
  size_t count = 3, length = 0;
  napi_value arguments[3];
  uint32_t start = 0, end = 0;
  napi_get_cb_info(env, call, &count, arguments, NULL, NULL);
  napi_get_buffer_info(env, arguments[0], (void **)bytes, &length);
  napi_get_value_uint32(env, arguments[1], &start);
  napi_get_value_uint32(env, arguments[2], &end);
  if (start > end || end > length) return 0;
  *bytes += start;
  return end - start;
}

// readChannel(buffer, start, end) waits for bytes, and returns how many it read. 0 means that the channel is closed.
static napi_value read_channel(napi_env env, napi_call call) {
  char *bytes = NULL;
  size_t length = range_argument(env, call, &bytes);
  ssize_t count = TEMP_FAILURE_RETRY(channel_read(bytes, length));
  return number_value(env, count < 0 ? 0 : count);
}

// writeChannel(buffer, start, end) returns how many bytes it wrote. 0 means that the channel is closed.
static napi_value write_channel(napi_env env, napi_call call) {
  char *bytes = NULL;
  size_t length = range_argument(env, call, &bytes);
  ssize_t count = TEMP_FAILURE_RETRY(channel_write(bytes, length));
  return number_value(env, count < 0 ? 0 : count);
}

// exportTrace(buffer, start, end)
static napi_value export_trace(napi_env env, napi_call call) {
  char *bytes = "";
  size_t length = range_argument(env, call, &bytes);
  export_trace_id(bytes, length);
  return NULL;
}

ADDON_INIT(napi_env env, napi_value exports) {
  export_v8_flags(env, exports);
  export_function(env, exports, "checksum", checksum);
  export_function(env, exports, "readChannel", read_channel);
  export_function(env, exports, "writeChannel", write_channel);
  export_function(env, exports, "exportTrace", export_trace);
  return exports;
}
