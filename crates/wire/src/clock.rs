use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The clock that times in messages are read from. It is never stepped, and unlike `Instant` it goes on
/// while the machine is suspended.
pub fn since_boot() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
