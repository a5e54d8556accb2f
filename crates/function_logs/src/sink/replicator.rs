//! Keeps a [replica](crate::replica) of a queue on one control node.

use std::sync::Arc;

use bytes::Bytes;
use rand::seq::SliceRandom;
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_local;

use super::queue::Queue;
use crate::batch::shipments;
use crate::messages::Request;
use crate::router::{Peer, Router};
use crate::tuning::REPLICATIONS_AT_ONCE;

pub struct Replicator {
    /// In order of preference.
    peers: Vec<Arc<Peer>>,
    /// The node that has the replica, for as long as its link has not changed.
    chosen: Option<(Arc<Peer>, watch::Receiver<bool>)>,
    /// What it was last told.
    stored_until: Vec<u64>,
    turns: Arc<Semaphore>,
}

impl Replicator {
    pub fn new(router: &Router) -> Self {
        let mut peers = router.others.clone();
        peers.shuffle(&mut rand::rng());
        peers.sort_by_key(|peer| peer.is_on_this_machine);
        Self {
            peers,
            chosen: None,
            stored_until: Vec::new(),
            turns: Semaphore::new(REPLICATIONS_AT_ONCE).into(),
        }
    }

    /// Sends what is new, and waits for nothing.
    pub fn replicate(&mut self, queue: &mut Queue) {
        let is_linked = |peer: &&Arc<Peer>| *peer.is_linked.borrow();
        let best = self.peers.iter().find(is_linked);
        let (Some(best), Ok(turn)) = (best, self.turns.clone().try_acquire_owned()) else { return };
        let mut calls = Vec::new();
        if let Some((last, link)) = &self.chosen
            && (link.has_changed().unwrap_or(true) || last.is_on_this_machine && !best.is_on_this_machine)
        {
            // It would never hear that its copies have been stored.
            calls.extend(
                is_linked(&last)
                    .then(|| (last.clone(), vec![u64::MAX; self.stored_until.len()], Bytes::new())),
            );
            self.chosen = None;
        }
        let (peer, _) = self.chosen.get_or_insert_with(|| {
            queue.forget_replica();
            (best.clone(), best.is_linked.subscribe())
        });
        let (peer, drafts) = (peer.clone(), queue.close_and_copy_batches());
        let stored_until = Vec::from_iter(queue.confirmed().map(|numbers| numbers.end));
        if calls.is_empty() && drafts.is_empty() && stored_until == self.stored_until {
            return;
        }
        self.stored_until.clone_from(&stored_until);
        spawn_local(async move {
            let mut payloads = shipments(drafts.into_iter().map(|(number, draft)| draft.into_batch(number)));
            let payloads = std::iter::once(payloads.next().unwrap_or_default()).chain(payloads);
            calls.extend(payloads.map(|payload| (peer.clone(), stored_until.clone(), payload)));
            let call = async |(peer, stored_until, payload): (Arc<Peer>, _, _)| {
                peer.call(&Request::Replicate { stored_until }, &payload).await
            };
            futures::future::join_all(calls.into_iter().map(call)).await;
            drop(turn);
        });
    }
}
