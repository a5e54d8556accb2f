"""An invoke's timeout counts from when it reached the front-end's machine, and not from when it was read."""

import http.client
import itertools
import json
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import h2.exceptions
import pytest
from harness import INVOKE, SAMPLE, Http2, dial, eventually


def test_an_invoke_whose_timeout_passes_while_its_front_end_is_paused_does_not_run(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1)
    tenant, endpoint, [frontend] = cluster.new_tenant(), cluster.endpoints[0], cluster.nodes("frontend")
    tenant.deploy(Timeout=2)
    tenant.deploy("patient", Timeout=60)
    tenant.deploy("hurried", Timeout=5)
    eventually(lambda: tenant.http("POST", INVOKE).status == 200)

    def start(path=INVOKE, padding=0):
        body = json.dumps({"padding": "x" * padding}).encode()
        connection = http.client.HTTPConnection(endpoint.removeprefix("http://"), timeout=60)
        connection.request("POST", path, body, dict(tenant.sign("POST", path, body).headers))
        return connection

    with dial(endpoint) as socket, ThreadPoolExecutor() as pool:
        http2 = Http2(socket)
        cluster.signal(frontend, signal.SIGSTOP)
        try:
            eventually(lambda: is_stopped(frontend))
            small, patient = start(), start(INVOKE.replace("sample", "patient"))
            with_little_time_left = start(INVOKE.replace("sample", "hurried"))
            too_large_for_the_socket = pool.submit(start, padding=6_000_000)
            followed_by_another = http2.start(tenant.sign("POST", INVOKE))
            time.sleep(3)
            http2.start(tenant.sign("POST", INVOKE))
        finally:
            cluster.signal(frontend, signal.SIGCONT)

        connections = [small, too_large_for_the_socket.result(), with_little_time_left, patient]
        assert [connection.getresponse().status for connection in connections] == [503, 503, 503, 200]
        assert http2.finish(followed_by_another).status == 503
        eventually(lambda: http2.finish(http2.start(tenant.sign("POST", INVOKE))).status == 200)


def is_stopped(node):
    threads = Path(f"/proc/{node['pid']}/task").iterdir()
    return all("(stopped)" in (it / "status").read_text() for it in threads if it.exists())


@contextmanager
def starved(cluster, node, pause_s):
    """Lets a stopped node run for 2 ms at a time, with such pauses between."""
    is_over = threading.Event()

    def starve():
        while not is_over.is_set():
            cluster.signal(node, signal.SIGCONT)
            time.sleep(0.002)
            cluster.signal(node, signal.SIGSTOP)
            is_over.wait(pause_s)

    thread = threading.Thread(target=starve)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
        cluster.signal(node, signal.SIGCONT)


@pytest.fixture
def one_frontend(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1, "--set=frontend_threads=1")
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=2)
    eventually(lambda: tenant.http("POST", INVOKE).status == 200)
    return cluster, tenant, cluster.nodes("frontend")[0]


def connect(cluster, uses_tls):
    connection = dial(cluster.endpoints[0])
    trust = ssl.create_default_context(cafile=cluster.dir / "secrets/ca.pem")
    return trust.wrap_socket(connection, server_hostname="localhost") if uses_tls else connection


def send_by_http1(connection, request):
    url = urlsplit(request.url)
    client = http.client.HTTPConnection(url.netloc)
    client.sock = connection
    client.request("POST", url.path, request.body, dict(request.headers))
    response = client.getresponse()
    response.read()
    return response.status


@pytest.mark.parametrize("pause_s", [0.1, 0.3], ids=["brief_pauses", "long_pauses"])
def test_no_large_invoke_runs_late_when_the_front_end_wakes_up_starved(one_frontend, pause_s):
    cluster, tenant, frontend = one_frontend
    url = tenant.client.create_function_url_config(**SAMPLE, AuthType="AWS_IAM")["FunctionUrl"]
    body = json.dumps({"padding": "x" * 400_000}).encode()

    def by_http1(path, uses_tls):
        connection, request = connect(cluster, uses_tls), tenant.sign("POST", path, body)
        return lambda: send_by_http1(connection, request)

    def by_http2(path, uses_tls):
        client, request = Http2(connect(cluster, uses_tls)), tenant.sign("POST", path, body)

        def send():
            try:
                return client.finish(client.start(request)).status
            except h2.exceptions.ProtocolError:
                # It was shed, and h2 takes nothing after a GOAWAY. The count of invokes shows whether it ran.
                return 503

        return send

    ways = list(itertools.product([by_http1, by_http2], [INVOKE, url], [False, True])) * 8
    senders = [way(path, uses_tls) for way, path, uses_tls in ways]
    invokes = cluster.metric("frontend", "lanternfish_frontend_invokes_total")
    with ThreadPoolExecutor(len(senders)) as pool:
        cluster.signal(frontend, signal.SIGSTOP)
        eventually(lambda: is_stopped(frontend))
        together = threading.Barrier(len(senders) + 1)
        answers = [pool.submit(lambda send: (together.wait(), send())[1], send) for send in senders]
        together.wait()
        time.sleep(4)
        with starved(cluster, frontend, pause_s):
            time.sleep(3)

    assert {way for way, answer in zip(ways, answers, strict=True) if answer.result() != 503} == set()
    assert cluster.metric("frontend", "lanternfish_frontend_invokes_total") == invokes
    eventually(lambda: tenant.http("POST", INVOKE, body).status == 200)


def test_pauses_during_one_upload_add_up(one_frontend):
    cluster, tenant, frontend = one_frontend
    tenant.deploy("patient", Timeout=6)
    request = tenant.sign("POST", INVOKE.replace("sample", "patient"), b"{}")
    client = Http2(connect(cluster, uses_tls=False))
    exchange = client.start(request, body=b"", end=False)

    for _ in range(5):
        client.sync()
        cluster.signal(frontend, signal.SIGSTOP)
        eventually(lambda: is_stopped(frontend))
        time.sleep(1)
        cluster.signal(frontend, signal.SIGCONT)
    client.h2.send_data(1, request.body, end_stream=True)

    assert client.finish(exchange).status == 503


def test_what_was_sent_after_a_pause_is_not_charged_for_it(one_frontend):
    cluster, tenant, frontend = one_frontend
    tenant.deploy("patient", Timeout=10)
    request = tenant.sign("POST", INVOKE.replace("sample", "patient"), b"{}")
    idle = connect(cluster, uses_tls=False)
    assert send_by_http1(idle, request) == 200

    with ThreadPoolExecutor() as pool:
        cluster.signal(frontend, signal.SIGSTOP)
        eventually(lambda: is_stopped(frontend))
        after_its_handshake = pool.submit(lambda: send_by_http1(connect(cluster, uses_tls=True), request))
        time.sleep(6)
        cluster.signal(frontend, signal.SIGCONT)

    assert [after_its_handshake.result(), send_by_http1(idle, request)] == [200, 200]


@pytest.mark.parametrize("uses_tls", [False, True])
def test_a_fresh_request_does_not_hide_the_age_of_those_before_it(one_frontend, uses_tls):
    cluster, tenant, frontend = one_frontend
    client = Http2(connect(cluster, uses_tls))

    cluster.signal(frontend, signal.SIGSTOP)
    eventually(lambda: is_stopped(frontend))
    early = client.start(tenant.sign("POST", INVOKE))
    time.sleep(3)
    client.start(tenant.sign("POST", INVOKE))
    cluster.signal(frontend, signal.SIGCONT)

    assert client.finish(early).status == 503


def test_a_large_request_that_comes_with_the_end_of_its_handshake_is_charged_for_its_wait(one_frontend):
    cluster, tenant, frontend = one_frontend
    request = tenant.sign("POST", INVOKE, json.dumps({"padding": "x" * 400_000}).encode())
    lines = request.headers.items() + [
        ("Host", urlsplit(request.url).netloc),
        ("Content-Length", len(request.body)),
    ]
    head = f"POST {INVOKE} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in lines)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    trust = ssl.create_default_context(cafile=cluster.dir / "secrets/ca.pem")
    tls = trust.wrap_bio(incoming, outgoing, server_hostname="localhost")

    with dial(cluster.endpoints[0]) as connection, ThreadPoolExecutor() as pool:

        def finish(step):
            while True:
                try:
                    return step()
                except ssl.SSLWantReadError:
                    connection.sendall(outgoing.read())
                    incoming.write(connection.recv(1 << 16) or pytest.fail("the front-end hung up"))

        finish(tls.do_handshake)
        tls.write(f"{head}\r\n".encode() + request.body)
        cluster.signal(frontend, signal.SIGSTOP)
        eventually(lambda: is_stopped(frontend))
        sent = pool.submit(connection.sendall, outgoing.read())
        time.sleep(3)
        cluster.signal(frontend, signal.SIGCONT)
        sent.result()

        assert finish(tls.read).startswith(b"HTTP/1.1 503")
