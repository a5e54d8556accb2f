"""Time for which a run was kept from a core is neither its fault nor on its bill, and no tenant gets CPU for free by that."""

import json
import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
from harness import Hold, at_once, eventually, scenes, skip_unless, zip_of
from harness.events import dead_letters, send

UNKNOWN, TIMED_OUT = "Lanternfish.OutcomeUnknown", "Sandbox.Timedout"
SOURCE = """
import os, time

def compute(seconds):
    end = time.process_time() + seconds
    while time.process_time() < end:
        pass

def handler(event, context):
    if "hold" in event:
        os.mknod("/tmp/" + event["hold"])
    for _ in range(event.get("children", 0)):
        os.fork() or compute(1000)
    time.sleep(event.get("sleep", 0))
    compute(event.get("cpu", 0))
    print("finished", context.aws_request_id)
    return "finished"
"""


@pytest.fixture
def cluster(own_cluster):
    return own_cluster("--workers", 1, "--partitions", 1, "--set", "event_retry_ms=100")


def deploy(cluster, **settings):
    """Its GB-seconds are its seconds."""
    tenant = cluster.new_tenant()
    tenant.deploy(code=zip_of({"index.py": SOURCE}), MemorySize=1024, **settings)
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)
    return tenant


def ending_of(tenant, event=None, name="sample"):
    answer = tenant.http("POST", f"/2015-03-31/functions/{name}/invocations", event or {})
    if answer.status != 200:
        return answer.status
    return answer.json()["errorType"] if "X-Amz-Function-Error" in answer.headers else answer.json()


def billed_s(tenant, invokes):
    """Waits until that many have been counted."""

    def bill():
        lines = map(json.loads, tenant.cluster.cli("usage", "--json", "--since", "1d").stdout.splitlines())
        return next((it for it in lines if it["tenant"] == tenant.name and it["invokes"] == invokes), None)

    return eventually(bill)["gb_seconds"]


@contextmanager
def starved(tenant):
    """Invokes its function once, and then leaves all of the worker's sandboxes a twentieth of a core."""
    hold = Hold()
    assert ending_of(tenant, hold.event) == "finished"
    lines = Path(f"/proc/{hold.pids[0]}/cgroup").read_text().splitlines()
    paths = dict(line.split(":", 2)[1:] for line in lines)
    mount = next((names for names in paths if "cpu" in names.split(",")), "")
    sandbox = Path(f"/sys/fs/cgroup/{mount}{paths[mount]}")
    all_sandboxes = next(folder for folder in sandbox.parents if folder.name.startswith("lanternfish-"))
    quota = all_sandboxes / ("cpu.cfs_quota_us" if mount else "cpu.max")
    skip_unless(os.access(quota, os.W_OK), "it takes the right to limit the worker's cgroup")
    quota.write_text("5000")
    try:
        yield
    finally:
        quota.write_text("-1" if mount else "max")


def test_a_timeout_that_was_a_wait_for_a_core_is_neither_blamed_nor_billed(cluster):
    tenant = deploy(cluster, Timeout=8)

    with starved(tenant):
        before = billed_s(tenant, 1)
        assert ending_of(tenant, {"cpu": 1}) == UNKNOWN

    assert billed_s(tenant, 2) == before
    eventually(lambda: "Billed Duration: 0 ms" in tenant.cli("logs", "sample", "--reports").stdout)


@pytest.mark.parametrize("work", [{"cpu": 1}, {"sleep": 5, "cpu": 0.5}], ids=["at once", "after a sleep"])
def test_nor_does_it_use_up_an_attempt_of_an_event(cluster, work):
    tenant = deploy(cluster, Timeout=8)

    with starved(tenant):
        event = send(tenant, work, "sample")
        attempts = 'lanternfish_event_attempts_total{result="(?:interrupted|dead)"'
        eventually(lambda: cluster.metric("dispatcher", attempts))

    eventually(lambda: f"finished {event}" in tenant.cli("logs", "sample").stdout or dead_letters(tenant))
    assert dead_letters(tenant) == []


def test_an_init_that_waits_for_a_core_gets_503_and_is_not_billed(cluster):
    tenant = deploy(cluster, Timeout=8)
    tenant.deploy("slow", code=zip_of({"index.py": SOURCE + "compute(1)"}), Timeout=6)

    with starved(tenant):
        before = billed_s(tenant, 1)
        assert ending_of(tenant, name="slow") == 503

    assert billed_s(tenant, 1) == before


def test_a_run_that_finishes_is_not_billed_for_its_wait(cluster):
    tenant = deploy(cluster, Timeout=100)

    with starved(tenant):
        before, began = billed_s(tenant, 1), time.monotonic()
        assert ending_of(tenant, {"cpu": 0.5}) == "finished"
        took = time.monotonic() - began

    assert 0.5 <= billed_s(tenant, 2) - before < took / 2


def test_a_handler_that_sleeps_on_a_starved_worker_has_timed_out(cluster):
    for scene in scenes(cluster):
        tenant = deploy(cluster, Timeout=6)
        with starved(tenant):
            answer = scene.watch(tenant.invoke, event={"sleep": 100})

    assert answer.error["errorType"] == TIMED_OUT, answer.error
    assert billed_s(tenant, 2) > 4


def test_so_has_one_whose_processes_wait_for_one_another_and_for_its_own_cap(cluster):
    for scene in scenes(cluster):
        tenant = deploy(cluster, Timeout=8)
        assert ending_of(tenant) == "finished"
        answer = scene.watch(tenant.invoke, event={"children": 12, "cpu": 1000})

    assert answer.error["errorType"] == TIMED_OUT, answer.error
    assert billed_s(tenant, 2) > 4


def test_a_tenant_that_keeps_crowding_a_worker_with_runs_that_spin_is_blamed_in_the_end(cluster):
    """They sleep first, and their function is new each time, so that the worker admits them all."""
    cluster.cli("node", "restart", "worker-0", through=["taskset", "-c", max(os.sched_getaffinity(0))])
    cluster.until_serving()
    tenant = deploy(cluster, Timeout=2)

    def endings():
        tenant.deploy(name := uuid.uuid4().hex, code=zip_of({"index.py": SOURCE}), Timeout=2)
        return at_once(6, lambda _: ending_of(tenant, {"sleep": 0.2, "cpu": 1000}, name))

    eventually(lambda: endings().count(TIMED_OUT) >= 3, within=300)


def test_a_worker_that_hardly_runs_blames_no_function(cluster):
    tenant, worker = deploy(cluster, Timeout=1), cluster.node("worker-0")

    with ThreadPoolExecutor() as pool:
        endings = pool.submit(lambda: {ending_of(tenant) for _ in range(20)})
        while not endings.done():
            cluster.signal(worker, SIGSTOP)
            time.sleep(0.9)
            cluster.signal(worker, SIGCONT)
            time.sleep(0.01)

    assert endings.result() <= {"finished", UNKNOWN, 503}
    eventually(lambda: ending_of(tenant) == "finished")
