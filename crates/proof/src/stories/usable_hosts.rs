//! The owner uses the hosts that work, and the slots that are free.

use super::cast::*;

const EXPORT: Name = Name { tenant: TOLLGATE, function: "export" };

fn roomy(count: u16) -> Setup {
    Setup { seats: 80, start_permits: 80, ..workers(count) }
}

impl World {
    /// Another tenant gets a long run on every worker.
    fn keep_workers_busy(&mut self) {
        let report = Name { tenant: TenantId(9), function: "report" };
        self.change(Change::Tenant { id: report.tenant, concurrency: 100 });
        self.change(Change::Deploy { name: report, timeout_s: 100 });
        self.wait(secs(1));
        let mut idle: Vec<_> = self.setup.worker_nodes().collect();
        while !idle.is_empty() {
            let call = self.invoke_at(CALLER, report, secs(90));
            self.wait(secs(1));
            idle.retain(|&worker| worker != self.worker_of(call));
        }
    }

    fn initialized(&mut self) -> u32 {
        let version = CHECKOUT.resolve(&self.etcd.catalog.accounts[&TOLLGATE]).unwrap().1.id;
        let mut count = None;
        self.place(FIRST, |placement, now, _| count = placement.initialized(PARTITION, version, now));
        count.unwrap()
    }

    #[track_caller]
    fn assert_warm(&mut self, buyers: u32) {
        assert_eq!(self.initialized(), buyers);
        let cold_starts = self.judge.cold_starts;
        assert_eq!(self.rush(buyers as usize, secs(1)), buyers as usize);
        assert_eq!(self.judge.cold_starts, cold_starts);
    }

    /// The export has this many long runs in the account's shared pool, and is then given a reservation.
    fn reserve_for_busy_export(&mut self, runs: u32, reserved: u32) {
        self.change(Change::Deploy { name: EXPORT, timeout_s: 30 });
        self.reserve(None);
        (0..runs).for_each(|_| _ = self.invoke_at(CALLER, EXPORT, secs(6)));
        self.wait(secs(1));
        self.change(Change::Reserve(EXPORT, Some(reserved)));
        self.wait(secs(1));
    }
}

#[test]
fn a_worker_that_callers_cannot_reach_caps_no_function() {
    let mut world = World::selling(roomy(2), 60, 5);
    world.rush(24, secs(1));
    world.wait(secs(40));

    world.separate(&[CALLER, OTHER_CALLER], &[A], FOR_GOOD);
    world.rush(2, ms(1));

    assert_eq!(world.rush(24, secs(3)), 24);
}

#[test]
fn nor_do_workers_that_finish_long_runs_before_they_are_drained_or_stop() {
    for (count, limit, is_drained) in [(3, 12, true), (3, 12, false), (7, 2, true), (7, 2, false)] {
        let mut world = World::selling(roomy(count), limit, 8);
        world.keep_workers_busy();
        for spared in 0..count {
            let mut world = world.clone();
            for worker in (0..count).filter(|&it| it != spared).map(Node::Worker) {
                match is_drained {
                    true => world.order(&[worker], Some(HostOrder::Drain)),
                    false => world.inflict(Fault::Stop(worker)),
                }
            }
            world.wait(secs(1));

            assert_eq!(world.rush(limit as usize + 1, secs(5)), limit as usize);
        }
    }
}

#[test]
fn provisioned_sandboxes_leave_a_worker_that_is_stopping_or_out_of_reach() {
    for is_stopping in [true, false] {
        let mut world = World::selling(roomy(4), 40, 3);
        world.change(Change::Provision(CHECKOUT, 12));
        world.keep_workers_busy();

        match is_stopping {
            true => world.inflict(Fault::Stop(A)),
            false => world.separate(&[CALLER, OTHER_CALLER], &[A], FOR_GOOD),
        }

        world.wait(secs(18));
        world.assert_warm(12);
    }
}

#[test]
fn a_burst_waits_for_provisioned_sandboxes_whose_worker_stalls() {
    for (stall, stalled_for) in [(ms(150), ms(10)), (ms(300), ms(10)), (ms(500), ms(200))] {
        let mut world = World::selling(Setup { init_time: secs(3), ..roomy(3) }, 40, 30);
        world.change(Change::Provision(CHECKOUT, 9));
        world.wait(secs(10));

        world.inflict(Fault::Pause(A, stall));

        world.wait(stalled_for);
        world.assert_warm(9);
    }
}

#[test]
fn but_not_for_long() {
    for timeout_s in [1, 30] {
        let mut world = World::selling(roomy(3), 40, timeout_s);
        world.change(Change::Provision(CHECKOUT, 9));
        world.wait(secs(10));
        world.inflict(Fault::PowerOff(A, FOR_GOOD));
        world.wait(ms(10));

        let calls: Vec<_> = (0..9).map(|_| world.buy(ms(700))).collect();

        world.wait(ms(1200));
        assert!(calls.iter().all(|&call| world.judge.call(call).host().is_some()));
        assert!(calls.into_iter().all(|call| world.outcome(call) == Ok(Success)));
    }
}

#[test]
fn nor_for_so_long_that_a_handler_which_needs_most_of_its_timeout_is_killed() {
    let mut world = World::selling(roomy(3), 40, 5);
    world.change(Change::Provision(CHECKOUT, 3));
    world.wait(secs(10));
    world.inflict(Fault::Pause(A, FOR_GOOD));
    world.wait(ms(200));

    let calls: Vec<_> = (0..3).map(|_| world.buy(ms(4550))).collect();

    assert!(calls.into_iter().all(|call| world.outcome(call) == Ok(Success)));
}

#[test]
fn an_invoke_with_a_short_timeout_is_refused_rather_than_begun_seconds_late() {
    let mut world = World::selling(roomy(3), 1, 9);
    let first = world.buy(ms(500));
    world.inflict(Fault::Pause(world.worker_of(first), ms(2300)));

    let second = world.buy(ms(7500));

    assert_eq!(world.outcome(second), Err(HostsSilent));
}

#[test]
fn the_excess_gets_429_though_a_worker_stalls_for_seconds() {
    let mut world = World::selling(roomy(3), 1, 30);
    let busy = world.occupy();

    world.inflict(Fault::Pause(busy, ms(2500)));

    assert_eq!(world.try_to_buy(), Err(FunctionAtLimit));
}

#[test]
fn provisioned_sandboxes_follow_their_function_into_a_small_reservation() {
    let mut world = World::selling(roomy(20), 100, 3);
    world.change(Change::Provision(CHECKOUT, 3));
    world.wait(secs(2));

    world.change(Change::Reserve(CHECKOUT, Some(3)));

    world.wait(secs(5));
    assert_eq!(world.sandboxes(), 3);
    world.assert_warm(3);
}

#[test]
fn a_sandbox_that_an_invoke_waits_for_is_not_yet_initialized() {
    let mut world =
        World::selling(Setup { init_time: secs(2), cloned_languages: Vec::new(), ..workers(3) }, 3, 10);

    world.buy(ms(1));

    assert_eq!(world.initialized(), 0);
    world.wait(secs(3));
    assert_eq!(world.initialized(), 1);
}

#[test]
fn a_reservation_for_a_busy_function_leaves_the_rest_to_the_others() {
    for reserved in [10, 18] {
        let mut world = World::selling(roomy(3), 20, 30);

        world.reserve_for_busy_export(reserved, reserved);

        assert_eq!(world.rush(20, secs(3)), 20 - reserved as usize);
    }
}

#[test]
fn runs_beyond_a_new_reservation_take_no_other_reservation() {
    let mut world = World::selling(roomy(3), 10, 30);
    world.share_only(10);

    world.reserve_for_busy_export(8, 5);

    assert_eq!(world.rush(5, secs(3)), 2);
}

#[test]
fn allowances_that_were_lent_to_the_others_are_charged_by_a_successor() {
    let mut world = World::selling(roomy(5), 30, 30);
    world.reserve_for_busy_export(25, 25);
    world.separate(&[OTHER_CALLER], &[B, C, D, E], secs(3));
    assert_eq!(world.rush(5, secs(25)), 5);
    world.wait(secs(5));

    world.fail_over_without(A);

    assert_eq!(world.rush(5, secs(3)), 0);
}

fn moved_with_a_run_left_behind(timeout_s: u32) -> World {
    let mut world = World::selling(Setup { partitions: 2, ..workers(4) }, 1, timeout_s);
    world.wait(secs(2));
    world.occupy();
    world.change(Change::MoveTenant(TOLLGATE, PartitionId(1)));
    world.wait(ms(100));
    world
}

#[test]
fn runs_that_are_left_behind_count_no_longer_than_they_can_last() {
    let mut world = moved_with_a_run_left_behind(10);

    world.separate(&[FIRST], &[Node::Etcd], FOR_GOOD);

    world.wait(secs(8));
    assert_eq!(world.try_to_buy(), Err(HostsSilent));
    world.wait(secs(4));
    assert_eq!(world.try_to_buy(), Ok(Success));
}

#[test]
fn retiring_all_of_a_partitions_workers_frees_their_slots_though_it_has_no_owner() {
    let mut world = moved_with_a_run_left_behind(900);
    let lost: Vec<_> =
        world.setup.worker_nodes().filter(|&it| world.setup.hosts_of(it)[0].partition == PARTITION).collect();
    world.inflict(Fault::Kill(FIRST, secs(1)));

    lost.into_iter().for_each(|worker| world.inflict(Fault::Retire(worker, FOR_GOOD)));

    world.wait(secs(10));
    assert_eq!((world.roster(), world.try_to_buy()), (0, Ok(Success)));
}

#[test]
fn a_sale_that_fills_the_seats_waits_out_a_burst_but_not_a_flood() {
    let mut world = World::selling(Setup { seats: 20, ..roomy(2) }, 1000, 10);
    let sell = |world: &mut World, buyers: usize, gap| -> Vec<_> {
        (0..buyers).map(|_| (world.buy(secs(1)), world.wait(gap)).0).collect()
    };
    sell(&mut world, 300, ms(33));

    let calls = [sell(&mut world, 20, ms(0)), sell(&mut world, 100, ms(33))].concat();

    calls.into_iter().for_each(|call| assert_eq!(world.outcome(call), Ok(Success)));
    let last = *sell(&mut world, 900, ms(0)).last().unwrap();
    assert_eq!(world.judge.call(last).answer, Some(Err(InvokeError::OutOfCapacity)));
}

#[test]
fn the_provisioned_sandboxes_of_two_functions_in_one_pool_can_be_used_together() {
    let mut world = World::selling(roomy(4), 16, 3);
    world.change(Change::Deploy { name: EXPORT, timeout_s: 3 });
    world.reserve(None);
    world.order(&[B, C, D], Some(HostOrder::Drain));
    [CHECKOUT, EXPORT].into_iter().for_each(|name| world.change(Change::Provision(name, 7)));
    world.wait(secs(3));

    world.order(&[B, C, D], None);

    world.wait(secs(3));
    for names in [[CHECKOUT, EXPORT], [EXPORT, CHECKOUT]] {
        let mut world = world.clone();
        let cold_starts = world.judge.cold_starts;
        let calls = names
            .map(|name| [name; 7])
            .concat()
            .into_iter()
            .map(|name| world.invoke_at(CALLER, name, secs(1)))
            .collect::<Vec<_>>();
        calls.into_iter().for_each(|call| assert_eq!(world.outcome(call), Ok(Success)));
        assert_eq!(world.judge.cold_starts, cold_starts);
    }
}
