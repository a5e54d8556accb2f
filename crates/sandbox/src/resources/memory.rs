//! Samples of memory, and grants.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use controller::{MemoryController, MemorySample, Starvation};
use linux::cgroup::OwnedCgroup;
use model::TenantId;

use super::oom_victim::OomVictim;
use super::{Tenant, Tenants, complain};

/// An idle sandbox can grow a little without using CPU, as when data arrives on its sockets.
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// Cached files are costly to count. They are counted this often, for a tenant that has over this part of the worker.
const CACHE_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const LARGE_TENANT_DIVISOR: u64 = 16;
/// An idle tenant that has less than this to spare can't wait for the next round when it wakes.
const AMPLE_SLACK: u64 = 256 << 20;
/// Enough for a new tenant's first moments, in which the thread is woken. The controller's floor covers it.
const MIN_FIRST_GRANT: u64 = 16 << 20;

#[derive(Default)]
pub(crate) struct MemoryStatus {
    /// The kernel's caches that dead sandboxes have left, as the worker last estimated them.
    pub leftovers: AtomicU64,
    unassigned: AtomicU64,
    starved: Mutex<Option<(Starvation, Weak<OwnedCgroup>)>>,
}

impl MemoryStatus {
    pub fn starved(&self) -> Option<Starvation> {
        let (starvation, cgroup) = self.starved.lock().expect("nothing panics while holding it").clone()?;
        // The last round may be long past, and nobody must lose a run for a tenant that has shrunk since.
        let cgroup = cgroup.upgrade()?;
        cgroup.memory_bytes().is_ok_and(|used| cgroup.waits_for_memory(used)).then_some(starvation)
    }

    pub fn grant_to_new(&self, tenant: &OwnedCgroup) {
        let before = self.unassigned.fetch_update(Relaxed, Relaxed, |bytes| Some(bytes / 2));
        let grant = (before.unwrap_or(0) / 2).max(MIN_FIRST_GRANT) + tenant.memory_bytes().unwrap_or(0);
        // Version 1 refuses a limit that it can't meet. The next round tries again.
        _ = tenant.grant_memory(grant);
        tenant.wakes_sampler.store(true, Relaxed);
    }
}

pub(super) struct MemorySharing {
    controller: MemoryController,
    oom_victim: OomVictim,
    workers_on_machine: u64,
    last_round: Instant,
    due: Instant,
    total: u64,
}

#[derive(Default)]
pub(super) struct LastSample {
    taken_at: Option<Instant>,
    used: u64,
    cache_counted_at: Option<Instant>,
    cached: u64,
    shared: u64,
}

impl MemorySharing {
    pub fn new(root: &OwnedCgroup, workers_on_machine: usize) -> std::io::Result<Self> {
        let (now, workers_on_machine) = (Instant::now(), workers_on_machine as u64);
        Ok(Self {
            controller: match root.grant_can_refuse() {
                true => MemoryController::with_credit(OomVictim::lead()),
                false => MemoryController::default(),
            },
            oom_victim: OomVictim::start()?,
            workers_on_machine,
            last_round: now,
            due: now,
            total: 0,
        })
    }

    /// Returns when it is next due.
    pub fn run_if_due(
        &mut self,
        is_urgent: bool,
        root: &OwnedCgroup,
        tenants: &mut Tenants,
        status: &MemoryStatus,
    ) -> Instant {
        let now = Instant::now();
        if now < self.due && !is_urgent {
            return self.due;
        }
        let samples: Vec<_> =
            tenants.iter_mut().map(|(&id, tenant)| sample(id, tenant, self.total, now)).collect();
        // This comes second, so that what a tenant takes meanwhile is not granted again.
        let (total, available) = root.memory_around(status.leftovers.load(Relaxed), self.workers_on_machine);
        let decision = self.controller.decide(now - self.last_round, total, available, &samples);
        (self.total, self.last_round, self.due) = (total, now, now + decision.next_round);

        *status.starved.lock().expect("nothing panics while holding it") = decision.starved.map(|tenant| {
            (Starvation { tenant, owed_bytes: decision.owed_bytes }, Arc::downgrade(&tenants[&tenant].cgroup))
        });
        status.unassigned.store(decision.unassigned, Relaxed);
        self.oom_victim.set(decision.oom_victim.map(|id| &tenants[&id].cgroup));
        let is_backed = self.oom_victim.is_known_to_kernel();
        // The victim before this one was large too, and so must give way to any small tenant.
        let backs_small = self.oom_victim.is_any_known_to_kernel();
        let credit_of = |id| {
            if is_backed || (backs_small && decision.is_small(id)) { decision.credit_of(id) } else { 0 }
        };
        // Credit rises before a grant falls, and falls after a grant has risen.
        tenants.iter().for_each(|(&id, it)| it.cgroup.set_credit(credit_of(id).max(it.cgroup.credit())));
        for &(id, grant) in &decision.grants {
            let tenant = tenants.get_mut(&id).expect("it was sampled");
            if tenant.cgroup.grant_memory(grant).is_err() {
                // It has grown since its sample.
                (tenant.active_at, tenant.memory, self.due) = (now, LastSample::default(), now);
                break;
            }
        }
        for (&id, Tenant { cgroup, memory, .. }) in tenants.iter() {
            cgroup.set_credit(credit_of(id));
            complain(cgroup.limit_overshoot(decision.hard_limit_of(id, cgroup.grant())));
            let overshoot = memory.used.saturating_sub(cgroup.grant());
            let must_freeze = decision.must_freeze(id, overshoot) || cgroup.is_using_credit(memory.used);
            complain(cgroup.freeze_for_memory(must_freeze));
        }
        for tenant in tenants.values().filter(|tenant| !tenant.is_active(now)) {
            let slack = tenant.cgroup.grant().saturating_sub(tenant.memory.used);
            tenant.cgroup.wakes_sampler.store(slack < AMPLE_SLACK, Relaxed);
        }
        self.due
    }
}

fn sample(id: TenantId, tenant: &mut Tenant, total: u64, now: Instant) -> MemorySample {
    let is_older = |time: Option<Instant>, interval| time.is_none_or(|time| now >= time + interval);
    let mut is_waiting = false;
    if (tenant.is_active(now) || is_older(tenant.memory.taken_at, IDLE_SAMPLE_INTERVAL))
        && let Ok(used) = tenant.cgroup.memory_bytes()
    {
        let last = &mut tenant.memory;
        is_waiting = tenant.cgroup.waits_for_memory(used);
        if is_waiting || used > last.used {
            tenant.active_at = now;
        }
        // They are part of what is available, so they must not count twice.
        if used <= total / LARGE_TENANT_DIVISOR {
            (last.cached, last.shared) = (0, 0);
        } else if is_older(last.cache_counted_at, CACHE_SAMPLE_INTERVAL) {
            (last.cache_counted_at, last.cached) = (Some(now), tenant.cgroup.cached_file_bytes());
            last.shared = tenant.cgroup.shared_bytes();
        }
        (last.taken_at, last.used) = (Some(now), used);
    }
    let Tenant { cgroup, memory, .. } = &*tenant;
    MemorySample {
        tenant: id,
        concurrency_limit: cgroup.concurrency_limit.load(Relaxed),
        // The kernel has dropped what it could before it made a process wait.
        held: memory.used.saturating_sub(if is_waiting { 0 } else { memory.cached }),
        shared: memory.shared,
        grant: cgroup.grant(),
        sandboxes: cgroup.sandboxes(),
        runs: cgroup.runs.load(Relaxed),
        is_active: tenant.is_active(now),
        is_waiting,
    }
}
