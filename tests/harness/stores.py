"""Events and code that only the stores have, and ways to mistreat the stores."""

import os
import signal
import struct
import subprocess
from contextlib import contextmanager
from pathlib import Path

from urllib3.exceptions import HTTPError

from .events import deploy, runs, send
from .support import eventually, run, skip_unless

STORES = ["nats-0", "nats-1", "nats-2"]


class Scene:
    """A function whose events wait in the queue, and whose code no worker has, until `release`."""

    def __init__(self, cluster):
        self.cluster, self.tenant, self.sent = cluster, cluster.new_tenant(), set()
        deploy(self.tenant)
        self.tenant.client.put_function_concurrency(FunctionName="mail", ReservedConcurrentExecutions=0)

    def send(self, count=10, **event):
        self.sent |= {send(self.tenant, event) for _ in range(count)}

    def release(self):
        """Every event that got a 202 must now run."""
        self.tenant.client.delete_function_concurrency(FunctionName="mail")
        eventually(lambda: self.sent <= {run["id"] for run in runs(self.tenant)})

    def disk(self, name):
        return Path(self.cluster.node(name)["data_dir"])

    def kill(self, *names):
        for name in names:
            self.cluster.signal(self.cluster.node(name), signal.SIGKILL)
            self.cluster.cli("node", "stop", name)

    def start(self, *names):
        for name in names:
            self.cluster.cli("node", "start", name)

    @contextmanager
    def down(self, *names):
        self.kill(*names)
        yield
        self.start(*names)

    def metric(self, role, name):
        try:
            return self.cluster.metric(role, name)
        except HTTPError:  # A node is still starting. No test may wait for 0.
            return 0

    def until_copies(self, copies):
        """Waits until so many stores have all events and all code."""
        eventually(lambda: self.metric("dispatcher", "lanternfish_event_replicas_whole") == 8 * copies)
        eventually(lambda: self.metric("control", "lanternfish_code_store_whole") == 2 * copies)

    def replace_disk(self, name, change):
        with self.down(name):
            self.until_copies(2)
            change(self.disk(name))
        self.until_copies(3)


def mount_small_disk(folder):
    skip_unless(os.geteuid() == 0, "mounting a small disk takes root")
    run("mount", "-t", "tmpfs", "-o", "size=48m", "small", folder)


@contextmanager
def small_disks(scene):
    try:
        for store in STORES:
            scene.replace_disk(store, mount_small_disk)
        yield
    finally:
        for store in STORES:
            subprocess.run(["umount", "--lazy", scene.disk(store)])


def varint(number):
    return bytes([number]) if number < 128 else bytes([number % 128 + 128]) + varint(number // 128)


def blocks(disk, stream):
    """The files that have a stream's messages, oldest first."""
    files = (disk / "jetstream/store/streams").glob(f"{stream}/msgs/*.blk")
    return sorted((file for file in files if file.stat().st_size), key=lambda file: int(file.stem))


def messages(block):
    """The offset and the bytes of each message in such a file."""
    content, offset = block.read_bytes(), 0
    while offset + 4 <= len(content) and (length := struct.unpack_from("<I", content, offset)[0] % 2**31):
        yield offset, content[offset : offset + length]
        offset += length


def overwrite(file, offset, content):
    with open(file, "r+b", buffering=0) as opened:
        opened.seek(offset)
        opened.write(content)


def flip(file, offset, bit):
    overwrite(file, offset, bytes([file.read_bytes()[offset] ^ 1 << bit]))
