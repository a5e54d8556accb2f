//! Finding a seat on hosts that may be full. The worker chooses what is really evicted.

use model::Version;

use super::Owner;
use super::member::MemberIndex;
use super::seats::{SeatId, State};
use crate::Time;
use crate::message::SeatNumber;
use crate::tuning::{EVICTION_SAMPLE, IN_USE_FOR};

/// What a new sandbox is started for.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Invoke,
    Prewarm,
}

impl Owner {
    /// The first seat that is empty or not in use, or else any that has no run. `hosts` are in order of preference.
    pub(super) fn cheapest_seat(
        &self,
        wanted: &Version,
        hosts: &[MemberIndex],
        _: Cause,
        now: Time,
    ) -> Option<SeatId> {
        let mut fallback = None;
        for &index in hosts {
            if let Some(empty) = self.seats.empty_seat(index) {
                return Some(empty);
            }
            let seats = self.seats.of(index).len();
            let first = self.leases_granted as usize * EVICTION_SAMPLE % seats.max(1);
            for id in (first..seats).chain(0..first).map(|number| SeatId::new(index, number as SeatNumber)) {
                if let State::Idle { version, since, .. } | State::Starting { version, since, .. } =
                    self.seats[id].state
                    && version != wanted.id
                {
                    if now - since >= IN_USE_FOR && !self.must_keep(version) {
                        return Some(id);
                    }
                    fallback = fallback.or(Some(id));
                }
            }
        }
        fallback
    }
}
