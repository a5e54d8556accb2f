//! Resolving a name, admitting against the limit and choosing a seat, in one step.

use std::sync::Arc;

use model::{Function, InvokeError, Qualifier, Version, VersionId};

use super::Owner;
use super::accounts::Terms;
use super::ahead::IN_USE;
use super::member::MemberIndex;
use super::seats::{Run, SeatId, State};
use crate::message::*;
use crate::placement::Turn;
use crate::spread::Spread;
use crate::time::{LEASE_SLACK, surely_over};
use crate::{CallerId, Effect, Time};

/// How many idle seats are looked at before a cold start is preferred.
const WARM_CHOICES: usize = 256;
/// How many hosts with an empty seat are compared for a cold start.
const COLD_CHOICES: usize = 4;
/// A version is a hog beside another if it has twice as many sandboxes, and this many more.
const HOG_MARGIN: u32 = 16;

/// Where an acquire stands in the queue of those that found their pool full.
#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Newcomer,
    First,
    /// First, and the pool has been recounted since it arrived, in this round.
    Recounted(u64),
    /// There is no room for it, behind this many.
    TurnedAway(usize),
}

/// An acquire with its names looked up.
pub struct Wish<'a> {
    terms: &'a Terms,
    function: &'a Function,
    pub version: &'a Arc<Version>,
    pub claim: Claim,
    pub limit: u32,
}

enum Setback {
    Denied(Denial),
    Full(Pool),
}

impl Owner {
    pub fn acquire(&mut self, caller: CallerId, acquire: Acquire, turn: &mut Turn) {
        if let Some(acquire) = self.hold_back(caller, acquire, turn)
            && let Err(pool) = self.answer(caller, &acquire, Place::Newcomer, turn)
        {
            self.await_recount(pool, caller, acquire, turn);
        }
    }

    /// Answers the caller, or names the pool that must be recounted first.
    pub(super) fn answer(
        &mut self,
        caller: CallerId,
        acquire: &Acquire,
        place: Place,
        turn: &mut Turn,
    ) -> Result<(), Pool> {
        let response = match self.grant(caller, acquire, place, turn) {
            Ok(grant) => {
                self.follow_ramp(acquire, grant.lease.version, grant.start.is_some(), turn);
                Response::Granted(self.partition, acquire.ticket, grant)
            }
            Err(Setback::Denied(denial)) => Response::Denied(acquire.ticket, denial),
            Err(Setback::Full(pool)) => return Err(pool),
        };
        turn.out.push(Effect::Respond(caller, response));
        Ok(())
    }

    fn grant(
        &mut self,
        caller: CallerId,
        acquire: &Acquire,
        place: Place,
        turn: &Turn,
    ) -> Result<Grant, Setback> {
        if !self.is_serving(turn.now) {
            return Err(Setback::Denied(Denial::NotNow));
        }
        let wish = self.resolve(acquire).map_err(Setback::Denied)?;
        self.admit(&wish, place, turn)?;
        let spread = Spread::new(wish.claim.pool(), wish.limit, self.ring.len());
        let (id, cold) = self.choose(&wish, spread, caller, acquire.dice, turn).map_err(Setback::Denied)?;

        let Wish { version, claim, .. } = wish;
        let retry_on_host_loss = wish.function.retries_on_host_loss();
        let life = version.timeout() + LEASE_SLACK;
        let member = &self.members[id.member()];
        let (Some(incarnation), Some(worker)) = (member.reported, member.worker) else {
            unreachable!("a host with seats has reported");
        };
        let lease = Lease {
            epoch: self.epoch,
            host: member.host,
            incarnation,
            seat: id.number,
            serial: Serial(self.seats[id].serial.0 + 1),
            version: version.id,
            claim,
            allowance: spread.allowance,
            end: member.clock.at_least(turn.now) + life,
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

        let over_by = turn.now + surely_over(life);
        let run =
            Run { version: version.id, claim, granted_at: turn.now, over_by, holder: Some(caller), cold };
        if !cold {
            self.seats.skip_to(id);
        }
        let previous = self.seats.set(id, lease.serial, State::Leased(run));
        assert!(!matches!(previous, State::Leased(_)), "seat {id:?} was leased twice");
        self.members[id.member()].last_lease = Some(turn.now);
        self.leases_granted += 1;
        Ok(grant)
    }

    pub(super) fn resolve(&self, Acquire { target, pass, dice, .. }: &Acquire) -> Result<Wish<'_>, Denial> {
        const NOT_FOUND: Denial = Denial::Because(InvokeError::NotFound);
        let Some(terms) = self.accounts.terms(target.tenant) else {
            return Err(match self.catalog.accounts.get(&target.tenant).map(|account| account.home()) {
                Some(home) if home != self.partition => Denial::Moved(home),
                Some(_) => Denial::NotNow,
                None => NOT_FOUND,
            });
        };
        pass.check(target, &self.catalog).map_err(Denial::Because)?;
        let function =
            terms.account.functions.get(&target.function).filter(|it| pass.admits(it)).ok_or(NOT_FOUND)?;
        let version = function
            .resolve(target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), *dice)
            .ok_or(NOT_FOUND)?;
        Ok(Wish { terms, function, version, claim: terms.claim(function), limit: terms.limit(function) })
    }

    fn admit(&self, wish: &Wish, place: Place, turn: &Turn) -> Result<(), Setback> {
        let pool = wish.claim.pool();
        let others_wait =
            matches!(place, Place::Newcomer | Place::TurnedAway(_)) && self.recounts.has_waiters(pool);
        if !others_wait && self.room(wish, turn) > 0 {
            return Ok(());
        }
        // A 429 tells the client that it asked for too much, so it rests only on invokes we know to be alive.
        let alive = match place {
            Place::Newcomer | Place::First => return Err(Setback::Full(pool)),
            Place::TurnedAway(waiters) => waiters as u32,
            Place::Recounted(round) => {
                let unheard =
                    self.hosts_of(wish).filter(|&(index, _)| !self.members[index].is_heard_in(round));
                self.known_runs(wish).saturating_sub(unheard.map(|(_, runs)| runs).sum())
            }
        };
        Err(Setback::Denied(Denial::Because(match pool {
            _ if alive < wish.limit => InvokeError::HostsSilent,
            Pool::Reserved(_) => InvokeError::FunctionAtLimit,
            Pool::Shared(_) => InvokeError::TenantAtLimit,
        })))
    }

    /// How many more runs the limit allows, counting those that we can't rule out.
    pub(super) fn room(&self, wish: &Wish, turn: &Turn) -> u32 {
        let inherited =
            self.inheritance.charge(wish.terms, wish.function, self.authority.alone_for(turn.now));
        let unknown = inherited.saturating_add(wish.terms.left_behind(wish.function));
        wish.limit.saturating_sub(self.known_runs(wish).saturating_add(unknown))
    }

    /// A function that has changed pool brings along the runs that it had, and they count in both.
    fn known_runs(&self, wish: &Wish) -> u32 {
        if wish.claim.reserved {
            return self.seats.runs_of(wish.claim);
        }
        self.pools_of(wish).filter_map(|pool| self.seats.usage(pool)).map(|usage| usage.total).sum()
    }

    /// The hosts that hold those runs, and how many each has at most.
    pub(super) fn hosts_of(&self, wish: &Wish) -> impl Iterator<Item = (MemberIndex, u32)> {
        let usages = self.pools_of(wish).filter_map(|pool| self.seats.usage(pool));
        usages.flat_map(|usage| usage.by_host.iter().map(|(&index, &runs)| (index, runs)))
    }

    pub(super) fn pools_of(&self, Wish { claim, terms, .. }: &Wish) -> impl Iterator<Item = Pool> {
        let in_own_pool = || self.seats.usage(claim.pool()).map_or(0, |usage| usage.total);
        let left_shared = claim.reserved && self.seats.runs_of(*claim) > in_own_pool();
        let lapsed =
            terms.lapsed.iter().filter(|_| !claim.reserved).map(|&function| Pool::Reserved(function));
        [claim.pool()].into_iter().chain(left_shared.then_some(Pool::Shared(claim.tenant))).chain(lapsed)
    }

    /// Picks a seat, and says whether it needs a cold start.
    fn choose(
        &self,
        wish: &Wish,
        spread: Spread,
        caller: CallerId,
        dice: u32,
        turn: &Turn,
    ) -> Result<(SeatId, bool), Denial> {
        let version = wish.version.id;
        let is_allowed = self.allowed_hosts(wish.claim.pool(), spread, turn);
        let is_trusted = self.trusted_hosts(caller, turn);
        let hosts = || spread.positions(dice).map(|position| self.ring[position]);
        let among = |fit: &dyn Fn(MemberIndex) -> bool| match self.warm_seat(version, fit) {
            Some(id) => Some((id, false)),
            None => self.cold_seat(version, hosts(), fit, turn.now).map(|id| (id, true)),
        };
        // A host that callers complain of is chosen last, but chosen (rule 7).
        match among(&|index| is_allowed(index) && is_trusted(index)).or_else(|| among(&is_allowed)) {
            Some(choice) => Ok(choice),
            None if hosts().any(is_allowed) => Err(Denial::Because(InvokeError::OutOfCapacity)),
            None => Err(Denial::NotNow),
        }
    }

    /// Whether a host may be given another of the pool's runs.
    pub(super) fn allowed_hosts(
        &self,
        pool: Pool,
        spread: Spread,
        turn: &Turn,
    ) -> impl Fn(MemberIndex) -> bool {
        let usage = self.seats.usage(pool);
        move |index| {
            let member = &self.members[index];
            let allowance = member.position.map_or(0, |position| spread.allowance_at(position));
            member.takes_leases()
                && member.clock.is_known(turn.now)
                && usage.map_or(0, |usage| usage.by_host.count(&index)) < allowance
        }
    }

    /// Whether a host is free of complaints, from callers at large and from this one.
    pub(super) fn trusted_hosts(&self, caller: CallerId, turn: &Turn) -> impl Fn(MemberIndex) -> bool {
        let unreachable = turn.unreachable.get(&caller);
        move |index| {
            let member = &self.members[index];
            !member.shunned
                && !unreachable.zip(member.worker).is_some_and(|(all, worker)| all.contains(&worker))
        }
    }

    pub(super) fn warm_seat(&self, version: VersionId, fit: impl Fn(MemberIndex) -> bool) -> Option<SeatId> {
        self.seats.idle(version).take(WARM_CHOICES).find(|id| fit(id.member()))
    }

    /// The best of a few hosts: one that need not evict, and then one with the least starting and running.
    fn cold_seat(
        &self,
        version: VersionId,
        hosts: impl Iterator<Item = MemberIndex> + Clone,
        fit: impl Fn(MemberIndex) -> bool,
        now: Time,
    ) -> Option<SeatId> {
        let is_usable = |&index: &MemberIndex| self.members[index].has_room && fit(index);
        let busyness = |&index: &MemberIndex| {
            let load = self.seats.load(index);
            (self.members[index].backlogged, load.cold, load.leased, load.resident)
        };
        // A stampede that has filled the cell must not go on to take the sandboxes that others are using.
        let ours = self.seats.stock(version).total();
        let is_hog = |held| ours > 2 * self.seats.stock(held).total() + HOG_MARGIN;
        let may_go = |held, since| !self.must_keep(held) && (now - since >= IN_USE || !is_hog(held));

        let with_empty_seats = self.seats.with_empty_seats(hosts.clone()).filter(is_usable);
        if let Some(index) = with_empty_seats.take(COLD_CHOICES).min_by_key(busyness) {
            return self.seats.cheapest(index, may_go);
        }
        let with_idle_seats =
            hosts.filter(|&index| self.seats.load(index).leased < self.seats.load(index).resident);
        let mut choices: Vec<_> = with_idle_seats.filter(is_usable).take(2 * COLD_CHOICES).collect();
        choices.sort_by_key(busyness);
        choices.into_iter().find_map(|index| self.seats.cheapest(index, may_go))
    }
}
