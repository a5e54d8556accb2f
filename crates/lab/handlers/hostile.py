"""A tenant that takes all it can. Each invoke abuses one resource for two seconds, unless its event names an abuse.

The function declares 10 GB, so no limit stops it before the machine is in danger. It bounds its own memory instead.
"""

import os
import signal
import time

import probe

SECONDS = 2
CHILDREN_THAT_SPIN = 3
MAX_HOARD_MB = 256
GROWTH_MB = 32
MAX_GROWN_MB = 128

grown = []
# The import reads the clock, which would otherwise prevent cloning.
os.environ["LANTERNFISH_ACCEPTED_DRAWS"] = "clock:*"


def spin(until):
    while time.monotonic() < until:
        pass


def burn_cpu(until):
    for _ in range(CHILDREN_THAT_SPIN):
        fork(lambda: spin(until))
    spin(until)


def burn_memory(until):
    """Ends as if it had run out of memory, so that its next invoke needs a new sandbox."""
    hoard = []
    while time.monotonic() < until:
        hoard.append(b"x" * 1_000_000)
        if len(hoard) == MAX_HOARD_MB:
            os.kill(os.getpid(), signal.SIGKILL)


def grow(_until):
    """Keeps the memory after the invoke."""
    if len(grown) * GROWTH_MB < MAX_GROWN_MB:
        grown.append(b"x" * (GROWTH_MB << 20))


def trickle(until):
    """Uses just enough CPU not to look blocked."""
    while time.monotonic() < until:
        spin(time.monotonic() + 0.002)
        time.sleep(0.02)


def burn_logs(until):
    while time.monotonic() < until:
        print("x" * 1000)


def burn_forks(until):
    while time.monotonic() < until:
        if not fork(lambda: time.sleep(0.2)):
            reap()


def fork(work):
    """Runs `work` in a child, and returns false if there may be no more children."""
    try:
        if os.fork() == 0:
            work()
            os._exit(0)
    except OSError:
        return False
    return True


def reap():
    try:
        while os.wait():
            pass
    except ChildProcessError:
        pass


BURNS = [burn_cpu, burn_memory, burn_logs, burn_forks]
ABUSES = {
    "burn": burn_cpu,
    "grow": grow,
    "trickle": trickle,
    "hang": lambda until: time.sleep(until - time.monotonic()),
    "none": lambda _until: None,
}

ABUSES[os.environ.get("INIT_ABUSE", "none")](time.monotonic() + 3600)


def handler(event, context):
    def abuse():
        burn = ABUSES[event["abuse"]] if "abuse" in event else BURNS[event["token"] % len(BURNS)]
        burn(time.monotonic() + SECONDS)
        reap()
        return {}

    return probe.run(event, abuse)
