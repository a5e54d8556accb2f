"""Mappings keep moving and keep to their limits, and say so when they are held up."""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_mappings
import urllib3
from confluent_kafka.admin import NewPartitions
from harness import at_once, eventually, known_bug, run, symptom, zip_of
from harness.brokers import PLAIN
from harness.events import runs
from harness.links import dial
from harness.relay import relay
from harness.triggers import DispatcherFaults, tenant_of_each_dispatcher, triggers
from test_mappings import connect, last_result, numbers, set_up, until_problem
from test_slow_link_to_worker import limit_link_to_worker, runs_within

pytestmark = pytest.mark.xdist_group("mapping-progress")

brokers, cluster, tenant = test_mappings.brokers, test_mappings.cluster, test_mappings.tenant


def peak(done):
    return max(sum(other["began"] <= run["began"] < other["ended"] for other in done) for run in done)


def test_a_failing_topics_backlog_holds_up_neither_its_other_partitions_nor_a_queue(tenant, brokers):
    code = (
        "def handler(event, context):\n print('ran', [*event['records'].values()][0][0]['partition'])\n 1 / 0"
    )
    tenant.deploy("audit", code=zip_of({"index.py": code}))
    tenant.client.put_function_concurrency(FunctionName="audit", ReservedConcurrentExecutions=16)
    topic, queue = brokers.topic(partitions=16), brokers.queue()
    backlog = [{"lane": n % 16, "pad": "x" * 50_000} for n in range(1600)]
    topic.send(backlog, topic.producer(**{"compression.type": "lz4"}))
    mapping = tenant.client.create_event_source_mapping(FunctionName="audit", BatchSize=2, **topic.source)

    eventually(lambda: set(runs(tenant, "audit")) == set(range(16)))
    queue.send([{"n": 0}])
    connect(tenant, queue.source)

    eventually(lambda: numbers(tenant) == [0])
    tenant.client.delete_event_source_mapping(UUID=mapping["UUID"])


def test_a_stuck_partition_and_its_lag_are_shown_though_another_succeeds(tenant, brokers):
    topic = brokers.topic(partitions=2)
    topic.send([{"n": -1, "fail_until": time.time() + 3600, "throw": True}])
    uuid = connect(tenant, topic.source)
    until_problem(tenant, uuid, "out of stamps")

    topic.send([{"n": -2}] * 500)
    eventually(lambda: triggers(tenant)[uuid]["lag"] == 501)
    for n in range(3):
        topic.send([{"n": n, "lane": 1}])
        eventually(lambda n=n: n in numbers(tenant))
        assert last_result(tenant, uuid).startswith("PROBLEM")

    others = {"Filters": [{"Pattern": '{"value": {"n": [0]}}'}]}
    tenant.client.update_event_source_mapping(UUID=uuid, FilterCriteria=others)
    eventually(lambda: (last_result(tenant, uuid), triggers(tenant)[uuid]["lag"]) == ("OK", 0))


def test_refused_commits_are_shown_and_hide_no_new_partition(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0}])
    uuid, admin = connect(tenant, topic.source), topic.admin()
    eventually(topic.is_drained)
    with topic.consumer() as consumer:
        consumer.subscribe([brokers.topic(partitions=1).name])
        eventually(lambda: not consumer.poll(0.1) and consumer.assignment())
        topic.send([{"n": 1}])
        until_problem(tenant, uuid, "other consumers")

        admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
        eventually(lambda: len(admin.list_topics(topic.name).topics[topic.name].partitions) == 2)
        topic.send([{"n": 2, "lane": 1}])

        eventually(lambda: numbers(tenant) == [0, 1, 2])
        assert last_result(tenant, uuid).startswith("PROBLEM")


def test_a_topic_and_a_queue_together_leave_a_tenth_of_the_limit_to_invokes(cluster, brokers):
    tenant, topic, queue = set_up(cluster.new_tenant(10)), brokers.topic(partitions=12), brokers.queue()
    for source in topic, queue:
        source.send([{"n": n, "lane": n % 12, "sleep": 1} for n in range(24)])
        connect(tenant, source.source, BatchSize=1)

    assert peak(eventually(lambda: len(it := runs(tenant)) >= 48 and it)) <= 9


def test_a_hand_over_keeps_to_the_maximum_concurrency_and_to_a_partitions_order(cluster, brokers):
    by_queue, by_topic, busy = (set_up(tenant_of_each_dispatcher(cluster)[0]) for _ in range(3))
    queue, topic, backlog = brokers.queue(), brokers.topic(partitions=1), brokers.queue()
    cluster.cli("tenant", "limit", busy.name, 10)
    for it in by_queue, by_topic, busy:
        it.client.update_function_configuration(FunctionName="mail", Timeout=30)
    cluster.cli("node", "stop", DispatcherFaults.NAME)
    queue.send([{"n": n, "sleep": 8 if n in (1, 2) else 0.1} for n in range(6)])
    topic.send([{"n": n, "sleep": 8 if n == 1 else 0.1} for n in range(3)])
    backlog.send([{"n": n, "sleep": 5} for n in range(10)])
    connect(busy, backlog.source, BatchSize=1)
    connect(by_queue, queue.source, BatchSize=1, ScalingConfig={"MaximumConcurrency": 2})
    connect(by_topic, topic.source, BatchSize=1)
    eventually(lambda: numbers(by_queue) and numbers(by_topic))

    cluster.cli("node", "start", DispatcherFaults.NAME)

    eventually(lambda: len(set(numbers(by_queue))) == 6 and 2 in numbers(by_topic))
    assert (peak(runs(by_queue)), numbers(by_topic)) == (2, [0, 1, 2])
    assert peak(eventually(lambda: len(it := runs(busy)) >= 10 and it)) <= 9


def test_the_runs_of_a_killed_dispatcher_count_against_the_maximum_concurrency(cluster, brokers):
    tenant, queue, faults = (
        set_up(tenant_of_each_dispatcher(cluster)[0]),
        brokers.queue(),
        DispatcherFaults(cluster),
    )
    tenant.client.update_function_configuration(FunctionName="mail", Timeout=900)
    faults.until_working()
    queue.send([{"n": n, "sleep": 8 if n in (1, 2) else 0.1} for n in range(6)])
    connect(tenant, queue.source, BatchSize=1, ScalingConfig={"MaximumConcurrency": 2})
    eventually(lambda: numbers(tenant))

    with faults.killed():
        eventually(lambda: len(set(numbers(tenant))) == 6)

    assert peak(runs(tenant)) <= 2


def test_a_functions_later_invokes_are_not_taken_for_a_killed_dispatchers_runs(cluster, brokers):
    tenant, queue = set_up(tenant_of_each_dispatcher(cluster)[0]), brokers.queue(VisibilityTimeout=2)
    faults, is_over = DispatcherFaults(cluster), threading.Event()
    faults.until_working()
    connect(tenant, queue.source, ScalingConfig={"MaximumConcurrency": 2})

    def act(index):
        while index and not is_over.is_set():
            tenant.invoke("mail", {"Records": [{"body": json.dumps({"n": -1, "sleep": 1 + index / 7})}]})
        try:
            if not index:
                eventually(lambda: numbers(tenant))
                with faults.killed():
                    queue.send([{"n": 0}])
                    eventually(lambda: 0 in numbers(tenant), within=45)
        finally:
            is_over.set()

    at_once(5, act)


@pytest.mark.parametrize("change", [None, "reservation", "move"])
def test_a_batch_does_not_overlap_its_repeat_when_its_dispatcher_is_killed(cluster, brokers, change):
    tenant, topic = set_up(tenant_of_each_dispatcher(cluster)[0]), brokers.topic(partitions=1)
    faults = DispatcherFaults(cluster)
    faults.until_working()
    topic.send([{"n": 0}, {"n": 1, "sleep": 8}, {"n": 2}])
    connect(tenant, topic.source, BatchSize=1)
    eventually(lambda: numbers(tenant))

    with ThreadPoolExecutor() as pool:
        if change == "reservation":
            tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=10)
        if change == "move":
            target = 1 - partition_of(tenant)
            # It returns only when the run has ended.
            pool.submit(cluster.cli, "partition", "take", target, "--tenant", tenant.name)
            eventually(lambda: partition_of(tenant) == target)
        with faults.killed():
            eventually(lambda: set(numbers(tenant)) == {0, 1, 2})

    assert peak(runs(tenant)) == 1


def partition_of(tenant):
    listed = json.loads(tenant.cluster.cli("tenant", "list", "--json").stdout)
    return next(it["partition"] for it in listed if it["name"] == tenant.name)


def test_nor_when_only_the_link_to_its_worker_breaks(cluster, tenant, brokers):
    topic, client = brokers.topic(partitions=1), tenant.client
    topic.send([{"n": 0}, {"n": 1, "sleep": 5}, {"n": 2}])
    client.update_function_configuration(FunctionName="mail", Timeout=900)
    client.create_alias(FunctionName="mail", Name="blue", FunctionVersion="$LATEST")
    uuid = client.create_event_source_mapping(FunctionName="mail:blue", BatchSize=1, **topic.source)["UUID"]
    eventually(lambda: numbers(tenant))
    # The wait ends with the run, though its alias has gone.
    client.update_event_source_mapping(UUID=uuid, FunctionName="mail")
    client.delete_alias(FunctionName="mail", Name="blue")

    for index in range(len(cluster.nodes("worker"))):
        with dial(cluster, "worker", index=index) as link:
            host, port = link.getpeername()
        assert "ESTAB" in run("ss", "-tK", "dst", f"{host}:{port}").stdout

    eventually(lambda: 2 in numbers(tenant))
    assert peak(runs(tenant)) == 1
    if numbers(tenant).count(1) == 1:
        pytest.skip("the machine is too slow to break the link while the run lasts")


def test_a_paused_dispatcher_does_not_run_a_batch_beside_its_repeat(brokers, own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, topic = set_up(tenant_of_each_dispatcher(cluster)[0]), brokers.topic(partitions=1)
    faults, producer, asks = DispatcherFaults(cluster), topic.producer(), threading.Event()
    asks.set()
    relay(cluster, faults.NAME, "placement", lambda *_: asks.wait())
    faults.until_working()
    topic.send([{"n": 0}], producer)
    connect(tenant, topic.source, BatchSize=1)
    eventually(topic.is_drained)
    asks.clear()
    sent_at = time.monotonic()
    topic.send([{"n": 1, "sleep": 3}, {"n": 2}], producer)
    # By then etcd has confirmed its settings, and it is asking for a lease. It does so for 2 s, which a takeover only just fits in.
    time.sleep(0.15)
    with faults.paused():
        time.sleep(1.7)
    asks.set()
    is_still_asking = time.monotonic() < sent_at + 2

    eventually(lambda: topic.is_drained() and 2 in numbers(tenant))
    assert peak(runs(tenant)) == 1
    successor = urllib3.request("GET", cluster.node("dispatcher-1")["metrics"]).data
    if not (is_still_asking and b"lanternfish_mapping_messages_total{" in successor):
        pytest.skip("the machine is too slow to take the shard over while the call lasts")


def test_a_poller_that_is_always_late_does_not_receive_its_own_message_for_ever(tenant, brokers):
    queue = brokers.queue(VisibilityTimeout=1)
    queue.send([{"n": 0, "sleep": 1.5}])

    with brokers.sqs_proxy(lambda operation: operation.endswith("Batch") and time.sleep(1.5)) as access:
        uuid = connect(tenant, queue.source, **access)

        eventually(lambda: queue.is_drained() or len(numbers(tenant)) > 8)
        assert queue.is_drained()
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_a_batch_that_takes_far_longer_than_its_timeout_to_reach_a_worker_is_run(brokers, own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--dispatchers", 1)
    tenant, topic = set_up(cluster.new_tenant()), brokers.topic(partitions=1)
    tenant.deploy("quick", code=zip_of({"index.py": "def handler(*_): pass"}), Timeout=1)
    eventually(lambda: "FunctionError" not in tenant.invoke("quick").response)
    runs_before = cluster.metric("worker", "lanternfish_worker_runs_total")
    topic.send([{"pad": "x" * 750_000}])
    limit_link_to_worker(cluster, "1mbit")
    try:
        tenant.client.create_event_source_mapping(FunctionName="quick", **topic.source)

        assert runs_within(tenant, runs_before, 3_000_000)
    finally:
        run("tc", "qdisc", "del", "dev", "lo", "root")


def test_a_record_that_always_fails_is_neither_committed_nor_overtaken_until_it_succeeds(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0, "fail_until": time.time() + 3600, "throw": True}, {"n": 1}])
    uuid = connect(tenant, topic.source, BatchSize=1)

    assert set(eventually(lambda: len(it := numbers(tenant)) >= 6 and it)) == {0}
    assert "out of stamps" in last_result(tenant, uuid) and triggers(tenant)[uuid]["lag"] == 2
    code = test_mappings.HANDLER.replace('"throw" in bodies[0]', "False")
    tenant.client.update_function_code(FunctionName="mail", ZipFile=zip_of({"index.py": code}))

    eventually(lambda: topic.is_drained() and numbers(tenant)[-2:] == [0, 1])


BEYOND_A_BATCH = known_bug("kafka_record_holds_up_its_partition")


@pytest.mark.parametrize("mib", [31, pytest.param(33, marks=BEYOND_A_BATCH)])
def test_a_record_that_is_too_large_for_a_clients_invoke_runs_alone(tenant, brokers, mib):
    code = """
def handler(event, context):
    print("ran", [len(it["value"]) * 3 // 4 >> 20 for it in sum(event["records"].values(), [])])
"""
    tenant.deploy("large", code=zip_of({"index.py": code}), MemorySize=512, Timeout=60)
    topic = brokers.topic(partitions=1)
    producer = topic.producer(**{"compression.type": "zstd", "message.max.bytes": 40 << 20})
    for pad in "", "x" * (mib << 20), "":
        topic.send([{"pad": pad}], producer)

    uuid = tenant.client.create_event_source_mapping(FunctionName="large", **topic.source)["UUID"]

    eventually(lambda: topic.is_drained() or "too " in last_result(tenant, uuid))
    is_drained, shown = topic.is_drained(), last_result(tenant, uuid)
    tenant.client.delete_event_source_mapping(UUID=uuid)
    symptom(not is_drained and "too large" in shown, shown)
    assert is_drained
    assert eventually(lambda: len(it := runs(tenant, "large")) >= 3 and it) == [[0], [mib], [0]]


def test_a_topics_default_window_is_half_a_second_until_one_is_set(tenant, brokers):
    topic = brokers.topic(partitions=1)
    producer, uuid = topic.producer(), connect(tenant, topic.source)

    def wait(n):
        sent_at = time.time()
        topic.send([{"n": n}], producer)
        return (
            eventually(lambda: [it for it in runs(tenant) if it["bodies"] == [{"n": n}]])[0]["began"]
            - sent_at
        )

    assert min(map(wait, range(3))) >= 0.5
    tenant.client.update_event_source_mapping(UUID=uuid, MaximumBatchingWindowInSeconds=0)
    assert any(wait(n) < 0.5 for n in range(3, 30))


def test_a_throttled_fetch_is_no_error(tenant, brokers):
    def set_quota(*change):
        flags = f"--bootstrap-server {PLAIN} --alter --entity-type clients --entity-name lanternfish".split()
        subprocess.run(brokers.java("kafka", "kafka.admin.ConfigCommand", *flags, *change), check=True)

    tenant.client.update_function_code(
        FunctionName="mail", ZipFile=zip_of({"index.py": "def handler(*_): pass"})
    )
    topic = brokers.topic(partitions=1)
    topic.send([{"pad": "x" * 100_000}] * 80)
    # This makes the coordinator ready.
    eventually(lambda: topic.is_drained() is False)
    set_quota("--add-config", "consumer_byte_rate=500000")
    try:
        uuid = connect(tenant, topic.source, BatchSize=10)
        eventually(topic.is_drained)
    finally:
        set_quota("--delete-config", "consumer_byte_rate")

    assert "Fetch" not in (triggers(tenant)[uuid]["last_error"] or "")


def test_a_partition_follows_its_new_leader_though_the_old_one_still_answers(tenant, brokers):
    # This puts the groups' offsets on the first broker.
    eventually(lambda: brokers.topic(partitions=1).is_drained() is False)
    with brokers.topic_with_remote_leader() as (topic, is_linked):
        uuid = connect(tenant, topic.source)
        topic.send([{"n": 0}])
        eventually(lambda: numbers(tenant) == [0])

        def leader():
            admin = topic.admin()
            return admin.list_topics(timeout=30).topics[topic.name].partitions[0].leader

        is_linked.clear()
        eventually(lambda: leader() == 1)
        topic.send([{"n": 1}])

        eventually(lambda: numbers(tenant) == [0, 1])
        tenant.client.delete_event_source_mapping(UUID=uuid)
