//! Every seat in the cell, with the idle lists and counts that follow from them.
//!
//! [`Seats::set`] is the only way to change what a seat holds, so lists and counts can't drift from the seats.

use std::collections::BTreeMap;

use model::{FunctionId, Runs, TenantId, VersionId};
use protocol::{Claim, DemandLevel, LimitScope, SeatNumber, Serial};

use super::member::MemberIndex;
use super::work::{Usage, Work};
use crate::budget::Shares;
use crate::table::Table;
use crate::tuning::{MAX_SEAT_RETRIES_PER_SEAT, SEAT_RETRIES_PER_LEASE};
use crate::{CallerId, Time};

/// Working out the shares takes a look at every tenant, so it is done only this often while all seats change hands.
const SHARE_UPDATES_PER_TURNOVER: usize = 64;

#[derive(Clone, Debug, Default, Hash)]
pub struct Seats {
    hosts: Vec<HostSeats>,
    total: usize,
    /// Of those, the seats of hosts that are not stranded.
    usable: usize,
    empty: usize,
    shares: Shares,
    /// Since the shares were worked out.
    changes_of_tenant: usize,
    /// How many seats each tenant holds, on hosts that are not stranded.
    tenants: Table<TenantId, u32>,
    versions: Table<VersionId, Stock>,
    work: Work,
}

#[derive(Clone, Debug, Default, Hash)]
struct HostSeats {
    seats: Vec<Seat>,
    resident: u32,
    /// Nobody can use its seats for now, so they count neither in the shares nor against the tenants that hold them.
    is_stranded: bool,
    load: Load,
    /// The same for each tenant that has a seat here which is counted.
    by_tenant: Table<TenantId, Load>,
}

/// Counts of a host's seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Load {
    pub leased: u32,
    /// Of those, the leases that did not begin with an idle sandbox.
    pub leased_cold: u32,
    /// Starts that no invoke is waiting for.
    pub unclaimed: u32,
    pub pinned: u32,
}

impl Load {
    pub fn starts(self) -> u32 {
        self.leased_cold + self.unclaimed
    }

    /// Adds a seat to the counts if `change` is 1, and takes it out if it is -1.
    fn adjust(&mut self, state: State, change: i32) {
        let adjust = |count: &mut u32| *count = count.strict_add_signed(change);
        match state {
            State::Leased(run) => {
                adjust(&mut self.leased);
                if run.cold {
                    adjust(&mut self.leased_cold);
                }
            }
            State::Starting { .. } => adjust(&mut self.unclaimed),
            State::Idle { is_pinned: true, .. } => adjust(&mut self.pinned),
            State::Idle { .. } | State::Empty => {}
        }
    }
}

impl HostSeats {
    fn adjust(&mut self, state: State, change: i32) {
        self.load.adjust(state, change);
        if let Some(tenant) =
            state.tenant().filter(|_| !matches!(state, State::Idle { is_pinned: false, .. }))
        {
            let load = self.by_tenant.entry(tenant).or_default();
            load.adjust(state, change);
            if *load == Load::default() {
                self.by_tenant.remove(&tenant);
            }
        }
    }
}

/// One version's sandboxes.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Stock {
    /// The heads of two circular lists: idle seats from newest to oldest, and starting ones from oldest to newest.
    first: [Option<SeatId>; 2],
    pub idle: u32,
    pub starting: u32,
    pub running: u32,
    /// How many more invokes that find no seat may be told to ask again.
    retry_budget: u32,
}

const IDLE: usize = 0;
const STARTING: usize = 1;

impl Stock {
    pub fn total(self) -> u32 {
        self.idle + self.starting + self.running
    }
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
        tenant: TenantId,
        since: Time,
        /// It is not room for other tenants, because it is provisioned, or in use within its tenant's fair share. This is
        /// as of when it became idle, or the last sweep.
        is_pinned: bool,
    },
    /// No invoke is waiting for this start. It can be leased, and the invoke then waits for the rest of it.
    Starting {
        version: VersionId,
        tenant: TenantId,
        since: Time,
    },
    Leased(Run),
}

impl State {
    pub fn version(self) -> Option<VersionId> {
        match self {
            Self::Empty => None,
            Self::Idle { version, .. } | Self::Starting { version, .. } => Some(version),
            Self::Leased(run) => Some(run.version),
        }
    }

    pub fn tenant(self) -> Option<TenantId> {
        match self {
            Self::Empty => None,
            Self::Idle { tenant, .. } | Self::Starting { tenant, .. } => Some(tenant),
            Self::Leased(run) => Some(run.claim.tenant),
        }
    }

    /// The tenant of a lease or a start.
    fn working_tenant(self) -> Option<TenantId> {
        self.tenant().filter(|_| !matches!(self, Self::Idle { .. }))
    }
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
    /// Its sandbox was starting before it was granted, and goes on if it is never used.
    pub was_starting: bool,
    /// The lowest at which its host had an allowance for it. `None` if we know of it only from a report.
    pub level: Option<DemandLevel>,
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

    pub fn resident(&self, member: MemberIndex) -> u32 {
        self.hosts[member].resident
    }

    pub fn load_of_tenant(&self, member: MemberIndex, tenant: TenantId) -> Load {
        self.hosts[member].by_tenant.get(&tenant).copied().unwrap_or_default()
    }

    /// A tenant's leases and unclaimed starts, on all hosts that are not stranded.
    pub fn work_under_way(&self, tenant: TenantId) -> u32 {
        self.work.under_way(tenant)
    }

    pub fn held_by(&self, tenant: TenantId) -> u64 {
        self.tenants.count(&tenant).into()
    }

    pub fn shares(&self) -> Shares {
        self.shares
    }

    fn update_shares(&mut self) {
        self.shares = Shares::new(self.tenants.values().map(|&held| held.into()), self.usable as u64);
        self.changes_of_tenant = 0;
    }

    pub fn is_borrowing(&self, tenant: TenantId) -> bool {
        self.held_by(tenant) > self.shares.fair
    }

    /// `None` for an account, whose runs are found by [`runs_by_host`](Self::runs_by_host).
    pub fn usage(&self, pool: LimitScope) -> Option<&Usage> {
        self.work.usage(pool)
    }

    pub fn runs_by_host(&self, pool: LimitScope) -> impl Iterator<Item = (MemberIndex, u32)> {
        let of_pool = self.usage(pool).into_iter().flat_map(|usage| usage.by_host.iter());
        let account = if let LimitScope::Account(tenant) = pool { Some(tenant) } else { None };
        let of_account = account.into_iter().flat_map(move |tenant| {
            (0..self.hosts.len()).map(move |index| (index, self.load_of_tenant(index, tenant).leased))
        });
        of_pool.map(|(&index, &runs)| (index, runs)).chain(of_account.filter(|&(_, runs)| runs > 0))
    }

    pub fn runs_in(&self, pool: LimitScope) -> u32 {
        self.work.runs_in(pool)
    }

    pub fn runs_of(&self, claim: Claim) -> u32 {
        self.work.runs_of(claim)
    }

    pub fn runs_of_tenant(&self, tenant: TenantId) -> BTreeMap<FunctionId, Runs> {
        self.work.runs_of_tenant(tenant)
    }

    pub fn runs_by_tenant(&self) -> impl Iterator<Item = (TenantId, u32)> {
        self.work.runs_by_tenant()
    }

    pub fn stock(&self, version: VersionId) -> Stock {
        self.versions.get(&version).copied().unwrap_or_default()
    }

    /// False if the version's retry budget is used up.
    pub fn take_retry(&mut self, version: VersionId) -> bool {
        let stock = self.versions.get_mut(&version).filter(|stock| stock.retry_budget > 0);
        stock.map(|stock| stock.retry_budget -= 1).is_some()
    }

    pub fn versions(&self) -> impl Iterator<Item = VersionId> {
        self.versions.keys().copied()
    }

    pub fn total(&self) -> usize {
        self.total
    }

    /// Less than a tenth of the cell is empty.
    pub fn are_scarce(&self) -> bool {
        self.empty * 10 < self.total
    }

    pub fn is_full(&self, member: MemberIndex) -> bool {
        self.resident(member) as usize == self.of(member).len()
    }

    /// Newest first, so that surplus sandboxes age out.
    pub fn idle(&self, version: VersionId) -> impl Iterator<Item = SeatId> {
        self.list(self.stock(version).first[IDLE])
    }

    /// Oldest first, since that start will end soonest.
    pub fn starting(&self, version: VersionId) -> impl Iterator<Item = SeatId> {
        self.list(self.stock(version).first[STARTING])
    }

    fn list(&self, first: Option<SeatId>) -> impl Iterator<Item = SeatId> {
        std::iter::successors(first, move |&id| Some(self[id].older).filter(|&older| Some(older) != first))
    }

    /// Sends the idle seats that are newer than this one to the back, so they aren't looked at every time.
    pub fn skip_to(&mut self, id: SeatId) {
        if let State::Idle { version, .. } = self[id].state {
            self.versions.entry(version).or_default().first[IDLE] = Some(id);
        }
    }

    pub fn empty_seat(&self, member: MemberIndex) -> Option<SeatId> {
        self.ids(member)
            .take_while(|_| !self.is_full(member))
            .find(|&id| matches!(self[id].state, State::Empty))
    }

    /// In a full cell, which is the usual kind, this looks at none of the hosts.
    pub fn with_empty_seats(
        &self,
        hosts: impl Iterator<Item = MemberIndex>,
    ) -> impl Iterator<Item = MemberIndex> {
        hosts.take_while(|_| self.empty > 0).filter(|&member| !self.is_full(member))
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
        self.total = self.total - self.of(member).len() + seats;
        self.empty = self.empty - self.of(member).len() + seats;
        self.set_stranded(member, true);
        self.hosts[member].seats = vec![Seat::default(); seats];
        self.set_stranded(member, false);
    }

    pub fn is_stranded(&self, member: MemberIndex) -> bool {
        self.hosts[member].is_stranded
    }

    pub fn set_stranded(&mut self, member: MemberIndex, is_stranded: bool) {
        let host = &mut self.hosts[member];
        if std::mem::replace(&mut host.is_stranded, is_stranded) == is_stranded {
            return;
        }
        let tenants = host.seats.iter().filter_map(|seat| seat.state.tenant());
        let working = host.seats.iter().filter_map(|seat| seat.state.working_tenant());
        if is_stranded {
            self.usable -= host.seats.len();
            tenants.for_each(|tenant| self.tenants.decrement(&tenant));
            working.for_each(|tenant| self.work.adjust(tenant, -1, None));
        } else {
            self.usable += host.seats.len();
            tenants.for_each(|tenant| self.tenants.increment(tenant));
            working.for_each(|tenant| self.work.adjust(tenant, 1, None));
        }
        self.update_shares();
    }

    /// Does nothing unless the seat is idle. Its place in the idle list stays the same.
    pub fn set_pinned(&mut self, id: SeatId, is_pinned: bool) {
        let host = &mut self.hosts[id.member()];
        let state = &mut host.seats[usize::from(id.number)].state;
        let previous = *state;
        if let State::Idle { is_pinned: was_pinned, .. } = state
            && std::mem::replace(was_pinned, is_pinned) != is_pinned
        {
            let state = *state;
            host.adjust(state, 1);
            host.adjust(previous, -1);
        }
    }

    /// Returns the state that the seat had.
    pub fn set(&mut self, id: SeatId, serial: Serial, state: State) -> State {
        let previous = self[id].state;
        let host = &mut self.hosts[id.member()];
        host.adjust(state, 1);
        host.adjust(previous, -1);
        let is_counted = !host.is_stranded;
        if is_counted && previous.tenant() != state.tenant() {
            previous.tenant().inspect(|tenant| self.tenants.decrement(tenant));
            state.tenant().inspect(|&tenant| self.tenants.increment(tenant));
            self.changes_of_tenant += 1;
            if self.changes_of_tenant * SHARE_UPDATES_PER_TURNOVER >= self.total {
                self.update_shares();
            }
        }
        for (state, change) in [(state, 1), (previous, -1)] {
            if let Some(tenant) = state.working_tenant() {
                let run = if let State::Leased(run) = state {
                    Some((run.claim, id.member(), change))
                } else {
                    None
                };
                self.work.adjust(tenant, if is_counted { change } else { 0 }, run);
            }
        }
        match previous {
            State::Empty => {
                self.hosts[id.member()].resident += 1;
                self.empty -= 1;
            }
            State::Idle { version, .. } => self.unlink(id, version, IDLE).idle -= 1,
            State::Starting { version, .. } => self.unlink(id, version, STARTING).starting -= 1,
            State::Leased(run) => {
                let stock = self.versions.entry(run.version).or_default();
                stock.running -= 1;
                if matches!(state, State::Idle { .. } | State::Starting { .. }) {
                    let most = MAX_SEAT_RETRIES_PER_SEAT * (stock.total() + 1);
                    stock.retry_budget = most.min(stock.retry_budget + SEAT_RETRIES_PER_LEASE);
                }
            }
        }
        match state {
            State::Empty => {
                self.hosts[id.member()].resident -= 1;
                self.empty += 1;
            }
            State::Idle { version, .. } => {
                let stock = self.append(id, version, IDLE);
                stock.first[IDLE] = Some(id);
                stock.idle += 1;
            }
            State::Starting { version, .. } => self.append(id, version, STARTING).starting += 1,
            State::Leased(run) => self.versions.entry(run.version).or_default().running += 1,
        }
        if let Some(version) = previous.version()
            && state.version() != Some(version)
            && self.stock(version).total() == 0
        {
            self.versions.remove(&version);
        }
        let seat = seat_in(&mut self.hosts, id);
        (seat.serial, seat.state) = (serial, state);
        previous
    }

    /// Puts a seat last in its version's list. The list is a circle, so that is also just before the first.
    fn append(&mut self, id: SeatId, version: VersionId, list: usize) -> &mut Stock {
        let stock = self.versions.entry(version).or_default();
        let first = *stock.first[list].get_or_insert(id);
        let last = if first == id { id } else { seat_in(&mut self.hosts, first).newer };
        let seat = seat_in(&mut self.hosts, id);
        (seat.older, seat.newer) = (first, last);
        seat_in(&mut self.hosts, first).newer = id;
        seat_in(&mut self.hosts, last).older = id;
        stock
    }

    fn unlink(&mut self, id: SeatId, version: VersionId, list: usize) -> &mut Stock {
        let Seat { older, newer, .. } = self[id];
        seat_in(&mut self.hosts, older).newer = newer;
        seat_in(&mut self.hosts, newer).older = older;
        let stock = self.versions.entry(version).or_default();
        if stock.first[list] == Some(id) {
            stock.first[list] = (older != id).then_some(older);
        }
        stock
    }
}

fn seat_in(hosts: &mut [HostSeats], id: SeatId) -> &mut Seat {
    &mut hosts[id.member()].seats[usize::from(id.number)]
}

impl std::ops::Index<SeatId> for Seats {
    type Output = Seat;

    fn index(&self, id: SeatId) -> &Seat {
        &self.of(id.member())[usize::from(id.number)]
    }
}
