"""A template that makes its clones itself, and cheats as the variable CHEAT says. runtimes/README.md has the protocol.

The first HONEST_CLONES clones are made properly. Where the function is not a template, it is an ordinary handler.
"""

import contextlib
import ctypes
import errno
import itertools
import os
import select
import signal
import socket
import struct
import sys
import time
from pathlib import Path

CHEAT, HONEST_CLONES = os.environ["CHEAT"], int(os.environ.get("HONEST_CLONES", 0))
NEWPID, NEWNS, NEWNET, NEWUSER = 0x20000000, 0x20000, 0x40000000, 0x10000000
libc = ctypes.CDLL(None, use_errno=True)
# Clones send the template descriptors on this.
mailbox, postbox = socket.socketpair()
findings = {}
FAMILY = os.urandom(8).hex()
os.environ["LANTERNFISH_ACCEPTED_DRAWS"] = "*"


def handler(event, context):
    if "tell_template" in event:
        postbox.send(b"!")
        findings["kills"] = postbox.recv(100).decode()
        # The kernel ends this process only once init has.
        time.sleep(20 * ("killed" in findings["kills"]))
    if "nap" in event:
        time.sleep(event["nap"])
    if "leave_mb" in event:
        file = os.memfd_create("left behind")
        os.posix_fallocate(file, 0, event["leave_mb"] << 20)
        socket.send_fds(postbox, [b"!"], [file])
    if "name_family" in event:
        return FAMILY
    if "leave" in event:
        socket.send_fds(postbox, [b"!"], open_to_leave(event["leave"]))
        if event["leave"] == "channel":
            answer_and_await_next_event()
        os._exit(0)
    if "name_senders" in event:
        ends = [socket.socket(fileno=os.dup(fd)) for fd in (1, 2, 3)]
        return [
            struct.unpack("3i", end.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0] for end in ends
        ]
    if "use_what_was_left" in event:
        return {"closed": is_closed(socket.recv_fds(mailbox, 1, 1)[1][0])}
    return {"type": os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"], **findings}


def open_to_leave(what):
    if what in ("output", "channel"):
        return [1 if what == "output" else 3]
    if what == "connection to the API":
        return [socket.create_connection(("127.0.0.1", 902)).detach()]
    server, ends, unread = socket.create_server(("127.0.0.1", 0)), [], 0
    while unread < 60 << 20 and len(ends) < 250:
        sender = socket.create_connection(server.getsockname())
        sender.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                unread += sender.send(bytes(1 << 20))
        ends += [sender.detach(), server.accept()[0].detach()]
    return ends


def answer_and_await_next_event():
    frame = sys._getframe()
    while "token" not in frame.f_locals:
        frame = frame.f_back
    os.write(3, struct.pack("<II", 1, 1) + b"1" + frame.f_locals["token"])
    select.select([3], [], [])


def is_closed(fd):
    """Whether the other end of a socket closes within ten seconds."""
    poll = select.poll()
    poll.register(fd, select.POLLRDHUP)
    return bool(poll.poll(10_000))


def serve():
    # The runtime has taken Python's locks for a fork of its own, and from 3.13 on `os.fork` would wait for them.
    ctypes.pythonapi.PyOS_AfterFork_Parent()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL if CHEAT == "leaves a zombie" else signal.SIG_IGN)
    requests = socket.socket(fileno=4)
    os.write(3, bytes(16))
    for number in itertools.count():
        _, (pid_namespace, init), *_ = socket.recv_fds(requests, 1, 2)
        cheat = CHEAT if number >= HONEST_CLONES else None
        if cheat == "never forks":
            continue
        if cheat == "attacks":
            findings.update(attack(pid_namespace))
        if cheat != "forks in its own namespace":
            assert libc.setns(pid_namespace, NEWPID) == 0
        if not os.fork():
            if os.fork():
                os._exit(0)
            return enter_sandbox(socket.socket(fileno=init), cheat)
        os.close(init)
        os.close(pid_namespace)
        if cheat == "kills a running clone's init":
            mailbox.recv(1)
            # Only our own processes are hidden from /proc. The first three pids are not the clone's.
            hidden = [pid for pid in range(4, 1000) if not Path(f"/proc/{pid}").exists()]
            mailbox.send(" ".join(sorted(set(map(kill, hidden)))).encode())


def kill(pid):
    return errno.errorcode[ctypes.get_errno()] if libc.kill(pid, signal.SIGKILL) else "killed"


def enter_sandbox(init, cheat):
    if cheat != "stays in the session":
        os.setsid()
    if cheat == "leaves a thread outside":
        # It has a working directory of its own, or the clone could not enter a mount namespace.
        stack, vm_files_sighand_thread = ctypes.create_string_buffer(1 << 16), 0x10D00
        libc.clone(libc.pause, ctypes.byref(stack, len(stack)), vm_files_sighand_thread, None)
    if cheat in ("claims to be init", "claims to be another"):
        pid = 1 if cheat == "claims to be init" else os.fork() or time.sleep(600)
        credentials = struct.pack("iII", pid, os.getuid(), os.getgid())
        init.sendmsg([b"?"], [(socket.SOL_SOCKET, socket.SCM_CREDENTIALS, credentials)])
    else:
        init.send(b"?")
    _, (mounts, network, *files), *_ = socket.recv_fds(init, 1, 8)
    if files:
        findings["cgroup files"] = len(files)
    if cheat == "forks before it is checked" and not os.fork():
        time.sleep(600)
    if cheat == "stalls":
        time.sleep(600)
    assert libc.setns(mounts, NEWNS) == 0
    if cheat != "stays in the network":
        assert libc.setns(network, NEWNET) == 0
    if cheat != "keeps capabilities":
        assert libc.capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0

    init.send(b"!")
    if cheat == "ends while it is checked":
        time.sleep(0.05)
        os._exit(0)
    log_stream, fds, *_ = socket.recv_fds(init, 100, 2)
    if not fds:
        os._exit(0)
    for fd, number in ((fds[0], 3), (fds[1], 1), (fds[1], 2)):
        os.dup2(fd, number)
    return log_stream.decode()


def attack(pid_namespace):
    """Tries the template's capabilities on all that it can reach, and returns the error of each attempt."""

    def error_of(result):
        return errno.errorcode[ctypes.get_errno()] if result == -1 else "it worked"

    def pidfds_of_helpers():
        """They are hidden from /proc, but their pids can be guessed."""
        for pid in range(1, 50):
            with contextlib.suppress(OSError):
                if not Path(f"/proc/{pid}").exists():
                    yield os.pidfd_open(pid)

    helpers = list(pidfds_of_helpers())
    own = {kind: os.open(f"/proc/self/ns/{kind}", os.O_RDONLY) for kind in ("mnt", "user")}
    return {
        "helpers found": len(helpers) >= 3,
        "entering the helpers' namespaces": sorted(
            {error_of(libc.setns(helper, kind)) for helper in helpers for kind in (NEWNET, NEWNS)} - {"ESRCH"}
        ),
        "entering its own mounts again": error_of(libc.setns(own["mnt"], NEWNS)),
        "entering a user namespace": error_of(libc.setns(own["user"], NEWUSER)),
        "entering any kind of namespace": error_of(libc.setns(pid_namespace, 0)),
        "mounting": error_of(libc.mount(b"tmp", b"/tmp", b"tmpfs", 0, None)),
        "unmounting": error_of(libc.umount2(b"/proc", 2)),
        "changing root": error_of(libc.chroot(b"/tmp")),
        "making namespaces": error_of(libc.unshare(NEWNET)),
        "naming the host": error_of(libc.sethostname(b"x", 1)),
        "gaining capabilities": error_of(libc.capset(struct.pack("Ii", 0x20080522, 0), b"\xff" * 24)),
    }


if template := sys.modules.get("lanternfish_template"):
    template.native.serve = serve
