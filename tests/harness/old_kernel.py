"""Runs a command as if on Linux before 6.4, which can't be told to keep descriptors off a socket, and lacks PR_GET_AUXV
and PIDFD_GET_INFO.

Usage: old_kernel.py COMMAND...
"""

import ctypes
import errno
import os
import platform
import struct
import sys

SETSOCKOPT, GETSOCKOPT, PRCTL, IOCTL = {"x86_64": (54, 55, 157, 16), "aarch64": (208, 209, 167, 29)}[
    platform.machine()
]
SO_PASSRIGHTS, PR_GET_AUXV, PIDFD_GET_INFO = 83, 0x41555856, 0xFF0B
LOAD, AND, IF_EQUAL, RETURN, ALLOW, FAIL = 0x20, 0x54, 0x15, 0x06, 0x7FFF0000, 0x50000
CALL, FIRST_ARGUMENT, SECOND_ARGUMENT, THIRD_ARGUMENT = 0, 16, 24, 32
NO_NEW_PRIVS, SET_SECCOMP, FILTER = 38, 22, 2

rules = [
    (LOAD, 0, 0, CALL),
    (IF_EQUAL, 0, 4, IOCTL),
    (LOAD, 0, 0, SECOND_ARGUMENT),
    (AND, 0, 0, 0xFFFF),
    (IF_EQUAL, 0, 1, PIDFD_GET_INFO),
    (RETURN, 0, 0, FAIL | errno.ENOTTY),
    (LOAD, 0, 0, CALL),
    (IF_EQUAL, 0, 3, PRCTL),
    (LOAD, 0, 0, FIRST_ARGUMENT),
    (IF_EQUAL, 0, 1, PR_GET_AUXV),
    (RETURN, 0, 0, FAIL | errno.EINVAL),
    (LOAD, 0, 0, CALL),
    (IF_EQUAL, 1, 0, SETSOCKOPT),
    (IF_EQUAL, 0, 3, GETSOCKOPT),
    (LOAD, 0, 0, THIRD_ARGUMENT),
    (IF_EQUAL, 0, 1, SO_PASSRIGHTS),
    (RETURN, 0, 0, FAIL | errno.ENOPROTOOPT),
    (RETURN, 0, 0, ALLOW),
]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))) == 0
assert prctl(SET_SECCOMP, ctypes.c_ulong(FILTER), struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
