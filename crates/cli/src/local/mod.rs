//! `lanternfish up`: a cluster file with one machine, whose folder is the cluster's own.

mod example;
mod wait;

use std::path::Path;
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use engines::gate::Permit;
use model::{Node, Role};
use protocol::Condition;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::sleep;

use crate::folder::Folder;
use crate::machine::{Entry, Machine, Manifest};
use crate::operator::{HostRow, Status};
use crate::output::say;
use crate::ownership::Kind;
use crate::plan::{ClusterFile, LOCAL_MACHINE, MachineEntry, OPERATOR_KEY_FILE, Plan, Ports, Secrets, claim};
use crate::{files, node, operator};

/// Exists until the nodes have been restarted for more partitions.
const NEW_PARTITIONS_FILE: &str = ".new-partitions";

/// What isn't given stays as it was the last time.
#[derive(Args)]
pub struct Up {
    #[command(flatten)]
    folder: Folder,
    /// Return once the cluster serves, and leave it running
    #[arg(long)]
    detach: bool,
    /// Also deploy an example function, and print how to invoke it
    #[arg(long)]
    example: bool,
    /// The first front-end's port; 0 picks free ones [default: 9001]
    #[arg(long)]
    port: Option<u16>,
    /// The region in its ARNs and signatures, which can't be changed later [default: local-1]
    #[arg(long, value_name = "NAME", value_parser = crate::api::plain_name)]
    region: Option<String>,
    /// [default: 2]
    #[arg(long, value_name = "N", help_heading = "Size")]
    frontends: Option<u16>,
    /// Each can own any partition [default: 2]
    #[arg(long, value_name = "N", help_heading = "Size")]
    placements: Option<u16>,
    /// [default: 2]
    #[arg(long, value_name = "N", help_heading = "Size")]
    partitions: Option<u16>,
    /// [default: 4]
    #[arg(long, value_name = "N", help_heading = "Size")]
    workers: Option<u16>,
    /// [default: one in each partition]
    #[arg(long, value_name = "N", help_heading = "Size")]
    hosts_per_worker: Option<u16>,
    /// [default: 2]
    #[arg(long, value_name = "N", help_heading = "Size")]
    dispatchers: Option<u16>,
    /// Deal the nodes round this many zones, named zone-0 and so on, to try the loss of one. A new cluster then has two workers in each [default: 0]
    #[arg(long, value_name = "N", help_heading = "Size", value_parser = clap::value_parser!(u16).range(..=16))]
    zones: Option<u16>,
    /// Sandboxes on each host [default: 400]
    #[arg(long, value_name = "N", help_heading = "Size")]
    seats: Option<u16>,
    /// Change a setting, such as keep_alive_s=60; docs/settings.md lists them
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_setting)]
    set: Vec<(String, toml::Value)>,
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let interrupted = interruption()?;
        let machine = self.configure().await?;
        let mut children = Vec::new();
        let serve = async {
            machine.finish_stopping()?;
            machine.stop(|node| machine.has_lost(node))?;
            let mark = machine.dir.join(NEW_PARTITIONS_FILE);
            if mark.exists() {
                restart_for_new_partitions(&machine).await?;
                std::fs::remove_file(mark)?;
            }
            children = machine.start(|_| true)?;
            let manifest = machine.manifest()?;
            wait::until_serving(&machine).await?;
            say!("Lanternfish serves at {}", manifest.endpoints.join(" and "));
            if let Some(endpoint) = manifest.endpoints.first() {
                let key = machine.dir.join(OPERATOR_KEY_FILE);
                say!(
                    "The console is at {endpoint}/console/, for a tenant's key or the one in {}",
                    key.display()
                );
            }
            if self.example {
                example::offer(&machine.dir, &manifest).await?;
            }
            if !self.detach {
                say!("Logs are in {}. Ctrl-C stops it.", machine.dir.join("logs").display());
                outlive(&machine, &mut children).await?;
            }
            Ok(())
        };
        let outcome = tokio::select! {
            outcome = serve => outcome,
            never = operator::show_progress() => never,
            () = interrupted => if self.detach { Err(anyhow::anyhow!("interrupted")) } else { Ok(()) },
        };
        if outcome.is_err() || !self.detach {
            // A failure to add to a running cluster is no reason to end the rest of it.
            let is_ours = |node: &Entry| {
                node.process.is_some_and(|process| children.iter().any(|child| child.id() == process.pid))
            };
            machine.stop(|node| outcome.is_ok() || is_ours(node))?;
            reap(&mut children);
        }
        outcome
    }

    async fn configure(&self) -> Result<Machine> {
        node::engine_path("etcd")?;
        node::engine_path("nats-server")?;
        let dir = &std::path::absolute(&self.folder.dir)?;
        let _claim = claim(dir, Kind::Local)?;
        let path = dir.join("cluster.toml");
        let is_new = !Machine::is_in(dir);
        let mut file = self.amend(if is_new { default_file() } else { read_local_file(&path)? }, is_new);
        if let Some(region) = &self.region {
            ensure!(
                is_new || *region == file.region,
                "this cluster's region is {}, which its ARNs name",
                file.region
            );
            file.region.clone_from(region);
        }
        if !is_new {
            let machine = Machine::open(dir)?;
            machine.check_cluster_version()?;
            check_dropped_workers_have_left(&machine, &file).await?;
            if machine.topology.partitions < file.partitions {
                files::replace(&dir.join(NEW_PARTITIONS_FILE), "")?;
            }
        }
        let (plan, secrets) = (Plan::make(&file, dir, Ports::FreeHere)?, Secrets::open(dir)?);
        files::replace(&path, toml::to_string_pretty(&file)?)?;
        for node in plan.topology.with_role(Role::Etcd).filter(|_| is_new) {
            Permit::Bootstrap.grant(&Machine::data_dir_in(dir, &node.name))?;
        }
        // This comes last, since the cluster is then no longer new.
        plan.write_machine(LOCAL_MACHINE, &secrets, dir)
    }

    fn amend(&self, mut file: ClusterFile, is_new: bool) -> ClusterFile {
        file.partitions = self.partitions.unwrap_or(file.partitions);
        file.hosts_per_worker = self.hosts_per_worker.or(file.hosts_per_worker);
        file.settings.extend(self.seats.map(|seats| ("sandboxes_per_host".into(), i64::from(seats).into())));
        file.settings.extend(self.set.clone());
        let machine = &mut file.machines[0];
        machine.port = self.port.unwrap_or(machine.port);
        machine.simulated_zones = self.zones.or(machine.simulated_zones).filter(|&zones| zones > 0);
        let two_in_each_zone = machine.simulated_zones.filter(|_| is_new).map(|zones| 2 * zones);
        for (role, count) in [
            (Role::Frontend, self.frontends),
            (Role::Placement, self.placements),
            (Role::Worker, self.workers.or(two_in_each_zone)),
            (Role::Dispatcher, self.dispatchers),
        ] {
            if let Some(count) = count {
                machine.nodes.retain(|name| !name.starts_with(role.name()));
                machine.nodes.extend(names(role, count));
            }
        }
        file
    }
}

/// The smallest cluster that survives the loss of any one node.
pub fn default_file() -> ClusterFile {
    let count = |role| match role {
        Role::Etcd | Role::Nats => 3,
        Role::Worker => 4,
        _ => 2,
    };
    let machine = MachineEntry {
        name: LOCAL_MACHINE.into(),
        address: "127.0.0.1".into(),
        zone: None,
        simulated_zones: None,
        port: MachineEntry::usual_port(),
        hosts_per_worker: None,
        nodes: Role::ALL.into_iter().flat_map(|role| names(role, count(role))).collect(),
    };
    let (region, settings) = ("local-1".into(), toml::Table::new());
    ClusterFile { region, partitions: 2, hosts_per_worker: None, settings, machines: vec![machine] }
}

/// A worker that is dropped while its hosts are on a roster can't be retired any more, and without half of its roster
/// a partition gets no owner.
async fn check_dropped_workers_have_left(machine: &Machine, file: &ClusterFile) -> Result<()> {
    let workers = machine.nodes().filter(|node| node.role == Role::Worker);
    let dropped: Vec<_> = workers.filter(|node| !file.machines[0].nodes.contains(&node.name)).collect();
    if dropped.is_empty() {
        return Ok(());
    }
    let status = Status::gather(&machine.dir).await.and_then(Status::complete);
    for Node { name, .. } in dropped {
        let has_left = |host: &HostRow| host.order.is_some() && host.condition == Some(Condition::Outside);
        ensure!(
            status.as_ref().is_ok_and(|it| it.hosts.iter().filter(|host| host.worker == *name).all(has_left)),
            "this would drop {name}; with the cluster running, first run `lanternfish worker drain {name}`"
        );
    }
    Ok(())
}

/// Placement and control nodes read the number of partitions when they start.
async fn restart_for_new_partitions(machine: &Machine) -> Result<()> {
    for node in machine.manifest()?.nodes {
        if node.is_running() && matches!(node.role, Role::Placement | Role::Control) {
            crate::machine_commands::restart(machine, &node.name).await?;
        }
    }
    Ok(())
}

fn read_local_file(path: &Path) -> Result<ClusterFile> {
    let file = path.exists().then(|| ClusterFile::read(path)).transpose()?;
    file.filter(|file| matches!(&file.machines[..], [only] if only.name == LOCAL_MACHINE))
        .context("this folder is one machine of many; start its nodes with `lanternfish machine start`")
}

fn names(role: Role, count: u16) -> impl Iterator<Item = String> {
    (0..count).map(move |number| format!("{role}-{number}"))
}

fn parse_setting(text: &str) -> Result<(String, toml::Value)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.into(), value.parse().unwrap_or_else(|_| value.into())))
}

/// Returns when no node is left, as after `lanternfish down`.
async fn outlive(machine: &Machine, children: &mut Vec<Child>) -> Result<()> {
    while Manifest::read(&machine.dir)?
        .nodes
        .iter()
        .any(|node| node.is_running() || node.outside_pid.is_some())
    {
        sleep(Duration::from_millis(100)).await;
        reap(children);
    }
    Ok(())
}

fn reap(children: &mut Vec<Child>) {
    children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
}

/// Listens from this call on, so that no signal can end this process while it has nodes to stop.
fn interruption() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}
