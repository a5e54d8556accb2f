// The native half of the Node runtime: the few things that JavaScript can't do, or can't do cheaply.

#include <stddef.h>

// The part of Node-API that is used here. Its ABI is stable, so one build serves every Node version.
typedef struct napi_env *napi_env;
typedef struct napi_value *napi_value;
typedef struct napi_call *napi_call;
typedef napi_value (*napi_callback)(napi_env, napi_call);
int napi_create_function(napi_env, const char *name, size_t length, napi_callback, void *data, napi_value *);
int napi_set_named_property(napi_env, napi_value object, const char *name, napi_value);
int napi_get_cb_info(napi_env, napi_call, size_t *count, napi_value *arguments, napi_value *self, void **data);
int napi_get_value_string_utf8(napi_env, napi_value, char *buffer, size_t size, size_t *length);

// v8::V8::SetFlagsFromString(const char *)
void v8_set_flags(const char *flags) __asm__("_ZN2v82V818SetFlagsFromStringEPKc");

// setV8Flags(flags) does the same as `v8.setFlagsFromString`, whose module takes 10 ms to load.
static napi_value set_v8_flags(napi_env env, napi_call call) {
  char flags[256] = "";
  size_t count = 1;
  napi_value argument;
  napi_get_cb_info(env, call, &count, &argument, NULL, NULL);
  napi_get_value_string_utf8(env, argument, flags, sizeof flags, NULL);
  v8_set_flags(flags);
  return NULL;
}

static void export_function(napi_env env, napi_value exports, const char *name, napi_callback callback) {
  napi_value function;
  napi_create_function(env, NULL, 0, callback, NULL, &function);
  napi_set_named_property(env, exports, name, function);
}

__attribute__((visibility("default"))) napi_value napi_register_module_v1(napi_env env, napi_value exports) {
  export_function(env, exports, "setV8Flags", set_v8_flags);
  return exports;
}
