//! What handlers print, kept in the bucket.
//!
//! A worker's [`LogSink`] numbers its batches, and keeps each until a control node has confirmed it. Tenants are dealt
//! into shards. One control node at a time holds a shard: it appends what arrives to the shard's chain of segments,
//! merges small segments, and answers reads. [`LogService`] is a control node's part. `journal/logs-in-the-bucket.md` has the reasons.

mod backlog;
mod backup;
mod backup_join;
mod batch;
mod chain;
mod compaction;
mod directory;
mod heads;
mod holder;
mod json_pattern;
mod ledger;
mod limits;
mod messages;
mod migration;
mod page;
mod pattern;
mod pruning;
mod query;
mod quoted;
mod reader;
mod replica;
mod retention;
mod router;
mod rulebook;
mod scrub;
mod segment;
mod service;
mod shard;
mod sink;
mod state_file;
mod storage;
mod store;
mod streams;
#[cfg(test)]
mod tests;
mod tuning;
mod witness;

pub use backup::{LogBackup, SavedLogs};
pub use backup_join::OtherLogs;
pub use limits::{GroupLimits, Limit, TenantLimits};
pub use page::{LogCursor, LogPage, StoredLine};
pub use pattern::LogPattern;
pub use query::LogQuery;
pub use service::LogService;
pub use shard::Position;
pub use sink::{LogSink, Registration};
pub use streams::LogStreamSpan;
pub use witness::AskOwners;
