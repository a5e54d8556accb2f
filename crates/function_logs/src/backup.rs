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
use catalog::Etcd;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use model::{NodeConfig, Settings};
use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::ledger::Ledger;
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
    /// The bucket's location.
    bucket: String,
    /// For each shard, where its chain begins, and the keys of its segments.
    chains: Vec<(Position, Vec<String>)>,
    /// Whether the bucket had lost or damaged some.
    #[serde(default)]
    is_short: bool,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the bucket has logs that lack some of the backup's lines, as after the restore of another backup, and the two can't be \
     joined. To keep the bucket's, pass --without-logs. To get the backup's, stop the cluster, move logs/ out of the bucket, empty \
     the nodes' folders in data/, and restore again"
)]
pub struct OtherLogs;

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
        File::open(&self.folder)?.sync_all()?;
        let bucket = self.storage.bucket.location().into();
        Ok((SavedLogs { bucket, chains, is_short: !left_out.is_empty() }, left_out))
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

    /// Fails if [`restore`](Self::restore) would lack a file, or with [`OtherLogs`].
    pub async fn check(&self, saved: &SavedLogs, old: &Self) -> Result<()> {
        self.plan(saved, old).await?.0.into_iter().flat_map(|plan| plan.saved).try_for_each(|segment| {
            let checked = self.read(segment)?.check(&old.storage.seal);
            checked.with_context(|| format!("reading {}", self.path_of(segment).display()))
        })
    }

    /// `old` has the saved cluster's key, and its place in this cluster's store, from which come the lines since the backup.
    /// Returns false if some were left out. If it is cut short, run it again.
    pub async fn restore(&self, saved: &SavedLogs, old: &Self) -> Result<bool> {
        let (plans, mut is_whole) = self.plan(saved, old).await?;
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
        Ok(is_whole)
    }

    /// Two chains can't be joined, so a shard that has other segments is left as it is. Also says whether no line is left out.
    async fn plan(&self, saved: &SavedLogs, old: &Self) -> Result<(Vec<Plan>, bool)> {
        let (mut plans, mut is_whole, location) =
            (Vec::new(), !saved.is_short, self.storage.bucket.location());
        for shard in Shard::all() {
            let (floor, keys) = saved.chains.get(shard.index()).cloned().unwrap_or_default();
            let parse = |key: &String| key.rsplit('/').next().and_then(|name| Segment::parse(shard, name));
            let segments =
                keys.iter().map(parse).collect::<Option<_>>().context("the list of logs is damaged")?;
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
            } else if saved.bucket != location {
                is_whole &= all().next().is_none();
            } else if !chain.segments.is_empty() {
                let own = Chain::choose(&listing);
                if own.missing().any(|gap| gap.start < chain.head() && gap.end > chain.floor) {
                    is_whole = false;
                    continue;
                }
                match self.has_batches_of(&own, &chain, &old.storage.seal).await {
                    Err(error) if error.is::<Damage>() => is_whole = false,
                    has_them => ensure!(has_them?, OtherLogs),
                }
            }
        }
        Ok((plans, is_whole))
    }

    /// Positions are random, so two chains that share one share all before it. From there the ledgers are compared, which outlast merges
    /// and erasure.
    async fn has_batches_of(&self, own: &Chain, saved: &Chain, old_seal: &Seal) -> Result<bool> {
        let ends = HashSet::<_>::from_iter(own.segments.iter().map(|it| it.bounds.last));
        for &segment in saved.segments.iter().rev().take_while(|it| !ends.contains(&it.bounds.last)) {
            let (after, last) = (segment.bounds.after.max(own.floor), segment.bounds.last);
            let wanted: Ledger = self.read(segment)?.decode(old_seal, &segment.ledger_range())?;
            if !Ledger::default().has_arrivals_in(&wanted, after.max(own.head()), last) {
                return Ok(false);
            }
            for &it in own.since(after).iter().take_while(|it| it.bounds.after < last) {
                let part = self.storage.fetch(it, it.ledger_range()).await?;
                let ledger: Ledger = part.decode(&self.storage.seal, &it.ledger_range())?;
                if !ledger.has_arrivals_in(&wanted, after.max(it.bounds.after), it.bounds.last) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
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
