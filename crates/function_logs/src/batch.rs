//! The unit in which a function's log is sent and stored.

use bytes::Bytes;
use model::{LogEntry, LogId};
use serde::{Deserialize, Serialize};

use crate::shard::Position;
use crate::tuning::{BATCH_BYTES, SHIPMENT_BYTES};

/// Some of one function's entries, from one worker. Its encoding is part of the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub log: LogId,
    pub function: String,
    /// Set by the control node that the worker is linked to.
    pub source: Source,
    /// A worker numbers each shard's batches without gaps, from a random start. With a line's place in the batch, this
    /// is the line's ID, and its order among lines of the same millisecond.
    pub number: u64,
    /// Set by the shard's holder.
    pub position: Position,
    pub times: Times,
    /// Routine reports have a quota of their own, so that they never crowd out what a handler printed.
    pub is_reports: bool,
    /// Encoded, since only readers look inside.
    pub entries: Bytes,
}

impl Batch {
    pub fn new(log: LogId, function: &str, number: u64, entries: &[LogEntry]) -> Self {
        Self {
            log,
            function: function.to_owned(),
            source: Source::MIGRATION,
            number,
            position: Position::default(),
            times: entries.iter().map(Times::of).fold(Times::NONE, Times::union),
            is_reports: entries.first().is_some_and(LogEntry::is_routine_report),
            entries: encode(&entries).into(),
        }
    }

    /// None, if the worker sent something else than entries.
    pub fn entries(&self) -> Vec<LogEntry> {
        postcard::from_bytes(&self.entries).unwrap_or_default()
    }

    /// The time of one of its lines, as its group's limits take it. A worker whose clock is behind must not have new lines
    /// fall before a deletion, so one that is stored late counts from then.
    pub fn time_for_limits(&self, line_ms: u64) -> u64 {
        let usual_delay_ms = if self.is_reports { 6000 } else { 500 };
        line_ms.max(self.position.unix_ms().saturating_sub(usual_delay_ms))
    }

    pub fn is_valid(&self) -> bool {
        model::is_name(&self.function, 64)
            && self.entries.len() <= model::limits::LOG_EVENT_BYTES + BATCH_BYTES
    }

    /// About its encoded size, which is what quotas count.
    pub fn bytes(&self) -> usize {
        self.entries.len() + self.function.len() + 48
    }
}

/// Packs batches, in order, into the payloads of requests to append.
pub fn shipments(mut batches: impl Iterator<Item = Batch>) -> impl Iterator<Item = Bytes> {
    std::iter::from_fn(move || {
        let (mut shipment, mut bytes) = (Vec::new(), 0);
        while bytes < SHIPMENT_BYTES
            && let Some(batch) = batches.next()
        {
            bytes += batch.bytes();
            shipment.push(batch);
        }
        (bytes > 0).then(|| encode(&shipment).into())
    })
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

/// The worker that numbered a batch, as a hash of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source(u32);

impl Source {
    /// For the batches of release 0.1.0, which name no worker.
    pub const MIGRATION: Self = Self(0);

    pub fn worker(name: &str) -> Self {
        Self(crc32c::crc32c(name.as_bytes()).max(1))
    }

    /// Of the notices about a worker. Their numbers are scattered, and must not crowd its own out of a ledger.
    pub fn notices_of(worker: &str) -> Self {
        Self::worker(&format!("{worker}/lost"))
    }
}

/// The times of the earliest and the latest of some lines, by their workers' clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Times {
    pub first_ms: u64,
    pub last_ms: u64,
}

impl Times {
    pub const NONE: Self = Self { first_ms: u64::MAX, last_ms: 0 };

    pub fn of(entry: &LogEntry) -> Self {
        Self { first_ms: entry.first_ms(), last_ms: entry.unix_ms }
    }

    pub fn union(self, other: Self) -> Self {
        Self { first_ms: self.first_ms.min(other.first_ms), last_ms: self.last_ms.max(other.last_ms) }
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first_ms.max(other.first_ms) <= self.last_ms.min(other.last_ms)
    }
}
