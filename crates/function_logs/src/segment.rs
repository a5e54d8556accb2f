//! The format of a segment: one immutable object with all that a shard took between two positions.
//!
//! Batches are sorted by function and packed into blocks. Each block is compressed and sealed, and so is the index
//! that follows them. The object's name has all that a listing needs in order to choose among segments.

use std::cell::RefCell;
use std::ops::Range;

use anyhow::{Context, Result};
use bucket::Damage;
use bytes::Bytes;
use catalog::seal::Seal;
use model::LogId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Source, Times, encode};
use crate::ledger::Ledger;
use crate::shard::{Position, Shard, join_numbers, parse_numbers};
use crate::tuning::BLOCK_BYTES;

/// Ends the name of every segment of this format.
const SUFFIX: &str = ".v1";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    pub shard: Shard,
    pub bounds: Bounds,
    /// Of the holder that wrote it.
    pub epoch: Position,
    /// How many merges its lines have been through.
    pub level: u64,
    pub has_migrated_batches: bool,
    /// Whether it has only the lines that outlast the cluster's retention.
    pub is_thinned: bool,
    pub raw_bytes: u64,
    pub index_offset: u64,
    pub ledger_offset: u64,
    pub bytes: u64,
    /// Differs between attempts to write it, so that no key is written twice.
    pub attempt: u64,
}

/// Some batches arrived later than `after` and no later than `last`, and their lines have these times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    pub after: Position,
    pub last: Position,
    pub times: Times,
}

impl Bounds {
    pub fn union(self, other: Self) -> Self {
        let (after, last) = (self.after.min(other.after), self.last.max(other.last));
        Self { after, last, times: self.times.union(other.times) }
    }
}

impl Segment {
    pub fn key(&self) -> String {
        let Bounds { after, last, times } = self.bounds;
        let name = join_numbers([
            last.0,
            after.0,
            self.epoch.0,
            times.first_ms,
            times.last_ms,
            self.level,
            u64::from(self.has_migrated_batches) | u64::from(self.is_thinned) << 1,
            self.raw_bytes,
            self.index_offset,
            self.ledger_offset,
            self.bytes,
            self.attempt,
        ]);
        format!("{}/{name}{SUFFIX}", self.shard.segments())
    }

    pub fn parse(shard: Shard, name: &str) -> Option<Self> {
        let [
            last,
            after,
            epoch,
            first_ms,
            last_ms,
            level,
            flags,
            raw_bytes,
            index_offset,
            ledger_offset,
            bytes,
            attempt,
        ] = parse_numbers(name.strip_suffix(SUFFIX)?)?;
        let bounds =
            Bounds { after: Position(after), last: Position(last), times: Times { first_ms, last_ms } };
        let (epoch, has_migrated_batches, is_thinned) = (Position(epoch), flags & 1 != 0, flags & 2 != 0);
        let segment = Self {
            shard,
            bounds,
            epoch,
            level,
            has_migrated_batches,
            is_thinned,
            raw_bytes,
            index_offset,
            ledger_offset,
            bytes,
            attempt,
        };
        (after < last && index_offset < ledger_offset && ledger_offset < bytes).then_some(segment)
    }

    pub fn index_range(&self) -> Range<u64> {
        self.index_offset..self.ledger_offset
    }

    pub fn ledger_range(&self) -> Range<u64> {
        self.ledger_offset..self.bytes
    }

    /// Each part has a key of its own, and so opens only at the place for which it was sealed.
    fn label(&self, offset: u64) -> String {
        let Bounds { after, last, .. } = self.bounds;
        format!("{}/{last}-{after}-{}@{offset}", self.shard.segments(), self.epoch)
    }
}

/// Sorted by log and function, and then by position.
#[derive(Default, Serialize, Deserialize)]
pub struct Index(Vec<Extent>);

/// One function's batches in one block.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    log: LogId,
    function: String,
    pub block: Range<u64>,
    pub bounds: Bounds,
}

impl Index {
    pub fn of(&self, log: LogId, function: &str) -> &[Extent] {
        let first = self.0.partition_point(|it| (it.log, it.function.as_str()) < (log, function));
        let end = self.0.partition_point(|it| (it.log, it.function.as_str()) <= (log, function));
        &self.0[first..end]
    }

    /// Of each function. Some come more than once.
    pub fn times(&self) -> impl Iterator<Item = (LogId, &str, Times)> {
        self.0.iter().map(|extent| (extent.log, extent.function.as_str(), extent.bounds.times))
    }

    pub fn memory_bytes(&self) -> u64 {
        let names = self.0.iter().map(|extent| extent.function.len().next_multiple_of(16));
        (self.0.capacity() * size_of::<Extent>() + names.sum::<usize>()) as u64
    }
}

/// Some or all of a segment's bytes.
pub struct Fetched {
    pub segment: Segment,
    pub offset: u64,
    pub bytes: Bytes,
}

impl Fetched {
    /// Checks, decrypts and decompresses a block, the index or the ledger.
    pub fn open(&self, seal: &Seal, part: &Range<u64>) -> Result<Vec<u8>> {
        let compressed = self.unseal(seal, part)?;
        let open = || {
            let size = zstd::zstd_safe::get_frame_content_size(&compressed).ok().flatten();
            anyhow::Ok(zstd::bulk::decompress(&compressed, size.context("it has no size")? as usize)?)
        };
        open().with_context(|| Damage::Corrupt(self.segment.key()))
    }

    fn unseal(&self, seal: &Seal, part: &Range<u64>) -> Result<Vec<u8>> {
        let sealed = self.bytes.get((part.start - self.offset) as usize..(part.end - self.offset) as usize);
        let opened = sealed
            .context("it is cut short")
            .and_then(|it| seal.derive(&self.segment.label(part.start)).open("", it));
        opened.with_context(|| Damage::Corrupt(self.segment.key()))
    }

    fn blocks(&self, seal: &Seal) -> Result<Vec<Range<u64>>> {
        let Index(extents) = self.decode(seal, &self.segment.index_range())?;
        let mut blocks: Vec<_> = extents.into_iter().map(|extent| extent.block).collect();
        blocks.dedup();
        Ok(blocks)
    }

    fn parts(&self, seal: &Seal) -> Result<impl Iterator<Item = Range<u64>>> {
        Ok(self.blocks(seal)?.into_iter().chain([self.segment.index_range(), self.segment.ledger_range()]))
    }

    /// For a whole segment.
    pub fn check(&self, seal: &Seal) -> Result<()> {
        self.parts(seal)?.try_for_each(|part| self.unseal(seal, &part).map(drop))
    }

    /// The same whole segment for another cluster and epoch. Sealing keeps each part's length, so its name and index stay true.
    pub fn reseal(&self, old: &Seal, new: &Seal, epoch: Position) -> Result<Self> {
        let (segment, mut bytes) = (Segment { epoch, ..self.segment }, Vec::with_capacity(self.bytes.len()));
        for part in self.parts(old)? {
            bytes.extend(new.derive(&segment.label(part.start)).seal("", self.unseal(old, &part)?));
        }
        Ok(Self { segment, offset: 0, bytes: bytes.into() })
    }

    /// A whole segment that follows `position` instead, without what had arrived by then.
    pub fn since(self, seal: &Seal, position: Position) -> Result<Self> {
        let Segment { shard, bounds, epoch, level, is_thinned, .. } = self.segment;
        if bounds.after == position {
            return Ok(self);
        }
        let mut writer = SegmentWriter::new(seal, shard, epoch, position..bounds.last, level);
        for batch in self.batches(seal)? {
            Some(batch?).filter(|it| it.position > position).into_iter().for_each(|it| writer.push(it));
        }
        let mut rest = writer.finish(&self.decode(seal, &self.segment.ledger_range())?);
        rest.segment.is_thinned = is_thinned;
        Ok(rest)
    }

    pub fn decode<T: DeserializeOwned>(&self, seal: &Seal, part: &Range<u64>) -> Result<T> {
        Ok(postcard::from_bytes(&self.open(seal, part)?)?)
    }

    /// The batches of a whole segment, in its order. One block is open at a time.
    pub fn batches(&self, seal: &Seal) -> Result<impl Iterator<Item = Result<Batch>>> {
        Ok(self.blocks(seal)?.into_iter().flat_map(move |block| {
            match self.decode::<Vec<Batch>>(seal, &block) {
                Ok(batches) => batches.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        }))
    }
}

pub struct SegmentWriter<'a> {
    seal: &'a Seal,
    segment: Segment,
    bytes: Vec<u8>,
    index: Index,
    block: Vec<Batch>,
    block_bytes: usize,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(
        seal: &'a Seal,
        shard: Shard,
        epoch: Position,
        positions: Range<Position>,
        level: u64,
    ) -> Self {
        let bounds = Bounds { after: positions.start, last: positions.end, times: Times::NONE };
        let (has_migrated_batches, is_thinned, raw_bytes, index_offset, ledger_offset, bytes, attempt) =
            Default::default();
        let segment = Segment {
            shard,
            bounds,
            epoch,
            level,
            has_migrated_batches,
            is_thinned,
            raw_bytes,
            index_offset,
            ledger_offset,
            bytes,
            attempt,
        };
        Self { seal, segment, bytes: Vec::new(), index: Index::default(), block: Vec::new(), block_bytes: 0 }
    }

    /// Batches must come in the order of the [`Index`].
    pub fn push(&mut self, batch: Batch) {
        self.segment.bounds.times = self.segment.bounds.times.union(batch.times);
        self.segment.has_migrated_batches |= batch.source == Source::MIGRATION;
        self.segment.raw_bytes += batch.bytes() as u64;
        self.block_bytes += batch.bytes();
        self.block.push(batch);
        if self.block_bytes >= BLOCK_BYTES {
            self.close_block();
        }
    }

    pub fn finish(mut self, ledger: &Ledger) -> Fetched {
        if !self.block.is_empty() {
            self.close_block();
        }
        self.segment.index_offset = self.write_part(&encode(&self.index)).start;
        Range { start: self.segment.ledger_offset, end: self.segment.bytes } =
            self.write_part(&encode(ledger));
        Fetched { segment: self.segment, offset: 0, bytes: self.bytes.into() }
    }

    fn close_block(&mut self) {
        let batches = std::mem::take(&mut self.block);
        let block = self.write_part(&encode(&batches));
        self.block_bytes = 0;
        for batches in batches.chunk_by(|a, b| a.log == b.log && a.function == b.function) {
            let (first, last) = (&batches[0], &batches[batches.len() - 1]);
            let times = batches.iter().map(|batch| batch.times).fold(Times::NONE, Times::union);
            let bounds = Bounds { after: Position(first.position.0 - 1), last: last.position, times };
            self.index.0.push(Extent {
                log: first.log,
                function: first.function.clone(),
                block: block.clone(),
                bounds,
            });
        }
    }

    fn write_part(&mut self, plain: &[u8]) -> Range<u64> {
        thread_local!(static COMPRESSOR: RefCell<zstd::bulk::Compressor<'static>> = RefCell::default());
        let compressed =
            COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).expect("any bytes can be compressed");
        let start = self.bytes.len() as u64;
        self.bytes.extend(self.seal.derive(&self.segment.label(start)).seal("", compressed));
        start..self.bytes.len() as u64
    }
}
