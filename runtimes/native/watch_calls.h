// Which system calls an exact template may make.
#pragma once
#include <stdbool.h>

// Return addresses, innermost first, from where the process was interrupted.
struct stack {
  void *callers[16];
  int count;
};

void find_constant_files(void);

// Returns NULL, and sets `result`, if every sandbox would get that result and nothing outside the process can tell that
// the call was made. Otherwise the call has had no effect, and this returns what it would do, as a phrase.
const char *try_call(long number, const long arguments[6], void (*find_stack)(struct stack *), long *result);

// Whether the function's code can learn nothing from this reading of the clock.
bool is_harmless_reading(const struct stack *);

// Makes the calls that were only noted, in a new clone.
void replay_calls(void);

// Returns the negated error, as the kernel does.
long call_kernel(long number, const long arguments[6]);
