//! All that clients sent and got back, and all that the lab did to the cluster meanwhile.
//!
//! Times are on the lab's [clock](crate::clock), except a run's own start.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::stages::ServerTiming;

#[derive(Default)]
pub struct Record {
    /// By lane number, which is the upper half of a token.
    pub lanes: BTreeMap<u32, Arc<Vec<Entry>>>,
    /// By [`Entry::function`].
    pub functions: Vec<FunctionHistory>,
    /// The concurrency limit of each pool.
    pub pools: Vec<Timeline<u32>>,
    pub faults: Vec<Fault>,
    /// How far the times from other machines' generators may be off.
    pub clock_error_us: u64,
    /// By token.
    pub receipts: HashMap<u64, Receipt>,
    /// By function, for backlogs that were left undrained: how many events the queue says it has.
    pub still_queued: HashMap<u32, u64>,
}

/// What handlers reported of one event's finished runs.
#[derive(Clone, Copy)]
pub struct Receipt {
    pub first_us: u64,
    pub runs: u32,
    /// `None` if two runs disagree.
    pub fingerprint: Option<u32>,
}

/// One invoke. It is small and flat because a run may keep tens of millions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Entry {
    /// The lane's number, then the position in that lane.
    pub token: u64,
    pub function: u32,
    pub endpoint: u16,
    pub outcome: Outcome,
    /// When the client was due to send, whether or not it could.
    pub due_us: u64,
    pub sent_after_us: u32,
    pub answered_after_us: u32,
    /// How long the handler was meant to take.
    pub meant_us: u32,
    /// Meaningful only for a success.
    pub run: Run,
}

/// More about a successful invoke, which is kept only for [calls that ask for it](crate::load::Call::detailed).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Detail {
    pub timing: Option<ServerTiming>,
    /// The CPU that a real checkout's process had used before this run, and that it used in it.
    pub cpu_before_us: u64,
    pub cpu_us: u64,
}

/// What is kept of [`crate::probe::Evidence`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub sandbox: u64,
    pub previous: u64,
    /// On the sandbox's clock.
    pub start_us: u64,
    pub took_us: u32,
    pub number: u32,
    pub stamp: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    Success,
    /// 202, with the [fingerprint](crate::probe::fingerprint) that the event's runs must have.
    Accepted {
        fingerprint: u32,
    },
    /// Reported as a success, but not the answer to this request.
    WrongAnswer,
    /// 200 with `X-Amz-Function-Error`: it may have run.
    Failed,
    /// 429 for a concurrency limit.
    Throttled,
    NotFound,
    /// Any other status. Like the two above, it means "did not run".
    Refused,
    /// No front-end took the request.
    #[default]
    NotSent,
    /// The connection broke, or stayed silent until long after the timeout.
    Unanswered,
}

pub struct FunctionHistory {
    pub pool: usize,
    pub timeout_us: u64,
    /// The stamp of the version that an invoke should run; `None` once the function is deleted.
    pub route: Timeline<Option<u32>>,
    /// The function has asked for an invoke to be run once more if its host is lost.
    pub may_run_twice: bool,
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub during_us: Range<u64>,
    /// Set if clients could not reach this front-end, which then owes them no answer.
    pub endpoint: Option<u16>,
}

impl Record {
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.lanes.values().flat_map(|lane| lane.iter())
    }

    pub fn entry(&self, token: u64) -> Option<&Entry> {
        self.lanes.get(&((token >> 32) as u32))?.get(token as u32 as usize)
    }

    pub fn function(&self, entry: &Entry) -> &FunctionHistory {
        &self.functions[entry.function as usize]
    }

    /// The longest that the platform can have had the invoke in hand.
    pub fn span(&self, entry: &Entry) -> Range<u64> {
        entry.sent_us().saturating_sub(self.clock_error_us)..entry.answered_us() + self.clock_error_us
    }

    pub fn faults_during(&self, span: Range<u64>) -> impl Iterator<Item = &Fault> {
        self.faults
            .iter()
            .filter(move |fault| fault.during_us.start <= span.end && span.start <= fault.during_us.end)
    }
}

impl Entry {
    pub fn lane(&self) -> u32 {
        (self.token >> 32) as u32
    }

    pub fn sent_us(&self) -> u64 {
        self.due_us + u64::from(self.sent_after_us)
    }

    pub fn answered_us(&self) -> u64 {
        self.due_us + u64::from(self.answered_after_us)
    }

    /// The latest that a success's run can have begun. It is late by the time that its answer travelled.
    pub fn began_us(&self) -> u64 {
        self.answered_us().saturating_sub(self.run.took_us.into())
    }

    pub fn succeeded(&self) -> bool {
        self.outcome == Outcome::Success
    }

    /// Whether this was its sandbox's first run.
    pub fn was_cold(&self) -> bool {
        self.succeeded() && self.run.number == 1
    }

    /// The wait that the platform added. A failure counts as infinite.
    pub fn added_ms(&self) -> f64 {
        let added_us = self.answered_after_us.saturating_sub(self.meant_us);
        if self.succeeded() { f64::from(added_us) / 1e3 } else { f64::INFINITY }
    }
}

/// The values that a setting has had. A change takes effect between being asked for and being acknowledged.
pub struct Timeline<T>(Vec<Change<T>>);

struct Change<T> {
    value: T,
    asked_us: u64,
    /// A change that ended in an error may take effect at any later time.
    acknowledged_us: Option<u64>,
}

impl<T: Copy + PartialEq> Timeline<T> {
    pub fn new(value: T) -> Self {
        Self(vec![Change { value, asked_us: 0, acknowledged_us: Some(0) }])
    }

    /// The changes to one setting must be made one after another.
    pub fn push(&mut self, value: T, asked_us: u64, acknowledged_us: Option<u64>) {
        self.0.push(Change { value, asked_us, acknowledged_us });
    }

    /// Every value that may have been in force at some moment of `span`.
    pub fn possible(&self, span: Range<u64>) -> impl Iterator<Item = T> {
        let settled =
            self.0.iter().rposition(|change| change.acknowledged_us.is_some_and(|at| at <= span.start));
        let asked = self.0.iter().enumerate().take_while(move |(_, change)| change.asked_us <= span.end);
        let in_force =
            asked.filter(move |(index, change)| Some(*index) >= settled || change.acknowledged_us.is_none());
        in_force.map(|(_, change)| change.value)
    }

    /// When the first change away from `value` after its last use was acknowledged.
    pub fn replaced_us(&self, value: T, before_us: u64) -> Option<u64> {
        let used = self.0.iter().rposition(|change| change.value == value && change.asked_us <= before_us)?;
        self.0[used + 1..].iter().find_map(|change| change.acknowledged_us)
    }
}
