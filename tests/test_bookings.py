"""Booked capacity: Application Auto Scaling's scheduled actions, and `[[booking]]` in lanternfish.toml."""

import json
import re
import time
from contextlib import suppress
from functools import partial

import pytest
from harness import Tenant, at_once, eventually, known_bug, refused, returning, symptom, zip_of
from harness.triggers import at, triggers

TARGET = {
    "ServiceNamespace": "lambda",
    "ResourceId": "function:sample:live",
    "ScalableDimension": "lambda:function:ProvisionedConcurrency",
}


def registered(tenant, **settings):
    tenant.deploy(Publish=True, **settings)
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


@pytest.mark.parametrize("chosen", [2, 3, 5])
def test_a_booking_in_the_file_ends_with_what_was_provisioned_during_it(tenant, tmp_path, chosen):
    tenant.cli("init", "python", "sample", cwd=tmp_path)
    file, live = tmp_path / "sample/lanternfish.toml", {"FunctionName": "sample", "Qualifier": "live"}
    original = file.read_text()

    def book_until(end):
        file.write_text(
            f"{original}\n[[booking]]\nfrom = 2020-01-01T00:00:00\nuntil = {end}\nsandboxes = 3\n"
        )
        tenant.cli("deploy", file.parent)

    def provisioned():
        configs = tenant.client.list_provisioned_concurrency_configs(FunctionName="sample")
        return sum(
            it["RequestedProvisionedConcurrentExecutions"] for it in configs["ProvisionedConcurrencyConfigs"]
        )

    book_until("2095-01-01T00:00:00")
    assert provisioned() == 3
    tenant.client.put_provisioned_concurrency_config(**live, ProvisionedConcurrentExecutions=chosen)
    eventually(lambda: provisioned() == max(chosen, 3))

    book_until(at(time.time() + 5)[3:-1])
    eventually(lambda: not triggers(tenant).get("sample:live", {}).get("next_run_unix_ms"))
    assert provisioned() == chosen


def test_booked_seats_go_neither_to_a_booking_that_comes_at_once_nor_to_provisioning(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenants = [cluster.new_tenant(10**6) for _ in range(2)]
    both = [registered(tenant) for tenant in tenants]
    with refused(400, "ValidationException", "the cluster has room for") as refusal:
        book(both[0], "open", "at(2097-06-01T09:00:00)", 10**6)
    most = int(re.search(r"room for (\d+)", str(refusal.value))[1]) * 2 // 3

    def is_booked(index):
        with suppress(both[index].exceptions.ValidationException):
            book(both[index], "open", "at(2097-06-01T09:00:00)", most)
            return True

    for _ in range(10):
        [winner] = [scaling for scaling, has_won in zip(both, at_once(2, is_booked)) if has_won]
        winner.delete_scheduled_action(**TARGET, ScheduledActionName="open")

    assert is_booked(0)
    provision = partial(
        tenants[1].client.put_provisioned_concurrency_config, FunctionName="sample", Qualifier="live"
    )
    with refused(400, "InvalidParameterValueException", "other accounts have booked"):
        provision(ProvisionedConcurrentExecutions=most)
    provision(ProvisionedConcurrentExecutions=1)


def test_a_booking_that_finds_no_room_at_its_start_gets_its_sandboxes_once_there_is(tenant):
    scaling = registered(tenant)
    tenant.client.update_alias(FunctionName="sample", Name="live", FunctionVersion="$LATEST")
    book(scaling, "open", "rate(1 day)", 2)
    eventually(lambda: triggers(tenant)["sample:live"]["state"] == "failing")
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=1)

    tenant.client.update_alias(FunctionName="sample", Name="live", FunctionVersion="1")
    eventually(lambda: ready(tenant) == 1)
    tenant.client.delete_function_concurrency(FunctionName="sample")
    eventually(lambda: ready(tenant) == 2)

    assert triggers(tenant)["sample:live"]["last_error"] is None
    scaling.deregister_scalable_target(**TARGET)


def test_a_booking_ends_though_its_alias_has_moved_to_latest(tenant):
    scaling = registered(tenant)
    scaling.register_scalable_target(**TARGET, MinCapacity=1, MaxCapacity=1)
    to_latest = partial(
        tenant.client.update_alias, FunctionName="sample", Name="live", FunctionVersion="$LATEST"
    )
    with refused(400, "InvalidParameterValueException", "has provisioned concurrency"):
        to_latest()
    assert tenant.client.get_alias(FunctionName="sample", Name="live")["FunctionVersion"] == "1"
    tenant.client.delete_provisioned_concurrency_config(FunctionName="sample", Qualifier="live")
    to_latest()

    book(scaling, "close", "rate(1 day)", 0)

    eventually(lambda: triggers(tenant)["sample:live"]["source"].startswith("0 now"))


def test_an_action_that_would_take_a_search_of_centuries_is_refused(tenant):
    with refused(400, "ValidationException", "2199"):
        book(registered(tenant), "far", "cron(0 0 29 2 ? 2001-4999/2,2002-4999/4,4996)", 0)


def test_a_tenant_is_not_moved_onto_seats_that_another_has_booked(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 2, "--seats", 10)
    for partition, name in enumerate(["stays", "moves"]):
        created = cluster.cli("tenant", "create", name, "--partition", partition, "--json")
        scaling = registered(Tenant(cluster, json.loads(created.stdout)))
        book(scaling, "open", "at(2097-06-01T09:00:00)", 14)
    move = partial(cluster.cli, "partition", "take", 0, "--tenant", "moves")

    assert "other accounts have booked" in move(check=False).stderr
    book(scaling, "open", "at(2097-06-01T09:00:00)", 1)
    move()


def test_neither_recurring_actions_nor_provisioning_beside_them_take_booked_seats(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1, "--seats", 10)
    shop, other = registered(cluster.new_tenant()), registered(tenant := cluster.new_tenant())
    far, hourly = (
        "at(2097-06-01T09:10:00)",
        {"down": ("cron(20 * * * ? 2096-2199)", 0), "up": ("cron(10 * * * ? 2096-2199)", 14)},
    )
    for name, action in hourly.items():
        book(other, name, *action)
    with refused(400, "ValidationException", "the cluster has room for"):
        book(shop, "open", far, 14)

    other.delete_scheduled_action(**TARGET, ScheduledActionName="up")
    book(shop, "open", far, 14)
    with refused(400, "ValidationException", "the cluster has room for"):
        book(other, "up", *hourly["up"])

    other.put_scheduled_action(**TARGET, ScheduledActionName="down", ScalableTargetAction={"MaxCapacity": 15})
    with refused(400, "InvalidParameterValueException", "other accounts have booked"):
        tenant.client.put_provisioned_concurrency_config(
            FunctionName="sample", Qualifier="live", ProvisionedConcurrentExecutions=15
        )


def test_recurring_bookings_share_seats_only_if_they_take_turns_for_ever(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1, "--seats", 10)
    shop, other = registered(cluster.new_tenant()), registered(cluster.new_tenant())
    book(other, "down", "cron(20 * * * ? 2096-2199)", 0)
    book(other, "up", "cron(10 * * * ? 2096-2199)", 14)
    book(other, "again", "cron(25 * * * ? 2096-2199)", 0)
    book(shop, "down", "cron(50 * * * ? 2097-2199)", 0)

    with refused(400, "ValidationException", "the cluster has room for"):
        book(shop, "up", "cron(15 * * * ? 2097-2199)", 14)

    book(shop, "down", "cron(50 * * * ? 2096-2199)", 0)
    book(shop, "up", "cron(30 * * * ? 2096-2199)", 14)
    with refused(400, "ValidationException", "the cluster has room for"):
        book(shop, "down", "cron(50 * * * ? 2096)", 0)


@pytest.fixture
def small_worker(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "worker_memory_mb=256")
    return cluster.new_tenant(1000)


def is_refused(scaling, sandboxes):
    try:
        book(scaling, "open", "at(2097-06-01T09:00:00)", sandboxes)
    except scaling.exceptions.ValidationException as error:
        assert "has room for" in str(error)
        return True
    return scaling.delete_scheduled_action(**TARGET, ScheduledActionName="open") and False


@pytest.mark.parametrize(("runtime", "most"), [("python3.11", 256), ("java21", 10)])
def test_a_booking_is_refused_if_even_empty_handlers_would_not_fit_the_workers_memory(
    small_worker, runtime, most
):
    scaling = registered(small_worker, runtime=runtime, code=returning(None))

    # The worker tells of its memory with a later heartbeat.
    eventually(lambda: is_refused(scaling, most + 1))
    assert not is_refused(scaling, most)

    neighbour = registered(small_worker.cluster.new_tenant(1000), runtime=runtime, code=returning(None))
    book(neighbour, "open", "at(2097-06-01T09:00:00)", most - 4)
    assert is_refused(scaling, 5) and not is_refused(scaling, 4)


@known_bug("booking_ignores_memory")
def test_a_booking_must_fit_the_workers_memory_with_what_its_own_code_holds(small_worker):
    code = zip_of({"index.py": "import os\nheld = os.urandom(50 << 20)\nhandler = lambda *_: len(held)"})
    scaling = registered(small_worker, code=code, Environment={"Variables": {"LD_PRELOAD": "libm.so.6"}})
    assert small_worker.invoke(Qualifier="live").result

    symptom(not is_refused(scaling, 100), "it was booked")
