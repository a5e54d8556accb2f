//! The size of a world, and what it holds at the start.

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use model::{HostId, HostSpec, Language, PartitionId, Runtime, TenantId, Version, ZoneId};

use super::{Change, Node};
use crate::nodes::Memory;

#[derive(Clone, Debug, Hash)]
pub struct Setup {
    pub partitions: u16,
    pub placements: u16,
    pub workers: u16,
    pub hosts_per_worker: u16,
    /// The nodes of each role are dealt round this many zones, if any. etcd is in none.
    pub zones: u16,
    /// The same for machines.
    pub machines: u16,
    pub seats: u16,
    pub start_permits: usize,
    /// Whether deployed versions have `SnapStart`.
    pub snap_start: bool,
    pub cloned_languages: Vec<Language>,
    /// The least that an ordinary start, or building a template, takes.
    pub init_time: Duration,
    /// If this is set, every version must have a [`Program`](crate::nodes::Program). If not, only a fault makes memory short.
    pub memory: Option<Memory>,
    /// How long a run that has timed out goes on before it is dead.
    pub time_to_die: Duration,
    /// Makes owners slow: they queue every acquire, and serve this many in each tick.
    pub acquires_per_tick: Option<usize>,
    pub acquire_window: usize,
    pub callers: u16,
    pub keep_alive: Duration,
    pub drift: bool,
    pub weather: Weather,
    /// Committed before any node starts.
    pub changes: Vec<Change>,
    /// Print all that happens.
    pub traced: bool,
}

/// What goes wrong all the time, apart from faults.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Weather {
    pub least_latency: Duration,
    pub late_message_percent: u64,
    pub failed_start_percent: u64,
}

/// A function, as a client names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    pub tenant: TenantId,
    pub function: &'static str,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            partitions: 1,
            placements: 3,
            workers: 3,
            hosts_per_worker: 1,
            zones: 0,
            machines: 1,
            seats: 4,
            start_permits: 4,
            snap_start: false,
            cloned_languages: Vec::new(),
            init_time: Duration::ZERO,
            memory: None,
            time_to_die: Duration::ZERO,
            acquires_per_tick: None,
            acquire_window: lease::tuning::ACQUIRE_WINDOW,
            callers: 2,
            keep_alive: Duration::from_secs(600),
            drift: false,
            weather: Weather::default(),
            changes: Vec::new(),
            traced: std::env::var_os("TRACE").is_some(),
        }
    }
}

impl Setup {
    /// What functions are like. They have templates without `SnapStart` only if the workers clone their language.
    pub fn version(&self) -> Version {
        let runtime = if self.cloned_languages.is_empty() { Runtime::PROVIDED } else { Runtime::PYTHON };
        Version { runtime, snap_start: self.snap_start, ..Version::default() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let nodes = self.placement_nodes().chain(self.worker_nodes()).chain(self.caller_nodes());
        [Node::Etcd].into_iter().chain(nodes)
    }

    pub fn placement_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.placements).map(Node::Placement)
    }

    pub fn worker_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.workers).map(Node::Worker)
    }

    pub fn caller_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.callers).map(Node::Caller)
    }

    pub fn partition_ids(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions).map(PartitionId)
    }

    /// Hosts are numbered worker by worker, and dealt to the partitions in turn.
    pub fn hosts(&self) -> impl Iterator<Item = HostSpec> + use<> {
        let partitions = self.partitions;
        let spec = move |id: u16| HostSpec { id: HostId(id.into()), partition: PartitionId(id % partitions) };
        (0..self.workers * self.hosts_per_worker).map(spec)
    }

    pub fn first_partition(&self, tenant: TenantId) -> PartitionId {
        PartitionId(tenant.0 as u16 % self.partitions)
    }

    pub fn hosts_of(&self, worker: Node) -> Vec<HostSpec> {
        self.hosts().filter(|host| self.worker_of(host.id) == worker).collect()
    }

    /// A node's address has its index for a port.
    pub fn address_of(&self, node: Node) -> SocketAddr {
        ([127, 0, 0, 1 + (node.index() % self.machines) as u8], node.index()).into()
    }

    pub fn zone_of(&self, node: Node) -> Option<ZoneId> {
        Some(ZoneId(node.index().checked_rem(self.zones).filter(|_| node != Node::Etcd)?.into()))
    }

    /// The nodes that share this one's zone, and all the others.
    pub fn split_at_zone_of(&self, node: Node) -> (Vec<Node>, Vec<Node>) {
        self.nodes().partition(|&other| self.zone_of(other) == self.zone_of(node))
    }

    pub fn worker_of(&self, host: HostId) -> Node {
        Node::Worker(host.0 as u16 / self.hosts_per_worker)
    }
}

impl Node {
    pub fn at(address: SocketAddr) -> Self {
        Self::Worker(address.port())
    }

    pub fn index(self) -> u16 {
        match self {
            Self::Etcd => 0,
            Self::Placement(index) | Self::Worker(index) | Self::Caller(index) => index,
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tenant{}/{}", self.tenant.0, self.function)
    }
}
