//! The way of an invoke, shared by front-ends and dispatchers: one lease from the partition's owner, then
//! the payload straight to the worker.
//!
//! [`lease::Call`] makes every decision. This crate gives it sockets and a clock.

mod backpressure;
mod client_delay;
mod hedge;
mod large_payloads;
pub mod lineage;
mod live_workers;
mod owners;
mod relay_lease;
mod retry_budget;
mod send_window;
mod shared;
mod stream;
mod tallies;
mod tickets;
mod workers;

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use lease::tuning::PERMIT_TERM;
use lease::{Call, CallEvent, IssuedPermit, Step, Time};
use model::{
    Answer, AuthContext, Authorized, Invocation, InvokeError, NodeConfig, PartitionId, Revision, Tally,
    Target, TenantId,
};
use owners::{Owners, Query};
use protocol::Denial;
pub use relay_lease::{RelayLease, Relayed};
use retry_budget::RetryBudgets;
pub use shared::{LinkThread, SharedInvoker};
pub use stream::{Credit, Part, ResponseStream, StreamSender, response_stream};
use tokio::time::sleep;
use wire::{Deadlines, Identity};
use workers::{Terms, Workers};

const AUTHORIZE_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// One thread's links to every placement node and worker. It must live where `spawn_local` works.
pub struct Invoker {
    owners: Rc<Owners>,
    workers: Rc<Workers>,
    retry_budgets: RetryBudgets,
    deadlines: Deadlines,
}

impl Invoker {
    pub fn new(config: &NodeConfig, identity: &Identity) -> Self {
        let owners = Owners::connect(identity, &config.topology);
        let workers = Workers::connect(identity, config, &owners);
        Self { owners, workers, retry_budgets: RetryBudgets::default(), deadlines: Deadlines::start() }
    }

    /// Runs an invoke at most once, unless its function has asked for a second run when a host is lost, and answers
    /// within the function's timeout of `arrived`. `timeout_hint` stands in for that timeout until the owner has
    /// spoken. Also returns how long after `arrived` the invoke was last sent to a worker.
    ///
    /// An invocation that accepts a stream needs a `stream`. If its answer [is streaming](model::Outcome::is_streaming),
    /// the rest of the response goes there.
    ///
    /// Dropping the future leaks nothing. A run that has begun goes on.
    #[expect(clippy::too_many_arguments, reason = "they are borrowed from the caller, which keeps them")]
    pub fn invoke(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        stream: Option<&StreamSender>,
        relayed: Relayed,
        arrived: Instant,
        timeout_hint: Duration,
    ) -> impl Future<Output = (Result<Answer, InvokeError>, Duration)> {
        let begin = begin(partition, invocation, arrived, timeout_hint);
        self.drive(begin, Origin::Queued(Duration::ZERO, relayed), target, pass, invocation, stream)
    }

    /// Runs a queued event at most once. Its timeout starts when it is sent to a worker.
    ///
    /// `may_start` is asked with each lease in hand. So whoever takes over after it has turned false finds every run of ours
    /// among the owner's [`runs_before`](Self::runs_before), however long this process was paused.
    pub async fn invoke_event(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        timeout_hint: Duration,
        may_start: &dyn Fn() -> bool,
    ) -> Result<Answer, InvokeError> {
        let begin = move |now| Call::begin_event(invocation.request_id, partition, timeout_hint, now);
        self.drive(begin, Origin::Event(may_start), target, pass, invocation, None).await.0
    }

    /// The share of placement nodes that this thread has a link to, times the share of workers that answer it.
    pub fn reachable_share(&self) -> f64 {
        self.owners.linked_share() * self.workers.answering_share()
    }

    async fn drive(
        &self,
        begin: impl FnOnce(Time) -> (Call, Step),
        origin: Origin<'_>,
        target: &Target,
        pass: &AuthContext,
        invocation: &Invocation,
        stream: Option<&StreamSender>,
    ) -> (Result<Answer, InvokeError>, Duration) {
        let mut now = wire::now();
        let (call, mut step) = begin(now);
        let (arrived, is_counted) = (call.arrived(), !call.is_second_run());
        let mut open = OpenCall { call, owners: &self.owners };
        let mut sent = now;
        let own = Cell::default();
        let (mut queued_for, outstanding, relayed) = match origin {
            Origin::Queued(time, relayed) => (time, &own, relayed),
            Origin::Event(_) => (Duration::ZERO, &own, None),
            Origin::FirstRun(outstanding, relayed) => (Duration::ZERO, outstanding, relayed),
        };
        loop {
            let grant = || open.call.grant().expect("offers and sends follow a grant");
            let terms = |budget| Terms { grant: grant(), budget, outstanding, relayed };
            let event = match step {
                Step::Acquire { pause, until } => {
                    let queued_for = std::mem::take(&mut queued_for);
                    let acquire = pin!(async {
                        if !pause.is_zero() {
                            sleep(pause).await;
                        }
                        if let Some(lease) = relayed {
                            Box::pin(lease.until_it_covers_a_first_permit()).await;
                        }
                        let seed = invocation.request_id.seed();
                        self.owners.acquire(&open.call, target, pass, seed, until - now, queued_for).await
                    });
                    self.deadlines.within(until - now, acquire).await.unwrap_or(CallEvent::TimeUp)
                }
                Step::Ping { .. }
                    if open.call.may_decline_worker()
                        && self.workers.is_kept_only_elsewhere(&invocation.payload, grant().worker) =>
                {
                    CallEvent::PayloadIsElsewhere
                }
                Step::Ping { until } => {
                    self.workers.at(grant().worker).until_ready_for(invocation, now, until).await
                }
                // Boxed, so as not to enlarge the future of every other invoke.
                Step::Send { budget, until } if open.call.may_run_twice() => {
                    sent = now;
                    Box::pin(self.send_hedged(
                        &open.call,
                        (terms(budget), until - now),
                        target,
                        pass,
                        invocation,
                        stream,
                    ))
                    .await
                }
                Step::Send { budget, until } if stream.is_some() => {
                    sent = now;
                    let worker = self.workers.at(grant().worker);
                    let run = Box::pin(worker.run_or_stream(terms(budget), until - now, invocation, stream));
                    self.deadlines
                        .within(until - now, pin!(run))
                        .await
                        .unwrap_or_else(|| worker.why_no_answer())
                }
                Step::Send { budget, until } => {
                    sent = now;
                    let worker = self.workers.at(grant().worker);
                    let run = pin!(worker.run(terms(budget), invocation));
                    self.deadlines.within(until - now, run).await.unwrap_or_else(|| worker.why_no_answer())
                }
                Step::Wait { until } => {
                    Box::pin(sleep(until - now)).await;
                    CallEvent::TimeUp
                }
                Step::Finish(result) => {
                    let tally = || Tally::of(&result, sent - arrived).filter(|_| is_counted);
                    self.owners.tallies.borrow_mut().count(target, tally);
                    if is_counted {
                        usage::count_result(target, &result);
                    }
                    return (result, sent - arrived);
                }
            };
            now = wire::now();
            let event = match (event, relayed) {
                (CallEvent::Ready, Some(lease)) if !lease.covers(PERMIT_TERM, now) => CallEvent::TimeUp,
                (CallEvent::Ready, _) if matches!(origin, Origin::Event(may_start) if !may_start()) => {
                    return (Err(InvokeError::Unavailable), sent - arrived);
                }
                (event, _) => event,
            };
            open.call.outwait(outstanding.get());
            step = open.call.handle(event, now);
            open.return_unused();
        }
    }

    /// The owner's word on whether the pass is good and which function has the target's name.
    /// Waits for as long as there is none.
    pub async fn authorize(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
    ) -> Result<Authorized, InvokeError> {
        ask_owner(partition, |partition| self.owners.authorize(partition, Query { target, pass, seed: 0 }))
            .await
    }

    /// The owner's word on when an account last changed, for `Mirror::current_for`. Waits in the same way.
    pub async fn account_revision(
        &self,
        partition: PartitionId,
        tenant: TenantId,
    ) -> Result<Revision, InvokeError> {
        ask_owner(partition, |partition| self.owners.account_revision(partition, tenant)).await
    }

    /// The owner's word on an event's terms. Waits in the same way.
    pub async fn event_terms(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
        seed: u32,
    ) -> Result<model::EventTerms, InvokeError> {
        ask_owner(partition, |partition| self.owners.event_terms(partition, Query { target, pass, seed }))
            .await
    }
}

async fn ask_owner<T, F: Future<Output = Result<T, Denial>>>(
    mut partition: PartitionId,
    ask: impl Fn(PartitionId) -> F,
) -> Result<T, InvokeError> {
    loop {
        match ask(partition).await {
            Ok(answer) => return Ok(answer),
            // A front-end may still get an answer from etcd.
            Err(Denial::Because(InvokeError::Overloaded)) => {}
            Err(Denial::Because(error)) => return Err(error),
            Err(Denial::Moved(home)) => partition = home,
            Err(Denial::NotNow | Denial::Crowded) => {}
        }
        sleep(AUTHORIZE_AGAIN_AFTER).await;
    }
}

fn begin(
    partition: PartitionId,
    invocation: &Invocation,
    arrived: Instant,
    timeout_hint: Duration,
) -> impl FnOnce(Time) -> (Call, Step) {
    move |now| {
        Call::begin(invocation.request_id, partition, now.earlier_by(arrived.elapsed()), timeout_hint, now)
    }
}

/// Where a call comes from.
enum Origin<'a> {
    /// The invoke took this long to reach this thread. That counts as part of the first lease's time.
    Queued(Duration, Relayed<'a>),
    /// It is an event, which starts only while this holds.
    Event(&'a dyn Fn() -> bool),
    /// It is a second run. The first run's call must outwait its permit too.
    FirstRun(&'a Cell<IssuedPermit>, Relayed<'a>),
}

/// A call that gives its lease back if it is dropped half way.
struct OpenCall<'a> {
    call: Call,
    owners: &'a Owners,
}

impl OpenCall<'_> {
    fn return_unused(&mut self) {
        if let Some(unused) = self.call.take_unused() {
            self.owners.give_back(self.call.partition(), unused);
        }
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.call.give_back();
        self.return_unused();
    }
}
