//! Choosing the seat for a lease or a prewarm.
//!
//! An invoke gets an idle sandbox if there is one, else a start that is already under way, else a new start. A new
//! start goes to the best of a few hosts ("the power of d choices"), by how soon it is expected to be ready there.
//! Hosts on which the version's invokes wait for cores get none while their queues are full. Until then they come after
//! other hosts' idle sandboxes, and if they are at most half of the hosts, also after other hosts' empty seats.

use std::net::SocketAddr;
use std::time::Duration;

use model::{InvokeError, TenantId, Version, VersionId, ZoneId};
use protocol::{Acquire, Denial};

use super::Owner;
use super::eviction::Cause;
use super::grant::ResolvedRequest;
use super::member::MemberIndex;
use super::seats::{SeatId, State};
use crate::placement::Context;
use crate::spread::Spread;
use crate::tuning::*;
use crate::{CallerId, Time, budget};

impl Owner {
    pub(super) fn choose_seat(
        &self,
        resolved: &ResolvedRequest,
        spread: Spread,
        caller: CallerId,
        acquire: &Acquire,
        context: &Context,
    ) -> Result<SeatId, Denial> {
        let is_allowed = self.allowed_hosts(resolved.claim.pool(), spread, context);
        let is_trusted = self.preferred_hosts(caller, acquire, context);
        let hosts = self.hosts_in(spread, acquire.seed);
        let among = |fit: &dyn Fn(MemberIndex) -> bool, may_start: &dyn Fn(MemberIndex) -> bool| {
            let has_headroom = |index| self.has_headroom(index, resolved.claim.tenant);
            // Others could not count on such a seat anyway, so leasing it takes nothing from them.
            let is_exempt = |id| {
                matches!(self.seats[id].state, State::Idle { is_pinned: true, .. })
                    && !self.seats.is_borrowing(resolved.claim.tenant)
            };
            self.idle_seat(resolved.version.id, context.zones.of_caller(caller), |id| {
                fit(id.member()) && (is_exempt(id) || has_headroom(id.member()))
            })
            .or_else(|| {
                self.cold_seat(
                    resolved,
                    hosts.clone(),
                    &|index| may_start(index) && fit(index) && has_headroom(index),
                    context.now,
                )
            })
        };
        let queues = self.core_queues.of(resolved.version.id);
        let queue_at = |index| queues.and_then(|queues| queues.at(index));
        let is_open = |index| queue_at(index).is_none_or(|queue| !queue.is_full) && is_allowed(index);
        // A start costs far more CPU than a run. If most hosts have queues, starts that dodged them would crowd the rest in turn.
        let are_queues_rare = queues.is_none_or(|queues| 2 * queues.hosts() <= self.ring.len());
        let is_worth_a_start = |index| queues.is_none() || are_queues_rare && !self.seats.is_full(index);
        let without_queue = among(
            &|index| queue_at(index).is_none() && is_allowed(index) && is_trusted(index),
            &is_worth_a_start,
        );
        let trusted = without_queue
            .or_else(|| queues.and_then(|_| among(&|index| is_open(index) && is_trusted(index), &|_| true)));
        // A host that callers complain of is chosen last, but chosen (rule 7).
        match trusted.or_else(|| among(&|index| !is_trusted(index) && is_open(index), &|_| true)) {
            Some(id) => Ok(id),
            None if !hosts.clone().any(is_allowed) => Err(Denial::NotNow),
            None if self.lacks_cores(resolved.version.id) => Err(Denial::Because(InvokeError::OutOfCapacity)),
            None if self.is_below_its_share(resolved.claim.tenant) => Err(Denial::Crowded),
            None => Err(Denial::Because(InvokeError::OutOfCapacity)),
        }
    }

    /// An invoke of such a version that finds no seat is refused at once. It has no time to spare for waiting here too.
    pub(super) fn lacks_cores(&self, version: VersionId) -> bool {
        self.core_queues.of(version).is_some_and(|queues| queues.is_any_full())
    }

    /// Whether a host is [trusted](Self::trusted_hosts), and has not refused this invoke.
    pub(super) fn preferred_hosts(
        &self,
        caller: CallerId,
        acquire: &Acquire,
        context: &Context,
    ) -> impl Fn(MemberIndex) -> bool {
        let is_trusted = self.trusted_hosts(caller, context);
        move |index| {
            is_trusted(index)
                && !self.members[index].worker.is_some_and(|it| acquire.refused_by.contains(&it))
        }
    }

    /// A seat that already stands for a sandbox of this version, whether idle or starting.
    pub(super) fn free_seat(&self, version: VersionId, fit: impl Fn(MemberIndex) -> bool) -> Option<SeatId> {
        let seats = self.seats.idle(version).chain(self.seats.starting(version));
        seats.take(MAX_SEATS_EXAMINED).find(|id| fit(id.member()))
    }

    /// The seat for a new start, on one of the `hosts` that `fit`. Whatever it holds is evicted.
    pub(super) fn seat_to_start_in(
        &self,
        version: &Version,
        hosts: impl Iterator<Item = MemberIndex> + Clone,
        fit: impl Fn(MemberIndex) -> bool,
        cause: Cause,
        now: Time,
    ) -> Option<SeatId> {
        // A worker whose starts fail always looks the emptiest. One that has a template has the code already.
        let holders = self.workers_with_template(version.id);
        let is_failing = |index: MemberIndex| {
            let member = &self.members[index];
            member.capacity.is_failing && !member.worker.is_some_and(|it| holders.contains(&it))
        };
        let among = |failing| {
            let hosts = hosts.clone().filter(move |&index| is_failing(index) == failing);
            self.best_seat_to_start_in(version, hosts, &fit, &holders, cause, now)
        };
        among(false).or_else(|| among(true))
    }

    fn best_seat_to_start_in(
        &self,
        version: &Version,
        hosts: impl Iterator<Item = MemberIndex> + Clone,
        fit: impl Fn(MemberIndex) -> bool,
        holders: &[SocketAddr],
        cause: Cause,
        now: Time,
    ) -> Option<SeatId> {
        let has_template =
            |index: MemberIndex| self.members[index].worker.is_some_and(|it| holders.contains(&it));
        let with_empty_seats = self.seats.with_empty_seats(hosts.clone()).filter(|&index| fit(index));
        let hosts = hosts.filter(|&index| fit(index));
        let has_free_seat =
            |&index: &MemberIndex| (self.seats.load(index).leased as usize) < self.seats.of(index).len();

        let with_template =
            hosts.clone().take_while(|_| !holders.is_empty()).filter(|&index| has_template(index));
        let mut choices: Vec<_> = with_template.filter(has_free_seat).take(HOST_CHOICES).collect();
        choices.extend(with_empty_seats.take(HOST_CHOICES));
        let mut others = hosts.filter(has_free_seat);
        choices.extend(others.by_ref().take(HOST_CHOICES));
        let template_cost = self.templates.saving(version);
        let cost = |index| {
            let without_template = if has_template(index) { Duration::ZERO } else { template_cost };
            let eviction = if self.seats.is_full(index) { EVICTION_COST } else { Duration::ZERO };
            let for_core = self.core_queues.wait(version.id, index);
            self.expected_start_delay(index, version.tenant) + without_template + eviction + for_core
        };
        choices.sort_by_cached_key(|&index| {
            (self.members[index].capacity.is_out_of_memory, cost(index), self.seats.resident(index))
        });
        choices.dedup();

        // The further hosts are looked at only if each of the choices would cost somebody a sandbox that it needs.
        choices.extend(others.take(HOST_CHOICES));
        self.cheapest_seat(version, &choices, cause, now)
    }

    /// How long one of the tenant's starts would wait for a permit. Permits are shared fairly, so a queue of other
    /// tenants' starts hardly delays it.
    pub(super) fn start_wait(&self, index: MemberIndex, tenant: TenantId) -> Duration {
        let (own, all) = (self.seats.load_of_tenant(index, tenant).starts(), self.seats.load(index).starts());
        self.members[index].capacity.start_wait * (own + 1) / (all + 1)
    }

    fn is_below_its_share(&self, tenant: TenantId) -> bool {
        let (under_way, share) = (self.seats.work_under_way(tenant).into(), self.seats.shares().fair);
        budget::leaves_headroom(under_way, share.saturating_sub(under_way))
    }

    /// A leased seat can't be evicted, so no tenant may lease all that a host has left.
    fn has_headroom(&self, index: MemberIndex, tenant: TenantId) -> bool {
        let (all, own) = (self.seats.load(index), self.seats.load_of_tenant(index, tenant));
        let seats = self.seats.of(index).len() as u64;
        let available = seats - u64::from(all.leased + all.pinned - own.pinned);
        // A borrower's headroom is rounded up, unless the host is too small to spare a seat. For anybody else, a host
        // that has only pinned seats left is not ruled out, because some of them may yet be evicted.
        let rounds_up = seats > MAX_HELD_PER_AVAILABLE && self.seats.is_borrowing(tenant);
        let available = if rounds_up { available.saturating_sub(1) } else { available.max(1) };
        budget::leaves_headroom(own.leased.into(), available)
    }

    /// See [`State::Idle`].
    pub(super) fn should_pin(&self, version: VersionId, tenant: TenantId, idle_for: Duration) -> bool {
        idle_for < IN_USE_FOR && !self.seats.is_borrowing(tenant) || self.must_keep(version)
    }

    /// The hosts on which a pool may run, starting from one that `seed` picks.
    pub(super) fn hosts_in(&self, spread: Spread, seed: u32) -> impl Iterator<Item = MemberIndex> + Clone {
        spread.positions(seed).map(|position| self.ring[position])
    }

    /// Outlier detection: finds the hosts whose workers are much slower than most.
    pub(super) fn mark_slow_hosts(&mut self) {
        let mut delays: Vec<_> = self.members.iter().map(|member| member.capacity.delay).collect();
        let Some(middle) = delays.len().checked_sub(1).map(|last| last / 2) else { return };
        let median = *delays.select_nth_unstable(middle).1;
        for member in &mut self.members {
            member.is_slow = member.capacity.delay > 2 * median + SLOW_WORKER_MARGIN;
        }
    }

    /// A recently used one in the caller's zone, or else the most recently used, but on a slow host only if there is no other.
    fn idle_seat(
        &self,
        version: VersionId,
        zone: Option<ZoneId>,
        fit: impl Fn(SeatId) -> bool,
    ) -> Option<SeatId> {
        let mut seats = self.seats.idle(version).take(MAX_SEATS_EXAMINED).filter(|&id| fit(id));
        // A lease on a misplaced sandbox would use up the allowance that another version's provisioned ones need.
        let is_last_resort =
            |id: &SeatId| self.members[id.member()].is_slow || self.is_misplaced(id.member(), version);
        let is_near = |id: &SeatId| self.members[id.member()].zone == zone && !is_last_resort(id);
        if zone.is_some()
            && let Some(near) = self.seats.idle(version).take(ZONE_CHOICES).find(|id| is_near(id) && fit(*id))
        {
            return Some(near);
        }
        let newest = seats.next()?;
        Some(if is_last_resort(&newest) {
            seats.find(|id| !is_last_resort(id)).unwrap_or(newest)
        } else {
            newest
        })
    }

    /// Whether the version has as many sandboxes as its limit, counting those that are starting.
    pub(super) fn has_all_it_can_use(&self, resolved: &ResolvedRequest) -> bool {
        self.seats.stock(resolved.version.id).total() >= resolved.limit
    }

    fn cold_seat(
        &self,
        resolved @ ResolvedRequest { version, .. }: &ResolvedRequest,
        hosts: impl Iterator<Item = MemberIndex> + Clone,
        fit: &dyn Fn(MemberIndex) -> bool,
        now: Time,
    ) -> Option<SeatId> {
        let start_wait = |id: SeatId| self.start_wait(id.member(), version.tenant);
        let starting = self.seats.starting(version.id).take(MAX_SEATS_EXAMINED).filter(|id| fit(id.member()));
        let starting = starting.take(HOST_CHOICES).min_by_key(|&id| start_wait(id));
        if starting
            .is_some_and(|id| start_wait(id) < TEMPLATE_BUILD_TIME || self.has_all_it_can_use(resolved))
        {
            return starting;
        }
        // A search costs the most when there is nothing to find, and that is when a flood asks for one after another.
        if self.failed_searches.count(&version.id) >= MAX_FAILED_SEARCHES {
            return starting;
        }
        let new = self.seat_to_start_in(version, hosts, fit, Cause::Invoke, now);
        starting.into_iter().chain(new).min_by_key(|&id| start_wait(id))
    }

    /// Heartbeats lag behind our own decisions, so each run and start on the host adds a millisecond, as does
    /// each tenth of its memory that is in use.
    fn expected_start_delay(&self, index: MemberIndex, tenant: TenantId) -> Duration {
        let (capacity, load) = (self.members[index].capacity, self.seats.load(index));
        let load = load.leased + load.starts() + u32::from(capacity.used_memory_percent / 10);
        // A start needs the CPU many times over, and meets the worker's delay each time.
        let delay = if self.members[index].is_slow { 10 * capacity.delay } else { Duration::ZERO };
        self.start_wait(index, tenant) + delay + Duration::from_millis(load.into())
    }
}
