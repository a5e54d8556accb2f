"""Looking at etcd's members, and damaging their disks."""

import os
import re
import signal
import time
from contextlib import suppress
from pathlib import Path

import urllib3

from .cluster import is_ready
from .support import eventually

MEMBERS = ["etcd-0", "etcd-1", "etcd-2"]
SMALL = ("--workers", 1, "--partitions", 1, "--frontends", 1, "--dispatchers", 1)


def disk(cluster, member):
    return cluster.dir / "data" / member


def database(cluster, member):
    return disk(cluster, member) / "member/snap/db"


def log(cluster, member):
    return (cluster.dir / f"logs/{member}.log").read_text(errors="replace")


def gauge(cluster, member, name):
    """None unless the member runs."""
    with suppress(urllib3.exceptions.HTTPError):
        page = urllib3.request("GET", cluster.node(member)["metrics"], timeout=5, retries=False).data.decode()
        return next(map(float, re.findall(rf"^{name} (\S+)$", page, re.M)), None)


def leader(cluster):
    return eventually(lambda: [it for it in MEMBERS if gauge(cluster, it, "etcd_server_is_leader")])[0]


def follower(cluster):
    return min(set(MEMBERS) - {leader(cluster)})


def kill(cluster, *members):
    for member in members:
        cluster.signal(cluster.node(member), signal.SIGKILL)
    for member in members:
        cluster.cli("node", "stop", member)


def pause_scrubs(cluster):
    """Stops each member's companion, so that damage stays until that member is restarted."""
    members = {node["pid"] for node in cluster.nodes("etcd")}
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            if int(stat.read_text().rsplit(")", 1)[1].split()[1]) in members:
                os.kill(int(stat.parent.name), signal.SIGSTOP)


def flip(cluster, member, pattern, mask=1):
    """Flips bits in the last byte of each match in a member's database. Only one match is in a live page."""
    path = database(cluster, member)
    sound = eventually(lambda: re.findall(pattern, path.read_bytes(), re.S))
    with path.open("r+b", buffering=0) as file:
        # etcd writes every 100 ms, and may have been copying that page just then.
        while found := [it for it in re.finditer(pattern, path.read_bytes(), re.S) if it[0] in sound]:
            for match in found:
                os.pwrite(file.fileno(), bytes([match[0][-1] ^ mask]), match.end() - 1)
            time.sleep(0.2)


def until_scrubbed(cluster):
    """The guide's sign that all three disks are sound. Members that die are started, as systemd would."""
    since = time.time()

    def is_scrubbed(member):
        if not is_ready(cluster.node(member)):
            cluster.cli("node", "start", member)
            return False
        stamp = disk(cluster, member) / "SCRUBBED"
        return stamp.exists() and stamp.stat().st_mtime > since

    eventually(lambda: all([is_scrubbed(member) for member in MEMBERS]), within=120)
