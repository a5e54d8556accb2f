//! The link from a control node to a placement node.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use model::*;
use serde::{Deserialize, Serialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// Answered when the tenant's every lease from now on will reflect this revision, and never by a node that does not
    /// own the partition (rule 9). It is forgotten when the link closes, and after a few seconds.
    Applied {
        partition: PartitionId,
        tenant: TenantId,
        revision: Revision,
    },
    /// How many of this version's sandboxes are initialized? Only the partition's owner answers.
    Initialized {
        partition: PartitionId,
        version: VersionId,
    },
    /// The best state of any of this version's templates. Only the partition's owner answers.
    Template {
        partition: PartitionId,
        version: VersionId,
    },
    /// Start some of the sandboxes that this move will need. Only the partition's owner answers.
    Prewarm {
        partition: PartitionId,
        alias_move: AliasMove,
    },
    Status,
    /// Watch this tenant, and tell its figures from this Unix second on.
    TenantMetrics {
        ticket: Ticket,
        tenant: TenantId,
        since: u64,
    },
    /// An operator wants a node to bid for the partition.
    TakeOver {
        partition: PartitionId,
        /// The one that is to end. A paused node may read this long after it has.
        epoch: Epoch,
        /// Its place in the sender's cluster file, which may differ from the receiver's. Only that node is sent this, and
        /// it ignores the field.
        node: PlacementId,
    },
    /// Has this key of the tenant's been revoked? Only the tenant's owner answers.
    CheckKey {
        ticket: Ticket,
        tenant: TenantId,
        key: model::Seen,
    },
    /// Start a sandbox of this version, unless it has one. Only the partition's owner answers.
    CheckInit {
        partition: PartitionId,
        tenant: TenantId,
        function: FunctionId,
        version: VersionId,
    },
    /// Which functions have had leases on these hosts within this time?
    RecentLeases {
        ticket: Ticket,
        hosts: WorkerHosts,
        within: Duration,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WorkerHosts {
    Named(Vec<HostId>),
    /// For a worker that was added after the control node started.
    At(IpAddr),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLeases {
    pub leases: Vec<LastLease>,
    /// The owner can't say what was granted earlier.
    pub known_for: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastLease {
    pub tenant: TenantId,
    pub function: FunctionId,
    /// How long the owner has known the incarnation that got it, if that is the host's latest.
    pub incarnation_age: Option<Duration>,
}

/// A change to an alias that is about to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AliasMove {
    pub tenant: TenantId,
    pub function: FunctionId,
    /// The alias's present version, and its canary.
    pub from: [Option<VersionId>; 2],
    /// The share that its canary has now.
    pub canary_parts_per_million: u32,
    pub to: VersionId,
    /// The share of their traffic that `to` will get.
    pub parts_per_million: u32,
    /// Asks for traffic to shift gradually once the alias has [this revision](model::Alias::revision_key).
    pub shifts_at: Option<u64>,
}

/// How long a gradual move takes, from the last question about it.
pub const SHIFT_TIME: std::time::Duration = std::time::Duration::from_secs(4);
/// A question that comes later than this after the same move's one before begins no shift. Its control node may have stopped waiting.
pub const MAX_SHIFT_DELAY: std::time::Duration = std::time::Duration::from_millis(300);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrewarmProgress {
    pub is_under_way: bool,
    /// The move takes so much traffic that it should be gradual.
    pub is_large: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// Holds for every earlier revision too.
    Applied {
        partition: PartitionId,
        tenant: TenantId,
        revision: Revision,
    },
    Initialized {
        version: VersionId,
        sandboxes: u32,
    },
    Template {
        version: VersionId,
        state: TemplateState,
    },
    Prewarm {
        version: VersionId,
        progress: PrewarmProgress,
        /// The question's, which tells it from that of another move to the same version.
        #[serde(default)]
        shifts_at: Option<u64>,
    },
    /// One for each partition that this node believes it owns.
    Status(Vec<PartitionStatus>),
    TenantMetrics(Ticket, Arc<TenantMetrics>),
    KeyChecked {
        ticket: Ticket,
        is_revoked: bool,
    },
    InitChecked {
        version: VersionId,
        state: InitCheck,
    },
    /// Addresses from which nodes have linked. They are closed to tenants.
    Machines(Vec<IpAddr>),
    /// For each of the hosts that this node's partitions have.
    RecentLeases(Ticket, Vec<HostLeases>),
}

/// How far the start of a version's first sandbox has got. One that fails is tried again, and only its log tells of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InitCheck {
    /// The owner has yet to learn of the version, or to hear from a host.
    Pending,
    Starting,
    Succeeded,
    /// The account is at its concurrency limit, or no seat is free.
    NoRoom,
    /// The function's concurrency is 0, or its tenant is suspended.
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionStatus {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub serving: bool,
    pub tenants: u32,
    pub leases_granted: u64,
    /// On the owner's clock, so that a rate does not depend on how long answers took.
    pub as_of: Time,
    /// The few tenants with the most runs, and how many each has.
    pub busiest: Vec<(TenantId, u32)>,
    pub hosts: Vec<HostStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostStatus {
    pub host: HostId,
    pub worker: Option<SocketAddr>,
    pub condition: Condition,
    pub seats: u32,
    pub resident: u32,
    pub running: u32,
    /// A new start would have to wait for a permit on its worker.
    pub backlogged: bool,
    pub since_last_lease: Option<Duration>,
    /// Its worker's [`memory_mb`](crate::Capacity::memory_mb).
    #[serde(default)]
    pub memory_mb: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Condition {
    Serving,
    /// It is heard, but callers can't reach it or find it slow.
    Shunned,
    Silent,
    Draining,
    /// Not on the roster.
    Outside,
}
