//! Whether a tenant could have killed its own runtime. A wait status does not say who sent a signal, so the filter shows init
//! every call by which the tenant could send one of the [usual two](KILLING_SIGNALS).

use std::cell::Cell;
use std::fs;
use std::os::fd::OwnedFd;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{self, Pid, WaitId, WaitIdOptions};

use crate::channel::KILLING_SIGNALS;

pub(super) struct OwnKills {
    is_possible: Cell<bool>,
    /// An eventfd that a template's init shares with those of its clones, which the template can signal.
    by_template: Option<OwnedFd>,
    is_within_cpu_limit: Cell<bool>,
}

impl OwnKills {
    pub fn new(are_watched: bool, by_template: Option<OwnedFd>) -> Self {
        Self { is_possible: Cell::new(!are_watched), by_template, is_within_cpu_limit: Cell::new(false) }
    }

    /// Must come before the call is made.
    pub fn note(&self, is_templates: bool) {
        self.is_possible.set(true);
        if let Some(by_template) = self.by_template.as_ref().filter(|_| is_templates) {
            let _ = rustix::io::write(by_template, &1_u64.to_ne_bytes());
        }
    }

    /// Must come before the runtime is reaped. The kernel kills a process at the hard limit on CPU time that it has chosen.
    pub fn look_at_limits(&self, runtime: Pid) {
        let has_ended = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if let Ok(Some(_)) = process::waitid(WaitId::Pid(runtime), has_ended) {
            let limits = fs::read_to_string(format!("/proc/{runtime}/limits")).unwrap_or_default();
            let cpu = limits.lines().find_map(|line| line.strip_prefix("Max cpu time"));
            self.is_within_cpu_limit
                .set(cpu.and_then(|it| it.split_whitespace().nth(1)) == Some("unlimited"));
        }
    }

    /// Whether this wait status of the runtime's is the work of another program, or of the kernel's OOM killer.
    pub fn rule_out(&self, status: i32) -> bool {
        let is_unused =
            |eventfd| poll(&mut [PollFd::new(eventfd, PollFlags::IN)], Some(&Default::default())) == Ok(0);
        KILLING_SIGNALS.contains(&status)
            && !self.is_possible.get()
            && self.is_within_cpu_limit.get()
            && self.by_template.iter().all(is_unused)
    }
}
