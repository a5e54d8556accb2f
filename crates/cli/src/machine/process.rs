//! A process that an earlier command started, told apart from a later one with the same pid.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// In clock ticks since the machine booted.
    started: u64,
}

impl Process {
    /// The process must be a child that has not been waited for, so that its pid is still its own.
    pub fn of(child: &std::process::Child) -> Result<Self> {
        let pid = child.id();
        Ok(Self { pid, started: Stat::read(pid).context("can't read /proc")?.started })
    }

    pub fn is_alive(self) -> bool {
        Stat::read(self.pid).is_some_and(|stat| stat.started == self.started && !stat.is_dead)
    }

    /// Whether it has been sent `SIGKILL`. It can take a while to end after that.
    pub fn is_killed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending.is_some_and(|signals| signals & 1 << (Signal::KILL.as_raw() - 1) != 0)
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

struct Stat {
    started: u64,
    is_dead: bool,
}

impl Stat {
    fn read(pid: u32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The command's name may hold anything, so proc(5)'s fields are counted from the third, after it.
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        let field = |number: usize| fields.get(number - 3).copied();
        // Until its last thread has gone, a zombie still holds its ports and its locks.
        let is_dead = matches!(field(3)?, "Z" | "X") && matches!(field(20)?, "0" | "1");
        Some(Self { started: field(22)?.parse().ok()?, is_dead })
    }
}
