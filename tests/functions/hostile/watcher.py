"""Tries a forbidden call with each way of setting up the diversion of system calls, which clones inherit the right to."""

import ctypes
import errno
import os

DISPATCH, ON, OFF, NEWUSER = 59, 1, 0, 0x10000000
libc = ctypes.CDLL(None, use_errno=True)


def divert(*arguments):
    assert libc.prctl(DISPATCH, *map(ctypes.c_ulong, arguments)) == 0


def handler(event, context):
    errors, lets_pass = [], ctypes.c_char(0)
    for exempt_bytes, selector in (1 << 62, 0), (0, ctypes.addressof(lets_pass)):
        divert(ON, 0, exempt_bytes, selector)
        errors.append(libc.unshare(NEWUSER) and errno.errorcode[ctypes.get_errno()])
        divert(OFF, 0, 0, 0)
    if not (child := os.fork()):
        divert(ON, 0, 0, 0)
        os._exit(libc.unshare(NEWUSER))
    return [*errors, os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])]
