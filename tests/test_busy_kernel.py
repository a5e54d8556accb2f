"""The kernel's cgroup lock is the whole machine's, so a library that makes the worker wait stands in for it."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Hold, eventually, known_bug, require, run, symptom, zip_of
from harness.hostile import Function

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    while ((strstr(path, "/cgroup.kill") || strstr(path, "/cgroup.freeze")) && access(BUSY, F_OK) == 0)
        usleep(10000);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""
LARGE = (
    "import time\ndef handler(event, context):\n heap = b'x' * (300 << 20)\n time.sleep(event.get('s', 0))"
)


@pytest.fixture
def lock(tmp_path):
    """It is busy while this file exists."""
    return tmp_path / "busy"


@pytest.fixture
def cluster(own_cluster, tmp_path, lock):
    require("cc")
    shim = tmp_path / "shim.so"
    run("cc", "-shared", "-fPIC", f'-DBUSY="{lock}"', "-o", shim, "-x", "c", "-", "-ldl", input=SHIM)
    yield own_cluster("--partitions", 1, "--workers", 1, env={"LD_PRELOAD": str(shim)})
    lock.unlink(missing_ok=True)


def test_a_timeout_while_the_lock_is_busy_kills_no_other_sandbox(cluster, lock):
    large, neighbour = cluster.new_tenant(), cluster.new_tenant()
    large.deploy(code=zip_of({"index.py": LARGE}), Timeout=3, MemorySize=512)
    neighbour.deploy(Timeout=100)
    eventually(lambda: "FunctionError" not in large.invoke().response)

    with ThreadPoolExecutor() as pool, Hold() as hold:
        bystander = pool.submit(neighbour.invoke, event=hold.event)
        eventually(lambda: hold.runs)
        lock.touch()
        # The second lasts beyond the time at which the guard would act on the first.
        for _ in range(2):
            assert large.invoke(event={"s": 60}).error

    assert bystander.result().result


@known_bug("kernel_locks_are_shared")
def test_a_frozen_sandbox_serves_an_invoke_while_the_lock_is_busy(cluster, lock):
    function = Function(cluster.new_tenant(), Timeout=3)
    sandbox = function.attack("start_daemon", "return").result["sandbox"]
    name = Path(f"/proc/{function.pid_with('times')}/cgroup").read_text().split("0::/")[1].strip()
    events = next(
        it for root in ("", "unified") if (it := Path("/sys/fs/cgroup", root, name, "cgroup.events")).exists()
    )
    eventually(lambda: "frozen 1" in events.read_text())

    lock.touch()

    answer = function.attack("nothing")
    symptom("Lanternfish.OutcomeUnknown" in str(answer.payload), answer.payload)
    assert answer.result["sandbox"] == sandbox
