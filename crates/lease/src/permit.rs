//! Start permits, by which no run begins after its caller has answered (rule 10).
//!
//! A caller can answer before the deadline and without its worker's word: when the link breaks, or when another run of the
//! invoke has ended. A cancellation might never arrive. So a run may begin only within a short lease from its caller, and
//! the caller waits for that lease to expire before it gives such an answer.

use std::time::Duration;

use protocol::Run;

use crate::Time;
use crate::time::at_most;
use crate::tuning::{MAX_PERMIT_TERM, MIN_PERMIT_LEFT, PERMIT_TERM};

/// A run's permit as its worker holds it, on the worker's clock.
#[derive(Clone, Copy, Debug, Hash)]
pub struct HeldPermit {
    until: Time,
    requested_until: Time,
    next_term: Duration,
}

impl HeldPermit {
    pub fn of(run: &Run) -> Self {
        let until = run.permit_until.unwrap_or(Time(u64::MAX));
        Self { until, requested_until: until, next_term: PERMIT_TERM }
    }

    /// The time by which the run must have begun, or `None` if the permit must be renewed first.
    pub fn start_by(&self, now: Time) -> Option<Time> {
        (now + MIN_PERMIT_LEFT < self.until).then_some(self.until)
    }

    /// The term to ask the caller for. It doubles each time, since the link or the sandbox may be too slow for the last.
    pub fn request(&mut self, now: Time) -> Duration {
        let term = self.next_term;
        (self.requested_until, self.next_term) = (now + term, (2 * term).min(MAX_PERMIT_TERM));
        term
    }

    /// The term counts from the request, because the answer may have been long on its way.
    pub fn renew(&mut self) {
        self.until = self.requested_until;
    }
}

/// A run's permit as its caller knows it, on the caller's clock. The default has expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IssuedPermit {
    pub(crate) expired_by: Time,
}

impl IssuedPermit {
    pub(crate) fn new(term: Duration, now: Time) -> Self {
        Self { expired_by: now + at_most(term) }
    }

    /// Must come before the worker is told that it may start.
    pub fn renew(&mut self, term: Duration, now: Time) {
        *self = Self::new(term, now).max(*self);
    }
}
