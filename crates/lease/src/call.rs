//! One invoke, from the caller's side: ask for a lease, make sure the worker is there, send, and go round
//! again only on proof that nothing ran (rules 8 and 10). A function can ask for one exception: see [`Hedge`](crate::Hedge).

use std::net::SocketAddr;
use std::time::Duration;

use model::{Answer, InvokeError, Outcome, PartitionId, RequestId, VersionId};
use protocol::*;

use crate::time::{EVENT_TIMEOUT_TOLERANCE, LEASE_SLACK, at_least};
use crate::tuning::{MAX_QUEUE_TIMEOUT, MIN_QUEUE_TIMEOUT, PERMIT_TERM, STRANDED_AFTER, queue_timeout};
use crate::{IssuedPermit, Time};

/// The worker times a run out this long before the deadline, so that its word arrives first.
const RETURN_TRIP: Duration = Duration::from_millis(50);
/// The time that the answer needs to leave the front-end.
const LAST_MOMENT: Duration = Duration::from_millis(5);
/// With less time than this left, an error that is safe to retry is better than a run that is cut short.
const MIN_BUDGET: Duration = Duration::from_millis(150);
/// How long a worker has to accept an offer. It doubles for each that lapses, in case all are slow.
const PING_TIMEOUT: Duration = Duration::from_millis(80);
/// A wait comes out of the handler's time. So an invoke waits for a provisioned sandbox whose worker has stalled for at most
/// one part in this many of its timeout.
const TIMEOUT_PER_WAIT_FOR_PROVISIONED: u32 = 30;
/// The same for slots that silent hosts may hold, within the bounds of a wait in a queue.
const TIMEOUT_PER_WAIT_FOR_SLOTS: u32 = 10;
/// How many workers may lack the room before the client is told.
const MAX_SHORTFALLS: u32 = 3;
/// How many may refuse for any such reason. One full disk fails the starts of all of a machine's workers.
const MAX_REFUSERS: usize = 8;
/// How often an invoke that has lost its slot asks for another from a full pool. That is under a second.
const MAX_THROTTLE_RETRIES: u32 = 12;
/// How long a queued event may look for a sandbox before it goes back into its queue.
const EVENT_START_TIMEOUT: Duration = Duration::from_secs(2);
/// How long past an event's timeout the caller waits for the worker's answer. No client is waiting, and a late
/// answer is better than an unknown outcome, which would make the event run again.
const EVENT_ANSWER_GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Hash)]
pub struct Call {
    request_id: RequestId,
    partition: PartitionId,
    arrived: Time,
    /// For a second run, when that began. For an event, when it was first too late to begin.
    asking_since: Time,
    timeout: Duration,
    kind: Kind,
    grant: Option<Grant>,
    granted_at: Time,
    sent: bool,
    was_admitted: bool,
    pleas: u32,
    unused: Option<Unused>,
    setbacks: u32,
    lapsed_offers: u32,
    shortfalls: u32,
    refused_by: Vec<SocketAddr>,
    /// The last to expire, of the runs that were given up without their workers' word.
    outstanding: IssuedPermit,
    /// The answer, while it waits for that.
    withheld: Option<Box<Result<Answer, InvokeError>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Kind {
    Synchronous,
    /// A queued event. Its timeout counts from when its handler gets it, and not from `arrived`.
    Event,
    /// The second run of a synchronous invoke, whose first was sent to this version. If the first is still under way,
    /// the address is that of its silent worker.
    SecondRun(VersionId, Option<SocketAddr>),
}

/// What the caller does next. It ends in one [`CallEvent`], which is `TimeUp` if `until` comes first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// After a pause, ask the partition's owner. Asking several owners is safe.
    Acquire {
        pause: Duration,
        until: Time,
    },
    /// Make sure that the [`grant`](Call::grant)'s worker is there.
    Ping {
        until: Time,
    },
    /// Send the lease and the payload, once.
    Send {
        budget: Budget,
        until: Time,
    },
    /// The answer is known, but a run that was given up might still begin.
    Wait {
        until: Time,
    },
    Finish(Result<Answer, InvokeError>),
}

/// A [`Run`]'s `budget`, `start_by` and `permit_until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub run_for: Duration,
    pub start_by: Time,
    pub permit_until: Time,
    /// The caller renews this when the worker asks, and [outwaits](Call::outwait) it if it gives the run up.
    pub permit: IssuedPermit,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CallEvent {
    Granted(Grant),
    Denied(Denial),
    Ready,
    /// Another worker than the lease's has kept the payload.
    PayloadIsElsewhere,
    Refused(Refusal),
    Done(Outcome),
    /// The invoke's second run ended like this, and the first is no longer waited for.
    SecondRunDone(Outcome),
    /// The link to the worker broke.
    LinkLost,
    TimeUp,
}

impl Call {
    /// `partition` and `timeout` are as far as the caller knows. An owner puts them right.
    pub fn begin(
        request_id: RequestId,
        partition: PartitionId,
        arrived: Time,
        timeout: Duration,
        now: Time,
    ) -> (Self, Step) {
        let call = Self {
            request_id,
            partition,
            arrived,
            asking_since: arrived,
            timeout,
            kind: Kind::Synchronous,
            grant: None,
            granted_at: now,
            sent: false,
            was_admitted: false,
            pleas: 0,
            unused: None,
            setbacks: 0,
            lapsed_offers: 0,
            shortfalls: 0,
            refused_by: Vec::new(),
            outstanding: IssuedPermit::default(),
            withheld: None,
        };
        let step = call.acquire(Duration::ZERO, now);
        (call, step)
    }

    /// Like [`begin`](Self::begin), for a queued event. Time spent waiting for a lease, as in a failover, is not
    /// taken from its handler.
    pub fn begin_event(
        request_id: RequestId,
        partition: PartitionId,
        timeout: Duration,
        now: Time,
    ) -> (Self, Step) {
        let call = Self { kind: Kind::Event, ..Self::begin(request_id, partition, now, timeout, now).0 };
        let step = call.acquire(Duration::ZERO, now);
        (call, step)
    }

    /// Whether the run that is being sent must be followed with a [`Hedge`](crate::Hedge).
    pub fn may_run_twice(&self) -> bool {
        self.kind == Kind::Synchronous && self.grant.as_ref().is_some_and(|grant| grant.retry_on_host_loss)
    }

    /// Another call for the same invoke, with the same deadline, which needs a lease of its own. Its caller should
    /// name the version by its number, in case an alias has moved.
    pub fn second_run(&self, first_is_under_way: bool, now: Time) -> (Self, Step) {
        let first = self.grant.as_ref().expect("a second run follows a first");
        let (call, step) = Self::begin(self.request_id, self.partition, self.arrived, self.timeout, now);
        let kind = Kind::SecondRun(first.lease.version, first_is_under_way.then_some(first.worker));
        (Self { kind, was_admitted: true, asking_since: now, ..call }, step)
    }

    /// One of the invoke's runs is no longer waited for, though its worker has neither refused it nor said how it ended.
    /// Its permit must not be renewed again.
    pub fn outwait(&mut self, permit: IssuedPermit) {
        self.outstanding = self.outstanding.max(permit);
    }

    /// Afterwards, give [`take_unused`](Self::take_unused) back to the owner.
    pub fn handle(&mut self, event: CallEvent, now: Time) -> Step {
        let step = match self.withheld.take() {
            Some(result) => Step::Finish(*result),
            None => self.next_step(event, now),
        };
        let until = match self.kind {
            Kind::Event => self.outstanding.expired_by,
            _ => self.outstanding.expired_by.min(self.before_deadline(RETURN_TRIP)),
        };
        match step {
            Step::Finish(result) if now < until => {
                self.withheld = Some(Box::new(result));
                Step::Wait { until }
            }
            step => step,
        }
    }

    fn next_step(&mut self, event: CallEvent, now: Time) -> Step {
        match event {
            // `$LATEST` has changed, or the function has stopped allowing second runs.
            CallEvent::Granted(grant) if !self.accepts(&grant) => {
                self.unused = Some(Unused::unsent(grant.lease));
                Step::Finish(Err(InvokeError::NotFound))
            }
            CallEvent::Granted(grant) => {
                self.timeout = Duration::from_secs(grant.timeout_s.into());
                (self.grant, self.granted_at, self.was_admitted) = (Some(grant), now, true);
                let patience = PING_TIMEOUT * (1 << self.lapsed_offers.min(4));
                Step::Ping { until: self.last_start().min(now + patience) }
            }
            // The worker was only slow, so the first run will answer. A second would add to its load, and might
            // begin only when the first had finished.
            CallEvent::Ready if self.is_granted_silent_worker() => {
                self.give_back();
                self.grant = None;
                Step::Finish(Err(InvokeError::Unavailable))
            }
            CallEvent::Ready if now < self.last_start() => self.send(now),
            CallEvent::PayloadIsElsewhere => {
                self.refused_by.extend(self.grant.as_ref().map(|grant| grant.worker));
                self.retry(now)
            }
            CallEvent::Done(outcome) => self.answer(outcome),
            CallEvent::SecondRunDone(outcome) => {
                self.give_back();
                self.answer(outcome)
            }
            CallEvent::LinkLost if self.sent => {
                self.give_back();
                self.answer(Outcome::unknown("Its worker was lost, or stopped answering"))
            }
            CallEvent::TimeUp if self.sent => {
                self.give_back();
                self.answer(Outcome::unanswered())
            }
            CallEvent::Ready | CallEvent::LinkLost | CallEvent::TimeUp => {
                self.lapsed_offers += u32::from(event == CallEvent::TimeUp);
                self.retry(now)
            }
            CallEvent::Denied(Denial::NotNow) => self.retry(now),
            CallEvent::Denied(Denial::Moved(partition)) => {
                self.partition = partition;
                self.retry(now)
            }
            CallEvent::Denied(Denial::Because(InvokeError::HostsSilent))
                if self.may_wait(
                    (self.timeout / TIMEOUT_PER_WAIT_FOR_SLOTS).clamp(MIN_QUEUE_TIMEOUT, MAX_QUEUE_TIMEOUT),
                    now,
                ) =>
            {
                self.retry(now)
            }
            CallEvent::Denied(Denial::Crowded) if self.may_wait(queue_timeout(self.timeout), now) => {
                self.retry(now)
            }
            CallEvent::Denied(Denial::Crowded) => Step::Finish(Err(InvokeError::OutOfCapacity)),
            // It was within the limit, and others may have had a 429 on its account. That it did not run is
            // our failure, and must not be blamed on the client.
            CallEvent::Denied(Denial::Because(InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit))
                if self.was_admitted =>
            {
                self.pleas += 1;
                if self.pleas < MAX_THROTTLE_RETRIES {
                    self.retry(now)
                } else {
                    Step::Finish(Err(InvokeError::Unavailable))
                }
            }
            CallEvent::Denied(Denial::Because(error)) => Step::Finish(Err(error)),
            CallEvent::Refused(refusal) => self.refused(refusal, now),
        }
    }

    /// Whose owner to ask, and to give a lease back to.
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    pub fn refused_by(&self) -> &[SocketAddr] {
        &self.refused_by
    }

    /// See [`Acquire::is_patient`].
    pub fn is_patient(&self, now: Time) -> bool {
        !self.is_second_run()
            && now - self.arrived < STRANDED_AFTER.min(self.timeout / TIMEOUT_PER_WAIT_FOR_PROVISIONED)
    }

    /// Whether the lease in hand may be traded for one on another worker. Half of the tries are left for real refusals.
    pub fn may_decline_worker(&self) -> bool {
        self.kind == Kind::Event && self.refused_by.len() < MAX_REFUSERS / 2
    }

    pub fn is_second_run(&self) -> bool {
        matches!(self.kind, Kind::SecondRun(..))
    }

    pub fn arrived(&self) -> Time {
        self.arrived
    }

    /// The lease in hand, while the step is `Ping` or `Send`.
    pub fn grant(&self) -> Option<&Grant> {
        self.grant.as_ref()
    }

    /// Gives up the lease in hand. The caller does this too when its client goes away.
    pub fn give_back(&mut self) {
        if let Some(grant) = &self.grant {
            self.unused = Some(Unused { lease: grant.lease, was_sent: self.sent });
        }
    }

    pub fn take_unused(&mut self) -> Option<Unused> {
        self.unused.take()
    }

    fn send(&mut self, now: Time) -> Step {
        self.sent = true;
        let end = self.grant.as_ref().expect("an offer follows a grant").lease.end;
        // The lease's end tells the least that the host's clock showed at the grant, and so when we got it.
        let on_host =
            |time: Time| end.earlier_by(self.timeout + LEASE_SLACK) + at_least(time - self.granted_at);
        let (run_for, start_by, until) = if self.kind == Kind::Event {
            // It has its whole timeout or does not begin. Refused after a slow start, it finds that sandbox warm.
            let start_by = end.earlier_by(self.timeout) + EVENT_TIMEOUT_TOLERANCE / 2;
            (self.timeout + LEASE_SLACK, start_by, now + self.timeout + EVENT_ANSWER_GRACE)
        } else {
            let deadline = self.before_deadline(RETURN_TRIP);
            (deadline - now, on_host(deadline), self.before_deadline(LAST_MOMENT))
        };
        let (permit_until, permit) = (on_host(now + PERMIT_TERM), IssuedPermit::new(PERMIT_TERM, now));
        Step::Send { budget: Budget { run_for, start_by, permit_until, permit }, until }
    }

    fn is_granted_silent_worker(&self) -> bool {
        matches!((self.kind, &self.grant), (Kind::SecondRun(_, Some(silent)), Some(grant)) if grant.worker == silent)
    }

    fn accepts(&self, grant: &Grant) -> bool {
        match self.kind {
            Kind::SecondRun(version, _) => grant.lease.version == version && grant.retry_on_host_loss,
            Kind::Synchronous | Kind::Event => true,
        }
    }

    fn refused(&mut self, refusal: Refusal, now: Time) -> Step {
        let shortfall = match refusal {
            // The sandbox that it waited for may be evicted if the event goes back into its queue first. Without a pause, its
            // next lease is most likely for the same seat, whose worker has kept a large payload.
            Refusal::Expired if self.kind == Kind::Event && self.asking_since == self.arrived => {
                (self.asking_since, self.setbacks) = (now, 0);
                return self.retry(now);
            }
            Refusal::Stale | Refusal::Expired | Refusal::Overbooked | Refusal::Gone => {
                return self.retry(now);
            }
            Refusal::NoRoom => InvokeError::OutOfCapacity,
            Refusal::CodeUnavailable => InvokeError::CodeUnavailable,
            Refusal::StartFailed => InvokeError::Unavailable,
        };
        let worker = self.grant.as_ref().expect("a refusal follows a grant").worker;
        // It is worth going back to a worker that waited for a store, which may have returned.
        let has_waited = refusal == Refusal::CodeUnavailable && now - self.granted_at >= MIN_QUEUE_TIMEOUT;
        let is_repeated = self.refused_by.contains(&worker) && !has_waited;
        self.shortfalls += u32::from(refusal == Refusal::NoRoom || is_repeated);
        self.refused_by.push(worker);
        if self.shortfalls < MAX_SHORTFALLS && self.refused_by.len() < MAX_REFUSERS {
            return self.retry(now);
        }
        self.give_back();
        self.grant = None;
        Step::Finish(Err(shortfall))
    }

    fn retry(&mut self, now: Time) -> Step {
        self.give_back();
        (self.grant, self.sent) = (None, false);
        // At once the first time, and then from 2 ms up to 64.
        let pause = Duration::from_millis((1 << self.setbacks.min(6)) & !1);
        self.setbacks += 1;
        self.acquire(pause, now)
    }

    fn acquire(&self, pause: Duration, now: Time) -> Step {
        let until = self.last_start();
        if now + pause < until {
            Step::Acquire { pause, until }
        } else {
            Step::Finish(Err(InvokeError::Unavailable))
        }
    }

    fn answer(&mut self, outcome: Outcome) -> Step {
        let grant = self.grant.take().expect("an outcome follows a grant");
        Step::Finish(Ok(Answer { version: grant.number, outcome }))
    }

    fn may_wait(&self, longest: Duration, now: Time) -> bool {
        now + MIN_BUDGET < self.last_start() && now < self.asking_since + longest
    }

    fn last_start(&self) -> Time {
        if self.kind == Kind::Event {
            self.asking_since + EVENT_START_TIMEOUT
        } else {
            self.before_deadline(MIN_BUDGET)
        }
    }

    fn before_deadline(&self, margin: Duration) -> Time {
        self.arrived + self.timeout.saturating_sub(margin)
    }
}
