//! Each of these is expected to fail, and is in the README.

use super::cast::*;

#[test]
#[should_panic = "WithinTheLimit"]
fn a_machine_that_is_frozen_with_its_clock_takes_no_function_over_its_limit() {
    let mut world = World::selling(workers(3), 1, 3);
    let frozen = world.occupy();
    world.inflict(Fault::Freeze(frozen, secs(7)));
    world.wait(secs(6));

    world.buy(FOR_GOOD);

    world.wait(secs(2));
}

/// The owner, a front-end and this worker are parted from the rest, which take over and acknowledge a new version.
pub fn thaw_after_a_deploy(machines: u16, worker: Node, frozen: &[Node]) {
    let mut world = World::selling(Setup { machines, ..workers(3) }, 3, 3);
    let others = [Node::Etcd, SECOND, THIRD, A, B, C].into_iter().filter(|&it| it != worker);
    world.separate(&[FIRST, CALLER, worker], &others.collect::<Vec<_>>(), FOR_GOOD);
    frozen.iter().for_each(|&node| world.inflict(Fault::Freeze(node, secs(5))));
    world.deploy();
    world.wait(ms(5500));
    assert!(world.is_acknowledged());

    _ = world.try_to_buy();
}

#[test]
#[should_panic = "NothingStale"]
fn two_machines_that_are_frozen_and_cut_off_together_serve_no_old_version() {
    thaw_after_a_deploy(3, C, &[FIRST, CALLER, C]);
}

#[test]
#[should_panic = "HostsSilent"]
fn a_tenant_that_has_just_moved_gets_429_for_its_excess() {
    let mut world = World::selling(Setup { partitions: 2, ..workers(6) }, 1, 10);
    world.occupy();

    world.change(Change::MoveTenant(TOLLGATE, PartitionId(1)));

    world.wait(ms(100));
    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
#[should_panic = "Unavailable"]
fn a_tenant_is_served_if_etcd_fails_just_as_it_is_handed_over() {
    let mut world = World::selling(Setup { partitions: 2, ..workers(6) }, 1, 10);
    world.lag(FIRST, Node::Etcd, ms(100));
    world.change(Change::MoveTenant(TOLLGATE, PartitionId(1)));
    world.wait(ms(140));

    world.inflict(Fault::Pause(Node::Etcd, FOR_GOOD));

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
#[should_panic = "HostsSilent"]
fn the_slot_of_a_vanished_host_is_free_within_seconds() {
    let mut world = World::selling(workers(3), 1, 900);
    let busy = world.occupy();

    world.inflict(Fault::PowerOff(busy, FOR_GOOD));

    world.wait(secs(5));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
#[should_panic = "it was cut short"]
fn an_invoke_is_never_begun_too_late_for_its_handler() {
    let mut world = World::selling(workers(3), 1, 30);
    let first = world.buy(ms(500));
    world.inflict(Fault::Pause(world.worker_of(first), ms(2500)));

    let second = world.buy(secs(28));

    assert!(matches!(world.outcome(second), Ok(Success) | Err(_)), "it was cut short");
}
