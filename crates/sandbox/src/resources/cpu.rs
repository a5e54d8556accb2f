//! Samples of CPU time, and quotas.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{fs, io};

use controller::tuning::{QUOTA_PERIOD, ROUND};
use controller::{CpuController, CpuReading, CpuSample, Slowdown};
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
    times: CoreTimes,
    slowdown: Slowdown,
}

/// From `/proc/stat`.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    /// Since boot, of the worker's cores. It includes `iowait`.
    idle: Duration,
    stolen: Duration,
    /// Just now, and over the whole machine.
    runnable_per_core: f64,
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
            times: CoreTimes::read(&allowed)?,
            slowdown: Slowdown::default(),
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
            wait_per_second: self.slowdown.wait_per_second(),
            ..reading
        }
    }

    fn run(&mut self, elapsed: Duration, tenants: &mut Tenants) -> anyhow::Result<()> {
        let times = CoreTimes::read(&self.allowed)?;
        let before = std::mem::replace(&mut self.times, times);
        let idle = times.idle.saturating_sub(before.idle).div_duration_f64(elapsed);
        let stolen = times.stolen.saturating_sub(before.stolen).div_duration_f64(elapsed);
        let busy = f64::from(self.allowed.count()) - idle - stolen;
        self.slowdown.observe(elapsed, busy, stolen, times.runnable_per_core);
        let idle = idle / self.workers_on_machine;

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

impl CoreTimes {
    fn read(cores: &CpuSet) -> io::Result<Self> {
        Ok(Self::parse(&fs::read_to_string("/proc/stat")?, cores))
    }

    fn parse(stat: &str, cores: &CpuSet) -> Self {
        const TICK_MS: u64 = 10;
        let (mut times, mut all_cores, mut runnable) = (Self::default(), 0, 0);
        for (label, numbers) in stat.lines().filter_map(|line| line.split_once(' ')) {
            let mut numbers = numbers.split(' ').flat_map(str::parse::<u64>);
            let mut nth = |skipped| numbers.nth(skipped).unwrap_or(0);
            if label == "procs_running" {
                // This thread is one of them.
                runnable = nth(0).saturating_sub(1);
            } else if let Some(Ok(core)) = label.strip_prefix("cpu").map(str::parse) {
                all_cores += 1;
                if core < CpuSet::MAX_CPU && cores.is_set(core) {
                    times.idle += Duration::from_millis((nth(3) + nth(0)) * TICK_MS);
                    times.stolen += Duration::from_millis(nth(2) * TICK_MS);
                }
            }
        }
        Self { runnable_per_core: runnable as f64 / f64::from(all_cores.max(1)), ..times }
    }
}

#[test]
fn idle_and_stolen_time_are_those_of_the_workers_own_cores() {
    let stat =
        "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 3 40 5 6 7 80 0 0\nprocs_running 4\n";
    let mut cores = CpuSet::new();
    cores.set(1);
    let CoreTimes { idle, stolen, runnable_per_core } = CoreTimes::parse(stat, &cores);
    assert_eq!((idle.as_millis(), stolen.as_millis(), runnable_per_core), (450, 800, 1.5));
}
