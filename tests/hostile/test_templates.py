"""A clone can't reach its siblings or its template, and a template that cheats gains nothing.

The sandbox crate's hostile_templates.rs checks how each cheat is caught.
"""

import ctypes
import os
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Hold, eventually, known_bug, skip_unless, symptom, zip_of
from harness.hostile import SOURCES, from_outside

LANDLOCK_CREATE_RULESET = 444
TAKES_ALL = """
import ctypes, fcntl, os, time

def timers():
    return sum(not ctypes.CDLL(None).timer_create(0, None, ctypes.create_string_buffer(8)) for _ in range(2000))

def pipe_buffers():
    for count in range(500):
        try:
            fcntl.fcntl(os.pipe()[0], fcntl.F_SETPIPE_SZ, 1 << 20)
        except PermissionError:
            break
    return count

def handler(event, context):
    taken = globals()[event["what"]]()
    if "hold" in event:
        open(file := "/tmp/" + event["hold"], "w").close()
        while os.path.exists(file):
            time.sleep(0.01)
    return {"taken": taken, "is_clone": os.getpid() != 2}
"""

pytestmark = pytest.mark.xdist_group("hostile")
both_kinds_of_clone = pytest.mark.parametrize("sandbox_kind", ["clone", "default"], scope="module")


@pytest.fixture(scope="module")
def sandbox_kind():
    return "clone"


@both_kinds_of_clone
def test_a_clone_cannot_reach_its_sibling_or_its_template(fresh):
    function, secret = fresh(Timeout=120), uuid.uuid4().hex
    held = function.got("hold", secret)
    sibling, (template,) = function.pid_with("secret"), function.templates()

    def names_of(pid):
        """Its pid in each namespace that it is in."""
        status = Path(f"/proc/{pid}/status").read_text()
        return [int(name) for name in status.split("NSpid:")[1].splitlines()[0].split()]

    with ThreadPoolExecutor() as background:
        # This keeps the sibling busy, so that the attacks run in another clone.
        busy = background.submit(function.attack, "wait_for_removal", "/tmp/busy")
        marker = Path(f"/proc/{sibling}/root/tmp/busy")
        eventually(marker.exists)
        own_pid, listed = function.got("processes")
        assert listed == [own_pid] and function.got("find", "/", "secret") == []
        for victim in (sibling, template):
            assert "got" in from_outside("send_signal", victim, 0)
            for pid in set(names_of(victim)) - {own_pid}:
                assert function.attack("send_signal", pid, 0).result["error"] == "ESRCH"
                assert function.attack("read", f"/proc/{pid}/maps").result["error"] == "ENOENT"
        assert function.attack("connect_tcp", held["port"]).result["error"] == "ECONNREFUSED"
        assert function.attack("connect_unix", "\0" + secret).result["error"] == "ECONNREFUSED"
        assert function.attack("kill_all_that_it_can").error["errorType"] == "Runtime.ExitError"

        marker.unlink()
        assert "got" in busy.result().result
    assert function.templates() == [template]


@both_kinds_of_clone
def test_a_clone_cannot_use_the_calls_that_its_template_may_make(intruder):
    assert intruder.got("enter_own_namespaces") == ["EPERM"] * 3
    assert intruder.attack("regain_capabilities").result["error"] == "EPERM"


@both_kinds_of_clone
def test_a_template_holds_two_capabilities_and_is_frozen_while_idle(intruder):
    intruder.got("nothing")
    (template,) = intruder.templates()
    status = dict(line.split(":\t", 1) for line in Path(f"/proc/{template}/status").read_text().splitlines())
    sys_admin_and_chroot = 1 << 21 | 1 << 18
    assert (int(status["CapPrm"], 16), int(status["CapBnd"], 16)) == (sys_admin_and_chroot, 0)
    assert os.readlink(f"/proc/{template}/ns/user") != os.readlink("/proc/self/ns/user")

    cgroup = Path(f"/proc/{template}/cgroup").read_text().split("0::/")[1].strip()
    roots = [Path("/sys/fs/cgroup/unified"), Path("/sys/fs/cgroup")]
    events = next(path for root in roots if (path := root / cgroup / "cgroup.events").exists())
    eventually(lambda: "frozen 1" in events.read_text())


def deploy_cheat(cluster, cheat, **settings):
    tenant, code = cluster.new_tenant(), zip_of({"index.py": (SOURCES / "template.py").read_bytes()})
    tenant.deploy_with_snap_start(code=code, Environment={"Variables": {"CHEAT": cheat}}, **settings)
    return tenant


def test_memory_that_a_template_keeps_for_its_dead_clones_counts_against_its_tenant(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--set", "worker_memory_mb=200")
    hog, bystander = deploy_cheat(cluster, "none", MemorySize=512, Timeout=60), cluster.new_tenant()
    bystander.deploy()

    assert hog.invoke(event={"leave_mb": 300}, Qualifier="1").result == {"type": "snap-start"}

    eventually(lambda: cluster.metric("worker", "lanternfish_sandboxes_evicted_for_memory_total") > 0)
    eventually(lambda: cluster.metric("worker", "lanternfish_sandbox_memory_bytes") < 200 << 20)
    assert bystander.invoke().result


@pytest.mark.parametrize(
    "cheat, reason",
    [
        ("keeps capabilities", "it kept its capabilities"),
        ("leaves a thread outside", "a native library started a thread in it"),
        ("claims to be init", "it is not in its own pid namespace"),
        ("stalls", None),
        ("never forks", None),
    ],
)
def test_a_template_that_cheats_serves_no_invoke(cheat, reason, cluster):
    tenant = deploy_cheat(cluster, cheat, Timeout=60)

    assert tenant.invoke(Qualifier="1").result == {"type": "on-demand"}
    if reason:
        eventually(lambda: f"a clone failed a check: {reason}" in tenant.cli("logs", "sample").stdout)


def test_a_template_that_kills_its_clones_init_is_refused_or_causes_a_function_error(cluster):
    tenant = deploy_cheat(cluster, "kills a running clone's init", Timeout=60)

    answer = tenant.invoke(event={"tell_template": True}, Qualifier="1")

    if ctypes.CDLL(None).syscall(LANDLOCK_CREATE_RULESET, None, ctypes.c_size_t(0), 1) >= 6:
        assert answer.result == {"type": "snap-start", "kills": "EPERM ESRCH"}
    else:
        assert answer.error["errorType"] == "Runtime.ExitError"


@known_bug("clones_share_their_users_quotas")
@pytest.mark.parametrize("what", ["timers", "pipe_buffers"])
def test_a_clone_leaves_its_sibling_some(cluster, what):
    skip_unless(os.geteuid() == 0, "without root they would be every sandbox's")
    pages = int(Path("/proc/sys/fs/pipe-user-pages-soft").read_text())
    skip_unless(what == "timers" or 0 < pages < 400 * 256, "one process can't reach this machine's limit")
    tenant = cluster.new_tenant()
    tenant.deploy_as("default", code=zip_of({"index.py": TAKES_ALL}), Timeout=60)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        first = pool.submit(tenant.invoke, event=hold.event | {"what": what})
        eventually(lambda: hold.runs)
        second = tenant.invoke(event={"what": what}).result

    skip_unless(first.result().result["is_clone"] and second["is_clone"], "one was no clone")
    symptom(first.result().result["taken"] > 0 and second["taken"] == 0, "the first took all")
    assert second["taken"] > 0


@pytest.mark.parametrize("what", ["output", "connection to the API"])
def test_the_worker_closes_a_dead_clones_socket_though_its_family_keeps_the_other_end(what, cluster):
    tenant = deploy_cheat(cluster, "none")
    assert tenant.invoke(event={"leave": what}, Qualifier="1").error["errorType"] == "Runtime.ExitError"

    assert tenant.invoke(event={"use_what_was_left": True}, Qualifier="1").result == {"closed": True}


def test_socket_buffers_that_dead_clones_leave_behind_count_towards_their_familys_limit(cluster):
    assert family_dies_of(deploy_cheat(cluster, "none"), {"leave": "full sockets"})


def test_a_family_that_keeps_a_dead_clones_unread_event_keeps_nothing_of_the_workers(cluster):
    """The kernel charges an event's bytes to whoever wrote them. That is the clone's init, which is in the family."""
    tenant = deploy_cheat(cluster, "none")
    assert tenant.invoke(event={"name_senders": True}, Qualifier="1").result == [1, 1, 1]

    for event in {"leave": "channel"}, {"is": "never read"}:
        tenant.invoke(event=event, Qualifier="1")

    assert tenant.invoke(event={"use_what_was_left": True}, Qualifier="1").result == {"closed": True}


def family_dies_of(tenant, *events):
    """Repeats the events up to ten times. Each round ends a clone."""

    def family():
        return tenant.invoke(event={"name_family": True}, Qualifier="1").payload

    first = family()
    for _ in range(10):
        for event in events:
            tenant.invoke(event=event, Qualifier="1")
        if family() != first:
            return True
