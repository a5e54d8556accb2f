//! Stalls of this thread that are so long that a worker may have reset a function's connection to this front-end.
//!
//! That function has then had an error, and perhaps the answer to its retry. So its invoke must not begin as the thread wakes.

use std::rc::Rc;
use std::time::Duration;

use fairness::Stalls;
use lease::Time;

/// Less than the silence after which [`wire::exchange_heartbeats`] ends, by more than the time between two heartbeats.
const MIN_STALL: Duration = Duration::from_millis(1500);
/// In this time a front-end that has woken reads its connections, and drops the invokes of those that were reset.
const TIME_TO_SEE_RESETS: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct LongStalls(Rc<Stalls<Time>>);

impl LongStalls {
    pub fn watch() -> Self {
        Self(Stalls::watch(wire::now, MIN_STALL))
    }

    pub fn has_had_one_since(&self, time: Time, now: Time) -> bool {
        self.0.last(now).is_some_and(|stall| stall.ended > time)
    }

    pub fn has_just_had_one(&self, now: Time) -> bool {
        self.has_had_one_since(now.earlier_by(TIME_TO_SEE_RESETS), now)
    }
}
