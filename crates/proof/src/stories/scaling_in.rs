//! Many workers stop in good order and never return, and the owner is lost soon afterwards (rule 5).

use super::cast::*;

/// Each exits as a real worker does, the moment that it hears that no owner would charge it.
fn scale_in(world: &mut World, leavers: &[Node]) {
    leavers.iter().for_each(|&worker| world.inflict(Fault::Stop(worker)));
    let mut running = leavers.to_vec();
    while !running.is_empty() {
        world.wait(ms(1));
        let has_finished = |worker: &mut Node| !world.workers[worker].scheduler.would_be_charged();
        for worker in running.extract_if(.., has_finished).collect::<Vec<_>>() {
            world.inflict(Fault::PowerOff(worker, FOR_GOOD));
        }
    }
}

fn five_workers(limit: u32) -> World {
    let mut world = World::selling(workers(5), limit, 30);
    world.wait(secs(2));
    world
}

#[test]
fn a_scale_in_leaves_enough_hosts_for_a_takeover() {
    for batches in [&[&[C, D, E][..]][..], &[&[C], &[D], &[E]], &[&[B, C], &[D], &[E]]] {
        let mut world = five_workers(1);
        batches.iter().for_each(|leavers| scale_in(&mut world, leavers));

        world.inflict(Fault::Kill(FIRST, secs(1)));

        world.wait(secs(1));
        assert_eq!(world.try_to_buy(), Ok(Success), "{batches:?}");
    }
}

#[test]
fn no_worker_exits_between_the_record_of_its_stop_and_the_smaller_roster() {
    // Three leave the ring as they begin to stop, so a change is already due. With two, the stop alone makes it so.
    for leavers in [&[C, D, E][..], &[D, E]] {
        let mut world = five_workers(1);
        world.lag(FIRST, Node::Etcd, ms(200));

        scale_in(&mut world, leavers);

        assert_eq!(world.roster(), 5 - leavers.len());
    }
}

#[test]
fn a_scale_in_leaves_enough_hosts_to_lose_one_more_with_the_owner() {
    let mut world = five_workers(10);
    scale_in(&mut world, &[D, E]);

    world.fail_over_without(A);

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn workers_that_stopped_before_their_successors_began_hold_up_no_takeover() {
    let mut world = World::selling(workers(2), 1, 30);
    world.inflict(Fault::PowerOff(B, secs(40)));
    world.wait(secs(35));
    scale_in(&mut world, &[A]);

    world.inflict(Fault::Kill(FIRST, secs(1)));

    world.wait(secs(10));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_run_keeps_its_slot_and_its_host_stays_on_the_roster_through_a_scale_in() {
    let mut world = five_workers(1);
    let busy = world.occupy();
    let idle: Vec<_> = [A, B, C, D, E].into_iter().filter(|&it| it != busy).take(2).collect();
    world.inflict(Fault::Stop(busy));
    scale_in(&mut world, &idle);

    world.fail_over_without(busy);

    assert_eq!((world.roster(), world.try_to_buy()), (3, Err(HostsSilent)));
}

#[test]
fn hosts_that_left_in_a_scale_in_give_no_deposed_owner_a_majority() {
    let mut world = five_workers(1);
    [C, D, E].into_iter().for_each(|worker| world.inflict(Fault::Stop(worker)));
    world.wait(secs(1));
    world.separate(&[FIRST], &[Node::Etcd], FOR_GOOD);
    world.schism(&[C, D, E]);
    [C, D, E].into_iter().for_each(|worker| world.inflict(Fault::Kill(worker, ms(10))));
    world.wait(secs(5));

    let calls = [CALLER, OTHER_CALLER].map(|caller| world.buy_at(caller, FOR_GOOD));

    world.wait(secs(2));
    assert_eq!(calls.map(|call| world.judge.call(call).host().is_some()), [false, true]);
}

#[test]
fn a_third_of_the_workers_restart_without_leaving_the_roster() {
    let mut world = World::selling(workers(6), 1, 30);
    world.wait(secs(2));

    scale_in(&mut world, &[A, B]);

    world.wait(secs(5));
    assert_eq!(world.roster(), 6);
}
