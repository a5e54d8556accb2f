"""What happened in a run: a file of JSON lines for each kind of fact, timed in Unix seconds."""

import collections
import json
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
    def read(cls, folder):
        kinds = ("calls", "changes", "faults", "samples", "endings")
        journal = Journal(folder)
        return cls(runs=runs_of(journal.read("steps")), **{kind: journal.read(kind) for kind in kinds})

    def runs_by_token(self):
        return grouped(self.runs, lambda run: run.token)


@dataclass
class Journal:
    """Any thread or process may write, since each line is one append."""

    folder: Path

    def write(self, kind, /, **fact):
        with open(self.folder / f"{kind}.jsonl", "ab", buffering=0) as file:
            file.write(json.dumps(fact).encode() + b"\n")

    def read(self, kind):
        path = self.folder / f"{kind}.jsonl"
        whole_lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [Fact(**json.loads(line)) for line in whole_lines]


def runs_of(steps):
    """Each run was certainly under way from `began` to `until`, and perhaps for longer."""
    for_each_run = grouped(steps, lambda step: step.run).values()
    return [
        Fact(**{**vars(said[0]), "step": said[-1].step}, began=said[0].at, until=said[-2:][0].at)
        for said in for_each_run
    ]


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups
