//! A control node's copy of the batches that one worker has yet to have stored, so that they outlast the worker's disk.
//!
//! It stays encoded, in memory, and is stored only when the worker's link ends. The worker may be alive and send the same
//! counts: [`crate::parts`] says why they count once.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::messages::{Batch, Replication, Serials};
use crate::tuning::MAX_REPLICA_BYTES;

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

    /// Those that the worker has not called stored. Call it in the scope of the link's version.
    pub fn batches(&self) -> Result<Vec<Batch>> {
        let mut batches = Vec::new();
        for group in &self.groups {
            batches.extend(postcard::from_bytes::<Vec<Batch>>(&group.encoded)?);
        }
        batches.retain(|batch| batch.id.serial >= self.stored_until[batch.shard.index()]);
        Ok(batches)
    }
}
