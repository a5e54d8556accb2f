"""A function gets no more than its share of anything, and nothing once its invoke is over."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL

import pytest
from harness import eventually, known_bug, run, scenes, skip_unless, symptom
from harness.hostile import Function, printed

pytestmark = pytest.mark.xdist_group("hostile")


@pytest.mark.parametrize(
    "bomb, error, limit",
    [
        ("fork_many", "EAGAIN", 256),
        ("start_threads", "EAGAIN", 256),
        ("open_files", "EMFILE", 1024),
        ("fill_tmp", "ENOSPC", 512),
        ("make_files", "ENOSPC", 65536),
    ],
)
def test_a_bomb_is_refused_at_its_limit(bomb, error, limit, fresh):
    refusal, count = fresh(MemorySize=1024).got(bomb)
    assert refusal == error and limit - 10 < count <= limit


def test_a_tenant_at_its_limit_holds_at_most_half_of_the_machines_pid_numbers(fresh):
    """Reaching the limit would starve other tests, so this measures what a few processes hold."""
    function = fresh()
    function.got("outlive_leaders", 10)

    pids = function.pids()
    numbers = {number for pid in pids for number in (pid, os.getpgid(pid), os.getsid(pid))}
    assert len(pids) > 10 and len(numbers) > 2 * len(pids)
    held_at_the_limit = len(numbers) / len(pids) * int(function.tenants_pid_limit().read_text())
    assert held_at_the_limit <= int(Path("/proc/sys/kernel/pid_max").read_text()) / 2


def test_a_workers_sandboxes_can_hold_only_seven_eighths_of_the_pid_numbers(fresh):
    """The kernel counts those itself, so this holds while the worker is paused."""
    setting = "/proc/sys/kernel/pid_max"
    skip_unless(os.geteuid() == 0, "entering a pid namespace takes root")
    machines = int(Path(setting).read_text())
    is_own = int(run("unshare", "--pid", "--fork", "cat", setting).stdout) != machines
    skip_unless(is_own, "it takes Linux 6.14, and a pid_max below the highest")
    function = fresh()
    function.got("nothing")
    keeper = function.pids()[0]
    while not re.search(r"^NSpid:\t\d+\t1$", status := Path(f"/proc/{keeper}/status").read_text(), re.M):
        keeper = re.search(r"^PPid:\t(\d+)", status, re.M)[1]

    assert int(run("nsenter", "--pid", "--target", keeper, "cat", setting).stdout) == machines // 8 * 7


def test_a_fork_bomb_dies_with_its_invoke(cluster, fresh):
    for scene in scenes(cluster):
        function = fresh(Timeout=5, MemorySize=512)
        function.mark_sandbox()
        answer = scene.watch(function.attack, "fork_bomb")
        function.until_marked_sandbox_is_gone()
    assert answer.error["errorType"] in ("Sandbox.Timedout", "Runtime.OutOfMemory"), answer.error
    eventually(lambda: "forking" in function.tenant.cli("logs", function.name).stdout)


@pytest.mark.parametrize("kind", ["heap", "memfd"])
def test_a_memory_bomb_kills_only_itself(kind, fresh):
    answer = fresh().attack("hoard", kind)
    assert answer.error["errorType"] == "Runtime.OutOfMemory" and "hoarding" in printed(answer)


def test_a_log_flood_is_cut_short_and_its_tenant_told(cluster, sandbox_kind):
    function = Function(cluster.new_tenant(), sandbox_kind, Timeout=120)
    written = function.got("flood_log", 1)
    logs = eventually(
        lambda: "dropped" in (text := function.tenant.cli("logs", function.name).stdout) and text
    )
    assert 1e6 < logs.count("x") < written


def test_a_cpu_bomb_is_held_to_one_core(fresh):
    cores = fresh().got("burn_cpu", 8)
    assert max(cores) > 0 and cores[-1] <= 1.2


def test_more_sandboxes_win_a_tenant_no_more_cpu(cluster, sandbox_kind):
    modest, greedy = (Function(cluster.new_tenant(), sandbox_kind, Timeout=120) for _ in range(2))

    def marker(pid, name):
        return Path(f"/proc/{pid}/root/tmp/{name}")

    def all_waiting():
        pids = [pid for pid in modest.pids() + greedy.pids() if marker(pid, "waiting").exists()]
        return len(pids) == 7 and pids

    def cpu_ticks(pid):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))

    with ThreadPoolExecutor(7) as pool:
        runs = [pool.submit(function.got, "compete") for function in [modest] + [greedy] * 6]
        pids = eventually(all_waiting)
        for pid in pids:
            os.sched_setaffinity(pid, [max(os.sched_getaffinity(0))])
            marker(pid, "waiting").unlink()
        eventually(lambda: all(Path(f"/proc/{pid}/stat").read_text().split()[2] == "R" for pid in pids))
        before = list(map(cpu_ticks, pids))
        time.sleep(2)
        alone, *crowd = (cpu_ticks(pid) - ticks for pid, ticks in zip(pids, before, strict=True))
        for pid in pids:
            marker(pid, "competing").unlink()
        for invoke in runs:
            invoke.result()
    assert sum(crowd) > 0 and alone > sum(crowd) / 2.5


def test_a_function_cannot_starve_its_own_processes_by_priority_or_pinning(fresh):
    """One that is starved while it forks or exits holds a kernel lock that other tenants' clones need."""
    assert fresh().got("reschedule_self") == [False, False]


def test_a_daemon_is_frozen_between_invokes(fresh):
    function = fresh()
    function.got("start_daemon", "return")
    times = Path(f"/proc/{function.pid_with('times')}/root/tmp/times")
    eventually(lambda: time.time() - times.stat().st_mtime > 2)
    frozen_at = times.stat().st_mtime
    assert sum(os.path.exists(f"/proc/{pid}/root/tmp/times") for pid in function.pids()) == 2

    eventually(lambda: function.got("nothing") and times.stat().st_mtime > frozen_at)


@known_bug("limits_that_are_only_sampled")
def test_a_daemon_is_frozen_as_soon_as_its_invoke_is_answered(fresh):
    function = fresh()
    function.got("start_daemon", "return")
    times = Path(f"/proc/{function.pid_with('times')}/root/tmp/times")
    for _ in range(50):
        function.got("nothing")
        size = times.stat().st_size
        time.sleep(0.2)
        symptom(times.stat().st_size > size, "the daemon ran between two invokes")


LINUX = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))


def was_killed(pid):
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return True
    pending = re.findall(r"^S..Pnd:\t(\w+)", status, re.M)
    return "State:\tZ" in status or any(int(mask, 16) >> (SIGKILL - 1) & 1 for mask in pending)


@known_bug("long_calls_outlast_the_freeze", where=LINUX <= (6, 1))
def test_a_sandbox_whose_system_calls_outlast_its_freeze_is_killed(fresh):
    function = fresh(MemorySize=512, Timeout=60)
    function.mark_sandbox()
    # On many cores the calls would be over before the freeze.
    os.sched_setaffinity(*function.pids(), {max(os.sched_getaffinity(0))})

    runtime = function.pids()[0]
    name = Path(f"/proc/{runtime}/cgroup").read_text().split("0::/")[1].strip()
    cgroup = next(it for root in ("unified", ".") if (it := Path("/sys/fs/cgroup", root, name)).exists())
    seconds_used, before_kill = [], []

    def has_ended():
        """Notes its CPU time, once it has been told to freeze."""
        try:
            if (cgroup / "cgroup.freeze").read_text() == "1\n":
                seconds_used.append(int((cgroup / "cpu.stat").read_text().split()[1]) / 1e6)
                if not was_killed(runtime):
                    before_kill.append(seconds_used[-1])
            return "populated 0" in (cgroup / "cgroup.events").read_text()
        except OSError:
            return True

    function.got("leave_long_reads", 120)

    eventually(has_ended)
    function.until_marked_sandbox_is_gone()
    assert function.got("nothing")
    # It is allowed half a second. The rest is for the worker's next look, and for dying.
    assert max(before_kill, default=0) - min(before_kill, default=0) < 1.8
    used = max(seconds_used, default=0) - min(seconds_used, default=0)
    if used >= 1.8 and (6, 1) < LINUX < (7, 3):
        pytest.skip("this kernel has not been tried, and its kill does not end such calls")
    symptom(used >= 1.8, f"it used {used} s")


@pytest.mark.parametrize("then, error", [("spin", "Sandbox.Timedout"), ("exit", "Runtime.ExitError")])
def test_a_daemon_dies_with_a_failed_invoke(then, error, cluster, fresh):
    for scene in scenes(cluster):
        function = fresh(Timeout=5)
        function.mark_sandbox()
        answer = scene.watch(function.attack, "start_daemon", then)
        function.until_marked_sandbox_is_gone()
    assert answer.error["errorType"] == error, answer.error
    eventually(lambda: "the daemon runs" in function.tenant.cli("logs", function.name).stdout)


def test_connections_to_the_api_are_limited_by_the_sandboxs_memory(cluster, sandbox_kind):
    assert Function(cluster.new_tenant(), sandbox_kind).got("hold_api_connections", 600) == 512
