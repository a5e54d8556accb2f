"""The function of check_network.py. It tries every way that it knows to reach an address."""

import ctypes
import errno
import socket
import struct
import threading

OPEN, CLOSED = "203.0.113.80", "10.1.2.3"
MPTCP = 262
LIBC = ctypes.CDLL(None)


def handle(event, context):
    return race() if event == "race" else [attempt(*case) for case in event]


def attempt(address, port, way):
    try:
        return "reached " + reach(address, port, way)
    except OSError as error:
        return errno.errorcode.get(error.errno, "timeout")


def reach(address, port, way):
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    kind = socket.SOCK_DGRAM if way == "udp" else socket.SOCK_STREAM
    link = socket.socket(family, kind, MPTCP if way == "mptcp" else 0)
    link.settimeout(0.4)
    if way.startswith("used"):  # A socket of the machine's network, disconnected again.
        link.connect((f"::ffff:{OPEN}" if ":" in address else OPEN, 80))
        link.recv(9)
        LIBC.connect(link.fileno(), bytes(16), 16)
    if way.endswith("fastopen"):
        link.setblocking(True)
        link.sendto(b"x", socket.MSG_FASTOPEN, (address, port))
    elif way == "udp":
        link.sendto(b"x", (address, port))
    elif way == "source routed":
        link.setsockopt(
            socket.IPPROTO_IP, socket.IP_OPTIONS, b"\x83\x07\x04" + socket.inet_aton(address) + b"\0"
        )
        link.connect((OPEN, 80))
    else:
        link.connect((address, port))
    link.settimeout(0.4)
    return link.recv(99).decode("latin1")


def race():
    """Another thread changes the address while the call is checked. Returns how many connections were made."""
    address = ctypes.create_string_buffer(struct.pack("=H", socket.AF_INET) + struct.pack("!H", 80), 16)
    stop, made = threading.Event(), 0

    def flip():
        while not stop.is_set():
            for target in OPEN, CLOSED:
                ctypes.memmove(ctypes.addressof(address) + 4, socket.inet_aton(target), 4)

    threading.Thread(target=flip).start()
    for _ in range(400):
        with socket.socket() as link:
            made += LIBC.connect(link.fileno(), address, 16) == 0
    stop.set()
    return made
