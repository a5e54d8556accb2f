//! The event queue's storage. `docs/events.md` tells the whole story.
//!
//! Tenants are divided among a few [`Shard`]s, and each shard has an append-only log of [`Record`]s on
//! every server. Front-ends add events through an [`EventQueue`]. The dispatcher that holds a shard
//! reads each [`Replica`], notes there what became of the events, repairs it and trims it. Dispatchers
//! learn of one another, and control reaches them, over the [`Bus`].

mod backlog;
mod bus;
mod fair_queue;
mod format1;
mod message;
mod queue;
mod record;
mod replica;

pub use backlog::BacklogLimits;
pub use bus::{Action, Bus, Depth, Heartbeat, Inquiry, LetterRef, Reply, Responder, Search};
pub(super) use message::MAX_MESSAGE_BYTES;
pub use message::{MAX_EVENT_BYTES, MessageSize};
use model::TenantId;
pub use queue::{AcceptError, EventQueue, Written};
pub use record::{BatchId, Failure, Progress, Record, Slot, Writer};
pub use replica::{Entry, Replica, Replicas};

/// Fewer shards make larger batches and so fewer syncs. More let more dispatchers share the work.
const SHARDS: u8 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct Shard(u8);

impl Shard {
    pub fn all() -> impl Iterator<Item = Self> {
        (0..SHARDS).map(Self)
    }

    pub fn of(tenant: TenantId) -> Self {
        Self((tenant.0 % u64::from(SHARDS)) as u8)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub(super) fn stream(self) -> String {
        format!("EVENTS_{}", self.0)
    }

    fn subjects(self) -> String {
        format!("event.{}.*", self.0)
    }

    fn subject(self, purpose: Purpose) -> String {
        match purpose {
            Purpose::Add => format!("event.{}.new", self.0),
            Purpose::Drain => format!("event.{}.drain", self.0),
        }
    }

    /// Where a server says that it has stored another message.
    fn news_subject(self) -> String {
        format!("stored.{}.>", self.0)
    }

    pub(super) fn stream_config(self) -> serde_json::Value {
        serde_json::json!({
            "name": self.stream(),
            "subjects": [self.subjects()],
            "allow_direct": true,
            "republish": { "src": format!("event.{}.>", self.0), "dest": self.news_subject(), "headers_only": true },
        })
    }
}

/// Why something is appended, which decides whether a nearly full server takes it.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// Events that the server does not have.
    Add,
    /// Notes and compaction, which let more be trimmed than they add.
    Drain,
}
