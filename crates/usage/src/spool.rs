//! The counts that a node has not had confirmed, and the file in which they wait out an outage or a stop.

use std::collections::{BTreeMap, BTreeSet};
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
use crate::tuning::{MAX_PENDING_ROWS, SHARDS, SHIPMENT_ROWS};

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
pub struct Unsent {
    /// Its batches have their IDs, so it counts once however often it is sent.
    pub shipment: Shipment,
    pending: BTreeMap<(Series, u64), Counted>,
}

/// Gives out this life's batch IDs.
pub struct Numbering {
    source: u64,
    serials: [u64; SHARDS],
    /// The debit that is never credited if this node dies.
    pub open_debit: Option<Posting>,
    /// From its first debit on.
    makes_postings: bool,
}

impl Numbering {
    pub fn random() -> Self {
        Self { source: rand::random(), serials: [0; SHARDS], open_debit: None, makes_postings: false }
    }

    fn replace_debit(&mut self, next: Option<Posting>) -> impl Iterator<Item = Row> + use<> {
        self.makes_postings |= next.is_some();
        let debit = next.as_ref().map(|it| it.debit(Shard::BOOKS));
        debit.into_iter().chain(std::mem::replace(&mut self.open_debit, next).map(|it| it.credit()))
    }
}

impl Unsent {
    pub fn is_empty(&self) -> bool {
        self.shipment.0.is_empty() && self.pending.is_empty()
    }

    /// Without postings.
    pub fn rows(&self) -> usize {
        let all = self.pending.values().chain(self.shipment.0.iter().flat_map(|batch| &batch.rows));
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
        if !self.shipment.0.is_empty() || self.pending.is_empty() {
            return false;
        }
        let pending = std::iter::from_fn(|| self.pending.pop_first()).map(|(_, counted)| counted);
        let mut rows = Vec::from_iter(pending.take(SHIPMENT_ROWS - 2 * SHARDS));
        if numbering.makes_postings {
            let shards = BTreeSet::from_iter(rows.iter().map(|(row, _)| Shard::of(row.series.tenant)));
            for &shard in shards.range(..Shard::BOOKS) {
                let posting = Posting::for_batch(shard, now);
                rows.extend([(posting.debit(shard), None), (posting.credit(), None)]);
            }
            let next = numbering.open_debit.is_some().then(|| Posting::for_node(now));
            rows.extend(numbering.replace_debit(next).map(|row| (row, None)));
        }
        let (mut shards, Numbering { source, serials, .. }) =
            (BTreeMap::<Shard, Vec<Counted>>::new(), numbering);
        for counted in rows {
            shards.entry(Shard::of(counted.0.series.tenant)).or_default().push(counted);
        }
        for (shard, rows) in shards {
            serials[shard.index()] += 1;
            let id = BatchId { source: *source, serial: serials[shard.index()] };
            self.shipment.0.push(Batch { shard, id, rows });
        }
        !self.shipment.0.is_empty()
    }

    /// A whole draft is newer than the file: its writer was killed while it waited for the disk.
    pub fn read(path: &Path) -> Result<Self> {
        if Self::read_file(&draft_of(path)).is_ok_and(|draft| !draft.is_empty()) {
            fs::rename(draft_of(path), path)?;
        }
        Self::read_file(path)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let contents = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            contents => contents?,
        };
        let (sum, encoded) = contents.split_first_chunk().context("the unsent counts are cut short")?;
        ensure!(crc32c::crc32c(encoded).to_le_bytes() == *sum, "the unsent counts are damaged");
        Ok(postcard::from_bytes(encoded)?)
    }

    /// If nothing is unsent, it leaves no file.
    pub fn write(&self, path: &Path) -> Result<()> {
        if self.is_empty() {
            return remove(path);
        }
        let (draft, encoded) = (draft_of(path), encode(self));
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&crc32c::crc32c(&encoded).to_le_bytes())?;
        file.write_all(&encoded)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        sync_folder(path)
    }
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
