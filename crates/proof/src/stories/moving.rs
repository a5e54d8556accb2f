//! Tenants and hosts that change partition (rule 11).

use super::cast::*;

const NEXT: PartitionId = PartitionId(1);

#[test]
fn a_tenant_at_its_limit_moves_without_one_failed_invoke() {
    let mut world = two_cells(2, 10);
    let (short, long) = (world.buy(ms(100)), world.buy(secs(5)));

    world.move_tollgate(NEXT);

    assert_eq!(world.outcome(short), Ok(Success));
    for _ in 0..5 {
        let next = world.buy(ms(100));
        assert_eq!(world.outcome(next), Ok(Success));
        assert!([B, D, Node::Worker(5)].contains(&world.worker_of(next)));
    }
    assert_eq!(world.outcome(long), Ok(Success));
    world.wait(secs(1));
    assert_eq!((world.outage(), world.sandboxes()), (None, 1));
}

#[test]
fn runs_that_are_left_behind_count_in_the_new_partition() {
    let mut world = two_cells(1, 10);
    world.share_only(1);
    world.occupy();
    world.move_tollgate(NEXT);
    assert_eq!(world.try_to_buy(), Err(HostsSilent));
}

#[test]
fn they_count_in_whichever_pool_their_function_is_in() {
    let mut world = two_cells(1, 10);
    world.share_only(1);
    world.occupy();
    world.move_tollgate(NEXT);
    world.reserve(None);
    assert_eq!(world.try_to_buy(), Err(HostsSilent));
}

#[test]
fn nothing_is_granted_while_the_hand_over_is_on_its_way_to_etcd() {
    let mut world = two_cells(1, 10);
    world.lag(FIRST, Node::Etcd, ms(100));
    world.move_tollgate(NEXT);
    world.wait(ms(120));

    world.buy(FOR_GOOD);
    world.deploy();
    world.buy(FOR_GOOD);
    world.wait(ms(500));

    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn a_tenant_stays_and_is_served_while_its_owner_cannot_reach_etcd() {
    let mut world = two_cells(1, 10);
    world.inflict(Fault::Cut(vec![FIRST], vec![Node::Etcd], FOR_GOOD));
    world.move_tollgate(NEXT);
    assert_eq!((world.try_to_buy(), world.home()), (Ok(Success), PARTITION));
}

#[test]
fn a_tenant_stays_while_a_silent_host_may_hold_its_runs() {
    let mut world = two_cells(1, 30);
    let busy = world.occupy();
    world.fail_over_without(busy);
    world.wait(secs(1));

    world.move_tollgate(NEXT);

    assert_eq!((world.try_to_buy(), world.home()), (Err(HostsSilent), PARTITION));
}

#[test]
fn a_tenant_stays_while_a_deposed_owner_may_answer_for_it() {
    let mut world = two_cells(0, 1);
    world.inflict(Fault::Deafen(FIRST, FOR_GOOD));
    world.separate(&[THIRD], &[CALLER], FOR_GOOD);
    world.inflict(Fault::Usurp(THIRD, PARTITION));
    world.wait(ms(100));

    world.move_tollgate(NEXT);
    world.reserve(Some(1));

    assert_eq!((world.try_to_buy(), world.home()), (Err(FunctionAtLimit), PARTITION));
}

#[test]
fn a_successor_answers_for_the_runs_of_a_tenant_that_has_left() {
    let mut world = two_cells(1, 30);
    let busy = world.occupy();
    world.move_tollgate(NEXT);

    world.fail_over_without(busy);

    world.wait(secs(5));
    assert_eq!(world.try_to_buy(), Err(HostsSilent));
    world.wait(secs(30));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_second_move_waits_until_nothing_is_left_of_the_first() {
    let mut world = World::selling(Setup { partitions: 3, ..workers(3) }, 1, 30);
    world.occupy();

    world.move_tollgate(PartitionId(0));
    world.move_tollgate(NEXT);

    assert_eq!((world.try_to_buy(), world.home()), (Err(HostsSilent), PartitionId(0)));
}

#[test]
fn a_host_moves_when_its_runs_have_ended_and_stays_moved_after_a_restart() {
    let mut world = two_cells(1, 10);
    let running = world.buy(secs(2));
    let worker = world.worker_of(running);

    world.change(Change::MoveHost(HostId(worker.index().into()), NEXT));
    world.wait(secs(1));
    assert_eq!(world.roster(), 3);

    assert_eq!(world.outcome(running), Ok(Success));
    world.wait(ms(200));
    assert_eq!((world.roster(), world.outage()), (2, None));

    world.inflict(Fault::Kill(worker, ms(10)));
    world.wait(ms(200));
    assert_eq!((world.roster(), world.outage()), (2, None));
}

/// Three hosts in each.
fn two_cells(limit: u32, timeout_s: u32) -> World {
    World::selling(Setup { partitions: 2, ..workers(6) }, limit, timeout_s)
}

impl World {
    fn move_tollgate(&mut self, partition: PartitionId) {
        self.change(Change::MoveTenant(TOLLGATE, partition));
        self.wait(ms(20));
    }

    fn home(&self) -> PartitionId {
        self.etcd.catalog.accounts[&TOLLGATE].home()
    }
}
