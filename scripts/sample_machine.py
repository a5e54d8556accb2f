"""Prints this machine's counters four times a second, as lines of JSON, for time_split.py."""

import argparse
import json
import time
import urllib.request
from pathlib import Path

INTERVAL_S = 0.25
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_PER_S = 100


def rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def kernel_counters() -> dict[str, float]:
    """All times are in seconds."""
    counters = {
        state: int(ticks) / TICKS_PER_S
        for state, ticks in zip(CPU_STATES, rows("/proc/stat")[0][1:], strict=False)
    }
    for resource in "cpu", "io", "memory":
        counters[f"{resource}_pressure"] = int(rows(f"/proc/pressure/{resource}")[0][-1].split("=")[1]) / 1e6
    counters["disk_busy"] = max(int(disk[12]) for disk in rows("/proc/diskstats")) / 1e3
    counters["sent_bytes"] = max(int(link[9]) for link in rows("/proc/net/dev")[2:] if link[0] != "lo:")
    return counters


def process_cpu_s(pid: str) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S


def node_metrics(url: str) -> dict[str, float]:
    """Each metric, summed over its labels."""
    sums: dict[str, float] = {}
    with urllib.request.urlopen(url, timeout=2) as page:
        for line in page.read().decode().splitlines():
            if line.startswith("lanternfish_") and "_bucket{" not in line:
                series, _, value = line.rpartition(" ")
                name = series.partition("{")[0].removeprefix("lanternfish_")
                sums[name] = sums.get(name, 0) + float(value)
    return sums


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--metrics", metavar="URL", help="a node's page of metrics")
    parser.add_argument(
        "--process", metavar="NAME=PID", action="append", default=[], help="count its CPU apart"
    )
    options = parser.parse_args()
    pids = dict(process.split("=") for process in options.process)
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        sample = {"unix_s": time.time()} | kernel_counters()
        sample |= {f"{name}_cpu": process_cpu_s(pid) for name, pid in pids.items()}
        try:
            sample |= node_metrics(options.metrics) if options.metrics else {}
        except OSError:
            sample["metrics_failed"] = 1
        print(json.dumps(sample), flush=True)
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)


main()
