//! One placement node and its workers, with etcd and the links between them answering at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lease::time::OWNER_TICK;
use lease::*;
use model::*;
use protocol::*;
use scheduler::*;

const PARTITION: PartitionId = PartitionId(0);
const NODE: PlacementId = PlacementId(0);
const CALLER: CallerId = CallerId(0);

pub struct Rig {
    now: Time,
    catalog: Catalog,
    placement: Placement,
    /// Hosts are dealt to them in turn.
    workers: Vec<Scheduler>,
    hosts: Vec<HostId>,
    /// Each function has one version, whose ID stands for both.
    tenants: BTreeMap<VersionId, TenantId>,
    /// Starts of any other version end at once.
    pub hanging_inits: Vec<VersionId>,
    /// These workers do and say nothing.
    pub dead_workers: Vec<usize>,
    starting: Vec<(usize, SandboxId, VersionId)>,
    /// The templates that have been begun and not destroyed, by worker and ID.
    templates: BTreeMap<(usize, SandboxId), VersionId>,
    assigned: Option<SandboxId>,
    seed: u32,
    answer: Option<Result<Grant, Denial>>,
}

impl Rig {
    pub fn with_hosts(hosts: u32, seats_per_host: u16, keep_alive: Duration) -> Self {
        Self::new(1, hosts, seats_per_host, keep_alive)
    }

    pub fn new(workers: usize, hosts: u32, seats_per_host: u16, keep_alive: Duration) -> Self {
        let (now, catalog) = (Duration::from_secs(1000).into(), Catalog::default());
        let hosts: Vec<_> = (0..hosts).map(HostId).collect();
        let config =
            PlacementConfig { machine: None, id: NODE, bid: 1, placements: 1, partitions: 1, keep_alive };
        let placement = Placement::new(config, Arc::new(catalog.clone()), now);
        let config = |worker: usize| SchedulerConfig {
            address: ([127, 0, 0, 1], 1 + worker as u16).into(),
            zone: None,
            incarnation: Incarnation(1),
            hosts: hosts.iter().copied().skip(worker).step_by(workers).collect(),
            seats_per_host,
            start_permits: 100,
            cloned_languages: Vec::new(),
        };
        let mut rig = Self {
            now,
            catalog,
            placement,
            workers: (0..workers).map(|worker| Scheduler::new(config(worker), now)).collect(),
            hosts,
            tenants: BTreeMap::new(),
            hanging_inits: Vec::new(),
            dead_workers: Vec::new(),
            starting: Vec::new(),
            templates: BTreeMap::new(),
            assigned: None,
            seed: 0,
            answer: None,
        };
        rig.wait(Duration::from_secs(5));
        rig
    }

    pub fn add_tenant(&mut self, id: TenantId, concurrency: u32) -> &mut Self {
        let tenant = Tenant { id, concurrency, ..Tenant::default() };
        self.catalog.accounts.insert(id, Arc::new(Account { tenant, ..Account::default() }));
        self
    }

    /// They have no templates.
    pub fn add_functions(&mut self, tenant: TenantId, count: usize) -> Vec<VersionId> {
        self.add_functions_in(Runtime::PROVIDED, tenant, count)
    }

    pub fn add_functions_in(&mut self, runtime: Runtime, tenant: TenantId, count: usize) -> Vec<VersionId> {
        let ids: Vec<_> = (self.tenants.len() as u64 + 1..).map(VersionId).take(count).collect();
        for &id in &ids {
            let latest = Arc::new(Version { id, tenant, runtime, timeout_s: 900, ..Version::default() });
            let function = Function { id: FunctionId(id.0), name: name(id), latest, ..Function::default() };
            Arc::make_mut(&mut self.catalog.accounts[&tenant]).functions.insert(name(id), Arc::new(function));
            self.tenants.insert(id, tenant);
        }
        self.commit();
        self.wait(Duration::from_millis(100));
        ids
    }

    /// Makes each function's one version a published one with `SnapStart`.
    pub fn publish_with_snap_start(&mut self, versions: &[VersionId]) {
        for &id in versions {
            self.edit(id, |function| {
                let published = Version {
                    number: VersionNumber::Published(1),
                    snap_start: true,
                    ..(*function.latest).clone()
                };
                function.latest =
                    Arc::new(Version { id: VersionId(u64::MAX - id.0), ..(*function.latest).clone() });
                function.published.insert(1, Arc::new(published));
            });
        }
    }

    pub fn enlarge_code(&mut self, version: VersionId) {
        self.edit(version, |function| Arc::make_mut(&mut function.latest).code.zip_bytes = 1 << 20);
    }

    pub fn add_bytecode(&mut self, version: VersionId) {
        self.edit(version, |function| {
            let latest = Arc::make_mut(&mut function.latest);
            latest.compiled.push(Compiled {
                upload: latest.code.hash,
                runtime: latest.runtime,
                zip: Some(latest.code),
            });
        });
    }

    pub fn template_ids(&self) -> Vec<(usize, SandboxId)> {
        self.templates.keys().copied().collect()
    }

    pub fn templates_of(&self, version: VersionId) -> usize {
        self.templates.values().filter(|&&other| other == version).count()
    }

    pub fn seats_of(&self, version: VersionId) -> usize {
        let seats = self.hosts.iter().flat_map(|&host| self.workers[self.worker_of(host)].seats(host));
        seats.filter(|seat| seat.state.version() == Some(version)).count()
    }

    pub fn runs_by_host(&self) -> Vec<usize> {
        let is_running = |seat: &&SeatReport| matches!(seat.state, SeatState::Running { .. });
        self.hosts
            .iter()
            .map(|&host| self.workers[self.worker_of(host)].seats(host).iter().filter(is_running).count())
            .collect()
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + OWNER_TICK;
            for index in 0..self.workers.len() {
                self.at_worker(index, |worker, now, out| worker.tick(Duration::ZERO, now, out));
            }
            self.at_placement(Placement::tick);
            self.end_starts();
        }
    }

    pub fn acquire(&mut self, version: VersionId) -> Result<Grant, Denial> {
        self.seed += 1;
        self.acquire_as(version, None, self.seed)
    }

    /// Sets the alias `live` of the function that has this version.
    pub fn set_alias(&mut self, version: VersionId, alias: &Alias) {
        self.edit(version, |function| _ = function.aliases.insert("live".into(), alias.clone()));
    }

    pub fn ask_to_prewarm(&mut self, alias_move: AliasMove) {
        self.at_placement(|placement, now, out| _ = placement.prewarm_for(PARTITION, alias_move, now, out));
    }

    pub fn acquire_as(
        &mut self,
        version: VersionId,
        qualifier: Option<Qualifier>,
        seed: u32,
    ) -> Result<Grant, Denial> {
        let target = Target { tenant: self.tenants[&version], function: name(version), qualifier };
        self.request(Request::Acquire(
            PARTITION,
            Acquire {
                ticket: 0,
                target,
                pass: AuthContext::default(),
                seed,
                refused_by: Vec::new(),
                is_patient: false,
            },
        ));
        self.answer.take().expect("an acquire is answered at once")
    }

    pub fn begin_run(&mut self, version: VersionId) -> Result<(Lease, SandboxId), Denial> {
        let grant = self.acquire(version)?;
        Ok(self.present(grant))
    }

    pub fn present(&mut self, grant: Grant) -> (Lease, SandboxId) {
        let run = run_of(grant);
        let mut idle = None;
        self.at_host(run.lease.host, |worker, now, out| {
            idle = worker.admit(&run, now, out).expect("the lease is sound")
        });
        self.end_starts();
        (run.lease, self.assigned.take().or(idle).expect("it has a sandbox"))
    }

    #[track_caller]
    pub fn invoke(&mut self, version: VersionId) {
        let (lease, sandbox) = self.begin_run(version).expect("a lease is granted");
        self.finish(lease, sandbox);
    }

    pub fn finish(&mut self, lease: Lease, sandbox: SandboxId) {
        self.at_host(lease.host, |worker, now, out| {
            worker.finish(&lease, sandbox, RunEnd::Reusable, now, out)
        });
    }

    /// Takes a cold lease to the worker without the version that it would need to start a sandbox.
    pub fn invoke_and_be_refused(&mut self, version: VersionId) {
        let run = Run { start: None, ..run_of(self.acquire(version).expect("a lease is granted")) };
        self.at_host(run.lease.host, |worker, now, out| {
            assert_eq!(worker.admit(&run, now, out), Err(Refusal::Gone))
        });
    }

    pub fn give_back(&mut self, lease: Lease) {
        self.request(Request::Unused(PARTITION, Unused { lease, was_sent: true }));
    }

    pub fn provision(&mut self, version: VersionId, sandboxes: u32) {
        let provisioned = Provisioned { sandboxes, modified_unix_ms: 0 };
        self.edit(version, |function| _ = function.provisioned.insert("$LATEST".into(), provisioned));
    }

    pub fn reserve(&mut self, version: VersionId, runs: u32) {
        self.edit(version, |function| function.reserved_concurrency = Some(runs));
        self.wait(Duration::from_millis(100));
    }

    pub fn fill_disks(&mut self) {
        self.workers.iter_mut().for_each(|worker| worker.set_short_of_disk(true));
        self.wait(Duration::from_secs(1));
    }

    /// As a host does with each heartbeat while it lasts.
    pub fn report_core_queue(
        &mut self,
        Lease { host, incarnation, epoch, version, .. }: Lease,
        is_full: bool,
    ) {
        let news =
            HostEvent::CoreQueues(vec![CoreQueue { version, wait: Duration::from_millis(300), is_full }]);
        let message = FromHost { host, incarnation, partition: Some(PARTITION), epoch: Some(epoch), news };
        self.at_placement(|placement, now, out| placement.hear(PARTITION, message, now, out));
    }

    pub fn slow_down(&mut self, worker: usize, wait_per_second: f64) {
        self.workers[worker].set_cpu(&controller::CpuReading { wait_per_second, ..Default::default() });
        self.wait(Duration::from_millis(100));
    }

    pub fn end_hanging_inits(&mut self) {
        self.hanging_inits.clear();
        self.end_starts();
    }

    fn edit(&mut self, version: VersionId, change: impl FnOnce(&mut Function)) {
        let account = Arc::make_mut(&mut self.catalog.accounts[&self.tenants[&version]]);
        change(Arc::make_mut(account.functions.get_mut(&name(version)).expect("it exists")));
        self.commit();
    }

    fn end_starts(&mut self) {
        while let Some(index) =
            self.starting.iter().position(|(.., version)| !self.hanging_inits.contains(version))
        {
            let (worker, id, _) = self.starting.remove(index);
            self.at_worker(worker, |worker, now, out| worker.started(id, Ok(0), now, out));
        }
    }

    fn request(&mut self, request: Request) {
        self.at_placement(|placement, now, out| placement.request(CALLER, request, now, out));
    }

    fn worker_of(&self, host: HostId) -> usize {
        host.0 as usize % self.workers.len()
    }

    fn at_host(&mut self, host: HostId, step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>)) {
        self.at_worker(self.worker_of(host), step);
    }

    fn at_worker(&mut self, index: usize, step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>)) {
        if self.dead_workers.contains(&index) {
            return;
        }
        let mut effects = Vec::new();
        step(&mut self.workers[index], self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_worker(index, effect));
    }

    fn at_placement(&mut self, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>)) {
        let mut effects = Vec::new();
        step(&mut self.placement, self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_placement(effect));
    }

    fn obey_worker(&mut self, index: usize, effect: WorkerEffect) {
        match effect {
            WorkerEffect::Send(_, news) | WorkerEffect::Broadcast(news) => {
                self.at_placement(|placement, now, out| placement.hear(PARTITION, news, now, out))
            }
            WorkerEffect::Fetch(version) => {
                self.at_worker(index, |worker, now, out| worker.fetched(version.id, Ok(()), now, out))
            }
            WorkerEffect::Start { id, version, .. } => self.starting.push((index, id, version.id)),
            WorkerEffect::BuildTemplate { id, version } => {
                self.starting.push((index, id, version.id));
                self.templates.insert((index, id), version.id);
            }
            WorkerEffect::Destroy(id, _) => _ = self.templates.remove(&(index, id)),
            WorkerEffect::Assign(_, id, _) => self.assigned = Some(id),
            _ => {}
        }
    }

    fn obey_placement(&mut self, effect: Effect) {
        match effect {
            Effect::ToHost(order) => {
                self.at_host(order.host, |worker, now, out| worker.handle(NODE, order, now, out))
            }
            Effect::Respond(_, Response::Granted(_, _, grant)) => self.answer = Some(Ok(grant)),
            Effect::Respond(_, Response::Denied(_, denial)) => self.answer = Some(Err(denial)),
            Effect::Respond(..) | Effect::Announce(_) => {}
            Effect::Write(_, write) => self.write(write),
            Effect::Confirm(_, asked_at) => {
                self.placement.confirmed(PARTITION, asked_at, self.catalog.cell(PARTITION).cell.epoch)
            }
        }
    }

    fn write(&mut self, write: PartitionWrite) {
        let revision = Revision(self.catalog.revision.0 + 1);
        self.catalog.cells.insert(PARTITION, Arc::new(StoredPartition { cell: write.cell, revision }));
        for (tenant, record) in write.allowances {
            self.catalog.allowances = self.catalog.allowances.alter(|_| record.map(Arc::new), tenant);
        }
        self.commit();
    }

    fn commit(&mut self) {
        self.catalog.revision.0 += 1;
        let catalog = Arc::new(self.catalog.clone());
        self.at_placement(|placement, now, out| placement.observe(catalog, now, out));
    }
}

fn run_of(Grant { lease, start, .. }: Grant) -> Run {
    Run {
        ticket: 0,
        lease,
        start,
        budget: Duration::from_secs(900),
        start_by: lease.end,
        permit_until: None,
        invocation: Invocation::default(),
    }
}

fn name(version: VersionId) -> String {
    format!("function-{}", version.0)
}
