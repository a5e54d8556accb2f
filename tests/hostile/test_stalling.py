"""A function can't make its worker, which all tenants share, wait for it."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import at_once, eventually, scenes
from harness.hostile import Function, from_outside, worker

pytestmark = pytest.mark.xdist_group("hostile")


def test_a_sandbox_that_is_slow_to_die_takes_no_other_with_it(cluster, fresh):
    """If a run outlives its lease, the guard kills every sandbox on the worker."""
    for scene in scenes(cluster):
        function = fresh(Timeout=12, MemorySize=2500)
        function.mark_sandbox()
        with function.scheduled_as_asked():
            answer = scene.watch(function.attack, "die_slowly", 8)
        function.until_marked_sandbox_is_gone()
    assert answer.error["errorType"] == "Sandbox.Timedout", answer.error
    eventually(lambda: "multiplied" in function.tenant.cli("logs", function.name).stdout)
    assert function.got("nothing") == "nothing"


def test_no_pipe_can_be_locked_against_its_reader(intruder):
    assert from_outside("lock_a_pipe")["error"] == "EAGAIN"
    assert intruder.attack("lock_a_pipe", 1).result["error"] == "EINVAL"


def test_a_write_that_is_stuck_in_the_kernel_does_not_hold_up_the_worker(fresh, neighbour):
    # Enough for two cores. A cap at one would pause the spinners, and so let the starved process finish.
    function = fresh(MemorySize=3538, Timeout=100)

    def stuck_writer():
        for pid in function.pids():
            with contextlib.suppress(OSError):
                is_stuck = Path(f"/proc/{pid}/wchan").read_text().startswith("shmem")
                if is_stuck and os.path.exists(f"/proc/{pid}/root/tmp/stalling"):
                    return pid

    def kill():
        for pid in function.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        eventually(lambda: not function.pids())

    def get_stuck():
        """The attack is a race. If it loses, its write returns, and it starts afresh."""
        kill()
        attack = background.submit(function.attack, "stall_in_a_write")
        eventually(lambda: stuck_writer() or attack.done())
        return stuck_writer()

    with function.scheduled_as_asked(), ThreadPoolExecutor() as background:
        writer, so_far = eventually(get_stuck, within=120), neighbour.answers
        eventually(lambda: neighbour.answers > so_far + 5)
        assert stuck_writer() == writer
        kill()


def test_no_socket_can_make_the_worker_linger(intruder):
    assert from_outside("make_a_socket_linger")["got"]
    assert not intruder.got("make_a_socket_linger")


def test_descriptors_sent_with_a_reply_do_not_reach_the_worker(fresh, cluster):
    answer = fresh().attack("pass_descriptors").payload
    # Linux 6.16 and later refuse to carry them at all. Before that, init passes on only the bytes. test_old_kernel.py has more.
    assert answer.get("error") == "EPERM" or answer == {"got": "passed"}
    held = [os.path.realpath(fd) for fd in Path(f"/proc/{worker(cluster)}/fd").iterdir()]
    assert held.count("/dev/null") < 250


def cpu_seconds(cluster, name):
    """Those of one of the worker's threads. The main thread's name is None."""
    threads = Path(f"/proc/{worker(cluster)}/task")
    named = (thread for thread in threads.iterdir() if (thread / "comm").read_text().strip() == name)
    thread = next(named) if name else threads / str(worker(cluster))
    return sum(map(int, (thread / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def share_of_thread(cluster, name, attack):
    """How busy one of the worker's threads is during an attack."""
    began, before = time.monotonic(), cpu_seconds(cluster, name)
    attack()
    return (cpu_seconds(cluster, name) - before) / (time.monotonic() - began)


@pytest.mark.parametrize("what, thread", [("output", None), ("channel", None), ("api", "api-relay")])
def test_the_tenant_pays_for_waking_a_socket_that_it_has_made_costly(what, thread, cluster, fresh):
    function = fresh(MemorySize=256, Timeout=100)
    function.got("nothing")

    share = share_of_thread(cluster, thread, lambda: function.got("be_costly_to_wake", what, 100))

    assert share < 0.12


def test_many_sandboxes_that_print_get_only_their_tenants_share_of_the_worker(cluster, sandbox_kind):
    function = Function(cluster.new_tenant(), sandbox_kind, Timeout=120)

    assert (
        share_of_thread(cluster, None, lambda: at_once(12, lambda _: function.got("print_empty_lines"))) < 0.5
    )


@pytest.mark.parametrize("flood", ["upload_to_api", "reconnect_to_api"])
def test_a_flood_of_calls_gets_only_its_tenants_share_of_the_relay(flood, cluster, fresh):
    function = fresh(MemorySize=4000)

    assert (
        0 < share_of_thread(cluster, "api-relay", lambda: at_once(4, lambda _: function.got(flood, 1))) < 0.5
    )


def test_init_does_only_so_much_work_for_one_connect(fresh):
    assert fresh().got("connect_from_huge_epoll_set") == "ENOBUFS"
