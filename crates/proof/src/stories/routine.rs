//! Routine work, and small faults, after which nothing may stay blocked.

use super::cast::*;

#[test]
fn a_worker_that_was_stopped_is_not_charged_by_the_next_owner() {
    let mut world = World::selling(workers(4), 1, 900);
    world.wait(secs(2));
    world.inflict(Fault::Stop(D));
    world.wait(ms(300));
    assert!(!world.workers[&D].scheduler.is_on_a_roster());

    world.fail_over_without(D);

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_stopping_worker_stays_on_the_roster_until_its_runs_have_ended() {
    let mut world = World::selling(workers(4), 1, 30);
    let busy = world.occupy();
    world.inflict(Fault::Stop(busy));
    world.wait(secs(3));

    world.fail_over_without(busy);

    assert_eq!(world.try_to_buy(), Err(HostsSilent));
}

#[test]
fn any_one_worker_can_serve_after_all_were_stopped_in_turn() {
    let mut world = World::selling(workers(3), 1, 900);
    for (worker, away_for) in [(A, secs(5)), (B, FOR_GOOD), (C, FOR_GOOD)] {
        world.inflict(Fault::Stop(worker));
        world.wait(secs(1));
        world.inflict(Fault::Kill(worker, away_for));
    }
    world.inflict(Fault::Kill(FIRST, FOR_GOOD));

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_lease_that_was_never_sent_frees_its_slot_without_its_host() {
    let mut world = World::selling(workers(4), 1, 900);
    let first = world.buy(ms(1));
    let warm = world.worker_of(first);
    world.wait(secs(1));

    world.inflict(Fault::Pause(warm, FOR_GOOD));

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_retired_worker_that_runs_again_deposes_nobody() {
    let mut world = World::selling(workers(2), 1, 3);
    world.order(&[A, B], Some(HostOrder::Retire));
    world.wait(secs(3));

    world.order(&[A], None);

    world.wait(secs(5));
    assert_eq!((world.try_to_buy(), world.epoch()), (Ok(Success), 1));
}

#[test]
fn a_waiting_invoke_is_answered_when_its_partition_leaves_and_comes_back() {
    let mut world = World::selling(workers(4), 1, 900);
    world.buy(secs(3));
    [A, B, C, D].into_iter().for_each(|worker| world.inflict(Fault::Pause(worker, ms(800))));
    let waiting = world.buy(ms(1));

    for heir in [SECOND, FIRST] {
        world.inflict(Fault::Usurp(heir, PARTITION));
        world.wait(ms(50));
    }

    world.wait(secs(5));
    assert!(world.judge.call(waiting).answer.is_some());
}
