//! `lanternfish worker` and `partition`: each gives an order, and waits until the owners have carried it out.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use http::Method;
use lease::message::Condition;
use model::{HostOrder, PartitionId, Role};
use serde_json::json;

use super::status::{HostRow, Status};
use crate::api::Api;
use crate::machine::Health;
use crate::{Folder, NodeIn};

/// The longest that a run may take, with time to spare.
const PATIENCE: Duration = Duration::from_secs(960);

#[derive(Subcommand)]
pub enum WorkerCommand {
    /// Give a worker no more invokes, and wait until its runs have ended
    Drain(NodeIn),
    /// Let a drained or retired worker serve again
    Resume(NodeIn),
    /// Free a dead worker's slots at once. If it is only paused or cut off, limits can be exceeded
    Retire(NodeIn),
}

impl WorkerCommand {
    pub async fn run(self) -> Result<()> {
        let (NodeIn { name, folder: Folder { dir } }, order, outcome) = match self {
            Self::Drain(worker) => (worker, Some(HostOrder::Drain), "is drained, and can be stopped"),
            Self::Resume(worker) => (worker, None, "serves"),
            Self::Retire(worker) => (worker, Some(HostOrder::Retire), "is retired"),
        };
        let status = Status::gather(&dir).await?.complete()?;
        let is_its = |host: &&HostRow| host.worker == name;
        let hosts: Vec<_> = status.hosts.iter().filter(is_its).collect();
        ensure!(!hosts.is_empty(), "the cluster has no worker named {name}");
        let node = status.nodes.iter().find(|node| node.name == name);
        let answers = node.is_some_and(|node| matches!(node.state, Health::Ready | Health::Waiting));
        if order == Some(HostOrder::Retire) {
            let is_heard =
                |host: &&HostRow| matches!(host.condition, Some(Condition::Serving | Condition::Shunned));
            let runs = answers || node.is_some_and(|node| node.pid.is_some()) || hosts.iter().any(is_heard);
            ensure!(!runs, "{name} is still running; drain it instead");
        }

        let operator = Api::operator(&dir)?;
        for host in hosts {
            let path = format!("/lanternfish/v1/hosts/{}", host.id);
            let () = operator.call(Method::PUT, &path, &json!({ "order": order })).await?;
        }
        if order.is_none() && !answers {
            println!("{name} will serve once it is started.");
            return Ok(());
        }
        let wanted = if order.is_some() { Condition::Outside } else { Condition::Serving };
        let pending = |status: &Status| {
            let left: Vec<_> =
                status.hosts.iter().filter(is_its).filter(|h| h.condition != Some(wanted)).collect();
            let runs: u32 = left.iter().map(|host| host.running).sum();
            (!left.is_empty()).then(|| format!("{} host(s) with {runs} run(s)", left.len()))
        };
        wait(&dir, PATIENCE, pending).await?;
        println!("{name} {outcome}.");
        Ok(())
    }
}

#[derive(Subcommand)]
pub enum PartitionCommand {
    /// Move a partition to another placement node. Invokes wait for the moment that it takes
    HandOver {
        partition: PartitionId,
        /// By default, the ready one that owns fewest
        #[arg(long, value_name = "NODE")]
        to: Option<String>,
        #[command(flatten)]
        folder: Folder,
    },
}

impl PartitionCommand {
    pub async fn run(self) -> Result<()> {
        let Self::HandOver { partition, to, folder: Folder { dir } } = self;
        let status = Status::gather(&dir).await?.complete()?;
        let row = status.partitions.get(usize::from(partition.0)).context("there is no such partition")?;
        let owned =
            |name: &str| status.partitions.iter().filter(|row| row.owner.as_deref() == Some(name)).count();
        let ready =
            status.nodes.iter().filter(|node| node.role == Role::Placement && node.state == Health::Ready);
        let fits = |name: &&String| to.as_ref().map_or(row.owner.as_ref() != Some(name), |to| to == *name);
        let heir = ready.map(|node| &node.name).filter(fits).min_by_key(|name| owned(name));
        let heir = heir.context("no such placement node is ready to take it; see `lanternfish status`")?;

        let path = format!("/lanternfish/v1/partitions/{partition}");
        let () = Api::operator(&dir)?.call(Method::PUT, &path, &json!({ "owner": heir })).await?;
        let pending = |status: &Status| {
            let row = &status.partitions[usize::from(partition.0)];
            (!row.serving || row.owner.as_ref() != Some(heir)).then(|| format!("{heir} to serve"))
        };
        wait(&dir, Duration::from_secs(30), pending).await?;
        println!("{heir} owns partition {partition}.");
        Ok(())
    }
}

/// Tells what is pending whenever that changes, until nothing is.
async fn wait(dir: &Path, patience: Duration, pending: impl Fn(&Status) -> Option<String>) -> Result<()> {
    let (deadline, mut said) = (Instant::now() + patience, String::new());
    loop {
        let what = match Status::gather(dir).await?.complete() {
            Ok(status) => pending(&status),
            Err(error) => Some(format!("the cluster to answer ({error})")),
        };
        let Some(what) = what else { return Ok(()) };
        ensure!(Instant::now() < deadline, "the order stands, but this gave up waiting for {what}");
        if what != said {
            eprintln!("Waiting for {what}");
            said = what;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}
