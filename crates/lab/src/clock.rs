//! The lab's time: microseconds on this machine's monotonic clock, which no clock step moves.

use std::{io, time::Duration};

use rustix::time::{self, ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::net::unix::pipe;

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

/// A precise timer. Tokio's round up to a millisecond, which would be most of the wait that we measure.
pub struct Alarm(pipe::Receiver);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        // A timer reads like a pipe, which is how tokio takes a descriptor without `unsafe`.
        pipe::Receiver::from_owned_fd_unchecked(time::timerfd_create(TimerfdClockId::Monotonic, flags)?)
            .map(Self)
    }

    pub async fn ring_at(&self, time_us: u64) -> io::Result<()> {
        let at = Timespec { tv_sec: (time_us / SECOND_US) as _, tv_nsec: (time_us % SECOND_US * 1000) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value: at };
        time::timerfd_settime(&self.0, TimerfdTimerFlags::ABSTIME, &once)?;
        while now_us() < time_us {
            self.0.readable().await?;
            // Setting the timer again empties it, so there is no need to read.
            self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into())).ok();
        }
        Ok(())
    }
}
