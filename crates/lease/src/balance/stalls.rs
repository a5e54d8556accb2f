//! How much of the time a placement node's thread had work to do and did not run.
//!
//! That is the wall time between two ticks, less the CPU time that the thread used and the time that it may have
//! slept. So it covers a run queue, a cgroup's quota, steal time and a stopped process alike, and is near zero for a
//! thread that is only saturated.

use std::time::Duration;

use crate::Time;
use crate::time::OWNER_TICK;
use crate::tuning::STALL_SAMPLE;

/// A thread never sleeps past its next tick, but the timer can be 2 ms late.
const MAX_SLEEP: Duration = OWNER_TICK.saturating_add(Duration::from_millis(2));

/// Taken at every tick.
#[derive(Clone, Copy, Debug)]
pub struct ThreadReading {
    pub now: Time,
    pub cpu_time: Duration,
    /// How often the thread has run out of work and gone to sleep.
    pub sleeps: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    pub stalled_percent: u8,
    /// Leases were slow at some moment: acquires were queued, or a tick was a whole period late.
    pub was_behind: bool,
}

pub struct StallMeter {
    last: ThreadReading,
    sample_began: Time,
    stalled: Duration,
    was_behind: bool,
}

impl StallMeter {
    pub fn new(first: ThreadReading) -> Self {
        Self { last: first, sample_began: first.now, stalled: Duration::ZERO, was_behind: false }
    }

    /// Returns a sample whenever one is complete.
    pub fn tick(&mut self, reading: ThreadReading, has_queued: bool) -> Option<Sample> {
        let last = std::mem::replace(&mut self.last, reading);
        let slept = if reading.sleeps == last.sleeps { Duration::ZERO } else { MAX_SLEEP };
        self.stalled += (reading.now - last.now).saturating_sub(reading.cpu_time - last.cpu_time + slept);
        self.was_behind |= has_queued || reading.now - last.now >= 2 * OWNER_TICK;

        let length = reading.now - self.sample_began;
        (length >= STALL_SAMPLE).then(|| {
            let Self { stalled, was_behind, .. } = std::mem::replace(self, Self::new(reading));
            Sample { stalled_percent: (100.0 * stalled.div_duration_f64(length)) as u8, was_behind }
        })
    }
}
