"""Puts the test between a node and all nodes of a role, where it can hold bytes back as a bad network does."""

import json
import socket
import threading
from contextlib import suppress


def relay(cluster, name, role, before_sending, before_receiving=lambda *_: None):
    """Restarts the node. `before_sending(connection, data)` sees all that it sends to the role, and may wait."""
    file = cluster.dir / "machine.json"
    original = file.read_text()
    machine = json.loads(original)
    for node in machine["topology"]["nodes"]:
        if node["role"] == role:
            host, port = node["address"].rsplit(":", 1)
            listener = socket.create_server((host, 0))
            node["address"] = f"{host}:{listener.getsockname()[1]}"
            _in_background(_accept, listener, (host, int(port)), before_sending, before_receiving)
    cluster.cli("node", "stop", name)
    file.write_text(json.dumps(machine))
    cluster.cli("node", "start", name)
    cluster.until_ready(name)
    file.write_text(original)


def forward(listener, address, before_either):
    """Passes the listener's connections on. `before_either` sees the bytes of both directions."""
    _in_background(_accept, listener, address, before_either, before_either)


def _in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _accept(listener, address, *hooks):
    while True:
        near = listener.accept()[0]
        with suppress(OSError):
            far = socket.create_connection(address)
            _in_background(_converse, near, far, *hooks)


def _converse(near, far, before_sending, before_receiving):
    with near, far:
        _in_background(_carry, far, near, before_receiving)
        _carry(near, far, before_sending)


def _carry(source, sink, before_sending):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            before_sending(source, data)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
