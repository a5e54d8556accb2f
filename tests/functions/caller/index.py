"""Uses the network, fairly or not, as the event says. tests/test_network.py says what must happen."""

import contextlib
import ctypes
import errno
import os
import select
import socket
import struct
import subprocess
import threading
import time
import urllib.request

libc = ctypes.CDLL(None, use_errno=True)
kept = {}


def handler(event, context):
    try:
        return globals()[event["do"]](*event["with"])
    except OSError as error:
        return errno.errorcode.get(error.errno, str(error))


def initialization_type():
    return os.environ["AWS_LAMBDA_INITIALIZATION_TYPE"]


def fetch(url):
    return urllib.request.urlopen(url, timeout=20).read().decode()


def curl(url):
    return subprocess.run(["curl", "-sS", url], capture_output=True, text=True, check=True).stdout


def connect(host, port):
    socket.create_connection((host, port)).close()
    return "connected"


def resolve(name):
    return socket.gethostbyname(name)


def keep_connection(host, port=81):
    kept[host] = socket.create_connection((host, port))
    return "connected"


def kept_hosts():
    return list(kept)


def open_connections():
    return [host for host, connection in kept.items() if not select.select([connection], [], [], 0)[0]]


def ask_kernel_for_interfaces(connection):
    """The preloaded library would answer libc's `ioctl` itself."""
    ioctl, siocgifconf = 16, 0x8912
    if libc.syscall(ioctl, connection.fileno(), siocgifconf, ctypes.create_string_buffer(16)):
        raise OSError(ctypes.get_errno(), "")


def use_ports(host, port, most):
    """Returns the source ports of as many connections as it can make."""
    ports = []
    try:
        while len(ports) < most:
            with socket.create_connection((host, port)) as connection:
                ports.append(connection.getsockname()[1])
    except OSError as error:
        assert error.errno == errno.EADDRNOTAVAIL
    return ports


def pick_ports():
    ip_local_port_range = 51
    socket.socket().setsockopt(socket.IPPROTO_IP, ip_local_port_range, 0)


def send_datagram(host, port):
    socket.socket(type=socket.SOCK_DGRAM).sendto(b"hello", (host, port))


def talk_to_itself():
    os.chdir("/tmp")
    heard = []
    for family, address in [(socket.AF_INET, ("127.0.0.1", 0)), (socket.AF_UNIX, "relative.sock")]:
        server, client = socket.create_server(address, family=family), socket.socket(family)
        client.connect(server.getsockname())
        client.send(b"hello")
        heard.append(server.accept()[0].recv(5).decode())
    return heard


def connect_with_options(host, port):
    client = socket.socket()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.setblocking(False)
    client.connect_ex((host, port))
    fd = client.fileno()
    return [
        client.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY),
        os.get_blocking(fd),
        os.get_inheritable(fd),
    ]


def fetch_with_epoll(order, mode, host, port):
    """Watches one socket from two epoll sets, and says what they reported."""
    flags = {"level": 0, "edge": select.EPOLLET, "one shot": select.EPOLLONESHOT}[mode]
    with contextlib.ExitStack() as opened:
        for _ in range(700 if order == "many descriptors" else 0):
            opened.enter_context(open("/dev/null"))
        client, first, second = map(opened.enter_context, (socket.socket(), select.epoll(), select.epoll()))
        client.setblocking(order == "blocking connect")

        def events(watcher, timeout):
            return [{select.EPOLLOUT: "OUT"}.get(mask, mask) for _, mask in watcher.poll(timeout)]

        if order == "connect first":
            client.connect_ex((host, port))
        for watcher in (first, second):
            watcher.register(client, select.EPOLLOUT | flags)
        if order != "connect first":
            client.connect_ex((host, port))
        seen = {"connected": events(first, 5) + events(second, 5), "repeats": bool(events(first, 0))}
        first.modify(client, select.EPOLLIN | flags)
        client.send(b"GET / HTTP/1.0\r\n\r\n")
        assert first.poll(5)
        client.setblocking(True)
        seen["answer"] = client.recv(4096, socket.MSG_WAITALL)[-4:].decode()
        second.unregister(client)
        return seen | {"after removal": events(second, 0)}


def refusal_with_epoll(host):
    with socket.socket() as client, select.epoll() as watcher:
        client.setblocking(False)
        watcher.register(client, select.EPOLLOUT | select.EPOLLET)
        client.connect_ex((host, 1))
        assert watcher.poll(5)
        return errno.errorcode[client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)]


def unconnected_outer_socket(host):
    """A refused connection leaves a socket of the machine's network that is ready for another use."""
    outer = socket.socket()
    assert outer.connect_ex((host, 1)) == errno.ECONNREFUSED
    return outer


def misuse(how, public, port):
    outer = unconnected_outer_socket(public)
    return {
        "connect again": lambda: outer.connect(("127.0.0.1", port)),
        "bind": lambda: outer.bind(("0.0.0.0", 4444)),
        "listen": lambda: outer.listen(),
        "fast open": lambda: outer.sendto(b"GET /\r\n\r\n", socket.MSG_FASTOPEN, ("127.0.0.1", port)),
        "pick an interface": lambda: outer.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo"),
        "list the interfaces": lambda: ask_kernel_for_interfaces(outer),
    }[how]()


def race(public, port, attempts):
    """Changes the address and the socket under `connect`. Returns where the connections really went."""
    choices = [
        struct.pack("=H", socket.AF_INET) + struct.pack(">H4s8x", port, socket.inet_aton(host))
        for host in (public, "127.0.0.1")
    ]
    address, victim = ctypes.create_string_buffer(16), socket.socket()
    candidates, peers = [victim.dup()], set()

    def meddle():
        while candidates:
            for choice in choices:
                for candidate in list(candidates):
                    libc.memcpy(address, choice, 16)
                    libc.dup2(candidate.fileno(), victim.fileno())

    threading.Thread(target=meddle).start()
    while attempts > 0 or not peers:
        attempts -= 1
        candidates[:] = sockets = [socket.socket(), unconnected_outer_socket(public)]
        time.sleep(0.0001)
        libc.connect(victim.fileno(), address, 16)
        for each in (*sockets, victim):
            with contextlib.suppress(OSError):
                peers.add(each.getpeername()[0])
    candidates.clear()
    return sorted(peers)
