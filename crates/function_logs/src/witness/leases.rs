//! Learns from the owners when silent workers last got a lease, and so may have started a function.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use futures::future::BoxFuture;
use model::{HostId, Role, Topology};

use super::Witness;
use crate::batch::Source;

/// Gives each host's address and the time since its last lease, as far as its owner answers.
pub type AskOwners = Box<dyn Fn() -> BoxFuture<'static, Vec<(HostId, IpAddr, Duration)>> + Send + Sync>;

pub struct LastLeases {
    ask_owners: AskOwners,
    worker_of: BTreeMap<HostId, Source>,
}

impl LastLeases {
    pub fn new(topology: &Topology, ask_owners: AskOwners) -> Self {
        let mut worker_of = BTreeMap::new();
        for node in topology.with_role(Role::Worker) {
            worker_of.extend(node.hosts.iter().map(|host| (host.id, Source::notices_of(&node.name))));
        }
        Self { ask_owners, worker_of }
    }

    pub(super) async fn look_up(&self, witness: &Witness, lives: Vec<(Source, u64)>) {
        if lives.is_empty() {
            return;
        }
        let asked_ms = wire::unix_ms();
        let (mut by_worker, mut by_address) = (BTreeMap::new(), BTreeMap::new());
        for (host, address, age) in (self.ask_owners)().await {
            let least = match self.worker_of.get(&host) {
                Some(worker) => by_worker.entry(worker).or_insert(age),
                // Its worker was added after this node started.
                None => by_address.entry(address).or_insert(age),
            };
            *least = age.min(*least);
        }
        for (source, id) in lives {
            let address = witness.with(source, id, |life| life.address).flatten();
            if let Some(age) = by_worker.get(&source).or_else(|| by_address.get(&address?)) {
                witness.note_lease(source, id, asked_ms.saturating_sub(age.as_millis() as u64));
            }
        }
    }
}
