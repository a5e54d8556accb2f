"""A payment service and a name server, for a network namespace of their own.

Usage: internet.py ADDRESS CERTIFICATE KEY. It serves until its standard input closes.
"""

import socket
import ssl
import struct
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from socketserver import DatagramRequestHandler, StreamRequestHandler, ThreadingTCPServer, UDPServer

ADDRESS, CERTIFICATE, KEY = sys.argv[1:]


class Payments(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "4")
        self.end_headers()
        self.wfile.write(b"paid")

    def log_message(self, *_):
        pass


class EveryAddress(ThreadingHTTPServer):
    address_family, request_queue_size = socket.AF_INET6, 1024

    def server_bind(self):
        # The base class would look up its own name.
        self.socket.bind(self.server_address)


class Patient(StreamRequestHandler):
    """Lets the client close first, which leaves the client's port in TIME_WAIT."""

    def handle(self):
        self.rfile.read()


# Its connections are never accepted, so what is sent on them soon waits at the sender.
deaf = socket.create_server((ADDRESS, 82))


def answer(query, over_udp):
    """Every name has ADDRESS, or a private one if it ends in `.internal`. One that begins with `long` is told only over TCP.
    It also reveals a NAT64 prefix."""
    question = query[12 : query.index(0, 12) + 5]
    truncated = over_udp and question[1:].startswith(b"long")
    found = question[-4:-2] == b"\0\1" and not truncated
    address = "10.9.0.5" if question[:-4].endswith(b"\x08internal\0") else ADDRESS
    record = struct.pack(">HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(address)
    if question == b"\x08ipv4only\x04arpa\0\0\x1c\0\1":
        translated = socket.inet_pton(socket.AF_INET6, "2001:db8:46::192.0.0.170")
        found, record = True, struct.pack(">HHHIH", 0xC00C, 28, 1, 60, 16) + translated
    return query[:2] + struct.pack(">5H", 0x8180 | truncated << 9, 1, found, 0, 0) + question + record * found


class NamesOverUdp(DatagramRequestHandler):
    def handle(self):
        self.wfile.write(answer(self.rfile.read(), over_udp=True))


class NamesOverTcp(StreamRequestHandler):
    def handle(self):
        while length := int.from_bytes(self.rfile.read(2)):
            message = answer(self.rfile.read(length), over_udp=False)
            self.wfile.write(len(message).to_bytes(2) + message)


secure, context = EveryAddress(("::", 443), Payments), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain(CERTIFICATE, KEY)
secure.socket = context.wrap_socket(secure.socket, server_side=True, do_handshake_on_connect=False)
names = [UDPServer((ADDRESS, 53), NamesOverUdp), ThreadingTCPServer((ADDRESS, 53), NamesOverTcp)]
for server in [secure, EveryAddress(("::", 80), Payments), EveryAddress(("::", 81), Patient), *names]:
    threading.Thread(target=server.serve_forever, daemon=True).start()
print("serving", flush=True)
sys.stdin.read()
