"""Open bugs, each of which has a file in journal/bugs/. A test here says what should happen, and fails."""

import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest
import urllib3
from harness import etcd


def known_issue(name):
    """Not strict, since timing can hide each of these bugs."""
    return pytest.mark.xfail(strict=False, reason=f"journal/bugs/{name}.md")


@pytest.fixture
def cluster(own_cluster):
    return own_cluster(*etcd.SMALL)


@pytest.mark.xfail(
    raises=urllib3.exceptions.TimeoutError,
    strict=True,
    reason="journal/bugs/stopped_frontend_answers_late.md",
)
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
