//! The counts that a node has not had confirmed, and the file in which they wait out an outage or a stop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use model::LogId;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use wire::report_failure;

use crate::luck;
use crate::messages::{BEFORE_MERGED_BATCHES, Batch, BatchId, Serials, Shipment};
use crate::parts::Parts;
use crate::reconciliation::{Posting, is_posting};
use crate::recorder::Counted;
use crate::row::{Resolution, Row, Series, Shard};
use crate::table::encode;
use crate::tuning::{MAX_MERGED_ROWS, MAX_PENDING_ROWS, SHARDS, SHIPMENT_ROWS, SPOOL_RESERVE_BYTES};

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct Unsent {
    /// Its batches have their IDs, so it counts once however often it is sent.
    pub shipment: Shipment,
    pending: BTreeMap<(Series, u64), Counted>,
    #[serde(skip)]
    backlog: Backlog,
    /// In a file, these are among the backlog's shipments.
    #[serde(skip)]
    pub parts: Parts,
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
    serials: Serials,
}

impl LastIds {
    fn ship(&mut self, rows: Vec<Counted>) -> Shipment {
        let batch = |(shard, rows): (Shard, _)| {
            self.serials[shard.index()] += 1;
            Batch { shard, id: BatchId::new(self.source, self.serials[shard.index()]), rows }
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
        let last = LastIds { source: luck::rng().random(), serials: [0; SHARDS] };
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
        self.shipment.0.is_empty()
            && self.pending.is_empty()
            && self.backlog.shipments.is_empty()
            && self.parts.is_empty()
    }

    /// Those that never change again.
    fn batches(&self) -> impl Iterator<Item = &Batch> {
        let shipments = [&self.shipment].into_iter().chain(&self.backlog.shipments);
        shipments.flat_map(|shipment| &shipment.0).chain(self.parts.unchanging())
    }

    /// Without postings.
    pub fn rows(&self) -> usize {
        let in_batches = self.batches().flat_map(|batch| &batch.rows);
        let all = self.pending.values().chain(in_batches).chain(self.parts.merging_rows());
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
        if !self.parts.is_empty() {
            if self.backlog.shipments.is_empty() {
                self.seal_parts(numbering, now);
            }
        } else if self.backlog.pending_ids.take().is_some() {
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
        if self.has_pending_counts() {
            self.backlog.pending_ids = Some(numbering.last);
        }
    }

    fn has_pending_counts(&self) -> bool {
        self.pending.keys().any(|(series, _)| !is_posting(series))
    }

    fn seal_numbered(&mut self, ids: &mut LastIds, now: u64) {
        for mut rows in self.cut_pending() {
            add_postings(&mut rows, now);
            self.backlog.shipments.push_back(ids.ship(rows));
        }
    }

    /// Gives each shipment's rows. A shard's are cut by themselves, so that more rows never make fewer batches.
    fn cut_pending(&mut self) -> impl Iterator<Item = Vec<Counted>> + use<> {
        let shards = by_shard(std::mem::take(&mut self.pending).into_values());
        let mut shards = Vec::from_iter(shards.into_values().map(Vec::into_iter));
        std::iter::from_fn(move || {
            let rows = shards.iter_mut().flat_map(|rows| rows.take(SHIPMENT_ROWS / SHARDS - 2));
            Some(Vec::from_iter(rows)).filter(|rows| !rows.is_empty())
        })
    }

    /// Makes parts of the pending rows, under the IDs that a file gives those rows.
    fn close_pending(&mut self, ids: &mut LastIds) {
        self.backlog.pending_ids = None;
        self.cut_pending().for_each(|rows| self.parts.add(ids.ship(rows).0));
    }

    /// The postings get batches of their own, since a merged batch may be voided by its parts.
    fn seal_parts(&mut self, numbering: &mut Numbering, now: u64) {
        numbering.renew_debit(now).for_each(|row| self.add(row, None));
        self.close_pending(&mut numbering.last);
        for Shipment(mut batches) in pack(std::mem::take(&mut self.parts).into_batches()) {
            let postings = postings_for(batches.iter().map(|batch| batch.shard), now);
            batches.extend(numbering.last.ship(postings).0);
            self.backlog.shipments.push_back(Shipment(batches));
        }
    }

    /// Closes the pending counts, and gives about a shipment of this life's batches that come after `through`. It moves
    /// `through` to the last of them.
    pub fn next_to_replicate(&mut self, numbering: &mut Numbering, through: &mut Serials) -> Vec<&Batch> {
        if self.has_pending_counts() {
            self.close_pending(&mut numbering.last);
        }
        let is_new = |batch: &&Batch| {
            batch.id.source == numbering.last.source && batch.id.serial > through[batch.shard.index()]
        };
        let (mut batches, mut rows) = (Vec::from_iter(self.batches().filter(is_new)), 0);
        batches.sort_by_key(|batch| batch.id.serial);
        batches.retain(|batch| {
            let has_room = rows < SHIPMENT_ROWS;
            rows += batch.rows.len();
            has_room
        });
        batches.iter().for_each(|batch| through[batch.shard.index()] = batch.id.serials().end - 1);
        batches
    }

    /// This life's batches before these have been confirmed.
    pub fn stored_until(&self, numbering: &Numbering) -> Serials {
        let mut ends = numbering.last.serials.map(|last| last + 1);
        let unconfirmed = self.batches().map(|batch| (batch.shard, batch.id)).chain(self.parts.merging_ids());
        for (shard, id) in unconfirmed.filter(|(_, id)| id.source == numbering.last.source) {
            ends[shard.index()] = ends[shard.index()].min(id.serial);
        }
        ends
    }

    /// Gives the newest whole copy: the file, its draft or a snapshot. It fails only if the file is unreadable and has no copy.
    pub fn read(path: &Path) -> Result<Self> {
        // A whole draft is newer than the file: its writer was killed while it waited for the disk.
        let mut newest = match Self::read_file(&draft_of(path)) {
            Ok(draft) if !draft.is_empty() => {
                let renamed = durable::rename(&draft_of(path), path).map_err(anyhow::Error::from);
                _ = renamed.inspect_err(|error| report_failure("store_usage", "disk", error));
                Ok(draft)
            }
            _ => Self::read_file(path),
        };
        // A loss of power may have damaged the one that was being written.
        let snapshots = snapshots_of(path).into_iter().filter_map(|file| Self::read_file(&file).ok());
        for snapshot in snapshots.filter(|snapshot| snapshot.backlog.generation > 0) {
            match &newest {
                Ok(unsent) if unsent.backlog.generation >= snapshot.backlog.generation => continue,
                Ok(_) => {}
                Err(error) => report_failure("store_usage", "disk", error),
            }
            newest = Ok(snapshot);
        }
        let mut unsent = newest?;
        // They may have been sent since the file was written, so no row may join them.
        if let Some(mut ids) = unsent.backlog.pending_ids.take() {
            let last_minute = unsent.pending.keys().map(|(_, minute)| *minute).max();
            unsent.seal_numbered(&mut ids, last_minute.unwrap_or(0));
        }
        Ok(unsent)
    }

    /// A file has three sections, of which older releases wrote only the first or the first two. The third has each batch's
    /// [`BatchId::later_serials`].
    fn read_file(path: &Path) -> Result<Self> {
        let contents = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            contents => contents?,
        };
        let (sum, encoded) = contents.split_first_chunk().context("the unsent counts are cut short")?;
        ensure!(crc32c::crc32c(encoded).to_le_bytes() == *sum, "the unsent counts are damaged");
        BEFORE_MERGED_BATCHES.scope(|| {
            let (mut unsent, mut rest): (Self, _) = postcard::take_from_bytes(encoded)?;
            if !rest.is_empty() {
                (unsent.backlog, rest) = postcard::take_from_bytes(rest)?;
            }
            if !rest.is_empty() {
                let later_serials: Vec<u64> = postcard::from_bytes(rest)?;
                let shipments = [&mut unsent.shipment].into_iter().chain(&mut unsent.backlog.shipments);
                let batches = shipments.flat_map(|shipment| &mut shipment.0);
                batches.zip(later_serials).for_each(|(batch, count)| batch.id.later_serials = count);
            }
            Ok(unsent)
        })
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
        Ok(durable::rename(&draft, path)?)
    }

    pub fn contents(&mut self) -> Vec<u8> {
        self.backlog.generation += 1;
        let waiting = self.backlog.shipments.len();
        self.backlog.shipments.extend(pack(self.parts.clone().into_batches()));
        let shipments = [&self.shipment].into_iter().chain(&self.backlog.shipments);
        let batches = shipments.flat_map(|shipment| &shipment.0);
        let later_serials = Vec::from_iter(batches.map(|batch| batch.id.later_serials));
        let encoded = BEFORE_MERGED_BATCHES.scope(|| encode(&(&*self, &self.backlog, later_serials)));
        self.backlog.shipments.truncate(waiting);
        [&crc32c::crc32c(&encoded).to_le_bytes(), &encoded[..]].concat()
    }
}

/// Keeps [`Unsent::contents`] for after a kill or a loss of power, or with `None` removes them. All their counts must have IDs, since they may be
/// sent before the snapshot is replaced.
pub fn write_snapshot(path: &Path, contents: Option<Vec<u8>>) -> Result<()> {
    let write = |path: &PathBuf| match &contents {
        Some(contents) => overwrite(path, contents),
        None => Ok(durable::remove(path)?),
    };
    snapshots_of(path).iter().try_for_each(write)
}

fn overwrite(path: &Path, contents: &[u8]) -> Result<()> {
    let is_new = !path.exists();
    let mut file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_data()?;
    if is_new {
        durable::sync_name(path)?;
    }
    Ok(())
}

/// They are written in turn, so one is always whole.
fn snapshots_of(path: &Path) -> [PathBuf; 2] {
    ["recent-counts", "recent-counts.copy"].map(|name| path.with_file_name(name))
}

/// Each shipment has room left for its postings.
fn pack(batches: Vec<Batch>) -> Vec<Shipment> {
    let (mut shipments, mut rows) = (Vec::<Shipment>::new(), 0);
    for batch in batches {
        rows += batch.rows.len();
        match shipments.last_mut() {
            Some(shipment) if rows <= MAX_MERGED_ROWS => shipment.0.push(batch),
            _ => {
                rows = batch.rows.len();
                shipments.push(Shipment(vec![batch]));
            }
        }
    }
    shipments
}

fn add_postings(rows: &mut Vec<Counted>, now: u64) {
    rows.extend(postings_for(rows.iter().map(|(row, _)| Shard::of(row.series.tenant)), now));
}

/// A debit in each of these shards of tenants, and its credit.
fn postings_for(shards: impl Iterator<Item = Shard>, now: u64) -> Vec<Counted> {
    let post = |&shard: &Shard| {
        let posting = Posting::for_batch(shard, now);
        [(posting.debit(shard), None), (posting.credit(), None)]
    };
    BTreeSet::from_iter(shards).range(..Shard::BOOKS).flat_map(post).collect()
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
    durable::remove(&draft_of(path))?;
    Ok(durable::remove(path)?)
}
