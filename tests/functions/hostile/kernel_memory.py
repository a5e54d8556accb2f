"""Takes kernel memory that no cgroup is charged for, a few hundred MB at most. See tests/hostile/test_kernel_memory.py."""

import ctypes
import errno
import fcntl
import os
import platform
import resource
import signal
import socket
import sqlite3
import struct
import time

kept = []


def handler(event, context):
    return globals()[event["do"]](*event["with"])


def in_four_processes(step):
    """Each repeats it 900 times, which takes nearly all of its descriptors. Gives the steps made, and the first refusal."""
    made = 0
    for _ in range(4):
        ours, theirs = socket.socketpair()
        if not os.fork():
            count, refusal = 0, ""
            try:
                while count < 900:
                    step()
                    count += 1
            except OSError as error:
                refusal = errno.errorcode[error.errno]
            theirs.send(f"{count},{refusal}".encode())
            time.sleep(600)
        count, refusal = ours.recv(100).decode().split(",")
        made += int(count)
        if refusal:
            break
    return made, refusal


def leave_datagrams_unfinished():
    def begin():
        kept.append(one := socket.socket(type=socket.SOCK_DGRAM))
        one.sendto(bytes(65_000), socket.MSG_MORE, ("127.0.0.1", 9))

    in_four_processes(begin)
    time.sleep(20)


def leave_connections_unaccepted():
    listener = socket.create_server(("127.0.0.1", 0), backlog=4000)
    return in_four_processes(lambda: socket.create_connection(listener.getsockname()).close())


def make_connections():
    listener = socket.create_server(("127.0.0.1", 0), backlog=4000)
    return in_four_processes(lambda: kept.append(socket.create_connection(listener.getsockname())))


def set_option(level, name, value):
    with socket.socket() as one:
        before = one.getsockopt(level, name)
        one.setsockopt(level, name, value)
        return before, one.getsockopt(level, name)


def pin_pages(count):
    """Leaves one byte unread in each of the pages into which the kernel copies what a thread sends."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pair():
        kept.extend(ends := [socket.create_connection(listener.getsockname()), listener.accept()[0]])
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return ends

    filler, drain = pair()
    for index in range(count):
        if index % 200 == 0:
            holder, _ = pair()
        holder.send(b"x", socket.MSG_MORE)
        filler.sendall(bytes(32767))
        drain.recv(32767, socket.MSG_WAITALL)
    time.sleep(20)


def lock(fd, command, kind, start, length):
    try:
        fcntl.fcntl(fd, command, struct.pack("hhqqi4x", kind, 0, start, length, 0))
    except OSError as error:
        return errno.errorcode[error.errno]


def split_a_lock(holes):
    fd = os.open("/tmp/split", os.O_RDWR | os.O_CREAT)
    lock(fd, fcntl.F_SETLK, fcntl.F_WRLCK, 0, 0)
    for hole in range(holes, 0, -1):
        lock(fd, fcntl.F_SETLK, fcntl.F_UNLCK, 2 * hole, 1)
    time.sleep(20)


def lock_open_files():
    first, second = (os.open("/tmp/locked", os.O_RDWR | os.O_CREAT) for _ in range(2))
    tries = [(first, 10, 1), (first, 0, 0), (second, 0, 0)]
    return [lock(fd, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, start, length) for fd, start, length in tries]


def use_sqlite_and_sockets_under_signals(times):
    """A call that had to wait for init would now and then fail with EINTR."""
    database = sqlite3.connect("/tmp/orders.db", isolation_level=None)
    database.execute("create table orders (number)")
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    for number in range(times):
        database.execute("insert into orders values (?)", [number])
        socket.socket(type=socket.SOCK_DGRAM).close()
        set_option(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 60)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return database.execute("select count(*) from orders").fetchone()[0]


def part_descriptors_from_process():
    """Either would let a process keep locks where they are not looked for."""
    libc, clone_files, unshare = ctypes.CDLL(None), 0x400, 2
    clone, close_range = {"x86_64": 56, "aarch64": 220}[platform.machine()], 436
    if not (child := libc.syscall(clone, clone_files | signal.SIGCHLD, *[ctypes.c_long(0)] * 4)):
        os._exit(0)
    return child, libc.syscall(close_range, 1000, 1000, unshare)


def lower_core_limit():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    setrlimit = {"x86_64": 160, "aarch64": 164}[platform.machine()]
    assert ctypes.CDLL(None).syscall(setrlimit, resource.RLIMIT_CORE, (ctypes.c_ulong * 2)(0, 0)) == 0
    return resource.getrlimit(resource.RLIMIT_CORE)
