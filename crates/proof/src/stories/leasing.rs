//! One owner, and the seats and slots that it hands out (rules 2, 6 and 7).

use super::cast::*;

#[test]
fn a_warm_sandbox_is_used_before_a_new_one_is_started() {
    let mut world = World::selling(workers(3), 5, 1);
    (0..10).for_each(|_| assert_eq!(world.try_to_buy(), Ok(Success)));
    assert_eq!(world.judge.cold_starts, 1);
}

#[test]
fn an_invoke_over_the_limit_is_refused_and_not_queued() {
    let mut world = World::selling(workers(3), 2, 10);
    world.buy_for_good(2);

    let excess = world.buy(ms(1));

    assert_eq!(world.judge.call(excess).answer, Some(Err(FunctionAtLimit)));
}

/// A receipt that is asked for when a lease is granted near the limit would not have covered this run.
#[test]
fn a_run_granted_far_from_the_limit_causes_no_429_when_it_ends_at_the_limit() {
    let mut world = World::selling(workers(3), 10, 10);
    let first = world.buy(ms(200));
    world.lag(world.worker_of(first), FIRST, ms(20));
    world.buy_for_good(9);

    assert_eq!(world.outcome(first), Ok(Success));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_recount_does_not_speak_for_an_invoke_that_came_after_it_began() {
    let mut world = World::selling(workers(1), 1, 10);
    let first = world.buy(ms(10));
    world.lag(A, FIRST, ms(40));
    let excess = world.buy(ms(1));

    assert_eq!(world.outcome(first), Ok(Success));
    assert_eq!(world.try_to_buy(), Ok(Success));
    assert_eq!(world.outcome(excess), Err(FunctionAtLimit));
}

#[test]
fn a_host_that_returns_during_a_recount_is_not_taken_to_have_answered() {
    let mut world = World::selling(workers(3), 2, 10);
    let slow = world.occupy();
    let ending = world.buy(ms(120));
    world.lag(FIRST, slow, ms(90));
    world.lag(world.worker_of(ending), FIRST, ms(150));

    assert_eq!(world.outcome(ending), Ok(Success));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_run_that_is_slow_to_die_keeps_its_slot_but_causes_no_429() {
    let mut world = World::selling(Setup { time_to_die: ms(300), ..workers(3) }, 1, 2);
    let overrun = world.buy(FOR_GOOD);

    assert_eq!(world.outcome(overrun), Ok(PlatformError));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn a_lease_that_never_reached_its_caller_causes_no_429() {
    let mut world = World::selling(workers(3), 1, 1);
    world.inflict(Fault::Cut(vec![FIRST], vec![CALLER], FOR_GOOD));
    assert_eq!(world.try_to_buy(), Err(Unavailable));

    let again = world.buy_at(OTHER_CALLER, ms(1));

    assert_eq!(world.outcome(again), Ok(Success));
}

#[test]
fn a_lease_that_is_still_on_its_way_to_a_dead_caller_causes_no_429() {
    let mut world = World::selling(workers(3), 1, 10);
    world.lag(FIRST, CALLER, ms(100));
    world.buy(ms(1));
    world.inflict(Fault::PowerOff(CALLER, FOR_GOOD));

    let again = world.buy_at(OTHER_CALLER, ms(1));

    world.wait(ms(500));
    assert!(world.judge.call(again).succeeded());
}

#[test]
fn nor_does_it_after_its_function_has_changed_pool() {
    let mut world = World::selling(workers(3), 1, 1);
    world.inflict(Fault::Cut(vec![FIRST], vec![CALLER], FOR_GOOD));
    assert_eq!(world.try_to_buy(), Err(Unavailable));
    world.change(Change::Reserve(CHECKOUT, None));
    world.wait(ms(1));

    let again = world.buy_at(OTHER_CALLER, ms(1));

    assert_eq!(world.outcome(again), Ok(Success));
}

#[test]
fn a_dead_caller_leaks_no_slot() {
    let mut world = World::selling(workers(3), 1, 900);
    world.inflict(Fault::Cut(vec![CALLER], vec![A, B, C], FOR_GOOD));
    world.buy(ms(1));
    assert!(world.unfinished_business().is_some());

    world.inflict(Fault::Kill(CALLER, FOR_GOOD));
    world.wait(ms(1));

    assert_eq!(world.unfinished_business(), None);
}

#[test]
fn a_dead_caller_is_not_given_the_slot_that_it_was_waiting_for() {
    let mut world = World::selling(workers(1), 1, 10);
    let first = world.buy(ms(10));
    world.lag(FIRST, A, ms(40));
    world.buy_at(OTHER_CALLER, ms(1));

    world.inflict(Fault::Kill(OTHER_CALLER, FOR_GOOD));

    assert_eq!(world.outcome(first), Ok(Success));
    assert_eq!(world.buy_without_waiting_for_strays(), Ok(Success));
}

#[test]
fn a_lease_on_its_way_is_not_forgotten_when_its_host_reports_again() {
    let mut world = World::selling(workers(3), 1, 10);
    let warming = world.buy(Duration::ZERO);
    let worker = world.worker_of(warming);
    world.lag(CALLER, worker, ms(200));
    world.buy(FOR_GOOD);

    world.inflict(Fault::Break(worker, FIRST));
    world.wait(ms(100));
    world.deploy();
    world.restart_all_but(worker);
    let other = world.buy_at(OTHER_CALLER, secs(1));

    assert!(matches!(world.outcome(other), Ok(Success) | Err(FunctionAtLimit)));
}

#[test]
fn late_news_of_a_seat_does_not_free_its_next_lease() {
    let mut world = World::selling(Setup { keep_alive: secs(1), ..workers(2) }, 1, 10);
    world.order(&[B], Some(HostOrder::Drain));
    world.try_to_buy().unwrap();
    world.lag(A, FIRST, ms(50));
    while world.sandboxes() > 0 {
        world.wait(ms(1));
    }

    world.occupy();
    world.order(&[B], None);
    world.wait(ms(100));
    world.order(&[A], Some(HostOrder::Drain));

    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn a_stopped_worker_keeps_a_slot_until_the_kernel_must_have_killed_the_run() {
    let mut world = World::selling(Setup { drift: true, ..workers(3) }, 1, 300);
    let worker = world.occupy();
    // Late enough that the lease ends before it would lapse.
    world.wait(secs(285));
    world.inflict(Fault::Pause(worker, FOR_GOOD));
    world.wait(secs(10));

    let began = world.now;
    let answer = (0..20).map(|_| world.try_to_buy()).find(|answer| *answer != Err(HostsSilent));

    assert_eq!(answer, Some(Ok(Success)));
    let waited = world.now - began;
    assert!((secs(6)..secs(20)).contains(&waited), "the slot was free after {waited:?}");
}

#[test]
fn late_heartbeats_do_not_cut_a_run_short() {
    let mut world = World::selling(Setup { placements: 1, ..workers(1) }, 1, 3);
    world.lag(A, FIRST, secs(2));
    world.wait(secs(3));

    let checkout = world.buy(ms(2500));

    assert_eq!(world.outcome(checkout), Ok(Success));
}

#[test]
fn no_lease_is_written_on_a_clock_that_was_only_ever_read_late() {
    let mut world = World::selling(Setup { placements: 1, ..workers(1) }, 1, 3);
    world.lag(A, FIRST, secs(2));
    world.inflict(Fault::Kill(A, ms(10)));
    world.wait(secs(5));

    let checkout = world.buy(ms(2500));

    assert_eq!(world.outcome(checkout), Err(Unavailable));
}

#[test]
fn a_silent_host_gets_no_lease_after_150_ms_and_keeps_its_sandbox() {
    let mut world = World::selling(workers(3), 5, 10);
    let warming = world.buy(Duration::ZERO);
    let warm = world.worker_of(warming);

    world.inflict(Fault::Pause(warm, secs(1)));
    world.wait(ms(150));
    assert_ne!(world.occupy(), warm);

    world.wait(secs(1));
    assert_eq!((world.occupy(), world.judge.cold_starts), (warm, 2));
}

#[test]
fn a_sandbox_is_stopped_when_it_has_idled_long_enough_or_its_version_is_gone() {
    let mut world = World::selling(Setup { keep_alive: secs(5), ..workers(3) }, 1, 1);
    world.try_to_buy().unwrap();
    world.wait(secs(4));
    assert_eq!(world.sandboxes(), 1);
    world.wait(secs(2));
    assert_eq!(world.sandboxes(), 0);

    world.try_to_buy().unwrap();
    world.deploy();
    world.wait(secs(1));
    assert_eq!(world.sandboxes(), 0);
}

#[test]
fn a_functions_limit_bounds_its_sandboxes_too() {
    let mut world =
        World::selling(Setup { seats: 10, start_permits: 10, keep_alive: secs(600), ..workers(3) }, 12, 2);
    assert_eq!(world.rush(12, secs(1)), 12);
    world.wait(secs(8));
    assert_eq!(world.sandboxes(), 12);

    world.reserve(Some(5));
    world.wait(secs(3));

    assert_eq!(world.sandboxes(), 5);
}

#[test]
fn sandboxes_that_were_used_a_moment_ago_do_not_outlast_the_limit_either() {
    let mut world = World::selling(Setup { seats: 10, start_permits: 10, ..workers(3) }, 6, 2);
    assert_eq!(world.rush(6, ms(1500)), 6);

    world.reserve(Some(4));
    world.wait(ms(1500));

    assert_eq!(world.sandboxes(), 4);
}

#[test]
fn the_sandboxes_of_a_lost_worker_do_not_make_the_others_surplus() {
    let mut world = World::selling(workers(3), 1, 2);
    let first = world.buy(ms(1));
    world.outcome(first).unwrap();
    world.inflict(Fault::Kill(world.worker_of(first), FOR_GOOD));
    world.wait(secs(40));
    world.try_to_buy().unwrap();
    let cold_starts = world.judge.cold_starts;

    world.wait(secs(6));
    world.try_to_buy().unwrap();

    assert_eq!(world.judge.cold_starts, cold_starts);
}

#[test]
fn a_version_that_its_alias_has_left_gives_up_its_sandboxes_and_the_next_keeps_its_own() {
    let mut world = World::selling(Setup { keep_alive: secs(600), ..workers(3) }, 10, 2);
    world.reserve(None);
    assert_eq!(world.rush(3, secs(1)), 3);
    let program = crate::nodes::Program {
        snap_start: false,
        timeout_s: 2,
        init_time: ms(10),
        init_blocks: false,
        init_bytes: 0,
        run_bytes: 0,
    };
    let hotfix = world.publish(CHECKOUT, program);
    world.change(Change::MoveAlias(CHECKOUT, hotfix));
    world.wait(ms(100));
    world.try_to_buy().unwrap();
    assert_eq!(world.sandboxes(), 4);

    world.wait(secs(12));

    assert_eq!(world.sandboxes(), 1);
}

#[test]
fn a_change_is_in_force_and_acknowledged_at_once() {
    let mut world = World::selling(workers(3), 1, 1);
    world.change(Change::Delete(CHECKOUT));
    world.wait(Duration::ZERO);

    assert!(world.is_acknowledged());
    assert_eq!(world.try_to_buy(), Err(NotFound));
}

#[test]
fn a_tenant_that_provisions_the_whole_cell_leaves_seats_for_its_neighbour() {
    let mut world = World::selling(Setup { seats: 4, ..workers(3) }, 100, 1);
    let neighbour = Name { tenant: model::TenantId(3), function: "thumbnail" };
    world.change(Change::Tenant { id: neighbour.tenant, concurrency: 10 });
    world.change(Change::Deploy { name: neighbour, timeout_s: 1 });
    world.change(Change::Provision(CHECKOUT, 100));
    world.wait(secs(5));

    let call = world.invoke_at(CALLER, neighbour, ms(1));

    assert_eq!(world.outcome(call), Ok(Success));
    assert_eq!(world.sandboxes(), 9 + 1);
}

#[test]
fn an_invoke_that_reaches_its_worker_after_its_deadline_never_begins() {
    let mut world = World::selling(workers(1), 1, 2);
    assert_eq!(world.try_to_buy(), Ok(Success));
    world.lag(CALLER, A, ms(2200));

    let late = world.buy(ms(1));
    // Or the owner would have the lease revoked first.
    world.wait(ms(1900));
    world.inflict(Fault::Pause(FIRST, secs(1)));
    world.separate(&[SECOND, THIRD], &[A], FOR_GOOD);

    assert_eq!(world.outcome(late), Ok(PlatformError));
    world.wait(secs(1));
    assert_eq!(world.judge.call(late).host(), None);
}
