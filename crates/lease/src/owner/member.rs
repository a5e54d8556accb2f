//! What an owner knows of one host, apart from its seats.

use crate::{
    Time,
    message::{Heartbeat, Incarnation},
    time::at_least,
};
use model::{HostId, HostOrder};
use std::{net::SocketAddr, time::Duration};

pub type MemberIndex = usize;

/// A heartbeat that seems this late more likely comes from a clock that has stood still.
const IMPLAUSIBLE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Hash)]
pub struct Member {
    pub host: HostId,
    /// Its place on the ring, if it is on the roster.
    pub position: Option<usize>,
    /// A write that takes it off the roster may have committed.
    pub leaving: bool,
    pub order: Option<HostOrder>,

    /// The incarnation last heard from, and since when.
    pub incarnation: Option<Incarnation>,
    pub incarnation_since: Time,
    /// The incarnation that our view of the seats describes.
    pub reported: Option<Incarnation>,
    pub worker: Option<SocketAddr>,
    /// No message has been lost since its last report.
    pub in_step: bool,
    /// Only a report that quotes this is fresh enough to believe.
    pub call: u64,
    pub called_at: Option<Time>,

    /// On the awake clock.
    pub heard_at: Time,
    /// The last time, on our clock, after which it is known to have followed us.
    pub echo: Option<Time>,
    pub silent: bool,
    pub shunned: bool,
    pub has_room: bool,
    pub last_lease: Option<Time>,
    /// When our clock showed the first, the host's showed at least the second.
    clock: (Time, Time),
}

impl Member {
    pub fn new(host: HostId, awake: Time) -> Self {
        Self {
            host,
            position: None,
            leaving: false,
            order: None,
            incarnation: None,
            incarnation_since: Time(0),
            reported: None,
            worker: None,
            in_step: false,
            call: 0,
            called_at: None,
            heard_at: awake,
            echo: None,
            silent: false,
            shunned: false,
            has_room: true,
            last_lease: None,
            clock: (Time(0), Time(0)),
        }
    }

    pub fn is_heard(&self) -> bool {
        self.in_step && !self.silent
    }

    pub fn takes_leases(&self) -> bool {
        self.is_heard() && self.order.is_none() && !self.leaving
    }

    /// We may have missed news of its seats, so we grant nothing there until it has reported again.
    pub fn lose_track(&mut self) {
        self.in_step = false;
        self.call += 1;
        self.called_at = None;
    }

    pub fn hear(&mut self, heartbeat: &Heartbeat, now: Time, awake: Time) {
        // The least delayed heartbeat gives the best bound. A lower bound is always the safer one.
        let expected = self.host_time(now);
        if !self.in_step || heartbeat.stamp > expected || expected - heartbeat.stamp > IMPLAUSIBLE_DELAY {
            self.clock = (now, heartbeat.stamp);
        }
        self.echo = self.echo.max(Some(heartbeat.echo));
        (self.heard_at, self.silent, self.has_room) = (awake, false, heartbeat.has_room);
    }

    /// The host's clock shows at least this (rule 6).
    pub fn host_time(&self, now: Time) -> Time {
        let (ours, theirs) = self.clock;
        theirs + at_least(now - ours)
    }
}
