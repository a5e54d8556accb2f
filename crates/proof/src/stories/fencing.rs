//! A host that has no owner ends its runs, so that others can have their slots (rule 6).

use super::cast::*;

/// The one slot of a function with a long timeout is taken, on the worker that is returned.
fn one_long_run(setup: Setup) -> (World, Node) {
    let mut world = World::selling(Setup { drift: true, ..setup }, 1, 900);
    let busy = world.occupy();
    (world, busy)
}

impl World {
    /// Asks without a break, so that the slot is taken as soon as it is given away. Returns how long that took.
    #[track_caller]
    fn until_a_slot_is_free(&mut self, caller: Node) -> Duration {
        let began = self.now;
        while self.now - began < secs(40) {
            let call = self.buy_at(caller, FOR_GOOD);
            while self.judge.call(call).answer.is_none() && self.now - began < secs(40) {
                self.wait(ms(1));
                if self.judge.call(call).host().is_some() {
                    return self.now - began;
                }
            }
        }
        FOR_GOOD
    }
}

#[test]
fn a_long_run_goes_on_through_takeovers_and_an_outage_of_etcd() {
    let mut world = World::selling(three_zones(), 1, 900);
    let call = world.buy(secs(90));
    for _ in 0..3 {
        world.inflict(Fault::Kill(world.owner(PARTITION), secs(1)));
        world.wait(secs(10));
    }
    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));

    assert_eq!(world.outcome(call), Ok(Success));
}

#[test]
fn a_long_run_on_a_draining_host_goes_on_through_a_takeover() {
    let mut world = World::selling(three_zones(), 1, 900);
    let call = world.buy(secs(90));
    world.order(&[world.worker_of(call)], Some(HostOrder::Drain));
    world.wait(secs(35));
    world.inflict(Fault::Kill(FIRST, secs(1)));

    assert_eq!(world.outcome(call), Ok(Success));
}

#[test]
fn a_host_that_is_cut_off_from_placement_fences_itself() {
    let mut world = World::selling(three_zones(), 1, 900);
    let call = world.buy(FOR_GOOD);
    world.separate(&[world.worker_of(call)], &[FIRST, SECOND, THIRD], FOR_GOOD);

    assert!(world.until_a_slot_is_free(CALLER) < secs(23));
    assert_eq!(world.outcome(call), Ok(PlatformError));
}

#[test]
fn a_vanished_host_does_not_hold_a_slot_for_a_whole_timeout() {
    let mut world = World::selling(workers(3), 1, 900);
    let busy = world.occupy();

    world.inflict(Fault::PowerOff(busy, FOR_GOOD));

    world.wait(secs(23));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_paused_worker_is_fenced_by_its_guard() {
    let (mut world, busy) = one_long_run(three_zones());
    world.wait(secs(30));
    world.inflict(Fault::Pause(busy, secs(40)));

    assert!(world.until_a_slot_is_free(CALLER) < secs(23));
    world.wait(secs(30));
}

#[test]
fn an_owner_that_is_cut_off_with_its_zone_renews_no_lease() {
    let mut world = World::selling(Setup { drift: true, ..three_zones() }, 3, 900);
    world.buy_for_good(3);
    world.wait(secs(10));
    world.cut_off_zone_of(FIRST, secs(40));

    assert!(world.until_a_slot_is_free(OTHER_CALLER) < secs(25));
    world.wait(secs(30));
}

#[test]
fn a_successor_that_is_not_alone_renews_no_lease() {
    let (mut world, busy) = one_long_run(three_zones());
    let loyal: Vec<_> = world.setup.worker_nodes().filter(|&worker| worker != busy).collect();
    world.schism(&loyal);

    assert!(world.until_a_slot_is_free(CALLER) < secs(23));
}

#[test]
fn a_lease_that_lapsed_during_an_init_never_runs() {
    let (setup, placements) = (Setup { init_time: secs(30), ..three_zones() }, [FIRST, SECOND, THIRD]);
    let mut world = World::selling(setup, 1, 900);
    world.buy(FOR_GOOD);
    let (&busy, _) = world.workers.iter().find(|(_, worker)| !worker.sandboxes.is_empty()).unwrap();
    world.separate(&[busy], &placements, secs(25));
    world.wait(secs(23));

    std::sync::Arc::make_mut(&mut world.setup).init_time = Duration::ZERO;
    let second = world.buy(FOR_GOOD);
    world.wait(secs(10));

    assert!(world.judge.call(second).host().is_some());
}

#[test]
fn a_run_whose_worker_wakes_within_its_lease_is_answered() {
    let mut world = World::selling(workers(3), 1, 60);
    let checkout = world.buy(secs(5));

    world.inflict(Fault::Pause(world.worker_of(checkout), secs(17)));

    assert_eq!(world.outcome(checkout), Ok(Success));
}

#[test]
fn a_machine_that_was_frozen_with_its_clock_kills_the_runs_whose_slots_are_free() {
    for loses_owner in [false, true] {
        let (mut world, frozen) = one_long_run(three_zones());
        world.inflict(Fault::Freeze(frozen, secs(28)));
        if loses_owner {
            world.inflict(Fault::Kill(world.owner(PARTITION), secs(1)));
        }
        world.wait(secs(29));

        assert_eq!(world.try_to_buy(), Ok(Success));
    }
}

#[test]
fn a_shorter_freeze_costs_no_run() {
    let mut world = World::selling(three_zones(), 1, 900);
    let call = world.buy(secs(60));
    world.inflict(Fault::Freeze(world.worker_of(call), secs(10)));

    assert_eq!(world.outcome(call), Ok(Success));
}

#[test]
fn an_owner_that_is_frozen_with_its_clock_serves_no_old_version() {
    super::known_issues::thaw_after_a_deploy(1, C, &[FIRST]);
}

#[test]
fn nor_does_one_that_is_frozen_together_with_the_rest_of_its_machine() {
    super::known_issues::thaw_after_a_deploy(3, A, &[FIRST, CALLER, A]);
}

/// No link closes, and the one worker that still follows the owner has heartbeats waiting for it.
#[test]
fn nor_does_one_whose_freeze_was_short() {
    let mut world = World::selling(Setup { machines: 3, ..workers(3) }, 3, 3);
    world.separate(&[FIRST, CALLER, C], &[Node::Etcd, SECOND, THIRD, A, B], FOR_GOOD);
    world.inflict(Fault::Freeze(FIRST, ms(1200)));
    world.deploy();
    world.wait(ms(2800));
    assert!(world.is_acknowledged());

    _ = world.try_to_buy();
}

#[test]
fn a_witness_costs_one_round_trip_and_a_silent_one_fails_nobody() {
    for (count, machines) in [(3, 3), (3, 2), (1, 2)] {
        let mut world = World::selling(Setup { machines, ..workers(count) }, 100, 1);
        world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));
        assert_eq!(world.try_to_buy(), Ok(Success));
        let began = world.now;
        assert_eq!(world.try_to_buy(), Ok(Success));
        assert!(world.now - began < ms(5), "it took {:?}", world.now - began);

        for silent in world.setup.worker_nodes().filter(|_| count > 1) {
            world.inflict(Fault::Pause(silent, ms(900)));
            world.wait(ms(10));
            assert_eq!(world.try_to_buy(), Ok(Success));
            world.wait(secs(2));
        }
    }
}
