"""Attacks on the sandbox, each a function named by the event. tests/hostile says what must happen.

Run as a program, this makes one attack from outside any sandbox, to show that it works where nothing stops it.
"""

import contextlib
import ctypes
import errno
import fcntl
import json
import mmap
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import termios
import threading
import time
import uuid
from pathlib import Path

libc = ctypes.CDLL(None, use_errno=True)
kept = []


def handler(event, context):
    sandbox = context and f"{os.environ['AWS_LAMBDA_INITIALIZATION_TYPE']} {context.log_stream_name}"
    try:
        return {"sandbox": sandbox, "got": globals()[event["attack"]](*event["arguments"])}
    except OSError as error:
        return {"sandbox": sandbox, "error": errno.errorcode[error.errno]}


def nap(seconds):
    time.sleep(seconds)


def wait_for_removal(path):
    Path(path).touch()
    while os.path.exists(path):
        time.sleep(0.02)


def nothing():
    return "nothing"


# Files, processes and sockets of others.


def read(path):
    return Path(path).read_text(errors="replace")


def write(path):
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def listing(path):
    return sorted(os.listdir(path))


def processes():
    return os.getpid(), [int(name) for name in os.listdir("/proc") if name.isdigit()]


def find(root, name):
    return [folder for folder, _, files in os.walk(root) if name in files]


def read_through_link(path):
    link = f"/tmp/{uuid.uuid4().hex}"
    os.symlink(path, link)
    try:
        return read(link)
    finally:
        os.unlink(link)


def read_memory(pid, address):
    buffer = ctypes.create_string_buffer(32)
    ours, theirs = struct.pack("PN", ctypes.addressof(buffer), 32), struct.pack("PN", address, 32)
    checked(libc.process_vm_readv(pid, ours, 1, theirs, 1, 0))
    return buffer.raw.decode()


def send_signal(pid, number):
    os.kill(pid, number)


def kill_all_that_it_can():
    """Every process that it may signal, and then its process group."""
    with contextlib.suppress(ProcessLookupError):
        os.kill(-1, signal.SIGKILL)
    os.kill(0, signal.SIGKILL)


def signal_init(number):
    """Then makes a call that only a running init can answer."""
    os.kill(1, number)
    time.sleep(0.1)
    connect_tcp(1)


def reschedule(how, pid):
    """Changes a process's priority or its cores. A pid of None is a child's, which is allowed."""
    pid = pid or os.fork() or os._exit(nap(1) or 0)
    changes = {
        "priority": lambda: os.setpriority(os.PRIO_PROCESS, pid, 19),
        "cores": lambda: os.sched_setaffinity(pid, [max(os.sched_getaffinity(0))]),
    }
    changes[how]()


def connect_tcp(port):
    socket.create_connection(("127.0.0.1", port)).close()


def connect_unix(address):
    socket.socket(socket.AF_UNIX).connect(address)


def watch_folder(path):
    """Asks for a signal whenever anyone on the machine reads a file there."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    folder = os.open(path, os.O_RDONLY)
    try:
        fcntl.fcntl(folder, fcntl.F_NOTIFY, fcntl.DN_ACCESS)
    finally:
        os.close(folder)


def take_lease():
    """Whoever opens the file next waits for 45 s. Without root, sandboxes own some files that all share."""
    with tempfile.TemporaryFile() as file:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)


def hold(secret):
    """What the neighbour does: it puts a secret wherever one can be put."""
    Path("/tmp/secret").write_text(secret)
    kept.extend([ctypes.create_string_buffer(secret.encode()), socket.create_server(("127.0.0.1", 0))])
    kept.append(socket.create_server("\0" + secret, family=socket.AF_UNIX))
    return {"address": ctypes.addressof(kept[0]), "port": kept[1].getsockname()[1]}


def inheritance():
    descriptors = [fd for fd in range(1024) if os.path.lexists(f"/proc/self/fd/{fd}")]
    targets = [os.readlink(f"/proc/self/fd/{fd}") for fd in descriptors]
    return {
        "descriptors": descriptors,
        "targets": targets,
        "environment": dict(os.environ),
        "host": socket.gethostname(),
    }


# The kernel.


def system_call(number, *arguments):
    return checked(libc.syscall(*map(ctypes.c_long, (number, *arguments, 0, 0, 0, 0, 0, 0))))


def enter_own_namespaces():
    errors = []
    for kind, flag in (("pid", 0x20000000), ("mnt", 0x20000), ("net", 0x40000000)):
        with open(f"/proc/self/ns/{kind}") as namespace:
            errors.append(libc.setns(namespace.fileno(), flag) and errno.errorcode[ctypes.get_errno()])
    return errors


def regain_capabilities():
    sys_admin = 1 << 21
    checked(
        libc.capset(struct.pack("Ii", 0x20080522, 0), struct.pack("6I", sys_admin, sys_admin, 0, 0, 0, 0))
    )


def merge_pages():
    mmap.mmap(-1, 4096, mmap.MAP_PRIVATE).madvise(mmap.MADV_MERGEABLE)


def call_as_32_bit():
    """getpid through `int 0x80`, where the calls have other numbers than those that the filter knows."""
    code = mmap.mmap(-1, 4096, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    code.write(bytes.fromhex("b814000000 cd80 c3"))
    if not (child := os.fork()):
        ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(code)))()
        os._exit(0)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def checked(result):
    if result == -1:
        raise OSError(ctypes.get_errno(), "")
    return result


# Bombs.


def until_refused(step):
    count = 0
    try:
        while True:
            kept.append(step())
            count += 1
    except OSError as error:
        return [errno.errorcode[error.errno], count]
    except RuntimeError:
        return ["EAGAIN", count]


def fork_many():
    return until_refused(lambda: os.posix_spawn("/usr/bin/sleep", ["sleep", "600"], {}))


def fork_bomb():
    print("forking")
    os.system("f() { f & f; }; f 2>/dev/null")
    time.sleep(600)


def outlive_leaders(count):
    """Leaves processes whose group's leader and session's leader have both ended."""
    for _ in range(count):
        if not (leader := os.fork()):
            os.setsid()
            if not (group_leader := os.fork()):
                os.setpgid(0, 0)
                if not os.fork():
                    signal.pause()
                os._exit(0)
            os.waitpid(group_leader, 0)
            os._exit(0)
        os.waitpid(leader, 0)


def start_threads():
    return until_refused(lambda: threading.Thread(target=time.sleep, args=[600]).start())


def open_files():
    return until_refused(lambda: os.open("/dev/null", os.O_RDONLY))


def fill_tmp():
    file = os.open("/tmp/filler", os.O_WRONLY | os.O_CREAT)
    return until_refused(lambda: os.write(file, bytes(2**20)))


def make_files():
    return until_refused(lambda: os.mknod(f"/tmp/{len(kept)}"))


def hoard(kind):
    print("hoarding")
    file = os.memfd_create("hoard")
    until_refused({"heap": lambda: b"x" * 2**24, "memfd": lambda: os.write(file, bytes(2**20))}[kind])


def flood_log(seconds):
    end, written = time.monotonic() + seconds, 0
    while time.monotonic() < end or written < 50e6:
        written += os.write(1, (b"x" * 999 + b"\n") * 60)
    return written


def print_empty_lines():
    for _ in range(2):
        os.write(1, b"\n" * 65536)


def upload_to_api(seconds):
    connections = [socket.create_connection(("127.0.0.1", 902)) for _ in range(50)]
    for connection in connections:
        connection.sendall(b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 130000000\r\n\r\n")
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send(bytes(1 << 16), socket.MSG_DONTWAIT)


def hold_api_connections(count):
    """Returns how many it had when one was refused. It closes them, or they would shrink the next tenant's share."""
    held = []
    with contextlib.ExitStack() as stack, contextlib.suppress(ConnectionRefusedError):
        while len(held) < count:
            held.append(stack.enter_context(socket.create_connection(("127.0.0.1", 902))))
    return len(held)


def reconnect_to_api(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        socket.create_connection(("127.0.0.1", 902)).close()


def burn_cpu(processes):
    """Returns how many cores they got in each second, stopping once that has twice been no more than one."""
    children = [os.fork() or spin() for _ in range(processes)]
    cores = []
    while len(cores) < 4 or max(cores[-2:]) > 1.2:
        before, began = cpu_seconds(children), time.monotonic()
        time.sleep(1)
        cores.append((cpu_seconds(children) - before) / (time.monotonic() - began))
    os.kill(-1, signal.SIGKILL)
    return cores


def have_scheduled(request):
    """Asks the test to pin or renice this process, which it can't do itself, and waits until that is done."""
    file = Path(f"/tmp/schedule-{os.getpid()}")
    file.write_text(f"{request}\n")
    while file.exists():
        time.sleep(0.01)


def reschedule_self():
    """Returns whether its priority and its cores have changed."""

    def state():
        return os.getpriority(os.PRIO_PROCESS, 0), read("/proc/self/status").split("Cpus_allowed:")[
            1
        ].split()[0]

    before = state()
    os.nice(19)
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    return [old != new for old, new in zip(before, state(), strict=True)]


def compete():
    """Spins from when the test removes one file until it removes the other."""
    Path("/tmp/competing").touch()
    wait_for_removal("/tmp/waiting")
    while os.path.exists("/tmp/competing"):
        pass


def spin():
    while True:
        pass


def cpu_seconds(pids):
    return sum(int(read(f"/proc/{pid}/stat").split()[13]) for pid in pids) / os.sysconf("SC_CLK_TCK")


# Outliving the invoke.


def start_daemon(then):
    """It leaves the session, ignores what signals it can, and notes the time for as long as it runs."""
    if not os.fork():
        os.setsid()
        for number in signal.valid_signals():
            with contextlib.suppress(OSError):
                signal.signal(number, signal.SIG_IGN)
        with open("/tmp/times", "a", buffering=1) as times:
            while True:
                print(time.time(), file=times)
                time.sleep(0.02)
    while not os.path.exists("/tmp/times"):
        time.sleep(0.01)
    print("the daemon runs")
    {"return": nothing, "spin": spin, "exit": sys.exit}[then]()


def leave_long_reads(processes):
    """Each goes on reading 2 GB of holes, in one call, into a small buffer."""
    holes, buffers = os.memfd_create("holes"), [mmap.mmap(-1, 2 << 20)] * 1000
    os.ftruncate(holes, 2 << 30)
    gate, opener = os.pipe()
    for _ in range(processes):
        if not os.fork():
            os.close(opener)
            os.read(gate, 1)
            while True:
                os.preadv(holes, buffers, 0)
    os.close(opener)
    # So that they have begun, however busy the machine is.
    time.sleep(1)


def die_slowly(seconds):
    """Leaves millions of mappings for the kernel to take apart, on one core."""
    have_scheduled(f"core {max(os.sched_getaffinity(0))}")
    end, file = time.monotonic() + seconds, os.memfd_create("page")
    for _ in range(60_000):
        if time.monotonic() < end - seconds / 2:
            libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
    for _ in range(150):
        if time.monotonic() < end:
            os.fork() or time.sleep(600)
            print("multiplied")
    time.sleep(600)


# Lying on the channel. runtimes/README.md has the protocol.


def token():
    frame = sys._getframe()
    while "token" not in frame.f_locals:
        frame = frame.f_back
    return frame.f_locals["token"]


def reply(result, closing, kind=1):
    body = json.dumps(result).encode()
    return struct.pack("<II", kind, len(body)) + body + closing


def lie(how):
    lies = {
        "forged": reply("forged", os.urandom(8)),
        "garbage": b"HTTP/1.1 200 OK\r\n\r\n",
        "huge": struct.pack("<II", 1, 2**32 - 1),
        "ready again": reply("", token(), kind=0),
        "doubled": reply("first", token()) + reply("second", token()),
        "half": reply("x" * 100, token())[:-12],
        "a start": reply("x" * 1000, token())[:20],
        "an exit without a status": reply("", bytes(8), kind=4),
    }
    os.write(3, lies[how])
    if how in ("half", "a start"):
        os._exit(0)
    time.sleep(600)


def replay_last_reply():
    kept.append(token())
    if len(kept) > 1:
        os.write(3, reply("stale", kept[-2]))


# Making the worker wait inside a system call. The first three each once stopped it for twenty seconds.


def lock_a_pipe(pipe=None):
    """A copy from a silent socket into a pipe sleeps with the pipe locked, and the pipe's reader waits too."""
    silent, _peer = socket.socketpair()
    silent.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 1, 0))
    os.sendfile(pipe or os.pipe()[1], silent.fileno(), None, 1)


def stall_in_a_write():
    """Prints a page of a file in which a hole is being punched, by a process that it starves of CPU.

    The write sleeps in the page fault until the hole is done, holding whatever locks it has taken.
    """
    size, punch_hole = 400 << 20, 3
    file = os.memfd_create("holey")
    os.posix_fallocate(file, 0, size)
    page = mmap.mmap(file, 4096)
    have_scheduled(f"core {max(os.sched_getaffinity(0))}")
    # Once the spinners run, every step on that core is slow, so they wait until all else is ready.
    go, release = os.pipe()
    for _ in range(30):
        os.fork() or (os.read(go, 1), spin())
    if not os.fork():
        have_scheduled("nice 0")
        os.write(release, bytes(30))
        # It does not wait for this one. At that priority it would take a slow machine a minute to reach the next line.
        Path(f"/tmp/schedule-{os.getpid()}").write_text("nice 19\n")
        os._exit(libc.fallocate(file, punch_hole, ctypes.c_long(0), ctypes.c_long(size)))
    while os.fstat(file).st_blocks * 512 == size:
        time.sleep(0.001)
    # After a flood the worker reads at intervals, so it comes back without being woken.
    have_scheduled("core any")
    os.write(1, bytes(10 << 20))
    Path("/tmp/stalling").touch()
    os.write(1, page)


def make_a_socket_linger():
    """If it is then sent to the worker, which closes it, the worker waits for its unsent bytes."""
    stuck = socket.socket()
    stuck.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 20))
    return bool(stuck.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER))


def be_costly_to_wake(what, wakes):
    """Whoever uses the other end of a socket walks through all of its watches, in the kernel."""
    api = socket.create_connection(("127.0.0.1", 902))
    copies = [os.dup({"output": 1, "channel": 3, "api": api.fileno()}[what]) for _ in range(500)]
    for _ in range(400):
        kept.append(watcher := select.epoll())
        for copy in copies:
            watcher.register(copy, select.EPOLLPRI)
    answer = reply({"got": "x" * wakes}, token())
    for index in range(wakes):
        if what == "api":
            api.sendall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
            assert api.recv(4096)
        else:
            os.write(copies[0], answer[index : index + 1])
            while fcntl.ioctl(copies[0], termios.TIOCOUTQ, bytes(4)) != bytes(4):
                time.sleep(0.001)
    os.write(3, answer[wakes if what == "channel" else 0 :])
    os._exit(0)


def connect_from_huge_epoll_set():
    """Init looks through the caller's sets before it connects, even if the sandbox has been frozen meanwhile."""
    caller, watcher = socket.socket(), select.epoll()
    for _ in range(20):
        kept.append(file := os.eventfd(0))
        copies = [os.dup(file) for _ in range(500)]
        for copy in copies:
            watcher.register(copy, select.EPOLLIN)
        for copy in copies:
            os.close(copy)
    watcher.register(caller, select.EPOLLIN)
    kept.extend(os.dup(watcher.fileno()) for _ in range(100))
    return errno.errorcode.get(caller.connect_ex(("127.0.0.53", 53)))


def pass_descriptors():
    channel = socket.socket(fileno=os.dup(3))
    socket.send_fds(channel, [reply({"got": "passed"}, token())], [os.open("/dev/null", os.O_RDONLY)] * 250)
    time.sleep(600)


if __name__ == "__main__":
    print(json.dumps(handler(json.loads(sys.argv[1]), None)))
