//! Finding a seat on hosts that may be full, by the one [`budget`] policy. Shares are of the whole partition.
//!
//! Ranking every seat would take as long as many warm leases. So the search takes a sample from each host in turn, as
//! Redis's approximated LRU does, and goes on longer the more its best victim would be missed.

use model::Version;

use super::Owner;
use super::member::MemberIndex;
use super::seats::{SeatId, State};
use crate::Time;
use crate::budget::{self, Class, Rank, Reclaimable};
use crate::message::SeatNumber;
use crate::tuning::{EVICTION_SAMPLE, SMALL_BURST};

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
        let mut cheapest: Option<(Rank, SeatId)> = None;
        for (taken, (index, round)) in (1..).zip(samples) {
            if let Some(empty) = self.seats.empty_seat(index) {
                return Some(empty);
            }
            let ranked = self.sample(index, round).filter_map(|id| Some((rank_of(id)?, id)));
            cheapest = ranked.chain(cheapest).min_by_key(|&(rank, _)| rank);
            if cheapest.is_some_and(|(rank, _)| taken >= samples_before_evicting(rank.class)) {
                break;
            }
        }
        cheapest.map(|(_, id)| id)
    }

    /// Successive rounds cover all of a host's seats, from a place that differs from one search to the next.
    fn sample(&self, index: MemberIndex, round: usize) -> impl Iterator<Item = SeatId> + use<> {
        let seats = self.seats.of(index).len();
        let first = self.leases_granted as usize * EVICTION_SAMPLE % seats.max(1);
        let numbers = (first..seats).chain(0..first).skip(round * EVICTION_SAMPLE).take(EVICTION_SAMPLE);
        numbers.map(move |number| SeatId::new(index, number as SeatNumber))
    }

    /// The function returns `None` for a seat that may not be taken for a start of `wanted`.
    fn ranking_for(&self, wanted: &Version, cause: Cause, now: Time) -> impl Fn(SeatId) -> Option<Rank> {
        let (held, fair_share) = (self.seats.held_by(wanted.tenant), self.seats.fair_share(wanted.tenant));
        // A refusal is worse than a cold start, so for an invoke only the runs and starts beyond a small burst count
        // against its tenant. Its idle sandboxes need not, since those that it has borrowed are evicted first anyway.
        let beyond_a_burst = self.seats.work_under_way(wanted.tenant).saturating_sub(SMALL_BURST).into();
        let borrows_for_a_prewarm = cause == Cause::Prewarm && held >= fair_share;
        move |id| {
            let (State::Idle { version, tenant, since, .. } | State::Starting { version, tenant, since }) =
                self.seats[id].state
            else {
                return None;
            };
            let is_provisioned = self.must_keep(version);
            let item = Reclaimable {
                size: 1,
                tenant_holds: self.seats.held_by(tenant),
                idle_since: since,
                is_provisioned,
            };
            let requester_holds =
                if cause == Cause::Invoke && !is_provisioned { beyond_a_burst } else { held };
            let rank = budget::rank(item, requester_holds, fair_share, now)?;
            (version != wanted.id && !(borrows_for_a_prewarm && rank.class == Class::WithinShare))
                .then_some(rank)
        }
    }
}

fn samples_before_evicting(class: Class) -> usize {
    match class {
        Class::Unused | Class::Borrowed => 1,
        Class::BorrowedInUse => 8,
        Class::BorrowedProvisioned | Class::WithinShare => 32,
    }
}
