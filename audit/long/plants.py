"""A violation for each check, to be planted in a copy of the record. The check must notice it.

A plant goes where no fault or stall could excuse it, and gives a call no length that a real one could not have.
"""

from . import promises
from .record import Fact, succeeded
from .workload import ACCOUNTS


class NoPlace(Exception):
    """The record has nothing of the kind that a plant needs."""


def is_noticed(check, record, violations_before):
    spoiled = record.copy()
    try:
        PLANTS[check.__name__](spoiled)
    except NoPlace:
        return False
    spoiled.index()
    return len(promises.violations(check(spoiled))) > violations_before


def first(items):
    for item in items:
        return item
    raise NoPlace


def successes(record, function):
    return (call for call in record.invokes(function) if succeeded(call) and call.phase == "load")


def success(record, function="steady/plain"):
    return first(successes(record, function))


def is_calm(record, call):
    """No fault comes near it, nor any stall, for as long as a plant may stretch it."""
    until = call.sent + call.timeout + 2
    return not record.faults_during(call.sent - 13, call.done + 1) and not record.stalled(call.sent, until)


def calm_success(record, function="steady/plain"):
    return first(call for call in successes(record, function) if is_calm(record, call))


def upheld(check, record):
    """The evidence of each case that the check judged, and found in order."""
    return (evidence for evidence, held in check(record) if held)


def run_of(record, call):
    return first(record.runs_of(call))


def repeat_run(record, call, times=1, **changes):
    record.runs += [Fact(run_of(record, call), **changes) for _ in range(times)]


def alter_call(call, status, after_s=None, error=None):
    call.update(status=status, error=error, done=call.done if after_s is None else call.sent + after_s)


def overlap_runs(record):
    repeat_run(record, first(call for call in successes(record, "steady/plain") if call.seconds > 0.1))


def time_out_finished_run(record):
    call = first(
        call
        for call in successes(record, "steady/plain")
        if is_calm(record, call) and call.done < call.sent + 1
    )
    alter_call(call, 200, after_s=call.timeout, error="Sandbox.Timedout")


def start_late(record):
    run = run_of(record, success(record))
    run.update(began=run.began + 30, until=run.until + 30)


def overrun(record):
    run = run_of(record, success(record))
    run.update(until=run.began + 9)


def fail_judged_call(check):
    return lambda record: alter_call(first(upheld(check, record))[0], 503)


def lose_event(record):
    token = first(record.events("mail/held")).token
    record.runs = [run for run in record.runs if run.token != token]


def give_up_untried(record):
    letter = dict(id=first(record.events("mail/once")).id, cause="RetriesExhausted")
    record.the("dead letters").update(letters=[*record.the("dead letters").letters, letter])


def retry_early(record):
    run, retry, *_ = first(upheld(promises.retries_wait_and_are_counted, record))
    retry.update(began=run.until + 0.1)


def leave_dead_letter(record):
    call, *_ = first(upheld(promises.dead_letters_are_kept_and_redriven, record))
    record.the("redrive").update(left=[*record.the("redrive").left, call.id])


def lose_destination_record(record):
    call, _ = first(upheld(promises.destinations_get_their_records, record))
    record.records = [it for it in record.records if it.token != call.token]


def restart_long_event(record):
    judged = upheld(promises.a_long_event_is_not_started_again_early, record)
    run = first(run for run, *_ in judged if not record.faults_during(run.began - 9, run.began + 1))
    record.runs.append(Fact(run, began=run.began + 1))


def run_while_drained(record):
    drain = first(record.found("drained"))
    repeat_run(record, success(record), worker=drain.node, began=drain.since, until=drain.until)


def admit_suspended(record):
    alter_call(first(call for call in upheld(promises.suspension_holds, record) if call.status == 403), 202)


def lose_line(record):
    call = first(it for it in upheld(promises.lines_are_kept_once, record) if isinstance(it, Fact))
    record.the("log").update(lines=[line for line in record.the("log").lines if line != call.token])


def in_phase(record, phase):
    return (call for call in record.calls if call.phase == phase)


PLANTS = {
    "one_run_at_a_time": overlap_runs,
    "only_its_own_code": lambda r: run_of(r, success(r)).update(code="mail/job/1"),
    "function_limits_hold": lambda r: repeat_run(r, success(r, "capped/limited"), 6),
    "account_limits_hold": lambda r: repeat_run(r, success(r, "tight/b"), ACCOUNTS["tight"]),
    "a_rush_fills_the_limit_exactly": lambda r: alter_call(
        first(filter(succeeded, in_phase(r, "rush"))), 429
    ),
    "refusals_come_at_once": lambda r: alter_call(calm_success(r, "capped/limited"), 429, after_s=2.1),
    "no_false_429": lambda r: alter_call(calm_success(r, "capped/polite"), 429),
    "answered_in_time": lambda r: alter_call(calm_success(r), 200, after_s=4.5),
    "success_is_true": lambda r: run_of(r, success(r)).update(step="alive"),
    "payloads_arrive_whole": lambda r: first(r.runs).update(digest=""),
    "a_refused_invoke_never_ran": lambda r: alter_call(success(r), 503),
    "never_twice_unless_asked": lambda r: repeat_run(r, success(r), sandbox="another"),
    "a_handler_is_blamed_only_for_what_it_did": lambda r: alter_call(success(r), 200, error="RuntimeError"),
    "a_timeout_is_true": time_out_finished_run,
    "nothing_starts_after_its_deadline": start_late,
    "every_run_ends": overrun,
    "a_sandbox_that_failed_is_not_used_again": lambda r: first(promises.successive_runs(r))[0].update(
        step="alive"
    ),
    "request_ids_are_kept": lambda r: run_of(r, first(r.events("mail/job"))).update(id="another"),
    "a_lost_host_gets_a_second_run": fail_judged_call(promises.a_lost_host_gets_a_second_run),
    "invokes_go_on": lambda r: alter_call(calm_success(r, "steady/diary"), 503),
    "small_limits_are_served_too": lambda r: alter_call(calm_success(r, "capped/polite"), 503),
    "cold_starts_go_round_a_sick_worker": fail_judged_call(promises.cold_starts_go_round_a_sick_worker),
    "a_stopped_worker_blocks_nothing_after_a_takeover": fail_judged_call(
        promises.a_stopped_worker_blocks_nothing_after_a_takeover
    ),
    "changes_hold_at_once": lambda r: run_of(r, success(r, "mover/moving")).update(version="999"),
    "reads_are_current": lambda r: first(it for it in r.found("read") if it.setting == "alias").update(
        value="999"
    ),
    "no_update_is_lost": lambda r: r.changes.append(
        first(it for it in r.changes if it.what == "count" and it.ok)
    ),
    "a_version_never_changes": lambda r: first(r.found("version")).update(build=0),
    "changes_are_served": lambda r: first(upheld(promises.changes_are_served, r)).update(
        ok=False, status=503
    ),
    "events_run": lose_event,
    "events_are_given_up_only_for_a_true_cause": give_up_untried,
    "retries_wait_and_are_counted": retry_early,
    "an_event_never_runs_on_a_later_function": lambda r: first(
        upheld(promises.an_event_never_runs_on_a_later_function, r)
    )[1].update(code="mail/reborn/99999"),
    "dead_letters_are_kept_and_redriven": leave_dead_letter,
    "destinations_get_their_records": lose_destination_record,
    "events_are_accepted": lambda r: alter_call(first(upheld(promises.events_are_accepted, r)), 503),
    "a_long_event_is_not_started_again_early": restart_long_event,
    "nothing_saved_is_lost": lambda r: alter_call(r.call_of(first(r.found("roll call"))), 404),
    "nodes_recover": lambda r: first(fault for fault in r.faults if not fault.trouble).update(
        trouble="not ready"
    ),
    "nothing_crashes": lambda r: r.findings.append(Fact(what="panic", node="worker-0")),
    "a_drained_worker_runs_nothing": run_while_drained,
    "keys_change_at_once": lambda r: alter_call(first(in_phase(r, "revoked")), 202),
    "suspension_holds": admit_suspended,
    "lines_are_kept_once": lose_line,
}
