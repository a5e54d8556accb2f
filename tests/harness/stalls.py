"""`pytest --stalls`: a busy machine at its worst, for finding the tests that depend on luck.

It is not for CI. It can wake a node that a test has only just paused, and so fail a test that is sound.
"""

import contextlib
import json
import os
import random
import signal
import threading
import time
from pathlib import Path

ROLES = ("frontend", "placement", "worker")


@contextlib.contextmanager
def stalling(folder):
    """Pauses the nodes of every cluster in the folder at random, each for about 4% of the time."""
    done = threading.Event()

    def keep_stalling():
        while not done.wait(0.5):
            pids = [pid for pid in pids_in(folder) if random.random() < 0.12 and may_be_paused(pid)]
            send(pids, signal.SIGSTOP)
            time.sleep(random.uniform(0.15, 0.3))
            send(pids, signal.SIGCONT)

    thread = threading.Thread(target=keep_stalling)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def pids_in(folder):
    nodes = (node for file in folder.glob("*/cluster.json") for node in json.loads(file.read_text())["nodes"])
    return [node["pid"] for node in nodes if node["role"] in ROLES and "pid" in node]


def may_be_paused(pid):
    """Not while the command that started it still runs: the kernel hangs up on a paused group that is orphaned."""
    with contextlib.suppress(OSError):
        state, parent = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[:2]
        is_ours = os.environb[b"LANTERNFISH_TEST_DIR"] in Path(f"/proc/{pid}/cmdline").read_bytes()
        return is_ours and state != "T" and Path(f"/proc/{parent}/comm").read_text() != "lanternfish\n"


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
