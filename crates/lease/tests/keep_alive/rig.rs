//! One placement node and one host of one seat, with etcd and the links between them answering at once.

use std::sync::Arc;
use std::time::Duration;

use lease::message::*;
use lease::time::OWNER_TICK;
use lease::*;
use model::*;

pub const KEEP_ALIVE: Duration = Duration::from_secs(15);
/// Each has a function to itself.
pub const CHECKOUT: VersionId = VersionId(1);
pub const THUMBNAIL: VersionId = VersionId(2);

const TENANT: TenantId = TenantId(1);
const PARTITION: PartitionId = PartitionId(0);
const NODE: PlacementId = PlacementId(0);
const CALLER: CallerId = CallerId(0);

pub struct Rig {
    now: Time,
    catalog: Catalog,
    placement: Placement,
    worker: Scheduler,
    starting: Option<SandboxId>,
    assigned: Option<SandboxId>,
    granted: Option<Grant>,
}

impl Rig {
    pub fn new() -> Self {
        let now = Duration::from_secs(1000).into();
        let tenant = Tenant { id: TENANT, concurrency: 10, ..Tenant::default() };
        let mut account = Account { tenant, ..Account::default() };
        for id in [CHECKOUT, THUMBNAIL] {
            let latest = Arc::new(Version { id, tenant: TENANT, timeout_s: 3, ..Version::default() });
            let function = Function { id: FunctionId(id.0), name: name(id), latest, ..Function::default() };
            account.functions.insert(name(id), Arc::new(function));
        }
        let mut catalog = Catalog::default();
        catalog.accounts.insert(TENANT, Arc::new(account));
        let config =
            PlacementConfig { id: NODE, bid: 1, placements: 1, partitions: 1, keep_alive: KEEP_ALIVE };
        let placement = Placement::new(config, Arc::new(catalog.clone()), now);
        let config = SchedulerConfig {
            address: ([127, 0, 0, 1], 1).into(),
            incarnation: Incarnation(1),
            hosts: vec![HostId(0)],
            seats_per_host: 1,
            start_permits: 1,
            cloned_languages: Vec::new(),
        };
        let worker = Scheduler::new(config, now);
        let mut rig = Self { now, catalog, placement, worker, starting: None, assigned: None, granted: None };
        rig.wait(Duration::from_secs(5));
        rig
    }

    pub fn holds(&self) -> Option<VersionId> {
        self.worker.seats(HostId(0))[0].state.version()
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + OWNER_TICK;
            self.at_host(|worker, now, out| worker.tick(Duration::ZERO, now, out));
            self.at_placement(Placement::tick);
        }
    }

    pub fn acquire(&mut self, version: VersionId) -> Grant {
        let target = Target { tenant: TENANT, function: name(version), qualifier: None };
        let acquire = Acquire { ticket: 0, target, pass: Pass::default(), dice: 0 };
        self.request(Request::Acquire(PARTITION, acquire));
        self.granted.take().expect("a lease is granted")
    }

    pub fn invoke(&mut self, version: VersionId) {
        let run = self.run(version);
        let mut idle = None;
        self.at_host(|worker, now, out| idle = worker.admit(&run, now, out).expect("the lease is sound"));
        if idle.is_none() {
            self.start_ends();
        }
        let sandbox = idle.or(self.assigned.take()).expect("it has a sandbox");
        self.at_host(|worker, now, out| worker.finish(&run.lease, sandbox, RunEnd::Reusable, now, out));
    }

    /// Takes a cold lease to the worker without the version that it would need to start a sandbox.
    pub fn invoke_and_be_refused(&mut self, version: VersionId) {
        let run = Run { start: None, ..self.run(version) };
        self.at_host(|worker, now, out| assert_eq!(worker.admit(&run, now, out), Err(Refusal::Gone)));
    }

    fn run(&mut self, version: VersionId) -> Run {
        let Grant { lease, start, .. } = self.acquire(version);
        Run { ticket: 0, lease, start, budget: Duration::from_secs(3), invocation: Invocation::default() }
    }

    pub fn give_back(&mut self, lease: Lease) {
        self.request(Request::Unused(PARTITION, lease));
    }

    pub fn provision(&mut self, version: VersionId, sandboxes: u32) {
        let account = Arc::make_mut(&mut self.catalog.accounts[&TENANT]);
        let function = Arc::make_mut(account.functions.get_mut(&name(version)).expect("it exists"));
        function.provisioned.insert("$LATEST".into(), Provisioned { sandboxes, modified_unix_ms: 0 });
        self.commit();
    }

    pub fn start_ends(&mut self) {
        let id = self.starting.take().expect("a start is under way");
        self.at_host(|worker, now, out| worker.started(id, Ok(0), now, out));
    }

    fn request(&mut self, request: Request) {
        self.at_placement(|placement, now, out| placement.request(CALLER, request, now, out));
    }

    fn at_host(&mut self, step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>)) {
        let mut effects = Vec::new();
        step(&mut self.worker, self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_host(effect));
    }

    fn at_placement(&mut self, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>)) {
        let mut effects = Vec::new();
        step(&mut self.placement, self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_placement(effect));
    }

    fn obey_host(&mut self, effect: WorkerEffect) {
        match effect {
            WorkerEffect::Send(_, news) | WorkerEffect::Broadcast(news) => {
                self.at_placement(|placement, now, out| placement.hear(PARTITION, news, now, out))
            }
            WorkerEffect::Fetch(version) => {
                self.at_host(|worker, now, out| worker.fetched(version.id, true, now, out))
            }
            WorkerEffect::Start { id, .. } => self.starting = Some(id),
            WorkerEffect::Assign(_, id, _) => self.assigned = Some(id),
            _ => {}
        }
    }

    fn obey_placement(&mut self, effect: Effect) {
        match effect {
            Effect::ToHost(order) => self.at_host(|worker, now, out| worker.handle(NODE, order, now, out)),
            Effect::Respond(_, Response::Granted(_, _, grant)) => self.granted = Some(grant),
            Effect::Respond(..) | Effect::Announce(_) => {}
            Effect::Write(_, write) => self.write(write),
            Effect::Confirm(_, asked_at) => {
                self.placement.confirmed(PARTITION, asked_at, self.catalog.cell(PARTITION).cell.epoch)
            }
        }
    }

    fn write(&mut self, write: CellWrite) {
        let revision = Revision(self.catalog.revision.0 + 1);
        self.catalog.cells.insert(PARTITION, Arc::new(StoredCell { cell: write.cell, revision }));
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

fn name(version: VersionId) -> String {
    format!("function-{}", version.0)
}
