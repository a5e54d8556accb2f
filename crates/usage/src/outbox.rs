//! A running node's unsent counts: when they are collected, sealed and saved.

use std::path::PathBuf;

use tokio::time::Instant;
use wire::report_failure;

use crate::environment::Environment;
use crate::messages::Shipment;
use crate::reconciliation::Posting;
use crate::spool::{self, Numbering, Unsent};
use crate::tuning::REPORT_INTERVAL;

pub struct Outbox<'a, E> {
    pub environment: &'a E,
    pub unsent: Unsent,
    pub numbering: Numbering,
    pub path: PathBuf,
    /// Whether the file may have rows that have no batch ID in it.
    is_on_disk: bool,
    /// Whether rows have been collected since the last snapshot.
    has_news: bool,
    /// When the shipment that is under way was made.
    sealed_at: Instant,
}

impl<'a, E: Environment> Outbox<'a, E> {
    pub fn open(environment: &'a E, path: PathBuf) -> Self {
        let unsent = Unsent::read(&path).inspect_err(|error| report_failure("store_usage", "disk", error));
        _ = spool::reserve_room(&path).inspect_err(|error| report_failure("store_usage", "disk", error));
        let (unsent, is_on_disk) = (unsent.unwrap_or_default(), path.exists());
        Self {
            environment,
            unsent,
            numbering: Numbering::random(),
            path,
            is_on_disk,
            has_news: false,
            sealed_at: Instant::now(),
        }
    }

    pub fn collect(&mut self) {
        let rows = self.environment.take_counts();
        self.has_news |= !rows.is_empty();
        rows.into_iter().for_each(|(row, proof)| self.unsent.add(row, proof));
        metrics::gauge!("lanternfish_usage_unsent_rows").set(self.unsent.rows() as f64);
        if self.numbering.open_debit.as_ref().is_some_and(|debit| debit.minute / 60 != self.now() / 60) {
            self.renew_debit();
        }
    }

    /// Credits the open debit, if there is one, and makes the next.
    pub fn renew_debit(&mut self) {
        let next = Posting::for_node(self.now());
        self.unsent.replace_debit(&mut self.numbering, Some(next));
    }

    /// For a node that stops.
    pub fn credit_debit(&mut self) {
        self.unsent.replace_debit(&mut self.numbering, None);
    }

    pub fn next_shipment(&mut self) -> Option<Shipment> {
        let now = self.now();
        if self.unsent.seal(&mut self.numbering, now) {
            self.sealed_at = Instant::now();
        }
        // Otherwise the next life would send the same rows again, under other IDs.
        if self.is_on_disk && !self.save() {
            spool::remove(&self.path).ok()?;
            self.is_on_disk = false;
        }
        Some(self.unsent.shipment.clone()).filter(|shipment| !shipment.0.is_empty())
    }

    pub fn snapshot(&mut self) -> Option<Vec<u8>> {
        self.collect();
        std::mem::take(&mut self.has_news).then(|| {
            self.unsent.number_pending(&self.numbering);
            self.unsent.contents()
        })
    }

    pub fn save_if_stalled(&mut self, is_hurried: bool) {
        let is_late = is_hurried || self.sealed_at.elapsed() >= REPORT_INTERVAL;
        if is_late && !self.unsent.shipment.0.is_empty() {
            self.collect();
            self.save();
        }
    }

    pub fn save(&mut self) -> bool {
        self.unsent.number_pending(&self.numbering);
        let saved = self.unsent.write(&self.path);
        self.is_on_disk = saved.is_err() || !self.unsent.is_empty();
        saved.inspect_err(|error| report_failure("store_usage", "disk", error)).is_ok()
    }

    fn now(&self) -> u64 {
        self.environment.unix_ms() / 1000
    }
}
