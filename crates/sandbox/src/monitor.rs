//! Observing or killing a sandbox from outside, while a start or an invoke has the sandbox itself.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use linux::cgroup::{OwnedCgroup, RunWaits, ThreadState};

use crate::template::FamilyMember;

/// It holds the sandbox's cgroup, which is not given to another sandbox until every monitor is dropped.
#[derive(Clone)]
pub struct Monitor {
    cgroup: Arc<OwnedCgroup>,
    member: Option<FamilyMember>,
}

impl Monitor {
    pub(crate) fn new(cgroup: Arc<OwnedCgroup>) -> Self {
        Self { cgroup, member: None }
    }

    pub(crate) fn in_family(self, member: Option<FamilyMember>) -> Self {
        Self { member, ..self }
    }

    /// With `/tmp`, the kernel's share, sockets, and what the worker holds for it. It reads files, but waits for no lock.
    pub fn memory_bytes(&self) -> u64 {
        self.cgroup.total_memory_bytes()
    }

    /// For a template or a clone, its share of all that its family holds. That includes memory which is in no live
    /// member's cgroup, such as the pages of a dead template, and it can grow while this member is frozen.
    pub fn family_share_bytes(&self) -> Option<u64> {
        self.member.as_ref().map(FamilyMember::share_bytes)
    }

    pub fn cpu_time(&self) -> Duration {
        self.cgroup.cpu_time().unwrap_or_default()
    }

    /// For how much of the last `window` its init ran, and how long that waited meanwhile.
    pub fn init_within_last(&self, window: Duration) -> (Duration, RunWaits) {
        self.cgroup.run_times().within_last(window, linux::now())
    }

    /// Its processes and threads.
    pub fn tasks(&self) -> u64 {
        self.cgroup.tasks().unwrap_or(0)
    }

    pub fn processes(&self) -> usize {
        self.cgroup.members().map_or(0, |members| members.len())
    }

    /// How many are running or wait for a core, up to the number given. It blocks.
    pub fn runnable_threads(&self, at_most: usize) -> usize {
        self.cgroup.count_threads(ThreadState::Runnable, at_most)
    }

    /// Kills all of its processes, and a run in it ends as the platform's failure. It waits for the kernel's cgroup lock.
    pub fn kill(&self) {
        self.cgroup.killed_by_platform.store(true, Ordering::SeqCst);
        self.cgroup.set_reusable(false);
        if let Err(error) = self.cgroup.kill() {
            tracing::warn!("can't kill a sandbox: {error:#}");
        }
    }
}
