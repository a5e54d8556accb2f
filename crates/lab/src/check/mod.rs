//! Checks a [`Record`] against the promises, trusting only clients and the evidence from inside handlers.
//!
//! No check assumes that two clocks agree, and none reports what could have an innocent explanation.

mod answers;
mod events;
mod limits;
mod sandboxes;
#[cfg(test)]
mod tests;

pub use answers::staleness_us;
pub use limits::certain_runs;
use rayon::prelude::*;

use crate::record::{Entry, Record};

#[derive(Debug)]
pub struct Violation {
    pub broken: Broken,
    pub entry: Entry,
    pub detail: String,
}

/// The ways in which a promise can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
pub enum Broken {
    /// An event that got a 202 never ran.
    EventLost,
    /// An event ran with another ID or payload.
    EventChanged,
    /// A sandbox ran two invokes at once.
    DoubleBooked,
    /// A sandbox ran another version's or another tenant's code.
    ForeignCode,
    /// More runs at once than the limit.
    OverLimit,
    /// A 429 although the pool had room.
    FalseThrottle,
    /// An invoke did not see an acknowledged change.
    StaleRoute,
    /// No answer, or none within the timeout.
    NoTimelyAnswer,
    /// A success that is not the result of a finished run of this request.
    FalseSuccess,
    /// The platform ran an invoke twice, or three times if its function allows twice.
    RanTwice,
    /// An invoke ran although its answer invited the client to send it again.
    RanThoughRefused,
    /// Something that was confirmed as saved is gone. The `disks` scenario checks this itself.
    DataLost,
}

impl Broken {
    fn by(self, entry: &Entry, detail: impl Into<String>) -> Violation {
        Violation { broken: self, entry: *entry, detail: detail.into() }
    }
}

pub fn check(record: &Record) -> Vec<Violation> {
    let entries: Vec<&Entry> = record.entries().collect();
    let mut violations: Vec<_> =
        entries.par_iter().filter_map(|entry| answers::check(record, entry)).collect();
    let runs = by_sandbox(entries.iter().copied());
    violations.extend(sandboxes::check(record, &runs));
    violations.extend(limits::over_limit(record, &runs));
    violations.extend(events::check(record, &entries));
    violations.extend(limits::false_throttles(record, entries));
    violations
}

/// The successes, with each sandbox's together and in the order in which it ran them.
pub fn by_sandbox<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<&'a Entry> {
    let mut runs: Vec<_> = entries.filter(|entry| entry.succeeded()).collect();
    runs.par_sort_unstable_by_key(|entry| (entry.run.sandbox, entry.run.number));
    runs
}

/// How far two monotonic clocks may drift apart in a given time: NTP slews each by at most 500 ppm.
fn drift_us(elapsed_us: u64) -> u64 {
    elapsed_us / 1000 + 2
}
