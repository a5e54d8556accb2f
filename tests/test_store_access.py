"""Who may talk to etcd and NATS, tried with the credentials that `up` hands out."""

import json
import socket
import ssl

import pytest

HTTP2_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


@pytest.mark.parametrize(
    ("port", "caller", "admitted"),
    [
        ("address", "control-0", True),
        ("address", "worker-0", False),
        ("address", "nats-0", False),
        ("address", None, False),
        ("peer_address", "etcd-1", True),
        ("peer_address", "control-0", False),
        ("peer_address", "worker-0", False),
        ("peer_address", None, False),
    ],
)
def test_etcd_admits_only_the_roles_that_need_it(cluster, port, caller, admitted):
    greeting = HTTP2_GREETING if port == "address" else b"GET /version HTTP/1.0\r\n\r\n"
    context = tls_as(cluster, caller)
    context.set_alpn_protocols(["h2" if port == "address" else "http/1.1"])
    with context.wrap_socket(dial(cluster, "etcd-0", port), server_hostname="127.0.0.1") as link:
        assert bool(exchange(link, greeting)) == admitted


def test_no_store_answers_in_the_clear(cluster):
    assert b"200" not in exchange(dial(cluster, "etcd-0", "peer_address"), b"GET /members HTTP/1.0\r\n\r\n")
    assert exchange(dial(cluster, "etcd-0"), HTTP2_GREETING)[3:4] != b"\x04"
    nats = dial(cluster, "nats-0")
    assert json.loads(nats.recv(4096).removeprefix(b"INFO"))["tls_required"]
    assert b"PONG" not in exchange(nats, b"CONNECT {}\r\nPING\r\n")


@pytest.mark.parametrize("caller", [None, "placement-0", "etcd-0"])
def test_nats_turns_away_those_with_no_business_there(cluster, caller):
    assert b"PONG" not in tell_nats(cluster, caller, "")


@pytest.mark.parametrize(
    "command",
    [
        "PUB code.000000000001.00.0 0\r\n",
        "PUB $JS.API.STREAM.DELETE.CODE 0\r\n",
        "PUB $JS.API.STREAM.PURGE.LOGS 0\r\n",
        "PUB $JS.API.STREAM.LIST 0\r\n",
        "PUB $JS.API.DIRECT.GET.LOGS 0\r\n",
        "PUB $JS.API.DIRECT.GET.CODE 0\r\n",
        "SUB > 1",
        "SUB code.> 1",
        "SUB inbox.control.> 1",
    ],
)
def test_a_worker_can_neither_change_nor_browse_what_nats_holds(cluster, command):
    assert b"PONG" in tell_nats(cluster, "worker-0", "")
    assert b"Permissions Violation" in tell_nats(cluster, "worker-0", command + "\r\n")


def tell_nats(cluster, caller, commands):
    plain = dial(cluster, "nats-0")
    plain.recv(4096)
    with tls_as(cluster, caller).wrap_socket(plain, server_hostname="127.0.0.1") as link:
        return exchange(link, f'CONNECT {{"verbose": false}}\r\n{commands}PING\r\n'.encode())


def dial(cluster, name, port="address"):
    nodes = json.loads((cluster.dir / "topology.json").read_text())["nodes"]
    host, number = next(node for node in nodes if node["name"] == name)[port].split(":")
    return socket.create_connection((host, int(number)), timeout=30)


def tls_as(cluster, caller):
    context = ssl.create_default_context(cafile=cluster.dir / "secrets/ca.pem")
    if caller:
        folder = cluster.dir / "credentials" / caller
        context.load_cert_chain(folder / "node.pem", folder / "node.key")
    return context


def exchange(link, request):
    """The first of the answer, or nothing if the other end hangs up. TLS 1.3 refuses a client only now."""
    try:
        link.sendall(request)
        return link.recv(4096)
    except (ssl.SSLError, ConnectionError):
        return b""
