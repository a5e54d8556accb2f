//! Finds the times whose counts are still on their nodes, as when the bucket refuses writes or a worker is cut off.
//!
//! A node's watermark is the last minute from which the bucket has a shipment of its. A control node records it as an empty
//! batch in [`Shard::BOOKS`], whose source stands for the node and whose serial is the minute. So the ledger has them all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use futures::future::BoxFuture;

use crate::messages::{Batch, BatchId, Shipment};
use crate::reconciliation::is_nodes_debit;
use crate::row::{Resolution, Shard};
use crate::store::Store;
use crate::tuning::OVERDUE_AFTER_S;

/// Gives the seconds since each worker's last lease, by its name, as far as the owners answer.
pub type LeaseAges = Box<dyn Fn() -> BoxFuture<'static, BTreeMap<String, u64>> + Send + Sync>;

/// Gives the names of the cluster's workers, with those that have been added since this node started.
pub type WorkerNames = Box<dyn Fn() -> Vec<String> + Send + Sync>;

/// The nodes that count, by name.
pub struct Reporters {
    pub workers: WorkerNames,
    pub others: Vec<String>,
    pub lease_ages: LeaseAges,
}

impl Store {
    /// A node's shipment as it is stored. Any watermark that the node sent itself is left out, since it could be another's.
    pub fn with_watermark(&self, node: &str, mut batches: Vec<Batch>) -> Shipment {
        let is_watermark = |id: BatchId| id.source >> 32 == self.source_of(node) >> 32;
        batches.retain(|batch| !(batch.shard == Shard::BOOKS && is_watermark(batch.id)));
        let rows = batches.iter().flat_map(|batch| &batch.rows).map(|(row, _)| row);
        let serial = rows.filter(|row| is_nodes_debit(row)).map(|row| row.time / 60).max();
        batches.extend(serial.map(|serial| self.watermark_at(node, serial)));
        Shipment(batches)
    }

    /// For workers that this node has known of since `since`. One that has never been heard is overdue from then, once it has a lease.
    pub async fn first_watermarks(self: &Arc<Self>, workers: &[String], since: u64) -> Result<Shipment> {
        let ledger = self.whole_ledger(Shard::BOOKS).await?;
        let unheard = workers.iter().filter(|worker| ledger.last_serial(self.source_of(worker)).is_none());
        Ok(Shipment(unheard.map(|worker| self.watermark_at(worker, since / 60)).collect()))
    }

    fn watermark_at(&self, node: &str, serial: u64) -> Batch {
        Batch { shard: Shard::BOOKS, id: BatchId::new(self.source_of(node), serial), rows: Vec::new() }
    }

    /// The whole minutes that are overdue from all nodes, or from a worker that has had a lease since.
    pub async fn overdue(self: &Arc<Self>, reporters: &Reporters) -> Result<Vec<Range<u64>>> {
        let now = (self.clock)();
        let (due_until, ledger) =
            (Resolution::Minute.floor(now - OVERDUE_AFTER_S), self.whole_ledger(Shard::BOOKS).await?);
        let watermark = |node: &String| ledger.last_serial(self.source_of(node)).map(|minute| minute * 60);
        let workers = (reporters.workers)();
        let newest = workers.iter().chain(&reporters.others).filter_map(watermark).max();
        let mut overdue = Vec::from_iter(newest.map(|newest| newest..due_until));

        let silent = workers.iter().filter_map(|worker| Some((worker, watermark(worker)?)));
        let silent = Vec::from_iter(silent.filter(|(_, since)| *since < due_until));
        if !silent.is_empty() {
            let ages = (reporters.lease_ages)().await;
            overdue.extend(silent.into_iter().filter_map(|(worker, since)| {
                let last_lease = now.saturating_sub(*ages.get(worker)?);
                Some(since..due_until.min(Resolution::Minute.floor(last_lease) + 60))
            }));
        }
        overdue.retain(|minutes| !minutes.is_empty());
        Ok(overdue)
    }

    /// Another cluster's nodes have the same names, and their watermarks come with its backups.
    fn source_of(&self, node: &str) -> u64 {
        u64::from(crc32c::crc32c(self.bucket.location().as_bytes())) << 32
            | u64::from(crc32c::crc32c(node.as_bytes()))
    }
}
