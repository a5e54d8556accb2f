//! What a shard consists of: the tables that its newest manifest names, and the intake that they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::messages::BatchId;
use crate::row::Resolution;
use crate::table::Table;
use crate::tuning::{LEDGER_RETENTION_S, ROLLUP_DELAY_S};

/// The variant is the format's version.
#[derive(Serialize, Deserialize)]
pub enum StoredManifest {
    V1(Manifest),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The epoch of its first ancestor. Nothing older is deleted, since it belongs to a history that the bucket was hiding.
    pub origin: u64,
    pub entries: Vec<Entry>,
    pub ledger: Ledger,
    /// The intake that its tables include, as far as it has yet to be deleted.
    pub absorbed: BTreeSet<Table>,
    /// Whether it has dropped tables of its parent's, which the next round deletes.
    pub has_garbage: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub table: Table,
    pub resolution: Resolution,
    pub window: Range<u64>,
    /// Only minutes are ever unsettled. They still have their samples, and are in no hour or day yet.
    pub is_settled: bool,
}

impl Entry {
    pub fn has_expired(&self, now: u64) -> bool {
        self.is_settled && self.window.end + self.resolution.retention_s() <= now
    }

    pub fn is_due_for_rollup(&self, now: u64) -> bool {
        !self.is_settled && self.window.end + ROLLUP_DELAY_S <= now
    }
}

/// The batches that have been counted: for each source, its serials and when the last was added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger(BTreeMap<u64, (Serials, u64)>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Serials(Vec<Range<u64>>);

impl Serials {
    fn covers(&self, wanted: &Range<u64>) -> bool {
        self.0.iter().any(|own| own.start <= wanted.start && wanted.end <= own.end)
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|own| other.0.iter().any(|it| own.start < it.end && it.start < own.end))
    }
}

impl Ledger {
    /// Returns whether the batch is new. One that is not leaves the ledger as it was, even if some of its serials are new.
    pub fn insert(&mut self, id: BatchId, now: u64) -> bool {
        let (Serials(stored), heard) = self.0.entry(id.source).or_default();
        let mut serials = RangeSet::from_iter(stored.iter().cloned());
        let is_new = !id.serials().is_empty() && !serials.overlaps(&id.serials());
        if is_new {
            serials.insert(id.serials());
            (*stored, *heard) = (serials.into_iter().collect(), now);
        }
        is_new
    }

    pub fn contains(&self, id: BatchId) -> bool {
        self.0.get(&id.source).is_some_and(|(serials, _)| serials.covers(&id.serials()))
    }

    pub fn last_serial(&self, source: u64) -> Option<u64> {
        self.0.get(&source)?.0.0.last().map(|serials| serials.end - 1)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|(source, (own, _))| other.0.get(source).is_some_and(|(it, _)| it.overlaps(own)))
    }

    /// When each source was last heard that has a batch here which `other` lacks.
    pub fn lacking_in(&self, other: &Self) -> impl Iterator<Item = u64> {
        self.0.iter().filter_map(|(source, (own, heard))| {
            let has_all =
                other.0.get(source).is_some_and(|(it, _)| own.0.iter().all(|range| it.covers(range)));
            (!has_all).then_some(*heard)
        })
    }

    pub fn extend(&mut self, other: &Self, now: u64) {
        for (source, (Serials(added), last)) in &other.0 {
            let (Serials(stored), heard) = self.0.entry(*source).or_default();
            *stored = RangeSet::from_iter(stored.iter().chain(added).cloned()).into_iter().collect();
            *heard = now.max(*last).max(*heard);
        }
    }

    pub fn expire(&mut self, now: u64) {
        self.0.retain(|_, (_, heard)| now < *heard + LEDGER_RETENTION_S);
    }
}
