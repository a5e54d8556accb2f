"""A program that notes when other processes' threads stand still, by what the kernel says of them.

Its argument is a JSON object of lists of threads' folders in /proc. One that begins with `+` wakes every 25 ms even with nothing to do.
It prints an empty line, and watches until its input closes. It then prints that object with each thread's stalls in place of its folder,
as pairs of readings of the monotonic clock.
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
# A thread whose virtual core is taken from it still seems asleep, but misses its timers.
MAX_SLEEP_S = 0.035


class Thread:
    def __init__(self, argument):
        folder, self.has_timer = argument.lstrip("+"), argument.startswith("+")
        self.stat, self.schedstat = (os.open(f"{folder}/{it}", os.O_RDONLY) for it in ("stat", "schedstat"))
        self.asleep_at = self.woke_at = time.monotonic()
        self.turns, self.stalls = None, []

    def sample(self, is_last):
        is_asleep = os.pread(self.stat, 512, 0).rpartition(b") ")[2].startswith(b"S")
        turns, now = os.pread(self.schedstat, 64, 0).split()[2], time.monotonic()
        if turns != self.turns or is_last:
            if self.has_timer and now - self.woke_at > MAX_SLEEP_S:
                self.note(self.woke_at, now)
            self.turns, self.woke_at = turns, now
        if is_asleep or is_last:
            if now - self.asleep_at > MIN_AWAKE_S:
                self.note(self.asleep_at, now)
            self.asleep_at = now

    def note(self, began, ended):
        while self.stalls and self.stalls[-1][1] > began:
            began = min(began, self.stalls.pop()[0])
        self.stalls.append((began, ended))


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
    print(json.dumps({kind: [thread.stalls for thread in some] for kind, some in kinds.items()}))


if __name__ == "__main__":
    main()
