//! Kafka's record batches, in their second format, read as a `read_committed` consumer does.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io::Read;
use std::ops::ControlFlow;

use anyhow::{Context, Result, bail, ensure};

use super::answers::Fetched;
use super::codec::Reader;
use crate::tuning::MAX_ANSWER_BYTES;

const COMPRESSION: i16 = 0b111;
const LOG_APPEND_TIME: i16 = 1 << 3;
const TRANSACTIONAL: i16 = 1 << 4;
const CONTROL: i16 = 1 << 5;
/// Java's producers split Snappy into blocks, after this and two version numbers.
const XERIAL: &[u8] = b"\x82SNAPPY\0";
const MAX_HEADERS: i64 = 10_000;

pub struct Record<'a> {
    pub offset: i64,
    pub unix_ms: i64,
    pub is_append_time: bool,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub headers: Vec<(&'a [u8], &'a [u8])>,
}

/// Gives `take` each record from offset `next` on, and moves `next` past all that has been taken or is not for consumers.
pub fn read(
    fetched: Fetched,
    next: &mut i64,
    mut take: impl FnMut(Record) -> Result<ControlFlow<()>>,
) -> Result<()> {
    let Fetched { mut aborted, batches, .. } = fetched;
    aborted.sort_unstable_by_key(|(_, first)| std::cmp::Reverse(*first));
    let (mut batches, mut aborting, mut unpacked) = (Reader(batches), HashSet::new(), 0);
    // The last batch may be cut short, and then comes again.
    while let (Ok(base), Ok(batch)) = (batches.i64(), batches.bytes()) {
        let mut batch = Reader(batch);
        let (_leader_epoch, format, checksum) = (batch.i32()?, batch.i8()?, batch.i32()?);
        ensure!(format == 2, "the topic has records in the format from before Kafka 0.11");
        ensure!(crc32c::crc32c(batch.0) == checksum as u32, "the batch at offset {base} is damaged");
        let (attributes, last, first_time, last_time) =
            (batch.i16()?, batch.i32()?, batch.i64()?, batch.i64()?);
        let (producer, _epoch, _sequence, count) = (batch.i64()?, batch.i16()?, batch.i32()?, batch.i32()?);
        let last = base.saturating_add(last.into());
        while let Some((producer, _)) = aborted.pop_if(|(_, first)| *first <= last) {
            aborting.insert(producer);
        }
        if attributes & CONTROL != 0 {
            // A marker of either kind ends its producer's transaction.
            aborting.remove(&producer);
        } else if last >= *next && !(attributes & TRANSACTIONAL != 0 && aborting.contains(&producer)) {
            let records = decompress(attributes & COMPRESSION, batch.0)?;
            unpacked += records.len();
            let mut records = Reader(&records);
            for _ in 0..count {
                let mut record =
                    record(Reader(records.varint_bytes()?.unwrap_or_default()), base, first_time)?;
                if attributes & LOG_APPEND_TIME != 0 {
                    (record.unix_ms, record.is_append_time) = (last_time, true);
                }
                let offset = record.offset;
                if offset >= *next {
                    let flow = take(record)?;
                    *next = offset.saturating_add(1);
                    if flow.is_break() {
                        return Ok(());
                    }
                }
            }
        }
        *next = last.saturating_add(1).max(*next);
        if unpacked >= MAX_ANSWER_BYTES {
            break;
        }
    }
    Ok(())
}

/// If the first batch is a transaction's marker at that offset, when it was written.
pub fn marker_time(fetched: &Fetched, offset: i64) -> Option<i64> {
    let read = |mut batches: Reader| -> Result<_> {
        let (base, mut batch) = (batches.i64()?, Reader(batches.bytes()?));
        let (_leader_epoch, _format, _checksum) = (batch.i32()?, batch.i8()?, batch.i32()?);
        let (attributes, _last, _first_time, time) = (batch.i16()?, batch.i32()?, batch.i64()?, batch.i64()?);
        Ok((base == offset && attributes & CONTROL != 0).then_some(time))
    };
    read(Reader(fetched.batches)).ok()?
}

fn record(mut fields: Reader<'_>, base: i64, first_time: i64) -> Result<Record<'_>> {
    let (_attributes, time, offset) = (fields.i8()?, fields.varint()?, fields.varint()?);
    let (key, value, headers) = (fields.varint_bytes()?, fields.varint_bytes()?, fields.varint()?);
    ensure!(headers <= MAX_HEADERS, "a record has too many headers");
    let header =
        |_| Ok((fields.varint_bytes()?.unwrap_or_default(), fields.varint_bytes()?.unwrap_or_default()));
    Ok(Record {
        offset: base.saturating_add(offset),
        unix_ms: first_time.saturating_add(time),
        is_append_time: false,
        key,
        value,
        headers: if headers > 0 { (0..headers).map(header).collect::<Result<_>>()? } else { Vec::new() },
    })
}

fn decompress(codec: i16, packed: &[u8]) -> Result<Cow<'_, [u8]>> {
    const TOO_LARGE: &str = "a batch of records is too large once it is decompressed";
    let mut records = Vec::new();
    let mut drain =
        |decoder: &mut dyn Read| decoder.take(MAX_ANSWER_BYTES as u64 + 1).read_to_end(&mut records);
    match codec {
        0 => return Ok(packed.into()),
        1 => _ = drain(&mut flate2::read::MultiGzDecoder::new(packed)).context("gzip")?,
        3 => _ = drain(&mut lz4_flex::frame::FrameDecoder::new(packed)).context("LZ4")?,
        4 => _ = drain(&mut zstd::Decoder::with_buffer(packed)?).context("Zstandard")?,
        2 => {
            let framed = packed.strip_prefix(XERIAL).and_then(|rest| rest.get(8..));
            let mut blocks = Reader(framed.unwrap_or(packed));
            while !blocks.0.is_empty() {
                let block = if framed.is_some() { blocks.bytes()? } else { std::mem::take(&mut blocks.0) };
                ensure!(records.len() + snap::raw::decompress_len(block)? <= MAX_ANSWER_BYTES, TOO_LARGE);
                records.extend(snap::raw::Decoder::new().decompress_vec(block)?);
            }
        }
        _ => bail!("a batch of records has an unknown compression"),
    }
    ensure!(records.len() <= MAX_ANSWER_BYTES, TOO_LARGE);
    Ok(records.into())
}

#[cfg(test)]
mod tests {
    use super::super::codec::Writer;
    use super::*;

    /// One record, whose value is `hi`.
    const RECORD: &[u8] = b"\x10\0\0\0\x01\x04hi\0";

    fn batch(base: i64, attributes: i16, producer: i64, records: &[u8]) -> Vec<u8> {
        let body = Writer::default()
            .i16(attributes)
            .i32(0)
            .i64(5)
            .i64(5)
            .i64(producer)
            .i16(0)
            .i32(0)
            .i32(1)
            .raw(records);
        sealed(base, &body.0)
    }

    fn sealed(base: i64, body: &[u8]) -> Vec<u8> {
        let batch = Writer::default().i32(0).i8(2).i32(crc32c::crc32c(body) as i32).raw(body);
        Writer::default().i64(base).bytes(&batch.0).0
    }

    fn offsets(batches: &[u8], aborted: Vec<(i64, i64)>) -> Result<(Vec<i64>, i64)> {
        let (mut offsets, mut next) = (Vec::new(), 0);
        let take = |record: Record| {
            offsets.push(record.offset);
            Ok(ControlFlow::Continue(()))
        };
        read(Fetched { end: 0, aborted, batches }, &mut next, take)?;
        Ok((offsets, next))
    }

    #[test]
    fn aborted_records_markers_and_a_last_batch_that_is_cut_short_are_left_out() {
        let (open, marker) = (TRANSACTIONAL, TRANSACTIONAL | CONTROL);
        let log = [(0, open, 7), (1, open, 8), (2, marker, 7), (3, open, 7), (4, marker, 7), (5, 0, -1)];
        let log =
            log.map(|(offset, attributes, producer)| batch(offset, attributes, producer, RECORD)).concat();

        assert_eq!(offsets(&log[..log.len() - 1], vec![(7, 0)]).unwrap(), (vec![1, 3], 5));
    }

    #[test]
    fn snappy_is_read_as_java_frames_it() {
        let block = snap::raw::Encoder::new().compress_vec(RECORD).unwrap();
        let framed = Writer::default().raw(XERIAL).i32(1).i32(1).bytes(&block).0;

        assert_eq!(offsets(&batch(0, 2, -1, &framed), vec![]).unwrap(), (vec![0], 1));
    }

    #[test]
    fn a_decompression_bomb_is_refused() {
        let bomb = zstd::encode_all(std::io::repeat(0).take(2 * MAX_ANSWER_BYTES as u64), 1).unwrap();

        assert!(offsets(&batch(0, 4, -1, &bomb), vec![]).unwrap_err().to_string().contains("too large"));
    }

    /// A panic, or an allocation of a length that a broker chose, would end the dispatcher.
    #[test]
    fn no_changed_byte_does_worse_than_fail() {
        for codec in 0..5 {
            let sound = batch(0, codec, -1, RECORD);
            let (head, body) = sound.split_at(21);
            assert_eq!(sealed(0, body)[..21], *head);
            for (place, byte) in
                (0..body.len()).flat_map(|place| [0, 1, 0x7f, 0x80, 0xff].map(|byte| (place, byte)))
            {
                let mut body = body.to_vec();
                body[place] = byte;
                assert!(
                    offsets(&sealed(i64::MAX - 1, &body), vec![])
                        .ok()
                        .is_none_or(|(found, _)| found.len() <= 1)
                );
            }
        }
    }
}
