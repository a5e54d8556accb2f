//! How a version's invokes are matched to its sandboxes.

use lease::tuning::{MAX_QUEUE_TIMEOUT, UNCLAIMED_START_TIMEOUT};
use model::Outcome;
use protocol::{Holding, HostCommand, HostEvent, Refusal, SeatState, Serial};
use scheduler::{Failure, RunEnd, StartError};

use crate::rig::*;

#[test]
fn a_sandbox_is_reused_for_its_own_version_only() {
    let mut rig = Rig::new();
    let first = rig.run_and_finish(0, &version(1, 1), MB);
    assert_eq!(rig.run_and_finish(0, &version(1, 1), MB), first);

    assert_ne!(rig.run_and_finish(1, &version(1, 2), MB), first);
    assert_ne!(rig.run_and_finish(0, &version(1, 3), MB), first);
    assert!(rig.destroyed.contains(&first));
}

#[test]
fn the_most_recently_used_sandbox_serves_whichever_seat_is_leased() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    let [_, newest] = [0, 1].map(|seat| rig.run(seat, &checkout, MB));
    for seat in [0, 1] {
        rig.finish(seat, RunEnd::Reusable);
    }

    assert_eq!(rig.run(0, &checkout, MB), newest);
}

#[test]
fn whichever_sandbox_is_free_first_goes_to_the_invoke_that_has_waited_longest() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    let first = rig.run(0, &checkout, MB);
    rig.invoke(1, &checkout);
    rig.invoke(2, &checkout);

    rig.finish(0, RunEnd::Reusable);
    assert_eq!(rig.assigned[&1], first);
    assert_eq!(rig.seat(0), SeatState::Starting { version: checkout.id });

    let later_start = rig.end_start(1, Ok(MB));
    assert_eq!(rig.assigned[&2], later_start);
    rig.end_start(0, Ok(MB));
    assert!(matches!(rig.seat(0), SeatState::Idle { .. }));
}

#[test]
fn an_invoke_takes_an_idle_sandbox_rather_than_wait_and_the_owner_is_told() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    let idle = rig.run_and_finish(0, &checkout, MB);

    rig.invoke(1, &checkout);

    assert_eq!(rig.assigned[&1], idle);
    assert_eq!(rig.seat(0), SeatState::Starting { version: checkout.id });
}

#[test]
fn neither_a_broken_sandbox_nor_another_versions_goes_to_an_invoke_that_waits() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    rig.run_and_finish(0, &version(1, 2), MB);
    rig.run(1, &version(1, 3), MB);
    rig.run(2, &checkout, MB);
    rig.run(3, &checkout, MB);
    rig.invoke(4, &checkout);

    rig.finish(1, RunEnd::Reusable);
    rig.finish(2, RunEnd::Broken);
    rig.finish(3, RunEnd::TimedOut);

    assert!(rig.assigned.is_empty() && rig.failed.is_empty());
}

#[test]
fn a_prewarmed_sandbox_serves_a_lease_that_comes_before_or_after_its_init() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    rig.prewarm(0, &checkout, false);
    rig.prewarm(1, &checkout, false);

    rig.invoke(0, &checkout);
    rig.end_starts_after(ms(10));
    rig.invoke(1, &checkout);

    assert_eq!((rig.assigned.len(), rig.starts.len()), (2, 0));
}

#[test]
fn a_sandbox_that_timed_out_is_replaced_at_once_and_one_that_crashed_is_not() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    rig.run(0, &checkout, MB);
    let timed_out = rig.finish(0, RunEnd::TimedOut);
    assert!(rig.destroyed.contains(&timed_out));

    let replacement = rig.end_start(0, Ok(MB));
    assert_eq!(rig.run(0, &checkout, MB), replacement);
    rig.finish(0, RunEnd::Broken);
    assert_eq!((rig.seat(0), rig.starts.len()), (SeatState::Empty, 0));
}

#[test]
fn an_init_that_outlasts_its_invoke_serves_the_next() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    rig.invoke(0, &checkout);
    let start = rig.starts[0].id;
    rig.step(|scheduler, _, _| scheduler.init_began(start));

    rig.wait(BUDGET - ms(50));
    assert!(rig.failed.is_empty());
    rig.wait(ms(50));
    assert_eq!(rig.failed[&0], Failure::InitTooSlow { timeout_s: 30, start });

    assert_eq!(rig.run(0, &checkout, MB), start);
}

#[test]
fn a_slow_platform_is_not_blamed_on_the_function_and_its_start_goes_on() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    rig.invoke(0, &checkout);

    rig.wait(BUDGET - ms(100));

    assert_eq!(rig.failed[&0], Failure::Refused(Refusal::NoRoom));
    assert_eq!(rig.seat(0), SeatState::Starting { version: checkout.id });
}

#[test]
fn nor_is_code_that_does_not_arrive() {
    let mut rig = Rig::new();
    rig.store_is_down = true;
    rig.invoke(0, &version(1, 1));

    rig.wait(BUDGET - ms(100));

    assert_eq!(
        (&rig.failed[&0], rig.seat(0)),
        (&Failure::Refused(Refusal::CodeUnavailable), SeatState::Empty)
    );
}

#[test]
fn a_failed_init_fails_one_invoke() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    let error = Outcome::function_error("ImportError", "no such module");
    rig.invoke(0, &checkout);
    rig.invoke(1, &checkout);

    rig.end_start(1, Err(StartError::Init(error.clone())));
    rig.end_start(0, Ok(MB));

    assert_eq!((&rig.failed[&0], rig.seat(0)), (&Failure::Init(error), SeatState::Empty));
    assert!(rig.assigned.contains_key(&1));
}

#[test]
fn a_queued_invoke_is_sent_elsewhere_while_it_still_has_time() {
    let (mut rig, checkout) = (Rig::new(), version(1, 1));
    let queued = PERMITS as u16;
    (0..=queued).for_each(|seat| rig.invoke(seat, &checkout));

    rig.wait(MAX_QUEUE_TIMEOUT);

    assert_eq!(rig.failed.keys().collect::<Vec<_>>(), [&queued]);
    assert_eq!(rig.seat(queued), SeatState::Empty);
}

#[test]
fn a_queued_start_that_nobody_claims_is_dropped_unless_it_is_provisioned() {
    let mut rig = Rig::new();
    (0..PERMITS as u16).for_each(|seat| rig.invoke(seat, &version(1, 1)));
    rig.prewarm(10, &version(1, 2), false);
    rig.prewarm(11, &version(1, 3), true);

    rig.wait(UNCLAIMED_START_TIMEOUT);

    assert_eq!([10, 11].map(|seat| rig.seat(seat).version().is_some()), [false, true]);
}

#[test]
fn an_idle_sandbox_that_has_died_empties_a_seat() {
    let mut rig = Rig::new();
    let sandbox = rig.run_and_finish(0, &version(1, 1), MB);

    rig.step(|scheduler, now, out| scheduler.died(sandbox, now, out));

    assert_eq!(rig.seat(0), SeatState::Empty);
}

#[test]
fn a_late_order_to_end_a_keep_alive_spares_the_sandbox_that_the_seat_has_now() {
    let (mut rig, checkout, keep_alive) = (Rig::new(), version(1, 1), ms(1000));
    let expiry = HostCommand::Clear { seat: 0, serial: Serial(1), if_idle_for: keep_alive };
    rig.run_and_finish(0, &checkout, MB);
    rig.wait(keep_alive);
    rig.invoke(1, &checkout);
    let replacement = rig.end_start(0, Ok(MB));
    rig.news.clear();

    rig.order(expiry.clone());
    assert!(rig.destroyed.is_empty());
    assert!(matches!(rig.news[..], [HostEvent::Free { seat: 0, holds: Holding::Idle { .. }, .. }]));

    rig.wait(keep_alive);
    rig.order(expiry);
    assert_eq!(rig.destroyed, [replacement].into());
}
