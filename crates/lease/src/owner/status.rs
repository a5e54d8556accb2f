//! An owner's view of its cell, for operators.

use super::{Owner, member::Member};
use crate::{
    Time,
    message::{Condition, HostStatus, PartitionStatus},
};
use std::cmp::Reverse;

const BUSIEST_TENANTS: usize = 3;

impl Owner {
    pub fn status(&self, now: Time) -> PartitionStatus {
        let host = |(index, member): (usize, &Member)| HostStatus {
            host: member.host,
            worker: member.worker,
            condition: condition(member),
            seats: self.seats.of(index).len() as u32,
            resident: self.seats.load(index).resident,
            running: self.seats.load(index).leased,
            since_last_lease: member.last_lease.map(|at| now - at),
        };
        let is_ours = |(_, member): &(usize, &Member)| !member.belongs_elsewhere || member.position.is_some();
        let mut hosts: Vec<_> = self.members.iter().enumerate().filter(is_ours).map(host).collect();
        hosts.sort_by_key(|status| status.host);
        let mut busiest: Vec<_> = self.seats.runs_by_tenant().drain().collect();
        busiest.sort_unstable_by_key(|&(tenant, runs)| (Reverse(runs), tenant));
        busiest.truncate(BUSIEST_TENANTS);
        PartitionStatus {
            partition: self.partition,
            epoch: self.epoch,
            serving: self.is_serving(now),
            tenants: self.accounts.len() as u32,
            leases_granted: self.leases_granted,
            busiest,
            hosts,
        }
    }
}

fn condition(member: &Member) -> Condition {
    if member.position.is_none() {
        Condition::Outside
    } else if !member.is_heard() {
        Condition::Silent
    } else if !member.takes_leases() {
        Condition::Draining
    } else if member.shunned {
        Condition::Shunned
    } else {
        Condition::Serving
    }
}
