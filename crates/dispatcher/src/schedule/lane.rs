//! One alias's or version's waiting events, and how many of them to have running.
//!
//! The function's limit and its workers' cores are shared with invokes that we can't see, so a lane feels for them. A refusal
//! closes its window to what is running. After a pause the window grows again, doubling with time and
//! not with finished runs, which may take minutes.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use event_log::Slot;

use super::End;

const FIRST_WINDOW: u32 = 16;
const DOUBLING: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_millis(640);
/// Lanes that were refused together do not come back together.
const PAUSE_JITTER: std::ops::Range<f64> = 0.8..1.0;

pub struct Lane {
    /// Each with the memory that running it takes.
    pub waiting: VecDeque<(Slot, u64)>,
    pub running: u32,
    /// How many may run before `grows_from`.
    window: u32,
    grows_from: Instant,
    /// How long the next refusal stops the growth.
    pause: Duration,
}

impl Lane {
    pub fn new(now: Instant) -> Self {
        Self { waiting: VecDeque::new(), running: 0, window: FIRST_WINDOW, grows_from: now, pause: DOUBLING }
    }

    /// `None` if the window has room for one more run.
    pub fn held_back_until(&self, now: Instant) -> Option<Instant> {
        let doublings = |time: Duration| (time.as_millis() / DOUBLING.as_millis()).min(30);
        let growth = now.checked_duration_since(self.grows_from).map_or(0, |time| 1 << doublings(time));
        (self.running >= self.window + growth).then(|| self.grows_from.max(now + DOUBLING))
    }

    pub fn ended(&mut self, event: (Slot, u64), end: End, now: Instant) {
        self.running -= 1;
        match end {
            End::Done => {
                self.pause = DOUBLING;
                self.grows_from = self.grows_from.min(now + DOUBLING);
                return;
            }
            End::Throttled => self.waiting.push_front(event),
            End::Unavailable => self.waiting.push_back(event),
        }
        self.window = self.running;
        if now >= self.grows_from {
            self.grows_from = now + self.pause.mul_f64(rand::random_range(PAUSE_JITTER));
            self.pause = MAX_PAUSE.min(self.pause * 2);
        }
    }
}
