"""A worker's disk for code is twice its cache, as operations.md asks. A hog's long runs leave room on it for others."""

import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from zipfile import ZIP_STORED

from botocore.exceptions import ClientError
from harness import at_once, eventually, returning, skip_unless, zip_of

MB = 1 << 20
HELLO = "def handler(event, context): return 'hello'"
ONE_OF_EACH = ["--partitions", 1, "--placements", 1, "--frontends", 1, "--dispatchers", 1, "--workers", 1]


def cluster_with_disk(own_cluster, cache_mb, disk_mb):
    skip_unless(os.geteuid() == 0, "mounting a small disk takes root")
    cluster = own_cluster(*ONE_OF_EACH, "--set", f"code_cache_mb={cache_mb}")
    mount = f'mount -t tmpfs -o size={disk_mb}m,nr_inodes=76800 none "$0" && exec "$@"'
    cluster.cli("node", "stop", "worker-0")
    disk = cluster.dir / "data/worker-0/code"
    cluster.cli("node", "start", "worker-0", through=["unshare", "-m", "sh", "-c", mount, disk])
    cluster.until_serving()
    return cluster


def has_filled_its_disk(cluster):
    return "No space left" in (cluster.dir / "logs/worker-0.log").read_text()


def deploy_sleepers(tenant, count, megabytes, seconds):
    for number in range(count):
        source = f"import time\ndef handler(event, context): time.sleep({seconds}) # {number}"
        tenant.deploy(f"s{number}", code=zip_of({"index.py": source, "pad": bytes(megabytes * MB)}))


def invoke_sleepers(pool, tenant, count, pause):
    """Some of them are refused."""
    for number in range(count):
        pool.submit(tenant.invoke, f"s{number}")
        time.sleep(pause)


def repeat(task, pause, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        task()
        time.sleep(pause)


def test_cold_starts_succeed_beside_a_hogs_running_code_and_a_neighbours_idle_code(own_cluster):
    cluster = cluster_with_disk(own_cluster, cache_mb=100, disk_mb=210)
    shop, hog, neighbour = (cluster.new_tenant() for _ in range(3))
    for tenant in [shop, *(cluster.new_tenant() for _ in range(20))]:
        tenant.deploy(code=returning(1))
        assert tenant.invoke().result
    deploy_sleepers(hog, 52, megabytes=4, seconds=20)
    deploy_sleepers(neighbour, 14, megabytes=4, seconds=0)
    for number in range(8):
        code = zip_of({"index.py": f"{HELLO} # {number}", "pad": bytes(2 * MB)})
        shop.deploy(f"c{number}", code=code, Timeout=10)

    with ThreadPoolExecutor(66) as pool:
        for tenant, count in [(hog, 52), (neighbour, 14)]:
            invoke_sleepers(pool, tenant, count, pause=0.08)
            time.sleep(0.5)

        assert [shop.invoke(f"c{number}").result for number in range(8)] == ["hello"] * 8
        # The neighbour has more than its part of the disk, so it replaces its own.
        assert [neighbour.invoke(f"s{number}").result for number in range(14)] == [None] * 14

    assert not has_filled_its_disk(cluster)


def test_many_small_tenants_keep_their_code_beside_a_hogs_running_code(own_cluster):
    cluster = own_cluster(*ONE_OF_EACH, "--set", "code_cache_mb=100")
    hog, *tenants = (cluster.new_tenant() for _ in range(23))
    deploy_sleepers(hog, 32, megabytes=4, seconds=15)
    for tenant in tenants:
        deploy_sleepers(tenant, 1, megabytes=4, seconds=0.2)

    with ThreadPoolExecutor(32) as pool:
        invoke_sleepers(pool, hog, 32, pause=0.08)

        def keep_invoking(index):
            time.sleep(index * 0.15)
            repeat(lambda: tenants[index].invoke("s0").result, pause=0, seconds=8)

        at_once(len(tenants), keep_invoking)


def test_cold_starts_succeed_beside_a_hog_that_keeps_asking_for_large_zips(own_cluster):
    cluster = cluster_with_disk(own_cluster, cache_mb=150, disk_mb=300)
    shop, hog, names = cluster.new_tenant(), cluster.new_tenant(), map("c{}".format, itertools.count())
    shop.deploy(code=returning(1))
    assert shop.invoke().result
    deploy_sleepers(hog, 70, megabytes=10, seconds=22)

    def deploy_large(name):
        code = zip_of({"index.py": HELLO, "noise": os.urandom(25 * MB)}, ZIP_STORED)
        with suppress(ClientError):
            return hog.deploy(name, code=code, Timeout=3)

    def ask_for_large(number):
        with suppress(ClientError):
            hog.invoke(f"b{number % 5}")

    def cold_start():
        code = zip_of({"index.py": HELLO, "noise": os.urandom(2 * MB), "pad": bytes(6 * MB)})
        shop.deploy(name := next(names), code=code, Timeout=10)
        assert shop.invoke(name).result == "hello"
        shop.client.delete_function(FunctionName=name)

    for number in range(5):
        eventually(lambda number=number: deploy_large(f"b{number}"))

    with ThreadPoolExecutor(80) as pool:
        invoke_sleepers(pool, hog, 70, pause=0.05)
        repeat(cold_start, pause=0.2, seconds=3)
        for number in range(10):
            pool.submit(repeat, lambda number=number: ask_for_large(number), pause=0.05, seconds=12)

        repeat(cold_start, pause=0.2, seconds=12)

    assert not has_filled_its_disk(cluster)
