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
            pids = [it[0] for it in nodes_in(folder) if random.random() < 0.12 and may_be_paused(*it)]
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


def nodes_in(folder):
    """Each one's pid, and the end of its command line. Those of a cluster that has ended may be others' by now."""
    for file in folder.glob("*/cluster.json"):
        for node in json.loads(file.read_text())["nodes"]:
            if node["role"] in ROLES and "pid" in node:
                yield node["pid"], f"{node['name']}\0--dir\0{file.parent}\0"


def may_be_paused(pid, arguments):
    """Not while the command that started it still runs: the kernel hangs up on a paused group that is orphaned."""
    with contextlib.suppress(OSError):
        state, parent = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[:2]
        is_ours = arguments.encode() in Path(f"/proc/{pid}/cmdline").read_bytes()
        return is_ours and state != "T" and Path(f"/proc/{parent}/comm").read_text() != "lanternfish\n"


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
