//! Sends a queue's batches to the control nodes.

use std::sync::Arc;
use std::time::Instant;

use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::Shared;
use super::queue::Group;
use super::replicator::Replicator;
use crate::batch::{Source, shipments};
use crate::ledger::OverQuota;
use crate::messages::{Reply, Request};
use crate::router::Router;
use crate::shard::Shard;
use crate::tuning::RETRY_INTERVAL;

#[derive(Clone)]
pub(super) struct Flusher {
    pub router: Arc<Router>,
    pub source: Source,
    pub shared: Arc<Shared>,
    /// An index into the queues.
    pub queue: usize,
}

impl Flusher {
    pub async fn run(self, mut replicator: Option<Replicator>) {
        let flush_now = self.shared.lock().queues[self.queue].flush_now.clone();
        let interval = self.shared.lock().queues[self.queue].policy.flush_interval;
        loop {
            _ = timeout(interval, flush_now.notified()).await;
            let queue = &mut self.shared.lock().queues[self.queue];
            replicator.iter_mut().for_each(|replicator| replicator.replicate(queue));
            for shard in Shard::all() {
                if let Some(group) = queue.begin_sending(shard) {
                    spawn_local(self.clone().send(shard, group));
                }
            }
        }
    }

    /// Goes on until all is confirmed. New lines pile up meanwhile, to their bound.
    async fn send(self, shard: Shard, mut group: Group) {
        let (request, mut over_quota) = (Request::Append { shard, source: self.source }, OverQuota::new());
        for payload in shipments(group.take_batches(Instant::now())) {
            loop {
                match self.router.call(&request, &payload).await {
                    Reply::Stored(refused, _) => break over_quota.extend(refused),
                    _ => metrics::counter!("lanternfish_log_resends_total").increment(1),
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
        let mut state = self.shared.lock();
        let stored = state.queues[self.queue].confirm(shard, &group, over_quota, Instant::now());
        state.unsaved.forget(stored);
    }
}
