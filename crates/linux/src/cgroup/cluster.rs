//! A cgroup for the nodes that one folder starts without systemd, and for their sandboxes.
//!
//! The kernel would otherwise treat all of them as one program, since they share a session. Beside twelve busy programs they
//! then got a thirteenth of the CPU. Within it, the nodes together weigh as much as all sandboxes.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Context;

use super::tree::{PROCESSES_LEAF, TIMEOUT, hash_of, remove_tree};
use super::{Cgroup, write};

const PREFIX: &str = "lanternfish-cluster-";
/// The most that version 2 allows.
const MAX_WEIGHT: usize = 100;

/// Its directory in the hierarchy that has the CPU controller. It has none in any other.
pub struct ClusterCgroup(pub PathBuf);

impl ClusterCgroup {
    /// Makes it beneath this process's own, unless this process is in it. It weighs as much as so many ordinary programs.
    /// Also returns the file to which a process with one thread writes 0, to join it.
    pub fn make(folder: &Path, weight: usize) -> anyhow::Result<(Self, PathBuf)> {
        let (own, name) = (Cgroup::of_this_process()?, name_for(folder));
        let is_v2 = own.cpu == own.unified;
        let cgroup = if own.cpu.ends_with(&name) { own.clone() } else { own.child(&name) };
        if is_v2 && cgroup.cpu != own.cpu {
            own.vacate_and_delegate()?;
        }
        let leaf = cgroup.cpu.join(PROCESSES_LEAF);
        fs::create_dir_all(&leaf)?;
        // Without its weight it does no harm, and it must be returned so that it is removed again.
        _ = cgroup.set_cpu_weight(weight.min(MAX_WEIGHT) as f64);
        if is_v2 {
            _ = cgroup.delegate();
        }
        Ok((Self(cgroup.cpu), leaf.join(if is_v2 { "cgroup.procs" } else { "tasks" })))
    }

    pub fn belongs_to(&self, folder: &Path) -> bool {
        self.0.ends_with(name_for(folder))
    }

    /// Waits for the last processes to leave it.
    pub fn remove(&self) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Err(error) = remove_tree(&self.0) {
            if error.kind() != io::ErrorKind::ResourceBusy || began.elapsed() > TIMEOUT {
                return Err(error).with_context(|| format!("removing {}", self.0.display()));
            }
            thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }
}

impl Cgroup {
    /// If this one is a child of a [`ClusterCgroup`] in version 1, moves the calling thread to the cgroup that was made in.
    /// A new cgroup has no budget for real-time threads there.
    pub fn leave_cluster_for_real_time(&self) -> bool {
        let is_clusters =
            |dir: &&Path| dir.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
        let outer = self.cpu.parent().filter(is_clusters).and_then(Path::parent);
        self.cpu != self.unified && outer.is_some_and(|outer| write(outer, "tasks", 0).is_ok())
    }
}

fn name_for(folder: &Path) -> String {
    format!("{PREFIX}{:016x}", hash_of(&folder.canonicalize().unwrap_or_else(|_| folder.into())))
}
