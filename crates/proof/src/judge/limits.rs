//! The concurrency limit, from both sides: no more runs than the limit, and no 429 with fewer.

use std::collections::BTreeMap;
use std::time::Duration;

use lease::Time;
use model::{Account, Ending, TenantId};
use protocol::*;

use super::{CallId, Granted, Judge, Promise, Record};
use crate::world::{Name, Node};

/// How long past its timeout a call whose caller lost sight of it may go on holding a slot.
const AFTERLIFE: Duration = Duration::from_secs(5);

impl Judge {
    /// Lowering a limit stops nothing that was granted, so each run is held to a limit that could apply to
    /// it, and answers for the runs granted before it.
    pub(super) fn check_limits(&mut self, tenant: TenantId) {
        let running = self.running.iter().map(|&call| (call, self.call(call)));
        let runs: Vec<(CallId, &Record, Granted)> = running
            .filter(|(_, record)| record.name.tenant == tenant)
            .filter_map(|(call, record)| Some((call, record, record.run?)))
            .collect();
        let excess = runs.iter().find(|&&(_, record, run)| {
            !self.history.between(tenant, record.floor, run.ceiling).any(|account| {
                let Some((pool, limit)) = pool_of(record.name, account) else { return false };
                let earlier = runs.iter().filter(|(_, _, other)| other.rank <= run.rank);
                let claims: Vec<_> = earlier.map(|(_, _, other)| other.lease.claim).collect();
                claims.len() <= account_limit(account) && count_in(pool, &claims, account) <= limit
            })
        });
        if let Some(&(call, record, _)) = excess {
            let all: Vec<_> =
                runs.iter().map(|(call, record, _)| format!("{call} of {}", record.name)).collect();
            let evidence = format!("{call} is one too many for {}; running: {}", record.name, all.join(", "));
            self.condemn(Promise::WithinTheLimit, evidence);
        }
    }

    /// A 429 is true if the client had the pool's limit of other invokes in flight when it asked the node
    /// that refused it.
    ///
    /// One thing is excused. Waiters are served in order, so a lease that is granted to one that had asked earlier counts
    /// as an invoke, even if that one has been given up meanwhile.
    pub(super) fn check_429(&mut self, call: CallId) {
        let record @ Record { name, asks, denier, .. } = self.call(call);
        let ask = denier.and_then(|denier| asks.get(&denier));
        if !ask.is_some_and(|(asked_at, rivals)| self.was_full(record, *asked_at, rivals)) {
            self.condemn(
                Promise::NoFalse429,
                format!("{call} got 429 for {name}, with too few in flight: {asks:?}"),
            );
        }
    }

    fn was_full(&self, &Record { name, floor, .. }: &Record, asked_at: Time, rivals: &[CallId]) -> bool {
        let recent = self.in_transit.iter().filter(|&&(.., granted_at)| asked_at <= granted_at);
        let holders: Vec<_> = recent.map(|&(_, holder, _)| holder).collect();
        let holds_one = |rival: &CallId| holders.contains(rival) && self.call(*rival).run.is_none();
        let rivals: Vec<_> =
            rivals.iter().filter(|rival| !holds_one(rival)).chain(&holders).copied().collect();
        let may_be_shared = |rival: &Record| {
            let mut accounts = self.history.since(name.tenant, rival.floor);
            accounts.any(|account| matches!(pool_of(rival.name, account), Some((LimitScope::Shared(_), _))))
        };
        let mut pools = self.history.since(name.tenant, floor).filter_map(|account| pool_of(name, account));
        let is_full = |(pool, limit)| {
            let contends = |rival: &&Record| match pool {
                LimitScope::Reserved(_) => rival.name == name,
                _ => rival.name.tenant == name.tenant && may_be_shared(rival),
            };
            rivals.iter().map(|&rival| self.call(rival)).filter(contends).count() >= limit
        };
        pools.any(is_full)
            || self.history.since(name.tenant, floor).any(|account| self.was_overdrawn(account, &rivals))
    }

    /// Pools' limits add up to the account's. So it is full while a pool has room only if runs have outlived their
    /// limit: those count, and of the others no more than their pool's limit. An invoke that got no lease never counts.
    fn was_overdrawn(&self, account: &Account, rivals: &[CallId]) -> bool {
        let (mut outlived, mut by_pool) = (0, BTreeMap::new());
        for rival in rivals.iter().map(|&it| self.call(it)).filter(|it| it.name.tenant == account.tenant.id) {
            let Some(last) = rival.leases.last() else { continue };
            let now = pool_of(rival.name, account).filter(|&(pool, _)| pool == last.lease.claim.pool());
            let mut possible = self.history.between(rival.name.tenant, rival.floor, last.ceiling);
            let was_higher = |then| pool_of(rival.name, then).map(|it| it.1) > now.map(|it| it.1);
            match now {
                Some(pool) if !possible.any(was_higher) => *by_pool.entry(pool).or_insert(0) += 1,
                _ => outlived += 1,
            }
        }
        let within: usize = by_pool.into_iter().map(|((_, limit), runs)| limit.min(runs)).sum();
        outlived > 0 && outlived + within >= account_limit(account)
    }

    pub fn requested(&mut self, node: Node, request: &Request, now: Time) {
        let Request::Acquire(_, acquire) = request else { return };
        self.in_transit.retain(|&(.., granted_at)| now - granted_at < AFTERLIFE);
        let call = CallId::of(acquire.ticket);
        self.contenders.retain(|_, until| until.is_none_or(|until| now < until));
        let is_rival =
            |&other: &CallId| other != call && self.call(other).name.tenant == acquire.target.tenant;
        let rivals = self.contenders.keys().copied().filter(is_rival).collect();
        self.record(call).asks.insert(node, (now, rivals));
    }

    pub fn denied(&mut self, ticket: Ticket, by: Node) {
        self.record(CallId::of(ticket)).denier = Some(by);
    }

    pub fn presented(&mut self, lease: &Lease) {
        self.in_transit.retain(|(other, ..)| other != lease);
    }

    /// A call stops contending when it is answered, unless the answer says that it may still be running.
    pub(super) fn withdraw(&mut self, call: CallId, now: Time) {
        let record = self.call(call);
        let may_run_on = match &record.answer {
            Some(Ok(answer)) => {
                answer.outcome.ending == Ending::PlatformError || !record.second_runs.is_empty()
            }
            Some(Err(_)) => false,
            None => true,
        };
        if may_run_on {
            self.contenders.insert(call, Some(now + record.timeouts.1 + AFTERLIFE));
        } else {
            self.contenders.remove(&call);
        }
    }
}

fn pool_of(name: Name, account: &Account) -> Option<(LimitScope, usize)> {
    let function = account.functions.get(name.function)?;
    Some(match function.reserved_concurrency {
        Some(limit) => (LimitScope::Reserved(function.id), limit as usize),
        None => (LimitScope::Shared(name.tenant), account.unreserved_concurrency() as usize),
    })
}

/// Control refuses reservations beyond the tenant's concurrency. Here they are let through, and raise it.
fn account_limit(account: &Account) -> usize {
    let reserved: u32 = account.functions.values().filter_map(|function| function.reserved_concurrency).sum();
    reserved.max(account.tenant.concurrency) as usize
}

/// A run that was granted in the shared pool leaves that pool's count if its function has a reservation with room for it.
fn count_in(pool: LimitScope, claims: &[Claim], account: &Account) -> usize {
    let moved_out =
        account.functions.values().filter(|_| matches!(pool, LimitScope::Shared(_))).map(|function| {
            let runs = |reserved| {
                claims.iter().filter(|it| (it.function, it.reserved) == (function.id, reserved)).count()
            };
            runs(false).min((function.reserved_concurrency.unwrap_or(0) as usize).saturating_sub(runs(true)))
        });
    claims.iter().filter(|&&claim| is_in(pool, claim, account)).count() - moved_out.sum::<usize>()
}

/// Whether the run was granted in that pool, or its function is in it now.
fn is_in(pool: LimitScope, claim: Claim, account: &Account) -> bool {
    let function = account.functions.values().find(|function| function.id == claim.function);
    let now = function.map(|function| Claim { reserved: function.reserved_concurrency.is_some(), ..claim });
    claim.pool() == pool || now.is_some_and(|now| now.pool() == pool)
}
