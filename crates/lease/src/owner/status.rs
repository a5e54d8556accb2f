//! An owner's view of its cell, for operators.

use std::cmp::Reverse;

use model::TenantId;
use protocol::{Claim, Condition, HostStatus, PartitionStatus};

use super::Owner;
use super::member::Member;
use crate::Time;
use crate::balance::Owned;
use crate::tuning::MAX_SILENCE_FOR_HAND_OVER;

const BUSIEST_TENANTS: usize = 8;

impl Owner {
    pub fn status(&self, now: Time) -> PartitionStatus {
        let host = |(index, member): (usize, &Member)| HostStatus {
            host: member.host,
            worker: member.worker,
            condition: condition(member),
            seats: self.seats.of(index).len() as u32,
            resident: self.seats.resident(index),
            running: self.seats.load(index).leased,
            backlogged: !member.capacity.start_wait.is_zero(),
            since_last_lease: member.last_lease.map(|at| now - at),
            memory_mb: member.capacity.memory_mb,
        };
        let is_ours = |(_, member): &(usize, &Member)| !member.belongs_elsewhere || member.is_on_roster;
        let mut hosts: Vec<_> = self.members.iter().enumerate().filter(is_ours).map(host).collect();
        hosts.sort_by_key(|status| status.host);
        let mut busiest: Vec<_> = self.seats.runs_by_tenant().collect();
        let order = |&(tenant, runs): &(TenantId, u32)| (Reverse(runs), tenant);
        if busiest.len() > BUSIEST_TENANTS {
            busiest.select_nth_unstable_by_key(BUSIEST_TENANTS, order);
            busiest.truncate(BUSIEST_TENANTS);
        }
        busiest.sort_unstable_by_key(order);
        PartitionStatus {
            partition: self.partition,
            epoch: self.epoch,
            serving: self.is_serving(now),
            tenants: self.accounts.tenants() as u32,
            leases_granted: self.leases_granted,
            as_of: now,
            busiest,
            hosts,
        }
    }

    pub fn summary(&self, now: Time, awake: Time) -> Owned {
        let is_silent = |it: &Member| {
            !it.is_recorded_as_stopped && (!it.in_step || awake - it.heard_at >= MAX_SILENCE_FOR_HAND_OVER)
        };
        Owned {
            partition: self.partition,
            running: self.roster.iter().map(|&index| self.seats.load(index).leased).sum(),
            is_settled: self.is_serving(now) && self.leader_lease.alone_for(now).is_some(),
            has_silent_host: self.roster.iter().any(|&index| is_silent(&self.members[index])),
        }
    }

    pub fn running(&self, tenant: TenantId) -> Option<Vec<(String, u32)>> {
        let functions = self.accounts.terms(tenant)?.account.functions.values();
        let busy = functions.filter_map(|function| {
            let runs = self.seats.runs_of(Claim { tenant, function: function.id, reserved: false });
            (runs > 0).then(|| (function.name.clone(), runs))
        });
        Some(busy.collect())
    }
}

fn condition(member: &Member) -> Condition {
    if !member.is_on_roster {
        Condition::Outside
    } else if !member.is_heard() {
        Condition::Silent
    } else if !member.takes_leases() || member.position.is_none() {
        Condition::Draining
    } else if member.shunned {
        Condition::Shunned
    } else {
        Condition::Serving
    }
}
