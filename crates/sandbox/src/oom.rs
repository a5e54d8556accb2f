//! Whose limit it was, when the kernel's OOM killer has ended a process of a sandbox.
//!
//! A cgroup counts the kills of its processes by any OOM killer, the machine's included, and never forgets them. So a run is
//! judged by what has changed since it began.

use std::time::Duration;

use linux::cgroup::OwnedCgroup;

use crate::ending::OomKill;

/// Runs that follow each other more closely than this share a reading, which takes about 10 µs of the worker's loop.
const MAX_READING_AGE: Duration = Duration::from_millis(5);

pub(crate) struct OomCounts {
    kills: u64,
    limit_hits: u64,
    read_at: Duration,
}

impl OomCounts {
    pub fn new(cgroup: &OwnedCgroup) -> Self {
        Self { kills: cgroup.oom_kills().unwrap_or(0), limit_hits: limit_hits(cgroup), read_at: linux::now() }
    }

    /// The limit's counts take more files to read, so they are left alone unless they may have changed.
    pub fn begin_run(&mut self, cgroup: &OwnedCgroup, has_been_near_limit: bool, now: Duration) {
        if now >= self.read_at + MAX_READING_AGE {
            self.read_at = now;
            if has_been_near_limit || cgroup.oom_kills().is_ok_and(|kills| kills > self.kills) {
                *self = Self::new(cgroup);
            }
        }
    }

    pub fn kill_in_this_run(&self, cgroup: &OwnedCgroup) -> Option<OomKill> {
        let blame =
            || if limit_hits(cgroup) > self.limit_hits { OomKill::AtOwnLimit } else { OomKill::ByMachine };
        cgroup.oom_kills().is_ok_and(|kills| kills > self.kills).then(blame)
    }
}

/// For a sandbox that was killed for want of memory: whether its worker can never give it its limit, it had taken much of
/// the worker, and little else on the machine was in its way.
pub(crate) fn has_outgrown_worker(sandbox: &OwnedCgroup, limit: u64, peak_bytes: u64) -> bool {
    loop {
        let (held, (total, available)) = (sandbox.total_memory_bytes(), sandbox.memory_of_worker());
        // The kernel may still be freeing its memory, which must count once.
        if held <= sandbox.total_memory_bytes() + total / 16 {
            return limit > total && peak_bytes > total / 4 && available + held > total / 4 * 3;
        }
    }
}

/// A clone's family has a limit too, which is as much the function's own.
fn limit_hits(cgroup: &OwnedCgroup) -> u64 {
    cgroup.within_tenant().map(|cgroup| cgroup.memory_limit_hits()).sum()
}
