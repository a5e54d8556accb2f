#include "deferred_ids.h"

#include <signal.h>
#include <stdbool.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>

#include "../native/template.h"

#define MAX_IDS 32
#define ID_BYTES 36
static const char LAYOUT[] = "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx", DIGITS[] = "0123456789abcdef";

__attribute__((weak)) int node_api_create_external_string_latin1(napi_env, char *, size_t length, void *finalize, void *hint,
                                                                 napi_value *, bool *is_copied);

static char (*ids)[ID_BYTES];
static char reasons[MAX_IDS][256];
static size_t count;
static void (*deny_step)(const char *reason);
static struct sigaction usual_on_fault;

static void on_fault(int signal, siginfo_t *info, void *context) {
  size_t index = ((uintptr_t)info->si_addr - (uintptr_t)ids) / ID_BYTES;
  deny_step(index < count ? reasons[index] : "a step that faults");
}

void deferred_ids_begin(void (*deny)(const char *reason)) {
  deny_step = deny;
  MUST((ids = mmap(NULL, MAX_IDS * ID_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED);
  MUST(!sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_NODEFER}, &usual_on_fault));
}

napi_value defer_id(napi_env env, napi_call call) {
  napi_value id = NULL;
  if (count == MAX_IDS || !node_api_create_external_string_latin1) return NULL;
  napi_get_value_string_utf8(env, first_argument(env, call), reasons[count], sizeof *reasons, NULL);
  node_api_create_external_string_latin1(env, ids[count++], ID_BYTES, NULL, NULL, &id, NULL);
  return id;
}

void deferred_ids_fill(void) {
  if (!ids) return;
  MUST(!sigaction(SIGSEGV, &usual_on_fault, NULL));
  MUST(!mprotect(ids, count * ID_BYTES, PROT_READ | PROT_WRITE));
  for (char(*id)[ID_BYTES] = ids; id < ids + count; id++) {
    unsigned char drawn[ID_BYTES];
    MUST(!getentropy(drawn, ID_BYTES));
    for (int at = 0; at < ID_BYTES; at++)
      (*id)[at] = LAYOUT[at] == 'x' ? DIGITS[drawn[at] % 16] : LAYOUT[at] == 'y' ? DIGITS[8 + drawn[at] % 4] : LAYOUT[at];
  }
}
