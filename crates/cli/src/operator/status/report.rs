//! Control's answer about the partitions, and the rows that it comes to.

use std::collections::{BTreeMap, BTreeSet};

use model::api::{BucketStatus, TenantSummary};
use model::{Epoch, HostId, HostOrder, HostSpec, PartitionId, Role, Topology};
use protocol::{Condition, HostStatus, PartitionStatus};
use serde::Deserialize;

use super::{BusyTenant, HostRow, PartitionRow};

#[derive(Deserialize)]
pub struct Report {
    partitions: Vec<PartitionReport>,
    host_orders: BTreeMap<HostId, HostOrder>,
    host_moves: BTreeMap<HostId, PartitionId>,
    #[serde(default)]
    pub placement_nodes: Vec<String>,
    pub moving_tenants: Vec<TenantSummary>,
    pub bucket: Option<BucketStatus>,
}

#[derive(Deserialize)]
struct PartitionReport {
    id: PartitionId,
    epoch: Epoch,
    owner: Option<String>,
    roster: BTreeSet<HostId>,
    busiest: Vec<BusyTenant>,
    /// What its owner says, if it answered.
    live: Option<PartitionStatus>,
}

impl Report {
    pub fn partition_rows(&self) -> Vec<PartitionRow> {
        let in_the_region = runs_per_seat(self.partitions.iter().flat_map(PartitionReport::hosts));
        let row = |partition: &PartitionReport| {
            let live = partition.live.as_ref();
            PartitionRow {
                id: partition.id,
                owner: partition.owner.clone(),
                epoch: partition.epoch,
                serving: live.is_some_and(|live| live.serving),
                tenants: live.map_or(0, |live| live.tenants),
                leases_granted: live.map_or(0, |live| live.leases_granted),
                running: partition.hosts().map(|host| host.running).sum(),
                load: Some(runs_per_seat(partition.hosts()) / in_the_region).filter(|load| load.is_finite()),
                busiest: partition.busiest.clone(),
            }
        };
        self.partitions.iter().map(row).collect()
    }

    /// One for each host of the topology, whether or not any owner knows of it, and for any other on a roster.
    pub fn host_rows(&self, topology: &Topology) -> Vec<HostRow> {
        let reported = self.partitions.iter().flat_map(PartitionReport::hosts);
        let reported: BTreeMap<_, _> = reported.map(|host| (host.host, host)).collect();
        let mut rows = Vec::new();
        for worker in topology.with_role(Role::Worker) {
            let row = |spec: &HostSpec| self.host_row(*spec, &worker.name, reported.get(&spec.id).copied());
            rows.extend(worker.hosts.iter().map(row));
        }
        let known: BTreeSet<_> = rows.iter().map(|row| row.id).collect();
        for partition in &self.partitions {
            for &id in partition.roster.difference(&known) {
                let spec = HostSpec { id, partition: partition.id };
                rows.push(self.host_row(spec, &id.worker_name(), reported.get(&id).copied()));
            }
        }
        rows
    }

    fn host_row(&self, spec: HostSpec, worker: &str, reported: Option<&HostStatus>) -> HostRow {
        let sent_to = self.host_moves.get(&spec.id).copied();
        let on_roster = self.partitions.iter().find(|partition| partition.roster.contains(&spec.id));
        let partition = on_roster.map(|partition| partition.id).or(sent_to).unwrap_or(spec.partition);
        let owner_answered = self.partitions.iter().any(|it| it.id == partition && it.live.is_some());
        HostRow {
            id: spec.id,
            partition,
            moving_to: sent_to.filter(|&to| to != partition),
            worker: worker.to_owned(),
            condition: reported.map(|host| host.condition).or(owner_answered.then_some(Condition::Outside)),
            order: self.host_orders.get(&spec.id).copied(),
            seats: reported.map_or(0, |host| host.seats),
            resident: reported.map_or(0, |host| host.resident),
            running: reported.map_or(0, |host| host.running),
        }
    }
}

impl PartitionReport {
    fn hosts(&self) -> impl Iterator<Item = &HostStatus> + Clone {
        self.live.iter().flat_map(|live| &live.hosts)
    }
}

fn runs_per_seat<'a>(hosts: impl Iterator<Item = &'a HostStatus> + Clone) -> f64 {
    let running: u32 = hosts.clone().map(|host| host.running).sum();
    let seats: u32 = hosts.filter(|host| host.condition == Condition::Serving).map(|host| host.seats).sum();
    f64::from(running) / f64::from(seats)
}
