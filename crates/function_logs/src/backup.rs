//! Logs in backups. A backup names each shard's chain. Segments never change, so they are files in a folder that backups share,
//! sealed as in the bucket.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use bucket::{Bucket, Damage};
use bytes::Bytes;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use model::Settings;
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::retention;
use crate::segment::{Fetched, Segment};
use crate::shard::{Position, Shard};
use crate::storage::Storage;

const COPIES_AT_ONCE: usize = 8;
/// A merge may delete a segment before it has been copied.
const LISTINGS: usize = 10;

pub struct LogBackup {
    storage: Arc<Storage>,
    folder: PathBuf,
}

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedLogs {
    /// The bucket's location.
    bucket: String,
    /// For each shard, where its chain begins, and the keys of its segments.
    chains: Vec<(Position, Vec<String>)>,
}

/// What a restore has to copy into one shard.
struct Plan {
    shard: Shard,
    floor: Position,
    segments: Vec<Segment>,
    is_from_old_bucket: bool,
}

impl LogBackup {
    /// The folder must exist.
    pub fn new(bucket: Bucket, seal: Seal, folder: &Path) -> Self {
        // With no rules, nothing counts as expired until it has been deleted.
        let (is_tenants, rules) = (Box::new(|_| true), Box::new(|_| Default::default()));
        let storage =
            Storage::new(bucket, seal, Box::new(wire::unix_ms), is_tenants, rules, &Settings::default());
        Self { storage, folder: folder.into() }
    }

    /// Copies the segments that the folder lacks. Also returns the keys of those that were left out because they are damaged.
    pub async fn save(&self) -> Result<(SavedLogs, Vec<String>)> {
        let (mut chains, mut left_out) = (Vec::new(), Vec::new());
        for shard in Shard::all() {
            let (chain, damaged) = self.save_shard(shard).await?;
            let keys = chain.segments.iter().map(Segment::key);
            chains.push((chain.floor, keys.filter(|key| !damaged.contains(key)).collect()));
            left_out.extend(damaged);
        }
        File::open(&self.folder)?.sync_all()?;
        Ok((SavedLogs { bucket: self.storage.bucket.location().into(), chains }, left_out))
    }

    async fn save_shard(&self, shard: Shard) -> Result<(Chain, Vec<String>)> {
        let (mut tried, mut damaged) = (HashSet::new(), HashSet::new());
        for _ in 0..LISTINGS {
            let chain = Chain::choose(&self.storage.list(shard).await?);
            // The newest are merged soonest.
            let new = Vec::from_iter(chain.segments.iter().rev().filter(|it| !tried.contains(&it.key())));
            let mut copies =
                stream::iter(new).map(async |it| (it.key(), self.keep(*it).await)).buffered(COPIES_AT_ONCE);
            let mut is_whole = true;
            while let Some((key, copied)) = copies.next().await {
                match copied.as_ref().map_err(|error| error.downcast_ref()) {
                    Err(Some(Damage::Missing(_))) => is_whole = false,
                    Err(Some(Damage::Corrupt(_))) => _ = (tried.insert(key.clone()), damaged.insert(key)),
                    _ => copied.map(|()| _ = tried.insert(key))?,
                }
            }
            drop(copies);
            if !is_whole {
                continue;
            }
            let damaged =
                chain.segments.iter().map(Segment::key).filter(|key| damaged.contains(key)).collect();
            return Ok((chain, damaged));
        }
        bail!("the bucket keeps listing segments in {} that it does not give", shard.segments())
    }

    async fn keep(&self, segment: Segment) -> Result<()> {
        let (path, seal) = (self.path_of(segment), &self.storage.seal);
        if self.read(segment).and_then(|whole| whole.check(seal)).is_ok() {
            // A file that is older than the oldest backup is then needed by none.
            return Ok(File::open(path)?.set_modified(SystemTime::now())?);
        }
        let whole = self.storage.fetch_whole(segment).await?;
        whole.check(seal)?;
        let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
        draft.write_all(&whole.bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(&path)?;
        ensure!(self.read(segment)?.bytes == whole.bytes, "{} differs from what was written", path.display());
        Ok(())
    }

    /// Fails if [`restore`](Self::restore) would lack a file.
    pub async fn check(&self, saved: &SavedLogs, old: &Self) -> Result<()> {
        let plans = self.plan(saved, old).await?.0.into_iter().filter(|plan| !plan.is_from_old_bucket);
        plans.flat_map(|plan| plan.segments).try_for_each(|segment| {
            let checked = self.read(segment)?.check(&old.storage.seal);
            checked.with_context(|| format!("reading {}", self.path_of(segment).display()))
        })
    }

    /// `old` has the saved cluster's key, and its place in this cluster's store. If its logs are still there they are taken
    /// instead, since they go on after the backup. Returns false if some were left out. If it is cut short, run it again.
    pub async fn restore(&self, saved: &SavedLogs, old: &Self) -> Result<bool> {
        let (plans, is_whole) = self.plan(saved, old).await?;
        for Plan { shard, floor, segments, is_from_old_bucket } in plans {
            let marker = retention::marker(shard, floor);
            if floor > Position::default() && self.storage.bucket.size(&marker).await?.is_none() {
                self.storage.bucket.put(&marker, Bytes::new()).await?;
            }
            let copy = async |segment| {
                let whole = if is_from_old_bucket {
                    old.storage.fetch_whole(segment).await?
                } else {
                    self.read(segment)?
                };
                let reseal = |whole: Fetched| whole.reseal(&old.storage.seal, &self.storage.seal);
                // If neither has it whole, it stays as damaged as it was.
                let Ok(whole) = reseal(whole).or_else(|_| reseal(self.read(segment)?)) else { return Ok(()) };
                self.storage.put(&whole, true).await.map(drop)
            };
            stream::iter(segments).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
        }
        Ok(is_whole)
    }

    /// Two chains can't be joined, so a shard that has other segments is left as it is. Also says whether those are all the
    /// saved cluster's own.
    async fn plan(&self, saved: &SavedLogs, old: &Self) -> Result<(Vec<Plan>, bool)> {
        let (mut plans, mut is_whole) = (Vec::new(), true);
        let (location, range) =
            (self.storage.bucket.location(), |it: &Segment| (it.bounds.after, it.bounds.last));
        for shard in Shard::all() {
            let (mut floor, keys) = saved.chains.get(shard.index()).cloned().unwrap_or_default();
            let parse = |key: &String| key.rsplit('/').next().and_then(|name| Segment::parse(shard, name));
            let mut segments =
                keys.iter().map(parse).collect::<Option<Vec<_>>>().context("the list of logs is damaged")?;
            let mut is_from_old_bucket = false;
            if old.storage.bucket.location() != location {
                let chain = Chain::choose(&old.storage.list(shard).await?);
                if !chain.segments.is_empty()
                    && Some(chain.head()) >= segments.last().map(|it| it.bounds.last)
                {
                    (floor, segments, is_from_old_bucket) = (chain.floor, chain.segments, true);
                }
            }
            let listing = self.storage.list(shard).await?;
            segments.retain(|it| it.bounds.last > listing.expired);
            let present = HashSet::<_>::from_iter(listing.segments.iter().map(range));
            if present.is_subset(&segments.iter().map(range).collect()) {
                segments.retain(|it| !present.contains(&range(it)));
                plans.push(Plan { shard, floor, segments, is_from_old_bucket });
            } else {
                is_whole &= saved.bucket == location || segments.is_empty();
            }
        }
        Ok((plans, is_whole))
    }

    fn read(&self, segment: Segment) -> Result<Fetched> {
        let path = self.path_of(segment);
        let bytes = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        Ok(Fetched { segment, offset: 0, bytes: bytes.into() })
    }

    fn path_of(&self, segment: Segment) -> PathBuf {
        self.folder.join(segment.key().replace('/', "-"))
    }
}
