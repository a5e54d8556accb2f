//! The second level of the index. A directory says which of many segments have any lines of each function, so that a read of
//! a quiet function's whole log opens one object in place of their indexes.
//!
//! It is derived data: a read does without one that is missing or damaged.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use model::LogId;
use serde::{Deserialize, Serialize};

use crate::LogQuery;
use crate::batch::encode;
use crate::segment::Segment;
use crate::shard::{Position, Shard, join_numbers, parse_numbers};
use crate::storage::Storage;
use crate::tuning::SEGMENTS_PER_DIRECTORY;

const PREFIX: &str = "directory-";
const FETCHES_AT_ONCE: usize = 16;

/// A bit for each of a directory's segments.
type SegmentSet = u128;
const _: () = assert!(SEGMENTS_PER_DIRECTORY <= SegmentSet::BITS as usize);

/// An object beside the segments, about those between two positions.
#[derive(Clone, Copy, Debug)]
pub struct Directory {
    shard: Shard,
    after: Position,
    pub last: Position,
    attempt: u64,
}

/// Its encoding is a stored format.
#[derive(Default, Serialize, Deserialize)]
struct Contents {
    /// Where each segment begins and ends. One that is merged later matches none of them, and so is never passed over.
    segments: Vec<(Position, Position)>,
    /// By a short hash, which bounds the size. Functions that share one only cost each other time.
    functions: BTreeMap<u16, SegmentSet>,
}

impl Directory {
    pub fn key(self) -> String {
        let name = join_numbers([self.last.0, self.after.0, self.attempt]);
        format!("{}/{PREFIX}{name}", self.shard.segments())
    }

    pub fn overlaps(self, positions: &std::ops::Range<Position>) -> bool {
        self.after < positions.end && positions.start < self.last
    }

    pub fn parse(shard: Shard, name: &str) -> Option<Self> {
        let [last, after, attempt] = parse_numbers(name.strip_prefix(PREFIX)?)?;
        Some(Self { shard, after: Position(after), last: Position(last), attempt })
    }

    /// `segments` are neighbours, oldest first.
    pub async fn write(storage: &Arc<Storage>, segments: &[Segment; SEGMENTS_PER_DIRECTORY]) -> Result<Self> {
        let mut contents = Contents::default();
        for (place, segment) in segments.iter().enumerate() {
            contents.segments.push((segment.bounds.after, segment.bounds.last));
            for (log, function, _) in storage.index(*segment).await?.times() {
                *contents.functions.entry(hash(log, function)).or_default() |= 1 << place;
            }
        }
        let [first, .., last] = segments;
        let unnamed =
            Self { shard: first.shard, after: first.bounds.after, last: last.bounds.last, attempt: 0 };
        let named = move |attempt: u32| Self { attempt: attempt.into(), ..unnamed };
        let sealed = storage.seal.derive(&unnamed.key()).seal("", encode(&contents));
        Ok(named(storage.bucket.put_unique(move |attempt| named(attempt).key(), sealed.into()).await?))
    }

    /// The ends of the segments that have no line of the query's functions.
    async fn segments_without(
        self,
        storage: &Storage,
        query: &LogQuery,
    ) -> Result<Vec<(Position, Position)>> {
        let sealed = storage.bucket.get(&self.key()).await?.context("it is missing")?;
        let opened = storage.seal.derive(&Self { attempt: 0, ..self }.key()).open("", &sealed)?;
        let Contents { segments, functions } = postcard::from_bytes(&opened)?;
        let sets = query.functions().filter_map(|(function, _)| functions.get(&hash(query.log, function)));
        let with_lines = sets.fold(0, |all, set| all | set);
        let empty = segments.into_iter().enumerate().filter(|(place, _)| with_lines & (1 << place) == 0);
        Ok(empty.map(|(_, ends)| ends).collect())
    }
}

/// Leaves out the segments that are known to have no line of the query's functions.
pub async fn narrow(
    storage: &Storage,
    mut directories: Vec<Directory>,
    mut segments: Vec<Segment>,
    query: &LogQuery,
) -> Vec<Segment> {
    let place = |position| segments.partition_point(|it| it.bounds.last <= position);
    directories.retain(|directory| place(directory.last) > place(directory.after) + 1);
    let reads = stream::iter(directories).map(|it| it.segments_without(storage, query));
    let found: Vec<_> = reads.buffered(FETCHES_AT_ONCE).collect().await;
    let empty = std::collections::HashSet::<_>::from_iter(found.into_iter().flatten().flatten());
    segments.retain(|segment| !empty.contains(&(segment.bounds.after, segment.bounds.last)));
    segments
}

fn hash(log: LogId, function: &str) -> u16 {
    crc32c::crc32c_append(crc32c::crc32c(&log.0.to_le_bytes()), function.as_bytes()) as u16
}
