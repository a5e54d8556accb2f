//! The time that leases are written in.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A reading of one machine's `CLOCK_BOOTTIME`, in microseconds. It means nothing on another machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub fn earlier_by(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl From<Duration> for Time {
    #[inline]
    fn from(since_boot: Duration) -> Self {
        Self(since_boot.as_micros() as u64)
    }
}

impl From<Time> for Duration {
    #[inline]
    fn from(time: Time) -> Self {
        Duration::from_micros(time.0)
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros() as u64))
    }
}

/// Zero if `earlier` is later.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// How far two machines' times of day may differ, as `docs/operations.md` allows.
pub const MAX_CLOCK_SKEW_MS: u64 = 60_000;
