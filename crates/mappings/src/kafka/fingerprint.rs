//! Tells whether a partition is still the log that was read. Leader epochs show an unclean election, but neither a topic that
//! was made anew nor a broker that is back on an old disk.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::answers::{Fetched, Throttled};
use super::codec::Refusal;
use super::connection::{Connection, Partition};
use super::records::{self, Record};
use crate::tuning::KAFKA_MAX_THROTTLE;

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
        // A broker sends the first batch whole, however little it is asked for.
        let answer = match leader.fetch(partition, offset, (Duration::ZERO, 1)).await {
            Err(error) if error.downcast_ref() == Some(&Refusal::OFFSET_OUT_OF_RANGE) => return Ok(None),
            answer => answer?,
        };
        let fetched = answer.fetched()?;
        if let Some(unix_ms) = records::marker_time(&fetched, offset) {
            return Ok(Some(Self::new(offset, unix_ms, &[])));
        }
        let (mut found, mut next) = (None, offset);
        records::read(Fetched { aborted: Vec::new(), ..fetched }, &mut next, |record| {
            found = (record.offset == offset).then(|| Self::of(&record));
            Ok(ControlFlow::Break(()))
        })?;
        Ok(found)
    }

    /// False if the partition has another record in this one's place. It waits out a quota, since its caller holds an answer that
    /// would take the quota again.
    pub async fn may_be_in(self, leader: &mut Connection, partition: Partition<'_>) -> Result<bool> {
        loop {
            match Self::at(leader, partition, self.offset).await {
                Ok(found) => return Ok(found.is_none_or(|found| found == self)),
                Err(error) => sleep(error.downcast::<Throttled>()?.0.min(KAFKA_MAX_THROTTLE)).await,
            }
        }
    }

    fn new(offset: i64, unix_ms: i64, value: &[u8]) -> Self {
        Self { offset, checksum: crc32c::crc32c_append(crc32c::crc32c(&unix_ms.to_be_bytes()), value) }
    }
}
