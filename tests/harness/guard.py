"""The processes that watch over a worker, and a way to hold them."""

import ctypes
import os
from contextlib import contextmanager
from pathlib import Path

from .support import skip_unless

LIBC = ctypes.CDLL(None)
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def children_named(parent, name):
    lists = Path(f"/proc/{parent}/task").glob("*/children")
    children = (int(pid) for file in lists for pid in file.read_text().split())
    return [pid for pid in children if Path(f"/proc/{pid}/comm").read_text().strip() == name]


def helper_of(worker):
    [helper] = children_named(worker["pid"], "sandbox-helper")
    return helper


def guard_of(worker):
    [guard] = children_named(helper_of(worker), "sandbox-guard")
    return guard


def killers_of(worker):
    return children_named(guard_of(worker), "sandbox-killer")


@contextmanager
def held(pid):
    """Only a tracer can hold one of these, since they undo a `SIGSTOP`."""
    skip_unless(LIBC.ptrace(PTRACE_SEIZE, pid, None, None) == 0, "it takes the right to trace a process")
    try:
        assert LIBC.ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
        os.waitpid(pid, 0)
        yield
    finally:
        # A pid namespace can't end until the tracer has collected each of its dead.
        if LIBC.ptrace(PTRACE_DETACH, pid, None, None) != 0:
            os.waitpid(pid, 0)
