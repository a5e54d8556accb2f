//! Logs in backups. A backup names each shard's chain. Segments never change, so they are files in a folder that backups share,
//! sealed as in the bucket.

use std::collections::HashSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use bucket::{Bucket, Damage};
use bytes::Bytes;
use catalog::Etcd;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use model::{LogId, NodeConfig, Settings};
use serde::{Deserialize, Serialize};

use crate::backup_join::{Files, OtherLogs, join, pieces};
use crate::chain::Chain;
use crate::retention;
use crate::segment::{Fetched, Segment};
use crate::shard::{Position, Shard};
use crate::storage::Storage;

const COPIES_AT_ONCE: usize = 8;
/// A merge may delete a segment before it has been copied.
const LISTINGS: usize = 10;

pub struct LogBackup {
    pub(crate) storage: Arc<Storage>,
    folder: PathBuf,
}

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedLogs {
    /// For each shard, where its chain begins, and the keys of its segments.
    chains: Vec<(Position, Vec<String>)>,
    /// Whether the bucket had lost or damaged some.
    #[serde(default)]
    is_short: bool,
}

/// What a restore has to copy into one shard.
struct Plan {
    shard: Shard,
    floor: Position,
    /// All get it, since a chain ends with its newest holder's last segment.
    epoch: Position,
    saved: Vec<Segment>,
    saved_until: Position,
    /// From the old bucket. The first may begin earlier.
    later: Vec<Segment>,
    /// The old cluster has erased all up to here, which is no gap.
    later_from: Position,
}

/// A shard that has segments of its own.
struct InUse {
    shard: Shard,
    own: Chain,
    saved: Chain,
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

    /// No listing shows that the end of a log is lost, so call this before [`save`](Self::save). False if no control node answers.
    pub async fn learn_ends(&self, config: &NodeConfig, etcd: &Etcd) -> Result<bool> {
        self.storage.heads.ask_as_command(config, etcd).await
    }

    /// Copies the segments that the folder lacks. Also returns the keys of those that were left out because they are damaged or lost.
    pub async fn save(&self) -> Result<(SavedLogs, Vec<String>)> {
        let (mut chains, mut left_out) = (Vec::new(), Vec::new());
        for shard in Shard::all() {
            let (chain, damaged) = self.save_shard(shard).await?;
            let keys = chain.segments.iter().map(Segment::key);
            chains.push((chain.floor, keys.filter(|key| !damaged.contains(key)).collect()));
            left_out.extend(damaged);
            let end = Some(chain.head()..self.storage.heads.of(shard).position).filter(|it| !it.is_empty());
            // The oldest may have expired, and a full bucket takes no marker that says so.
            let lost = chain.missing().chain(end);
            let lost = lost.filter(|gap| gap.start > chain.floor || gap.end > self.storage.horizon());
            left_out.extend(lost.map(|gap| format!("{}/{}", shard.segments(), gap.end)));
        }
        Ok((SavedLogs { chains, is_short: !left_out.is_empty() }, left_out))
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
        durable::replace_shared(&path, &whole.bytes)?;
        ensure!(self.read(segment)?.bytes == whole.bytes, "{} differs from what was written", path.display());
        Ok(())
    }

    /// Fails if [`restore`](Self::restore) would lack a file, or with [`OtherLogs`]. `retentions` are the backup's, in days.
    pub async fn check(&self, saved: &SavedLogs, old: &Self, retentions: &[(LogId, u32)]) -> Result<()> {
        for (shard, (_, keys)) in Shard::all().zip(&saved.chains) {
            let days = retentions.iter().filter(|(log, _)| Shard::of(*log) == shard).map(|(_, days)| *days);
            let Some(days) = days.max() else { continue };
            let kept_from = Position::at((self.storage.clock)().saturating_sub(u64::from(days) * 86_400_000));
            // No segment can be put back behind the marker that expiry leaves.
            let (segments, expired) = (parse_keys(shard, keys)?, self.storage.list(shard).await?.expired);
            ensure!(!segments.iter().any(|it| (kept_from..=expired).contains(&it.bounds.last)), OtherLogs);
        }
        let (plans, in_use, _) = self.plan(saved, old).await?;
        let mut needed = Vec::from_iter(plans.into_iter().flat_map(|plan| plan.saved));
        for InUse { own, saved, .. } in &in_use {
            needed.extend(pieces(own, saved)?.iter().flat_map(|piece| piece.needed_files()));
        }
        needed.dedup();
        needed.into_iter().try_for_each(|segment| {
            let checked = self.read(segment)?.check(&old.storage.seal);
            checked.with_context(|| format!("reading {}", self.path_of(segment).display()))
        })
    }

    /// `old` has the saved cluster's key, and its place in this cluster's store, from which come the lines since the backup.
    /// Returns false if some were left out. If it is cut short, run it again.
    pub async fn restore(&self, saved: &SavedLogs, old: &Self) -> Result<bool> {
        let (plans, in_use, mut is_whole) = self.plan(saved, old).await?;
        let (old_seal, seal) = (&old.storage.seal, &self.storage.seal);
        for Plan { shard, floor, epoch, saved, saved_until, later, later_from } in plans {
            let marker = retention::marker(shard, floor);
            if floor > Position::default() && self.storage.bucket.size(&marker).await?.is_none() {
                self.storage.bucket.put(&marker, Bytes::new()).await?;
            }
            let copy = async |segment| {
                self.storage.put(&self.read(segment)?.reseal(old_seal, seal, epoch)?, true).await.map(drop)
            };
            stream::iter(saved).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
            for segment in later {
                let (whole, after) = (old.storage.fetch_whole(segment).await, segment.bounds.after);
                let after = if after <= saved_until.max(later_from) { saved_until } else { after };
                match whole.and_then(|it| it.since(old_seal, after)?.reseal(old_seal, seal, epoch)) {
                    Err(error) if error.is::<Damage>() => {
                        is_whole = false;
                        break;
                    }
                    whole => _ = self.storage.put(&whole?, true).await?,
                }
            }
        }
        for InUse { shard, saved, .. } in in_use {
            let files = Files { read: &|segment| self.read(segment), seal: old_seal };
            is_whole &= join(&self.storage, shard, &saved, files).await?;
        }
        Ok(is_whole)
    }

    /// A shard that has other segments gets none of the lines since the backup. Also says whether no line is left out.
    async fn plan(&self, saved: &SavedLogs, old: &Self) -> Result<(Vec<Plan>, Vec<InUse>, bool)> {
        let (mut plans, mut in_use, mut is_whole) = (Vec::new(), Vec::new(), !saved.is_short);
        let location = self.storage.bucket.location();
        for shard in Shard::all() {
            let (floor, keys) = saved.chains.get(shard.index()).cloned().unwrap_or_default();
            let segments = parse_keys(shard, &keys)?;
            let (mut chain, mut later) = (Chain { floor, segments, ..Chain::default() }, Vec::new());
            let mut later_from = Position::default();
            if old.storage.bucket.location() != location {
                let rest = Chain::choose(&old.storage.list(shard).await?);
                later_from = rest.floor;
                if rest.floor > chain.head() && chain.segments.is_empty() {
                    chain = Chain { floor: rest.floor, ..Chain::default() };
                }
                // A gap would fail reads for good, so the log ends before it.
                let gap = rest.missing().find(|gap| gap.end > chain.head());
                is_whole &= gap.is_none();
                later.extend(rest.since(chain.head()));
                later.retain(|it: &Segment| gap.as_ref().is_none_or(|gap| it.bounds.last <= gap.start));
            }
            let (listing, saved_until) = (self.storage.list(shard).await?, chain.head());
            chain.expire(listing.expired);
            if !listing.segments.is_empty() && !chain.segments.is_empty() {
                in_use.push(InUse { shard, own: Chain::choose(&listing), saved: chain.clone() });
            }
            let all = || chain.segments.iter().chain(&later);
            let present = HashSet::<_>::from_iter(listing.segments.iter().map(|it| it.bounds.last));
            if present.is_subset(&all().map(|it| it.bounds.last).collect()) {
                let epoch = all().chain(&listing.segments).map(|it| it.epoch).max().unwrap_or_default();
                let covered = |it: &Segment| {
                    let after =
                        it.bounds.after.max(if it.bounds.last > saved_until { saved_until } else { floor });
                    listing
                        .segments
                        .iter()
                        .any(|own| own.bounds.after <= after && it.bounds.last <= own.bounds.last)
                };
                let [saved, later] =
                    [chain.segments, later].map(|all| all.into_iter().filter(|it| !covered(it)).collect());
                plans.push(Plan { shard, floor: chain.floor, epoch, saved, saved_until, later, later_from });
            } else {
                is_whole &= later.is_empty();
            }
        }
        Ok((plans, in_use, is_whole))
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

fn parse_keys(shard: Shard, keys: &[String]) -> Result<Vec<Segment>> {
    let parse = |key: &String| key.rsplit('/').next().and_then(|name| Segment::parse(shard, name));
    keys.iter().map(parse).collect::<Option<_>>().context("the list of logs is damaged")
}
