//! A tenant's grant of memory: a limit at which its processes wait, and are not killed.
//!
//! Version 2 has `memory.high`, which only slows each process down, so a hard limit above it stops a tenant that has very many.
//! One that a neighbour must make room for is frozen before that.
//! Version 1 has a hard limit whose OOM killer is off. There a page fault waits, but a system
//! call that needs memory fails, so grants must be raised early. A tenant with *credit* has that limit above its grant, and is frozen
//! when it is found between them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use super::{OwnedCgroup, read_number, write};

/// The kernel charges in batches, so usage may stop this far short of a limit.
const CHARGE_TOLERANCE: u64 = 1 << 20;
/// The kernel's figure lags, and a file may have been read again since.
const MAX_CACHED_AFTER_REFUSAL: u64 = 8 << 20;
const UNLIMITED: u64 = 1 << 50;

pub(super) struct Grant {
    bytes: AtomicU64,
    credit: AtomicU64,
    hard_limit: AtomicU64,
    is_frozen: AtomicBool,
    /// Version 1's count of charges that have met the limit, as last read.
    limit_hits: AtomicU64,
    /// Both by [`now`](crate::now).
    waited_at_us: AtomicU64,
    refused_at_us: AtomicU64,
}

impl Default for Grant {
    fn default() -> Self {
        Self {
            bytes: UNLIMITED.into(),
            credit: 0.into(),
            hard_limit: 0.into(),
            is_frozen: false.into(),
            limit_hits: 0.into(),
            waited_at_us: 0.into(),
            refused_at_us: 0.into(),
        }
    }
}

fn stamp(time_us: &AtomicU64) {
    time_us.fetch_max(crate::now().as_micros() as u64, Relaxed);
}

impl OwnedCgroup {
    pub fn grant(&self) -> u64 {
        self.grant.bytes.load(Relaxed)
    }

    pub fn grant_memory(&self, bytes: u64) -> anyhow::Result<()> {
        let file = if self.memory == self.unified { "memory.high" } else { "memory.limit_in_bytes" };
        write(&self.memory, file, bytes + self.credit())?;
        self.grant.bytes.store(bytes, Relaxed);
        Ok(())
    }

    pub fn credit(&self) -> u64 {
        self.grant.credit.load(Relaxed)
    }

    /// Only for version 1. Credit that is in use can't be taken back, and then all of it stays.
    pub fn set_credit(&self, bytes: u64) {
        if bytes != self.credit() && self.limit_total_memory(self.grant() + bytes).is_ok() {
            self.grant.credit.store(bytes, Relaxed);
        }
    }

    pub fn is_using_credit(&self, used: u64) -> bool {
        self.credit() > 0 && used > self.grant()
    }

    /// Sets the limit at which version 2 kills one of this tenant's processes. It does nothing if that is unchanged.
    pub fn limit_overshoot(&self, hard_limit: u64) -> anyhow::Result<()> {
        if self.memory == self.unified && self.grant.hard_limit.load(Relaxed) != hard_limit {
            self.limit_total_memory(hard_limit)?;
            self.grant.hard_limit.store(hard_limit, Relaxed);
        }
        Ok(())
    }

    /// Changes `oom_score_adj` in every process beneath it that has the old one. It blocks.
    pub fn replace_oom_scores(&self, old: u32, new: u32) {
        let mut folders = vec![self.unified.clone()];
        while let Some(folder) = folders.pop() {
            let entries = fs::read_dir(&folder).into_iter().flatten().flatten();
            folders.extend(
                entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.path()),
            );
            for pid in fs::read_to_string(folder.join("cgroup.procs")).unwrap_or_default().lines() {
                // Any of this fails if the process has ended. The open file never stands for a later one with its pid.
                let file = File::options().read(true).write(true).open(format!("/proc/{pid}/oom_score_adj"));
                if let Ok(mut file) = file
                    && io::read_to_string(&file).is_ok_and(|score| score.trim().parse() == Ok(old))
                {
                    _ = file.write_all(new.to_string().as_bytes());
                }
            }
        }
    }

    /// Makes all of its processes wait, as version 1 does by itself at its limit. Each sandbox's own freezing is not affected.
    pub fn freeze_for_memory(&self, is_frozen: bool) -> anyhow::Result<()> {
        if self.is_frozen_for_memory() != is_frozen {
            self.set_frozen(is_frozen)?;
            self.grant.is_frozen.store(is_frozen, Relaxed);
            // The kernel drops cached files only at the limit. Nobody must lose a run for those.
            if is_frozen && self.credit() > 0 && self.limit_total_memory(self.grant()).is_ok() {
                self.grant_memory(self.grant())?;
            }
        }
        Ok(())
    }

    pub fn is_frozen_for_memory(&self) -> bool {
        self.grant.is_frozen.load(Relaxed)
    }

    /// `used` is its [memory](super::Cgroup::memory_bytes) just now.
    pub fn waits_for_memory(&self, used: u64) -> bool {
        let is_waiting = match self.memory == self.unified {
            true => used > self.grant(),
            false if self.is_using_credit(used) => true,
            false => {
                used + CHARGE_TOLERANCE >= self.grant()
                    && read_number(&self.memory, "memory.oom_control", "under_oom ").is_ok_and(|it| it > 0)
            }
        };
        self.note_refusals();
        if is_waiting {
            stamp(&self.grant.waited_at_us);
        }
        is_waiting
    }

    fn note_refusals(&self) {
        if self.has_new_refusal() {
            stamp(&self.grant.refused_at_us);
        }
    }

    /// Whether it has met its limit since the last call, with no cached files left to drop. A system call that fails there
    /// does not wait, and its process may be gone by the next sample.
    fn has_new_refusal(&self) -> bool {
        self.grant_can_refuse()
            && read_number(&self.memory, "memory.failcnt", "")
                .is_ok_and(|hits| self.grant.limit_hits.fetch_max(hits, Relaxed) < hits)
            && self.cached_file_bytes() < MAX_CACHED_AFTER_REFUSAL
    }

    /// Whether a system call can fail at the grant. If not, a process is only ever delayed there.
    pub fn grant_can_refuse(&self) -> bool {
        self.memory != self.unified
    }

    /// Whether it has been [seen to wait](Self::waits_for_memory) since then. It costs no system call.
    pub fn has_waited_for_memory_since(&self, time: Duration) -> bool {
        Duration::from_micros(self.grant.waited_at_us.load(Relaxed)) >= time
    }

    /// Whether one of its system calls may have failed for want of memory since then. None does while it has credit left.
    pub fn may_have_been_refused_memory_since(&self, time: Duration) -> bool {
        let limit = self.grant() + self.credit();
        let is_full = |used: u64| {
            used + CHARGE_TOLERANCE >= limit && used + CHARGE_TOLERANCE >= limit + self.cached_file_bytes()
        };
        self.note_refusals();
        Duration::from_micros(self.grant.refused_at_us.load(Relaxed)) >= time
            || (self.grant_can_refuse() && self.memory_bytes().is_ok_and(is_full))
    }

    /// For a new or vacated cgroup that is to be a tenant's.
    pub(super) fn begin_without_grant(&self) -> anyhow::Result<()> {
        self.set_oom_killer(false)?;
        // Any so far were the last tenant's.
        self.has_new_refusal();
        self.limit_overshoot(UNLIMITED)?;
        self.grant_memory(UNLIMITED)
    }

    /// In version 1 a new cgroup inherits this.
    pub(super) fn set_oom_killer(&self, is_on: bool) -> anyhow::Result<()> {
        if self.memory == self.unified {
            Ok(())
        } else {
            write(&self.memory, "memory.oom_control", u8::from(!is_on))
        }
    }
}
