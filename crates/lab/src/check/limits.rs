//! Concurrency limits, which are about runs on different machines at the same moment.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use rayon::prelude::*;

use super::{Broken, Violation, drift_us};
use crate::clock::SECOND_US;
use crate::record::{Entry, Outcome, Record};

/// How long after its timeout an invoke that did not succeed may still hold a slot.
const RECLAIM_US: u64 = 15 * SECOND_US;

/// For each run, a stretch of the lab's time during which it was surely under way.
///
/// A run starts after its request is sent and ends before its answer arrives, which bounds the offset
/// of the sandbox's clock from both sides. One quick invoke thus tightens the bounds of all its neighbours.
/// `runs` is sorted [by sandbox](super::by_sandbox).
pub fn certain_runs<'a>(runs: &[&'a Entry], clock_error_us: u64) -> Vec<(Range<u64>, &'a Entry)> {
    let sandboxes = runs.par_chunk_by(|a, b| a.run.sandbox == b.run.sandbox);
    sandboxes.flat_map_iter(|runs| certain_runs_of_one_sandbox(runs, clock_error_us)).collect()
}

fn certain_runs_of_one_sandbox<'a>(
    runs: &[&'a Entry],
    clock_error_us: u64,
) -> impl Iterator<Item = (Range<u64>, &'a Entry)> {
    // The earliest and the latest that each run can have started.
    let bounds = |entry: &&Entry| {
        let took_us = u64::from(entry.run.took_us);
        let latest = (entry.answered_us() + clock_error_us + drift_us(took_us)).saturating_sub(took_us);
        (entry.sent_us().saturating_sub(clock_error_us), latest)
    };
    let mut starts: Vec<(u64, u64)> = runs.iter().map(bounds).collect();
    let forwards = (1..runs.len()).map(|index| (index - 1, index));
    let backwards = forwards.clone().rev().map(|(earlier, later)| (later, earlier));
    for (from, to) in forwards.chain(backwards) {
        let gap_us = runs[to].run.start_us as i64 - runs[from].run.start_us as i64;
        let drift_us = drift_us(gap_us.unsigned_abs()) as i64;
        starts[to].0 = starts[to].0.max(starts[from].0.saturating_add_signed(gap_us - drift_us));
        starts[to].1 = starts[to].1.min(starts[from].1.saturating_add_signed(gap_us + drift_us));
    }
    let certain = starts.into_iter().zip(runs).map(|((earliest, latest), entry)| {
        let took_us = u64::from(entry.run.took_us);
        // Bounds that cross mean that the sandbox's clock stood still, as when its machine is paused.
        (latest.max(earliest)..(earliest.min(latest) + took_us).saturating_sub(drift_us(took_us)), *entry)
    });
    certain.filter(|(during, _)| !during.is_empty())
}

pub fn over_limit(record: &Record, runs: &[&Entry]) -> Vec<Violation> {
    let pool = |entry: &Entry| record.function(entry).pool;
    let mut certain = certain_runs(runs, record.clock_error_us);
    certain.par_sort_unstable_by_key(|(during, entry)| (pool(entry), during.start));

    let one_pool = |runs: &[(Range<u64>, &Entry)]| {
        let mut violations = Vec::new();
        let mut ends = BinaryHeap::new();
        for (during, entry) in runs {
            while ends.peek().is_some_and(|Reverse(end)| *end <= during.start) {
                ends.pop();
            }
            ends.push(Reverse(during.end));
            // Runs admitted under an older, higher limit may finish, but nothing may join them.
            let limits = record.pools[pool(entry)].possible(record.span(entry).start..during.start);
            let limit = limits.max().unwrap_or(0);
            if ends.len() > limit as usize {
                violations.push(
                    Broken::OverLimit.by(entry, format!("{} at once; the limit is {limit}", ends.len())),
                );
            }
        }
        violations
    };
    certain.par_chunk_by(|a, b| pool(a.1) == pool(b.1)).flat_map_iter(one_pool).collect()
}

/// A 429 needs at least a limit's worth of other invokes that could have been holding a slot.
pub fn false_throttles(record: &Record, mut entries: Vec<&Entry>) -> Vec<Violation> {
    let pool = |entry: &Entry| record.function(entry).pool;
    entries.par_sort_unstable_by_key(|entry| pool(entry));

    let one_pool = |entries: &[&Entry]| {
        let (throttled, others): (Vec<&Entry>, Vec<&Entry>) =
            entries.iter().partition(|entry| entry.outcome == Outcome::Throttled);
        if throttled.is_empty() {
            return Vec::new();
        }
        let lingering_us = |entry: &Entry| record.function(entry).timeout_us + RECLAIM_US;
        let held = others.iter().map(|entry| {
            let span = record.span(entry);
            (span.start, if entry.succeeded() { span.end } else { span.end + lingering_us(entry) })
        });
        let (mut taken, mut freed): (Vec<u64>, Vec<u64>) = held.unzip();
        taken.sort_unstable();
        freed.sort_unstable();

        let judge = |entry: &Entry| {
            let span = record.span(entry);
            let holders =
                taken.partition_point(|at| *at <= span.end) - freed.partition_point(|at| *at < span.start);
            let limit = record.pools[pool(entry)].possible(span.clone()).min()?;
            // A fault can strand a lease that no client ever hears of.
            let mut faults = record.faults_during(span.start.saturating_sub(lingering_us(entry))..span.end);
            (holders < limit as usize && faults.next().is_none()).then(|| {
                Broken::FalseThrottle.by(entry, format!("at most {holders} of {limit} slots were in use"))
            })
        };
        throttled.into_iter().filter_map(judge).collect()
    };
    entries.par_chunk_by(|a, b| pool(a) == pool(b)).flat_map_iter(one_pool).collect()
}
