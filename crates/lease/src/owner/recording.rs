//! What an owner writes to etcd: its roster, and the allowances that a successor would need (rules 4, 5).
//!
//! There is one write at a time, conditional on the cell's revision. It is repeated unchanged until the
//! catalog shows that revision replaced: by the write if the epoch is still ours, or else by a successor.

use std::collections::BTreeSet;
use std::time::Duration;

use model::{Account, Allowances, PartitionRecord, PartitionWrite, Revision, StoredPartition, TenantId};

use super::Owner;
use super::accounts::{needed, widened};
use super::moving::ETCD_SEEN_WITHIN;
use crate::placement::Context;
use crate::{Effect, Time};

const WRITE_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Finding what can shrink means looking at every run, so it is not done often.
const SETTLE_EVERY: Duration = Duration::from_millis(500);
/// A host that is silent this long is recorded as stopped once it can have no runs, so that no successor charges it.
const VANISHED_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Hash)]
pub struct Recorder {
    /// With the time at which it was last sent.
    in_flight: Option<(PartitionWrite, Time)>,
    roster_changed_at: Time,
    /// Since when a change of the roster or the ring has waited for an answer from etcd.
    pub roster_due_since: Option<Time>,
    /// When the catalog last changed, which shows that etcd was up.
    pub observed_at: Time,
    settled_at: Time,
    pub counted_down_at: Time,
    /// The first tenant that the last write had no room for. The next write starts there, so tenants take turns.
    resume_at: TenantId,
}

impl Recorder {
    pub fn new(now: Time) -> Self {
        Self {
            in_flight: None,
            roster_changed_at: now,
            roster_due_since: None,
            observed_at: now,
            settled_at: now,
            counted_down_at: now,
            resume_at: TenantId::default(),
        }
    }

    pub fn in_flight(&self) -> Option<&PartitionWrite> {
        self.in_flight.as_ref().map(|(write, _)| write)
    }

    pub fn observe(&mut self, before: &StoredPartition, after: &StoredPartition, now: Time) {
        self.observed_at = now;
        self.in_flight.take_if(|(write, _)| write.replaces != after.revision);
        if before.cell.ring != after.cell.ring {
            self.roster_changed_at = now;
        }
    }
}

impl Owner {
    /// The revision that every lease of this tenant reflects from now on (rule 9). A tenant whose configuration is in
    /// force does not wait for the records of others.
    pub fn applied_for(&self, tenant: TenantId, now: Time) -> Option<Revision> {
        let for_all = self.applied(now)?;
        let may_wait = tenant == TenantId::ALL || self.accounts.unrecorded.contains_key(&tenant);
        Some(if may_wait { for_all } else { self.catalog.revision })
    }

    /// That of the account's last change. Only the tenant's own owner is sure to have it (rule 9).
    pub fn account_revision(&self, tenant: TenantId) -> Result<Revision, protocol::Denial> {
        let revision = self.accounts.terms(tenant).and(self.catalog.account_revisions.get(&tenant));
        revision.copied().ok_or_else(|| match self.catalog.accounts.get(&tenant).map(|it| it.home()) {
            Some(home) if home != self.partition => protocol::Denial::Moved(home),
            _ => protocol::Denial::NotNow,
        })
    }

    pub(super) fn record(&mut self, context: &mut Context) {
        let write = match &self.recorder.in_flight {
            Some((_, sent_at)) if context.now - *sent_at < WRITE_AGAIN_AFTER => return,
            Some((write, _)) => write.clone(),
            None => {
                let Some(write) = self.next_write(context) else { return };
                write
            }
        };
        context.out.push(Effect::Write(self.partition, write.clone()));
        self.recorder.in_flight = Some((write, context.now));
    }

    fn next_write(&mut self, context: &Context) -> Option<PartitionWrite> {
        let stored = self.catalog.cell(self.partition);
        let mut write = PartitionWrite::new(stored.revision, stored.cell.clone());
        self.widen(&mut write);
        if self.unreported.is_settled() && context.now - self.recorder.settled_at >= SETTLE_EVERY {
            self.settle(&mut write);
            if !write.is_full() {
                self.recorder.settled_at = context.now;
            }
        }
        self.revise_stopped(&mut write.cell, context);
        if self.leader_lease.alone_for(context.now).is_some() {
            self.revise_roster(&mut write.cell, context);
        }
        write.cell.follows_demand = self.can_follow_demand(&stored.cell, &write.cell, context.now);
        self.move_tenants(&mut write, context);
        (write.cell != stored.cell || !write.allowances.is_empty() || !write.homes.is_empty())
            .then_some(write)
    }

    /// Extends the record to cover the changes that are waiting for it.
    fn widen(&mut self, write: &mut PartitionWrite) {
        let (waiting, first) = (&self.accounts.unrecorded, std::mem::take(&mut self.recorder.resume_at));
        for (&tenant, _) in waiting.range(first..).chain(waiting.range(..first)) {
            if write.is_full() {
                self.recorder.resume_at = tenant;
                return;
            }
            let record = self.catalog.allowances.get(&tenant).cloned().unwrap_or_default();
            let account = &self.catalog.accounts[&tenant];
            write.allowances.push((tenant, Some(without_deleted(widened(&record, account), account))));
        }
    }

    /// Drops from the record what no live run was granted under.
    fn settle(&self, write: &mut PartitionWrite) {
        if self.accounts.unsettled.is_empty() && write.cell.past_rosters.is_empty() {
            return;
        }
        let mut ready = self.accounts.unsettled.clone();
        let mut old_roster_in_use = false;
        for run in self.seats.runs() {
            old_roster_in_use |= run.granted_at <= self.recorder.roster_changed_at;
            if ready.get(&run.claim.tenant).is_some_and(|&changed_at| run.granted_at <= changed_at) {
                ready.remove(&run.claim.tenant);
            }
        }
        if !old_roster_in_use {
            write.cell.past_rosters.clear();
        }
        let shrunk = |tenant: TenantId| {
            (
                tenant,
                Some(needed(&self.catalog.accounts[&tenant]))
                    .filter(|record| *record != Allowances::default()),
            )
        };
        for tenant in ready.into_keys() {
            if write.is_full() {
                return;
            }
            write.allowances.push(shrunk(tenant));
        }
    }

    /// A stopped host stays on the roster for now, unless too many have stopped.
    fn revise_stopped(&mut self, cell: &mut PartitionRecord, context: &Context) {
        let is_alone = self.leader_lease.alone_for(context.now).is_some();
        // Only etcd can take that record back. So if most hosts are silent the fault may be ours, and none is given up.
        let serving = self.roster.iter().filter(|&&index| self.members[index].takes_leases()).count();
        let can_spare = 2 * serving > self.roster.len();
        for &index in &self.roster {
            let member = &mut self.members[index];
            let has_vanished = can_spare && context.awake - member.heard_at >= VANISHED_AFTER;
            let is_idle = self.seats.load(index).leased == 0 && !self.unreported.is_charged(member.host);
            // Nor while etcd is down: a write that is in doubt would keep the host from serving when it returns.
            let etcd_is_up = self.leader_lease.confirmed_within(ETCD_SEEN_WITHIN, context.now);
            let is_stopping = member.stopping_since.is_some();
            let may_stop =
                member.stopping_since.is_some_and(|since| self.leader_lease.confirmed_after(since));
            self.leader_lease.must_ask |= (has_vanished && is_idle && !etcd_is_up
                || is_stopping && !may_stop)
                && !member.is_recorded_as_stopped;
            if (may_stop || has_vanished && etcd_is_up) && is_alone && is_idle {
                cell.stopped.insert(member.host);
                member.is_recorded_as_stopped = true;
            } else if member.is_heard() && !is_stopping {
                cell.stopped.remove(&member.host);
            }
        }
    }

    /// Once no write is in doubt.
    pub(super) fn adopt_stopped(&mut self) {
        let cell = &self.catalog.cell(self.partition).cell;
        for member in &mut self.members {
            member.is_recorded_as_stopped = cell.stopped.contains(&member.host);
        }
    }
}

/// Drops the entries of deleted functions, so that a record never has more entries than its account has functions.
/// No successor grants a lease for a deleted function, so it needs to know only how many runs they may have, and for how long.
fn without_deleted(mut record: Allowances, account: &Account) -> Allowances {
    let existing: BTreeSet<_> = account.functions.values().map(|function| function.id).collect();
    for (_, bound) in record.reserved.iter().filter(|(id, _)| !existing.contains(id)) {
        record.deleted_timeout_s = record.deleted_timeout_s.max(bound.timeout_s);
        record.deleted_limit = record.deleted_limit.saturating_add(bound.limit);
    }
    record.reserved.retain(|id, _| existing.contains(id));
    record.moving.retain(|id| existing.contains(id));
    record
}
