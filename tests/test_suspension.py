"""An operator suspends a tenant: nothing of its runs or changes, and nothing of its is lost."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

from harness import SAMPLE, Http2, browse, dial, events, eventually, open_url, refused, zip_of

SUSPENDED = 403, "AccessDeniedException", "suspended"
KEEPS_CALLING = """
import boto3, botocore.exceptions, time

def handler(event, context):
    client = boto3.client("lambda")
    try:
        while True:
            client.invoke(FunctionName="sample")
            print("called")
            time.sleep(0.05)
    except botocore.exceptions.ClientError as error:
        return error.response["Error"]["Message"]
"""


def test_every_invoke_and_change_is_refused_until_the_tenant_is_resumed(cluster, tenant, client):
    tenant.deploy()
    tenant.deploy("caller", code=zip_of({"index.py": KEEPS_CALLING}), MemorySize=256, Timeout=120)
    url = open_url(client, **SAMPLE)
    neighbour = cluster.new_tenant()
    neighbour.deploy()

    with ThreadPoolExecutor() as pool:
        running = pool.submit(tenant.invoke, "caller")
        eventually(lambda: "called" in tenant.cli("logs", "caller").stdout)
        cluster.cli("tenant", "suspend", tenant.name)
    assert "suspended" in running.result().result

    for kind in "RequestResponse", "Event", "DryRun":
        with refused(*SUSPENDED):
            tenant.connect(frontend=1).invoke(**SAMPLE, InvocationType=kind)
    assert browse("GET", url).status == 403
    for change in lambda: client.delete_function(**SAMPLE), lambda: tenant.deploy("new"):
        with refused(*SUSPENDED):
            change()
    for path in "keys", "dead-letters/purge":
        assert tenant.http("POST", f"/lanternfish/v1/{path}").status == 403
    assert (
        tenant.http("PUT", f"/lanternfish/v1/tenants/{tenant.name}/suspension", {"suspended": False}).status
        == 403
    )
    assert len(client.list_functions()["Functions"]) == 2
    assert f"{tenant.name} (suspended)" in cluster.cli("tenant", "list").stdout
    assert neighbour.invoke().result

    cluster.cli("tenant", "resume", tenant.name)

    assert tenant.invoke().result and browse("GET", url).status == 200
    client.delete_function(FunctionName="caller")


def test_events_wait_and_sandboxes_are_destroyed(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, neighbour = cluster.new_tenant(), cluster.new_tenant()
    tenant.deploy_with_snap_start()
    first = SAMPLE | {"Qualifier": "1"}
    tenant.client.put_provisioned_concurrency_config(**first, ProvisionedConcurrentExecutions=2)
    events.deploy(tenant)
    events.deploy(neighbour)
    tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=1)

    def is_provisioned():
        return tenant.client.get_provisioned_concurrency_config(**first)["Status"] == "READY"

    eventually(is_provisioned)
    sent = {events.send(tenant, {"sleep": 0.25}) for _ in range(20)}
    cluster.cli("tenant", "suspend", tenant.name)

    eventually(lambda: sum(host["resident"] for host in cluster.status()["hosts"]) == 0)
    assert cluster.metric("dispatcher", "lanternfish_events_queued") > 0
    events.send(neighbour)
    eventually(lambda: events.runs(neighbour))
    assert len(events.runs(tenant)) < len(sent) and events.dead_letters(tenant) == []

    cluster.cli("tenant", "resume", tenant.name)

    eventually(lambda: {run["id"] for run in events.runs(tenant)} == sent)
    eventually(is_provisioned)
    assert events.dead_letters(tenant) == []


def test_a_flood_of_changes_neither_blocks_a_suspension_nor_outlives_it(own_cluster):
    cluster = own_cluster("--workers", 1, "--set=changes_per_tenant_per_s=100000")
    tenant = cluster.new_tenant()
    tenant.deploy()
    path, answers, is_over = "/2015-03-31/functions/sample/configuration", [], threading.Event()

    def flood(client):
        while not is_over.is_set():
            bodies = [json.dumps({"Description": uuid4().hex}).encode() for _ in range(8)]
            calls = [client.start(tenant.sign("PUT", path, body)) for body in bodies]
            answers.extend([client.finish(call).status for call in calls])

    with ThreadPoolExecutor(8) as pool:
        try:
            pool.map(flood, [Http2(dial(cluster.endpoints[0])) for _ in range(8)])
            eventually(lambda: answers.count(200) > 100)
            cluster.cli("tenant", "suspend", tenant.name)
            as_suspended = eventually(lambda: tenant.http("GET", path).json().get("RevisionId"))
        finally:
            is_over.set()

    assert tenant.http("GET", path).json()["RevisionId"] == as_suspended
