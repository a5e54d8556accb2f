//! Which start gets the CPU next: a concurrency limit, with fair queueing among tenants and versions.
//!
//! A start holds a permit for as long as it uses the CPU. So a stampede finishes its starts one after another
//! instead of all at the end, and leaves cores for warm invokes. Starts that an invoke is waiting for go before
//! prewarms. A tenant that holds no permit may exceed the limit by one, so a single tenant can't stall the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use model::{HostId, Outcome, TenantId, Version, VersionId};

use super::memory::Resident;
use super::pool::{QueuedStart, SandboxPool};
use super::templates::Template;
use super::{Failure, SandboxId, Scheduler, StopReason, WorkerEffect};
use crate::Time;
use crate::eviction::Idleness;
use crate::message::{News, Refusal};
use crate::table::Table;
use crate::tuning::TEMPLATE_BUILD_TIME;

#[derive(Clone, Debug, Hash)]
pub struct Starts {
    permits: usize,
    /// How many permits each tenant holds.
    held: Table<TenantId, u32>,
    under_way: Table<SandboxId, Start>,
    /// The versions whose pools have a backlog.
    pub backlog: BTreeSet<VersionId>,
    /// A moving average of how long a start holds its permit.
    mean_duration: Duration,
    last_id: u64,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Start {
    version: VersionId,
    tenant: TenantId,
    began: Time,
    has_permit: bool,
    /// The function's own code is running, so a delay from now on is the function's fault.
    is_in_init: bool,
}

/// Why a sandbox or template could not be made.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StartError {
    /// The function's init failed with this error.
    Init(Outcome),
    /// The platform's fault. No tenant code has run.
    Platform(Refusal),
    /// The template is not safe to clone, or failed to make a clone, for this reason. Ordinary starts take over.
    NotCloneable(String),
    /// The template has died, through no known fault of the function. Ordinary starts take over.
    TemplateLost,
}

#[derive(Clone, Copy, PartialEq)]
enum Job {
    Sandbox,
    Template,
}

impl Starts {
    pub fn new(permits: usize) -> Self {
        Self {
            permits,
            held: Table::default(),
            under_way: Table::default(),
            backlog: BTreeSet::new(),
            mean_duration: Duration::ZERO,
            last_id: 0,
        }
    }

    pub fn note_backlog(&mut self, version: VersionId, has_backlog: bool) {
        if has_backlog {
            self.backlog.insert(version);
        } else {
            self.backlog.remove(&version);
        }
    }

    pub fn is_in_init(&self, id: SandboxId) -> bool {
        self.under_way.get(&id).is_some_and(|start| start.is_in_init)
    }

    pub fn forget(&mut self, id: SandboxId) {
        if let Some(Start { tenant, has_permit: true, .. }) = self.under_way.remove(&id) {
            self.held.decrement(&tenant);
        }
    }

    fn in_use(&self) -> usize {
        self.held.values().sum::<u32>() as usize
    }

    fn has_permit_for(&self, tenant: TenantId, is_urgent: bool) -> bool {
        let may_exceed = is_urgent && self.held.count(&tenant) == 0;
        self.in_use() < if may_exceed { 2 * self.permits } else { self.permits }
    }

    fn begin(&mut self, version: &Version, now: Time) -> SandboxId {
        self.last_id += 1;
        let (id, tenant) = (SandboxId(self.last_id), version.tenant);
        self.held.increment(tenant);
        self.under_way.insert(
            id,
            Start { version: version.id, tenant, began: now, has_permit: true, is_in_init: false },
        );
        id
    }

    fn release_permit(&mut self, id: SandboxId, now: Time) {
        let Some(start) = self.under_way.get_mut(&id).filter(|start| start.has_permit) else { return };
        start.has_permit = false;
        self.held.decrement(&start.tenant);
        // The cap keeps one tenant's endless init from making every queue look long.
        self.mean_duration = (self.mean_duration * 7 + (now - start.began).min(TEMPLATE_BUILD_TIME)) / 8;
    }
}

impl Scheduler {
    pub fn fetched(&mut self, version: VersionId, is_here: bool, now: Time, out: &mut Vec<WorkerEffect>) {
        let Some(pool) = self.pools.get_mut(&version).filter(|pool| pool.fetched_at.is_none()) else {
            return;
        };
        if is_here {
            pool.fetched_at = Some(now);
        } else {
            while !self.pool(version).waiters.is_empty() {
                self.fail_waiter(version, 0, Failure::Refused(Refusal::CodeUnavailable), now, out);
            }
            self.report_failed_start(version, out);
            self.pool(version).queued.clear();
            self.drop_template(version, StopReason::Broken, now, out);
        }
        self.settle(version, now, out);
    }

    /// A start has reached the function's own code.
    pub fn init_began(&mut self, id: SandboxId) {
        self.starts.under_way.entry(id).and_modify(|start| start.is_in_init = true);
    }

    /// An init is waiting for something other than the CPU, such as the network, so it needs no permit.
    pub fn init_blocked(&mut self, id: SandboxId, now: Time, out: &mut Vec<WorkerEffect>) {
        self.starts.release_permit(id, now);
        self.begin_starts(now, out);
    }

    /// A start has ended. On success, `result` is the new sandbox's or template's memory in bytes.
    pub fn started(
        &mut self,
        id: SandboxId,
        result: Result<u64, StartError>,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        self.starts.release_permit(id, now);
        let Some(Start { version, began, .. }) = self.starts.under_way.remove(&id) else { return };
        match result {
            Ok(bytes) => self.measured(id, bytes),
            Err(_) => self.destroy(id, StopReason::Broken, out),
        }
        let pool = self.pool(version);
        if pool.template.building() == Some(id) {
            self.template_built(version, id, result.map(drop), now, out);
            return self.settle(version, now, out);
        }
        pool.starting.retain(|&other| other != id);
        match result {
            Ok(_) => {
                pool.idle.push((id, Idleness { since: now, is_prewarmed: true }));
                pool.serve_waiters(Some(began), now, out);
            }
            Err(StartError::Init(outcome)) => self.start_failed(version, Failure::Init(outcome), now, out),
            Err(StartError::Platform(refusal)) => {
                self.start_failed(version, Failure::Refused(refusal), now, out)
            }
            Err(error @ (StartError::NotCloneable(_) | StartError::TemplateLost)) => {
                pool.queued.push_front(QueuedStart { since: now, is_provisioned: false });
                self.clone_failed(version, error, now, out);
            }
        }
        self.settle(version, now, out);
    }

    /// The caller must account for the start with a waiting invoke or a starting seat, and then call `settle`.
    pub(super) fn queue_start(
        &mut self,
        version: &Arc<Version>,
        host: HostId,
        is_provisioned: bool,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> &mut SandboxPool {
        self.pool_or_new(version, out).queued.push_back(QueuedStart { since: now, is_provisioned });
        self.consider_template(version.id, host, now, out);
        self.pool(version.id)
    }

    pub(super) fn begin_starts(&mut self, now: Time, out: &mut Vec<WorkerEffect>) {
        while let Some((id, job)) = self.next_job() {
            let pool = self.pools.get_mut(&id).expect("a job comes from a pool");
            let (id, version) = (self.starts.begin(&pool.version, now), pool.version.clone());
            self.memory
                .residents
                .insert(id, Resident { version: version.id, tenant: version.tenant, bytes: 0 });
            match job {
                Job::Template => {
                    pool.template.begin_building(id);
                    out.push(WorkerEffect::BuildTemplate { id, version });
                }
                Job::Sandbox => {
                    let (template, is_prewarm) = (pool.template.use_for_clone(now), !pool.is_awaited());
                    pool.queued.pop_front();
                    pool.starting.push(id);
                    out.push(WorkerEffect::Start { id, version, template, is_prewarm });
                }
            }
            self.starts.note_backlog(pool.version.id, pool.has_backlog());
        }
    }

    /// How long an invoke that needs a new sandbox of this version is expected to wait before its start begins.
    pub(super) fn expected_wait(&self, version: &Version) -> Duration {
        if let Some(pool) = self.pools.get(&version.id).filter(|pool| pool.is_awaited()) {
            return pool.service_rate.time_to_serve(pool.waiters.len() - pool.starting.len());
        }
        if self.starts.has_permit_for(version.tenant, true) {
            return Duration::ZERO;
        }
        // Tenants take turns, and so do a tenant's versions.
        let mut starts_by_tenant = Table::<TenantId, u32>::default();
        let mut own_versions = 1;
        for pool in self.backlogged_pools().filter(|pool| pool.is_awaited()) {
            if pool.version.tenant == version.tenant {
                own_versions += 1;
            } else {
                *starts_by_tenant.entry(pool.version.tenant).or_default() += pool.queued.len() as u32;
            }
        }
        let others: u32 = starts_by_tenant.values().map(|&starts| starts.min(own_versions)).sum();
        self.time_for_starts(own_versions + others)
    }

    /// How long a start at the very back of the queue would wait.
    pub(super) fn start_wait(&self) -> Duration {
        if self.starts.in_use() < self.starts.permits {
            return Duration::ZERO;
        }
        self.time_for_starts(1 + self.backlogged_pools().map(|pool| pool.queued.len() as u32).sum::<u32>())
    }

    fn time_for_starts(&self, starts: u32) -> Duration {
        self.starts.mean_duration * starts / self.starts.permits as u32
    }

    fn backlogged_pools(&self) -> impl Iterator<Item = &SandboxPool> {
        self.starts.backlog.iter().map(|version| &self.pools[version])
    }

    fn next_job(&self) -> Option<(VersionId, Job)> {
        let Starts { held, permits, .. } = &self.starts;
        if self.starts.in_use() >= 2 * permits {
            return None;
        }
        let jobs = self.backlogged_pools().filter_map(|pool| Some((pool, next_job_of(pool)?)));
        let (pool, job) = jobs.min_by_key(|(pool, _)| {
            let oldest = pool.queued.front().map(|start| start.since);
            (!is_urgent(pool), held.count(&pool.version.tenant), pool.starting.len(), oldest)
        })?;
        self.starts.has_permit_for(pool.version.tenant, is_urgent(pool)).then_some((pool.version.id, job))
    }

    /// If fewer starts than waiting invokes are left, the invoke that has waited longest gets the error.
    fn start_failed(&mut self, version: VersionId, failure: Failure, now: Time, out: &mut Vec<WorkerEffect>) {
        let pool = self.pool(version);
        if pool.starts() < pool.waiters.len() {
            self.fail_waiter(version, 0, failure, now, out);
        } else {
            self.report_failed_start(version, out);
        }
    }

    /// Lets the owner back off, so that it does not order the same failing start again at once.
    fn report_failed_start(&mut self, version: VersionId, out: &mut Vec<WorkerEffect>) {
        if let Some(seat) = self.pools[&version].starting_seats.last() {
            self.hosts.tell_owner(seat.host, News::StartFailed(version), out);
        }
    }
}

/// Until a `SnapStart` template is built here, its version's invokes queue on the few workers that have one.
fn is_urgent(pool: &SandboxPool) -> bool {
    pool.is_awaited() || pool.version.snap_start && matches!(pool.template, Template::Queued { .. })
}

fn next_job_of(pool: &SandboxPool) -> Option<Job> {
    pool.fetched_at?;
    match pool.template {
        // The first invoke gets an ordinary start beside the template, so it loses nothing by the template's absence.
        Template::Queued { .. } if pool.busy == 0 && pool.starting.is_empty() && pool.is_awaited() => {
            Some(Job::Sandbox)
        }
        Template::Queued { .. } => Some(Job::Template),
        // Prewarms wait to be cloned. Invokes do not wait, because the build may be slow or may fail.
        Template::Building { .. } if pool.version.snap_start && !pool.is_awaited() => None,
        _ => (!pool.queued.is_empty()).then_some(Job::Sandbox),
    }
}
