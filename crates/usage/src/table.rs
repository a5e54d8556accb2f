//! The one kind of object that holds rows: sorted blocks, each compressed and encrypted, and then their index.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use catalog::seal::Seal;
use model::TenantId;
use rand::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::luck;
use crate::messages::{BEFORE_MERGED_BATCHES, BatchId};
use crate::row::Row;
use crate::slice::FunctionKey;
use crate::tuning::BLOCK_BYTES;

/// All of this is in the object's name, so a listing is enough to read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Table {
    /// Of the round of compaction that wrote it. For intake, the time.
    pub epoch: u64,
    pub id: u64,
    index_at: u64,
    pub bytes: u64,
    /// See [`bucket::Bucket::put_unique`].
    pub attempt: u64,
}

/// The variant is the format's version.
#[derive(Serialize, Deserialize)]
enum StoredIndex {
    V1(#[serde(serialize_with = "write_v1", deserialize_with = "read_v1")] Index),
    /// Only for intake with a merged batch, which no node makes before cluster version 12.
    V2(Index),
}

fn write_v1<S: Serializer>(index: &Index, to: S) -> Result<S::Ok, S::Error> {
    BEFORE_MERGED_BATCHES.scope(|| index.serialize(to))
}

fn read_v1<'de, D: Deserializer<'de>>(from: D) -> Result<Index, D::Error> {
    BEFORE_MERGED_BATCHES.scope(|| Index::deserialize(from))
}

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// Only intake has any. Each of its rows is stored with its batch's place in this list.
    pub batches: Vec<BatchId>,
    pub blocks: Vec<Block>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Block {
    pub first: FunctionKey,
    pub last: FunctionKey,
    pub range: Range<u64>,
}

impl Block {
    pub fn may_hold(&self, tenant: TenantId, function: Option<&str>) -> bool {
        match function {
            None => (self.first.0..=self.last.0).contains(&tenant),
            Some(name) => {
                ((self.first.0, &*self.first.1)..=(self.last.0, &*self.last.1)).contains(&(tenant, name))
            }
        }
    }
}

impl Table {
    pub fn name(self) -> String {
        let Self { epoch, id, index_at, bytes, attempt } = self;
        format!("{epoch}-{id}-{index_at}-{bytes}-{attempt}")
    }

    pub fn parse(name: &str) -> Option<Self> {
        let numbers: Option<Vec<u64>> = name.split('-').map(|number| number.parse().ok()).collect();
        let [epoch, id, index_at, bytes, attempt] = numbers?.try_into().ok()?;
        Some(Self { epoch, id, index_at, bytes, attempt })
    }

    pub fn index_range(self) -> Range<u64> {
        self.index_at..self.bytes
    }

    /// Each object has a key of its own, since one key is safe for only so many blocks.
    pub fn cipher(self, seal: &Seal) -> Cipher {
        Cipher::new(seal, &format!("{}-{}", self.epoch, self.id))
    }
}

pub struct Cipher(Seal);

impl Cipher {
    pub fn new(seal: &Seal, object: &str) -> Self {
        Self(seal.derive(&format!("usage/{object}")))
    }

    /// A part opens only at the offset that it was packed for.
    pub fn pack(&self, offset: u64, encoded: &[u8]) -> Vec<u8> {
        let compressed = zstd::bulk::compress(encoded, 1).expect("a vector takes any write");
        self.0.seal(&offset.to_string(), compressed)
    }

    fn open(&self, offset: u64, packed: &[u8]) -> Result<Vec<u8>> {
        Ok(zstd::decode_all(&*self.0.open(&offset.to_string(), packed)?)?)
    }

    pub fn unpack<T: DeserializeOwned>(&self, offset: u64, packed: &[u8]) -> Result<T> {
        Ok(postcard::from_bytes(&self.open(offset, packed)?)?)
    }

    pub fn index(&self, table: Table, packed: &[u8]) -> Result<Index> {
        let (StoredIndex::V1(index) | StoredIndex::V2(index)) = self.unpack(table.index_at, packed)?;
        Ok(index)
    }

    /// Each row, with the place of its batch.
    pub fn rows(&self, block: &Block, packed: &[u8]) -> Result<Vec<(usize, Row)>> {
        let (encoded, mut rows) = (self.open(block.range.start, packed)?, Vec::new());
        let mut rest = &encoded[..];
        while !rest.is_empty() {
            let row;
            (row, rest) = postcard::take_from_bytes(rest)?;
            rows.push(row);
        }
        Ok(rows)
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector takes any write")
}

pub struct Writer {
    table: Table,
    cipher: Cipher,
    index: Index,
    written: Vec<u8>,
    /// The block that is being filled, and its rows.
    open: Option<Block>,
    encoded: Vec<u8>,
}

impl Writer {
    pub fn new(seal: &Seal, epoch: u64, batches: Vec<BatchId>) -> Self {
        let table = Table { epoch, id: luck::rng().random(), index_at: 0, bytes: 0, attempt: 0 };
        let index = Index { batches, blocks: Vec::new() };
        Self {
            table,
            cipher: table.cipher(seal),
            index,
            written: Vec::new(),
            open: None,
            encoded: Vec::new(),
        }
    }

    /// Rows must come in the order of their tenants and functions.
    pub fn push(&mut self, batch: usize, row: &Row) {
        let key = || (row.series.tenant, row.series.function.clone());
        self.open.get_or_insert_with(|| Block { first: key(), last: key(), range: 0..0 }).last = key();
        postcard::to_io(&(batch, row), &mut self.encoded).expect("a vector takes any write");
        if self.encoded.len() >= BLOCK_BYTES {
            self.close_block();
        }
    }

    fn close_block(&mut self) {
        let Some(block) = self.open.take() else { return };
        let start = self.written.len() as u64;
        self.written.extend(self.cipher.pack(start, &self.encoded));
        self.index.blocks.push(Block { range: start..self.written.len() as u64, ..block });
        self.encoded.clear();
    }

    pub fn finish(mut self) -> WholeTable {
        self.close_block();
        let index_at = self.written.len() as u64;
        let has_merged_batch = self.index.batches.iter().any(|id| id.later_serials > 0);
        let index = if has_merged_batch { StoredIndex::V2(self.index) } else { StoredIndex::V1(self.index) };
        self.written.extend(self.cipher.pack(index_at, &encode(&index)));
        let table = Table { index_at, bytes: self.written.len() as u64, ..self.table };
        WholeTable { table, contents: self.written.into() }
    }
}

#[derive(Clone)]
pub struct WholeTable {
    pub table: Table,
    pub contents: Bytes,
}

impl WholeTable {
    pub fn open(self, seal: &Seal) -> Result<Cursor> {
        let cipher = self.table.cipher(seal);
        let index = cipher.index(self.table, self.part(&self.table.index_range())?);
        let Index { batches, blocks } = index.with_context(|| format!("reading {}", self.table.name()))?;
        Ok(Cursor { whole: self, cipher, batches, blocks: blocks.into_iter(), rows: Default::default() })
    }

    pub fn check(&self, seal: &Seal) -> Result<()> {
        let cipher = self.table.cipher(seal);
        let blocks = cipher.index(self.table, self.part(&self.table.index_range())?)?.blocks;
        blocks
            .iter()
            .try_for_each(|it| cipher.0.open(&it.range.start.to_string(), self.part(&it.range)?).map(drop))
    }

    /// The same table for another cluster and epoch. Sealing keeps each part's length, so the index stays true.
    pub fn reseal(self, old: &Seal, new: &Seal, epoch: u64) -> Result<Self> {
        let (table, mut contents) = (self.table, Vec::new());
        let (old, new) = (table.cipher(old), Table { epoch, ..table }.cipher(new));
        let blocks = old.index(table, self.part(&table.index_range())?)?.blocks;
        for range in blocks.into_iter().map(|block| block.range).chain([table.index_range()]) {
            let offset = range.start.to_string();
            contents.extend(new.0.seal(&offset, old.0.open(&offset, self.part(&range)?)?));
        }
        Ok(Self { table: Table { epoch, ..table }, contents: contents.into() })
    }

    fn part(&self, range: &Range<u64>) -> Result<&[u8]> {
        let part = self.contents.get(range.start as usize..range.end as usize);
        part.with_context(|| format!("{} is cut short", self.table.name()))
    }
}

/// Reads a table in order, with one block decoded at a time.
pub struct Cursor {
    whole: WholeTable,
    cipher: Cipher,
    pub batches: Vec<BatchId>,
    blocks: std::vec::IntoIter<Block>,
    rows: std::collections::VecDeque<(usize, Row)>,
}

impl Cursor {
    pub fn next_tenant(&self) -> Option<TenantId> {
        let in_next_block = || Some(self.blocks.as_slice().first()?.first.0);
        self.rows.front().map(|(_, row)| row.series.tenant).or_else(in_next_block)
    }

    /// The next row, if it is this tenant's.
    pub fn next_of(&mut self, tenant: TenantId) -> Result<Option<(usize, Row)>> {
        if self.next_tenant() != Some(tenant) {
            return Ok(None);
        }
        if self.rows.is_empty()
            && let Some(block) = self.blocks.next()
        {
            let rows = self.cipher.rows(&block, self.whole.part(&block.range)?);
            self.rows = rows.with_context(|| format!("reading {}", self.whole.table.name()))?.into();
        }
        Ok(self.rows.pop_front())
    }
}
