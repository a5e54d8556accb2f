//! Samples of CPU time, and quotas.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

use controller::tuning::{QUOTA_PERIOD, ROUND};
use controller::{CpuController, CpuReading, CpuSample};
use model::TenantId;
use rustix::thread::{CpuSet, sched_getaffinity};

use super::{Tenant, Tenants, complain};

/// Several workers on one machine each count an equal part of its cores and of its idle time.
pub(super) struct CpuSharing {
    controller: CpuController,
    workers_on_machine: f64,
    /// The cores on which the worker and its sandboxes may run.
    allowed: CpuSet,
    /// How many of them a container's quota lets it use at once.
    usable: f64,
    last_round: Instant,
    idle_time: Duration,
}

/// When it was taken, and the tenant's CPU time then. It is `None` unless that was in the last round.
pub(super) type LastSample = Option<(Instant, Duration)>;

impl CpuSharing {
    pub fn new(workers_on_machine: usize) -> io::Result<Self> {
        let (allowed, workers_on_machine) = (sched_getaffinity(None)?, workers_on_machine as f64);
        Ok(Self {
            controller: CpuController::new(f64::from(allowed.count()) / workers_on_machine),
            workers_on_machine,
            allowed,
            usable: std::thread::available_parallelism()?.get() as f64,
            last_round: Instant::now(),
            idle_time: idle_time_of(&allowed)?,
        })
    }

    /// Returns when it is next due.
    pub fn run_if_due(&mut self, tenants: &mut Tenants, reading: &Mutex<CpuReading>) -> Instant {
        let now = Instant::now();
        if now >= self.last_round + ROUND {
            let elapsed = now - std::mem::replace(&mut self.last_round, now);
            complain(self.run(elapsed, tenants));
            *reading.lock().expect("nothing panics while holding it") = self.reading();
        }
        self.last_round + ROUND
    }

    /// Idle cores go to whichever worker wants them, so for admission each counts them all.
    fn reading(&self) -> CpuReading {
        let reading = self.controller.reading();
        let used: f64 = reading.tenants.iter().map(|tenant| tenant.used).sum();
        CpuReading {
            cores: reading.cores.min(self.usable / self.workers_on_machine),
            idle: (reading.idle * self.workers_on_machine).min(self.usable - used).max(0.0),
            ..reading
        }
    }

    fn run(&mut self, elapsed: Duration, tenants: &mut Tenants) -> anyhow::Result<()> {
        let idle_time = idle_time_of(&self.allowed)?;
        let idle = idle_time.saturating_sub(std::mem::replace(&mut self.idle_time, idle_time));
        let idle = idle.div_duration_f64(elapsed) / self.workers_on_machine;

        let (is_busy, mut samples) = (self.controller.needs_samples(idle), Vec::new());
        for (&id, tenant) in tenants.iter_mut() {
            let last = tenant.cpu.take();
            if is_busy && tenant.is_active(self.last_round) {
                samples.extend(sample(id, tenant, last));
            }
        }
        for (id, quota) in self.controller.decide(elapsed, idle, &samples) {
            let Some(Tenant { cgroup, .. }) = tenants.get(&id) else { continue };
            cgroup.is_throttled.store(quota.is_some(), Relaxed);
            complain(cgroup.limit_cpu(quota, QUOTA_PERIOD));
        }
        Ok(())
    }
}

fn sample(id: TenantId, tenant: &mut Tenant, last: LastSample) -> Option<CpuSample> {
    let (used, now) = (tenant.cgroup.cpu_time().ok()?, Instant::now());
    tenant.cpu = Some((now, used));
    let (then, before) = last?;
    Some(CpuSample {
        tenant: id,
        concurrency_limit: tenant.cgroup.concurrency_limit.load(Relaxed),
        cores: used.saturating_sub(before).div_duration_f64(now - then),
        starts: tenant.cgroup.starts.load(Relaxed),
    })
}

/// The total time for which these cores have been idle since boot, including `iowait`.
fn idle_time_of(cores: &CpuSet) -> io::Result<Duration> {
    const TICK_MS: u64 = 10;
    let idle_ticks = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let ticks = times.split(' ').skip(3).take(2).flat_map(str::parse::<u64>);
        core.parse()
            .is_ok_and(|core| core < CpuSet::MAX_CPU && cores.is_set(core))
            .then(|| ticks.sum::<u64>())
    };
    let ticks: u64 = fs::read_to_string("/proc/stat")?.lines().filter_map(idle_ticks).sum();
    Ok(Duration::from_millis(ticks * TICK_MS))
}
