//! The lab's time: microseconds on this machine's monotonic clock, which no clock step moves.

use std::io;
use std::time::Duration;

use rustix::time::{self, ClockId};
use wire::Alarm;

pub const SECOND_US: u64 = 1_000_000;

pub fn now_us() -> u64 {
    let now = time::clock_gettime(ClockId::Monotonic);
    now.tv_sec as u64 * SECOND_US + now.tv_nsec as u64 / 1000
}

pub fn micros(seconds: f64) -> u64 {
    (seconds * 1e6) as u64
}

pub async fn sleep_until(time_us: u64) {
    tokio::time::sleep(Duration::from_micros(time_us.saturating_sub(now_us()))).await;
}

pub async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

/// Like [`sleep_until`], but exact. Tokio's lateness would be most of the wait that we measure.
pub async fn ring_at(alarm: &Alarm, time_us: u64) -> io::Result<()> {
    while let Some(left_us @ 1..) = time_us.checked_sub(now_us()) {
        alarm.set(Duration::from_micros(left_us))?;
        alarm.rung().await?;
    }
    Ok(())
}
