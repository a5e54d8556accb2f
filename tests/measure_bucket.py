"""Measurements that need Garage, or a minute of faults. `make test` leaves them out.

pytest -s tests/measure_bucket.py -k minute
LAB="logs --stretch 0.4" pytest -s tests/measure_bucket.py -k lab
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from signal import SIGCONT, SIGSTOP
from threading import Event

import pytest
from botocore.exceptions import ClientError
from harness import BINARY, at_once, eventually, returning, run
from harness.bucket import bucket_down
from harness.garage import BUCKET, NODES
from harness.stores import mount_small_disk
from test_history import until_counted
from test_log_store import SMALL, Diary, printed

SECONDS = float(os.environ.get("FAULT_SECONDS", 60))


def test_lab_with_garage(garage):
    setting = garage.flag.removeprefix("--set=")
    lab = [BINARY.with_name("lanternfish-lab"), "run", *os.environ["LAB"].split(), "--set", setting]
    subprocess.run(lab, check=True)


@contextmanager
def garage_down(garage):
    garage.kill(*NODES)
    yield
    garage.start(*NODES)
    garage.until_connected()


@contextmanager
def garage_slow(garage):
    """All its nodes run for a tenth of a second in every two."""
    over = Event()

    def stutter():
        while not over.wait(0.1):
            garage.signal(SIGSTOP, *NODES)
            over.wait(1.9)
            garage.signal(SIGCONT, *NODES)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(stutter)
        try:
            yield
        finally:
            over.set()


@contextmanager
def garage_full(garage):
    garage.cli("bucket", "set-quotas", BUCKET, "--max-size", "1B")
    yield
    garage.cli("bucket", "set-quotas", BUCKET, "--max-size", "none")


@contextmanager
def folder_full(cluster):
    filler = cluster.dir / "data/bucket/filler"
    with suppress(OSError):
        filler.write_bytes(bytes(100_000_000))
    yield
    filler.unlink()


def measure(cluster, fault):
    """No invoke may fail, a deploy must work or get 503, and afterwards every line and count must be there."""
    diary, other, waits, deployed, refusals = Diary(cluster), cluster.new_tenant(), [], [], []
    other.deploy()
    other.invoke().result
    diary.catch_up()

    def deploy_until(end):
        while time.time() < end:
            number, began = len(deployed) + len(refusals), time.time()
            try:
                other.deploy(f"f{number}", code=returning(number))
                deployed.append(number)
            except ClientError as error:
                assert "nothing was changed" in str(error)
                refusals.append(time.time() - began)
            time.sleep(3)

    with fault, ThreadPoolExecutor(1) as pool:
        deploying = pool.submit(deploy_until, time.time() + SECONDS)
        while not deploying.done():
            began = time.time()
            diary.write()
            waits.append(time.time() - began)
            time.sleep(0.02)
        deploying.result()
        assert len(set(at_once(8, lambda _: other.invoke(event={"sleep_ms": 1000}).result["sandbox"]))) > 1
    healed = time.time()
    eventually(
        lambda: diary.tenant.cli("logs", "sample", check=False).stdout.count("\n") >= len(diary.printed)
    )
    readable_s = time.time() - healed
    assert printed(diary.tenant) == diary.printed
    until_counted(diary.tenant, invokes=1 + len(waits), errors=0)
    for number in deployed:
        eventually(lambda number=number: other.invoke(f"f{number}").result == number)
    print(
        f"\n{len(waits)} invokes, p99 {sorted(waits)[len(waits) * 99 // 100] * 1e3:.0f} ms;",
        f"{len(deployed)} deploys, {len(refusals)} refused within {max(refusals, default=0):.1f} s;",
        f"all {len(diary.printed)} lines read {readable_s:.1f} s after the fault",
    )


@pytest.mark.parametrize("fault", [garage_down, garage_slow, garage_full])
def test_a_minute_with_garage(garage, own_cluster, fault):
    measure(own_cluster(*SMALL, garage.flag), fault(garage))


def test_a_minute_with_the_folder_down(own_cluster):
    cluster = own_cluster(*SMALL)
    measure(cluster, bucket_down(cluster))


def test_a_minute_with_the_folder_full(own_cluster):
    cluster = own_cluster(*SMALL)
    mount_small_disk(cluster.dir / "data/bucket")
    try:
        measure(cluster, folder_full(cluster))
    finally:
        run("umount", "--lazy", cluster.dir / "data/bucket")
