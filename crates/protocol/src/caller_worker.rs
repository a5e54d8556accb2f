//! The link from a caller to a worker.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use model::*;
use serde::{Deserialize, Serialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WorkerRequest {
    /// "Are you there?", asked before a lease is sent to a worker that has been quiet. Answer at once.
    Ping,
    Run(Box<Run>),
    /// So many bytes of a streamed response's window are free again. Since the last credit, the client has left some of the
    /// response unread for this long.
    Credit(Ticket, usize, Duration),
    /// Nobody reads this run's response any more. The run goes on.
    Abandon(Ticket),
    /// The caller is a front-end, and takes functions' own calls at this address. It may be newer than the worker's topology.
    Introduce(SocketAddr),
    /// Answers [`Reply::AskToStart`]: whether the run's start permit is renewed.
    MayStart(Ticket, bool),
    /// A run whose payload of so many bytes follows. Its lease would be revoked as unused if it arrived only with the last of them.
    RunAheadOfPayload(Box<Run>, usize),
    Payload(Ticket),
    /// As `RunAheadOfPayload`, but the payload is that of this earlier run, which was just refused as expired. If the worker has
    /// not kept it, the refusal is [`Refusal::Gone`].
    RunWithEarlierPayload(Box<Run>, usize, Ticket),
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
    /// On the host's clock. From then on it must [ask](Reply::AskToStart) before it begins. `None` if its caller can't be asked.
    #[serde(default)]
    pub permit_until: Option<Time>,
}

impl Run {
    pub fn deadline(&self, arrived: Time) -> Time {
        self.lease.end.min(arrived + self.budget)
    }

    /// Whether it is a queued event or a trigger's, and not a caller's. Only their budgets leave room for a start beside the timeout.
    pub fn is_event(&self, timeout: Duration) -> bool {
        self.budget > timeout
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
    /// The payload is a content type. Chunks follow, and then `Done`.
    StreamStarted(Ticket),
    Chunk(Ticket),
    /// The run could begin, but its start permit has expired. It asks for one that lasts this long from now.
    AskToStart(Ticket, Duration),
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
    /// The machine lacks the memory for another sandbox or the disk for its code, or has too many waiting to start or for a core.
    NoRoom,
    CodeUnavailable,
    /// The sandbox could not be made, through no fault of the function.
    StartFailed,
}
