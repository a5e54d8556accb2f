"""A function's connections to a front-end end when that falls silent or is cut off, and only then."""

import threading
from signal import SIGCONT, SIGSTOP

import pytest
from harness import BINARY, INVOKE, eventually, returning, zip_of
from harness.cluster import is_ready, previous_release
from harness.relay import relay

CALLER = """
import http.client, os, select
import boto3, botocore.auth, botocore.awsrequest

signer = botocore.auth.SigV4Auth(boto3.Session().get_credentials(), "lambda", os.environ["AWS_REGION"])
connections = []

def call(connection, seconds):
    path = "/2015-03-31/functions/sleeps/invocations"
    request = botocore.awsrequest.AWSRequest("POST", os.environ["AWS_ENDPOINT_URL_LAMBDA"] + path, data=str(seconds))
    signer.add_auth(request)
    connection.request("POST", path, str(seconds), dict(request.headers))
    return connection.getresponse().read().decode()

def connect():
    connections.append(http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL_LAMBDA"].split("/")[2]))
    return connections[-1]

def still_open():
    return [it for it in connections if not select.select([it.sock], [], [], 0)[0]]

def handler(event, context):
    return eval(event)
"""
SLEEPS = "import time\ndef handler(seconds, context): return time.sleep(seconds) or 1"


def test_only_the_connections_to_a_paused_frontend_are_reset(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 2)
    tenant = cluster.new_tenant()
    tenant.deploy("sleeps", code=zip_of({"index.py": SLEEPS}))
    tenant.deploy(code=zip_of({"index.py": CALLER}), MemorySize=256)
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=1)
    assert (
        tenant.invoke(event="[call(connect(), seconds) for seconds in [0] * 23 + [3]]").result == ["1"] * 24
    )

    cluster.signal(cluster.node("frontend-1"), SIGSTOP)
    try:
        eventually(lambda: tenant.invoke(event="len(still_open())").result < 24, within=20)
        assert set(tenant.invoke(event="[call(it, 0) for it in still_open()]").result) == {"1"}
    finally:
        cluster.signal(cluster.node("frontend-1"), SIGCONT)


@pytest.mark.parametrize(
    ("role", "kind", "status"), [("placement", "RequestResponse", 200), ("nats", "Event", 202)]
)
def test_functions_leave_a_frontend_that_is_cut_off(own_cluster, role, kind, status):
    cluster, is_whole = own_cluster("--workers", 1, "--partitions", 1), threading.Event()
    is_whole.set()
    relay(cluster, "frontend-1", role, *[lambda *_: is_whole.wait()] * 2)
    source = f"""import boto3
clients = [boto3.client("lambda") for _ in range(12)]
handler = lambda *_: [it.invoke(FunctionName="mail", InvocationType="{kind}")["StatusCode"] for it in clients]
"""
    tenant, two_tries = cluster.new_tenant(), {"Variables": {"AWS_MAX_ATTEMPTS": "2"}}
    tenant.deploy("mail", code=returning(1), Timeout=10)
    tenant.deploy(code=zip_of({"index.py": source}), Timeout=100, MemorySize=512, Environment=two_tries)
    assert tenant.invoke().result == [status] * 12

    is_whole.clear()
    try:
        eventually(lambda: role == "nats" or not is_ready(cluster.node("frontend-1")))
        assert tenant.invoke().result == [status] * 12
    finally:
        is_whole.set()


def test_calls_go_on_when_a_frontend_of_the_previous_release_is_upgraded(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1, binary=previous_release())
    cluster.binary = BINARY

    def upgrade(name):
        cluster.cli("node", "stop", name)
        cluster.cli("node", "start", name)
        cluster.until_serving()

    upgrade("worker-0")
    tenant = cluster.new_tenant()
    tenant.deploy("sleeps", code=zip_of({"index.py": SLEEPS}), Timeout=10)
    tenant.deploy_without_templates(code=zip_of({"index.py": CALLER}), MemorySize=256)
    assert tenant.invoke(event="call(connect(), 0)").result == "1"

    upgrade("frontend-0")

    assert tenant.http("POST", INVOKE, "call(connect(), 0)").json() == "1"
