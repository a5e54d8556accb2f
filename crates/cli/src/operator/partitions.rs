//! `lanternfish partition`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Subcommand};
use http::Method;
use model::api::TenantSummary;
use model::{HostId, PartitionId, Role};
use serde_json::json;

use super::status::{HostRow, Status};
use super::wait;
use crate::api::{Api, plain_name};
use crate::folder::Folder;
use crate::machine::Health;
use crate::output::say;

#[derive(Subcommand)]
pub enum PartitionCommand {
    /// Move a partition to another placement node. Invokes wait for the moment that it takes
    HandOver {
        partition: PartitionId,
        /// By default, the ready one that owns fewest
        #[arg(long, value_name = "NODE")]
        to: Option<String>,
        /// Even while one of its hosts is silent, which can stop functions with small limits for up to their timeouts
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        folder: Folder,
    },
    /// Move tenants or hosts into a partition, and wait until their runs elsewhere have ended
    #[command(after_help = "Examples:\n  lanternfish partition take 1 --tenant tollgate\n  \
                            lanternfish partition take 0 --host 7 --host 9")]
    #[command(group(ArgGroup::new("what").required(true).multiple(true)))]
    Take {
        partition: PartitionId,
        /// Its sandboxes are started afresh there
        #[arg(long = "tenant", value_name = "NAME", group = "what", value_parser = plain_name)]
        tenants: Vec<String>,
        /// It is drained first. `lanternfish status --json` lists them
        #[arg(long = "host", value_name = "ID", group = "what")]
        hosts: Vec<HostId>,
        #[command(flatten)]
        folder: Folder,
    },
}

impl PartitionCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::HandOver { partition, to, force, folder } => {
                hand_over(&folder.dir, partition, to, force).await
            }
            Self::Take { partition, tenants, hosts, folder } => {
                take_hosts(&folder.dir, partition, &hosts).await?;
                take_tenants(&folder.dir, partition, &tenants).await
            }
        }
    }
}

async fn take_hosts(dir: &Path, partition: PartitionId, hosts: &[HostId]) -> Result<()> {
    let (status, operator) = (Status::gather(dir).await?.complete()?, Api::operator(dir)?);
    for id in hosts {
        ensure!(status.hosts.iter().any(|host| host.id == *id), "the cluster has no host {id}");
    }
    if !hosts.is_empty() {
        let movers = json!({ "hosts": hosts, "zones": status.zones_of_hosts() });
        let path = format!("/lanternfish/v1/partitions/{partition}/hosts");
        let () = operator.call(Method::PUT, &path, &movers).await?;
    }
    // One that is drained or down joins the roster only when it serves again.
    let served = |id| status.hosts.iter().any(|host| host.id == id && host.is_serving());
    let pending = |status: &Status| {
        let is_there =
            |host: &HostRow| host.partition == partition && (host.is_serving() || !served(host.id));
        wait::for_hosts(status.hosts.iter().filter(|host| hosts.contains(&host.id) && !is_there(host)))
    };
    wait::until_done(dir, wait::FOR_RUNS_TO_END, pending).await?;
    hosts.iter().for_each(|id| say!("Host {id} is in partition {partition}."));
    Ok(())
}

const HOST_TIMEOUT: Duration = Duration::from_secs(10);

async fn take_tenants(dir: &Path, partition: PartitionId, tenants: &[String]) -> Result<()> {
    let operator = Api::operator(dir)?;
    // A host that stalls for 100 ms is out of service for as long, so one look is not enough.
    let serves =
        |status: &Status| status.hosts.iter().any(|host| host.partition == partition && host.is_serving());
    let deadline = Instant::now() + HOST_TIMEOUT;
    while !tenants.is_empty() && !serves(&Status::gather(dir).await?.complete()?) {
        ensure!(Instant::now() < deadline, "no host serves partition {partition}; see `lanternfish status`");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    for name in tenants {
        let path = format!("/lanternfish/v1/tenants/{name}/partition");
        let _: TenantSummary = operator.call(Method::PUT, &path, &json!({ "partition": partition })).await?;
    }
    let pending = |status: &Status| {
        let tenant = status.moving_tenants.iter().find(|tenant| tenants.contains(&tenant.name))?;
        Some(format!("{} to end its runs in partition {}", tenant.name, tenant.moving_from?))
    };
    wait::until_done(dir, wait::FOR_RUNS_TO_END, pending).await?;
    tenants.iter().for_each(|name| say!("{name} is in partition {partition}."));
    Ok(())
}

pub async fn hand_over(dir: &Path, partition: PartitionId, to: Option<String>, force: bool) -> Result<()> {
    let status = Status::gather(dir).await?.complete()?;
    let row = status.partitions.get(usize::from(partition.0)).context("there is no such partition")?;
    let owned =
        |name: &str| status.partitions.iter().filter(|row| row.owner.as_deref() == Some(name)).count();
    let ready =
        status.nodes.iter().filter(|node| node.role == Role::Placement && node.state == Health::Ready);
    let fits = |name: &&String| to.as_ref().map_or(row.owner.as_ref() != Some(name), |to| to == *name);
    let heir = ready.map(|node| &node.name).filter(fits).min_by_key(|name| owned(name));
    let heir = heir.context("no such placement node is ready to take it; see `lanternfish status`")?;

    let path = format!("/lanternfish/v1/partitions/{partition}");
    let () = Api::operator(dir)?.call(Method::PUT, &path, &json!({ "owner": heir, "force": force })).await?;
    let pending = |status: &Status| {
        let row = &status.partitions[usize::from(partition.0)];
        (!row.serving || row.owner.as_ref() != Some(heir)).then(|| format!("{heir} to serve"))
    };
    wait::until_done(dir, Duration::from_secs(30), pending).await?;
    say!("{heir} owns partition {partition}.");
    Ok(())
}
