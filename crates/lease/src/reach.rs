//! A caller's opinion of one worker: whether to send without asking, and whether to warn owners off it.

use crate::Time;
use std::time::Duration;

/// A worker heard from this recently is sent leases without an offer. What is sent to it between its death
/// and the end of this window can't be sent elsewhere, because it may have started (rule 8).
const FRESH: Duration = Duration::from_millis(5);
/// An offer that takes this long to accept is slow.
const SLOW: Duration = Duration::from_millis(25);
const SLOW_IN_A_ROW: u8 = 3;
/// How many prompt answers in a row clear a worker that was slow.
const PROMPT_IN_A_ROW: u8 = 8;

#[derive(Clone, Debug, Default, Hash)]
pub struct Reach {
    heard_at: Option<Time>,
    offered_at: Option<Time>,
    slow_answers: u8,
    /// Zero if the worker is reachable.
    prompt_answers_owed: u8,
}

impl Reach {
    /// How often to make an offer to a worker that is not reachable, to learn when it is again.
    pub const PROBE_EVERY: Duration = Duration::from_millis(50);

    pub fn is_reachable(&self) -> bool {
        self.prompt_answers_owed == 0
    }

    pub fn is_fresh(&self, now: Time) -> bool {
        self.heard_within(FRESH, now)
    }

    pub fn heard_within(&self, window: Duration, now: Time) -> bool {
        self.heard_at.is_some_and(|at| now - at < window)
    }

    /// True if an offer must be sent. If one is out already, its answer will do for all who wait.
    pub fn offer(&mut self, now: Time) -> bool {
        let is_first = self.offered_at.is_none();
        self.offered_at.get_or_insert(now);
        is_first
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = Some(now);
    }

    pub fn accepted(&mut self, now: Time) {
        let Some(offered_at) = self.offered_at.take() else { return };
        if now - offered_at < SLOW {
            self.slow_answers = 0;
            self.prompt_answers_owed = self.prompt_answers_owed.saturating_sub(1);
        } else {
            self.slow_answers = self.slow_answers.saturating_add(1);
            if self.slow_answers >= SLOW_IN_A_ROW || !self.is_reachable() {
                self.prompt_answers_owed = PROMPT_IN_A_ROW;
            }
        }
    }

    /// A call has stopped waiting for the offer that is out.
    pub fn offer_lapsed(&mut self, now: Time) {
        if self.offered_at.is_some_and(|at| now - at >= SLOW) {
            self.prompt_answers_owed = PROMPT_IN_A_ROW;
        }
    }

    /// An offer made while there was no link was never sent.
    pub fn linked(&mut self) {
        self.offered_at = None;
    }

    /// One answer on the next link will clear it.
    pub fn link_lost(&mut self) {
        *self = Self { prompt_answers_owed: 1, ..Self::default() };
    }
}
