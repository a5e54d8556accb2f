#pragma once
#include "napi.h"

void export_v8_flags(napi_env, napi_value exports);
