// Makes a template of a process whose threads belong to libraries that handle a fork.
#pragma once

// Must be called before the function's code is loaded, so that its fork handlers run before all of that code's.
void one_fork_init(void);

// Like `template_inspect` and then `template_serve`. It returns NULL in each clone, and sets `log_stream`. Otherwise it
// returns, in a child of this process, why cloning is not possible. This process becomes the program `waiter`.
const char *one_fork_serve(const char *suspects, char *const waiter[], const char **log_stream);
