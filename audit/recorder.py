"""What every schedule of faults does: run a cluster and its witness, and the streams of load in processes of their own."""

import contextlib
import gc
import multiprocessing
import os
import shutil
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.process import BaseProcess
from random import Random

from . import witness
from .clients import Clients
from .cluster import LocalCluster
from .leaks import Watch
from .record import Journal


def share_out_cores() -> list[int]:
    """Keeps a quarter of the cores for the recorder, as if it were another machine, and returns the rest.

    Otherwise a burst of cold starts starves the witness, whose slowness times runs out, which starts more.
    """
    cores = sorted(os.sched_getaffinity(0))
    own = len(cores) // 4
    os.sched_setaffinity(0, cores[:own] or cores)
    return cores[own:]


@contextlib.contextmanager
def running(cluster: LocalCluster, journal: Journal) -> Iterator[Watch]:
    """Records what the nodes hold at the end, and what they leave behind."""
    try:
        cluster.start()
        watch = Watch(cluster.running.values(), journal)
        fork(witness.serve, journal, cluster.witness)
        yield watch
        watch.sample("after")
    finally:
        cluster.stop()
    watch.note_endings()
    remove_disks(cluster)


def remove_disks(cluster: LocalCluster) -> None:
    for node in cluster.running.values():
        shutil.rmtree(node.home / "data")
        shutil.rmtree(node.old_disk, ignore_errors=True)


@contextlib.contextmanager
def loaded(
    clients: Clients, seed: int, tasks: Iterable[Callable[..., None]], until: object
) -> Iterator[list[BaseProcess]]:
    """Each task is given the clients, a generator of its own and `until`. Waits for them all on leaving."""
    streams = [fork(task, clients, Random(f"{seed} {task.__name__}"), until) for task in tasks]
    yield streams
    for stream in streams:
        stream.join()
    clients.journal.write("endings", what="crashed clients", found=[it.name for it in streams if it.exitcode])


def fork(task: Callable[..., None], *arguments: object) -> BaseProcess:
    gc.freeze()  # Or each collection stops all of its threads, to look through boto3's models.
    process = multiprocessing.get_context("fork").Process(None, task, task.__name__, arguments, daemon=True)
    process.start()
    return process
