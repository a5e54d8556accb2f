//! Routine work, and small faults, after which nothing may stay blocked.

use super::cast::*;

#[test]
fn a_worker_that_was_stopped_is_not_charged_by_the_next_owner() {
    let mut world = World::selling(workers(4), 1, 900);
    world.wait(secs(2));
    world.inflict(Fault::Stop(D));
    world.wait(ms(300));
    assert!(!world.workers[&D].scheduler.would_be_charged());

    world.fail_over_without(D);

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_stopping_worker_is_charged_until_its_runs_have_ended() {
    let mut world = World::selling(workers(4), 1, 30);
    let busy = world.occupy();
    world.inflict(Fault::Stop(busy));
    world.wait(secs(3));

    world.fail_over_without(busy);

    assert_eq!(world.try_to_buy(), Err(HostsSilent));
}

#[test]
fn a_worker_that_returns_gets_no_lease_while_it_is_recorded_as_stopped() {
    let mut world = World::selling(workers(4), 4, 30);
    world.wait(secs(2));
    world.inflict(Fault::Stop(A));
    world.wait(ms(300));
    world.inflict(Fault::Kill(A, ms(10)));
    // The owner gets etcd's word that admits it, but never the write that says that it is back.
    world.inflict(Fault::Lag { from: FIRST, to: Node::Etcd, by: secs(1), span: FOR_GOOD });
    world.wait(ms(1300));
    world.buy_for_good(4);

    world.inflict(Fault::Usurp(SECOND, PARTITION));
    world.separate(&[A], &[SECOND, THIRD], FOR_GOOD);
    world.wait(secs(1));

    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn a_worker_that_was_stopped_still_counts_towards_a_takeover() {
    let mut world = World::selling(workers(2), 10, 3);
    world.wait(secs(2));
    world.inflict(Fault::Stop(A));
    world.wait(secs(1));

    world.inflict(Fault::Kill(A, secs(1)));
    world.inflict(Fault::Kill(B, FOR_GOOD));
    world.inflict(Fault::Kill(FIRST, FOR_GOOD));

    world.wait(secs(10));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_restart_does_not_raise_what_a_silent_host_is_charged() {
    let mut world = World::selling(workers(3), 100, 900);
    world.wait(secs(2));
    let busy = world.occupy();
    let [restarted, lost] = [A, B, C].into_iter().filter(|&it| it != busy).collect::<Vec<_>>()[..] else {
        unreachable!()
    };
    world.inflict(Fault::Stop(restarted));
    world.wait(secs(1));
    world.inflict(Fault::Kill(restarted, ms(10)));
    world.wait(secs(2));

    world.fail_over_without(lost);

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

#[test]
fn a_host_that_vanished_without_runs_is_not_charged_by_the_next_owner() {
    let mut world = World::selling(workers(4), 1, 900);
    world.inflict(Fault::PowerOff(D, FOR_GOOD));
    world.wait(secs(4));

    world.fail_over_without(D);

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn hosts_that_were_all_out_of_reach_serve_again_without_etcd() {
    let mut world = World::selling(workers(4), 1, 3);
    [A, B, C, D].into_iter().for_each(|worker| world.inflict(Fault::Pause(worker, secs(6))));
    world.wait(secs(5));

    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));

    world.wait(secs(3));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn one_tenants_recount_revokes_no_lease_of_anothers() {
    const OTHER: Name = Name { tenant: TenantId(3), function: "upload" };
    let mut world = World::selling(workers(1), 1, 10);
    world.change(Change::Tenant { id: OTHER.tenant, concurrency: 1 });
    world.change(Change::Deploy { name: OTHER, timeout_s: 10 });
    world.wait(secs(3));
    world.lag(FIRST, CALLER, ms(500));
    world.buy(ms(1));
    let slow = world.invoke_at(CALLER, OTHER, ms(1));
    world.wait(ms(1));

    world.buy_at(OTHER_CALLER, ms(1));

    world.wait(ms(700));
    assert!(world.judge.call(slow).succeeded());
}

#[test]
fn a_worker_that_wakes_to_a_closed_link_deposes_nobody() {
    let mut world = World::selling(workers(2), 1, 3);
    world.wait(secs(2));

    world.inflict(Fault::Pause(A, secs(3)));
    // Its new link takes a while.
    world.lag(A, FIRST, ms(60));

    world.wait(secs(5));
    assert_eq!((world.try_to_buy(), world.epoch()), (Ok(Success), 1));
}

#[test]
fn a_worker_that_pauses_while_etcd_is_down_serves_again() {
    let mut world = World::selling(workers(3), 12, 30);
    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));
    world.wait(secs(5));

    world.inflict(Fault::Pause(A, secs(4)));

    world.wait(secs(10));
    let calls: Vec<_> = (0..12).map(|_| world.buy(secs(1))).collect();
    assert!(calls.into_iter().all(|call| world.outcome(call) == Ok(Success)));
}

#[test]
fn a_successor_whose_call_was_lost_calls_again() {
    let mut world = World::selling(workers(3), 1, 3);
    world.inflict(Fault::Deafen(FIRST, FOR_GOOD));
    world.separate(&[SECOND], &[A, B, C], secs(3));
    world.inflict(Fault::Usurp(SECOND, PARTITION));
    world.wait(secs(10));

    world.deploy();

    world.wait(secs(1));
    assert!(world.is_acknowledged());
}
