//! `lanternfish status`: what each node says of itself, and what each partition's owner says of its hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use lease::message::{Condition, PartitionStatus};
use model::api::TenantSummary;
use model::{Epoch, HostId, HostOrder, PartitionId, Role, Topology};
use serde::{Deserialize, Serialize};

use crate::api::Api;
use crate::machine::{Entry, Health, Manifest};
use crate::plan::Plan;
use crate::{Folder, table};

#[derive(Args)]
pub struct StatusCommand {
    #[command(flatten)]
    folder: Folder,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl StatusCommand {
    pub async fn run(self) -> Result<()> {
        let status = Status::gather(&self.folder.dir).await?;
        if self.json {
            println!("{}", serde_json::to_string(&status)?);
        } else {
            status.print();
        }
        Ok(())
    }
}

#[derive(Serialize)]
pub struct Status {
    pub nodes: Vec<NodeRow>,
    pub partitions: Vec<PartitionRow>,
    pub hosts: Vec<HostRow>,
    pub moving_tenants: Vec<TenantSummary>,
    /// Why there are no partitions and hosts to show.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Serialize)]
pub struct NodeRow {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub pid: Option<u32>,
    pub state: Health,
}

#[derive(Serialize)]
pub struct PartitionRow {
    pub id: PartitionId,
    pub owner: Option<String>,
    pub epoch: Epoch,
    pub serving: bool,
    pub tenants: u32,
    pub leases_granted: u64,
    pub running: u32,
    /// Its runs for each serving seat, as a multiple of the region's. `None` if it has no such seat, or
    /// nothing runs anywhere.
    pub load: Option<f64>,
    pub busiest: Vec<BusyTenant>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BusyTenant {
    tenant: String,
    running: u32,
}

#[derive(Serialize)]
pub struct HostRow {
    pub id: HostId,
    pub partition: PartitionId,
    /// Where it is going, once it is drained.
    pub moving_to: Option<PartitionId>,
    pub worker: String,
    /// `None` if its partition's owner didn't answer.
    pub condition: Option<Condition>,
    pub order: Option<HostOrder>,
    pub seats: u32,
    pub resident: u32,
    pub running: u32,
}

#[derive(Deserialize)]
struct Report {
    partitions: Vec<PartitionReport>,
    host_orders: BTreeMap<HostId, HostOrder>,
    host_moves: BTreeMap<HostId, PartitionId>,
    moving_tenants: Vec<TenantSummary>,
}

#[derive(Deserialize)]
struct PartitionReport {
    id: PartitionId,
    epoch: Epoch,
    owner: Option<String>,
    roster: BTreeSet<HostId>,
    busiest: Vec<BusyTenant>,
    live: Option<PartitionStatus>,
}

impl Status {
    /// It works while the control plane is down, when it is wanted most.
    pub async fn gather(dir: &Path) -> Result<Self> {
        let (manifest, operator) = (Manifest::read(dir)?, Api::operator(dir)?);
        let http = crate::api::plain_http().build()?;
        let node_row = async |node: &Entry| NodeRow {
            name: node.name.clone(),
            role: node.role,
            machine: node.machine.clone(),
            pid: node.process.filter(|process| process.is_alive()).map(|process| process.pid),
            state: node.health(&http).await,
        };
        let nodes = join_all(manifest.nodes.iter().map(node_row));
        let (nodes, report) = tokio::join!(nodes, operator.get::<Report>("/lanternfish/v1/status"));
        let mut status = Self {
            nodes,
            partitions: Vec::new(),
            hosts: Vec::new(),
            moving_tenants: Vec::new(),
            error: None,
        };
        match report {
            Ok(report) => status.add(&report, &Plan::read(dir)?.topology),
            Err(error) => status.error = Some(format!("{error:#}")),
        }
        Ok(status)
    }

    /// Fails unless the partitions and hosts are known.
    pub fn complete(self) -> Result<Self> {
        self.error.clone().map_or(Ok(self), |error| Err(anyhow::Error::msg(error)))
    }

    fn moves(&self) -> impl Iterator<Item = String> {
        let tenants = self.moving_tenants.iter().filter_map(
            |TenantSummary { name, partition, moving_from, .. }| {
                Some(format!("tenant {name}, from partition {} to {partition}", (*moving_from)?))
            },
        );
        let hosts = self.hosts.iter().filter_map(|HostRow { id, partition, moving_to, .. }| {
            Some(format!("host {id}, from partition {partition} to {}", (*moving_to)?))
        });
        tenants.chain(hosts)
    }

    fn add(&mut self, report: &Report, topology: &Topology) {
        self.moving_tenants.clone_from(&report.moving_tenants);
        let runs_a_seat = |partitions: &[PartitionReport]| {
            let hosts = || partitions.iter().flat_map(|report| &report.live).flat_map(|live| &live.hosts);
            let seats: u32 =
                hosts().filter(|host| host.condition == Condition::Serving).map(|host| host.seats).sum();
            let running: u32 = hosts().map(|host| host.running).sum();
            (running, f64::from(running) / f64::from(seats))
        };
        let (_, in_the_region) = runs_a_seat(&report.partitions);
        self.partitions.extend(report.partitions.iter().map(|partition| {
            let PartitionReport { id, epoch, owner, busiest, live, .. } = partition;
            let (running, here) = runs_a_seat(std::slice::from_ref(partition));
            let load = Some(here / in_the_region).filter(|load| load.is_finite());
            let (serving, tenants, leases_granted) = live
                .as_ref()
                .map(|live| (live.serving, live.tenants, live.leases_granted))
                .unwrap_or_default();
            let (id, epoch, owner, busiest) = (*id, *epoch, owner.clone(), busiest.clone());
            PartitionRow { id, owner, epoch, serving, tenants, leases_granted, running, load, busiest }
        }));
        let owners = || report.partitions.iter().filter_map(|partition| partition.live.as_ref());
        let known: BTreeMap<_, _> =
            owners().flat_map(|live| &live.hosts).map(|host| (host.host, host)).collect();
        for worker in topology.with_role(Role::Worker) {
            self.hosts.extend(worker.hosts.iter().map(|spec| {
                let sent_to = report.host_moves.get(&spec.id).copied();
                let on_roster =
                    report.partitions.iter().find(|partition| partition.roster.contains(&spec.id));
                let partition = on_roster.map(|partition| partition.id).or(sent_to).unwrap_or(spec.partition);
                let moving_to = sent_to.filter(|&to| to != partition);
                let host = known.get(&spec.id);
                let unknown = owners().any(|live| live.partition == partition).then_some(Condition::Outside);
                let (seats, resident, running) =
                    host.map(|host| (host.seats, host.resident, host.running)).unwrap_or_default();
                let condition = host.map(|host| host.condition).or(unknown);
                let (id, worker) = (spec.id, worker.name.clone());
                let order = report.host_orders.get(&id).copied();
                HostRow { id, partition, moving_to, worker, condition, order, seats, resident, running }
            }));
        }
    }

    fn print(&self) {
        let node = |node: &NodeRow| {
            let pid = node.pid.map_or("-".into(), |pid| pid.to_string());
            [node.name.clone(), node.machine.clone(), pid, word(&node.state), self.work_of(node)]
        };
        table::print(["NODE", "MACHINE", "PID", "STATE", ""], self.nodes.iter().map(node));
        println!();
        if let Some(error) = &self.error {
            return println!("Partitions are unknown: {error}");
        }
        let partition = |row: &PartitionRow| {
            let hosts = || self.hosts.iter().filter(|host| host.partition == row.id);
            let serving = hosts().filter(|host| host.condition == Some(Condition::Serving)).count();
            let busiest = row.busiest.iter().take(3).map(|it| format!("{} ({})", it.tenant, it.running));
            [
                row.id.to_string(),
                row.owner.clone().unwrap_or("-".into()),
                row.epoch.to_string(),
                if row.serving { "serving" } else { "not serving" }.into(),
                format!("{serving} of {}", hosts().count()),
                row.tenants.to_string(),
                row.running.to_string(),
                row.load.map_or("-".into(), |load| format!("{load:.1}x")),
                busiest.collect::<Vec<_>>().join(", "),
            ]
        };
        let heading =
            ["PARTITION", "OWNER", "EPOCH", "STATE", "HOSTS", "TENANTS", "RUNNING", "LOAD", "BUSIEST"];
        table::print(heading, self.partitions.iter().map(partition));
        self.moves().for_each(|what| println!("Moving: {what}"));
    }

    /// Hosts are summed by worker, as there may be thousands.
    fn work_of(&self, node: &NodeRow) -> String {
        let hosts: Vec<_> = self.hosts.iter().filter(|host| host.worker == node.name).collect();
        if hosts.is_empty() {
            return String::new();
        }
        let mut conditions = BTreeMap::<String, u32>::new();
        for host in &hosts {
            *conditions.entry(host.condition.as_ref().map_or("unknown".into(), word)).or_default() += 1;
        }
        let conditions: Vec<_> = conditions.iter().map(|(name, count)| format!("{count} {name}")).collect();
        let (resident, running) = hosts.iter().fold((0, 0), |sum, h| (sum.0 + h.resident, sum.1 + h.running));
        format!("hosts: {}; sandboxes: {resident}, {running} running", conditions.join(", "))
    }
}

/// An enum's name as `--json` gives it.
fn word(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap_or_default().replace('"', "")
}
