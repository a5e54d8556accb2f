//! Limits and timings.

use std::time::Duration;

/// How long init waits before it repeats a call for which the kernel had no memory.
pub const MEMORY_RETRY_PAUSE: Duration = Duration::from_millis(2);
