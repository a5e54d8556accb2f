"""A cluster whose version is older than the previous release's is upgraded with a stop."""

import json
import os
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import test_mappings
from confluent_kafka import TopicPartition
from confluent_kafka.admin import NewPartitions
from harness import BINARY, ROOT, Cluster, Tenant, eventually, exclusively, run, skip_unless
from harness.cluster import is_ready, previous_release
from harness.netns import in_new_network
from test_mappings import connect, numbers

brokers, tenant = test_mappings.brokers, test_mappings.tenant


@pytest.fixture(scope="module")
def cluster(brokers):
    """0.3.0's, run by 0.4.0 with the upgrade unfinished. Its ports are fixed, and the brokers' network is its own."""
    with exclusively("older-cluster") as folder:
        folder.mkdir()
        run("tar", "-xf", ROOT / "tests/folders/4340c6d8.tar.xz", "-C", folder)
        cluster = Cluster(folder)
        cluster.binary = previous_release()
        cluster.cli("machine", "start")
        cluster.until_serving()
        assert cluster.status()["cluster_version"] == 10
        yield cluster
        cluster.discard()


def test_latest_mappings_with_no_stored_ends_lose_nothing_before_or_after_the_upgrade(
    cluster, tenant, brokers
):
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
    cluster.down()
    cluster.binary = BINARY
    cluster.cli("machine", "start")
    cluster.until_serving()
    assert cluster.status()["cluster_version"] == 11
    add_partition(2)
    unread.send([{"n": 3}])
    used.send([{"n": 4}, {"n": 5, "lane": 1}], timestamp=a_minute_ago)
    for it in later:
        tenant.client.update_event_source_mapping(UUID=it, Enabled=True)

    assert sorted(eventually(lambda: {2, 3, 4, 5} <= set(it := numbers(tenant)) and it)) == [1, 2, 3, 4, 5]


def test_no_node_serves_an_older_cluster_while_one_of_its_old_nodes_runs(tmp_path):
    class OldNode(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"release": {"number": "0.3.0", "protocol": 10}, "cluster_version": 10}')

    skip_unless(os.geteuid() == 0, "its ports are fixed, so it needs a network of its own")
    run("tar", "-xf", ROOT / "tests/folders/4340c6d8.tar.xz", "-C", tmp_path)
    nodes = json.loads((tmp_path / "machine.json").read_text())["topology"]["nodes"]
    old, *others = sorted(nodes, key=lambda node: node["name"] != "dispatcher-1")
    waiting = [node["name"] for node in others if node["role"] not in ("worker", "etcd", "nats")]
    host, port = old["metrics"].split(":")
    cluster = Cluster(tmp_path)
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        try:
            with ThreadingHTTPServer((host, int(port)), OldNode) as server:
                threading.Thread(target=server.serve_forever, daemon=True).start()
                for node in others:
                    cluster.cli("node", "start", node["name"])
                logs = [tmp_path / f"logs/{name}.log" for name in waiting]
                eventually(
                    lambda: all(
                        "dispatcher-1 runs a release that is too old" in it.read_text() for it in logs
                    )
                )
                assert not any(is_ready(cluster.node(name)) for name in waiting)
                server.shutdown()

            cluster.cli("node", "start", "dispatcher-1")
            cluster.until_serving()
            assert cluster.status()["cluster_version"] == 11
            tenant = Tenant(cluster, json.loads((tmp_path / "tenant.json").read_text()))
            assert tenant.invoke("sample:live").result == 19.99
        finally:
            cluster.discard()
