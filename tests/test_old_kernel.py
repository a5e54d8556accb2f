"""Before Linux 6.16 a sandbox can send descriptors on its channel and its output, and some are slow to close.

A real attack would send gigabytes of a memory file. Here the function is lent something that it can't make, a
socket that lingers, whose close takes for as long as the test likes.
"""

import contextlib
import os
import re
import socket
import struct
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import ROOT, eventually, zip_of
from harness.hostile import CODE

LINGER = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))


def slow_to_close(listener):
    """Until the listener is closed."""
    stuck = socket.create_connection(listener.getsockname())
    stuck.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            stuck.send(bytes(1 << 16))
    stuck.setsockopt(*LINGER)
    return stuck


def knock(door, on):
    """Connects to a socket in some sandbox's /tmp."""
    paths = (f"/proc/{pid}/root/tmp/{door}" for pid in os.listdir("/proc") if pid.isdigit())
    return any(on.connect_ex(path) == 0 for path in paths)


def is_closing(pid):
    def waits(thread):
        with contextlib.suppress(OSError):
            return (thread / "wchan").read_text() in ("sk_stream_wait_close", "wait_woken")

    with contextlib.suppress(OSError):
        return any(map(waits, Path(f"/proc/{pid}/task").iterdir()))


def init_of(door):
    """That of the sandbox which has this in its /tmp. Init has the same files."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_there = (process / "root/tmp" / door).exists()
            if is_there and re.search(r"^NSpid:.*\t1$", (process / "status").read_text(), re.M):
                return process.name


@pytest.mark.parametrize("through", ["channel", "output"])
def test_a_descriptor_that_is_slow_to_close_does_not_hold_up_the_worker(through, own_cluster):
    cluster = own_cluster("--workers", 1, through=[sys.executable, ROOT / "tests/harness/old_kernel.py"])
    worker = cluster.nodes("worker")[0]["pid"]
    courier, neighbour = cluster.new_tenant(), cluster.new_tenant()
    code = zip_of({"index.py": (ROOT / "tests/functions/courier.py").read_bytes()})
    neighbour.deploy(code=code, Timeout=30)

    def attack():
        name = uuid.uuid4().hex
        courier.deploy(name, code=code, Timeout=30)
        background.submit(courier.invoke, name, {"door": name, "through": through})
        with socket.socket(socket.AF_UNIX) as giver, slow_to_close(listener) as gift:
            eventually(lambda: knock(name, giver))
            init = init_of(name)
            socket.send_fds(giver, [b"!"], [gift.fileno()])
        runtime = Path(f"/proc/{init}/task/{init}/children").read_text().split()[0]
        closer = eventually(lambda: next(filter(is_closing, [worker, init, runtime]), None))
        assert closer != worker
        return closer == init and init

    with ThreadPoolExecutor() as background, socket.create_server(("127.0.0.1", 0)) as listener:
        init = eventually(attack, within=120)

        assert neighbour.invoke(event={}).result == "served"
        assert is_closing(init) and not is_closing(worker)


def test_init_is_hidden_from_its_sandbox(own_cluster):
    cluster = own_cluster("--workers", 1, through=[sys.executable, ROOT / "tests/harness/old_kernel.py"])
    # The wrapper keeps its sandbox from being a clone.
    tenant, wrapped = cluster.new_tenant(), {"Variables": {"AWS_LAMBDA_EXEC_WRAPPER": "/usr/bin/env"}}
    tenant.deploy(code=CODE, Environment=wrapped)

    assert (
        tenant.invoke(event={"attack": "read", "arguments": ["/proc/1/cmdline"]}).result["error"] == "ENOENT"
    )
