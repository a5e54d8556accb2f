//! The sizes and times of the log store.

use std::time::Duration;

use model::ProtocolVersion;

/// Part of the stored format: a tenant's shard is its log's ID modulo this.
pub const SHARDS: usize = 32;

/// A batch is closed at this weight. A longer line has a batch of its own.
pub const BATCH_BYTES: usize = 256 << 10;
/// Older control nodes refuse such a batch, so until this cluster version those lines are split.
pub const LONG_EVENTS_SINCE: ProtocolVersion = ProtocolVersion(12);
/// A worker sends a shard about this much at a time.
pub const SHIPMENT_BYTES: usize = 4 << 20;
/// Unconfirmed bytes that a control node holds for one link, and for all workers. Beyond them it stops reading.
pub const LINK_BYTES: usize = 64 << 20;
pub const NODE_BYTES: usize = 256 << 20;
/// The unit of compression and of reading.
pub const BLOCK_BYTES: usize = 128 << 10;
/// A segment is merged no further once it has this size, either stored or uncompressed.
pub const FULL_SEGMENT_BYTES: u64 = 16 << 20;
pub const FULL_SEGMENT_RAW_BYTES: u64 = 64 << 20;
/// A restore puts no more of a backup into one segment of a shard that is in use.
pub const MAX_JOINED_RAW_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 4 * FULL_SEGMENT_RAW_BYTES };
/// So many segments of one level are merged into one of the next.
pub const MERGE_FAN_IN: usize = 16;
pub const MERGES_AT_ONCE: usize = 4;
pub const SCANS_AT_ONCE: usize = 6;
/// One new segment in so many has the shard's whole ledger, which bounds what a takeover reads.
pub const SEGMENTS_PER_CHECKPOINT: usize = 16;
pub const SEGMENTS_PER_DIRECTORY: usize = if cfg!(test) { 4 } else { 128 };
pub const INDEX_CACHE_BYTES: u64 = 128 << 20;
/// What all of a node's reads may have fetched and not yet scanned. Beyond it they wait their turn.
pub const FETCHED_BYTES: u32 = 64 << 20;

/// A shard writes no more often than this, unless [`EAGER_SEGMENT_BYTES`] are waiting.
pub const SEGMENT_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 1 } else { 250 });
pub const EAGER_SEGMENT_BYTES: usize = 2 << 20;
/// A control node that has been silent for this long is passed over, and the next one takes its shards.
pub const LINK_SILENCE: Duration = Duration::from_millis(800);
/// A claim is left alone for this long, so that two nodes that can't reach each other both make progress.
pub const MIN_TERM: Duration = Duration::from_millis(if cfg!(test) { 100 } else { 1000 });
pub const APPEND_TIMEOUT: Duration = Duration::from_secs(20);
pub const READ_TIMEOUT: Duration = Duration::from_secs(40);
pub const RETRY_INTERVAL: Duration = Duration::from_millis(200);
pub const FULL_DISK_INTERVAL: Duration = Duration::from_secs(2);
/// A merged segment's inputs stay for this long, for the reads that began before the merge.
pub const DELETION_DELAY: Duration = Duration::from_secs(45);
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
/// The same while a segment is missing, since a sweep also notices its return.
pub const GAP_SWEEP_INTERVAL: Duration = Duration::from_secs(3);
pub const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);
/// A change to a log group is acted on within about twice this.
pub const RULES_INTERVAL: Duration = Duration::from_millis(if cfg!(test) { 20 } else { 3000 });
/// Lines that a group's retention has ended are erased this often.
pub const PRUNING_PERIOD_MS: u64 = 12 * 3_600_000;
/// After etcd has been replaced, lines are kept for this long in case a backup says that they must be.
pub const RESTORE_WITHIN_MS: u64 = 3 * 86_400_000;
pub const REMEMBERED_TAKEOVERS: usize = 16;
/// A node with an empty disk waits so long for anyone who knows where a used shard ends. Perhaps nobody does.
pub const FIRST_HEAD_TIMEOUT: Duration = Duration::from_secs(10);
pub const HEADS_EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
pub const HEADS_SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// A holder is behind while an append has waited this long. Two in a row, and a worker's flush, take under the 2 s that are promised.
pub const SLOW_APPEND: Duration = Duration::from_millis(900);
/// Workers that were kept waiting send their lines within this time.
pub const RESEND_TIME: Duration = Duration::from_millis(350);
/// Workers whose links to a node broke while it was paused are back within this time.
pub const RELINK_TIME: Duration = Duration::from_secs(2);
/// An append that failed, or that has a sequel, is expected for this long. Its worker may have died, or have gone to another node.
pub const EXPECT_APPEND_FOR: Duration = Duration::from_secs(3);
/// A new read waits no longer for a holder that is behind.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

/// What a control node keeps of unstored batches, for one worker and for all. Beyond it they have no second copy.
pub const WORKER_REPLICA_BYTES: usize = 16 << 20;
pub const NODE_REPLICA_BYTES: usize = 64 << 20;
pub const REPLICATIONS_AT_ONCE: usize = 16;
/// Each replication closes the open batches, so it pauses while so many are waiting.
pub const MAX_REPLICATED_BATCHES: usize = 32_768;

/// Lines reach a worker's write-ahead log within this time, and at once when their run ends.
pub const WAL_INTERVAL: Duration = Duration::from_millis(20);
/// An answer waits no longer for that, and not at all while a write has taken longer.
pub const WAL_TIMEOUT: Duration = Duration::from_millis(20);
/// The log is synced this often while it has printed lines that the bucket lacks.
pub const WAL_SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// The writer wakes this often when it has nothing to write, or its disk has failed.
pub const WAL_IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// Until a receipt is saved, its lines are still in the write-ahead log.
pub const RECEIPTS_SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// The log has at least the lines of this long. If the worker dies, the functions that printed them are told.
pub const WAL_ROTATION_INTERVAL: Duration = Duration::from_secs(3);
/// A worker that stops on a full disk can save this much.
pub const WAL_RESERVE_BYTES: usize = 4 << 20;
pub const WAL_COMPACTION_BYTES: u64 = 64 << 20;

/// A function's first sandbox on a worker waits no longer, from the beginning of its start, for a control node to hear of it.
pub const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(100);
pub const WITNESS_TICK: Duration = Duration::from_secs(1);
/// A worker that is silent for so many has missed a heartbeat. Owners stop granting to a dead one sooner.
pub const OVERDUE_AFTER_TICKS: u32 = 6;
/// A function is listed as its sandbox starts, which may be this long after its lease.
pub const LEASE_BEFORE_START: Duration = Duration::from_secs(10);
/// A loss is announced without its owners' word once they have not answered for so many.
pub const OWNER_AWAITED_TICKS: u32 = 10;
/// A worker that is silent for so many is taken for lost.
pub const LOST_AFTER_TICKS: u32 = 60;

const _: () = assert!(DELETION_DELAY.as_secs() > READ_TIMEOUT.as_secs());
const _: () = assert!(2 * SHIPMENT_BYTES <= LINK_BYTES && 4 * LINK_BYTES <= NODE_BYTES);
