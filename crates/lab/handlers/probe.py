"""The lab's Python handler. crates/model/src/probe.rs describes its request and its answer."""

import os
import time
import zlib

# The code and the environment each carry the stamp, so that a mix of two versions shows as 0.
with open(os.path.join(os.path.dirname(__file__), "stamp")) as file:
    STAMP = int(os.environ["PROBE_STAMP"]) if file.read() == os.environ["PROBE_STAMP"] else 0

sandbox = None
runs = 0
latest = 0


def handler(event, context):
    return run(event, dict)


def run(event, work):
    """Calls `work`, sleeps as asked, and returns the evidence together with the fields that `work` returned."""
    global sandbox, runs, latest
    start_us = time.monotonic_ns() // 1000
    if sandbox is None and "LANTERNFISH_PRIMING" not in os.environ:
        # A name drawn at import or during priming would be the same in all clones of a template.
        sandbox, runs = int.from_bytes(os.urandom(8), "big") >> 11, 0
    number = runs = runs + 1
    previous, latest = latest, event["token"]
    results = work()
    if event["sleep_us"]:
        time.sleep(event["sleep_us"] / 1e6)
    return {
        "token": event["token"],
        "digest": zlib.adler32(event["pad"].encode()),
        "stamp": STAMP,
        "sandbox": sandbox,
        "run": number,
        "previous": previous,
        "start_us": start_us,
        "end_us": time.monotonic_ns() // 1000,
        "pad": event["pad"] if event["echo"] else "",
        **results,
    }
