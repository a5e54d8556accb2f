//! Restarting a cluster's nodes one at a time. Each drains itself on SIGTERM.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use model::{ProtocolVersion, Release, Role};

use super::agent::Request;
use super::gate::{self, Gate, Purpose};
use super::machines::Machines;
use crate::files;
use crate::folder::Folder;
use crate::machine::Health;
use crate::node::NodeVersion;
use crate::operator::Status;
use crate::output::say;
use crate::plan::Plan;

/// The roles that keep nothing go first, so that a bad release is found before it has touched a store.
const ORDER: [Role; 7] =
    [Role::Frontend, Role::Worker, Role::Placement, Role::Dispatcher, Role::Control, Role::Nats, Role::Etcd];

#[derive(Args)]
pub struct Rollout {
    #[command(flatten)]
    pub(super) folder: Folder,
    #[command(flatten)]
    pub(super) machines: Machines,
    /// How long to wait for the cluster to be healthy, before each node and at the end
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    /// Also restart a node that no other can stand in for, although invokes then fail
    #[arg(long)]
    allow_downtime: bool,
    /// To roll back out of an outage: don't try the bucket, and wait for a healthy cluster only before the stores and at the end
    #[arg(long)]
    force: bool,
}

impl Rollout {
    /// Returns the cluster version.
    pub async fn run(&self) -> Result<ProtocolVersion> {
        let _alone = lock(&self.folder.dir)?;
        let cluster_version = self.check().await?;
        self.restart_outdated(Purpose::Upgrade).await?;
        Ok(cluster_version)
    }

    /// Fails unless this program can take the running one's place without a stop. Returns the cluster version.
    pub(super) async fn check(&self) -> Result<ProtocolVersion> {
        let versions = NodeVersion::ask_all(&self.folder.dir).await?;
        let cluster_version = versions.iter().filter_map(|(_, it)| it.as_ref()?.cluster_version).max().context(
            "no node tells the cluster version. Either the cluster is down, or it runs 0.1.0, which must be stopped for \
             an upgrade (see CHANGELOG.md)",
        )?;
        Release::current().check_can_join(cluster_version).map_err(anyhow::Error::msg)?;
        let status = Status::gather(&self.folder.dir).await?;
        gate::check_removed_workers_have_left(&status)?;
        if let Some(reason) = lacks_redundancy(&status).filter(|_| !self.allow_downtime) {
            bail!("invokes would fail, because {reason}. Add another, or give --allow-downtime");
        }
        if let Some(name) = status.removed_placement_node().filter(|_| !self.allow_downtime) {
            bail!(
                "invokes could fail, because {name} has left the cluster file and can still own a partition. Stop it, \
                 or give --allow-downtime"
            );
        }
        Ok(cluster_version)
    }

    pub(super) async fn restart_outdated(&self, purpose: Purpose) -> Result<()> {
        let dir = &self.folder.dir;
        let status = Status::gather(dir).await?;
        let mut nodes: Vec<_> = gate::nodes_in_service(&status).collect();
        let names = nodes.iter().map(|node| node.machine.as_str());
        let request = |_: &str| Ok(Request::ListOutdated { try_bucket: !self.force });
        let outdated = self.machines.ask_each(dir, names, request).await.context("no node was restarted")?;
        nodes.retain(|node| outdated.contains(&node.name));
        let mut gate = Gate::new(dir, purpose, outdated, Duration::from_secs(self.timeout.into())).await?;
        // In a rollback, the node that failed must not wait for the cluster to be healthy.
        let is_broken = |state| matches!(state, Health::Down | Health::Waiting);
        nodes.sort_by_key(|node| {
            (
                !is_broken(node.state),
                node.state == Health::Ready,
                ORDER.iter().position(|role| *role == node.role),
            )
        });
        let broken = nodes.iter().take_while(|node| is_broken(node.state)).count();
        // Those may need one another to become ready, and the stores most of all.
        nodes[..broken].sort_by_key(|node| node.role);
        for (done, node) in nodes.iter().enumerate() {
            let restart = async {
                if done >= broken && (!self.force || node.role.is_engine()) {
                    gate.until_healthy(Some(&node.name), node.role.is_engine()).await?;
                }
                let request = Request::Restart { node: node.name.clone(), wait: done >= broken };
                self.machines.ask(dir, &node.machine, request).await
            };
            restart.await.with_context(|| {
                format!(
                    "stopped at {}, after {done} of {} nodes. Mend the cause and run this again, or roll back with the \
                     earlier program's `upgrade apply`",
                    node.name,
                    nodes.len()
                )
            })?;
            say!("Restarted {} ({} of {}).", node.name, done + 1, nodes.len());
            gate.restarted(node).await;
        }
        gate.until_healthy(None, true).await
    }
}

/// Two rollouts at once could stop two stores.
pub fn lock(dir: &Path) -> Result<File> {
    Plan::read(dir)?;
    let file = files::open_private(&dir.join(".upgrade.lock"), File::options().write(true))?;
    ensure!(file.try_lock().is_ok(), "another command is restarting this cluster's nodes");
    Ok(file)
}

fn lacks_redundancy(status: &Status) -> Option<String> {
    let is_alone = |role: &Role| status.nodes.iter().filter(|node| node.role == *role).count() == 1;
    let role = [Role::Frontend, Role::Placement].into_iter().find(is_alone);
    let lone_worker = status.partitions.iter().find_map(|partition| {
        let mut hosts =
            status.hosts.iter().filter(|host| host.partition == partition.id && host.order.is_none());
        let worker = &hosts.next()?.worker;
        hosts
            .all(|host| host.worker == *worker)
            .then(|| format!("{worker} is partition {}'s only worker", partition.id))
    });
    role.map(|role| format!("there is only one {role} node")).or(lone_worker)
}
