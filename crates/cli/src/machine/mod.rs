//! One machine's folder, which can be moved anywhere, and the nodes that run from it.
//!
//! ```text
//! machine.json        which machine this is, the topology and the settings
//! credentials/NODE/   only what that node needs
//! data/NODE/          its disk
//! run/NODE            locked while it runs
//! logs/NODE.log       unless systemd runs it
//! cluster.json        its pid, likewise
//! ```

mod cluster_version;
mod cpu_weight;
mod manifest;
pub mod presence;
mod process;
mod supervise;

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use engines::gate::Permit;
use model::{Node, NodeConfig, Role, Settings, Topology};
use ring::digest;
use serde::{Deserialize, Serialize};

pub use self::cluster_version::SavedClusterVersion;
pub use self::manifest::{Entry, Health, Manifest, NODE_HEADER};
use crate::{files, names, ownership, settings};

const DESCRIPTION_FILE: &str = "machine.json";

#[derive(Serialize, Deserialize)]
pub struct Machine {
    #[serde(skip)]
    pub dir: PathBuf,
    pub name: String,
    #[serde(with = "settings")]
    pub settings: Settings,
    pub topology: Topology,
}

impl Machine {
    pub fn create(dir: &Path, name: &str, topology: &Topology, settings: &Settings) -> Result<Self> {
        let (topology, settings) = (topology.clone(), settings.clone());
        let machine = Self { dir: std::path::absolute(dir)?, name: name.into(), settings, topology };
        files::make_private_unless_shared(dir)?;
        files::write_json(&dir.join(DESCRIPTION_FILE), &machine)?;
        Ok(machine)
    }

    pub fn open(dir: &Path) -> Result<Self> {
        ownership::check(dir)?;
        ensure!(
            Self::is_in(dir),
            "no nodes are kept in {}; name their folder with --dir, or start a cluster with `lanternfish up`",
            dir.display()
        );
        Ok(Self { dir: std::path::absolute(dir)?, ..files::read_json(&dir.join(DESCRIPTION_FILE))? })
    }

    /// Fails if this program must not run nodes from the folder, although it may stop them.
    pub fn check_can_start(&self) -> Result<()> {
        let description: serde_json::Value = files::read_json(&self.dir.join(DESCRIPTION_FILE))?;
        settings::check_removed(&description["settings"])?;
        self.check_cluster_version()
    }

    pub fn check_cluster_version(&self) -> Result<()> {
        self.nodes()
            .take(1)
            .try_for_each(|node| SavedClusterVersion::beside(&self.data_dir(&node.name)).check())
    }

    /// Keeps other users of the machine from tenants' code and data, however the folder was made or copied.
    pub fn make_private(&self) -> Result<()> {
        files::make_private_unless_shared(&self.dir)?;
        files::create_private_folder(&self.dir.join("data"))
    }

    pub fn is_in(dir: &Path) -> bool {
        dir.join(DESCRIPTION_FILE).exists()
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.topology.nodes.iter().filter(|node| node.machine == self.name)
    }

    pub fn node(&self, name: &str) -> Result<&Node> {
        self.nodes().find(|node| node.name == name).with_context(|| {
            let names: Vec<_> = self.nodes().map(|node| node.name.as_str()).collect();
            format!("this machine has no {name}; it has {}", names.join(", "))
        })
    }

    /// The node here that may do most with the bucket.
    pub fn bucket_user(&self) -> Option<&Node> {
        let first = |role| self.nodes().find(|node| node.role == role);
        [Role::Control, Role::Placement, Role::Worker].into_iter().find_map(first)
    }

    /// Whether a node that once ran here has been taken out of the cluster file, or moved elsewhere.
    pub fn has_lost(&self, node: &Entry) -> bool {
        self.node(&node.name).is_err()
    }

    pub fn config(&self, node: &Node) -> NodeConfig {
        let mut settings = self.settings.clone();
        settings.bucket.own_folder = Some(self.data_dir(bucket::FOLDER));
        NodeConfig {
            node: node.clone(),
            data_dir: self.data_dir(&node.name),
            credentials_dir: self.credentials_dir(node),
            topology: self.topology.clone(),
            settings,
        }
    }

    pub fn credentials_dir(&self, node: &Node) -> PathBuf {
        self.dir.join("credentials").join(&node.name)
    }

    /// The nodes that have credentials here, and are not this machine's. Copying a folder over an old one leaves those.
    pub fn lost_nodes(&self) -> Vec<String> {
        let entries = std::fs::read_dir(self.dir.join("credentials")).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        names.filter(|name| names::role_and_number(name).is_ok() && self.node(name).is_err()).collect()
    }

    /// Their data stays, since it may be the last copy of something.
    pub fn remove_lost_nodes_files(&self) -> Result<()> {
        // Nodes that start together all do this.
        let unless_gone = |removed: io::Result<()>| match removed {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        };
        for name in self.lost_nodes() {
            unless_gone(std::fs::remove_file(self.dir.join(format!("systemd/lanternfish-{name}.service"))))
                .and_then(|()| unless_gone(std::fs::remove_dir_all(self.dir.join("credentials").join(&name))))
                .with_context(|| {
                    format!("removing the credentials of {name}, which has left this machine")
                })?;
        }
        Ok(())
    }

    /// Stands for all that a node reads as it starts: this program, its machine's description and its certificates.
    pub fn fingerprint(&self, node: &Node) -> Result<String> {
        let program = files::this_program()?;
        let file = std::fs::metadata(&program)?;
        let certificates = [wire::AUTHORITY_FILE, wire::CERTIFICATE_FILE]
            .map(|name| files::read(&self.credentials_dir(node).join(name)).ok());
        let all = (program.to_string_lossy(), file.ino(), file.size(), file.mtime(), self, certificates);
        Ok(hex::encode(digest::digest(&digest::SHA256, &serde_json::to_vec(&all)?)))
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        Self::data_dir_in(&self.dir, name)
    }

    pub fn data_dir_in(dir: &Path, name: &str) -> PathBuf {
        dir.join("data").join(name)
    }

    pub fn log_file(&self, name: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{name}.log"))
    }

    /// Tells etcd that the cluster is new. Without this, an empty disk means a lost one.
    pub fn bootstrap(&self) -> Result<()> {
        let mut members = self.nodes().filter(|node| node.role == Role::Etcd);
        members.try_for_each(|node| Permit::Bootstrap.grant(&self.data_dir(&node.name)))
    }
}
