"""The promises. Each check yields every thing that it judged, and whether the promise held for it."""

import itertools
import math

from .clients import TIMEOUT_S
from .cluster import KEEP_ALIVE_S, RETRY_S, named
from .excuses import SLACK_S, blackout, disturbed, stale, two_stores_down
from .features import CLONED, LIMITED, MOVING, RETRIED, RETRYING, STREAMED
from .history import History
from .hostile import ACTS
from .leaks import GROWTH, long_lives
from .record import Fact, grouped
from .workload import ALIASED, BYSTANDERS, DIARY, EVENTS, PARCELS, POLITE, REBORN, RESERVED, TENANTS

LEASE_S = TIMEOUT_S + 0.5 + 1.5  # The longest that a run can hold a slot (docs/protocol.md, rule 6).
OUTAGE_S = 10
RETURN_S = 0.1  # A run may be stopped this early, for its answer to be back in time.
LATE_S = 0.05  # The kernel's ticks, and the way to the front-end and back.
PREWARM_S = 3
ROUTINE = {"restart", "hand-over", "move tenant", "drain"}

PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


@promise
def events_run(record):
    """An event that got 202 runs to its end, or fails three times and is kept as a dead letter."""
    runs, dead = record.runs_by_token, set(found(record, "dead letters"))
    for call in (call for call in record.calls if call.status == 202):
        steps = [run.step for run in runs[call.token]]
        given_up = call.act == "fail" and len(steps) >= 3 and call.request_id in dead
        yield (call, steps), "finished" in steps or given_up


@promise
def attempts_are_not_wasted(record):
    """An event is given up only when its handler has failed three times: our failures use up no attempt."""
    dead = set(found(record, "dead letters"))
    for call in (call for call in record.calls if call.status == 202 and call.request_id in dead):
        steps = [run.step for run in record.runs_by_token[call.token]]
        yield (call, steps), steps.count("failed") >= 3


@promise
def retries_wait(record):
    """An event whose handler failed waits for its next attempt, unless the platform may have lost track."""
    for call in (call for call in record.calls if call.status == 202):
        for run, retry in itertools.pairwise(record.runs_by_token[call.token]):
            both, carriers = Fact(sent=run.began, done=retry.began), ("dispatcher", "placement", "worker")
            if run.step == "failed" and not disturbed(record, both, carriers, OUTAGE_S):
                yield (run, retry), retry.began - run.at >= RETRY_S * 0.99  # Clocks drift.


@promise
def events_keep_their_id(record):
    """Every attempt at an event carries the ID of its 202."""
    runs = record.runs_by_token
    for call in (call for call in record.calls if call.mode == "Event"):
        for run in runs[call.token]:
            expected = call.request_id if call.status == 202 else runs[call.token][0].request_id
            yield (call, run), run.request_id == expected


@promise
def one_run_at_a_time(record):
    """A sandbox never runs two invokes at once."""
    for runs in record.runs_by_sandbox.values():
        for earlier, later in itertools.pairwise(runs):
            yield (earlier, later), earlier.until <= later.began


@promise
def only_its_own_code(record):
    """A sandbox runs one version's code, and an invoke runs the tenant's function and version that it names."""
    calls, first = {call.token: call for call in record.calls}, {}
    for run in record.runs:
        call, (function, version) = calls.get(run.token), run.code.rsplit("/", 1)
        asked = (
            call and call.function.split(":")[0] == function and call.version in (None, "$LATEST", version)
        )
        yield (run, call), asked and first.setdefault(run.sandbox, run.code) == run.code


@promise
def limits_hold(record):
    """Neither a function nor a tenant exceeds its concurrency limit, even while it changes."""
    sent = {call.token: call.sent for call in record.calls}

    def pool_of(run):
        tenant, name, _ = run.code.split("/")
        return f"{tenant}/{name}" if f"{tenant}/{name}" in RESERVED | LIMITED else tenant

    for pool, runs in grouped(record.runs, pool_of).items():
        limits, running = History(record, "limit", pool), []
        for run in sorted(runs, key=lambda run: run.began):
            if run.until == run.began:
                continue  # It may have been dead by the time that the witness heard it.
            running = [other for other in running if other.until > run.began] + [run]
            # The last of these to be admitted was admitted after all had been sent.
            since = max(sent.get(other.token, 0) for other in running)
            limit = max(limits.possible(since, run.began), default=TENANTS.get(pool))
            yield (pool, len(running), limit, run), len(running) <= limit


@promise
def excess_gets_429(record):
    """After the faults, a rush of twice a limit fills it exactly. The rest get 429, and don't wait."""
    rushes = grouped((call for call in record.calls if call.phase == "rush"), lambda call: call.function)
    for calls in rushes.values():
        served = [call.done for call in calls if succeeded(call)]
        refused = [call.done for call in calls if call.status == 429]
        yield calls, len(served) == len(refused) == len(calls) / 2 and max(refused) < min(served)


@promise
def no_false_429(record):
    """A client within its limit gets no 429, unless a link between its front-end and an owner just failed."""
    calls = [
        call for call in record.calls if call.function == POLITE and call.phase == "load" and not call.key
    ]
    perhaps_running = [call for call in calls if call.error and call.status in (None, 200)]
    for call in calls:
        held = call.status != 429 or disturbed(record, call, (call.frontend, "placement"), SLACK_S)
        yield call, held or any(other.sent < call.done < other.done + LEASE_S for other in perhaps_running)


def alias_is_followed(record, grace):
    aliases = {f"{function}:live": History(record, "alias", function) for function in [ALIASED, *MOVING]}
    for call in (call for call in record.calls if call.function in aliases):
        versions = aliases[call.function]
        for run in record.runs_by_token[call.token]:
            yield (call, run), int(run.code.split("/")[2]) in versions.possible(call.sent - grace, run.began)


@promise
def alias_in_five_seconds(record):
    """Within 5 seconds of an acknowledged alias change, new invokes run only the new version."""
    return alias_is_followed(record, grace=5)


@promise
def alias_at_once(record):
    """An invoke that is sent after a change was acknowledged sees that change."""
    return alias_is_followed(record, grace=0)


@promise
def code_changes_at_once(record):
    """So does one sent after a function was created, given new code or deleted, though its name is reused."""
    builds = History(record, "life", REBORN)
    for call in (call for call in record.calls if call.function == REBORN):
        for run in record.runs_by_token[call.token]:
            yield (call, run), int(run.code.split("/")[2]) in builds.possible(call.sent, run.began)
        if call.status == 404:
            yield call, None in builds.possible(call.sent, call.done)


@promise
def answered_in_time(record):
    """A synchronous invoke is answered within its timeout, unless its own front-end is dead or paused."""
    for call in synchronous(record):
        answered = call.status is not None and call.arrived - call.departed <= TIMEOUT_S + SLACK_S
        # A connection with no good signature is closed after 20 s, perhaps just as it is used again.
        if call.key in ("forged", "revoked") and call.error == "ConnectionClosedError":
            continue
        yield call, answered or met_stopped_frontend(record, call) or stale(record, call)


@promise
def deadlines_are_not_stretched(record):
    """By the kernel's clock, answers at the deadline are late by over 50 ms only at a few moments, as when a core is taken away."""
    # Calls to URLs and older records have no such measure.
    at_deadline = [
        call
        for call in synchronous(record)
        if (getattr(call, "took", None) or 0) >= TIMEOUT_S - RETURN_S
        and not met_stopped_frontend(record, call)
    ]
    seconds = {int(call.arrived) for call in at_deadline}
    late = {int(call.arrived): call.took for call in at_deadline if call.took > TIMEOUT_S + LATE_S}
    for second in seconds:
        yield (second, late.get(second)), second not in late or len(late) <= max(3, len(seconds) / 4)


def met_stopped_frontend(record, call):
    return disturbed(record, call, call.frontend, SLACK_S, {"kill", "pause", "restart", "power loss"})


@promise
def success_is_true(record):
    """Success is reported only for a run that finished, and with that run's own result."""
    runs = record.runs_by_token
    for call in filter(succeeded, synchronous(record)):
        finished = [run for run in runs[call.token] if run.step == "finished"]
        yield call, call.result in [{"run": run.run, "token": run.token} for run in finished]


@promise
def errors_are_true(record):
    """A handler is said to have thrown or exited only if it did, and to have timed out only if it had not finished."""
    for call in (call for call in synchronous(record) if call.status == 200 and call.error):
        runs = record.runs_by_token[call.token]
        was_early = any(run.step == "finished" and run.at < call.sent + TIMEOUT_S - 1 for run in runs)
        truths = {
            "RuntimeError": any(run.step == "failed" for run in runs),
            "Runtime.ExitError": call.act == "exit" and bool(runs),
            "Sandbox.Timedout": call.done - call.sent >= TIMEOUT_S - RETURN_S and not was_early,
            "Lanternfish.OutcomeUnknown": True,
        }
        yield (call, runs), truths.get(call.error, False)


@promise
def requests_can_be_traced(record):
    """No two invokes are given the same request ID, and a handler sees the one that its caller is given."""
    given = set()
    for call in (call for call in record.calls if call.status in (200, 202)):
        seen = {run.request_id for run in record.runs_by_token[call.token]}
        yield (call, seen), call.request_id not in given and seen <= {call.request_id}
        given.add(call.request_id)


@promise
def payloads_arrive_whole(record):
    """Payloads and results of up to 5 MB, and events of up to 1 MB, arrive as they were sent."""
    for call in (call for call in record.calls if call.function == PARCELS and call.phase == "load"):
        for run in record.runs_by_token[call.token]:
            yield (call, run), run.parcel == call.parcel
        if succeeded(call):
            yield call, call.echo == call.parcel


@promise
def refusal_is_true(record):
    """A synchronous invoke that got 429 or 5xx never began."""
    runs = record.runs_by_token
    for call in (call for call in synchronous(record) if (call.status or 0) >= 400):
        yield call, not runs[call.token]


@promise
def never_twice(record):
    """No synchronous invoke runs twice, unless its function has asked for that. None runs three times."""
    runs = record.runs_by_token
    for call in (call for call in record.calls if call.mode != "Event"):
        allowed = 2 if name_of(call) in RETRYING else 1
        yield (call, runs[call.token]), len(runs[call.token]) <= allowed


@promise
def second_runs_match(record):
    """A second run has the first one's version and request ID, and another sandbox."""
    for call in (call for call in record.calls if name_of(call) in RETRYING):
        for first, second in itertools.pairwise(record.runs_by_token[call.token]):
            same = (first.code, first.request_id) == (second.code, second.request_id)
            yield (first, second), same and first.sandbox != second.sandbox


@promise
def lost_hosts_are_retried(record):
    """With room for a second run, an invoke that asked for one succeeds though one worker fails under it."""
    for call in synchronous(record):
        if name_of(call) == RETRIED and call.act == "finish" and call.status == 200:
            struck = {node for fault in record.faults_during(call.sent, call.done) for node in fault.nodes}
            one_worker = len(struck & set(named("worker"))) == 1
            if one_worker and not disturbed(record, call, (call.frontend, "placement"), LEASE_S):
                yield (call, record.runs_by_token[call.token]), succeeded(call)


@promise
def clones_draw_their_own_numbers(record):
    """No random value is drawn twice, by clones of one template or by any other sandboxes."""
    drawn = set()
    for run in reporting_memory(record):
        yield run, drawn.isdisjoint(run.draws)
        drawn.update(run.draws)


@promise
def clones_inherit_only_an_import(record):
    """A process remembers only its own sandbox's runs, and what its own version made at import."""
    runs, importers = {run.run: run for run in reporting_memory(record)}, {}
    for run in runs.values():
        own_past = run.previous is None or (
            run.previous in runs and runs[run.previous].sandbox == run.sandbox
        )
        yield run, own_past and importers.setdefault(run.imported, run.code) == run.code


@promise
def only_snap_start_shares_an_import(record):
    """Sandboxes share an import if their function has SnapStart on, and only then."""
    for function, runs in grouped(reporting_memory(record), lambda run: run.code.rsplit("/", 1)[0]).items():
        imports, sandboxes = len({run.imported for run in runs}), len({run.sandbox for run in runs})
        yield (function, imports, sandboxes), (imports < sandboxes) == (function in CLONED)


@promise
def streams_end_truthfully(record):
    """A stream that looks complete has every piece, in order, of one run that finished."""
    for call in (call for call in record.calls if call.phase == "stream"):
        finished = [run for run in record.runs_by_token[call.token] if run.step == "finished"]
        whole = call.result in [{"run": run.run, "token": run.token} for run in finished]
        yield call, whole or not succeeded(call)


@promise
def provisioned_sandboxes_wait(record):
    """After the faults, provisioned sandboxes are ready again, and outlast the keep-alive with no invoke."""
    for ending in (ending for ending in record.endings if ending.what == "provisioned"):
        yield ending, ending.found == ["READY"]
    for call in (call for call in record.calls if call.phase == "provisioned"):
        runs = record.runs_by_token[call.token]
        yield (call, runs), succeeded(call) and all(run.age > KEEP_ALIVE_S for run in runs)


@promise
def aliases_move_in_time(record):
    """An alias waits at most three seconds for its new sandboxes, if nothing that a change needs is failing."""
    for change in (change for change in record.changes if change.what == "alias" and change.acknowledged):
        if not disturbed(record, change, (change.frontend, "control", "placement", "etcd"), OUTAGE_S):
            yield change, change.done - change.sent <= PREWARM_S + SLACK_S


@promise
def neighbours_are_not_throttled(record):
    """Whatever the hostile tenants do, and in any fault, no call within its own tenant's limits gets 429."""
    roomy = {*BYSTANDERS, *EVENTS, *CLONED, *STREAMED, RETRIED, ALIASED, PARCELS, DIARY}
    for call in [*(call for call in record.calls if name_of(call) in roomy), *record.changes]:
        yield call, call.status != 429


@promise
def hostile_tenants_did_their_worst(record):
    """Each hostile act was carried out, so that every other check was made beside them."""
    done = set(found(record, "hostile acts"))
    for act in ACTS:
        yield act, act in done


@promise
def snoopers_find_only_themselves(record):
    """A search of every process and file that a sandbox can read finds its own tenant's marks and no other's."""
    for ending in (ending for ending in record.endings if ending.what == "snooping"):
        yield ending, ending.found == [ending.tenant]


@promise
def runs_end(record):
    """A run is killed when its lease ends, even if its worker is paused or dead."""
    for run in record.runs:
        yield run, run.until - run.began <= LEASE_S


@promise
def strangers_stay_out(record):
    """A forged, revoked or other tenant's key runs nothing."""
    runs = record.runs_by_token
    for call in (call for call in record.calls if call.key and call.phase == "load"):
        yield call, call.status != 200 and not runs[call.token]


@promise
def revoked_at_once(record):
    """Once a revocation is acknowledged, the key runs nothing on any front-end, even one that is cut off."""
    for call in (call for call in record.calls if call.phase == "just revoked"):
        yield call, call.status not in (200, 202) and not record.runs_by_token[call.token]


@promise
def new_keys_work(record):
    """A new key works at once on every healthy front-end."""
    for call in (call for call in record.calls if call.phase == "new key"):
        if not disturbed(record, call, call.frontend, OUTAGE_S):
            yield call, call.status != 403


@promise
def nothing_saved_is_lost(record):
    """Every function whose creation was acknowledged is never said to be missing, and runs in the end."""
    for call in (call for call in record.calls if not call.key and call.function != REBORN):
        yield call, succeeded(call) if call.phase == "roll call" else call.status not in (403, 404)


@promise
def logs_are_kept(record):
    """What a handler prints can be read back."""
    printed = found(record, "logs")
    for call in record.calls:
        if call.phase == "roll call" and call.function.startswith("shop/page") and succeeded(call):
            yield call, call.token in printed


@promise
def logs_outlast_a_store(record):
    """A line can be read two seconds after it was printed, whichever one store is failing."""
    calls = {call.token: call for call in record.calls if call.function == DIARY and succeeded(call)}
    for read in (read for read in record.endings if read.what == "diary" and read.token in calls):
        call = calls[read.token]
        struck = {node for fault in record.faults_during(call.sent, read.at) for node in fault.nodes}
        if len(struck & set(named("nats"))) < 2 and not disturbed(
            record, call, "worker", OUTAGE_S, before_s=1
        ):
            yield (call, read), read.token in read.found


@promise
def stores_and_routine_fail_nothing(record):
    """No invoke fails for a store's failure, an outage of etcd, a restart, a hand-over or a move."""
    failures = {fault.kind for fault in record.faults} - ROUTINE - {"cut from etcd"}
    judged = {*BYSTANDERS, *CLONED, *STREAMED, RETRIED, ALIASED}
    for call in synchronous(record):
        if name_of(call) in judged and call.act == "finish" and call.status is not None:
            if not disturbed(record, call, ("frontend", "placement", "worker"), LEASE_S, failures):
                runs = record.runs_by_token[call.token]
                yield (call, runs), succeeded(call) or two_stores_down(record, call)


@promise
def events_are_accepted(record):
    """A healthy front-end accepts events while one store, a dispatcher or all of etcd is down."""
    for call in (call for call in record.calls if call.mode == "Event" and not call.key):
        # After a cut, TCP takes up to as long again to notice that it is over.
        if not disturbed(record, call, call.frontend, OUTAGE_S):
            yield call, call.status == 202 or two_stores_down(record, call)


@promise
def changes_are_served(record):
    """A tenant's change is carried out if its front-end, control, placement and etcd are well."""
    for change in record.changes:
        if not disturbed(record, change, (change.frontend, "control", "placement", "etcd"), OUTAGE_S):
            # A delete or a create that follows one that failed is rightly refused.
            served = change.acknowledged or (change.of == REBORN and change.status in (404, 409))
            yield change, served or two_stores_down(record, change)


@promise
def service_goes_on(record):
    """The cluster survives the loss of any node: no tenant goes unserved for ten seconds."""
    calls = [call for call in record.calls if call.function in BYSTANDERS and call.phase == "load"]
    for tenant, its in grouped(calls, lambda call: call.function.split("/")[0]).items():
        sent = sorted(call.sent for call in its)
        served = sorted(call.sent for call in its if succeeded(call))
        for before, after in itertools.pairwise([sent[0], *served, sent[-1]]):
            yield (tenant, before, after), after - before < OUTAGE_S or blackout(record, before, after)


@promise
def nodes_recover(record):
    """A node that is started again, even on an old or empty disk, is repaired and serves within a minute."""
    for fault in record.faults:
        yield fault, not fault.trouble


@promise
def nothing_leaks(record):
    """Once idle again, a node holds about the memory, descriptors, cgroups and disk that it began with."""
    before = {sample.node: sample for sample in record.samples if sample.phase == "before"}
    after = {sample.node: sample for sample in record.samples if sample.phase == "after"}
    for node, (what, allowed) in itertools.product(before, GROWTH.items()):
        growth = getattr(after.get(node), what, math.inf) - getattr(before[node], what)
        if what in ("cgroups", "descriptors") and node in after:
            # Standby templates that have since moved to other workers would otherwise hide a leak of their size.
            growth += max(0, before[node].populated - after[node].populated)
        yield (node, what, growth), growth <= allowed


@promise
def nothing_creeps(record):
    """A process that lives for ten minutes under load holds about as much late as early, beside its work."""
    for node, seconds, floors in long_lives(record):
        for what, (early, late) in floors.items():
            yield (node, seconds, what, early, late), late - early <= GROWTH[what]


@promise
def nothing_crashes(record):
    """No node panics, but on a damaged disk. Nor does any of the audit's clients."""
    damaged = {node for fault in record.faults if fault.kind == "damaged disk" for node in fault.nodes}
    for ending in record.endings:
        if ending.what == "crashed clients" or (ending.what == "panics" and ending.node not in damaged):
            yield ending, not ending.found


@promise
def down_leaves_nothing(record):
    """`lanternfish down` leaves no process, mount or cgroup."""
    for ending in (ending for ending in record.endings if ending.what == "leftovers"):
        yield ending, not ending.found


def synchronous(record):
    return (call for call in record.calls if call.mode == "RequestResponse")


def reporting_memory(record):
    return (run for run in record.runs if hasattr(run, "draws"))


def name_of(call):
    return call.function.split(":")[0]


def succeeded(call):
    return call.status == 200 and not call.error


def found(record, what):
    return [item for ending in record.endings if ending.what == what for item in ending.found]
