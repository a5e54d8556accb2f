//! Adaptive interrupt coalescing, for an event loop that is nearly full.
//!
//! Wake-ups and socket calls are most of a message's cost, and a loop that wakes for every packet shares them among few.
//! So a loop that is busy for most of its time sleeps out a window between wake-ups. The window is the shortest that leaves the
//! thread some slack, and there is none at any ordinary load. See `journal/coalescing.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// The window grows by a step after each period in which the thread was busier than this, and otherwise shrinks by one.
const MAX_BUSY_PERCENT: u32 = 65;
const PERIOD: Duration = Duration::from_millis(25);
const STEP: Duration = Duration::from_micros(100);
const MAX_WINDOW: Duration = Duration::from_millis(3);
/// By Little's law, this keeps the window a small part of the time that invokes take anyway. Brief ones are never delayed.
const MAX_WINDOW_PER_INVOKE: Duration = Duration::from_nanos(300);
const MIN_INVOKES: u32 = 2000;

thread_local! {
    /// Those in flight on this thread.
    pub(crate) static INVOKES: Cell<u32> = const { Cell::new(0) };
    /// A thread that polls looks busy, but has a core to spare.
    pub(crate) static HAS_POLLED: Cell<bool> = const { Cell::new(false) };
}

pub struct Coalescer {
    window: Duration,
    woke_at: Instant,
    period_began: Instant,
    busy: Duration,
}

impl Coalescer {
    pub fn new(now: Instant) -> Self {
        Self { window: Duration::ZERO, woke_at: now, period_began: now, busy: Duration::ZERO }
    }

    pub fn wake(&mut self, now: Instant) {
        self.woke_at = now;
    }

    /// The loop has nothing more to do. Returns how long it should sleep before it looks at its sockets again.
    pub fn rest(&mut self, now: Instant) -> Duration {
        self.busy += now - self.woke_at;
        let period = now - self.period_began;
        if period >= PERIOD {
            let is_full = !HAS_POLLED.take() && self.busy > period * MAX_BUSY_PERCENT / 100;
            // A loop that never rested may have passed many periods.
            let change = STEP.mul_f32(period.div_duration_f32(PERIOD).floor());
            let window = if is_full { self.window + change } else { self.window.saturating_sub(change) };
            let invokes = INVOKES.get().saturating_sub(MIN_INVOKES);
            self.window = window.min(MAX_WINDOW).min(MAX_WINDOW_PER_INVOKE * invokes);
            (self.period_began, self.busy) = (now, Duration::ZERO);
        }
        self.window.saturating_sub(now - self.woke_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after each of these seconds, in which the thread is busy for so many percent of the time.
    fn windows<const N: usize>(invokes: u32, polls: bool, percents: [u32; N]) -> [Duration; N] {
        let mut now = Instant::now();
        let mut coalescer = Coalescer::new(now);
        INVOKES.set(invokes);
        percents.map(|percent| {
            for _ in 0..1000 {
                HAS_POLLED.set(polls);
                coalescer.rest(now + Duration::from_micros(10) * percent);
                now += Duration::from_millis(1);
                coalescer.wake(now);
            }
            coalescer.rest(now)
        })
    }

    #[test]
    fn a_full_thread_wakes_less_often_until_it_has_slack_again() {
        assert_eq!(windows(20_000, false, [50, 90, 50]), [Duration::ZERO, MAX_WINDOW, Duration::ZERO]);
    }

    #[test]
    fn neither_brief_invokes_nor_a_polling_thread_are_delayed() {
        assert_eq!(windows(1000, false, [99]), [Duration::ZERO]);
        assert_eq!(windows(20_000, true, [99]), [Duration::ZERO]);
    }
}
