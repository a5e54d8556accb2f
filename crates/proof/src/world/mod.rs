//! A whole region as one value: it can be stepped, cloned and hashed, and does the same on every run.

mod agenda;
mod change;
mod etcd;
mod fault;
mod luck;
mod net;
mod setup;
mod trace;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use agenda::Agenda;
pub use change::Change;
use etcd::Etcd;
pub use fault::Fault;
use lease::Time;
pub use luck::Luck;
use model::{Epoch, PartitionId, Revision, VersionId};
use net::Net;
pub use net::{Packet, Port};
use scheduler::{SandboxId, Seat};
pub use setup::{Name, Setup, Weather};

use crate::adversary::Eviction;
use crate::judge::{CallId, Judge};
use crate::nodes::{Caller, Client, PlacementNode, Program, Worker};

#[derive(Clone, Debug, Hash)]
pub struct World {
    pub setup: Arc<Setup>,
    /// True time, which no node can read.
    pub now: Time,
    pub luck: Luck,
    pub agenda: Agenda,
    pub machines: BTreeMap<Node, Machine>,
    pub net: Net,
    pub etcd: Etcd,
    pub placements: BTreeMap<Node, PlacementNode>,
    pub workers: BTreeMap<Node, Worker>,
    pub callers: BTreeMap<Node, Caller>,
    pub clients: Vec<Client>,
    pub programs: BTreeMap<VersionId, (Name, Program)>,
    /// Of programs' sandboxes and templates.
    pub evictions: Vec<Eviction>,
    pub judge: Judge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Etcd,
    Placement(u16),
    Worker(u16),
    /// A front-end or a dispatcher.
    Caller(u16),
}

#[derive(Clone, Debug, Hash)]
pub struct Machine {
    pub is_up: bool,
    pub paused_until: Time,
    pub crowded_until: Time,
    pub has_been_frozen: bool,
    /// How many times its process has started. It stands in for the numbers that a node draws at random.
    pub lives: u64,
    /// When its hosts last ceased to be retired.
    pardoned_at: Revision,
    clock_at_zero: u64,
    /// What its clock counts while a true second passes.
    microseconds_a_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Event {
    Deliver(Port),
    Land(Node, u32),
    ReadEpoch(Node, PartitionId, Time),
    EpochArrives(Node, PartitionId, Time, Epoch),
    Watch(Node),
    Start(Node),
    Tick(Node),
    /// Links that have been silent too long are given up, and missing ones are dialled.
    Upkeep,
    HandlerAnswers(Node, Seat),
    WorkerTends(Node, Seat),
    CodeArrives(Node, VersionId),
    InitEnds(Node, SandboxId),
    GuardFires(Node, Seat),
    CallWakes(Node, CallId),
    ClientSends(usize),
    InitBlocks(Node, SandboxId),
    MemoryIsRead(Node),
}

impl World {
    /// Every node is about to start, and etcd holds the setup's tenants.
    pub fn new(setup: Setup, mut luck: Luck) -> Self {
        let machines = setup.nodes().map(|node| (node, Machine::new(node, setup.drift, &mut luck))).collect();
        let mut world = Self {
            now: Time(0),
            luck,
            agenda: Agenda::default(),
            machines,
            net: Net::default(),
            etcd: Etcd::default(),
            placements: BTreeMap::new(),
            workers: BTreeMap::new(),
            callers: BTreeMap::new(),
            clients: Vec::new(),
            programs: BTreeMap::new(),
            evictions: Vec::new(),
            judge: Judge::default(),
            setup: Arc::new(setup),
        };
        for change in world.setup.changes.clone() {
            world.change(change);
        }
        for node in world.setup.clone().nodes() {
            let delay = world.luck.up_to(Duration::from_millis(30));
            world.after(delay, Event::Start(node));
        }
        world.after(Duration::ZERO, Event::Upkeep);
        world
    }

    /// Lets time pass, or stops early at a broken promise.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.judge.verdict.is_none() && self.agenda.first().is_some_and(|(at, _)| at <= end) {
            self.step();
        }
        if self.judge.verdict.is_none() {
            self.now = end;
        }
    }

    pub fn step(&mut self) {
        let (at, event) = self.agenda.first().expect("nodes tick for ever");
        self.now = self.now.max(at);
        self.fire(event);
    }

    /// Makes an event on the agenda happen now, or puts it off for as long as a fault is in its way.
    pub fn fire(&mut self, event: Event) {
        self.agenda.cancel(event);
        let possible_at = self.possible_at(event);
        if possible_at > self.now {
            // What piled up behind a pause is seen in any order.
            let shuffle = self.luck.up_to(Duration::from_micros(200));
            return self.agenda.set(event, possible_at + shuffle);
        }
        match event {
            Event::Deliver(port) => self.deliver(port),
            Event::Land(node, write) => self.land(node, write),
            Event::ReadEpoch(node, partition, asked_at) => self.read_epoch(node, partition, asked_at),
            Event::EpochArrives(node, partition, asked_at, epoch) => {
                self.place(node, |placement, _now, _| placement.confirmed(partition, asked_at, epoch))
            }
            Event::Watch(node) => self.watch(node),
            Event::Start(node) => self.start(node),
            Event::Tick(node @ Node::Placement(_)) => self.placement_ticks(node),
            Event::Tick(node @ Node::Worker(_)) => self.worker_ticks(node),
            Event::Tick(node) => self.caller_probes(node),
            Event::Upkeep => self.keep_links_up(),
            Event::HandlerAnswers(node, seat) => self.handler_answers(node, seat),
            Event::WorkerTends(node, seat) => self.worker_tends(node, seat),
            Event::CodeArrives(node, version) => self.code_arrives(node, version),
            Event::InitEnds(node, id) => self.init_ends(node, id),
            Event::InitBlocks(node, id) => self.init_blocks(node, id),
            Event::MemoryIsRead(node) => self.read_memory(node),
            Event::GuardFires(node, _) => self.guard_fires(node),
            Event::CallWakes(node, call) => self.call_wakes(node, call),
            Event::ClientSends(client) => self.client_sends(client),
        }
    }

    pub fn possible_at(&self, event: Event) -> Time {
        let awake = |node| self.machines[&node].paused_until;
        let passable = |from, to| self.net.cut_until(from, to).max(awake(to));
        let from_etcd = |node| passable(Node::Etcd, node).max(awake(Node::Etcd));
        match event {
            Event::Deliver(port) => passable(port.peer, port.node),
            Event::Land(node, _) | Event::ReadEpoch(node, ..) => passable(node, Node::Etcd),
            Event::EpochArrives(node, ..) | Event::Start(node @ Node::Placement(_)) => from_etcd(node),
            Event::Watch(node) => from_etcd(node).max(self.etcd.deaf_until(node)),
            Event::Tick(node)
            | Event::WorkerTends(node, _)
            | Event::CodeArrives(node, _)
            | Event::InitEnds(node, _)
            | Event::InitBlocks(node, _)
            | Event::MemoryIsRead(node)
            | Event::CallWakes(node, _) => awake(node),
            // Sandboxes and the kernel go on while their worker is stopped.
            Event::HandlerAnswers(..) | Event::GuardFires(..) => self.now,
            Event::Start(_) | Event::Upkeep | Event::ClientSends(_) => self.now,
        }
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.agenda.set(event, self.now + delay);
    }

    /// What a node's own clock shows.
    pub fn clock(&self, node: Node) -> Time {
        let machine = &self.machines[&node];
        Time(machine.clock_at_zero + self.now.0 * machine.microseconds_a_second / 1_000_000)
    }

    /// The true time at which a node's clock comes to show this.
    pub fn when(&self, node: Node, reading: Time) -> Time {
        let machine = &self.machines[&node];
        let counted = reading.0.saturating_sub(machine.clock_at_zero);
        Time((counted * 1_000_000).div_ceil(machine.microseconds_a_second))
    }

    pub fn is_running(&self, node: Node) -> bool {
        let machine = &self.machines[&node];
        machine.is_up && machine.paused_until <= self.now
    }

    pub fn machine(&mut self, node: Node) -> &mut Machine {
        self.machines.get_mut(&node).expect("every node has a machine")
    }

    fn start(&mut self, node: Node) {
        if !self.is_welcome(node) {
            return self.after(Duration::from_millis(100), Event::Start(node));
        }
        self.note(node, format_args!("starts"));
        let machine = self.machine(node);
        (machine.is_up, machine.lives) = (true, machine.lives + 1);
        match node {
            Node::Etcd => {}
            Node::Placement(index) => self.start_placement(index),
            Node::Worker(index) => self.start_worker(index),
            Node::Caller(_) => _ = self.callers.insert(node, Caller::default()),
        }
    }
}

impl Machine {
    fn new(node: Node, drift: bool, luck: &mut Luck) -> Self {
        // The fastest clock and the slowest are as far apart as the protocol allows.
        let most = if drift { 1_000_000 / (2 * u64::from(lease::time::DRIFT) + 1) } else { 0 };
        // Without luck, they are the worst way round: an owner's runs fast, and a host's slow.
        let worst = if matches!(node, Node::Placement(_)) { 2 * most } else { 0 };
        Self {
            is_up: node == Node::Etcd,
            paused_until: Time(0),
            has_been_frozen: false,
            crowded_until: Time(0),
            lives: 0,
            pardoned_at: Revision(0),
            clock_at_zero: luck.pick(&[100_000_000, 5_000_000, 86_400_000_000]),
            microseconds_a_second: 1_000_000 - most + luck.pick(&[worst, worst, 0, most, 2 * most]),
        }
    }
}
