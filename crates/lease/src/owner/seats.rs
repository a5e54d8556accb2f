//! Every seat in the cell, with the idle lists and counts that follow from them.
//!
//! [`Seats::set`] is the only way to change a seat, so lists and counts can't drift from the seats.

use super::member::MemberIndex;
use crate::{
    CallerId, Time,
    message::{Claim, Pool, SeatNumber, Serial},
    table::Table,
};
use model::{FunctionId, VersionId};

#[derive(Clone, Debug, Default, Hash)]
pub struct Seats {
    hosts: Vec<HostSeats>,
    /// For each version, the newest of its idle seats. They form a circular list.
    newest_idle: Table<VersionId, SeatId>,
    pools: Table<Pool, Usage>,
    /// Runs of each function, in whichever pool they were granted.
    functions: Table<FunctionId, u32>,
}

#[derive(Clone, Debug, Default, Hash)]
struct HostSeats {
    seats: Vec<Seat>,
    load: Load,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Load {
    pub resident: u32,
    pub leased: u32,
    /// Leases that began with a cold start.
    pub cold: u32,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Usage {
    pub total: u32,
    pub by_host: Table<MemberIndex, u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SeatId {
    member: u16,
    pub number: SeatNumber,
}

impl SeatId {
    pub fn new(member: MemberIndex, number: SeatNumber) -> Self {
        Self { member: member.try_into().expect("a cell has fewer than 65,536 hosts"), number }
    }

    pub fn member(self) -> MemberIndex {
        self.member.into()
    }
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Seat {
    pub serial: Serial,
    pub state: State,
    older: SeatId,
    newer: SeatId,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub enum State {
    #[default]
    Empty,
    Idle {
        version: VersionId,
        since: Time,
    },
    Leased(Run),
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Run {
    pub version: VersionId,
    pub claim: Claim,
    /// Zero if we know of it only from a report.
    pub granted_at: Time,
    /// By this time it has ended, whatever has become of its host.
    pub over_by: Time,
    /// Who was given the lease, until we have made sure that it was not left unused.
    pub holder: Option<CallerId>,
    pub cold: bool,
}

impl Seats {
    pub fn get(&self, id: SeatId) -> Option<&Seat> {
        self.of(id.member()).get(usize::from(id.number))
    }

    pub fn of(&self, member: MemberIndex) -> &[Seat] {
        &self.hosts[member].seats
    }

    pub fn ids(&self, member: MemberIndex) -> impl Iterator<Item = SeatId> + use<> {
        (0..self.of(member).len()).map(move |number| SeatId::new(member, number as SeatNumber))
    }

    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        let seats = self.hosts.iter().filter(|host| host.load.leased > 0).flat_map(|host| &host.seats);
        seats.filter_map(|seat| if let State::Leased(run) = &seat.state { Some(run) } else { None })
    }

    pub fn load(&self, member: MemberIndex) -> Load {
        self.hosts[member].load
    }

    pub fn usage(&self, pool: Pool) -> Option<&Usage> {
        self.pools.get(&pool)
    }

    pub fn runs_of(&self, function: FunctionId) -> u32 {
        self.functions.count(&function)
    }

    /// Newest first, so that surplus sandboxes age out.
    pub fn idle(&self, version: VersionId) -> impl Iterator<Item = SeatId> {
        let newest = self.newest_idle.get(&version).copied();
        std::iter::successors(newest, move |&id| Some(self[id].older).filter(|&older| Some(older) != newest))
    }

    /// Sends the idle seats that are newer than this one to the back, so they aren't looked at every time.
    pub fn skip_to(&mut self, id: SeatId) {
        if let State::Idle { version, .. } = self[id].state {
            self.newest_idle.insert(version, id);
        }
    }

    /// Where a new sandbox costs least: an empty seat, or else the one that has been idle longest.
    pub fn cheapest(&self, member: MemberIndex) -> Option<SeatId> {
        let idle_since =
            |id| if let State::Idle { since, .. } = self[id].state { Some((since, id)) } else { None };
        let oldest =
            || self.ids(member).filter_map(idle_since).min_by_key(|&(since, _)| since).map(|(_, id)| id);
        self.ids(member).find(|&id| matches!(self[id].state, State::Empty)).or_else(oldest)
    }

    pub fn add_host(&mut self) -> MemberIndex {
        self.hosts.push(HostSeats::default());
        self.hosts.len() - 1
    }

    /// Forgets all that a host held, and gives it this many empty seats.
    pub fn reset(&mut self, member: MemberIndex, seats: usize) {
        for id in self.ids(member) {
            self.set(id, Serial(0), State::Empty);
        }
        self.hosts[member].seats = vec![Seat::default(); seats];
    }

    /// Returns the state that the seat had.
    pub fn set(&mut self, id: SeatId, serial: Serial, state: State) -> State {
        let previous = self[id].state;
        match previous {
            State::Empty => self.hosts[id.member()].load.resident += 1,
            State::Idle { version, .. } => self.unlink(id, version),
            State::Leased(run) => self.uncount(id.member(), &run),
        }
        match state {
            State::Empty => self.hosts[id.member()].load.resident -= 1,
            State::Idle { version, .. } => self.link(id, version),
            State::Leased(run) => self.count(id.member(), &run),
        }
        let seat = self.seat_mut(id);
        (seat.serial, seat.state) = (serial, state);
        previous
    }

    fn link(&mut self, id: SeatId, version: VersionId) {
        let (older, newer) = match self.newest_idle.insert(version, id) {
            Some(newest) => (newest, self[newest].newer),
            None => (id, id),
        };
        (self.seat_mut(id).older, self.seat_mut(id).newer) = (older, newer);
        (self.seat_mut(older).newer, self.seat_mut(newer).older) = (id, id);
    }

    fn unlink(&mut self, id: SeatId, version: VersionId) {
        let Seat { older, newer, .. } = self[id];
        (self.seat_mut(older).newer, self.seat_mut(newer).older) = (newer, older);
        if older == id {
            self.newest_idle.remove(&version);
        } else if let Some(newest) = self.newest_idle.get_mut(&version).filter(|newest| **newest == id) {
            *newest = older;
        }
    }

    fn count(&mut self, member: MemberIndex, run: &Run) {
        let load = &mut self.hosts[member].load;
        load.leased += 1;
        load.cold += u32::from(run.cold);
        let usage = self.pools.entry(run.claim.pool()).or_default();
        usage.total += 1;
        usage.by_host.increment(member);
        self.functions.increment(run.claim.function);
    }

    fn uncount(&mut self, member: MemberIndex, run: &Run) {
        let load = &mut self.hosts[member].load;
        load.leased -= 1;
        load.cold -= u32::from(run.cold);
        let usage = self.pools.get_mut(&run.claim.pool()).expect("a run is counted in its pool");
        usage.total -= 1;
        usage.by_host.decrement(&member);
        if usage.total == 0 {
            self.pools.remove(&run.claim.pool());
        }
        self.functions.decrement(&run.claim.function);
    }

    fn seat_mut(&mut self, id: SeatId) -> &mut Seat {
        &mut self.hosts[id.member()].seats[usize::from(id.number)]
    }
}

impl std::ops::Index<SeatId> for Seats {
    type Output = Seat;

    fn index(&self, id: SeatId) -> &Seat {
        &self.of(id.member())[usize::from(id.number)]
    }
}
