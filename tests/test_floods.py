"""Clients that are slow, greedy or both. Each attack is shown to hit its bound, and a neighbour is served."""

import contextlib
import http.client
import json
import select
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import INVOKE, SAMPLE, Http2, dial, eventually, open_url, returning

ELSEWHERE = "127.0.0.77"
MB = 1 << 20
CONNECTIONS, MEMORY_MB = 100, 32
OVER_BUDGET = b"Too many of your bytes are in flight"


@pytest.fixture
def small(own_cluster):
    """A front-end with bounds that a test can reach."""
    settings = ["threads=1", f"thread_connections={CONNECTIONS}", f"thread_memory_mb={MEMORY_MB}"]
    return own_cluster("--workers", 1, "--frontends", 1, *(f"--set=frontend_{each}" for each in settings))


def neighbour_in(cluster):
    neighbour = cluster.new_tenant()
    neighbour.deploy(MemorySize=512)
    return neighbour


def is_served(tenant, size=10):
    return tenant.http("POST", INVOKE, {"echo": "x" * size}).json().get("echo") == "x" * size


def is_closed(connection):
    try:
        while select.select([connection], [], [], 0)[0]:
            if not connection.recv(MB):
                return True
    except ConnectionError:
        return True
    return False


def test_huge_headers_are_refused(cluster, tenant):
    with dial(cluster.endpoints[0]) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"GET / HTTP/1.1\r\nX-Pad: " + b"x" * 200_000)
        assert connection.recv(100).startswith(b"HTTP/1.1 431")

    client = Http2(dial(cluster.endpoints[0]))
    padded = tenant.sign("GET", "/2015-03-31/functions", headers={"X-Pad": "x" * 40_000})
    assert client.finish(client.start(padded)).status == 431


def test_a_client_that_is_still_sending_them_is_not_reset(cluster):
    with dial(cluster.endpoints[0]) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
        connection.sendall(b"GET / HTTP/1.1\r\nX-Pad: " + b"x" * 2 * MB)
        assert connection.recv(100).startswith(b"HTTP/1.1 431")


def test_huge_headers_are_refused_on_a_connection_whose_buffer_has_grown(cluster, tenant):
    tenant.deploy(code=returning(1))
    connection = http.client.HTTPSConnection(
        cluster.endpoints[0].removeprefix("http://"), context=ssl._create_unverified_context()
    )

    def status(body, **headers):
        connection.request("POST", INVOKE, body, {**tenant.sign("POST", INVOKE, body).headers, **headers})
        (response := connection.getresponse()).read()
        return response.status

    with contextlib.closing(connection):
        assert {status(b"{}".ljust(size)) for size in [70 << 10] * 3 + [100] * 5} == {200}
        assert status(b"{}", Pad="x" * (60 << 10)) == 200
        assert status(b"{}", Pad="x" * (69 << 10)) == 431


def test_slow_clients_are_cut_off_but_a_slow_function_is_not(cluster, tenant):
    tenant.deploy(Timeout=60)
    signed = "".join(f"{name}: {value}\r\n" for name, value in tenant.sign("POST", INVOKE).headers.items())
    openings = [
        b"\x16\x03\x01\x10\x00",
        b"POST / HTTP/1.1\r\nX-Slow: ",
        f"POST {INVOKE} HTTP/1.1\r\n{signed}Content-Length: 100000\r\n\r\n".encode(),
    ]
    tricklers = [dial(cluster.endpoints[0]) for _ in openings]
    for trickler, opening in zip(tricklers, openings, strict=True):
        trickler.sendall(opening)
    mutes = [dial(cluster.endpoints[0]), Http2(dial(cluster.endpoints[0])).socket]

    def all_are_cut_off():
        for trickler in tricklers:
            with contextlib.suppress(ConnectionError):
                trickler.sendall(b"x")
        return all(map(is_closed, tricklers + mutes))

    assert not any(map(is_closed, tricklers + mutes))
    with ThreadPoolExecutor() as pool:
        slow_run = pool.submit(tenant.invoke, event={"sleep_ms": 27_000})
        eventually(all_are_cut_off, within=45)
        assert slow_run.result().result


def test_a_flood_of_connections_pushes_out_only_its_own(small):
    neighbour = neighbour_in(small)
    waiting = Http2(dial(small.endpoints[0]))

    flood = [dial(small.endpoints[0], ELSEWHERE) for _ in range(5 * CONNECTIONS)]

    eventually(lambda: sum(not is_closed(connection) for connection in flood) < CONNECTIONS, within=15)
    assert waiting.finish(waiting.start(neighbour.sign("POST", INVOKE))).status == 200
    assert is_served(neighbour)


def test_one_tenants_slow_invokes_cannot_occupy_every_connection(small):
    greedy, neighbour = small.new_tenant(concurrency=2 * CONNECTIONS), neighbour_in(small)
    greedy.deploy(Timeout=120)
    request, clients = greedy.sign("POST", INVOKE, b'{"sleep_ms": 100000}'), []

    with contextlib.suppress(ConnectionError):
        for _ in range(CONNECTIONS + 10):
            clients.append(Http2(dial(small.endpoints[0], ELSEWHERE)))
            invoke = clients[-1].start(request)
            clients[-1].sync()

    with ThreadPoolExecutor() as pool:
        assert all(pool.map(is_served, [neighbour] * 4))
    assert (clients[-1].finish(invoke).status, b"connections" in invoke.body) == (503, True)


def test_requests_that_arrive_during_a_pause_are_served_after_it(small):
    [frontend], request = small.nodes("frontend"), b"GET /console/region HTTP/1.1\r\nHost: x\r\n\r\n"
    new, used = dial(small.endpoints[0]), dial(small.endpoints[0])
    used.sendall(request)
    assert used.recv(MB).endswith(b"local-1")

    small.signal(frontend, signal.SIGSTOP)
    eventually(lambda: Path(f"/proc/{frontend['pid']}/stat").read_text().split()[2] == "T")
    time.sleep(21)  # Both connections' idle timeouts pass.
    for connection in new, used:
        connection.sendall(request)
    small.signal(frontend, signal.SIGCONT)

    assert [connection.recv(12) for connection in (new, used)] == [b"HTTP/1.1 200"] * 2


def client_hello():
    client, sent = ssl.create_default_context(), ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        client.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost").do_handshake()
    return sent.read()


def test_a_flood_of_handshakes_waits_behind_itself(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1, "--set=frontend_threads=1")
    [frontend], [endpoint], hello = cluster.nodes("frontend"), cluster.endpoints, client_hello()
    flood = [(dial(endpoint, ELSEWHERE), hello) for _ in range(600)]
    neighbours = [(dial(endpoint), hello), (dial(endpoint), b"GET /nowhere HTTP/1.1\r\nHost: x\r\n\r\n")]
    Http2(dial(endpoint)).socket.close()  # So all before it have been accepted.

    # The kernel lists sockets in the order in which they were answered, however late we come to look.
    with select.epoll() as answers:
        cluster.signal(frontend, signal.SIGSTOP)
        for connection, opening in flood + neighbours:
            answers.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
            connection.sendall(opening)
        cluster.signal(frontend, signal.SIGCONT)
        order = []
        while len(order) < len(flood + neighbours):
            order += [fd for fd, _ in answers.poll(60)] or pytest.fail("some were never answered")

    assert all(order.index(connection.fileno()) < len(flood) / 2 for connection, _ in neighbours)
    assert {connection.recv(1) for connection, _ in flood} == {b"\x16"}, "a crowd is served, not refused"


def test_unfinished_uploads_under_a_stolen_key_id_cost_its_owner_nothing(small):
    victim = neighbour_in(small)
    thief = Http2(dial(small.endpoints[0], ELSEWHERE))

    uploads = [thief.start(victim.sign("POST", INVOKE), b"x" * MB, end=False) for _ in range(MEMORY_MB)]
    thief.sync()

    assert is_served(victim, size=2 * MB)
    for stream, upload in zip(list(thief.streams), uploads, strict=True):
        if not upload.ended:
            thief.h2.end_stream(stream)
    statuses = [thief.finish(upload).status for upload in uploads]
    assert set(statuses) == {403, 503} and statuses.count(403) <= MEMORY_MB / 2


def test_a_flood_of_streams_is_bounded(small):
    neighbour = neighbour_in(small)
    flooder, request = Http2(dial(small.endpoints[0], ELSEWHERE)), neighbour.sign("POST", INVOKE)
    most = flooder.h2.remote_settings.max_concurrent_streams
    assert most <= 8192

    streams = [flooder.start(request, end=False) for _ in range(5000)]

    refusal = flooder.finish(streams[-1])
    assert (refusal.status, OVER_BUDGET in refusal.body) == (503, True)
    assert is_served(neighbour, size=2 * MB)


def test_a_flood_of_refused_requests_is_read_slowly(small):
    neighbour = neighbour_in(small)
    flooder, count = Http2(dial(small.endpoints[0], ELSEWHERE)), 8000
    flooder.h2.increment_flow_control_window(100 * MB)
    for stream in range(1, 2 * count, 2):
        head = [(":method", "GET"), (":scheme", "http"), (":authority", "flood"), (":path", "/nowhere")]
        flooder.h2.send_headers(stream, head, end_stream=True)
    began, heard = time.monotonic(), b""

    with ThreadPoolExecutor() as pool:
        pool.submit(flooder.socket.sendall, flooder.h2.data_to_send())
        served = pool.submit(is_served, neighbour)
        while heard.count(b'"Type"') < 0.99 * count:
            heard += flooder.socket.recv(MB) or pytest.fail("the server hung up")

    assert served.result()
    assert OVER_BUDGET not in heard, "so few were read at a time that they never filled their share"
    assert time.monotonic() - began > 0.5, "a thread gives 10,000 refusals a second, after a first few"


def test_a_handlers_own_4xx_does_not_get_its_connection_read_slowly(small):
    tenant = small.new_tenant()
    tenant.deploy(code=returning({"statusCode": 404}))
    host = open_url(tenant.client, **SAMPLE).split("/")[2]
    proxy = http.client.HTTPConnection(small.endpoints[0].removeprefix("http://"))

    def status(body):
        proxy.request("POST", "/", body, {"Host": host})
        with proxy.getresponse() as response:
            return response.status

    assert {status(b"") for _ in range(100)} == {404}
    with refused_requests(small, connections=50):
        began = time.monotonic()
        assert status(b"x" * MB) == 404
        # Among the flooders it would get only 4 KiB in each turn, until their flood ends.
        assert time.monotonic() - began < 15


@contextlib.contextmanager
def refused_requests(cluster, connections):
    """Keeps the front-end's rate limit on refusals used up, for at most 30 s."""
    flood, ends = [dial(cluster.endpoints[0], ELSEWHERE) for _ in range(connections)], time.monotonic() + 30

    def keep_sending(connection):
        while time.monotonic() < ends:
            connection.sendall(b"GET /x HTTP/1.1\r\n\r\n" * 200)
            heard = b""
            while heard.count(b'"Type"') < 200:
                heard += connection.recv(MB) or pytest.fail("the server hung up")

    before = cluster.metric("frontend", "lanternfish_frontend_errors_total")
    with ThreadPoolExecutor(connections) as pool:
        pool.map(keep_sending, flood)
        eventually(lambda: cluster.metric("frontend", "lanternfish_frontend_errors_total") > before + 15_000)
        try:
            yield
        finally:
            ends = 0


def test_one_tenants_large_payloads_leave_room_for_anothers(small):
    greedy, neighbour = neighbour_in(small), neighbour_in(small)
    client = Http2(dial(small.endpoints[0], ELSEWHERE))
    payload = json.dumps({"sleep_ms": 20_000, "ballast": "x" * 2 * MB}).encode()

    invokes = [client.start(greedy.sign("POST", INVOKE, payload)) for _ in range(12)]

    refusal = client.finish(invokes[-1])
    assert (refusal.status, OVER_BUDGET in refusal.body) == (503, True)
    assert is_served(neighbour, size=2 * MB)


def test_results_that_nobody_reads_are_bounded(small):
    hoarder, neighbour = neighbour_in(small), neighbour_in(small)
    client = Http2(dial(small.endpoints[0]))
    client.takes_bodies = False
    request = hoarder.sign("POST", INVOKE, json.dumps({"sleep_ms": 500, "pad": 4 * MB}).encode())

    invokes = [client.start(request) for _ in range(12)]
    while not all(invoke.status for invoke in invokes):
        client.pump()

    kept = [invoke for invoke in invokes if "x-amz-function-error" not in invoke.headers]
    assert {invoke.status for invoke in invokes} == {200}, "they ran, so nothing may invite a retry"
    assert 0 < len(kept) <= MEMORY_MB / 4
    assert is_served(neighbour)


def test_a_flood_of_management_calls_waits_behind_itself(small):
    flooder, neighbour = neighbour_in(small), neighbour_in(small)
    client = Http2(dial(small.endpoints[0]))
    path = "/2015-03-31/functions/sample/configuration"
    changes = [flooder.sign("PUT", path, json.dumps({"Description": str(n)}).encode()) for n in range(1000)]

    flood = [client.start(change) for change in changes]
    theirs = client.finish(client.start(neighbour.sign("PUT", path, b'{"Description": "mine"}')))

    assert theirs.status == 200
    assert sum(call.ended for call in flood) < len(flood) / 2
