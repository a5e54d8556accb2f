"""P66: a function can invoke its own tenant's and make no other call, holds no secret, and can't loop for ever."""

import time
import urllib.parse

from ..cluster import wait_until
from .cluster import FUNCTIONS, Tenant

RELAY = "127.0.0.1:902"
RETURNS = "def handle(event, context): return 'ran'"
LOOPS = """
import boto3, botocore.config, json

client = boto3.client("lambda", config=botocore.config.Config(retries={"total_max_attempts": 1}))

def handle(event, context):
    event = event.get("requestPayload", event)
    way, count = event["way"], event["count"]
    print("ran", way, count)
    if count == 30:
        return
    name = ("relay" if way == "destination" else "f") + ["", ":$LATEST"][count % 2]
    request = dict(FunctionName=name, Payload=json.dumps({"way": way, "count": count + 1}))
    try:
        if way == "stream":
            list(client.invoke_with_response_stream(**request)["EventStream"])
        else:
            client.invoke(InvocationType="RequestResponse" if way == "invoke" else "Event", **request)
    except client.exceptions.RecursiveInvocationException:
        pass
"""
LOOPS_IN_NODE = """
const { Lambda } = require("@aws-sdk/client-lambda");
const client = new Lambda();

exports.handle = async (count) => count == 30 ? count :
  client.invoke({ FunctionName: "node", Payload: String(count + 1) }).then(
    (reply) => +reply.Payload.transformToString(),
    (error) => error.name == "RecursiveInvocationException" ? count : -1);
"""
SENDS = f"""
import http.client, os

def send(method, path, headers, body):
    link = http.client.HTTPConnection("{RELAY}")
    link.request(method, path, body, headers)
    return link.getresponse().status

def handle(requests, context):
    return [send(*request) for request in requests] if requests else dict(os.environ)
"""


def test_a_loop_is_stopped_after_sixteen_runs(up):
    shop = up().tenant("shop")
    shop.create("f", LOOPS, Runtime="python3.13", Timeout=60, MemorySize=256)
    shop.create("relay", RETURNS)
    shop.configure_events("relay", DestinationConfig={"OnSuccess": {"Destination": shop.arn("f")}})
    for way in "invoke", "stream", "event", "destination":
        assert shop.invoke("f", {"way": way, "count": 1}).outcome == 200
        wait_until(lambda: len(shop.printed_after("f", f"ran {way} ")) >= 16, 20)
        time.sleep(2)  # For any that should not run.
        assert len(shop.printed_after("f", f"ran {way} ")) == 16, way

    shop.create("node", LOOPS_IN_NODE, "m.js", Runtime="nodejs22.x", Timeout=60, MemorySize=256)
    assert shop.invoke("node", 1).result == 16


def test_a_function_makes_no_other_call_even_with_real_keys(up):
    cluster = up()
    shop, other = cluster.tenant("shop"), cluster.tenant("other")
    shop.create("f", SENDS, Timeout=60)
    shop.create("own", RETURNS)
    other.create("theirs", RETURNS)
    url = other.must("POST", "/2021-10-31/functions/theirs/url", {"AuthType": "AWS_IAM"})["FunctionUrl"]
    code = urllib.parse.urlsplit(shop.must("GET", f"{FUNCTIONS}/own")["Code"]["Location"])
    invoke = f"{FUNCTIONS}/own/invocations"

    def request(method, path, body="", headers=None, service="lambda", tenant=shop, host=RELAY):
        return method, path, tenant.sign(method, host, path, body.encode(), headers, service), body

    allowed = [request("POST", invoke), request("POST", invoke, headers={"X-Amz-Invocation-Type": "DryRun"})]
    assert shop.invoke("f", allowed).result == [200, 204]

    form = {"Content-Type": "application/x-www-form-urlencoded"}
    read_log = {"X-Amz-Target": "Logs_20140328.FilterLogEvents"}
    forbidden = [
        request("GET", FUNCTIONS),
        request("GET", f"{FUNCTIONS}/own"),
        request("DELETE", f"{FUNCTIONS}/own"),
        request("PUT", f"{FUNCTIONS}/own/configuration", "{}"),
        request("GET", "/lanternfish/v1/dead-letters"),
        request("POST", "/lanternfish/v1/keys", "{}"),
        request("GET", "/lanternfish/v1/functions/f/logs"),
        request("GET", invoke),
        request("POST", f"{invoke}/../versions", "{}"),
        request("POST", f"{FUNCTIONS}/own%2Fversions%3F/invocations"),
        request("POST", "/", "Action=GetCallerIdentity&Version=2011-06-15", form, "sts"),
        request("POST", "/", '{"logGroupName": "/aws/lambda/f"}', read_log, "logs"),
        request("POST", f"{FUNCTIONS}/{urllib.parse.quote(other.arn('theirs'))}/invocations"),
        request("POST", f"{FUNCTIONS}/{other.key['id']}%3Afunction%3Atheirs/invocations"),
        request("POST", f"{FUNCTIONS}/theirs/invocations", tenant=other),
        request("GET", "/", tenant=other, host=urllib.parse.urlsplit(url).netloc),
        ("POST", invoke, {}, "{}"),
        ("GET", f"{code.path}?{code.query}", {}, ""),
    ]
    statuses = shop.invoke("f", forbidden).result
    assert not [
        (it[:2], status) for it, status in zip(forbidden, statuses, strict=True) if not 400 <= status < 500
    ]

    environment = shop.invoke("f", []).result
    assert shop.key["secret_access_key"] not in str(environment)
    stolen = {name: environment[f"AWS_{name.upper()}"] for name in ("access_key_id", "secret_access_key")}
    assert Tenant(cluster, stolen).invoke("own").status == 403
