//! More invokes than an owner or its workers can serve.

use model::InvokeError::{OutOfCapacity, Overloaded};

use super::cast::*;

const NEIGHBOUR: Name = Name { tenant: TenantId(3), function: "neighbour" };

/// It serves 1,000 acquires a second.
fn with_a_slow_owner(acquire_window: usize) -> World {
    with_a_neighbour(Setup { seats: 16, acquires_per_tick: Some(10), acquire_window, ..workers(3) })
}

fn with_a_neighbour(setup: Setup) -> World {
    let mut world = World::selling(setup, 1000, 10);
    world.change(Change::Tenant { id: NEIGHBOUR.tenant, concurrency: 1000 });
    world.change(Change::Deploy { name: NEIGHBOUR, timeout_s: 10 });
    world.wait(secs(1));
    world
}

impl World {
    fn send_checkouts(&mut self, count: usize) -> Vec<CallId> {
        (0..count).map(|_| self.invoke_at(CALLER, CHECKOUT, Duration::ZERO)).collect()
    }
}

#[test]
fn a_burst_waits_and_none_of_it_is_shed() {
    let mut world = with_a_slow_owner(100);
    for call in world.send_checkouts(1000) {
        assert_eq!(world.outcome(call), Ok(Success));
    }
}

#[test]
fn a_flood_is_refused_by_its_caller_and_delays_no_other_tenant() {
    let mut world = with_a_slow_owner(100);
    let mut flood = Vec::new();
    let mut refused_at_once = 0;
    for _ in 0..100 {
        let calls = world.send_checkouts(100);
        refused_at_once += calls.iter().filter(|&&call| world.judge.call(call).answer.is_some()).count();
        flood.extend(calls);
        let neighbours = world.invoke_at(CALLER, NEIGHBOUR, Duration::ZERO);
        world.wait(ms(20));
        assert!(world.judge.call(neighbours).succeeded());
    }
    world.wait(ms(1500));

    let served = flood.iter().filter(|&&call| world.judge.call(call).succeeded()).count();
    let refused =
        flood.iter().filter(|&&call| world.judge.call(call).answer == Some(Err(Overloaded))).count();
    assert_eq!(served + refused, flood.len());
    assert!(served >= 2500, "the owner had time for about 2,900, and served {served}");
    assert!(refused_at_once == refused, "the owner had to refuse {}", refused - refused_at_once);
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn an_owner_sheds_what_has_waited_too_long_in_its_own_queue() {
    let mut world = with_a_slow_owner(5000);
    let flood = world.send_checkouts(2000);
    let neighbours = world.invoke_at(CALLER, NEIGHBOUR, Duration::ZERO);

    assert_eq!(world.outcome(neighbours), Ok(Success));
    assert_eq!(world.outcome(flood[900]), Ok(Success));
    assert_eq!(world.outcome(flood[1100]), Err(Overloaded));
}

#[test]
fn acquires_that_wait_for_a_recount_do_not_fill_the_window() {
    let mut world = with_a_slow_owner(10);
    world.reserve(Some(1));
    let call = world.buy(FOR_GOOD);
    world.wait(ms(100));
    world.lag(world.worker_of(call), FIRST, ms(80));
    let excess = world.send_checkouts(10);
    world.wait(ms(5));

    let neighbours = world.invoke_at(CALLER, NEIGHBOUR, Duration::ZERO);
    world.wait(ms(30));

    assert!(world.judge.call(neighbours).host().is_some());
    assert_eq!(world.judge.call(excess[0]).answer, None);
}

#[test]
fn the_queued_acquires_of_a_caller_that_has_gone_get_no_leases() {
    let mut world = with_a_slow_owner(1000);
    world.send_checkouts(1000);
    world.wait(ms(1));

    world.inflict(Fault::Kill(CALLER, FOR_GOOD));
    world.wait(ms(50));

    assert!(!world.placements[&FIRST].protocol.has_queued());
}

#[test]
fn a_tenant_below_its_share_waits_for_a_seat_that_another_has_borrowed() {
    let mut world = with_a_neighbour(Setup { seats: 4, ..workers(1) });
    (0..4).for_each(|_| _ = world.invoke_at(CALLER, CHECKOUT, ms(500)));
    world.wait(ms(100));

    let call = world.invoke_at(CALLER, NEIGHBOUR, Duration::ZERO);

    assert_eq!(world.outcome(call), Ok(Success));
}

#[test]
fn one_tenant_always_leaves_a_sixteenth_of_the_seats_for_a_neighbour() {
    let mut world = with_a_neighbour(Setup { seats: 160, ..workers(2) });

    let flood = world.buy_for_good(321);

    assert_eq!(world.outcome(flood[320]), Err(OutOfCapacity));
    assert_eq!(flood.iter().filter(|&&call| world.judge.call(call).host().is_some()).count(), 300);
    let call = world.invoke_at(CALLER, NEIGHBOUR, Duration::ZERO);
    assert_eq!(world.outcome(call), Ok(Success));
}

#[test]
fn a_queue_of_starts_does_not_keep_a_neighbour_from_being_provisioned() {
    let setup = Setup { hosts_per_worker: 8, seats: 64, start_permits: 2, init_time: ms(500), ..workers(1) };
    let mut world = with_a_neighbour(setup);
    let flood = |world: &mut World, steps| {
        for _ in 0..steps {
            world.invoke_at(CALLER, CHECKOUT, FOR_GOOD);
            world.wait(ms(20));
        }
    };
    flood(&mut world, 200);

    world.change(Change::Provision(NEIGHBOUR, 1));
    flood(&mut world, 50);

    let (_, version) = NEIGHBOUR.resolve(&world.etcd.catalog.accounts[&NEIGHBOUR.tenant]).unwrap();
    let owner = &world.placements[&FIRST].protocol;
    assert_eq!(owner.initialized(PartitionId(0), version.id, world.clock(FIRST)), Some(1));
}
