"""P68: internal links admit only the listed roles, and a worker's credentials reach little."""

import contextlib
import os
import socket
import ssl
import time

import pytest

from ..node import run

PROTOCOL = "lanternfish/11"
HTTP2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
SECRET = "eleven herbs"


@pytest.fixture
def cluster(up):
    return up(workers=2)


def first_of_each_role(cluster):
    return {node["role"]: node for node in reversed(cluster.nodes())}


def credentials(cluster, node):
    return next(cluster.folder.glob(f"**/{node['name']}/node.pem")).parent


def forge_credentials(folder):
    names = "subjectAltName=DNS:frontend.role.lanternfish.internal,DNS:frontend-0.node.lanternfish.internal"
    command = "openssl req -x509 -nodes -newkey ed25519 -keyout node.key -out node.pem -subj /CN=frontend"
    run(*command.split(), "-addext", names, cwd=folder)
    return folder


@contextlib.contextmanager
def dialled(address, folder, protocol=None, greets=False):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if folder:
        context.load_cert_chain(folder / "node.pem", folder / "node.key")
    if protocol:
        context.set_alpn_protocols([protocol])
    with socket.create_connection(address.rsplit(":", 1), 5) as connection:
        if greets:
            connection.recv(1 << 16)
        with context.wrap_socket(connection) as link:
            yield link


def test_links_admit_only_the_listed_roles(cluster, tmp_path):
    nodes = first_of_each_role(cluster)
    callers = {role: credentials(cluster, node) for role, node in nodes.items()}
    callers |= {"nobody": None, "forger": forge_credentials(tmp_path)}

    def admitted(role, saying=b"", port="address", **how):
        def is_answered(folder):
            with contextlib.suppress(OSError), dialled(nodes[role][port], folder, **how) as link:
                link.sendall(saying)
                return link.recv(4) not in (b"", b"-ERR")

        return {caller for caller, folder in callers.items() if is_answered(folder)}

    assert admitted("control", protocol=PROTOCOL) == {"frontend", "control", "worker"}
    assert admitted("placement", protocol=PROTOCOL) == {
        "frontend",
        "dispatcher",
        "control",
        "placement",
        "worker",
    }
    assert admitted("worker", protocol=PROTOCOL) == {"frontend", "dispatcher", "worker"}
    # A store looks after itself.
    assert admitted("etcd", HTTP2, protocol="h2") - {"etcd"} == {
        "control",
        "placement",
        "frontend",
        "dispatcher",
    }
    assert admitted("etcd", b"GET /members HTTP/1.1\r\nHost: etcd\r\n\r\n", "peer_address") == {"etcd"}
    ping = b'CONNECT {"verbose": false}\r\nPING\r\n'
    assert admitted("nats", ping, greets=True) - {"nats"} == {"control", "frontend", "dispatcher", "worker"}
    assert sorted(os.listdir(callers["worker"])) == ["ca.pem", "node.key", "node.pem"]


def test_a_worker_reads_nothing_from_nats_and_only_sealed_code_from_the_bucket(cluster):
    shop, nodes = cluster.tenant("shop"), first_of_each_role(cluster)
    shop.create(
        "f",
        f"def handle(event, context):\n    print('{SECRET}')\n    return 1",
        "recipe.py",
        Handler="recipe.handle",
    )
    assert shop.invoke("f").result == 1
    assert shop.event("f", SECRET).status == 202
    time.sleep(1)

    def inbox(role):
        return f"inbox.{role}.{nodes[role]['name']}.x"

    def tell_nats(command, role="worker"):
        heard, greeting = b"", f'CONNECT {{"verbose": false, "headers": true}}\r\nSUB {inbox(role)} 0\r\n'
        with dialled(nodes["nats"]["address"], credentials(cluster, nodes[role]), greets=True) as link:
            link.sendall(f"{greeting}{command}\r\n".encode())
            link.settimeout(0.25)
            with contextlib.suppress(TimeoutError):
                while more := link.recv(1 << 20):
                    heard += more
        return heard

    def publish(subject, body="", role="worker"):
        return tell_nats(f"PUB {subject} {inbox(role)} {len(body)}\r\n{body}", role)

    assert b'"streams"' in publish("$JS.API.STREAM.NAMES", role="control"), "a role that may ask is answered"
    for subject in """$JS.API.DIRECT.GET.LOGS $JS.API.DIRECT.GET.LOGS.log.> $JS.API.DIRECT.GET.CODE
        $JS.API.STREAM.NAMES $JS.API.STREAM.MSG.GET.LOGS $JS.API.STREAM.PURGE.CODE $JS.API.CONSUMER.CREATE.LOGS
        $SYS.REQ.SERVER.PING log.1.f.1 code.a.0 event.0.new dispatcher.inquiry.0 dispatcher.heartbeat
        inbox.control.control-0.x inbox.worker.worker-1.x""".split():
        assert b"Permissions Violation" in publish(subject, '{"seq": 1}'), subject
    for subject in "> log.> stored.> event.> inbox.> inbox.worker.worker-1.> $SYS.>".split():
        assert b"Permissions Violation" in tell_nats(f"SUB {subject} 1"), subject

    code = b"".join(file.read_bytes() for file in cluster.folder.glob("data/bucket/code/*"))
    assert code and SECRET.encode() not in code and b"recipe" not in code

    assert SECRET in shop.log("f")
    assert shop.invoke("f").result == 1
