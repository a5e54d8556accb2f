"""The recorder learns from the kernel when an answer came, and on which connection."""

import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore import awsrequest

from . import sockets
from .clients import Clients
from .cluster import wait_until
from .record import Fact


def test_the_kernel_says_how_long_bytes_have_lain_unread():
    with socket.create_server(("127.0.0.1", 0)) as door, socket.create_connection(door.getsockname()) as link:
        with door.accept()[0] as other_end:
            other_end.sendall(b"answer")
            assert wait_until(lambda: sockets.unread_for(link) > 0.1, 60)


def test_it_also_says_how_long_an_answer_took_however_late_that_is_read():
    with socket.create_server(("127.0.0.1", 0)) as door, socket.create_connection(door.getsockname()) as link:
        with door.accept()[0] as other_end:
            began = time.monotonic()
            link.sendall(b"request")
            time.sleep(0.2)
            other_end.sendall(b"answer")
            link.recv(1)
            at_most = time.monotonic() - began
            time.sleep(0.2)
            assert 0.15 < sockets.round_trip(link) < at_most + 0.05


def test_a_call_is_recorded_with_its_connection_its_departure_and_its_arrival(monkeypatch):
    signed, heard = [], []

    class Frontend(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            heard.append(time.time())
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7")

    monkeypatch.setattr(awsrequest, "AWSHTTPConnectionPool", sockets.Pool)  # So that it is put back.
    monkeypatch.setattr(sockets, "unread_for", lambda _: 1000)
    with ThreadingHTTPServer(("127.0.0.1", 0), Frontend) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        clients = Clients(
            Fact(region="audit-1", frontends={"f": f"http://127.0.0.1:{server.server_port}"}), None
        )
        clients.keys["shop"] = dict(access_key_id="id", secret_access_key="secret")
        clients.sdk("shop", "f").meta.events.register("before-send", lambda **_: signed.append(time.time()))
        first, second = [clients.send("shop", "invoke", FunctionName="page") for _ in range(2)]
        clients.disconnect()
        server.shutdown()
    assert first["result"] == second["result"] == 7
    assert first["connected"] and first["connected"] == second["connected"]
    assert second["done"] - second["arrived"] > 900
    assert signed[0] <= first["departed"] <= first["connected"]
    assert signed[1] <= second["departed"] <= heard[1]
