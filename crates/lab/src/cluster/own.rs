//! Starting a cluster for one run, and leaving nothing of it behind.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::process::{self, Stdio};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::process::Command;

use super::{Cluster, Network, run};

/// The cluster that a scenario needs.
#[derive(Clone, Debug)]
pub struct Shape {
    pub simulated: bool,
    pub frontends: usize,
    pub frontend_threads: usize,
    pub placements: usize,
    pub partitions: usize,
    pub dispatchers: usize,
    pub workers: usize,
    pub hosts_per_worker: usize,
    /// Gives each node a [network namespace](super::network), so that links can be cut.
    pub separate_machines: bool,
    /// More workers, numbered after the others, that have one host each. They need separate machines.
    pub lone_hosts: usize,
    /// The nodes of each role are dealt round this many zones, if any. They need separate machines.
    pub zones: usize,
    /// Each is `NAME=VALUE`, as for `lanternfish up --set`.
    pub settings: Vec<String>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            simulated: false,
            frontends: 2,
            frontend_threads: 2,
            placements: 2,
            partitions: 1,
            dispatchers: 2,
            workers: 4,
            hosts_per_worker: 1,
            separate_machines: false,
            lone_hosts: 0,
            zones: 0,
            settings: Vec::new(),
        }
    }
}

/// Stops the cluster when dropped.
pub struct OwnCluster {
    program: PathBuf,
    pub dir: PathBuf,
    pub(super) network: Option<Network>,
    /// The nodes' logs are worth keeping until the run is known to have passed.
    pub keep_files: bool,
}

impl Cluster {
    pub async fn start(shape: &Shape, program: PathBuf) -> Result<Self> {
        if shape.separate_machines {
            super::network::enter()?;
        }
        let dir = tempfile::Builder::new().prefix("lanternfish-lab-").tempdir()?.keep();
        let mut own = OwnCluster { program, dir, network: None, keep_files: true };
        if shape.separate_machines {
            own.configure(shape).await?
        } else {
            own.up(shape).await?
        }
        let attached = Self::attach(&own.dir.join("cluster.json"))?;
        let cluster = Self { own: Some(own), ..attached };
        if shape.separate_machines {
            let start = async |node| {
                cluster.lanternfish_on(&node, "machine bootstrap").await?;
                cluster.lanternfish_on(&node, "machine start").await?;
                cluster.lanternfish_on(&node, "machine wait").await
            };
            try_join_all(cluster.nodes()?.into_iter().map(start)).await?;
            cluster.until_serving().await?;
        }
        Ok(cluster)
    }
}

impl OwnCluster {
    async fn up(&self, shape: &Shape) -> Result<()> {
        let Shape { frontends, placements, partitions, dispatchers, workers, hosts_per_worker, .. } = shape;
        let arguments = format!(
            "up --detach --port 0 --frontends {frontends} --placements {placements} --partitions {partitions} \
             --dispatchers {dispatchers} --workers {workers} --hosts-per-worker {hosts_per_worker} --set {}",
            shape.all_settings().join(" --set ")
        );
        run(Command::new(&self.program).args(arguments.split_whitespace()).arg("--dir").arg(&self.dir)).await
    }

    /// Lays out a cluster of many machines, as `docs/operations.md` does, with one node on each.
    async fn configure(&mut self, shape: &Shape) -> Result<()> {
        let Shape { partitions, workers, hosts_per_worker, .. } = *shape;
        let counts = [
            ("etcd", 3),
            ("nats", 3),
            ("control", 2),
            ("placement", shape.placements),
            ("frontend", shape.frontends),
            ("dispatcher", shape.dispatchers),
            ("worker", workers + shape.lone_hosts),
        ];
        let settings = shape.all_settings().join("\n");
        let mut file = format!(
            "region = 'lab-1'\npartitions = {partitions}\nhosts_per_worker = {hosts_per_worker}\n[settings]\n{settings}\n"
        );
        // These machines share this computer's disk.
        writeln!(file, "bucket.shared_folder = {:?}", self.dir)?;
        let network = self.network.insert(Network::new().await?);
        for (role, number) in
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |number| (role, number)))
        {
            let name = format!("{role}-{number}");
            let address = network.add_machine(&name).await?;
            writeln!(file, "[[machine]]\nname = '{name}'\naddress = '{address}'\nnodes = ['{name}']")?;
            if let Some(zone) = number.checked_rem(shape.zones) {
                writeln!(file, "zone = 'zone-{zone}'")?;
            }
            if role == "worker" && number >= workers {
                writeln!(file, "hosts_per_worker = 1")?;
            }
        }
        let path = self.dir.join("cluster.toml");
        fs::write(&path, file)?;
        run(Command::new(&self.program).arg("configure").arg(path).arg("--dir").arg(&self.dir)).await
    }
}

impl Shape {
    /// A later setting replaces an earlier one of the same name.
    fn all_settings(&self) -> Vec<String> {
        let ours =
            [format!("frontend_threads={}", self.frontend_threads), "frontend_requires_tls=false".into()];
        let named =
            ours.iter().chain(&self.settings).map(|setting| (setting.split('=').next(), setting.clone()));
        named.collect::<std::collections::BTreeMap<_, _>>().into_values().collect()
    }
}

impl Drop for OwnCluster {
    fn drop(&mut self) {
        let dirs = match fs::read_dir(self.dir.join("machines")) {
            Ok(machines) => machines.flatten().map(|machine| machine.path()).collect(),
            Err(_) => vec![self.dir.clone()],
        };
        let down = |dir| {
            process::Command::new(&self.program)
                .args(["down", "--dir"])
                .arg(dir)
                .stdout(Stdio::null())
                .spawn()
        };
        let downs: Vec<_> = dirs.iter().map(down).collect();
        let stopped =
            downs.into_iter().flatten().flat_map(|mut down| down.wait()).filter(|status| status.success());
        if stopped.count() < dirs.len() || self.keep_files || fs::remove_dir_all(&self.dir).is_err() {
            eprintln!("The cluster's files and logs are in {}", self.dir.display());
        }
    }
}
