//! What each tenant has on this worker: its processes, their memory, its payloads, and its start permits.
//!
//! Only [`Ledger::open`] makes a [`SandboxId`], and nothing can be started without one. So every sandbox and template
//! is in its tenant's account from before it exists until it is destroyed.
//!
//! Permits limit how many starts use the CPU at once. A stampede then finishes its starts one after another instead of
//! all at the end, and leaves cores for warm invokes. A tenant may borrow all of them. It can't make others wait by
//! keeping them: a tenant below its fair share gets one anyway, and after [`MAX_PERMIT_TIME`] a permit counts only
//! against the tenant that holds it. So does the permit of a tenant that has a CPU quota, from the beginning, and such a
//! tenant gets only one for each core of its quota.

use lease::Time;
use lease::table::Table;
use lease::tuning::{MAX_PERMIT_TIME, MAX_TEMPLATE_BUILDS_PER_TENANT};
use model::{TenantId, Version, VersionId};

use crate::SandboxId;

/// However small a tenant's quota is, one slow init must not hold up all of its others.
const MIN_PERMITS: usize = 2;

#[derive(Clone, Debug, Default, Hash)]
pub struct Ledger {
    processes: Table<SandboxId, Process>,
    starts: Table<SandboxId, Start>,
    bytes: Table<TenantId, u64>,
    /// The part of `bytes` that is events and results in the worker's own memory.
    payloads: Vec<(TenantId, u64)>,
    template_builds: Table<TenantId, u32>,
    /// By template.
    clones: Table<SandboxId, u32>,
    permits_held: Table<TenantId, u32>,
    /// Those that have been held for less than [`MAX_PERMIT_TIME`].
    permits_in_use: usize,
    permits: usize,
    /// In whole cores.
    cpu_quotas: Table<TenantId, usize>,
    last_id: u64,
}

/// A sandbox or a template, which may still be starting.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Process {
    pub version: VersionId,
    pub tenant: TenantId,
    /// When it was last measured.
    pub bytes: u64,
    clone_of: Option<SandboxId>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Start {
    pub began: Time,
    /// The function's own code is running, so a delay from now on is the function's fault.
    pub is_in_init: bool,
    job: Job,
    permit: Permit,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Job {
    Sandbox,
    Template,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Permit {
    InUse,
    Overdue,
    Released,
}

impl Ledger {
    pub fn new(permits: usize) -> Self {
        Self { permits, ..Self::default() }
    }

    /// Enters a process that is about to be started, and gives it a permit.
    pub fn open(&mut self, version: &Version, job: Job, now: Time) -> SandboxId {
        self.last_id += 1;
        let (id, tenant) = (SandboxId(self.last_id), version.tenant);
        self.processes.insert(id, Process { version: version.id, tenant, bytes: 0, clone_of: None });
        self.starts.insert(id, Start { began: now, is_in_init: false, job, permit: Permit::InUse });
        self.permits_held.increment(tenant);
        self.permits_in_use += 1;
        if self.cpu_quotas.contains_key(&tenant) {
            self.expire_permit(id);
        }
        if job == Job::Template {
            self.template_builds.increment(tenant);
        }
        id
    }

    pub fn note_clone(&mut self, id: SandboxId, template: SandboxId) {
        self.processes.entry(id).and_modify(|process| process.clone_of = Some(template));
        self.clones.increment(template);
    }

    pub fn has_clones(&self, template: SandboxId) -> bool {
        self.clones.count(&template) > 0
    }

    pub fn begin_init(&mut self, id: SandboxId) {
        self.starts.entry(id).and_modify(|start| start.is_in_init = true);
    }

    /// Returns when the start began, if its permit still counted against other tenants.
    pub fn release_permit(&mut self, id: SandboxId) -> Option<Time> {
        let start = self.starts.get_mut(&id).filter(|start| start.permit != Permit::Released)?;
        let was_in_use = std::mem::replace(&mut start.permit, Permit::Released) == Permit::InUse;
        self.permits_in_use -= usize::from(was_in_use);
        self.permits_held.decrement(&self.processes[&id].tenant);
        was_in_use.then_some(start.began)
    }

    /// It counts only against its own tenant, since others may have been given the permit meanwhile.
    pub fn retake_permit(&mut self, id: SandboxId) {
        if let Some(start) = self.starts.get_mut(&id).filter(|start| start.permit == Permit::Released) {
            start.permit = Permit::Overdue;
            self.permits_held.increment(self.processes[&id].tenant);
        }
    }

    pub fn set_cpu_quotas(&mut self, quotas: impl Iterator<Item = (TenantId, f64)>) {
        self.cpu_quotas.clear();
        self.cpu_quotas.extend(quotas.map(|(tenant, cores)| (tenant, cores.ceil() as usize)));
    }

    fn expire_permit(&mut self, id: SandboxId) {
        if let Some(start) = self.starts.get_mut(&id).filter(|start| start.permit == Permit::InUse) {
            start.permit = Permit::Overdue;
            self.permits_in_use -= 1;
        }
    }

    /// A slow template build gives its permit up, so that its tenant's invokes can have it. Builds have their own limit.
    pub fn expire_permits(&mut self, now: Time) {
        let overdue = self.starts.iter().filter(|(_, start)| now - start.began >= MAX_PERMIT_TIME);
        for (id, job) in overdue.map(|(&id, start)| (id, start.job)).collect::<Vec<_>>() {
            match job {
                Job::Sandbox => self.expire_permit(id),
                Job::Template => _ = self.release_permit(id),
            }
        }
    }

    pub fn end_start(&mut self, id: SandboxId) -> Option<Start> {
        self.release_permit(id);
        let start = self.starts.remove(&id)?;
        if start.job == Job::Template {
            self.template_builds.decrement(&self.processes[&id].tenant);
        }
        Some(start)
    }

    pub fn measure(&mut self, id: SandboxId, bytes: u64) {
        let Some(process) = self.processes.get_mut(&id) else { return };
        let (tenant, before) = (process.tenant, std::mem::replace(&mut process.bytes, bytes));
        self.replace_bytes(tenant, before, bytes);
    }

    pub fn measure_payloads(&mut self, payloads: Vec<(TenantId, u64)>) {
        payloads.iter().for_each(|&(tenant, bytes)| self.replace_bytes(tenant, 0, bytes));
        for (tenant, before) in std::mem::replace(&mut self.payloads, payloads) {
            self.replace_bytes(tenant, before, 0);
        }
    }

    fn replace_bytes(&mut self, tenant: TenantId, before: u64, after: u64) {
        let total = self.bytes.entry(tenant).or_default();
        *total = *total + after - before;
        if *total == 0 {
            self.bytes.remove(&tenant);
        }
    }

    pub fn close(&mut self, id: SandboxId) {
        self.end_start(id);
        self.measure(id, 0);
        if let Some(template) = self.processes.remove(&id).and_then(|process| process.clone_of) {
            self.clones.decrement(&template);
        }
    }

    pub fn processes(&self) -> &Table<SandboxId, Process> {
        &self.processes
    }

    pub fn start(&self, id: SandboxId) -> Option<&Start> {
        self.starts.get(&id)
    }

    pub fn start_count(&self) -> usize {
        self.starts.len()
    }

    /// Leaves out the tenants that have none.
    pub fn bytes_by_tenant(&self) -> &Table<TenantId, u64> {
        &self.bytes
    }

    pub fn permits(&self) -> usize {
        self.permits
    }

    pub fn permits_of(&self, tenant: TenantId) -> usize {
        self.permits_held.count(&tenant) as usize
    }

    pub fn has_free_permit(&self) -> bool {
        self.permits_in_use < self.permits
    }

    /// With more starts than this at once, none would finish in good time, however many tenants are waiting.
    pub fn is_saturated(&self) -> bool {
        self.permits_in_use >= 2 * self.permits
    }

    pub fn has_permit_for(&self, tenant: TenantId) -> bool {
        let held = self.permits_of(tenant);
        if self.cpu_quotas.get(&tenant).is_some_and(|&cores| held >= cores.max(MIN_PERMITS)) {
            return false;
        }
        let fair_share = self.permits.div_ceil(self.permits_held.len() + usize::from(held == 0));
        !self.is_saturated() && held < if self.has_free_permit() { self.permits } else { fair_share }
    }

    pub fn may_build_template(&self, tenant: TenantId) -> bool {
        self.template_builds.count(&tenant) < MAX_TEMPLATE_BUILDS_PER_TENANT
    }
}
