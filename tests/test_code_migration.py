"""Code moves from NATS to the bucket when a folder of release 0.1 is opened."""

import json
import os
import re
import shutil
import time
from signal import SIGCONT, SIGSTOP

import pytest
from harness import ROOT, Cluster, Tenant, at_once, eventually, run, skip_unless
from harness.bucket import stored_zips
from harness.netns import in_new_network
from harness.stores import blocks, flip, messages


@pytest.fixture
def old(tmp_path):
    skip_unless(os.geteuid() == 0, "its ports are fixed, so it needs a network of its own")
    run("tar", "-xf", ROOT / "tests/folders/e917dc1.tar.xz", "-C", tmp_path)
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        yield Cluster(tmp_path)
        Cluster(tmp_path).discard()


def streams(cluster):
    return list(cluster.dir.glob("data/nats-*/jetstream/store/streams/CODE"))


def assert_functions_run(cluster):
    """With none of their code on the worker."""
    cluster.cli("node", "stop", "worker-0")
    shutil.rmtree(cluster.dir / "data/worker-0/code")
    cluster.cli("node", "start", "worker-0")
    cluster.until_serving()
    tenant = Tenant(cluster, json.loads((cluster.dir / "tenant.json").read_text()))
    assert (tenant.invoke("sample:live").result, tenant.invoke("compiled").result) == (19.99, 512)


def test_functions_run_and_the_old_copies_stay_until_the_bucket_has_good_ones(old):
    # A folder in an object's place fails its write, and reads as a 404.
    old.up()
    eventually(lambda: not streams(old))
    zips = {file: file.read_bytes() for file in stored_zips(old)}
    old.discard()
    run("tar", "-xf", ROOT / "tests/folders/e917dc1.tar.xz", "-C", old.dir)
    for file in zips:
        (file / "in the way").mkdir(parents=True)

    old.up()

    eventually(lambda: f"Migrating code to it: {len(zips)} left" in old.cli("status").stdout)
    assert_functions_run(old)
    assert len(streams(old)) == 3 and old.metric("control", "lanternfish_code_missing") == 0

    # A crash, after which the bucket has copies of the right size that are damaged.
    old.kill_all("control", "nats")
    old.down()
    for file, sealed in zips.items():
        shutil.rmtree(file)
        file.write_bytes(sealed[::-1])
    old.up()

    eventually(lambda: not streams(old))
    assert {file: file.read_bytes() for file in stored_zips(old)} == zips
    eventually(lambda: "code" not in old.status()["bucket"]["migrating"])
    assert_functions_run(old)


def test_each_zip_is_taken_from_a_store_that_has_it_intact(old):
    shutil.rmtree(old.dir / "data/nats-2")
    for store in 0, 1:
        (block,) = blocks(old.dir / f"data/nats-{store}", "CODE")
        by_subject = sorted(messages(block), key=lambda found: found[1][22:100])
        for offset, message in by_subject[store::2]:
            flip(block, offset + len(message) - 20, 0)

    old.up()

    eventually(lambda: not streams(old))
    assert_functions_run(old)


def test_the_old_copies_stay_while_another_nodes_write_could_still_undo_a_good_one(old):
    (marker := old.dir / "data/bucket/copying-code/control-9").parent.mkdir(parents=True)
    marker.touch()
    old.up()
    eventually(lambda: stored_zips(old) and "code" not in old.status()["bucket"]["migrating"])
    time.sleep(4)

    # This is what Garage does when that write is cut short at its end.
    (undone := stored_zips(old).pop()).unlink()
    marker.unlink()

    eventually(lambda: not streams(old))
    assert undone.exists()


def test_code_moves_to_three_nodes_of_garage_though_writes_hang_and_are_cut_short(garage, tmp_path):
    run("tar", "-xf", ROOT / "tests/folders/e917dc1.tar.xz", "-C", tmp_path)
    old = Cluster(tmp_path)

    def writes():
        return sum(len(re.findall(r"PUT \S+/code/", log.read_text())) for log in garage.dir.glob("*.log"))

    try:
        garage.signal(SIGSTOP, 0, 1, 2)
        controls = old.up(garage.flag).kill_all("control")
        garage.signal(SIGCONT, 0, 1, 2)
        garage.until_connected()
        garage.signal(SIGSTOP, 2)
        # Both control nodes copy the same zips, and are killed as soon as one begins to write.
        at_once(len(controls), lambda index: old.cli("node", "restart", controls[index]["name"]))
        eventually(writes)
        old.kill_all("control")
        garage.signal(SIGCONT, 2)
        garage.until_connected()
        for node in controls:
            old.cli("node", "restart", node["name"])

        eventually(lambda: not streams(old))
        assert_functions_run(old)
    finally:
        old.discard()
