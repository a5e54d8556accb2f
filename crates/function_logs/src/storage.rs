//! Segments and claims in the bucket, and what all of a node's shards share.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucket::{Bucket, Damage};
use bytes::Bytes;
use catalog::seal::Seal;
use model::{LogId, Settings};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;
use wire::report_failure;

use crate::backlog::Backlog;
use crate::directory::Directory;
use crate::heads::Heads;
use crate::limits::Rules;
use crate::retention;
use crate::segment::{Fetched, Index, Segment};
use crate::shard::{Position, Shard, parse_numbers};
use crate::tuning::{
    FETCHED_BYTES, INDEX_CACHE_BYTES, LINK_SILENCE, MERGES_AT_ONCE, RELINK_TIME, RETRY_INTERVAL,
    SCANS_AT_ONCE, SHARDS,
};

/// The cluster's time of day in milliseconds, which no single machine's clock decides.
pub type Clock = Box<dyn Fn() -> u64 + Send + Sync>;

/// Whether a log belongs to a tenant, as far as this node has heard.
pub type IsTenants = Box<dyn Fn(LogId) -> bool + Send + Sync>;

pub type RulesOf = Box<dyn Fn(Shard) -> Rules + Send + Sync>;

pub struct Storage {
    pub bucket: Bucket,
    pub seal: Seal,
    pub clock: Clock,
    pub heads: Heads,
    pub backlogs: [Backlog; SHARDS],
    /// When this node last ran, once it [watches](Self::watch_for_pauses) that.
    awake_at: Mutex<Option<Instant>>,
    pub is_tenants: IsTenants,
    pub rules: RulesOf,
    pub retention: Duration,
    /// The highest that this node has had for each shard, under any retention.
    pub past_horizons: [AtomicU64; SHARDS],
    pub bytes_per_day: u64,
    /// While it is set, requests are turned away at once, so that they go to a node that reaches the bucket.
    pub is_cut_off: watch::Sender<bool>,
    /// These two bound how many whole segments are in memory.
    pub merges: Semaphore,
    pub adoptions: Semaphore,
    /// Reads take turns at no more than half of the cores, so that they hold up neither appends nor one another.
    scans: Arc<Semaphore>,
    fetched_bytes: Semaphore,
    indexes: Cache<String, Arc<Index>, IndexWeight>,
}

pub struct Listing {
    /// Those that end after `horizon`.
    pub segments: Vec<Segment>,
    pub directories: Vec<Directory>,
    /// A segment that ends here or earlier has expired.
    pub horizon: Position,
    /// Where the last such segment ended.
    pub expired: Position,
    /// A chain that begins here or earlier has lost nothing. A shorter retention may have ended more than a marker says.
    pub may_have_expired: Position,
}

impl Storage {
    pub fn new(
        bucket: Bucket,
        seal: Seal,
        clock: Clock,
        is_tenants: IsTenants,
        rules: RulesOf,
        settings: &Settings,
    ) -> Arc<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Arc::new(Self {
            heads: Heads::new(bucket.location()),
            bucket,
            seal,
            clock,
            is_tenants,
            rules,
            retention: Duration::from_hours(settings.log_retention_hours.into()),
            bytes_per_day: settings.log_mb_per_day.saturating_mul(1 << 20),
            backlogs: Default::default(),
            awake_at: Mutex::default(),
            past_horizons: Default::default(),
            is_cut_off: watch::Sender::new(false),
            merges: Semaphore::new(MERGES_AT_ONCE),
            adoptions: Semaphore::new(MERGES_AT_ONCE),
            scans: Arc::new(Semaphore::new(cores.div_ceil(2).min(SCANS_AT_ONCE))),
            fetched_bytes: Semaphore::new(FETCHED_BYTES as usize),
            indexes: Cache::with_weighter(1000, INDEX_CACHE_BYTES, IndexWeight),
        })
    }

    pub async fn watch_for_pauses(self: Arc<Self>) {
        *self.awake_at.lock().expect("nothing panics while it is held") = Some(Instant::now());
        loop {
            tokio::time::sleep(LINK_SILENCE / 8).await;
            self.notice_pause();
        }
    }

    /// A node that was paused has missed the appends that could not be stored elsewhere meanwhile.
    pub fn notice_pause(&self) {
        if let Some(awake_at) = &mut *self.awake_at.lock().expect("nothing panics while it is held")
            && std::mem::replace(awake_at, Instant::now()).elapsed() >= LINK_SILENCE
        {
            self.backlogs.iter().for_each(|backlog| backlog.expect_resends(RELINK_TIME));
        }
    }

    /// What was stored up to here is past the cluster's retention.
    pub fn horizon(&self) -> Position {
        Position::at((self.clock)().saturating_sub(self.retention.as_millis() as u64))
    }

    /// The same at the time of the rules, which say what outlasts it.
    pub fn past_retention(&self, rules: &Rules) -> Position {
        Position::at(rules.as_of_ms.saturating_sub(self.retention.as_millis() as u64))
    }

    /// What a shard stored up to here is past every retention.
    pub fn horizon_by(&self, rules: &Rules) -> Position {
        let longest = Duration::from_hours(24 * u64::from(rules.longest_days));
        Position::at(rules.as_of_ms.saturating_sub(self.retention.max(longest).as_millis() as u64))
    }

    /// The names of the objects directly beneath a prefix.
    pub async fn names(&self, prefix: &str) -> Result<Vec<String>> {
        let objects = self.bucket.list(prefix).await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()).map(String::from).collect())
    }

    pub async fn list(&self, shard: Shard) -> Result<Listing> {
        let names = self.names(&shard.segments()).await?;
        let deleted = names.iter().filter_map(|name| retention::parse_marker(name)).max().unwrap_or_default();
        let horizon = self.horizon_by(&(self.rules)(shard)).max(deleted);
        let all = names.iter().filter_map(|name| Segment::parse(shard, name));
        let (segments, expired): (Vec<_>, _) = all.partition(|segment| segment.bounds.last > horizon);
        Ok(Listing {
            segments,
            directories: names.iter().filter_map(|name| Directory::parse(shard, name)).collect(),
            horizon,
            may_have_expired: horizon.max(Position(self.past_horizons[shard.index()].load(Relaxed))),
            expired: expired.iter().map(|it| it.bounds.last).fold(deleted, Ord::max),
        })
    }

    /// Each attempt has a name of its own, so that one which hangs need not be waited for.
    pub async fn claim(&self, shard: Shard, epoch: Position) -> Result<()> {
        let key = move |attempt| format!("{}/{epoch}-{attempt}", shard.claims());
        Ok(self.bucket.put_unique(key, Bytes::new()).await.map(drop)?)
    }

    /// The epoch and name of each of the shard's claims, oldest first.
    pub async fn claims(self: &Arc<Self>, shard: Shard) -> Result<Vec<(Position, String)>> {
        let names = self.names(&shard.claims()).await.inspect_err(|error| self.cut_off(shard, error))?;
        let parse = |name: String| parse_numbers(&name).map(|[epoch, _]| (Position(epoch), name));
        let mut claims: Vec<_> = names.into_iter().filter_map(parse).collect();
        claims.sort_unstable();
        Ok(claims)
    }

    /// Even if the bucket hides that claim.
    pub async fn newest_epoch(self: &Arc<Self>, shard: Shard) -> Result<Position> {
        Ok(self.claims(shard).await?.pop().unwrap_or_default().0.max(self.heads.of(shard).epoch))
    }

    /// Sets `is_cut_off` until the bucket answers again.
    fn cut_off(self: &Arc<Self>, shard: Shard, error: &anyhow::Error) {
        if !self.is_cut_off.send_replace(true) {
            report_failure("serve_logs", "bucket", error);
            let storage = self.clone();
            tokio::spawn(async move {
                while storage.names(&shard.claims()).await.is_err() {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                storage.is_cut_off.send_replace(false);
            });
        }
    }

    pub async fn fetch(&self, segment: Segment, range: Range<u64>) -> Result<Fetched> {
        let (key, offset) = (segment.key(), range.start);
        let bytes = self.bucket.get_range(&key, range).await?.context(Damage::Missing(key))?;
        Ok(Fetched { segment, offset, bytes })
    }

    pub async fn fetch_whole(&self, segment: Segment) -> Result<Fetched> {
        self.fetch(segment, 0..segment.bytes).await
    }

    /// A segment that replaces another copy of its lines is read back, since that copy is deleted next.
    pub async fn put(&self, whole: &Fetched, is_copy: bool) -> Result<Segment> {
        let unnamed = whole.segment;
        let named = move |attempt: u32| Segment { attempt: attempt.into(), ..unnamed };
        let segment =
            named(self.bucket.put_unique(move |attempt| named(attempt).key(), whole.bytes.clone()).await?);
        if is_copy {
            ensure!(
                self.fetch_whole(segment).await?.bytes == whole.bytes,
                "{} differs from what was written",
                segment.key()
            );
        }
        Ok(segment)
    }

    /// The cache is seldom full, so it would otherwise keep the index of every small segment that was ever read.
    pub async fn delete(&self, key: &str) -> Result<()> {
        self.indexes.remove(key);
        Ok(self.bucket.delete(key).await?)
    }

    pub async fn index(self: &Arc<Self>, segment: Segment) -> Result<Arc<Index>> {
        let decode = move |seal: &_, fetched: Fetched| fetched.decode(seal, &segment.index_range());
        let load = self.scan(segment, segment.index_range(), decode);
        self.indexes.get_or_insert_async(&segment.key(), load).await
    }

    /// Runs work that takes CPU on a thread of its own.
    pub async fn compute<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Seal) -> T + Send + 'static,
    ) -> T {
        let storage = self.clone();
        bucket::heaps::compute(move || work(&storage.seal)).await
    }

    /// Fetches part of a segment for a read, and runs `work` on it as [`compute`](Self::compute) does.
    pub async fn scan<T: Send + 'static>(
        self: &Arc<Self>,
        segment: Segment,
        range: Range<u64>,
        work: impl FnOnce(&Seal, Fetched) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let bytes = (range.end - range.start).min(FETCHED_BYTES.into());
        let _room = self.fetched_bytes.acquire_many(bytes as u32).await?;
        let fetched = self.fetch(segment, range).await?;
        let turn = self.scans.clone().acquire_owned().await;
        self.compute(move |seal| (work(seal, fetched), drop(turn)).0).await
    }
}

#[derive(Clone)]
struct IndexWeight;

impl Weighter<String, Arc<Index>> for IndexWeight {
    fn weight(&self, key: &String, index: &Arc<Index>) -> u64 {
        2 * key.len() as u64 + index.memory_bytes()
    }
}
