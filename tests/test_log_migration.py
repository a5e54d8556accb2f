"""The logs that release 0.1.0 kept on the NATS servers move to the bucket, whole and once."""

import json
import os
import re
import shutil
import time
from contextlib import contextmanager
from signal import SIGKILL

import pytest
from harness import ROOT, Cluster, Tenant, eventually, refused, run, skip_unless
from harness.events import json_lines
from harness.links import Nats
from harness.netns import in_new_network
from harness.stores import STORES, varint

SAVED = [f"line {number} of {name}" for name in ("first", "second", "third") for number in range(100)]


@contextmanager
def opened(folder, release, *flags):
    """Gives the folder's tenant, and the ID of its log."""
    skip_unless(os.geteuid() == 0, "its ports are fixed, so it needs a network of its own")
    run("tar", "-xf", ROOT / f"tests/folders/{release}.tar.xz", "-C", folder)
    stored = b"".join(block.read_bytes() for block in folder.glob("data/*/jetstream/**/LOGS/msgs/*.blk"))
    with in_new_network():
        run("ip", "link", "set", "lo", "up")
        cluster = Cluster(folder)
        try:
            tenant = Tenant(cluster.up(*flags), json.loads((folder / "tenant.json").read_text()))
            yield tenant, re.search(rb"(\d+)\.sample\.", stored)[1].decode()
        finally:
            cluster.discard()


def store(cluster, index):
    return Nats(cluster, cluster.credentials("control"), index)


def batches_left(cluster, index):
    """None once the stream is gone."""
    found = re.search(rb'"messages":(\d+)', store(cluster, index).request("$JS.API.STREAM.INFO.LOGS"))
    return found and int(found[1])


def first_answer(tenant, function):
    """A read is refused until it can be whole."""
    eventually(lambda: tenant.cli("logs", function, "--filter", "nothing", check=False).returncode == 0)
    return [line["message"] for line in json_lines(tenant, "logs", function)]


@pytest.mark.parametrize("release", ["95a3f4f", "e917dc1", "e917dc1-crashed"])
def test_a_saved_folders_lines_are_all_there_and_leave_nats(tmp_path, release):
    with opened(tmp_path, release) as (tenant, _):
        assert [line for line in first_answer(tenant, "sample") if line.startswith("line")] == SAVED
        eventually(lambda: all(batches_left(tenant.cluster, index) is None for index in range(3)))


def test_so_is_the_one_error_that_7454c13_saved(tmp_path):
    with opened(tmp_path, "7454c13", "--set=log_retention_hours=876000") as (tenant, _):
        assert [line.split("\n")[0] for line in first_answer(tenant, "sample")] == ["Error: no"]


def test_a_store_that_lost_its_disk_does_not_stand_in_for_one_that_is_down(tmp_path):
    # Nothing can be moved while this file is in the way.
    (obstacle := tmp_path / "data/bucket/logs").parent.mkdir(parents=True)
    obstacle.touch()
    with opened(tmp_path, "e917dc1") as (tenant, _):
        cluster = tenant.cluster
        for node in cluster.nodes("control"):
            cluster.cli("node", "stop", node["name"])
        obstacle.unlink()
        # The first has missed every line, the second has a new disk, and only the third has them.
        assert b'"error"' not in store(cluster, 0).request("$JS.API.STREAM.PURGE.LOGS")
        assert b'"error"' not in store(cluster, 1).request("$JS.API.STREAM.DELETE.LOGS")
        assert batches_left(cluster, 2)
        cluster.cli("node", "stop", STORES[2])
        cluster.cli("node", "start", "control-0")
        cluster.until_ready("control-0")

        eventually(lambda: batches_left(cluster, 0) is None)
        with refused(503, "ServiceUnavailableException", "still being moved"):
            tenant.connect("logs").filter_log_events(logGroupName="/aws/lambda/sample")

        cluster.cli("node", "start", STORES[2])
        assert [line for line in first_answer(tenant, "sample") if line.startswith("line")] == SAVED


def test_the_move_goes_on_though_the_bucket_has_lost_what_was_moved_before(tmp_path):
    with opened(tmp_path, "e917dc1") as (tenant, _):
        cluster = tenant.cluster
        eventually(lambda: all(batches_left(cluster, index) is None for index in range(3)))
        controls = [node["name"] for node in cluster.nodes("control")]
        eventually((cluster.dir / "data" / controls[0] / "log-heads").exists)
        for name in *controls, STORES[2]:
            cluster.cli("node", "stop", name)
        shutil.rmtree(cluster.dir / "data/bucket/logs")
        shutil.rmtree(cluster.dir / "data" / STORES[2])
        run("tar", "-xf", ROOT / "tests/folders/e917dc1.tar.xz", "-C", cluster.dir, f"./data/{STORES[2]}")

        for name in STORES[2], controls[0]:
            cluster.cli("node", "start", name)

        eventually((cluster.dir / "data/bucket/logs/migrated").exists)
        with refused(503, "ServiceUnavailableException", "missing from the bucket"):
            tenant.connect("logs").filter_log_events(logGroupName="/aws/lambda/sample")


def test_copies_that_differ_are_merged_though_control_nodes_crash_and_a_store_is_down(tmp_path):
    with opened(tmp_path, "e917dc1") as (tenant, log):
        cluster, now = tenant.cluster, varint(int(time.time() * 1000))
        eventually((marker := cluster.dir / "data/bucket/logs/migrated").exists)
        controls = [node["name"] for node in cluster.kill_all("control")]
        marker.unlink()
        texts = [f"{number:04}" * 25_000 for number in range(600)]
        stream = {"name": "LOGS", "allow_direct": True, "persist_mode": "async"}
        # No role may write to `log.>` any more.
        stream |= {
            "subjects": ["refused.log.>"],
            "subject_transform": {"src": "refused.log.>", "dest": "log.>"},
        }
        # Each store missed a third of the batches, and the second got its own in reverse, by a repair.
        for index in range(3):
            nats = store(cluster, index)
            assert b'"error"' not in nats.request("$JS.API.STREAM.CREATE.LOGS", json.dumps(stream).encode())
            for number, text in list(enumerate(texts))[:: -1 if index == 1 else 1]:
                batch = now + varint(number) + b"\x01" + now + b"\x00" + varint(len(text)) + text.encode()
                if number % 3 != index:
                    assert b'"seq"' in nats.request(f"refused.log.late.{log}.compiled.98304", batch)
        cluster.cli("node", "stop", STORES[2])

        def progress():
            segments = cluster.dir.glob("data/bucket/logs/*/segments/*.v1")
            return len(list(segments)), [batches_left(cluster, index) for index in (0, 1)]

        # The first crash follows a write to the bucket, and the second a purge.
        for has_advanced in lambda old: progress()[0] > old[0] + 1, lambda old: progress()[1] != old[1]:
            before = progress()
            cluster.cli("node", "restart", controls[0])
            eventually(
                lambda has_advanced=has_advanced, before=before: has_advanced(before) or not any(before[1])
            )
            cluster.signal(cluster.node(controls[0]), SIGKILL)
        for name in controls:
            cluster.cli("node", "restart", name)

        assert [line[:4] for line in first_answer(tenant, "compiled")] == [text[:4] for text in texts]
        cluster.cli("node", "start", STORES[2])
        cluster.until_ready(STORES[2])
        eventually(lambda: all(batches_left(cluster, index) is None for index in range(3)))
        is_exact = first_answer(tenant, "compiled") == texts
        assert is_exact
