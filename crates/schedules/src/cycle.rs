//! Shows that what holds for one period of some recurring times holds for ever.

use jiff::tz::TimeZone;

/// From a time on, each period has the same times as the one before.
#[derive(Clone)]
pub struct Cycle {
    pub(crate) from_unix_ms: u64,
    pub(crate) period_ms: u64,
    /// By whose clocks. `None` if they never change.
    pub(crate) zone: Option<TimeZone>,
}

impl Cycle {
    /// That of both together, if one's period is a multiple of the other's.
    pub fn with(&self, other: &Self) -> Option<Self> {
        let (from_unix_ms, period_ms) =
            (self.from_unix_ms.max(other.from_unix_ms), self.period_ms.max(other.period_ms));
        (self.zone == other.zone && period_ms.is_multiple_of(self.period_ms.min(other.period_ms)))
            .then(|| Self { from_unix_ms, period_ms, zone: self.zone.clone() })
    }

    /// A booking's bounds repeat after one period, and its levels after two.
    pub fn settled_unix_ms(&self) -> u64 {
        self.from_unix_ms + 2 * self.period_ms
    }

    /// By then a whole period of those levels has been seen, even if the clocks changed in another.
    pub fn seen_unix_ms(&self) -> u64 {
        self.settled_unix_ms() + self.period_ms * if self.zone.is_some() { 2 } else { 1 }
    }
}
