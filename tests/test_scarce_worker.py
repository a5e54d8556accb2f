"""A worker that has few pids or open files keeps some for itself and for the next tenant."""

import os
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from harness import Hold, eventually, known_bug, returning, skip_unless, symptom, systemd, zip_of
from harness.hostile import Function
from harness.tenant import SANDBOX_KINDS

SOURCE = """
import os, socket, threading, time

def handler(event, context):
    threading.stack_size(1 << 16)
    held, file = [], "/tmp/" + event["hold"]
    try:
        for _ in range(event.get("threads", 0)):
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()
        for _ in range(event.get("connections", 0)):
            held.append(socket.create_connection(("127.0.0.1", 902)))
    except (RuntimeError, OSError):
        pass
    os.mknod(file)
    while os.path.exists(file):
        os.path.exists("/tmp/spin") or time.sleep(0.02)
"""
HOG = zip_of({"index.py": SOURCE})
NEIGHBOUR = """
import threading, time

def handler(event, context):
    for _ in range(20):
        threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    return 1
"""
ONE_WORKER = ["--workers", 1, "--partitions", 1, "--hosts-per-worker", 1]


def restart_worker(cluster, *through):
    cluster.cli("node", "stop", "worker-0")
    cluster.cli("node", "start", "worker-0", through=through)
    cluster.until_serving()
    return cluster


def cgroup_of(pid, controller):
    paths = dict(line.split(":", 2)[1:] for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines())
    mount = next((names for names in paths if controller in names.split(",")), None)
    skip_unless(mount and os.geteuid() == 0, f"it takes root, and the {controller} controller of cgroup v1")
    return Path(f"/sys/fs/cgroup/{mount}{paths[mount]}")


@pytest.fixture
def with_400_pids(own_cluster, tmp_path):
    name = f"container{uuid.uuid4().hex}"
    if systemd.manages_cgroups():
        container = systemd.limited_slice(name, "TasksMax=400", tmp_path)
    else:
        container = v1_container(cgroup_of("self", "pids") / name, 400)
    with container as (_, join):
        cluster = own_cluster(*ONE_WORKER)
        yield restart_worker(cluster, *join)
        cluster.down()


@contextmanager
def v1_container(container, pids):
    container.mkdir()
    (container / "pids.max").write_text(str(pids))
    yield container, ["sh", "-c", 'echo 0 >"$0" && exec "$@"', container / "cgroup.procs"]

    def is_removed():
        with suppress(OSError):
            for folder, _, _ in os.walk(container, topdown=False):
                os.rmdir(folder)
        return not container.exists()

    eventually(is_removed)


@pytest.fixture
def with_1024_files(own_cluster):
    return restart_worker(own_cluster(*ONE_WORKER, "--seats", 8), "prlimit", "--nofile=1024")


def neighbour_starts_beside(cluster, hogs, event):
    """Each hog has one run, which takes what it can and holds it."""
    neighbour = cluster.new_tenant()
    # Its zip is unpacked by several threads.
    neighbour.deploy(code=zip_of({"index.py": NEIGHBOUR, "data": bytes(8 << 20)}), Timeout=10)
    with ThreadPoolExecutor() as pool, Hold() as hold:
        runs = []
        for count, hog in enumerate(hogs):
            hog.deploy(name := f"hog-{count}", code=HOG, MemorySize=512, Timeout=100)
            runs.append(pool.submit(hog.invoke, name, hold.event | event))
            # An earlier hog's run may have been killed to make room.
            eventually(lambda: sum(run.done() for run in runs) + hold.runs >= len(runs))
        assert neighbour.invoke().result == 1
        assert hold.runs > 0
        assert hogs[0] is not hogs[-1] or not runs[0].done(), "one tenant alone can't make pids short"


def test_a_tenants_threads_leave_room_within_a_containers_limit(with_400_pids):
    neighbour_starts_beside(with_400_pids, [with_400_pids.new_tenant()] * 2, {"threads": 240})


def test_a_start_that_fails_because_its_tenant_has_used_all_of_its_pids_is_a_function_error(with_400_pids):
    """Outside a container a tenant's limit follows its number of sandboxes, so the worker would overwrite ours."""
    neighbour = Function(with_400_pids.new_tenant())
    for kind in SANDBOX_KINDS:
        hog = Function(with_400_pids.new_tenant(), kind)
        hog.got("nothing")
        another = Function(hog.tenant, kind)
        if kind != "ordinary":
            # A start that takes the spare needs no new process.
            os.kill(eventually(another.spares)[0], SIGKILL)
            eventually(lambda another=another: not another.spares())

        with hog.tenant_out_of_pids():
            assert another.attack("nothing").error["errorType"] == "Lanternfish.TooManyProcesses"
            neighbour.got("nothing")

        event = {"attack": "nothing", "arguments": []}
        assert "got" in another.tenant.invoke(another.name, event, Qualifier=another.qualifier).result


TAKES_THREADS = """
import os, threading, time

def wait(hold):
    os.mknod(file := "/tmp/" + hold)
    while os.path.exists(file):
        time.sleep(0.02)

def handler(event, context):
    threading.stack_size(1 << 16)
    wait(event["hold"])
    try:
        for _ in range(event["threads"]):
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()
    finally:
        wait(event["then"])
"""


@known_bug("two_tenants_take_all_pids")
def test_tenants_that_take_the_last_pids_within_one_round_leave_a_neighbour_some(with_400_pids):
    """The worker is stopped, so that it surely has no round between them."""
    cluster, worker = with_400_pids, with_400_pids.node("worker-0")
    with ThreadPoolExecutor() as pool, Hold() as hogs, Hold() as neighbour, Hold() as done:
        for hold, threads in (hogs, 240), (hogs, 240), (neighbour, 20):
            tenant = cluster.new_tenant()
            tenant.deploy_without_templates(code=zip_of({"index.py": TAKES_THREADS}), Timeout=100)
            run = pool.submit(
                tenant.invoke, event=hold.event | {"threads": threads, "then": done.event["hold"]}
            )
        eventually(lambda: (hogs.runs, neighbour.runs) == (2, 1))
        cluster.signal(worker, SIGSTOP)
        try:
            for hold, finished in (hogs, 2), (neighbour, 3):
                hold.release()
                eventually(lambda finished=finished: done.runs == finished)
        finally:
            done.release()
            cluster.signal(worker, SIGCONT)

    symptom("can't start new thread" in str(run.result().payload), run.result().payload)
    assert run.result().result is None


def test_two_tenants_threads_leave_room_for_a_third(with_400_pids):
    hogs = [with_400_pids.new_tenant() for _ in range(2)]
    neighbour_starts_beside(with_400_pids, hogs, {"threads": 240})


def test_connections_to_the_api_leave_files_for_a_neighbours_start(with_1024_files):
    neighbour_starts_beside(with_1024_files, [with_1024_files.new_tenant()], {"connections": 1000})


def test_a_tenant_gets_only_a_part_of_the_workers_files_for_its_templates(with_1024_files):
    cluster, snap_start = with_1024_files, {"SnapStart": {"ApplyOn": "PublishedVersions"}, "Publish": True}
    hoarder, neighbour, names = cluster.new_tenant(), cluster.new_tenant(), [f"f{n}" for n in range(20)]
    for name in names:
        hoarder.deploy(name, code=returning(1), **snap_start)

    def templates():
        states = (
            hoarder.client.get_function_configuration(FunctionName=name, Qualifier="1") for name in names
        )
        return sum(state["SnapStart"]["OptimizationStatus"] == "On" for state in states)

    eventually(
        lambda: cluster.metric("worker", "lanternfish_sandbox_start_failures_total") or templates() == 20
    )
    neighbour.deploy_with_snap_start()
    assert neighbour.invoke("sample:1").result
    assert templates() < 10 and hoarder.invoke(f"{names[-1]}:1").result == 1


def test_a_tenants_busy_sandboxes_do_not_starve_the_building_of_its_next(own_cluster):
    """Twenty with the highest weight stand in for five thousand, on one core."""
    cluster = restart_worker(own_cluster(*ONE_WORKER), "taskset", "--cpu-list", max(os.sched_getaffinity(0)))
    tenant, wrapped = cluster.new_tenant(), {"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/usr/bin/env"}}
    tenant.deploy("busy", code=HOG, Environment=wrapped, Timeout=100)
    mark = uuid.uuid4().hex
    tenant.deploy("next", code=zip_of({"index.py": NEIGHBOUR, mark: ""}), Timeout=12)

    def is_built():
        """Init has then been given the code. What is starved from here on is the function's own."""
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "root/var/task" / mark).exists():
                    return True

    with ThreadPoolExecutor(21) as pool, Hold() as hold:
        for count in range(20):
            pool.submit(tenant.invoke, "busy", hold.event)
            eventually(lambda count=count: hold.runs > count)
        for pid in hold.pids:
            (cgroup_of(pid, "cpu") / "cpu.shares").write_text("262144")
            Path(f"/proc/{pid}/root/tmp/spin").touch()
        answer = pool.submit(tenant.http, "POST", "/2015-03-31/functions/next/invocations", {})
        eventually(lambda: is_built() or answer.done())

    assert answer.result().status == 200
    assert (
        cluster.metric(
            "worker", "lanternfish_leases_refused_total" + r"\S*(?:NoRoom|StartFailed|CodeUnavailable)"
        )
        == 0
    )
    assert "can't start a sandbox" not in (cluster.dir / "logs/worker-0.log").read_text()


def test_no_more_starts_are_begun_for_inits_that_wait_for_a_core(own_cluster):
    """They would starve one another until none finished. One core gives two permits."""
    cluster = restart_worker(own_cluster(*ONE_WORKER), "taskset", "--cpu-list", min(os.sched_getaffinity(0)))
    tenant = cluster.new_tenant()
    tenant.deploy("busy", code=HOG, Timeout=200)

    def status_of_a_cold_start():
        tenant.deploy(name := uuid.uuid4().hex, Timeout=3)
        return tenant.http("POST", f"/2015-03-31/functions/{name}/invocations", {}).status

    def refuses_starts():
        return all(status_of_a_cold_start() == 503 for _ in range(3))

    def add_an_init_that_spins():
        """It first blocks, as one that fetches a secret does."""
        init = f"time.sleep(0.3)\nos.mknod('/tmp/spin')\nhandler({inits.event}, None)"
        code = zip_of({"index.py": SOURCE + init})
        tenant.deploy(name := uuid.uuid4().hex, code=code, Timeout=200)
        before = inits.runs
        invoke = pool.submit(tenant.invoke, name)
        eventually(lambda: inits.runs > before or invoke.done())

    with ThreadPoolExecutor() as pool, Hold() as run, Hold() as inits:
        pool.submit(tenant.invoke, "busy", run.event)
        [busy] = eventually(lambda: run.pids)
        eventually(lambda: add_an_init_that_spins() or inits.runs >= 2)
        eventually(refuses_starts)
        (cgroup_of(busy, "cpu") / "cpu.shares").write_text("262144")
        run.touch("spin")

        assert refuses_starts()

    eventually(lambda: status_of_a_cold_start() == 200)


def test_inits_that_download_after_a_wait_keep_no_other_from_starting(own_cluster):
    cluster = restart_worker(own_cluster(*ONE_WORKER), "taskset", "--cpu-list", min(os.sched_getaffinity(0)))
    tenant = cluster.new_tenant()

    with ThreadPoolExecutor() as pool, Hold() as inits:
        source = f"""import os, time
time.sleep(1)
os.mknod(file := "/tmp/{inits.event["hold"]}")
while os.path.exists(file):
    time.sleep(0.02)
    end = time.process_time() + 0.002
    while time.process_time() < end: pass
"""
        tenant.deploy("downloads", code=zip_of({"index.py": source}), Timeout=200)
        for count in 1, 2:
            pool.submit(tenant.invoke, "downloads")
            eventually(lambda count=count: inits.runs >= count)

        for _ in range(20):
            tenant.deploy(name := uuid.uuid4().hex, code=returning(1))
            assert tenant.invoke(name).result == 1
            time.sleep(0.5)


def test_a_large_tenants_sandboxes_do_not_keep_the_workers_last_files(own_cluster):
    # That is enough for 27 sandboxes, and it is set to have 400 seats.
    limit = f"--nofile={600 if os.geteuid() == 0 else 667}"
    cluster = restart_worker(own_cluster(*ONE_WORKER, "--set=keep_alive_s=3600"), "prlimit", limit)
    large, small, newcomer = tenants = [cluster.new_tenant() for _ in range(3)]
    for tenant in tenants:
        tenant.deploy(Timeout=120)
    small.invoke()

    def start_run(tenant, hold):
        """Returns the status if it is refused."""
        before = hold.runs
        run = pool.submit(tenant.http, "POST", "/2015-03-31/functions/sample/invocations", hold.event)
        eventually(lambda: hold.runs > before or run.done())
        return run.result().status if run.done() else None

    with ThreadPoolExecutor(40) as pool, Hold() as lasting:
        assert not start_run(large, lasting)
        with Hold() as passing:
            assert [start_run(large, passing) for _ in range(23)] == [None] * 23
        # Its version is still at work, and its idle sandboxes give way all the same.
        eventually(lambda: cluster.metric("placement", "lanternfish_live_leases") == 1)
        assert [start_run(newcomer, lasting) for _ in range(6)] == [None] * 6
        assert small.invoke().result["runs"] == 2

        assert next(filter(None, (start_run(large, lasting) for _ in range(21))), None) == 503
        assert small.invoke().result
        assert cluster.metric("placement", "lanternfish_resident_sandboxes") <= 27

    assert "Too many open files" not in (cluster.dir / "logs/worker-0.log").read_text()


def test_a_version_beyond_its_tenants_share_of_templates_falls_back_until_there_is_room(own_cluster):
    tenant = restart_worker(own_cluster(*ONE_WORKER), "prlimit", "--nofile=4096").new_tenant()
    names = [f"shop-{count}" for count in range(45)]

    def version(name):
        return tenant.client.get_function_configuration(FunctionName=name, Qualifier="1")

    for name in names:
        tenant.deploy(name, code=returning(1), SnapStart={"ApplyOn": "PublishedVersions"}, Publish=True)
        eventually(lambda name=name: version(name)["State"] != "Pending", within=40)

    first, *others = [name for name in names if "StateReason" in version(name)]
    for name in first, *others:
        assert "no worker has room for its template" in version(name)["StateReason"]
    assert tenant.invoke(first, Qualifier="1").result == 1
    # The others would compete for the room that the last leaves.
    for name in *others, names[0]:
        tenant.client.delete_function(FunctionName=name)
    eventually(lambda: "StateReason" not in version(first), within=120)


def test_broken_code_that_had_no_room_for_its_template_does_not_go_live(with_1024_files, tmp_path):
    tenant = with_1024_files.new_tenant()

    def version(name):
        return tenant.client.get_function_configuration(FunctionName=name, Qualifier="1")

    for count in range(20):
        tenant.deploy_with_snap_start(name := f"shop-{count}", code=returning(1))
        if "StateReason" in version(name):
            break
    tenant.client.delete_function(FunctionName=name)
    (tmp_path / "lanternfish.toml").write_text(
        'name = "broken"\nalias = "live"\nruntime = "python3.13"\nhandler = "index.handler"\n'
        "timeout_s = 10\nmemory_mb = 128\nsnap_start = true"
    )
    (tmp_path / "index.py").write_text("raise ImportError")

    assert "was not moved" in tenant.cli("deploy", cwd=tmp_path, check=False).stderr

    tenant.client.delete_function(FunctionName="shop-0")
    eventually(lambda: version("broken")["State"] == "Failed", within=120)


@known_bug("long_runs_keep_borrowed_seats")
def test_a_tenant_gets_its_share_of_seats_beside_runs_that_sleep(own_cluster):
    cluster = own_cluster(*ONE_WORKER, "--set", "sandboxes_per_host=32")
    hog, shop = cluster.new_tenant(), cluster.new_tenant()

    with ThreadPoolExecutor(40) as pool, Hold() as asleep, Hold() as buying:
        for tenant, hold, wanted in (hog, asleep, 30), (shop, buying, 6):
            tenant.deploy(code=HOG, Timeout=100)
            for _ in range(wanted):
                before, run = hold.runs, pool.submit(tenant.invoke, event=hold.event)
                eventually(lambda hold=hold, before=before, run=run: hold.runs > before or run.done())

        refusal = run.done() and run.exception()
        symptom(refusal and refusal.response["ResponseMetadata"]["HTTPStatusCode"] == 503, refusal)
        assert buying.runs == 6
