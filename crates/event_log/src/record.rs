//! What a shard's log holds.
//!
//! Each record states a fact that stays true, so records may be read in any order, from any mix of
//! servers, any number of times. Losing one that is not a [`Record::Batch`] can only make an event run
//! once more.

use std::ops::Range;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use catalog::seal::Seal;
use model::{Cause, Event, FunctionId, LaggingTenants, TickCheckpoint};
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
    /// The highest is kept through trims. Losing it can only make ticks run once more.
    Ticked(TickCheckpoint),
    /// The same, while some tenants' ticks wait.
    TickedExcept(TickCheckpoint, LaggingTenants),
}

/// One life of one process that accepts events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub started_unix_s: u32,
    pub nonce: u64,
}

impl Writer {
    pub fn of_new_life() -> Self {
        Self { started_unix_s: wire::unix_s() as u32, nonce: rand::random() }
    }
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
    /// Runs that began, or may have, and that the platform cut short or lost sight of.
    pub interruptions: u8,
    /// Tries that timed out while the sandbox was initializing, so that the handler never got the event.
    pub init_timeouts: u8,
    pub not_before_unix_ms: u64,
    /// Its age counts from here, if this is later than its acceptance.
    pub redriven_unix_ms: u64,
    /// Replaces the event's own function ID, after a redrive to a new function of the same name.
    pub redriven_to: Option<FunctionId>,
    /// Makes it a dead letter.
    pub failure: Option<Box<Failure>>,
}

impl Progress {
    /// How often the handler got the event, or may have.
    pub fn runs(&self) -> u8 {
        self.attempts.saturating_add(self.interruptions)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub cause: Cause,
    pub error: Option<String>,
}

const PLAIN_FORMAT: u8 = 2;
/// Events' payloads and errors are left empty in the records, and follow them sealed.
const SEALED_FORMAT: u8 = 3;
const SEALED_AS: &str = "events";

/// A checksum, the format, and the records.
pub(super) fn encode(records: &[Record], seal: &Seal) -> Bytes {
    let mut message = encode_sealed(records.to_vec(), seal).expect("records can be encoded");
    let checksum = crc32c::crc32c(&message[4..]);
    message[..4].copy_from_slice(&checksum.to_le_bytes());
    message.into()
}

/// Returns `None` for a damaged message, which is repaired like a missing one. An undamaged message that we
/// can't decode is an error, so that it is not trimmed away.
pub(super) fn decode(message: &[u8], seal: &Seal) -> Result<Option<Vec<Record>>> {
    let sound = message.split_first_chunk().filter(|(sum, body)| **sum == crc32c::crc32c(body).to_le_bytes());
    let Some((&format, records)) = sound.and_then(|(_, body)| body.split_first()) else {
        return Ok(None);
    };
    let records = match format {
        1 => super::format1::decode(records).context("in its first format"),
        PLAIN_FORMAT => postcard::from_bytes(records).map_err(Into::into),
        SEALED_FORMAT => decode_sealed(records, seal),
        _ => bail!("the event log is in format {format}: upgrade this node"),
    };
    records.map(Some).context("decoding the event log")
}

fn encode_sealed(mut records: Vec<Record>, seal: &Seal) -> postcard::Result<Vec<u8>> {
    let payloads = Vec::from_iter(payloads(&mut records).map(std::mem::take));
    let errors = Vec::from_iter(errors(&mut records).map(std::mem::take));
    let mut message = postcard::to_extend(&records, vec![0, 0, 0, 0, SEALED_FORMAT])?;
    if !(payloads.is_empty() && errors.is_empty()) {
        let salt = rand::random::<[u8; 4]>();
        message.extend(salt);
        message.extend(key_for(salt, seal).seal(SEALED_AS, postcard::to_stdvec(&(payloads, errors))?));
    }
    Ok(message)
}

fn decode_sealed(message: &[u8], seal: &Seal) -> Result<Vec<Record>> {
    let (mut records, rest): (Vec<Record>, _) = postcard::take_from_bytes(message)?;
    if let Some((salt, sealed)) = rest.split_first_chunk() {
        let opened: (Vec<Bytes>, Vec<String>) =
            postcard::from_bytes(&key_for(*salt, seal).open(SEALED_AS, sealed)?)?;
        payloads(&mut records).zip(opened.0).for_each(|(place, payload)| *place = payload);
        errors(&mut records).zip(opened.1).for_each(|(place, error)| *place = error);
    }
    Ok(records)
}

/// A cluster writes more messages than one key is safe for.
fn key_for(salt: [u8; 4], seal: &Seal) -> Seal {
    seal.derive(&format!("{SEALED_AS}/{}", u32::from_le_bytes(salt)))
}

fn payloads(records: &mut [Record]) -> impl Iterator<Item = &mut Bytes> {
    let batches = records
        .iter_mut()
        .filter_map(|it| if let Record::Batch(_, events) = it { Some(events) } else { None });
    batches.flatten().map(|(.., event)| &mut event.payload)
}

fn errors(records: &mut [Record]) -> impl Iterator<Item = &mut String> {
    let progress = records.iter_mut().flat_map(|record| match record {
        Record::Batch(_, events) => events.iter_mut().map(|(_, progress, _)| progress).collect(),
        Record::Progressed(_, progress) => vec![progress],
        _ => Vec::new(),
    });
    progress.filter_map(|it| it.failure.as_mut()?.error.as_mut())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn new_seal() -> Seal {
        let folder = tempfile::tempdir().unwrap();
        catalog::create_seal_key(folder.path()).unwrap();
        Seal::load(folder.path()).unwrap()
    }

    #[test]
    fn a_message_in_the_first_format_still_loads() {
        // One batch with one event, and a note that made the event a dead letter.
        let batch =
            [&[0, 1, 2, 3, 1, 0, 0, 0, 0, 0, 0, 16][..], &[9; 16], b"\x07\x04mail\x00\x05\x00\x01\x02{}"];
        let note = b"\x01\x01\x02\x03\x00\x04\x03\x06\x07\x01\x02\x00";
        let body = [&[1, 2][..], &batch.concat(), note].concat();
        let message = [&crc32c::crc32c(&body).to_le_bytes()[..], &body].concat();

        let seal = new_seal();
        let records = decode(&message, &seal).unwrap().unwrap();

        let [Record::Batch(_, events), Record::Progressed(_, progress)] = &records[..] else {
            panic!("{records:?}")
        };
        let event = &events[0].2;
        assert_eq!((&*event.target.function, event.function_id, event.hops), ("mail", None, 1));
        assert_eq!((event.accepted_unix_ms, &event.payload[..]), (5, &b"{}"[..]));
        let failure = Some(Box::new(Failure { cause: Cause::FunctionGone, error: None }));
        let expected = Progress {
            revision: 4,
            attempts: 3,
            not_before_unix_ms: 6,
            redriven_unix_ms: 7,
            failure,
            ..Progress::default()
        };
        assert_eq!(*progress, expected);

        let body = postcard::to_extend(&records, vec![PLAIN_FORMAT]).unwrap();
        let plain = [&crc32c::crc32c(&body).to_le_bytes()[..], &body].concat();
        assert_eq!(decode(&plain, &new_seal()).unwrap().unwrap(), records);
        let sealed = encode(&records, &seal);
        assert_eq!(decode(&sealed, &seal).unwrap().unwrap(), records);
        assert!(decode(&sealed, &new_seal()).is_err());
    }

    #[test]
    fn no_flipped_bit_makes_a_false_record() {
        let records = [Record::Finished(Slot::default())];
        let seal = new_seal();
        let message = encode(&records, &seal);
        assert_eq!(decode(&message, &seal).unwrap().unwrap(), records);
        for bit in 0..message.len() * 8 {
            let mut damaged = message.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged, &seal).unwrap(), None);
        }
    }
}
