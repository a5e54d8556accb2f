//! `cluster.json`, by which commands and scripts find a cluster's nodes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use model::{Node, Role, Topology};
use serde::{Deserialize, Serialize};

use super::process::Process;
use crate::files;

const FILE: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub region: String,
    pub endpoints: Vec<String>,
    pub binary: PathBuf,
    pub nodes: Vec<Entry>,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub name: String,
    pub role: Role,
    pub machine: String,
    /// The last that was started from this folder, which may have died since.
    #[serde(flatten)]
    pub process: Option<Process>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    pub metrics: String,
    /// Answers 200 while the node serves.
    pub ready: String,
}

impl Manifest {
    pub fn new<'a>(topology: &Topology, nodes: impl IntoIterator<Item = &'a Node>) -> Result<Self> {
        Ok(Self {
            region: topology.region.clone(),
            endpoints: topology
                .with_role(Role::Frontend)
                .map(|node| format!("http://{}", node.address))
                .collect(),
            binary: std::env::current_exe()?,
            nodes: nodes.into_iter().map(Entry::new).collect(),
        })
    }

    pub fn is_in(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    pub fn read(dir: &Path) -> Result<Self> {
        ensure!(
            Self::is_in(dir),
            "no cluster is kept in {}; name its folder with --dir, or start one with `lanternfish up`",
            dir.display()
        );
        files::read_json(&dir.join(FILE))
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        files::write_json(&dir.join(FILE), self)
    }
}

impl Entry {
    fn new(node: &Node) -> Self {
        let ready = if node.role == Role::Etcd { "readyz" } else { "ready" };
        Self {
            name: node.name.clone(),
            role: node.role,
            machine: node.machine.clone(),
            process: None,
            data_dir: None,
            metrics: format!("http://{}/metrics", node.metrics),
            ready: format!("http://{}/{ready}", node.metrics),
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some_and(Process::is_alive)
    }

    pub async fn health(&self, http: &reqwest::Client) -> Health {
        if self.process.is_some_and(|process| !process.is_alive()) {
            return Health::Down;
        }
        match http.get(&self.ready).timeout(Duration::from_secs(1)).send().await {
            Ok(answer) if answer.status().is_success() => Health::Ready,
            Ok(_) => Health::Waiting,
            Err(error) if error.is_timeout() => Health::Silent,
            Err(_) if self.process.is_some() => Health::Waiting,
            Err(_) => Health::Down,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Ready,
    /// It is starting, or needs another node. Its log says which.
    Waiting,
    /// Paused, overloaded or cut off.
    Silent,
    Down,
}
