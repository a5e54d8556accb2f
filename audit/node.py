"""One node, and what can be done to it from its own machine."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

PROGRAM = Path(os.environ.get("LANTERNFISH", Path(__file__).parent.parent / "target/release/lanternfish"))
DISKS = ["old disk", "empty disk", "damaged disk"]


class Node:
    def __init__(self, name, home, enter=()):
        self.name, self.home, self.enter = name, home, enter
        self.disk, self.old_disk = home / "data" / name, home / f"old-{name}"

    def run(self, *arguments):
        return run(*self.enter, PROGRAM, *arguments, "--dir", self.home)

    def pid(self):
        return listed(self.home)[self.name].get("pid")

    def keep_old_disk(self):
        if self.name.startswith(("etcd", "nats", "worker")):
            with self.paused():
                copy(self.disk, self.old_disk)

    def suffer(self, kind, seconds, random):
        if kind == "restart":
            self.run("node", "restart", self.name)
        elif kind == "pause":
            with self.paused():
                time.sleep(seconds)
        else:
            os.kill(self.pid(), signal.SIGKILL)
            time.sleep(max(1, seconds))
            if kind in ("old disk", "empty disk"):
                shutil.rmtree(self.disk)
            if kind == "old disk":
                copy(self.old_disk, self.disk)
            if kind == "damaged disk":
                damage(self.disk, random)
            self.run("node", "start", self.name)

    @contextlib.contextmanager
    def paused(self):
        pid = self.pid()
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)


def listed(folder):
    return {node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["nodes"]}


def copy(source, target):
    """Synced, so that a later loss of power doesn't spoil the disk a second time."""
    run("cp", "-a", "--sparse=always", source, target)
    run("sync", target, *target.rglob("*"))


def damage(disk, random):
    """Overwrites a few bytes in about half of the files, short of the zeros that some are padded with."""
    for path in sorted(path for path in disk.rglob("*") if path.is_file()):
        if (used := len(path.read_bytes().rstrip(b"\0"))) and random.random() < 0.5:
            with path.open("r+b") as file:
                file.seek(offset := random.randrange(used))
                file.write(random.randbytes(min(16, used - offset)))


@contextlib.contextmanager
def dropping(links):
    """Loses every packet that this network namespace sees on these (from, to) pairs of addresses."""
    table = f"cut{time.monotonic_ns()}"
    rules = "".join(f"ip saddr {source} ip daddr {target} drop\n" for source, target in links)
    chains = "".join(
        f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
        for hook in ("input", "forward", "output")
    )
    run("nft", "-f", "-", input=f"table ip {table} {{\n{chains}}}\n")
    try:
        yield
    finally:
        run("nft", "delete", "table", "ip", table)


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120, **options)
    if done.returncode:
        raise RuntimeError(f"{' '.join(done.args)}: {done.stderr}")
    return done.stdout
