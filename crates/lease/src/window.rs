//! Credit-based flow control for streamed responses, as in HTTP/2.
//!
//! A worker may have one window of a response in flight. The front-end returns credit as the bytes leave for the
//! client. So a slow client slows only its own run, and the link that it shares with other runs never waits for it.

use std::time::Duration;

/// While its client holds a window shut, a front-end sends a credit of nothing this often. So a worker can tell a slow
/// client, which counts against the function's timeout, from a link or a front-end that stands still.
pub const ZERO_CREDIT_INTERVAL: Duration = Duration::from_millis(50);

pub const WINDOW_BYTES: usize = 64 << 10;
pub const MAX_CHUNK_BYTES: usize = 16 << 10;
/// Credit is returned in amounts of at least this, so most small chunks need no message of their own.
pub const MIN_CREDIT_BYTES: usize = WINDOW_BYTES / 4;
/// What a queued chunk takes beyond its bytes.
const CHUNK_OVERHEAD_BYTES: usize = 256;

// Otherwise the two ends could wait for each other.
const _: () = assert!(MIN_CREDIT_BYTES + cost(MAX_CHUNK_BYTES) <= WINDOW_BYTES);

/// How much of the window a chunk of this length takes.
pub const fn cost(chunk_bytes: usize) -> usize {
    chunk_bytes + CHUNK_OVERHEAD_BYTES
}
