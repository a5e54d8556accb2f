"""Takes kernel memory that no cgroup is charged for, a few hundred MB at most. See tests/hostile/test_kernel_memory.py."""

import ctypes
import errno
import fcntl
import mmap
import os
import platform
import resource
import signal
import socket
import sqlite3
import struct
import threading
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


def pin_pages(count, size=1, seconds=20):
    """Leaves `size` bytes unread in each of the pages into which the kernel copies what a thread sends."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pair():
        kept.extend(ends := [socket.create_connection(listener.getsockname()), listener.accept()[0]])
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return ends

    filler, drain = pair()
    for index in range(count):
        if index % 200 == 0:
            holder, _ = pair()
        holder.send(bytes(size), socket.MSG_MORE)
        filler.sendall(bytes(32768 - size))
        drain.recv(32768 - size, socket.MSG_WAITALL)
    time.sleep(seconds)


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


def hold_locks_behind_descriptors(locks):
    """The processes before the one with the locks have 30,000 descriptors."""
    kept.extend(os.dup(0) for _ in range(1000))
    for _ in range(29):
        os.fork() or time.sleep(600)
    os.fork() or hold_locks_and_work(locks, 3)
    time.sleep(40)


def hold_locks_and_work(locks, seconds=0.3):
    fd = os.open("/tmp/held", os.O_RDWR | os.O_CREAT)
    for index in range(locks, 0, -1):
        lock(fd, fcntl.F_SETLK, fcntl.F_WRLCK, 2 * index, 1)
    until = time.process_time() + seconds
    while time.process_time() < until:
        pass
    time.sleep(60)


def lock_open_files():
    first, second = (os.open("/tmp/locked", os.O_RDWR | os.O_CREAT) for _ in range(2))
    tries = [(first, 10, 1), (first, 20, 1), (second, 11, 1), (second, 20, 1), (second, 0, 0)]
    results = [lock(fd, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, start, length) for fd, start, length in tries]
    threading.Timer(0.05, os.close, [first]).start()
    return [*results, lock(second, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK, 0, 0)]


def hide_locks_behind_mappings():
    """Takes twenty on each file. Gives their number, the refusal, and what comes of a downgrade, an unlock and a lock."""
    libc = ctypes.CDLL(None)
    for taken in range(11_000):
        if taken % 20 == 0:
            fd = os.open(f"/tmp/hidden-{taken}", os.O_RDWR | os.O_CREAT)
            libc.mmap(None, ctypes.c_size_t(1), mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))
        if refusal := lock(fd, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * taken, 1):
            break
        if taken % 20 == 19:
            os.close(fd)
    last = 2 * (taken - 1)
    tries = [(fcntl.F_RDLCK, last, 1), (fcntl.F_UNLCK, last - 2, 3), (fcntl.F_WRLCK, 0, 1)]
    return taken, refusal, [lock(fd, fcntl.F_OFD_SETLK, *each) for each in tries]


def close_files_that_have_locks(kind):
    """Takes twenty at a time. Gives the first refusal."""
    if kind == "always locked":
        lock(os.open("/tmp/closed", os.O_RDWR | os.O_CREAT), fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 100, 1)
    for _ in range(550):
        with open("/tmp/closed", "w") as file:
            if kind == "deleted":
                os.unlink("/tmp/closed")
            for index in range(20):
                if refusal := lock(file, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * index, 1):
                    return refusal


def wait_for_a_lock_once_released(path, hold):
    holder, waiter = open(path), open(path)  # noqa: SIM115
    fcntl.flock(holder, fcntl.LOCK_EX)
    signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
    until_released(hold)
    try:
        fcntl.flock(waiter, fcntl.LOCK_EX)
    except ZeroDivisionError:
        return "interrupted"


def listen_once_released(library, hold):
    libc, listener = ctypes.CDLL(library), socket.create_server(("127.0.0.1", 0))
    signal.signal(signal.SIGALRM, lambda *_: None)
    until_released(hold)
    return libc.listen(listener.fileno(), 1)


def until_released(hold):
    open(f"/tmp/{hold}", "w").close()
    while os.path.exists(f"/tmp/{hold}"):
        time.sleep(0.01)


def call_init_under_signals(times, library):
    """Gives the calls that failed. Python's own forms would try again."""
    libc, failed = ctypes.CDLL(library), set()
    fd = os.open("/tmp/signalled", os.O_RDWR | os.O_CREAT)
    whole_file = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
    address = struct.pack("H14x", socket.AF_INET)
    listener, datagrams = socket.create_server(("127.0.0.1", 0)), socket.socket(type=socket.SOCK_DGRAM)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
    for _ in range(times):
        with socket.socket() as unbound:
            calls = [("flock", fd, operation) for operation in (fcntl.LOCK_EX, fcntl.LOCK_UN)]
            calls += [("fcntl", fd, fcntl.F_OFD_SETLK, whole_file), ("bind", unbound.fileno(), address, 16)]
            calls += [("listen", listener.fileno(), 1), ("connect", datagrams.fileno(), address, 16)]
            failed |= {name for name, *arguments in calls if getattr(libc, name)(*arguments)}
    signal.setitimer(signal.ITIMER_REAL, 0)
    return sorted(failed)


def try_locks_under_signals(times):
    """Gives how many calls failed. Nothing else has the file, so on Linux none does."""
    libc, fd = ctypes.CDLL(None), os.open("/tmp/tried", os.O_WRONLY | os.O_CREAT)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)
    operations = [fcntl.LOCK_EX | fcntl.LOCK_NB, fcntl.LOCK_UN] * times
    failed = sum(libc.flock(fd, operation) != 0 for operation in operations)
    signal.setitimer(signal.ITIMER_REAL, 0)
    return failed


def wait_for_locks_under_signals(restarts, library):
    """Gives the error of each wait: on the main thread, and on another that the signals don't go to."""
    libc, errors = ctypes.CDLL(library, use_errno=True), []
    whole_file = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, not restarts)

    def wait(path, flags, call, *arguments):
        holder, waiter = os.open(path, flags), os.open(path, flags)
        call(holder, *arguments)
        signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
        if restarts:
            threading.Timer(0.2, os.close, [holder]).start()
        errors.append(
            errno.errorcode.get(ctypes.get_errno(), "unknown") if call(waiter, *arguments) else None
        )
        signal.setitimer(signal.ITIMER_REAL, 0)
        os.close(waiter)

    def wait_for_both():
        wait("/tmp/awaited", os.O_RDWR | os.O_CREAT, libc.fcntl, fcntl.F_OFD_SETLKW, whole_file)
        wait(__file__, os.O_RDONLY, libc.flock, fcntl.LOCK_EX)

    wait_for_both()
    if restarts:
        (other := threading.Thread(target=wait_for_both)).start()
        other.join()
    return errors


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
