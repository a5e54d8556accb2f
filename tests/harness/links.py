"""Calling a node's internal port with another node's credentials, as an intruder would."""

import json
import socket
import ssl

# The oldest that nodes speak.
PROTOCOL = "lanternfish/11"


def dial(cluster, role, port="address", index=0):
    nodes = json.loads((cluster.dir / "topology.json").read_text())["nodes"]
    host, port = [node for node in nodes if node["role"] == role][index][port].rsplit(":", 1)
    return socket.create_connection((host, int(port)), 30)


def secured(connection, credentials, protocol=None):
    """Shows the certificate in that folder, if any, and believes any server."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if credentials:
        context.load_cert_chain(credentials / "node.pem", credentials / "node.key")
    if protocol:
        context.set_alpn_protocols([protocol])
    return context.wrap_socket(connection)


class Nats:
    """A client that, unlike a library, sends whatever it is told to."""

    def __init__(self, cluster, credentials, index=0):
        connection = dial(cluster, "nats", index=index)
        assert connection.recv(1 << 16).startswith(b"INFO")
        self.stream = secured(connection, credentials).makefile("rwb")
        self.inbox = f"inbox.{credentials.name.split('-')[0]}.{credentials.name}.test"
        options = json.dumps({"verbose": False, "pedantic": False, "headers": True})
        self.send(f"CONNECT {options}\r\nSUB {self.inbox} 0\r\n".encode())

    def send(self, command):
        self.stream.write(command)
        self.stream.flush()

    def receive(self):
        """The next message with its headers, or an error, or PONG."""
        while not (line := self.stream.readline()).startswith((b"MSG", b"HMSG", b"-ERR", b"PONG")):
            assert line, "the server hung up"
        return line + (self.stream.read(int(line.split()[-1]) + 2) if b"MSG" in line[:4] else b"")

    def request(self, subject, payload=b""):
        self.send(f"PUB {subject} {self.inbox} {len(payload)}\r\n".encode() + payload + b"\r\n")
        return self.receive()

    def heard(self, command=b""):
        """All that the server has to say, up to the end of this command."""
        self.send(command + b"PING\r\n")
        return b"".join(iter(self.receive, b"PONG\r\n"))
