//! Killing a cgroup's processes one by one, which needs no lock that others hold. The worker does it in the same way as the guard.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use super::sys;

/// A child that was being forked as its parent was killed is listed a moment later.
const QUIET_TIME: Duration = Duration::from_millis(200);
const MAX_OPEN_PROCESSES: usize = 16;

/// The killing of one cgroup, which has no children and in which forks are already forbidden.
#[derive(Clone, Copy, Default)]
pub struct Sweep {
    first_round_ended_at: Option<Duration>,
}

impl Sweep {
    /// The time between two calls.
    pub const ROUND: Duration = Duration::from_millis(10);

    /// Signals every process that `dir` lists in version 2. Returns whether none of the cgroup's can run again.
    pub fn kill_members(&mut self, dir: &Path) -> io::Result<bool> {
        let is_quiet = self.first_round_ended_at.is_some_and(|then| sys::now() >= then + QUIET_TIME);
        let listed = members(dir)?;
        for pids in listed.chunks(MAX_OPEN_PROCESSES) {
            let opened = pids.iter().map(|&pid| sys::open_process(pid)).collect::<io::Result<Vec<_>>>()?;
            // A pid may be a stranger's by the time it is opened, so it must still be a member afterwards.
            let still_listed = members(dir)?;
            for (_, process) in pids.iter().zip(opened).filter(|(pid, _)| still_listed.contains(pid)) {
                process.iter().for_each(sys::kill_process);
            }
        }
        self.first_round_ended_at.get_or_insert_with(sys::now);
        Ok(listed.is_empty() || is_quiet)
    }
}

fn members(dir: &Path) -> io::Result<Vec<i32>> {
    Ok(fs::read_to_string(dir.join("cgroup.procs"))?.lines().filter_map(|pid| pid.parse().ok()).collect())
}
