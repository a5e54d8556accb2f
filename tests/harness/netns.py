"""Network namespaces, for tests that change routes or drop packets."""

import ctypes
import os
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None)


@contextmanager
def in_new_network():
    """Moves this thread, and the programs that it starts."""
    with open("/proc/thread-self/ns/net") as before:
        assert libc.unshare(CLONE_NEWNET) == 0
        try:
            yield f"/proc/{os.getpid()}/fd/{before.fileno()}"
        finally:
            assert libc.setns(before.fileno(), CLONE_NEWNET) == 0
