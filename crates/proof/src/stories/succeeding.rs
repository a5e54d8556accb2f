//! How one owner follows another, and how the first comes to stop (rules 3, 5 and 9).

use super::cast::*;

#[test]
fn a_takeover_is_quick_and_loses_no_run_and_no_sandbox() {
    for fault in [Fault::Kill, Fault::PowerOff, Fault::Pause] {
        let mut world = World::selling(workers(3), 2, 10);
        let running = world.buy(secs(3));
        world.try_to_buy().unwrap();

        world.inflict(fault(FIRST, FOR_GOOD));
        let meanwhile = world.buy(ms(1));
        world.wait(ms(500));

        assert!(world.judge.call(meanwhile).succeeded());
        assert_eq!((world.outcome(running), world.judge.cold_starts), (Ok(Success), 2));
    }
}

/// Every seat but one holds a sandbox of a function that is idle, and that one the checkout's.
fn full_cell() -> World {
    const SLEEPER: Name = Name { function: "sleeper", ..CHECKOUT };
    let mut world = World::selling(workers(3), 100, 10);
    world.change(Change::Tenant { id: TOLLGATE, concurrency: 200 });
    world.change(Change::Deploy { name: SLEEPER, timeout_s: 10 });
    world.wait(secs(1));
    for _ in 0..12 {
        world.invoke_at(CALLER, SLEEPER, ms(500));
    }
    world.wait(secs(1));
    world.try_to_buy().unwrap();
    world.wait(secs(60));
    assert_eq!(world.sandboxes(), 12);
    world.judge.cold_starts = 0;
    world
}

#[test]
fn in_a_full_cell_invokes_that_waited_out_a_takeover_evict_nothing() {
    let mut world = full_cell();

    world.inflict(Fault::Pause(FIRST, FOR_GOOD));
    let backlog: Vec<_> = (0..10).map(|_| world.buy(ms(5))).collect();

    assert!(backlog.into_iter().all(|call| world.outcome(call) == Ok(Success)));
    assert_eq!(world.judge.cold_starts, 0);
}

#[test]
fn not_even_if_a_sandbox_is_idle_where_their_caller_cannot_reach() {
    let mut world = full_cell();
    let pair = [world.buy(ms(10)), world.buy(ms(10))];
    let [near, far] = pair.map(|call| world.worker_of(call));
    let third = [A, B, C].into_iter().find(|worker| ![near, far].contains(worker)).unwrap();
    assert_ne!(near, far);
    world.wait(secs(1));
    // With two workers complained of, the owner shuns neither.
    world.separate(&[CALLER], &[far], FOR_GOOD);
    world.separate(&[OTHER_CALLER], &[third], FOR_GOOD);
    world.wait(secs(30));
    world.judge.cold_starts = 0;

    world.inflict(Fault::Pause(FIRST, FOR_GOOD));
    let backlog: Vec<_> = (0..10).map(|_| world.buy(ms(5))).collect();

    assert!(backlog.into_iter().all(|call| world.outcome(call) == Ok(Success)));
    assert_eq!(world.judge.cold_starts, 0);
}

#[test]
fn nor_do_they_wait_long_for_a_run_that_does_not_end() {
    let mut world = full_cell();
    world.occupy();

    world.inflict(Fault::Pause(FIRST, FOR_GOOD));
    let meanwhile = world.buy(ms(1));
    world.wait(ms(1300));

    assert!(world.judge.call(meanwhile).succeeded());
}

#[test]
fn one_host_that_hears_no_owner_causes_no_takeover() {
    let mut world = World::selling(workers(3), 1, 1);
    world.inflict(Fault::Cut(vec![FIRST], vec![A], FOR_GOOD));
    world.wait(secs(20));
    assert_eq!(world.epoch(), 1);
}

#[test]
fn a_host_that_looks_for_the_owner_of_an_empty_roster_does_not_depose_it() {
    let mut world = World::selling(workers(1), 1, 1);
    world.order(&[A], Some(HostOrder::Drain));
    for usurper in [SECOND, FIRST, SECOND] {
        world.inflict(Fault::Usurp(usurper, PARTITION));
        world.wait(secs(1));
    }

    world.order(&[A], None);
    world.wait(secs(10));

    assert_eq!((world.try_to_buy(), world.epoch()), (Ok(Success), 4));
}

#[test]
fn an_owner_grants_for_as_long_as_etcd_is_down() {
    let mut world = World::selling(workers(3), 1, 1);
    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));
    world.wait(secs(600));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_write_that_lands_after_its_owner_was_deposed_changes_nothing() {
    let mut world = World::selling(workers(3), 1, 1);
    world.inflict(Fault::Cut(vec![FIRST], vec![Node::Etcd], secs(3)));
    world.reserve(Some(2));

    world.inflict(Fault::Kill(FIRST, FOR_GOOD));
    world.wait(ms(2010));

    assert_eq!(world.epoch(), 2);
}

#[test]
fn nothing_is_acknowledged_while_a_predecessor_may_still_grant() {
    let mut world = World::selling(workers(3), 1, 1);
    world.schism(&[A]);
    world.deploy();
    assert_eq!(world.try_to_buy(), Ok(Success));

    world.wait(secs(2));
    assert!(world.is_acknowledged());
}

#[test]
fn an_unused_lease_goes_back_to_the_owner_that_granted_it() {
    let mut world = World::selling(workers(2), 1, 10);
    let warming = world.buy(Duration::ZERO);
    let warm = world.worker_of(warming);
    world.inflict(Fault::Cut(vec![OTHER_CALLER], vec![warm], FOR_GOOD));
    world.buy_at(OTHER_CALLER, ms(1));

    // That caller hears of the successor before it gives up on the worker.
    world.inflict(Fault::Deafen(FIRST, FOR_GOOD));
    world.separate(&[SECOND], &[CALLER, warm], FOR_GOOD);
    world.inflict(Fault::Usurp(SECOND, PARTITION));
    world.wait(ms(100));

    assert_eq!(world.buy_without_waiting_for_strays(), Ok(Success));
}

#[test]
fn an_invoke_that_loses_its_slot_to_a_later_one_gets_no_429() {
    let mut world = World::selling(workers(2), 1, 10);
    let warming = world.buy(Duration::ZERO);
    world.wait(ms(100));
    world.inflict(Fault::Cut(vec![OTHER_CALLER], vec![world.worker_of(warming)], FOR_GOOD));
    let stalled = world.buy_at(OTHER_CALLER, ms(1));
    world.wait(ms(10));
    // It gives the lease back, and is slow to ask again.
    world.lag(FIRST, OTHER_CALLER, ms(50));
    world.inflict(Fault::Cut(vec![OTHER_CALLER], vec![A, B], FOR_GOOD));
    for _ in 0..300 {
        world.buy(secs(5));
        world.wait(ms(1));
    }

    assert_eq!(world.outcome(stalled), Err(Unavailable));
}

#[test]
fn half_a_roster_is_not_enough_to_keep_an_owner() {
    let mut world = World::selling(workers(4), 1, 1);
    world.schism(&[A, B]);
    world.deploy();
    world.wait(secs(3));
    assert_eq!(world.try_to_buy(), Err(Unavailable));
}

#[test]
fn less_than_half_is_not_enough_to_succeed_one() {
    let mut world = World::selling(workers(3), 1, 1);
    world.schism(&[A, B]);
    world.deploy();
    world.wait(secs(3));
    assert_eq!((world.try_to_buy(), world.is_acknowledged()), (Ok(Success), false));
}

#[test]
fn a_late_answer_from_etcd_is_no_proof() {
    let mut world = World::selling(workers(3), 1, 2);
    world.lag(Node::Etcd, FIRST, secs(3));
    world.separate(&[FIRST], &[B, C], FOR_GOOD);
    // The owner has a second before it turns to etcd, and must still be the owner then.
    world.separate(&[SECOND, THIRD], &[B, C], ms(1200));
    world.wait(ms(1190));

    world.schism(&[A]);
    world.deploy();
    world.wait(ms(2200));

    assert_eq!((world.is_acknowledged(), world.try_to_buy()), (true, Err(Unavailable)));
}

#[test]
fn late_heartbeats_are_no_proof() {
    let mut world = World::selling(workers(3), 3, 2);
    world.lag(B, FIRST, secs(3));
    world.lag(C, FIRST, secs(3));
    world.wait(ms(100));

    world.schism(&[A]);
    world.deploy();
    world.wait(ms(2200));

    assert_eq!((world.is_acknowledged(), world.try_to_buy()), (true, Err(Unavailable)));
}

#[test]
fn a_restarted_host_ignores_the_roll_call_of_an_owner_that_is_already_deposed() {
    let mut world = World::selling(workers(1), 1, 3);
    world.lag(Node::Etcd, SECOND, secs(4));
    world.separate(&[CALLER], &[THIRD], FOR_GOOD);
    for usurper in [SECOND, THIRD] {
        world.inflict(Fault::Usurp(usurper, PARTITION));
        world.wait(ms(10));
    }
    world.deploy();
    world.wait(secs(3));

    world.separate(&[A], &[FIRST, THIRD], FOR_GOOD);
    world.inflict(Fault::Kill(A, ms(10)));

    assert_eq!((world.is_acknowledged(), world.try_to_buy()), (true, Err(Unavailable)));
}

/// Why the other hosts can't stand in for etcd at once, when a restarted worker is admitted.
#[test]
fn a_restarted_worker_runs_nothing_that_a_successor_would_miss_though_all_others_follow_the_old_owner() {
    for (restarted, others) in [(A, [B, C]), (B, [A, C]), (C, [A, B])] {
        let mut world = World::selling(workers(3), 1, 30);
        world.separate(&[FIRST], &[Node::Etcd], FOR_GOOD);
        world.separate(&[SECOND, THIRD], &[CALLER], FOR_GOOD);
        world.separate(&[SECOND, THIRD], &others, ms(1200));
        world.separate(&[CALLER], &others, FOR_GOOD);
        world.separate(&[OTHER_CALLER], &[FIRST], FOR_GOOD);
        world.inflict(Fault::Usurp(SECOND, PARTITION));
        world.wait(ms(200));

        // The successor keeps this worker's report, which says that it is idle.
        world.separate(&[restarted], &[SECOND, THIRD], FOR_GOOD);
        world.inflict(Fault::Kill(restarted, ms(10)));
        world.wait(ms(500));
        world.buy(FOR_GOOD);
        world.wait(secs(10));
        let second = world.buy_at(OTHER_CALLER, ms(1));

        assert_eq!(world.outcome(second), Ok(Success));
    }
}

/// To the owner this looks like the moment after a freeze, so it bounds what can be done about one.
#[test]
fn a_front_end_that_links_while_etcd_and_half_the_roster_are_silent_is_served() {
    for fault in [Fault::Kill(CALLER, ms(10)), Fault::Break(CALLER, FIRST)] {
        let mut world = World::selling(workers(2), 100, 1);
        world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));
        world.inflict(Fault::Pause(B, ms(1800)));

        world.inflict(fault);

        world.wait(ms(200));
        assert_eq!(world.try_to_buy(), Ok(Success));
    }
}
