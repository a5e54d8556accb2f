//! The times of a sandbox's latest run or init. They are kept with its cgroup, which all who observe a sandbox hold.

use std::time::Duration;

/// Moments are by [`now`](crate::now).
#[derive(Clone, Copy, Debug, Default)]
pub struct RunTimes {
    pub began: Duration,
    pub allowed: Duration,
    /// `None` while it runs.
    pub took: Option<Duration>,
    /// This and the next are sampled, so they are zero for a brief run, and too low for any other.
    pub cpu_time: Duration,
    pub waits: RunWaits,
}

/// How long a run was kept from what it needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunWaits {
    pub for_core: Duration,
    pub for_memory: Duration,
}

impl RunWaits {
    pub fn total(self) -> Duration {
        self.for_core + self.for_memory
    }
}

impl RunTimes {
    /// How long it has run in the last `window` before its end or `now`, and a like part of its waits.
    pub fn within_last(&self, window: Duration, now: Duration) -> (Duration, RunWaits) {
        if self.allowed.is_zero() {
            // Nothing has run in it yet.
            return Default::default();
        }
        let took = self.took.unwrap_or(now.saturating_sub(self.began));
        if took <= window {
            return (took, self.waits);
        }
        let part = |wait: Duration| wait.mul_f64(window.div_duration_f64(took));
        (window, RunWaits { for_core: part(self.waits.for_core), for_memory: part(self.waits.for_memory) })
    }
}
