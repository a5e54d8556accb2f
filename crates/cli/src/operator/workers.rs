//! `lanternfish worker`

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use http::Method;
use model::HostOrder;
use protocol::Condition;
use serde_json::json;

use super::status::{HostRow, Status};
use super::wait;
use crate::api::Api;
use crate::folder::Folder;
use crate::machine::Health;
use crate::output::say;

/// A dead worker's process is gone, and its hosts count as silent, within this time.
const MISSED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum WorkerCommand {
    /// Give workers no more invokes, and wait until their runs have ended
    Drain {
        #[command(flatten)]
        workers: Workers,
        /// Even if that leaves tenants without a host, or with most of their hosts in one zone
        #[arg(long)]
        force: bool,
    },
    /// Let drained or retired workers serve again
    Resume(Workers),
    /// Free dead workers' slots at once. If one is only paused or cut off, limits can be exceeded for 25 s
    Retire(Workers),
}

#[derive(Args)]
pub struct Workers {
    /// Such as worker-0
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    #[command(flatten)]
    folder: Folder,
}

impl WorkerCommand {
    pub async fn run(self) -> Result<()> {
        let force = matches!(self, Self::Drain { force: true, .. });
        let (Workers { names, folder: Folder { dir } }, order) = match self {
            Self::Drain { workers, .. } => (workers, Some(HostOrder::Drain)),
            Self::Resume(workers) => (workers, None),
            Self::Retire(workers) => (workers, Some(HostOrder::Retire)),
        };
        let workers = names.iter().collect();
        let status = match order {
            Some(HostOrder::Retire) => once_missed(&dir, &workers).await?,
            _ => Status::gather(&dir).await?.complete()?,
        };
        give_order(&dir, &status, workers, order, force).await
    }
}

/// The status once these workers may be retired. One that has just been killed or cut off is given time to be missed.
pub async fn once_missed(dir: &Path, workers: &BTreeSet<&String>) -> Result<Status> {
    let deadline = Instant::now() + MISSED_WITHIN;
    loop {
        let status = Status::gather(dir).await?.complete()?;
        let checked = workers.iter().try_for_each(|name| check_order(&status, name, Some(HostOrder::Retire)));
        let is_known = |name: &String| status.hosts.iter().any(|host| host.worker == *name);
        let is_ready =
            |name: &String| status.nodes.iter().any(|it| it.name == *name && it.state == Health::Ready);
        let may_change = workers.iter().all(|name| is_known(name) && !is_ready(name));
        if checked.is_ok() || !may_change || Instant::now() > deadline {
            return checked.map(|()| status);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Gives the order to none of the workers unless it suits them all, and waits until it has been carried out.
pub async fn give_order(
    dir: &Path,
    status: &Status,
    mut workers: BTreeSet<&String>,
    order: Option<HostOrder>,
    force: bool,
) -> Result<()> {
    let mut not_started = Vec::new();
    for &name in &workers {
        check_order(status, name, order)?;
        not_started.extend((order.is_none() && !answers(status, name)).then_some(name));
    }

    send_order(dir, status, |host| workers.contains(&host.worker), order, force).await?;
    for name in not_started {
        say!("{name} will serve once it is started.");
        workers.remove(name);
    }
    let (wanted, outcome) = match order {
        Some(HostOrder::Drain) => (Condition::Outside, "is drained, and can be stopped"),
        Some(HostOrder::Retire) => (Condition::Outside, "is retired"),
        None => (Condition::Serving, "serves"),
    };
    let is_pending = |host: &&HostRow| workers.contains(&host.worker) && host.condition != Some(wanted);
    let pending = |status: &Status| wait::for_hosts(status.hosts.iter().filter(is_pending));
    wait::until_done(dir, wait::FOR_RUNS_TO_END, pending).await?;
    workers.into_iter().for_each(|name| say!("{name} {outcome}."));
    Ok(())
}

fn check_order(status: &Status, name: &str, order: Option<HostOrder>) -> Result<()> {
    let mut hosts = status.hosts.iter().filter(|host| host.worker == name).peekable();
    ensure!(hosts.peek().is_some(), "the cluster has no worker named {name}");
    let is_heard = |host: &HostRow| matches!(host.condition, Some(Condition::Serving | Condition::Shunned));
    let has_process = status.nodes.iter().any(|node| node.name == name && node.pid.is_some());
    // One that has left the cluster file may be out of the operator's hands, and never finish a drain.
    let runs = answers(status, name) || has_process || status.has_node(name) && hosts.any(is_heard);
    ensure!(!runs || order != Some(HostOrder::Retire), "{name} is still running; drain it instead");
    Ok(())
}

pub async fn send_order(
    dir: &Path,
    status: &Status,
    is_meant: impl Fn(&&HostRow) -> bool,
    order: Option<HostOrder>,
    force: bool,
) -> Result<()> {
    let hosts = Vec::from_iter(status.hosts.iter().filter(is_meant).map(|host| host.id));
    let body = json!({ "hosts": hosts, "order": order, "zones": status.zones_of_hosts(), "force": force });
    Api::operator(dir)?.call(Method::PUT, "/lanternfish/v1/hosts", &body).await
}

fn answers(status: &Status, name: &str) -> bool {
    status.nodes.iter().any(|node| node.name == name && matches!(node.state, Health::Ready | Health::Waiting))
}
