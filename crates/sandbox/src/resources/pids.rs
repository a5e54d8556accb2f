//! Samples of processes and threads, and limits on them.

use std::cell::OnceCell;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use controller::{Holding, PidController, PidLimits, PidReclaim, PidSample};
use linux::cgroup::{OwnedCgroup, PIDS_PER_SANDBOX};
use model::TenantId;

use super::{Tenant, Tenants, complain};

pub(super) struct PidSharing {
    controller: PidController,
    limits: PidLimits,
    workers_on_machine: u64,
    max_tasks: u64,
    last_round: Instant,
}

impl PidSharing {
    pub fn new(limits: PidLimits, workers_on_machine: u64) -> Self {
        Self {
            controller: PidController::new(limits),
            limits,
            workers_on_machine,
            max_tasks: 0,
            last_round: Instant::now(),
        }
    }

    pub fn run(&mut self, root: &OwnedCgroup, tenants: &mut Tenants) -> Option<PidReclaim> {
        let (limits, machine) = (self.limits, OnceCell::new());
        let machine = || *machine.get_or_init(|| sample_machine(root.sandboxes()));
        let limit_of = |cgroup: &OwnedCgroup, is_tenant: bool| {
            let sample = || machine().zip(cgroup.tasks().ok());
            limits.limit(cgroup.sandboxes(), is_tenant, sample)
        };
        set_limit(root, &mut self.max_tasks, limit_of(root, false));

        let elapsed = std::mem::replace(&mut self.last_round, Instant::now()).elapsed();
        let holdings = || tenants.iter().filter_map(|(&id, tenant)| holding(id, tenant)).collect();
        let used = root.tasks().unwrap_or(0);
        let reclaim = self.controller.decide(elapsed, (used, self.max_tasks), holdings);
        for (&id, Tenant { cgroup, max_tasks, .. }) in tenants {
            let limit = limit_of(cgroup, true);
            let most = limit.min((cgroup.sandboxes() + 1) * PIDS_PER_SANDBOX);
            // What has been taken since that decision must not be lent again.
            let holds = || {
                cgroup.tasks().unwrap_or(limit).saturating_sub(root.tasks().unwrap_or(0).saturating_sub(used))
            };
            let among_workers = (self.workers_on_machine > 1 && most > limits.of_a_small_tenant())
                .then(|| limits.cap_among(self.workers_on_machine, machine()?.tasks, most, holds));
            let caps = [self.controller.cap_of(id, most, holds), among_workers.flatten()];
            set_limit(cgroup, max_tasks, caps.into_iter().flatten().fold(limit, u64::min));
        }
        reclaim
    }

    /// For a tenant that arrives before the next round.
    pub fn first_limit(&self) -> u64 {
        self.limits.for_one_tenant(0).min(self.controller.cap_when_holding(0))
    }
}

fn set_limit(cgroup: &OwnedCgroup, last: &mut u64, limit: u64) {
    if std::mem::replace(last, limit) != limit {
        complain(cgroup.limit_tasks(limit));
    }
}

fn holding(tenant: TenantId, Tenant { cgroup, .. }: &Tenant) -> Option<Holding> {
    let concurrency_limit = cgroup.concurrency_limit.load(Relaxed);
    Some(Holding { tenant, concurrency_limit, amount: cgroup.tasks().ok()? })
}

fn sample_machine(sandboxes: u64) -> Option<PidSample> {
    let load = fs::read_to_string("/proc/loadavg").ok()?;
    let tasks = load.split_once('/')?.1.split(' ').next()?.parse().ok()?;
    // The kernel counts a link for each process of the machine, and a few more.
    Some(PidSample { tasks, processes: fs::metadata("/proc").ok()?.nlink(), sandboxes })
}
