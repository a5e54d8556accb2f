// Carries Node's threads across a fork, which by itself copies only the calling thread.
#pragma once
#include <stdbool.h>
#include <sys/types.h>

// Must be called first. Returns NULL, or else why this platform is not supported.
const char *threads_init(void);

// Stops every other thread. If any of them was working and not waiting, it lets them all go on and returns false.
bool threads_park(void);

// Lets the parked threads go on, in the process in which they were parked.
void threads_release(void);

// A fork that leaves the parked threads' stacks and libc's record of them as they are.
pid_t threads_fork(void);

// In a child of `threads_fork`, starts each parked thread again from where it was stopped.
void threads_restore(void);
