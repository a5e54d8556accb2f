//! The event queue's storage. `journal/event-queue.md` has the design.
//!
//! Tenants are divided among a few [`Shard`]s, and each shard has an append-only log of [`Record`]s on
//! every server. Front-ends add events through an [`EventQueue`]. The dispatcher that holds a shard
//! reads each [`Replica`], notes there what became of the events, repairs it and trims it. Dispatchers
//! learn of one another, and control reaches them, over the [`Bus`].

mod backlog;
mod bus;
mod format1;
mod message;
mod queue;
mod record;
mod replica;
mod saved;
mod write_queue;

pub use backlog::BacklogLimits;
pub use bus::{Action, Bus, Depth, Heartbeat, Inquiry, LetterRef, Reply, Responder, Search};
pub use jetstream::shard::{Purpose, Shard};
pub use message::{MAX_EVENT_BYTES, MessageSize};
pub use queue::{AcceptError, EventQueue, Written};
pub use record::{BatchId, Failure, Progress, Record, Slot, Writer};
pub use replica::{Entry, Replica, Replicas};
pub use saved::{read_saved, write_saved};
pub use write_queue::WRITE_BURST;
