"""Open bugs, each of which has a file in journal/bugs/. A test here says what should happen, and fails."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
from harness import etcd, eventually
from harness.links import Nats


def known_issue(name):
    """Not strict, since timing can hide each of these bugs."""
    return pytest.mark.xfail(strict=False, reason=f"journal/bugs/{name}.md")


@pytest.fixture
def cluster(own_cluster):
    return own_cluster(*etcd.SMALL)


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


@known_issue("stopped_frontend_answers_late")
def test_a_front_end_that_is_stopped_answers_within_the_timeout(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy(Timeout=1)
    request = tenant.sign("POST", "/2015-03-31/functions/sample/invocations", b"{}")

    cluster.signal(cluster.nodes("frontend")[0], SIGSTOP)
    try:
        urllib3.request(
            "POST", request.url, body=b"{}", headers=dict(request.headers), retries=False, timeout=2
        )
    finally:
        cluster.signal(cluster.nodes("frontend")[0], SIGCONT)


@known_issue("starved_machine_fails_invokes")
def test_a_starved_worker_fails_no_invoke(cluster):
    tenant, [worker] = cluster.new_tenant(), cluster.nodes("worker")
    tenant.deploy(Timeout=1)

    with ThreadPoolExecutor() as pool:
        invokes = pool.submit(lambda: [tenant.invoke().result for _ in range(20)])
        while not invokes.done():
            cluster.signal(worker, SIGSTOP)
            time.sleep(0.9)
            cluster.signal(worker, SIGCONT)
            time.sleep(0.01)

    assert invokes.result()
