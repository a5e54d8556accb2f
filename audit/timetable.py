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
from .cluster import NODES, named, wait_until
from .faults import AMONG_OTHERS, AMONG_STORES, EXTRAS, OPERATIONS, OTHERS, ROUTINE, STORES, Faults
from .leaks import Watch
from .machine import DISKS, dropping
from .record import Fact

GAP_S = 4  # Nothing here waits for a node to recover, so time is left for that.
REFILL_S = 12
BOOT_S = 6
LATE_S = 20  # How long a machine waits for a fault that is to come from outside.
BLACKOUTS = [named("nats"), named("etcd"), NODES]
BLACKOUT_S = 20
UNUSED_PORT = 9999


def timetable(seed, seconds):
    """The local run's two series with losses of power added, and last, such losses on many machines at once."""
    end, entries = seconds - BLACKOUT_S * len(BLACKOUTS), []
    # Whatever makes cuts from outside may be able to make only one at a time.
    cuts = []
    for name, roles, deck in (
        ("stores", STORES, AMONG_STORES),
        ("others", OTHERS, AMONG_OTHERS + ROUTINE),
    ):
        random, at = Random(f"{seed} {name}"), 3
        deck = deck + EXTRAS[name] + [("power loss", role) for role in roles]
        # In turn, since a placement node that has just failed owns nothing.
        turns = {role: itertools.cycle(random.sample(named(role), len(named(role)))) for role in roles}
        for kind, role in (card for _ in itertools.count() for card in random.sample(deck, len(deck))):
            entry = draw(kind, next(turns[role]), random)
            if entry.peers:
                for began, ended in sorted(cuts):
                    if began - 2 < at + entry.seconds and at < ended + 2:
                        at = ended + 2
                cuts.append((at, at + entry.seconds))
            entry.at = at
            at += entry.seconds + GAP_S + (REFILL_S if kind in DISKS and role in STORES else 0)
            if at > end:
                break
            entries.append(entry)
    for number, nodes in enumerate(BLACKOUTS):
        at = end + BLACKOUT_S * number
        entries.append(Fact(kind="power loss", nodes=nodes, peers=[], seconds=BOOT_S, at=at))
    return sorted(entries, key=lambda entry: entry.at)


def draw(kind, node, random):
    peers = []
    if kind == "cut one link":
        peers = [random.choice(named("worker" if node.startswith("placement") else "placement"))]
    elif kind == "cut from etcd":
        peers = named("etcd")
    elif kind.startswith("cut"):
        peers = [other for other in NODES if other != node]
    seconds = random.choice([1, 2, 3, 7] if peers else [0.2, 1, 2, 3, 7])
    seconds = {"power loss": BOOT_S, "cut from etcd": 7}.get(kind, seconds)
    return Fact(kind=kind, nodes=[node], peers=peers, seconds=seconds)


def operate(cluster, journal, options):
    """The operator's part, on the machine that records."""
    faults, random = Faults(cluster, journal), Random(options.seed)
    for entry in timetable(options.seed, options.seconds):
        if entry.kind in OPERATIONS:
            sleep_until(options.start + entry.at)
            with faults.recorded(entry.kind, entry.nodes):
                faults.operate(entry.kind, entry.nodes[0], random.randrange(2), random)


class Victim:
    """A machine's own part. After a loss of power it is started again in the same way, and carries on."""

    def __init__(self, cluster, machine, journal, options):
        self.cluster, self.machine, self.journal, self.options = cluster, machine, journal, options
        self.faults, self.watch = Faults(cluster, journal), Watch([machine], journal)
        self.pulse = journal.folder / "pulse"

    def play(self):
        options, node = self.options, self.machine.node
        last_alive = self.pulse.stat().st_mtime if self.pulse.exists() else None
        threading.Thread(target=self.keep_pulse, daemon=True).start()
        if last_alive:
            with self.faults.recorded("power loss", [node], began=last_alive):
                self.machine.run("machine", "start")
        else:
            sleep_until(options.start - 3)
            self.machine.keep_old_disk()
            self.watch.sample("before")
        end = options.start + options.seconds
        threading.Thread(target=self.watch.keep_sampling, args=[end], daemon=True).start()
        for entry in timetable(options.seed, options.seconds):
            mine = entry.nodes == [node] and entry.kind not in [*OPERATIONS, "power loss"]
            if mine and options.start + entry.at > (last_alive or 0):
                self.undergo(entry, options.start + entry.at)
        sleep_until(end)
        # The witness leaves once the cluster has been idle for long enough.
        while knock(options.witness, witness.PORT, 1) != "refused":
            time.sleep(1)
        self.watch.sample("after")
        time.sleep(5)  # For the other machines to be measured too.
        self.machine.run("down")
        self.watch.note_endings()

    def undergo(self, entry, due):
        kind, node, address = entry.kind, self.machine.node, self.cluster.address
        nodes = [node, *entry.peers] if kind == "cut one link" else [node]
        if entry.peers and self.options.outside_cuts:
            sleep_until(due - 1)
            return self.notice_cut(kind, nodes, address(entry.peers[0]))
        sleep_until(due)
        if node.startswith(tuple(STORES)):
            wait_until(self.stores_are_well, LATE_S)
        with self.faults.recorded(kind, nodes):
            if not entry.peers:
                return self.machine.suffer(kind, entry.seconds, Random(entry.at))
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
