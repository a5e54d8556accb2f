"""Prints where a sale's time went in its ramp, as Markdown tables.

It reads the lab's `--timings` file, and a folder with sample_machine.py's output from each machine, as ROLE-NUMBER.jsonl.
"""

import argparse
import csv
import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import correlation, fmean

RAMP_S = 10
STAGES = [
    "generator",
    "client",
    "frontend",
    "lease",
    "network",
    "queue",
    "code",
    "start",
    "runtime",
    "handler",
]
CPU_STATES = ["user", "nice", "system", "irq", "softirq", "steal", "iowait", "idle"]
STARTS = "sandbox_start_seconds_count"

Row = dict[str, float]


@dataclass
class Machine:
    name: str
    samples: list[Row]
    """Those of the ramp, and the last one before it."""

    def growth(self, counter: str) -> float:
        values = [sample[counter] for sample in self.samples if counter in sample]
        return values[-1] - values[0] if values else 0

    def cpu_percent(self, *counters: str) -> float:
        """Of all the machine's cores."""
        return 100 * sum(map(self.growth, counters)) / sum(map(self.growth, CPU_STATES))

    def time_percent(self, counter: str) -> float:
        return 100 * self.growth(counter) / self.growth("unix_s")

    def mean_ms(self, histogram: str) -> float:
        return 1e3 * self.growth(f"{histogram}_sum") / max(self.growth(f"{histogram}_count"), 1)

    def time_of_start(self, number: float) -> float:
        """When it had started so many sandboxes in the ramp."""
        samples = [sample for sample in self.samples if STARTS in sample]
        return next(
            (it["unix_s"] for it in samples if it[STARTS] - samples[0][STARTS] >= number), float("inf")
        )


def percentile(values: Iterable[float], percent: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * percent / 100), len(ordered) - 1)]


def print_table(head: Sequence[str], rows: Iterable[tuple[str, Iterable[float]]]) -> None:
    print("|", " | ".join(head), "|\n" + "|---" * len(head) + "|")
    for name, figures in rows:
        print("|", " | ".join([name, *(f"{it:.1f}" for it in figures)]), "|")
    print()


def print_buyers(buyers: list[Row]) -> None:
    served = sorted((buyer for buyer in buyers if "handler" in buyer), key=lambda buyer: buyer["wait_ms"])
    cold, warm = ([buyer for buyer in served if buyer["is_cold"] == is_cold] for is_cold in (1, 0))
    waits = [percentile((buyer["wait_ms"] for buyer in buyers), percent) for percent in (50, 90, 99)]
    print(
        f"{len(buyers)} buyers, {len(cold)} cold, {len(buyers) - len(served)} failed. p50, p90, p99: {waits}"
    )
    for name, group, column in (
        ("start", cold, "start"),
        ("first run", cold, "run"),
        ("later run", warm, "run"),
    ):
        print(f"A {name}'s CPU, p50: {percentile((buyer[f'{column}_cpu_ms'] for buyer in group), 50)} ms")
    groups = [served[len(served) * 45 // 100 : len(served) * 55 // 100], served[len(served) * 99 // 100 :]]
    print_table(
        ["Mean, ms", "The middle tenth", "The slowest 1%"],
        (
            (stage, [fmean(buyer[stage] for buyer in group) for group in groups])
            for stage in [*STAGES, "wait_ms"]
        ),
    )
    endpoints = sorted({buyer["endpoint"] for buyer in served})
    print(
        "The slowest 1%, by front-end:",
        [sum(it["endpoint"] == each for it in groups[1]) for each in endpoints],
    )


def print_machines(machines: list[Machine]) -> None:
    def figures(it: Machine) -> list[float]:
        tunnel = it.cpu_percent("tunnel_cpu")
        return [
            it.cpu_percent("user", "nice", "system", "irq", "softirq") - tunnel,
            it.cpu_percent("node_cpu"),
            tunnel,
            it.cpu_percent("steal"),
            it.cpu_percent("iowait"),
            it.cpu_percent("idle"),
            it.time_percent("cpu_pressure"),
            it.time_percent("memory_pressure"),
            it.mean_ms("link_round_trip_seconds"),
        ]

    workers = [it for it in machines if it.name.startswith("worker")]
    rows = [(it.name, figures(it)) for it in machines if it not in workers]
    for percent in 50, 90, 100:
        rows.append(
            (
                f"workers, p{percent}",
                [percentile(it, percent) for it in zip(*map(figures, workers), strict=True)],
            )
        )
    shares = ["Computing", "The node's part", "Tunnel", "Stolen", "Disk", "Idle"]
    print_table(["%", *shares, "Some wait for a core", "For memory", "Round trip, ms"], rows)


def print_workers(workers: list[Machine], opened_s: float) -> None:
    phases = {
        "The first start, s": [it.time_of_start(1) - opened_s for it in workers],
        "The tenth, s": [it.time_of_start(10) - opened_s for it in workers],
        "The hundredth, s": [it.time_of_start(100) - opened_s for it in workers],
        "Starts in the ramp": [it.growth(STARTS) for it in workers],
        "A start's mean, ms": [it.mean_ms("sandbox_start_seconds") for it in workers],
    }
    rows = ((name, [percentile(values, it) for it in (0, 50, 90, 100)]) for name, values in phases.items())
    print_table(["Workers", "The first", "Half", "90%", "The last"], rows)
    stolen = [it.cpu_percent("steal") for it in workers]
    for name in "A start's mean, ms", "Starts in the ramp":
        print(f"{name}: its correlation with stolen CPU is {correlation(stolen, phases[name]):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timings", type=Path)
    parser.add_argument("samples", type=Path)
    options = parser.parse_args()
    with options.timings.open() as file:
        buyers = [
            {name: float(value) for name, value in row.items() if value} for row in csv.DictReader(file)
        ]
    opened_s, machines = buyers[0]["opened_unix_s"], []
    for path in sorted(options.samples.glob("*.jsonl")):
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        before = [sample for sample in samples if sample["unix_s"] < opened_s][-1:]
        machines.append(
            Machine(path.stem, before + [it for it in samples if 0 <= it["unix_s"] - opened_s <= RAMP_S])
        )
    print_buyers([buyer for buyer in buyers if buyer["due_s"] < RAMP_S])
    print_machines(machines)
    print_workers([it for it in machines if it.name.startswith("worker")], opened_s)


main()
