"""A worker that is stopped past the end of a lease loses that run, and no other sandbox."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
from harness import Hold, eventually, run, skip_unless, zip_of

COUNTS = "import itertools\nruns = itertools.count(1)\ndef handler(event, context): return next(runs)"


def test_the_guard_kills_each_run_at_its_own_time_and_spares_the_rest(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy("idle", code=zip_of({"index.py": COUNTS}))
    assert tenant.invoke("idle").result == 1
    with ThreadPoolExecutor() as pool, Hold() as short, Hold() as long:
        for name, timeout in [("long", 14), ("short", 5)]:
            tenant.deploy(name, Timeout=timeout)
        answers = []
        for name, hold in [("long", long), ("short", short)]:
            answers.append(pool.submit(tenant.invoke, name, hold.event))
            eventually(lambda hold=hold: hold.runs)

        cluster.signal(worker, SIGSTOP)
        try:
            eventually(lambda: not short.runs)
            assert long.runs == 1
            eventually(lambda: not long.runs)
        finally:
            cluster.signal(worker, SIGCONT)

    assert {answer.result().error["errorType"] for answer in answers} == {"Lanternfish.OutcomeUnknown"}
    assert tenant.invoke("idle").result == 2


def test_a_result_is_delivered_by_a_worker_that_wakes_just_within_a_leases_term(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy(Timeout=60)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)

        cluster.signal(worker, SIGSTOP)
        time.sleep(18)
        cluster.signal(worker, SIGCONT)

    assert answer.result().result


@contextmanager
def blocked_cgroup_file(worker, pid, name, fifo):
    """Whoever opens that file of a sandbox's cgroup, in the worker's own mount namespace, has to wait."""
    assert os.readlink(f"/proc/{worker['pid']}/ns/mnt") != os.readlink("/proc/self/ns/mnt")
    root = run("findmnt", "-fnt", "cgroup2", "-o", "TARGET").stdout.strip()
    cgroup = re.search("^0::(.*)", Path(f"/proc/{pid}/cgroup").read_text(), re.M)[1]
    os.mkfifo(fifo)
    run("nsenter", "-m", "-t", worker["pid"], "mount", "--bind", fifo, f"{root}{cgroup}/{name}")
    try:
        yield
    finally:
        run("nsenter", "-m", "-t", worker["pid"], "umount", "--lazy", f"{root}{cgroup}/{name}")
        os.close(os.open(fifo, os.O_RDWR))


EVERY_WAY_IS_BLOCKED = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="journal/bugs/overrun_lease_kills_every_sandbox.md"
)


@pytest.mark.parametrize(
    "blocked", ["cgroup.kill", pytest.param("cgroup.kill cgroup.procs", marks=EVERY_WAY_IS_BLOCKED)]
)
def test_the_guard_spares_the_rest_though_the_kernel_makes_it_wait(own_cluster, tmp_path, blocked):
    skip_unless(os.geteuid() == 0, "mounting takes root")
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "restart", "worker-0", through=["unshare", "--mount"])
    cluster.until_serving()
    tenant, neighbour, worker = cluster.new_tenant(), cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy(Timeout=8)
    neighbour.deploy(Timeout=100)

    with ThreadPoolExecutor() as pool, Hold() as overdue, Hold() as bystander:
        pool.submit(neighbour.invoke, event=bystander.event)
        eventually(lambda: bystander.runs)
        pool.submit(tenant.invoke, event=overdue.event)
        [pid] = eventually(lambda: overdue.pids)
        cluster.signal(worker, SIGSTOP)
        with ExitStack() as stack:
            stack.callback(cluster.signal, worker, SIGCONT)
            for name in blocked.split():
                stack.enter_context(blocked_cgroup_file(worker, pid, name, tmp_path / name))
            eventually(lambda: not overdue.runs)
            time.sleep(1)

            assert bystander.runs == 1
