"""A tenant that takes all it can. Each invoke abuses one resource for two seconds, or until it is killed."""

import os
import time

import probe

SECONDS = 2
CHILDREN_THAT_SPIN = 3


def spin(until):
    while time.monotonic() < until:
        pass


def burn_cpu(until):
    for _ in range(CHILDREN_THAT_SPIN):
        fork(lambda: spin(until))
    spin(until)


def burn_memory(until):
    hoard = []
    while time.monotonic() < until:
        hoard.append(b"x" * 1_000_000)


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


def handler(event, context):
    def abuse():
        burn = [burn_cpu, burn_memory, burn_logs, burn_forks][event["token"] % 4]
        burn(time.monotonic() + SECONDS)
        reap()
        return {}

    return probe.run(event, abuse)
