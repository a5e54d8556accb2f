"""A function is blamed only for its own limit, its own exit, or time that it really had."""

import ctypes
import os
import re
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, pidfd_send_signal

import pytest
from harness import ROOT, Hold, eventually, known_bug, symptom, zip_of
from harness.events import dead_letters, send
from harness.guard import guard_of, held, helper_of
from harness.hostile import worker
from harness.tenant import SANDBOX_KINDS

LIBC = ctypes.CDLL(None)
PIDFD_GETFD = 438
UNKNOWN = "Lanternfish.OutcomeUnknown"
SOURCE = """
import os, struct, time

def handler(event, context):
    if "child_mb" in event:
        if not (child := os.fork()):
            b"x" * (event["child_mb"] << 20)
            os._exit(0)
        status = os.waitpid(child, 0)[1]
        assert status == 0 or "needs_child" not in event
        return status
    if "exit" in event:
        os._exit(event["exit"])
    if "forge_exit" in event:
        os.write(3, struct.pack("<II", 4, 0) + bytes(8))
        time.sleep(60)
    exec(event.get("first", ""))
    if "hold" in event:
        open(file := "/tmp/" + event["hold"], "w").close()
        while os.path.exists(file) and "only_once" not in event:
            time.sleep(0.01)
    exec(event.get("then", ""))
    heap = b"x" * (event.get("heap_mb", 0) << 20)
    print("finished", context.aws_request_id)
    return "x" * event.get("result_bytes", 1)
"""

looks_into_init = pytest.mark.skipif(os.geteuid() != 0, reason="looking into init takes root")


@pytest.fixture
def cluster(own_cluster):
    return own_cluster("--workers", 1, "--partitions", 1, "--set", "event_retry_ms=100")


def deploy(tenant, **settings):
    """The wrapper keeps its sandboxes from being clones."""
    variables = {"AWS_LAMBDA_EXEC_WRAPPER": "/usr/bin/env"}
    tenant.deploy(code=zip_of({"index.py": SOURCE}), Environment={"Variables": variables}, **settings)
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)
    eventually(lambda: "FunctionError" not in tenant.invoke().response)
    return tenant


def init_of(hold):
    """Only root can look into init, so it is found by its child."""
    return (runtime := runtime_of(hold)) and parent(runtime)


def parent(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def runtime_of(hold):
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            is_runtime = re.search(r"^NSpid:.*\d\t[24]$", (process / "status").read_text(), re.M)
            if is_runtime and (process / "root/tmp" / hold.event["hold"]).exists():
                return int(process.name)


def init_of_idle_sandbox(tenant):
    hold = Hold()
    tenant.invoke(event=hold.event | {"only_once": True})
    return init_of(hold)


@contextmanager
def stopped(pid):
    os.kill(pid, SIGSTOP)
    try:
        yield
    finally:
        with suppress(ProcessLookupError):
            os.kill(pid, SIGCONT)


def test_a_caller_whose_worker_is_stopped_is_not_told_of_a_timeout(cluster):
    tenant = deploy(cluster.new_tenant(), Timeout=5)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        with stopped(worker(cluster)):
            hold.release()
            assert answer.result().error["errorType"] == UNKNOWN


@known_bug("busy_worker_hides_a_timeout")
def test_a_timeout_is_reported_though_the_worker_stalls_at_that_moment(cluster):
    """Its front-end sees just what it does in the test above, so no rule can pass both."""
    tenant = deploy(cluster.new_tenant(), Timeout=5)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        with stopped(worker(cluster)):
            error = answer.result().error

    symptom(
        "had not answered by the deadline" in error["errorMessage"]
        or "stopped answering" in error["errorMessage"],
        error,
    )
    assert error["errorType"] == "Sandbox.Timedout"


@pytest.mark.parametrize("result_bytes", [1, 1_000_000])
def test_an_event_that_finishes_while_its_worker_is_stopped_uses_no_attempt(cluster, result_bytes):
    tenant, hold = deploy(cluster.new_tenant(), Timeout=4), Hold()

    send(tenant, hold.event | {"result_bytes": result_bytes}, "sample")
    eventually(lambda: hold.runs)
    with stopped(worker(cluster)):
        hold.release()
        time.sleep(4)  # The timeout.

    eventually(
        lambda: hold.release() or not tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"]
    )
    assert dead_letters(tenant) == []


def test_an_event_whose_worker_is_stopped_while_sending_it_still_runs(cluster):
    tenant = deploy(cluster.new_tenant(), Timeout=4)
    init = init_of_idle_sandbox(tenant)
    [runtime] = Path(f"/proc/{init}/task/{init}/children").read_text().split()
    runs = cluster.metric("worker", "lanternfish_worker_runs_total")

    with stopped(int(runtime)):
        event = send(tenant, {"pad": "x" * 1_000_000}, "sample")
        eventually(lambda: cluster.metric("worker", "lanternfish_worker_runs_total") > runs)
        with stopped(worker(cluster)):
            os.kill(int(runtime), SIGCONT)
            time.sleep(4)  # The timeout.

    eventually(lambda: f"finished {event}" in tenant.cli("logs", "sample").stdout or dead_letters(tenant))
    assert dead_letters(tenant) == []


def children_of(pid):
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"\nPPid:\t{pid}\n" in (process / "status").read_text():
                yield int(process.name)


def states_of_threads(pid, name=""):
    stats = (file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/stat"))
    return {stat.rpartition(")")[2].split()[0] for stat in stats if name in stat}


def helper_held(cluster):
    """Its pulse then stops, as in a stall of the whole machine."""
    return held(helper_of(cluster.node("worker-0")))


def ending_after_a_stall(cluster, tenant, then, also_held=nullcontext):
    """The handler does that while its worker is stopped, and then hangs. The log has the worker's verdict, however late it is."""
    eventually(lambda: init_of_idle_sandbox(tenant))  # The first file in /tmp needs the worker.
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event | {"then": f"{then}; time.sleep(600)"})
        eventually(lambda: hold.runs)
        with also_held(cluster), stopped(worker(cluster)):
            hold.release()
            time.sleep(0.5)  # The stall.
    request = answer.result().response["ResponseMetadata"]["RequestId"]
    verdicts = "timed out|its worker was held up"
    return eventually(
        lambda: re.search(verdicts, tenant.cli("logs", "sample", "--request-id", request).stdout)
    )[0]


@pytest.mark.parametrize(
    "then", ["pass", "[print('a line') for _ in range(10)]"], ids=["idle", "a few lines"]
)
def test_a_stall_of_the_worker_that_held_nothing_up_does_not_hide_a_timeout(cluster, then):
    """A busy machine may stall the helper too, and the other verdict is then right."""
    tenant = deploy(cluster.new_tenant(), Timeout=4)

    eventually(lambda: ending_after_a_stall(cluster, tenant, then) == "timed out", within=200)


@pytest.mark.parametrize(
    "then, also_held",
    [
        ("print('x' * 500_000)", nullcontext),
        ("for _ in range(1000): os.write(1, b'.'); time.sleep(0.0001)\npass", nullcontext),
        (
            "import urllib.request as web; web.http.client.HTTPConnection('127.0.0.1', 902).request('GET', '/')",
            nullcontext,
        ),
        ("pass", helper_held),
    ],
    ids=["output", "small writes", "call", "whole machine"],
)
def test_a_stall_that_may_have_held_the_run_up_excuses_its_timeout(cluster, then, also_held):
    tenant = deploy(cluster.new_tenant(), Timeout=8)

    assert ending_after_a_stall(cluster, tenant, then, also_held) == "its worker was held up"


def has_unread(pid, text):
    """Whether one of the process's sockets has received this, and it has not been read."""
    with open(os.pidfd_open(pid)) as process:
        for number in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{number}").startswith("socket:"):
                    copy = LIBC.syscall(PIDFD_GETFD, process.fileno(), int(number), 0)
                    assert copy >= 0
                    buffer = ctypes.create_string_buffer(4096)
                    LIBC.recv(copy, buffer, len(buffer), socket.MSG_PEEK | socket.MSG_DONTWAIT)
                    os.close(copy)
                    if text.encode() in buffer.raw:
                        return True


def is_asleep(pid):
    """With all its descendants, in the order in which an event reaches them."""
    return states_of_threads(pid) == {"S"} and all(map(is_asleep, children_of(pid)))


@looks_into_init
def test_an_invoke_that_is_still_on_its_way_when_its_caller_is_answered_never_begins(cluster):
    """Stopping init holds the event up just after the worker's last look at the clock. The guard is held, or it would
    kill the sandbox for a run that has outlived its lease, perhaps before init had seen the event."""
    tenant, hold = deploy(cluster.new_tenant(), Timeout=3), Hold()
    init = init_of_idle_sandbox(tenant)

    with ThreadPoolExecutor() as pool, held(guard_of(cluster.node("worker-0"))), stopped(init):
        answer = pool.submit(tenant.invoke, event=hold.event)
        eventually(lambda: has_unread(init, hold.event["hold"]))
        # If the sandbox was frozen, this thread is thawing it.
        eventually(lambda: states_of_threads(worker(cluster), "warden") == {"S"})
        with stopped(worker(cluster)):
            assert "FunctionError" in answer.result().response
            os.kill(init, SIGCONT)
            eventually(lambda: not has_unread(init, hold.event["hold"]) and is_asleep(init))
            assert hold.event["hold"] not in os.listdir(f"/proc/{init}/root/tmp")


@pytest.mark.parametrize("event", [{"heap_mb": 300}, {"child_mb": 300, "needs_child": True}])
def test_a_kill_for_a_limit_that_is_not_the_functions_is_not_its_error(cluster, event):
    tenant = deploy(cluster.new_tenant(), MemorySize=512)
    lines = Path(f"/proc/{init_of_idle_sandbox(tenant)}/cgroup").read_text().splitlines()
    paths = dict(line.split(":")[1:] for line in lines)
    sandbox = Path("/sys/fs/cgroup" + ("/memory" + paths["memory"] if "memory" in paths else paths[""]))
    all_sandboxes = next(folder for folder in sandbox.parents if folder.name.startswith("lanternfish-"))
    (all_sandboxes / ("memory.limit_in_bytes" if "memory" in paths else "memory.max")).write_text("150M")

    assert tenant.invoke(event=event).error["errorType"] == UNKNOWN


@known_bug("limits_that_are_only_sampled", where=os.geteuid() != 0)
def test_a_child_that_ran_out_of_memory_in_an_earlier_run_explains_no_later_death(cluster):
    tenant = deploy(cluster.new_tenant(), MemorySize=128)

    def lose_a_child():
        answer = tenant.invoke(event={"child_mb": 200})
        # Where the limit is only sampled, the child outlives it, or the whole sandbox is killed.
        symptom(answer.payload == 0 or "Runtime.OutOfMemory" in str(answer.payload), answer.payload)
        assert answer.result == SIGKILL

    lose_a_child()
    assert tenant.invoke(event={"exit": 3}).error["errorType"] == "Runtime.ExitError"

    lose_a_child()
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        os.kill(eventually(lambda: init_of(hold)), SIGKILL)
        assert answer.result().error["errorType"] == UNKNOWN

    lose_a_child()
    assert tenant.invoke(event={"heap_mb": 200}).error["errorType"] == "Runtime.OutOfMemory"


def test_a_kill_by_another_program_is_not_the_functions_error_on_an_old_kernel(own_cluster):
    cluster = own_cluster("--workers", 1, through=[sys.executable, ROOT / "tests/harness/old_kernel.py"])
    tenant = deploy(cluster.new_tenant())

    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event)
        os.kill(eventually(lambda: init_of(hold)), SIGKILL)
        assert answer.result().error["errorType"] == UNKNOWN
    assert tenant.invoke(event={"exit": 3}).error["errorType"] == "Runtime.ExitError"


def test_a_kill_that_reaches_the_runtime_before_init_is_not_the_functions_error(cluster):
    tenant = deploy(cluster.new_tenant(), Timeout=60)

    def kill_both():
        """Gives nothing if this process was too slow for that to be one kill."""
        with ThreadPoolExecutor() as pool, Hold() as hold:
            answer = pool.submit(tenant.invoke, event=hold.event)
            runtime = eventually(lambda: runtime_of(hold))
            with open(os.pidfd_open(parent(runtime))) as init, suppress(ProcessLookupError):
                began = time.monotonic()
                os.kill(runtime, SIGKILL)
                time.sleep(0.02)  # Init reports it meanwhile.
                pidfd_send_signal(init.fileno(), SIGKILL)
            return time.monotonic() < began + 0.1 and answer.result()

    assert eventually(kill_both).error["errorType"] == UNKNOWN


def killed_from_outside(tenant, number, first="", **options):
    with ThreadPoolExecutor() as pool, Hold() as hold:
        answer = pool.submit(tenant.invoke, event=hold.event | {"first": first}, **options)
        os.kill(eventually(lambda: runtime_of(hold)), number)
        return answer.result().error["errorType"]


def test_a_kill_of_the_runtime_alone_by_another_program_is_not_the_functions_error(cluster):
    for kind in SANDBOX_KINDS:
        tenant = cluster.new_tenant()
        version = tenant.deploy_as(kind, code=zip_of({"index.py": SOURCE}), Timeout=60)
        for number in SIGKILL, SIGTERM:
            assert killed_from_outside(tenant, number, Qualifier=version) == UNKNOWN, (kind, number)


@known_bug("kill_by_another_program_is_blamed_on_function")
def test_nor_is_it_once_the_function_has_killed_a_child(cluster):
    tenant = deploy(cluster.new_tenant(), Timeout=60)
    kills_a_child = "os.kill(os.fork() or time.sleep(60), 9), os.wait()"

    error_type = killed_from_outside(tenant, SIGKILL, first=kills_a_child)

    symptom(error_type == "Runtime.ExitError")
    assert error_type == UNKNOWN


OWN_KILLS = [
    "os.kill(os.getpid(), 9)",
    "os.killpg(0, 15)",
    "os.fork() or os.kill(os.getppid(), 9)",
    "import signal; signal.raise_signal(15)",
    "import signal; signal.pidfd_send_signal(os.pidfd_open(os.getpid()), 9)",
    "import ctypes; ctypes.CDLL(None).sigqueue(os.getpid(), 9, 0)",
    "import resource; resource.setrlimit(resource.RLIMIT_CPU, (1, 1))\nwhile True: pass",
    "import ctypes; c, timer = ctypes.CDLL(None), ctypes.c_void_p()\n"
    "c.timer_create(1, struct.pack('qii48x', 0, 9, 0), ctypes.byref(timer))\n"
    "c.timer_settime(timer, 0, struct.pack('4q', 0, 0, 0, 1), None)",
]


def test_a_function_that_kills_its_own_runtime_is_blamed_however_it_does_that(cluster):
    for kind in "ordinary", "default":
        tenant = cluster.new_tenant()
        version = tenant.deploy_as(kind, code=zip_of({"index.py": SOURCE}), Timeout=60)
        for way in OWN_KILLS:
            answer = tenant.invoke(event={"then": way + "\ntime.sleep(60)"}, Qualifier=version)
            assert answer.error["errorType"] == "Runtime.ExitError", (kind, way)


SIGNALS_UNDER_A_TIMER = """
import ctypes, signal, threading
signal.signal(signal.SIGALRM, lambda *_: None), signal.pthread_sigmask(signal.SIG_BLOCK, [15])
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
process = os.pidfd_open(os.getpid())
for _ in range(1000):
    os.kill(os.getpid(), 15), signal.raise_signal(15), signal.pidfd_send_signal(process, 15)
    signal.pthread_kill(threading.get_ident(), 15)
    assert ctypes.CDLL("libc.so.6").sigqueue(os.getpid(), 15, 0) == 0
signal.setitimer(signal.ITIMER_REAL, 0)
"""


def test_a_signal_interrupts_no_call_that_sends_one(cluster):
    assert (
        deploy(cluster.new_tenant(), Timeout=100).invoke(event={"then": SIGNALS_UNDER_A_TIMER}).result == "x"
    )


def test_a_forged_exit_is_an_invalid_response(cluster):
    """The worker once took it for the end of init, and let the code run on while it waited to hear how."""
    tenant = deploy(cluster.new_tenant())

    assert tenant.invoke(event={"forge_exit": True}).error["errorType"] == "Runtime.InvalidResponse"


def test_a_version_whose_template_is_killed_by_the_platform_does_not_fail(cluster):
    tenant, hold, states = cluster.new_tenant(), Hold(), set()
    imports = f"{SOURCE}\nhandler({hold.event}, type('Context', (), {{'aws_request_id': 0}}))"
    snap_start = {"SnapStart": {"ApplyOn": "PublishedVersions"}, "Publish": True}
    tenant.deploy(code=zip_of({"index.py": imports}), **snap_start)

    def is_active():
        states.add(tenant.client.get_function_configuration(FunctionName="sample", Qualifier="1")["State"])
        hold.release()
        return "Active" in states

    keeper = parent(parent(eventually(lambda: init_of(hold))))
    os.kill(keeper, SIGKILL)

    eventually(is_active)
    assert "Failed" not in states
