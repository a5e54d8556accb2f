//! How a backup's history of a shard relates to the bucket's.
//!
//! Tables don't say which batches they add up, so only whole histories can be combined. Their ledgers say how.

use crate::compaction::time_of;
use crate::manifest::{Ledger, Manifest};
use crate::messages::BatchId;
use crate::tuning::LEDGER_RETENTION_S;

/// As a time in a ledger, it keeps the entry for ever.
const NEVER_EXPIRES: u64 = u64::MAX / 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relation {
    /// The bucket has every count of the backup.
    Contained,
    /// The backup has every count of the bucket, and more.
    Newer,
    /// They share no count.
    Disjoint,
    /// They may share counts, and each may have some of its own.
    Diverged,
}

pub fn relate(saved: &Manifest, present: &Manifest, now: u64) -> Relation {
    let has = |history: &Manifest, id| history.ledger.contains(id);
    let is_ancestor = saved.origin == present.origin || has(present, saved.restore_mark());
    let may_have_forgotten = present.origin != 0 && time_of(present.origin) + LEDGER_RETENTION_S <= now;
    let is_forgotten = |heard: u64| may_have_forgotten && heard + LEDGER_RETENTION_S <= now;
    let is_mark = |heard: u64| heard == NEVER_EXPIRES;

    if saved.ledger.lacking_in(&present.ledger).all(|it| is_mark(it) || is_ancestor && is_forgotten(it))
        && (is_ancestor || saved.last_heard() > 0 && saved.lineage().overlaps(&present.lineage()))
    {
        Relation::Contained
    } else if !saved.lineage().overlaps(&present.lineage()) {
        // A backup of a shard that had no manifest yet has only its batches to show whose it is.
        if saved.origin == 0 && is_forgotten(saved.last_heard()) {
            Relation::Diverged
        } else {
            Relation::Disjoint
        }
    } else if !may_have_forgotten && present.ledger.lacking_in(&saved.ledger).all(is_mark) {
        Relation::Newer
    } else {
        Relation::Diverged
    }
}

impl Manifest {
    /// Records that this history has all of `saved`. The marks still show that once the batches have expired from the ledger.
    pub fn note_restore(&mut self, saved: &Self, now: u64) {
        self.ledger.extend(&saved.lineage(), now);
        self.ledger.insert(saved.restore_mark(), NEVER_EXPIRES);
    }

    /// The ledger, with a mark that every history has which began as this one or took it in.
    fn lineage(&self) -> Ledger {
        let mut ledger = self.ledger.clone();
        if self.origin != 0 {
            ledger.insert(BatchId::new(self.origin, 0), NEVER_EXPIRES);
        }
        ledger
    }

    /// Stands for exactly these tables.
    fn restore_mark(&self) -> BatchId {
        BatchId::new(self.entries.iter().fold(0, |sum, entry| sum ^ entry.table.id), 0)
    }

    fn last_heard(&self) -> u64 {
        self.ledger.lacking_in(&Ledger::default()).filter(|heard| *heard != NEVER_EXPIRES).max().unwrap_or(0)
    }
}
