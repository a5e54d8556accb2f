"""Large invokes that queue for a worker's link are each sent once."""

import json
import re
import time
from functools import partial

import pytest
from harness import at_once, eventually, known_bug, require, run, symptom, zip_of
from harness.netns import without_routes


@pytest.fixture
def own_network():
    with without_routes():
        yield


@pytest.fixture
def tenant(own_network, own_cluster):
    require("tc")
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--frontends", 1, "--set", "frontend_threads=1")
    tenant = cluster.new_tenant()
    tenant.deploy(code=zip_of({"index.py": "def handler(event, context): return len(event)"}), Timeout=60)
    tenant.invoke()
    return tenant


def limit_link_to_worker(cluster, rate):
    nodes = json.loads((cluster.dir / "machine.json").read_text())["topology"]["nodes"]
    port = next(node["address"] for node in nodes if node["role"] == "worker").rsplit(":", 1)[1]
    shaping = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 65536",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
    ]
    run("tc", "-batch", "-", input="\n".join(shaping))


def test_a_burst_of_large_invokes_gets_through_a_modest_link(tenant):
    limit_link_to_worker(tenant.cluster, "80mbit")
    event = "x" * 1_000_000

    assert at_once(70, lambda _: tenant.invoke(event=event).result) == [len(event)] * 70


def test_payloads_that_each_take_five_seconds_get_through(tenant):
    limit_link_to_worker(tenant.cluster, "8mbit")
    event = "x" * 5_000_000

    assert at_once(3, lambda _: tenant.invoke(event=event).result) == [len(event)] * 3


def test_a_payload_that_takes_longer_than_its_timeout_never_runs(tenant):
    tenant.client.update_function_configuration(FunctionName="sample", Timeout=2)
    limit_link_to_worker(tenant.cluster, "8mbit")

    answer = tenant.http("POST", "/2015-03-31/functions/sample/invocations", {"text": "x" * 5_000_000})

    assert answer.status == 503 or answer.json()["errorType"] == "Lanternfish.OutcomeUnknown"
    tenant.client.update_function_configuration(FunctionName="sample", Timeout=60)
    assert tenant.invoke(event="x" * 100_000).result == 100_000
    assert tenant.cluster.metric("worker", "lanternfish_worker_runs_total") == 2


def test_events_that_each_take_a_second_to_arrive_are_run(tenant):
    limit_link_to_worker(tenant.cluster, "8mbit")

    for _ in range(6):
        tenant.invoke(event="x" * 1_000_000, InvocationType="Event")

    eventually(lambda: tenant.cluster.metric("worker", "lanternfish_worker_runs_total") >= 1 + 6)


def bytes_sent_to_worker():
    return int(re.search(r"Sent (\d+) bytes", run("tc", "-s", "class", "show", "dev", "lo").stdout)[1])


def runs_within(tenant, count, most_bytes):
    """Whether so many more runs happen before the link has carried so much."""
    runs = partial(tenant.cluster.metric, "worker", "lanternfish_worker_runs_total")
    eventually(lambda: runs() > count or bytes_sent_to_worker() > most_bytes)
    return bytes_sent_to_worker() <= most_bytes


@pytest.fixture
def one_dispatcher(tenant):
    """Or it might leave its shards to another, whose link is not yet congested."""
    tenant.cluster.cli("node", "stop", "dispatcher-1")


def test_a_backlog_of_small_events_is_not_sent_many_times_over(tenant, one_dispatcher):
    count, event = 200, "x" * 60_000
    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=0)
    at_once(4, lambda _: [tenant.invoke(event=event, InvocationType="Event") for _ in range(count // 4)])
    limit_link_to_worker(tenant.cluster, "10mbit")

    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=64)

    assert runs_within(tenant, count, 2 * count * len(event))


def test_an_event_that_takes_far_longer_than_its_timeout_to_arrive_is_run(tenant, one_dispatcher):
    tenant.client.update_function_configuration(FunctionName="sample", Timeout=1)
    limit_link_to_worker(tenant.cluster, "1mbit")

    tenant.invoke(event="x" * 1_000_000, InvocationType="Event")

    assert runs_within(tenant, 1, 3_000_000)


@known_bug("large_events_never_run_on_slow_link")
def test_an_event_that_is_throttled_when_its_payload_has_arrived_is_not_sent_again(tenant, one_dispatcher):
    size, runs = 500_000, partial(tenant.cluster.metric, "worker", "lanternfish_worker_runs_total")
    limit_link_to_worker(tenant.cluster, "2mbit")
    tenant.invoke(event="x" * size, InvocationType="Event")
    eventually(lambda: bytes_sent_to_worker() > size / 10)

    tenant.client.put_function_concurrency(FunctionName="sample", ReservedConcurrentExecutions=0)
    if bytes_sent_to_worker() > size:
        pytest.skip("the machine is too slow to throttle the event while it travels")
    eventually(lambda: bytes_sent_to_worker() > size)
    # The worker keeps it for 3 s.
    time.sleep(6)
    if runs() > 1:
        pytest.skip("it has run with its first lease")
    tenant.client.delete_function_concurrency(FunctionName="sample")

    symptom(not runs_within(tenant, 1, 1.9 * size), "the link carried it twice")
