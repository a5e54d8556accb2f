// What the files of the template library share.
#pragma once
#include <stdbool.h>
#include <stdint.h>

#include "template.h"

#define CHANNEL_FD 3
#define REQUESTS_FD 4
#define MODE_FD 5
// The sandbox's limit on open files.
#define MAX_FILES 1024

// Formats a reason why the process can't be cloned. The result is valid until the next call.
const char *refusal(const char *format, ...) __attribute__((format(printf, 1, 2)));

enum { REPLY_READY = 0, REPLY_NOT_CLONEABLE = 5 };
// Sends the worker a reply that has no token.
void send_reply(uint32_t kind, const char *text);

void stop_recording_draws(void);

const char *record_descriptors(void);
// Puts /dev/null in the place of each recorded socket, so that a fork inherits no connection and no port.
void close_sockets(void);
// Replaces each recorded descriptor with one that no other process has. `output` is the clone's standard output.
void renew_descriptors(int output);

// For any socket but a connected Unix one. The caller frees `state`, even if there is a reason.
struct socket_state;
const char *record_socket(int fd, struct socket_state **state);
int make_socket(const struct socket_state *state);
void forget_closable_connections(void);

// No code has seen the inodes or the times of the files in /tmp. So they may be open, and their copies are new.
extern bool is_tmp_anonymous;
// Also sets `is_empty`, so that clones need not look.
const char *inspect_tmp(bool *is_empty);
// Copies the template's /tmp into the clone's, and closes `template_tmp`.
void copy_tmp(int template_tmp);
