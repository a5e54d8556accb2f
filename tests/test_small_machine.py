"""On a machine that runs out of memory, the tenant that grows is the one that fails."""

import os
import re
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from zipfile import ZIP_STORED

import pytest
from botocore.exceptions import ClientError
from harness import INVOKE, Hold, at_once, events, eventually, known_bug, symptom, systemd, zip_of
from harness.events import dead_letters, send

SOURCE = """
import mmap, os, time

def take(mb, pause=0):
    held = mmap.mmap(-1, mb << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    for at in range(0, len(held), 4096):
        held[at] = 1
        if pause and at % (4 << 20) == 0:
            time.sleep(pause)
    return held

def handler(event, context):
    for _ in range(event.get("children", 0)):
        if not os.fork():
            held = take(40)
            time.sleep(1)
            os._exit(0)
    for _ in range(event.get("children", 0)):
        os.wait()
    for _ in range(event.get("sleepers", 0)):
        if not os.fork():
            held = take(20)
            time.sleep(100)
        time.sleep(0.1)
    for _ in range(event.get("reads", 0)):
        with open("/var/task/data", "rb", buffering=0) as data:
            while data.read(1 << 20):
                pass
    held = take(event.get("mb", 1), event.get("pause", 0))
    if "hold" in event:
        os.mknod(file := "/tmp/" + event["hold"])
        while os.path.exists(file):
            time.sleep(0.02)
    time.sleep(event.get("sleep", 0))
    return handler(event["then"], context) if "then" in event else "finished"
"""
KEEPS = """
import time

held = []

def handler(event, context):
    while len(held) < 6:
        held.append(b"x" * (4 << 20))
        time.sleep(0.06)
"""
KEEPS_FROM_INIT = """
import time

held = [time.sleep(0.03) or b"x" * (5 << 20) for _ in range(12)]
handler = lambda *_: None
"""
OUTGROWS = """
import time

def handler(event, context):
    print("ran {}", flush=True)
    time.sleep(0.2)
    held = [b"x" * (8 << 20) for _ in range(80)]
"""
GROW_TOGETHER = """
import os, signal, time

def handler(event, context):
    (start, opener), children = os.pipe(), []
    for _ in range(event.get("children", 120)):
        if not (child := os.fork()):
            os.read(start, 1)
            held = b"x" * (2 << 20)
            os.kill(os.getpid(), signal.SIGSTOP)
        children.append(child)
    if "hold" in event:
        os.mknod(file := "/tmp/" + event["hold"])
        while os.path.exists(file):
            time.sleep(0.02)
    os.write(opener, bytes(len(children)))
    return sum(os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]) for child in children)
"""
SAVES = """
import os, tempfile, time

def handler(event, context):
    with tempfile.TemporaryFile(buffering=0) as file:
        if "hold" in event:
            os.mknod(hold := "/tmp/" + event["hold"])
            while os.path.exists(hold):
                time.sleep(0.02)
        return sum(file.write(bytes(1 << 20)) for _ in range(event["mb"])) >> 20
"""
BUYS = """
import time

def handler(event, context):
    held = b"x" * (5 << 20)
    time.sleep(0.4)
    return 1
"""


@pytest.fixture
def small_machine(own_cluster, tmp_path):
    """Starts a cluster whose workers, one for each partition, share a cgroup of so many MB.

    The cluster gets that `cgroup`, and as `join` a command that runs another in it.
    """
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if os.geteuid() != 0 or not ("memory" in paths or systemd.manages_cgroups()):
        pytest.skip("it takes root, and systemd or the memory controller of cgroup v1")
    name, clusters = f"small{uuid.uuid4().hex}", []

    with ExitStack() as stack:

        def start(mb, workers=1):
            cluster = own_cluster("--workers", workers, "--partitions", workers, "--hosts-per-worker", 1)
            clusters.append(cluster)
            cluster.cgroup, cluster.join = stack.enter_context(
                v1_cgroup(Path(f"/sys/fs/cgroup/memory{paths['memory']}/{name}"), mb)
                if "memory" in paths
                else systemd.limited_slice(name, f"MemoryMax={mb}M", tmp_path)
            )
            for node in cluster.nodes("worker"):
                cluster.cli("node", "restart", node["name"], through=cluster.join)
            cluster.until_serving()
            return cluster

        yield start
        for cluster in clusters:
            cluster.down()


@contextmanager
def v1_cgroup(cgroup, mb):
    def is_removed():
        with suppress(OSError):
            cgroup.rmdir()
        return not cgroup.exists()

    cgroup.mkdir()
    (cgroup / "memory.limit_in_bytes").write_text(f"{mb}M")
    yield cgroup, ["sh", "-c", 'echo 0 >"$0" && exec "$@"', cgroup / "cgroup.procs"]
    eventually(is_removed)


def held_mb(cluster):
    """Without the cached files, which the kernel can drop."""
    is_v2 = (cluster.cgroup / "memory.current").exists()
    usage, prefix = ("memory.current", "") if is_v2 else ("memory.usage_in_bytes", "total_")
    files = re.findall(
        rf"^{prefix}(?:in)?active_file (\d+)", (cluster.cgroup / "memory.stat").read_text(), re.M
    )
    return (int((cluster.cgroup / usage).read_text()) - sum(map(int, files))) >> 20


def tenant_in(cluster, partition=0, **account):
    tenant = cluster.new_tenant(**account)
    cluster.cli("partition", "take", partition, "--tenant", tenant.name)
    tenant.deploy(code=zip_of({"index.py": SOURCE}), MemorySize=1024, Timeout=100)
    return tenant


@pytest.mark.parametrize(
    "workers, steady_mb, growth",
    [(1, 100, {"children": 20}), (1, 380, {"mb": 400, "pause": 0.05}), (2, 220, {"mb": 800, "pause": 0.025})],
    ids=["quickly", "slowly, beside a larger run", "on another worker"],
)
def test_a_steady_run_outlives_a_tenant_that_grows(small_machine, workers, steady_mb, growth):
    cluster = small_machine(800, workers)
    hog, steady = tenant_in(cluster), tenant_in(cluster, workers - 1)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(steady.invoke, event=hold.event | {"mb": steady_mb, "pause": 0.02})
        eventually(lambda: hold.runs)
        for _ in range(3):
            with suppress(hog.client.exceptions.ClientError):
                hog.invoke(event=growth)

    assert run.result().result == "finished"


@pytest.mark.parametrize("runs", [1, 2])
def test_a_quick_run_outlives_those_that_have_filled_the_worker_with_small_processes(small_machine, runs):
    cluster = small_machine(800)
    hog, shop, worker = tenant_in(cluster), tenant_in(cluster), cluster.node("worker-0")

    with ThreadPoolExecutor() as pool, Hold() as asleep, Hold() as before, Hold() as after:
        run = pool.submit(shop.invoke, event=before.event | {"then": after.event | {"mb": 170}})
        eventually(lambda: before.runs)
        for _ in range(runs):
            pool.submit(hog.invoke, event=asleep.event | {"sleepers": 30 // runs})
        eventually(lambda: asleep.runs == runs)
        (pid,) = before.pids
        # However slow the machine is, the growth is then too quick for the worker.
        cluster.signal(worker, SIGSTOP)
        try:
            before.release()
            eventually(lambda: after.runs or waits_for_memory(pid))
        finally:
            cluster.signal(worker, SIGCONT)
        eventually(lambda: after.runs or run.done())

    assert run.result().result == "finished"


def test_many_processes_that_grow_within_their_share_all_outlive_a_hog(small_machine):
    if not os.path.exists("/sys/fs/cgroup/cgroup.controllers"):
        pytest.skip("with cgroup v1 no process passes its tenant's grant")
    cluster = small_machine(800)
    hog, shop = tenant_in(cluster), cluster.new_tenant()
    shop.deploy(code=zip_of({"index.py": GROW_TOGETHER}), MemorySize=4096, Timeout=100)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        pool.submit(hog.invoke, event=hold.event | {"mb": 600, "pause": 0.02})
        eventually(lambda: hold.runs)

        assert shop.invoke().result == 120


def test_if_they_grow_before_the_worker_looks_the_kernel_kills_only_the_hogs_processes(small_machine):
    if not os.path.exists("/sys/fs/cgroup/cgroup.controllers"):
        pytest.skip("with cgroup v1 no process passes its tenant's grant")
    cluster = small_machine(800)
    hog, steady, shop = tenant_in(cluster), tenant_in(cluster), cluster.new_tenant()
    shop.deploy(code=zip_of({"index.py": GROW_TOGETHER}), MemorySize=4096, Timeout=100)

    def cgroup_of_run(tenant, hold, event):
        """That of its tenant."""
        before = set(hold.pids)
        pool.submit(tenant.invoke, event=hold.event | event)
        [pid] = eventually(lambda: set(hold.pids) - before)
        own = Path("/sys/fs/cgroup" + Path(f"/proc/{pid}/cgroup").read_text().strip().removeprefix("0::"))
        return next(it for it in own.parents if it.parent.name.startswith("lanternfish-"))

    def kills(cgroup):
        return int(re.search(r"oom_kill (\d+)", (cgroup / "memory.events").read_text())[1])

    with ThreadPoolExecutor() as pool, Hold() as others, Hold() as growth:
        # Its process is the largest, which the kernel would choose by itself.
        spared = [
            cgroup_of_run(steady, others, {"mb": 50, "pause": 0.02}),
            cgroup_of_run(shop, growth, {"children": 240}),
        ]
        hogs = cgroup_of_run(hog, others, {"sleepers": 25})
        # Callers give up on a stopped worker, so their answers can't tell who was killed.
        cluster.signal(worker := cluster.node("worker-0"), SIGSTOP)
        try:
            growth.release()
            eventually(lambda: kills(cluster.cgroup) >= 3)
            assert [*map(kills, spared)] == [0, 0] and kills(hogs) >= 3
        finally:
            cluster.signal(worker, SIGCONT)


@known_bug(
    "own_error_is_hidden_on_a_full_worker", where=not os.path.exists("/sys/fs/cgroup/cgroup.controllers")
)
def test_a_handlers_own_error_stands_though_it_has_waited_for_memory(small_machine):
    cluster = small_machine(800)
    shop, worker = tenant_in(cluster), cluster.node("worker-0")

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(shop.invoke, event=hold.event | {"then": {"mb": 450, "then": "no dict"}})
        eventually(lambda: hold.runs)
        (pid,) = hold.pids
        cluster.signal(worker, SIGSTOP)
        try:
            hold.release()
            eventually(lambda: waits_for_memory(pid))
        finally:
            cluster.signal(worker, SIGCONT)

    symptom(re.search("no more memory|more memory than its worker", run.result().error["errorMessage"]))
    assert run.result().error["errorType"] == "AttributeError", run.result().error


@pytest.mark.parametrize("hogs_mb, mb", [([600], 190), ([320, 320], 60)], ids=["one hog", "two"])
def test_a_neighbours_own_error_stands_though_it_has_waited_for_a_hogs_memory(small_machine, hogs_mb, mb):
    cluster = small_machine(800)
    shop = tenant_in(cluster)

    def is_lent_enough(pid):
        """With cgroup v1, the worker raises its limit ahead."""
        paths = dict(line.split(":", 2)[1:] for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines())
        if "memory" not in paths:
            return True
        sandbox = Path("/sys/fs/cgroup/memory" + paths["memory"])
        tenant = next(it for it in sandbox.parents if it.parent.name.startswith("lanternfish-"))
        return int((tenant / "memory.limit_in_bytes").read_text()) > (mb + 30) << 20

    with ThreadPoolExecutor() as pool, Hold() as full, Hold() as hold:
        for count, hog_mb in enumerate(hogs_mb):
            pool.submit(tenant_in(cluster).invoke, event=full.event | {"mb": hog_mb, "pause": 0.02})
            eventually(lambda count=count: full.runs > count)
        run = pool.submit(shop.invoke, event=hold.event | {"then": {"mb": mb, "then": "no dict"}})
        [pid] = eventually(lambda: hold.pids)
        eventually(lambda: is_lent_enough(pid))
        hold.release()

        assert run.result().error["errorType"] == "AttributeError", run.result().error


def waits_for_memory(pid):
    """Or has been killed."""
    with suppress(OSError):
        return re.search("mem_cgroup|memcg", Path(f"/proc/{pid}/stack").read_text())
    return True


def test_a_sales_small_runs_outlive_a_small_accounts_run_that_grows(small_machine):
    cluster = small_machine(800)
    hog, shop = tenant_in(cluster, concurrency=1), tenant_in(cluster)

    with ThreadPoolExecutor(23) as pool, Hold() as hold:
        runs = []
        for count in range(23):
            runs.append(pool.submit(shop.invoke, event=hold.event | {"mb": 20}))
            eventually(lambda count=count: hold.runs > count)
        hog.invoke(event={"mb": 300, "pause": 0.05})

    assert [run.result().result for run in runs] == ["finished"] * 23


def test_invokes_that_need_memory_for_a_moment_outlive_a_hog_that_grows_again_and_again(small_machine):
    cluster = small_machine(800)
    hog, shop = tenant_in(cluster, concurrency=1), cluster.new_tenant()
    shop.deploy(code=zip_of({"index.py": SOURCE + "kept = take(50)"}), MemorySize=256, Timeout=20)
    shop.invoke()
    end = time.monotonic() + 10

    def repeat(index):
        while time.monotonic() < end:
            if index:
                assert shop.invoke(event={"mb": 60, "sleep": 0.05}).result == "finished"
            else:
                with suppress(ClientError):
                    hog.invoke(event={"children": 20})

    at_once(3, repeat)


def test_a_system_call_within_its_tenants_share_is_not_refused_what_a_hog_has_borrowed(small_machine):
    cluster = small_machine(800)
    hog, shop = tenant_in(cluster, concurrency=1), cluster.new_tenant()
    shop.deploy(code=zip_of({"index.py": SAVES}), Timeout=100)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        pool.submit(hog.invoke, event=hold.event | {"mb": 600, "pause": 0.02})
        eventually(lambda: hold.runs)

        assert shop.invoke(event={"mb": 250}).result == 250


def test_a_system_call_that_is_refused_before_the_worker_looks_is_not_the_handlers_error(small_machine):
    if os.path.exists("/sys/fs/cgroup/cgroup.controllers"):
        pytest.skip("cgroup v2 refuses nothing at a grant")
    cluster = small_machine(800)
    shop, worker = cluster.new_tenant(), cluster.node("worker-0")
    shop.deploy(code=zip_of({"index.py": SAVES}), Timeout=100, EphemeralStorage={"Size": 1024})

    def was_refused():
        tenants = cluster.cgroup.glob("lanternfish-*/*/memory.failcnt")
        return any(int(count.read_text()) for count in tenants) and held_mb(cluster) < 200

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(shop.invoke, event=hold.event | {"mb": 700})
        eventually(lambda: hold.runs)
        cluster.signal(worker, SIGSTOP)
        try:
            hold.release()
            eventually(was_refused)
        finally:
            cluster.signal(worker, SIGCONT)

    assert run.result().error["errorType"] == "Lanternfish.OutcomeUnknown"


def test_an_init_that_is_refused_memory_is_not_the_functions_failure(small_machine):
    if os.path.exists("/sys/fs/cgroup/cgroup.controllers"):
        pytest.skip("cgroup v2 refuses nothing at a grant")
    cluster = small_machine(800)
    shop, worker = cluster.new_tenant(), cluster.node("worker-0")

    def was_refused():
        tenants = cluster.cgroup.glob("lanternfish-*/*/memory.failcnt")
        return any(int(count.read_text()) for count in tenants) and held_mb(cluster) < 200

    with ThreadPoolExecutor() as pool, Hold() as hold:
        code = zip_of({"index.py": f"{SAVES}\nhandler({hold.event | {'mb': 700}}, None)"})
        no_template = {"Variables": {"LD_PRELOAD": "libm.so.6"}}
        shop.deploy(code=code, Timeout=100, EphemeralStorage={"Size": 1024}, Environment=no_template)
        run = pool.submit(shop.http, "POST", INVOKE, {"mb": 0})
        eventually(lambda: hold.runs)
        cluster.signal(worker, SIGSTOP)
        try:
            hold.release()
            eventually(was_refused)
        finally:
            cluster.signal(worker, SIGCONT)
        # The handler has not begun, so the platform tries again.
        eventually(lambda: hold.release() or run.done(), within=120)

    assert run.result().status == 503 or run.result().data == b"0", run.result().data


def test_a_large_run_outlives_a_larger_tenants_many_small_ones(small_machine):
    cluster = small_machine(800)
    hog, shop = tenant_in(cluster), tenant_in(cluster)

    with ThreadPoolExecutor(12) as pool, Hold() as hold:
        for count in range(12):
            pool.submit(hog.invoke, event=hold.event | {"mb": 40})
            eventually(lambda count=count: hold.runs > count)

        assert shop.invoke(event={"mb": 260, "pause": 0.05}).result == "finished"


@known_bug("memory_is_overcommitted")
def test_and_those_small_ones_outlive_it(small_machine):
    cluster = small_machine(800)
    borrower, shop, runs = tenant_in(cluster), tenant_in(cluster), []

    with ThreadPoolExecutor(12) as pool, Hold() as hold:
        for count in range(12):
            runs.append(pool.submit(borrower.invoke, event=hold.event | {"mb": 40}))
            eventually(lambda count=count: hold.runs > count)
        large = shop.invoke(event={"mb": 350, "pause": 0.02})

    symptom(any("Lanternfish.OutcomeUnknown" in str(run.result().payload) for run in runs))
    assert [run.result().result for run in runs] == ["finished"] * 12
    if large.payload != "finished":
        pytest.skip("the large run ended before it needed their memory")


def test_a_hog_on_one_worker_takes_nothing_from_another(small_machine):
    cluster = small_machine(900, workers=2)
    hog, neighbour = tenant_in(cluster), tenant_in(cluster, 1)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(hog.invoke, event=hold.event | {"mb": 730, "pause": 0.02})
        eventually(lambda: hold.runs or run.done())

        can_have_three_sandboxes(neighbour)


def test_a_new_tenant_is_not_killed_on_a_worker_that_is_full_of_idle_sandboxes(small_machine):
    cluster = small_machine(800)
    idle, shop = cluster.new_tenant(), tenant_in(cluster)
    keeps = zip_of(
        {"index.py": "import time\nkept = b'x' * (24 << 20)\nhandler = lambda *_: time.sleep(0.1)"}
    )
    for number in range(40):
        idle.deploy(f"f{number}", code=keeps)
        idle.invoke(f"f{number}")
        if cluster.metric("worker", "lanternfish_sandboxes_evicted_for_memory_total"):
            break

    assert shop.invoke(event={"mb": 55}).result == "finished"


def test_bursts_of_cold_starts_lose_no_run_on_a_worker_that_is_full_of_idle_sandboxes(small_machine):
    cluster = small_machine(800)
    idle, shop, kept = cluster.new_tenant(), cluster.new_tenant(), []

    def keep_24_mb(name):
        idle.deploy(name, code=zip_of({"index.py": KEEPS}), Timeout=10)
        # Whether it lives is not the point: the next one fills its place.
        with suppress(idle.client.exceptions.ClientError):
            idle.invoke(name)

    for name in "first", "second", "third":
        shop.deploy(name, code=zip_of({"index.py": BUYS}), Timeout=10, MemorySize=256)
        while (held := held_mb(cluster)) < 690 and len(kept) < 110:
            count = 4 if held < 540 else 1
            kept += [f"f{len(kept) + more}" for more in range(count)]
            at_once(count, lambda index: keep_24_mb(kept[-1 - index]))
        # So that the limits on growth have followed.
        time.sleep(1.5)

        assert at_once(30, lambda _, name=name: shop.invoke(name).result) == [1] * 30


@pytest.mark.parametrize("pause", [0, 0.05], ids=["quickly", "slowly"])
def test_an_event_that_outgrows_its_worker_uses_an_attempt(small_machine, pause):
    tenant = tenant_in(small_machine(500))
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)

    send(tenant, {"mb": 640, "pause": pause}, "sample")

    [letter] = eventually(lambda: dead_letters(tenant))
    assert (letter["cause"], letter["attempts"]) == ("RetriesExhausted", 1)
    assert "more memory than its worker could give" in letter["error"]


def test_an_event_without_retries_that_outgrows_its_worker_runs_once(small_machine):
    tenant = small_machine(400).new_tenant()
    tenant.deploy(code=zip_of({"index.py": OUTGROWS}), MemorySize=1024, Timeout=20)
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)

    send(tenant, name="sample")

    [letter] = eventually(lambda: dead_letters(tenant), within=70)
    assert letter["attempts"] == len(eventually(lambda: events.runs(tenant, "sample"))) == 1


def test_but_not_one_that_another_process_left_no_room(small_machine):
    cluster = small_machine(600)
    tenant = tenant_in(cluster)
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)
    ballast = [
        sys.executable,
        "-c",
        "import sys; held = b'x' * (330 << 20); print(flush=True); sys.stdin.read()",
    ]

    with subprocess.Popen(cluster.join + ballast, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        send(tenant, {"mb": 300, "pause": 0.05}, "sample")
        eventually(
            lambda: cluster.metric(
                "dispatcher", 'lanternfish_event_attempts_total{result="(?:interrupted|dead|succeeded)"'
            )
        )

    eventually(lambda: not tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"])
    assert dead_letters(tenant) == []


def test_an_event_runs_again_after_the_kernel_has_killed_it_for_another_programs_memory(small_machine):
    cluster = small_machine(600)
    tenant, worker = cluster.new_tenant(), cluster.node("worker-0")
    tenant.deploy(code=zip_of({"index.py": SOURCE}), MemorySize=512, Timeout=100)
    tenant.client.put_function_event_invoke_config(FunctionName="sample", MaximumRetryAttempts=0)
    grow_until_killed = """
import sys, time
held, status = [], open(f"/proc/{sys.argv[1]}/statm", "rb", buffering=0)
while len(held) < 75 and not status.seek(0) and int(status.read().split()[0]):
    held.append(b"x" * (8 << 20))
    time.sleep(0.002)
"""

    with Hold() as hold:
        send(tenant, hold.event | {"mb": 300}, "sample")
        [first] = eventually(lambda: hold.pids)
        # Or the worker would end the run before the kernel has to.
        cluster.signal(worker, SIGSTOP)
        try:
            subprocess.run([*cluster.join, sys.executable, "-c", grow_until_killed, str(first)], check=False)
            eventually(lambda: not hold.runs)
        finally:
            cluster.signal(worker, SIGCONT)
        eventually(lambda: hold.runs or dead_letters(tenant))

    eventually(lambda: not tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"])
    assert dead_letters(tenant) == []


def test_cached_files_leave_room_for_sandboxes(small_machine):
    cluster = small_machine(600)
    reader, neighbour = cluster.new_tenant(), tenant_in(cluster)
    for number in range(4):
        code = zip_of({"index.py": SOURCE, "data": bytes([number]) * (135 << 20)})
        reader.deploy(name := f"f{number}", code=code)
        assert reader.invoke(name, {"reads": 2}).result
        reader.client.delete_function(FunctionName=name)

    can_have_three_sandboxes(neighbour)


def zips_of_many_files(count, files=60_000, name_length=100):
    empty = {f"d{number % 60}/{number:0>{name_length}}": "" for number in range(files)}
    for number in range(count):
        yield f"f{number}", zip_of(empty | {"index.py": f"handler = lambda *_: {number}"}, ZIP_STORED)


def test_a_neighbours_unpacked_files_leave_room_for_a_run(small_machine):
    cluster = small_machine(800)
    hog, shop = cluster.new_tenant(), tenant_in(cluster)

    for name, code in zips_of_many_files(7):
        hog.deploy(name, code=code, Timeout=100)
        hog.invoke(name)
        # So that the limits on growth have followed.
        time.sleep(0.5)
        assert [shop.invoke(event={"mb": 220}).result for _ in range(2)] == ["finished"] * 2


def worker_mb(cluster, figure):
    status = Path(f"/proc/{cluster.node('worker-0')['pid']}/status").read_text()
    return int(re.search(rf"{figure}:\s*(\d+)", status)[1]) >> 10


def worker_peak_mb(cluster):
    return worker_mb(cluster, "VmHWM")


def test_an_idle_worker_gives_back_the_memory_of_large_payloads(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--hosts-per-worker", 1)
    tenant, event = cluster.new_tenant(), b'"%s"' % (b"x" * 6_000_000)
    tenant.deploy(code=zip_of({"index.py": "handler = lambda event, _: event"}), Timeout=100)

    answers = at_once(8, lambda _: tenant.http("POST", "/2015-03-31/functions/sample/invocations", event))

    assert [answer.status for answer in answers] == [200] * 8
    eventually(lambda: worker_mb(cluster, "RssAnon") < 32)


def test_one_tenants_loads_take_at_most_128_mb_of_the_worker(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1, "--hosts-per-worker", 1)
    hog = tenant_in(cluster)
    hog.invoke()
    before = worker_peak_mb(cluster)
    for name, code in zips_of_many_files(2, files=99_000, name_length=200):
        hog.deploy(name, code=code, Timeout=100)

    at_once(2, lambda number: hog.invoke(f"f{number}"))

    assert worker_peak_mb(cluster) - before <= 128


def test_a_steady_run_outlives_a_neighbours_templates(small_machine):
    cluster = small_machine(800)
    hog, shop = cluster.new_tenant(), tenant_in(cluster)
    code, snap_start = zip_of({"index.py": KEEPS_FROM_INIT}), {"ApplyOn": "PublishedVersions"}

    def publish():
        hog.deploy(name := uuid.uuid4().hex, code=code, MemorySize=256, Publish=True, SnapStart=snap_start)
        time.sleep(0.5)
        hog.invoke(f"{name}:1")

    assert steady_run_beside(shop, publish, threads=3).result == "finished"


def test_a_steady_run_outlives_a_neighbours_payloads(small_machine):
    cluster = small_machine(800)
    hog, shop = cluster.new_tenant(), tenant_in(cluster)
    hog.deploy(code=zip_of({"index.py": "import time\ntime.sleep(5)\nhandler = lambda *_: None"}), Timeout=8)
    event, statuses = b'"%s"' % (b"x" * 6_000_000), set()

    def send_6_mb():
        statuses.add(hog.http("POST", "/2015-03-31/functions/sample/invocations", event).status)

    assert steady_run_beside(shop, send_6_mb, threads=60).result == "finished"
    assert 200 in statuses


def test_a_tenants_idle_sandboxes_keep_none_of_its_large_events_out(small_machine):
    tenant = small_machine(800).new_tenant()
    tenant.deploy(code=zip_of({"index.py": "import time\nhandler = lambda *_: time.sleep(0.5)"}), Timeout=30)
    for number in range(12):
        tenant.deploy(
            f"idle{number}", code=zip_of({"index.py": "kept = b'x' * (45 << 20)\nhandler = lambda *_: 1"})
        )
        tenant.invoke(f"idle{number}")
    event, path = b'"%s"' % (b"x" * 6_000_000), "/2015-03-31/functions/sample/invocations"

    assert (
        at_once(4, lambda _: [tenant.http("POST", path, event).status for _ in range(5)]) == [[200] * 5] * 4
    )


def steady_run_beside(shop, neighbours_work, threads):
    """Holds 100 MB for ten seconds, while the same tenant's other invokes each take 60 MB."""

    def repeat(index):
        while time.monotonic() < end:
            with suppress(ClientError):
                neighbours_work() if index else shop.invoke(event={"mb": 60, "sleep": 0.1})
            time.sleep(0.05)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        run = pool.submit(shop.invoke, event=hold.event | {"mb": 100, "pause": 0.02})
        eventually(lambda: hold.runs)
        end = time.monotonic() + 10
        at_once(1 + threads, repeat)
    return run.result()


def can_have_three_sandboxes(tenant):
    with ThreadPoolExecutor() as pool, Hold() as hold:
        runs = []
        for count in 1, 2, 3:
            runs.append(pool.submit(tenant.invoke, event=hold.event))
            eventually(lambda count=count: hold.runs == count or runs[-1].done())
            # So that the worker has measured it before the next.
            time.sleep(0.3)
    assert all(run.result().result for run in runs)
