"""A handler invokes its tenant's functions with the runtime's own SDK, and can do nothing else."""

import json
import os
import signal
import struct
import zlib
from pathlib import Path

import pytest
from harness import (
    INVOKE,
    Caller,
    browse,
    dial,
    eventually,
    known_bug,
    open_url,
    refused,
    returning,
    symptom,
    zip_of,
)
from harness.events import json_lines
from harness.links import PROTOCOL, secured

PYTHON = """
import json, os, urllib.request
import boto3, botocore.config, botocore.exceptions

client = boto3.client("lambda", config=botocore.config.Config(retries={"total_max_attempts": 1}))

def invoke(name, event=None, **options):
    return json.loads(client.invoke(FunctionName=name, Payload=json.dumps(event), **options)["Payload"].read() or "null")

def handler(event, context):
    try:
        return eval(event) if isinstance(event, str) else recurse(context.function_name, **event)
    except botocore.exceptions.ClientError as error:
        print(code := error.response["Error"]["Code"])
        return code

def recurse(name, depth, kind):
    print("run", depth)
    return depth if depth == 20 else invoke(name, {"depth": depth + 1, "kind": kind}, InvocationType=kind)
"""
NODE = """
import { InvokeCommand, LambdaClient } from "@aws-sdk/client-lambda";
const client = new LambdaClient();
export const handler = async (name) =>
  JSON.parse((await client.send(new InvokeCommand({ FunctionName: name }))).Payload.transformToString());
"""


def deploy(tenant, snap_start=False, **settings):
    """Returns a way to evaluate an expression in the function."""
    tenant.deploy("prices", code=returning(90))
    create = tenant.deploy_with_snap_start if snap_start else tenant.deploy
    create(code=zip_of({"index.py": PYTHON}), MemorySize=256, Timeout=120, **settings)
    return lambda event: tenant.invoke("sample:1" if snap_start else "sample", event).result


@pytest.mark.parametrize("snap_start", [False, True])
def test_a_client_that_is_built_at_import_needs_no_configuration(tenant, snap_start):
    evaluate = deploy(tenant, snap_start)

    assert evaluate("os.environ['AWS_LAMBDA_INITIALIZATION_TYPE']") == (
        "snap-start" if snap_start else "on-demand"
    )
    assert evaluate("[invoke('prices', 'x' * size) for size in (1, 5_000_000)]") == [90, 90]
    streamed = "list(client.invoke_with_response_stream(FunctionName='prices')['EventStream'])"
    assert evaluate(f"{streamed}[0]['PayloadChunk']['Payload'].decode()") == "90"
    assert evaluate("boto3.client('sqs').meta.endpoint_url").endswith(".amazonaws.com")


def test_nodes_sdk_needs_none_either(tenant):
    tenant.deploy("prices", code=returning(90))
    tenant.deploy(runtime="nodejs22.x", code=zip_of({"index.mjs": NODE}), MemorySize=256)

    assert tenant.invoke(event="prices").result == 90


def test_a_function_can_only_invoke_and_only_its_own_tenants_functions(cluster, tenant):
    evaluate = deploy(tenant)
    theirs = cluster.new_tenant().deploy("secret")["FunctionArn"]

    for call in (
        f"invoke('{theirs}')",
        "client.list_functions()",
        "client.delete_function(FunctionName='prices')",
        "boto3.client('logs', endpoint_url=client.meta.endpoint_url).describe_log_groups()",
    ):
        assert evaluate(call) == "AccessDeniedException", call
    assert evaluate("invoke('secret')") == "ResourceNotFoundException"
    unsigned = f"urllib.request.urlopen(client.meta.endpoint_url + '{INVOKE}', b'1')"
    assert "403" in tenant.invoke(event=unsigned).error["errorMessage"]


def test_the_key_in_a_sandbox_is_worthless_outside_it(cluster, tenant):
    key = deploy(tenant)(
        "{name: os.environ['AWS_' + name.upper()] for name in ('access_key_id', 'secret_access_key')}"
    )

    with refused(403, "UnrecognizedClientException"):
        Caller(cluster, key).client.invoke(FunctionName="prices")


def test_a_function_may_have_aws_keys_of_its_own(tenant):
    keys = {"AWS_ACCESS_KEY_ID": "AKIAOWN", "AWS_SECRET_ACCESS_KEY": "own", "AWS_SESSION_TOKEN": "token"}
    evaluate = deploy(tenant, Environment={"Variables": keys})

    assert evaluate("[boto3.Session().get_credentials().access_key, invoke('prices')]") == ["AKIAOWN", 90]


@pytest.mark.parametrize("kind", ["RequestResponse", "Event"])
def test_a_loop_is_stopped_after_sixteen_runs(tenant, kind):
    deploy(tenant, snap_start=True)({"depth": 1, "kind": kind})

    def printed():
        return [line["message"] for line in json_lines(tenant, "logs", "sample")]

    expected = {"RecursiveInvocationException", *(f"run {depth}" for depth in range(1, 17))}
    eventually(lambda: set(printed()) >= expected)
    assert sorted(printed()) == sorted(expected)


def test_a_run_as_a_destination_counts_in_a_loop(tenant, client):
    code = (
        PYTHON
        + """
def handler(event, context):
    print("run")
    invoke("prices", InvocationType="Event")
"""
    )
    tenant.deploy("prices", code=returning(90))
    arn = tenant.deploy(code=zip_of({"index.py": code}), MemorySize=256)["FunctionArn"]
    destination = {"OnSuccess": {"Destination": arn}}
    client.put_function_event_invoke_config(FunctionName="prices", DestinationConfig=destination)

    tenant.invoke()

    [letter] = eventually(lambda: json_lines(tenant, "events", "list"))
    assert letter["cause"] == "RecursiveLoop"
    eventually(lambda: [line["message"] for line in json_lines(tenant, "logs", "sample")] == ["run"] * 16)


TOO_MANY = known_bug("long_chain_is_stopped_early")


@pytest.mark.parametrize("functions", [24, 999, pytest.param(1000, marks=TOO_MANY)])
def test_a_chain_through_many_functions_is_not_taken_for_a_loop(tenant, functions):
    """The handler stands in for a chain in which so many functions have each run 16 times."""
    evaluate = deploy(tenant)
    counts = ",".join(f"{number:08x}:16" for number in range(functions))
    chain = f"os.environ.update(_X_AMZN_TRACE_ID='Root=1-00000000-{'0' * 24};Lineage={counts}')"
    own_trace = "os.environ['_X_AMZN_TRACE_ID']"

    price = evaluate(f"{chain} or invoke('prices')")

    symptom(price == "RecursiveInvocationException", price)
    assert price == 90
    assert evaluate(f"{chain} or invoke('sample', {own_trace!r})").endswith(
        f"{counts},{zlib.crc32(b'sample'):08x}:1"
    )
    evaluate(f"{chain} or invoke('sample', {f'print(len({own_trace}))'!r}, InvocationType='Event')")
    eventually(
        lambda: [it for it in json_lines(tenant, "logs", "sample") if int(it["message"]) > len(counts)]
    )


def test_a_stranger_cannot_make_a_call_look_like_a_loop(tenant, client):
    tenant.deploy("prices", code=returning(90))
    shop = """
def handler(event, context):
    first = invoke("prices")
    os.environ["_X_AMZN_TRACE_ID"] = event["headers"].get("x-amzn-trace-id", "")
    return [first, invoke("prices")]
"""
    tenant.deploy(code=zip_of({"index.py": PYTHON + shop}), MemorySize=256)
    url = open_url(client, FunctionName="sample")
    forged = f"Root=1-00000000-{'0' * 24};Lineage={zlib.crc32(b'prices'):08x}:16"

    for header in "X-Amzn-Trace-Id", "traceparent":
        assert browse("GET", url, headers={header: forged}).data.replace(b" ", b"") == b"[90,90]"
        assert tenant.http("POST", INVOKE, {"headers": {}}, {header: forged}).json() == [90, 90]


def test_a_function_can_be_allowed_to_recurse(tenant, client):
    evaluate = deploy(tenant)
    assert client.get_function_recursion_config(FunctionName="sample")["RecursiveLoop"] == "Terminate"

    client.put_function_recursion_config(FunctionName="sample", RecursiveLoop="Allow")

    assert evaluate({"depth": 1, "kind": "RequestResponse"}) == 20


def test_calls_go_on_while_a_front_end_is_frozen_and_only_https_is_served(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set=frontend_requires_tls=true")
    evaluate = deploy(cluster.new_tenant())

    cluster.signal(cluster.node("frontend-1"), signal.SIGSTOP)

    on_new_connections = (
        "[boto3.client('lambda').invoke(FunctionName='prices')['StatusCode'] for _ in range(8)]"
    )
    assert evaluate(on_new_connections) == [200] * 8


@pytest.mark.parametrize(("role", "answer"), [("worker", b"+HTTP/1.1 403"), ("placement", b"")])
def test_a_certificate_alone_lets_no_node_invoke_for_a_tenant(cluster, tenant, role, answer):
    account = int(tenant.deploy()["FunctionArn"].split(":")[4])
    request = tenant.sign("POST", INVOKE, json.dumps({}).encode())
    head = "".join(f"{name}: {value}\r\n" for name, value in request.headers.items())
    connection = dial(cluster.endpoints[0])
    connection.sendall(b"\xfe")
    caller = {"tenant": account, "proof": account, "name": "sample", "version": "Latest"}
    greeting = json.dumps(caller | {"role": "", "has_created_role": False}).encode()

    heard = b""
    with secured(connection, cluster.credentials(role), PROTOCOL) as link:
        try:
            link.sendall(struct.pack(">H", len(greeting)) + greeting)
            link.sendall(
                f"POST {INVOKE} HTTP/1.1\r\nHost: platform\r\n{head}Content-Length: 2\r\n\r\n{{}}".encode()
            )
            while len(heard) < 13 and (more := link.recv(13 - len(heard))):
                heard += more
        except OSError:
            pass

    assert heard == answer


def test_results_that_a_function_never_reads_take_no_more_of_the_workers_memory_than_it_is_charged(
    own_cluster,
):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, worker = cluster.new_tenant(), cluster.nodes("worker")[0]["pid"]
    tenant.deploy("large", code=zip_of({"index.py": "handler = lambda *_: 'x' * 6_000_000"}))
    evaluate = deploy(tenant)

    evaluate("globals().update(kept=[client.invoke(FunctionName='large') for _ in range(20)])")

    descriptors = {os.path.basename(os.path.realpath(fd)) for fd in Path(f"/proc/{worker}/fd").iterdir()}
    sockets = (line.split() for line in Path(f"/proc/{worker}/net/tcp").read_text().splitlines()[1:])
    queues = (row[4].split(":") for row in sockets if f"socket:[{row[9]}]" in descriptors)
    assert 0 < sum(int(length, 16) for queue in queues for length in queue) < 20 * (256 << 10)


def test_calls_go_to_a_front_end_that_is_newer_than_the_worker(own_cluster):
    cluster = own_cluster("--workers", 1, "--frontends", 1)
    tenant = cluster.new_tenant()
    deploy(tenant)

    cluster.up("--frontends", 2).cli("node", "stop", "frontend-0")

    answer = tenant.connect(frontend=1).invoke(FunctionName="sample", Payload=json.dumps("invoke('prices')"))
    assert json.load(answer["Payload"]) == 90
