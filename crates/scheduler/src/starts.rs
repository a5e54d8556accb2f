//! Which start is begun next: fair queueing among tenants, and among a tenant's versions, for the `ledger`'s permits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use lease::table::Table;
use lease::tuning::{FAILING_FOR, MAX_EXPECTED_START_TIME, TEMPLATE_BUILD_TIME};
use model::{HostId, Outcome, TenantId, Version, VersionId};
use protocol::{HostEvent, Refusal};

use crate::ledger::Job;
use crate::pool::{QueuedStart, SandboxPool};
use crate::templates::Template;
use crate::{Failure, SandboxId, Scheduler, StopReason, WorkerEffect};

#[derive(Clone, Debug, Default, Hash)]
pub struct Starts {
    /// The versions that have queued starts or waiting invokes. Each of those has a seat, so they are few.
    pub backlog: BTreeSet<VersionId>,
    /// The templates that wait to be built. A tenant may have thousands, so only its first is considered.
    templates: BTreeMap<TenantId, BTreeSet<VersionId>>,
    /// A moving average of how long a start holds its permit.
    mean_duration: Duration,
    failing_until: Time,
    pub has_no_store: bool,
    pub is_short_of_disk: bool,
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
    /// The worker has as many templates as its limit on open files allows.
    TooManyTemplates,
}

impl Starts {
    fn note_refusal(&mut self, refusal: Refusal, now: Time) {
        // Room can be lacking for one tenant alone.
        if refusal != Refusal::NoRoom {
            self.failing_until = now + FAILING_FOR;
        }
    }

    pub fn note_backlog(&mut self, pool: &SandboxPool) {
        let Version { id, tenant, .. } = *pool.version;
        if pool.queued.is_empty() && pool.waiters.is_empty() {
            self.backlog.remove(&id);
        } else {
            self.backlog.insert(id);
        }
        if pool.needs_template_build() && pool.fetched_at.is_some() {
            self.templates.entry(tenant).or_default().insert(id);
        } else if self
            .templates
            .get_mut(&tenant)
            .is_some_and(|queued| queued.remove(&id) && queued.is_empty())
        {
            self.templates.remove(&tenant);
        }
    }
}

impl Scheduler {
    pub fn set_store_reachable(&mut self, is_reachable: bool) {
        self.starts.has_no_store = !is_reachable;
    }

    pub fn set_short_of_disk(&mut self, is_short: bool) {
        self.starts.is_short_of_disk = is_short;
    }

    /// See [`Capacity::is_failing`](protocol::Capacity::is_failing).
    pub fn is_failing(&self, now: Time) -> bool {
        self.starts.has_no_store || now < self.starts.failing_until
    }

    pub fn fetched(
        &mut self,
        version: VersionId,
        result: Result<(), Refusal>,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        let Some(pool) = self.pools.get_mut(&version).filter(|pool| pool.fetched_at.is_none()) else {
            return;
        };
        if let Err(refusal) = result {
            self.starts.note_refusal(refusal, now);
            while !self.pool(version).waiters.is_empty() {
                self.fail_waiter(version, 0, Failure::Refused(refusal), now, out);
            }
            self.report_failed_start(version, out);
            self.pool(version).queued.clear();
            self.drop_template(version, StopReason::Broken, now, out);
        } else {
            pool.fetched_at = Some(now);
        }
        self.settle(version, now, out);
    }

    /// A start has reached the function's own code.
    pub fn init_began(&mut self, id: SandboxId) {
        self.ledger.begin_init(id);
    }

    /// An init is waiting for something other than the CPU, such as the network, so it needs no permit.
    pub fn init_blocked(&mut self, id: SandboxId, now: Time, out: &mut Vec<WorkerEffect>) {
        self.release_permit(id, now);
        self.begin_starts(now, out);
    }

    /// An init that had blocked wants the CPU again.
    pub fn init_resumed(&mut self, id: SandboxId) {
        self.ledger.retake_permit(id);
    }

    /// A start has ended. On success, `result` is the new sandbox's or template's memory in bytes.
    pub fn started(
        &mut self,
        id: SandboxId,
        result: Result<u64, StartError>,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        self.release_permit(id, now);
        let Some(start) = self.ledger.end_start(id) else { return };
        let version = self.ledger.processes()[&id].version;
        match result {
            Ok(bytes) => self.measured(id, bytes),
            Err(_) => self.destroy(id, StopReason::Broken, out),
        }
        match result {
            Ok(_) => self.starts.failing_until = Time(0),
            Err(StartError::Platform(refusal)) => self.starts.note_refusal(refusal, now),
            Err(_) => {}
        }
        let pool = self.pools.get_mut(&version).expect("a version that has a start has a pool");
        if pool.template.building() == Some(id) {
            self.template_built(version, id, result.map(drop), now, out);
            return self.settle(version, now, out);
        }
        if pool.successor == Some(id) {
            match result {
                Ok(_) => self.successor_built(version, id, out),
                Err(_) => self.successor_lost(version, now, out),
            }
            return self.settle(version, now, out);
        }
        pool.starting.retain(|&other| other != id);
        match result {
            Ok(_) => {
                pool.idle.push((id, now));
                pool.serve_waiters(Some(start.began), &mut self.admission, now, out);
            }
            Err(StartError::Init(outcome)) => self.start_failed(version, Failure::Init(outcome), now, out),
            Err(StartError::Platform(refusal)) => {
                self.start_failed(version, Failure::Refused(refusal), now, out)
            }
            Err(error) => {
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
            let (id, version) = (self.ledger.open(&pool.version, job, now), pool.version.clone());
            self.memory.note_start(version.tenant);
            match job {
                Job::Template => {
                    pool.begin_template_build(id);
                    out.push(WorkerEffect::BuildTemplate { id, version });
                }
                Job::Sandbox => {
                    let (template, is_prewarm) = (pool.template.ready(), !pool.is_awaited());
                    pool.queued.pop_front();
                    pool.starting.push(id);
                    if let Some(template) = template {
                        self.ledger.note_clone(id, template);
                    }
                    out.push(WorkerEffect::Start { id, version, template, is_prewarm });
                }
            }
            self.starts.note_backlog(pool);
        }
    }

    /// How long an invoke that needs a new sandbox of this version is expected to wait before its start begins.
    pub(super) fn expected_wait(&self, version: &Version) -> Duration {
        // A version that has sandboxes need not wait for a start, since they serve its queue too.
        let has_own_queue = |pool: &&SandboxPool| pool.is_awaited() || pool.busy + pool.idle.len() > 0;
        if let Some(pool) = self.pools.get(&version.id).filter(has_own_queue) {
            return pool.service_rate.time_to_serve(pool.waiters.len().saturating_sub(pool.starting.len()));
        }
        if self.ledger.has_permit_for(version.tenant) {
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
        self.starts.mean_duration.min(MAX_EXPECTED_START_TIME) * (own_versions + others)
            / self.ledger.permits() as u32
    }

    /// How long a start at the very back of the queue would wait.
    pub(super) fn start_wait(&self) -> Duration {
        if self.ledger.has_free_permit() {
            return Duration::ZERO;
        }
        let starts = 1 + self.backlogged_pools().map(|pool| pool.queued.len() as u32).sum::<u32>();
        self.starts.mean_duration * starts / self.ledger.permits() as u32
    }

    fn release_permit(&mut self, id: SandboxId, now: Time) {
        if let Some(began) = self.ledger.release_permit(id) {
            // The cap keeps one tenant's endless init from making every queue look long.
            self.starts.mean_duration =
                (self.starts.mean_duration * 7 + (now - began).min(TEMPLATE_BUILD_TIME)) / 8;
        }
    }

    fn backlogged_pools(&self) -> impl Iterator<Item = &SandboxPool> {
        self.starts.backlog.iter().map(|version| &self.pools[version])
    }

    /// The tenant with the fewest permits goes first. Among its own starts, those that an invoke needs go before
    /// prewarms, and then the version with the fewest under way.
    fn next_job(&self) -> Option<(VersionId, Job)> {
        if self.ledger.is_saturated() {
            return None;
        }
        let templates =
            self.starts.templates.values().filter_map(|queued| Some(&self.pools[queued.first()?]));
        let pools =
            self.backlogged_pools().chain(templates).filter(|pool| self.may_begin(pool.version.tenant));
        let jobs = pools.filter_map(|pool| Some((pool, self.next_job_of(pool)?)));
        let (pool, job) = jobs.min_by_key(|&(pool, job)| {
            // Until a `SnapStart` template is built here, its version's invokes queue on the workers that have one.
            let urgency = (pool.is_awaited(), job == Job::Template && pool.version.snap_start);
            let oldest = pool.queued.front().map(|start| start.since);
            (self.ledger.permits_of(pool.version.tenant), Reverse(urgency), pool.starting.len(), oldest)
        })?;
        Some((pool.version.id, job))
    }

    /// Memory is checked when a start is queued, and here again because a queue can be long.
    fn may_begin(&self, tenant: TenantId) -> bool {
        self.ledger.has_permit_for(tenant)
            && self.memory.admits(tenant)
            && self.memory.has_room_for_start(tenant)
    }

    fn next_job_of(&self, pool: &SandboxPool) -> Option<Job> {
        pool.fetched_at?;
        // The first invoke gets an ordinary start beside the template, so it loses nothing by the template's absence.
        let is_first_invoke = pool.busy == 0 && pool.starting.is_empty() && pool.is_awaited();
        if pool.needs_template_build()
            && !is_first_invoke
            && self.ledger.may_build_template(pool.version.tenant)
        {
            return Some(Job::Template);
        }
        match pool.template {
            _ if self.admission.is_holding(pool.version.id) && !pool.queued.front()?.is_provisioned => None,
            // Prewarms wait to be cloned. Invokes do not wait, because the build may be slow or may fail.
            Template::Building { .. } if pool.version.snap_start && !pool.is_awaited() => None,
            _ if pool.is_awaited() => pool.queued.front().map(|_| Job::Sandbox),
            _ => (pool.queued.front()?.is_provisioned || self.may_prewarm(pool)).then_some(Job::Sandbox),
        }
    }

    /// Paces spares, which are ordered in bursts: they get permits in proportion to how many of them are still missing.
    /// All at once, they would take every core from the invokes that are running.
    fn may_prewarm(&self, pool: &SandboxPool) -> bool {
        // No ramp keeps so many. An alias is moving, and the owner has ordered only a few of those that are missing.
        if pool.idle.len() > pool.busy {
            return 2 * pool.starting.len() < self.ledger.permits();
        }
        pool.starting.len() * (pool.starts() + pool.idle.len()) < self.ledger.permits() * pool.starts()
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
    pub(super) fn report_failed_start(&mut self, version: VersionId, out: &mut Vec<WorkerEffect>) {
        if let Some(seat) = self.pools[&version].starting_seats.last() {
            self.hosts.tell_owner(seat.host, HostEvent::StartFailed(version), out);
        }
    }
}
