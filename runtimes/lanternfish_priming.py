"""Finishes the asyncio work that priming left, and looks for queued work. Every clone would otherwise carry it out."""

import os
import sys
import time

from lanternfish_connections import instances_of

TIMEOUT_S = 3
TURN_S = 0.01

# By ID, since timers that are due together compare as equal. It is None if there was no priming.
work_of_import = None
# Each queue, and how many items the import left in it.
queued_by_import: dict[int, tuple[object, int]] = {}


def begin():
    """The variable stays set until the template is cloned, so that work which outlasts a call can also test it."""
    global work_of_import
    os.environ["LANTERNFISH_PRIMING"] = "1"
    work_of_import = {id(work): work for loop in open_loops() if is_standard(loop) for work in work_on(loop)}
    queued_by_import.update(queues())


def finish():
    """Returns a reason if something is left."""
    if work_of_import is None:
        return None
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        loops = open_loops()
        if unknown := [loop for loop in loops if not is_standard(loop)]:
            return f"it has an event loop whose timers can't be seen ({type(unknown[0]).__module__})"
        left = {loop: work for loop in loops for work in work_on(loop) if id(work) not in work_of_import}
        if not left:
            return find_queued_work()
        for loop, work in left.items():
            # Only another thread could be running it.
            if loop.is_running() or time.monotonic() > deadline:
                return describe(work)
            loop.call_later(TURN_S, loop.stop)
            loop.run_forever()


def find_queued_work() -> str | None:
    for key, (queue, length) in queues().items():
        if length > queued_by_import.get(key, (None, 0))[1]:
            return f"it left work in a queue ({type(queue).__name__})"
    queued_by_import.clear()
    return None


def queues() -> dict[int, tuple[object, int]]:
    """A `LifoQueue` is passed over, since that is how libraries keep their idle connections."""
    kinds = ("queue", "Queue"), ("queue", "SimpleQueue"), ("asyncio", "Queue")
    found = [it for kind in kinds for it in instances_of(*kind) if "Lifo" not in type(it).__name__]
    buffers = instances_of("logging.handlers", "BufferingHandler")
    return {id(it): (it, it.qsize()) for it in found} | {id(it): (it, len(it.buffer)) for it in buffers}


def open_loops():
    return [loop for loop in instances_of("asyncio", "AbstractEventLoop") if not loop.is_closed()]


def is_standard(loop):
    return isinstance(loop, sys.modules["asyncio"].BaseEventLoop)


def work_on(loop):
    callbacks = [handle for handle in (*loop._ready, *loop._scheduled) if not handle.cancelled()]
    return [*callbacks, *sys.modules["asyncio"].all_tasks(loop)]


def describe(work):
    if isinstance(work, sys.modules["asyncio"].Handle):
        return f"it left an asyncio callback waiting ({getattr(work._callback, '__qualname__', 'unnamed')})"
    return f"it left an asyncio task running ({getattr(work.get_coro(), '__qualname__', 'unnamed')})"
