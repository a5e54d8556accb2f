//! `lanternfish zone`

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use model::{HostOrder, Release, Role};
use protocol::Condition;

use super::partitions::hand_over;
use super::status::{HostRow, NodeRow, Status};
use super::wait;
use super::workers::{give_order, once_missed, send_order};
use crate::folder::Folder;
use crate::machine::Health;
use crate::node::NodeVersion;
use crate::output::say;

/// A host that has had no owner for this long has ended its runs.
const FENCED_AFTER: Duration = Duration::from_secs(25);

#[derive(Subcommand)]
pub enum ZoneCommand {
    /// Drain a zone's workers, and hand its partitions to placement nodes elsewhere
    Drain(Zone),
    /// Let a drained or retired zone's workers serve again
    Resume(Zone),
    /// Retire a lost zone's workers, as soon as their runs must have ended: at most 25 s after the loss
    Retire(Zone),
}

#[derive(Args)]
pub struct Zone {
    /// As in the cluster file
    name: String,
    #[command(flatten)]
    folder: Folder,
}

impl ZoneCommand {
    pub async fn run(self) -> Result<()> {
        let (Zone { name, folder: Folder { dir } }, order, outcome) = match self {
            Self::Drain(zone) => (zone, Some(HostOrder::Drain), "is drained"),
            Self::Resume(zone) => (zone, None, "is resumed"),
            Self::Retire(zone) => (zone, Some(HostOrder::Retire), "is retired"),
        };
        let status = Status::gather(&dir).await?.complete()?;
        let zones: BTreeSet<_> = status.nodes.iter().filter_map(|node| node.zone.as_deref()).collect();
        ensure!(!zones.is_empty(), "the cluster has no zones; docs/zones.md says how to give it some");
        ensure!(
            zones.contains(&*name),
            "the cluster has no zone {name}, only {}",
            Vec::from_iter(zones).join(", ")
        );

        let is_inside = |node: &&NodeRow| node.zone.as_ref() == Some(&name);
        let inside =
            |role| status.nodes.iter().filter(is_inside).filter(move |it| it.role == role).map(|it| &it.name);
        let workers: BTreeSet<_> = inside(Role::Worker).collect();
        let mut hand_overs = Vec::new();
        if order == Some(HostOrder::Drain) {
            check_control_is_upgraded(&dir).await?;
            let is_heir = |node: &&NodeRow| {
                node.role == Role::Placement && node.state == Health::Ready && !is_inside(node)
            };
            let mut owners: Vec<_> = status.partitions.iter().filter_map(|row| row.owner.as_ref()).collect();
            for row in &status.partitions {
                if inside(Role::Placement).any(|node| row.owner.as_ref() == Some(node)) {
                    let owned = |node: &&NodeRow| owners.iter().filter(|owner| ***owner == node.name).count();
                    let heir = status.nodes.iter().filter(is_heir).min_by_key(owned);
                    let heir = &heir.context("no placement node in another zone is ready")?.name;
                    owners.push(heir);
                    hand_overs.push((row.id, heir.clone()));
                }
            }
        }
        if order == Some(HostOrder::Retire) {
            let status = once_missed(&dir, &workers).await?;
            until_fenced(&dir, &status, &workers).await?;
            give_order(&dir, &status, workers, order, false).await?;
        } else {
            give_order(&dir, &status, workers, order, false).await?;
        }
        for (partition, heir) in hand_overs {
            hand_over(&dir, partition, Some(heir), false).await?;
        }
        say!("Zone {name} {outcome}.");
        Ok(())
    }
}

/// Control judges whether the rest of the cluster can do without the zone, by its own release's rules.
async fn check_control_is_upgraded(dir: &Path) -> Result<()> {
    let ours = Release::current();
    for (node, version) in NodeVersion::ask_all(dir).await? {
        if let Some(NodeVersion { release, .. }) = version.filter(|_| node.role == Role::Control) {
            ensure!(
                release.protocol >= ours.protocol,
                "{} still runs {}; drain the zone with that release's program, or upgrade the control nodes first",
                node.name,
                release.number
            );
        }
    }
    Ok(())
}

/// A retired host's slots are free at once, and a zone that seems dead may only be cut off or paused. So its hosts are
/// drained first, which takes them off the roster only when they can have no runs.
async fn until_fenced(dir: &Path, status: &Status, workers: &BTreeSet<&String>) -> Result<()> {
    let is_ours = |host: &&HostRow| workers.contains(&host.worker) && host.order != Some(HostOrder::Retire);
    send_order(dir, status, is_ours, Some(HostOrder::Drain), true).await?;
    let began = Instant::now();
    let pending = |status: &Status| {
        let has_owner =
            |host: &HostRow| status.partitions.iter().any(|it| it.id == host.partition && it.serving);
        let may_have_runs = |host: &&HostRow| {
            host.condition != Some(Condition::Outside) && (has_owner(host) || began.elapsed() < FENCED_AFTER)
        };
        wait::for_hosts(status.hosts.iter().filter(is_ours).filter(may_have_runs))
    };
    wait::until_done(dir, wait::FOR_RUNS_TO_END, pending).await
}
