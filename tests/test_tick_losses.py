"""A tick waits when it can't be queued, and one that is dropped leaves a lasting trace."""

import json
import threading
import time
from collections import Counter

import pytest
from harness import Caller, at_once, eventually, refused
from harness.clocks import restart_with_clock
from harness.events import arn, deploy, runs, send
from harness.relay import relay
from harness.triggers import DispatcherFaults, at, schedule, tenant_of_each_dispatcher, triggers
from test_backup import KEYS, SMALL, back_up_and_stop, follow, restoring
from test_bookings import TARGET, book, registered

pytestmark = pytest.mark.xdist_group("tick-losses")


@pytest.fixture(scope="module")
def cluster(module_cluster):
    return module_cluster("--set", "event_backlog_mb=1")


@pytest.fixture
def tenant(cluster):
    tenant = cluster.new_tenant()
    deploy(tenant)
    return tenant


def create(tenant, name, expression, target=None, **settings):
    target = {"Input": json.dumps({"name": name})} | (target or {})
    tenant.connect("scheduler").create_schedule(
        **schedule(name, expression, arn(tenant, "mail"), target, **settings)
    )


def names(tenant):
    return [run["event"]["name"] for run in runs(tenant)]


def replace_dispatchers(cluster):
    for node in cluster.kill_all("dispatcher"):
        cluster.cli("node", "start", node["name"])


def role_without_rights(tenant):
    trust = {"Effect": "Allow", "Action": "sts:*", "Principal": {"Service": "scheduler.amazonaws.com"}}
    role = tenant.connect("iam").create_role(
        RoleName="timer", AssumeRolePolicyDocument=json.dumps({"Statement": trust})
    )
    return {"RoleArn": role["Role"]["Arn"]}


def allow_invokes(tenant):
    policy = {"Statement": {"Effect": "Allow", "Action": "lambda:InvokeFunction", "Resource": "*"}}
    tenant.connect("iam").put_role_policy(
        RoleName="timer", PolicyName="invoke", PolicyDocument=json.dumps(policy)
    )


def test_a_dropped_tick_is_no_run_and_is_shown_by_later_dispatchers_too(cluster, tenant):
    role = role_without_rights(tenant)
    create(tenant, "dropped", at(time.time()), role, ActionAfterCompletion="DELETE")
    eventually(lambda: (it := triggers(tenant)["dropped"])["last_error"] and not it["next_run_unix_ms"])
    allow_invokes(tenant)

    for name in "before", "after":
        create(tenant, name, at(time.time()), role, ActionAfterCompletion="DELETE")
        eventually(lambda name=name: name not in triggers(tenant))

        shown = triggers(tenant)["dropped"]
        assert (shown["state"], shown["last_run_unix_ms"]) == ("failing", None)
        assert "does not allow" in shown["last_error"]
        replace_dispatchers(cluster)


def test_a_tick_outwaits_a_full_backlog_and_a_takeover_meanwhile(cluster, tenant):
    deploy(tenant, "stopped")
    tenant.client.put_function_concurrency(FunctionName="stopped", ReservedConcurrentExecutions=0)
    tenant.client.invoke(FunctionName="stopped", InvocationType="Event", Payload=" " * 900_000 + "{}")
    # By the end of this tick's run, the dispatcher has counted that event.
    create(tenant, "first", at(time.time()))
    eventually(lambda: names(tenant))
    create(tenant, "large", at(time.time()), {"Input": " " * 200_000 + '{"name": "large"}'})
    assert "is waiting" in eventually(lambda: triggers(tenant)["large"]["last_error"])
    # This moves the shard's checkpoint on.
    create(tenant, "small", at(time.time() + 4))
    eventually(lambda: "small" in names(tenant))
    replace_dispatchers(cluster)

    tenant.client.delete_function_concurrency(FunctionName="stopped")

    eventually(lambda: "large" in names(tenant))
    eventually(lambda: (it := triggers(tenant)["large"])["last_run_unix_ms"] and it["state"] == "completed")


def test_a_new_rules_first_tick_waits_for_its_target_and_is_still_shown_after_a_change(tenant):
    events = tenant.connect("events")
    events.put_rule(Name="daily", ScheduleExpression="rate(1 day)")
    eventually(lambda: triggers(tenant)["daily"]["next_run_unix_ms"] > (time.time() + 3600) * 1000)
    assert not triggers(tenant)["daily"]["last_run_unix_ms"]

    events.put_targets(Rule="daily", Targets=[{"Id": "1", "Arn": arn(tenant, "mail")}])

    eventually(lambda: runs(tenant))
    last_run = eventually(lambda: triggers(tenant)["daily"]["last_run_unix_ms"])
    events.put_rule(Name="daily", ScheduleExpression="cron(0 0 1 1 ? 2199)")
    eventually(lambda: triggers(tenant)["daily"]["last_run_unix_ms"] == last_run)


def test_a_dispatcher_that_has_missed_a_change_drops_no_tick_by_what_was_before(cluster, tenant):
    is_connected, other, role = threading.Event(), cluster.new_tenant(), role_without_rights(tenant)
    is_connected.set()
    deploy(other)
    for node in cluster.nodes("dispatcher"):
        relay(cluster, node["name"], "etcd", lambda *_: None, before_receiving=lambda *_: is_connected.wait())
    due = time.time() + 6
    create(tenant, "allowed", at(due), role)
    create(other, "unchanged", at(due + 1))
    create(other, "heard", at(time.time()))
    eventually(lambda: "heard" in names(other))

    is_connected.clear()
    try:
        allow_invokes(tenant)
        if time.time() > due - 1:
            pytest.skip("the machine is too slow to make the change before the tick is due")
        eventually(lambda: "unchanged" in names(other))
    finally:
        is_connected.set()

    eventually(lambda: "allowed" in names(tenant))


def test_a_successor_with_a_fast_clock_retries_no_event_early(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "event_retry_ms=50000")
    tenant = cluster.new_tenant()
    deploy(tenant)
    sent_at = time.monotonic()
    send(tenant, {"name": "failing", "fail": True})
    eventually(lambda: names(tenant) == ["failing"])

    cluster.cli("node", "stop", "dispatcher-1")
    restart_with_clock(cluster, "dispatcher-0", 58)
    for name in "later", "last":
        send(tenant, {"name": name})
        eventually(lambda name=name: name in names(tenant))

    assert names(tenant).count("failing") == 1 or time.monotonic() > sent_at + 50


def test_a_control_node_that_starts_while_two_stores_are_down_is_not_a_minute_slow(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant = cluster.new_tenant()
    scaling = registered(tenant)
    scaling.deregister_scalable_target(**TARGET)
    for name in "nats-0", "nats-1":
        cluster.cli("node", "stop", name)
    for node in cluster.kill_all("control"):
        cluster.cli("node", "start", node["name"])
        cluster.until_ready(node["name"])
    eventually(lambda: tenant.http("GET", "/2015-03-31/functions").status == 200)
    scaling.register_scalable_target(**TARGET, MinCapacity=0, MaxCapacity=0)

    with refused(400, "ValidationException", "would never run"):
        book(scaling, "past", at(time.time() - 5), 0)


def test_no_trigger_runs_a_tenant_whose_restore_was_cut_short(own_cluster, tmp_path):
    old = own_cluster(*SMALL)
    tenant = old.new_tenant()
    deploy(tenant)
    create(tenant, "recent", at(time.time()))
    # A poller may not connect to its own machine, and counts each refusal.
    tenant.client.create_event_source_mapping(
        FunctionName="mail",
        Topics=["orders"],
        SelfManagedEventSource={"Endpoints": {"KAFKA_BOOTSTRAP_SERVERS": ["127.0.0.1:9"]}},
    )

    def keys(_):
        other = old.new_tenant()
        return [Caller(old, other.http("POST", KEYS).json()) for _ in range(19)]

    # Keys are restored last, in order, and a hundred at a time.
    first = min(sum(at_once(20, keys), []), key=lambda caller: caller.access_key_id)
    arguments = back_up_and_stop(old, tmp_path)

    def half_restored():
        """On a busy machine the restore can finish within one step."""
        new = own_cluster(*SMALL)
        follow(first, new)
        with restoring(new, arguments, until=lambda: first.http("GET", KEYS).status == 200) as restore:
            restore.kill()
        return new if first.http("DELETE", "/2015-03-31/functions/none").status == 503 else new.down()

    new = eventually(half_restored, within=120)

    # A dispatcher would have noticed the overdue tick by then.
    time.sleep(8)
    signs = "lanternfish_ticks_total", "lanternfish_mapping_broker_errors_total"
    assert not any(new.metric("dispatcher", it) for it in signs)
    new.cli(*arguments)
    eventually(lambda: all(new.metric("dispatcher", it) for it in signs))


def test_a_tick_whose_dispatcher_is_killed_during_its_write_is_not_queued_again(own_cluster):
    cluster, padding = own_cluster("--workers", 1, "--partitions", 1), 200_000
    tenant, faults = tenant_of_each_dispatcher(cluster)[0], DispatcherFaults(cluster)
    deploy(tenant)
    sent, is_over = Counter(), threading.Event()

    def count_the_write(connection, data):
        if connection in sent or len(data) > 8000:
            sent[connection] += len(data)

    relay(cluster, faults.NAME, "nats", count_the_write, lambda *_: sent and is_over.wait())
    faults.until_working()

    create(
        tenant, "written", at(time.time()), {"Input": json.dumps({"name": "written", "pad": "x" * padding})}
    )
    eventually(lambda: sum(size > padding for size in list(sent.values())) == 3)
    with faults.killed():
        is_over.set()
        eventually(lambda: names(tenant))
        create(tenant, "later", at(time.time() + 2))

        assert eventually(lambda: "later" in (it := names(tenant)) and it) == ["written", "later"]
