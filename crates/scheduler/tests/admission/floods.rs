//! More work than the cores can do, for twenty seconds.

use crate::figures::*;
use crate::machine::*;

#[test]
fn whatever_the_handler_a_flood_is_served_as_far_as_the_cores_allow_and_no_further() {
    for (name, flood) in kinds(3.0) {
        let (_, machine) = flood.run(1, &[]);
        // What a function that has never run will need shows only when its first runs have ended.
        let from = FLOOD.start + if flood.is_sudden { 6.0 } else { 0.0 };
        let figures = Figures::of(&machine.records, machine.speed, from);
        // Runs that have no time to queue leave a core idle until the next arrives.
        let least = if flood.handler.computes < 2.0 { 0.9 } else { 0.8 };
        assert!(figures.goodput > least && figures.timed_out < 0.01, "{name}: {figures:?}");
    }
}

#[test]
fn the_served_wait_briefly_and_the_rest_are_refused_at_once() {
    for (seed, times) in (0..).zip([1.0, 2.0, 5.0, 10.0]) {
        for (timeout_s, longest) in [(3, 1.0), (900, 2.0)] {
            let (it, _) = Flood { timeout_s, ..flood(computing(0.1), times) }.run(seed, &[]);
            assert!(it.served_p99 < longest && it.refusal_p99 < 0.1 && it.recovery < 1.0, "{times}: {it:?}");
        }
    }
}

#[test]
fn a_flood_starts_no_more_sandboxes_than_it_can_use() {
    let (figures, machine) = flood(computing(0.02), 10.0).run(1, &[]);
    assert!(figures.refused > 10_000 && machine.sandboxes_started < 30, "{}", machine.sandboxes_started);
}

#[test]
fn neither_another_tenant_nor_its_own_cheap_function_waits_for_a_flood() {
    let beside = |version| Traffic {
        version,
        handler: computing(0.002),
        per_s: 20.0,
        during: 0.0..END,
        is_event: false,
    };
    let others = [beside(function(0, 1000, 3)), beside(function(1, 1001, 3))];

    let (_, machine) = flood(computing(0.1), 10.0).run(1, &others);

    for other in others {
        let own =
            || machine.records.iter().filter(|it| it.version == other.version.id && FLOOD.contains(&it.sent));
        assert!(own().count() > 300 && own().all(|it| it.end == End::Served));
        assert!(p99(own().map(|it| it.wait).collect()) < 0.03);
    }
}

#[test]
fn events_take_what_callers_leave_and_no_more() {
    let mail = function(0, 1000, 3);
    let events = Traffic {
        version: mail.clone(),
        handler: computing(0.3),
        per_s: 50.0,
        during: 0.0..END,
        is_event: true,
    };

    let (callers, machine) = flood(computing(0.1), 0.6).run(1, &[events]);

    assert_eq!((callers.refused, callers.timed_out, machine.count(&mail, End::TimedOut)), (0, 0.0, 0));
    assert!(Figures::of(&machine.records, 2.0, FLOOD.start).goodput > 0.9);
}
