//! The cluster under test, driven through the `lanternfish` program and its API as an operator would.

pub mod network;
mod own;
mod status;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use model::{KeyPair, Role};
use network::Network;
pub use own::{OwnCluster, Shape};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
pub use status::{HostStatus, Partition};
use tokio::process::Command;

use crate::api::Api;
use crate::histogram::Histogram;
use crate::load::Trust;
use crate::{clock, cpu};

const SERVING_TIMEOUT_S: f64 = 120.0;

pub struct Cluster {
    pub api: Api,
    pub operator: KeyPair,
    /// Its `cluster.json`.
    file: PathBuf,
    /// Set if the lab started it, and so must stop it.
    pub own: Option<OwnCluster>,
}

#[derive(Deserialize)]
struct Manifest {
    region: String,
    endpoints: Vec<String>,
    binary: PathBuf,
    nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub zone: Option<String>,
    pub metrics: String,
    pub ready: String,
    /// These two are known only for a node on this machine.
    pub pid: Option<i32>,
    pub data_dir: Option<PathBuf>,
    /// What to give `lanternfish` as `--dir` for this node.
    #[serde(skip)]
    pub dir: PathBuf,
}

impl Cluster {
    /// The operator's key must be beside the file.
    pub fn attach(file: &Path) -> Result<Self> {
        let Manifest { region, endpoints, .. } = read_json(file)?;
        let host = |url: &String| {
            url.strip_prefix("http://").map(str::to_owned).context("the lab needs http:// endpoints")
        };
        let api = Api::new(region, endpoints.iter().map(host).collect::<Result<_>>()?);
        let operator = read_json(&file.with_file_name("operator.json"))?;
        Ok(Self { api, operator, file: std::path::absolute(file)?, own: None })
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        let locate = |node: Node| {
            if self.network().is_none() {
                return Ok(Node { dir: self.file.with_file_name(""), ..node });
            }
            // A machine lists its one node, with its pid, once it has been started.
            let dir = self.file.with_file_name("machines").join(&node.machine);
            let listing = dir.join("cluster.json");
            let started = if listing.exists() { read_json::<Manifest>(&listing)?.nodes.pop() } else { None };
            Ok(Node { dir, ..started.unwrap_or(node) })
        };
        read_json::<Manifest>(&self.file)?.nodes.into_iter().map(locate).collect()
    }

    pub fn node(&self, name: &str) -> Result<Node> {
        let found = self.nodes()?.into_iter().find(|node| node.name == name);
        found.with_context(|| format!("there is no {name}"))
    }

    pub fn with_role(&self, role: Role) -> Result<Vec<Node>> {
        Ok(self.nodes()?.into_iter().filter(|node| node.role == role).collect())
    }

    /// The names of all nodes that have one of these roles.
    pub fn names(&self, roles: &[Role]) -> Result<Vec<String>> {
        let chosen = self.nodes()?.into_iter().filter(|node| roles.contains(&node.role));
        Ok(chosen.map(|node| node.name).collect())
    }

    /// Whether every node is a process of this machine.
    pub fn is_local(&self) -> Result<bool> {
        let is_here =
            |node: &Node| node.pid.is_some() && node.data_dir.as_ref().is_some_and(|dir| dir.exists());
        Ok(self.nodes()?.iter().all(is_here))
    }

    pub fn network(&self) -> Option<&Network> {
        self.own.as_ref()?.network.as_ref()
    }

    /// The `lanternfish` program that runs this cluster.
    pub fn program(&self) -> Result<PathBuf> {
        Ok(read_json::<Manifest>(&self.file)?.binary)
    }

    /// What a client needs to verify the front-ends' own certificates.
    pub fn trust(&self) -> Result<Trust> {
        let path = self.file.with_file_name("secrets").join(wire::AUTHORITY_FILE);
        Ok(Trust {
            authority_pem: fs::read(&path).with_context(|| format!("reading {}", path.display()))?,
            names: self.names(&[Role::Frontend])?.iter().map(|name| wire::node_hostname(name)).collect(),
        })
    }

    /// Runs `lanternfish ARGUMENTS` on a node's machine.
    pub async fn lanternfish_on(&self, node: &Node, arguments: &str) -> Result<()> {
        let program = self.program()?;
        let mut command = match self.network() {
            Some(network) => network.command_on(&node.machine, program),
            None => Command::new(program),
        };
        run(command.args(arguments.split_whitespace()).arg("--dir").arg(&node.dir)).await
    }

    pub async fn partitions(&self) -> Result<Vec<Partition>> {
        let mut status = self.api.call(&self.operator, "GET", "/lanternfish/v1/status", Value::Null).await?;
        Ok(serde_json::from_value(status["partitions"].take())?)
    }

    /// The name of the node that owns a partition.
    pub async fn owner(&self, partition: usize) -> Result<String> {
        self.partitions().await?.swap_remove(partition).owner.context("the partition has no owner")
    }

    /// Returns once every node is ready, and every worker's hosts take invokes.
    pub async fn until_serving(&self) -> Result<()> {
        let deadline_us = clock::now_us() + clock::micros(SERVING_TIMEOUT_S);
        loop {
            match self.check_serving().await {
                Err(_) if clock::now_us() < deadline_us => clock::sleep(0.1).await,
                result => return result.context("the cluster does not serve"),
            }
        }
    }

    async fn check_serving(&self) -> Result<()> {
        try_join_all(self.nodes()?.iter().map(|node| self.api.get(&node.ready))).await?;
        for partition in self.partitions().await? {
            let live =
                partition.live.filter(|live| live.serving).context("a partition has no serving owner")?;
            if let Some(host) = live.hosts.iter().find(|host| host.condition != "serving") {
                bail!("host {} is {}", host.host, host.condition);
            }
        }
        Ok(())
    }

    /// Asks the workers, so that a figure is labelled truly even if the cluster is not the lab's own.
    pub async fn is_simulated(&self) -> Result<bool> {
        Ok(self.metric(Role::Worker, "lanternfish_simulated_sandboxes").await? > 0.0)
    }

    /// All CPU that the nodes and their sandboxes have used. Not a number unless they are all on this machine.
    pub fn cpu_us(&self) -> Result<f64> {
        Ok(self.local_pids()?.map_or(f64::NAN, |pids| cpu::of_trees_us(&pids)))
    }

    /// The same without the sandboxes.
    pub fn nodes_cpu_us(&self) -> Result<f64> {
        Ok(self.local_pids()?.map_or(f64::NAN, |pids| cpu::of_processes_us(&pids)))
    }

    fn local_pids(&self) -> Result<Option<Vec<i32>>> {
        let pids = self.nodes()?.iter().filter_map(|node| node.pid).collect();
        Ok(self.is_local()?.then_some(pids))
    }

    /// The first partition's room for sandboxes, and how many it holds.
    pub async fn occupancy(&self) -> Result<(u32, u32)> {
        let hosts = self.partitions().await?.swap_remove(0).live.into_iter().flat_map(|live| live.hosts);
        Ok(hosts.fold((0, 0), |(seats, resident), host| (seats + host.seats, resident + host.resident)))
    }

    /// The sum of [`Self::metric_of`] over one role's nodes.
    pub async fn metric(&self, role: Role, prefix: &str) -> Result<f64> {
        let nodes = self.with_role(role)?;
        Ok(try_join_all(nodes.iter().map(|node| self.metric_of(node, prefix))).await?.iter().sum())
    }

    /// One histogram, over all of a role's nodes.
    pub async fn histogram(&self, role: Role, name: &str) -> Result<Histogram> {
        let mut histogram = Histogram::default();
        for page in try_join_all(self.with_role(role)?.iter().map(|node| self.api.get(&node.metrics))).await?
        {
            histogram.add(&page, name);
        }
        Ok(histogram)
    }

    /// The sum of every Prometheus series that starts with `prefix`.
    pub async fn metric_of(&self, node: &Node, prefix: &str) -> Result<f64> {
        self.sum_of_series(node, |line| line.starts_with(prefix)).await
    }

    /// How many sandboxes the workers have started, whether or not they are still there. Templates don't count.
    pub async fn sandboxes_started(&self) -> Result<f64> {
        let is_wanted = |line: &str| {
            line.starts_with("lanternfish_sandbox_start_seconds_count")
                && !line.contains(r#"kind="template""#)
        };
        let workers = self.with_role(Role::Worker)?;
        Ok(try_join_all(workers.iter().map(|node| self.sum_of_series(node, is_wanted))).await?.iter().sum())
    }

    async fn sum_of_series(&self, node: &Node, is_wanted: impl Fn(&str) -> bool) -> Result<f64> {
        let page = self.api.get(&node.metrics).await?;
        let series = page.lines().filter(|line| is_wanted(line));
        Ok(series.filter_map(|line| line.rsplit_once(' ')?.1.parse::<f64>().ok()).sum())
    }
}

impl Node {
    /// The IDs that a worker's hosts can have: those of `worker-3` are 3000, 3001 and so on.
    pub fn hosts(&self) -> std::ops::Range<u32> {
        let number = self.name.strip_prefix("worker-").and_then(|number| number.parse::<u32>().ok());
        number.map_or(0..0, |number| 1000 * number..1000 * (number + 1))
    }
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(file)?)?);
    read().with_context(|| format!("reading {}", file.display()))
}

pub(crate) async fn run(command: &mut Command) -> Result<()> {
    // The load is made in this process, which a cluster with more weight would keep from its cores.
    command.env("LANTERNFISH_CPU_WEIGHT", "0");
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("running {:?}", command.as_std().get_program()))?;
    ensure!(output.status.success(), "{:?}: {}", command.as_std(), String::from_utf8_lossy(&output.stderr));
    Ok(())
}
