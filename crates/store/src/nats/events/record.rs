//! What a shard's log holds.
//!
//! Each record states a fact that stays true, so records may be read in any order, from any mix of
//! servers, any number of times. Losing one that is not a [`Record::Batch`] can only make an event run
//! once more.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use model::{Cause, Event};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Events that were accepted together, by their index. A later copy leaves out the finished ones.
    Batch(BatchId, Vec<(u16, Progress, Event)>),
    Progressed(Slot, Progress),
    Finished(Slot),
    /// Every event in these batches is finished. It stands in for records that were trimmed away, so
    /// that a server that returns with an old disk does not bring finished events back.
    Retired(Writer, Range<u64>),
}

/// One life of one process that accepts events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub started_unix_s: u32,
    pub nonce: u64,
}

/// A writer numbers its batches without gaps, so that a few ranges describe all that are finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId {
    pub writer: Writer,
    pub number: u64,
}

/// An event's place, which it keeps however often its batch is copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub batch: BatchId,
    pub index: u16,
}

/// How far an unfinished event has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The highest is the truth.
    pub revision: u32,
    /// Runs that the function itself failed.
    pub attempts: u8,
    pub not_before_unix_ms: u64,
    /// Its age counts from here, if this is later than its acceptance.
    pub redriven_unix_ms: u64,
    /// Makes it a dead letter.
    pub failure: Option<Box<Failure>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub cause: Cause,
    pub error: Option<String>,
}

const FORMAT: u8 = 1;

/// A checksum, the format, and the records.
pub(super) fn encode(records: &[Record]) -> Bytes {
    let mut message = postcard::to_extend(records, vec![0, 0, 0, 0, FORMAT]).expect("records can be encoded");
    let checksum = crc32c::crc32c(&message[4..]);
    message[..4].copy_from_slice(&checksum.to_le_bytes());
    message.into()
}

/// Returns `None` for a damaged message, which is repaired like a missing one. An undamaged message that we
/// can't decode is an error, so that it is not trimmed away.
pub(super) fn decode(message: &[u8]) -> Result<Option<Vec<Record>>> {
    let sound = message.split_first_chunk().filter(|(sum, body)| **sum == crc32c::crc32c(body).to_le_bytes());
    let Some((&format, records)) = sound.and_then(|(_, body)| body.split_first()) else {
        return Ok(None);
    };
    ensure!(format == FORMAT, "the event log is in format {format}: upgrade this node");
    postcard::from_bytes(records).map(Some).context("decoding the event log")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_a_false_record() {
        let records = [Record::Finished(Slot::default())];
        let message = encode(&records);
        assert_eq!(decode(&message).unwrap().unwrap(), records);
        for bit in 0..message.len() * 8 {
            let mut damaged = message.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged).unwrap(), None);
        }
    }
}
