//! Which nodes a cluster has and where they listen. A local cluster is the case of one machine.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::{BucketSettings, HostId, PartitionId};

/// A node sets this gauge to 1 once it serves.
pub const READY_GAUGE: &str = "lanternfish_ready";

/// All that one node is told when it starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeConfig {
    pub node: Node,
    pub data_dir: PathBuf,
    /// Holds only the secrets that this node's role needs.
    pub credentials_dir: PathBuf,
    pub topology: Topology,
    pub settings: Settings,
}

impl NodeConfig {
    /// How many workers share this machine's cores and kernel; at least one.
    pub fn workers_on_machine(&self) -> usize {
        self.topology.with_role(Role::Worker).filter(|node| node.machine == self.node.machine).count().max(1)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub region: String,
    pub partitions: u16,
    pub nodes: Vec<Node>,
}

impl Topology {
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Whether the worker of this name may speak for a host: none may for one that is another's.
    pub fn may_present(&self, worker: &str, host: HostId) -> bool {
        self.nodes.iter().all(|node| node.name == worker || node.hosts.iter().all(|spec| spec.id != host))
    }

    pub fn addresses(&self, role: Role) -> Vec<SocketAddr> {
        self.with_role(role).map(|node| node.address).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: String,
    /// Its machine's failure domain. Either every node has one, or none has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Where it serves: tenants for a front-end, clients for an engine, other nodes for the rest.
    pub address: SocketAddr,
    /// Where an engine meets its peers.
    pub peer_address: Option<SocketAddr>,
    pub metrics: SocketAddr,
    /// A worker's logical hosts.
    #[serde(default)]
    pub hosts: Vec<HostSpec>,
}

impl Node {
    pub fn zone_id(&self) -> Option<ZoneId> {
        // FNV-1a, spelled out because nodes of different builds must agree on it.
        let mix = |hash: u32, byte: u8| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        Some(ZoneId(self.zone.as_ref()?.bytes().fold(0x811c_9dc5, mix)))
    }
}

/// A hash of a zone's name, so that nodes with different topologies agree on it. It only steers placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ZoneId(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostSpec {
    pub id: HostId,
    pub partition: PartitionId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Etcd,
    Nats,
    Control,
    Placement,
    Worker,
    Frontend,
    Dispatcher,
}

impl Role {
    pub const ALL: [Self; 7] = [
        Self::Etcd,
        Self::Nats,
        Self::Control,
        Self::Placement,
        Self::Worker,
        Self::Frontend,
        Self::Dispatcher,
    ];

    /// Whether the node is a stock program, and not our own code.
    pub fn is_engine(self) -> bool {
        matches!(self, Self::Etcd | Self::Nats)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Etcd => "etcd",
            Self::Nats => "nats",
            Self::Control => "control",
            Self::Placement => "placement",
            Self::Worker => "worker",
            Self::Frontend => "frontend",
            Self::Dispatcher => "dispatcher",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// What an operator may tune. One that is removed must be listed in the CLI's `plan/settings.rs`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// A table of its own, which says where code, logs and history are [kept](bucket.md).
    pub bucket: BucketSettings,
    /// The seats of each host.
    pub sandboxes_per_host: u16,
    /// How long a sandbox may sit idle before it is stopped.
    /// Up to 10% of jitter is added, and at least 3 s, so that a sale's sandboxes do not all stop at once.
    pub keep_alive_s: u32,
    /// The network's NAT64 prefixes, besides those that its name servers reveal. An address in one is judged
    /// by the IPv4 address that it stands for.
    pub nat64_prefixes: Vec<ipnet::Ipv6Net>,
    /// The most memory that one worker's sandboxes may hold. Workers also evict when their machine runs short.
    pub worker_memory_mb: Option<u64>,
    /// The most disk that one worker uses for tenants' code.
    /// Evicted code stays until its runs end, so leave room for twice as much, a tenth more for Java's class archives,
    /// and an inode for each 4 KiB of that. Make it over twice
    /// the largest function with its layers, or that gets 503 while a new version replaces a running one.
    pub code_cache_mb: u64,
    /// Threads that serve a front-end's clients.
    pub frontend_threads: usize,
    /// Threads that hold the links to owners and workers for all of those. With none, each has links of its own.
    /// By default a large front-end in a large cluster has one for every three.
    pub frontend_link_threads: Option<usize>,
    /// Threads that read and write a placement node's links to callers and workers. By default a large cluster has up to four.
    pub placement_link_threads: Option<usize>,
    /// The signed requests that one such thread holds at once. A tenant may have half. Results, strangers' uploads and
    /// public URLs have budgets of their own, which are sized by this.
    pub frontend_thread_memory_mb: usize,
    /// The connections that one such thread holds. Fewer if the limit on open files demands it.
    pub frontend_thread_connections: usize,
    /// Refuse plain HTTP from other machines. TLS is served either way, on the same port. Turn this off behind a load balancer
    /// that ends TLS.
    /// A new cluster that other machines can reach gets `true`. One that was made before 0.4.0 serves plain HTTP until this is set.
    pub frontend_requires_tls: Option<bool>,
    /// The networks of load balancers whose `X-Forwarded-` headers are passed on to function URLs' handlers.
    pub frontend_trusted_proxies: Vec<ipnet::IpNet>,
    /// Such as `https://example.net`, with `*.lambda-url.example.net` leading to the front-ends.
    /// By default function URLs are under `localhost`, which works only on the front-end's own machine.
    pub function_url_base: Option<String>,
    /// The size at which etcd refuses writes. Its history is compacted early from half of this.
    pub etcd_quota_mb: u64,
    /// The configuration of all tenants together, which every node but the workers and stores holds in memory.
    pub catalog_mb: u64,
    /// One tenant's share of that.
    pub catalog_quota_mb: u64,
    /// One tenant's rate of changes. This and the next two allow a burst of 15 minutes' worth.
    pub changes_per_tenant_per_s: u64,
    /// How fast one tenant's changes may write to etcd.
    pub change_kb_per_tenant_per_s: u64,
    /// How fast one tenant may write to the code store.
    pub upload_kb_per_tenant_per_s: u64,
    /// The share of a control node's main thread that one tenant's calls may take. Beyond it they wait.
    pub control_cpu_percent_per_tenant: u64,
    /// The zips that one tenant's functions and layers may use. Twice this may be stored, with those that await deletion.
    pub code_quota_mb: u64,
    /// How long a zip must go unused before it is deleted. It must exceed the time of any upload, start or backup.
    pub unused_code_retention_s: u64,
    /// The most that one tenant may have in queued events and dead letters. Each counts 1 KiB more
    /// than its payload.
    pub event_backlog_mb: u64,
    /// The room for all tenants' queued events and dead letters, an eighth of it in each shard. A tenant may hold no
    /// more than its shard has free, so keep this at 16 times `event_backlog_mb` or more.
    pub event_store_mb: u64,
    /// How fast all front-ends together, or one dispatcher, write one tenant's events to the stores, counted like the backlog.
    pub event_write_mb_per_s: u64,
    /// How fast one tenant's events are started, so that a backlog can't crowd out other work.
    pub events_per_tenant_per_s: u32,
    /// The wait before an event's first retry. The second waits twice as long. Up to a tenth is added at random.
    pub event_retry_ms: u64,
    /// How long a log line is kept, unless its group has a retention.
    pub log_retention_hours: u32,
    /// The lines that one tenant may store in a day, before compression. Its quiet functions have as much again in reserve.
    pub log_mb_per_day: u64,
    /// How fast one worker stores one tenant's lines. Lines beyond it are dropped.
    pub log_write_mb_per_s: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bucket: BucketSettings::default(),
            sandboxes_per_host: 400,
            keep_alive_s: 600,
            nat64_prefixes: Vec::new(),
            worker_memory_mb: None,
            code_cache_mb: 10_240,
            frontend_threads: 2,
            frontend_link_threads: None,
            placement_link_threads: None,
            frontend_thread_memory_mb: 1024,
            frontend_thread_connections: 20_000,
            frontend_requires_tls: None,
            frontend_trusted_proxies: Vec::new(),
            function_url_base: None,
            etcd_quota_mb: 8192,
            catalog_mb: 1024,
            catalog_quota_mb: 64,
            changes_per_tenant_per_s: 50,
            change_kb_per_tenant_per_s: 256,
            upload_kb_per_tenant_per_s: 10_240,
            control_cpu_percent_per_tenant: 25,
            code_quota_mb: 75 << 10,
            unused_code_retention_s: 3600,
            event_backlog_mb: 4096,
            event_store_mb: 65_536,
            event_write_mb_per_s: 64,
            events_per_tenant_per_s: 5000,
            event_retry_ms: 60_000,
            log_retention_hours: 7 * 24,
            log_mb_per_day: 1024,
            log_write_mb_per_s: 8,
        }
    }
}
