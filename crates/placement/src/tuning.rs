//! The constants of a placement node's threads. None affects safety. `journal/owner-threads.md` has the measurements.

use std::time::Duration;

/// By default a node has a link thread for each so many of its links.
pub const LINKS_PER_THREAD: usize = 8;
/// With fewer, the main thread has them all. Each then carries enough to be batched, and crossing threads would double a lease's cost.
pub const MIN_LINKS_FOR_THREADS: usize = 48;
/// With more, it is the main thread that limits the rate.
pub const MAX_DEFAULT_LINK_THREADS: usize = 4;
/// A link's ID has room for no more.
pub const MAX_LINK_THREADS: usize = 16;
/// Link threads stop reading while more than this many messages wait for the main thread.
pub const MAX_WAITING_INPUTS: usize = 1 << 16;

/// From this rate on, a thread polls its links instead of sleeping between messages.
pub const MIN_POLLED_MESSAGES_PER_S: u32 = 15_000;
/// A backlog of requests must not keep workers from being heard. They would call for another owner, and we
/// would start sandboxes while the news of idle ones sat unread.
pub const MAX_READ_IN_A_ROW: usize = 1024;

/// When more requests arrive in one batch, the node is behind, and the acquires go to its fair queue. A slice of that queue
/// has at least as many.
pub const MAX_UNQUEUED_ACQUIRES: usize = 128;
/// What so many inputs need fits a core's first cache.
pub const INPUTS_READ_AHEAD: usize = 64;
/// How many queued acquires are served between two looks at the clock.
pub const ACQUIRES_PER_STEP: usize = 32;
/// A slice lasts this long for each caller whose link the main thread has, which is several times what it takes to read and write a link.
pub const SLICE_PER_CALLER: Duration = Duration::from_micros(50);
/// Well under a tick, so that hosts are heard in time.
pub const MAX_SLICE: Duration = Duration::from_millis(5);
/// A tick gives way to leases once it has worked for this long.
pub const MAX_TICK_SLICE: Duration = Duration::from_micros(10);

/// Bounds the calls that pile up while etcd is down. The state machine asks again for what it needs.
pub const ETCD_TIMEOUT: Duration = Duration::from_secs(2);
/// Control has given up on a change by then.
pub const QUERY_LIFE: Duration = Duration::from_secs(10);
pub const MAX_QUERIES: usize = 4096;
