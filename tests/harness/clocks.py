"""Nodes whose time of day is wrong."""

from .support import require, run

LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int failed = real(id, time);
    if (!failed && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) time->tv_sec += SECONDS;
    return failed;
}
"""


def restart_with_clock(cluster, name, seconds):
    """Restarts a node with its time of day so many seconds ahead."""
    require("cc")
    library = cluster.dir / f"clock-{name}.so"
    run(
        "cc", "-shared", "-fPIC", f"-DSECONDS={seconds}", "-o", library, "-x", "c", "-", "-ldl", input=LIBRARY
    )
    cluster.cli("node", "stop", name)
    cluster.cli("node", "start", name, env={"LD_PRELOAD": str(library)})
    cluster.until_ready(name)
