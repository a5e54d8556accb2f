//! Each row is a run that took all of its 3 s, and gives the error's type and the milliseconds that are billed.

use super::*;

const UNKNOWN: &str = "Lanternfish.OutcomeUnknown";
const TIMED_OUT: &str = "Sandbox.Timedout";
const OUT_OF_MEMORY: &str = "Runtime.OutOfMemory";
const EXITED: &str = "Runtime.ExitError";
const OWN_ERROR: &str = "KeyError";
const SUCCESS: &str = "";

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn run(end: End) -> Evidence {
    Evidence {
        stage: Stage::Handler(RequestId::default()),
        end,
        timeout_s: 3,
        memory_mb: 128,
        allowed: ms(3000),
        took: ms(3000),
        cpu_time: ms(100),
        ..Evidence::default()
    }
}

fn returned() -> Evidence {
    run(End::Returned("{}".into()))
}

fn threw() -> Evidence {
    run(End::Threw(r#"{"errorType": "KeyError"}"#.into()))
}

fn overran() -> Evidence {
    run(End::OutOfTime)
}

fn died() -> Evidence {
    run(End::Exited(None))
}

fn for_core(waited_ms: u64) -> RunWaits {
    RunWaits { for_core: ms(waited_ms), ..RunWaits::default() }
}

fn for_memory(waited_ms: u64) -> RunWaits {
    RunWaits { for_memory: ms(waited_ms), ..RunWaits::default() }
}

#[track_caller]
fn check<const ROWS: usize>(rows: [(Evidence, &str, u64); ROWS]) {
    for (evidence, error_type, billed_ms) in rows {
        let row = format!("{evidence:?}");
        let Verdict { outcome, billed, .. } = judge(evidence);
        let payload: serde_json::Value = serde_json::from_slice(&outcome.payload).unwrap();
        let ending = match error_type {
            SUCCESS => Ending::Success,
            UNKNOWN => Ending::PlatformError,
            _ => Ending::FunctionError,
        };
        assert_eq!(
            (payload["errorType"].as_str().unwrap_or_default(), outcome.ending, billed),
            (error_type, ending, ms(billed_ms)),
            "{row}"
        );
    }
}

#[test]
fn with_nothing_in_its_way_an_ending_is_the_functions_own() {
    check([
        (returned(), SUCCESS, 3000),
        (threw(), OWN_ERROR, 3000),
        (overran(), TIMED_OUT, 3000),
        (died(), EXITED, 3000),
        (run(End::ChannelClosed), "Runtime.InvalidResponse", 3000),
        (run(End::Garbled(Garbled::OutOfTurn)), "Runtime.InvalidResponse", 3000),
        (run(End::Garbled(Garbled::TooLarge(1))), "Function.ResponseSizeTooLarge", 3000),
    ]);
}

#[test]
fn a_kill_is_the_functions_fault_only_at_its_own_limit() {
    let by = |killer, evidence| Evidence { killed_by: Some(killer), ..evidence };
    let oom = |kill, evidence| Evidence { oom_kill: Some(kill), ..evidence };
    check([
        (by(Killer::Platform, died()), UNKNOWN, 0),
        (by(Killer::Platform, overran()), UNKNOWN, 0),
        (by(Killer::Platform, run(End::ChannelClosed)), UNKNOWN, 0),
        (by(Killer::Platform, returned()), SUCCESS, 3000),
        (by(Killer::Platform, threw()), OWN_ERROR, 3000),
        (by(Killer::Outsider, died()), UNKNOWN, 0),
        (by(Killer::MemoryLimit, died()), OUT_OF_MEMORY, 3000),
        (by(Killer::KernelMemoryLimit, died()), OUT_OF_MEMORY, 3000),
        (oom(OomKill::AtOwnLimit, died()), OUT_OF_MEMORY, 3000),
        (oom(OomKill::AtOwnLimit, by(Killer::Outsider, died())), OUT_OF_MEMORY, 3000),
        (oom(OomKill::AtOwnLimit, threw()), OWN_ERROR, 3000),
        (oom(OomKill::AtOwnLimit, overran()), TIMED_OUT, 3000),
        (oom(OomKill::ByMachine, died()), UNKNOWN, 0),
        (oom(OomKill::ByMachine, threw()), UNKNOWN, 0),
        (oom(OomKill::ByMachine, overran()), UNKNOWN, 0),
        (oom(OomKill::ByMachine, returned()), SUCCESS, 3000),
    ]);
}

#[test]
fn a_timeout_is_excused_by_more_than_an_ordinary_delay() {
    let long = || Evidence { allowed: ms(100_000), ..overran() };
    check([
        (Evidence { held_up: ms(200), ..overran() }, TIMED_OUT, 3000),
        (Evidence { held_up: ms(201), ..overran() }, UNKNOWN, 0),
        (Evidence { late_by: ms(200), ..overran() }, TIMED_OUT, 3000),
        (Evidence { late_by: ms(201), ..overran() }, UNKNOWN, 0),
        (Evidence { waits: for_memory(200), ..overran() }, TIMED_OUT, 3000),
        (Evidence { waits: for_memory(201), ..overran() }, UNKNOWN, 0),
        (Evidence { waits: for_core(300), ..overran() }, TIMED_OUT, 2700),
        (Evidence { waits: for_core(301), ..overran() }, UNKNOWN, 0),
        (Evidence { held_up: ms(1000), ..long() }, TIMED_OUT, 3000),
        (Evidence { held_up: ms(1001), ..long() }, UNKNOWN, 0),
    ]);
}

#[test]
fn a_wait_comes_off_the_bill_and_hides_no_error() {
    check([
        (Evidence { waits: for_core(2000), ..returned() }, SUCCESS, 1000),
        (Evidence { waits: for_core(200), ..returned() }, SUCCESS, 3000),
        (Evidence { waits: for_core(2000), ..threw() }, OWN_ERROR, 1000),
        (Evidence { waits: for_memory(2000), ..threw() }, OWN_ERROR, 1000),
        (Evidence { waits: for_memory(2000), ..died() }, EXITED, 1000),
    ]);
}

#[test]
fn a_refusal_of_memory_may_explain_a_failure_that_nothing_else_does() {
    let refused = |evidence| Evidence { may_have_been_refused_memory: true, ..evidence };
    check([
        (refused(threw()), UNKNOWN, 0),
        (refused(died()), UNKNOWN, 0),
        (refused(overran()), UNKNOWN, 0),
        (refused(returned()), SUCCESS, 3000),
        (refused(Evidence { oom_kill: Some(OomKill::AtOwnLimit), ..died() }), OUT_OF_MEMORY, 3000),
        (refused(Evidence { killed_by: Some(Killer::MemoryLimit), ..died() }), OUT_OF_MEMORY, 3000),
    ]);
}

#[test]
fn a_tenant_that_has_spent_its_waiver_pays_for_the_cpu_that_it_got() {
    let spent = |evidence| Evidence { is_waiver_spent: true, ..evidence };
    check([
        (spent(Evidence { waits: for_core(2900), ..overran() }), TIMED_OUT, 100),
        (spent(Evidence { late_by: ms(1000), ..overran() }), TIMED_OUT, 3000),
        (spent(Evidence { may_have_been_refused_memory: true, ..threw() }), OWN_ERROR, 3000),
        (spent(Evidence { held_up: ms(1000), ..overran() }), UNKNOWN, 100),
        (spent(Evidence { killed_by: Some(Killer::Platform), ..died() }), UNKNOWN, 100),
    ]);
}

#[test]
fn an_invoke_whose_init_the_platform_stopped_or_starved_never_began() {
    let killed = || Evidence { stage: Stage::Init, killed_by: Some(Killer::Platform), ..died() };
    let too_slow = || Evidence { stage: Stage::AwaitingInit(RequestId::default()), ..overran() };
    let answer = |evidence| RunResult::after_init(judge(evidence)).outcome();

    assert_eq!(answer(killed()), None);
    assert_eq!(answer(Evidence { waits: for_memory(500), ..too_slow() }), None);
    assert_eq!(answer(Evidence { waits: for_core(2000), ..too_slow() }), None);
    assert_eq!(answer(too_slow()).unwrap().timeout, Some(Timeout::InInit));
    assert_eq!(answer(Evidence { has_outgrown_worker: true, ..killed() }), Some(Outcome::outgrew_worker()));
}
