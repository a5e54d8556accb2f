"""For tests that demand a timeout.

If a node stalls, the true answer to a run that overran may be `OutcomeUnknown`. The scene is then set again, but only if a stall that
explains this very answer was seen from outside. Any other answer is the test's to judge.
"""

import itertools
import json
import subprocess
import sys
import time
from pathlib import Path

from botocore.exceptions import ClientError

WATCH = Path(__file__).with_name("stall_watch.py")
MAX_SCENES = 10
# The platform takes the blame once it has held a run up for 200 ms.
HOLD_UP_S, MIN_COUNTED_S = 0.2, 0.04
# The run's way to its worker and the verdict's way back have 45 ms together, of which a slow disk may take 20.
MARGIN_S = 0.02
# Those two trips lie this near to the call's two ends.
MOMENT_S = 0.15


def scenes(cluster):
    """Loop over this, and make one call in each round through `watch`. It ends with the first round that no stall has spoiled."""
    spoiled = []
    while len(spoiled) < MAX_SCENES:
        yield (scene := Scene(cluster, len(spoiled)))
        if not scene.spoiled_by:
            return
        print("A stall spoiled the scene:", scene.spoiled_by)
        spoiled.append(scene.spoiled_by)
    raise AssertionError(f"the cluster's nodes keep stalling: {spoiled}")


class Scene:
    def __init__(self, cluster, number):
        self.cluster, self.number, self.spoiled_by = cluster, number, None

    def watch(self, call, *arguments, **options):
        """Gives the call's result, whose text must have the platform's verdict."""
        command = [sys.executable, "-IS", WATCH, json.dumps(threads_of(self.cluster))]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as watch:
            watch.stdout.readline()
            began, refusal = time.monotonic(), None
            try:
                result = call(*arguments, **options)
            except ClientError as error:
                result = refusal = error
            ended = time.monotonic()
            stalls = json.loads(watch.communicate()[0])
        self.spoiled_by = explanation(str(result), stalls, began, ended)
        if refusal and not self.spoiled_by:
            raise refusal
        if not self.spoiled_by:
            print(f"The stalls in a call from {began:.3f} to {ended:.3f}:", stalls)
        return result


def explanation(verdict, stalls, began, ended):
    """`stalls` has a list for each thread, by the thread's kind."""
    if "had not answered by the deadline" in verdict:
        # A wait for the lease puts off the moment at which the run is sent.
        sent_by = began + MOMENT_S + longest(stalls["placement"], (began, began + 1))
        there, back = (began, sent_by), (ended - MOMENT_S, ended)
        stalled, enough = (
            longest(stalls["frontend"], there) + longest(stalls["worker"], there, back),
            MARGIN_S,
        )
    elif "was held up" in verdict or "no sandbox could be reached in time" in verdict:
        threads = itertools.chain.from_iterable(stalls.values())
        counted = [[(start, end) for start, end in it if end - start >= MIN_COUNTED_S] for it in threads]
        stalled, enough = longest(counted, (began, ended)), HOLD_UP_S
    else:
        return None
    return f"stalls of {stalled:.3f} s: {verdict[-200:]}" if stalled >= enough else None


def longest(threads, *spans):
    """The most time that one of the threads has lost within these spans."""

    def lost(stalls):
        return sum(max(0, min(end, to) - max(start, since)) for start, end in stalls for since, to in spans)

    return max(map(lost, threads))


def threads_of(cluster):
    """Those that an invoke passes, by kind. A worker's warden thaws its sandboxes."""

    def loops(role):
        return [f"+/proc/{node['pid']}/task/{node['pid']}" for node in cluster.nodes(role)]

    def named(prefix, nodes):
        threads = (thread for node in nodes for thread in Path(f"/proc/{node['pid']}/task").iterdir())
        return [str(thread) for thread in threads if name_of(thread).startswith(prefix)]

    return {
        "frontend": named("serve-", cluster.nodes("frontend")[:1]),
        "placement": loops("placement"),
        "worker": loops("worker"),
        "warden": named("warden", cluster.nodes("worker")),
    }


def name_of(thread):
    try:
        return (thread / "comm").read_text()
    except OSError:
        return ""
