//! Carries out what `admission` decides about the runs that wait for a core.

use std::time::Duration;

use controller::CpuReading;
use lease::Time;
use lease::tuning::TYPICAL_CPU_TIME;
use model::VersionId;
use protocol::{HostEvent, MAX_CORE_QUEUES, Refusal};

use crate::{Failure, RunEnd, RunSample, SampleRequest, SandboxId, Scheduler, WorkerEffect};

impl Scheduler {
    /// A quota protects the other tenants, so they need not wait for its tenant's starts. But those take the kernel's locks
    /// outside the quota, so it limits their number too.
    pub fn set_cpu(&mut self, reading: &CpuReading) {
        self.ledger.set_cpu_quotas(reading.tenants.iter().filter_map(|it| Some((it.tenant, it.quota?))));
        self.admission.set_reading(reading);
        self.core_delay = TYPICAL_CPU_TIME.mul_f64(reading.wait_per_second);
    }

    /// What a new sandbox's start has used. To be called just before [`started`](Self::started).
    pub fn note_start_cpu(&mut self, id: SandboxId, cpu_time: Duration, now: Time) {
        let pool = self.ledger.processes().get(&id).map(|process| &self.pools[&process.version]);
        if let Some(pool) = pool.filter(|pool| pool.starting.contains(&id)) {
            self.admission.track(id, &pool.version, cpu_time, now);
        }
    }

    /// To be called just before [`finish`](Self::finish). It reads the sandbox's CPU time only for a run that was sampled.
    pub fn note_run_cpu(
        &mut self,
        id: SandboxId,
        cpu_time: impl FnOnce() -> Duration,
        end: RunEnd,
        now: Time,
    ) {
        if self.admission.wants_final_cpu(id) {
            self.admission.note_final_cpu(id, cpu_time(), end == RunEnd::TimedOut, now);
        }
    }

    /// The runs to sample, and how long to wait afterwards before asking again.
    pub fn samples_due(&mut self, now: Time) -> (Vec<SampleRequest>, Duration) {
        (self.admission.samples_due(now), self.admission.sample_interval())
    }

    pub fn sampled(
        &mut self,
        samples: &[(SampleRequest, RunSample)],
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        for &(request, sample) in samples {
            self.admission.sampled(request, sample, now);
        }
        self.release_held(now, out);
    }

    /// How many invokes have their sandboxes, and wait for cores.
    pub fn held_runs(&self) -> usize {
        self.admission.all_held()
    }

    pub(super) fn release_held(&mut self, now: Time, out: &mut Vec<WorkerEffect>) {
        let mut has_released = false;
        while let Some(run) = self.admission.release(now) {
            out.push(WorkerEffect::Assign(run.seat, run.sandbox, run.wait));
            has_released = true;
        }
        if has_released {
            self.begin_starts(now, out);
        }
    }

    /// Refuses the invokes that would get a core too late, and tells the owners where the queues are.
    pub(super) fn review_held(&mut self, now: Time, out: &mut Vec<WorkerEffect>) {
        self.release_held(now, out);
        let mut queues = Vec::new();
        for version in self.admission.versions_to_review(now) {
            if self.pools.contains_key(&version) {
                self.refuse_hopeless(version, now, out);
            }
            let cold = self.pools.get(&version).map_or(0, |pool| pool.waiters.len());
            queues.extend(self.admission.report(version, cold, now));
        }
        if !queues.is_empty() {
            queues.sort_by_key(|queue| std::cmp::Reverse(queue.wait));
            queues.truncate(MAX_CORE_QUEUES);
            self.hosts.tell_owners(&HostEvent::CoreQueues(queues), out);
        }
    }

    /// Those that still wait for sandboxes are behind those that are held, so they go first.
    fn refuse_hopeless(&mut self, version: VersionId, now: Time, out: &mut Vec<WorkerEffect>) {
        const NO_ROOM: Failure = Failure::Refused(Refusal::NoRoom);
        let (most, held) = (self.admission.most_waiting(version, now), self.admission.held(version));
        let takes_events = self.admission.has_room(version, 0, true, now);
        for position in (0..self.pool(version).waiters.len()).rev() {
            if held + position >= most || !takes_events && self.pool(version).waiters[position].is_event {
                self.fail_waiter(version, position, NO_ROOM, now, out);
            }
        }
        self.restore_invariants(version, now, out);
        while let Some(run) = self.admission.take_hopeless(version, most, now) {
            self.pool(version).busy -= 1;
            if self.reuse(run.seat, version, run.sandbox, now, out) {
                self.restore_invariants(version, now, out);
            }
            out.push(WorkerEffect::Fail(run.seat, NO_ROOM));
        }
    }
}
