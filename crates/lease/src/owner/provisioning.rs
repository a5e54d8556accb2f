//! Provisioned concurrency: sandboxes that are kept initialized, and are never evicted within their tenant's fair share.
//!
//! None of it is durable. A successor counts what the hosts report, and makes up the difference. A tenant's limit
//! may be larger than its partition, so provisioning gets only a share of the seats, divided by max-min fairness.

use model::{TenantId, VersionId};
use protocol::{Acquire, HostCommand};

use super::Owner;
use super::accounts::Provision;
use super::grant::ResolvedRequest;
use super::member::MemberIndex;
use super::prewarm::Purpose;
use super::seats::State;
use crate::placement::Context;
use crate::table::Table;
use crate::tuning::{MAX_PROVISIONED_PERCENT, MAX_SEATS_EXAMINED, MAX_STARTS_PER_HOST, PROVISION_INTERVAL};
use crate::{CallerId, Time};

#[derive(Clone, Debug, Default, Hash)]
pub struct Provisioning {
    /// Each provisioned version's sandboxes that can't be leased: those on hosts that can't be used, and the misplaced.
    stranded: Table<VersionId, u32>,
    /// On each host as of its last sweep, those beyond their pool's allowance. A new limit or ring can leave some so.
    misplaced: Table<MemberIndex, Table<VersionId, u32>>,
    /// What is kept for those provisioned versions that the partition is too small for.
    caps: Table<VersionId, u32>,
    last_round: Time,
}

impl Owner {
    pub(super) fn provision(&mut self, context: &mut Context) {
        if self.accounts.provisions.is_empty()
            || context.now - self.provisioning.last_round < PROVISION_INTERVAL
            || !self.is_serving(context.now)
        {
            return;
        }
        let seats = self.ring.iter().map(|&index| self.seats.of(index).len() as u64).sum();
        self.provisioning.stranded = self.count_stranded(context);
        self.provisioning.caps = caps(&self.accounts.provisions, seats);
        self.provisioning.last_round = context.now;
        let at_once = MAX_STARTS_PER_HOST * self.ring.len() as u32;
        let lacking = |(&version, provision): (_, &Provision)| {
            let lacking = self.to_keep(provision).saturating_sub(self.usable(version));
            let count = lacking.min(at_once.saturating_sub(self.seats.stock(version).starting));
            (count > 0).then(|| (provision.of.clone(), count))
        };
        for (startable, count) in self.accounts.provisions.iter().filter_map(lacking).collect::<Vec<_>>() {
            self.prewarm(&startable, count, Purpose::Provisioning, context);
        }
    }

    pub(super) fn find_misplaced(&mut self, index: MemberIndex) {
        let mut here = Table::default();
        if !self.accounts.provisions.is_empty() {
            self.provisioned_versions_on(index).for_each(|version| here.increment(version));
        }
        let mut here: Vec<_> = here.drain().collect();
        here.sort_unstable();
        let (mut misplaced, mut left_by_pool) = (Table::default(), Table::default());
        for (version, count) in here {
            let (provision, allowance) =
                (&self.accounts.provisions[&version], self.allowance_on(index, version));
            // A pool's versions share its allowance, but not for the sandboxes that a burst has left beyond those provisioned.
            let kept = u64::from(count) * u64::from(self.to_keep(provision))
                / u64::from(self.usable(version).max(1));
            let (kept, left) =
                (count.min(kept as u32), left_by_pool.entry(provision.of.pool).or_insert(allowance));
            let excess = count.saturating_sub(allowance).max(kept.saturating_sub(*left));
            *left = left.saturating_sub(kept);
            misplaced.extend((excess > 0).then_some((version, excess)));
        }
        self.provisioning.misplaced.remove(&index);
        self.provisioning.misplaced.extend((!misplaced.is_empty()).then_some((index, misplaced)));
    }

    /// One of the version's sandboxes on this host has been cleared.
    pub(super) fn forget_misplaced(&mut self, index: MemberIndex, version: VersionId) {
        if self.is_misplaced(index, version) {
            let Provisioning { misplaced, stranded, .. } = &mut self.provisioning;
            misplaced.entry(index).or_default().decrement(&version);
            stranded.entry(version).and_modify(|count| *count = count.saturating_sub(1));
        }
    }

    pub(super) fn is_misplaced(&self, index: MemberIndex, version: VersionId) -> bool {
        self.provisioning.misplaced.get(&index).is_some_and(|here| here.contains_key(&version))
    }

    /// Tells a host how many of its sandboxes are provisioned, so that its worker protects them when memory is short.
    pub(super) fn pin_provisioned(&mut self, index: MemberIndex, context: &mut Context) {
        let member = &self.members[index];
        if !member.in_step || !member.has_pins && self.accounts.provisions.is_empty() {
            return;
        }
        let mut here = Table::default();
        self.provisioned_versions_on(index).for_each(|version| here.increment(version));
        let share = |(&version, &count): (&VersionId, &u32)| {
            let to_keep = u64::from(self.to_keep(&self.accounts.provisions[&version]));
            let pinned = (u64::from(count) * to_keep).div_ceil(self.usable(version).max(1).into());
            (version, pinned.min(count.into()) as u32)
        };
        let pinned: Vec<_> = here.iter().map(share).collect();
        let had_pins = std::mem::replace(&mut self.members[index].has_pins, !pinned.is_empty());
        if had_pins || !pinned.is_empty() {
            self.order(index, HostCommand::Pin(pinned), context);
        }
    }

    /// Whether an invoke that would get a cold start should ask again. It is within what is provisioned, and one of those sandboxes
    /// is idle on a host that has only just gone quiet.
    pub(super) fn has_stalled_provision(
        &self,
        ResolvedRequest { version, .. }: &ResolvedRequest,
        caller: CallerId,
        acquire: &Acquire,
        context: &Context,
    ) -> bool {
        let is_within = |provision| self.seats.stock(version.id).running < self.to_keep(provision);
        let is_trusted = self.trusted_hosts(caller, context);
        let is_stalled = |index: MemberIndex| {
            let member = &self.members[index];
            member.in_step && !member.is_stranded(context) && (member.silent || !is_trusted(index))
        };
        acquire.is_patient
            && self.accounts.provisions.get(&version.id).is_some_and(is_within)
            && self.seats.idle(version.id).take(MAX_SEATS_EXAMINED).any(|seat| is_stalled(seat.member()))
    }

    /// True if giving up one of this version's sandboxes would leave fewer than are provisioned.
    pub(super) fn must_keep(&self, version: VersionId) -> bool {
        let provision = self.accounts.provisions.get(&version);
        provision.is_some_and(|provision| self.usable(version) <= self.to_keep(provision))
    }

    /// How many of a version's sandboxes are known to be initialized, whether idle or running, and could be leased at once.
    pub fn initialized(&self, version: VersionId) -> u32 {
        let (mut by_host, tenant) = (Table::default(), self.accounts.tenant_of(version));
        self.seats.idle(version).for_each(|seat| by_host.increment(seat.member()));
        let hosts = if self.seats.stock(version).running > 0 { self.members.len() } else { 0 };
        for index in (0..hosts).filter(|&index| self.seats.load_of_tenant(index, tenant).leased > 0) {
            for seat in self.seats.of(index) {
                if matches!(&seat.state, State::Leased(run) if run.version == version && !run.cold) {
                    by_host.increment(index);
                }
            }
        }
        let usable = by_host.iter().filter(|(index, _)| !self.seats.is_stranded(**index));
        let misplaced =
            |index| self.provisioning.misplaced.get(&index).map_or(0, |here| here.count(&version));
        usable
            .map(|(&index, &count)| {
                count.saturating_sub(misplaced(index)).min(self.allowance_on(index, version))
            })
            .sum()
    }

    /// It has no bound unless the version is provisioned.
    fn allowance_on(&self, index: MemberIndex, version: VersionId) -> u32 {
        let Some(provision) = self.accounts.provisions.get(&version) else { return u32::MAX };
        self.members[index]
            .position
            .map_or(0, |position| self.spread_of(&provision.of).allowance_at(position))
    }

    fn to_keep(&self, Provision { of, sandboxes }: &Provision) -> u32 {
        self.provisioning.caps.get(&of.version.id).map_or(*sandboxes, |cap| *cap.min(sandboxes))
    }

    fn usable(&self, version: VersionId) -> u32 {
        self.seats.stock(version).total().saturating_sub(self.provisioning.stranded.count(&version))
    }

    fn count_stranded(&self, context: &Context) -> Table<VersionId, u32> {
        let mut stranded = Table::default();
        for (index, member) in self.members.iter().enumerate() {
            if member.is_stranded(context) {
                self.provisioned_versions_on(index).for_each(|version| stranded.increment(version));
            } else if let Some(misplaced) = self.provisioning.misplaced.get(&index) {
                misplaced.iter().for_each(|(&version, &count)| stranded.adjust(version, count as i32));
            }
        }
        stranded
    }

    /// A version is listed once for each of its seats.
    fn provisioned_versions_on(&self, index: MemberIndex) -> impl Iterator<Item = VersionId> {
        let versions = self.seats.of(index).iter().filter_map(|seat| seat.state.version());
        versions.filter(|version| self.accounts.provisions.contains_key(version))
    }
}

/// How many sandboxes to keep for each version that can't have all that were asked for. Those tenants that
/// ask most go short first, so that nobody gains by asking for more.
fn caps(provisions: &Table<VersionId, Provision>, seats: u64) -> Table<VersionId, u32> {
    let mut asked = Table::<TenantId, u64>::default();
    for provision in provisions.values() {
        *asked.entry(provision.of.version.tenant).or_default() += u64::from(provision.sandboxes);
    }
    let room = (seats * MAX_PROVISIONED_PERCENT).div_ceil(100);
    let share = fairness::max_min_share(asked.values().copied(), room);

    let mut capped: Vec<_> =
        provisions.iter().filter(|(_, it)| asked[&it.of.version.tenant] > share).collect();
    capped.sort_unstable_by_key(|&(&id, _)| id);
    // Rounding a running total, and not each version's part, gives a tenant all of its share.
    let (mut caps, mut totals) = (Table::default(), Table::<TenantId, u64>::default());
    for (&id, Provision { of, sandboxes }) in capped {
        let granted = |total: u64| total * share / asked[&of.version.tenant];
        let total = totals.entry(of.version.tenant).or_default();
        let before = std::mem::replace(total, *total + u64::from(*sandboxes));
        caps.insert(id, (granted(*total) - granted(before)) as u32);
    }
    caps
}
