//! A process that an earlier command started, told apart from a later one with the same pid.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use procfs::process::Stat;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since the machine booted.
    started: u64,
}

impl Process {
    /// The process must be a child that has not been waited for, so that its pid is still its own.
    pub fn of(child: &std::process::Child) -> Result<Self> {
        let pid = child.id();
        Ok(Self { pid, started: stat(pid).context("can't read /proc")?.starttime })
    }

    pub fn is_alive(self) -> bool {
        // Until its last thread has gone, a zombie still holds its ports and its locks.
        let is_dead = |stat: &Stat| matches!(stat.state, 'Z' | 'X') && stat.num_threads <= 1;
        stat(self.pid).is_ok_and(|stat| stat.starttime == self.started && !is_dead(&stat))
    }

    /// Whether it has been sent `SIGKILL`. It can take a while to end after that.
    pub fn is_killed(self) -> bool {
        let status = procfs::process::Process::new(self.pid as i32).and_then(|it| it.status());
        status.is_ok_and(|status| status.shdpnd & 1 << (Signal::KILL.as_raw() - 1) != 0)
    }

    pub fn signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_alive()) {
            // It can only fail because the process has just ended, or isn't ours; `all_end` tells.
            let _ = kill_process(pid, signal);
        }
    }

    pub fn all_end(processes: &[Self], within: Duration) -> bool {
        let deadline = Instant::now() + within;
        while processes.iter().any(|process| process.is_alive()) {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        true
    }
}

fn stat(pid: u32) -> procfs::ProcResult<Stat> {
    procfs::process::Process::new(pid as i32)?.stat()
}
