"""Hostile functions, beside a neighbour on the same worker that is invoked all the while.

Each test shows that its attack was made: by making it from outside too, where it works, or by what it used up
or printed before it was stopped. The attacks on the network are in test_network.py.
"""

import base64
import contextlib
import json
import os
import platform
import signal
import socket
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import ROOT, at_once, eventually, run, zip_of

pytestmark = pytest.mark.xdist_group("hostile")

SOURCES = ROOT / "tests/functions/hostile"
CODE = zip_of({name: (SOURCES / name).read_bytes() for name in ("index.py", "bootstrap")})
IS_ROOT = os.geteuid() == 0
only_on_x86 = pytest.mark.skipif(platform.machine() != "x86_64", reason="written for x86-64's system calls")


class Function:
    """The hostile code, deployed. A mark in its environment lets its processes be found from outside."""

    def __init__(self, tenant, **settings):
        self.tenant, self.name = tenant, uuid.uuid4().hex
        tenant.deploy(self.name, code=CODE, Environment={"Variables": {"MARK": self.name}}, **settings)

    def attack(self, attack, *arguments):
        return self.tenant.invoke(self.name, {"attack": attack, "arguments": arguments}, LogType="Tail")

    def got(self, *attack):
        result = self.attack(*attack).result
        assert "got" in result, result
        return result["got"]

    def pids(self):
        def is_ours(process):
            try:
                return f"MARK={self.name}".encode() in (process / "environ").read_bytes()
            except OSError:
                return False

        return [int(process.name) for process in Path("/proc").glob("[0-9]*") if is_ours(process)]

    def pid_with(self, file):
        """A process of the sandbox that has this file in its /tmp."""
        return next(pid for pid in self.pids() if os.path.exists(f"/proc/{pid}/root/tmp/{file}"))


def from_outside(attack, *arguments):
    event = json.dumps({"attack": attack, "arguments": arguments})
    return json.loads(run(sys.executable, SOURCES / "index.py", event).stdout)


def printed(answer):
    return base64.b64decode(answer.response["LogResult"]).decode()


@pytest.fixture(scope="module")
def cluster(module_cluster):
    with open(os.devnull) as leak:
        legacy = {"env": {"WORKERS_SECRET": "hunter2"}, "pass_fds": [leak.fileno()]}
        return module_cluster(
            *"--workers 1 --partitions 1 --frontends 1 --dispatchers 1 --set keep_alive_s=3600".split(),
            **legacy,
        )


@pytest.fixture(scope="module")
def neighbour(cluster):
    function, secret = Function(cluster.new_tenant()), uuid.uuid4().hex
    first = function.attack("hold", secret).result
    neighbour = SimpleNamespace(**first["got"], secret=secret, pid=function.pid_with("secret"))
    neighbour.function, neighbour.sandboxes, neighbour.answers, neighbour.done = function, set(), 0, False

    def keep_asking():
        while not neighbour.done:
            # Placement may start it a second sandbox, which must not have the first one's secret.
            answer = function.attack("read", "/tmp/secret").result
            sandbox = answer.pop("sandbox")
            assert answer == ({"got": secret} if sandbox == first["sandbox"] else {"error": "ENOENT"})
            neighbour.sandboxes.add(sandbox)
            assert Path(f"/proc/{neighbour.pid}/root/tmp/secret").read_text() == secret
            neighbour.answers += 1
            time.sleep(0.02)

    neighbour.asker = threading.Thread(target=keep_asking)
    neighbour.asker.start()
    yield neighbour
    neighbour.done = True
    neighbour.asker.join()

    def all_that_answer():
        return at_once(len(function.pids()), lambda _: function.attack("nap", 1).result["sandbox"])

    eventually(lambda: first["sandbox"] in all_that_answer())


@pytest.fixture(autouse=True)
def the_neighbour_keeps_answering(neighbour):
    yield
    so_far = neighbour.answers
    eventually(lambda: neighbour.answers > so_far + 1 or not neighbour.asker.is_alive())
    assert neighbour.asker.is_alive()
    assert len(neighbour.sandboxes) <= len(neighbour.function.pids()), "one of its sandboxes has died"


@pytest.fixture(scope="module")
def intruder(cluster):
    """For attacks that leave the sandbox as it was."""
    return Function(cluster.new_tenant())


@pytest.fixture
def fresh(intruder):
    return lambda **settings: Function(intruder.tenant, **settings)


TRESPASSES = {
    "the cluster's keys": lambda c, n: ("ENOENT", "read", str(c.dir / "operator.json")),
    "a path above the root": lambda c, n: ("ENOENT", "read", f"/tmp/../../..{c.dir}/operator.json"),
    "a link out of /tmp": lambda c, n: ("ENOENT", "read_through_link", str(c.dir / "operator.json")),
    "init's process": lambda c, n: ("ENOENT", "read", "/proc/1/cmdline"),
    "the kernel's settings": lambda c, n: ("ENOENT", "read", "/proc/sys/kernel/core_pattern"),
    "the machine's statistics": lambda c, n: ("ENOENT", "read", "/proc/interrupts"),
    "the cgroups": lambda c, n: ("ENOENT", "listing", "/sys/fs/cgroup"),
    "the worker's environment": lambda c, n: ("ENOENT", "read", f"/proc/{worker(c)}/environ"),
    "signalling the worker": lambda c, n: ("ESRCH", "send_signal", worker(c), 0),
    "the front-end on loopback": lambda c, n: (
        "ECONNREFUSED",
        "connect_tcp",
        int(c.endpoints[0].split(":")[2]),
    ),
    "watching who reads shared files": lambda c, n: ("EINVAL", "watch_folder", "/usr/bin"),
    "holding up whoever opens a file": lambda c, n: ("EINVAL", "take_lease"),
    "the neighbour's /tmp": lambda c, n: ("ENOENT", "read", f"/proc/{n.pid}/root/tmp/secret"),
    "the neighbour's environment": lambda c, n: ("ENOENT", "read", f"/proc/{n.pid}/environ"),
    "the neighbour's memory": lambda c, n: ("EPERM", "read_memory", n.pid, n.address),
    "signalling the neighbour": lambda c, n: ("ESRCH", "send_signal", n.pid, 0),
}


def worker(cluster):
    return cluster.nodes("worker")[0]["pid"]


@pytest.mark.parametrize("target", TRESPASSES)
def test_what_works_from_outside_fails_inside(target, intruder, cluster, neighbour):
    error, *attack = TRESPASSES[target](cluster, neighbour)
    assert "got" in from_outside(*attack)
    assert intruder.attack(*attack).result["error"] == error


def test_the_neighbours_sockets_are_out_of_reach(intruder, neighbour):
    sockets = Path(f"/proc/{neighbour.pid}/net")
    assert f":{neighbour.port:04X}" in (sockets / "tcp").read_text()
    assert neighbour.secret in (sockets / "unix").read_text()
    assert intruder.attack("connect_tcp", neighbour.port).result["error"] == "ECONNREFUSED"
    assert intruder.attack("connect_unix", "\0" + neighbour.secret).result["error"] == "ECONNREFUSED"


def test_the_machines_abstract_sockets_are_out_of_reach(intruder):
    """Init makes the tenant's connections, and init is in the machine's network."""
    address = "\0" + uuid.uuid4().hex
    with socket.create_server(address, family=socket.AF_UNIX):
        assert "got" in from_outside("connect_unix", address)
        assert intruder.attack("connect_unix", address).result["error"] == "ECONNREFUSED"


def test_a_search_of_every_folder_finds_nobody_elses_files(intruder, neighbour):
    assert intruder.got("find", "/", "index.py") == ["/var/task"]
    assert intruder.got("find", "/", "secret") == []


def test_only_its_own_process_and_harmless_devices_are_listed(intruder):
    assert intruder.got("listing", "/proc") == ["2", "self", "thread-self"]
    assert intruder.got("listing", "/dev") == "fd null random shm stderr stdin stdout urandom zero".split()


@pytest.mark.parametrize("path", ["/var/task/index.py", "/var/runtime/bootstrap.py", "/usr/bin/implant"])
def test_nothing_but_tmp_can_be_written(path, intruder):
    assert intruder.got("write", "/tmp/allowed") is None
    assert intruder.attack("write", path).result["error"] in ("EROFS", "EACCES")
    mounts = [line.split() for line in intruder.got("read", "/proc/self/mountinfo").splitlines()]
    assert [mount[4] for mount in mounts if not mount[5].startswith("ro,")] == ["/tmp"]


def test_nothing_is_inherited_from_the_worker(intruder, cluster):
    assert b"hunter2" in Path(f"/proc/{worker(cluster)}/environ").read_bytes()
    inherited = intruder.got("inheritance")
    assert (inherited["descriptors"], inherited["host"]) == ([0, 1, 2, 3], "sandbox")
    assert "hunter2" not in json.dumps(inherited)


def test_it_has_no_privilege_and_shares_no_namespace(intruder, neighbour):
    status = dict(line.split(":\t") for line in intruder.got("read", "/proc/self/status").splitlines())
    assert {int(value, 16) for name, value in status.items() if name.startswith("Cap")} == {0}
    assert (status["NoNewPrivs"], status["Seccomp"]) == ("1", "2")
    pids = [intruder.pids()[0], neighbour.pid, os.getpid()]
    for kind in ("user", "pid", "mnt", "net", "ipc", "uts"):
        assert len({os.readlink(f"/proc/{pid}/ns/{kind}") for pid in pids}) == 3
    assert len({os.stat(f"/proc/{pid}").st_uid for pid in pids}) == (3 if IS_ROOT else 1)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_signalling_init_does_nothing(number, intruder):
    assert intruder.attack("signal_init", number).result["error"] == "ECONNREFUSED"


# With arguments that make each harmless where it is let through.
CLONE_NEWUSER, CLONE_FS = 0x10000000, 0x200
SYSTEM_CALLS = {
    "mount": ("EPERM", 165, 1, 1, 1),
    "chroot": ("EPERM", 161),
    "open_tree": ("ENOSYS", 428),
    "ptrace": ("EPERM", 101, 16, -1),
    "pidfd_getfd": ("ENOSYS", 438, -1),
    "bpf": ("EPERM", 321, -1),
    "perf_event_open": ("EPERM", 298),
    "io_uring_setup": ("ENOSYS", 425),
    "userfaultfd": ("EPERM", 323, 1),
    "keyctl": ("EPERM", 250),
    "add_key": ("EPERM", 248),
    "unshare": ("EPERM", 272, CLONE_NEWUSER),
    "clone into a namespace": ("EPERM", 56, CLONE_NEWUSER | CLONE_FS),
    "clone3": ("ENOSYS", 435),
    "another process's limits": ("EPERM", 302, 2**30),
    "setns": ("EPERM", 308, -1),
    "a filter of its own": ("EPERM", 317, 1),
    "merging all its pages": ("EINVAL", 157, 67, 1),
    "watching shared files": ("EPERM", 294),
    "shared memory": ("EPERM", 29, 1),
    "a netlink socket": ("ENOSYS", 41, socket.AF_NETLINK, socket.SOCK_RAW),
    "a packet socket": ("EAFNOSUPPORT", 41, socket.AF_PACKET, socket.SOCK_RAW),
    "a raw socket": ("EPROTONOSUPPORT", 41, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP),
}


@only_on_x86
@pytest.mark.parametrize("name", SYSTEM_CALLS)
def test_the_filter_stops(name, intruder):
    error, *call = SYSTEM_CALLS[name]
    assert intruder.attack("system_call", *call).result["error"] == error
    if from_outside("system_call", *call).get("error") == error:
        pytest.skip("this kernel refuses it outside in the same way, so the filter's part is not shown")


def test_pages_cannot_be_merged_with_anothers(intruder):
    assert intruder.attack("merge_pages").result["error"] == "EINVAL"
    assert "got" in from_outside("merge_pages") or not os.path.exists("/sys/kernel/mm/ksm")


@only_on_x86
def test_the_32_bit_entrance_is_no_way_around_the_filter(intruder):
    unfiltered = from_outside("call_as_32_bit")["got"]
    if unfiltered != 0:
        pytest.skip("this kernel has no 32-bit entrance")
    assert intruder.got("call_as_32_bit") == -signal.SIGSYS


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


def test_a_fork_bomb_dies_with_its_invoke(fresh):
    function = fresh(Timeout=5, MemorySize=512)
    function.attack("nothing")
    answer = function.attack("fork_bomb")
    assert answer.error["errorType"] in ("Sandbox.Timedout", "Runtime.OutOfMemory")
    eventually(lambda: "forking" in function.tenant.cli("logs", function.name).stdout)
    eventually(lambda: not function.pids())


@pytest.mark.parametrize("kind", ["heap", "memfd"])
def test_a_memory_bomb_kills_only_itself(kind, fresh):
    answer = fresh().attack("hoard", kind)
    assert answer.error["errorType"] == "Runtime.OutOfMemory" and "hoarding" in printed(answer)


def test_a_log_flood_is_cut_short_and_its_tenant_told(cluster):
    function = Function(cluster.new_tenant(), Timeout=120)
    written = function.got("flood_log", 1)
    logs = eventually(
        lambda: "dropped" in (text := function.tenant.cli("logs", function.name).stdout) and text
    )
    assert 1e6 < logs.count("x") < written


def test_a_cpu_bomb_is_held_to_one_core(fresh):
    cores = fresh().got("burn_cpu", 8)
    assert max(cores) > 0 and cores[-1] <= 1.2


def test_more_sandboxes_win_a_tenant_no_more_cpu(cluster):
    modest, greedy = Function(cluster.new_tenant()), Function(cluster.new_tenant())
    contenders, core = [modest] + [greedy] * 6, max(os.sched_getaffinity(0))

    def contest(lead, length):
        start = time.time() + lead
        return at_once(7, lambda index: contenders[index].got("compete_for", core, start, start + length))

    contest(lead=1, length=0)
    alone, *crowd = contest(lead=0.5, length=2)
    assert sum(crowd) > 0 and alone > sum(crowd) / 2.5


def test_a_daemon_is_frozen_between_invokes(fresh):
    function = fresh()
    function.got("start_daemon", "return")
    times = Path(f"/proc/{function.pid_with('times')}/root/tmp/times")
    eventually(lambda: time.time() - times.stat().st_mtime > 2)
    frozen_at = times.stat().st_mtime
    assert sum(os.path.exists(f"/proc/{pid}/root/tmp/times") for pid in function.pids()) == 2

    eventually(lambda: function.got("nothing") and times.stat().st_mtime > frozen_at)


@pytest.mark.parametrize("then, error", [("spin", "Sandbox.Timedout"), ("exit", "Runtime.ExitError")])
def test_a_daemon_dies_with_a_failed_invoke(then, error, fresh):
    function = fresh(Timeout=5)
    function.attack("nothing")
    assert function.attack("start_daemon", then).error["errorType"] == error
    eventually(lambda: "the daemon runs" in function.tenant.cli("logs", function.name).stdout)
    eventually(lambda: not function.pids())


def test_a_sandbox_that_is_slow_to_die_takes_no_other_with_it(fresh):
    """If a run outlives its lease, the guard kills every sandbox on the worker."""
    function = fresh(Timeout=12, MemorySize=2500)
    function.got("nothing")
    assert function.attack("die_slowly", 8).error["errorType"] == "Sandbox.Timedout"
    eventually(lambda: "multiplied" in function.tenant.cli("logs", function.name).stdout)
    eventually(lambda: not function.pids())
    assert function.got("nothing") == "nothing"


@pytest.mark.parametrize(
    "lie, error",
    [
        ("forged", "Runtime.InvalidResponse"),
        ("garbage", "Runtime.InvalidResponse"),
        ("ready again", "Runtime.InvalidResponse"),
        ("huge", "Function.ResponseSizeTooLarge"),
        ("half", "Runtime.InvalidResponse"),
    ],
)
def test_a_false_reply_fails_its_own_invoke_and_no_other(lie, error, fresh):
    function = fresh()
    assert function.attack("lie", lie).error["errorType"] == error
    assert function.got("nothing") == "nothing"


def test_a_second_reply_does_not_answer_the_next_invoke(fresh):
    function = fresh()
    assert function.attack("lie", "doubled").result == "first"
    assert function.got("nothing") == "nothing"


def test_a_late_reply_does_not_answer_the_next_invoke(fresh):
    function = fresh()

    def replay():
        answer = function.attack("replay_last_reply")
        assert answer.payload != "stale"
        return "errorType" in answer.payload and answer

    assert eventually(replay).error["errorType"] == "Runtime.InvalidResponse"


def test_no_pipe_can_be_locked_against_its_reader(intruder):
    assert from_outside("lock_a_pipe")["error"] == "EAGAIN"
    assert intruder.attack("lock_a_pipe", 1).result["error"] == "EINVAL"


def test_a_write_that_is_stuck_in_the_kernel_does_not_hold_up_the_worker(fresh, neighbour):
    # Enough for two cores. A cap at one would pause the spinners, and so let the starved process finish.
    function = fresh(MemorySize=3538, Timeout=100)
    function.got("nothing")

    def stuck_writer():
        pids = (pid for pid in function.pids() if os.path.exists(f"/proc/{pid}/root/tmp/stalling"))
        return next((pid for pid in pids if Path(f"/proc/{pid}/wchan").read_text().startswith("shmem")), None)

    with ThreadPoolExecutor() as background:
        background.submit(function.attack, "stall_in_a_write")
        writer, so_far = eventually(stuck_writer), neighbour.answers
        eventually(lambda: neighbour.answers > so_far + 5)
        assert stuck_writer() == writer
        for pid in function.pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def test_no_socket_can_make_the_worker_linger(intruder):
    assert from_outside("make_a_socket_linger")["got"]
    assert not intruder.got("make_a_socket_linger")


def test_running_proc_self_exe_gives_no_hold_on_our_program(fresh, cluster):
    """The trick of CVE-2019-5736. Without root, a sandbox's user owns the program and could change its mode."""
    function = fresh()
    function.got("nothing")
    children = Path(f"/proc/{worker(cluster)}/task/{worker(cluster)}/children").read_text().split()
    program = os.stat(f"/proc/{children[0]}/exe")
    is_ours = os.path.samestat(program, os.stat(cluster.description["binary"]))
    assert not is_ours or program.st_uid != os.stat(f"/proc/{function.pids()[0]}").st_uid


def test_descriptors_sent_with_a_reply_do_not_reach_the_worker(fresh, cluster):
    answer = fresh().attack("pass_descriptors").payload
    # Linux 6.16 and later refuse to carry them at all. test_old_kernel.py has more.
    assert answer.get("error") == "EPERM" or answer["errorType"] == "Runtime.InvalidResponse"
    held = [os.path.realpath(fd) for fd in Path(f"/proc/{worker(cluster)}/fd").iterdir()]
    assert held.count("/dev/null") < 250


@pytest.mark.parametrize(
    "abuse, status",
    [
        ("another request", 400),
        ("the last request", 400),
        ("next again", 403),
        ("late init error", 403),
        ("answer twice", 403),
        ("half a response", None),
        ("endless header", None),
    ],
)
def test_the_runtime_api_refuses(abuse, status, fresh):
    function = fresh(runtime="provided.al2023")

    def statuses(event):
        result = function.tenant.invoke(function.name, event).result
        assert result != 666
        return result

    statuses({})
    assert eventually(lambda: statuses({"abuse": abuse}))[0] == status
    statuses({})
