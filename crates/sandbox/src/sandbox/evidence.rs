//! Gathers the evidence on which a run or an init is [judged](crate::judge).

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::Ordering;
use std::time::Duration;

use init::channel::{self, CLOSED_CHANNEL_TIMEOUT, SAME_KILL_WITHIN};
use model::Ending;
use tokio::time::timeout;

use super::{Failure, Sandbox};
use crate::ending::{End, Evidence, Killer, OomKill, Stage, Verdict, judge};
use crate::oom;
use crate::waiver::Waiver;

impl Sandbox {
    /// What is known without a system call. A success needs no more.
    pub(super) fn first_evidence(&self, stage: Stage, reply: Result<End, Failure>) -> Evidence {
        let (end, held_up) = match reply {
            Ok(end) => (end, Duration::ZERO),
            Err(Failure::OutOfTime { held_up }) => (End::OutOfTime, held_up),
            Err(Failure::Withdrawn) => (End::OutOfTime, Duration::MAX),
            Err(Failure::Exited(status)) => (End::Exited(status), Duration::ZERO),
            Err(Failure::Garbled(garbled)) => (End::Garbled(garbled), Duration::ZERO),
            Err(Failure::ChannelClosed) => (End::ChannelClosed, Duration::ZERO),
        };
        let times = *self.freezer_handle.cgroup().run_times();
        Evidence {
            stage,
            end,
            held_up,
            timeout_s: self.timeout_s,
            memory_mb: self.memory_mb,
            allowed: times.allowed,
            took: times.took.unwrap_or_else(|| linux::now() - times.began),
            waits: times.waits,
            cpu_time: times.cpu_time,
            ..Evidence::default()
        }
    }

    /// Adds the kernel's records to the first evidence of a failure. Only a handler's own error can leave the sandbox usable.
    pub(super) async fn investigate(&mut self, mut evidence: Evidence) -> Verdict {
        let cgroup = self.freezer_handle.cgroup().clone();
        let began = cgroup.run_times().began;
        evidence.oom_kill = self.oom_counts.kill_in_this_run(&cgroup);
        if let End::Exited(status) = evidence.end
            && evidence.oom_kill.is_none()
            && self.recorded_killer().is_none()
            && self.was_killed_by_outsider(status, began + evidence.allowed).await
        {
            evidence.killed_by = Some(Killer::Outsider);
        }
        evidence.killed_by = self.recorded_killer().or(evidence.killed_by);
        evidence.may_have_been_refused_memory = cgroup.tenant().may_have_been_refused_memory_since(began);
        evidence.is_waiver_spent = self.waiver.as_ref().is_some_and(Waiver::is_spent);
        let has_lacked_memory = evidence.may_have_been_refused_memory
            || evidence.oom_kill == Some(OomKill::ByMachine)
            || cgroup.tenant().has_waited_for_memory_since(began)
            || cgroup.killed_by_platform.load(Ordering::SeqCst);
        evidence.has_outgrown_worker = has_lacked_memory && self.has_outgrown_worker();

        let (has_thrown, cpu_time) = (matches!(evidence.end, End::Threw(_)), evidence.cpu_time);
        let verdict = judge(evidence);
        self.in_step &= has_thrown && verdict.outcome.ending == Ending::FunctionError;
        if let Some(waiver) = &self.waiver
            && verdict.billed.is_zero()
        {
            waiver.waive(cpu_time, Duration::from_secs(self.timeout_s.into()));
        }
        verdict
    }

    fn recorded_killer(&self) -> Option<Killer> {
        let cgroup = self.freezer_handle.cgroup();
        if self.was_killed_by_platform() {
            Some(Killer::Platform)
        } else if cgroup.killed_for_kernel_memory.load(Ordering::SeqCst) {
            Some(Killer::KernelMemoryLimit)
        } else {
            cgroup.killed_for_own_memory.load(Ordering::SeqCst).then_some(Killer::MemoryLimit)
        }
    }

    fn was_killed_by_platform(&self) -> bool {
        let mut cgroups = self.freezer_handle.cgroup().within_tenant();
        self.init.keeper.has_died()
            || self.kill_order.upgrade().is_some_and(|order| order.is_carried_out())
            || cgroups.any(|cgroup| cgroup.killed_by_platform.load(Ordering::SeqCst))
    }

    /// A kill of the whole cgroup may reach the runtime first, and init reports that as its `status`. Init also ends as if killed when the
    /// tenant can't have sent the signal. The report could be forged, so the wait for init's own end stays within the run's time.
    async fn was_killed_by_outsider(&self, status: Option<ExitStatus>, end: Duration) -> bool {
        let within = match status.map(|status| status.signal()) {
            None => CLOSED_CHANNEL_TIMEOUT,
            Some(Some(signal)) if channel::KILLING_SIGNALS.contains(&signal) => {
                SAME_KILL_WITHIN.min(end.saturating_sub(linux::now()))
            }
            Some(_) => return false,
        };
        self.was_init_killed(within).await
    }

    /// Nothing inside a pid namespace can kill its init. A clone's can be killed by its template, though, unless that
    /// is [confined](Mode::confines_signals). A tenant that breaks out of one without `SnapStart` only has its own events tried again.
    async fn was_init_killed(&self, within: Duration) -> bool {
        let was_killed = async {
            match self.init.was_killed().await {
                Ok(was_killed) => was_killed,
                Err(_) => self.log.was_cut_off().await,
            }
        };
        !self.template_can_kill_init && timeout(within, was_killed).await == Ok(true)
    }

    /// For one that has lacked memory: whether its worker does not have that much.
    fn has_outgrown_worker(&mut self) -> bool {
        let cgroup = self.freezer_handle.cgroup();
        // Version 2 can't reset the high-water mark, which would hide the next sandbox's.
        cgroup.set_reusable(false);
        let limit = (u64::from(self.memory_mb) << 20) + cgroup.room_for_tmp();
        oom::has_outgrown_worker(cgroup, limit, self.peak_memory.read_with_tmp(cgroup))
    }
}
