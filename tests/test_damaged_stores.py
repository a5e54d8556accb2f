"""A NATS store's damage is found and repaired for good, whenever it happens."""

import fcntl
import os
import re
import shutil
import struct
from pathlib import Path
from uuid import UUID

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


def send_marked(scene):
    """Sends an event whose payload covers the 500th byte of its message. Gives its ID, which is not sealed."""
    scene.sent.add(event := send(scene.tenant, {"pad": "x" * 1000}))
    return UUID(event).bytes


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
    dead = [send(scene.tenant, {"fail": True, "pad": "x" * 1000}, "broken") for _ in range(3)]
    first = UUID(dead[0]).bytes
    eventually(lambda: len(dead_letters(scene.tenant)) == 3)

    def flip_payload(store):
        file, offset = find(scene, store, first)
        flip(file, offset + 500, 0)

    for store in STORES:
        eventually(lambda: find(scene, store, first))
        damage_while_stopped(scene, store, flip_payload)
    scene.send()
    scene.kill(*STORES, "dispatcher-0", "dispatcher-1")
    scene.start(*STORES, "dispatcher-0")

    scene.release()
    assert {letter["id"] for letter in dead_letters(scene.tenant)} == set(dead)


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
    first = send_marked(scene)
    scene.send()
    damages = [
        lambda file, offset: overwrite(
            file, offset, file.read_bytes()[offset:].replace(first, bytes([first[0] ^ 1]) + first[1:])
        ),
        lambda file, offset: os.truncate(file, offset),
        lambda file, offset: file.unlink(),
    ]

    for store, damage in zip(STORES, damages, strict=True):
        damage(*eventually(lambda: find(scene, store, first)))
        eventually(lambda: find(scene, store, first))
        scene.until_copies(3)
    scene.kill(*STORES, "dispatcher-0", "dispatcher-1")
    scene.start(*STORES, "dispatcher-0")

    scene.release()


def test_damage_to_different_messages_on_every_store_at_once_loses_nothing(scene):
    markers = {store: send_marked(scene) for store in STORES}
    scene.send()
    eventually(lambda: all(find(scene, one, markers[other]) for one in STORES for other in STORES))

    with scene.down(*STORES, "dispatcher-0", "dispatcher-1"):
        for store in STORES:
            file, offset = find(scene, store, markers[store])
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
        first = send_marked(scene)

        def flipped_byte():
            file, offset = eventually(lambda: find(scene, store, first))
            return place_on_disk(file, file.read_bytes().index(b"mail", offset))

        flip(image, flipped_byte(), 0)

        with image.open("rb") as disk:
            eventually(lambda: os.pread(disk.fileno(), 1, flipped_byte()) == b"m")
    finally:
        run("umount", "--lazy", scene.disk(store))
        image.unlink()


def test_stores_give_back_the_memory_of_a_repair_once_they_are_idle(scene):
    def held_mb(store):
        status = Path(f"/proc/{scene.cluster.node(store)['pid']}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10

    scene.send(120, pad="x" * 1_000_000)
    scene.replace_disk(STORES[0], shutil.rmtree)

    eventually(lambda: max(map(held_mb, STORES)) < 64 or print([*map(held_mb, STORES)]))
