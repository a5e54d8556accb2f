//! Steps the state machine, and carries out its effects.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use catalog::Etcd;
use lease::time::OWNER_TICK;
use lease::{Effect, Placement, PlacementConfig, Time};
use model::{Catalog, NodeConfig, PartitionId, PartitionWrite, PlacementId, Revision, Role, TenantId};
use protocol::*;
use tokio::task::{spawn_local, yield_now};
use tokio::time::timeout;
use wire::{BusyPoller, Sender, now, report_failure};

use crate::catch_up;
use crate::links::Input;
use crate::mailbox::Mailbox;
use crate::routes::Routes;
use crate::tuning::*;
use crate::watches::Watches;

pub struct Node {
    pub id: PlacementId,
    placement: RefCell<Placement>,
    effects: RefCell<Vec<Effect>>,
    pub routes: RefCell<Routes>,
    pub watches: RefCell<Watches>,
    unapplied: RefCell<VecDeque<Unapplied>>,
    etcd: Etcd,
}

/// A change that control is waiting to acknowledge.
struct Unapplied {
    partition: PartitionId,
    tenant: TenantId,
    revision: Revision,
    asked_at: Time,
    control: Sender<Answer>,
}

impl Node {
    pub fn new(
        config: &NodeConfig,
        catalog: Arc<Catalog>,
        etcd: Etcd,
        routes: Routes,
    ) -> anyhow::Result<Rc<Self>> {
        let peers = || config.topology.with_role(Role::Placement);
        let position = peers().position(|node| node.name == config.node.name);
        let machine = config.node.address.ip();
        let config = PlacementConfig {
            id: PlacementId(
                position.context("this node is not a placement node of its topology")?.try_into()?,
            ),
            bid: rand::random(),
            placements: peers().count().try_into()?,
            partitions: config.topology.partitions,
            keep_alive: Duration::from_secs(config.settings.keep_alive_s.into()),
            machine: config.topology.nodes.iter().any(|it| it.address.ip() != machine).then_some(machine),
        };
        let placement = RefCell::new(Placement::new(config, catalog, now()));
        placement.borrow_mut().zones.placements = peers().map(model::Node::zone_id).collect();
        let (effects, watches, unapplied) = Default::default();
        Ok(Rc::new(Self {
            id: config.id,
            placement,
            effects,
            routes: routes.into(),
            watches,
            unapplied,
            etcd,
        }))
    }

    /// Decides all that the links hear. `has_links` says whether this thread must also read and write them.
    pub async fn decide(self: Rc<Self>, inbox: Arc<Mailbox<Input>>, poller: Rc<BusyPoller>, has_links: bool) {
        let shed = metrics::counter!("lanternfish_acquires_shed_total");
        let mut inputs = Vec::new();
        loop {
            // Link threads could otherwise keep this task from ever giving way to a tick.
            if !has_links || self.placement.borrow().has_queued() {
                yield_now().await;
            }
            if !self.placement.borrow().has_queued() {
                inbox.has_items().await;
            }
            inbox.take(&mut inputs);
            poller.count_messages(inputs.len());
            // The clock is read after the inputs are taken, so none of them is younger than the reading.
            self.step(|placement, at, out| {
                let is_request = |input: &&Input| matches!(input, Input::Request(..));
                let is_behind = inputs.iter().filter(is_request).nth(MAX_UNQUEUED_ACQUIRES).is_some();
                let mut lost = Vec::new();
                let mut rest = inputs.drain(..);
                while !rest.as_slice().is_empty() {
                    placement.read_ahead(rest.as_slice().iter().take(INPUTS_READ_AHEAD).filter_map(
                        |input| match input {
                            Input::News(_, _, message) => Some(message),
                            _ => None,
                        },
                    ));
                    for input in rest.by_ref().take(INPUTS_READ_AHEAD) {
                        if let Input::CallerLost(caller) = input {
                            lost.push(caller);
                        }
                        self.take_in(input, is_behind, placement, at, out);
                    }
                }
                if !lost.is_empty() {
                    placement.callers_lost(&lost, at, out);
                }
                let callers = if has_links { self.routes.borrow().callers } else { 0 };
                catch_up::serve_slice(callers, now, |count| {
                    if placement.has_queued() {
                        shed.increment(placement.serve_queued(count, now(), out));
                    }
                    placement.has_queued()
                });
            });
        }
    }

    fn take_in(
        self: &Rc<Self>,
        input: Input,
        is_behind: bool,
        placement: &mut Placement,
        now: Time,
        out: &mut Vec<Effect>,
    ) {
        match input {
            Input::Request(_, Request::Tallies { tenant, second, tallies }) => {
                self.watches.borrow_mut().hear(tenant, second, tallies)
            }
            Input::Request(caller, request) if is_behind => placement.enqueue(caller, request, now, out),
            Input::Request(caller, request) => placement.request(caller, request, now, out),
            // What an older link still held must not come after the report on a newer one.
            Input::News(link, _, message) if self.routes.borrow().link_of(message.host) != Some(link) => {}
            Input::News(_, partition, message) => placement.hear(partition, message, now, out),
            Input::AskForNetworks(link, stamp, tenants) => {
                let look_up = |tenant| Some((tenant, placement.private_networks(tenant, now)?.clone()));
                let granted: Vec<_> = tenants.into_iter().filter_map(look_up).collect();
                if !granted.is_empty() {
                    self.routes.borrow_mut().tell(link, ToWorker::Networks { stamp, granted });
                }
            }
            Input::CallerJoined(caller, zone) => {
                self.routes.borrow_mut().callers += 1;
                placement.zones.callers.extend(zone.map(|zone| (caller, zone)));
                placement.caller_joined(caller, now, out)
            }
            Input::CallerLost(_) => self.routes.borrow_mut().callers -= 1,
            Input::WorkerJoined(link, hosts) => {
                // Orders that were decided before now belong to the old link, and are lost with it.
                self.route(out);
                let routes = &mut self.routes.borrow_mut();
                let relinked = hosts.iter().filter(|host| routes.link_host(host.id, link));
                relinked.for_each(|host| placement.host_lost(host.id));
                routes.tell(link, images(placement.catalog()));
            }
            Input::WorkerLost(link, hosts) => {
                let routes = &mut self.routes.borrow_mut();
                let lost = hosts.iter().filter(|host| routes.unlink_host(host.id, link));
                lost.for_each(|host| placement.host_lost(host.id));
            }
        }
    }

    pub fn step<T>(self: &Rc<Self>, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>) -> T) -> T {
        let mut effects = self.effects.borrow_mut();
        let result = step(&mut self.placement.borrow_mut(), now(), &mut effects);
        self.route(&mut effects);
        self.routes.borrow_mut().flush();
        result
    }

    fn route(self: &Rc<Self>, effects: &mut Vec<Effect>) {
        let routes = &mut self.routes.borrow_mut();
        for effect in effects.drain(..) {
            match effect {
                Effect::Respond(caller, response) => routes.respond(caller, response),
                Effect::ToHost(message) => {
                    if let Some(link) = routes.link_of(message.host) {
                        routes.tell(link, ToWorker::Host(message));
                    }
                }
                Effect::Announce(response) => {
                    if let Response::Owns(..) = response {
                        tracing::info!(?response, "granting");
                    }
                    routes.announce(&response);
                }
                Effect::Write(partition, write) => _ = spawn_local(self.clone().write(partition, write)),
                Effect::Confirm(partition, asked_at) => {
                    _ = spawn_local(self.clone().confirm(partition, asked_at))
                }
            }
        }
    }

    /// Lets leases be granted whenever it has worked for a while. But the rest of a tick is done in one go if the node is behind, or
    /// if it would otherwise spread over several periods.
    pub async fn tick(self: &Rc<Self>, partitions: u16) {
        let (mut next, half_way) = (0, now() + OWNER_TICK / 2);
        while next < partitions {
            self.step(|placement, mut at, out| {
                let end = at + MAX_TICK_SLICE;
                while next < partitions && (at < end || at >= half_way || placement.has_queued()) {
                    next += u16::from(!placement.tick_partition(PartitionId(next), at, out));
                    at = now();
                }
            });
            if next < partitions {
                yield_now().await;
            }
        }
        self.acknowledge();
    }

    pub fn observe(self: &Rc<Self>, catalog: Arc<Catalog>) {
        self.step(|placement, now, out| {
            if !placement.catalog().images().eq(catalog.images()) {
                let (routes, images) = (&mut self.routes.borrow_mut(), images(&catalog));
                routes.worker_links().into_iter().for_each(|link| routes.tell(link, images.clone()));
            }
            placement.observe(catalog, now, out)
        });
        self.acknowledge();
    }

    pub fn await_applied(
        &self,
        partition: PartitionId,
        tenant: TenantId,
        revision: Revision,
        control: Sender<Answer>,
    ) {
        let now = now();
        if self.placement.borrow().applied(partition, tenant, now) >= Some(revision) {
            return control.send(&Answer::Applied { partition, tenant, revision });
        }
        let unapplied = &mut self.unapplied.borrow_mut();
        if unapplied.len() == MAX_QUERIES {
            unapplied.pop_front();
        }
        unapplied.push_back(Unapplied { partition, tenant, revision, asked_at: now, control });
    }

    pub fn initialized(&self, partition: PartitionId, version: model::VersionId) -> Option<u32> {
        self.placement.borrow().initialized(partition, version, now())
    }

    pub fn template(&self, partition: PartitionId, version: model::VersionId) -> Option<TemplateState> {
        self.placement.borrow().template(partition, version, now())
    }

    pub fn account(&self, tenant: TenantId) -> Option<Arc<model::Account>> {
        self.placement.borrow().catalog().accounts.get(&tenant).cloned()
    }

    pub fn running(&self, tenant: model::TenantId) -> Option<Vec<(String, u32)>> {
        self.placement.borrow().running(tenant, now())
    }

    pub fn status(&self) -> Vec<PartitionStatus> {
        self.placement.borrow().status(now())
    }

    /// Answers control about each change that has taken effect. A change to a partition that another node
    /// owns is kept for a while, in case this one takes over.
    fn acknowledge(&self) {
        let (placement, now) = (self.placement.borrow(), now());
        self.unapplied.borrow_mut().retain(
            |&Unapplied { partition, tenant, revision, asked_at, ref control }| {
                let is_applied = placement.applied(partition, tenant, now) >= Some(revision);
                if is_applied {
                    control.send(&Answer::Applied { partition, tenant, revision });
                }
                !is_applied && now - asked_at < QUERY_LIFE
            },
        );
    }

    async fn write(self: Rc<Self>, partition: PartitionId, write: PartitionWrite) {
        let result = timeout(ETCD_TIMEOUT, self.etcd.swap_cell(partition, &write)).await;
        if let Err(error) = result.context("etcd did not answer").flatten() {
            report_failure("write_partition", "etcd", &error.context(format!("partition {partition}")));
        }
    }

    async fn confirm(self: Rc<Self>, partition: PartitionId, asked_at: Time) {
        if let Ok(Ok(epoch)) = timeout(ETCD_TIMEOUT, self.etcd.read_epoch(partition)).await {
            self.placement.borrow_mut().confirmed(partition, asked_at, epoch);
        }
    }
}

fn images(catalog: &Catalog) -> ToWorker {
    ToWorker::Images(catalog.revision, catalog.images().collect())
}
