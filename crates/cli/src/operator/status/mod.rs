//! `lanternfish status`: what each node says of itself, and what each partition's owner says of its hosts.

mod print;
mod report;

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use clap::Args;
use model::api::{BucketStatus, TenantSummary};
use model::{Epoch, HostId, HostOrder, PartitionId, Role};
use protocol::Condition;
use serde::{Deserialize, Serialize};

use self::report::Report;
use crate::api::Api;
use crate::fan_out::{self, ask_all};
use crate::folder::Folder;
use crate::machine::{Entry, Health, Manifest};
use crate::node::NodeVersion;
use crate::output::Output;
use crate::plan::Plan;

#[derive(Args)]
pub struct StatusCommand {
    #[command(flatten)]
    folder: Folder,
    #[command(flatten)]
    output: Output,
}

impl StatusCommand {
    pub async fn run(self) -> Result<()> {
        let dir = &self.folder.dir;
        let (mut status, versions) = tokio::try_join!(Status::gather(dir), NodeVersion::ask_all(dir))?;
        let mut versions: HashMap<_, _> =
            versions.into_iter().filter_map(|(node, it)| Some((node.name, it?))).collect();
        status.cluster_version = versions.values().filter_map(|it| it.cluster_version).max();
        for node in &mut status.nodes {
            node.release = versions.remove(&node.name).map(|it| it.release.number);
        }
        self.output.print(&status, || status.print())
    }
}

#[derive(Default, Serialize)]
pub struct Status {
    /// This and each node's release are filled in only for `lanternfish status`.
    pub cluster_version: Option<model::ProtocolVersion>,
    pub nodes: Vec<NodeRow>,
    pub partitions: Vec<PartitionRow>,
    pub hosts: Vec<HostRow>,
    pub moving_tenants: Vec<TenantSummary>,
    pub bucket: Option<BucketStatus>,
    /// The placement nodes that answer control.
    #[serde(skip)]
    placement_nodes: Vec<String>,
    /// Why there are no partitions and hosts to show.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

#[derive(Serialize)]
pub struct NodeRow {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub zone: Option<String>,
    pub pid: Option<u32>,
    pub state: Health,
    pub release: Option<String>,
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

impl Status {
    /// It works while the control plane is down, when it is wanted most.
    pub async fn gather(dir: &Path) -> Result<Self> {
        let (manifest, operator) = (Manifest::read(dir)?, Api::operator(dir)?);
        let http = fan_out::client(crate::http_client::plain_http())?;
        let node_row = async |node: &Entry| NodeRow {
            name: node.name.clone(),
            role: node.role,
            machine: node.machine.clone(),
            zone: node.zone.clone(),
            pid: node
                .process
                .filter(|process| process.is_alive())
                .map(|process| process.pid)
                .or(node.outside_pid),
            state: node.health(&http).await,
            release: None,
        };
        let nodes = ask_all(manifest.nodes.iter().map(node_row));
        let (nodes, report) = tokio::join!(nodes, operator.get::<Report>("/lanternfish/v1/status"));
        Ok(match report {
            Ok(report) => Self {
                nodes,
                partitions: report.partition_rows(),
                hosts: report.host_rows(&Plan::read(dir)?.topology),
                moving_tenants: report.moving_tenants,
                bucket: report.bucket,
                placement_nodes: report.placement_nodes,
                cluster_version: None,
                error: None,
            },
            Err(error) => Self { nodes, error: Some(format!("{error:#}")), ..Self::default() },
        })
    }

    /// The workers that have left the cluster file, and still have hosts on a roster.
    pub fn removed_workers(&self) -> BTreeSet<&str> {
        self.hosts.iter().map(|host| &*host.worker).filter(|name| !self.has_node(name)).collect()
    }

    /// One that has left the cluster file, and still runs.
    pub fn removed_placement_node(&self) -> Option<&String> {
        self.placement_nodes.iter().find(|name| !self.has_node(name))
    }

    pub fn has_node(&self, name: &str) -> bool {
        self.nodes.iter().any(|node| node.name == name)
    }

    pub fn zones_of_hosts(&self) -> HashMap<HostId, &String> {
        let zones: HashMap<_, _> =
            self.nodes.iter().filter_map(|it| Some((&it.name, it.zone.as_ref()?))).collect();
        self.hosts.iter().filter_map(|host| Some((host.id, *zones.get(&host.worker)?))).collect()
    }

    /// Fails unless the partitions and hosts are known.
    pub fn complete(self) -> Result<Self> {
        self.error.clone().map_or(Ok(self), |error| Err(anyhow::Error::msg(error)))
    }
}

impl HostRow {
    pub fn is_serving(&self) -> bool {
        self.condition == Some(Condition::Serving)
    }
}
