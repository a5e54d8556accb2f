//! A placement node. Control is taken to be asking it at all times what has been applied, so every change
//! is acknowledged at the first possible moment.

use std::collections::BTreeMap;

use lease::time::OWNER_TICK;
use lease::tuning::ACQUIRE_WINDOW;
use lease::{CallerId, Effect, Placement, PlacementConfig, Time};
use model::{PartitionId, PlacementId};
use protocol::{PartitionStatus, Response};

use crate::world::{Event, Node, Packet, Port, World};

#[derive(Clone, Debug, Hash)]
pub struct PlacementNode {
    pub protocol: Placement,
    callers: BTreeMap<CallerId, Port>,
    /// The newest link from each.
    workers: BTreeMap<Node, Port>,
}

impl World {
    pub fn start_placement(&mut self, index: u16) {
        let node = Node::Placement(index);
        let config = PlacementConfig {
            id: PlacementId(index),
            bid: self.machines[&node].lives,
            placements: self.setup.placements,
            partitions: self.setup.partitions,
            keep_alive: self.setup.keep_alive,
            machine: (self.setup.machines > 1).then(|| self.setup.address_of(node).ip()),
        };
        let mut protocol = Placement::new(config, self.etcd.subscribe(node), self.clock(node));
        protocol.zones.placements = self.setup.placement_nodes().map(|it| self.setup.zone_of(it)).collect();
        let started = PlacementNode { protocol, callers: BTreeMap::new(), workers: BTreeMap::new() };
        self.placements.insert(node, started);
        self.after(OWNER_TICK, Event::Tick(node));
    }

    /// The node that etcd names.
    pub fn owner(&self, partition: PartitionId) -> Node {
        Node::Placement(self.etcd.catalog.cell(partition).cell.owner.0)
    }

    /// One from each node that believes it is an owner.
    pub fn statuses(&self) -> Vec<PartitionStatus> {
        self.placements.iter().flat_map(|(&node, it)| it.protocol.status(self.clock(node))).collect()
    }

    pub fn placement_ticks(&mut self, node: Node) {
        self.after(OWNER_TICK, Event::Tick(node));
        self.place(node, Placement::tick);
        if let Some(count) = self.setup.acquires_per_tick {
            self.place(node, |placement, now, out| _ = placement.serve_queued(count, now, out));
        }
    }

    pub fn placement_receives(&mut self, port: Port, packet: Packet) {
        let (node, caller) = (port.node, CallerId(port.link));
        let links = self.placements.get_mut(&node).expect("a node with links is up");
        match (port.peer, packet) {
            (Node::Caller(_), Packet::Opened) => {
                links.callers.insert(caller, port);
                links.protocol.zones.callers.extend(self.setup.zone_of(port.peer).map(|zone| (caller, zone)));
                self.place(node, |placement, now, out| placement.caller_joined(caller, now, out));
            }
            (Node::Caller(_), Packet::Closed) => {
                links.callers.remove(&caller);
                self.place(node, |placement, now, out| placement.callers_lost(&[caller], now, out));
            }
            (_, Packet::Request(request)) => {
                self.judge.requested(node, &request, self.now);
                let is_slow = self.setup.acquires_per_tick.is_some();
                self.place(node, |placement, now, out| match is_slow {
                    true => placement.enqueue(caller, request, now, out),
                    false => placement.request(caller, request, now, out),
                });
            }
            (worker, Packet::Opened) => {
                if let Some(stale) = links.workers.insert(worker, port) {
                    self.close(stale);
                    self.lose_hosts(node, worker);
                }
            }
            (worker, Packet::Closed) => {
                if links.workers.get(&worker) == Some(&port) {
                    links.workers.remove(&worker);
                    self.lose_hosts(node, worker);
                }
            }
            (_, Packet::FromHost(message)) => {
                let host = self.setup.hosts().nth(message.host.0 as usize).expect("hosts are numbered");
                self.place(node, |placement, now, out| placement.hear(host.partition, message, now, out));
            }
            (peer, packet) => unreachable!("{peer} sent {packet:?} to {node}"),
        }
    }

    /// Steps a node's state machine, and carries out its effects.
    pub fn place(&mut self, node: Node, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>)) {
        let (now, mut effects) = (self.clock(node), Vec::new());
        step(&mut self.placements.get_mut(&node).expect("it is up").protocol, now, &mut effects);
        for effect in effects {
            self.carry_out(node, effect);
        }
        for partition in self.setup.partition_ids() {
            let mut newest = None;
            for &tenant in self.etcd.catalog.accounts.keys() {
                let applied = self.placements[&node].protocol.applied(partition, tenant, now);
                newest = newest
                    .max(applied.filter(|&revision| self.judge.acknowledged(partition, tenant, revision)));
            }
            if let Some(revision) = newest {
                self.note(node, format_args!("acknowledges revision {revision} in partition{partition}"));
            }
        }
    }

    fn carry_out(&mut self, node: Node, effect: Effect) {
        let links = &self.placements[&node];
        match effect {
            Effect::ToHost(message) => {
                if let protocol::HostCommand::Prewarm { seat, version, .. } = &message.order {
                    self.judge.surplus.note(version.id, message.host, *seat, self.now);
                }
                if let protocol::HostCommand::Clear {
                    seat,
                    if_idle_for: lease::tuning::SURPLUS_KEEP_ALIVE,
                    ..
                } = message.order
                {
                    self.judge.surplus.note_order(&self.judge.history, message.host, seat, message.epoch);
                }
                if let Some(&port) = links.workers.get(&self.setup.worker_of(message.host)) {
                    self.send(port, Packet::ToHost(message));
                }
            }
            // This matters only to a window that can fill, and would multiply the model checker's states.
            Effect::Respond(_, Response::Held(_)) if self.setup.acquire_window == ACQUIRE_WINDOW => {}
            Effect::Respond(caller, response) => {
                if let Response::Granted(_, ticket, grant) = &response {
                    self.judge.granted(*ticket, grant, self.now);
                }
                if let Some(&port) = links.callers.get(&caller) {
                    self.send(port, Packet::Response(response));
                }
            }
            Effect::Announce(response) => {
                for port in links.callers.clone().into_values() {
                    self.send(port, Packet::Response(response.clone()));
                }
            }
            Effect::Write(partition, write) => self.write(node, partition, write),
            Effect::Confirm(partition, asked_at) => {
                let latency = self.latency(node, Node::Etcd);
                self.after(latency, Event::ReadEpoch(node, partition, asked_at));
            }
        }
    }

    fn lose_hosts(&mut self, node: Node, worker: Node) {
        for host in self.setup.hosts_of(worker) {
            self.place(node, |placement, _, _| placement.host_lost(host.id));
        }
    }
}
