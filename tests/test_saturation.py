"""A worker begins only the runs that it has cores for. The rest are refused, and events wait in their queue."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Hold, at_once, eventually, zip_of
from harness.events import dead_letters, send

SOURCE = """
import os, time

def handler(event, context):
    if time.time() < event.get("until", 0) and not os.path.exists("/tmp/released"):
        os.mknod(file := "/tmp/" + event["hold"])
        while os.path.exists(file):
            event.get("computes") or time.sleep(0.05)
        os.mknod("/tmp/released")
"""
NO_ROOM = 'lanternfish_leases_refused_total{reason="NoRoom"}'


@pytest.fixture
def one_core(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "event_retry_ms=100")
    cluster.cli("node", "restart", "worker-0", through=["taskset", "-c", max(os.sched_getaffinity(0))])
    cluster.until_serving()
    return cluster


def deployed(cluster):
    tenant = cluster.new_tenant()
    tenant.deploy("mail", code=zip_of({"index.py": SOURCE}), Timeout=300)
    return tenant


def holding(hold, **more):
    """A sandbox that has been released once holds no later run."""
    return hold.event | {"until": time.time() + 300} | more


def begin(pool, tenant, hold, **more):
    """Returns the invoke, once its handler has begun or it has been answered."""
    before = hold.runs
    invoke = pool.submit(tenant.http, "POST", "/2015-03-31/functions/mail/invocations", holding(hold, **more))
    eventually(lambda: hold.runs > before or invoke.done())
    return invoke


def test_runs_beyond_the_cores_are_refused_before_they_begin_and_a_neighbour_is_served(one_core):
    shop, neighbour = deployed(one_core), deployed(one_core)

    with ThreadPoolExecutor(12) as pool, Hold() as hold:
        invokes = [begin(pool, shop, hold, computes=True) for _ in range(10)]
        refused, began = [it.result() for it in invokes if it.done()], hold.runs
        assert neighbour.invoke("mail", {}).result is None

    assert 1 <= began <= 6 and len(refused) == 10 - began
    assert all(it.status == 503 and "OutOfCapacityException" in str(it.headers) for it in refused)
    assert [it.result().status for it in invokes].count(200) == began
    eventually(lambda: shop.http("POST", "/2015-03-31/functions/mail/invocations", {}).status == 200)


def test_runs_that_sleep_need_no_core(one_core):
    shop = deployed(one_core)

    with ThreadPoolExecutor(30) as pool, Hold() as hold:
        invokes = [begin(pool, shop, hold) for _ in range(30)]
        assert hold.runs == 30

    assert {it.result().status for it in invokes} == {200}


def test_events_beyond_the_cores_wait_in_their_queue_and_spend_no_attempt(one_core):
    shop = deployed(one_core)
    shop.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)

    def attempts(result):
        return one_core.metric("dispatcher", f'lanternfish_event_attempts_total{{result="{result}"}}')

    with Hold() as hold:
        at_once(30, lambda _: send(shop, holding(hold, computes=True)))
        eventually(lambda: hold.runs > 6 or (hold.runs and attempts("unavailable") >= 30))
        assert hold.runs <= 6 and one_core.metric("worker", NO_ROOM) > 0
        eventually(lambda: hold.release() or attempts("succeeded") == 30)

    assert attempts("failed") + attempts("interrupted") == 0 and not dead_letters(shop)
