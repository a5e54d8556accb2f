//! A control node's copy of the batches that one worker has yet to have stored, so that they outlast the worker's machine.
//!
//! It is only in memory, and is stored when the worker's link ends. The worker may be alive, and send the same batches: a
//! batch never changes once it has been copied, so the ledger can keep whichever comes first.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::batch::{Batch, Source, shipments};
use crate::messages::{Reply, Request};
use crate::service::Node;
use crate::shard::Shard;
use crate::tuning::{RETRY_INTERVAL, SHARDS, WORKER_REPLICA_BYTES};

pub struct Replica {
    /// Each in the order of its numbers.
    shards: [VecDeque<(Batch, [OwnedSemaphorePermit; 2])>; SHARDS],
    /// This worker's, and all workers'.
    rooms: [Arc<Semaphore>; 2],
}

impl Replica {
    pub fn new(nodes_room: Arc<Semaphore>) -> Self {
        Self {
            shards: Default::default(),
            rooms: [Arc::new(Semaphore::new(WORKER_REPLICA_BYTES)), nodes_room],
        }
    }

    pub fn update(&mut self, stored_until: &[u64], payload: &[u8]) {
        for (batches, end) in self.shards.iter_mut().zip(stored_until) {
            while batches.pop_front_if(|(batch, _)| batch.number < *end).is_some() {}
        }
        let batches: Vec<Batch> = postcard::from_bytes(payload).unwrap_or_default();
        for batch in batches.into_iter().filter(Batch::is_valid) {
            let bytes = (batch.bytes() + 2 * size_of::<Batch>()) as u32;
            if let [Ok(own), Ok(shared)] = self.rooms.clone().map(|room| room.try_acquire_many_owned(bytes)) {
                self.shards[Shard::of(batch.log).index()].push_back((batch, [own, shared]));
            }
        }
    }

    /// Goes on until all is confirmed.
    pub async fn store(self, node: Node, source: Source) {
        let store = async |(shard, kept): (Shard, VecDeque<_>)| {
            let (batches, _room): (Vec<_>, Vec<_>) = kept.into_iter().unzip();
            for payload in shipments(batches.into_iter()) {
                let request = Request::Append { shard, source };
                while !matches!(node.call(request.clone(), payload.clone()).await, Reply::Stored(..)) {
                    sleep(RETRY_INTERVAL).await;
                }
            }
        };
        join_all(Shard::all().zip(self.shards).map(store)).await;
    }
}

#[cfg(test)]
mod tests {
    use model::LogId;

    use super::*;
    use crate::batch::encode;
    use crate::tests::line;

    #[test]
    fn a_worker_fills_only_its_own_room_and_gets_it_back_as_its_batches_are_stored() {
        let room = Arc::new(Semaphore::new(2 * WORKER_REPLICA_BYTES));
        let mut replica = Replica::new(room.clone());
        let batch = |number| Batch::new(LogId(0), "flood", number, &[line(0, &"x".repeat(200_000))]);

        replica.update(&[], &encode(&Vec::from_iter((0..100).map(batch))));

        assert!((WORKER_REPLICA_BYTES..WORKER_REPLICA_BYTES + 201_000).contains(&room.available_permits()));
        replica.update(&[100], &encode(&vec![batch(100)]));
        assert_eq!(Vec::from_iter(replica.shards[0].iter().map(|(batch, _)| batch.number)), [100]);
    }
}
