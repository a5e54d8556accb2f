"""Cutting one node off from some others, without a firewall."""

import json
import socket
import threading
from contextlib import suppress


class Wire:
    """Passes connections on to an address until it is cut."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.far_end, self.is_cut = (host, int(port)), False
        self.listener = socket.create_server((host, 0))
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with self.listener, suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(self.far_end)
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with sink, suppress(OSError):
            while (data := source.recv(1 << 16)) and not self.is_cut:
                sink.sendall(data)

    def cut(self):
        self.is_cut = True
        self.listener.shutdown(socket.SHUT_RDWR)


def wire(cluster, name, to, starts_cut=False):
    """Restarts a node so that it reaches those others by wires, and gives the function that cuts them."""
    file = cluster.dir / "machine.json"
    original = file.read_text()
    machine, wires = json.loads(original), []
    for node in machine["topology"]["nodes"]:
        if node["name"] in to:
            wires.append(Wire(node["address"]))
            node["address"] = wires[-1].address
            if starts_cut:
                wires[-1].cut()
    cluster.cli("node", "stop", name)
    file.write_text(json.dumps(machine))
    cluster.cli("node", "start", name)
    cluster.until_ready(name)
    file.write_text(original)
    return lambda: [wire.cut() for wire in wires]


def wire_to_etcd(cluster, name):
    return wire(cluster, name, to=[node["name"] for node in cluster.nodes("etcd")])
