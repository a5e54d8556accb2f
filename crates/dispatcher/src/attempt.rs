//! One try at running one event, and what follows from it.

use std::pin::pin;
use std::time::{Duration, Instant};

use model::{Answer, Cause, Ending, Event, EventPolicy, Invocation, InvokeError, PartitionId, Pass};
use store::nats::events::{Failure, Progress, Slot};
use tokio::time::{sleep, timeout};
use wire::unix_ms;

use crate::bodies::body;
use crate::desk::Desk;
use crate::policy::{self, Report};
use crate::schedule::End;

/// A run that lasts this long is noted in the log, so that no other dispatcher starts the event again
/// before the run must have ended.
pub const LONG_RUN: Duration = Duration::from_millis(300);
const TIMEOUT_MARGIN: Duration = Duration::from_secs(2);
/// The wait after a failure of ours, which costs the event no attempt.
const SETBACK: Duration = Duration::from_secs(1);
const ERROR_BYTES: usize = 512;

pub async fn attempt(desk: &Desk, slot: Slot) -> End {
    let Some(progress) = desk.ledger.borrow().waiting(slot).map(|event| event.progress.clone()) else {
        return End::Done;
    };
    if progress.not_before_unix_ms > unix_ms() {
        desk.run_at(slot, progress.not_before_unix_ms);
        return End::Done;
    }
    desk.ledger.borrow_mut().set_running(slot, true);
    let body = body(desk, slot.batch).await;
    let end = match body.iter().flat_map(|body| body.iter()).find(|(index, _)| *index == slot.index) {
        Some((_, event)) => {
            let attempt = Attempt { desk, slot, event: event.clone(), progress };
            drop(body);
            attempt.run().await
        }
        None => {
            desk.run_at(slot, unix_ms() + SETBACK.as_millis() as u64);
            End::Done
        }
    };
    desk.ledger.borrow_mut().set_running(slot, false);
    end
}

struct Attempt<'a> {
    desk: &'a Desk,
    slot: Slot,
    event: Event,
    progress: Progress,
}

impl Attempt<'_> {
    async fn run(&self) -> End {
        let mirror = &self.desk.services.mirror;
        let mut terms = policy::terms(&mirror.catalog(), &self.event);
        if terms.is_none() {
            let Ok(catalog) = mirror.catch_up().await else { return End::Unavailable };
            terms = policy::terms(&catalog, &self.event);
        }
        let Some(terms) = terms else {
            return self.give_up(Cause::FunctionGone, &EventPolicy::default(), None).await;
        };
        if let Some(cause) = policy::reason_not_to_run(&self.event, &self.progress, &terms.policy, unix_ms())
        {
            return self.give_up(cause, &terms.policy, None).await;
        }
        match self.invoke(terms.partition, terms.timeout).await {
            Ok(answer) => self.settle(&answer, &terms.policy).await,
            Err(InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit) => {
                count("throttled", End::Throttled)
            }
            // "Not found" too: the owner may be behind the catalog, which will tell us if it is so.
            Err(_) => count("unavailable", End::Unavailable),
        }
    }

    async fn invoke(&self, partition: PartitionId, run_timeout: Duration) -> Result<Answer, InvokeError> {
        let Event { id, target, trace, payload, .. } = &self.event;
        let invocation = Invocation {
            request_id: *id,
            qualifier: target.qualifier.clone(),
            trace: trace.clone(),
            payload: payload.clone(),
            ..Invocation::default()
        };
        let (invoker, pass) = (&self.desk.services.invoker, Pass::default());
        let mut answer =
            pin!(invoker.invoke(partition, target, &pass, &invocation, Instant::now(), run_timeout));
        if let Ok(answer) = timeout(LONG_RUN, &mut answer).await {
            return answer;
        }
        let ends_by = unix_ms() + (run_timeout + TIMEOUT_MARGIN).as_millis() as u64;
        self.note(|progress| progress.not_before_unix_ms = ends_by);
        answer.await.inspect_err(|_| self.note(|progress| progress.not_before_unix_ms = 0))
    }

    async fn settle(&self, answer: &Answer, policy: &EventPolicy) -> End {
        let attempts = self.progress.attempts.saturating_add(1);
        match answer.outcome.ending {
            Ending::Success => {
                self.pass_on(policy, Report { failure: None, attempts, answer: Some(answer) }).await;
                self.desk.ledger.borrow_mut().finish(self.slot);
                count("succeeded", End::Done)
            }
            Ending::PlatformError => {
                self.retry(self.progress.attempts, SETBACK);
                count("interrupted", End::Done)
            }
            Ending::FunctionError => {
                match policy::retry_wait(policy, attempts, &self.desk.services.config.settings) {
                    Some(wait) => {
                        self.retry(attempts, wait);
                        count("failed", End::Done)
                    }
                    None => self.give_up(Cause::RetriesExhausted, policy, Some(answer)).await,
                }
            }
        }
    }

    fn retry(&self, attempts: u8, wait: Duration) {
        let due = unix_ms() + wait.as_millis() as u64;
        self.note(|progress| (progress.attempts, progress.not_before_unix_ms) = (attempts, due));
        self.desk.run_at(self.slot, due);
    }

    async fn give_up(&self, cause: Cause, policy: &EventPolicy, answer: Option<&Answer>) -> End {
        let attempts = self.progress.attempts.saturating_add(answer.is_some().into());
        if cause != Cause::RecursiveLoop {
            self.pass_on(policy, Report { failure: Some(cause), attempts, answer }).await;
        }
        let start =
            |error: &[u8]| String::from_utf8_lossy(&error[..error.len().min(ERROR_BYTES)]).into_owned();
        let failure = Failure { cause, error: answer.map(|answer| start(&answer.outcome.payload)) };
        self.note(|progress| (progress.attempts, progress.failure) = (attempts, Some(Box::new(failure))));
        count("dead", End::Done)
    }

    /// The destination's event is stored before this one is let go, so a crash can't lose it.
    async fn pass_on(&self, policy: &EventPolicy, report: Report<'_>) {
        let services = &self.desk.services;
        let Some(event) = report.for_destination(&self.event, policy, &services.config.topology.region)
        else {
            return;
        };
        while services.queue.store(event.clone()).await.is_err() {
            sleep(SETBACK).await;
        }
    }

    fn note(&self, change: impl FnOnce(&mut Progress)) {
        self.desk.ledger.borrow_mut().progress(self.slot, change);
    }
}

fn count(result: &'static str, end: End) -> End {
    metrics::counter!("lanternfish_event_attempts_total", "result" => result).increment(1);
    end
}
