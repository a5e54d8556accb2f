//! The thread that samples tenants' cgroups for the [`controller`], and carries out its decisions.
//!
//! It reads no sandbox's files, and an idle tenant's only once in a long while.

mod cpu;
mod memory;
mod oom_victim;
mod pids;

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use controller::{CpuReading, PidLimits, PidReclaim};
use cpu::CpuSharing;
use linux::cgroup::OwnedCgroup;
use memory::MemorySharing;
pub(crate) use memory::MemoryStatus;
use model::TenantId;
use pids::PidSharing;

/// A worker with very many active tenants waits this many times as long as a round's CPU time, so that its cost stays small.
const PAUSE_PER_ROUND_TIME: u32 = 5;
/// A tenant is idle when it has had no run, no start and no growth for this long.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// What the thread shares with the rest of the worker. It ends when this is dropped.
#[derive(Default)]
pub(crate) struct Resources {
    pub tenants: Mutex<HashMap<TenantId, Weak<OwnedCgroup>>>,
    pub cpu: Mutex<CpuReading>,
    pub memory: MemoryStatus,
    pub first_pid_limit: AtomicU64,
    pub pid_reclaim: Mutex<Option<PidReclaim>>,
}

type Tenants = HashMap<TenantId, Tenant>;

struct Tenant {
    cgroup: Arc<OwnedCgroup>,
    active_at: Instant,
    cpu: cpu::LastSample,
    memory: memory::LastSample,
    max_tasks: u64,
}

struct Sampler {
    root: Arc<OwnedCgroup>,
    tenants: Tenants,
    cpu: CpuSharing,
    memory: MemorySharing,
    pids: PidSharing,
}

impl Resources {
    pub fn start(
        root: Arc<OwnedCgroup>,
        pid_limits: PidLimits,
        workers_on_machine: usize,
    ) -> io::Result<Arc<Self>> {
        let resources =
            Arc::new(Self { first_pid_limit: pid_limits.for_one_tenant(0).into(), ..Self::default() });
        let watched = Arc::downgrade(&resources);
        let mut sampler = Sampler {
            root: root.clone(),
            tenants: Tenants::new(),
            cpu: CpuSharing::new(workers_on_machine)?,
            memory: MemorySharing::new(&root, workers_on_machine)?,
            pids: PidSharing::new(pid_limits, workers_on_machine as u64),
        };
        let thread = thread::Builder::new().name("resources".into()).spawn(move || {
            loop {
                let began = linux::thread_cpu_time();
                let Some(due) = watched.upgrade().map(|resources| sampler.run_round(&resources)) else {
                    return;
                };
                thread::sleep((linux::thread_cpu_time() - began) * PAUSE_PER_ROUND_TIME);
                thread::park_timeout(due.saturating_duration_since(Instant::now()));
            }
        })?;
        root.set_sampler(thread.thread().clone());
        Ok(resources)
    }
}

impl Sampler {
    /// Returns when the next is due.
    fn run_round(&mut self, resources: &Resources) -> Instant {
        let has_news = self.follow(resources);
        let memory_due = self.memory.run_if_due(has_news, &self.root, &mut self.tenants, &resources.memory);
        let reclaim = self.pids.run(&self.root, &mut self.tenants);
        resources.first_pid_limit.store(self.pids.first_limit(), Relaxed);
        *resources.pid_reclaim.lock().expect("nothing panics while holding it") = reclaim;
        memory_due.min(self.cpu.run_if_due(&mut self.tenants, &resources.cpu))
    }

    /// Returns whether a tenant has arrived, or has woken with little memory to spare.
    fn follow(&mut self, resources: &Resources) -> bool {
        // A vacated cgroup may go to another tenant, so it is kept until its quota has ended and it is thawed.
        self.tenants.retain(|_, it| {
            Arc::strong_count(&it.cgroup) > 1
                || it.cgroup.is_throttled.load(Relaxed)
                || it.cgroup.is_frozen_for_memory()
        });
        let (now, known) = (Instant::now(), self.tenants.len());
        // Whoever has the table may be waiting for the kernel's cgroup lock. New tenants can wait for the next round.
        for (id, cgroup) in resources.tenants.try_lock().iter().flat_map(|tenants| tenants.iter()) {
            if !self.tenants.contains_key(id)
                && let Some(cgroup) = cgroup.upgrade()
            {
                let (cpu, memory) = Default::default();
                self.tenants.insert(*id, Tenant { cgroup, active_at: now, cpu, memory, max_tasks: 0 });
            }
        }
        let mut has_news = self.tenants.len() > known;
        for tenant in self.tenants.values_mut().filter(|tenant| tenant.cgroup.take_activity()) {
            has_news |= tenant.cgroup.wakes_sampler.swap(false, Relaxed);
            tenant.active_at = now;
        }
        has_news
    }
}

impl Tenant {
    fn is_active(&self, now: Instant) -> bool {
        now < self.active_at + IDLE_AFTER
    }
}

fn complain(result: anyhow::Result<()>) {
    if let Err(error) = result {
        tracing::warn!("can't share the machine among tenants: {error:#}");
    }
}
