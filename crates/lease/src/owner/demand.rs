//! Allowances that follow recent demand, so that a successor charges silent hosts little more than they had (rule 4).
//!
//! The levels are a quorum register on the roster's hosts, and not in etcd, so a sale can rise while etcd is down. An owner
//! uses a level once more than half of them have stored it, and a successor reads the highest in half of their reports.
//! An owner that can't get that majority, or changes the roster, clears `follows_demand` in etcd and needs no level.

use std::sync::Arc;

use model::PartitionRecord;
use protocol::{DemandLevel, DemandLevels, HostCommand, LimitScope};

use super::Owner;
use super::member::MemberIndex;
use crate::Time;
use crate::placement::Context;
use crate::spread::{BASE_LEVEL, MAX_LEVEL, Spread, level_in, level_key, raise};
use crate::table::Table;
use crate::tuning::{DEMAND_HALF_LIFE, DEMAND_HEADROOM, PROPOSAL_INTERVAL, PROPOSAL_TIMEOUT};

#[derive(Clone, Debug, Default, Hash)]
pub struct Demand {
    /// Never below the level of any live run that this owner has granted.
    wanted: DemandLevels,
    /// Since the last proposal.
    pub has_risen: bool,
    /// The acquires that were denied for want of a level, since then.
    denied: Table<u16, u32>,
    proposal: Proposal,
    /// Most hosts have stored these levels or higher ones, and none has been sent lower ones since.
    usable: DemandLevels,
    serving_hosts: u64,
    reviewed_at: Time,
}

#[derive(Clone, Debug, Default, Hash)]
struct Proposal {
    /// Zero before the first.
    serial: u64,
    levels: Arc<DemandLevels>,
    /// They bound predecessors' runs too. Until they do, hosts are told to store no levels at all.
    is_complete: bool,
    made_at: Time,
    /// Most hosts have yet to store it. There is one such at a time.
    is_pending: bool,
}

impl Owner {
    /// The level that one more of a pool's runs on this host needs, and the level that keeps ahead of the pool's runs.
    pub(super) fn levels_for(
        &self,
        pool: LimitScope,
        spread: Spread,
        index: MemberIndex,
    ) -> (DemandLevel, DemandLevel) {
        let Some(usage) = self.seats.usage(pool) else { return (BASE_LEVEL, BASE_LEVEL) };
        let position = self.members[index].position.expect("only a host on the ring has an allowance");
        (
            spread.level_for_another(position, usage.by_host.count(&index)),
            self.level_ahead_of(usage.total, spread),
        )
    }

    fn level_ahead_of(&self, runs: u32, spread: Spread) -> DemandLevel {
        let runs = u64::from(runs) + u64::from(runs) / DEMAND_HEADROOM;
        let (all, serving) = (self.ring.len() as u64, self.demand.serving_hosts);
        spread.level_for(if serving < all { runs * all / serving.max(1) } else { runs })
    }

    pub(super) fn usable_level(&self, pool: LimitScope) -> DemandLevel {
        level_in(&self.demand.usable, level_key(pool))
    }

    pub(super) fn wanted_level(&self, pool: LimitScope) -> DemandLevel {
        level_in(&self.demand.wanted, level_key(pool))
    }

    pub(super) fn may_use_level(&self, pool: LimitScope, level: DemandLevel) -> bool {
        let is_bound = || {
            self.catalog.cell(self.partition).cell.follows_demand
                || self.recorder.in_flight().is_some_and(|write| write.cell.follows_demand)
        };
        level == BASE_LEVEL || level <= self.usable_level(pool) || !is_bound()
    }

    pub(super) fn want_level(&mut self, pool: LimitScope, level: DemandLevel) {
        self.demand.has_risen |= level > BASE_LEVEL && raise(&mut self.demand.wanted, level_key(pool), level);
    }

    /// Denied acquires count as runs, so that a burst needs few proposals.
    pub(super) fn note_denial(&mut self, pool: LimitScope, spread: Spread, needed: DemandLevel) {
        self.demand.denied.increment(level_key(pool));
        let runs = self.seats.runs_in(pool).saturating_add(self.demand.denied.count(&level_key(pool)));
        self.want_level(pool, self.level_ahead_of(runs, spread).clamp(needed, MAX_LEVEL));
    }

    pub(super) fn tend_levels(&mut self, context: &mut Context) {
        let serving = self.ring.iter().filter(|&&index| self.members[index].takes_new_work());
        self.demand.serving_hosts = serving.count() as u64;
        self.adopt_proposal();
        self.propose_levels(context);
    }

    pub(super) fn propose_levels(&mut self, context: &mut Context) {
        let (last, now) = (&self.demand.proposal, context.now);
        let may_grant = self.leader_lease.is_established() && self.leader_lease.has_proof(now);
        if last.is_pending || now - last.made_at < PROPOSAL_INTERVAL || !may_grant {
            return;
        }
        let is_complete = self.unreported.is_settled() || self.unreported.levels().is_some();
        let is_due = last.serial == 0 || is_complete != last.is_complete;
        if is_due || !self.demand.wanted.is_empty() && now - self.demand.reviewed_at >= DEMAND_HALF_LIFE {
            self.review_levels(now);
        } else if !self.demand.has_risen {
            return;
        }
        let Demand { wanted, has_risen, denied, proposal, usable, .. } = &mut self.demand;
        *has_risen = false;
        denied.clear();
        if !is_due && *wanted == *proposal.levels {
            return;
        }
        usable.iter_mut().for_each(|(&key, level)| *level = level_in(wanted, key).min(*level));
        let (serial, levels) = (proposal.serial + 1, Arc::new(wanted.clone()));
        *proposal = Proposal { serial, levels, is_complete, made_at: now, is_pending: true };
        (0..self.members.len()).for_each(|index| self.send_levels(index, context));
    }

    /// Covers every run that may be alive, and halves what has not just risen down towards that.
    fn review_levels(&mut self, now: Time) {
        let inherited = self.unreported.levels().filter(|_| !self.unreported.is_settled());
        let mut needed = inherited.cloned().unwrap_or_default();
        for run in self.seats.runs().filter(|run| run.level != Some(BASE_LEVEL)) {
            let pool = run.claim.pool();
            raise(&mut needed, level_key(pool), run.level.unwrap_or_else(|| self.unreported.level(pool)));
        }
        for (&key, &level) in &self.demand.wanted {
            let has_just_risen = level > level_in(&self.demand.proposal.levels, key);
            let halved = level.midpoint(level_in(&needed, key));
            raise(&mut needed, key, if has_just_risen { level } else { halved });
        }
        (self.demand.wanted, self.demand.reviewed_at) = (needed, now);
    }

    pub(super) fn send_levels(&self, index: MemberIndex, context: &mut Context) {
        let Proposal { serial, ref levels, is_complete, .. } = self.demand.proposal;
        if serial > 0 && self.members[index].in_step {
            let levels = is_complete.then(|| levels.clone());
            self.order(index, HostCommand::StoreLevels { serial, levels }, context);
        }
    }

    pub(super) fn levels_stored(&mut self, index: MemberIndex, serial: u64) {
        self.members[index].stored_levels = serial;
        self.adopt_proposal();
    }

    fn adopt_proposal(&mut self) {
        if self.demand.proposal.is_pending && self.most_hosts_have_the_proposal() {
            self.demand.proposal.is_pending = false;
            self.demand.usable = (*self.demand.proposal.levels).clone();
        }
    }

    fn most_hosts_have_the_proposal(&self) -> bool {
        let serial = self.demand.proposal.serial;
        let have_it = self.roster.iter().filter(|&&index| self.members[index].stored_levels == serial);
        serial > 0 && 2 * have_it.count() > self.roster.len()
    }

    /// What `follows_demand` is to be in a write that replaces `stored`. A majority of one roster need be none of the next.
    pub(super) fn can_follow_demand(
        &self,
        stored: &PartitionRecord,
        next: &PartitionRecord,
        now: Time,
    ) -> bool {
        let Demand { proposal, has_risen, denied, .. } = &self.demand;
        let is_stuck =
            proposal.is_pending && !denied.is_empty() && now - proposal.made_at >= PROPOSAL_TIMEOUT;
        let covers_every_run = || !has_risen && self.most_hosts_have_the_proposal();
        super::roster::is_same(next, stored) && !is_stuck && (stored.follows_demand || covers_every_run())
    }
}
