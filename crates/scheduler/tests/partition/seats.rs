//! How tenants share a partition's seats. One tenant takes all that it legally can, beside a neighbour.

use std::time::Duration;

use lease::tuning::{IN_USE_FOR, UNUSED_AFTER};
use model::{InvokeError, TenantId, VersionId};
use protocol::Denial;

use crate::rig::Rig;

const SECOND: Duration = Duration::from_secs(1);
const HOG: TenantId = TenantId(2);
const NEIGHBOUR: TenantId = TenantId(3);
const OUT_OF_CAPACITY: Denial = Denial::Because(InvokeError::OutOfCapacity);

fn rig(hosts: u32, seats: u16, hogs_limit: u32) -> Rig {
    let mut rig = Rig::with_hosts(hosts, seats, 10 * UNUSED_AFTER);
    rig.add_tenant(HOG, hogs_limit);
    rig.add_tenant(NEIGHBOUR, 100);
    rig
}

/// Begins runs that never end, until one is refused. Returns how many began.
fn flood(rig: &mut Rig, functions: &[VersionId]) -> usize {
    functions.iter().cycle().take_while(|&&function| rig.begin_run(function).is_ok()).count()
}

#[test]
fn runs_leave_a_sixteenth_of_the_seats_however_many_reservations_they_are_under() {
    for reservations in [1, 2, 10] {
        let mut rig = rig(1, 160, 10_000);
        let functions = rig.add_functions(HOG, reservations);
        functions.iter().for_each(|&function| rig.reserve(function, 1000));
        let neighbours = rig.add_functions(NEIGHBOUR, 1);

        assert_eq!(flood(&mut rig, &functions), 150);

        assert_eq!(rig.begin_run(functions[0]).unwrap_err(), OUT_OF_CAPACITY);
        assert_eq!(flood(&mut rig, &neighbours), 10);
    }
}

#[test]
fn they_leave_it_on_every_host_since_a_small_tenant_may_use_only_a_few() {
    let mut rig = rig(8, 32, 10_000);
    let functions = rig.add_functions(HOG, 1);

    flood(&mut rig, &functions);

    assert_eq!(rig.runs_by_host(), [30; 8]);
}

#[test]
fn they_leave_it_beside_provisioned_sandboxes_which_can_all_be_used() {
    let (mut rig, provisioner) = (rig(1, 160, 10_000), TenantId(4));
    rig.add_tenant(provisioner, 100);
    let provisioned = rig.add_functions(provisioner, 1);
    rig.provision(provisioned[0], 48);
    rig.wait(5 * SECOND);
    let (hogs, neighbours) = (rig.add_functions(HOG, 1), rig.add_functions(NEIGHBOUR, 1));

    assert_eq!(flood(&mut rig, &hogs), 105);

    assert_eq!((flood(&mut rig, &neighbours), flood(&mut rig, &provisioned)), (7, 48));
}

#[test]
fn a_flood_does_not_evict_what_small_tenants_are_using() {
    let mut rig = rig(1, 400, 10_000);
    let small: Vec<_> =
        (10..60).map(TenantId).flat_map(|id| rig.add_tenant(id, 10).add_functions(id, 1)).collect();
    let hogs = rig.add_functions(HOG, 1);
    small.iter().for_each(|&function| rig.invoke(function));

    // It leaves a sixteenth of the other 350, so the next tenant to need a seat does not evict one of those either.
    assert_eq!(flood(&mut rig, &hogs), 328);
    let neighbours = rig.add_functions(NEIGHBOUR, 1);
    rig.invoke(neighbours[0]);
    assert!(small.iter().all(|&function| rig.seats_of(function) == 1));
}

#[test]
fn provisioned_sandboxes_beyond_a_fair_share_go_before_a_small_tenants() {
    let mut rig = rig(1, 40, 100);
    let hogs = rig.add_functions(HOG, 1);
    rig.provision(hogs[0], 30);
    rig.wait(5 * SECOND);
    let neighbours = rig.add_functions(NEIGHBOUR, 20);

    neighbours.iter().for_each(|&function| rig.invoke(function));
    rig.wait(5 * SECOND);

    assert!(neighbours.iter().all(|&function| rig.seats_of(function) == 1));
    assert_eq!(rig.seats_of(hogs[0]), 20);
}

#[test]
fn while_a_host_is_down_shares_are_of_the_seats_that_are_left() {
    let mut rig = Rig::new(2, 2, 32, 10 * UNUSED_AFTER);
    rig.add_tenant(HOG, 100).add_tenant(NEIGHBOUR, 100);
    let (hogs, neighbours) = (rig.add_functions(HOG, 1), rig.add_functions(NEIGHBOUR, 8));
    rig.dead_workers.push(1);
    rig.wait(5 * SECOND);
    rig.provision(hogs[0], 32);
    rig.wait(5 * SECOND);

    neighbours.iter().for_each(|&function| rig.invoke(function));
    rig.wait(5 * SECOND);

    assert!(neighbours.iter().all(|&function| rig.seats_of(function) == 1));
}

#[test]
fn provisioned_sandboxes_that_were_starting_on_a_host_that_died_are_replaced() {
    let mut rig = Rig::new(2, 2, 32, 10 * UNUSED_AFTER);
    let functions = rig.add_tenant(NEIGHBOUR, 2).add_functions(NEIGHBOUR, 1);
    rig.hanging_inits.push(functions[0]);
    rig.provision(functions[0], 2);
    rig.wait(SECOND);
    rig.dead_workers.push(1);
    rig.wait(5 * SECOND);

    // The dead worker's own table still has one.
    assert_eq!(rig.seats_of(functions[0]), 3);
}

#[test]
fn a_tenant_that_provisions_one_sandbox_for_each_function_keeps_its_whole_share() {
    let mut rig = rig(1, 32, 100);
    let (hogs, neighbours) = (rig.add_functions(HOG, 1), rig.add_functions(NEIGHBOUR, 13));
    rig.provision(hogs[0], 13);

    neighbours.iter().for_each(|&function| rig.provision(function, 1));
    rig.wait(5 * SECOND);

    assert!(neighbours.iter().map(|&function| rig.seats_of(function)).sum::<usize>() >= 12);
}

#[test]
fn a_tenant_that_keeps_every_seat_in_use_gives_way_to_a_neighbours_provisioning() {
    let mut rig = rig(2, 20, 2);
    let (hogs, neighbours) = (rig.add_functions(HOG, 40), rig.add_functions(NEIGHBOUR, 1));
    hogs.iter().for_each(|&function| rig.invoke(function));

    rig.provision(neighbours[0], 4);
    rig.wait(SECOND);

    assert_eq!(rig.seats_of(neighbours[0]), 4);
}

#[test]
fn provisioning_within_a_fair_share_may_evict_what_small_tenants_have_left_idle() {
    let mut rig = rig(1, 32, 100);
    let small: Vec<_> =
        (10..30).map(TenantId).flat_map(|id| rig.add_tenant(id, 10).add_functions(id, 1)).collect();
    small.iter().for_each(|&function| rig.invoke(function));
    rig.wait(IN_USE_FOR + SECOND);
    let (hogs, neighbours) = (rig.add_functions(HOG, 1), rig.add_functions(NEIGHBOUR, 1));
    (0..12).for_each(|_| _ = rig.begin_run(hogs[0]).unwrap());

    rig.provision(neighbours[0], 4);
    rig.wait(SECOND);

    assert_eq!(rig.seats_of(neighbours[0]), 4);
}

#[test]
fn a_tenant_that_cycles_through_functions_evicts_its_own() {
    let mut rig = rig(2, 20, 2);
    let (hogs, neighbours) = (rig.add_functions(HOG, 100), rig.add_functions(NEIGHBOUR, 3));
    neighbours.iter().for_each(|&function| rig.invoke(function));
    rig.wait(UNUSED_AFTER - 10 * SECOND);

    hogs.iter().for_each(|&function| rig.invoke(function));

    assert!(neighbours.iter().all(|&function| rig.seats_of(function) == 1));
}

#[test]
fn a_sale_on_full_hosts_takes_what_large_tenants_have_borrowed_and_spares_small_ones() {
    let (mut rig, seller) = (rig(8, 50, 10_000), TenantId(4));
    rig.add_tenant(seller, 10_000);
    let small: Vec<_> =
        (10..30).map(TenantId).flat_map(|id| rig.add_tenant(id, 10).add_functions(id, 1)).collect();
    small.iter().for_each(|&function| rig.invoke(function));
    rig.add_functions(HOG, 380).into_iter().for_each(|function| rig.invoke(function));
    let checkout = rig.add_functions(seller, 1)[0];
    rig.wait(IN_USE_FOR);

    assert!((0..320).all(|_| rig.begin_run(checkout).is_ok()));

    assert!(small.iter().all(|&function| rig.seats_of(function) == 1));
}

#[test]
fn inits_that_hang_are_held_to_the_tenants_limit_and_make_way_for_its_next_version() {
    let mut rig = rig(4, 20, 8);
    let functions = rig.add_functions(HOG, 12);
    let (&working, hanging) = functions.split_last().unwrap();
    for &function in hanging {
        rig.hanging_inits.push(function);
        rig.provision(function, 8);
        rig.wait(2 * SECOND);
        rig.provision(function, 0);
        assert!(functions.iter().map(|&it| rig.seats_of(it)).sum::<usize>() <= 8);
    }

    rig.provision(working, 8);
    rig.wait(2 * IN_USE_FOR);

    assert_eq!(rig.seats_of(working), 8);
}

#[test]
fn a_start_that_nobody_waits_for_is_evicted_like_an_idle_sandbox() {
    let mut rig = rig(1, 1, 8);
    let (hogs, neighbours) = (rig.add_functions(HOG, 1), rig.add_functions(NEIGHBOUR, 1));
    rig.hanging_inits.push(hogs[0]);
    rig.provision(hogs[0], 1);
    rig.wait(SECOND);
    rig.provision(hogs[0], 0);

    rig.invoke(neighbours[0]);
}

#[test]
fn a_borrowers_search_that_ended_at_a_small_tenant_does_not_cut_short_the_searches_of_others() {
    let mut rig = rig(1, 400, 10_000);
    let small: Vec<_> =
        (10..310).map(TenantId).flat_map(|id| rig.add_tenant(id, 10).add_functions(id, 1)).collect();
    let (hog, neighbours) = (rig.add_functions(HOG, 1)[0], rig.add_functions(NEIGHBOUR, 20));
    small.iter().for_each(|&function| rig.invoke(function));
    rig.wait(IN_USE_FOR + SECOND);
    let kept = |rig: &Rig| small.iter().map(|&function| rig.seats_of(function)).sum::<usize>();

    // All of this is within one tick. The hog's last run finds nothing to evict but a small tenant's sandbox.
    let runs: Vec<_> = (0..101).map(|_| rig.begin_run(hog).unwrap()).collect();
    runs.into_iter().for_each(|(lease, sandbox)| rig.finish(lease, sandbox));
    assert_eq!(kept(&rig), 299);
    neighbours.iter().for_each(|&function| rig.invoke(function));

    assert_eq!((kept(&rig), rig.seats_of(hog)), (299, 81));
}

#[test]
fn in_a_large_partition_the_few_sandboxes_that_are_not_in_use_are_found() {
    let mut rig = rig(4, 1000, 10_000);
    let small: Vec<_> =
        (10..210).map(TenantId).flat_map(|id| rig.add_tenant(id, 10).add_functions(id, 20)).collect();
    let neighbours = rig.add_functions(NEIGHBOUR, 8);
    small.iter().for_each(|&function| rig.invoke(function));
    rig.wait(IN_USE_FOR + SECOND);
    let in_use = || small.chunks(500).flat_map(|functions| &functions[1..]);
    in_use().for_each(|&function| rig.invoke(function));
    rig.wait(SECOND);

    neighbours.iter().for_each(|&function| rig.invoke(function));

    assert!(in_use().chain(&neighbours).all(|&function| rig.seats_of(function) == 1));
}
