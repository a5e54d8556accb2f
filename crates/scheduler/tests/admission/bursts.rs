//! Many invokes at once, whose needs are not yet known or have just changed.

use std::sync::Arc;

use model::Version;

use crate::machine::*;

#[test]
fn of_a_burst_of_dear_events_only_those_begin_that_can_finish() {
    let (mut machine, mail) = (Machine::new(2, 1), function(0, 0, 3));
    (0..150).for_each(|_| machine.invoke(&mail, computing(0.5), true));

    machine.run_until(0.5, &[]);
    assert_eq!(machine.count(&mail, End::Refused) + machine.running(), 150);

    machine.run_until(4.0, &[]);
    assert!(machine.count(&mail, End::Served) >= 2 && machine.count(&mail, End::TimedOut) == 0);
}

#[test]
fn runs_that_sleep_fill_a_host_whatever_its_cores() {
    let (mut machine, checkout) = (Machine::new(2, 1), function(0, 0, 30));
    let ramp = Traffic {
        version: checkout.clone(),
        handler: sleeping(10.0),
        per_s: 50.0,
        during: 0.0..9.0,
        is_event: false,
    };
    machine.run_until(9.5, &[ramp]);
    assert!(machine.running() > 400);

    machine.run_until(20.0, &[]);
    machine.burst(400, &checkout, sleeping(10.0));
    assert_eq!((machine.running(), machine.count(&checkout, End::Refused)), (400, 0));
}

#[test]
fn a_step_that_fits_is_served_though_its_starts_fill_the_cores() {
    let (mut machine, checkout) = (Machine::new(32, 1), function(0, 0, 30));
    let handler = Handler { computes: 0.008, ..sleeping(1.0) };

    machine.run_until(
        6.0,
        &[Traffic { version: checkout.clone(), handler, per_s: 1600.0, during: 0.0..4.0, is_event: false }],
    );

    assert_eq!(machine.count(&checkout, End::Served), machine.records.len());
}

#[test]
fn a_run_that_really_times_out_keeps_no_later_one_from_beginning() {
    let (mut machine, checkout) = (Machine::new(2, 1), function(0, 0, 3));
    machine.burst(1, &checkout, sleeping(0.0));
    machine.run_until(0.1, &[]);
    for second in [3.2, 6.4] {
        machine.burst(1, &checkout, computing(60.0));
        machine.run_until(second, &[]);
    }
    assert_eq!(machine.count(&checkout, End::TimedOut), 2);

    machine.burst(60, &checkout, sleeping(1.0));
    machine.run_until(10.0, &[]);

    assert_eq!(machine.count(&checkout, End::Served), 61);
}

#[test]
fn a_burst_that_is_small_for_the_machine_is_served_while_other_programs_take_nearly_all_of_it() {
    let (mut machine, checkout) = (Machine::new(8, 1), function(0, 0, 30));
    let handler = Handler { computes: 0.01, ..sleeping(0.5) };
    machine.burst(150, &checkout, handler);
    machine.run_until(3.0, &[]);

    machine.speed = 0.5;
    machine.run_until(4.0, &[]);
    machine.burst(100, &checkout, handler);
    machine.run_until(20.0, &[]);

    assert_eq!(machine.count(&checkout, End::Served), 250);
}

#[test]
fn tenants_whose_runs_never_end_keep_out_no_newcomer() {
    let (mut machine, newcomer) = (Machine::new(2, 1), function(100, 100, 3));
    (0..20).for_each(|id| machine.burst(1, &function(id, id, 900), computing(800.0)));
    machine.run_until(5.0, &[]);

    for second in 6..16 {
        machine.burst(1, &newcomer, computing(0.02));
        machine.run_until(second.into(), &[]);
    }

    assert_eq!(machine.count(&newcomer, End::Served), 10);
}

#[test]
fn a_few_long_runs_hold_up_none_of_their_functions_brief_ones() {
    // Twelve fill the queue, which moves again once those that began are known to be outliers.
    for (reports, served_from) in [(5, 0.0), (12, 6.0)] {
        let (mut machine, router) = (Machine::new(2, 1), function(0, 0, 30));
        let pages = [steady(&router, 0.002, 20.0)];
        machine.run_until(2.0, &pages);

        machine.burst(reports, &router, computing(3.0));
        machine.run_until(25.0, &pages);

        let pages = || machine.records.iter().filter(|it| it.cpu < 1.0 && it.sent >= served_from);
        assert!(pages().all(|it| it.end == End::Served));
        assert!(pages().filter(|it| it.wait > 0.1).count() < pages().count() / 20);
        assert_eq!(machine.count(&router, End::TimedOut), 0);
    }
}

#[test]
fn long_events_that_have_begun_leave_room_for_their_tenants_callers() {
    let (mut machine, checkout, batch) = (Machine::new(2, 1), function(0, 0, 3), function(0, 1, 60));
    let buyers = [steady(&checkout, 0.05, 14.0)];
    machine.run_until(2.0, &buyers);

    (0..6).for_each(|_| machine.invoke(&batch, computing(4.0), true));
    machine.run_until(20.0, &buyers);

    assert!(machine.count(&batch, End::Served) >= 2);
    assert_eq!(machine.count(&checkout, End::Refused), 0);
}

#[test]
fn long_runs_that_come_together_by_chance_are_served_if_they_can_finish() {
    let (mut machine, render) = (Machine::new(2, 1), function(0, 0, 3));
    for (count, until) in [(2, 2.0), (2, 4.0), (3, 4.2), (1, 8.0)] {
        machine.burst(count, &render, computing(1.0));
        machine.run_until(until, &[]);
    }
    assert_eq!(machine.count(&render, End::Served), 8, "{:?}", machine.records);
}

#[test]
fn a_quiet_tenant_keeps_its_one_long_run_beside_many_that_overload_the_worker() {
    let (mut machine, report) = (Machine::new(2, 1), function(100, 100, 15));
    let hogs: Vec<_> = (0..8).map(|id| steady(&function(id, id, 3), 0.1, 10.0)).collect();

    for second in [5.0, 10.0, 15.0, 20.0] {
        machine.burst(1, &report, computing(0.7));
        machine.run_until(second, &hogs);
    }

    assert_eq!(machine.count(&report, End::Served), 4);
}

#[test]
fn runs_that_only_sleep_soon_end_the_pace_of_those_that_computed() {
    let (mut machine, router) = (Machine::new(2, 1), function(0, 0, 10));
    let dear = Handler { sleeps_first: 0.1, ..computing(0.5) };
    machine.run_until(6.0, &[Traffic { handler: dear, ..steady(&router, 0.0, 3.0) }]);

    machine.run_until(15.0, &[Traffic { handler: sleeping(2.0), ..steady(&router, 0.0, 40.0) }]);

    assert!(machine.records.iter().all(|it| it.sent < 7.5 || it.end == End::Served));
}

#[test]
fn no_more_events_of_a_new_function_begin_than_there_are_cores() {
    let (mut machine, render) = (Machine::new(2, 1), function(0, 0, 3));
    (0..12).for_each(|_| machine.invoke(&render, computing(2.0), true));

    machine.run_until(4.0, &[]);

    assert_eq!((machine.count(&render, End::Served), machine.count(&render, End::Refused)), (2, 10));
}

fn steady(version: &Arc<Version>, cpu_s: f64, per_s: f64) -> Traffic {
    Traffic { version: version.clone(), handler: computing(cpu_s), per_s, during: 0.0..20.0, is_event: false }
}
