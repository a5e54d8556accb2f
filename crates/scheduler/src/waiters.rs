//! Invokes that wait for a sandbox, and when they stop waiting.

use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use lease::time::HEARTBEAT;
use lease::tuning::{REFUSAL_MARGIN, UNCLAIMED_START_TIMEOUT, queue_timeout};
use model::{Version, VersionId};
use protocol::{Refusal, SeatState};

use crate::admission::Ready;
use crate::hosts::Seat;
use crate::ledger::Ledger;
use crate::pool::{QueuedStart, SandboxPool};
use crate::{Failure, SandboxId, Scheduler, WorkerEffect};

#[derive(Clone, Copy, Debug, Hash)]
pub struct Waiter {
    pub seat: Seat,
    pub is_event: bool,
    arrived: Time,
    deadline: Time,
}

/// What an invoke's wait for a sandbox was spent on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wait {
    pub for_code: Duration,
    /// For a permit, for a template, or for another invoke's sandbox.
    pub in_queue: Duration,
    /// For the clone or the init of the sandbox that it got.
    pub for_start: Duration,
    /// For a core, once it had its sandbox.
    pub for_core: Duration,
    /// It waited for nothing else, so it is no cold start.
    pub is_warm: bool,
}

/// How fast a pool's queue moves, whether by new sandboxes or by those that other invokes have finished with.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct ServiceRate {
    /// When a waiter was last served, if others have been waiting ever since.
    last_served: Option<Time>,
    /// A moving average of the time between one waiter being served and the next.
    mean_interval: Duration,
    /// Over how many intervals. It grows with the queue, or one hiccup would make a long queue look hopeless.
    window: u32,
}

impl ServiceRate {
    pub fn note_served(&mut self, others_waiting: usize, now: Time) {
        if let Some(last) = self.last_served {
            self.window = (self.window + 1).min(others_waiting as u32 / 4).max(8);
            self.mean_interval = (self.mean_interval * (self.window - 1) + (now - last)) / self.window;
        }
        self.last_served = (others_waiting > 0).then_some(now);
    }

    pub fn time_to_serve(&self, waiters: usize) -> Duration {
        self.mean_interval * waiters as u32
    }
}

impl Waiter {
    pub fn new(seat: Seat, arrived: Time, deadline: Time, is_event: bool) -> Self {
        Self { seat, is_event, arrived, deadline }
    }

    pub fn with(self, sandbox: SandboxId, wait: Wait) -> Ready {
        let Self { seat, is_event, arrived, deadline } = self;
        Ready { seat, sandbox, wait, is_event, arrived, deadline }
    }

    pub fn wait(&self, fetched_at: Option<Time>, start_began: Option<Time>, now: Time) -> Wait {
        let for_code = fetched_at.unwrap_or(now) - self.arrived;
        let for_start = start_began.map_or(Duration::ZERO, |began| now - began.max(self.arrived));
        let in_queue = (now - self.arrived).saturating_sub(for_code + for_start);
        Wait { for_code, in_queue, for_start, ..Wait::default() }
    }

    /// `position` is its place in the pool's queue, which says whether a start under way is meant for it.
    fn failure(
        &self,
        position: usize,
        pool: &SandboxPool,
        ledger: &Ledger,
        has_store: bool,
        now: Time,
    ) -> Option<Failure> {
        let start = pool.starting.get(position).and_then(|&id| ledger.start(id));
        let budget = self.deadline - self.arrived;
        // Waiters are looked at only once in each heartbeat.
        let left = (self.deadline - now).saturating_sub(HEARTBEAT);
        if start.is_some_and(|start| start.is_in_init) {
            let (timeout_s, start) = (pool.version.timeout_s, pool.starting[position]);
            return left.is_zero().then_some(Failure::InitTooSlow { timeout_s, start });
        }
        let is_last_chance = left <= REFUSAL_MARGIN.min(budget / 4);
        // A wait for the code says nothing about the queue.
        let queued_at = pool.fetched_at.map_or(self.arrived, |at| at.max(self.arrived));
        let has_queued_too_long = start.is_none() && now - queued_at >= queue_timeout(budget);
        if pool.fetched_at.is_none() {
            // Without a store the code may never come, and another worker can use the time that is left.
            let is_hopeless = !has_store && has_queued_too_long;
            return (is_last_chance || is_hopeless).then_some(Failure::Refused(Refusal::CodeUnavailable));
        }
        (is_last_chance || has_queued_too_long).then_some(Failure::Refused(Refusal::NoRoom))
    }
}

impl Scheduler {
    /// The seat of the invoke that a start or a template of this version is meant for, if one is waiting.
    pub fn seat_awaiting(&self, version: VersionId, start: SandboxId) -> Option<Seat> {
        let pool = self.pools.get(&version)?;
        let position = pool.starting.iter().position(|id| *id == start).unwrap_or(0);
        pool.waiters.get(position).map(|waiter| waiter.seat)
    }

    /// `None` if this worker has no sandbox of that version, and is starting none.
    pub fn version(&self, version: VersionId) -> Option<&Arc<Version>> {
        self.pools.get(&version).map(|pool| &pool.version)
    }

    pub(super) fn await_sandbox(
        &mut self,
        version: VersionId,
        waiter: Waiter,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        self.pool(version).waiters.push_back(waiter);
        self.settle(version, now, out);
    }

    /// Fails the invokes that can wait no longer, and drops the queued starts that nobody has claimed in time.
    pub(super) fn expire_waiters(&mut self, now: Time, out: &mut Vec<WorkerEffect>) {
        let has_store = !self.starts.has_no_store;
        for version in self.starts.backlog.clone() {
            for position in (0..self.pool(version).waiters.len()).rev() {
                let pool = &self.pools[&version];
                if let Some(failure) =
                    pool.waiters[position].failure(position, pool, &self.ledger, has_store, now)
                {
                    self.fail_waiter(version, position, failure, now, out);
                }
            }
            let pool = self.pool(version);
            let is_stale = |start: &mut QueuedStart| {
                !start.is_provisioned && now - start.since >= UNCLAIMED_START_TIMEOUT
            };
            while pool.starts() > pool.waiters.len() && pool.queued.pop_front_if(is_stale).is_some() {}
            // Choosing a start looks at the whole backlog, so that is not done here for each version in it.
            self.restore_invariants(version, now, out);
        }
    }

    /// A start that is under way goes on, and keeps the seat, so that an init can outlast the invoke that asked for
    /// it (rule 10). A queued start is dropped, so that the invoke's retry is not sent to wait for it again.
    pub(super) fn fail_waiter(
        &mut self,
        version: VersionId,
        position: usize,
        failure: Failure,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        let pool = self.pool(version);
        let Waiter { seat, .. } = pool.waiters.remove(position).expect("the caller names a waiter");
        if pool.waiters.is_empty() {
            pool.service_rate.last_served = None;
        }
        let has_lost_its_start = pool.starts() == pool.waiters.len() + pool.starting_seats.len();
        let holds = if has_lost_its_start || pool.queued.pop_back().is_some() {
            SeatState::Empty
        } else {
            pool.starting_seats.push(seat);
            SeatState::Starting { version }
        };
        self.hosts.finish(seat, holds, now, out);
        out.push(WorkerEffect::Fail(seat, failure));
    }
}

#[test]
fn one_hiccup_does_not_make_a_long_queue_look_hopeless() {
    let (mut rate, mut now) = (ServiceRate::default(), Time(0));
    for interval_ms in [1; 500].into_iter().chain([100]) {
        now = now + Duration::from_millis(interval_ms);
        rate.note_served(1000, now);
    }
    assert!((1.0..1.5).contains(&rate.time_to_serve(1000).as_secs_f64()));
}
