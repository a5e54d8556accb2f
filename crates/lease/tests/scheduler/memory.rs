//! What a worker evicts, refuses and kills when memory is short.

use lease::Failure;
use lease::message::{News, Order, Refusal, SeatState};
use lease::tuning::LONG_IDLE;

use crate::rig::*;

const NO_ROOM: Failure = Failure::Refused(Refusal::NoRoom);

#[test]
fn the_longest_idle_sandbox_goes_first_and_no_more_than_are_needed() {
    let mut rig = Rig::new();
    let oldest = rig.run_and_finish(0, &version(1, 1), 10 * MB);
    rig.wait(ms(100));
    rig.run_and_finish(1, &version(1, 2), 10 * MB);

    rig.read_memory(-1, 0);

    assert_eq!((&rig.destroyed, rig.seat(0)), (&[oldest].into(), SeatState::Empty));
}

#[test]
fn a_tenant_whose_runs_take_all_the_memory_is_refused_and_its_neighbour_is_not() {
    let mut rig = Rig::new();
    let (hog, neighbour) = (version(1, 1), version(2, 2));
    let warm = rig.run_and_finish(0, &neighbour, 5 * MB);
    rig.run(1, &hog, 1200 * MB);

    rig.read_memory(-200, 0);

    rig.invoke(2, &hog);
    assert_eq!(rig.failed[&2], NO_ROOM);
    assert_eq!(rig.run(0, &neighbour, 5 * MB), warm);
    assert_ne!(rig.run(3, &neighbour, 5 * MB), warm);
    assert!(rig.killed.is_empty());
}

#[test]
fn provisioned_sandboxes_are_not_evicted_and_no_more_are_started() {
    let (mut rig, provisioned) = (Rig::new(), version(1, 1));
    rig.prewarm(0, &provisioned, true);
    rig.end_start(0, Ok(100 * MB));
    rig.wait(LONG_IDLE);

    rig.read_memory(-50, 0);
    rig.prewarm(1, &provisioned, true);
    assert!(rig.destroyed.is_empty() && rig.starts.is_empty());
    assert!(rig.news.contains(&News::StartFailed(provisioned.id)));

    rig.order(Order::Pin(Vec::new()));
    rig.read_memory(-50, 0);
    assert_eq!(rig.destroyed.len(), 1);
}

#[test]
fn provisioning_stops_at_its_share_of_memory() {
    let (mut rig, provisioned) = (Rig::new(), version(1, 1));
    for seat in 0..10 {
        rig.prewarm(seat, &provisioned, true);
        if !rig.starts.is_empty() {
            rig.end_start(0, Ok(100 * MB));
        }
        rig.read_memory(100, 0);
    }

    assert_eq!((0..10).filter(|&seat| rig.seat(seat) != SeatState::Empty).count(), 8);
}

#[test]
fn before_the_machine_runs_out_only_the_largest_tenants_sandboxes_are_killed() {
    let mut rig = Rig::new();
    rig.run(0, &version(2, 2), 300 * MB);
    let hogs: Vec<_> = (1..8).map(|seat| rig.run(seat, &version(1, 1), 100 * MB)).collect();

    rig.read_memory(-300, 150 * MB);

    assert!(rig.killed.len() == 2 && rig.killed.iter().all(|id| hogs.contains(id)), "{:?}", rig.killed);
}

#[test]
fn memory_that_an_init_takes_counts_too() {
    let mut rig = Rig::new();
    rig.run(0, &version(2, 2), 100 * MB);
    rig.invoke(1, &version(1, 1));
    let starting = rig.starts[0].id;
    rig.step(|scheduler, _, _| scheduler.measured(starting, 900 * MB));

    rig.read_memory(-300, 150 * MB);

    assert_eq!(rig.killed, [starting].into());
}
