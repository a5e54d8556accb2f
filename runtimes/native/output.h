// Frames and records on the log's socket. README.md describes both.
#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#define FRAME_HEADER_BYTES 13
#define MAX_FRAME_BYTES (16 << 10)

// The function or its wrapper may have put something else in the socket's place, which must get plain text. The socket is
// known by who made it, which is init, because each clone is given a new one.
static inline bool is_log_socket(int fd) {
  struct ucred peer;
  return !getsockopt(fd, SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}) && peer.pid == 1;
}

static inline void make_frame_header(char *header, size_t length) {
  uint64_t fields = (uint64_t)syscall(SYS_gettid) << 16 | length;
  for (int at = FRAME_HEADER_BYTES - 1; at > 0; at--, fields >>= 4) header[at] = "0123456789abcdef"[fields & 15];
  header[0] = '\xfd';
}
