//! Gives the nodes that are started without systemd their share of a busy machine.

use std::path::PathBuf;

use anyhow::{Context, Result};
use linux::cgroup::ClusterCgroup;

use super::Machine;
use crate::files;

/// How many ordinary programs the machine's nodes count as. With 0 they get no cgroup.
const WEIGHT_VARIABLE: &str = "LANTERNFISH_CPU_WEIGHT";
/// Every cgroup that has been made. Each command makes its own if it runs in another cgroup than the last.
const RECORD_FILE: &str = "run/.cgroups";

impl Machine {
    /// The file by which a node joins the cgroup, or `None` if there may be none. The caller holds the folder's lock.
    pub(super) fn make_cgroup(&self) -> Result<Option<PathBuf>> {
        let chosen = std::env::var(WEIGHT_VARIABLE).ok().map(|weight| weight.parse()).transpose();
        let chosen = chosen.with_context(|| format!("{WEIGHT_VARIABLE} must be a whole number"))?;
        let weight = chosen.unwrap_or(self.nodes().count());
        if weight == 0 || linux::cgroup::is_managed_by_systemd() {
            return Ok(None);
        }
        let Ok((ClusterCgroup(dir), members)) = ClusterCgroup::make(&self.dir, weight) else {
            return Ok(None);
        };
        let mut made = self.cgroups_made();
        if !made.contains(&dir) {
            made.push(dir);
            // Nodes must start even if the disk is full.
            _ = files::create_private_folder(&self.dir.join("run"))
                .and_then(|()| files::write_json(&self.dir.join(RECORD_FILE), &made));
        }
        Ok(Some(members))
    }

    /// For when no node runs. The caller holds the folder's lock.
    pub(super) fn remove_cgroups(&self) -> Result<()> {
        // The record in a copy of a folder names the original's.
        let made = self.cgroups_made().into_iter().rev().map(ClusterCgroup);
        made.filter(|cgroup| cgroup.belongs_to(&self.dir)).try_for_each(|cgroup| cgroup.remove())?;
        _ = std::fs::remove_file(self.dir.join(RECORD_FILE));
        Ok(())
    }

    fn cgroups_made(&self) -> Vec<PathBuf> {
        files::read_json(&self.dir.join(RECORD_FILE)).unwrap_or_default()
    }
}
