//! A control node's copy of the batches that one worker has yet to have stored, so that they outlast the worker's disk.
//!
//! It stays encoded, in memory, and is stored only when the worker's link ends. The worker may be alive and send the same
//! counts: [`crate::parts`] says why they count once. The worker holds the same bytes, for its next link.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::messages::{Batch, Replication, Serials};
use crate::table::encode;
use crate::tuning::{MAX_REPLICA_BYTES, REPLICAS_SINCE};

pub struct Replica {
    /// Oldest first.
    groups: VecDeque<Group>,
    stored_until: Serials,
    bytes: usize,
    /// In bytes, for all of this node's replicas.
    room: Arc<Semaphore>,
}

/// The batches of one message.
struct Group {
    through: Serials,
    encoded: Bytes,
    room: OwnedSemaphorePermit,
}

impl Replica {
    pub fn new(room: Arc<Semaphore>) -> Self {
        Self { groups: VecDeque::new(), stored_until: Serials::default(), bytes: 0, room }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Returns the bytes that it then holds. If it fails, the message must not be acknowledged, nor another taken.
    pub fn update(&mut self, Replication { stored_until, through, batches }: Replication) -> Result<usize> {
        self.stored_until = stored_until;
        let is_stored =
            |group: &mut Group| group.through.iter().zip(stored_until).all(|(last, end)| *last < end);
        while let Some(stored) = self.groups.pop_front_if(is_stored) {
            self.bytes -= stored.room.num_permits();
        }
        if !batches.is_empty() {
            let bytes = batches.len() + size_of::<Group>();
            ensure!(
                self.bytes + bytes <= MAX_REPLICA_BYTES,
                "one worker's replica of its counts is too large"
            );
            let room = self.room.clone().try_acquire_many_owned(bytes as u32);
            let room = room.context("there is no room for more replicas of workers' counts")?;
            self.groups.push_back(Group { through, encoded: batches, room });
            self.bytes += bytes;
        }
        Ok(self.bytes)
    }

    /// All that it holds. That must stay one message, since a replica with only some parts of a merged batch would void it.
    pub fn as_one_message(&self) -> Replication {
        let encoded = Vec::from_iter(self.groups.iter().map(|group| &group.encoded[..]));
        let through = self.groups.back().map(|group| group.through).unwrap_or_default();
        Replication { stored_until: self.stored_until, through, batches: encoded.concat().into() }
    }
}

impl Replication {
    /// The encoding is that of one version, since the bytes may cross several links and wait on a disk.
    pub fn encode_batches(batches: &[&Batch]) -> Bytes {
        REPLICAS_SINCE.scope(|| batches.iter().flat_map(encode).collect())
    }

    /// Those that the worker has not called stored.
    pub fn unstored_batches(&self) -> Result<Vec<Batch>> {
        let (mut batches, mut rest) = (Vec::new(), &self.batches[..]);
        while !rest.is_empty() {
            let batch: Batch;
            (batch, rest) = REPLICAS_SINCE.scope(|| postcard::take_from_bytes(rest))?;
            if batch.id.serial >= self.stored_until[batch.shard.index()] {
                batches.push(batch);
            }
        }
        Ok(batches)
    }
}
