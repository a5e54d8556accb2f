"""For tests that demand a timeout.

If a node stalls, the true answer to a run that overran may be `OutcomeUnknown`. The scene is then set again, but only if a stall that
explains this very answer was seen from outside. So it is if other tests' sandboxes were seen to crowd its worker. Any other answer is the test's to judge.
"""

import json
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from botocore.exceptions import ClientError

WATCH = Path(__file__).with_name("stall_watch.py")
MAX_SCENES = 10
# The platform takes the blame once it has held a run up for 200 ms.
HOLD_UP_S, MIN_COUNTED_S = 0.2, 0.04
# The guard beats every 50 ms, and is late after 150.
MIN_GUARDS_S = 0.09
# The run's way to its worker and the verdict's way back have 45 ms together, of which a slow disk may take 20.
MARGIN_S = 0.02
# Those two trips lie this near to the call's two ends.
MOMENT_S = 0.15
# A wait for a core is the platform's fault while a worker's sandboxes use this part of its cores.
CROWDED_ABOVE, MAX_OWN_CORES = 0.25, 1.5


def scenes(cluster, needs_platform=False):
    """Loop over this, and make one call in each round through `watch`. It ends with the first round that no stall has spoiled.

    A run that `needs_platform` may be held up by a stall at any time, as a stream is.
    """
    spoiled = []
    while len(spoiled) < MAX_SCENES:
        yield (scene := Scene(cluster, len(spoiled), needs_platform))
        if not scene.spoiled_by:
            return
        print("A stall spoiled the scene:", scene.spoiled_by)
        spoiled.append(scene.spoiled_by)
    raise AssertionError(f"the cluster's nodes keep stalling: {spoiled}")


class Scene:
    def __init__(self, cluster, number, needs_platform=False):
        self.cluster, self.number, self.needs_platform = cluster, number, needs_platform
        self.spoiled_by = None

    def watch(self, call, *arguments, **options):
        """Gives the call's result, whose text must have the platform's verdict."""
        command = [sys.executable, "-IS", WATCH, json.dumps(threads_of(self.cluster))]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as watch:
            watch.stdout.readline()
            used_before = {it: cpu_seconds(it) for it in sandboxes_cgroups(self.cluster)}
            began, refusal = time.monotonic(), None
            try:
                result = call(*arguments, **options)
            except ClientError as error:
                result = refusal = error
            ended = time.monotonic()
            stalls = json.loads(watch.communicate()[0])
        self.spoiled_by = explanation(str(result), stalls, began, ended, self.needs_platform)
        if "it had waited for a core" in str(result):
            used = max((cpu_seconds(it) - before for it, before in used_before.items()), default=0)
            cores = len(os.sched_getaffinity(0)) / len(self.cluster.nodes("worker"))
            # The run's own CPU is part of that, and must never be enough.
            if used >= (ended - began) * max(cores * CROWDED_ABOVE, MAX_OWN_CORES):
                self.spoiled_by = f"a worker's sandboxes used {used:.1f} s of CPU"
        if refusal and not self.spoiled_by:
            raise refusal
        if not self.spoiled_by:
            print(f"The stalls in a call from {began:.3f} to {ended:.3f}:", stalls)
        return result


def explanation(verdict, stalls, began, ended, needs_platform=False):
    """`stalls` has a list for each thread, by the thread's kind."""

    def longest(kinds, span, at_least=0, counts_own=True):
        """The most time that one such thread has lost within the span, in stalls of at least that length."""
        since, to = span

        def lost(start, end, own):
            within = min(end, to) - max(start, since) - (0 if counts_own else own)
            return max(0, within) if end - start >= at_least else 0

        return max(sum(lost(*stall) for stall in thread) for kind in kinds.split() for thread in stalls[kind])

    whole = began, ended
    # A wait for the lease puts off the moment at which the run is sent.
    there = began, began + MOMENT_S + longest("placement", (began, began + 1))
    if "had not answered by the deadline" in verdict:
        # At the deadline, a loop that computes or blocks may be dealing with this very run, and that is no excuse.
        back = longest("worker", (ended - MOMENT_S, ended), counts_own=False)
        stalled, enough = longest("frontend", there) + longest("worker", there) + back, MARGIN_S
    elif "while its worker was held up" in verdict:
        # An idle run is excused only by a stall as it was sent or just before its end, or if the whole machine may have stood still.
        may_matter = (
            longest("worker", there, MIN_COUNTED_S)
            or longest("worker", (ended - HOLD_UP_S - MOMENT_S, ended), MIN_COUNTED_S)
            or longest("guard", whole, MIN_GUARDS_S)
        )
        kinds = "warden worker frontend" if needs_platform else "warden worker" if may_matter else "warden"
        stalled, enough = longest(kinds, whole, MIN_COUNTED_S), HOLD_UP_S
    elif "its start was held up" in verdict or "no sandbox could be reached in time" in verdict:
        stalled, enough = longest("frontend placement worker", whole, MIN_COUNTED_S), HOLD_UP_S
    else:
        return None
    return f"stalls of {stalled:.3f} s: {verdict[-200:]}" if stalled >= enough else None


def threads_of(cluster):
    """Those that an invoke passes, by kind. A worker's warden thaws its sandboxes."""

    def loops(role):
        return [f"+/proc/{node['pid']}/task/{node['pid']}" for node in cluster.nodes(role)]

    def named(prefix, nodes):
        threads = (thread for node in nodes for thread in Path(f"/proc/{node['pid']}/task").iterdir())
        return [str(thread) for thread in threads if text_of(thread / "comm").startswith(prefix)]

    def guard(node):
        children = Path(f"/proc/{node['pid']}/task").glob("*/children")
        processes = (Path("/proc", pid) for file in children for pid in text_of(file).split())
        return next(f"+{it}" for it in processes if "helper" in text_of(it / "comm"))

    return {
        "guard": list(map(guard, cluster.nodes("worker"))),
        "frontend": named("serve-", cluster.nodes("frontend")[:1]),
        "placement": loops("placement"),
        "worker": loops("worker"),
        "warden": named("warden", cluster.nodes("worker")),
    }


def sandboxes_cgroups(cluster):
    """One for each worker. Its spares are always in it."""

    def beneath(pid):
        if found := re.search(
            r"^0::(.*/lanternfish-\w{16}-\w{8})/", text_of(Path(f"/proc/{pid}/cgroup")), re.M
        ):
            return found[1]
        children = (
            child for file in Path(f"/proc/{pid}/task").glob("*/children") for child in text_of(file).split()
        )
        return next(filter(None, map(beneath, children)), None)

    mount = "/sys/fs/cgroup/unified" if os.path.exists("/sys/fs/cgroup/unified") else "/sys/fs/cgroup"
    return [Path(mount + path) for node in cluster.nodes("worker") if (path := beneath(node["pid"]))]


def cpu_seconds(cgroup):
    used = re.search(r"usage_usec (\d+)", text_of(cgroup / "cpu.stat"))
    return int(used[1]) / 1e6 if used else 0


def text_of(file):
    try:
        return file.read_text()
    except OSError:
        return ""
