"""A mapping drops only what surely does not match its latest filters, and its own doings cost no message its run."""

import json
import socket
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial

import pytest
import test_mappings
from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import NewPartitions, NewTopic
from harness import Hold, eventually, known_bug, refused, symptom, zip_of
from harness.brokers import BROKERS, NETWORK, PLAIN, RELAY_PORT, RELAYED_PORT, Topic
from harness.events import runs
from harness.relay import relay
from harness.triggers import DispatcherFaults, tenant_of_each_dispatcher, triggers
from test_mappings import connect, last_result, numbers, set_up

pytestmark = pytest.mark.xdist_group("mapping-losses")

brokers, cluster, tenant = test_mappings.brokers, test_mappings.cluster, test_mappings.tenant

COMPACTION = {"cleanup.policy": "compact", "segment.ms": "1", "min.cleanable.dirty.ratio": "0"}
# The keys of Kafka's calls.
FETCH, METADATA, OFFSET_FETCH, API_VERSIONS = 1, 3, 9, 18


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


def test_latest_is_refused_while_no_broker_can_say_where_the_topic_ends(cluster, brokers):
    tenant, topic = set_up(cluster.new_tenant(), network=None), brokers.topic(partitions=1)

    with refused(400, "InvalidParameterValueException", "where the topic ends"):
        connect(tenant, topic.source, StartingPosition="LATEST")

    cluster.cli("tenant", "grant", tenant.name, NETWORK)
    connect(tenant, topic.source, StartingPosition="LATEST")
    topic.send([{"n": 0}], timestamp=int((time.time() - 60) * 1000))
    eventually(lambda: numbers(tenant) == [0])


def make_anew(topic, **settings):
    admin = topic.admin()
    admin.delete_topics([topic.name])[topic.name].result()
    admin.create_topics([NewTopic(topic.name, 1, **settings)])[topic.name].result()


def test_a_topic_that_is_made_anew_during_a_run_is_read_from_its_beginning(tenant, brokers):
    topic = brokers.topic(partitions=1)
    topic.send([{"n": 0}, {"n": 1, "sleep": 6}])
    connect(tenant, topic.source, BatchSize=1)
    eventually(lambda: numbers(tenant))

    make_anew(topic)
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


@pytest.mark.parametrize("end", ["record", "marker", "expired"])
def test_latest_reads_all_of_a_topic_that_was_made_anew_while_nothing_polled(tenant, brokers, end):
    def send(topic, n, seconds_ahead):
        producer = topic.producer(**{"transactional.id": f"{topic.name}/{n}"} if end == "marker" else {})
        if end == "marker":
            producer.init_transactions()
            producer.begin_transaction()
        topic.send([{"n": n}], producer, timestamp=int((time.time() + seconds_ahead) * 1000))
        if end == "marker":
            producer.commit_transaction()

    topic, kept, uuids = brokers.topic(partitions=1), brokers.topic(partitions=1), []
    for it in topic, kept:
        send(it, -1, 1800)
        if end == "expired":
            admin, first = it.admin(), TopicPartition(it.name, 0, 1)
            admin.delete_records([first])[first].result()
        uuids.append(connect(tenant, it.source, StartingPosition="LATEST", Enabled=False))
    make_anew(topic)
    for n, it in enumerate([topic, topic, kept]):
        send(it, n, -600)

    for uuid in uuids:
        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    assert sorted(eventually(lambda: {1, 2} <= set(it := numbers(tenant)) and it)) == [0, 1, 2]


def has_gap(topic):
    """Whether compaction has removed its second record."""
    with replace(topic, group="onlooker").consumer() as consumer:
        consumer.assign([TopicPartition(topic.name, 0, 1)])
        return (record := consumer.poll(10)) is not None and record.offset() == 2


def test_latest_needs_no_timestamps_when_the_record_before_its_end_has_gone(tenant, brokers):
    """Both topics have a gap there, as after compaction."""
    topic, kept, uuids = brokers.topic(partitions=1), brokers.topic(partitions=1), []

    def send(topic, n, key, seconds_ahead=-600):
        topic.send([{"n": n}], key=key, timestamp=int((time.time() + seconds_ahead) * 1000))

    for it in topic, kept:
        make_anew(it, config=COMPACTION)
        send(it, -1, "a", 1800)
        send(it, -2, "b", 1801)
        uuids.append(connect(tenant, it.source, StartingPosition="LATEST", Enabled=False))
    make_anew(topic, config=COMPACTION)
    for n, key in enumerate("abbc"):
        send(topic, n, key)
    for n, key in enumerate("bc", 4):
        send(kept, n, key, 1800 + n)
    eventually(lambda: has_gap(topic) and has_gap(kept))

    for uuid in uuids:
        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    assert sorted(eventually(lambda: {3, 5} <= set(it := numbers(tenant)) and it)) == [0, 2, 3, 4, 5]


@contextmanager
def kafka_proxy(brokers, before_call, has_ids, fetches_by_id=True, call=FETCH):
    """Gives its address. It can hide the calls that brokers lack before Kafka 2.8, which has IDs, or 3.1, which fetches by them."""
    newest = {METADATA: 9, FETCH: 12} if not has_ids else {} if fetches_by_id else {FETCH: 12}

    def receive(link):
        length = link.recv(4, socket.MSG_WAITALL)
        if not length:
            raise ConnectionError
        return length + link.recv(int.from_bytes(length), socket.MSG_WAITALL)

    def converse(near):
        with suppress(OSError), near, socket.create_connection((BROKERS, RELAYED_PORT)) as far:
            while request := receive(near):
                if (key := int.from_bytes(request[4:6])) == call:
                    before_call()
                far.sendall(request)
                answer = bytearray(receive(far))
                for entry in range(14, len(answer), 6) if key == API_VERSIONS else []:
                    answer[entry + 5] = newest.get(
                        int.from_bytes(answer[entry : entry + 2]), answer[entry + 5]
                    )
                near.sendall(answer)

    def accept(listener):
        with suppress(OSError):
            while True:
                threading.Thread(target=converse, args=[listener.accept()[0]], daemon=True).start()

    with brokers.listening(RELAY_PORT) as listener:
        threading.Thread(target=accept, args=[listener], daemon=True).start()
        try:
            yield f"{BROKERS}:{RELAY_PORT}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(("has_ids", "fetch_is"), [(True, "lost"), (True, "late"), (False, "lost")])
def test_a_topic_that_is_made_anew_is_noticed_though_all_of_the_old_ones_records_had_expired(
    tenant, brokers, has_ids, fetch_is
):
    topic, is_armed, is_held, is_made = brokers.topic(partitions=1), *(threading.Event() for _ in range(3))
    topic.send([{"n": -1}, {"n": -2}])
    admin, end = topic.admin(), TopicPartition(topic.name, 0, 2)
    admin.delete_records([end])[end].result()

    def before_fetch():
        if is_armed.is_set() and not is_made.is_set():
            is_held.set()
            # Longer than a broker may itself hold a fetch.
            time.sleep(3.2 * (fetch_is == "late"))
            is_made.wait()
            if fetch_is == "lost":
                raise ConnectionError

    with kafka_proxy(brokers, before_fetch, has_ids) as address:
        uuid = connect(tenant, topic.at(address))
        eventually(topic.is_drained)
        is_armed.set()
        eventually(is_held.is_set)
        make_anew(topic)
        topic.send([{"n": n} for n in range(4)])
        is_made.set()

        eventually(lambda: set(numbers(tenant)) == {0, 1, 2, 3})
        tenant.client.delete_event_source_mapping(UUID=uuid)


@pytest.mark.parametrize("release", ["2.7", "2.8", "3.1"])
def test_a_topic_that_is_made_anew_during_a_short_run_is_read_from_its_beginning(tenant, brokers, release):
    topic = brokers.topic(partitions=1)
    producer = topic.producer(**{"retry.backoff.ms": 10, "topic.metadata.refresh.fast.interval.ms": 10})
    with kafka_proxy(brokers, lambda: None, release >= "2.8", release >= "3.1") as address, Hold() as hold:
        uuid = connect(tenant, topic.at(address), MaximumBatchingWindowInSeconds=0)
        topic.send([{"n": 0}])
        eventually(topic.is_drained)
        topic.send([{"n": 1} | hold.event])
        eventually(lambda: hold.runs)

        make_anew(topic)
        topic.send([{"n": n} for n in range(2, 6)], producer)
        hold.release()

        assert set(eventually(lambda: 5 in (it := numbers(tenant)) and it)) == set(range(6))
        tenant.client.delete_event_source_mapping(UUID=uuid)


@pytest.mark.parametrize("release", ["2.7", "2.8", "3.1"])
def test_so_is_one_that_is_made_anew_while_a_fetch_is_on_its_way(tenant, brokers, release):
    topic, is_armed, is_held, is_made = brokers.topic(partitions=1), *(threading.Event() for _ in range(3))
    topic.send([{"n": 0}, {"n": 1}])

    def before_fetch():
        if is_armed.is_set():
            is_held.set()
            is_made.wait()

    with kafka_proxy(brokers, before_fetch, release >= "2.8", release >= "3.1") as address:
        uuid = connect(tenant, topic.at(address))
        eventually(topic.is_drained)
        is_armed.set()
        eventually(is_held.is_set)

        make_anew(topic)
        topic.send([{"n": n} for n in range(2, 6)])
        is_made.set()

        assert set(eventually(lambda: 5 in (it := numbers(tenant)) and it)) == set(range(6))
        tenant.client.delete_event_source_mapping(UUID=uuid)


def committed(topic):
    with topic.consumer() as consumer:
        return consumer.committed([TopicPartition(topic.name, 0)], 30)[0]


def reset(topic, offset, keeps_mark):
    """As Kafka's tools do, or as a script that changes only the offset of what it has read."""
    metadata = committed(topic).metadata if keeps_mark else ""
    with topic.consumer() as consumer:
        consumer.commit(offsets=[TopicPartition(topic.name, 0, offset, metadata)], asynchronous=False)


@pytest.mark.parametrize("case", ["back", "back_with_our_mark", "past_a_failing_record", "during_a_run"])
def test_an_offset_that_is_reset_while_its_mapping_is_enabled_is_obeyed(tenant, brokers, case):
    """Kafka has no conditional commit, so the proxy keeps the reset from falling between the mapping's read and its commit."""
    topic, resets, hold = brokers.topic(partitions=1), [], Hold()
    failing = {"fail_until": time.time() + 3600, "throw": True}
    second = {"past_a_failing_record": failing, "during_a_run": hold.event}.get(case, {})
    topic.send([{"n": 0}, {"n": 1} | second, {"n": 2}])

    with hold, kafka_proxy(brokers, lambda: resets and resets.pop()(), True, call=OFFSET_FETCH) as address:
        uuid = connect(tenant, topic.at(address), BatchSize=1)
        eventually(lambda: committed(topic).offset == (1 if second else 3))
        eventually(lambda: case != "during_a_run" or hold.runs)

        resets.append(partial(reset, topic, 2 * (second is failing), case == "back_with_our_mark"))

        eventually(lambda: not resets)
        eventually(
            lambda: (
                hold.release() or (numbers(tenant).count(0) == 2 or second is failing) and topic.is_drained()
            )
        )
        eventually(lambda: numbers(tenant)[-1] == 2 and last_result(tenant, uuid) == "OK")
        tenant.client.delete_event_source_mapping(UUID=uuid)


@pytest.mark.parametrize(
    "why", ["compacted", pytest.param("too_slow", marks=known_bug("latest_skips_start_of_recreated_topic"))]
)
def test_latest_skips_nothing_with_neither_an_id_nor_a_record_to_compare(tenant, brokers, why):
    topic, may_fetch = brokers.topic(partitions=1), threading.Event()
    topic.send([{"n": -1}, {"n": -2}])
    if why == "compacted":
        may_fetch.set()
    with kafka_proxy(brokers, may_fetch.wait, has_ids=False) as address:
        uuid = connect(tenant, topic.at(address), StartingPosition="LATEST", Enabled=False)
        may_fetch.set()
        make_anew(topic, config=COMPACTION if why == "compacted" else {})
        for n, key in enumerate("abbc"):
            # A segment is closed once a record is a millisecond later than its first.
            topic.send([{"n": n}], key=key, timestamp=int((time.time() - 600 + n) * 1000))
        eventually(lambda: why != "compacted" or has_gap(topic))

        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

        eventually(lambda: numbers(tenant) or "topic IDs" in last_result(tenant, uuid))
        tenant.client.delete_event_source_mapping(UUID=uuid)
    first = numbers(tenant)[:1]
    symptom(why == "too_slow" and first == [2], first)
    assert first in ([], [0])


def test_at_timestamp_runs_no_earlier_record_from_behind_an_open_transaction(tenant, brokers):
    topic, start = brokers.topic(partitions=2), int(time.time()) - 600
    producer = topic.producer(**{"transactional.id": topic.name})
    producer.init_transactions()
    producer.begin_transaction()
    for it in producer, None:
        topic.send([{"n": -1, "lane": lane} for lane in range(2)], it, timestamp=(start - 1) * 1000)
    topic.send([{"n": 0}], timestamp=start * 1000)
    uuid = connect(tenant, topic.source, StartingPosition="AT_TIMESTAMP", StartingPositionTimestamp=start)
    eventually(lambda: triggers(tenant)[uuid]["lag"] is not None)

    producer.commit_transaction()
    topic.send([{"n": 1, "lane": 1}])

    assert sorted(eventually(lambda: {0, 1} <= set(it := numbers(tenant)) and it)) == [0, 1]


def test_at_timestamp_reads_all_of_a_partition_that_is_added_to_a_topic_made_anew(tenant, brokers):
    topic, start = brokers.topic(partitions=2), int(time.time()) - 600
    topic.send([{"n": -1, "lane": lane % 2} for lane in range(4)], timestamp=(start - 1) * 1000)
    uuid = connect(tenant, topic.source, StartingPosition="AT_TIMESTAMP", StartingPositionTimestamp=start)
    eventually(topic.is_drained)
    make_anew(topic)
    # For the poller to ask for the partitions, and for the second one's lane to end.
    time.sleep(12)

    admin = topic.admin()
    admin.create_partitions([NewPartitions(topic.name, 2)])[topic.name].result()
    eventually(lambda: 1 in admin.list_topics(topic.name).topics[topic.name].partitions)
    topic.send([{"n": n, "lane": 1} for n in range(4)])

    eventually(lambda: set(numbers(tenant)) == {0, 1, 2, 3})
    tenant.client.delete_event_source_mapping(UUID=uuid)


def test_at_timestamp_waits_for_a_time_that_is_yet_to_come(tenant, brokers):
    topic, other = brokers.topic(partitions=1), brokers.topic(partitions=1)
    other.send([{"n": 0}])
    start = int(time.time()) + 8
    connect(tenant, topic.source, StartingPosition="AT_TIMESTAMP", StartingPositionTimestamp=start)
    connect(tenant, other.source)
    eventually(lambda: numbers(tenant))

    topic.send([{"n": -1}], timestamp=(start - 1) * 1000)
    if time.time() > start:
        pytest.skip("the machine is too slow to send a record before the time")
    topic.send([{"n": 1}], timestamp=start * 1000)

    assert eventually(lambda: 1 in (it := numbers(tenant)) and it) == [0, 1]


@pytest.mark.parametrize("change", ["disable", "delete", "limit", "suspend", "function", "alias", "version"])
def test_a_message_that_is_sent_after_its_mapping_was_stopped_is_not_received(cluster, brokers, change):
    def stopped_queue():
        """None if the call gave up waiting for the dispatcher, as it may on a stalled machine."""
        tenant, queue = set_up(cluster.new_tenant()), brokers.queue()
        tenant.client.publish_version(FunctionName="mail")
        if change == "alias":
            tenant.client.create_alias(FunctionName="mail", Name="live", FunctionVersion="1")
        name = {"alias": "mail:live", "version": "mail:1"}.get(change, "mail")
        uuid = tenant.client.create_event_source_mapping(FunctionName=name, **queue.source)["UUID"]
        queue.send([{"n": 0}])
        eventually(queue.is_drained)

        began = time.monotonic()
        if change == "delete":
            tenant.client.delete_event_source_mapping(UUID=uuid)
        elif change == "limit":
            tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)
        elif change in ("function", "version"):
            tenant.client.delete_function(FunctionName=name)
        elif change == "alias":
            tenant.client.delete_alias(FunctionName="mail", Name="live")
        elif change == "suspend":
            cluster.cli("tenant", "suspend", tenant.name)
        elif tenant.client.update_event_source_mapping(UUID=uuid, Enabled=False)["State"] == "Disabling":
            eventually(lambda: tenant.client.get_event_source_mapping(UUID=uuid)["State"] == "Disabled")
        return queue if change == "disable" or time.monotonic() < began + 5 else None

    queue = eventually(stopped_queue)
    queue.send([{"n": 1}])

    receive = partial(queue.sqs.receive_message, QueueUrl=queue.url, AttributeNames=["All"])
    [message] = eventually(lambda: receive().get("Messages"))
    assert message["Attributes"]["ApproximateReceiveCount"] == "1"


@pytest.mark.parametrize("new_records", [4, 9])
def test_an_offset_that_is_committed_into_a_later_topic_of_that_name_skips_nothing(
    tenant, brokers, new_records
):
    topic, new = brokers.topic(partitions=1), range(100, 100 + new_records)
    topic.send([{"n": n, "sleep": 8 * (n == 2)} for n in range(6)])
    uuid = connect(tenant, topic.source, BatchSize=1)
    eventually(lambda: 1 in numbers(tenant))

    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=False)
    make_anew(topic)
    topic.send([{"n": n} for n in new])
    eventually(lambda: tenant.client.get_event_source_mapping(UUID=uuid).get("LastProcessingResult") != "OK")
    tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    eventually(lambda: set(new) <= set(numbers(tenant)))


@pytest.mark.parametrize("place", ["marker", "aborted"])
def test_a_new_and_smaller_topic_is_noticed_whatever_is_in_the_last_records_place(tenant, brokers, place):
    topic = brokers.topic(partitions=2)
    producer = topic.producer(**{"transactional.id": topic.name})
    producer.init_transactions()
    topic.send([{"n": 0}, {"n": 1, "sleep": 8}])
    uuid = connect(tenant, topic.source, BatchSize=1)
    eventually(lambda: numbers(tenant))

    make_anew(topic)
    if place == "aborted":
        topic.send([{"n": 2}])
    producer.begin_transaction()
    topic.send([{"n": 2}], producer)
    (producer.abort_transaction if place == "aborted" else producer.commit_transaction)()
    topic.send([{"n": 3}])

    assert set(eventually(lambda: 3 in (it := numbers(tenant)) and it)) == {0, 1, 2, 3}
    eventually(lambda: last_result(tenant, uuid) == "OK")


def test_a_new_topic_that_has_changed_its_leader_is_not_taken_for_a_truncated_one(tenant, brokers):
    with brokers.replicated_topic([(1, 2)]) as (topic, processes):
        topic = replace(topic, brokers=topic.brokers.split(",")[2])

        def leader():
            admin = topic.admin()
            with suppress(KafkaException, KeyError):
                return admin.list_topics(topic.name, 5).topics[topic.name].partitions[0].leader

        topic.send([{"n": 0}, {"n": 1}, {"n": 2, "fail_until": time.time() + 3600}])
        uuid = connect(tenant, topic.source, BatchSize=1, **test_mappings.REPORTS)
        eventually(lambda: 2 in numbers(tenant))

        make_anew(topic, replica_assignment=[[1, 2]])
        eventually(lambda: leader() == 1)
        topic.send([{"n": 3}, {"n": 4}])
        processes[1].kill()
        eventually(lambda: leader() == 2)
        topic.send([{"n": 5}])
        tenant.client.update_event_source_mapping(UUID=uuid, FunctionResponseTypes=[])

        assert set(eventually(lambda: 5 in (it := numbers(tenant)) and it)) == set(range(6))
        tenant.client.delete_event_source_mapping(UUID=uuid)


def test_a_runs_report_of_a_failure_counts_though_reports_are_turned_off_meanwhile(tenant, brokers):
    queue, topic = brokers.queue(VisibilityTimeout=1), brokers.topic(partitions=1)
    code = test_mappings.HANDLER.replace("    began =", "    print('began', bodies[0]['n'])\n    began =")
    tenant.client.update_function_code(FunctionName="mail", ZipFile=zip_of({"index.py": code}))
    uuids = []
    for n, source in enumerate([queue, topic]):
        source.send([{"n": n, "sleep": 4, "fail_until": time.time() + 3600}])
        uuids.append(connect(tenant, source.source, **test_mappings.REPORTS))
        eventually(lambda n=n: f"began {n}" in tenant.cli("logs", "mail").stdout)

        tenant.client.update_event_source_mapping(UUID=uuids[n], FunctionResponseTypes=[])

    eventually(lambda: min(map(numbers(tenant).count, [0, 1])) >= 2)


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
    late, topic = set_up(cluster.new_tenant()), brokers.topic(partitions=2)
    a_minute_ago, used = int((time.time() - 60) * 1000), replace(topic, group="used")
    topic.send([{"n": -1, "lane": lane} for lane in range(2)], timestamp=a_minute_ago)
    with used.consumer() as consumer:
        consumer.commit(offsets=[TopicPartition(topic.name, 0, 1)], asynchronous=False)
    connect(late, used.source, StartingPosition="LATEST")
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

    # Each alone takes 13 s.
    with brokers.slow_link("500kbit"):
        connect(tenant, queue.source)
        connect(tenant, topic.source)

        eventually(lambda: sum(runs(tenant)) == 5)


def test_a_fifo_batch_runs_though_it_takes_longer_to_arrive_than_its_visibility_timeout(tenant, brokers):
    policy = {
        "deadLetterTargetArn": (dead := brokers.queue(".fifo", FifoQueue="true")).arn,
        "maxReceiveCount": 1,
    }
    settings = {
        "ContentBasedDeduplication": "true",
        "VisibilityTimeout": 2,
        "RedrivePolicy": json.dumps(policy),
    }
    queue = brokers.queue(".fifo", FifoQueue="true", **settings)
    tenant.deploy(
        "count", code=zip_of({"index.py": "handler = lambda event, _: print('ran', len(event['Records']))"})
    )
    for n in range(4):
        queue.send([{"n": n, "lane": 0, "pad": "x" * 200_000}])

    # They take 3 s.
    with brokers.slow_link("2mbit"):
        tenant.client.create_event_source_mapping(FunctionName="count", **queue.source)
        eventually(queue.is_drained)

    assert dead.is_drained()
    eventually(lambda: sum(runs(tenant, "count")) == 4)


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
