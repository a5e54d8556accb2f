//! From a cluster file to a folder for each machine. A local cluster is the case of one machine.
//!
//! ```text
//! DIR/folder.json     what the folder is for
//! DIR/secrets/        the certificate authority and the cluster's keys; no machine needs them all
//! DIR/operator.json   the operator's key
//! DIR/cluster.json    where the nodes are, for commands and scripts
//! DIR/topology.json   the ports given out so far, so that editing the cluster file moves no node
//! DIR/prometheus-targets.json
//! DIR/machines/NAME/  what to copy to that machine (see [`Machine`])
//! ```

pub mod bucket;
mod claim;
mod file;
mod layout;
mod ports;
mod replacement;
mod secrets;
mod systemd;
mod zones;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use model::{Node, NodeConfig, Role, Settings, Topology};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

pub use self::claim::{LOCAL_MACHINE, claim};
pub use self::file::{ClusterFile, MachineEntry};
pub use self::ports::Ports;
pub use self::replacement::Replacement;
pub use self::secrets::{OPERATOR_KEY_FILE, Secrets, authority_in, seal_key_in};
pub use self::systemd::installed_unit;
use crate::folder::Folder;
use crate::machine::{Machine, Manifest};
use crate::output::{note, say};
use crate::ownership::{self, Kind};
use crate::{files, settings};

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
        let _claim = claim(dir, Kind::Operator)?;
        let (plan, secrets) = (Plan::make(&file, dir, Ports::Lowest)?, Secrets::open(dir)?);
        Manifest::new(&plan.topology, &plan.topology.nodes)?.write(dir)?;
        for machine in &file.machines {
            let folder = dir.join("machines").join(&machine.name);
            systemd::write_units(&plan.write_machine(&machine.name, &secrets, &folder)?)?;
            say!("{}: {}", folder.display(), machine.nodes.join(" "));
        }
        Ok(())
    }
}

/// A cluster file with every choice made.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    #[serde(flatten)]
    pub topology: Topology,
    #[serde(with = "settings")]
    settings: Settings,
}

impl Plan {
    /// Keeps the ports of the last plan that was made in `dir`, and replaces it.
    pub fn make(file: &ClusterFile, dir: &Path, ports: Ports) -> Result<Self> {
        let mut settings = settings::parse(file.settings.clone())?;
        let previous = dir.join(TOPOLOGY_FILE).exists().then(|| Self::read(dir)).transpose()?;
        let topology = layout::lay_out(file, previous.as_ref().map(|plan| &plan.topology), ports)?;
        bucket::check(&settings.bucket, dir).context("in [settings.bucket]")?;
        bucket::check_survives_a_machine(&settings.bucket, &topology)?;
        files::make_private_unless_shared(dir)?;
        if previous.is_none() {
            Secrets::create(dir)?;
        }
        bucket::complete(&mut settings.bucket, &topology, dir)?;
        settings.frontend_requires_tls =
            settings.frontend_requires_tls.or_else(|| default_tls(&topology, previous.as_ref()));
        previous.inspect(|previous| bucket::note_move(&previous.settings.bucket, &settings.bucket));
        let replacement = Replacement::in_folder(dir);
        if replacement.is_unfinished() {
            replacement.note_signing_for(&topology)?;
        }
        let plan = Self { topology, settings };
        files::write_json(&dir.join(TOPOLOGY_FILE), &plan)?;
        files::write_json(&dir.join("prometheus-targets.json"), &plan.prometheus_targets())?;
        Ok(plan)
    }

    fn prometheus_targets(&self) -> Vec<Value> {
        let target = |Node { name, role, machine, zone, metrics, .. }: &Node| {
            let mut labels = json!({ "node": name, "role": role, "machine": machine });
            if let Some(zone) = zone {
                labels["zone"] = json!(zone);
            }
            json!({ "targets": [metrics], "labels": labels })
        };
        self.topology.nodes.iter().map(target).collect()
    }

    pub fn read(dir: &Path) -> Result<Self> {
        ownership::check(dir)?;
        let (path, dir) = (dir.join(TOPOLOGY_FILE), dir.display());
        ensure!(
            path.exists(),
            "no cluster is kept in {dir}; give --dir the folder of `lanternfish up` or `configure`"
        );
        files::read_json(&path)
    }

    /// The one from which that machine's folder was written.
    pub fn of(machine: &Machine) -> Self {
        Self { topology: machine.topology.clone(), settings: machine.settings.clone() }
    }

    pub fn digest(&self) -> Result<String> {
        Ok(hex::encode(package::hash(&serde_json::to_vec(self)?).0))
    }

    pub fn write_machine(&self, name: &str, secrets: &Secrets, dir: &Path) -> Result<Machine> {
        let machine = Machine::create(dir, name, &self.topology, &self.settings)?;
        for node in machine.nodes() {
            secrets.hand_to(node, &machine.credentials_dir(node))?;
        }
        machine.remove_lost_nodes_files()?;
        Ok(machine)
    }

    /// What a command needs to call the stores itself. The credentials are left in `scratch`.
    pub fn act_as_control(self, dir: &Path, scratch: &Path) -> Result<NodeConfig> {
        self.act_as(Role::Control, dir, scratch)
    }

    pub fn act_as(self, role: Role, dir: &Path, scratch: &Path) -> Result<NodeConfig> {
        let Self { topology, mut settings } = self;
        bucket::locate_for_command(&mut settings.bucket, &topology, dir);
        let node = topology
            .with_role(role)
            .next()
            .with_context(|| format!("the cluster has no {role} node"))?
            .clone();
        let credentials_dir = scratch.join("credentials");
        Secrets::open(dir)?.hand_to(&node, &credentials_dir)?;
        Ok(NodeConfig { node, data_dir: scratch.into(), credentials_dir, topology, settings })
    }
}

/// A cluster that already serves plain HTTP by default goes on doing so, since its clients may need that.
fn default_tls(topology: &Topology, previous: Option<&Plan>) -> Option<bool> {
    let is_exposed =
        |it: &Topology| it.with_role(Role::Frontend).any(|node| !node.address.ip().is_loopback());
    if previous.is_some_and(|it| is_exposed(&it.topology) && it.settings.frontend_requires_tls.is_none()) {
        note!(
            "The front-ends serve plain HTTP to other machines. Set frontend_requires_tls to true, or to false if you mean that."
        );
        return None;
    }
    is_exposed(topology).then_some(true)
}
