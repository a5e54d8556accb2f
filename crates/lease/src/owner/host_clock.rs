//! What an owner knows of a host's clock, on which the ends of leases are written (rule 6).
//!
//! Too high a reading would let a lease outlive its slot. Too low a one would cut a run short.

use std::time::Duration;

use protocol::Heartbeat;

use crate::Time;
use crate::time::{HEARTBEAT, LEASE_SLACK, at_least, at_most};

/// A round trip no longer than this pins the clock down well enough.
const QUICK: Duration = LEASE_SLACK.saturating_sub(Duration::from_millis(100));
/// How long drift takes to use up the rest of a lease's slack.
const STAYS_KNOWN: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Hash)]
pub struct HostClock {
    /// When our clock showed the first, the host's showed at least the second.
    bound: Option<(Time, Time)>,
    /// When our clock showed the first, the host's showed at most the second.
    ceiling: Option<(Time, Time)>,
    first_read: Option<Time>,
    known_until: Time,
}

impl HostClock {
    pub fn hear(&mut self, Heartbeat { stamp, echo, .. }: &Heartbeat, now: Time) {
        // The heartbeat was made between `echo` and now. However late it is, it can't show that our bound
        // is too high unless it is, and then the host's clock has stood still.
        let round_trip = now - *echo;
        let possible = *stamp..=*stamp + at_most(round_trip);
        if self.bound.is_none() || !possible.contains(&self.at_least(now)) {
            self.bound = Some((now, *stamp));
        }
        // The lowest is kept, or heartbeats that queued up while our clock stood still would raise it step by step.
        if self.ceiling.is_none_or(|(ours, theirs)| *stamp < theirs + at_most(*echo - ours)) {
            self.ceiling = Some((*echo, *stamp));
        }
        self.first_read.get_or_insert(now);
        if round_trip <= QUICK {
            self.known_until = now + STAYS_KNOWN;
        }
    }

    /// Whether the host's clock has gone further since its earlier heartbeats than ours allows. Ours has then stood still.
    pub fn has_outrun_ours(&self, stamp: Time, now: Time) -> bool {
        self.ceiling.is_some_and(|(ours, theirs)| stamp > theirs + at_most(now - ours) + HEARTBEAT)
    }

    pub fn first_read(&self) -> Option<Time> {
        self.first_read
    }

    /// [`at_least`](Self::at_least) is out by less than a lease's slack.
    pub fn is_known(&self, now: Time) -> bool {
        now < self.known_until
    }

    pub fn at_least(&self, now: Time) -> Time {
        self.bound.map_or(Time(0), |(ours, theirs)| theirs + at_least(now - ours))
    }
}
