"""Two series of faults at once: one among the stores, and one among all the other nodes."""

import contextlib
import itertools
import subprocess
import time
from random import Random

from . import witness
from .cluster import NODES, named, wait_until
from .node import DISKS, dropping
from .workload import TENANTS, together

STORES = ["etcd", "nats"]
OTHERS = ["control", "placement", "frontend", "dispatcher", "worker"]
FAILURES = ["kill", "pause", "cut", "cut inward", "cut outward"]
OPERATIONS = ["hand-over", "move tenant", "drain"]
ROUTINE = [("restart", role) for role in OTHERS] + [("hand-over", "placement"), ("move tenant", "placement")]
AMONG_STORES = list(itertools.product([*FAILURES, "old disk", "empty disk", "restart"], STORES))
AMONG_OTHERS = [
    *itertools.product([*FAILURES, "cut one link"], OTHERS),
    *itertools.product(["old disk", "empty disk"], ["worker"]),
]
# Dealt apart from the decks above, so that a seed that once found a bug still gives its faults in order.
EXTRAS = {
    "stores": [("damaged disk", role) for role in STORES],
    "others": [
        *itertools.product(["cut from etcd"], ["frontend", "placement", "control"]),
        ("drain", "worker"),
    ],
}
RECOVERY_S = 60
# From then on the first node of each role is only paused and cut off, so that a slow leak has time to show.
SPARED_AFTER_S = 900


class Faults:
    """What the operator does, and the record of each fault."""

    def __init__(self, cluster, journal):
        self.cluster, self.journal = cluster, journal

    def operate(self, kind, node, partition, random):
        operate = self.cluster.operate
        match kind:
            case "hand-over":
                operate("partition", "hand-over", partition)
            case "move tenant":
                for tenant in ("small", random.choice(list(TENANTS))):
                    operate("partition", "take", partition, "--tenant", tenant)
            case "drain":
                try:
                    operate("worker", "drain", node)
                finally:
                    operate("worker", "resume", node)

    def links(self, kind, node, peers):
        own, others = self.cluster.address(node), map(self.cluster.address, peers)
        inward = [(other, own) for other in others]
        outward = [(own, other) for other, _ in inward]
        return {"cut inward": inward, "cut outward": outward}.get(kind, inward + outward)

    @contextlib.contextmanager
    def recorded(self, kind, nodes, began=None):
        """A fault lasts until its nodes say that they are well again."""
        began, trouble = began or time.time(), None
        try:
            yield
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            trouble = str(error)
        if not wait_until(lambda: all(map(self.cluster.is_ready, nodes)), RECOVERY_S):
            trouble = "not ready"
        if kind in DISKS and nodes[0].startswith("nats"):
            time.sleep(3)  # For the gauges to notice.
            if not wait_until(self.cluster.copies_are_whole, RECOVERY_S):
                trouble = "not refilled"
        ended = time.time()
        least, most = witness.offset(self.cluster.witness)  # Calls are timed by its clock.
        times = dict(began=began + least, ended=ended + most, offset=most)
        self.journal.write("faults", kind=kind, nodes=nodes, trouble=trouble, **times)


class LocalFaults(Faults):
    """Each fault follows as soon as the last one of its series is over."""

    def inflict(self, seed, end):
        """First what should fail no invoke: an outage of all etcd, then routine work. Then the rest."""
        self.spared_from = time.time() + SPARED_AFTER_S
        time.sleep(3)
        with self.recorded("pause", named("etcd")), contextlib.ExitStack() as paused:
            for node in named("etcd"):
                paused.enter_context(self.cluster.running[node].paused())
            time.sleep(5)
        time.sleep(3)
        together(
            lambda: self.deal(seed, "stores", end, [], AMONG_STORES),
            lambda: self.deal(seed, "others", end, ROUTINE, AMONG_OTHERS),
        )

    def deal(self, seed, series, end, first, deck):
        usual, extra = Random(f"{seed} {series}"), Random(f"{seed} {series} extras")
        shuffled = (card for _ in itertools.count() for card in usual.sample(deck, len(deck)))
        extras = itertools.cycle(EXTRAS[series])
        for count, card in enumerate(itertools.chain(first, shuffled), 1):
            for (kind, role), random in [(card, usual)] + ([] if count % 7 else [(next(extras), extra)]):
                if time.time() > end:
                    return
                self.strike(kind, role, Random(random.random()))
                time.sleep(random.uniform(0.3, 1.5))

    def strike(self, kind, role, random):
        node, partition = random.choice(named(role)), random.randrange(2)
        seconds = random.choice([0.2, 1, 2, 3, 7])  # From under the shortest timer to over a whole lease.
        if role == "placement":
            node = self.owner(partition) or node
        if kind in ["kill", "restart", *DISKS] and node.endswith("-0") and time.time() > self.spared_from:
            node = random.choice(named(role)[1:])
        peers = [other for other in NODES if other != node]
        if kind == "cut one link":
            owner = [self.owner(partition) or "placement-0"]
            peers = [random.choice(named("worker") if role == "placement" else owner)]
        if kind == "cut from etcd":
            peers, seconds = named("etcd"), 7

        with self.recorded(kind, [node, *peers] if kind == "cut one link" else [node]):
            if kind in OPERATIONS:
                self.operate(kind, node, partition, random)
            elif kind.startswith("cut"):
                with dropping(self.links(kind, node, peers)):
                    time.sleep(seconds)
            else:
                self.cluster.running[node].suffer(kind, seconds, random)

    def owner(self, partition):
        with contextlib.suppress(RuntimeError):
            return self.cluster.operate("status", "--json")["partitions"][partition]["owner"]
