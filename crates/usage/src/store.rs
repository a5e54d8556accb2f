//! A shard's objects in the bucket, beneath `usage/SHARD/`.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bucket::damage::report_if_corrupt;
use bucket::{Bucket, Damage};
use bytes::Bytes;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::manifest::{Manifest, StoredManifest};
use crate::row::Shard;
use crate::table::{Cipher, Table, WholeTable, encode};
use crate::tuning::{
    CACHE_BYTES, DECODES_AT_ONCE, FETCHES_AT_ONCE, READS_AT_ONCE, SHARDS, SMALL_TABLE_BYTES,
};

/// The cluster's time of day in Unix seconds, which no single machine's clock decides.
pub type Clock = Box<dyn Fn() -> u64 + Send + Sync>;

pub struct Store {
    pub bucket: Bucket,
    pub seal: Seal,
    pub clock: Clock,
    pub reads: Semaphore,
    pub decodes: Semaphore,
    cache: Cache<(String, Range<u64>), Bytes, ByLength>,
    corrupt: Mutex<BTreeSet<Table>>,
    /// The manifest before the newest that this node has seen of each shard. A round spares all that its parent needs, so that
    /// one can stand in for a lost one. An older one may have come back with an old disk.
    oldest_whole: [AtomicU64; SHARDS],
}

#[derive(Clone, Copy)]
pub enum Folder {
    Intake,
    Tables,
    Claims,
    Manifests,
}

impl Folder {
    fn of(self, shard: Shard) -> String {
        let name = match self {
            Self::Intake => "intake",
            Self::Tables => "tables",
            Self::Claims => "claims",
            Self::Manifests => "manifests",
        };
        format!("usage/{}/{name}", shard.index())
    }

    pub fn key(self, shard: Shard, name: impl std::fmt::Display) -> String {
        format!("{}/{name}", self.of(shard))
    }
}

pub struct Snapshot {
    /// Zero if the shard has no manifest yet.
    pub epoch: u64,
    pub manifest: Manifest,
    /// All of it, absorbed or not.
    pub intake: BTreeSet<Table>,
}

impl Snapshot {
    pub fn unabsorbed(&self) -> impl Iterator<Item = Table> {
        self.intake.difference(&self.manifest.absorbed).copied()
    }
}

impl Store {
    pub fn new(bucket: Bucket, seal: Seal, clock: Clock) -> Arc<Self> {
        let (reads, cache) =
            (Semaphore::new(READS_AT_ONCE), Cache::with_weighter(10_000, CACHE_BYTES, ByLength));
        Arc::new(Self {
            bucket,
            seal,
            clock,
            reads,
            decodes: Semaphore::new(DECODES_AT_ONCE),
            cache,
            corrupt: Mutex::default(),
            oldest_whole: Default::default(),
        })
    }

    /// Has every batch that was confirmed before this call. The intake is listed first: what has been deleted from it by
    /// then is in any manifest that is found afterwards.
    pub async fn snapshot(&self, shard: Shard) -> Result<Snapshot> {
        let known = self.oldest_whole[shard.index()].load(Ordering::Relaxed);
        let intake = self.tables(shard, Folder::Intake).await?;
        let mut epochs = self.epochs(shard, Folder::Manifests).await?;
        let (newest, previous) =
            (epochs.pop_last().unwrap_or(0), epochs.pop_last().filter(|it| *it >= known));
        let is_hidden =
            newest < known || newest == 0 && !self.tables(shard, Folder::Tables).await?.is_empty();
        ensure!(!is_hidden, Damage::Missing(Folder::Manifests.of(shard)));
        if newest == 0 {
            return Ok(Snapshot { epoch: 0, manifest: Manifest::default(), intake });
        }
        let (epoch, manifest) = match (self.manifest(shard, newest).await, previous) {
            (Err(error), Some(previous)) if report_if_corrupt(&error) => {
                (previous, self.manifest(shard, previous).await?)
            }
            (manifest, _) => (newest, manifest?),
        };
        self.oldest_whole[shard.index()].fetch_max(previous.unwrap_or(epoch), Ordering::Relaxed);
        Ok(Snapshot { epoch, manifest, intake })
    }

    async fn manifest(&self, shard: Shard, epoch: u64) -> Result<Manifest> {
        let key = Folder::Manifests.key(shard, epoch);
        let unpack = |packed: &[u8]| {
            Cipher::new(&self.seal, &key).unpack(0, packed).context(Damage::Corrupt(key.clone()))
        };
        let fetch = async {
            let packed = self.bucket.get(&key).await?.context(Damage::Missing(key.clone()))?;
            unpack(&packed).map(|_| packed)
        };
        let StoredManifest::V1(manifest) = unpack(&self.cached(&key, 0..0, fetch).await?)?;
        Ok(manifest)
    }

    /// Whether this node has found the object corrupt. Nothing deletes it for that, so it counts if it is mended.
    pub fn is_corrupt(&self, table: Table) -> bool {
        self.corrupt.lock().expect("nothing panics while it is held").contains(&table)
    }

    /// Gives the error's context.
    pub fn note_corrupt(&self, shard: Shard, folder: Folder, table: Table) -> Damage {
        let key = folder.key(shard, table.name());
        self.corrupt.lock().expect("nothing panics while it is held").insert(table);
        self.cache.retain(|(cached, _), _| *cached != key);
        Damage::Corrupt(key)
    }

    pub async fn put_manifest(&self, shard: Shard, epoch: u64, manifest: Manifest) -> Result<()> {
        let key = Folder::Manifests.key(shard, epoch);
        let packed =
            Bytes::from(Cipher::new(&self.seal, &key).pack(0, &encode(&StoredManifest::V1(manifest))));
        self.bucket.put(&key, packed.clone()).await?;
        ensure!(self.bucket.get(&key).await? == Some(packed), "{key} differs from what was written");
        Ok(())
    }

    pub async fn tables(&self, shard: Shard, folder: Folder) -> Result<BTreeSet<Table>> {
        self.list(shard, folder, Table::parse).await
    }

    pub async fn epochs(&self, shard: Shard, folder: Folder) -> Result<BTreeSet<u64>> {
        self.list(shard, folder, |name| name.parse().ok()).await
    }

    async fn list<T: Ord>(
        &self,
        shard: Shard,
        folder: Folder,
        parse: fn(&str) -> Option<T>,
    ) -> Result<BTreeSet<T>> {
        let objects = self.bucket.list(&folder.of(shard)).await?;
        Ok(objects.iter().filter_map(|object| parse(object.location.filename()?)).collect())
    }

    pub async fn put(&self, shard: Shard, folder: Folder, whole: &WholeTable) -> Result<Table> {
        let unnamed = whole.table;
        let named = move |attempt: u32| {
            let mut table = unnamed;
            table.attempt = attempt.into();
            table
        };
        let key = move |attempt| folder.key(shard, named(attempt).name());
        Ok(named(self.bucket.put_unique(key, whole.contents.clone()).await?))
    }

    /// Checks every part.
    pub async fn fetch_whole(
        self: &Arc<Self>,
        shard: Shard,
        folder: Folder,
        table: Table,
    ) -> Result<WholeTable> {
        let whole = WholeTable { table, contents: self.fetch(shard, folder, table, 0..table.bytes).await? };
        let checked = self.compute(move |seal| whole.check(seal).map(|()| whole)).await;
        checked.with_context(|| self.note_corrupt(shard, folder, table))
    }

    /// Leaves out what is corrupt. Reconciliation shows that counts are missing from its minutes.
    pub async fn fetch_intake(self: &Arc<Self>, shard: Shard, intake: Vec<Table>) -> Result<Vec<WholeTable>> {
        let fetches = stream::iter(intake).map(|table| self.fetch_whole(shard, Folder::Intake, table));
        let fetched: Vec<_> = fetches
            .buffered(FETCHES_AT_ONCE)
            .filter(|it| ready(!it.as_ref().is_err_and(report_if_corrupt)))
            .try_collect()
            .await?;
        Ok(fetched)
    }

    /// Through the cache.
    pub async fn fetch_part(
        &self,
        shard: Shard,
        folder: Folder,
        table: Table,
        part: Range<u64>,
    ) -> Result<Bytes> {
        let key = folder.key(shard, table.name());
        let range = if table.bytes <= SMALL_TABLE_BYTES { 0..table.bytes } else { part.clone() };
        ensure!(range.contains(&part.start) && part.end <= range.end, "{key} is damaged");
        let bytes = self.cached(&key, range.clone(), self.fetch(shard, folder, table, range.clone())).await?;
        Ok(bytes.slice((part.start - range.start) as usize..(part.end - range.start) as usize))
    }

    /// Keeps a copy, since what was fetched may be a slice of an HTTP client's far larger buffer.
    pub(crate) async fn cached(
        &self,
        key: &str,
        range: Range<u64>,
        fetch: impl Future<Output = Result<Bytes>>,
    ) -> Result<Bytes> {
        let copy = async { Ok(Bytes::copy_from_slice(&fetch.await?)) };
        self.cache.get_or_insert_async(&(key.to_owned(), range), copy).await
    }

    async fn fetch(&self, shard: Shard, folder: Folder, table: Table, range: Range<u64>) -> Result<Bytes> {
        let key = folder.key(shard, table.name());
        let Some(bytes) = self.bucket.get_range(&key, range.clone()).await? else {
            self.bucket.prefer_another_endpoint();
            anyhow::bail!(Damage::Missing(key));
        };
        ensure!(bytes.len() as u64 == range.end - range.start, self.note_corrupt(shard, folder, table));
        Ok(bytes)
    }

    /// Runs work that takes CPU on a thread of its own.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Seal) -> T + Send + 'static,
    ) -> T {
        // A paused clock would run on while another thread works.
        #[cfg(test)]
        if crate::luck::SEEDED.with_borrow(Option::is_some) {
            return work(&self.seal);
        }
        let store = self.clone();
        bucket::heaps::compute(move || work(&store.seal)).await
    }
}

#[derive(Clone)]
struct ByLength;

impl Weighter<(String, Range<u64>), Bytes> for ByLength {
    fn weight(&self, (key, _): &(String, Range<u64>), bytes: &Bytes) -> u64 {
        (200 + key.len() + bytes.len()) as u64
    }
}
