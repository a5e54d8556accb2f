//! One invoke, from its lease to its reply.

use std::rc::Rc;
use std::time::Duration;

use lease::tuning::{ORDINARY_CODE_WAIT, ORDINARY_DELAY, PERMIT_REQUEST_TIMEOUT, REFUSAL_MARGIN};
use lease::{HeldPermit, Time};
use linux::cgroup::RunWaits;
use model::{Ending, Outcome, Version, WorkerTiming};
use protocol::{Lease, Refusal, Reply, Run};
use sandbox::{Deadlines, Evidence, RunResult, Stage, Verdict, judge};
use scheduler::{Failure, RunEnd, SandboxId, Seat, Wait};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::timeout;

use crate::backend::{Backend, Monitor, Sandbox};
use crate::effects::{Assignment, Body, State};
use crate::following_payloads::FollowingPayload;
use crate::outlet::Outlet;
use crate::permits::PermitRequests;
use crate::run_queue::Turn;
use crate::{Worker, now};

enum Entrance {
    Checked(Result<Admission, Refusal>),
    Queued(Turn),
}

/// An invoke's, at the scheduler.
#[derive(Clone, Copy)]
struct Arrival {
    at: Time,
    /// How long it had spent in its run queue.
    queued: Duration,
    /// The total of this thread's stalls before it came.
    stalled_before: Duration,
}

enum Admission {
    Warm(SandboxId),
    Waiting(oneshot::Receiver<Assignment>),
}

impl<B: Backend> Worker<B> {
    /// Checks the lease at once, in the order of arrival, unless the invoke must wait its turn among brief runs. The
    /// future does the rest, and must be run to its end.
    pub fn begin(
        self: &Rc<Self>,
        mut run: Box<Run>,
        payload: Option<Rc<FollowingPayload>>,
        outlet: Option<Rc<Outlet>>,
        permits: Rc<PermitRequests>,
    ) -> impl Future<Output = Reply> + use<B> {
        let arrived = now();
        let stalled_before = self.stalls.total(arrived.into());
        let entrance = match self.run_queues.enter(run.lease.version, arrived) {
            None => Entrance::Checked(self.admit(&run, arrived)),
            Some(turn) => Entrance::Queued(turn),
        };
        let worker = self.clone();
        async move {
            let (admitted, queued) = match entrance {
                Entrance::Checked(admitted) => (admitted, Duration::ZERO),
                Entrance::Queued(turn) => {
                    let queued = turn.await.expect("the worker outlives its runs") - arrived;
                    run.budget = run.budget.saturating_sub(queued);
                    (worker.admit(&run, now()), queued)
                }
            };
            let arrival = Arrival { at: arrived + queued, queued, stalled_before };
            let result = match admitted {
                Ok(admission) => {
                    worker.run(admission, &mut run, payload, outlet.as_deref(), &permits, arrival).await
                }
                Err(refusal) => Err(Failure::Refused(refusal)),
            };
            let outcome = match result.or_else(|failure| worker.end_without_handler(failure, &run, arrival)) {
                Ok(outcome) => outcome,
                Err(refusal) => {
                    metrics::counter!("lanternfish_leases_refused_total", "reason" => format!("{refusal:?}"))
                        .increment(1);
                    return Reply::Refused(run.ticket, refusal);
                }
            };
            worker.backend.until_logged(run.invocation.request_id).await;
            Reply::Done(run.ticket, outcome)
        }
    }

    fn admit(self: &Rc<Self>, run: &Run, now: Time) -> Result<Admission, Refusal> {
        self.step(|state, out| {
            let sandbox = state.scheduler.admit(run, now, out)?;
            Ok(sandbox.map_or_else(|| state.enqueue(run), Admission::Warm))
        })
    }

    /// Answers an invoke that no sandbox has seen, and so none has logged.
    fn end_without_handler(&self, failure: Failure, run: &Run, arrival: Arrival) -> Result<Outcome, Refusal> {
        let (verdict, refusal) = match failure {
            Failure::Refused(refusal) => return Err(refusal),
            Failure::Init(mut outcome) => {
                let billed = Duration::from_micros(std::mem::take(&mut outcome.timing).start_us.into());
                let billed = billed.min(now() - arrival.at);
                (
                    Verdict { outcome: outcome.of_init_for(&run.invocation), took: billed, billed },
                    Refusal::NoRoom,
                )
            }
            Failure::InitTooSlow { timeout_s, start } => {
                (judge(self.evidence_of_slow_init(start, timeout_s, run, arrival)), Refusal::Expired)
            }
        };
        let RunResult::Ended(verdict) = RunResult::after_init(verdict) else { return Err(refusal) };
        let (state, waited) = (self.state.borrow(), arrival.queued + (now() - arrival.at));
        if let Some(version) = run.start.as_ref().or_else(|| state.scheduler.version(run.lease.version)) {
            self.backend.log_failure_in_init(version, run.invocation.request_id, &verdict.outcome, waited);
            count(version, run, &verdict, true);
        }
        Ok(Outcome { cold_start_us: Some(micros(waited)), ..verdict.outcome })
    }

    fn evidence_of_slow_init(
        &self,
        start: SandboxId,
        timeout_s: u32,
        run: &Run,
        arrival: Arrival,
    ) -> Evidence {
        let (timeout, waited) = (Duration::from_secs(timeout_s.into()), now() - arrival.at);
        let monitor = self.state.borrow().entries.get(&start).and_then(|entry| entry.monitor.clone());
        let (took, waits) = monitor.map(|monitor| monitor.init_within_last(waited)).unwrap_or_default();
        let stalled =
            self.stalls.total(now().into()).saturating_sub(arrival.stalled_before + ordinary_start(timeout));
        Evidence {
            stage: Stage::AwaitingInit(run.invocation.request_id),
            timeout_s,
            allowed: run.budget,
            took,
            waits,
            late_by: delay_on_its_way(run, timeout)
                + stalled.max(delay_in_start(waited, (took, waits), timeout)),
            ..Evidence::default()
        }
    }

    /// When this returns, the seat is free, and the code has answered, is dead, or was never given the payload.
    /// The exception is a sandbox that is slow to die, which keeps its seat and the guard's watch until it has.
    async fn run(
        self: &Rc<Self>,
        mut admission: Admission,
        run: &mut Run,
        payload: Option<Rc<FollowingPayload>>,
        outlet: Option<&Outlet>,
        permits: &PermitRequests,
        Arrival { at: arrived, queued, stalled_before }: Arrival,
    ) -> Result<Outcome, Failure> {
        let cost = wire::INVOKE_COST + run.invocation.payload.len();
        self.turns.turn(run.lease.claim.tenant, cost).await;
        let mut wait = None;
        let (id, mut sandbox) = loop {
            let id = match admission {
                Admission::Warm(id) => id,
                Admission::Waiting(assignment) => {
                    let (id, waited) = assignment.await.expect("the worker outlives its runs")?;
                    wait = Some(waited);
                    id
                }
            };
            let mut sandbox = self.state.borrow_mut().check_out(id);
            if sandbox.is_usable() {
                break (id, sandbox);
            }
            admission = self.step(|state, out| {
                state.scheduler.replace(run, id, arrived, now(), out);
                state.enqueue(run)
            });
        };

        sandbox.set_concurrency_limit(run.lease.tenant_limit);
        let (mut permit, ready, deadline) = (HeldPermit::of(run), now(), run.deadline(arrived));
        if let Some(payload) = payload {
            let has_come = Box::pin(self.receive_payload(run, payload, deadline)).await;
            let end = if sandbox.is_usable() { RunEnd::Reusable } else { RunEnd::Broken };
            if !has_come || end == RunEnd::Broken {
                self.finish(&run.lease, id, sandbox, end);
                return Err(Failure::Refused(if has_come { Refusal::Gone } else { Refusal::Expired }));
            }
        }
        let mut is_counted = false;
        let (watch, began, result) = loop {
            // The order matters. Were we stopped between reading the clock and handing over the payload, only a
            // guard that was already set would end the run in time.
            let watch = self.watch(&run.lease, id, &mut sandbox);
            let (began, last_start) = (now(), run.start_by.min(watch.expiry));
            let is_too_late = run.is_too_late(arrived, began) || began >= watch.expiry;
            let Some(permitted_until) = permit.start_by(began).filter(|_| !is_too_late) else {
                drop(watch);
                let within = PERMIT_REQUEST_TIMEOUT.min(last_start - began);
                if is_too_late || !Box::pin(permits.ask(run.ticket, permit.request(began), within)).await {
                    self.finish(&run.lease, id, sandbox, RunEnd::Reusable);
                    return Err(Failure::Refused(Refusal::Expired));
                }
                if !sandbox.is_usable() {
                    self.finish(&run.lease, id, sandbox, RunEnd::Broken);
                    return Err(Failure::Refused(Refusal::Gone));
                }
                permit.renew();
                continue;
            };
            if !std::mem::replace(&mut is_counted, true) {
                self.runs.increment(1);
            }
            let timeout = self.timeout_of(run);
            let in_start = wait.map_or(Duration::ZERO, |wait: Wait| {
                delay_in_start(ready - arrived, sandbox.monitor().init_within_last(wait.for_start), timeout)
                    .max(wait.for_core)
            });
            let stalled = self.stalls.total(began.into()).saturating_sub(stalled_before + ORDINARY_DELAY);
            let delay = delay_on_its_way(run, timeout) + stalled.max(in_start + (began - ready));
            // A synchronous caller gives up at the start-by time. A queued event's, whose budget alone is longer than the timeout,
            // waits for a whole run after it. Cutting that payload off would leave the runtime waiting until it timed out.
            let deliver_by = if run.budget + queued > timeout { run.lease.end } else { run.start_by };
            let deadlines = Deadlines {
                start_by: last_start.min(permitted_until).into(),
                deliver_by: deliver_by.min(watch.expiry).into(),
                end: deadline.into(),
                held_up: delay.min(timeout.saturating_sub(deadline - began)),
            };
            let result = match outlet {
                None => sandbox.invoke(&run.invocation, deadlines).await,
                // Boxed, so as not to enlarge the future of every other run.
                Some(outlet) => Box::pin(sandbox.invoke_streaming(&run.invocation, deadlines, outlet)).await,
            };
            // An event that reached the sandbox too late for its permit has been dropped there, and is passed on again.
            if matches!(result, RunResult::Ended(_))
                || permit.start_by(now()).is_some()
                || !sandbox.is_usable()
            {
                break (watch, began, result);
            }
        };
        let is_cold = wait.is_some_and(|wait| !wait.is_warm);
        // This must come before the seat is freed, or the next run could seem to overlap this one.
        if let RunResult::Ended(verdict) = &result
            && let Some(version) = self.state.borrow().scheduler.version(run.lease.version)
        {
            count(version, run, verdict, is_cold);
        }
        let outcome = result.outcome();
        let (worker, lease) = (self.clone(), run.lease);
        let finish = move |sandbox, end| {
            drop(watch);
            // The next invoke's task is woken before the links' are, so the sandbox works while those write.
            worker.run_queues.leave(lease.version, arrived, now());
            worker.finish(&lease, id, sandbox, end)
        };
        let ended = if sandbox.is_usable() {
            finish(sandbox, RunEnd::Reusable)
        } else {
            let is_out_of_time = outcome.as_ref().is_none_or(|outcome| outcome.timeout.is_some());
            let end = if is_out_of_time { RunEnd::TimedOut } else { RunEnd::Broken };
            let halted = spawn_local(async move {
                sandbox.halt().await;
                finish(sandbox, end)
            });
            // Waiting lets the next invoke find the seat free. But the caller gives up soon after the deadline, and could
            // then not tell a timeout from a lost worker.
            let time_left = deadline - now();
            if !time_left.is_zero() {
                let _ = timeout(time_left, halted).await;
            }
            now()
        };
        let outcome = outcome.ok_or(Failure::Refused(Refusal::Expired))?;

        let Wait { for_code, in_queue, for_start, for_core, .. } = wait.unwrap_or_default();
        let timing = WorkerTiming {
            total_us: micros(queued + (ended - arrived)),
            queue_us: micros(queued + in_queue + for_core),
            code_us: micros(for_code),
            start_us: micros(for_start),
        };
        Ok(Outcome { cold_start_us: is_cold.then(|| micros(began - arrived)), timing, ..outcome })
    }

    async fn receive_payload(&self, run: &mut Run, payload: Rc<FollowingPayload>, deadline: Time) -> bool {
        // An event waits even when it is too late to begin, so that its next lease finds both the payload and the sandbox.
        let Some(payload) = payload.receive(deadline.earlier_by(REFUSAL_MARGIN)).await else { return false };
        self.turns.turn(run.lease.claim.tenant, payload.len()).await;
        run.invocation.payload = payload;
        true
    }

    fn timeout_of(&self, run: &Run) -> Duration {
        let state = self.state.borrow();
        state.scheduler.version(run.lease.version).expect("a version that has a sandbox has a pool").timeout()
    }

    /// Returns the time.
    fn finish(self: &Rc<Self>, lease: &Lease, id: SandboxId, sandbox: Box<B::Sandbox>, end: RunEnd) -> Time {
        let now = now();
        self.step(|state, out| {
            state.entries.get_mut(&id).expect("a sandbox in use is never destroyed").body =
                Body::Idle(sandbox);
            state.note_run_cpu(id, end, now);
            state.scheduler.finish(lease, id, end, now, out);
        });
        now
    }
}

impl<B: Backend> State<B> {
    fn enqueue(&mut self, run: &Run) -> Admission {
        let (sender, receiver) = oneshot::channel();
        self.waiters.insert(Seat::of(&run.lease), (run.invocation.request_id, sender));
        Admission::Waiting(receiver)
    }

    fn check_out(&mut self, id: SandboxId) -> Box<B::Sandbox> {
        let entry = self.entries.get_mut(&id).expect("the scheduler assigns only sandboxes that exist");
        entry.is_measured = false;
        match std::mem::replace(&mut entry.body, Body::InUse) {
            Body::Idle(sandbox) => sandbox,
            _ => panic!("sandbox {id:?} was given to a second invoke"),
        }
    }
}

/// How much of its timeout the platform took, beyond the ordinary, to bring an invoke to the scheduler.
fn delay_on_its_way(run: &Run, timeout: Duration) -> Duration {
    timeout.saturating_sub(run.budget + ORDINARY_DELAY)
}

/// The same for a cold start. All that an invoke has `waited` is the platform's, but for the time in which the init really ran.
fn delay_in_start(waited: Duration, (in_init, waits): (Duration, RunWaits), timeout: Duration) -> Duration {
    (waited + waits.total()).saturating_sub(in_init + ordinary_start(timeout))
}

fn ordinary_start(timeout: Duration) -> Duration {
    ORDINARY_CODE_WAIT.min(timeout / 2)
}

fn count(version: &Version, run: &Run, verdict: &Verdict, is_cold: bool) {
    let is_error = verdict.outcome.ending != Ending::Success;
    let ran = usage::Run { duration: verdict.took, billed: verdict.billed, is_error, is_cold };
    usage::count_run(version, run.invocation.qualifier.as_ref(), ran);
}

fn micros(span: Duration) -> u32 {
    span.as_micros() as u32
}
