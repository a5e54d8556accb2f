//! Every duration that the protocol depends on. Clocks must run at nearly the same rate; they need
//! never agree.

use std::time::Duration;

pub use model::Time;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

// Safety rests on these.

/// Two clocks' rates differ by at most one part in this many.
pub const DRIFT: u32 = 200;
/// How long a confirmation of its epoch lets an owner grant (rule 5's A).
pub const PROOF: Duration = ms(2000);
/// A lease outlasts the function's timeout by this, as the owner knows the host's clock only roughly.
pub const LEASE_SLACK: Duration = ms(500);
/// A lease lapses this long after it was granted or last renewed, so a host that has no owner fences itself (rule 6).
pub const LEASE_TERM: Duration = ms(20_000);
/// The guard kills all of a worker's sandboxes when a run is still alive this long after its lease ended.
pub const GUARD_GRACE: Duration = ms(1000);
/// The longest that the kernel takes to kill them.
pub const KILL_TIME: Duration = ms(500);

// These cost or save only time.

/// An event's handler that timed out this close to its whole timeout has had its attempt.
pub const EVENT_TIMEOUT_TOLERANCE: Duration = ms(200);
pub const HEARTBEAT: Duration = ms(25);
/// How often [`Placement::tick`](crate::Placement::tick) is to be called.
pub const OWNER_TICK: Duration = ms(10);
/// A host that has been silent this long gets no more leases (rule 7).
pub const SUSPECT_AFTER: Duration = ms(100);
/// The same, when so many are silent that the fault is probably the owner's.
pub const SUSPECT_MANY_AFTER: Duration = ms(1000);
/// A host whose heartbeats go unanswered this long asks for a new owner (rule 3).
pub const COMPLAIN_AFTER: Duration = ms(300);
/// A link to a placement node is given up and dialled afresh after this much silence.
pub const PLACEMENT_LINK_SILENCE: Duration = ms(1500);
/// The same for a link that carries runs. Giving up fails them, so it outlasts their leases, and the gap between two pings.
pub const WORKER_LINK_SILENCE: Duration = LEASE_TERM.saturating_add(ms(3000));
/// The same while no run waits on that link. After a cut, TCP's backoff would keep it silent for about as long again.
pub const UNUSED_WORKER_LINK_SILENCE: Duration = ms(15_000);

/// The most that another clock can show while this one shows `span`.
pub fn at_most(span: Duration) -> Duration {
    span + span / DRIFT
}

/// The least that another clock can show while this one shows `span`.
pub fn at_least(span: Duration) -> Duration {
    span - span / DRIFT
}

/// How long an owner must wait to be sure that a run is over, if its lease has `remaining` left (rule 6).
pub fn surely_over(remaining: Duration) -> Duration {
    at_most(remaining + GUARD_GRACE + KILL_TIME)
}

/// Counts only the time during which its node was running. Others' silence is measured with it, so a
/// node that was paused or starved doesn't blame them (rule 7).
#[derive(Clone, Debug, Hash)]
pub(crate) struct AwakeClock {
    pub last_tick: Time,
    pub now: Time,
}

impl AwakeClock {
    pub fn new(now: Time) -> Self {
        Self { last_tick: now, now: Time(0) }
    }

    pub fn tick(&mut self, now: Time) {
        self.now = self.now + (now - self.last_tick).min(2 * HEARTBEAT);
        self.last_tick = now;
    }
}
