//! Finding a seat on hosts that may be full, by the one [`budget`] policy. Shares are of the whole partition.
//!
//! Ranking every seat would take as long as many warm leases. So the sweep ranks them between leases, and proposes each host's
//! cheapest. A search ranks a few of those afresh, so a stale proposal does no harm. It then takes a sample from each host in
//! turn, as Redis's approximated LRU does, and goes on longer the more its best victim would be missed.

use std::ops::Range;

use model::{TenantId, Version, VersionId};
use protocol::SeatNumber;

use super::Owner;
use super::member::MemberIndex;
use super::seats::{SeatId, State};
use crate::Time;
use crate::budget::{self, Class, Rank, Reclaimable};
use crate::tuning::{EVICTION_SAMPLE, MIN_SEATS_FOR_PROPOSALS, PROPOSED_VICTIMS, SMALL_BURST};

/// What a new sandbox is started for.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Invoke,
    Prewarm,
}

impl Owner {
    /// An empty seat, or the lowest ranked one that was found. `hosts` are in order of preference.
    pub(super) fn cheapest_seat(
        &self,
        version: &Version,
        hosts: &[MemberIndex],
        cause: Cause,
        now: Time,
    ) -> Option<SeatId> {
        let rank_of = self.ranking_for(version, cause, now);
        let rounds = hosts.iter().map(|&index| self.seats.of(index).len().div_ceil(EVICTION_SAMPLE)).max()?;
        let samples = (0..rounds).flat_map(|round| hosts.iter().map(move |&index| (index, round)));
        let (mut cheapest, mut proposals) = (None::<(Rank, SeatId)>, 0);
        for &index in hosts.iter().take_while(|_| self.needs_proposals()) {
            if let Some(empty) = self.seats.empty_seat(index) {
                return Some(empty);
            }
            match self.proposed_victims(index).flatten().find_map(|id| Some((rank_of(id)?, id))) {
                Some((rank, id)) if self.samples_before_evicting(rank, false) == 1 => return Some(id),
                proposed => {
                    cheapest = proposed.into_iter().chain(cheapest).min_by_key(|&(rank, _)| rank);
                    proposals += usize::from(proposed.is_some());
                }
            }
        }
        for (taken, (index, round)) in (1..).zip(samples) {
            if let Some(empty) = self.seats.empty_seat(index) {
                return Some(empty);
            }
            let ranked = self.sample(index, round).filter_map(|id| Some((rank_of(id)?, id)));
            cheapest = ranked.chain(cheapest).min_by_key(|&(rank, _)| rank);
            if cheapest.is_some_and(|(rank, _)| {
                taken >= self.samples_before_evicting(rank, 2 * proposals > hosts.len())
            }) {
                break;
            }
        }
        cheapest.map(|(_, id)| id)
    }

    fn needs_proposals(&self) -> bool {
        self.seats.are_scarce() && self.seats.total() >= MIN_SEATS_FOR_PROPOSALS
    }

    /// A part of a host's sweep, which takes in these seats. Proposals stand until one of them has been used, unless
    /// the best was in use already, when a better one may turn up at any time.
    pub(super) fn rank_victims(&mut self, index: MemberIndex, numbers: Range<usize>, now: Time) {
        if numbers.start == 0 {
            let first = self.proposed_victims(index).next().flatten().and_then(|id| self.reclaimable(id));
            let is_stale = self.proposed_victims(index).any(|it| it.is_none());
            let is_due =
                self.needs_proposals() && (is_stale || first.is_none_or(|(item, ..)| item.is_in_use(now)));
            self.ranked_on_host = is_due.then(Vec::new);
        }
        let Some(mut ranked) = self.ranked_on_host.take() else { return };
        let rank_of = |number| {
            budget::rank(self.reclaimable(SeatId::new(index, number))?.0, 0, self.seats.shares(), now)
        };
        ranked.extend(numbers.clone().filter_map(|it| Some((rank_of(it as SeatNumber)?, it as SeatNumber))));
        if ranked.len() > PROPOSED_VICTIMS {
            ranked.select_nth_unstable(PROPOSED_VICTIMS);
            ranked.truncate(PROPOSED_VICTIMS);
        }
        let seats = self.seats.of(index);
        if numbers.end < seats.len() {
            self.ranked_on_host = Some(ranked);
        } else {
            ranked.sort_unstable();
            let with_serial = |(_, number)| Some((number, seats.get(usize::from(number))?.serial));
            self.members[index].victims = ranked.into_iter().filter_map(with_serial).collect();
        }
    }

    /// `None` for each that has been used since.
    fn proposed_victims(&self, index: MemberIndex) -> impl Iterator<Item = Option<SeatId>> {
        self.members[index].victims.iter().map(move |&(number, serial)| {
            Some(SeatId::new(index, number))
                .filter(|&id| self.seats.get(id).is_some_and(|it| it.serial == serial))
        })
    }

    /// Successive rounds cover all of a host's seats, from a place that differs from one search to the next.
    fn sample(&self, index: MemberIndex, round: usize) -> impl Iterator<Item = SeatId> + use<> {
        let seats = self.seats.of(index).len();
        let first = self.leases_granted as usize * EVICTION_SAMPLE % seats.max(1);
        let numbers = (first..seats).chain(0..first).skip(round * EVICTION_SAMPLE).take(EVICTION_SAMPLE);
        numbers.map(move |number| SeatId::new(index, number as SeatNumber))
    }

    #[inline]
    fn reclaimable(&self, id: SeatId) -> Option<(Reclaimable, VersionId, TenantId)> {
        let (State::Idle { version, tenant, since, .. } | State::Starting { version, tenant, since }) =
            self.seats[id].state
        else {
            return None;
        };
        let is_provisioned = self.must_keep(version);
        let idle_since = if self.obsolete.contains(&version) { Time(0) } else { since };
        // The seats of a host that has just come back are not counted yet.
        let tenant_holds = self.seats.held_by(tenant).max(1);
        Some((
            Reclaimable { size: 1, tenant_holds, idle_since, is_provisioned, is_standby: false },
            version,
            tenant,
        ))
    }

    /// The function returns `None` for a seat that may not be taken for a start of `wanted`.
    fn ranking_for(&self, wanted: &Version, cause: Cause, now: Time) -> impl Fn(SeatId) -> Option<Rank> {
        let (held, shares) = (self.seats.held_by(wanted.tenant), self.seats.shares());
        let under_way = self.seats.work_under_way(wanted.tenant).into();
        let is_borrowing = self.seats.is_borrowing(wanted.tenant);
        // A guess is not worth a sandbox that a small tenant is using, nor a borrower's guess one that it may use again.
        let spared_from = if is_borrowing { Class::Idle } else { Class::InUse };
        move |id| {
            let (item, version, tenant) = self.reclaimable(id)?;
            // A refusal is worse than a cold start, so an invoke may have a small burst beyond what its tenant holds.
            // Idle sandboxes count only against a borrower, and never keep a tenant from evicting its own.
            let requester_holds = match cause {
                Cause::Invoke if !item.is_provisioned => {
                    let counted = if is_borrowing && tenant != wanted.tenant { held } else { under_way };
                    counted.saturating_sub(SMALL_BURST.into())
                }
                _ => held,
            };
            let rank = budget::rank(item, requester_holds, shares, now)?;
            let is_spared =
                cause == Cause::Prewarm && rank.class >= spared_from && rank.is_of_small_tenant(shares);
            (version != wanted.id && !is_spared).then_some(rank)
        }
    }

    fn samples_before_evicting(&self, rank: Rank, has_proposals: bool) -> usize {
        match rank.class {
            Class::Unused | Class::Borrowed => 1,
            Class::Idle if !rank.is_of_small_tenant(self.seats.shares()) => 1,
            Class::Idle | Class::BorrowedInUse if has_proposals => 1,
            Class::InUse if has_proposals => 4,
            Class::BorrowedInUse => 8,
            Class::Idle | Class::InUse => 32,
        }
    }
}
