"""/tmp holds what EphemeralStorage says, apart from the function's memory."""

import base64
import json
import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import pytest
from harness import SAMPLE, Hold, eventually, known_bug, symptom, zip_of
from harness.tenant import SANDBOX_KINDS

HANDLER = """
import errno, os, shutil, time

def fill(megabytes):
    with open("/tmp/export", "ab", buffering=0) as file:
        try:
            for _ in range(megabytes):
                file.write(bytes(1 << 20))
        except OSError as error:
            return errno.errorcode[error.errno]
    return "written"

def space():
    return [size >> 20 for size in shutil.disk_usage("/tmp")]

def hold(megabytes, seconds):
    held = b"x" * (megabytes << 20)
    time.sleep(seconds)
    return "held"

def wait(hold):
    open(f"/tmp/{hold}", "w").close()
    while os.path.exists(f"/tmp/{hold}"):
        time.sleep(0.01)

def handler(expression, context):
    return eval(expression)
"""
every_way = pytest.mark.parametrize("kind", SANDBOX_KINDS)


def deploy(tenant, kind, on_import="", **settings):
    code = zip_of({"index.py": HANDLER + on_import})
    version = tenant.deploy_as(kind, code=code, MemorySize=128, Timeout=60, **settings)

    def evaluate(expression):
        return tenant.invoke(event=expression, Qualifier=version)

    assert evaluate("os.environ['AWS_LAMBDA_INITIALIZATION_TYPE'] == 'snap-start'").result == (
        kind == "clone"
    )
    assert evaluate("os.getpid()").result == (2 if kind == "ordinary" else 4)
    return evaluate


@every_way
def test_a_small_function_fills_tmp_and_still_has_its_memory_and_no_more(kind, tenant):
    evaluate = deploy(tenant, kind)

    answer = evaluate("space(), fill(512), fill(1), space(), hold(90, 0.2)")
    assert answer.result == [[512, 0, 512], "written", "ENOSPC", [512, 512, 0], "held"]

    answer = evaluate("fill(0), os.remove('/tmp/export'), hold(160, 50)")
    assert answer.error["errorType"] == "Runtime.OutOfMemory" and "128 MB" in answer.error["errorMessage"]
    assert evaluate("os.listdir('/tmp')").result == []


@every_way
def test_a_child_process_has_all_the_room_from_its_first_call(kind, tenant):
    evaluate = deploy(tenant, kind, EphemeralStorage={"Size": 10240})
    reserve = (
        "import os, tempfile; os.posix_fallocate(os.open('/tmp', os.O_TMPFILE | os.O_RDWR), 0, 200 << 20)"
    )

    answer = evaluate(
        f"os.spawnlp(os.P_WAIT, 'python', 'python', '-c', {reserve!r}), space()[0], os.statvfs('/tmp').f_files"
    )

    assert answer.result == [0, 10240, 655360]


@known_bug("limits_that_are_only_sampled")
def test_a_sandbox_that_has_used_tmp_is_held_to_its_memory_between_two_samples(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    evaluate, [worker] = deploy(cluster.new_tenant(), "ordinary"), cluster.nodes("worker")

    with ThreadPoolExecutor() as pool, Hold() as before, Hold() as after:
        pool.submit(evaluate, f"wait(**{before.event}), hold(160, 0), wait(**{after.event})")
        [pid] = eventually(lambda: before.pids)
        cluster.signal(worker, SIGSTOP)
        try:
            before.release()
            eventually(lambda: after.runs or not os.path.exists(f"/proc/{pid}/root/tmp"))
            symptom(after.runs, "it holds more than its memory")
        finally:
            cluster.signal(worker, SIGCONT)


def test_a_clone_gets_its_templates_files_though_they_are_larger_than_its_memory(tenant):
    evaluate = deploy(tenant, "clone", on_import="fill(140)")
    assert evaluate("os.path.getsize('/tmp/export') >> 20, hold(90, 0.2)").result == [140, "held"]


@pytest.mark.parametrize("kind", ["ordinary", "default"])
def test_the_report_counts_memory_and_not_tmp(kind, tenant):
    deploy(tenant, kind)
    event = json.dumps("fill(200), hold(50, 1)")
    log = base64.b64decode(tenant.client.invoke(**SAMPLE, Payload=event, LogType="Tail")["LogResult"])
    assert 50 <= int(re.search(rb"Max Memory Used: (\d+)", log)[1]) < 100


def test_a_worker_without_root_keeps_tmp_and_memory_apart_too(own_cluster):
    cluster = own_cluster("--workers", 1, through=["unshare", "--map-root-user"] if os.geteuid() == 0 else [])
    for kind in SANDBOX_KINDS:
        evaluate = deploy(cluster.new_tenant(), kind)
        assert evaluate("fill(200), hold(90, 0.2)").result == ["written", "held"]
        assert evaluate("hold(160, 50)").error["errorType"] == "Runtime.OutOfMemory"


@known_bug("worker_taints_debians_kernel")
def test_a_worker_leaves_debians_kernel_untainted(tenant):
    if "Debian" not in os.uname().version or os.geteuid() != 0:
        pytest.skip("it takes root, and Debian's kernel")
    deploy(tenant, "ordinary")

    taints, by_a_user = int(Path("/proc/sys/kernel/tainted").read_text()), 1 << 6
    symptom(taints & by_a_user, taints)
