"""Measures what each node holds: memory, descriptors, cgroups and disk."""

import bisect
import contextlib
import math
import os
import re
import subprocess
import time
from pathlib import Path

from .cluster import KEEP_ALIVE_S
from .record import grouped

CGROUPS = Path("/sys/fs/cgroup")
GROWTH = {"memory_mb": 128, "descriptors": 64, "cgroups": 32, "disk_mb": 256}
LONG_LIFE_S = 600
LONGEST_IDLE_S, FILES_PER_SANDBOX = KEEP_ALIVE_S + 3, 3  # Both from docs/operations.md.
PORT, ESTABLISHED = 9001, "01"
PANIC = re.compile(r"panicked at|^panic: |^fatal error: ")


class Watch:
    def __init__(self, nodes, journal):
        self.nodes, self.journal = nodes, journal
        # Over all of a node's lives, so that what a killed worker left behind is counted.
        self.cgroups = {node: set() for node in nodes}

    def keep_sampling(self, end):
        while time.time() < end:
            self.sample("load")
            time.sleep(5)

    def sample(self, phase):
        for node in self.nodes:
            with contextlib.suppress(OSError, TypeError, ValueError):  # It is dead just now.
                at, held = time.time(), self.measure(node)
                self.journal.write("samples", node=node.name, phase=phase, at=at, **held)

    def measure(self, node):
        pid = node.pid()
        for process in descendants(pid):
            with contextlib.suppress(OSError):
                self.cgroups[node] |= sandbox_cgroups(process)
        disk = subprocess.run(["du", "-sm", node.disk], capture_output=True, text=True).stdout
        memory_kb = re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
        files = open_files(pid)
        cgroups = [Path(cgroup) for top in self.cgroups[node] for cgroup, _, _ in os.walk(top)]
        return {
            "pid": pid,
            "memory_mb": int(memory_kb) >> 10,
            "descriptors": len(files),
            "cgroups": len(cgroups),
            "populated": sum(map(is_populated, cgroups)),
            "disk_mb": int(re.match(r"\d+", disk)[0]),
            # Looked for last, so that whatever is found was among those counted.
            "clients": len(client_sockets(pid).intersection(files)),
            "sandboxes": sorted({name for cgroup in cgroups for name in sandboxes_in(cgroup)}),
        }

    def note_endings(self):
        """Once the nodes are down."""
        left = [str(top) for tops in self.cgroups.values() for top in tops if top.exists()]
        homes = [str(node.home) for node in self.nodes]
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            with contextlib.suppress(OSError):
                words = command.read_text(errors="replace")
                if any(home in words for home in homes) and command.parent.name != str(os.getpid()):
                    left.append(words)
        mounts = Path("/proc/mounts").read_text().splitlines()
        left += [mount for mount in mounts if any(home in mount for home in homes)]
        self.journal.write("endings", what="leftovers", found=left)
        for node in self.nodes:
            with (node.home / "logs" / f"{node.name}.log").open(errors="replace") as log:
                panics = [line for line in log if PANIC.search(line)]
            self.journal.write("endings", what="panics", node=node.name, found=panics)


def long_lives(record):
    """The least of each thing that a process held in the second fifth of its life, and in the last.

    Load comes and goes, but a leak raises the floor.
    """
    loaded = (sample for sample in record.samples if sample.phase == "load")
    for (node, _), life in sorted(grouped(loaded, lambda sample: (sample.node, sample.pid)).items()):
        if (seconds := round(life[-1].at - life[0].at)) >= LONG_LIFE_S:
            fifth, held = len(life) // 5, [beside_its_work(record, sample) for sample in life]
            parts = held[fifth : 2 * fifth], held[-fifth:]
            yield node, seconds, {what: [min(h[what] for h in part) for part in parts] for what in GROWTH}


def beside_its_work(record, sample):
    """What a node held, less its clients' connections and the sandboxes that had run within their keep-alive.

    Those follow its share of the load, which moves with every fault. Any other sandbox counts against it.
    """
    held = {what: getattr(sample, what) for what in GROWTH}
    in_use = sum(idle_for(record, name, sample.at) <= LONGEST_IDLE_S for name in sample.sandboxes)
    held["descriptors"] -= sample.clients + FILES_PER_SANDBOX * in_use
    held["cgroups"] -= in_use
    return held


def idle_for(record, sandbox, moment):
    runs = record.runs_by_sandbox[sandbox]
    begun = bisect.bisect(runs, moment, key=lambda run: run.began)
    return moment - runs[begun - 1].at if begun else math.inf


def open_files(pid):
    files = []
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.append(os.readlink(descriptor))
    return files


def is_populated(cgroup: Path) -> bool:
    with contextlib.suppress(OSError):
        return "populated 1" in (cgroup / "cgroup.events").read_text()
    return False


def client_sockets(pid):
    """Connections to the tenants' port that neither end has closed."""
    rows = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines())
    return {f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{PORT:04X}") and row[3] == ESTABLISHED}


def sandboxes_in(cgroup):
    """By the name that the handler wrote in its own /tmp, and tells the witness."""
    with contextlib.suppress(OSError):
        for process in (cgroup / "cgroup.procs").read_text().split():
            with contextlib.suppress(OSError):
                yield Path(f"/proc/{process}/root/tmp/sandbox").read_text()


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
