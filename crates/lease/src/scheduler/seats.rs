//! Choosing what to evict when a lease or a prewarm names a seat that holds another version.
//!
//! The owner only picks a seat that has no run. The worker ranks all of that host's seats by the one [`budget`]
//! policy, evicts the lowest, and moves what the named seat held into that one.

use model::{TenantId, Version};

use super::hosts::Seat;
use super::{Scheduler, StopReason, WorkerEffect};
use crate::Time;
use crate::budget::{self, Reclaimable};
use crate::message::{SeatNumber, SeatState};
use crate::tuning::SMALL_BURST;

impl Scheduler {
    /// `named` still counts as holding `held`. Returns `None` if nothing on its host may be evicted for `wanted`.
    pub(super) fn choose_victim(
        &self,
        named: Seat,
        held: SeatState,
        wanted: &Version,
        now: Time,
    ) -> Option<(Seat, SeatState)> {
        let seats = (0..=SeatNumber::MAX).zip(self.hosts.seats(named.host)).map(|(number, report)| {
            (Seat { number, ..named }, if number == named.number { held } else { report.state })
        });
        if held == SeatState::Empty {
            return Some((named, held));
        }
        let counts = &self.ledger.processes_by_tenant;
        let held_by = |tenant: TenantId| u64::from(counts.count(&tenant));
        let tenants = counts.len() + usize::from(held_by(wanted.tenant) == 0);
        let fair_share = (self.ledger.processes().len() / tenants).max(1) as u64;
        let under_way = self.pools.get(&wanted.id).map_or(0, |pool| pool.busy + pool.starts());
        let beyond_a_burst = (under_way as u64).saturating_sub(SMALL_BURST.into());
        let pinned = self.memory.pinned_by_version();
        let rank = |state| {
            let (version, idle_since) = match state {
                SeatState::Empty => return Some(None),
                SeatState::Idle { version, since } => (version, since),
                SeatState::Starting { version } => (version, now),
                SeatState::Running { .. } => return None,
            };
            let pool = self.pools.get(&version).filter(|_| version != wanted.id)?;
            let is_provisioned =
                pool.idle.len() + pool.busy + pool.starts() <= pinned.count(&version) as usize;
            let item = Reclaimable {
                size: 1,
                tenant_holds: held_by(pool.version.tenant).max(1),
                idle_since,
                is_provisioned,
            };
            let requester_holds = if is_provisioned { held_by(wanted.tenant) } else { beyond_a_burst };
            budget::rank(item, requester_holds, fair_share, now).map(Some)
        };
        let ranked = seats.filter_map(|(seat, state)| Some((rank(state)?, seat, state)));
        ranked.min_by_key(|&(rank, seat, _)| (rank, seat != named)).map(|(_, seat, state)| (seat, state))
    }

    pub(super) fn evict_for_seat(
        &mut self,
        named: Seat,
        held: SeatState,
        (victim, state): (Seat, SeatState),
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        if victim == named || state.version() == held.version() {
            return self.remove_seat(named, held, StopReason::EvictedForSeat, now, out);
        }
        let pool = self.pool(held.version().expect("an empty seat is its own victim"));
        for seat in pool.ready_seats.iter_mut().chain(&mut pool.starting_seats).filter(|seat| **seat == named)
        {
            *seat = victim;
        }
        self.hosts.relabel(victim, held, now, out);
        self.remove_seat(victim, state, StopReason::EvictedForSeat, now, out);
    }
}
