//! The constants of admission control. Each applies to one serving thread.

use std::ops::Range;
use std::time::Duration;

// Connections.

/// For a connection's first byte, and again for its TLS handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a connection may take to show a good signature.
pub const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(20);
/// How long it may be idle after that. This is as long as AWS allows, since clients' pools are tuned to it.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(350);
/// A connection that was asked to close must move [`MIN_PROGRESS_BYTES`] of bodies in each such period.
pub const PROGRESS_PERIOD: Duration = Duration::from_secs(5);
pub const MIN_PROGRESS_BYTES: usize = 32 << 10;
/// A client that reads steadily still acknowledges in bursts, as its receive window opens. So while it has bytes to come, a
/// burst counts for later periods too, up to this many.
pub const MAX_PERIODS_AHEAD: u32 = 12;
/// The size of the last burst before the request to close is unknown, and is taken to be two of the largest packets.
pub const FIRST_PERIODS_AHEAD: u32 = 4;
/// Closing a connection between requests races with the next one. So when the node stops, a busy client is told
/// in an answer, and a connection is closed without one only if it stays quiet for this long.
pub const DRAIN_NOTICE: Duration = Duration::from_secs(1);
/// How long a connection that was refused unread may go on sending, and how much. The largest invoke is less.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
pub const MAX_LINGER_BYTES: u64 = 8 << 20;

// The scheduler. Cost is counted in bytes read, plus a fixed amount for each thing that takes more than its bytes.

pub const REQUEST_COST: usize = wire::INVOKE_COST;
/// An HTTP/1.1 request needs system calls of its own.
pub const HTTP1_REQUEST_COST: usize = 2 * REQUEST_COST;
pub const NEW_CONNECTION_COST: usize = REQUEST_COST;
/// A thread that is full refuses four HTTP/1.1 invokes for each that it begins.
pub const REFUSAL_COST: usize = HTTP1_REQUEST_COST / 4;
pub const FRAME_COST: usize = 128;
pub const HANDSHAKE_STEP_COST: usize = 8 * REQUEST_COST;
/// What has waited this long for its turn is refused. An HTTP/1.1 invoke waits for half of its timeout at most.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1800);

// Reads.

/// Memory for HTTP/2 bytes that wait for their turn. A lone tenant gets half, and the rest waits in the kernel.
pub const READ_QUEUE_BYTES: usize = 128 << 20;
pub const READ_CHUNK_BYTES: usize = 16 << 10;
/// A connection's bytes may wait this long for each turn that is awaited, between the next and [`MAX_QUEUE_DELAY`].
pub const READ_DELAY_PER_WAITER: Duration = Duration::from_millis(5);
pub const MIN_READ_DELAY: Duration = Duration::from_millis(500);
/// How often the socket of a waiting connection is emptied into its queue, which dates the bytes.
pub const READ_AHEAD_INTERVAL: Duration = Duration::from_millis(150);
/// When that brings this much, it is done again ten times as soon.
pub const FULL_SOCKET_BYTES: usize = 48 << 10;
/// What an HTTP/2 connection may read without a turn when it opens, and again when it is shed. That is enough for one
/// request, which shows whose the connection is, or for the few frames that the GOAWAY waits for.
pub const UNSCHEDULED_COST: usize = 2 * REQUEST_COST;
/// A connection is rate-limited while its bad requests lead its good ones by this many. Twice as many are remembered.
pub const MAX_BAD_REQUEST_LEAD: u32 = 32;
/// The rate that all such connections share.
pub const BAD_REQUESTS_PER_S: u64 = 10_000;
pub const BAD_REQUEST_BURST: Duration = Duration::from_millis(50);
pub const MAX_RATE_LIMIT_WAIT: Duration = Duration::from_secs(1);
pub const MAX_RATE_LIMITED_TURN_COST: usize = 16 * REQUEST_COST;

// Requests.

/// What a request costs beyond its body: its task, its place in the invoker, and the usual headers.
pub const OVERHEAD_BYTES: usize = 4 << 10;
pub const USUAL_HEADER_BYTES: usize = 3 << 10;
/// What a connection may hold beyond its holder's share: one request of 64 KiB, or a few small ones.
pub const ALLOWANCE_BYTES: usize = 2 * OVERHEAD_BYTES + (64 << 10);
/// How often unfinished uploads and unread pages are checked against their holders' shares.
pub const MEMORY_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The longest wait before anything is known about a request. It is less than the shortest timeout.
pub const MAX_DEBT_DELAY: Duration = Duration::from_millis(800);
/// An HTTP/1.1 invoke that got no turn is not told so any sooner, since its connection would bring the next at once. That bounds a
/// thread's refusals to about 25,000 a second. The jitter keeps them from coming in waves. It is less than the shortest timeout.
pub const REFUSAL_DELAY: Range<Duration> = Duration::from_millis(700)..Duration::from_millis(900);
/// A tenant may have this many busy connections for each one that is not busy, so 7/8 of them if it is alone.
pub const MAX_BUSY_PER_FREE: u64 = 7;
