//! The link from a worker to a placement node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use model::*;
use serde::{Deserialize, Serialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message on every link.
    Hello(Vec<HostSpec>),
    Host(FromHost),
    /// Which private networks have these tenants been granted? The stamp is on the worker's clock.
    AskForNetworks {
        stamp: Time,
        tenants: Vec<TenantId>,
    },
    /// Asks for URLs that read the blob of this name from the bucket.
    Presign([u8; 32]),
}

pub const MAX_TENANTS_IN_QUESTION: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FromHost {
    pub host: HostId,
    pub incarnation: Incarnation,
    /// Both are `None` until the host has been admitted.
    pub partition: Option<PartitionId>,
    pub epoch: Option<Epoch>,
    pub news: HostEvent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostEvent {
    Heartbeat(Heartbeat),
    Report(Report),
    /// The lease with this serial is over, and this is what the seat now holds.
    Free {
        seat: SeatNumber,
        serial: Serial,
        holds: Holding,
    },
    Recounted {
        pool: LimitScope,
        round: u64,
        /// How many runs here are past their deadline and still being killed. Their callers may have answered.
        overdue: u32,
    },
    /// A start that no invoke was waiting for has failed, or was refused for lack of memory.
    StartFailed(VersionId),
    Template(VersionId, TemplateState),
    /// The template that was just reported absent did not fit in memory.
    TemplateEvicted(VersionId),
    /// The answer to the [`HostCommand::StoreLevels`] of this serial.
    LevelsStored(u64),
    /// The answer to a [`HostCommand::ShowClock`], with the host's own time.
    ClockShown {
        echo: Time,
        stamp: Time,
    },
    /// The longest of its worker's queues for cores. It comes with each heartbeat for as long as there are any. Since version 12.
    CoreQueues(Vec<CoreQueue>),
}

pub const MAX_CORE_QUEUES: usize = 64;

/// A version whose invokes are delayed because its tenant lacks cores on a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CoreQueue {
    pub version: VersionId,
    /// By how much the next would be.
    pub wait: Duration,
    /// The next would be refused.
    pub is_full: bool,
}

/// What a seat that is not leased stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Holding {
    Nothing,
    Starting(VersionId),
    Idle { version: VersionId, for_us: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TemplateState {
    /// There is none, because it was never asked for, or has been evicted or lost.
    Absent,
    Building,
    Ready(Box<model::TemplateNotes>),
    Failed(TemplateFailure),
    /// There is none, because the worker's share of templates or of disk for this tenant is used up.
    NoRoom,
}

/// Either way, the version's sandboxes are started the ordinary way instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TemplateFailure {
    /// True if the function's init failed, and false if it succeeded but can't be cloned safely.
    pub is_init_error: bool,
    /// It may be the tenant's own text.
    pub reason: String,
}

impl TemplateFailure {
    pub const MAX_REASON_BYTES: usize = 1024;

    pub fn new(is_init_error: bool, reason: &str) -> Self {
        Self { is_init_error, reason: reason[..reason.floor_char_boundary(Self::MAX_REASON_BYTES)].into() }
    }
}

/// What a host's worker has left. Owners steer by it, and nothing that is promised rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Capacity {
    /// How long a new start would wait for a permit.
    pub start_wait: Duration,
    /// How late the worker's event loop and its sandboxes have lately been, which shows a machine that is short of CPU.
    pub delay: Duration,
    pub used_memory_percent: u8,
    /// More processes would evict something that has been used in the last minute, or a standby template.
    pub is_short_of_memory: bool,
    /// More code could evict what a tenant holds within its share, so it gets no template that nobody has asked for.
    pub is_short_of_disk: bool,
    /// Memory is short and little is left to evict, so the largest tenants' starts are refused.
    pub is_out_of_memory: bool,
    /// It can reach no store, or its last start failed by its own fault. It is chosen last for new starts.
    pub is_failing: bool,
    /// All that the worker may give to sandboxes, or 0 if that is not known.
    #[serde(default)]
    pub memory_mb: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// On the host's clock.
    pub stamp: Time,
    /// The latest stamp that the host has had from the owner of its epoch.
    pub echo: Time,
    /// The host hears no owner, and wants another.
    pub complaining: bool,
    pub capacity: Capacity,
    /// Its worker wants no more leases, and will exit when its runs have ended.
    pub stopping: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// That of the [`HostCommand::Fence`] which asked for it.
    pub call: u64,
    pub heartbeat: Heartbeat,
    pub worker: SocketAddr,
    pub zone: Option<ZoneId>,
    pub seats: Vec<SeatReport>,
    /// What an owner last had this incarnation store.
    pub levels: Option<Arc<DemandLevels>>,
}

/// How large pools' allowances are, by a hash of the pool (rule 4). Pools at the base level are left out.
pub type DemandLevels = BTreeMap<u16, DemandLevel>;

/// What a pool's allowances add up to, in sixteenths of its limit.
pub type DemandLevel = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeatReport {
    pub serial: Serial,
    pub state: SeatState,
}

/// Times are on the host's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SeatState {
    #[default]
    Empty,
    Idle {
        version: VersionId,
        since: Time,
    },
    /// A start is queued or under way. The seat can be leased, and the invoke then waits for a sandbox.
    Starting {
        version: VersionId,
    },
    /// Leased, whether the invoke has a sandbox yet or not.
    Running {
        version: VersionId,
        claim: Claim,
        end: Time,
    },
}

impl SeatState {
    pub fn version(self) -> Option<VersionId> {
        match self {
            Self::Empty => None,
            Self::Idle { version, .. } | Self::Starting { version } | Self::Running { version, .. } => {
                Some(version)
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToWorker {
    /// Sent before any command, and again when it is raised.
    ClusterVersion(ProtocolVersion),
    Host(ToHost),
    /// Answers [`FromWorker::AskForNetworks`], for those of its tenants that this node owns.
    Networks {
        stamp: Time,
        granted: Vec<(TenantId, PrivateNetworks)>,
    },
    /// The added images as of this revision, to be installed before a grant names them.
    Images(Revision, Vec<(Runtime, Code)>),
    Presigned([u8; 32], Vec<String>),
    /// Addresses from which nodes have linked. They are closed to tenants.
    Machines(Vec<std::net::IpAddr>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ToHost {
    pub host: HostId,
    /// `None` only in a fence that is meant for whichever incarnation has been admitted already.
    pub incarnation: Option<Incarnation>,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub order: HostCommand,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostCommand {
    /// Adopt this epoch, and report.
    Fence {
        call: u64,
        stamp: Time,
    },
    Ack {
        stamp: Time,
        /// A later owner that did not hear from the host would count it as full (rule 4).
        would_be_charged: bool,
        /// On the host's clock. Its leases that have not lapsed are renewed until then (rule 6).
        renewed_until: Option<Time>,
    },
    /// Use up this serial, unless it is running.
    Revoke {
        seat: SeatNumber,
        serial: Serial,
    },
    /// Stop the seat's sandbox, if it has been idle since the lease with this serial.
    Clear {
        seat: SeatNumber,
        serial: Serial,
        /// The keep-alive, if its end is the reason. While the order was on its way, the seat may have given its
        /// sandbox to another seat's invoke and been given a new one, which must stay.
        if_idle_for: Duration,
    },
    /// Use up this serial to start a sandbox in the seat, unless it is running. The seat is reported free
    /// when the init ends, but may be leased before that.
    Prewarm {
        seat: SeatNumber,
        serial: Serial,
        version: Arc<Version>,
        is_provisioned: bool,
    },
    /// This many sandboxes of each version here are provisioned, and must not be evicted. It replaces the last.
    Pin(Vec<(VersionId, u32)>),
    BuildTemplate(Arc<Version>),
    DropTemplate(VersionId),
    /// Unless something is running, begin a new incarnation, which any partition may admit.
    Release,
    /// Answer once these leases have arrived or been revoked. The link is ordered, so every run that has ended is then known to
    /// have, and so is every lease that will never run.
    Recount {
        pool: LimitScope,
        round: u64,
        recent: Vec<(SeatNumber, Serial)>,
    },
    /// Keep these for the next report. `None` says that the owner knows no bound.
    StoreLevels {
        serial: u64,
        levels: Option<Arc<DemandLevels>>,
    },
    /// Kill this run. Its lease has ended by the owner's clock, so the host's must have stood still.
    Forfeit {
        seat: SeatNumber,
        serial: Serial,
    },
    /// Answer at once. It has the owner's time.
    ShowClock(Time),
}
