//! Tells whether a partition is still the log that was read. Leader epochs show an unclean election, but neither a topic that
//! was made anew nor a broker that is back on an old disk.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;

use super::answers::Fetched;
use super::codec::Refusal;
use super::connection::{Connection, Partition};
use super::records::{self, Record};

/// Of one record, aborted or not, or of a transaction's marker. Compaction and expiry may remove it, but never change it.
#[derive(Clone, Copy, PartialEq)]
pub struct Fingerprint {
    pub offset: i64,
    pub checksum: u32,
}

impl Fingerprint {
    /// The checksum of an offset that has nothing. In the same log it never will.
    pub const OF_NOTHING: u32 = 0;

    pub fn of(record: &Record) -> Self {
        Self::new(record.offset, record.unix_ms, record.value.unwrap_or_default())
    }

    /// `None` if the partition has nothing at that offset.
    pub async fn at(leader: &mut Connection, partition: Partition<'_>, offset: i64) -> Result<Option<Self>> {
        let (mut found, mut next) = (None, offset);
        let take = |fetched: Fetched| {
            if let Some(unix_ms) = records::marker_time(&fetched, offset) {
                found = Some(Self::new(offset, unix_ms, &[]));
                return Ok(());
            }
            records::read(Fetched { aborted: Vec::new(), ..fetched }, &mut next, |record| {
                found = (record.offset == offset).then(|| Self::of(&record));
                Ok(ControlFlow::Break(()))
            })
        };
        // A broker sends the first batch whole, however little it is asked for.
        match leader.fetch(partition, offset, (Duration::ZERO, 1), take).await {
            Err(error) if error.downcast_ref() != Some(&Refusal::OFFSET_OUT_OF_RANGE) => Err(error),
            _ => Ok(found),
        }
    }

    fn new(offset: i64, unix_ms: i64, value: &[u8]) -> Self {
        Self { offset, checksum: crc32c::crc32c_append(crc32c::crc32c(&unix_ms.to_be_bytes()), value) }
    }
}
