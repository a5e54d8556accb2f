"""Streamed responses, through InvokeWithResponseStream and function URLs. A run that fails never looks complete."""

import base64
import contextlib
import functools
import hashlib
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP
from urllib.parse import urlencode, urlsplit

import pytest
import urllib3
from harness import SAMPLE, Hold, browse, eventually, open_url, refused, require, run, scenes, zip_of
from harness.code import SAMPLES, go_program
from test_history import until_counted

NODE, GO = "nodejs20.x", "provided.al2023"
BOTH = pytest.mark.parametrize("runtime", [NODE, GO])
MB = 1 << 20


@functools.cache
def code(runtime):
    if runtime == GO:
        return zip_of({"bootstrap": go_program("streaming")})
    return zip_of({"index.mjs": (SAMPLES / "node_streaming/index.mjs").read_bytes()})


def deploy(tenant, runtime=NODE, **settings):
    """Returns its streaming URL."""
    tenant.deploy(runtime=runtime, code=code(runtime), MemorySize=512, **settings)
    return open_url(tenant.client, **SAMPLE, InvokeMode="RESPONSE_STREAM")


class Stream:
    """A call of InvokeWithResponseStream, which is read only on demand."""

    def __init__(self, tenant, event=None, **options):
        self.response = tenant.client.invoke_with_response_stream(
            **SAMPLE, Payload=json.dumps(event or {}), **options
        )
        self.events = iter(self.response["EventStream"])

    def chunk(self):
        return next(self.events)["PayloadChunk"]["Payload"]

    def rest(self):
        """The remaining bytes, and the event that says how the run ended."""
        *chunks, last = self.events
        return b"".join(chunk["PayloadChunk"]["Payload"] for chunk in chunks), last["InvokeComplete"]


def begin_get(url, query):
    return browse("GET", f"{url}?{urlencode(query)}", preload_content=False)


def is_body_of(body, megabytes):
    """Compares hashes, which pytest can print."""
    expected = b"first" + b"".join(bytes([count]) * MB for count in range(megabytes)) + b"last"
    return hashlib.sha256(body).digest() == hashlib.sha256(expected).digest()


@BOTH
def test_a_chunk_arrives_while_the_handler_is_still_running(tenant, runtime):
    url = deploy(tenant, runtime)
    with Hold() as hold:
        stream, page = Stream(tenant, hold.event, LogType="Tail"), begin_get(url, hold.event)
        assert (stream.chunk(), page.read(5)) == (b"first", b"first")
        eventually(lambda: hold.runs == 2)

    rest, ending = stream.rest()
    assert (rest, list(ending), stream.response["ExecutedVersion"]) == (b"last", ["LogResult"], "$LATEST")
    assert b"REPORT" in base64.b64decode(ending["LogResult"])
    assert (page.status, page.read()) == (201, b"last")
    assert (page.headers["Content-Type"], page.headers["Set-Cookie"]) == ("text/event-stream", "a=1")


@BOTH
def test_a_stream_may_be_far_larger_than_a_result_but_has_a_limit(tenant, runtime):
    url = deploy(tenant, runtime, Timeout=120)

    assert is_body_of(Stream(tenant, {"megabytes": "8"}).rest()[0], 8)
    assert is_body_of(begin_get(url, {"megabytes": 30}).read(), 30)
    assert Stream(tenant, {"megabytes": "201"}).rest()[1]["ErrorCode"] == "Function.ResponseSizeTooLarge"


@BOTH
def test_a_streaming_handler_also_serves_callers_that_take_no_stream(tenant, client, runtime):
    url = deploy(tenant, runtime)

    assert client.invoke(**SAMPLE)["Payload"].read() == b"firstlast"
    assert "sold out" in tenant.invoke(event={"fail": "throw"}).error["errorMessage"]
    assert tenant.invoke(event={"megabytes": "7"}).error["errorType"] == "Function.ResponseSizeTooLarge"
    client.update_function_url_config(**SAMPLE, InvokeMode="BUFFERED")
    eventually(lambda: browse("GET", url).headers.get("Content-Length") == "9")
    assert browse("GET", url).status == 201


def test_an_ordinary_handler_serves_streaming_callers(tenant, client):
    tenant.deploy()
    url = open_url(client, **SAMPLE, InvokeMode="RESPONSE_STREAM")

    body, ending = Stream(tenant, {"pad": 3 * MB}).rest()
    assert (len(json.loads(body)["pad"]), ending) == (3 * MB, {})
    body, ending = Stream(tenant, {"throw": "sold out"}).rest()
    assert (body, ending["ErrorCode"]) == (b"", "ValueError") and "sold out" in ending["ErrorDetails"]
    assert browse("GET", url).json()["name"] == "sample"
    with refused(404, "ResourceNotFoundException"):
        Stream(tenant, Qualifier="missing")
    with refused(400, "ValidationException"):
        Stream(tenant, InvocationType="Event")


@pytest.mark.parametrize(
    ("runtime", "failure", "error"),
    [
        (NODE, "throw", "RangeError"),
        (NODE, "late", "RangeError"),
        (NODE, "exit", "Runtime.ExitError"),
        (NODE, "hang", "Sandbox.Timedout"),
        (GO, "throw", "errorString"),
        (GO, "exit", "Runtime.ExitError"),
    ],
)
def test_a_run_that_fails_in_mid_stream_never_looks_complete(tenant, runtime, failure, error):
    require("curl")
    url = deploy(tenant, runtime, Timeout=3 if failure == "hang" else 30)
    # The megabyte shows that the stream had started.
    wanted = {"megabytes": "1", "fail": failure}

    def curl(protocol):
        eventually(lambda: browse("GET", url).status == 201)
        command = ["curl", "-s", "--noproxy", "*", protocol, "-o", "/dev/null", "-w", "%{http_code}"]
        done = run(*command, f"{url}?{urlencode(wanted)}", check=False)
        return done.stdout, done.returncode

    def read():
        body, ending = Stream(tenant, wanted).rest()
        return body[:100], ending

    for scene in scenes(tenant.cluster, needs_platform=True):
        eventually(lambda: browse("GET", url).status == 201)
        body, ending = scene.watch(read)
    assert body.startswith(b"first") and ending["ErrorCode"] == error
    partial_file, stream_error = 18, 92
    assert curl("--http1.1") == ("201", partial_file)
    # curl 7 says the first if it reads the reset together with the last bytes.
    assert curl("--http2-prior-knowledge") in [("201", partial_file), ("201", stream_error)]
    assert curl("--http1.0") == ("502", 0), "it could not tell a broken stream from a whole one"


def test_a_response_without_a_body_waits_for_the_end_of_its_run(tenant):
    source = """exports.handler = awslambda.streamifyResponse(async (event, stream) => {
    const { status, fail } = event.queryStringParameters;
    stream = awslambda.HttpResponseStream.from(stream, { statusCode: +status, headers: { "content-length": "5" } });
    stream.write("first");
    await new Promise((resolve) => setTimeout(resolve, 100));
    if (fail) throw new Error("the order was not saved");
    stream.end();
})"""
    tenant.deploy(runtime=NODE, code=zip_of({"index.js": source}), Timeout=30)
    url = open_url(tenant.client, **SAMPLE, InvokeMode="RESPONSE_STREAM")
    # A call that began before the last one's run had ended would get a 429.
    tenant.client.put_function_concurrency(**SAMPLE, ReservedConcurrentExecutions=1)

    def call(method, **query):
        return browse(method, f"{url}?{urlencode(query)}")

    eventually(lambda: call("GET", status=200).status == 200)
    for method, status in ("GET", 204), ("GET", 205), ("GET", 304), ("HEAD", 200):
        assert call(method, status=status, fail=1).status == 502
        assert call(method, status=status).status == status
    assert call("GET", status=103).status == 502
    whole = call("GET", status=200)
    assert whole.data == b"first" and "content-length" not in whole.headers, "it would end the response early"


def test_a_runtime_cannot_send_without_end_what_no_client_reads(tenant):
    source = "exports.handler = awslambda.streamifyResponse((_, it) => { for (;;) it.setContentType('x'.repeat(256)) })"
    tenant.deploy(runtime=NODE, code=zip_of({"index.js": source}), Timeout=120)

    assert Stream(tenant).rest()[1]["ErrorCode"] == "Function.ResponseSizeTooLarge"


def test_a_stream_that_a_handler_kept_reaches_no_later_client(tenant):
    source = """let earlier;
exports.handler = awslambda.streamifyResponse(async (event, stream) => {
    earlier?.write("leaked");
    (earlier = stream).end(event.text);
})"""
    tenant.deploy_with_snap_start(runtime="nodejs24.x", code=zip_of({"index.js": source}))

    for text in "", "second":
        assert Stream(tenant, {"text": text}, Qualifier="1").rest() == (text.encode(), {})


def test_a_run_that_fails_before_it_writes_is_an_ordinary_error(tenant):
    url = deploy(tenant)

    assert begin_get(url, {"fail": "early"}).status == 502
    assert Stream(tenant, {"fail": "early"}).rest()[1]["ErrorCode"] == "RangeError"


@pytest.mark.parametrize("fault", [SIGKILL, SIGSTOP], ids=["killed", "frozen"])
@pytest.mark.parametrize("retries", ["true", "false"])
def test_a_stream_whose_worker_is_lost_ends_in_an_error_and_is_not_run_again(own_cluster, fault, retries):
    cluster = own_cluster("--partitions", 1, "--workers", 2)
    tenant = cluster.new_tenant()
    deploy(tenant, Timeout=15, Tags={"lanternfish:retry-on-host-loss": retries})
    with Hold() as hold:
        stream = Stream(tenant, hold.event)
        assert stream.chunk() == b"first"
        (host,) = eventually(lambda: [host for host in cluster.status()["hosts"] if host["running"]])

        cluster.signal(cluster.node(host["worker"]), fault)

        body, ending = stream.rest()
    assert body == b"" and ending["ErrorCode"] in ("Lanternfish.OutcomeUnknown", "Sandbox.Timedout")
    assert not cluster.metric("frontend", "lanternfish_second_runs_total")
    if ending["ErrorCode"] == "Lanternfish.OutcomeUnknown":
        until_counted(tenant, unknown_outcomes=1)
        assert any("an invoke failed" in log.read_text() for log in cluster.dir.glob("logs/frontend-*.log"))


def test_a_run_that_has_sent_nothing_is_run_again_if_its_function_asks(own_cluster):
    cluster = own_cluster("--partitions", 1, "--workers", 2)
    tenant = cluster.new_tenant()
    source = (SAMPLES / "node_streaming/index.mjs").read_text().replace('stream.write("first");', "")
    tenant.deploy(
        runtime=NODE, code=zip_of({"index.mjs": source}), Tags={"lanternfish:retry-on-host-loss": "true"}
    )
    with ThreadPoolExecutor(1) as pool, Hold() as hold:
        answer = pool.submit(lambda: Stream(tenant, hold.event).rest())
        eventually(lambda: hold.runs == 1)
        (host,) = eventually(lambda: [host for host in cluster.status()["hosts"] if host["running"]])

        cluster.signal(cluster.node(host["worker"]), SIGKILL)

        eventually(lambda: cluster.metric("frontend", "lanternfish_second_runs_total"))
        eventually(lambda: hold.release() or answer.done())
    assert answer.result() == (b"last", {})


def test_a_project_can_ask_for_a_streaming_url(tenant, tmp_path):
    folder = tmp_path / "shop"
    folder.mkdir()
    tenant.cli("init", "node", cwd=folder)
    (folder / "index.mjs").write_bytes((SAMPLES / "node_streaming/index.mjs").read_bytes())
    project = folder / "lanternfish.toml"
    project.write_text(
        project.read_text().replace("# url =", "url =").replace("# streaming =", "streaming =")
    )

    page = browse("GET", json.loads(tenant.cli("deploy", "--json", cwd=folder).stdout)["url"])

    assert (page.data, page.headers["Transfer-Encoding"]) == (b"firstlast", "chunked")


def test_a_run_goes_on_when_its_client_leaves(tenant):
    page = begin_get(deploy(tenant), {"megabytes": 100})
    assert page.read(5) == b"first"

    page.close()

    eventually(lambda: "finished" in tenant.cli("logs", "sample").stdout)


def stall(url, query):
    """Starts a response, and reads no more than its status."""
    address = urlsplit(url)
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.settimeout(120)
    connection.connect(("127.0.0.1", address.port))
    connection.sendall(f"GET /?{urlencode(query)} HTTP/1.1\r\nHost: {address.netloc}\r\n\r\n".encode())
    return connection, int(connection.recv(12, socket.MSG_WAITALL).split()[1])


def test_slow_readers_hold_bounded_memory_and_harm_no_neighbour(own_cluster):
    flags = ["--set=frontend_threads=1", "--set=frontend_thread_memory_mb=4"]
    cluster = own_cluster("--frontends", 1, "--workers", 1, "--partitions", 1, *flags)
    slow, neighbour = cluster.new_tenant(), cluster.new_tenant()
    url, neighbours_url = deploy(slow, Timeout=120), deploy(neighbour)

    def memory():
        statuses = (
            Path(f"/proc/{node['pid']}/status")
            for role in ("frontend", "worker")
            for node in cluster.nodes(role)
        )
        return sum(int(status.read_text().split("RssAnon:")[1].split()[0]) << 10 for status in statuses)

    assert is_body_of(begin_get(url, {"megabytes": 20}).read(), 20)
    before, stalled, status = memory(), [], 201
    while status == 201:
        assert len(stalled) < 30, "streams are not held to the tenant's share of memory"
        connection, status = stall(url, {"megabytes": 190})
        stalled.append(connection)
    assert status == 503 and len(stalled) > 10

    assert is_body_of(begin_get(neighbours_url, {"megabytes": 190}).read(), 190)
    assert memory() - before < 64 * MB

    for connection in stalled:
        connection.close()
    eventually(lambda: browse("GET", url).status == 201)


@pytest.fixture
def stoppable(own_cluster):
    """A tenant whose function is warm, and a way to keep its only front-end stopped."""
    cluster = own_cluster("--frontends", 1, "--workers", 1, "--partitions", 1)
    tenant, [frontend] = cluster.new_tenant(), cluster.nodes("frontend")
    deploy(tenant, Timeout=6)
    eventually(lambda: Stream(tenant).rest()[1] == {})

    @contextlib.contextmanager
    def stopped_frontend():
        cluster.signal(frontend, SIGSTOP)
        try:
            yield
        finally:
            cluster.signal(frontend, SIGCONT)

    return tenant, stopped_frontend


def test_a_stream_that_its_front_end_held_up_is_not_said_to_have_timed_out(stoppable):
    tenant, stopped_frontend = stoppable
    with Hold() as hold:
        stream = Stream(tenant, hold.event | {"megabytes": 10})
        [pid] = eventually(lambda: hold.pids)
        with stopped_frontend():
            hold.release()
            eventually(lambda: not Path(f"/proc/{pid}").exists())

    assert stream.rest()[1]["ErrorCode"] == "Lanternfish.OutcomeUnknown"
    eventually(lambda: "was held up" in tenant.cli("logs", "sample").stdout)


@pytest.mark.parametrize("stall", [0.25, 0.1])
def test_nor_is_one_that_was_held_up_a_little_at_a_time(stoppable, stall):
    tenant, stopped_frontend = stoppable
    events = []
    with ThreadPoolExecutor() as pool:
        with Hold() as hold:
            reading = pool.submit(events.extend, Stream(tenant, hold.event | {"megabytes": 190}).events)
            eventually(lambda: hold.runs)
        while not reading.done():
            with stopped_frontend():
                time.sleep(stall)
                # More chunks than a window holds. Until they have come, the next stall might only prolong this one.
                enough = len(events) + 16
            while len(events) < enough and not reading.done():
                time.sleep(0.001)

    reading.result()
    assert events[-1]["InvokeComplete"]["ErrorCode"] == "Lanternfish.OutcomeUnknown"
    # A front-end that wakes after the deadline gives that answer too, whatever the worker made of the run.
    assert set(logged_verdicts(tenant)) == {"while its worker was held up"}


def logged_verdicts(tenant):
    return eventually(
        lambda: re.findall(
            "while its worker was held up|its start was held up|timed out",
            tenant.cli("logs", "sample").stdout,
        )
    )


def time_out_reading(cluster, read):
    """Asserts that the run times out. Gives its tenant, and what `read` made of its URL."""
    for scene in scenes(cluster, needs_platform=True):
        url = deploy(tenant := cluster.new_tenant(), Timeout=3)
        eventually(lambda: browse("GET", url).status == 201)  # noqa: B023
        result, verdicts = scene.watch(lambda: (read(url), logged_verdicts(tenant)))  # noqa: B023
    assert verdicts == ["timed out"]
    return tenant, result


def test_a_reader_that_outlasts_the_timeout_gets_a_broken_response(cluster):
    tenant, page = time_out_reading(cluster, lambda url: begin_get(url, {"megabytes": 100}))

    [blocked_ms] = re.findall(r"(\d+) ms of that for its client", tenant.cli("logs", "sample").stdout)
    assert int(blocked_ms) > 1000
    with pytest.raises(urllib3.exceptions.ProtocolError):
        page.read()


@pytest.mark.parametrize("protocol", ["--http1.1", "--http2-prior-knowledge"])
def test_a_steadily_slow_reader_times_the_run_out(cluster, protocol):
    require("curl")
    slowly = "--silent --limit-rate 100k --max-time 4 --output /dev/null".split()

    time_out_reading(cluster, lambda url: run("curl", protocol, *slowly, f"{url}?megabytes=100", check=False))
