//! Stands in for the guard process, as it is at its worst, when it kills all of a stopped worker's sandboxes.
//!
//! Timers stop with their process, so this finds out afterwards that the real one would have fired.

use std::cell::Cell;

use lease::Time;

#[derive(Default)]
pub struct Guard {
    fires_at: Cell<Option<Time>>,
    /// A sandbox is dead if this has risen since it began.
    pub firings: Cell<u64>,
}

impl Guard {
    pub fn set(&self, time: Option<Time>, now: Time) {
        self.catch_up(now);
        self.fires_at.set(time);
    }

    pub fn catch_up(&self, now: Time) {
        if self.fires_at.get().is_some_and(|time| time <= now) {
            self.fires_at.set(None);
            self.firings.update(|firings| firings + 1);
        }
    }
}
