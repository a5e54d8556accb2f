"""Prints what a record holds, and the verdict on each promise."""

import json

from ..report import tally
from .plants import is_noticed
from .promises import PROMISES, violations


def report(record):
    """Returns the exit code: 1 if a promise was broken, or else 2 if the run proves too little."""
    print(
        f"{len(record.calls)} calls:", tally(f"{call.status} {call.error or 'ok'}" for call in record.calls)
    )
    print(
        f"{len(record.changes)} changes:", tally(str(change.status or change.ok) for change in record.changes)
    )
    print(f"{len(record.faults)} faults:", tally(fault.kind for fault in record.faults))
    print(f"{len(record.runs)} runs. The recorder itself stalled {len(record.stalls)} times")
    broken, blind = [], []
    for check in PROMISES:
        judged = list(check(record))
        found = violations(judged)
        result = f"{len(found)} BROKEN" if found else "held" if judged else "not tried"
        print(f"{result:>12} of {len(judged):>6}  {check.__name__} ({check.promises})", flush=True)
        for evidence in found[:3]:
            print(f"{'':>14}{json.dumps(evidence, default=list)[:1500]}")
        if found:
            broken.append(check.__name__)
        if not is_noticed(check, record, len(found)):
            blind.append(check.__name__)

    print(f"{len(broken)} of {len(PROMISES)} checks were broken", *broken)
    print(
        f"{len(PROMISES) - len(blind)} noticed a planted violation.",
        *(["These did not:", *blind] if blind else []),
    )
    if too_little := len(record.runs) <= 5000 or len(record.faults) <= 30:
        print("Too little happened")
    return 1 if broken else 2 if blind or too_little else 0
