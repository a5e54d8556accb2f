"""A worker that is stopped past the end of a lease loses that run, and no other sandbox."""

import os
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from harness import Cluster, Hold, eventually, known_bug, run, skip_unless, symptom, zip_of
from harness.guard import guard_of, held, helper_of, killers_of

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


EVERY_WAY_IS_BLOCKED = known_bug("overrun_lease_kills_every_sandbox")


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

            symptom(bystander.runs == 0, "the guard killed every sandbox")
            assert bystander.runs == 1


@contextmanager
def overdue_run(cluster):
    """Gives a run whose worker is stopped and whose lease is about to end, and a neighbour's that has long to go."""
    tenant, neighbour, worker = cluster.new_tenant(), cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy(Timeout=8)
    neighbour.deploy(Timeout=100)
    with ThreadPoolExecutor() as pool, Hold() as overdue, Hold() as bystander:
        pool.submit(neighbour.invoke, event=bystander.event)
        eventually(lambda: bystander.runs)
        pool.submit(tenant.invoke, event=overdue.event)
        eventually(lambda: overdue.runs)
        cluster.signal(worker, SIGSTOP)
        try:
            yield overdue, bystander
        finally:
            cluster.signal(worker, SIGCONT)


def test_a_run_is_killed_alone_while_no_process_of_the_large_program_can_move(own_cluster):
    """So it is when another program has filled the machine's memory, and that program's code is paged out."""
    cluster = own_cluster("--workers", 1, "--partitions", 1)

    with overdue_run(cluster) as (overdue, bystander), held(helper_of(cluster.node("worker-0"))):
        eventually(lambda: not overdue.runs)
        time.sleep(1)  # Past the time at which the guard would give up.

        assert bystander.runs == 1


def test_a_run_is_killed_while_the_guard_alone_can_move(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    worker = cluster.node("worker-0")
    first, second = killers_of(worker)

    with overdue_run(cluster) as (overdue, _), held(helper_of(worker)), held(first), held(second):
        # Well before the neighbour's lease lapses.
        eventually(lambda: not overdue.runs, within=15)


def test_all_that_kills_a_run_is_small_and_locked_in_memory(cluster):
    may_lock = os.geteuid() == 0 or resource.getrlimit(resource.RLIMIT_MEMLOCK)[1] not in range(8 << 20)
    skip_unless(may_lock, "it takes root, or 8 MB in `ulimit -l`")
    worker = cluster.node("worker-0")
    processes = [guard_of(worker), *killers_of(worker)]

    assert len(processes) == 3
    for pid in processes:
        sizes = dict(re.findall(r"^(Vm\w+):\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text(), re.M))
        unlocked_kb = int(sizes["VmSize"]) - int(sizes["VmLck"])
        # The kernel's own pages for the vDSO need no lock.
        assert int(sizes["VmSize"]) < 8 << 10 and unlocked_kb < 64


def test_the_guard_comes_before_every_other_process_and_no_sandbox_inherits_that(cluster, tenant):
    if run("chrt", "--fifo", 99, "true", check=False).returncode != 0:
        pytest.skip("this user or this cgroup may not run in real time")
    worker = cluster.node("worker-0")
    source = "import os\ndef handler(event, context): return [os.sched_getscheduler(0), os.nice(0)]"
    tenant.deploy(code=zip_of({"index.py": source}))

    priorities = [os.sched_getparam(pid).sched_priority for pid in [guard_of(worker), *killers_of(worker)]]
    assert priorities == [99, 98, 98]
    assert tenant.invoke().result == [os.SCHED_OTHER, os.getpriority(os.PRIO_PROCESS, worker["pid"])]


@pytest.mark.parametrize("victim", [guard_of, lambda it: killers_of(it)[0]], ids=["guard", "killer"])
def test_no_handler_outlives_its_guard_and_the_worker_then_gets_another(own_cluster, victim):
    """The OOM killer may choose it, at a time when neither the worker nor its helper can do anything."""
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy(Timeout=100)
    first_guard = guard_of(worker)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        with held(helper_of(worker)), held(worker["pid"]):
            os.kill(victim(worker), SIGKILL)
            # Well before its lease lapses.
            eventually(lambda: not hold.runs, within=15)

    assert answer.result().error["errorType"] == "Lanternfish.OutcomeUnknown"
    cluster.until_serving()
    assert tenant.invoke().result
    assert guard_of(worker) != first_guard


def test_doctor_says_what_a_guard_without_privileges_lacks(tmp_path):
    skip_unless(os.geteuid() == 0, "it takes root to give up a capability")
    without = ["setpriv", "--bounding-set=-ipc_lock,-sys_nice", "prlimit", "--rtprio=0"]

    def finding(memlock):
        said = Cluster(tmp_path / "new").cli("doctor", through=[*without, f"--memlock={memlock}"]).stdout
        assert "built one" in said
        return re.search(r"^warning +guard .*", said, re.M)[0]

    usual, none = finding(8 << 20), finding(0)
    assert "no real-time priority" in usual and "not locked" not in usual
    assert "no real-time priority" in none and "not locked" in none
