//! The batches that a worker has closed early, so that a control node can keep a [replica](crate::replica) of them.
//!
//! A worker closes a small batch, a *part*, every 50 ms. Storing each would multiply the rows in the bucket, so the worker
//! merges a shard's parts into one batch whose ID stands for all of their serials. The ledger counts a batch only if it has
//! none of its serials yet, so no run counts twice.
//!
//! No run is lost either, although the replica's node may store the parts first and so void the merged batch. A merged batch
//! has only parts that one replica has acknowledged, any later replica is given all of them at once, and a node stores all of a shard's
//! parts in one object.

use std::collections::BTreeMap;

use crate::messages::{Batch, BatchId, Serials};
use crate::recorder::Counted;
use crate::row::{Series, Shard};
use crate::tuning::MAX_MERGED_ROWS;

#[derive(Clone, Default)]
pub struct Parts {
    /// Those that the present replica has yet to acknowledge, in the order of their serials.
    unacknowledged: Vec<Batch>,
    merging: BTreeMap<Shard, Merged>,
    /// These never change again.
    closed: Vec<Batch>,
}

#[derive(Clone)]
struct Merged {
    id: BatchId,
    rows: BTreeMap<(Series, u64), Counted>,
}

impl Parts {
    pub fn is_empty(&self) -> bool {
        self.unacknowledged.is_empty() && self.merging.is_empty() && self.closed.is_empty()
    }

    pub fn add(&mut self, parts: impl IntoIterator<Item = Batch>) {
        self.unacknowledged.extend(parts);
    }

    /// Merges the parts that the replica has, which are those up to these serials.
    pub fn acknowledge(&mut self, through: &Serials) {
        let is_acknowledged = |part: &mut Batch| part.id.serial <= through[part.shard.index()];
        for Batch { shard, id, rows } in self.unacknowledged.extract_if(.., is_acknowledged) {
            let mut merged = match self.merging.remove(&shard) {
                Some(mut merged)
                    if merged.id.serials().end == id.serial
                        && merged.rows.len() + rows.len() <= MAX_MERGED_ROWS =>
                {
                    merged.id.later_serials += 1;
                    merged
                }
                full => {
                    self.closed.extend(full.map(|merged| merged.into_batch(shard)));
                    Merged { id, rows: BTreeMap::new() }
                }
            };
            for (row, proof) in rows {
                let kept = merged.rows.entry((row.series.clone(), row.time));
                kept.and_modify(|(kept, _)| kept.add(&row)).or_insert((row, proof));
            }
            self.merging.insert(shard, merged);
        }
    }

    /// Merges none of the present parts any further. This must come between the last acknowledgement of one replica and the
    /// first of the next, since the old replica may store just those that it has.
    pub fn close(&mut self) {
        let merged = std::mem::take(&mut self.merging).into_iter();
        self.closed.extend(merged.map(|(shard, merged)| merged.into_batch(shard)));
        self.closed.append(&mut self.unacknowledged);
    }

    pub fn into_batches(mut self) -> Vec<Batch> {
        self.close();
        self.closed
    }

    /// Without those that are being merged.
    pub fn unchanging(&self) -> impl Iterator<Item = &Batch> {
        self.closed.iter().chain(&self.unacknowledged)
    }

    pub fn merging_ids(&self) -> impl Iterator<Item = (Shard, BatchId)> {
        self.merging.iter().map(|(shard, merged)| (*shard, merged.id))
    }

    pub fn merging_rows(&self) -> impl Iterator<Item = &Counted> {
        self.merging.values().flat_map(|merged| merged.rows.values())
    }
}

impl Merged {
    fn into_batch(self, shard: Shard) -> Batch {
        Batch { shard, id: self.id, rows: self.rows.into_values().collect() }
    }
}
