//! Finding a seat on hosts that may be full, by the one [`budget`] policy.
//!
//! Shares are of the whole partition. Ranking all of a host's seats would cost as much as thirty warm leases, so the
//! search ends after a sample, as in Redis, if that has a seat which nobody is using.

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
    /// A seat on the first of the `hosts` that has one which is empty or not in use, or else the lowest ranked on any.
    pub(super) fn cheapest_seat(
        &self,
        version: &Version,
        hosts: impl Iterator<Item = MemberIndex>,
        cause: Cause,
        now: Time,
    ) -> Option<SeatId> {
        let mut cheapest: Option<(Rank, SeatId)> = None;
        for index in hosts {
            if let Some(empty) = self.seats.empty_seat(index) {
                return Some(empty);
            }
            for (examined, id) in self.seats_from_anywhere(index).enumerate() {
                if let Some(rank) = self.rank_of(id, version, cause, now)
                    && cheapest.is_none_or(|(lowest, _)| rank < lowest)
                {
                    cheapest = Some((rank, id));
                }
                if examined >= EVICTION_SAMPLE && is_cheap(cheapest) {
                    break;
                }
            }
            if is_cheap(cheapest) {
                break;
            }
        }
        cheapest.map(|(_, id)| id)
    }

    /// All of a host's seats, beginning at a place that differs from one search to the next.
    fn seats_from_anywhere(&self, index: MemberIndex) -> impl Iterator<Item = SeatId> + use<> {
        let seats = self.seats.of(index).len();
        let first = self.leases_granted as usize * EVICTION_SAMPLE % seats.max(1);
        (first..seats).chain(0..first).map(move |number| SeatId::new(index, number as SeatNumber))
    }

    /// `None` if the seat may not be taken for a start of `wanted`.
    fn rank_of(&self, id: SeatId, wanted: &Version, cause: Cause, now: Time) -> Option<Rank> {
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
        let (held, fair_share) = (self.seats.held_by(wanted.tenant), self.seats.fair_share(wanted.tenant));
        // A refusal is worse than a cold start, so for an invoke only the runs and starts beyond a small burst count
        // against its tenant. Its idle sandboxes need not, since those that it has borrowed are evicted first anyway.
        let requester_holds = if cause == Cause::Invoke && !is_provisioned {
            self.seats.work_under_way(wanted.tenant).saturating_sub(SMALL_BURST).into()
        } else {
            held
        };
        let rank = budget::rank(item, requester_holds, fair_share, now)?;
        let borrows_for_a_prewarm = cause == Cause::Prewarm && held >= fair_share;
        (version != wanted.id && !(borrows_for_a_prewarm && rank.class == Class::WithinShare)).then_some(rank)
    }
}

fn is_cheap(victim: Option<(Rank, SeatId)>) -> bool {
    victim.is_some_and(|(rank, _)| rank.class <= Class::Borrowed)
}
