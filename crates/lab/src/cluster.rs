//! The cluster under test, driven through the `lanternfish` program as an operator would.

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use model::{KeyPair, Role};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

use crate::{api::Api, cpu};

pub struct Cluster {
    pub api: Api,
    pub operator: KeyPair,
    /// Its `cluster.json`.
    file: PathBuf,
    /// Set if the lab started it, and so must stop it.
    pub own: Option<OwnCluster>,
}

/// What a scenario asks of `lanternfish up`.
#[derive(Clone, Debug)]
pub struct Shape {
    pub simulated: bool,
    pub frontends: usize,
    pub frontend_threads: usize,
    pub placements: usize,
    pub partitions: usize,
    pub workers: usize,
    pub hosts_per_worker: usize,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            simulated: false,
            frontends: 2,
            frontend_threads: 2,
            placements: 2,
            partitions: 1,
            workers: 4,
            hosts_per_worker: 1,
        }
    }
}

#[derive(Deserialize)]
struct Listing {
    region: String,
    endpoints: Vec<String>,
    nodes: Vec<Node>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    pub metrics: String,
}

impl Cluster {
    /// `more` is passed on to `lanternfish up`.
    pub async fn start(shape: &Shape, more: &[String]) -> Result<Self> {
        let dir = tempfile::Builder::new().prefix("lanternfish-lab-").tempdir()?.keep();
        let own = OwnCluster {
            program: std::env::current_exe()?.with_file_name("lanternfish"),
            dir,
            keep_files: true,
        };
        let Shape {
            simulated,
            frontends,
            frontend_threads,
            placements,
            partitions,
            workers,
            hosts_per_worker,
        } = shape;
        let command = format!(
            "up --detach --port 0 --frontends {frontends} --set frontend_threads={frontend_threads} \
             --placements {placements} --partitions {partitions} --workers {workers} \
             --hosts-per-worker {hosts_per_worker} {} {}",
            if *simulated { "--simulated" } else { "" },
            more.join(" "),
        );
        own.lanternfish(&command).await?;
        let cluster = Self::attach(&own.dir.join("cluster.json"))?;
        Ok(Self { own: Some(own), ..cluster })
    }

    /// The operator's key must be beside the file.
    pub fn attach(file: &Path) -> Result<Self> {
        let Listing { region, endpoints, .. } = read_json(file)?;
        let host = |url: &String| {
            url.strip_prefix("http://").map(str::to_owned).context("the lab needs http:// endpoints")
        };
        let api = Api::new(region, endpoints.iter().map(host).collect::<Result<_>>()?);
        Ok(Self {
            api,
            operator: read_json(&file.with_file_name("operator.json"))?,
            file: file.into(),
            own: None,
        })
    }

    pub fn nodes(&self) -> Result<Vec<Node>> {
        Ok(read_json::<Listing>(&self.file)?.nodes)
    }

    pub fn with_role(&self, role: Role) -> Result<Vec<Node>> {
        Ok(self.nodes()?.into_iter().filter(|node| node.role == role).collect())
    }

    pub async fn status(&self) -> Result<Value> {
        self.api.call(&self.operator, "GET", "/lanternfish/v1/status", Value::Null).await
    }

    /// Asks the workers, so that a figure is labelled truly even if the cluster is not the lab's own.
    pub async fn is_simulated(&self) -> Result<bool> {
        Ok(self.metric(Role::Worker, "lanternfish_simulated_sandboxes").await? > 0.0)
    }

    /// All CPU that the nodes and their sandboxes have used. Not a number unless they are all on this machine.
    pub fn cpu_us(&self) -> Result<f64> {
        let nodes = self.nodes()?;
        let pids: Vec<i32> =
            nodes.iter().filter(|node| node.data_dir.exists()).filter_map(|node| node.pid).collect();
        Ok(if pids.len() == nodes.len() { cpu::of_trees_us(&pids) } else { f64::NAN })
    }

    /// The sum of every Prometheus series that starts with `prefix`, over one role's nodes.
    pub async fn metric(&self, role: Role, prefix: &str) -> Result<f64> {
        let nodes = self.with_role(role)?;
        let pages =
            futures::future::try_join_all(nodes.iter().map(|node| self.api.get(&node.metrics))).await?;
        let series = pages.iter().flat_map(|page| page.lines()).filter(|line| line.starts_with(prefix));
        Ok(series.filter_map(|line| line.rsplit_once(' ')?.1.parse::<f64>().ok()).sum())
    }
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(file)?)?);
    read().with_context(|| format!("reading {}", file.display()))
}

/// Stops the cluster when dropped.
pub struct OwnCluster {
    program: PathBuf,
    dir: PathBuf,
    /// The nodes' logs are worth keeping until the run is known to have passed.
    pub keep_files: bool,
}

impl OwnCluster {
    pub async fn lanternfish(&self, arguments: &str) -> Result<()> {
        let output = tokio::process::Command::from(self.command(arguments)).kill_on_drop(true).output().await;
        let output =
            output.with_context(|| format!("running {}; `make build` makes it", self.program.display()))?;
        ensure!(
            output.status.success(),
            "lanternfish {arguments}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(arguments.split_whitespace()).arg("--dir").arg(&self.dir).stdin(Stdio::null());
        command
    }
}

impl Drop for OwnCluster {
    fn drop(&mut self) {
        let stopped = self.command("down").output().is_ok_and(|output| output.status.success());
        if self.keep_files || !stopped || fs::remove_dir_all(&self.dir).is_err() {
            eprintln!("The cluster's files and logs are in {}", self.dir.display());
        }
    }
}
