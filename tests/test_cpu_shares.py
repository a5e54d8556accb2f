"""No tenant can have another held to less than its share of a worker's CPU."""

import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import Hold, at_once, eventually, zip_of

BUSY = """
import os

def handler(event, context):
    os.mknod(file := "/tmp/" + event["hold"])
    while os.path.exists(file):
        pass
"""
TIMED = """
import os, time

def handler(event, context):
    with open("/tmp/cpu", "wb") as hundredths:
        os.mknod(file := "/tmp/" + event["hold"])
        while os.path.exists(file):
            os.path.exists("/tmp/spin") or time.sleep(0.02)
            hundredths.truncate(int(100 * time.process_time()))
"""


def test_a_neighbours_clones_cost_a_busy_tenant_no_more_than_its_share(own_cluster):
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    two_cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    cluster.cli("node", "restart", "worker-0", through=["taskset", "-c", two_cores])
    busy, neighbour, seen = cluster.new_tenant(), cluster.new_tenant(), set()
    busy.deploy(code=zip_of({"index.py": BUSY}), Timeout=200)
    neighbour.deploy_with_snap_start(code=zip_of({"index.py": "import os\nhandler = lambda *_: os._exit(0)"}))

    with ThreadPoolExecutor() as pool, Hold() as hold:
        for _ in range(2):
            pool.submit(busy.invoke, event=hold.event)
        eventually(lambda: hold.runs == 2)
        end = time.monotonic() + 12
        while time.monotonic() < end:
            at_once(10, lambda _: neighbour.http("POST", "/2015-03-31/functions/sample:1/invocations", {}))
            seen.update(quotas(cluster, hold))

    # Each has half of at least three quarters of the cores, and a quota changes in steps of a tenth.
    assert min(seen, default=2) >= 0.66


def quotas(cluster, hold):
    """Those of the worker's tenants, in cores."""
    base = Path(json.loads((cluster.dir / "data/worker-0/sandboxes/cgroup.json").read_text())["cpu"])
    root = re.search(r"lanternfish-\w{16}-\w{8}", Path(f"/proc/{hold.pids[0]}/cgroup").read_text())[0]
    for tenant in base.glob(f"{root}/*/"):
        with suppress(OSError, ValueError):
            files = (
                ["cpu.max"] if (tenant / "cpu.max").exists() else ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
            )
            quota, period = map(int, " ".join((tenant / file).read_text() for file in files).split())
            if quota > 0:
                yield quota / period


def test_tenants_with_equal_limits_get_equal_cpu_whatever_their_runs_and_memory(own_cluster):
    """It compares CPU times, so it does not matter how much of the core a busy machine leaves."""
    cluster = own_cluster("--workers", 1, "--partitions", 1)
    cluster.cli("node", "restart", "worker-0", through=["taskset", "-c", min(os.sched_getaffinity(0))])
    cluster.until_serving()

    with ThreadPoolExecutor(8) as pool, Hold() as many, Hold() as few:
        for hold, runs, memory_mb in (few, 2, 1769), (many, 6, 10_240):
            tenant = cluster.new_tenant()
            tenant.deploy(code=zip_of({"index.py": TIMED}), Timeout=200, MemorySize=memory_mb)
            for count in range(runs):
                pool.submit(tenant.invoke, event=hold.event)
                eventually(lambda hold=hold, count=count: hold.runs > count)
        files = [[Path(f"/proc/{pid}/root/tmp/cpu") for pid in hold.pids] for hold in (many, few)]
        for hold in many, few:
            hold.touch("spin")

        def hundredths():
            return [sum(file.stat().st_size for file in own) for own in files]

        before = hundredths()
        after = eventually(lambda: sum(used := hundredths()) > sum(before) + 300 and used)

    assert 0.4 < (after[0] - before[0]) / (sum(after) - sum(before)) < 0.6
