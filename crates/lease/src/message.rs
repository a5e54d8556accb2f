//! What nodes say to one another. Each link delivers in order, and both ends learn when it breaks.
//!
//! | Link | One way | The other |
//! |---|---|---|
//! | caller to placement | [`Request`] | [`Response`] |
//! | caller to worker | [`Errand`] | [`Reply`] |
//! | worker to placement | [`FromWorker`] | [`ToWorker`] |
//! | control to placement | [`Query`] | [`Answer`] |
//! | placement to placement | [`NodeReport`] | |
//!
//! The payload of a run, and that of its outcome, travel beside the message as the link's cargo.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use model::*;
use serde::{Deserialize, Serialize};

use crate::Time;

/// The right to one run, in one seat of one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: Epoch,
    pub host: HostId,
    pub incarnation: Incarnation,
    pub seat: SeatNumber,
    pub serial: Serial,
    pub version: VersionId,
    pub claim: Claim,
    /// The most runs that the claim's pool may have on this host.
    pub allowance: u32,
    /// On the host's clock.
    pub end: Time,
}

/// Drawn at random whenever a worker starts. A host that changes partition takes the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// A host is a row of seats. Each is a permit to hold one sandbox.
pub type SeatNumber = u16;

/// Counts a seat's leases. A host accepts only a higher one than the last, which makes a lease single-use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial(pub u64);

/// Whose limits a run counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub tenant: TenantId,
    pub function: FunctionId,
    pub reserved: bool,
}

impl Claim {
    pub fn pool(self) -> Pool {
        if self.reserved { Pool::Reserved(self.function) } else { Pool::Shared(self.tenant) }
    }

    pub fn account(self) -> Pool {
        Pool::Account(self.tenant)
    }
}

/// What a limit applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Pool {
    Reserved(FunctionId),
    /// All of a tenant's functions that have no reserved concurrency.
    Shared(TenantId),
    /// All of a tenant's runs. Its other limits add up to this one, but a run outlives the limit that it was granted under.
    Account(TenantId),
}

/// Chosen by a caller, to match an answer to its question.
pub type Ticket = u64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Acquire(PartitionId, Acquire),
    /// Is the pass good, and does the function exist? For an invoke that needs no lease yet.
    Vet(PartitionId, Acquire),
    /// On what terms does this event run? A change is acknowledged once the owner has it, whatever a dispatcher has.
    Terms(PartitionId, Acquire),
    /// The caller has no answer from the worker and wants none: revoke this lease, unless it is running.
    Unused(PartitionId, Unused),
    /// The caller's view of a worker has changed. A new link starts with all of them reachable.
    Reach {
        worker: SocketAddr,
        reachable: bool,
    },
    /// How a watched tenant's invokes ended in one Unix second, by function. It decides nothing.
    Tallies {
        tenant: TenantId,
        second: u64,
        tallies: BTreeMap<String, Tally>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unused {
    pub lease: Lease,
    /// A lease has one holder, so that holder's word that it never left is proof that it will never run.
    pub was_sent: bool,
}

impl Unused {
    pub fn unsent(lease: Lease) -> Self {
        Self { lease, was_sent: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acquire {
    pub ticket: Ticket,
    pub target: Target,
    pub pass: Pass,
    /// The owner's only randomness: it picks a weighted alias's version, and where to look first for a seat.
    /// The same on every try of one invoke.
    pub dice: u32,
    /// The workers that could not start this invoke. They are chosen last.
    pub refused_by: Vec<SocketAddr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Response {
    /// Callers follow the highest epoch that they hear of, so they find an owner without etcd.
    Owns(PartitionId, Epoch),
    Granted(PartitionId, Ticket, Grant),
    Vetted(Ticket, model::Vetted),
    Terms(Ticket, Box<model::EventTerms>),
    Denied(Ticket, Denial),
    /// Send [`Request::Tallies`] for these tenants, for the next few seconds.
    Watched(Vec<TenantId>),
    /// The acquire waits for a recount or a sandbox, and not for the owner's time, so it leaves the caller's window.
    Held(Ticket),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub lease: Lease,
    pub worker: SocketAddr,
    pub number: VersionNumber,
    pub timeout_s: u32,
    /// The function allows a second run if this one's host is lost.
    pub retry_on_host_loss: bool,
    /// What to start, if the seat does not hold a sandbox of this version.
    pub start: Option<Arc<Version>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Denial {
    /// This node can't decide just now. Ask again, perhaps elsewhere.
    NotNow,
    /// As far as this node knows, the tenant lives there.
    Moved(PartitionId),
    /// Every seat is leased, but the tenant has less than its fair share. Those who have more get no new leases
    /// meanwhile, so a seat is free as soon as one of their runs ends.
    Crowded,
    Because(InvokeError),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Errand {
    /// "Are you there?", asked before a lease is sent to a worker that has been quiet. Answer at once.
    Offer,
    Run(Box<Run>),
    /// So many bytes of a streamed response's [window](crate::window) are free again.
    Credit(Ticket, usize),
    /// Nobody reads this run's response any more. The run goes on.
    Abandon(Ticket),
    /// The caller is a front-end, and takes functions' own calls at this address. It may be newer than the worker's topology.
    Introduce(SocketAddr),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    pub ticket: Ticket,
    pub lease: Lease,
    pub start: Option<Arc<Version>>,
    /// The run times out this long after it arrives, or at the end of its lease if that is sooner.
    pub budget: Duration,
    /// On the host's clock. From then on its caller may have answered, so it must not begin (rule 10).
    pub start_by: Time,
    pub invocation: Invocation,
}

impl Run {
    pub fn deadline(&self, arrived: Time) -> Time {
        self.lease.end.min(arrived + self.budget)
    }

    pub fn is_too_late(&self, arrived: Time, now: Time) -> bool {
        now >= self.deadline(arrived).min(self.start_by)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    Ready,
    Done(Ticket, Outcome),
    /// Proof that the handler never saw the payload and never will (rule 8).
    Refused(Ticket, Refusal),
    /// The cargo is a content type. Chunks follow, and then `Done`.
    StreamStarted(Ticket),
    Chunk(Ticket),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// From another epoch or incarnation, used already, or revoked.
    Stale,
    Expired,
    /// The seat is busy, or the pool has used its allowance here.
    Overbooked,
    /// The sandbox that the owner had in mind is gone.
    Gone,
    /// The machine lacks the memory for another sandbox or the disk for its code, or has too many waiting to start.
    NoRoom,
    CodeUnavailable,
    /// The sandbox could not be made, through no fault of the function.
    StartFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromWorker {
    /// The first message on every link.
    Hello(Vec<HostSpec>),
    Host(FromHost),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FromHost {
    pub host: HostId,
    pub incarnation: Incarnation,
    /// Both are `None` until the host has been admitted.
    pub partition: Option<PartitionId>,
    pub epoch: Option<Epoch>,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum News {
    Heartbeat(Heartbeat),
    Report(Report),
    /// The lease with this serial is over, and this is what the seat now holds.
    Free {
        seat: SeatNumber,
        serial: Serial,
        holds: Holding,
    },
    Recounted {
        pool: Pool,
        round: u64,
        /// How many runs here are past their deadline and still being killed. Their callers may have answered.
        overdue: u32,
    },
    /// A start that no invoke was waiting for has failed, or was refused for lack of memory.
    StartFailed(VersionId),
    Template(VersionId, TemplateState),
    /// The template that was just reported absent did not fit in memory.
    TemplateEvicted(VersionId),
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
    /// The warning says why it is not primed. It may be the tenant's own text.
    Ready {
        warning: Option<String>,
    },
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
    /// How late the worker's event loop has lately been, which shows a machine that is short of CPU.
    pub delay: Duration,
    pub used_memory_percent: u8,
    /// More processes would evict something that has been used in the last minute, or a standby template.
    pub is_short_of_memory: bool,
    /// Memory is short and little is left to evict, so the largest tenants' starts are refused.
    pub is_out_of_memory: bool,
    /// It can reach no store, or its last start failed by its own fault. It is chosen last for new starts.
    pub is_failing: bool,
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
    /// That of the [`Order::Fence`] which asked for it.
    pub call: u64,
    pub heartbeat: Heartbeat,
    pub worker: SocketAddr,
    pub seats: Vec<SeatReport>,
}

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
    Host(ToHost),
    /// The added runtimes as of this revision. A worker that reaches no store learns here that an image was replaced.
    Runtimes(Revision, Arc<AddedRuntimes>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ToHost {
    pub host: HostId,
    /// `None` only in a fence that is meant for whichever incarnation has been admitted already.
    pub incarnation: Option<Incarnation>,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    /// Adopt this epoch, and report.
    Fence {
        call: u64,
        stamp: Time,
    },
    Ack {
        stamp: Time,
        /// A later owner that did not hear from the host would count it as full (rule 4).
        would_be_charged: bool,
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
        pool: Pool,
        round: u64,
        recent: Vec<(SeatNumber, Serial)>,
    },
}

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
    Figures {
        ticket: Ticket,
        tenant: TenantId,
        since: u64,
    },
    /// An operator wants this node, and no other that hears this, to bid for the partition.
    TakeOver {
        partition: PartitionId,
        /// The one that is to end. A paused node may read this long after it has.
        epoch: Epoch,
        node: PlacementId,
    },
    /// Has this key of the tenant's been revoked? Only the tenant's owner answers.
    CheckKey {
        ticket: Ticket,
        tenant: TenantId,
        key: model::Seen,
    },
}

/// What a placement node tells the others, for [planned hand-overs](crate::balance).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    pub partitions: u16,
    pub links: LinkCounts,
    pub proposal: Option<HandOver>,
}

/// How many are linked to a placement node. One that has fewer than the owner may be cut off from some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounts {
    pub hosts: u32,
    pub callers: u32,
}

/// The owner of this epoch would like another node to take the partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandOver {
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub reason: HandOverReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandOverReason {
    /// The owner's thread has lately been denied a CPU for this share of the time.
    Starved { stalled_percent: u8 },
    /// The owner has at least two partitions more than another node.
    Surplus,
    /// The owner can't reach etcd.
    CutOff,
    /// Another node has more callers than the owner.
    LacksCaller,
}

/// A change to an alias that is about to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AliasMove {
    pub tenant: TenantId,
    pub function: FunctionId,
    /// The alias's present version, and its canary.
    pub from: [Option<VersionId>; 2],
    pub to: VersionId,
    /// The share of their traffic that `to` will get.
    pub parts_per_million: u32,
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
        is_under_way: bool,
    },
    /// One for each partition that this node believes it owns.
    Status(Vec<PartitionStatus>),
    Figures(Ticket, Arc<Figures>),
    KeyChecked {
        ticket: Ticket,
        is_revoked: bool,
    },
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
