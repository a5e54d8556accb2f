"""Open bugs, each of which has a file in journal/bugs/. A test here says what should happen, and fails."""

import os
import re
import time

import pytest
from harness import Caller, etcd, eventually
from harness.links import Nats
from harness.wires import wire_to_etcd
from test_monitoring import query  # noqa: F401

KEYS, STATUS = "/lanternfish/v1/keys", "/lanternfish/v1/status"


def known_issue(name):
    """Not strict, since timing can hide each of these bugs."""
    return pytest.mark.xfail(strict=False, reason=f"journal/bugs/{name}.md")


@pytest.fixture
def cluster(own_cluster):
    return own_cluster(*etcd.SMALL)


@known_issue("revoked_operator_key_reads_status")
def test_an_operators_revoked_key_reads_no_status_through_nodes_that_are_cut_off(cluster):
    behind, ahead = (node["name"] for node in cluster.nodes("control"))
    operator = cluster.operator
    thief = Caller(cluster, operator.http("POST", KEYS).json())
    cuts = [wire_to_etcd(cluster, name) for name in (cluster.nodes("frontend")[0]["name"], behind)]
    eventually(lambda: thief.http("GET", STATUS).status == 200)
    for cut in cuts:
        cut()

    eventually(lambda: operator.http("DELETE", f"{KEYS}/{thief.access_key_id}").status in (204, 404))
    cluster.cli("node", "stop", ahead)

    assert 200 not in [thief.http("GET", STATUS).status for _ in range(2)]


@known_issue("no_alert_for_unrepaired_etcd")
def test_a_damaged_etcd_member_that_is_not_being_scrubbed_raises_an_alert(cluster, tenant, query):  # noqa: F811
    member = etcd.follower(cluster)
    etcd.until_scrubbed(cluster)
    eventually(lambda: query(f'up{{node="{member}"}} == 1'))

    etcd.pause_scrubs(cluster)
    etcd.flip(cluster, member, f"name/{tenant.name}#.{{30}}".encode())
    yesterday = time.time() - 24 * 3600
    os.utime(etcd.disk(cluster, member) / "SCRUBBED", (yesterday, yesterday))

    # An alert that is only pending counts, so this need not wait for its `for`.
    eventually(lambda: query(f'ALERTS{{node="{member}"}} or ALERTS{{alertname=~"Etcd.*"}}'), within=10)


@known_issue("stolen_worker_fills_log_store")
def test_a_worker_that_has_been_broken_into_leaves_room_for_anothers_lines(own_cluster):
    cluster = own_cluster("--workers", 2, "--partitions", 1, "--set", "log_store_mb=2")
    tenant = cluster.new_tenant()
    tenant.deploy()
    tenant.invoke(event={"print": "before"})
    control = Nats(cluster, cluster.credentials("control"))
    subjects = "$JS.API.STREAM.INFO.LOGS", b'{"subjects_filter":">"}'
    log = eventually(lambda: re.search(rb"(\d+)\.sample", control.request(*subjects)))[1].decode()
    stolen, honest = (cluster.dir / "credentials" / node["name"] for node in cluster.nodes("worker"))
    batch = bytes(1 << 15)

    def takes(worker):
        return b'"error"' not in worker.request(f"log.{log}.sample.{len(batch)}", batch)

    def has_room_after_a_flood(store):
        thief, worker = Nats(cluster, stolen, store), Nats(cluster, honest, store)
        assert takes(worker)
        # All at once, since trimming makes room again every second.
        command = f"PUB log.7.flood.{len(batch)} {thief.inbox} {len(batch)}\r\n".encode()
        thief.send((command + batch + b"\r\n") * 100)
        for _ in range(100):
            thief.receive()
        return takes(worker)

    assert [has_room_after_a_flood(store) for store in range(3)] == [True] * 3
