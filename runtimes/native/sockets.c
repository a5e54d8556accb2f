// Records a socket that has an address or could get one, so that each clone can make its own. Listening and UDP sockets
// are bound again on the clone's own loopback or in its own /tmp. A TCP connection becomes a socket that has been shut down.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "internal.h"

#define DNS_PORT 53
#define UNREAD_DATA "it has a socket open, with unread data"

// All that the sandbox's filter lets a function set.
static const struct {
  int level, name;
} OPTIONS[] = {
    {SOL_SOCKET, SO_REUSEADDR},       {SOL_SOCKET, SO_REUSEPORT},      {SOL_SOCKET, SO_KEEPALIVE},
    {SOL_SOCKET, SO_BROADCAST},       {SOL_SOCKET, SO_SNDBUF},         {SOL_SOCKET, SO_RCVBUF},
    {SOL_SOCKET, SO_RCVLOWAT},        {SOL_SOCKET, SO_SNDTIMEO},       {SOL_SOCKET, SO_RCVTIMEO},
    {SOL_SOCKET, SO_OOBINLINE},       {SOL_SOCKET, SO_PASSCRED},       {IPPROTO_TCP, TCP_NODELAY},
    {IPPROTO_TCP, TCP_CORK},          {IPPROTO_TCP, TCP_KEEPIDLE},     {IPPROTO_TCP, TCP_KEEPINTVL},
    {IPPROTO_TCP, TCP_KEEPCNT},       {IPPROTO_TCP, TCP_SYNCNT},       {IPPROTO_TCP, TCP_QUICKACK},
    {IPPROTO_TCP, TCP_USER_TIMEOUT},  {IPPROTO_TCP, TCP_NOTSENT_LOWAT}, {IPPROTO_TCP, TCP_DEFER_ACCEPT},
    {IPPROTO_IP, IP_TOS},             {IPPROTO_IP, IP_TTL},            {IPPROTO_IP, IP_RECVERR},
    {IPPROTO_IP, IP_PKTINFO},         {IPPROTO_IP, IP_MTU_DISCOVER},   {IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT},
    {IPPROTO_IPV6, IPV6_V6ONLY},      {IPPROTO_IPV6, IPV6_TCLASS},     {IPPROTO_IPV6, IPV6_UNICAST_HOPS},
    {IPPROTO_IPV6, IPV6_RECVERR},     {IPPROTO_IPV6, IPV6_RECVPKTINFO},
};
#define OPTION_COUNT (sizeof OPTIONS / sizeof *OPTIONS)

// A length of zero means that the socket has no such address, or that the option has its default value.
struct address {
  socklen_t length;
  union {
    struct sockaddr any;
    struct sockaddr_in v4;
    struct sockaddr_in6 v6;
    struct sockaddr_un local;
    struct sockaddr_storage storage;
  };
};

struct option {
  socklen_t length;
  union {
    int number;
    struct timeval time;
  };
};

struct socket_state {
  int family, type;
  bool is_listening, is_connection;
  struct address own, peer;
  struct option options[OPTION_COUNT];
};

// By descriptor, the inode of each connection that may be closed.
static ino_t closable[MAX_FILES];

static ino_t inode_of(int fd) {
  struct stat status;
  return fstat(fd, &status) ? 0 : status.st_ino;
}

void template_allow_closing(int fd) {
  if (fd >= 0 && fd < MAX_FILES) closable[fd] = inode_of(fd);
}

void forget_closable_connections(void) { memset(closable, 0, sizeof closable); }

static struct option get_option(int fd, int level, int name) {
  struct option option = {.length = sizeof option.time, .time = {0}};
  if (getsockopt(fd, level, name, &option.time, &option.length)) option.length = 0;
  return option;
}

static void record_options(int fd, struct socket_state *state) {
  int fresh = socket(state->family, state->type, 0);
  for (size_t index = 0; index < OPTION_COUNT; index++) {
    int level = OPTIONS[index].level, name = OPTIONS[index].name;
    struct option option = get_option(fd, level, name), usual = get_option(fresh, level, name);
    if (!memcmp(&option.time, &usual.time, sizeof option.time)) continue;
    // The kernel reports twice the size that was set.
    if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF)) option.number /= 2;
    state->options[index] = option;
  }
  close(fresh);
}

static const char *refuse_connection(const struct address *peer) {
  if (!peer->length) return "it has a connection open (not yet established)";
  char text[INET6_ADDRSTRLEN] = "";
  int family = peer->any.sa_family;
  inet_ntop(family, family == AF_INET ? (void *)&peer->v4.sin_addr : &peer->v6.sin6_addr, text, sizeof text);
  return refusal("it has a connection open (to %s, port %d)", text, ntohs(peer->v4.sin_port));
}

const char *record_socket(int fd, struct socket_state **result) {
  struct socket_state *state = *result = calloc(1, sizeof *state);
  MUST(state);
  state->family = get_option(fd, SOL_SOCKET, SO_DOMAIN).number;
  state->type = get_option(fd, SOL_SOCKET, SO_TYPE).number;
  state->is_listening = get_option(fd, SOL_SOCKET, SO_ACCEPTCONN).number;
  struct address *own = &state->own, *peer = &state->peer;
  own->length = peer->length = sizeof own->storage;
  MUST(!getsockname(fd, &own->any, &own->length));
  if (getpeername(fd, &peer->any, &peer->length)) peer->length = 0;
  if (state->family == AF_UNIX ? own->length == sizeof(sa_family_t) : !own->v4.sin_port) own->length = 0;

  if (state->family == AF_UNIX) {
    const char *path = own->local.sun_path;
    if (own->length && *path && access(path, F_OK)) return refusal("it has a socket open whose file is gone (%s)", path);
  } else if (state->type == SOCK_STREAM && !state->is_listening) {
    // The first byte of TCP_INFO is the state. A connection that has ended differs from a new socket in that it is shut down.
    unsigned char tcp_state;
    int unread_bytes;
    struct pollfd ended = {.fd = fd, .events = POLLRDHUP};
    MUST(!getsockopt(fd, IPPROTO_TCP, TCP_INFO, &tcp_state, &(socklen_t){1}) && poll(&ended, 1, 0) >= 0);
    state->is_connection = tcp_state != TCP_CLOSE || ended.revents & POLLRDHUP;
    if (tcp_state != TCP_CLOSE && (fd >= MAX_FILES || closable[fd] != inode_of(fd))) return refuse_connection(peer);
    if (tcp_state == TCP_CLOSE && !ioctl(fd, FIONREAD, &unread_bytes) && unread_bytes) return UNREAD_DATA;
    if (state->is_connection) return NULL;
  } else if (peer->length && ntohs(peer->v4.sin_port) == DNS_PORT) {
    // The answer would be lost, and each clone would wait seconds for it.
    return "it is looking up a name";
  }
  struct pollfd unread = {.fd = fd, .events = POLLIN};
  if (poll(&unread, 1, 0) > 0 && unread.revents & POLLIN) return UNREAD_DATA;
  record_options(fd, state);
  return NULL;
}

int make_socket(const struct socket_state *state) {
  int fd = socket(state->family, state->type, 0);
  MUST(fd >= 0);
  if (state->is_connection) {
    // This reports ENOTCONN, but from now on reads give the end of the stream, and writes give EPIPE.
    shutdown(fd, SHUT_RDWR);
    return fd;
  }
  for (size_t index = 0; index < OPTION_COUNT; index++) {
    const struct option *option = &state->options[index];
    if (option->length) setsockopt(fd, OPTIONS[index].level, OPTIONS[index].name, &option->time, option->length);
  }
  if (state->own.length) MUST(!bind(fd, &state->own.any, state->own.length));
  if (state->is_listening) MUST(!listen(fd, SOMAXCONN));
  if (state->peer.length) MUST(!connect(fd, &state->peer.any, state->peer.length));
  return fd;
}
