//! Which private networks each tenant's sandboxes may reach, and the end of their connections when that is withdrawn.
//!
//! Init asks before each outbound connection, so a start costs nothing and no sandbox holds a copy of the rule.
//! The worker's own copy is a lease: it asks the tenant's owner when a sandbox first needs it, renews it every second
//! while it is in use, and treats it as withdrawn if renewals go unanswered. See `journal/private-networks.md`.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::{io, mem};

use init::{EgressPolicy, PERMIT_LIFETIME};
use linux::cgroup::OwnedCgroup;
use linux::{now, sock_diag};
use model::{PrivateNetworks, TenantId};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::{Account, Monitor};

const EXPIRIES: &str = "lanternfish_private_network_expiries_total";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A new connection waits for a new answer if the last is older.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(5);
/// By then a host that has no owner has ended its runs anyway, so an expiry costs none.
const LEASE: Duration = Duration::from_secs(22);
/// A worker that was paused for a whole lease asks this often before it ends connections.
const MIN_UNANSWERED_RENEWALS: u32 = 2;
/// Bounds the messages that tenants can cause by connecting where they may not.
const MIN_QUESTION_INTERVAL: Duration = Duration::from_millis(20);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// Without a withdrawal, a sweep only finds the leases that are no longer needed.
const QUIET_SWEEP_INTERVAL: Duration = Duration::from_secs(30);

pub struct NetworkGrants {
    policy: EgressPolicy,
    state: Mutex<State>,
    has_question: Notify,
    has_answer: Notify,
}

#[derive(Default)]
struct State {
    leases: HashMap<TenantId, Lease>,
    /// By the ID of the cgroup that its connections are made in, which they keep even if they outlive it.
    clients: HashMap<u64, Client>,
    next_renewal: Duration,
    /// Set by a withdrawal, to when the last connection under an earlier permit will have been made.
    sweep_until: Option<Duration>,
}

#[derive(Default)]
struct Lease {
    networks: PrivateNetworks,
    /// When the question was sent to which those are the answer.
    asked_at: Duration,
    unanswered_renewals: u32,
    is_awaited: bool,
    has_expired: bool,
}

/// A sandbox that has asked to connect.
struct Client {
    tenant: TenantId,
    /// The sandbox's cgroup, or its family's, since a clone can pass a socket to its siblings.
    holders: Weak<OwnedCgroup>,
    asked_at: Duration,
}

impl NetworkGrants {
    pub(crate) fn new(policy: EgressPolicy) -> Arc<Self> {
        metrics::counter!(EXPIRIES).increment(0);
        Arc::new(Self {
            policy,
            state: Mutex::default(),
            has_question: Notify::new(),
            has_answer: Notify::new(),
        })
    }

    /// Waits for as long as the tenant's owner is silent. A refusal always rests on a new answer, so a grant works at once.
    pub async fn permits(&self, account: &Account, destination: IpAddr) -> io::Result<bool> {
        let (tenant, began, cgroup) = (account.function.tenant, now(), &account.init_cgroup);
        let client = Client { tenant, holders: Arc::downgrade(cgroup.family_or_self()), asked_at: began };
        let id = cgroup.id()?;
        self.lock().clients.insert(id, client);
        loop {
            let (answered, is_closed) =
                (self.has_answer.notified(), self.policy.is_added_machine(destination));
            if is_closed || !self.policy.needs_grant(destination) {
                return Ok(!is_closed);
            }
            {
                let mut state = self.lock();
                let lease = state.leases.entry(tenant).or_default();
                let is_granted = self.policy.is_granted(destination, &lease.networks);
                if lease.asked_at >= began || (is_granted && now() < lease.asked_at + MAX_ANSWER_AGE) {
                    return Ok(is_granted);
                }
                lease.is_awaited = true;
            }
            self.has_question.notify_one();
            answered.await;
        }
    }

    /// Returns the tenants whose owners are to be asked now.
    pub async fn next_question(&self) -> Vec<TenantId> {
        loop {
            sleep(MIN_QUESTION_INTERVAL).await;
            let until_renewal = self.lock().next_renewal.saturating_sub(now());
            _ = timeout(until_renewal, self.has_question.notified()).await;
            let tenants = self.lock().take_question(now());
            if !tenants.is_empty() {
                return tenants;
            }
        }
    }

    /// Takes an owner's answer to the question that was sent at `asked_at`.
    pub fn hear(&self, asked_at: Duration, answers: Vec<(TenantId, PrivateNetworks)>) {
        self.lock().hear(asked_at, answers, now());
        self.has_answer.notify_waiters();
    }

    /// Closes these machines to functions, and ends any connections that were made before they joined.
    pub fn hear_of_machines(&self, addresses: &[IpAddr]) {
        if model::learn_added_machines(addresses) {
            self.lock().sweep_until = Some(now() + PERMIT_LIFETIME);
        }
    }

    /// Ends the connections that are no longer granted. It never returns.
    pub async fn enforce(self: Arc<Self>) {
        let mut swept_at = now();
        loop {
            sleep(SWEEP_INTERVAL).await;
            let (began, this) = (now(), self.clone());
            if self.lock().sweep_until.is_none() && began < swept_at + QUIET_SWEEP_INTERVAL {
                continue;
            }
            swept_at = began;
            match spawn_blocking(move || this.sweep(began)).await.unwrap_or_else(|error| Err(error.into())) {
                Ok(()) => _ = self.lock().sweep_until.take_if(|until| *until < began),
                Err(error) => tracing::warn!("can't list the connections to private networks: {error}"),
            }
        }
    }

    fn sweep(&self, began: Duration) -> io::Result<()> {
        if self.lock().clients.is_empty() {
            return Ok(());
        }
        let diag = sock_diag::open()?;
        let (mut connected, mut killed) = (HashSet::new(), HashSet::new());
        for socket in sock_diag::list(&diag, libc::IPPROTO_TCP)? {
            // On the loopback, init reaches only this worker's relay and a name server.
            let Some(peer) = socket.peer().filter(|it| !it.ip().to_canonical().is_loopback()) else {
                continue;
            };
            let state = self.lock();
            let Some(client) = state.clients.get(&socket.cgroup_id) else { continue };
            connected.insert(socket.cgroup_id);
            let is_granted = |lease: &Lease| self.policy.is_granted(peer.ip(), &lease.networks);
            let is_open = !self.policy.needs_grant(peer.ip())
                || state.leases.get(&client.tenant).is_some_and(is_granted);
            if is_open && !self.policy.is_added_machine(peer.ip()) || self.policy.name_servers.contains(&peer)
            {
                continue;
            }
            let (tenant, holders) = (client.tenant, client.holders.upgrade());
            let has_expired = state.leases.get(&tenant).is_some_and(|lease| lease.has_expired);
            drop(state);
            let mut kill = || {
                if let Some(holders) = holders.clone().filter(|_| killed.insert(socket.cgroup_id)) {
                    tracing::warn!(%tenant, "a connection to a private network must end; killing its sandbox");
                    Monitor::new(holders).kill();
                }
            };
            // An expiry is the platform's failure. A function that lived to see the reset would be blamed for it.
            if has_expired {
                kill();
            }
            if sock_diag::reset(&diag, &socket).is_err() {
                kill();
            }
        }
        let state = &mut *self.lock();
        state
            .clients
            .retain(|id, client| connected.contains(id) || began < client.asked_at + QUIET_SWEEP_INTERVAL);
        let in_use: HashSet<_> = state.clients.values().map(|client| client.tenant).collect();
        state.leases.retain(|tenant, _| in_use.contains(tenant));
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while holding it")
    }
}

impl State {
    fn take_question(&mut self, now: Duration) -> Vec<TenantId> {
        let is_renewal_due = now >= self.next_renewal;
        if is_renewal_due {
            self.next_renewal = now + RENEWAL_INTERVAL;
        }
        let mut tenants = Vec::new();
        for (&tenant, lease) in &mut self.leases {
            let renews = is_renewal_due && !lease.networks.is_empty();
            if renews && lease.unanswered_renewals >= MIN_UNANSWERED_RENEWALS && now >= lease.asked_at + LEASE
            {
                tracing::warn!(%tenant, "closing a tenant's private networks, because no owner has confirmed them");
                metrics::counter!(EXPIRIES).increment(1);
                (lease.networks, lease.has_expired) = (PrivateNetworks::default(), true);
                self.sweep_until = Some(now + PERMIT_LIFETIME);
            }
            lease.unanswered_renewals += u32::from(renews);
            if mem::take(&mut lease.is_awaited) || renews {
                tenants.push(tenant);
            }
        }
        tenants
    }

    fn hear(&mut self, asked_at: Duration, answers: Vec<(TenantId, PrivateNetworks)>, now: Duration) {
        for (tenant, networks) in answers {
            let Some(lease) = self.leases.get_mut(&tenant).filter(|lease| lease.asked_at < asked_at) else {
                continue;
            };
            if !lease.networks.is_empty() && lease.networks != networks {
                self.sweep_until = Some(now + PERMIT_LIFETIME);
            }
            *lease = Lease { networks, asked_at, is_awaited: lease.is_awaited, ..Lease::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHOP: TenantId = TenantId(7);

    fn at(second: u64) -> Duration {
        Duration::from_secs(second)
    }

    fn database() -> Vec<(TenantId, PrivateNetworks)> {
        let mut networks = PrivateNetworks::default();
        networks.grant("10.20.0.5").unwrap();
        vec![(SHOP, networks)]
    }

    fn granted_at(second: u64) -> State {
        let mut state = State { leases: [(SHOP, Lease::default())].into(), ..State::default() };
        state.hear(at(second), database(), at(second));
        state
    }

    #[test]
    fn a_late_answer_does_not_undo_a_withdrawal() {
        let mut state = granted_at(1);

        state.hear(at(3), vec![(SHOP, PrivateNetworks::default())], at(3));
        state.hear(at(2), database(), at(4));

        assert!(state.leases[&SHOP].networks.is_empty() && state.sweep_until.is_some());
    }

    #[test]
    fn a_worker_that_was_paused_asks_again_before_it_ends_connections() {
        let mut state = granted_at(1);

        assert_eq!([state.take_question(at(100)), state.take_question(at(101))], [[SHOP]; 2]);
        assert!(state.sweep_until.is_none());

        state.take_question(at(102));
        assert!(state.leases[&SHOP].networks.is_empty() && state.sweep_until.is_some());
    }
}
