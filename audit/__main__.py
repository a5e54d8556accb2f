"""Records a cluster under load and faults, and checks the record against each promise."""

import argparse
import collections
import multiprocessing
import os
import shutil
import socket
import sys
import tempfile
import time
from pathlib import Path
from random import Random

from . import witness, workload
from .clients import Clients
from .cluster import KEEP_ALIVE_S, NODES, Cluster, LocalCluster, describe
from .faults import Faults
from .leaks import Watch
from .promises import PROMISES
from .record import Journal, Record


def main():
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="make twenty machines on this one, and fail them; needs root")
    plan = commands.add_parser("describe", help="print a cluster file for twenty real machines")
    remote = commands.add_parser(
        "remote", help="record a new cluster of those, whose faults come from outside"
    )
    check = commands.add_parser("check", help="judge a record; add outside faults to its faults.jsonl first")
    for command in (local, remote):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--seconds", type=int, default=200, help="of load and faults")
        command.add_argument("--record", type=Path, help="a new folder for the record and the logs")
    for command in (plan, remote):
        command.add_argument("--witness", required=True, help="the address of the machine that records")
    plan.add_argument("addresses", nargs=len(NODES), metavar="ADDRESS")
    remote.add_argument("--cluster", type=Path, required=True, help="the folder of `lanternfish configure`")
    check.add_argument("record", type=Path)
    options = parser.parse_args()

    if options.command == "describe":
        return print(describe(options.addresses, options.witness))
    if options.command == "check":
        return judge(options.record)
    if options.command == "local" and "AUDIT_ALONE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], {**os.environ, "AUDIT_ALONE": "1"})
    journal = Journal((options.record or Path(tempfile.mkdtemp(prefix="audit-"))).resolve())
    journal.folder.mkdir(exist_ok=not options.record)
    print(f"Recording seed {options.seed} for {options.seconds} s in {journal.folder}", flush=True)
    if options.command == "remote":
        return load(prepare(Cluster(options.cluster, options.witness), journal), options)
    record_locally(journal, options)
    return judge(journal.folder)


def record_locally(journal, options):
    assert socket.if_nameindex() == [(1, "lo")], "this needs a network namespace of its own"
    cluster = LocalCluster(journal.folder / "cluster")
    faults, watch = Faults(cluster, journal), Watch(cluster, journal)
    try:
        cluster.start()
        clients = prepare(cluster, journal)
        faults.keep_old_disks()
        watch.sample("before")
        load(clients, options, lambda end: faults.inflict(options.seed, end), watch.keep_sampling)
        time.sleep(KEEP_ALIVE_S + 5)
        watch.sample("after")
    finally:
        cluster.stop()
    watch.note_leftovers()
    for node in NODES:
        for disk in ("data", "old"):
            shutil.rmtree(cluster.home(node) / disk, ignore_errors=True)


def prepare(cluster, journal):
    fork(witness.serve, journal, cluster.witness)
    clients = Clients(cluster, journal)
    workload.set_up(clients)
    return clients


def load(clients, options, *meanwhile):
    end = time.time() + options.seconds
    streams = [fork(s, clients, Random(f"{options.seed} {s.__name__}"), end) for s in workload.STREAMS]
    workload.together(*[lambda task=task: task(end) for task in meanwhile], *[s.join for s in streams])
    assert not any(stream.exitcode for stream in streams), "a client crashed"
    workload.look_back(clients)


def fork(task, *arguments):
    process = multiprocessing.get_context("fork").Process(target=task, args=arguments, daemon=True)
    process.start()
    return process


def judge(folder):
    record, broken = Record.read(folder), False
    print(f"{len(record.calls)} calls:", tally(f"{c.status} {c.error or 'ok'}" for c in record.calls))
    print(f"{len(record.changes)} changes:", tally(f"{c.what} {c.status}" for c in record.changes))
    print(f"{len(record.faults)} faults:", tally(fault.kind for fault in record.faults))
    for check in PROMISES:
        verdicts = list(check(record))
        violations = [evidence for evidence, held in verdicts if not held]
        result = f"{len(violations)} BROKEN" if violations else "held" if verdicts else "not tried"
        print(f"{result:>12} of {len(verdicts):>7}  {check.__name__}: {check.__doc__}")
        for evidence in violations[:3]:
            print(f"{'':>14}{evidence}")
        broken |= bool(violations)
    return int(broken)


def tally(names):
    return ", ".join(f"{name} ({count})" for name, count in collections.Counter(names).most_common())


if __name__ == "__main__":
    sys.exit(main())
