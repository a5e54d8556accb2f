//! The sizes and times of counting.

use std::time::Duration;

use model::ProtocolVersion;

/// Part of the stored format: a tenant's shard is its ID modulo this.
pub const TENANT_SHARDS: usize = 16;
/// The last is for reconciliation.
pub const SHARDS: usize = TENANT_SHARDS + 1;
/// Part of the stored format: concurrency is sampled this often.
pub const SAMPLE_MS: u64 = 250;
/// Part of the stored format: a doubling of duration spans 2 to this power of a histogram's buckets.
pub const HISTOGRAM_BITS: u32 = 5;

/// A worker that dies loses the counts of this long, and of two syncs of its disk.
pub const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(50);
/// A worker that loses its disk loses the counts of this long, and of a round trip to a control node.
pub const REPLICATION_INTERVAL: Duration = Duration::from_millis(50);
/// Any other node that dies loses the counts of this long.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// In its place once the node has been asked to stop.
pub const HURRIED_INTERVAL: Duration = Duration::from_millis(250);
pub const SHIPMENT_ROWS: usize = 20_000;
/// A shipment's batches, when each row may be one.
pub const SHIPMENT_BATCHES: usize = SHIPMENT_ROWS + SHARDS;
/// A merged batch must fit in a shipment, beside its postings.
pub const MAX_MERGED_ROWS: usize = SHIPMENT_ROWS - 2 * SHARDS;
/// Older control nodes keep no replicas, and can't read merged batches.
pub const REPLICAS_SINCE: ProtocolVersion = ProtocolVersion(12);
/// A worker adds nothing to its replica while that holds this much, or while so many of its rows are unsent.
pub const REPLICA_BYTES: usize = 16 << 20;
pub const MAX_REPLICATED_ROWS: usize = MAX_PENDING_ROWS / 2;
/// A control node ends a link whose replica would pass the first of these, or take all replicas past the second.
pub const MAX_REPLICA_BYTES: usize = 2 * REPLICA_BYTES;
pub const ALL_REPLICAS_BYTES: usize = 256 << 20;
/// The pause after a worker has tried every control node for its replica.
pub const REPLICA_REDIAL_INTERVAL: Duration = Duration::from_secs(1);
/// A replica that shares its worker's machine or zone for want of another node is moved after this long, if it can be.
pub const SECOND_BEST_REPLICA_TIME: Duration = Duration::from_secs(30);
/// A node that stops on a full disk can save this much, which is about 10,000 rows.
pub const SPOOL_RESERVE_BYTES: usize = 1 << 20;
/// A control node looks for workers that have been added this often.
pub const NEW_WORKERS_INTERVAL: Duration = Duration::from_secs(1);
/// Counts that have not arrived this long after their minute are reported as missing.
pub const OVERDUE_AFTER_S: u64 = 30;
/// Beyond this many unsent rows, a node keeps new counts only by tenant and hour.
pub const MAX_PENDING_ROWS: usize = 200_000;
/// Of one tenant on one thread in one interval. While no owner can deny them, any number of names can be made up.
pub const MAX_REFUSED_SERIES: usize = 512;
/// A control node that has been silent for this long is passed over, and a worker's replica is stored.
pub const LINK_SILENCE: Duration = Duration::from_secs(2);
pub const LINK_LIMITS: wire::Limits = wire::Limits { max_buffered_bytes: 64 << 20, silence: LINK_SILENCE };
pub const SHIPMENT_TIMEOUT: Duration = Duration::from_secs(20);
/// A node that is stopping leaves on its disk what is not confirmed within this time. It must cover the pause between two
/// writes of intake, and both writes.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(8);

/// A control node writes to a shard no more often than this, after a burst of so many writes, as when nodes stop in turn.
pub const INTAKE_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 1 } else { 1000 });
pub const INTAKE_BURST: u32 = 8;
/// Shipments that a control node holds unconfirmed. Others wait in their links.
pub const MAX_SHIPMENTS: usize = 4096;
pub const COMPACTION_INTERVAL: Duration = Duration::from_secs(20);
pub const INTAKE_PER_ROUND: usize = 256;
pub const LONGEST_RUN_S: u64 = 15 * 60;
/// A row has the time at which its runs began, so an hour is rolled up once its longest run must have ended.
pub const ROLLUP_DELAY_S: u64 = LONGEST_RUN_S + 5 * 60;
/// A batch that is sent again after so long a silence of its node would count twice.
pub const LEDGER_RETENTION_S: u64 = 30 * 86_400;

/// The unit of compression and of reading.
pub const BLOCK_BYTES: usize = if cfg!(test) { 16 << 10 } else { 64 << 10 };
/// An object up to this size is read with one request.
pub const SMALL_TABLE_BYTES: u64 = 32 << 10;
pub const CACHE_BYTES: u64 = 32 << 20;
pub const FETCHES_AT_ONCE: usize = 8;
pub const BLOCKS_PER_SLICE: usize = if cfg!(test) { 2 } else { 8 };
/// A control node decodes so many slices at once, and has so many tenants' reads under way. Others wait their turn.
pub const DECODES_AT_ONCE: usize = 4;
pub const READS_AT_ONCE: usize = 32;
/// A read is refused if its answer, or the rows that it must hold together, take more memory.
pub const MAX_READ_BYTES: usize = if cfg!(test) { 4 << 20 } else { 64 << 20 };
/// A read starts again if an object is deleted under it.
pub const READ_ATTEMPTS: usize = 3;
