"""A mapping drops only what surely does not match its latest filters, and its own doings cost no message its run."""

import json
import threading
import time
from dataclasses import replace

import pytest
import test_mappings
from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic
from harness import eventually, zip_of
from harness.brokers import BROKERS, NETWORK, PLAIN, Topic
from harness.events import runs
from harness.relay import relay
from harness.triggers import DispatcherFaults, tenant_of_each_dispatcher
from test_mappings import connect, last_result, numbers, set_up

pytestmark = pytest.mark.xdist_group("mapping-losses")

brokers, cluster, tenant = test_mappings.brokers, test_mappings.cluster, test_mappings.tenant


def filters(pattern, field="body"):
    return {"FilterCriteria": {"Filters": [{"Pattern": json.dumps({field: pattern})}]}}


def queue_with_one_receive(brokers, **attributes):
    """A message that comes back to it is dead-lettered."""
    policy = {"deadLetterTargetArn": brokers.queue().arn, "maxReceiveCount": 1}
    return brokers.queue(RedrivePolicy=json.dumps(policy), **attributes)


def hidden(queue):
    name = "ApproximateNumberOfMessagesNotVisible"
    return int(queue.sqs.get_queue_attributes(QueueUrl=queue.url, AttributeNames=[name])["Attributes"][name])


def test_a_filter_reads_any_json_and_names_with_dots(tenant, brokers):
    nested, dotted = brokers.queue(), brokers.queue()
    connect(tenant, nested.source, **filters({"order": {"state": ["paid"]}}))
    connect(tenant, dotted.source, **filters({"order.state": ["paid"]}))

    odd = [(nested, r'"\ud83d"'), (nested, "1e400"), (nested, "[" * 140 + "]" * 140), (dotted, "0")]
    for n, (queue, value) in enumerate(odd):
        for number, state in (n, "paid"), (-1, "open"):
            body = f'{{"n": {number}, "odd": {value}, "order": {{"state": "{state}"}}}}'
            queue.sqs.send_message(QueueUrl=queue.url, MessageBody=body)

    eventually(lambda: nested.is_drained() and dotted.is_drained())
    eventually(lambda: sorted(numbers(tenant)) == [0, 1, 2, 3])


def test_latest_is_the_topics_end_at_creation_whatever_its_records_timestamps(tenant, brokers):
    topic, later = brokers.topic(partitions=1), Topic("later", 1, group="later")
    topic.send([{"n": -1}], timestamp=int((time.time() + 1800) * 1000))
    uuids = [connect(tenant, it.source, StartingPosition="LATEST", Enabled=False) for it in (topic, later)]
    admin = topic.admin()
    admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    admin.create_topics([NewTopic(later.name, 1)])[later.name].result()
    eventually(lambda: later.name in admin.list_topics().topics)

    topic.send([{"n": 0}, {"n": 1, "lane": 1}], timestamp=int((time.time() - 60) * 1000))
    later.send([{"n": 2}], timestamp=int((time.time() - 60) * 1000))
    for uuid in uuids:
        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    eventually(lambda: sorted(numbers(tenant)) == [0, 1, 2])


def test_a_latest_mapping_with_no_stored_ends_reads_all_of_a_later_partition(cluster, brokers):
    tenant, topic = set_up(cluster.new_tenant(), network=None), brokers.topic(partitions=1)
    a_minute_ago = int((time.time() - 60) * 1000)
    topic.send([{"n": -1}], timestamp=a_minute_ago)
    uuid = connect(tenant, topic.source, StartingPosition="LATEST")
    cluster.cli("tenant", "grant", tenant.name, NETWORK)
    eventually(topic.is_drained)
    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=False)
    admin = topic.admin()
    admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    eventually(lambda: len(admin.list_topics(topic.name).topics[topic.name].partitions) == 2)

    topic.send([{"n": 0, "lane": 1}], timestamp=a_minute_ago)
    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    eventually(lambda: numbers(tenant) == [0])


def test_a_topic_that_is_made_anew_during_a_run_is_read_from_its_beginning(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0}, {"n": 1, "sleep": 6}])
    connect(tenant, topic.source, BatchSize=1)
    eventually(lambda: numbers(tenant))
    admin = topic.admin()

    admin.delete_topics([topic.name])[topic.name].result()
    admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result()
    topic.send([{"n": n} for n in range(2, 7)])

    eventually(lambda: set(numbers(tenant)) == set(range(7)))


def test_a_deleted_mappings_last_run_neither_undoes_a_reset_nor_overlaps_its_successor(tenant, brokers):
    topic = brokers.topic(partitions=2)
    topic.send([{"n": 0, "sleep": 6}, {"n": 1, "lane": 1}])
    began, uuid = time.monotonic(), connect(tenant, topic.source)
    with topic.consumer() as consumer:
        eventually(lambda: numbers(tenant))
        tenant.client.delete_event_source_mapping(UUID=uuid)
        consumer.commit(offsets=[TopicPartition(topic.name, 0, 0)], asynchronous=False)
    if time.monotonic() > began + 4.5:
        pytest.skip("the machine is too slow to reset the group during the run")

    connect(tenant, topic.source)

    eventually(lambda: numbers(tenant).count(0) == 2)
    first, again = sorted((run["began"], run["ended"]) for run in runs(tenant) if run["bodies"][0]["n"] == 0)
    assert again[0] >= first[1]


@pytest.mark.xfail(reason="journal/bugs/latest_skips_start_of_recreated_topic.md")
def test_latest_reads_all_of_a_topic_that_was_made_anew_while_nothing_polled(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": -1}])
    uuid, admin = connect(tenant, topic.source, StartingPosition="LATEST", Enabled=False), topic.admin()
    admin.delete_topics([topic.name])[topic.name].result()
    admin.create_topics([NewTopic(topic.name, 1)])[topic.name].result()
    topic.send([{"n": 0}, {"n": 1}])

    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    assert eventually(lambda: numbers(tenant))[0] == 0


def test_a_tombstone_passes_a_filter_and_header_bytes_are_signed(tenant, brokers):
    code = "import json\ndef handler(event, context): print('ran', json.dumps(event['records']))"
    tenant.client.update_function_code(FunctionName="mail", ZipFile=zip_of({"index.py": code}))
    topic = brokers.topic(partitions=1)
    producer = topic.producer()
    producer.produce(topic.name, None, key=b"7", headers={"by": "ø"})
    producer.flush()

    connect(tenant, topic.source, **filters({"n": [1]}, "value"))

    [record] = eventually(lambda: runs(tenant))[0][f"{topic.name}-0"]
    assert record["headers"] == [{"by": [-61, -72]}] and "value" not in record


def test_changes_and_a_hand_over_use_up_no_receive_of_a_waiting_message(cluster, brokers):
    tenant, queue = set_up(tenant_of_each_dispatcher(cluster)[0]), queue_with_one_receive(brokers)
    tenant.deploy("other")
    DispatcherFaults(cluster).until_working()
    uuid = connect(tenant, queue.source, BatchSize=100, MaximumBatchingWindowInSeconds=300)
    queue.send([{"n": 0}])
    eventually(lambda: hidden(queue) == 1)

    tenant.client.put_function_concurrency(FunctionName="other", ReservedConcurrentExecutions=5)
    tenant.client.update_event_source_mapping(UUID=uuid, BatchSize=50)
    queue.send([{"n": 1}])
    eventually(lambda: hidden(queue) == 2)
    cluster.cli("node", "stop", DispatcherFaults.NAME)
    cluster.cli("node", "start", DispatcherFaults.NAME)

    eventually(lambda: numbers(tenant) == [0, 1] and queue.is_drained())


def test_neither_a_moment_without_concurrency_nor_down_uses_up_a_receive(brokers, own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, queue = set_up(cluster.new_tenant()), queue_with_one_receive(brokers)
    tenant.invoke("mail", {"Records": [{"body": '{"n": -1}'}]})
    uuid = connect(tenant, queue.source, BatchSize=100, MaximumBatchingWindowInSeconds=300)
    queue.send([{"n": 0}])
    eventually(lambda: hidden(queue) == 1)

    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
    eventually(lambda: "limit is 0" in last_result(tenant, uuid))
    tenant.client.delete_function_concurrency(FunctionName="mail")
    eventually(lambda: "limit is 0" not in last_result(tenant, uuid))
    cluster.down()
    cluster.up()

    eventually(lambda: numbers(tenant) == [-1, 0])


def test_latest_holds_beside_a_silent_broker_and_in_a_group_with_some_offsets(cluster, tenant, brokers):
    late, topic = set_up(cluster.new_tenant(), network=None), brokers.topic(partitions=2)
    a_minute_ago, used = int((time.time() - 60) * 1000), replace(topic, group="used")
    topic.send([{"n": -1, "lane": lane} for lane in range(2)], timestamp=a_minute_ago)
    with used.consumer() as consumer:
        consumer.commit(offsets=[TopicPartition(topic.name, 0, 1)], asynchronous=False)
    connect(late, used.source, StartingPosition="LATEST")
    cluster.cli("tenant", "grant", late.name, NETWORK)
    with brokers.listening(7200):
        connect(tenant, topic.at(f"{BROKERS}:7200", PLAIN), StartingPosition="LATEST")

        topic.send([{"n": 0}], timestamp=a_minute_ago)

        eventually(lambda: topic.is_drained() and used.is_drained())
        assert [eventually(lambda it=it: numbers(it)) for it in (tenant, late)] == [[0], [0]]


def test_answers_that_take_long_over_a_slow_link_are_read_to_their_end(tenant, brokers):
    code = "def handler(event, context): print('ran', len(event.get('Records', 'k')))"
    tenant.client.update_function_code(FunctionName="mail", ZipFile=zip_of({"index.py": code}))
    queue, topic = queue_with_one_receive(brokers, VisibilityTimeout=60), brokers.topic(partitions=1)
    for _ in range(4):
        queue.send([{"pad": "x" * 200_000}])
    topic.send([{"pad": "x" * 800_000}])

    # Together they take 13 s.
    with brokers.slow_link("1mbit"):
        connect(tenant, queue.source)
        connect(tenant, topic.source)

        eventually(lambda: sum(runs(tenant)) == 5)


def test_lambdas_own_permissions_are_enough_and_a_failed_deletion_is_tried_again(tenant, brokers):
    queue, outage = brokers.queue(VisibilityTimeout=300), [503] * 4
    queue.send([{"n": n} for n in range(30)])

    def refusal(operation):
        if operation == "DeleteMessageBatch":
            return outage and outage.pop()
        return operation not in ("ReceiveMessage", "GetQueueAttributes") and 403

    with brokers.sqs_proxy(refusal) as access:
        uuid = connect(tenant, queue.source, BatchSize=30, MaximumBatchingWindowInSeconds=5, **access)

        eventually(lambda: queue.is_drained() and sorted(numbers(tenant)) == list(range(30)))
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_dispatchers_that_have_missed_a_change_drop_nothing_by_the_old_filters(cluster, tenant, brokers):
    is_connected, queue, topic = threading.Event(), brokers.queue(), brokers.topic(partitions=1)
    is_connected.set()
    for node in cluster.nodes("dispatcher"):
        relay(cluster, node["name"], "etcd", lambda *_: None, before_receiving=lambda *_: is_connected.wait())
    fields = {"body": queue, "value": topic}
    uuids = {field: connect(tenant, it.source, **filters({"n": [0]}, field)) for field, it in fields.items()}
    for source in queue, topic:
        source.send([{"n": 0}])
    eventually(lambda: numbers(tenant) == [0, 0])

    is_connected.clear()
    try:
        for field, source in fields.items():
            tenant.client.update_event_source_mapping(UUID=uuids[field], **filters({"n": [0, 1]}, field))
            source.send([{"n": 1}, {"n": 2}])
        for uuid in uuids.values():
            eventually(lambda uuid=uuid: "latest settings" in last_result(tenant, uuid))
    finally:
        is_connected.set()

    eventually(lambda: queue.is_drained() and topic.is_drained())
    eventually(lambda: numbers(tenant) == [0, 0, 1, 1])
