"""What happened in a run: a file of JSON lines for each kind of fact, timed in Unix seconds."""

import collections
import functools
import json
import os
import sys
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace as Fact


@dataclass
class Record:
    calls: list = field(default_factory=list)  # Invokes and events, with their answers.
    runs: list = field(default_factory=list)  # What handlers told the witness.
    changes: list = field(default_factory=list)  # Writes of aliases, limits and code.
    faults: list = field(default_factory=list)
    samples: list = field(default_factory=list)  # What each node held.
    endings: list = field(default_factory=list)  # What was found once the faults were over.

    @classmethod
    def read(cls, *folders):
        def facts(kind):
            return (fact for folder in folders for fact in Journal(folder).read(kind))

        kinds = ("calls", "changes", "faults", "samples", "endings")
        return cls(runs=runs_of(facts("steps")), **{kind: list(facts(kind)) for kind in kinds})

    @functools.cached_property
    def runs_by_token(self):
        return grouped(self.runs, lambda run: run.token)

    @functools.cached_property
    def runs_by_sandbox(self):
        return grouped(sorted(self.runs, key=lambda run: run.began), lambda run: run.sandbox)

    @functools.cached_property
    def faults_by_minute(self):
        """Each fault under every minute that it touches, since an hour has thousands."""
        minutes = collections.defaultdict(list)
        for fault in self.faults:
            for minute in range(int(fault.began // 60), int(fault.ended // 60) + 1):
                minutes[minute].append(fault)
        return minutes

    def faults_during(self, since, until):
        """One that spans two minutes may come twice."""
        return [
            fault
            for minute in range(int(since // 60), int(until // 60) + 1)
            for fault in self.faults_by_minute[minute]
            if fault.began <= until and since <= fault.ended
        ]


@dataclass
class Journal:
    """Any thread or process may write, since each line is one append."""

    folder: Path

    def write(self, kind, /, **fact):
        self.append(kind, [fact])

    def append(self, kind, facts):
        with open(self.folder / f"{kind}.jsonl", "ab", buffering=0) as file:
            file.write("".join(f"{json.dumps(fact)}\n" for fact in facts).encode())
            # The rest may come from a machine that loses power.
            if kind not in ("calls", "steps", "changes"):
                os.fsync(file.fileno())

    def read(self, kind, containing=""):
        path = self.folder / f"{kind}.jsonl"
        if path.exists():
            with path.open() as lines:
                for line in lines:
                    if line.endswith("\n") and containing in line:
                        yield Fact(**{sys.intern(name): value for name, value in json.loads(line).items()})


def runs_of(steps):
    """Each run was certainly under way from `began` to `until`, and perhaps for longer.

    It `waited` so long for the witness.
    """
    runs = {}
    for step in steps:
        if run := runs.get(step.run):
            run.until, run.at, run.step = run.at, step.at, step.step
            run.waited += step.waited
        else:
            step.began = step.until = step.at
            runs[step.run] = step
    return list(runs.values())


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups
