//! This crate's constants.

use std::time::Duration;

use fairness::FairShare;

/// How soon a change to a mapping, or the loss of the shard, is noticed.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// For a connection, and for a broker's silence. An answer that keeps coming may take any time.
pub const BROKER_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait after a failure doubles from the first of these to the second.
pub const MIN_BACKOFF: Duration = Duration::from_millis(50);
pub const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// How often a queue's length or a topic's partitions are asked for, and idle partitions' offsets are committed again.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
pub const MAX_ERROR_CHARS: usize = 400;
/// A wait for memory, or for proof that the settings are current, is shown as a problem once it has lasted this long.
pub const LONG_WAIT: Duration = Duration::from_secs(3);
/// A stopping poller gives back the messages that the platform can't start for this long.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// So does one whose mapping is enabled, but can't run anything for this long.
pub const MAX_SUSPENSION: Duration = Duration::from_secs(60);
/// A poller that starts this soon after a takeover may have had a predecessor.
pub const TAKEOVER_TIME: Duration = Duration::from_secs(3);
/// Longer than any run, with its init.
pub const MAX_ORPHAN_AGE: Duration = Duration::from_secs(3600);
pub const ORPHAN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Of the lanes that a dispatcher is finishing, in one heartbeat.
pub const MAX_ANNOUNCED_LANES: usize = 4096;

/// As on a worker: a new connection to a private network needs a recent answer from the owner, and open ones end with the lease.
pub const GRANT_RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
pub const GRANT_ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
pub const GRANT_MAX_AGE: Duration = Duration::from_secs(5);
pub const GRANT_LEASE: Duration = Duration::from_secs(22);

/// The share of its shard's thread that one tenant's pollers may take, and the time over which they may save it up.
pub const CPU_PERCENT: u64 = 50;
pub const CPU_BURST: Duration = Duration::from_secs(1);
/// A tenant asks for more messages only while its share of this has room.
pub const RECEIVED_BYTES: FairShare = FairShare { capacity: 256 << 20, guaranteed: 1 << 20 };
/// The same for a mapping that has no other batch.
pub const FIRST_BATCH_BYTES: FairShare = FairShare { capacity: 384 << 20, guaranteed: 8 << 20 };
/// Kafka's long answers that were already on their way are dropped beyond this, and fetched again.
pub const FETCHED_BYTES: FairShare = FairShare { capacity: 512 << 20, guaranteed: 16 << 20 };
/// The same for SQS's. Dropping one uses up a receive of each of its messages, so they have room that nothing else can take.
pub const HELD_BYTES: FairShare = FairShare { capacity: 768 << 20, guaranteed: 32 << 20 };
/// A shorter answer is always read at once.
pub const LONG_ANSWER_BYTES: usize = 64 << 10;
/// Of one answer, and of one Kafka record batch once it is decompressed.
pub const MAX_ANSWER_BYTES: usize = 32 << 20;
/// A mapping whose other batches hold less than this may gather one more, whatever the account's other mappings hold.
pub const MAPPING_GUARANTEED_BYTES: u64 = 1 << 20;
/// Some tens of milliseconds. Many choices against a long list could otherwise take the thread for many seconds.
pub const MAX_FILTER_STEPS: usize = 5_000_000;
/// Reading a message counts as steps too, which bounds its memory as well as its time.
pub const FILTER_STEPS_PER_VALUE: usize = 40;
pub const FILTER_BYTES_PER_STEP: usize = 8;
pub const MAX_FILTER_DEPTH: usize = 128;
/// How long one fetch's records may keep the thread. The rest are fetched again.
pub const MAX_READ_TIME: Duration = Duration::from_millis(50);
/// A lookup takes a thread that can't be interrupted.
pub const LOOKUPS_PER_TENANT: usize = 4;

/// A stopped mapping waits for this to end, and a paused dispatcher hides the messages that arrive within it.
pub const SQS_LONG_POLL_S: u64 = 3;
/// Of one queue. Only full answers make for more than one.
pub const SQS_RECEIVERS: u32 = 16;
/// An answer that takes longer than this from its first byte to its last halves a queue's receivers. A quicker one adds one.
pub const SQS_SLOW_TRANSFER: Duration = Duration::from_millis(500);
/// A deletion or a change of visibility is tried again while its message is hidden, within these bounds.
pub const SQS_MIN_RETRY_TIME: Duration = Duration::from_secs(1);
pub const SQS_MAX_RETRY_TIME: Duration = Duration::from_secs(60);
/// In one answer. Ten messages with all their attributes have a few hundred.
pub const SQS_MAX_VALUES: usize = 10_000;
pub const SQS_DEFAULT_CONCURRENCY: u32 = 1250;
/// A queue's own visibility timeout may be too short to extend in time.
pub const SQS_MIN_HOLD: Duration = Duration::from_secs(2);
/// A FIFO group that becomes visible during its run loses its order.
pub const SQS_MIN_FIFO_HOLD: Duration = Duration::from_secs(6);
/// A running batch is hidden again only this long before it would become visible.
pub const SQS_EXTEND_BEFORE: Duration = Duration::from_secs(3);
/// A batch that is hidden for this much more or less than its run wants is not worth a call.
pub const SQS_HOLD_TOLERANCE: Duration = Duration::from_millis(500);

/// Once a message has nearly become visible in our hands, as on a starved machine, messages are hidden for this much longer,
/// until that has not happened for the second of these.
pub const SQS_SLACK: Duration = Duration::from_secs(20);
pub const SQS_SLACK_LASTS: Duration = Duration::from_secs(60);

/// Each takes a connection.
pub const KAFKA_MAX_PARTITIONS: usize = 256;
/// As JSON, which is a third larger. One that is too large for a client's invoke runs alone.
pub const KAFKA_MAX_RECORD_BYTES: usize = MAX_ANSWER_BYTES * 3 / 2;
pub const KAFKA_FETCH_BYTES: i32 = 2 << 20;
/// A mapping reads this much of its long answers at a time. The others wait in their sockets.
pub const KAFKA_TRANSFER_BYTES: usize = 8 << 20;
/// How long after its window a batch still takes along records that have already arrived.
pub const KAFKA_WINDOW_OVERRUN: Duration = Duration::from_millis(500);
/// How long a broker has to answer before the next one is asked as well.
pub const KAFKA_HEDGE_DELAY: Duration = Duration::from_millis(400);
pub const KAFKA_MAX_THROTTLE: Duration = Duration::from_secs(300);
/// How many of the brokers that a cluster names are remembered, to be asked who leads a partition.
pub const KAFKA_MAX_BROKERS: usize = 16;
/// Within the 2 s after which control asks again.
pub const KAFKA_ENDS_TIMEOUT: Duration = Duration::from_millis(1700);
/// From the start of that time. An end whose last record has not been read by then is stored without it.
pub const KAFKA_FINGERPRINTS_TIMEOUT: Duration = Duration::from_millis(1300);
pub const KAFKA_FINGERPRINTS_AT_ONCE: usize = 32;
pub const KAFKA_FETCH_WAIT: Duration = Duration::from_secs(2);
pub const KAFKA_COMMIT_INTERVAL: Duration = Duration::from_millis(50);
/// Kafka's own limit. The broker chooses the number, and we pay for it.
pub const SCRAM_MAX_ITERATIONS: u32 = 16_384;

const _: () = assert!(FIRST_BATCH_BYTES.capacity + 2 * MAX_ANSWER_BYTES as u64 <= FETCHED_BYTES.capacity);
const _: () = assert!(FETCHED_BYTES.capacity + 4 * MAX_ANSWER_BYTES as u64 <= HELD_BYTES.capacity);
// One tenant at its bound must leave the others their guarantee.
const _: () = assert!(HELD_BYTES.capacity / 2 + (MAX_ANSWER_BYTES as u64) < 2 * RECEIVED_BYTES.capacity);
