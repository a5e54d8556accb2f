"""Triggers that are made in a cluster of release 0.3.0, which this release runs, before its upgrade is finished."""

import time

import pytest
import test_mappings
from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions
from harness import ROOT, Cluster, eventually, exclusively, refused, run
from harness.events import arn
from harness.triggers import schedule
from test_bookings import book, registered
from test_mapping_losses import filters
from test_mappings import connect, numbers

pytestmark = pytest.mark.xdist_group("triggers-in-upgrade")

brokers, tenant = test_mappings.brokers, test_mappings.tenant


@pytest.fixture(scope="module")
def cluster(brokers):
    """Its ports are fixed, and the brokers' network is its own. `up` would finish the upgrade."""
    with exclusively("triggers-in-upgrade") as folder:
        folder.mkdir()
        run("tar", "-xf", ROOT / "tests/folders/4340c6d8.tar.xz", "-C", folder)
        cluster = Cluster(folder)
        cluster.cli("machine", "start")
        cluster.until_serving()
        assert cluster.status()["cluster_version"] == 10
        yield cluster
        cluster.discard()


def test_an_expression_that_the_older_release_would_never_run_is_refused(tenant):
    scheduler, mail, scaling = tenant.connect("scheduler"), arn(tenant, "mail"), registered(tenant)

    for expression in "cron(0 9 L-22 * ? *)", "cron(0 9 1 * ? 2097-9999)":
        with refused(400, "ValidationException", "finishes the cluster's upgrade"):
            scheduler.create_schedule(**schedule("new", expression, mail))
        with refused(400, "ValidationException", "finishes the cluster's upgrade"):
            tenant.connect("events").put_rule(Name="new", ScheduleExpression=expression)
        with refused(400, "ValidationException", "finishes the cluster's upgrade"):
            book(scaling, "new", expression, 1)
    scheduler.create_schedule(**schedule("old", "cron(0 9 L * ? 2096-2199)", mail))


def test_so_is_a_filter_by_which_it_would_drop_every_message(tenant, brokers):
    queue = brokers.queue()

    with refused(400, "InvalidParameterValueException", "finishes the cluster's upgrade"):
        connect(tenant, queue.source, **filters({"order.state": ["paid"]}))
    connect(tenant, queue.source, **filters({"order": {"state": ["paid.in.full"]}}))


def test_a_second_failure_target_is_refused_while_it_might_get_nothing(tenant):
    other = {"OnFailure": {"Destination": tenant.deploy("other")["FunctionArn"]}}
    tenant.deploy("both", DeadLetterConfig={"TargetArn": arn(tenant, "mail")})

    with refused(400, "InvalidParameterValueException", "can't have both"):
        tenant.client.put_function_event_invoke_config(FunctionName="both", DestinationConfig=other)


def test_latest_mappings_with_no_stored_ends_lose_nothing_before_or_after_the_finish(
    cluster, tenant, brokers
):
    """It comes last, since it finishes the upgrade."""
    topic, unread, used = (brokers.topic(partitions=it) for it in (1, 1, 2))
    a_minute_ago = int((time.time() - 60) * 1000)
    for it in topic, unread, used:
        it.send([{"n": -1}], timestamp=a_minute_ago)
    with used.consumer() as consumer:
        consumer.commit(offsets=[TopicPartition(used.name, 0, 1)], asynchronous=False)
    uuid = connect(tenant, topic.source, StartingPosition="LATEST")
    later = [connect(tenant, it.source, StartingPosition="LATEST", Enabled=False) for it in (unread, used)]
    eventually(topic.is_drained)

    def add_partition(index):
        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=False)
        admin = topic.admin()
        admin.create_partitions([NewPartitions(topic.name, index + 1)])[topic.name].result()
        eventually(lambda: index in admin.list_topics(topic.name).topics[topic.name].partitions)
        topic.send([{"n": index, "lane": index}], timestamp=a_minute_ago)
        tenant.client.update_event_source_mapping(UUID=uuid, Enabled=True)

    add_partition(1)
    eventually(lambda: numbers(tenant) == [1])
    cluster.cli("upgrade", "finish")
    assert cluster.status()["cluster_version"] == 11
    add_partition(2)
    unread.send([{"n": 3}])
    used.send([{"n": 4}, {"n": 5, "lane": 1}], timestamp=a_minute_ago)
    for it in later:
        tenant.client.update_event_source_mapping(UUID=it, Enabled=True)

    assert sorted(eventually(lambda: {2, 3, 4, 5} <= set(it := numbers(tenant)) and it)) == [1, 2, 3, 4, 5]
