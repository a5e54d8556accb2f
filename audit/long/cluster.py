"""Nineteen machines of one node each."""

import functools
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..cluster import RETRY_S, LocalCluster
from ..node import PROGRAM

ROLES = {"etcd": 3, "nats": 3, "control": 2, "placement": 3, "frontend": 2, "dispatcher": 2, "worker": 4}
NODES = [f"{role}-{number}" for role, count in ROLES.items() for number in range(count)]
PARTITIONS = 2


def named(role):
    return [node for node in NODES if node.startswith(role)]


def at_once(task, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(task, items))


class Machines(LocalCluster):
    ADDRESSES = {node: f"10.9.0.{number}" for number, node in enumerate(NODES, 1)}

    def description(self):
        timers = f"keep_alive_s = 20\nevent_retry_ms = {RETRY_S * 1000}\n"
        machines = "".join(
            f'[[machine]]\nname = "m-{node}"\naddress = "{address}"\nnodes = ["{node}"]\n'
            for node, address in self.ADDRESSES.items()
        )
        return f'region = "audit-1"\npartitions = {PARTITIONS}\n[settings]\nfrontend_requires_tls = false\n{timers}{machines}'

    def attempt(self, *arguments):
        """An operator's command that may fail."""
        command = [PROGRAM, *arguments, "--dir", self.folder]
        return subprocess.run(command, capture_output=True, text=True, timeout=180)

    def status(self):
        try:
            return json.loads(self.attempt("status", "--json").stdout)
        except ValueError:
            return {}

    def is_alive(self, node):
        try:
            stat = Path(f"/proc/{self.running[node].pid()}/stat").read_text()
        except OSError:
            return False
        return not stat.rsplit(") ", 1)[1].startswith("Z")

    def order(self, verb, node):
        self.running[node].run("node", verb, node)

    def start_nodes(self, nodes):
        at_once(functools.partial(self.order, "start"), nodes)
