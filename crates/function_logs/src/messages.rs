//! The link from a worker or a control node to a control node. Each request and its reply share a number.

use model::LogId;
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Source};
use crate::heads::{Head, Receipt};
use crate::ledger::OverQuota;
use crate::shard::Shard;
use crate::{LogPage, LogQuery, LogStreamSpan};

model::link_messages!(ToHolder, FromHolder, Batch);

#[derive(Debug, Serialize, Deserialize)]
pub struct ToHolder(pub u64, pub Request);

#[derive(Debug, Serialize, Deserialize)]
pub struct FromHolder(pub u64, pub Reply);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The payload is a list of batches. The `source` that a worker gives is replaced by its own.
    Append {
        shard: Shard,
        source: Source,
    },
    /// Workers may not ask for the next three.
    Page(LogQuery),
    Streams(LogQuery),
    /// What the caller knows of each shard. The node that is asked answers for itself.
    Heads(Vec<Head>),
    /// The caller's latest for each shard, as the first message of a link.
    Receipts(Vec<Receipt>),
    /// From a worker to every control node.
    Printing(Printing),
    /// Between control nodes, before one announces that a worker was lost.
    Liveness {
        source: Source,
        life: u64,
    },
    /// From a worker, for its [`Replica`](crate::replica::Replica). The payload is a list of batches, or empty.
    Replicate {
        /// For each shard, the number before which this life's batches have been stored.
        stored_until: Vec<u64>,
    },
}

/// A log, and the name of a function in it.
pub type FunctionLog = (LogId, String);

/// The functions that may have lines that only the worker has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Printing {
    /// Random for each start of the worker.
    pub life: u64,
    /// A later time replaces the list, and the same time adds to it.
    pub listed_ms: u64,
    pub functions: Vec<FunctionLog>,
    /// Those of the last life for which the worker itself sends all the lines, or a notice.
    pub recovered: Vec<FunctionLog>,
    /// The latest life that stopped in order. It may have had no link on which to say so.
    pub stopped_life: Option<u64>,
}

/// What a control node knows of one life of a worker.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Liveness {
    Alive,
    /// None of its functions needs a notice.
    Settled,
    /// It is silent, replaced or unknown.
    Lost,
}

impl Request {
    pub fn shard(&self) -> Option<Shard> {
        match self {
            Self::Append { shard, .. } => Some(*shard),
            Self::Page(query) | Self::Streams(query) => Some(Shard::of(query.log)),
            Self::Heads(_)
            | Self::Receipts(_)
            | Self::Printing(_)
            | Self::Liveness { .. }
            | Self::Replicate { .. } => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Names those of the request's functions that are over the daily quota, whose next lines the worker only counts.
    Stored(OverQuota, Receipt),
    Page(Box<LogPage>),
    Streams(Vec<LogStreamSpan>),
    /// Any other node would fail too. The reason is for the tenant.
    Failed(String),
    /// This node can't hold the shard now, but another may.
    Unavailable,
    Heads(Vec<Head>),
    Noted,
    Liveness(Liveness),
}
