// How preload.c tells a template of each request for the kernel's random bytes, or for the time.
#pragma once
#include <stddef.h>

// In place of a size: /dev/urandom or /dev/random was opened.
#define DRAW_FROM_DEVICE ((size_t)-1)
// In place of a size: a clock was read.
#define DRAW_FROM_CLOCK ((size_t)-2)

// `flags` are those of `getrandom`.
typedef void (*draw_observer)(const void *caller, size_t size, unsigned flags);
