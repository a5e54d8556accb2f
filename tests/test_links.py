"""What a stranger, or whoever has broken into a worker, can do with the cluster's internal ports."""

import http.client
import socket
import ssl
import time
from contextlib import suppress

import pytest
from harness import Caller, eventually, run
from harness.links import PROTOCOL, Nats, dial, secured

KEYS = "/lanternfish/v1/keys"
HTTP2_GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"


def is_answered(connection, credentials, protocol=None, saying=b""):
    try:
        with secured(connection, credentials, protocol) as link:
            link.sendall(saying)
            return bool(link.recv(1))
    except (ssl.SSLError, ConnectionError):
        return False


@pytest.fixture
def callers(cluster, tmp_path):
    """Credentials by who holds them. The forger signs its own, with a front-end's names."""
    names = "DNS:frontend.role.lanternfish.internal,DNS:frontend-0.node.lanternfish.internal"
    forge = "openssl req -x509 -nodes -newkey ed25519 -keyout node.key -out node.pem -subj /CN=frontend"
    run(*forge.split(), "-addext", f"subjectAltName={names}", cwd=tmp_path)
    roles = ["frontend", "placement", "control", "worker"]
    return {"nobody": None, "forger": tmp_path} | {role: cluster.credentials(role) for role in roles}


@pytest.mark.parametrize(
    ("role", "expected"),
    [
        ("control", {"frontend", "control", "worker"}),
        ("placement", {"frontend", "control", "worker", "placement"}),
        ("worker", {"frontend", "worker"}),
    ],
)
def test_a_node_admits_only_the_roles_that_have_business_with_it(cluster, callers, role, expected):
    admitted = {who for who in callers if is_answered(dial(cluster, role), callers[who], PROTOCOL)}
    assert admitted == expected


def test_only_a_front_end_may_tell_a_worker_where_to_send_its_functions_calls(cluster):
    with dial(cluster, "frontend") as frontend:
        host, port = frontend.getpeername()
    introduce = (
        b"\4\0" + socket.inet_aton(host) + bytes([port & 127 | 128, port >> 7 & 127 | 128, port >> 14])
    )
    ping = ready = b"\0"

    def is_pinged_after(role, *messages):
        with suppress(ssl.SSLError, ConnectionError):
            with secured(dial(cluster, "worker"), cluster.credentials(role), PROTOCOL) as link:
                link.recv(1)
                link.sendall(b"".join((len(it) << 2).to_bytes(4, "little") + it for it in (*messages, ping)))
                stream = link.makefile("rb")
                while header := stream.read(4):
                    if stream.read(int.from_bytes(header, "little") >> 2) == ready:
                        return True
        return False

    eventually(lambda: is_pinged_after("frontend", introduce) and is_pinged_after("dispatcher"))
    assert not is_pinged_after("dispatcher", introduce)


def test_a_node_that_speaks_another_version_is_turned_away(cluster):
    for protocol in [*(f"lanternfish/{version}" for version in range(5)), None]:
        assert not is_answered(dial(cluster, "control"), cluster.credentials("frontend"), protocol)


def test_a_worker_gets_neither_into_etcd_nor_the_key_to_its_values(cluster, callers):
    admitted = {
        who for who in callers if is_answered(dial(cluster, "etcd"), callers[who], "h2", HTTP2_GREETING)
    }
    assert admitted == {"frontend", "placement", "control"}

    def is_a_peer(credentials):
        request = b"GET /members HTTP/1.1\r\nHost: etcd\r\n\r\n"
        return is_answered(dial(cluster, "etcd", "peer_address"), credentials, saying=request)

    assert is_a_peer(cluster.credentials("etcd")) and not any(map(is_a_peer, callers.values()))
    assert {file.name for file in callers["worker"].iterdir()} == {"ca.pem", "node.pem", "node.key"}


def nats_says(cluster, credentials, command, index=0):
    connection = dial(cluster, "nats", index=index)
    assert connection.recv(1 << 16).startswith(b"INFO")
    try:
        with secured(connection, credentials) as link:
            link.sendall(b'CONNECT {"verbose": false}\r\n' + command + b"PING\r\n")
            return next(line for line in link.makefile() if line.startswith(("PONG", "-ERR")))
    except (ssl.SSLError, ConnectionError):
        return "refused"


def test_a_worker_can_neither_change_nor_overhear_what_nats_holds(cluster, callers):
    assert nats_says(cluster, callers["worker"], b"").startswith("PONG")
    for subject in [b"code.1.2", b"$JS.API.STREAM.DELETE.CODE", b"$JS.API.DIRECT.GET.LOGS"]:
        assert "Permissions Violation" in nats_says(cluster, callers["worker"], b"PUB %s 0\r\n\r\n" % subject)
    for subject in [b">", b"log.>", b"inbox.control.>"]:
        assert "Permissions Violation" in nats_says(cluster, callers["worker"], b"SUB %s 1\r\n" % subject)
    for stranger in ["nobody", "forger"]:
        assert nats_says(cluster, callers[stranger], b"") == "refused"


def test_a_front_end_cannot_have_nats_write_beyond_its_subjects(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.kill_all("dispatcher")
    thief, control = (Nats(cluster, cluster.credentials(role)) for role in ("frontend", "control"))

    for _ in range(100):
        thief.heard(b"PUB $JS.API.STREAM.CREATE.RELAY event.0.forged 2\r\n{}\r\n")
        time.sleep(0.2)
        assert b"forged" not in control.request("$JS.API.STREAM.INFO.EVENTS_0", b'{"subjects_filter": ">"}')


@pytest.mark.parametrize("role", ["frontend", "dispatcher"])
def test_neither_a_stream_nor_a_reply_takes_a_role_beyond_its_subjects(own_cluster, role):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    thief, control = (Nats(cluster, cluster.credentials(it)) for it in (role, "control"))
    eventually(lambda: b'"state"' in control.request("$JS.API.STREAM.INFO.EVENTS_0"))
    assert b'"state"' in control.request("$JS.API.STREAM.CREATE.OTHER", b'{"name": "OTHER"}')

    for call, body in [
        (b"$JS.API.STREAM.CREATE.RELAY", b'{"name": "RELAY"}'),
        (b"$JS.API.STREAM.UPDATE.EVENTS_1", b'{"name": "EVENTS_1", "subjects": ["RELAY.>"]}'),
        (b"$JS.API.CONSUMER.CREATE.EVENTS_0", b'{"stream_name": "EVENTS_0", "config": {}}'),
        (b"$JS.API.STREAM.INFO.EVENTS_0", b"{}"),
        (b"$SYS.REQ.USER.INFO", b""),
        (b"event.0.new", b"{}"),
        (b"$JS.API.DIRECT.GET.EVENTS_0", b'{"seq": 1}'),
    ]:
        thief.heard(b"PUB %s OTHER %d\r\n%s\r\n" % (call, len(body), body))
        # This is answered after the first.
        thief.request(call.decode(), body)

    assert b'"messages":0' in control.request("$JS.API.STREAM.INFO.OTHER")
    assert b"RELAY" not in control.request("$JS.API.STREAM.LIST")
    assert b"Permissions Violation" in thief.request("$JS.API.STREAM.PURGE.OTHER")


def test_a_front_end_that_has_not_heard_of_a_revocation_lets_no_new_key_be_made(cluster, tenant):
    """The test plays that front-end, and vouches for each key as one would."""
    account = tenant.http("GET", "/lanternfish/v1/account").json()["id"]
    spare_operator = Caller(cluster, cluster.operator.http("POST", KEYS).json())

    def make_key(principal, key):
        link = secured(dial(cluster, "control"), cluster.credentials("frontend"), PROTOCOL)
        assert link.recv(1) == b"+"
        control = http.client.HTTPConnection("control")
        control.sock = link
        vouched = {"x-lanternfish-principal": principal, "x-lanternfish-key": key.access_key_id}
        control.request("POST", KEYS, headers=vouched)
        while (response := control.getresponse()).headers["x-lanternfish-still-waiting"]:
            response.read()
            control.request("POST", "/", headers={"x-lanternfish-still-waiting": "yes"})
        return response.status

    for principal, key, whose in [
        (account, tenant, f"?tenant={tenant.name}"),
        ("operator", spare_operator, ""),
    ]:
        assert make_key(principal, key) == 201
        assert cluster.operator.http("DELETE", f"{KEYS}/{key.access_key_id}{whose}").status == 204
        assert make_key(principal, key) == 403
