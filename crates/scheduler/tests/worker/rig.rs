//! A worker's scheduler with one host, whose owner and sandboxes are played by the test.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lease::time::HEARTBEAT;
use lease::*;
use model::*;
use protocol::*;
use scheduler::*;

pub const PERMITS: usize = 2;
pub const BUDGET: Duration = Duration::from_secs(30);
pub const MB: u64 = 1 << 20;
const HOST: HostId = HostId(0);
const SEATS: u16 = 1000;

pub struct Rig {
    now: Time,
    scheduler: Scheduler,
    serial: u64,
    leases: BTreeMap<SeatNumber, Lease>,
    /// While true, no code arrives.
    pub store_is_down: bool,
    /// The starts under way, oldest first.
    pub starts: Vec<Start>,
    pub assigned: BTreeMap<SeatNumber, SandboxId>,
    pub failed: BTreeMap<SeatNumber, Failure>,
    pub destroyed: BTreeSet<SandboxId>,
    pub killed: BTreeSet<SandboxId>,
    pub news: Vec<HostEvent>,
}

#[derive(Clone, Copy, Debug)]
pub struct Start {
    pub id: SandboxId,
    pub version: VersionId,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Ordinary,
    Clone,
    Template,
}

/// A version of a custom runtime, which has no templates.
pub fn version(tenant: u64, id: u64) -> Arc<Version> {
    let (id, tenant) = (VersionId(id), TenantId(tenant));
    Arc::new(Version { id, tenant, runtime: Runtime::PROVIDED, timeout_s: 30, ..Version::default() })
}

pub fn python(tenant: u64, id: u64, snap_start: bool) -> Arc<Version> {
    Arc::new(Version { runtime: Runtime::PYTHON, snap_start, ..Version::clone(&version(tenant, id)) })
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl Rig {
    pub fn new() -> Self {
        Self::with_permits(PERMITS)
    }

    pub fn with_permits(start_permits: usize) -> Self {
        let now = Duration::from_secs(1000).into();
        let config = SchedulerConfig {
            address: ([127, 0, 0, 1], 1).into(),
            zone: None,
            incarnation: Incarnation(1),
            hosts: vec![HOST],
            seats_per_host: SEATS,
            start_permits,
            cloned_languages: vec![model::Language::Python],
        };
        let mut rig = Self {
            now,
            scheduler: Scheduler::new(config, now),
            serial: 0,
            leases: BTreeMap::new(),
            store_is_down: false,
            starts: Vec::new(),
            assigned: BTreeMap::new(),
            failed: BTreeMap::new(),
            destroyed: BTreeSet::new(),
            killed: BTreeSet::new(),
            news: Vec::new(),
        };
        rig.order(HostCommand::Fence { call: 1, stamp: now });
        rig
    }

    pub fn order(&mut self, order: HostCommand) {
        let (incarnation, partition, epoch) = (Some(Incarnation(1)), PartitionId(0), Epoch(1));
        let message = ToHost { host: HOST, incarnation, partition, epoch, order };
        self.step(|scheduler, now, out| scheduler.handle(PlacementId(0), message, now, out));
    }

    pub fn prewarm(&mut self, seat: SeatNumber, version: &Arc<Version>, is_provisioned: bool) {
        self.serial += 1;
        self.order(HostCommand::Prewarm {
            seat,
            serial: Serial(self.serial),
            version: version.clone(),
            is_provisioned,
        });
    }

    /// Presents a lease. A refusal is put in `failed`, as if it had come later.
    pub fn invoke(&mut self, seat: SeatNumber, version: &Arc<Version>) {
        self.serial += 1;
        let lease = Lease {
            epoch: Epoch(1),
            host: HOST,
            incarnation: Incarnation(1),
            seat,
            serial: Serial(self.serial),
            version: version.id,
            claim: Claim { tenant: version.tenant, function: FunctionId(version.id.0), reserved: false },
            allowance: SEATS.into(),
            tenant_limit: SEATS.into(),
            end: self.now + 2 * BUDGET,
            renew_by: Time(u64::MAX),
        };
        self.leases.insert(seat, lease);
        self.failed.remove(&seat);
        let run = Run {
            ticket: 0,
            lease,
            start: Some(version.clone()),
            budget: BUDGET,
            start_by: Time(u64::MAX),
            permit_until: None,
            invocation: Invocation::default(),
        };
        match self.step(|scheduler, now, out| scheduler.admit(&run, now, out)) {
            Ok(idle) => self.assigned.extend(idle.map(|id| (seat, id))),
            Err(refusal) => _ = self.failed.insert(seat, Failure::Refused(refusal)),
        }
    }

    /// Returns the sandbox that the run had.
    pub fn finish(&mut self, seat: SeatNumber, end: RunEnd) -> SandboxId {
        let (lease, sandbox) = (self.leases[&seat], self.assigned.remove(&seat).expect("it has a sandbox"));
        self.step(|scheduler, now, out| scheduler.finish(&lease, sandbox, end, now, out));
        sandbox
    }

    /// Starts a run, on a worker with no other start under way. Its sandbox has this size.
    pub fn run(&mut self, seat: SeatNumber, version: &Arc<Version>, bytes: u64) -> SandboxId {
        self.invoke(seat, version);
        if !self.assigned.contains_key(&seat) {
            self.end_start(0, Ok(bytes));
        }
        self.assigned[&seat]
    }

    /// The same, and the run ends at once.
    pub fn run_and_finish(&mut self, seat: SeatNumber, version: &Arc<Version>, bytes: u64) -> SandboxId {
        self.run(seat, version, bytes);
        self.finish(seat, RunEnd::Reusable)
    }

    pub fn end_start(&mut self, index: usize, result: Result<u64, StartError>) -> SandboxId {
        let id = self.starts.remove(index).id;
        self.step(|scheduler, now, out| scheduler.started(id, result, now, out));
        id
    }

    /// Lets the starts that are under way take this long, and succeed.
    pub fn end_starts_after(&mut self, span: Duration) {
        self.wait(span);
        for _ in 0..self.starts.len() {
            self.end_start(0, Ok(MB));
        }
    }

    pub fn kinds_of_starts(&self) -> Vec<Kind> {
        self.starts.iter().map(|start| start.kind).collect()
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = end.min(self.now + HEARTBEAT);
            self.step(|scheduler, now, out| scheduler.tick(Duration::ZERO, now, out));
        }
    }

    pub fn read_memory(&mut self, free_mb: i64, critical_shortfall: u64) {
        let free = free_mb * MB as i64;
        let capacity = self.scheduler.measured_bytes().saturating_add_signed(free);
        let reading =
            MemoryReading { budget: 1000 * MB, capacity, free, critical_shortfall, ..Default::default() };
        self.step(|scheduler, now, out| scheduler.review_memory(reading, now, out));
    }

    /// As the next heartbeat reports it.
    pub fn capacity(&mut self) -> Capacity {
        self.wait(HEARTBEAT);
        let of_heartbeat =
            |news: &HostEvent| if let HostEvent::Heartbeat(it) = news { Some(it.capacity) } else { None };
        self.news.iter().rev().find_map(of_heartbeat).expect("a heartbeat has been sent")
    }

    pub fn seat(&self, seat: SeatNumber) -> SeatState {
        self.scheduler.seats(HOST)[usize::from(seat)].state
    }

    pub fn step<T>(&mut self, step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>) -> T) -> T {
        let mut effects = Vec::new();
        let result = step(&mut self.scheduler, self.now, &mut effects);
        self.scheduler.assert_consistent();
        effects.into_iter().for_each(|effect| self.obey(effect));
        result
    }

    fn obey(&mut self, effect: WorkerEffect) {
        match effect {
            WorkerEffect::Send(_, message) | WorkerEffect::Broadcast(message) => self.news.push(message.news),
            WorkerEffect::Fetch(_) if self.store_is_down => {}
            WorkerEffect::Fetch(version) => {
                self.step(|scheduler, now, out| scheduler.fetched(version.id, Ok(()), now, out))
            }
            WorkerEffect::Start { id, version, template, .. } => {
                let kind = if template.is_some() { Kind::Clone } else { Kind::Ordinary };
                self.starts.push(Start { id, version: version.id, kind });
            }
            WorkerEffect::BuildTemplate { id, version } => {
                self.starts.push(Start { id, version: version.id, kind: Kind::Template })
            }
            WorkerEffect::Destroy(id, _) => {
                self.starts.retain(|start| start.id != id);
                self.destroyed.insert(id);
            }
            WorkerEffect::Kill(id) => _ = self.killed.insert(id),
            WorkerEffect::Assign(seat, id, _) => _ = self.assigned.insert(seat.number, id),
            WorkerEffect::Fail(seat, failure) => _ = self.failed.insert(seat.number, failure),
        }
    }
}
