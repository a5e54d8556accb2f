"""A program that notes when other processes' threads stand still, by what the kernel says of them.

Its argument is a JSON object of lists of threads' folders in /proc. One that begins with `+` has a timer, and wakes even with nothing to do.
It prints an empty line, and watches until its input closes. It then prints that object with each thread's stalls in place of its folder,
each as its beginning and end by the monotonic clock, and how much of it the thread spent computing or blocked outside its event loop.
"""

import contextlib
import json
import os
import select
import sys
import time

SAMPLE_S = 0.002
# A thread that is not found asleep for so long is stopped, waiting for a core or for the kernel, or behind with its work.
MIN_AWAKE_S = 0.008
# A thread whose virtual core is taken from it still seems asleep, but misses its timers. A node's loop has one of 25 ms or less.
MAX_SLEEP_S = 0.035


class Thread:
    def __init__(self, argument):
        folder, self.has_timer = argument.lstrip("+"), argument.startswith("+")
        self.files = [os.open(f"{folder}/{name}", os.O_RDONLY) for name in ("stat", "schedstat", "wchan")]
        self.turns, self.blocked_s, self.stalls = None, 0, []
        self.sampled_at = now = time.monotonic()
        # Moments, each with the thread's own time until then.
        self.asleep = self.woke = now, int(os.pread(self.files[1], 64, 0).split()[0]) / 1e9

    def sample(self, is_last):
        stat, schedstat, wchan = (os.pread(file, 512, 0) for file in self.files)
        state, (cpu_ns, _, turns), now = stat.rpartition(b") ")[2][:1], schedstat.split(), time.monotonic()
        if state == b"D" or (state == b"S" and wchan != b"0" and b"poll" not in wchan):
            self.blocked_s += min(now - self.sampled_at, MIN_AWAKE_S)
        self.sampled_at, moment = now, (now, int(cpu_ns) / 1e9 + self.blocked_s)
        if turns != self.turns or is_last:
            if self.has_timer and now - self.woke[0] > MAX_SLEEP_S:
                self.note(self.woke, moment)
            self.turns, self.woke = turns, moment
        if state == b"S" or is_last:
            if now - self.asleep[0] > MIN_AWAKE_S:
                self.note(self.asleep, moment)
            self.asleep = moment

    def note(self, began, ended):
        while self.stalls and self.stalls[-1][1] > began:
            began = min(began, self.stalls.pop()[0])
        self.stalls.append((began, ended))

    def report(self):
        return [(began, ended, own - own_before) for (began, own_before), (ended, own) in self.stalls]


def main():
    # This program's own stall can't be told from a pause of the whole machine. Only root can rule out its waiting for a core.
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    kinds = {kind: list(map(Thread, folders)) for kind, folders in json.loads(sys.argv[1]).items()}
    threads, is_last = sum(kinds.values(), []), False
    print(flush=True)
    while not is_last:
        is_last = bool(select.select([sys.stdin], [], [], SAMPLE_S)[0])
        for thread in threads:
            thread.sample(is_last)
    print(json.dumps({kind: [thread.report() for thread in some] for kind, some in kinds.items()}))


if __name__ == "__main__":
    main()
