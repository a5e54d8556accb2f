"""An operator deletes a tenant: nothing of its is left to run or to read, and its name is free."""

import json

from harness import SAMPLE, browse, events, eventually, open_url, returning
from harness.etcd import SMALL


def listed(cluster):
    lines = cluster.cli("tenant", "list").stdout.splitlines()[1:]
    return [line.split("  ")[0] for line in lines]


def test_all_of_a_tenant_goes_and_nothing_of_its_neighbour(own_cluster, tmp_path):
    cluster = own_cluster(*SMALL, "--set", "unused_code_retention_s=1")
    tenant, neighbour = cluster.new_tenant(), cluster.new_tenant()
    for owner in tenant, neighbour:
        events.deploy(owner)
        owner.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
        events.send(owner, {"fail": True})
        eventually(lambda owner=owner: events.dead_letters(owner))
    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    for _ in range(5):
        events.send(tenant)
    for name in "sample", *(f"f{number}" for number in range(25)):
        tenant.deploy(name, code=returning("ours"))
    tenant.client.publish_layer_version(LayerName="layer", Content={"ZipFile": returning("ours")})
    url = open_url(tenant.client, **SAMPLE)
    account = events.arn(tenant, "sample").split(":")[4]

    def step():
        path = f"/lanternfish/v1/tenants/{tenant.name}/deletion"
        return cluster.operator.http("PUT", path, {"id": account})

    assert "tenant suspend" in cluster.cli("tenant", "delete", tenant.name, check=False).stderr
    assert tenant.invoke().result == "ours"

    cluster.cli("tenant", "suspend", tenant.name)
    assert step().json()["records"] == 3
    assert f"{tenant.name} (partly deleted)" in listed(cluster)
    assert "partly deleted" in cluster.cli("tenant", "resume", tenant.name, check=False).stderr
    cluster.cli("tenant", "delete", tenant.name)

    assert listed(cluster) == [neighbour.name]
    eventually(lambda: tenant.http("GET", "/2015-03-31/functions").status == 403)
    assert browse("GET", url).status in (403, 404)
    assert "1 tenant(s) and 1 function(s)" in cluster.cli("backup", tmp_path / "backup.zip").stdout
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_events_queued") == 0)
    eventually(lambda: cluster.metric("dispatcher", "lanternfish_events_dead") == 1)
    eventually(lambda: cluster.metric("control", "lanternfish_code_deletions_total") > 0)
    assert len(events.dead_letters(neighbour)) == 1 and neighbour.invoke("mail").result == "sent"

    # A late copy of the call finds only the old ID.
    namesake = json.loads(cluster.cli("tenant", "create", tenant.name, "--json").stdout)
    cluster.cli("tenant", "suspend", tenant.name)
    assert namesake["id"] != account and step().json() == {"records": 0, "events": 0}
    assert f"{tenant.name} (suspended)" in listed(cluster)
    assert cluster.cli("tenant", "create", tenant.name, check=False).returncode != 0


def test_a_deletion_does_not_wait_for_a_failed_events_retry(own_cluster):
    cluster = own_cluster(*SMALL, "--set", "event_retry_ms=3600000")
    events.deploy(tenant := cluster.new_tenant())
    events.send(tenant, {"fail": True})
    eventually(lambda: cluster.metric("dispatcher", 'lanternfish_event_attempts_total{result="failed"'))
    cluster.cli("tenant", "suspend", tenant.name)

    cluster.cli("tenant", "delete", tenant.name, timeout=60)

    assert listed(cluster) == []
