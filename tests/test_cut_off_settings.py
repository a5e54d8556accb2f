"""An acknowledged change of a setting holds at once, even at a front-end or dispatcher that can't hear of it."""

import pytest
from harness import EVERYONE, SAMPLE, browse, events, eventually, open_url, returning, zip_of
from harness.wires import wire_to_etcd
from test_calls_from_functions import PYTHON, deploy

OLD, KEPT, NEW = (f"https://{name}.example" for name in ("old", "kept", "new"))
REFUSED = "RecursiveInvocationException"


@pytest.fixture
def cluster(own_cluster):
    return own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1)


@pytest.fixture
def cut_off(cluster):
    """Call it to part the front-end from etcd for good."""
    return wire_to_etcd(cluster, "frontend-0")


def seventeenth_run(kind):
    """An expression whose invoke would be the 17th run of `prices` in its chain."""
    lineage = "'Lineage=%08x:16' % __import__('zlib').crc32(b'prices')"
    return f"os.environ.update(_X_AMZN_TRACE_ID={lineage}) or invoke('prices', InvocationType='{kind}')"


def test_recursion_is_forbidden_and_allowed_at_once(cluster, cut_off, tenant, client):
    run = deploy(tenant, snap_start=True)
    loop = {"depth": 1, "kind": "RequestResponse"}
    client.put_function_recursion_config(**SAMPLE, RecursiveLoop="Allow")
    eventually(lambda: run(loop) == 20)
    assert run(seventeenth_run("Event")) == REFUSED
    cut_off()

    client.put_function_recursion_config(**SAMPLE, RecursiveLoop="Terminate")
    client.put_function_recursion_config(FunctionName="prices", RecursiveLoop="Allow")

    assert run(loop) == REFUSED
    cluster.kill_all("etcd")
    assert [run(seventeenth_run(kind)) for kind in ("RequestResponse", "Event")] == [90, None]


def test_a_loop_through_a_destination_is_stopped_by_dispatchers_that_are_cut_off(cluster, tenant, client):
    cuts = [wire_to_etcd(cluster, node["name"]) for node in cluster.nodes("dispatcher")]
    handler = "def handler(event, context):\n    print('run')\n    invoke('prices', InvocationType='Event')"
    tenant.deploy("prices", code=returning(90))
    arn = tenant.deploy(code=zip_of({"index.py": PYTHON + handler}), MemorySize=256, Timeout=60)[
        "FunctionArn"
    ]
    destination = {"OnSuccess": {"Destination": arn}}
    client.put_function_event_invoke_config(FunctionName="prices", DestinationConfig=destination)
    client.put_function_recursion_config(**SAMPLE, RecursiveLoop="Allow")
    client.put_function_recursion_config(FunctionName="prices", RecursiveLoop="Allow")
    # A dispatcher runs this only when it has all the changes before.
    events.deploy(tenant)
    events.send(tenant)
    eventually(lambda: events.runs(tenant))
    for cut in cuts:
        cut()

    client.put_function_recursion_config(**SAMPLE, RecursiveLoop="Terminate")
    tenant.invoke()

    def runs():
        return len(events.json_lines(tenant, "logs", "sample"))

    eventually(lambda: runs() >= 16)
    [letter] = eventually(lambda: events.dead_letters(tenant))
    assert (letter["cause"], runs()) == ("RecursiveLoop", 16)


def test_a_url_admits_only_the_origins_that_it_lists_now(cluster, cut_off, tenant, client):
    def listing(*origins):
        return {"AllowOrigins": origins, "AllowMethods": ["GET"]}

    def admitted(method):
        def ask(origin):
            answer = browse(method, url, headers={"Origin": origin, "Access-Control-Request-Method": "GET"})
            return answer.status, answer.headers.get("Access-Control-Allow-Origin")

        return [ask(origin) for origin in (OLD, KEPT, NEW)]

    tenant.deploy(code=returning(90))
    url = open_url(client, **SAMPLE, Cors=listing(OLD, KEPT))
    assert admitted("GET") == admitted("OPTIONS") == [(200, OLD), (200, KEPT), (200, None)]
    cut_off()

    client.update_function_url_config(**SAMPLE, Cors=listing(KEPT, NEW))

    assert admitted("GET") == admitted("OPTIONS") == [(200, None), (200, KEPT), (200, NEW)]
    cluster.kill_all("etcd")
    assert admitted("GET") == admitted("OPTIONS") == [(200, None), (200, KEPT), (200, NEW)]
    cluster.kill_all("placement")
    assert (
        browse("OPTIONS", url, headers={"Origin": OLD, "Access-Control-Request-Method": "GET"}).status == 503
    )


def test_a_url_is_opened_and_changes_its_invoke_mode_at_once(cluster, cut_off, tenant, client):
    echo = "exports.handler = awslambda.streamifyResponse(async (event, stream) => stream.end(event.body))"
    tenant.deploy(runtime="nodejs20.x", code=zip_of({"index.js": echo}), MemorySize=256, Timeout=30)
    client.add_permission(**SAMPLE, **EVERYONE)
    url = client.create_function_url_config(**SAMPLE, AuthType="AWS_IAM")["FunctionUrl"]

    def post(**headers):
        answer = browse("POST", url, body=b"hello", headers={"Content-Type": "text/plain", **headers})
        return (answer.data, "Content-Length" in answer.headers) if answer.status == 200 else answer.status

    assert post() == 403
    cut_off()
    assert post() == 403

    client.update_function_url_config(**SAMPLE, AuthType="NONE")
    assert post() == post(Authorization="Bearer of the handler's own") == (b"hello", True)
    assert post(**cluster.operator.sign("POST", url, b"hello").headers) == 503, "checking it used up the body"
    assert "settings have just changed" in (cluster.dir / "logs/frontend-0.log").read_text()
    client.update_function_url_config(**SAMPLE, InvokeMode="RESPONSE_STREAM")
    assert post() == post(**tenant.sign("POST", url, b"hello").headers) == (b"hello", False)
    client.update_function_url_config(**SAMPLE, AuthType="AWS_IAM")
    assert post() == 403
