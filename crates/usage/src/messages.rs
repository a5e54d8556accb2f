//! The links from a node that counts to a control node. One carries shipments, and the other a worker's replica. On each, a
//! message waits for the answer to the last.

use std::ops::Range;

use bytes::Bytes;
use model::ProtocolVersion;
use serde::{Deserialize, Serialize};

use crate::recorder::Counted;
use crate::row::Shard;
use crate::tuning::SHARDS;

model::link_messages!(Shipment, Receipt, Replication, Replicated);

/// Stored formats that are older than [`BatchId::later_serials`] are encoded as this version.
pub const BEFORE_MERGED_BATCHES: ProtocolVersion = ProtocolVersion(11);

/// Before cluster version 12, it has at most one batch for each shard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shipment(pub Vec<Batch>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub shard: Shard,
    pub id: BatchId,
    pub rows: Vec<Counted>,
}

/// Within a shard, a batch counts only if none of its serials has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BatchId {
    /// Random for each life of a node, so no other node can use up its serials.
    pub source: u64,
    pub serial: u64,
    /// How many of the next serials it also stands for, if it was merged from [parts](crate::parts).
    #[serde(default, with = "model::Since::<12>")]
    pub later_serials: u64,
}

impl BatchId {
    pub fn new(source: u64, serial: u64) -> Self {
        Self { source, serial, later_serials: 0 }
    }

    pub fn serials(self) -> Range<u64> {
        self.serial..self.serial.saturating_add(self.later_serials).saturating_add(1)
    }
}

/// One for each shard, of one source.
pub type Serials = [u64; SHARDS];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replication {
    /// Batches before these are in the bucket, so the replica drops them.
    pub stored_until: Serials,
    /// The last that have been sent.
    pub through: Serials,
    /// Encoded one after another. Most are never decoded.
    pub batches: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Replicated {
    pub held_bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Receipt {
    Stored,
    /// Some of it may be stored. Send it again, perhaps elsewhere.
    Unavailable,
}
