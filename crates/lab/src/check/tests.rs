//! Each check catches a planted violation, and lets its innocent twin pass.

use std::ops::Range;
use std::sync::Arc;

use super::Broken::*;
use super::{Broken, check};
use crate::record::{Entry, Fault, FunctionHistory, Outcome, Receipt, Record, Run, Timeline};

const STAMP: u32 = 7;
const MS: u64 = 1000;

/// One function with a timeout of 3 s. Times are in milliseconds.
struct Story {
    record: Record,
    entries: Vec<Entry>,
}

impl Story {
    fn with_limit(limit: u32) -> Self {
        let function = FunctionHistory {
            pool: 0,
            timeout_us: 3000 * MS,
            route: Timeline::new(Some(STAMP)),
            may_run_twice: false,
        };
        let record =
            Record { functions: vec![function], pools: vec![Timeline::new(limit)], ..Record::default() };
        Self { record, entries: Vec::new() }
    }

    fn invoke(&mut self, outcome: Outcome, span: Range<u64>) -> &mut Entry {
        let token = 1 << 32 | self.entries.len() as u64;
        let answered_after_us = ((span.end - span.start) * MS) as u32;
        self.entries.push_mut(Entry {
            token,
            outcome,
            due_us: span.start * MS,
            answered_after_us,
            ..Entry::default()
        })
    }

    /// A success with 1 ms of travel each way. Every sandbox's clock is off by a different number of hours.
    fn run(&mut self, sandbox: u64, during: Range<u64>) -> &mut Entry {
        let last =
            self.entries.iter().rfind(|entry| entry.run.sandbox == sandbox).copied().unwrap_or_default();
        let entry = self.invoke(Outcome::Success, during.start - 1..during.end + 1);
        entry.meant_us = ((during.end - during.start) * MS) as u32;
        entry.run = Run {
            sandbox,
            previous: last.token,
            start_us: (sandbox * 3_600_000 + during.start) * MS,
            took_us: entry.meant_us,
            number: last.run.number + 1,
            stamp: STAMP,
        };
        entry
    }

    fn broken(&mut self) -> Vec<Broken> {
        self.record.lanes.insert(1, Arc::new(self.entries.clone()));
        check(&self.record).iter().map(|violation| violation.broken).collect()
    }
}

#[test]
fn two_runs_at_once_in_one_sandbox() {
    let mut story = Story::with_limit(10);
    story.run(1, 10..20);
    story.run(1, 20..30);
    assert_eq!(story.broken(), []);
    story.run(1, 29..40);
    assert_eq!(story.broken(), [DoubleBooked]);
}

#[test]
fn a_sandbox_that_outlives_its_version() {
    let mut story = Story::with_limit(10);
    story.record.functions[0].route.push(Some(8), 25 * MS, Some(26 * MS));
    story.run(1, 10..20);
    story.run(2, 30..40).run.stamp = 8;
    assert_eq!(story.broken(), []);
    story.run(1, 30..40).run.stamp = 8;
    assert_eq!(story.broken(), [ForeignCode]);
}

#[test]
fn another_tenants_code() {
    let mut story = Story::with_limit(10);
    story.run(1, 10..20).run.stamp = 99;
    assert_eq!(story.broken(), [ForeignCode]);
}

#[test]
fn one_run_too_many_on_machines_whose_clocks_disagree() {
    let mut story = Story::with_limit(2);
    story.run(1, 10..100);
    story.run(2, 10..50);
    story.run(3, 50..100);
    assert_eq!(story.broken(), []);
    story.run(4, 60..70);
    assert_eq!(story.broken(), [OverLimit]);
}

#[test]
fn a_slow_answer_neither_hides_an_overlap_nor_invents_one() {
    for (second, expected) in [(45..55, vec![OverLimit]), (70..80, vec![])] {
        let mut story = Story::with_limit(1);
        story.run(1, 10..20);
        story.run(1, 40..60).answered_after_us = 500_000;
        story.run(2, second);
        assert_eq!(story.broken(), expected);
    }
}

#[test]
fn old_runs_may_outlast_a_lowered_limit_but_nothing_may_join_them() {
    let mut story = Story::with_limit(3);
    story.record.pools[0].push(1, 20 * MS, Some(30 * MS));
    story.run(1, 10..100);
    story.run(2, 25..50);
    assert_eq!(story.broken(), []);
    story.run(3, 60..70);
    assert_eq!(story.broken(), [OverLimit]);
}

#[test]
fn a_429_while_there_is_room() {
    let mut story = Story::with_limit(1);
    story.run(1, 10..20);
    story.invoke(Outcome::Throttled, 15..16);
    assert_eq!(story.broken(), []);
    story.invoke(Outcome::Throttled, 22..23);
    assert_eq!(story.broken(), [FalseThrottle]);
}

#[test]
fn the_old_version_after_the_acknowledgement() {
    let mut story = Story::with_limit(10);
    story.record.functions[0].route.push(Some(8), 20 * MS, Some(30 * MS));
    story.run(1, 29..40);
    assert_eq!(story.broken(), []);
    story.run(2, 32..40);
    assert_eq!(story.broken(), [StaleRoute]);
}

#[test]
fn a_change_that_ended_in_an_error_may_or_may_not_hold() {
    let mut story = Story::with_limit(10);
    story.record.functions[0].route.push(Some(8), 20 * MS, None);
    story.run(1, 100..110);
    story.run(2, 200..210).run.stamp = 8;
    assert_eq!(story.broken(), []);
}

#[test]
fn a_deleted_function_that_runs_and_a_living_one_that_is_not_found() {
    let mut story = Story::with_limit(10);
    story.record.functions[0].route.push(None, 20 * MS, Some(30 * MS));
    story.invoke(Outcome::NotFound, 25..26);
    assert_eq!(story.broken(), []);
    story.invoke(Outcome::NotFound, 10..11);
    story.run(1, 40..50);
    assert_eq!(story.broken(), [StaleRoute, StaleRoute]);
}

#[test]
fn only_a_front_end_that_is_down_may_leave_a_client_waiting() {
    let mut story = Story::with_limit(10);
    story.record.faults.push(Fault { during_us: 50 * MS..60 * MS, endpoint: Some(1) });
    story.invoke(Outcome::Unanswered, 10..55).endpoint = 1;
    story.invoke(Outcome::Failed, 10..3010);
    assert_eq!(story.broken(), []);
    story.invoke(Outcome::Unanswered, 10..55);
    story.invoke(Outcome::Failed, 10..5000);
    assert_eq!(story.broken(), [NoTimelyAnswer, NoTimelyAnswer]);
}

#[test]
fn success_for_a_run_that_did_not_finish() {
    let mut story = Story::with_limit(10);
    story.invoke(Outcome::WrongAnswer, 10..20);
    story.run(1, 10..20).run.took_us = 5000;
    story.run(2, 10..20).answered_after_us = 5000;
    assert_eq!(story.broken(), [FalseSuccess; 3]);
}

#[test]
fn a_second_run_whose_answer_nobody_saw() {
    let mut story = Story::with_limit(10);
    let token = story.run(1, 10..20).token;
    story.run(2, 30..40).run.previous = token;
    assert_eq!(story.broken(), [RanTwice]);
}

#[test]
fn a_failed_invoke_may_have_run_once_but_not_twice() {
    let mut story = Story::with_limit(10);
    let token = story.invoke(Outcome::Failed, 10..20).token;
    story.run(1, 30..40).run.previous = token;
    assert_eq!(story.broken(), []);
    story.run(2, 30..40).run.previous = token;
    assert_eq!(story.broken(), [RanTwice]);
}

#[test]
fn a_function_that_allows_a_second_run_does_not_allow_a_third() {
    for succeeded in [true, false] {
        let mut story = Story::with_limit(10);
        story.record.functions[0].may_run_twice = true;
        let token =
            if succeeded { story.run(1, 10..20) } else { story.invoke(Outcome::Failed, 10..20) }.token;
        story.run(1, 30..40).run.previous = token;
        story.run(2, 30..40).run.previous = token;
        assert_eq!(story.broken(), []);
        story.run(3, 30..40).run.previous = token;
        assert_eq!(story.broken(), [RanTwice]);
    }
}

#[test]
fn a_503_for_an_invoke_that_ran() {
    let mut story = Story::with_limit(10);
    let token = story.invoke(Outcome::Refused, 10..20).token;
    story.run(1, 30..40).run.previous = token;
    assert_eq!(story.broken(), [RanThoughRefused]);
}

#[test]
fn an_event_that_never_ran_or_ran_as_another() {
    let mut story = Story::with_limit(10);
    let token = story.invoke(Outcome::Accepted { fingerprint: 5 }, 10..20).token;
    assert_eq!(story.broken(), [EventLost]);
    story.record.still_queued.insert(0, 1);
    assert_eq!(story.broken(), []);
    story.invoke(Outcome::Accepted { fingerprint: 6 }, 10..20);
    assert_eq!(story.broken(), [EventLost]);

    for (fingerprint, broken) in
        [(Some(5), vec![]), (Some(4), vec![EventChanged]), (None, vec![EventChanged])]
    {
        story.record.receipts.insert(token, Receipt { first_us: 0, runs: 2, fingerprint });
        assert_eq!(story.broken(), broken);
    }
}
