//! Resolving a name, admitting against the limit and choosing a seat, in one step.

use std::sync::Arc;

use model::{Function, FunctionId, InvokeError, Qualifier, Version};
use protocol::*;

use super::Owner;
use super::accounts::{Startable, Terms};
use super::member::MemberIndex;
use super::seats::{Run, SeatId, State};
use crate::placement::Context;
use crate::spread::Spread;
use crate::time::{LEASE_SLACK, LEASE_TERM, surely_over};
use crate::{CallerId, Effect};

/// What an acquire has been through in the queue of those that found a pool full.
#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    NotRecounted,
    /// It is first, and the pool has been recounted since it arrived, in this round.
    Recounted {
        pool: LimitScope,
        round: u64,
        overdue: u32,
    },
    /// There is no room for it, behind this many.
    TurnedAway(LimitScope, usize),
}

/// An acquire with its names looked up.
pub struct ResolvedRequest<'a> {
    pub terms: &'a Terms,
    pub function: &'a Function,
    pub version: &'a Arc<Version>,
    pub claim: Claim,
    pub limit: u32,
}

impl ResolvedRequest<'_> {
    pub fn startable(&self) -> Startable {
        self.terms.startable(self.function, self.version)
    }
}

enum Setback {
    Denied(Denial),
    Full(LimitScope),
}

impl Owner {
    pub fn acquire(&mut self, caller: CallerId, acquire: Acquire, context: &mut Context) {
        let held = Effect::Respond(caller, Response::Held(acquire.ticket));
        let Some(acquire) = self.hold_back(caller, acquire, context) else { return context.out.push(held) };
        if let Err(pool) = self.answer(caller, &acquire, Place::NotRecounted, context) {
            context.out.push(held);
            self.await_recount(pool, caller, acquire, context);
        }
    }

    /// Answers the caller, or names the pool that must be recounted first.
    pub(super) fn answer(
        &mut self,
        caller: CallerId,
        acquire: &Acquire,
        place: Place,
        context: &mut Context,
    ) -> Result<(), LimitScope> {
        let response = match self.grant(caller, acquire, place, context) {
            Ok(grant) => {
                self.follow_demand(acquire, &grant, context);
                Response::Granted(self.partition, acquire.ticket, grant)
            }
            Err(Setback::Denied(denial)) => Response::Denied(acquire.ticket, denial),
            Err(Setback::Full(pool)) => return Err(pool),
        };
        context.out.push(Effect::Respond(caller, response));
        if self.demand.has_risen {
            self.propose_levels(context);
        }
        Ok(())
    }

    fn grant(
        &mut self,
        caller: CallerId,
        acquire: &Acquire,
        place: Place,
        context: &Context,
    ) -> Result<Grant, Setback> {
        if !self.is_serving(context.now) {
            return Err(Setback::Denied(Denial::NotNow));
        }
        let mut resolved = self.resolve(acquire).map_err(Setback::Denied)?;
        resolved.version = self.shifts.divert(&resolved, acquire, context.now);
        self.admit(&resolved, place, context)?;
        let pool = resolved.claim.pool();
        // Runs that count in a reservation still use up the allowances that they were granted under. The record has those.
        let lent = self
            .runs_moved_out(&resolved, pool)
            .min(resolved.terms.recorded_shared_limit.saturating_sub(resolved.limit));
        let spread = Spread::new(pool, resolved.limit + lent, self.ring.len());
        let mut id = match self.choose_seat(&resolved, spread, caller, acquire, context) {
            Ok(id) => id,
            Err(denial) => {
                let version = resolved.version.id;
                if denial != Denial::NotNow {
                    self.failed_searches.increment(version);
                }
                let may_wait = denial == Denial::Because(InvokeError::OutOfCapacity)
                    && !self.lacks_cores(version)
                    && self.seats.take_retry(version);
                return Err(Setback::Denied(if may_wait { Denial::Crowded } else { denial }));
            }
        };
        let is_cold = |id: SeatId| !matches!(self.seats[id].state, State::Idle { version, .. } if version == resolved.version.id);
        let (mut level, mut wanted) = self.levels_for(pool, spread, id.member());
        if !self.may_use_level(pool, level) {
            // A level is raised in a round trip, which is far sooner than a sandbox starts.
            let usable = spread.at_level(self.usable_level(pool));
            let other = self.choose_seat(&resolved, usable, caller, acquire, context).ok();
            // A spare that is starting is passed over only if the version can use both sandboxes.
            let is_extra = |id: SeatId| {
                self.has_all_it_can_use(&resolved)
                    && self.seats[id].state.version() != Some(resolved.version.id)
            };
            let drawbacks = |id: SeatId| {
                let is_last_resort = !self.preferred_hosts(caller, acquire, context)(id.member());
                let may_fail = is_cold(id) && self.members[id.member()].capacity.is_failing;
                (is_last_resort, is_cold(id), is_extra(id), may_fail)
            };
            let is_as_good = |&other: &SeatId| drawbacks(other) <= drawbacks(id);
            let Some(other) = other.filter(is_as_good) else {
                self.note_denial(pool, spread, level);
                return Err(Setback::Denied(Denial::NotNow));
            };
            let has_template = |id: SeatId| {
                let holders = self.workers_with_template(resolved.version.id);
                self.members[id.member()].worker.is_some_and(|worker| holders.contains(&worker))
            };
            if is_cold(other) && has_template(id) && !has_template(other) {
                wanted = wanted.max(level);
            }
            (id, level) = (other, self.levels_for(pool, spread, other.member()).0);
        }
        let cold = is_cold(id);
        if cold && self.has_stalled_provision(&resolved, caller, acquire, context) {
            return Err(Setback::Denied(Denial::NotNow));
        }

        let ResolvedRequest { version, claim, .. } = resolved;
        let retry_on_host_loss = resolved.function.retries_on_host_loss();
        let life = version.timeout() + LEASE_SLACK;
        let member = &self.members[id.member()];
        let (Some(incarnation), Some(worker), Some(position)) =
            (member.reported, member.worker, member.position)
        else {
            unreachable!("a host that is chosen has reported, and is on the ring");
        };
        let is_near = member.zone.is_some() && member.zone == context.zones.of_caller(caller);
        let lease = Lease {
            epoch: self.epoch,
            host: member.host,
            incarnation,
            seat: id.number,
            serial: Serial(self.seats[id].serial.0 + 1),
            version: version.id,
            claim,
            allowance: spread.allowance_at(position),
            tenant_limit: resolved.terms.account.tenant.concurrency,
            end: member.clock.at_least(context.now) + life,
            renew_by: member.clock.at_least(context.now) + LEASE_TERM,
        };
        let start = cold.then(|| version.clone());
        let grant = Grant {
            lease,
            worker,
            number: version.number,
            timeout_s: version.timeout_s,
            retry_on_host_loss,
            start,
        };

        let over_by = context.now + surely_over(life);
        let run = Run {
            version: version.id,
            claim,
            granted_at: context.now,
            over_by,
            holder: Some(caller),
            cold,
            was_starting: cold && self.seats[id].state.version() == Some(version.id),
            level: Some(level),
        };
        self.want_level(pool, wanted.max(level));
        if lent > 0 {
            self.accounts.unsettled.entry(claim.tenant).and_modify(|since| *since = context.now);
        }
        // Seats that were passed over for their zone stay first, for callers there.
        if !cold && !is_near {
            self.seats.skip_to(id);
        }
        let previous = self.seats.set(id, lease.serial, State::Leased(run));
        assert!(!matches!(previous, State::Leased(_)), "seat {id:?} was leased twice");
        self.members[id.member()].note_lease(claim, context.now);
        self.leases_granted += 1;
        Ok(grant)
    }

    pub(super) fn resolve(
        &self,
        Acquire { target, pass, seed, .. }: &Acquire,
    ) -> Result<ResolvedRequest<'_>, Denial> {
        const NOT_FOUND: Denial = Denial::Because(InvokeError::NotFound);
        let Some(terms) = self.accounts.terms(target.tenant) else {
            return Err(match self.catalog.accounts.get(&target.tenant).map(|account| account.home()) {
                Some(home) if home != self.partition => Denial::Moved(home),
                Some(_) => Denial::NotNow,
                None => NOT_FOUND,
            });
        };
        pass.check(target, &self.catalog).map_err(Denial::Because)?;
        if terms.account.tenant.is_suspended {
            return Err(Denial::Because(InvokeError::TenantSuspended));
        }
        let function =
            terms.account.functions.get(&target.function).filter(|it| pass.admits(it)).ok_or(NOT_FOUND)?;
        let version = function
            .resolve(target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), *seed)
            .ok_or(NOT_FOUND)?;
        Ok(ResolvedRequest {
            terms,
            function,
            version,
            claim: terms.claim(function),
            limit: terms.limit(function),
        })
    }

    /// An invoke needs room in its own pool, and in its account. A queue that is being served has no waiters meanwhile.
    fn admit(&self, resolved: &ResolvedRequest, place: Place, context: &Context) -> Result<(), Setback> {
        let (own, account) = (resolved.claim.pool(), resolved.claim.account());
        let (full, limit) = if self.recounts.has_waiters(own) || self.room_in_pool(resolved, context) == 0 {
            (own, resolved.limit)
        } else if self.recounts.has_waiters(account) || self.room_in_account(resolved, context) == 0 {
            (account, resolved.terms.account_limit)
        } else {
            return Ok(());
        };
        // A 429 tells the client that it asked for too much, so it rests only on invokes we know to be alive.
        let alive = match place {
            Place::TurnedAway(pool, waiters) if pool == full => waiters as u32,
            Place::Recounted { pool, round, overdue } if pool == full => {
                let unheard = self
                    .hosts_of(resolved, full)
                    .filter(|&(index, _)| !self.members[index].is_heard_in(round));
                self.known_runs(resolved, full)
                    .saturating_sub(unheard.map(|(_, runs)| runs).sum())
                    .saturating_sub(overdue)
            }
            _ => return Err(Setback::Full(full)),
        };
        Err(Setback::Denied(Denial::Because(match full {
            _ if alive < limit => InvokeError::HostsSilent,
            LimitScope::Reserved(_) => InvokeError::FunctionAtLimit,
            LimitScope::Shared(_) | LimitScope::Account(_) => InvokeError::TenantAtLimit,
        })))
    }

    /// How many more runs the limits allow, counting those that we can't rule out.
    pub(super) fn room(&self, resolved: &ResolvedRequest, context: &Context) -> u32 {
        self.room_in_pool(resolved, context).min(self.room_in_account(resolved, context))
    }

    fn room_in_pool(&self, resolved: &ResolvedRequest, context: &Context) -> u32 {
        let inherited = self.unreported.charge(
            resolved.terms,
            resolved.function,
            self.leader_lease.alone_for(context.now),
        );
        let unknown = inherited.saturating_add(resolved.terms.left_behind(resolved.function));
        resolved
            .limit
            .saturating_sub(self.known_runs(resolved, resolved.claim.pool()).saturating_add(unknown))
    }

    fn room_in_account(
        &self,
        resolved @ ResolvedRequest { terms, claim, .. }: &ResolvedRequest,
        context: &Context,
    ) -> u32 {
        let known = self.seats.runs_in(claim.account()).saturating_add(terms.all_left_behind);
        let (room, alone_for) =
            (terms.account_limit.saturating_sub(known), self.leader_lease.alone_for(context.now));
        let Some(charge) = self.unreported.charges(claim.tenant, alone_for) else { return room };
        // The charges of all pools can add up to twice the limit. But a pool whose limit has never been higher is within
        // it, so it is enough to take the other pools for full, and to leave room for what they may have beyond that.
        let is_other = |pool| pool != claim.pool() && (claim.reserved || !terms.has_lapsed(pool));
        let beyond =
            |&(pool, limit)| self.seats.runs_in(pool).saturating_add(charge(pool)).saturating_sub(limit);
        let excess = terms.lowered.iter().filter(|(pool, _)| is_other(*pool)).map(beyond);
        let excess = excess.chain([terms.deleted_limit, terms.all_left_behind]).fold(0, u32::saturating_add);
        match self.room_in_pool(resolved, context).saturating_sub(excess) {
            0 if excess > 0 => room.saturating_sub(self.unreported.total_charge(claim.tenant, alone_for)),
            room => room,
        }
    }

    /// A function that has changed pool brings along the runs that it had.
    fn known_runs(&self, resolved: &ResolvedRequest, pool: LimitScope) -> u32 {
        if let LimitScope::Reserved(_) = pool {
            return self.seats.runs_of(resolved.claim);
        }
        self.pools_of(resolved, pool).map(|pool| self.seats.runs_in(pool)).sum::<u32>()
            - self.runs_moved_out(resolved, pool)
    }

    /// The runs that were granted in a shared pool, and that their functions' reservations have room for. They count in both pools
    /// while any host is charged, since that host may have filled those reservations.
    fn runs_moved_out(
        &self,
        ResolvedRequest { terms, claim, .. }: &ResolvedRequest,
        pool: LimitScope,
    ) -> u32 {
        if !matches!(pool, LimitScope::Shared(_)) || !self.unreported.is_settled() {
            return 0;
        }
        let moved = |&(function, limit): &(FunctionId, u32)| {
            let within = self.seats.runs_of(Claim { function, ..*claim }).min(limit);
            within.saturating_sub(self.seats.runs_in(LimitScope::Reserved(function)))
        };
        terms.newly_reserved.iter().map(moved).sum()
    }

    /// The hosts that hold those runs, and how many each has at most.
    pub(super) fn hosts_of(
        &self,
        resolved: &ResolvedRequest,
        pool: LimitScope,
    ) -> impl Iterator<Item = (MemberIndex, u32)> {
        self.pools_of(resolved, pool).flat_map(|pool| self.seats.runs_by_host(pool))
    }

    /// The pools that those runs were granted in.
    pub(super) fn pools_of(
        &self,
        ResolvedRequest { claim, terms, .. }: &ResolvedRequest,
        pool: LimitScope,
    ) -> impl Iterator<Item = LimitScope> {
        let left_shared =
            matches!(pool, LimitScope::Reserved(_)) && self.seats.runs_of(*claim) > self.seats.runs_in(pool);
        let lapsed = if matches!(pool, LimitScope::Shared(_)) { &terms.lapsed[..] } else { &[] };
        let lapsed = lapsed.iter().map(|&function| LimitScope::Reserved(function));
        [pool].into_iter().chain(left_shared.then_some(LimitScope::Shared(claim.tenant))).chain(lapsed)
    }

    /// Whether a host may be given another of the pool's runs.
    pub(super) fn allowed_hosts(
        &self,
        pool: LimitScope,
        spread: Spread,
        context: &Context,
    ) -> impl Fn(MemberIndex) -> bool {
        let usage = self.seats.usage(pool);
        move |index| {
            let member = &self.members[index];
            let allowance = member.position.map_or(0, |position| spread.allowance_at(position));
            member.takes_leases()
                && member.clock.is_known(context.now)
                && usage.map_or(0, |usage| usage.by_host.count(&index)) < allowance
        }
    }

    /// Whether a host is free of complaints, from callers at large and from this one.
    pub(super) fn trusted_hosts(&self, caller: CallerId, context: &Context) -> impl Fn(MemberIndex) -> bool {
        let unreachable = context.unreachable.get(&caller);
        move |index| {
            let member = &self.members[index];
            !member.shunned
                && !unreachable.zip(member.worker).is_some_and(|(all, worker)| all.contains(&worker))
        }
    }
}
