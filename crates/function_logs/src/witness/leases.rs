//! Learns from the owners when silent workers last got a lease, and so may have started a function, and which functions a lost one had leases for.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use futures::future::BoxFuture;
use model::{Catalog, HostId, Role, Topology};
use protocol::{HostLeases, WorkerHosts};

use super::{Life, Witness};
use crate::batch::Source;
use crate::tuning::{LEASE_BEFORE_START, OWNER_AWAITED_TICKS};

/// Each answer has the hosts whose owners answer at once.
pub trait AskOwners: Send + Sync {
    /// Each host's address, and the time since its last lease.
    fn last_leases(&self) -> BoxFuture<'_, Vec<(HostId, IpAddr, Duration)>>;

    fn recent_leases(&self, hosts: WorkerHosts, within: Duration) -> BoxFuture<'_, Vec<HostLeases>>;
}

pub struct LastLeases {
    ask_owners: Box<dyn AskOwners>,
    worker_of: BTreeMap<HostId, Source>,
}

impl LastLeases {
    pub fn new(topology: &Topology, ask_owners: Box<dyn AskOwners>) -> Self {
        let mut worker_of = BTreeMap::new();
        for node in topology.with_role(Role::Worker) {
            worker_of.extend(node.hosts.iter().map(|host| (host.id, Source::notices_of(&node.name))));
        }
        Self { ask_owners, worker_of }
    }

    /// Adds to a lost life's list the functions that it may have started since, or voids it if nobody knows. False if its owners are worth waiting for.
    pub(super) async fn complete_list(
        &self,
        witness: &Witness,
        source: Source,
        life: &mut Life,
        catalog: &Catalog,
    ) -> bool {
        let Some(listed_ms) = life.listed_ms else {
            return true;
        };
        // The worker's clock may be ahead, and this node may have been slow to hear it.
        let unheard_for = Duration::from_millis(wire::unix_ms().saturating_sub(listed_ms.min(life.heard_ms)));
        let named =
            Vec::from_iter(self.worker_of.iter().filter(|(_, it)| **it == source).map(|(host, _)| *host));
        let expected = named.len().max(1);
        let hosts =
            life.address.filter(|_| named.is_empty()).map_or(WorkerHosts::Named(named), WorkerHosts::At);
        let age = Duration::from_millis(wire::unix_ms().saturating_sub(life.first_heard_ms));
        let within = age.clamp(unheard_for, unheard_for + LEASE_BEFORE_START);
        let hosts = self.ask_owners.recent_leases(hosts, within).await;
        if hosts.len() < expected {
            let failures = witness.with(source, life.id, |life| {
                life.unanswered_lookups = life.unanswered_lookups.saturating_add(1);
                life.unanswered_lookups
            });
            if failures < Some(OWNER_AWAITED_TICKS) {
                return false;
            }
        }
        // A next life that has its disk has told those that printed.
        let since_heard = Duration::from_millis(wire::unix_ms().saturating_sub(life.heard_ms));
        if hosts.iter().filter(|host| host.known_for >= since_heard).count() < expected
            && life.recovered.is_empty()
        {
            life.leased_ms = u64::MAX;
        }
        life.add_leases(&hosts, unheard_for, catalog);
        true
    }

    pub(super) async fn look_up(&self, witness: &Witness, lives: Vec<(Source, u64)>) {
        if lives.is_empty() {
            return;
        }
        let asked_ms = wire::unix_ms();
        let (mut by_worker, mut by_address) = (BTreeMap::new(), BTreeMap::new());
        for (host, address, age) in self.ask_owners.last_leases().await {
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

impl Life {
    fn add_leases(&mut self, hosts: &[HostLeases], unheard_for: Duration, catalog: &Catalog) {
        for lease in hosts.iter().flat_map(|host| &host.leases) {
            let is_next_lifes =
                self.is_replaced && lease.incarnation_age.is_some_and(|age| age < unheard_for);
            if let Some(account) = catalog.accounts.get(&lease.tenant).filter(|_| !is_next_lifes) {
                let function = account.functions.values().find(|it| it.id == lease.function);
                self.functions.extend(function.map(|it| (account.tenant.log, it.name.clone())));
            }
        }
    }
}
