"""Events, dead letters and code outlive what can happen to dispatchers and to the stores' disks."""

import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from harness import eventually, refused, run, zip_of
from harness.events import arn, dead_letters, deploy, runs, send
from harness.stores import STORES, Scene, mount_small_disk, small_disks


@pytest.fixture
def scene(own_cluster):
    return Scene(own_cluster())


def test_an_old_disk_in_the_majority_loses_nothing(scene, tmp_path):
    a, b, c = STORES
    with scene.down(b):
        shutil.copytree(scene.disk(b), tmp_path / "old")
    scene.kill(c)
    scene.send()
    scene.kill(a, b, "dispatcher-0", "dispatcher-1")
    shutil.rmtree(scene.disk(b))
    shutil.move(tmp_path / "old", scene.disk(b))

    scene.start(b, c, "dispatcher-0", "dispatcher-1")
    scene.until_copies(2)
    scene.send()
    scene.start(a)

    scene.release()


def test_every_disk_is_wiped_in_turn_and_repaired(scene):
    deploy(scene.tenant, "broken")
    scene.tenant.client.put_function_event_invoke_config(FunctionName="broken", MaximumRetryAttempts=0)
    dead = send(scene.tenant, {"fail": True}, "broken")
    eventually(lambda: dead_letters(scene.tenant))
    scene.send()

    for store in STORES:
        scene.replace_disk(store, shutil.rmtree)
    scene.kill("dispatcher-0", "dispatcher-1")
    scene.start("dispatcher-0")

    scene.release()
    assert [letter["id"] for letter in dead_letters(scene.tenant)] == [dead]


def flip_a_bit_in_every_file(disk):
    for file in (path for path in (disk / "jetstream").rglob("*") if path.is_file()):
        if content := bytearray(file.read_bytes()):
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
            file.write_bytes(content)


def flip_a_bit_in_every_message(disk):
    for file in disk.rglob("*.blk"):
        file.write_bytes(file.read_bytes().replace(b"mail", b"mbil").replace(b"index.py", b"index.qy"))


def flip_a_bit_in_a_subjects_length(disk):
    """The server's checksum does not cover it."""
    for file in disk.glob("jetstream/*/streams/EVENTS_*/msgs/*.blk"):
        content = file.read_bytes()
        file.write_bytes(
            content.replace(b"\x0b\0event.", b"\x2b\0event.").replace(b"\x0d\0event.", b"\x2d\0event.")
        )


@pytest.mark.parametrize(
    "damage", [flip_a_bit_in_every_file, flip_a_bit_in_every_message, flip_a_bit_in_a_subjects_length]
)
def test_every_disk_is_damaged_in_turn_and_repaired(scene, damage):
    scene.send()

    for store in STORES:
        scene.replace_disk(store, damage)
    scene.kill("dispatcher-0", "dispatcher-1")
    scene.start("dispatcher-0")

    scene.release()


def signal_wardens(scene, number):
    """Each is its server's only child."""
    for pid in (scene.cluster.node(store)["pid"] for store in STORES):
        os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), number)


def accepts(scene, **event):
    try:
        scene.send(1, **event)
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503
        return False
    return True


@pytest.mark.parametrize("wardens", [signal.SIGCONT, signal.SIGSTOP], ids=["watched", "unseen"])
def test_full_disks_refuse_events_lose_none_and_recover_by_themselves(scene, wardens):
    with small_disks(scene):
        # Something else takes all the room, and later gives it back. If the wardens don't see it coming,
        # a write is sure to fail. If they do, it can take the room of their ballast too.
        signal_wardens(scene, wardens)
        for store in STORES:
            run("dd", "if=/dev/zero", f"of={scene.disk(store)}/hog", "bs=1M", check=False)
        eventually(lambda: not accepts(scene, pad="x" * 500_000))
        signal_wardens(scene, signal.SIGCONT)
        eventually(lambda: scene.metric("nats", "lanternfish_nats_disk_full") == 3)
        for store in STORES:
            (scene.disk(store) / "hog").unlink()
        eventually(lambda: accepts(scene))
        scene.until_copies(3)

        # The queue itself fills them, and must drain with nothing freed from outside.
        eventually(lambda: not accepts(scene, pad="x" * 500_000))
        scene.release()
        eventually(lambda: accepts(scene, pad="x" * 500_000))


def give_destination(scene, name):
    destination = {"OnSuccess": {"Destination": arn(scene.tenant, name)}}
    scene.tenant.client.put_function_event_invoke_config(FunctionName="mail", DestinationConfig=destination)


def test_full_disks_drain_though_every_event_makes_a_record(scene):
    code = "def handler(event, context): print('ran \"%s\"' % event['requestContext']['requestId'])"
    scene.tenant.deploy("receipts", code=zip_of({"index.py": code}))
    give_destination(scene, "receipts")

    with small_disks(scene):
        eventually(lambda: not accepts(scene, pad="x" * 500_000))
        scene.release()

        eventually(lambda: scene.sent <= set(runs(scene.tenant, "receipts")))
        eventually(lambda: accepts(scene, pad="x" * 500_000))


def test_a_record_that_two_stores_refuse_is_stored_once(scene):
    deploy(scene.tenant, "receipts")
    scene.tenant.client.put_function_concurrency(FunctionName="receipts", ReservedConcurrentExecutions=0)
    give_destination(scene, "receipts")

    with small_disks(scene):
        scene.send(1)
        hogs = [scene.disk(store) / "hog" for store in STORES[1:]]
        for hog in hogs:
            hog.write_bytes(bytes(shutil.disk_usage(hog.parent).free - (1 << 20)))
        eventually(lambda: scene.metric("nats", "lanternfish_nats_disk_full") == 2)
        scene.tenant.client.delete_function_concurrency(FunctionName="mail")
        failures = 'lanternfish_upkeep_failures_total{task="repair_events"'
        eventually(lambda: scene.metric("dispatcher", failures) >= 2)
        for hog in hogs:
            hog.unlink()

        succeeded = 'lanternfish_event_attempts_total{result="succeeded"'
        eventually(lambda: scene.metric("dispatcher", succeeded))
        assert scene.tenant.http("GET", "/lanternfish/v1/dead-letters").json()["queued"] == 1


def test_a_dead_letter_does_not_keep_later_events_on_disk(scene):
    scene.tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)
    dead = send(scene.tenant, {"fail": True})
    scene.send(80, pad="x" * 1_000_000)
    eventually(lambda: scene.metric("nats", "lanternfish_nats_stored_bytes") > 3 * 80e6)

    scene.release()

    eventually(lambda: 0 < scene.metric("nats", "lanternfish_nats_stored_bytes") < 3 * 40e6)
    scene.kill("dispatcher-0", "dispatcher-1")
    scene.start("dispatcher-0")
    assert '{"fail": true}' in scene.tenant.cli("events", "show", dead).stdout


def test_finished_events_behind_dead_letters_do_not_keep_the_disks_full(scene):
    """Several tenants, so that several shards have a dead letter and none has much behind it."""
    others = [scene.cluster.new_tenant() for _ in range(16)]
    for tenant in others:
        deploy(tenant)
        tenant.client.put_function_event_invoke_config(FunctionName="mail", MaximumRetryAttempts=0)

    def is_accepted(tenant):
        headers, event = {"X-Amz-Invocation-Type": "Event"}, {"pad": "x" * 250_000}
        return tenant.http("POST", "/2015-03-31/functions/mail/invocations", event, headers).status == 202

    with small_disks(scene):
        for tenant in others:
            send(tenant, {"fail": True})
        for tenant in others * 16:
            eventually(lambda tenant=tenant: is_accepted(tenant))

        assert all(eventually(lambda tenant=tenant: len(dead_letters(tenant))) == 1 for tenant in others)


def queue_the_largest_record(scene):
    """Queues half a megabyte, and then a destination's record of a payload and a response of 1 MiB each.

    Their numbers are four times as long when written out in full, which once made a record of 7.6 MiB.
    """
    numbers = b"[" + b",".join([b"1e15"] * 209_714) + b"]"
    code = zip_of({"index.py": f"def handler(event, context): return {numbers}"})
    client = scene.tenant.client
    scene.tenant.deploy("source", code=code, MemorySize=512)
    deploy(scene.tenant, "paused")
    client.put_function_concurrency(FunctionName="paused", ReservedConcurrentExecutions=0)
    destination = {"OnSuccess": {"Destination": arn(scene.tenant, "paused")}}
    client.put_function_event_invoke_config(FunctionName="source", DestinationConfig=destination)
    send(scene.tenant, {"pad": "x" * 500_000}, "paused")
    client.invoke(FunctionName="source", InvocationType="Event", Payload=numbers)
    eventually(lambda: scene.metric("dispatcher", 'lanternfish_event_attempts_total{result="succeeded"'))


def test_the_largest_record_does_not_stop_trimming(scene):
    queue_the_largest_record(scene)
    scene.send(80, pad="x" * 1_000_000)
    eventually(lambda: scene.metric("nats", "lanternfish_nats_stored_bytes") > 3 * 80e6)

    scene.release()

    eventually(lambda: 0 < scene.metric("nats", "lanternfish_nats_stored_bytes") < 3 * 60e6)


def test_the_largest_record_does_not_stop_repair(scene):
    # Batches are repaired in the order in which their writers started, to the second. This puts the
    # dispatcher's record straight after the front-end's half megabyte.
    with scene.down("dispatcher-0", "dispatcher-1"):
        stopped = int(time.time())
        eventually(lambda: int(time.time()) > stopped)
    queue_the_largest_record(scene)

    scene.replace_disk(STORES[0], shutil.rmtree)


def test_a_repair_that_fails_is_logged_and_counted(scene):
    scene.send(60, pad="x" * 1_000_000)

    with scene.down(STORES[0]):
        mount_small_disk(scene.disk(STORES[0]))
    try:
        eventually(
            lambda: scene.metric("dispatcher", 'lanternfish_upkeep_failures_total{task="repair_events"')
        )
    finally:
        subprocess.run(["umount", "--lazy", scene.disk(STORES[0])])

    logs = "".join(log.read_text() for log in scene.cluster.dir.glob("logs/dispatcher-*.log"))
    assert '"task":"repair_events","store":"nats-0"' in logs


def test_a_new_dispatcher_does_not_call_an_empty_disk_whole(scene):
    scene.send(20, pad="x" * 1_000_000)
    with scene.down(STORES[0], "dispatcher-0", "dispatcher-1"):
        shutil.rmtree(scene.disk(STORES[0]))

    eventually(lambda: scene.metric("dispatcher", "lanternfish_event_replicas_whole") == 8 * 3)

    blocks = scene.disk(STORES[0]).glob("jetstream/**/EVENTS_*/msgs/*.blk")
    assert sum(block.stat().st_size for block in blocks) > 20e6


def test_a_backlog_is_bounded_for_each_tenant(own_cluster):
    scene = Scene(own_cluster("--set", "event_backlog_mb=1"))
    neighbour = Scene(scene.cluster)

    with refused(429, "TooManyRequestsException", "events purge"):
        scene.send(100, pad="x" * 100_000)

    neighbour.send()
    neighbour.release()


def test_a_long_run_is_not_started_again_when_its_dispatcher_dies(scene):
    scene.send(1, sleep=20)
    scene.release()
    eventually(lambda: scene.metric("dispatcher", "lanternfish_event_notes_written_total") >= 3)

    scene.kill("dispatcher-0", "dispatcher-1")
    scene.start("dispatcher-0", "dispatcher-1")
    scene.until_copies(3)
    scene.send(1)
    scene.release()

    assert len(runs(scene.tenant)) == 2


def test_a_large_event_reaches_a_runtime_that_is_slow_to_read_it(cluster):
    code = """
import signal, time

def handler(event, context):
    if "pad" in event:
        print("ran", len(event["pad"]))
    else:
        signal.signal(signal.SIGALRM, lambda *_: time.sleep(3))
        signal.setitimer(signal.ITIMER_REAL, 0.02)
"""
    tenant = cluster.new_tenant(concurrency=1)
    tenant.deploy("mail", code=zip_of({"index.py": code}), Timeout=120)
    tenant.invoke("mail")

    send(tenant, {"pad": "x" * 1_000_000})

    assert eventually(lambda: runs(tenant)) == [1_000_000]
