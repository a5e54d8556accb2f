//! Which functions have had leases on a host. If it is lost while no control node hears it, only this says whose logs may be short.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use model::{FunctionId, TenantId};
use protocol::{Claim, HostLeases, LastLease, WorkerHosts};
use rustc_hash::FxHashMap;

use super::Owner;
use super::member::Member;
use crate::Time;

/// Beyond it the older half is forgotten.
const MAX_FUNCTIONS: usize = 2048;

#[derive(Clone, Debug, Default)]
pub struct RecentLeases {
    /// By function, and by the start of the host's incarnation.
    latest: FxHashMap<(TenantId, FunctionId, Time), Time>,
    /// Earlier leases were a predecessor's, or have been forgotten.
    pub known_since: Option<Time>,
}

/// It decides nothing, so states that differ only in it are the same to the model checker.
impl Hash for RecentLeases {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Member {
    pub fn note_lease(&mut self, claim: Claim, now: Time) {
        self.last_lease = Some(now);
        let RecentLeases { latest, known_since } = &mut self.recent_leases;
        latest.insert((claim.tenant, claim.function, self.incarnation_since), now);
        if latest.len() > MAX_FUNCTIONS {
            let median = *Vec::from_iter(latest.values().copied()).select_nth_unstable(MAX_FUNCTIONS / 2).1;
            latest.retain(|_, at| *at > median);
            *known_since = Some(median);
        }
    }

    fn leases_within(&self, within: Duration, now: Time) -> HostLeases {
        let recent = self.recent_leases.latest.iter().filter(|(_, at)| now - **at <= within);
        let lease = |(&(tenant, function, since), _)| LastLease {
            tenant,
            function,
            incarnation_age: (since == self.incarnation_since).then(|| now - since),
        };
        let known_for = self.recent_leases.known_since.map(|since| now - since).unwrap_or_default();
        HostLeases { leases: recent.map(lease).collect(), known_for }
    }
}

impl Owner {
    pub fn recent_leases(&self, hosts: &WorkerHosts, within: Duration, now: Time) -> Vec<HostLeases> {
        let is_wanted = |member: &&Member| match hosts {
            WorkerHosts::Named(hosts) => hosts.contains(&member.host),
            WorkerHosts::At(address) => member.worker.is_some_and(|it| it.ip() == *address),
        };
        self.members.iter().filter(is_wanted).map(|member| member.leases_within(within, now)).collect()
    }
}
