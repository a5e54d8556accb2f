"""Booked capacity: Application Auto Scaling's scheduled actions, and `[[booking]]` in lanternfish.toml."""

import json
import re
import time

from harness import Tenant, eventually, refused
from harness.triggers import at, triggers

TARGET = {
    "ServiceNamespace": "lambda",
    "ResourceId": "function:sample:live",
    "ScalableDimension": "lambda:function:ProvisionedConcurrency",
}


def registered(tenant):
    tenant.deploy(Publish=True)
    tenant.client.create_alias(FunctionName="sample", Name="live", FunctionVersion="1")
    scaling = tenant.connect("application-autoscaling")
    scaling.register_scalable_target(**TARGET, MinCapacity=0, MaxCapacity=0)
    return scaling


def book(scaling, name, when, sandboxes):
    bounds = {"MinCapacity": sandboxes, "MaxCapacity": sandboxes}
    scaling.put_scheduled_action(
        **TARGET, ScheduledActionName=name, Schedule=when, ScalableTargetAction=bounds
    )


def ready(tenant):
    configs = tenant.client.list_provisioned_concurrency_configs(FunctionName="sample")
    return sum(
        it["AvailableProvisionedConcurrentExecutions"] for it in configs["ProvisionedConcurrencyConfigs"]
    )


def test_scheduled_actions_start_and_stop_sandboxes(tenant):
    scaling, opens = registered(tenant), int(time.time()) + 4
    book(scaling, "open", at(opens), 3)

    eventually(lambda: ready(tenant) == 3)
    assert time.time() >= opens
    assert triggers(tenant)["sample:live"]["last_run_unix_ms"] == opens * 1000

    book(scaling, "close", at(time.time() + 4), 0)
    eventually(lambda: ready(tenant) == 0)
    scaling.delete_scheduled_action(**TARGET, ScheduledActionName="open")
    [left] = scaling.describe_scheduled_actions(ServiceNamespace="lambda")["ScheduledActions"]
    assert left["ScheduledActionName"] == "close"
    scaling.deregister_scalable_target(**TARGET)
    assert scaling.describe_scheduled_actions(ServiceNamespace="lambda")["ScheduledActions"] == []


def test_a_booking_that_will_not_fit_is_told_so_beforehand(tenant):
    scaling = registered(tenant)
    with refused(400, "ValidationException", "From 2098-06-01T09:00:00Z 101 sandboxes would be booked"):
        book(scaling, "open", "at(2098-06-01T09:00:00)", 101)
    with refused(400, "UnsupportedOperationException", "PutScalingPolicy"):
        scaling.put_scaling_policy(**TARGET, PolicyName="follow")

    book(scaling, "open", "at(2098-06-01T09:00:00)", 50)
    book(scaling, "close", "at(2098-06-01T10:00:00)", 0)
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=20)
    assert "reserved concurrency of 20 has room for 20" in triggers(tenant)["sample:live"]["last_error"]
    scaling.deregister_scalable_target(**TARGET)


def test_two_tenants_cannot_book_the_same_seats(cluster):
    tenants = [
        cluster.cli(
            "tenant",
            "create",
            f"booker-{n}-{time.time_ns()}",
            "--concurrency",
            10**6,
            "--partition",
            0,
            "--json",
        )
        for n in range(2)
    ]
    first, second = (registered(Tenant(cluster, json.loads(it.stdout))) for it in tenants)
    with refused(400, "ValidationException", "the cluster has room for") as refusal:
        book(first, "open", "at(2097-06-01T09:00:00)", 10**6)
    most = int(re.search(r"room for (\d+)", str(refusal.value))[1]) * 2 // 3
    book(first, "close", "at(2097-06-01T10:00:00)", 0)
    book(first, "open", "at(2097-06-01T09:00:00)", most)

    with refused(400, "ValidationException", "the cluster has room for"):
        book(second, "open", "at(2097-06-01T09:30:00)", most)
    book(second, "open", "at(2097-06-01T10:00:00)", most)
    second.deregister_scalable_target(**TARGET)


def test_a_booking_must_fit_the_seats_that_workers_have_files_for(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "stop", "worker-0")
    cluster.cli("node", "start", "worker-0", through=["prlimit", "--nofile=700"])
    cluster.until_serving()
    scaling = registered(cluster.new_tenant(1000))

    with refused(400, "ValidationException", "the cluster has room for"):
        book(scaling, "open", "at(2097-06-01T09:00:00)", 60)
    book(scaling, "open", "at(2097-06-01T09:00:00)", 10)


def test_a_booking_in_the_file_ends_with_what_was_provisioned_before(tenant, tmp_path):
    tenant.cli("init", "python", "sample", cwd=tmp_path)
    file = tmp_path / "sample/lanternfish.toml"
    original = file.read_text()

    def deploy_with(start, end, sandboxes):
        file.write_text(f"{original}\n[[booking]]\nfrom = {start}\nuntil = {end}\nsandboxes = {sandboxes}\n")
        return tenant.cli("deploy", file.parent, check=False)

    assert "has room for 100" in deploy_with("2096-06-01T09:00:00", "2096-06-01T10:00:00", 500).stderr
    assert deploy_with("2096-06-01T09:00:00+02:00", "2096-06-01T10:00:00Z", 5).returncode == 0
    assert time.gmtime(triggers(tenant)["sample:live"]["next_run_unix_ms"] / 1000)[:4] == (2096, 6, 1, 7)
    tenant.client.put_provisioned_concurrency_config(
        FunctionName="sample", Qualifier="live", ProvisionedConcurrentExecutions=1
    )

    deploy_with("2020-01-01T00:00:00", "2095-01-01T00:00:00", 3)
    eventually(lambda: ready(tenant) == 3)
    deploy_with("2020-01-01T00:00:00", at(time.time() + 5)[3:-1], 3)
    eventually(lambda: ready(tenant) == 1)
