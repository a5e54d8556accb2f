"""Faults for real machines. They follow from a seed, so each machine knows its own and needs no orders."""

import contextlib
import itertools
import math
import os
import socket
import threading
import time
from random import Random

from . import witness
from .cluster import NODES, layout, named, wait_until
from .faults import AMONG_OTHERS, AMONG_STORES, EXTRAS, OPERATIONS, OTHERS, ROUTINE, STORES, Faults
from .leaks import Watch
from .node import DISKS, PROGRAM, Node, dropping, listed, run
from .record import Fact

GAP_S = 4  # Nothing here waits for a node to recover, so time is left for that.
REFILL_S = 12
BOOT_S = 6
LATE_S = 20  # How long a machine waits for a fault that is to come from outside.
BLACKOUT_S = 20
UNUSED_PORT = 9999


def timetable(seed, seconds, machines):
    """The local run's two series with losses of power added, and last, such losses on many machines at once."""
    stores = AMONG_STORES + EXTRAS["stores"] + [("power loss", role) for role in STORES]
    others = AMONG_OTHERS + ROUTINE + EXTRAS["others"] + [("power loss", role) for role in OTHERS]
    series, blackouts = {"stores": stores, "others": others}, [named("nats"), named("etcd"), NODES]
    if machines < len(NODES):
        # Any machine may then have a store, so one fails at a time. Cuts and power take all of its nodes.
        deck = [card for card in stores + others if card[0] not in ("cut one link", "cut from etcd")]
        series, blackouts = {"all": deck}, [NODES] * 3
    end, entries = seconds - BLACKOUT_S * len(blackouts), []
    for name, deck in series.items():
        entries += deal(Random(f"{seed} {name}"), deck, end, machines, entries)
    for number, nodes in enumerate(blackouts):
        at = end + BLACKOUT_S * number
        entries.append(Fact(kind="power loss", nodes=nodes, peers=[], seconds=BOOT_S, at=at))
    return sorted(entries, key=lambda entry: entry.at)


def deal(random, deck, end, machines, earlier):
    # In turn, since a placement node that has just failed owns nothing.
    turns = {role: itertools.cycle(random.sample(named(role), len(named(role)))) for role in STORES + OTHERS}
    at, entries = 3, []
    for kind, role in (card for _ in itertools.count() for card in random.sample(deck, len(deck))):
        entry = draw(kind, next(turns[role]), machines, random)
        # Whatever makes cuts from outside may be able to make only one at a time.
        for cut in (other for other in earlier if other.peers and entry.peers):
            if cut.at - 2 < at + entry.seconds and at < cut.at + cut.seconds + 2:
                at = cut.at + cut.seconds + 2
        entry.at = at
        at += entry.seconds + GAP_S + (REFILL_S if kind in DISKS and role in STORES else 0)
        if at > end:
            return entries
        entries.append(entry)


def draw(kind, node, machines, random):
    nodes, peers = [node], []
    if kind.startswith("cut") or kind == "power loss":
        [nodes] = [together for together in layout(machines) if node in together]
    if kind == "cut one link":
        peers = [random.choice(named("worker" if node.startswith("placement") else "placement"))]
    elif kind == "cut from etcd":
        peers = named("etcd")
    elif kind.startswith("cut"):
        peers = [other for other in NODES if other not in nodes]
    seconds = random.choice([1, 2, 3, 7] if peers else [0.2, 1, 2, 3, 7])
    seconds = {"power loss": BOOT_S, "cut from etcd": 7}.get(kind, seconds)
    return Fact(kind=kind, nodes=nodes, peers=peers, seconds=seconds)


def operate(cluster, journal, options):
    """The operator's part, on the machine that records."""
    faults, random = Faults(cluster, journal), Random(options.seed)
    for entry in timetable(options.seed, options.seconds, cluster.size):
        if entry.kind in OPERATIONS:
            sleep_until(options.start + entry.at)
            with faults.recorded(entry.kind, entry.nodes):
                faults.operate(entry.kind, entry.nodes[0], random.randrange(2), random)


class Victim:
    """A machine's own part. After a loss of power it is started again in the same way, and carries on."""

    def __init__(self, cluster, journal, options):
        self.cluster, self.options, self.pulse = cluster, options, journal.folder / "pulse"
        self.nodes = {name: Node(name, options.dir) for name in listed(options.dir)}
        self.faults, self.watch = Faults(cluster, journal), Watch(self.nodes.values(), journal)

    def play(self):
        options = self.options
        last_alive = self.pulse.stat().st_mtime if self.pulse.exists() else None
        threading.Thread(target=self.keep_pulse, daemon=True).start()
        if last_alive:
            with self.faults.recorded("power loss", list(self.nodes), began=last_alive):
                run(PROGRAM, "machine", "start", "--dir", options.dir)
        else:
            sleep_until(options.start - 3)
            for node in self.nodes.values():
                node.keep_old_disk()
            self.watch.sample("before")
        end = options.start + options.seconds
        threading.Thread(target=self.watch.keep_sampling, args=[end], daemon=True).start()
        for entry in timetable(options.seed, options.seconds, self.cluster.size):
            mine = entry.nodes[0] in self.nodes and entry.kind not in [*OPERATIONS, "power loss"]
            if mine and options.start + entry.at > (last_alive or 0):
                self.undergo(entry, options.start + entry.at)
        sleep_until(end)
        # The witness leaves once the cluster has been idle for long enough.
        while knock(options.witness, witness.PORT, 1) != "refused":
            time.sleep(1)
        self.watch.sample("after")
        time.sleep(5)  # For the other machines to be measured too.
        run(PROGRAM, "down", "--dir", options.dir)
        self.watch.note_endings()

    def undergo(self, entry, due):
        kind, node = entry.kind, entry.nodes[0]
        nodes = [node, *entry.peers] if kind == "cut one link" else entry.nodes
        if entry.peers and self.options.outside_cuts:
            sleep_until(due - 1)
            return self.notice_cut(kind, nodes, self.cluster.address(entry.peers[0]))
        sleep_until(due)
        if node.startswith(tuple(STORES)):
            wait_until(self.stores_are_well, LATE_S)
        with self.faults.recorded(kind, nodes):
            if not entry.peers:
                return self.nodes[node].suffer(kind, entry.seconds, Random(entry.at))
            with dropping(self.faults.links(kind, node, entry.peers)):
                time.sleep(entry.seconds)

    def notice_cut(self, kind, nodes, peer):
        """A cut from outside is recorded as the machine felt it, and not as it was planned."""

        def silent():
            return all(knock(peer, UNUSED_PORT, 0.15) == "silent" for _ in range(2))

        came = wait_until(silent, LATE_S)
        with self.faults.recorded(kind, nodes, began=time.time() - 0.5):
            if not came:
                raise RuntimeError("the cut was never felt")
            wait_until(lambda: not silent(), math.inf)

    def stores_are_well(self):
        ready = all(self.cluster.is_ready(node) for role in STORES for node in named(role))
        return ready and self.cluster.copies_are_whole()

    def keep_pulse(self):
        while True:
            with self.pulse.open("w") as file:
                os.fsync(file.fileno())
            time.sleep(0.1)


def knock(address, port, seconds):
    try:
        with contextlib.closing(socket.create_connection((address, port), seconds)):
            return "open"
    except ConnectionRefusedError:
        return "refused"
    except OSError:
        return "silent"


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))
