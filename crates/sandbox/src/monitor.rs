//! Observing or killing a sandbox from outside, while a start or an invoke has the sandbox itself.

use std::sync::Arc;
use std::time::Duration;

use crate::cgroup::OwnedCgroup;

/// It holds the sandbox's cgroup, which is not given to another sandbox until every monitor is dropped.
#[derive(Clone)]
pub struct Monitor(pub(crate) Arc<OwnedCgroup>);

impl Monitor {
    /// `/tmp` and the kernel's share included. It reads a file, but waits for no lock.
    pub fn memory_bytes(&self) -> u64 {
        self.0.memory_bytes().unwrap_or(0)
    }

    pub fn cpu_time(&self) -> Duration {
        self.0.cpu_time().unwrap_or_default()
    }

    /// Kills all of its processes. It waits for the kernel's cgroup lock.
    pub fn kill(&self) {
        self.0.set_reusable(false);
        if let Err(error) = self.0.kill() {
            tracing::warn!("can't kill a sandbox: {error:#}");
        }
    }
}
