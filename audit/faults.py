"""Two series of faults at once: one among the stores, and one among all the other nodes."""

import contextlib
import itertools
import os
import shutil
import signal
import time
from random import Random

from .cluster import NODES, run, wait_until
from .workload import TENANTS, together

STORES = ["etcd", "nats"]
OTHERS = ["control", "placement", "frontend", "dispatcher", "worker"]
FAILURES = ["kill", "pause", "cut", "cut inward", "cut outward"]
DISKS = ["old disk", "empty disk"]
ROUTINE = [("restart", role) for role in OTHERS] + [("hand-over", "placement"), ("move tenant", "placement")]
AMONG_STORES = list(itertools.product([*FAILURES, *DISKS, "restart"], STORES))
AMONG_OTHERS = [
    *itertools.product([*FAILURES, "cut one link"], OTHERS),
    *itertools.product(DISKS, ["worker"]),
]
RECOVERY_S = 60


class Faults:
    def __init__(self, cluster, journal):
        self.cluster, self.journal = cluster, journal

    def keep_old_disks(self):
        for node in (node for role in [*STORES, "worker"] for node in self.cluster.named(role)):
            with self.paused(node):
                run("cp", "-a", "--sparse=always", self.cluster.disk(node), self.cluster.home(node) / "old")

    def inflict(self, seed, end):
        """First what should fail no invoke: an outage of all etcd, then routine work. Then the rest."""
        time.sleep(3)
        etcd = self.cluster.named("etcd")
        with self.recorded("pause", etcd), self.paused(*etcd):
            time.sleep(5)
        time.sleep(3)
        together(
            lambda: self.deal(Random(f"{seed} stores"), end, [], AMONG_STORES),
            lambda: self.deal(Random(f"{seed} others"), end, ROUTINE, AMONG_OTHERS),
        )

    def deal(self, random, end, first, deck):
        shuffled = (card for _ in itertools.count() for card in random.sample(deck, len(deck)))
        for kind, role in itertools.chain(first, shuffled):
            if time.time() > end:
                return
            self.strike(kind, role, Random(random.random()))
            time.sleep(random.uniform(0.3, 1.5))

    def strike(self, kind, role, random):
        cluster = self.cluster
        node, partition = random.choice(cluster.named(role)), random.randrange(2)
        seconds = random.choice([0.2, 1, 2, 3, 7])  # From under the shortest timer to over a whole lease.
        if role == "placement":
            node = self.owner(partition) or node
        rest = [other for other in NODES if other != node]
        if kind == "cut one link":
            peers = (
                cluster.named("worker") if role == "placement" else [self.owner(partition) or "placement-0"]
            )
            rest = [random.choice(peers)]
        inward, outward = [(other, node) for other in rest], [(node, other) for other in rest]

        with self.recorded(kind, [node, *rest] if kind == "cut one link" else [node]):
            match kind:
                case "pause":
                    with self.paused(node):
                        time.sleep(seconds)
                case "cut" | "cut one link" | "cut inward" | "cut outward":
                    links = {"cut inward": inward, "cut outward": outward}.get(kind, inward + outward)
                    with cluster.dropping(links):
                        time.sleep(seconds)
                case "kill" | "old disk" | "empty disk":
                    os.kill(cluster.pid(node), signal.SIGKILL)
                    time.sleep(max(1, seconds))
                    if kind != "kill":
                        shutil.rmtree(cluster.disk(node))
                    if kind == "old disk":
                        run("cp", "-a", cluster.home(node) / "old", cluster.disk(node))
                    cluster.on(node, "node", "start", node)
                case "restart":
                    cluster.on(node, "node", "restart", node)
                case "hand-over":
                    cluster.operate("partition", "hand-over", partition)
                case "move tenant":
                    for tenant in ("small", random.choice(list(TENANTS))):
                        cluster.operate("partition", "take", partition, "--tenant", tenant)

    @contextlib.contextmanager
    def recorded(self, kind, nodes):
        """A fault lasts until its nodes say that they are well again."""
        began, trouble = time.time(), None
        try:
            yield
        except (RuntimeError, OSError) as error:
            trouble = str(error)
        if not wait_until(lambda: all(map(self.cluster.is_ready, nodes)), RECOVERY_S):
            trouble = "not ready"
        if kind in DISKS and nodes[0].startswith("nats"):
            time.sleep(3)  # For the gauges to notice.
            if not wait_until(self.cluster.copies_are_whole, RECOVERY_S):
                trouble = "not refilled"
        self.journal.write("faults", kind=kind, nodes=nodes, began=began, ended=time.time(), trouble=trouble)

    @contextlib.contextmanager
    def paused(self, *nodes):
        pids = [self.cluster.pid(node) for node in nodes]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def owner(self, partition):
        with contextlib.suppress(RuntimeError):
            return self.cluster.operate("status", "--json")["partitions"][partition]["owner"]
