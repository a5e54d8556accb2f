"""A clone has only the thread that made it, so a process with any other can't be cloned."""

import os
import sys
import time

import _lanternfish_template as native

# How long a thread that is ending is given to do so.
TIMEOUT_S = 1
POLL_INTERVAL_S = 0.01
MAX_NAMES = 4


def review():
    """Returns a reason if another thread is running."""
    # OpenBLAS ends its threads before any fork, and starts others when it next has work.
    if exist() and not python_threads() and "openblas" in read("/proc/self/maps"):
        native.run_fork_handlers()
    deadline = time.monotonic() + TIMEOUT_S
    while exist():
        if time.monotonic() > deadline:
            return describe()
        time.sleep(POLL_INTERVAL_S)


def exist():
    """A listing could miss a thread that starts another and ends."""
    return "\nThreads:\t1\n" not in read("/proc/self/status")


def describe():
    if threads := python_threads():
        reason, names = "it started a thread that is still running", {thread.name for thread in threads}
    else:
        others = set(os.listdir("/proc/self/task")) - {str(os.getpid())}
        reason = "a native library started a thread"
        names = {read(f"/proc/self/task/{id}/comm").strip() for id in others}
    packages = {package_of(thread) for thread in threads} - sys.stdlib_module_names - {""}
    owners = f", in {' and '.join(sorted(packages))}" if packages else ""
    return f"{reason} ({', '.join(sorted(names)[:MAX_NAMES])}){owners}"


def python_threads():
    threading = sys.modules.get("threading")
    return [
        thread
        for thread in (threading.enumerate() if threading else ())
        # `threading` makes up an object for any native thread that has run Python code.
        if thread.native_id != os.getpid() and type(thread).__name__ != "_DummyThread"
    ]


def package_of(thread):
    target = getattr(thread, "_target", None) or thread.run
    return (getattr(target, "__module__", None) or "").partition(".")[0]


def read(path):
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""  # The thread has ended.
