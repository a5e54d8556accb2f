// Makes an exact template: the function's import runs until its next instruction could give another result in a fresh
// process, or has an effect. The process becomes a template at that instruction, and each clone goes on from it.
//
// Whatever is not known to be the same in every sandbox ends the watch. System calls are diverted to a signal handler
// (syscall user dispatch), and the vDSO, the cycle counter and hidden memory are made to fault. This keeps honest code
// exact. It is no security barrier, and needs to be none: the sandbox's filter still applies.
#pragma once
#include <stdbool.h>
#include <stddef.h>

// The first two may be called in a signal handler, in the middle of any of the process's code.
struct watch_runtime {
  // `action` is what the import was about to do, or NULL if it is over. Returns the phrase for the tenant, or NULL on failure.
  const char *(*before_fork)(const char *action);
  // Fills hidden memory in a new clone. Returns false if the template is stale.
  bool (*after_fork)(const char *log_stream);
  // Whether the runtime reads the clock only for itself here. `callers` are return addresses, innermost first.
  bool (*is_own_reading)(void *const *callers, int count);
};

// True from `watch_begin` until the fork.
extern volatile bool is_watching;

// The process must have one thread. If it can't be watched, this tells the worker why, and exits.
void watch_begin(const struct watch_runtime *);

// Ends the watch, unless it has ended, and returns in each clone. `action` is a phrase such as "reads the clock".
void watch_fork(const char *action);

// Returns the address of whole pages, with room for `size` bytes, that can't be touched without ending the watch. The page
// before that address can. Returns NULL when too many have been asked for, or the watch has ended.
#define WATCH_PAGE_BYTES 4096
char *watch_hide(size_t size);
bool watch_is_hiding(const void *address);
// While the page is not hidden, the caller can put a placeholder there.
void watch_set_hidden(char *address, bool is_hidden);

// Runs a program that has no effect and always prints the same, with no environment. `output` stays empty if that fails.
void watch_run_program(char *const arguments[], char *output, size_t size);

// While this is set, the runtime's OpenSSL may seed itself. It is told a wrong pid, so it seeds itself again at its next use.
extern bool is_making_tls_client;

// While this is set, the runtime hands the function's code all of a file's status.
extern bool is_revealing_status;

// While this is set, the runtime reads the clock and hands the function's code nothing of the time.
extern bool is_discarding_readings;

// Tells the worker that this process can't be, or can't come from, a template.
_Noreturn void watch_give_up(const char *reason);

// What the import prints is held, and each clone prints it after `after_fork`. That may first replace a text with one as long.
bool watch_can_hold_output(size_t length);
void watch_replace_output(const char *text, const char *replacement);
