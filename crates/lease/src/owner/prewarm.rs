//! Prewarming: starting sandboxes before invokes ask for them.
//!
//! While a version's concurrency rises, it is kept as many spare sandboxes as it rose by lately. No run comes of a
//! prewarm, so no limit is touched and nothing here matters to safety.

use model::{TenantId, Version, VersionId};
use protocol::{Acquire, Grant, HostCommand, Serial};

use super::Owner;
use super::accounts::Startable;
use super::eviction::Cause;
use super::member::MemberIndex;
use super::seats::State;
use super::templates::Need;
use crate::Time;
use crate::placement::Context;
use crate::spread::Spread;
use crate::table::Table;
use crate::tuning::*;

/// For each new peak of concurrency: one to replace the spare that was taken, and two to get ahead.
const MAX_PREWARMS_PER_PEAK: u32 = 3;

#[derive(Clone, Debug, Default, Hash)]
pub struct Prewarmer {
    ramps: Table<VersionId, Ramp>,
    paused_until: Table<VersionId, Time>,
    /// Rotates, so that every host is considered equally often.
    next_host: u32,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Ramp {
    peak: u32,
    peak_at: Time,
    /// In thousandths of a run. Each new peak adds to it, and it decays over [`PREWARM_LEAD`].
    recent_rise: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Ramp,
    Provisioning,
    /// To learn whether a version's init succeeds. It may evict what an invoke may.
    Trial,
}

impl Prewarmer {
    pub fn back_off(&mut self, version: VersionId, now: Time) {
        self.paused_until.insert(version, now + START_BACKOFF);
    }

    pub fn expire(&mut self, now: Time) {
        self.ramps.retain(|_, ramp| now - ramp.peak_at < RAMP_TIMEOUT);
        self.paused_until.retain(|_, until| now < *until);
    }

    fn next_host(&mut self) -> u32 {
        self.next_host = self.next_host.wrapping_add(1);
        self.next_host
    }

    /// If `running` is a new peak, returns how much the version's concurrency rose in about the last [`PREWARM_LEAD`].
    fn note_peak(&mut self, version: VersionId, running: u32, cold: bool, now: Time) -> Option<u32> {
        if cold && running > MIN_RAMP {
            self.ramps.entry(version).or_insert(Ramp { peak: running, peak_at: now, recent_rise: 1000 });
        }
        let ramp = self.ramps.get_mut(&version).filter(|ramp| running > ramp.peak)?;
        let elapsed = now - ramp.peak_at;
        let decayed =
            u128::from(ramp.recent_rise) * PREWARM_LEAD.as_micros() / (PREWARM_LEAD + elapsed).as_micros();
        *ramp = Ramp { peak: running, peak_at: now, recent_rise: decayed as u64 + 1000 };
        Some((ramp.recent_rise / 1000) as u32)
    }
}

impl Owner {
    /// Called for every lease. Only real runs raise a peak, so starts that fail can't cause more starts.
    pub(super) fn follow_demand(&mut self, acquire: &Acquire, grant: &Grant, context: &mut Context) {
        let (version, cold) = (grant.lease.version, grant.start.is_some());
        if let Some(version) = &grant.start {
            self.note_start(version, self.member_index[&grant.lease.host], Need::Traffic, context);
        }
        if self.has_backlog(context.now) {
            return;
        }
        // A shift looks like a steep ramp, but its end is known. Spares beyond that would displace the old version's
        // sandboxes, which a rollback needs.
        if let Some(wanted) = self.shifts.wanted(version, context.now)
            && self.seats.stock(version).running <= wanted
        {
            let count = self.starts_due(version, wanted).min(MAX_PREWARMS_PER_PEAK);
            if let Ok(startable) = self.resolve(acquire).map(|resolved| resolved.startable()) {
                self.prewarm(&startable, count, Purpose::Ramp, context);
            }
            return;
        }
        if !cold && !self.prewarmer.ramps.contains_key(&version) {
            return;
        }
        let stock = self.seats.stock(version);
        let Some(rise) = self.prewarmer.note_peak(version, stock.running, cold, context.now) else { return };
        let Ok(startable) = self.resolve(acquire).map(|resolved| resolved.startable()) else { return };
        if stock.running.is_multiple_of(RUNS_PER_TEMPLATE) {
            // A template takes about as long to build as the rise is measured over.
            self.scale_out_templates(&startable, stock.running + rise, context);
        }
        // Spares are capped at a third of the concurrency, because a single burst looks like a steep ramp.
        let spares = rise.min(stock.running / 3 + MIN_RAMP);
        let lacking = (stock.running + spares).min(startable.limit).saturating_sub(stock.total());
        self.prewarm(&startable, lacking.min(MAX_PREWARMS_PER_PEAK), Purpose::Ramp, context);
    }

    pub(super) fn prewarm(
        &mut self,
        startable: &Startable,
        count: u32,
        purpose: Purpose,
        context: &mut Context,
    ) {
        let version = &startable.version;
        if count == 0 || self.prewarmer.paused_until.contains_key(&version.id) {
            return;
        }
        let widest = self.spread_of(startable);
        // Spares that pile up on one host would raise the level, and so the charge for every silent host.
        let even = (purpose == Purpose::Ramp).then(|| widest.at_level(self.wanted_level(startable.pool)));
        let (cause, room) = match purpose {
            Purpose::Trial => (Cause::Invoke, self.has_room_for_trial(version.tenant).into()),
            _ => (Cause::Prewarm, self.room_for_prewarms(version.tenant)),
        };
        for _ in 0..count.min(room) {
            let seed = self.prewarmer.next_host();
            // A ramp's spare is soon leased, and its invoke must not then wait for a template to be built.
            let holders = self.workers_with_template(version.id);
            let needs_template = purpose == Purpose::Ramp
                && self.templates.saves_much(version)
                && self.template_is_expected(version.id);
            let fit = |index: MemberIndex, spread| {
                let has_template = self.members[index].worker.is_some_and(|worker| holders.contains(&worker));
                // A ramp's spare is of no use late. A provisioned sandbox is, and it gets its tenant's turn at a permit.
                let is_in_time = purpose == Purpose::Provisioning
                    || purpose == Purpose::Trial
                    || self.start_wait(index, version.tenant) < MAX_PREWARM_WAIT
                        && self.core_queues.wait(version.id, index).is_zero();
                (has_template || !needs_template) && is_in_time && self.takes_prewarm(index, version, spread)
            };
            let within = |spread| {
                let hosts = self.hosts_in(spread, seed);
                self.seat_to_start_in(version, hosts, |index| fit(index, spread), cause, context.now)
            };
            let Some(id) = even.and_then(within).or_else(|| within(widest)) else {
                // A search costs the most when there is nothing to find.
                self.prewarmer.paused_until.insert(version.id, context.now + PROVISION_INTERVAL);
                return;
            };
            let serial = Serial(self.seats[id].serial.0 + 1);
            self.seats.set(
                id,
                serial,
                State::Starting { version: version.id, tenant: version.tenant, since: context.now },
            );
            // A worker that is busy with other starts drops any other prewarm.
            let is_provisioned = purpose != Purpose::Ramp;
            let need = if is_provisioned { Need::Standby } else { Need::Traffic };
            self.note_start(version, id.member(), need, context);
            self.members[id.member()].has_pins |= is_provisioned;
            let order =
                HostCommand::Prewarm { seat: id.number, serial, version: version.clone(), is_provisioned };
            self.order(id.member(), order, context);
        }
    }

    /// A tenant's runs and unclaimed starts together are held to its concurrency limit.
    pub(super) fn room_for_prewarms(&self, tenant: TenantId) -> u32 {
        let limit = self.accounts.terms(tenant).map_or(0, |terms| terms.account.tenant.concurrency);
        limit.saturating_sub(self.seats.work_under_way(tenant))
    }

    /// A trial is no run. A tenant at its limit gets one at a time, so that it can replace code that hangs.
    fn has_room_for_trial(&self, tenant: TenantId) -> bool {
        let under_way = self.seats.work_under_way(tenant);
        self.accounts.terms(tenant).is_some_and(|terms| under_way <= terms.account.tenant.concurrency)
    }

    pub(super) fn spread_of(&self, startable: &Startable) -> Spread {
        Spread::new(startable.pool, startable.limit, self.ring.len())
    }

    fn takes_prewarm(&self, index: MemberIndex, version: &Version, spread: Spread) -> bool {
        let member = &self.members[index];
        let allowance = member.position.map_or(0, |position| spread.allowance_at(position));
        // More sandboxes than a host's allowance could never all be leased.
        let could_be_leased = || {
            let seats = self.seats.of(index);
            let mut others = seats.iter().filter(|seat| seat.state.version() != Some(version.id));
            // Counting the other seats ends early, where counting the version's own would visit them all.
            self.seats.stock(version.id).total() < allowance
                || seats.len().checked_sub(allowance as usize).is_none_or(|rest| others.nth(rest).is_some())
        };
        member.takes_new_work() && !self.is_misplaced(index, version.id) && could_be_leased()
    }
}
