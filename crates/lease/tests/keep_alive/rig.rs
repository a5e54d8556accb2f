//! One placement node and one host of one seat, with etcd and the links between them answering at once.

use std::sync::Arc;
use std::time::Duration;

use lease::message::*;
use lease::time::OWNER_TICK;
use lease::{CallerId, Effect, Host, HostEffect, Placement, PlacementConfig, Time};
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
    host: Host,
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
        let host = Host::new(HostId(0), Incarnation(1), ([127, 0, 0, 1], 1).into(), 1, now);
        let mut rig = Self { now, catalog, placement, host, granted: None };
        rig.wait(Duration::from_secs(5));
        rig
    }

    pub fn holds(&self) -> Option<VersionId> {
        match self.host.seats()[0].state {
            SeatState::Empty => None,
            SeatState::Idle { version, .. } | SeatState::Running { version, .. } => Some(version),
        }
    }

    pub fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.now = self.now + OWNER_TICK;
            self.at_host(Host::tick);
            self.at_placement(Placement::tick);
        }
    }

    pub fn acquire(&mut self, version: VersionId) -> Lease {
        let target = Target { tenant: TENANT, function: name(version), qualifier: None };
        let acquire = Acquire { ticket: 0, target, pass: Pass::default(), dice: 0 };
        self.request(Request::Acquire(PARTITION, acquire));
        self.granted.take().expect("a lease is granted").lease
    }

    /// Takes a lease to the host, whose seat `holds` this afterwards.
    pub fn invoke(&mut self, version: VersionId, holds: VersionId) {
        let lease = self.acquire(version);
        self.at_host(|host, now, out| {
            host.admit(&lease, true, now, out).expect("the lease is sound");
            host.finish(lease.seat, Some(holds), now, out);
        });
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
        self.at_host(|host, _, out| host.prepared(0, host.seats()[0].serial, true, out));
    }

    fn request(&mut self, request: Request) {
        self.at_placement(|placement, now, out| placement.request(CALLER, request, now, out));
    }

    fn at_host(&mut self, step: impl FnOnce(&mut Host, Time, &mut Vec<HostEffect>)) {
        let mut effects = Vec::new();
        step(&mut self.host, self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_host(effect));
    }

    fn at_placement(&mut self, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>)) {
        let mut effects = Vec::new();
        step(&mut self.placement, self.now, &mut effects);
        effects.into_iter().for_each(|effect| self.obey_placement(effect));
    }

    fn obey_host(&mut self, effect: HostEffect) {
        if let HostEffect::Send(_, news) | HostEffect::Broadcast(news) = effect {
            self.at_placement(|placement, now, out| placement.hear(PARTITION, news, now, out));
        }
    }

    fn obey_placement(&mut self, effect: Effect) {
        match effect {
            Effect::ToHost(order) => self.at_host(|host, now, out| host.handle(NODE, order, now, out)),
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
