//! What an owner knows of one host, apart from its seats.

use std::net::SocketAddr;
use std::sync::Arc;

use model::{HostId, HostOrder, ZoneId};
use protocol::{Capacity, DemandLevels, Heartbeat, Incarnation, SeatNumber, Serial};

use super::host_clock::HostClock;
use super::recent_leases::RecentLeases;
use crate::Time;
use crate::placement::Context;
use crate::tuning::STRANDED_AFTER;

pub type MemberIndex = usize;

#[derive(Clone, Debug, Hash)]
pub struct Member {
    pub host: HostId,
    pub is_on_roster: bool,
    /// Its place on the ring, if it has allowances.
    pub position: Option<usize>,
    /// A write that takes it off the roster may have committed.
    pub leaving: bool,
    /// The cell says that it has stopped, or a write that says so may have committed.
    pub is_recorded_as_stopped: bool,
    pub order: Option<HostOrder>,
    /// It is to be drained and then released, for another partition to have.
    pub belongs_elsewhere: bool,

    /// The incarnation last heard from, and since when.
    pub incarnation: Option<Incarnation>,
    pub incarnation_since: Time,
    /// The incarnation that our view of the seats describes.
    pub reported: Option<Incarnation>,
    /// Those in its last report, until that counts.
    pub reported_levels: Option<Arc<DemandLevels>>,
    pub worker: Option<SocketAddr>,
    pub zone: Option<ZoneId>,
    /// No message has been lost since its last report.
    pub in_step: bool,
    /// Only a report that quotes this is fresh enough to believe.
    pub call: u64,
    pub called_at: Option<Time>,

    /// On the awake clock.
    pub heard_at: Time,
    /// The last time, on our clock, after which it is known to have followed us.
    pub echo: Option<Time>,
    /// No owner that matters to us has renewed its leases since this time on our clock (rule 6).
    pub renewed_at: Time,
    /// The serial of the last demand levels that it has stored.
    pub stored_levels: u64,
    pub silent: bool,
    pub shunned: bool,
    /// On the awake clock.
    pub shunned_since: Time,
    pub capacity: Capacity,
    /// Its worker's delay is far above the others'.
    pub is_slow: bool,
    /// It may have been told, by us or by a predecessor, that some of its sandboxes are provisioned.
    pub has_pins: bool,
    /// Until this time, no lost template is replaced here unless traffic needs it.
    pub next_standby_build: Time,
    pub stopping_since: Option<Time>,
    pub last_lease: Option<Time>,
    pub recent_leases: RecentLeases,
    pub clock: HostClock,
    /// The seats that its last sweep proposed for eviction, the best first. One whose serial has risen has been used since.
    pub victims: Vec<(SeatNumber, Serial)>,
    /// The last recount to have begun before we came to hear it again.
    missed_rounds: u64,
}

impl Member {
    pub fn new(host: HostId, awake: Time) -> Self {
        Self {
            host,
            is_on_roster: false,
            position: None,
            leaving: false,
            is_recorded_as_stopped: false,
            order: None,
            belongs_elsewhere: false,
            incarnation: None,
            incarnation_since: Time(0),
            reported: None,
            reported_levels: None,
            worker: None,
            zone: None,
            in_step: false,
            call: 0,
            called_at: None,
            heard_at: awake,
            echo: None,
            renewed_at: Time(0),
            stored_levels: 0,
            silent: false,
            shunned: false,
            shunned_since: Time(0),
            capacity: Capacity::default(),
            is_slow: false,
            has_pins: true,
            next_standby_build: Time(0),
            stopping_since: None,
            last_lease: None,
            recent_leases: RecentLeases::default(),
            clock: HostClock::default(),
            victims: Vec::new(),
            missed_rounds: 0,
        }
    }

    pub fn is_heard(&self) -> bool {
        self.in_step && !self.silent
    }

    /// We have heard it without a break since before that round of recounting began.
    pub fn is_heard_in(&self, round: u64) -> bool {
        self.is_heard() && self.missed_rounds < round
    }

    pub fn takes_leases(&self) -> bool {
        self.is_heard()
            && self.order.is_none()
            && !self.leaving
            && self.stopping_since.is_none()
            && !self.is_recorded_as_stopped
    }

    /// Whether its seats will be of no use for a while. Its provisioned sandboxes are then replaced elsewhere.
    pub fn is_stranded(&self, context: &Context) -> bool {
        self.order.is_some()
            || self.stopping_since.is_some()
            || self.is_recorded_as_stopped
            || context.awake - self.heard_at >= STRANDED_AFTER
            || self.shunned && context.awake - self.shunned_since >= STRANDED_AFTER
    }

    /// Whether it is a good place for work that no invoke is waiting for.
    pub fn takes_new_work(&self) -> bool {
        self.takes_leases() && !self.shunned
    }

    /// We may have missed news of its seats, so we grant nothing there until it has reported again.
    pub fn lose_track(&mut self) {
        self.in_step = false;
        self.has_pins = true;
        self.call += 1;
        self.called_at = None;
    }

    /// `rounds` is how many recounts have begun so far.
    pub fn hear(&mut self, heartbeat: &Heartbeat, rounds: u64, context: &Context) {
        if !self.is_heard() {
            self.missed_rounds = rounds;
        }
        self.clock.hear(heartbeat, context.now);
        self.echo = self.echo.max(Some(heartbeat.echo));
        self.heard_at = context.awake;
        self.renewed_at = context.now;
        self.silent = false;
        self.capacity = heartbeat.capacity;
        self.stopping_since = heartbeat.stopping.then(|| self.stopping_since.unwrap_or(context.now));
    }
}
