//! Limits and timings.

use std::time::Duration;

/// The most output of a tenant's ended runs that may wait on one thread to be cut into lines. More is dropped, with a notice.
pub const MAX_LATE_OUTPUT_BYTES: usize = 8 << 20;
/// A sandbox that has unread output at its deadline lives up to this many pauses longer, so that init can pass on the rest.
pub const LAST_OUTPUT_ROUNDS: usize = 3;
pub const LAST_OUTPUT_PAUSE: Duration = Duration::from_millis(5);
