//! A zip's bytes in chunks, so that a worker can unpack the first ones while the rest are still arriving.

use std::io::{self, Read, Seek, SeekFrom};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

/// Reading a chunk that has not arrived blocks until it does, and fails once it can't. Clones share the chunks.
#[derive(Clone)]
pub struct Chunks {
    slots: Slots,
    chunk_bytes: usize,
    total_bytes: u64,
    position: u64,
}

/// Dropping it fails the reads of all chunks that it has not supplied.
pub struct ChunkSender(Slots);

type Slots = Arc<[OnceLock<Option<Bytes>>]>;

impl Chunks {
    /// Every chunk but the last must have `chunk_bytes`. They may be sent in any order.
    pub fn channel(total_bytes: u64, chunk_bytes: usize) -> (ChunkSender, Self) {
        let slots: Slots = (0..total_bytes.div_ceil(chunk_bytes as u64)).map(|_| OnceLock::new()).collect();
        (ChunkSender(slots.clone()), Self { slots, chunk_bytes, total_bytes, position: 0 })
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes
    }
}

impl From<Bytes> for Chunks {
    fn from(zip: Bytes) -> Self {
        let (sender, chunks) = Self::channel(zip.len() as u64, zip.len().max(1));
        sender.send(0, zip);
        chunks
    }
}

impl ChunkSender {
    pub fn send(&self, index: usize, chunk: Bytes) {
        self.0.get(index).map(|slot| slot.set(Some(chunk)));
    }
}

impl Drop for ChunkSender {
    fn drop(&mut self) {
        self.0.iter().for_each(|slot| _ = slot.set(None));
    }
}

impl Read for Chunks {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.total_bytes {
            return Ok(0);
        }
        let position = self.position as usize;
        let chunk = self.slots[position / self.chunk_bytes].wait().as_deref();
        let rest = chunk.and_then(|chunk| chunk.get(position % self.chunk_bytes..));
        let count = rest.ok_or_else(|| io::Error::other("a chunk never arrived"))?.read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Chunks {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let position = match target {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(offset) => self.total_bytes.checked_add_signed(offset),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
