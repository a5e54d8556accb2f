"""When an event may run again, by the clock of its own handler."""

import itertools
import json
import threading
import time
from functools import partial
from signal import SIGCONT, SIGSTOP

import pytest
from harness import at_once, eventually, run, zip_of
from harness.cluster import is_ready
from harness.events import dead_letters, json_lines, send
from harness.links import dial
from harness.relay import relay

SMALL = ("--workers", 1, "--partitions", 1, "--dispatchers", 1)
HANDLER = """
import json, time

def handler(event, context):
    now = time.time()
    print("began", json.dumps({"at": now, "deadline": now + context.get_remaining_time_in_millis() / 1000}))
    time.sleep(event.get("sleep") or max(0, event["until"] - now))
    print("ended", json.dumps({"at": time.time()}))
"""


def deployed(cluster, timeout):
    tenant = cluster.new_tenant()
    tenant.deploy("mail", code=zip_of({"index.py": HANDLER}), Timeout=timeout)
    return tenant


def said(tenant, word):
    messages = (line["message"] for line in json_lines(tenant, "logs", "mail"))
    return [json.loads(it.removeprefix(word)) for it in messages if it.startswith(word)]


@pytest.mark.parametrize("is_suspended", [False, True])
def test_an_event_does_not_start_again_beside_a_run_that_its_dispatcher_has_lost_sight_of(
    own_cluster, is_suspended
):
    tenant = deployed(cluster := own_cluster(*SMALL), timeout=900)
    dispatcher = cluster.node("dispatcher-0")
    with dial(cluster, "worker") as link:
        port = link.getpeername()[1]
    send(tenant, {"until": time.time() + 28})
    eventually(lambda: said(tenant, "began"))

    cluster.signal(dispatcher, SIGSTOP)
    try:
        links = partial(run, "ss", "-Htnp", "state", "established", "dport", f":{port}")
        eventually(lambda: f"pid={dispatcher['pid']}," not in links().stdout or time.sleep(0.5))
        if is_suspended:
            cluster.cli("tenant", "suspend", tenant.name)
    finally:
        cluster.signal(dispatcher, SIGCONT)
    if is_suspended:
        # For the owner to refuse the dispatcher's question about the run.
        time.sleep(2)
        cluster.cli("tenant", "resume", tenant.name)

    eventually(lambda: tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"] == 0)
    first_end = eventually(lambda: said(tenant, "ended"))[0]
    assert all(again["at"] >= first_end["at"] for again in said(tenant, "began")[1:])


def test_an_event_that_times_out_has_three_attempts_and_each_wait_counts_from_a_deadline(own_cluster):
    tenant = deployed(own_cluster(*SMALL, "--set", "event_retry_ms=2000"), timeout=1)

    send(tenant, {"sleep": 60})

    [letter] = eventually(lambda: dead_letters(tenant))
    began = eventually(lambda: len(it := said(tenant, "began")) >= 3 and it)
    waits = [later["at"] - earlier["deadline"] for earlier, later in itertools.pairwise(began)]
    assert letter["cause"] == "RetriesExhausted"
    assert letter["attempts"] > 3 or (waits[0] >= 2 and waits[1] >= 4), (
        "only an interrupted run is tried sooner"
    )


def test_a_dispatcher_that_is_cut_off_from_the_stores_starts_events_for_only_300_ms(own_cluster):
    cluster, is_connected = own_cluster(*SMALL), threading.Event()
    is_connected.set()
    relay(cluster, "dispatcher-0", "nats", *[lambda *_: is_connected.wait()] * 2)
    tenant = deployed(cluster, timeout=30)
    tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=1)
    succeeded = partial(cluster.metric, "dispatcher", 'lanternfish_event_attempts_total{result="succeeded"}')
    at_once(50, lambda _: send(tenant, {"sleep": 0.05}))
    eventually(succeeded)

    is_connected.clear()
    try:
        before = succeeded()
        eventually(lambda: not is_ready(cluster.node("dispatcher-0")))
        assert succeeded() - before <= 300 / 50 + 2
    finally:
        is_connected.set()
