//! From a cluster file to a folder for each machine. A local cluster is the case of one machine.
//!
//! ```text
//! DIR/secrets/        the certificate authority and the cluster's keys; no machine needs them all
//! DIR/operator.json   the operator's key
//! DIR/cluster.json    where the nodes are, for commands and scripts
//! DIR/topology.json   the ports given out so far, so that editing the cluster file moves no node
//! DIR/machines/NAME/  what to copy to that machine (see [`Machine`])
//! ```

mod file;
mod layout;
mod ports;
mod secrets;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use model::{Settings, Topology};

pub use self::file::{ClusterFile, MachineEntry};
pub use self::ports::Ports;
pub use self::secrets::OPERATOR_KEY_FILE;
use self::secrets::Secrets;
use crate::machine::{Machine, Manifest};
use crate::{Folder, files};

const TOPOLOGY_FILE: &str = "topology.json";

#[derive(Args)]
pub struct Configure {
    /// The cluster file; see docs/operations.md
    file: PathBuf,
    #[command(flatten)]
    folder: Folder,
}

impl Configure {
    pub fn run(self) -> Result<()> {
        let (file, dir) = (ClusterFile::read(&self.file)?, &self.folder.dir);
        let plan = Plan::new(&file, dir, Ports::Lowest)?;
        Manifest::new(&plan.topology, &plan.topology.nodes)?.write(dir)?;
        for machine in &file.machines {
            let folder = dir.join("machines").join(&machine.name);
            plan.write_machine(&machine.name, &folder)?;
            println!("{}: {}", folder.display(), machine.nodes.join(" "));
        }
        Ok(())
    }
}

/// The whole cluster, as it was last configured in `dir`.
pub fn topology_in(dir: &Path) -> Result<Topology> {
    files::read_json(&dir.join(TOPOLOGY_FILE))
}

/// A cluster file with every choice made.
pub struct Plan {
    topology: Topology,
    settings: Settings,
    secrets: Secrets,
}

impl Plan {
    /// Keeps the secrets and the ports of the last plan that was made in `dir`.
    pub fn new(file: &ClusterFile, dir: &Path, ports: Ports) -> Result<Self> {
        let settings = file.settings.clone().try_into().context("in the settings")?;
        let record = dir.join(TOPOLOGY_FILE);
        let previous = record.exists().then(|| topology_in(dir)).transpose()?;
        let topology = layout::lay_out(file, previous.as_ref(), ports)?;
        let secrets = Secrets::open(dir)?;
        files::write_json(&record, &topology)?;
        Ok(Self { topology, settings, secrets })
    }

    pub fn write_machine(&self, name: &str, dir: &Path) -> Result<Machine> {
        let machine = Machine::create(dir, name, &self.topology, &self.settings)?;
        for node in machine.nodes() {
            self.secrets.hand_to(node, &machine.credentials_dir(node))?;
        }
        Ok(machine)
    }
}
