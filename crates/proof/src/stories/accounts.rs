//! An account's limit counts all of its runs, whatever has changed since they began (rule 2).

use super::cast::*;

const SEARCH: Name = Name { tenant: TOLLGATE, function: "search" };

#[test]
fn a_reservation_that_is_moved_brings_no_more_runs() {
    let mut world = World::selling(workers(4), 4, 30);
    world.buy_for_good(4);
    world.reserve(Some(0));
    reserve_for_search(&mut world, 4);

    assert_eq!(search(&mut world), Err(TenantAtLimit));
    world.wait(secs(30));
    assert_eq!(search(&mut world), Ok(Success));
}

#[test]
fn a_silent_host_is_charged_to_the_account_for_a_lowered_reservation() {
    let mut world = one_run_on_a_silent_host(|world| world.reserve(Some(0)));

    assert_eq!(search(&mut world), Err(HostsSilent));
    world.wait(secs(35));
    assert_eq!(search(&mut world), Ok(Success));
}

#[test]
fn a_silent_host_is_charged_to_the_account_for_a_deleted_function() {
    let mut world = one_run_on_a_silent_host(|world| world.change(Change::Delete(CHECKOUT)));

    assert_eq!(search(&mut world), Err(HostsSilent));
    world.wait(secs(35));
    assert_eq!(search(&mut world), Ok(Success));
}

#[test]
fn a_silent_host_costs_an_account_that_changed_nothing_only_its_allowances() {
    let mut world = World::selling(workers(4), 1, 30);
    world.change(Change::Tenant { id: TOLLGATE, concurrency: 5 });
    reserve_for_search(&mut world, 4);
    world.fail_over_without(A);

    let searches = [(); 2].map(|()| world.invoke_at(CALLER, SEARCH, secs(1)));

    assert_eq!(searches.map(|call| world.outcome(call)), [Ok(Success); 2]);
}

#[test]
fn a_function_that_is_deleted_while_a_host_is_silent_blocks_no_other_in_a_large_account() {
    const BRIEF: Name = Name { tenant: TOLLGATE, function: "brief" };
    let mut world = World::selling(workers(4), 20, 900);
    world.change(Change::Tenant { id: TOLLGATE, concurrency: 1000 });
    world.fail_over_without(A);
    world.change(Change::Deploy { name: BRIEF, timeout_s: 3 });
    world.change(Change::Reserve(BRIEF, Some(20)));
    world.wait(secs(1));

    world.change(Change::Delete(BRIEF));
    reserve_for_search(&mut world, 1);

    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn runs_that_are_left_behind_are_charged_to_the_account() {
    let mut world = World::selling(Setup { partitions: 2, ..workers(4) }, 1, 30);
    world.occupy();
    world.change(Change::MoveTenant(TOLLGATE, PartitionId(1)));
    world.wait(secs(3));
    world.reserve(Some(0));
    reserve_for_search(&mut world, 1);

    assert_eq!(search(&mut world), Err(HostsSilent));
}

fn one_run_on_a_silent_host(give_up_the_reservation: fn(&mut World)) -> World {
    let mut world = World::selling(workers(3), 1, 30);
    let busy = world.occupy();
    give_up_the_reservation(&mut world);
    reserve_for_search(&mut world, 1);
    world.fail_over_without(busy);
    world.wait(secs(10));
    world
}

fn reserve_for_search(world: &mut World, limit: u32) {
    world.change(Change::Deploy { name: SEARCH, timeout_s: 3 });
    world.change(Change::Reserve(SEARCH, Some(limit)));
    world.wait(secs(1));
}

fn search(world: &mut World) -> Result<Ending, InvokeError> {
    let call = world.invoke_at(CALLER, SEARCH, ms(1));
    world.outcome(call)
}
