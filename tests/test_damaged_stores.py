"""A NATS store's damage is found and repaired for good, whenever it happens."""

import fcntl
import os
import shutil
import struct

import pytest
from harness import eventually, run
from harness.events import dead_letters, deploy, send
from harness.stores import STORES, Scene, blocks, flip, messages, overwrite


@pytest.fixture
def scene(own_cluster):
    return Scene(own_cluster("--workers", 1, "--partitions", 1))


def find(scene, store, marker):
    """The file and the offset of the first message of an event log that has `marker`."""
    files = blocks(scene.disk(store), "EVENTS_*")
    places = ((file, at) for file in files for at, message in messages(file) if marker in message)
    return next(places, None)


def damage_while_stopped(scene, store, damage):
    """After a clean stop a server trusts its index, and so does not look at its messages."""
    scene.cluster.cli("node", "stop", store)
    scene.until_copies(2)
    damage(store)
    scene.start(store)
    scene.until_copies(3)


def test_a_repaired_log_outlasts_a_restart_of_every_store(scene):
    deploy(scene.tenant, "broken")
    scene.tenant.client.put_function_event_invoke_config(FunctionName="broken", MaximumRetryAttempts=0)
    dead = {send(scene.tenant, {"fail": f"letter-{n}", "pad": "x" * 1000}, "broken") for n in range(3)}
    eventually(lambda: len(dead_letters(scene.tenant)) == 3)

    def flip_payload(store):
        file, offset = find(scene, store, b"letter-0")
        flip(file, offset + 500, 0)

    for store in STORES:
        eventually(lambda: find(scene, store, b"letter-0"))
        damage_while_stopped(scene, store, flip_payload)
    scene.send()
    scene.kill(*STORES, "dispatcher-0", "dispatcher-1")
    scene.start(*STORES, "dispatcher-0")

    scene.release()
    assert {letter["id"] for letter in dead_letters(scene.tenant)} == dead


def test_stores_with_a_damaged_sequence_number_give_back_what_they_confirm(scene):
    scene.send(22, pad="x" * 500_000)

    def flip_sequence_number(store):
        file = blocks(scene.disk(store), "EVENTS_*")[-1]
        flip(file, [at for at, message in messages(file) if len(message) > 500_000][-1] + 5, 4)

    for store in STORES[:2]:
        damage_while_stopped(scene, store, flip_sequence_number)
    scene.kill(STORES[2])
    scene.send()

    scene.release()


def test_damage_under_a_running_store_is_repaired(scene):
    scene.send(1, marker="first", pad="x" * 1000)
    scene.send()
    damages = [
        lambda file, offset: overwrite(file, offset, file.read_bytes()[offset:].replace(b"first", b"firsu")),
        lambda file, offset: os.truncate(file, offset),
        lambda file, offset: file.unlink(),
    ]

    for store, damage in zip(STORES, damages, strict=True):
        damage(*eventually(lambda: find(scene, store, b"first")))
        eventually(lambda: find(scene, store, b"first"))
        scene.until_copies(3)
    scene.kill(*STORES, "dispatcher-0", "dispatcher-1")
    scene.start(*STORES, "dispatcher-0")

    scene.release()


def test_damage_to_different_messages_on_every_store_at_once_loses_nothing(scene):
    for store in STORES:
        scene.send(1, marker=f"for-{store}", pad="x" * 1000)
    scene.send()
    eventually(lambda: all(find(scene, one, f"for-{other}".encode()) for one in STORES for other in STORES))

    with scene.down(*STORES, "dispatcher-0", "dispatcher-1"):
        for store in STORES:
            file, offset = find(scene, store, f"for-{store}".encode())
            flip(file, offset + 500, 0)

    scene.release()


def place_on_disk(file, offset):
    """Where a byte of a file is on its device."""
    fibmap = 1
    with open(file, "rb") as opened:
        os.fsync(opened.fileno())
        size = os.fstatvfs(opened.fileno()).f_bsize
        [block] = struct.unpack("i", fcntl.ioctl(opened, fibmap, struct.pack("i", offset // size)))
    return block * size + offset % size


def test_damage_beneath_the_page_cache_is_repaired(scene, tmp_path):
    store, image = STORES[0], tmp_path / "disk"
    if os.geteuid() != 0 or not shutil.which("mkfs.ext4") or not os.path.exists("/dev/loop-control"):
        pytest.skip("it takes root, mkfs.ext4 and loop devices")
    run("mkfs.ext4", "-q", image, "64m")
    scene.replace_disk(store, lambda disk: run("mount", "-o", "loop", image, disk))
    try:
        scene.send(1, marker="first", pad="x" * 1000)

        def flipped_byte():
            file, offset = eventually(lambda: find(scene, store, b"first"))
            return place_on_disk(file, offset + 500)

        flip(image, flipped_byte(), 0)

        with image.open("rb") as disk:
            eventually(lambda: os.pread(disk.fileno(), 1, flipped_byte()) == b"x")
    finally:
        run("umount", "--lazy", scene.disk(store))
        image.unlink()
