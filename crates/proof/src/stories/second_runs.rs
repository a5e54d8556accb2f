//! A checkout that has asked to be run again when its host is lost.

use super::cast::*;

/// A checkout of one second that has just begun, and its worker.
fn under_way(limit: u32) -> (World, CallId, Node) {
    let mut world = World::selling(workers(3), limit, 10);
    world.change(Change::RetryOnHostLoss(CHECKOUT));
    world.wait(secs(1));
    let checkout = world.buy(secs(1));
    let worker = world.worker_of(checkout);
    (world, checkout, worker)
}

#[test]
fn a_second_run_begins_on_another_host_within_250_ms() {
    for fault in [Fault::Kill, Fault::PowerOff, Fault::Pause] {
        let (mut world, checkout, worker) = under_way(6);

        world.inflict(fault(worker, FOR_GOOD));
        world.wait(ms(250));

        assert_ne!(world.worker_of(world.judge.call(checkout).second_runs[0]), worker);
        assert_eq!(world.outcome(checkout), Ok(Success));
    }
}

#[test]
fn a_second_run_without_a_slot_leaves_the_outcome_unknown() {
    let (mut world, checkout, worker) = under_way(1);

    world.inflict(Fault::Kill(worker, FOR_GOOD));

    assert_eq!(world.outcome(checkout), Ok(PlatformError));
}

#[test]
fn a_first_run_that_was_only_slow_still_answers() {
    let (mut world, checkout, worker) = under_way(1);

    world.inflict(Fault::Pause(worker, secs(3)));

    assert_eq!(world.outcome(checkout), Ok(Success));
}

#[test]
fn a_second_run_never_runs_another_version() {
    let (mut world, checkout, worker) = under_way(6);
    world.deploy();

    world.inflict(Fault::Kill(worker, FOR_GOOD));

    assert_eq!(world.outcome(checkout), Ok(PlatformError));
}

#[test]
fn there_is_no_third_run() {
    let (mut world, checkout, worker) = under_way(6);
    world.inflict(Fault::Kill(worker, FOR_GOOD));
    world.wait(ms(250));

    let second = world.judge.call(checkout).second_runs[0];
    world.inflict(Fault::Kill(world.worker_of(second), FOR_GOOD));

    assert_eq!(world.outcome(checkout), Ok(PlatformError));
}

#[test]
fn a_late_refusal_of_the_first_run_does_not_abandon_the_second() {
    let (mut world, warming, worker) = under_way(6);
    world.outcome(warming).unwrap();
    world.lag(CALLER, worker, ms(800));
    let checkout = world.buy(secs(2));

    // The lease is from an old epoch by the time it arrives.
    world.inflict(Fault::Usurp(SECOND, PARTITION));

    assert_eq!(world.outcome(checkout), Ok(Success));
    assert_eq!(world.judge.call(checkout).host(), None);
}

#[test]
fn a_second_run_that_found_no_slot_is_tried_again_when_the_host_is_lost() {
    let (mut world, first, _) = under_way(2);
    world.outcome(first).unwrap();
    let (other, checkout) = (world.buy(secs(2)), world.buy(secs(4)));
    let worker = world.worker_of(checkout);
    world.inflict(Fault::Pause(worker, ms(300)));
    assert_eq!(world.outcome(other), Ok(Success));
    world.wait(secs(1));

    world.inflict(Fault::Kill(worker, FOR_GOOD));

    assert_eq!(world.outcome(checkout), Ok(Success));
}
