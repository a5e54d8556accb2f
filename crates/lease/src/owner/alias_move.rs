//! Moving an alias that has traffic without a stampede: its next version is prewarmed, and a large move is gradual.
//!
//! The control node that is about to commit the move asks again and again, and each question starts a few more sandboxes,
//! until there are enough or the control node stops waiting. After the commit, a shrinking part of the traffic still goes to
//! the old version, and the new one's leases order the sandboxes that are still missing. The move is acknowledged when that
//! *shift* is over. It is soft state: any other change to the alias ends it, and so does a new owner.

use std::sync::Arc;

use model::{FunctionId, Qualifier, TenantId, Version, VersionId};
use protocol::{Acquire, AliasMove, MAX_SHIFT_DELAY, PrewarmProgress, SHIFT_TIME};

use super::Owner;
use super::accounts::Startable;
use super::grant::ResolvedRequest;
use super::prewarm::Purpose;
use super::seats::State;
use crate::Time;
use crate::placement::Context;
use crate::tuning::{MAX_STARTS_PER_HOST, MIN_SHIFTED_RUNS, RECENT_TRAFFIC};

/// One question starts no more sandboxes than this, so that it does not hold up leases.
const MAX_STARTS_PER_QUESTION: u32 = 64;

/// The large moves that have lately been asked about, by the version that gains.
#[derive(Clone, Debug, Default, Hash)]
pub struct Shifts(Vec<Shift>);

#[derive(Clone, Copy, Debug, Hash)]
struct Shift {
    alias_move: AliasMove,
    /// How many sandboxes the version that gains will need.
    wanted: u32,
    asked_at: Time,
    /// The move's question before was only just answered, so its control node is still waiting.
    is_timely: bool,
}

impl Shifts {
    fn note(&mut self, alias_move: AliasMove, wanted: u32, now: Time) {
        let is_timely =
            self.0.iter().any(|it| it.alias_move == alias_move && now - it.asked_at <= MAX_SHIFT_DELAY);
        self.0.retain(|it| it.alias_move.to != alias_move.to && now - it.asked_at < SHIFT_TIME);
        self.0.push(Shift { alias_move, wanted, asked_at: now, is_timely });
    }

    /// How many sandboxes the version will need, if traffic is shifting to it.
    pub fn wanted(&self, version: VersionId, now: Time) -> Option<u32> {
        let shift = self.0.iter().find(|it| it.alias_move.to == version)?;
        (now - shift.asked_at < SHIFT_TIME).then_some(shift.wanted)
    }

    /// The version that is to run this invoke.
    pub fn divert<'a>(
        &self,
        resolved: &ResolvedRequest<'a>,
        acquire: &Acquire,
        now: Time,
    ) -> &'a Arc<Version> {
        let (&ResolvedRequest { function, version, .. }, seed) = (resolved, acquire.seed);
        let old_version = |Shift { alias_move, asked_at, .. }: &Shift| {
            let Some(Qualifier::Alias(name)) = &acquire.target.qualifier else { return None };
            // The seed's remainder has chosen between a canary and the main version, so this goes by its size.
            let is_due = now - *asked_at >= SHIFT_TIME.mul_f64(f64::from(seed) / f64::from(u32::MAX));
            if is_due || alias_move.shifts_at? != function.aliases.get(name)?.revision_key() {
                return None;
            }
            // It runs what the alias chose for this seed before the move.
            let [main, canary] = alias_move.from;
            let old = if seed % 1_000_000 < alias_move.canary_parts_per_million { canary } else { main };
            function.versions().find(|it| Some(it.id) == old)
        };
        self.0
            .iter()
            .find(|it| it.alias_move.to == version.id && it.is_timely)
            .and_then(old_version)
            .unwrap_or(version)
    }
}

impl Owner {
    pub fn prewarm_for(&mut self, alias_move: AliasMove, context: &mut Context) -> PrewarmProgress {
        let AliasMove { tenant, function, from, to, parts_per_million, .. } = alias_move;
        let traffic: u32 =
            from.into_iter().flatten().map(|it| self.recent_concurrency(it, context.now)).sum();
        let Some(startable) = self.find_startable(tenant, function, to).filter(|_| traffic > 0) else {
            return PrewarmProgress::default();
        };
        let share = (u64::from(traffic) * u64::from(parts_per_million)).div_ceil(1_000_000);
        let wanted = startable.limit.min(share as u32);
        let is_large = wanted >= MIN_SHIFTED_RUNS;
        if is_large {
            self.shifts.note(alias_move, wanted, context.now);
        }

        let count = self.starts_due(to, wanted).min(MAX_STARTS_PER_QUESTION);
        if count > 0 {
            self.scale_out_templates(&startable, wanted, context);
            self.prewarm(&startable, count, Purpose::Ramp, context);
        }
        let stock = self.seats.stock(to);
        let is_starting = stock.starting > 0 || self.is_building_template(to);
        PrewarmProgress { is_under_way: stock.idle + stock.running < wanted && is_starting, is_large }
    }

    /// How many more sandboxes to order now for a version that a move will give `wanted` runs.
    pub(super) fn starts_due(&self, version: VersionId, wanted: u32) -> u32 {
        let stock = self.seats.stock(version);
        let room = (MAX_STARTS_PER_HOST * self.ring.len() as u32).saturating_sub(stock.starting);
        wanted.saturating_sub(stock.total()).min(room)
    }

    /// Idle sandboxes are used newest first, so those that ran lately show the peak of that time.
    fn recent_concurrency(&self, version: VersionId, now: Time) -> u32 {
        let ran_lately = |&id: &_| match self.seats[id].state {
            State::Idle { since, .. } => now - since < RECENT_TRAFFIC,
            _ => false,
        };
        self.seats.stock(version).running + self.seats.idle(version).take_while(ran_lately).count() as u32
    }

    pub(super) fn find_startable(
        &self,
        tenant: TenantId,
        function: FunctionId,
        version: VersionId,
    ) -> Option<Startable> {
        let terms = self.accounts.terms(tenant)?;
        let function = terms.account.functions.values().find(|it| it.id == function)?;
        Some(terms.startable(function, function.versions().find(|it| it.id == version)?))
    }
}
