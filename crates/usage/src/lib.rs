//! Every tenant's history: runs and refusals by function, version and minute, kept in the bucket.
//!
//! Any thread may count. A node's [`Reporter`] numbers the counts in batches, and keeps each until a control node has written
//! it to the bucket. Until then, a worker's batches are also on its disk and in a control node's memory. Compaction merges the
//! bucket's objects into tables, drops resent batches, and rolls minutes up into hours and days.
//! [`UsageService`] is a control node's part. `journal/history.md` has the reasons.

mod backup;
mod compaction;
mod counts;
mod environment;
mod intake;
mod lineage;
mod luck;
mod manifest;
mod messages;
mod orphans;
mod outbox;
mod parts;
mod reader;
mod receiving;
mod reconciliation;
mod recorder;
mod replica;
mod replicator;
mod reporter;
mod row;
mod scrub;
mod service;
mod slice;
mod spool;
mod store;
mod summary;
mod table;
#[cfg(test)]
mod tests;
mod tuning;
mod watermarks;

pub use backup::HistoryBackup;
pub use counts::Counts;
pub use reader::{TenantUsage, TooLarge};
pub use recorder::{Run, count_refusal, count_result, count_run};
pub use reporter::{Reporter, hurry};
pub use row::{Resolution, Series};
pub use service::UsageService;
pub use summary::{Periods, Query, Scope, Summaries};
pub use watermarks::{LeaseAges, WorkerNames};
