//! A worker that restarts while its owner has no word from etcd (rule 5).

use super::cast::*;

/// Whether a checkout can run on each worker, when its caller can reach no other.
fn serves_after_restart(mut world: World, is_stopped_first: bool) -> bool {
    world.wait(secs(2));
    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));
    for worker in [A, B, C] {
        if is_stopped_first {
            world.inflict(Fault::Stop(worker));
            world.wait(secs(1));
        }
        world.inflict(Fault::Kill(worker, ms(10)));
        world.wait(secs(3));
    }
    [[B, C], [A, C], [A, B]].iter().all(|others| {
        let mut world = world.clone();
        world.separate(&[CALLER], others, FOR_GOOD);
        world.try_to_buy() == Ok(Success)
    })
}

#[test]
fn each_worker_that_restarts_while_etcd_is_down_serves_again() {
    for is_stopped_first in [false, true] {
        assert!(serves_after_restart(World::selling(workers(3), 3, 30), is_stopped_first));
    }
}

#[test]
fn a_long_absence_while_etcd_is_down_does_not_make_the_next_restart_fatal() {
    let mut world = World::selling(workers(3), 3, 5);
    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));

    for (worker, span) in [(A, secs(35)), (B, secs(3)), (C, secs(35))] {
        world.inflict(Fault::Kill(worker, span));
        world.wait(span + secs(3));

        assert_eq!(world.rush(3, secs(3)), 3);
        world.wait(secs(2));
    }
}

/// A successor gets only [`A`]'s report. That worker restarts, and the old owner admits it on the word of the others.
fn admitted_behind_a_successors_back(others_join_it_after: [Duration; 2]) -> World {
    let mut world = World::selling(workers(3), 1, 30);
    world.separate(&[FIRST], &[Node::Etcd, OTHER_CALLER], FOR_GOOD);
    world.separate(&[CALLER], &[SECOND, THIRD, B, C], FOR_GOOD);
    for (worker, span) in [B, C].into_iter().zip(others_join_it_after) {
        world.separate(&[SECOND, THIRD], &[worker], span);
    }
    world.inflict(Fault::Usurp(SECOND, PARTITION));
    world.wait(ms(200));
    world.separate(&[A], &[SECOND, THIRD], FOR_GOOD);
    world.inflict(Fault::Kill(A, ms(10)));
    world
}

#[test]
fn such_a_worker_is_charged_by_a_successor_that_has_its_old_report() {
    let mut runs = 0;
    for delay in (1500..5000).step_by(50).map(ms) {
        let mut world = admitted_behind_a_successors_back([delay; 2]);
        let first = world.buy(FOR_GOOD);
        world.wait(secs(10));
        let has_begun = world.judge.call(first).host().is_some();

        let second = world.buy_at(OTHER_CALLER, ms(1));

        assert!(world.outcome(second) == Err(HostsSilent) || !has_begun);
        runs += u32::from(has_begun);
    }
    assert!(runs > 0);
}

#[test]
fn an_old_report_establishes_no_successor() {
    let mut world = admitted_behind_a_successors_back([secs(5), FOR_GOOD]);
    world.wait(secs(8));

    world.deploy();

    world.wait(secs(3));
    assert_eq!((world.try_to_buy(), world.is_acknowledged()), (Ok(Success), false));
}
