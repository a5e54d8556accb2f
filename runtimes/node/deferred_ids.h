// UUIDs that an exact template's import only stores. Each is a real string whose characters lie in memory that can't be read,
// so nothing can depend on them. Reading one is a denied step. Each clone draws its own.
#pragma once
#include "napi.h"

// `deny` is called, on any thread, with the reason.
void deferred_ids_begin(void (*deny)(const char *reason));

// deferId(reason) returns one, or undefined if there can be no more.
napi_value defer_id(napi_env, napi_call);

// Called in each clone, while it has one thread.
void deferred_ids_fill(void);
