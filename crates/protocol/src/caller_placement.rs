//! The link from a caller to a placement node.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use model::*;
use serde::{Deserialize, Serialize};

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    Acquire(PartitionId, Acquire),
    /// Is the pass good, and does the function exist? For an invoke that needs no lease yet.
    Authorize(PartitionId, Acquire),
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
    /// At what revision did this account last change? A catalog that has got that far lacks none of its acknowledged changes.
    AccountRevision(PartitionId, Ticket, TenantId),
    /// How many of the function's runs are at least so many milliseconds old?
    OldRuns(PartitionId, Acquire, u32),
}

impl Request {
    /// Whose owner is to answer it, if it needs an answer.
    pub fn question(&self) -> Option<(PartitionId, Ticket)> {
        match self {
            Self::Acquire(partition, it)
            | Self::Authorize(partition, it)
            | Self::Terms(partition, it)
            | Self::OldRuns(partition, it, _) => Some((*partition, it.ticket)),
            Self::AccountRevision(partition, ticket, _) => Some((*partition, *ticket)),
            Self::Unused(..) | Self::Reach { .. } | Self::Tallies { .. } => None,
        }
    }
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
    pub pass: AuthContext,
    /// The owner's only randomness: it picks a weighted alias's version, and where to look first for a seat.
    /// The same on every try of one invoke.
    pub seed: u32,
    /// The workers that could not start this invoke. They are chosen last.
    pub refused_by: Vec<SocketAddr>,
    /// It has the time to ask again, rather than be given a cold start while a provisioned sandbox's worker is stalled.
    #[serde(default)]
    pub is_patient: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Response {
    /// Callers follow the highest epoch that they hear of, so they find an owner without etcd.
    Owns(PartitionId, Epoch),
    Granted(PartitionId, Ticket, Grant),
    Authorized(Ticket, model::Authorized),
    Terms(Ticket, Box<model::EventTerms>),
    Denied(Ticket, Denial),
    /// Send [`Request::Tallies`] for these tenants, for the next few seconds.
    Watched(Vec<TenantId>),
    /// The acquire waits for a recount or a sandbox, and not for the owner's time, so it leaves the caller's window.
    Held(Ticket),
    AccountRevision(Ticket, Revision),
    /// Addresses from which nodes have linked. They are closed to tenants.
    Machines(Vec<std::net::IpAddr>),
    OldRuns(Ticket, u32),
    /// A change to this node's list of the workers that may be leased. The list is empty when the link begins.
    Workers {
        joined: Vec<SocketAddr>,
        left: Vec<SocketAddr>,
    },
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
    /// Every seat is leased, but one may soon be free: the tenant has less than its fair share, or its own runs keep ending.
    Crowded,
    Because(InvokeError),
}
