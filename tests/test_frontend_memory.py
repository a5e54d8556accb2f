"""One client takes all the memory that it can get from a front-end, and everybody else is still served."""

import json
import signal
import struct
from contextlib import suppress
from http.client import HTTPResponse
from urllib.parse import urlsplit

import pytest
from botocore.awsrequest import AWSRequest
from h2.settings import SettingCodes
from harness import INVOKE, SAMPLE, Http2, browse, dial, eventually, open_url, returning, zip_of

pytestmark = pytest.mark.xdist_group("frontend_memory")

ELSEWHERE, PROXY = "127.0.0.77", "127.0.0.78"
KB, MB = 1 << 10, 1 << 20
MEMORY = 4 * MB
OF_SIZE = zip_of({"index.py": "def handler(event, context): return 'x' * event.get('size', 1)"})


@pytest.fixture(scope="module")
def cluster(module_cluster):
    settings = ["--set=frontend_threads=1", f"--set=frontend_thread_memory_mb={MEMORY // MB}"]
    settings.append(f'--set=frontend_trusted_proxies=["{PROXY}/32"]')
    return module_cluster("--workers", 1, "--frontends", 1, *settings)


@pytest.fixture
def neighbour(cluster):
    neighbour = cluster.new_tenant()
    neighbour.deploy()
    return neighbour


@pytest.fixture
def connect(cluster):
    """Opens a stranger's connection, which lasts as long as the test."""
    opened = []

    def connect(source=ELSEWHERE):
        opened.append(dial(cluster.endpoints[0], source))
        return opened[-1]

    yield connect
    for connection in opened:
        connection.close()


def is_served(tenant, size=10):
    """On several new connections, since a flood may take a moment to be read."""
    call = {"echo": "x" * size}
    return all(tenant.http("POST", INVOKE, call, {"Connection": "close"}).status == 200 for _ in range(5))


def never_reading(connection):
    client = Http2(connection)
    client.h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 0})
    client.sync()
    return client


def head_of(client, exchange):
    while not exchange.status:
        client.pump()
    return exchange


def public_url(tenant):
    return open_url(tenant.client, **SAMPLE)


def send_streams(client, count, more_headers=b"", end=True):
    """Unsigned requests for `GET /x`, encoded here because h2 would take too long."""
    remembered = b"\x40\x01a\x00"
    for number in range(count):
        block = b"\x82\x86\x04\x02/x\x01\x01h" + (b"" if number else remembered) + more_headers
        header = struct.pack(">IBBI", len(block), 1, 4 | end, 2 * number + 1)[1:]
        client.socket.sendall(header + block)


def test_refusals_that_a_stranger_leaves_unread_shut_nobody_out(cluster, connect, neighbour):
    def shed():
        return cluster.metric("frontend", "lanternfish_frontend_shed_total")

    before = shed()
    send_streams(never_reading(connect()), 2000)
    eventually(lambda: shed() > before)

    assert is_served(neighbour, size=MB)


def test_small_unfinished_uploads_shut_nobody_out_even_behind_their_address(connect, neighbour):
    signed = "".join(f"{name}: {value}\r\n" for name, value in neighbour.sign("POST", INVOKE).headers.items())
    upload = f"POST {INVOKE} HTTP/1.1\r\n{signed}Content-Length: {64 * KB}\r\n\r\n".encode()

    for _ in range(2 * MEMORY // (64 * KB)):
        connect("127.0.0.1").sendall(upload + bytes(64 * KB - 1))

    assert is_served(neighbour)


def test_stalled_uploads_from_many_addresses_give_way(connect, neighbour):
    for host in range(12):
        client = Http2(connect(f"127.0.0.{100 + host}"))
        for _ in range(max(1, 512 >> host)):
            client.start(neighbour.sign("POST", INVOKE), end=False)
        client.sync()

    # Within the 20 s that a stranger's connection lasts.
    eventually(lambda: is_served(neighbour, size=100 * KB), within=15)


def test_a_result_that_fills_the_memory_unread_shuts_nobody_out(connect, tenant, neighbour):
    tenant.deploy(code=OF_SIZE)
    client = never_reading(connect())

    result = client.start(tenant.sign("POST", INVOKE, json.dumps({"size": MEMORY - 5 * KB}).encode()))

    assert "x-amz-function-error" not in head_of(client, result).headers
    assert is_served(neighbour, size=MB)


def test_a_change_is_answered_although_unread_results_have_filled_its_tenants_share(cluster, connect, tenant):
    tenant.deploy(code=OF_SIZE, Environment={"Variables": {"CERTIFICATE": "x" * 4000}})
    tenant.invoke()
    changer, hoarder = Http2(connect()), never_reading(connect())
    invoke = tenant.sign("POST", INVOKE, json.dumps({"size": MEMORY - 9 * KB}).encode())

    for node in cluster.nodes("control"):
        cluster.signal(node, signal.SIGSTOP)
    try:
        change = changer.start(tenant.sign("PUT", "/2015-03-31/functions/sample/configuration", b"{}"))
        changer.sync()
        head_of(hoarder, hoarder.start(invoke))
    finally:
        for node in cluster.nodes("control"):
            cluster.signal(node, signal.SIGCONT)

    assert changer.finish(change).status == 200 or b"nothing was changed" in change.body


def test_a_caller_of_a_public_url_cannot_spend_its_owners_share(connect, neighbour):
    request = AWSRequest("POST", public_url(neighbour))
    stranger = Http2(connect())
    assert stranger.finish(stranger.start(request)).status == 200

    stranger.start(request, bytes(MEMORY // 2 - 5 * KB), end=False)
    stranger.sync()

    assert is_served(neighbour)


def test_pages_that_a_stranger_leaves_unread_cost_their_owner_nothing(connect, tenant):
    tenant.deploy(code=returning("x" * 500 * KB))
    url, stranger = public_url(tenant), never_reading(connect())

    statuses = [head_of(stranger, stranger.start(AWSRequest("GET", url))).status for _ in range(10)]

    assert set(statuses) != {200}
    assert browse("GET", url).status == 200
    assert tenant.invoke().result


def test_a_stream_that_is_still_being_written_is_no_unread_page(connect, tenant):
    handler = "awslambda.streamifyResponse(async (_, stream) => { stream.write('x'); setTimeout(() => stream.end(), 5000); })"
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": f"exports.handler = {handler}"}), Timeout=60)
    url = open_url(tenant.client, **SAMPLE, InvokeMode="RESPONSE_STREAM")

    def begin(host):
        connection = connect(f"127.0.0.{100 + host}")
        connection.sendall(f"GET / HTTP/1.1\r\nHost: {urlsplit(url).netloc}\r\n\r\n".encode())
        return HTTPResponse(connection)

    def finish(response):
        return response.read() if response.status == 200 else None

    # One address takes a third of the memory, and then others leave little free.
    responses = []
    for hosts in [0] * 10, range(1, 19):
        responses += map(begin, hosts)
        for response in responses:
            response.begin()

    assert set(map(finish, responses)) - {None} == {b"x"}


@pytest.mark.parametrize("mode", ["BUFFERED", "RESPONSE_STREAM"])
def test_pages_that_many_addresses_leave_unread_give_way(connect, tenant, mode):
    handler = "awslambda.streamifyResponse(async (_, stream) => { stream.write('x'); setTimeout(() => stream.end(), 20); })"
    if mode == "BUFFERED":
        tenant.deploy(code=returning("x" * 100 * KB))
    else:
        tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": f"exports.handler = {handler}"}))
    url = open_url(tenant.client, **SAMPLE, InvokeMode=mode)

    for host in range(12):
        with suppress(ConnectionError):
            for _ in range(40):
                stranger = never_reading(connect(f"127.0.0.{100 + host}"))
                if head_of(stranger, stranger.start(AWSRequest("GET", url))).status != 200:
                    stranger.socket.close()
                    break

    # Within the 20 s that a stranger's connection lasts.
    eventually(lambda: browse("GET", url).status == 200, within=10)


def test_pages_that_are_left_unread_through_a_proxys_http2_give_way(own_cluster):
    settings = [
        "frontend_threads=1",
        "frontend_thread_memory_mb=4",
        f'frontend_trusted_proxies=["{PROXY}/32"]',
    ]
    cluster = own_cluster("--workers", 1, "--frontends", 1, *(f"--set={it}" for it in settings))
    tenant = cluster.new_tenant()
    tenant.deploy(code=returning("x" * 100 * KB))
    url = public_url(tenant)

    with dial(cluster.endpoints[0], PROXY) as connection:
        proxy = never_reading(connection)
        for host in range(12):
            for _ in range(max(2, 32 >> host)):
                head_of(proxy, proxy.start(AWSRequest("GET", url, {"X-Forwarded-For": f"192.0.2.{host}"})))

        eventually(lambda: browse("GET", url).status == 200, within=3)


@pytest.mark.parametrize("mode", ["BUFFERED", "RESPONSE_STREAM"])
def test_a_proxys_hoarders_lose_their_own_streams_and_no_others(connect, tenant, mode):
    """With a window of one byte, the server is handed each page's end at once."""
    handler = "awslambda.streamifyResponse(async (_, stream) => { stream.write('x'.repeat(60_000)); stream.end(); })"
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": f"exports.handler = {handler}"}))
    url = open_url(tenant.client, **SAMPLE, InvokeMode=mode)
    proxy = never_reading(connect(PROXY))
    proxy.takes_bodies = False
    proxy.h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 1})

    def get(host):
        return head_of(proxy, proxy.start(AWSRequest("GET", url, {"X-Forwarded-For": f"192.0.2.{host}"})))

    modest = get(100)
    hoarded = [get(host) for host in range(12) for _ in range(max(2, 32 >> host))]
    eventually(lambda: proxy.sync() or any(it.ended and it.status == 200 for it in hoarded))

    assert not modest.ended
    [stream] = (number for number, exchange in proxy.streams.items() if exchange is modest)
    proxy.h2.increment_flow_control_window(MB)
    proxy.h2.increment_flow_control_window(MB, stream)
    assert proxy.finish(modest).body == b"x" * 60_000


def test_stalled_uploads_through_a_proxy_leave_room_for_its_other_clients(connect, neighbour):
    def invoke(client, **headers):
        body = json.dumps({"padding": "x" * 200 * KB}).encode()
        return client.finish(client.start(neighbour.sign("POST", INVOKE, body, headers))).status

    signed_before, stranger = Http2(connect(PROXY)), Http2(connect(PROXY))
    assert invoke(signed_before) == 200

    for _ in range(MEMORY // (16 * KB)):
        stranger.start(neighbour.sign("POST", INVOKE), bytes(12 * KB), end=False)
    stranger.sync()

    assert invoke(signed_before) == invoke(Http2(connect(PROXY)), **{"X-Forwarded-For": "192.0.2.1"}) == 200


@pytest.mark.parametrize("attack", ["announced_uploads", "long_preludes"])
def test_a_few_bytes_do_not_keep_megabytes_in_memory(own_cluster, attack):
    cluster = own_cluster(
        "--workers", 1, "--frontends", 1, "--set=frontend_threads=1", "--set=frontend_thread_memory_mb=16"
    )
    tenant, [frontend] = cluster.new_tenant(), cluster.nodes("frontend")
    result = """b'{"statusCode":200' + b' ' * 6_000_000 + b'}' + bytes(8) + b'x'"""
    tenant.deploy(code=zip_of({"index.py": f"def handler(event, context): return {result}"}))
    url = public_url(tenant)
    assert browse("GET", url).data == b"x"
    before = cluster.peak_memory_mb(frontend)

    with dial(cluster.endpoints[0]) as connection:
        client = never_reading(connection)
        for _ in range(80):
            if attack == "long_preludes":
                head_of(client, client.start(AWSRequest("GET", url)))
            else:
                client.start(
                    AWSRequest("POST", url, {"Content-Length": "6000000"}), bytes(65 * KB), end=False
                )
        client.sync()

    assert cluster.peak_memory_mb(frontend) - before < 100


def test_a_requests_headers_count_as_they_are_held(own_cluster):
    settings = ["--set=frontend_threads=1", f"--set=frontend_thread_memory_mb={MEMORY // MB}"]
    cluster = own_cluster("--workers", 1, "--frontends", 1, *settings)
    [frontend], client = cluster.nodes("frontend"), Http2(dial(cluster.endpoints[0]))
    before = cluster.peak_memory_mb(frontend)

    # Each byte stands for a header in HPACK's table, and takes a hundred once it is parsed.
    send_streams(client, 2000, more_headers=b"\xbe" * 900, end=False)
    client.socket.sendall(b"\0\0\x08\x06\0\0\0\0\0in step?")
    heard = b""
    while b"in step?" not in heard and (more := client.socket.recv(MB)):
        heard += more

    assert cluster.peak_memory_mb(frontend) - before < 40


def test_a_response_whose_headers_would_expand_is_refused(tenant):
    tenant.deploy(code=returning({"statusCode": 200, "headers": {"a" * 6000: [""] * 50}}))
    assert browse("GET", public_url(tenant)).status == 502


def test_a_download_takes_no_body(connect, neighbour):
    download = AWSRequest("GET", neighbour.client.get_function(**SAMPLE)["Code"]["Location"])
    client = Http2(connect())

    assert client.finish(client.start(download)).status == 200
    assert client.finish(client.start(download, bytes(100 * KB))).status == 413
