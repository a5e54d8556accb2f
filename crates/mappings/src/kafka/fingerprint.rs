//! Tells whether a partition is still the log that was read. Leader epochs show an unclean election, but neither a topic that
//! was made anew nor a broker that is back on an old disk.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;

use super::codec::Refusal;
use super::connection::{Connection, Partition};
use super::records::{self, Record};

/// Of one record. Compaction and expiry may remove it, but never change it.
#[derive(Clone, Copy, PartialEq)]
pub struct Fingerprint {
    pub offset: i64,
    unix_ms: i64,
    value_checksum: Option<u32>,
}

impl Fingerprint {
    pub fn of(record: &Record) -> Self {
        Self {
            offset: record.offset,
            unix_ms: record.unix_ms,
            value_checksum: record.value.map(crc32c::crc32c),
        }
    }

    /// `None` if the partition has no record at that offset.
    pub async fn at(leader: &mut Connection, partition: Partition<'_>, offset: i64) -> Result<Option<Self>> {
        let (mut found, mut next) = (None, offset);
        let first = |record: Record| {
            found = (record.offset == offset).then(|| Self::of(&record));
            Ok(ControlFlow::Break(()))
        };
        // A broker sends the first batch whole, however little it is asked for.
        match leader
            .fetch(partition, offset, (Duration::ZERO, 1), |it| records::read(it, &mut next, first))
            .await
        {
            Err(error) if error.downcast_ref() != Some(&Refusal::OFFSET_OUT_OF_RANGE) => Err(error),
            _ => Ok(found),
        }
    }
}
