//! Reads a broker's answer to each of a consumer's calls. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use uuid::Uuid;

use super::codec::Reader;
use super::connection::NONE;
use super::fingerprint::Fingerprint;
use crate::dial::Address;

pub struct Fetched<'a> {
    /// The end of what a consumer may read.
    pub end: i64,
    /// The producer and first offset of each aborted transaction.
    pub aborted: Vec<(i64, i64)>,
    pub batches: &'a [u8],
}

/// An offset in a partition as the leader of that epoch had it. A later leader may have other records there.
#[derive(Clone, Copy, PartialEq)]
pub struct Position {
    pub offset: i64,
    pub leader_epoch: i32,
    /// Says which log the offset is of. Kafka takes a commit for any topic of that name.
    pub(super) last_read: Option<Fingerprint>,
    /// Stands in for that, if a truncation takes it away.
    pub(super) first_read: Option<Fingerprint>,
    /// Says the same where that record has gone.
    pub(super) topic_id: Option<Uuid>,
}

impl Position {
    /// Where nothing has been read yet.
    pub(super) fn at(offset: i64, topic_id: Option<Uuid>) -> Self {
        Self { offset, leader_epoch: NONE, last_read: None, first_read: None, topic_id }
    }

    pub(super) fn metadata(&self) -> String {
        let read = [self.last_read, self.first_read].into_iter().flatten();
        let words = read.map(|it| format!("{}:{}", it.offset, it.checksum));
        let words = words.chain(self.topic_id.map(|id| id.to_string()));
        words.fold(COMMIT_MARK.into(), |text, word| format!("{text} {word}"))
    }
}

/// It tells a mapping's commits from those of the tenant's own tools and consumers.
const COMMIT_MARK: &str = "lanternfish";

#[derive(Clone, Copy)]
pub struct Commit {
    pub position: Position,
    pub is_ours: bool,
}

#[derive(Clone)]
pub struct Leader {
    pub address: Address,
    pub epoch: i32,
}

pub struct Metadata {
    pub brokers: Vec<Address>,
    /// Each partition, with its leader if it has one.
    pub leaders: BTreeMap<i32, Option<Leader>>,
}

/// A consumer that is over its quota gets an empty answer, and is not listened to for this long.
#[derive(Debug, thiserror::Error)]
#[error("the broker throttles the mapping")]
pub struct Throttled(pub Duration);

pub fn partitions(answer: &mut Reader) -> Result<Metadata> {
    let _throttle = answer.i32()?;
    let brokers = answer.list(|it| Ok((it.i32()?, address(it)?, it.text().map(drop)?)))?;
    let brokers: BTreeMap<_, _> = brokers.into_iter().map(|(id, it, ())| (id, it)).collect();
    let (_cluster, _controller, _topics) = (answer.text()?, answer.i32()?, answer.i32()?);
    answer.error_code()?;
    let (_name, _is_internal) = (answer.text()?, answer.i8()?);
    let leaders = answer.list(|it| {
        let (_error, index, leader, epoch) = (it.i16()?, it.i32()?, it.i32()?, it.i32()?);
        let (_replicas, _in_sync, _offline) =
            (it.list(Reader::i32)?, it.list(Reader::i32)?, it.list(Reader::i32)?);
        Ok((index, brokers.get(&leader).map(|address| Leader { address: address.clone(), epoch })))
    })?;
    Ok(Metadata { brokers: brokers.into_values().collect(), leaders: leaders.into_iter().collect() })
}

/// The key of each call that the broker has, with its lowest and highest version.
pub fn versions(answer: &mut Reader) -> Result<Vec<(i16, i16, i16)>> {
    answer.error_code()?;
    answer.list(|it| Ok((it.i16()?, it.i16()?, it.i16()?)))
}

pub fn topic_id(answer: &mut Reader) -> Result<Option<Uuid>> {
    let ((), _throttle) = (answer.skip_tagged_fields()?, answer.i32()?);
    for _broker in 0..answer.compact_length()? {
        let (_node, _host, _port, _rack) =
            (answer.i32()?, answer.compact_bytes()?, answer.i32()?, answer.compact_bytes()?);
        answer.skip_tagged_fields()?;
    }
    let (_cluster, _controller, _topics) = (answer.compact_bytes()?, answer.i32()?, answer.compact_length()?);
    let ((), _name) = (answer.error_code()?, answer.compact_bytes()?);
    let id = Uuid::from_u64_pair(answer.i64()? as u64, answer.i64()? as u64);
    Ok(Some(id).filter(|id| !id.is_nil()))
}

pub fn coordinator(answer: &mut Reader) -> Result<Address> {
    let (_throttle, (), _message, _node) =
        (answer.i32()?, answer.error_code()?, answer.text()?, answer.i32()?);
    address(answer)
}

/// Leaves out the partitions that have no committed offset.
pub fn committed(answer: &mut Reader) -> Result<BTreeMap<i32, Commit>> {
    let _throttle = answer.i32()?;
    // The group's own error comes last, and then there may be no topic.
    Reader(answer.0.last_chunk::<2>().unwrap_or(&[0; 2])).error_code()?;
    let offsets = answer.topic(|it| {
        let (index, offset, leader_epoch, metadata, ()) =
            (it.i32()?, it.i64()?, it.i32()?, it.text()?, it.error_code()?);
        let ours = metadata.strip_prefix(COMMIT_MARK);
        let mut read = ours.unwrap_or_default().split_whitespace().map_while(|it| {
            let (offset, checksum) = it.split_once(':')?;
            Some(Fingerprint { offset: offset.parse().ok()?, checksum: checksum.parse().ok()? })
        });
        let last_read = read.next();
        let first_read = read.next().or(last_read);
        let topic_id = ours.and_then(|it| it.split_whitespace().last()?.parse().ok());
        Ok((
            index,
            Commit {
                position: Position { offset, leader_epoch, last_read, first_read, topic_id },
                is_ours: ours.is_some(),
            },
        ))
    })?;
    Ok(offsets.into_iter().filter(|(_, it)| it.position.offset >= 0).collect())
}

pub fn commit(answer: &mut Reader) -> Result<()> {
    let _throttle = answer.i32()?;
    answer.topic(|it| it.i32().and_then(|_| it.error_code())).map(drop)
}

/// Leaves out the partitions that have no such offset.
pub fn offsets(answer: &mut Reader) -> Result<Vec<(i32, i64)>> {
    let _throttle = answer.i32()?;
    let offsets = answer.topic(|it| {
        let (index, (), _time, offset, _epoch) =
            (it.i32()?, it.error_code()?, it.i64()?, it.i64()?, it.i32()?);
        Ok((index, offset))
    })?;
    Ok(offsets.into_iter().filter(|(_, offset)| *offset >= 0).collect())
}

pub fn epoch_end(answer: &mut Reader) -> Result<Option<i64>> {
    let _throttle = answer.i32()?;
    let offsets = answer.topic(|it| Ok((it.error_code()?, it.i32()?, it.i32()?, it.i64()?).3))?;
    Ok(offsets.first().copied().filter(|offset| *offset >= 0))
}

pub fn fetched<'a>(answer: &mut Reader<'a>) -> Result<Fetched<'a>> {
    let (throttle_ms, (), _session) = (answer.i32()?, answer.error_code()?, answer.i32()?);
    let has_topics = Reader(answer.0).i32()? != 0;
    ensure!(has_topics || throttle_ms <= 0, Throttled(Duration::from_millis(throttle_ms as u64)));
    let mut partitions = answer.topic(|it| {
        let (_index, (), _high_watermark, end, _start) =
            (it.i32()?, it.error_code()?, it.i64()?, it.i64()?, it.i64()?);
        Ok(Fetched { end, aborted: it.list(|it| Ok((it.i64()?, it.i64()?)))?, batches: it.bytes()? })
    })?;
    partitions.pop().context("its answer has no partition")
}

/// The same, from a fetch by the topic's ID.
pub fn fetched_by_id<'a>(answer: &mut Reader<'a>) -> Result<Fetched<'a>> {
    answer.skip_tagged_fields()?;
    let (throttle_ms, (), _session) = (answer.i32()?, answer.error_code()?, answer.i32()?);
    let topics = answer.compact_length()?;
    ensure!(topics > 0 || throttle_ms <= 0, Throttled(Duration::from_millis(throttle_ms as u64)));
    ensure!(topics == 1, "the broker's answer is not about one topic");
    let _id = answer.take(16)?;
    ensure!(answer.compact_length()? == 1, "its answer is not about one partition");
    let (_index, (), _high_watermark, end, _start) =
        (answer.i32()?, answer.error_code()?, answer.i64()?, answer.i64()?, answer.i64()?);
    let aborted = answer.compact_list(|it| Ok((it.i64()?, it.i64()?)))?;
    let _preferred_replica = answer.i32()?;
    Ok(Fetched { end, aborted, batches: answer.compact_bytes()?.unwrap_or_default() })
}

fn address(answer: &mut Reader) -> Result<Address> {
    let (host, port) = (answer.text()?, answer.i32()?);
    ensure!(host.len() <= 253, "a broker's name is too long");
    Ok(Address { host: host.to_owned(), port: port.try_into()? })
}
