//! Garbage collection of code. The same listing shows whether the bucket lacks any code that is in use.
//!
//! A blob is deleted once etcd has not named it for a whole retention period. Deleting is safe beside an upload of the same
//! zip, however late it lands, because that upload gets another name: see [`describe`](crate::encrypted::describe).

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use bucket::Bucket;
use catalog::Mirror;
use futures::future::try_join_all;
use model::Settings;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use wire::report_failure;

use crate::encrypted::{BlobName, EncryptedBlob, PREFIX, key_of, name_in, spare_of};
use crate::inheritance;

/// How many rounds, at least, and how many listings take place in one retention period.
const ROUNDS_PER_RETENTION: u32 = 8;
const LISTINGS_PER_RETENTION: u32 = 4;
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(60);
const INCARNATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A write to a folder that has made no progress for this long has failed its caller.
const DRAFT_TIMEOUT: Duration = Duration::from_secs(60);
const DELETIONS_AT_ONCE: usize = 16;

/// How long a zip stays after its last use: the retention, and the waits for one listing and two rounds.
pub fn unused_code_lifetime(settings: &Settings) -> Duration {
    let retention = Duration::from_secs(settings.unused_code_retention_s);
    retention + retention / LISTINGS_PER_RETENTION + 2 * retention / ROUNDS_PER_RETENTION
}

/// Collects from now on. Any number of nodes may. Gives the number of uploads in use that the last listing lacked.
pub fn start(
    bucket: Bucket,
    mirror: Mirror,
    is_migrated: watch::Receiver<bool>,
    settings: &Settings,
) -> watch::Receiver<usize> {
    let retention = Duration::from_secs(settings.unused_code_retention_s.max(1));
    let interval = (retention / ROUNDS_PER_RETENTION).min(MAX_ROUND_INTERVAL);
    metrics::gauge!("lanternfish_code_missing").set(0);
    let (missing, receiver) = watch::channel(0);
    let mut collector = Collector {
        bucket,
        mirror,
        is_migrated,
        missing,
        retention_rounds: retention.div_duration_f64(interval).ceil() as u32,
        rounds_to_listing: 0,
        unused: HashMap::new(),
    };
    tokio::spawn(async move {
        // A new cluster's control nodes are about to write it.
        while collector.mirror.catch_up().await.is_err() || collector.mirror.incarnation().is_none() {
            sleep(INCARNATION_POLL_INTERVAL).await;
        }
        loop {
            if let Err(error) = collector.round().await {
                report_failure("collect_code", "bucket", &error);
            }
            tokio::select! {
                () = sleep(interval) => {}
                Ok(()) = collector.is_migrated.changed() => collector.rounds_to_listing = 0,
            }
        }
    });
    receiver
}

struct Collector {
    bucket: Bucket,
    mirror: Mirror,
    /// Until then, what the bucket lacks is not missing.
    is_migrated: watch::Receiver<bool>,
    missing: watch::Sender<usize>,
    /// Time is counted in rounds that reached etcd, so that a pause or an outage does not count as time unused.
    retention_rounds: u32,
    rounds_to_listing: u32,
    /// For how many rounds in a row each has been unused.
    unused: HashMap<BlobName, u32>,
}

impl Collector {
    async fn round(&mut self) -> Result<()> {
        // The mirror has each record from two of etcd's members, and has just heard from two that it lacks none.
        let catalog = self.mirror.catch_up().await.context("reading the catalog")?;
        if catalog.is_being_restored {
            self.unused.clear();
            self.rounds_to_listing = 0;
            return Ok(());
        }
        let is_migrated = *self.is_migrated.borrow_and_update();
        // Naming every blob takes seconds in a large catalog.
        if self.unused.is_empty() && self.rounds_to_listing > 0 && *self.missing.borrow() == 0 {
            self.rounds_to_listing -= 1;
            return Ok(());
        }
        let read = move || -> (HashSet<_>, HashSet<_>) {
            let names = catalog.blobs().map(|code| EncryptedBlob::of(code).name);
            (names.collect(), catalog.uploads().filter(|_| is_migrated).map(EncryptedBlob::of).collect())
        };
        let (used, uploads) = spawn_blocking(read).await?;
        self.unused.retain(|name, _| !is_used(&used, *name));
        self.unused.values_mut().for_each(|rounds| *rounds += 1);
        let deleted = self.delete_expired().await;
        // While code is missing the operator is at work, and should soon see the result.
        if self.rounds_to_listing == 0 || *self.missing.borrow() > 0 {
            self.bucket.remove_drafts(DRAFT_TIMEOUT).await;
            self.list(used, uploads).await?;
            self.rounds_to_listing = self.retention_rounds / LISTINGS_PER_RETENTION;
        }
        self.rounds_to_listing -= 1;
        deleted
    }

    async fn delete_expired(&mut self) -> Result<()> {
        let expired = self.unused.iter().filter(|(_, rounds)| **rounds >= self.retention_rounds);
        let expired: Vec<_> = expired.map(|(name, _)| (*name, key_of(*name))).collect();
        for batch in expired.chunks(DELETIONS_AT_ONCE) {
            try_join_all(batch.iter().map(|(_, key)| self.bucket.delete(key))).await?;
            batch.iter().for_each(|(name, _)| _ = self.unused.remove(name));
            metrics::counter!("lanternfish_code_deletions_total").increment(batch.len() as u64);
        }
        Ok(())
    }

    /// The catalog was read first, so every upload that it names was stored before the listing began.
    async fn list(&mut self, used: HashSet<BlobName>, uploads: HashSet<EncryptedBlob>) -> Result<()> {
        let objects = self.bucket.list(PREFIX).await?;
        let compare = move || {
            let named = objects.iter().filter_map(|it| Some((name_in(it.location.as_ref())?, it.size)));
            let sizes: HashMap<_, _> = named.collect();
            let size = |name| sizes.get(&name).or_else(|| sizes.get(&spare_of(name)));
            let is_missing = |blob: &EncryptedBlob| size(blob.name) != Some(&blob.sealed_bytes());
            let missing: Vec<_> = uploads.into_iter().filter(is_missing).collect();
            (missing, sizes.into_keys().filter(|name| !is_used(&used, *name)).collect::<Vec<_>>())
        };
        let (missing, unused) = spawn_blocking(compare).await?;
        if let Some(first) = missing.first() {
            tracing::error!(
                "the bucket lacks {} zip(s) that are in use, such as {}",
                missing.len(),
                first.key()
            );
        }
        metrics::gauge!("lanternfish_code_missing").set(missing.len() as f64);
        self.missing.send_replace(missing.len());
        let incarnation = self.mirror.incarnation().context("the catalog has no incarnation yet")?;
        let inherited = inheritance::load_or_record(&self.bucket, incarnation, &unused).await?;
        let own = unused.into_iter().filter(|name| !inherited.contains(name));
        own.for_each(|name| _ = self.unused.entry(name).or_default());
        Ok(())
    }
}

fn is_used(used: &HashSet<BlobName>, name: BlobName) -> bool {
    used.contains(&name) || used.contains(&spare_of(name))
}
