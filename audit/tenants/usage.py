"""What the platform says that tenants used, against what the clients and the witness saw."""

import datetime
import json
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from random import Random
from types import SimpleNamespace as Fact

from .. import node
from ..cluster import LocalCluster
from ..excuses import SLACK_S
from ..promises import LEASE_S, succeeded
from ..record import Record
from ..region.promises import Verdicts
from ..region.workload import arrivals
from . import clones, schedules
from .clients import Stage, Tenants, endings

EARLY = "baker"  # It has finished before any node that counts is lost.
MEMORY_MB = {f"{tenant}/{name}": mb for tenant in (EARLY, "brewer") for name, mb in [("a", 128), ("b", 1536)]}
CAPPED = [f"{EARLY}/b", "brewer/b"]
MAILED = ["postman/early", "postman/late"]
METRICS = ["Invocations", "Errors", "Throttles"]
READABLE_S, LOSS_S = 5, 3  # From docs/history.md.


def set_up(clients: Tenants) -> None:
    clients.add(EARLY, "brewer", "postman")
    done = [clients.create(name, MemorySize=mb) for name, mb in MEMORY_MB.items()]
    assert all(done + [clients.create(it) for it in MAILED] + [clients.reserve(it, 2) for it in CAPPED])


def buy(clients: Tenants, random: Random, stop: Event, tenant: str, mailed: str) -> None:
    for start in arrivals(random, stop, 40):
        name = random.choice([f"{tenant}/a", f"{tenant}/b", f"{tenant}/b", mailed])
        if name == mailed:
            start(clients.invoke, name, 0.05, random.choice(["finish"] * 5 + ["fail once"]), "Event")
        else:
            [act] = random.choices(["finish", "fail", "exit"], [92, 6, 2])
            start(clients.invoke, name, random.choice([0, 0.1, 0.6]), act)


def early_buyers(clients: Tenants, random: Random, stage: Stage) -> None:
    buy(clients, random, stage.losses_are_near, EARLY, MAILED[0])


def late_buyers(clients: Tenants, random: Random, stage: Stage) -> None:
    buy(clients, random, stage.stop, "brewer", MAILED[1])


STREAMS = [early_buyers, late_buyers]


def look_back(clients: Tenants) -> None:
    time.sleep(2 * READABLE_S + 5)
    now = datetime.datetime.now(datetime.UTC)
    hours = dict(StartTime=now - datetime.timedelta(hours=1), EndTime=now + datetime.timedelta(minutes=1))
    for function in [*MEMORY_MB, *MAILED, *clones.BUSY, *clones.IDLE]:
        tenant, name = function.split("/")
        for metric in METRICS if tenant in clients.keys else []:
            asked = dict(Namespace="AWS/Lambda", MetricName=metric, Period=60, Statistics=["Sum"], **hours)
            only = [{"Name": "FunctionName", "Value": name}]
            points = clients.must(tenant, "cloudwatch", "get_metric_statistics", Dimensions=only, **asked)
            total = sum(point["Sum"] for point in points["Datapoints"])
            clients.journal.write("endings", what="metric", function=function, metric=metric, total=total)
    printed = node.run(node.PROGRAM, "usage", "--since", "1h", "--json", "--dir", clients.cluster.folder)
    bills = {bill["tenant"]: bill for bill in map(json.loads, printed.splitlines())}
    for tenant in {it.split("/")[0] for it in [*MEMORY_MB, *MAILED, *schedules.TICKED]} & set(clients.keys):
        bill = bills.get(tenant, dict(tenant=tenant, invokes=0, gb_seconds=0))
        clients.journal.write("endings", what="bill", **bill)


def runs_are_counted_once(record: Record) -> Verdicts:
    """`Invocations` and a bill's invokes are the runs that the witness heard, less a dead worker's last 3 s."""
    totals = [(f"{it.function}/", it.total) for it in metrics(record, "Invocations")]
    for prefix, total in totals + [(f"{it.tenant}/", it.invokes) for it in endings(record, "bill")]:
        runs = runs_of(record, prefix)
        least, most = len(kept(record, runs)), len(runs) + len(unheard(record, prefix))
        yield (prefix, least, total, most), least <= total <= most


def errors_are_counted_once(record: Record) -> Verdicts:
    """`Errors` are the runs that did not end well."""
    calls = {call.token: call for call in record.calls}

    def may_have_failed(run: Fact) -> bool:
        call = calls[run.token]
        is_confirmed = succeeded(call) or (call.status == 202 and record.runs_by_token[run.token][-1] is run)
        return bool(run.step != "finished" or not is_confirmed)

    for metric in metrics(record, "Errors"):
        runs = runs_of(record, prefix := f"{metric.function}/")
        least = sum(run.step != "finished" for run in kept(record, runs))
        most = sum(map(may_have_failed, runs)) + len(unheard(record, prefix))
        yield (prefix, least, metric.total, most), least <= metric.total <= most


def throttles_are_counted_once(record: Record) -> Verdicts:
    """`Throttles` are the 429s that clients got, less a dead front-end's last 3 s."""
    for metric in metrics(record, "Throttles"):
        calls = calls_of(record, f"{metric.function}/")
        refused = [call for call in calls if call.status == 429]
        least = sum(not died(record, call.frontend, call.sent, call.done) for call in refused)
        most = len(refused) + sum(call.status is None for call in calls)
        yield (metric.function, least, metric.total, most), least <= metric.total <= most


def bills_are_true(record: Record) -> Verdicts:
    """GB-seconds are no less than the witness saw, and no more than the callers waited for runs that began.

    A run whose caller never learnt its end may have been stopped by the platform, and is then free.
    """

    def gigabytes(function: str) -> float:
        return MEMORY_MB[function] / 1024

    for bill in (it for it in endings(record, "bill") if f"{it.tenant}/a" in MEMORY_MB):
        runs, calls = runs_of(record, f"{bill.tenant}/"), calls_of(record, f"{bill.tenant}/")
        unknown = {it.token for it in calls if it.status is None or it.error == "Lanternfish.OutcomeUnknown"}
        due = [it for it in kept(record, runs) if it.token not in unknown]
        least = sum((it.until - it.began) * gigabytes(it.code.rsplit("/", 1)[0]) for it in due)
        served = [call for call in calls if call.status in (200, None)]
        most = sum((longest(record, it) + 0.001) * gigabytes(it.function) for it in served)
        yield (bill, least, most), least <= bill.gb_seconds <= most


def some_counts_had_to_be_exact(record: Record) -> Verdicts:
    """One tenant had runs and 429s, and none near a node's death, so that those checks excused it nothing."""
    if endings(record, "bill"):
        runs, calls = runs_of(record, f"{EARLY}/"), calls_of(record, f"{EARLY}/")
        refused = [it for it in calls if it.status == 429]
        is_safe = kept(record, runs) == runs and not any(
            died(record, it.frontend, it.sent, it.done) for it in refused
        )
        yield (len(runs), len(refused)), bool(runs and refused and is_safe)


CHECKS = [
    runs_are_counted_once,
    errors_are_counted_once,
    throttles_are_counted_once,
    bills_are_true,
    some_counts_had_to_be_exact,
]


def metrics(record: Record, name: str) -> Iterator[Fact]:
    return (it for it in endings(record, "metric") if it.metric == name)


def runs_of(record: Record, prefix: str) -> list[Fact]:
    return [run for run in record.runs if run.code.startswith(prefix)]


def calls_of(record: Record, prefix: str) -> list[Fact]:
    return [call for call in record.calls if f"{call.function}/".startswith(prefix)]


def unheard(record: Record, prefix: str) -> list[Fact]:
    """Invokes that may have reached their handler, and ended before it spoke."""
    unsure = [it for it in calls_of(record, prefix) if it.status in (200, None) and it.error]
    return [
        it for it in unsure if it.error != "EndpointConnectionError" and not record.runs_by_token[it.token]
    ]


def longest(record: Record, call: Fact) -> float:
    """A run can outlast its caller's wait only if the caller did not learn its end."""
    is_unknown = call.status is None or call.error == "Lanternfish.OutcomeUnknown"
    has_run = record.runs_by_token[call.token]
    return float(max(call.done - call.sent, LEASE_S if is_unknown and has_run else 0))


def kept(record: Record, runs: list[Fact]) -> list[Fact]:
    nodes = {address: name for name, address in LocalCluster.ADDRESSES.items()}
    return [run for run in runs if not died(record, nodes[run.machine], run.began, run.at)]


def died(record: Record, name: str, began: float, ended: float) -> bool:
    """Whether it was killed during something that it was to count, or too soon after to have reported it."""
    return any(
        fault.kind == "kill" and name in fault.nodes and began - SLACK_S <= fault.began
        for fault in record.faults_during(began, ended + LOSS_S + SLACK_S)
    )
