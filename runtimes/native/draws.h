// How preload.c tells a template of each request for the kernel's random bytes.
#pragma once
#include <stddef.h>

// In place of a size: /dev/urandom or /dev/random was opened.
#define DRAW_FROM_DEVICE ((size_t)-1)

// `flags` are those of `getrandom`.
typedef void (*draw_observer)(const void *caller, size_t size, unsigned flags);
