// Kills the program that it is preloaded into, just after its step number CUT_AT. Its children are left alone.
// A step is a file that is put in place, a process that is started, or a call that is sent. Of those that
// are repeated for every node, a few stand for all.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static _Atomic int left;
static int counts_calls;

__attribute__((constructor)) static void begin(void) {
    left = atoi(getenv("CUT_AT"));
    counts_calls = atoi(getenv("CUT_CALLS"));
    unsetenv("LD_PRELOAD");
}

static long step(long result, int counts) {
    if (counts && --left == 0) kill(getpid(), SIGKILL);
    return result;
}

int fsync(int fd) {
    char link[32], path[4096] = "";
    struct stat file;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_folder = readlink(link, path, sizeof path - 1) > 0 && !fstat(fd, &file) && S_ISDIR(file.st_mode);
    static int credentials;
    int is_repeat = strstr(path, "/credentials/") && credentials++;
    return step(REAL(fsync)(fd), is_folder && !is_repeat);
}

int posix_spawnp(pid_t *pid, const char *file, void *actions, void *attributes, char **words, char **variables) {
    int is_node = 0, is_chosen = 0;
    for (char **word = words; *word; word++) {
        is_node |= !strcmp(*word, "node");
        is_chosen |= !strcmp(*word, "control-0") || !strncmp(*word, "worker-", 7);
    }
    return step(REAL(posix_spawnp)(pid, file, actions, attributes, words, variables), !is_node || is_chosen);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    const char *head = count && parts->iov_len > 4 ? parts->iov_base : "GET ";
    // Under TLS, only its size tells a signed call from the end of a handshake.
    int is_call = head[0] == 0x17 ? parts[count - 1].iov_len > 100 : head[0] == 'P' || head[0] == 'D';
    return step(REAL(writev)(fd, parts, count), is_call && counts_calls);
}
