//! What happened in a simulation, and what `docs/history.md` then promises.

use std::ops::Range;
use std::time::Duration;

use model::TenantId;

use super::Fault;
use super::network::MAX_DELAY;
use super::world::{DIAL_TIMEOUT, MAX_DISK_DELAY};
use crate::tuning::*;

/// A run is on its worker's disk and in its replica within this time, if one was being written or sent as it ended.
const LAST_MOMENT: Duration = {
    let for_disk = SNAPSHOT_INTERVAL.saturating_add(MAX_DISK_DELAY.saturating_mul(2));
    let for_replica = REPLICATION_INTERVAL.saturating_add(MAX_DELAY.saturating_mul(6));
    for_replica.saturating_add(for_disk.saturating_sub(for_replica)).saturating_add(Duration::from_millis(10))
};
/// A worker has a replica again within this time of its links' last fault.
const RELINKING_TIME: Duration =
    LINK_SILENCE.saturating_add(DIAL_TIMEOUT.saturating_mul(2)).saturating_add(REPLICA_REDIAL_INTERVAL);

/// A replica is on its node's disk within this time of its worker's death. Silence is noticed only at a link's beats.
const ORPHANING_TIME: Duration = LINK_SILENCE.saturating_mul(2);

/// What a killed worker starts again with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Kept,
    Empty,
    /// As it was at some earlier time.
    Old,
}

/// Times are from the simulation's start.
#[derive(Default)]
pub struct Record {
    pub runs: Vec<Run>,
    pub faults: Vec<Injected>,
    /// Each worker and time of which an old disk came back.
    pub disk_copies: Vec<(usize, Duration)>,
    pub bucket_calls: Vec<(Duration, String)>,
}

#[derive(Debug)]
pub struct Run {
    pub at: Duration,
    pub worker: usize,
    /// When that life of the worker began.
    pub life: Duration,
    pub tenant: TenantId,
}

#[derive(Debug)]
pub struct Injected {
    pub fault: Fault,
    pub worker: usize,
    pub during: Range<Duration>,
}

pub struct Outcome {
    pub record: Record,
    /// For each run, how often it was counted, and whether a read of its minute warns of a gap.
    pub counts: Vec<(u64, bool)>,
}

impl Record {
    /// Whether the run must be counted.
    pub fn is_owed(&self, run: &Run) -> bool {
        let own = |it: &&Injected| it.worker == run.worker && it.during.start >= run.at;
        let later = || self.faults.iter().filter(own).map(|it| (it.fault, it.during.start));
        let has_later =
            |disk| later().any(|(fault, _)| matches!(fault, Fault::WorkerKilled(it) if it == disk));
        let is_end = |(fault, _): &(Fault, _)| matches!(fault, Fault::WorkerKilled(_) | Fault::WorkerStopped);
        let Some((ending, ended)) = later().find(is_end) else { return true };
        let is_copied = matches!(ending, Fault::WorkerStopped) || run.at + LAST_MOMENT <= ended;
        let is_replicated = run.at + LAST_MOMENT <= ended && self.had_replica(run, ended);
        // An old disk may have an earlier state of the part that was then open, and be the first to have it stored.
        let may_be_voided = has_later(Disk::Old)
            && self.disk_copies.iter().any(|&(worker, at)| {
                worker == run.worker && at < run.at + LAST_MOMENT && !self.is_closed_by(run, at)
            });
        let is_on_disk = !has_later(Disk::Empty) && !has_later(Disk::Old);
        is_copied && !may_be_voided && (is_on_disk || is_replicated)
    }

    /// Whether the part that was open at `time` was closed before the run ended.
    fn is_closed_by(&self, run: &Run, time: Duration) -> bool {
        time + LAST_MOMENT <= run.at && self.had_replica(run, run.at)
    }

    /// Whether the worker was linked to a replica at `time`, whose node then had time to save it.
    fn had_replica(&self, run: &Run, time: Duration) -> bool {
        self.faults.iter().all(|Injected { fault, worker, during }| {
            let is_over = during.end + RELINKING_TIME < time;
            match fault {
                Fault::ControlKilled => is_over || during.start > time + ORPHANING_TIME,
                Fault::Cut | Fault::Reset if *worker == run.worker => is_over || during.start > time,
                _ => true,
            }
        })
    }

    /// Whether the start of the run's life may have left no trace in the bucket. Its debit then can't show a gap.
    fn may_be_unheard(&self, run: &Run) -> bool {
        !self.had_replica(run, run.life + LAST_MOMENT)
    }
}

impl Outcome {
    pub fn violations(&self) -> Vec<String> {
        let record = &self.record;
        let has_kill = record.faults.iter().any(|it| matches!(it.fault, Fault::WorkerKilled(_)));
        let violation = |(run, &(count, has_gap)): (&Run, &(u64, bool))| match count {
            2.. => Some(format!("counted {count} times: {run:?}")),
            0 if record.is_owed(run) => Some(format!("lost: {run:?}")),
            0 if !has_gap && !record.may_be_unheard(run) => Some(format!("lost in silence: {run:?}")),
            _ if has_gap && !has_kill => Some(format!("a gap, though no worker was killed: {run:?}")),
            _ => None,
        };
        record.runs.iter().zip(&self.counts).filter_map(violation).collect()
    }
}
