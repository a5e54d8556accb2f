//! Starting sandboxes before they are asked for: ahead of a ramp, and for provisioned concurrency.
//!
//! No run comes of it, so no limit is touched and nothing here matters to safety. None of it is durable: a
//! successor counts what the hosts report, and makes up the difference.

use std::sync::Arc;
use std::time::Duration;

use model::{Version, VersionId};

use super::Owner;
use super::accounts::Provision;
use super::member::MemberIndex;
use super::ration::ration;
use super::seats::{SeatId, State};
use crate::Time;
use crate::message::{Acquire, Order, Serial};
use crate::placement::Turn;
use crate::spread::Spread;
use crate::table::Table;

/// A rising version is kept as many spare sandboxes as its concurrency rose in about this long. That is also
/// about how many are wasted when the rise ends.
const LEAD: Duration = Duration::from_millis(500);
/// Up to this many runs at once are no sign of a ramp.
const MERE_NOISE: u32 = 3;
/// For each new peak: one to replace the spare that was taken, and two to get ahead.
const MOST_STARTS_PER_PEAK: u32 = 3;
const RAMP_OVER_AFTER: Duration = Duration::from_secs(5);
/// Neither a guess nor a hog displaces a sandbox that was used more recently than this.
pub const IN_USE: Duration = Duration::from_secs(10);
/// How many full hosts are searched for a stale sandbox before a guess is given up.
const STALE_CHOICES: usize = 8;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(100);
const PROVISION_EVERY: Duration = Duration::from_millis(100);
/// Provisioning is in no hurry, so it leaves most of a host's start budget to invokes that are waiting.
const PROVISIONING_PER_HOST: u32 = 2;
/// Provisioned sandboxes on a host that has been silent this long are replaced.
const STRANDED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Hash)]
pub struct Ahead {
    ramps: Table<VersionId, Ramp>,
    paused_until: Table<VersionId, Time>,
    /// Each provisioned version's sandboxes on hosts that can't be used.
    stranded: Table<VersionId, u32>,
    /// What is kept for those provisioned versions that the cell is too small for.
    rations: Table<VersionId, u32>,
    provisioned_at: Time,
    /// Goes round the hosts, so that a version's sandboxes are spread as evenly as its allowances.
    next_host: u32,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Ramp {
    peak: u32,
    peak_at: Time,
    /// In thousandths of a run. Each new peak adds to it, and it fades over [`LEAD`].
    recent_rise: u64,
}

impl Ahead {
    pub fn start_failed(&mut self, version: VersionId, now: Time) {
        self.paused_until.insert(version, now + PAUSE_AFTER_FAILURE);
    }

    /// How many spares a version should have, if `running` is a new peak.
    fn spares_at(&mut self, version: VersionId, running: u32, cold: bool, now: Time) -> Option<u32> {
        if cold && running > MERE_NOISE {
            self.ramps.entry(version).or_insert(Ramp { peak: running, peak_at: now, recent_rise: 1000 });
        }
        let ramp = self.ramps.get_mut(&version).filter(|ramp| running > ramp.peak)?;
        let faded =
            u128::from(ramp.recent_rise) * LEAD.as_micros() / (LEAD + (now - ramp.peak_at)).as_micros();
        *ramp = Ramp { peak: running, peak_at: now, recent_rise: faded as u64 + 1000 };
        // A burst that comes all at once is all rise, and may have nothing behind it.
        Some(((ramp.recent_rise / 1000) as u32).min(running / 3 + MERE_NOISE))
    }
}

impl Owner {
    /// Called for every lease. Only real runs raise a peak, so starts that fail can't feed on themselves.
    pub(super) fn follow_ramp(&mut self, acquire: &Acquire, version: VersionId, cold: bool, turn: &mut Turn) {
        if self.has_backlog(turn.now) || !cold && !self.ahead.ramps.contains_key(&version) {
            return;
        }
        let stock = self.seats.stock(version);
        let Some(spares) = self.ahead.spares_at(version, stock.running, cold, turn.now) else { return };
        let Ok(wish) = self.resolve(acquire) else { return };
        let lacking = (stock.running + spares).min(wish.limit).saturating_sub(stock.total());
        let (version, spread) =
            (wish.version.clone(), Spread::new(wish.claim.pool(), wish.limit, self.ring.len()));
        self.start_ahead(&version, spread, lacking.min(MOST_STARTS_PER_PEAK), turn);
    }

    pub(super) fn provision(&mut self, turn: &mut Turn) {
        self.ahead.ramps.retain(|_, ramp| turn.now - ramp.peak_at < RAMP_OVER_AFTER);
        self.ahead.paused_until.retain(|_, until| turn.now < *until);
        if self.accounts.provisions.is_empty()
            || turn.now - self.ahead.provisioned_at < PROVISION_EVERY
            || !self.is_serving(turn.now)
        {
            return;
        }
        self.ahead.provisioned_at = turn.now;
        self.ahead.stranded = self.count_stranded(turn);
        let seats = self.ring.iter().map(|&index| self.seats.of(index).len() as u64).sum();
        self.ahead.rations = ration(&self.accounts.provisions, seats);
        let at_once = PROVISIONING_PER_HOST * self.ring.len() as u32;
        let lacking = |(&version, provision): (_, &Provision)| {
            let lacking = self.to_keep(provision).saturating_sub(self.usable(version));
            let count = lacking.min(at_once.saturating_sub(self.seats.stock(version).starting));
            (count > 0).then(|| (provision.clone(), count))
        };
        for (provision, count) in self.accounts.provisions.iter().filter_map(lacking).collect::<Vec<_>>() {
            let spread = Spread::new(provision.pool, provision.limit, self.ring.len());
            self.start_ahead(&provision.version, spread, count, turn);
        }
    }

    /// True if giving up one of this version's sandboxes would leave fewer than are provisioned.
    pub(super) fn must_keep(&self, version: VersionId) -> bool {
        let provision = self.accounts.provisions.get(&version);
        provision.is_some_and(|provision| self.usable(version) <= self.to_keep(provision))
    }

    fn to_keep(&self, Provision { version, sandboxes, .. }: &Provision) -> u32 {
        self.ahead.rations.get(&version.id).map_or(*sandboxes, |ration| *ration.min(sandboxes))
    }

    /// How many of a version's sandboxes are initialized, whether idle or running.
    pub fn initialized(&self, version: VersionId) -> u32 {
        self.usable(version).saturating_sub(self.seats.stock(version).starting)
    }

    fn usable(&self, version: VersionId) -> u32 {
        self.seats.stock(version).total().saturating_sub(self.ahead.stranded.count(&version))
    }

    fn count_stranded(&self, turn: &Turn) -> Table<VersionId, u32> {
        let mut stranded = Table::default();
        for (index, member) in self.members.iter().enumerate() {
            if member.order.is_some() || turn.awake - member.heard_at >= STRANDED_AFTER {
                let versions = self.seats.of(index).iter().filter_map(|seat| seat.state.version());
                versions
                    .filter(|version| self.accounts.provisions.contains_key(version))
                    .for_each(|version| stranded.increment(version));
            }
        }
        stranded
    }

    fn start_ahead(&mut self, version: &Arc<Version>, spread: Spread, count: u32, turn: &mut Turn) {
        if self.ahead.paused_until.contains_key(&version.id) {
            return;
        }
        for _ in 0..count {
            let Some((skipped, id)) = self.seat_for_a_guess(version.id, spread, turn.now) else {
                // Looking costs most when there is nothing to find.
                self.ahead.paused_until.insert(version.id, turn.now + PAUSE_WHEN_FULL);
                return;
            };
            self.ahead.next_host = self.ahead.next_host.wrapping_add(skipped + 1);
            let serial = Serial(self.seats[id].serial.0 + 1);
            self.seats.set(id, serial, State::Starting { version: version.id });
            self.order(
                id.member(),
                Order::Prepare { seat: id.number, serial, version: version.clone() },
                turn,
            );
        }
    }

    /// An empty seat on the next host that has one, or else a stale one. Says how many hosts were passed over.
    fn seat_for_a_guess(&self, version: VersionId, spread: Spread, now: Time) -> Option<(u32, SeatId)> {
        let hosts = || {
            let hosts = (0..).zip(spread.positions(self.ahead.next_host).map(|position| self.ring[position]));
            hosts.filter(|&(_, index)| {
                let member = &self.members[index];
                member.takes_leases() && member.has_room && !member.shunned
            })
        };
        let is_stale = |held, since| held != version && now - since >= IN_USE && !self.must_keep(held);
        // Machines differ, so an even share would leave the slowest with a queue that never drains.
        let is_prompt = |&(_, index): &(u32, MemberIndex)| !self.members[index].backlogged;
        let with_room = || hosts().filter(|&(_, index)| !self.seats.is_full(index));
        // A guess that has to queue may be given up, and is not worth a sandbox.
        let full = hosts().filter(is_prompt).take(STALE_CHOICES);
        // More sandboxes than a host's allowance could never all be leased.
        let could_be_used = |&(_, index): &(u32, MemberIndex)| {
            let held = self.seats.of(index).iter().filter(|seat| seat.state.version() == Some(version));
            self.seats.load(index).resident < spread.allowance || held.count() < spread.allowance as usize
        };
        let choices = with_room().filter(is_prompt).chain(with_room()).chain(full);
        choices
            .filter(could_be_used)
            .find_map(|(skipped, index)| Some((skipped, self.seats.cheapest(index, is_stale)?)))
    }
}
