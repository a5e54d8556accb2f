//! Giving a tenant or a host to another partition (rule 11).
//!
//! A tenant changes hands in one write, which its old owner makes after granting its last lease. That write
//! says how many runs may be left here. The new owner counts them, and we lower the count as they end.
//!
//! A host is drained, taken off the roster and released. It then starts afresh, exactly as if its worker had
//! been restarted, so it needs no rule of its own.

use std::time::Duration;

use model::{Home, LeftBehind, PartitionWrite, TenantId};
use protocol::HostCommand;

use super::Owner;
use super::member::MemberIndex;
use crate::placement::Context;

/// Nobody serves a tenant between our last lease and the write, so etcd must have answered this recently.
pub(super) const ETCD_SEEN_WITHIN: Duration = Duration::from_millis(200);
/// An invoke at its tenant's limit may wait this much longer for a slot that a run has freed here.
const COUNT_DOWN_EVERY: Duration = Duration::from_millis(25);

impl Owner {
    /// Until we know of every lease that any owner of this partition has granted, nobody leaves.
    pub(super) fn move_tenants(&mut self, write: &mut PartitionWrite, context: &Context) {
        let knows_every_lease =
            self.leader_lease.alone_for(context.now).is_some() && self.unreported.is_settled();
        if knows_every_lease {
            self.count_down(write, context);
            self.hand_over(write, context);
        }
    }

    fn hand_over(&mut self, write: &mut PartitionWrite, context: &Context) {
        for tenant in self.accounts.leaving.clone() {
            let partition = self.catalog.accounts[&tenant].tenant.partition;
            if write.is_full() || self.catalog.cell(partition).cell.roster.is_empty() {
                continue;
            }
            if !self.leader_lease.confirmed_within(ETCD_SEEN_WITHIN, context.now) {
                self.leader_lease.must_ask = true;
                return;
            }
            self.accounts.forget(tenant);
            let timeout_s =
                self.catalog.allowances.get(&tenant).map_or(0, |record| record.longest_timeout_s());
            write.homes.push((tenant, Home { partition, left_behind: self.left_behind(tenant, timeout_s) }));
        }
    }

    /// A write that changes the roster always does this, as a cell without hosts may never have another owner.
    fn count_down(&mut self, write: &mut PartitionWrite, context: &Context) {
        let is_due = context.now - self.recorder.counted_down_at >= COUNT_DOWN_EVERY;
        if !is_due && write.cell.roster == self.catalog.cell(self.partition).cell.roster {
            return;
        }
        self.recorder.counted_down_at = context.now;
        for (&tenant, recorded) in &self.accounts.departed {
            let left_behind = self.left_behind(tenant, recorded.timeout_s);
            if left_behind.as_ref() != Some(recorded) && !write.is_full() {
                write
                    .homes
                    .push((tenant, Home { partition: self.catalog.accounts[&tenant].home(), left_behind }));
            }
        }
    }

    fn left_behind(&self, tenant: TenantId, timeout_s: u32) -> Option<LeftBehind> {
        let runs = self.seats.runs_of_tenant(tenant);
        (!runs.is_empty()).then_some(LeftBehind { partition: self.partition, runs, timeout_s })
    }

    /// If the order is lost, the host goes on sending heartbeats, reports, and is released again.
    pub(super) fn release_if_drained(&mut self, index: MemberIndex, context: &mut Context) {
        let member = &mut self.members[index];
        if member.belongs_elsewhere && member.in_step && !member.is_on_roster {
            member.lose_track();
            self.seats.reset(index, 0);
            self.order(index, HostCommand::Release, context);
        }
    }
}
