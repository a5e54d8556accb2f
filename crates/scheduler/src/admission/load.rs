//! How many threads are taken to be runnable, of one run, one version or one tenant.

/// Each run's part is a multiple of a power of two, so sums are exact.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub all: f64,
    /// The part that samples have shown.
    pub seen: f64,
    /// The part that is not worth queueing behind: events, and runs that are far longer than their version's others.
    pub background: f64,
}

impl Load {
    pub const NONE: Self = Self { all: 0.0, seen: 0.0, background: 0.0 };

    pub fn foreground(self) -> f64 {
        self.all - self.background
    }

    pub fn replace(&mut self, before: Self, after: Self) {
        self.all += after.all - before.all;
        self.seen += after.seen - before.seen;
        self.background += after.background - before.background;
    }
}
