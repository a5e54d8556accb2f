//! The counts that a node has not had confirmed, and the file in which they wait out an outage or a stop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use model::LogId;
use serde::{Deserialize, Serialize};

use crate::messages::{Batch, BatchId, Shipment};
use crate::reconciliation::{Posting, is_posting};
use crate::recorder::Counted;
use crate::row::{Resolution, Row, Series, Shard};
use crate::table::encode;
use crate::tuning::{MAX_PENDING_ROWS, SHARDS, SHIPMENT_ROWS, SPOOL_RESERVE_BYTES};

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct Unsent {
    /// Its batches have their IDs, so it counts once however often it is sent.
    pub shipment: Shipment,
    pending: BTreeMap<(Series, u64), Counted>,
    #[serde(skip)]
    backlog: Backlog,
}

/// Gives the rows in a file their batch IDs, so that they count once even if an old copy of the file comes back. It follows
/// [`Unsent`] there, except in files of releases up to 0.3.
#[derive(Default, Serialize, Deserialize)]
struct Backlog {
    /// The IDs before those of the batches that the pending rows will be in. Rows may be added until those are made: an earlier
    /// copy of the file then makes some of the same IDs, and no others.
    pending_ids: Option<LastIds>,
    shipments: VecDeque<Shipment>,
    /// Rises with each encoding, through all of the node's lives.
    generation: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastIds {
    source: u64,
    serials: [u64; SHARDS],
}

impl LastIds {
    fn ship(&mut self, rows: Vec<Counted>) -> Shipment {
        let batch = |(shard, rows): (Shard, _)| {
            self.serials[shard.index()] += 1;
            Batch { shard, id: BatchId { source: self.source, serial: self.serials[shard.index()] }, rows }
        };
        Shipment(by_shard(rows).into_iter().map(batch).collect())
    }
}

/// Gives out this life's batch IDs.
pub struct Numbering {
    last: LastIds,
    /// The debit that is never credited if this node dies.
    pub open_debit: Option<Posting>,
    /// From its first debit on.
    makes_postings: bool,
}

impl Numbering {
    pub fn random() -> Self {
        let last = LastIds { source: rand::random(), serials: [0; SHARDS] };
        Self { last, open_debit: None, makes_postings: false }
    }

    /// Credits the open debit, if there is one, and makes the next.
    fn renew_debit(&mut self, now: u64) -> impl Iterator<Item = Row> + use<> {
        let next = self.open_debit.is_some().then(|| Posting::for_node(now));
        self.replace_debit(next)
    }

    fn replace_debit(&mut self, next: Option<Posting>) -> impl Iterator<Item = Row> + use<> {
        self.makes_postings |= next.is_some();
        let debit = next.as_ref().map(|it| it.debit(Shard::BOOKS));
        debit.into_iter().chain(std::mem::replace(&mut self.open_debit, next).map(|it| it.credit()))
    }
}

impl Unsent {
    pub fn is_empty(&self) -> bool {
        self.shipment.0.is_empty() && self.pending.is_empty() && self.backlog.shipments.is_empty()
    }

    /// Without postings.
    pub fn rows(&self) -> usize {
        let batches = self.backlog.shipments.iter().chain([&self.shipment]).flat_map(|shipment| &shipment.0);
        let all = self.pending.values().chain(batches.flat_map(|batch| &batch.rows));
        all.filter(|(row, _)| !is_posting(&row.series)).count()
    }

    /// Credits the open debit, and makes the next one.
    pub fn replace_debit(&mut self, numbering: &mut Numbering, next: Option<Posting>) {
        numbering.replace_debit(next).for_each(|row| self.add(row, None));
    }

    pub fn add(&mut self, mut row: Row, proof: Option<LogId>) {
        let mut key = (row.series.clone(), row.time);
        if self.pending.len() >= MAX_PENDING_ROWS && !self.pending.contains_key(&key) && !is_posting(&key.0) {
            key = (Series::of_account(row.series.tenant), Resolution::Hour.floor(row.time));
            row = Row { series: key.0.clone(), time: key.1, counts: row.counts, ..Row::default() };
        }
        self.pending.entry(key).and_modify(|(kept, _)| kept.add(&row)).or_insert((row, proof));
    }

    /// Makes the next shipment, once the last is confirmed. Returns whether it made one.
    pub fn seal(&mut self, numbering: &mut Numbering, now: u64) -> bool {
        if !self.shipment.0.is_empty() || self.is_empty() {
            return false;
        }
        if self.backlog.pending_ids.take().is_some() {
            numbering.renew_debit(now).for_each(|row| self.add(row, None));
            self.seal_numbered(&mut numbering.last, now);
        }
        if let Some(next) = self.backlog.shipments.pop_front() {
            self.shipment = next;
            return true;
        }
        let pending = std::iter::from_fn(|| self.pending.pop_first()).map(|(_, counted)| counted);
        let mut rows = Vec::from_iter(pending.take(SHIPMENT_ROWS - 2 * SHARDS));
        if numbering.makes_postings {
            add_postings(&mut rows, now);
            rows.extend(numbering.renew_debit(now).map(|row| (row, None)));
        }
        self.shipment = numbering.last.ship(rows);
        true
    }

    /// Fixes the batch IDs of the pending counts. Call this before they are written.
    pub fn number_pending(&mut self, numbering: &Numbering) {
        if self.pending.keys().any(|(series, _)| !is_posting(series)) {
            self.backlog.pending_ids = Some(numbering.last);
        }
    }

    /// Each shard's rows are cut into batches by themselves, so that more rows never make fewer batches.
    fn seal_numbered(&mut self, ids: &mut LastIds, now: u64) {
        let shards = by_shard(std::mem::take(&mut self.pending).into_values());
        let mut shards = Vec::from_iter(shards.into_values().map(Vec::into_iter));
        while shards.iter().any(|rows| rows.len() > 0) {
            let mut rows =
                Vec::from_iter(shards.iter_mut().flat_map(|rows| rows.take(SHIPMENT_ROWS / SHARDS - 2)));
            add_postings(&mut rows, now);
            self.backlog.shipments.push_back(ids.ship(rows));
        }
    }

    /// A whole draft is newer than the file: its writer was killed while it waited for the disk.
    pub fn read(path: &Path) -> Result<Self> {
        if Self::read_file(&draft_of(path)).is_ok_and(|draft| !draft.is_empty()) {
            fs::rename(draft_of(path), path)?;
        }
        let mut unsent = Self::read_file(path)?;
        // A loss of power may have damaged the one that was being written.
        for snapshot in snapshots_of(path).iter().filter_map(|it| Self::read_file(it).ok()) {
            if snapshot.backlog.generation > unsent.backlog.generation {
                unsent = snapshot;
            }
        }
        // They may have been sent since the file was written, so no row may join them.
        if let Some(mut ids) = unsent.backlog.pending_ids.take() {
            let last_minute = unsent.pending.keys().map(|(_, minute)| *minute).max();
            unsent.seal_numbered(&mut ids, last_minute.unwrap_or(0));
        }
        Ok(unsent)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let contents = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            contents => contents?,
        };
        let (sum, encoded) = contents.split_first_chunk().context("the unsent counts are cut short")?;
        ensure!(crc32c::crc32c(encoded).to_le_bytes() == *sum, "the unsent counts are damaged");
        let (unsent, rest) = postcard::take_from_bytes(encoded)?;
        Ok(if rest.is_empty() { unsent } else { Self { backlog: postcard::from_bytes(rest)?, ..unsent } })
    }

    /// If nothing is unsent, it leaves no file.
    pub fn write(&mut self, path: &Path) -> Result<()> {
        if self.is_empty() {
            return remove(path);
        }
        let (draft, contents) = (draft_of(path), self.contents());
        let mut file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&draft)?;
        file.write_all(&contents)?;
        file.set_len(contents.len() as u64)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        sync_folder(path)
    }

    pub fn contents(&mut self) -> Vec<u8> {
        self.backlog.generation += 1;
        let encoded = encode(&(&*self, &self.backlog));
        [&crc32c::crc32c(&encoded).to_le_bytes(), &encoded[..]].concat()
    }
}

/// Keeps [`Unsent::contents`] for after a kill or a loss of power, or with `None` removes them. All their counts must have IDs, since they may be
/// sent before the snapshot is replaced.
pub fn write_snapshot(path: &Path, contents: Option<Vec<u8>>) -> Result<()> {
    let write =
        |path: &PathBuf| contents.as_ref().map_or_else(|| remove_file(path), |it| overwrite(path, it));
    snapshots_of(path).iter().try_for_each(write)
}

fn overwrite(path: &Path, contents: &[u8]) -> Result<()> {
    let is_new = !path.exists();
    let mut file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_data()?;
    if is_new { sync_folder(path) } else { Ok(()) }
}

/// They are written in turn, so one is always whole.
fn snapshots_of(path: &Path) -> [PathBuf; 2] {
    ["recent-counts", "recent-counts.copy"].map(|name| path.with_file_name(name))
}

fn add_postings(rows: &mut Vec<Counted>, now: u64) {
    let shards = BTreeSet::from_iter(rows.iter().map(|(row, _)| Shard::of(row.series.tenant)));
    for &shard in shards.range(..Shard::BOOKS) {
        let posting = Posting::for_batch(shard, now);
        rows.extend([(posting.debit(shard), None), (posting.credit(), None)]);
    }
}

fn by_shard(rows: impl IntoIterator<Item = Counted>) -> BTreeMap<Shard, Vec<Counted>> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for counted in rows {
        shards.entry(Shard::of(counted.0.series.tenant)).or_default().push(counted);
    }
    shards
}

/// Takes room on the disk for the last write, in case it is full by then.
pub fn reserve_room(path: &Path) -> Result<()> {
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(0o600).open(reserve_of(path))?;
    Ok(file.write_all(&vec![0; SPOOL_RESERVE_BYTES])?)
}

/// Has the next write go into that room.
pub fn use_reserve(path: &Path) -> Result<()> {
    Ok(fs::rename(reserve_of(path), draft_of(path))?)
}

fn reserve_of(path: &Path) -> PathBuf {
    path.with_file_name("reserve-for-counts")
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("new")
}

pub fn remove(path: &Path) -> Result<()> {
    remove_file(&draft_of(path))?;
    remove_file(path)
}

fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(Into::into).and_then(|()| sync_folder(path)),
    }
}

fn sync_folder(file: &Path) -> Result<()> {
    Ok(File::open(file.parent().context("the file has no folder")?)?.sync_all()?)
}
