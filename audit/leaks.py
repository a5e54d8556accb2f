"""Measures what each node of a local cluster holds: memory, descriptors, cgroups and disk."""

import contextlib
import os
import re
import subprocess
import time
from pathlib import Path

from .cluster import NODES

CGROUPS = Path("/sys/fs/cgroup")


class Watch:
    def __init__(self, cluster, journal):
        self.cluster, self.journal = cluster, journal
        # Over all of a node's lives, so that what a killed worker left behind is counted.
        self.cgroups = {node: set() for node in NODES}

    def keep_sampling(self, end):
        while time.time() < end:
            self.sample("load")
            time.sleep(5)

    def sample(self, phase):
        for node in NODES:
            with contextlib.suppress(OSError, TypeError):  # It is dead just now.
                held = self.measure(node)
                self.journal.write("samples", node=node, phase=phase, at=time.time(), **held)

    def measure(self, node):
        pid = self.cluster.pid(node)
        for process in descendants(pid):
            with contextlib.suppress(OSError):
                self.cgroups[node] |= sandbox_cgroups(process)
        disk = subprocess.run(["du", "-sm", self.cluster.disk(node)], capture_output=True, text=True).stdout
        return {
            "pid": pid,
            "memory_mb": int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
            >> 10,
            "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
            "cgroups": sum(1 for top in self.cgroups[node] for _ in os.walk(top)),
            "disk_mb": int(re.match(r"\d+", disk)[0]),
        }

    def note_leftovers(self):
        left = [str(top) for tops in self.cgroups.values() for top in tops if top.exists()]
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                if bytes(self.cluster.folder) in command.read_bytes():
                    left.append(str(command.parent))
        left += [
            line for line in Path("/proc/mounts").read_text().splitlines() if str(self.cluster.folder) in line
        ]
        self.journal.write("endings", what="leftovers", found=left)


def descendants(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                yield child
                yield from descendants(child)


def sandbox_cgroups(pid):
    """The top of the worker's tree in the v2 hierarchy, if this process is in one."""
    mount = CGROUPS / "unified" if (CGROUPS / "unified").exists() else CGROUPS
    tops = re.findall(r"^0::/(.*?lanternfish-[^/\n]*)", Path(f"/proc/{pid}/cgroup").read_text(), re.MULTILINE)
    return {mount / top for top in tops}
