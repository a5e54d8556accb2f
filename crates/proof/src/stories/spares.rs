//! A lease is on a caller's shelf while something changes. The judge knows no excuse for spares.

use super::cast::*;

const SHELF_LIFE: Duration = ms(200);

/// The first caller holds a spare.
fn stocked(limit: u32) -> World {
    let mut world = World::selling(Setup { shelf_life: SHELF_LIFE, ..workers(3) }, limit, 3);
    (0..2).for_each(|_| _ = world.buy_at(OTHER_CALLER, ms(50)));
    world.wait(secs(2));
    (0..2).for_each(|_| assert_eq!(world.try_to_buy(), Ok(Success)));
    assert!(world.unfinished_business().is_some());
    world
}

#[test]
fn an_invoke_with_a_spare_does_not_wait_for_the_owner() {
    let mut world = stocked(3);
    world.lag(CALLER, FIRST, ms(100));
    let call = world.buy(ms(1));
    world.wait(ms(1));
    assert!(world.judge.call(call).succeeded());
}

#[test]
fn an_alias_is_not_acknowledged_while_a_spare_could_run_the_old_version() {
    let mut world = stocked(3);
    world.deploy();
    world.wait(SHELF_LIFE / 2);
    assert!(!world.is_acknowledged());
    world.wait(SHELF_LIFE);
    assert!(world.is_acknowledged());
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_spare_does_not_outlive_a_lowered_limit() {
    let mut world = stocked(3);
    world.change(Change::Reserve(CHECKOUT, Some(0)));
    while !world.is_acknowledged() {
        world.wait(ms(1));
    }
    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn another_caller_gets_the_slot_that_a_spare_held() {
    let mut world = stocked(2);
    let calls = [(); 2].map(|()| world.buy_at(OTHER_CALLER, secs(1)));
    world.wait(ms(5));
    assert!(calls.iter().all(|&call| world.judge.call(call).host().is_some()));
    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn a_spare_from_the_last_owner_costs_a_retry() {
    let mut world = stocked(3);
    world.inflict(Fault::Usurp(SECOND, PARTITION));
    world.wait(ms(50));
    let used = world.judge.spares.used;
    assert_eq!(world.try_to_buy(), Ok(Success));
    assert_eq!(world.judge.spares.used, used + 1);
}
