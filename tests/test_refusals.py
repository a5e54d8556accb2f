"""A front-end thread that must refuse one tenant on thousands of connections still serves another."""

import resource
import selectors
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from types import SimpleNamespace
from urllib.parse import urlsplit

import h2.events
import h2.exceptions
import pytest
from harness import INVOKE, Http2, dial, eventually, known_bug, symptom
from test_scarce_worker import cgroup_of

# A tenth of a core would be to scale, but a fast machine may then pass. A fortieth stands for a slow core, and always fails.
SLOW_CORE = 1000, 40_000


@pytest.fixture
def cluster(own_cluster):
    """Its `slow_down` leaves the front-end a part of a core, so that as small a part of the flood will do."""
    cgroup = cgroup_of("self", "cpu") / f"slow-{uuid.uuid4().hex}"
    cluster = own_cluster("--workers", 1, "--frontends", 1, "--set=frontend_threads=1", simulated=True)

    def slow_down(quota_us, period_us):
        (cgroup / "cpu.cfs_period_us").write_text(str(period_us))
        (cgroup / "cpu.cfs_quota_us").write_text(str(quota_us))

    cgroup.mkdir()
    try:
        cluster.slow_down = slow_down
        (cgroup / "cgroup.procs").write_text(str(cluster.nodes("frontend")[0]["pid"]))
        yield cluster
    finally:
        for pid in (cgroup / "cgroup.procs").read_text().split():
            (cgroup.parent / "cgroup.procs").write_text(pid)
        cgroup.rmdir()


@contextmanager
def flooding(tenant, endpoint, count):
    """Sends another invoke on each connection as soon as the last has been answered, and replaces those that close."""
    signed, done = tenant.sign("POST", INVOKE, b"{}"), threading.Event()
    headers = {**signed.headers, "Host": urlsplit(signed.url).netloc, "Content-Length": 2}
    request = "\r\n".join([f"POST {INVOKE} HTTP/1.1", *(f"{k}: {v}" for k, v in headers.items()), "", "{}"])

    def connect():
        (connection := dial(endpoint)).sendall(request.encode())
        selector.register(connection, selectors.EVENT_READ)

    def flood():
        while not done.is_set():
            for key, _ in selector.select(0.1):
                with suppress(OSError):
                    if key.fileobj.recv(1 << 16) and key.fileobj.send(request.encode()):
                        continue
                selector.unregister(key.fileobj).fileobj.close()
                with suppress(OSError):
                    connect()

    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with selectors.DefaultSelector() as selector, ThreadPoolExecutor() as pool:
        try:
            for _ in range(count):
                connect()
            pool.submit(flood)
            yield
        finally:
            done.set()
            pool.shutdown()
            for key in list(selector.get_map().values()):
                key.fileobj.close()


@known_bug("refusals_take_no_turns")
def test_refusing_a_tenant_on_all_the_connections_that_it_may_have_fails_no_neighbour(cluster):
    flooder, neighbour = cluster.new_tenant(1000), cluster.new_tenant()
    for tenant in flooder, neighbour:
        tenant.deploy(Timeout=1)
        eventually(lambda tenant=tenant: tenant.http("POST", INVOKE, {}).status == 200)

    cluster.slow_down(*SLOW_CORE)
    with flooding(flooder, cluster.endpoints[0], 1700):
        end = time.monotonic() + 8
        while time.monotonic() < end:
            answer = neighbour.http("POST", INVOKE, {})
            symptom(answer.status == 503 or b"OutcomeUnknown" in answer.data, answer.data)
            assert (answer.status, answer.data) == (200, b"{}")


@known_bug("shared_connection_shares_its_queue")
def test_a_flood_costs_a_tenant_on_the_same_http2_connection_no_invoke(cluster):
    flooder, neighbour = cluster.new_tenant(1000), cluster.new_tenant()
    for tenant in flooder, neighbour:
        tenant.deploy()
    connection = dial(cluster.endpoints[0])
    client, burst, flood = Http2(connection), bytearray(), flooder.sign("POST", INVOKE)
    client.socket = SimpleNamespace(sendall=burst.extend)
    for _ in range(8000):
        client.start(flood)
    last, client.socket = client.start(neighbour.sign("POST", INVOKE)), connection

    cluster.slow_down(*SLOW_CORE)
    connection.sendall(burst)

    def is_sent_away():
        try:
            return any(isinstance(event, h2.events.ConnectionTerminated) for event in client.pump())
        except ConnectionError:
            return True
        except h2.exceptions.ProtocolError as error:
            # This library rejects a frame that follows a GOAWAY.
            assert "in state ConnectionState.CLOSED" in str(error)
            return True

    while not last.ended:
        symptom(is_sent_away())
    symptom(last.status == 503)
    assert last.status == 200
