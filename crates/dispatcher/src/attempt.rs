//! One try at running one event, and what follows from it.

use std::cell::Cell;
use std::time::Duration;

use event_log::{BacklogLimits, Failure, Progress, Record, Slot, Written};
use event_source::{Delivery, Run, deliver};
use model::{
    Answer, AuthContext, Cause, Event, EventPolicy, EventTerms, FunctionId, Invocation, InvokeError,
    PartitionId, Qualifier, Target,
};
use tokio::time::{sleep, timeout};

use crate::Services;
use crate::bodies::{adopt, load_event};
use crate::destination::{NO_FUNCTION, Report};
use crate::policy::{self, Failed, Terms};
use crate::processor::ShardProcessor;
use crate::schedule::End;

/// A run that lasts this long is noted in the log, so that no other dispatcher starts the event again
/// before the run must have ended.
pub const LONG_RUN: Duration = Duration::from_millis(300);
const AUTHORIZE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for a partition to fail over.
const OWNER_TIMEOUT: Duration = Duration::from_secs(8);
/// The wait after the stores failed to give an event or to take a record.
const STORE_RETRY: Duration = Duration::from_secs(1);
/// How often a record whose write was not confirmed is looked at.
const UNCONFIRMED_POLL: Duration = Duration::from_millis(250);
/// A dead letter that took over twice its weight would look like garbage, and be compacted for ever.
const ERROR_BYTES: usize = 512;
/// Events that failed together are not retried together, and none early.
const RETRY_JITTER: std::ops::Range<f64> = 1.0..1.1;

pub async fn attempt(processor: &ShardProcessor, slot: Slot) -> End {
    let Some(progress) = processor.ledger.borrow().waiting(slot).map(|event| event.progress.clone()) else {
        return End::Done;
    };
    if progress.not_before_unix_ms > processor.now_ms() {
        processor.run_at(slot, progress.not_before_unix_ms);
        return End::Done;
    }
    processor.ledger.borrow_mut().set_running(slot, true);
    let end = match load_event(processor, slot).await {
        Some(event) => {
            let attempt = Attempt { processor, slot, event, revision: progress.revision.into(), progress };
            let end = attempt.run().await;
            if end == End::Done && attempt.is_superseded() && processor.ledger.borrow().event(slot).is_some()
            {
                // The ledger does not schedule an event whose progress changes while it runs.
                processor.run_at(slot, 0);
            }
            end
        }
        None => {
            processor.run_at(slot, processor.now_ms() + STORE_RETRY.as_millis() as u64);
            End::Done
        }
    };
    processor.ledger.borrow_mut().set_running(slot, false);
    end
}

/// Waits until a record whose write was not confirmed has been copied to a majority of the stores, or has run. Full stores
/// get room only when events finish, so the record runs from memory meanwhile. Its event is still on disk.
async fn until_safe(processor: &ShardProcessor, slot: Slot, batch: &Record) {
    let _pinned = adopt(processor, batch);
    while !processor.ledger.borrow().is_safe(slot) {
        sleep(UNCONFIRMED_POLL).await;
        // On its event's turn, since events that wait here may hold all the tenant's turns.
        if processor.is_working() {
            Box::pin(attempt(processor, slot)).await;
        }
    }
    // The schedule may have passed it over while it was being tried here.
    processor.run_at(slot, 0);
}

struct Attempt<'a> {
    processor: &'a ShardProcessor,
    slot: Slot,
    event: Event,
    progress: Progress,
    /// That of `progress`, or of this attempt's latest note.
    revision: Cell<u32>,
}

/// An event of our own log, while it runs.
struct LoggedEvent<'a> {
    attempt: &'a Attempt<'a>,
    terms: Terms,
    pass: &'a AuthContext,
    /// By how long, the last time.
    extended: Option<Duration>,
}

impl Delivery for LoggedEvent<'_> {
    type Outcome = End;

    fn extend_after(&self) -> Duration {
        self.extended.map_or(LONG_RUN, |time| time - STORE_RETRY)
    }

    async fn extend(&mut self, time: Duration) {
        self.extended = Some(time);
        self.attempt.note(|progress| progress.not_before_unix_ms = self.attempt.time_in(time));
    }

    fn time_left(&self, timeout: Duration) -> Duration {
        let Attempt { processor, slot, .. } = self.attempt;
        let noted = processor.ledger.borrow().event(*slot).map_or(0, |it| it.progress.not_before_unix_ms);
        self.extended.map_or(timeout, |_| Duration::from_millis(noted.saturating_sub(processor.now_ms())))
    }

    async fn settle(self, answer: Answer) -> End {
        let Self { attempt, terms, pass, .. } = self;
        let later = timeout(OWNER_TIMEOUT, attempt.terms_after(&answer, terms.partition, pass)).await;
        // Without those the function is gone, the tenant suspended, or the partition down.
        let terms = match later.ok().flatten() {
            Some(EventTerms { policy, role, dead_letter_target, .. }) => {
                Terms { policy, role, dead_letter_target, ..terms }
            }
            None => terms,
        };
        attempt.settle(&answer, &terms).await
    }

    async fn release(self, error: InvokeError) -> End {
        if self.extended.is_some() {
            self.attempt.note(|progress| progress.not_before_unix_ms = 0);
        }
        not_started(error)
    }
}

impl Attempt<'_> {
    async fn run(&self) -> End {
        let mirror = &self.processor.services.mirror;
        if mirror.catalog().is_being_restored {
            return End::Unavailable;
        }
        // The owner checks this too, since our catalog may not yet know that the function was replaced.
        let pass = AuthContext {
            function: self.progress.redriven_to.or(self.event.function_id),
            ..AuthContext::default()
        };
        let mut partition = policy::partition(&mirror.catalog(), &self.event, &pass);
        if partition.is_none() {
            let Ok(catalog) = mirror.catch_up().await else { return End::Unavailable };
            partition = policy::partition(&catalog, &self.event, &pass);
        }
        let Some(partition) = partition else {
            return self.keep_as_dead_letter(self.progress.clone(), Cause::FunctionGone, None);
        };
        let is_in_loop = policy::is_record_in_loop(&self.event, &self.progress);
        let terms = match self.terms(partition, &AuthContext { is_in_loop, ..pass.clone() }).await {
            Ok(terms) => terms,
            Err(InvokeError::RecursiveLoop) => {
                return self.keep_as_dead_letter(self.progress.clone(), Cause::RecursiveLoop, None);
            }
            Err(error) => return not_started(error),
        };
        let now_ms = self.processor.services.queue.clock.now_at_least();
        if let Some(cause) = policy::reason_not_to_run(&self.event, &self.progress, &terms, now_ms) {
            return self.give_up(self.progress.clone(), cause, &terms, None).await;
        }
        let has_destination = terms.policy.on_success.is_some() || terms.policy.on_failure.is_some();
        if has_destination && self.has_no_room_for_record() {
            return count("throttled", End::Throttled);
        }
        let Event { id, target, trace, payload, .. } = &self.event;
        let invocation = Invocation {
            request_id: *id,
            qualifier: target.qualifier.clone(),
            trace: trace.clone(),
            payload: payload.clone(),
            ..Invocation::default()
        };
        let is_gone = &|| policy::function_named(&self.processor.services.mirror.catalog(), target).is_none();
        let run = Run {
            partition,
            target,
            pass: &pass,
            invocation,
            timeout: terms.timeout,
            may_start: &|| true,
            is_gone,
        };
        let delivery = LoggedEvent { attempt: self, terms, pass: &pass, extended: None };
        deliver(&self.processor.services.invoker, run, delivery).await
    }

    /// Asks the owner, since our catalog may lack a change that has been acknowledged.
    async fn terms(&self, partition: PartitionId, pass: &AuthContext) -> Result<Terms, InvokeError> {
        let terms = timeout(AUTHORIZE_TIMEOUT, self.ask_owner(partition, &self.event.target, pass));
        let terms = terms.await.unwrap_or(Err(InvokeError::Unavailable))?;
        Ok(Terms::new(partition, terms))
    }

    /// The policy may have changed during the run, and so may the version that an alias leads to.
    async fn terms_after(
        &self,
        answer: &Answer,
        partition: PartitionId,
        pass: &AuthContext,
    ) -> Option<EventTerms> {
        let terms = self.ask_owner(partition, &self.event.target, pass).await.ok()?;
        if terms.policy_of.is_none_or(|version| version == answer.version) {
            return Some(terms);
        }
        let ran = Target { qualifier: Some(Qualifier::Version(answer.version)), ..self.event.target.clone() };
        self.ask_owner(partition, &ran, pass).await.ok()
    }

    async fn ask_owner(
        &self,
        partition: PartitionId,
        target: &Target,
        pass: &AuthContext,
    ) -> Result<EventTerms, InvokeError> {
        self.processor.services.invoker.event_terms(partition, target, pass, self.event.id.seed()).await
    }

    async fn settle(&self, answer: &Answer, terms: &Terms) -> End {
        let mut progress = self.progress.clone();
        let Some(failed) = Failed::of(&answer.outcome, terms.timeout) else {
            progress.attempts = progress.attempts.saturating_add(1);
            let report = Report { failure: None, runs: progress.runs(), answer: Some(answer) };
            if let Err(cause) = self.pass_on(terms, report).await {
                return self.keep_as_dead_letter(progress, cause, None);
            }
            self.processor.ledger.borrow_mut().finish(self.slot);
            return count("succeeded", End::Done);
        };
        match failed.count(&mut progress, &terms.policy, &self.processor.services.config.settings) {
            Ok(wait) => {
                let due = self.time_in(wait.mul_f64(rand::random_range(RETRY_JITTER)));
                self.save(Progress { not_before_unix_ms: due, ..progress });
                self.processor.run_at(self.slot, due);
                count(if failed == Failed::Function { "failed" } else { "interrupted" }, End::Done)
            }
            Err(cause) => self.give_up(progress, cause, terms, Some(answer)).await,
        }
    }

    async fn give_up(&self, progress: Progress, cause: Cause, terms: &Terms, answer: Option<&Answer>) -> End {
        if cause != Cause::RecursiveLoop && !self.is_superseded() {
            // If the record is refused, the dead letter still holds the event and its error.
            let report = || Report { failure: Some(cause), runs: progress.runs(), answer };
            _ = self.pass_on(terms, report()).await;
            if let Some(target) = terms.dead_letter_target.clone() {
                let policy = EventPolicy { on_failure: Some(*target), ..EventPolicy::default() };
                _ = self.pass_on(&Terms { policy, ..terms.clone() }, report()).await;
            }
        }
        self.keep_as_dead_letter(progress, cause, answer)
    }

    fn keep_as_dead_letter(&self, progress: Progress, cause: Cause, answer: Option<&Answer>) -> End {
        let failure = Failure { cause, error: answer.map(|answer| start_of(&answer.outcome.payload)) };
        self.save(Progress { failure: Some(Box::new(failure)), ..progress });
        count("dead", End::Done)
    }

    /// Stores the record for the destination, if there is one, before this event is let go, so that a crash
    /// can't lose it. Fails if the function's role forbids it, or there is no room for all of it.
    async fn pass_on(&self, terms: &Terms, report: Report<'_>) -> Result<(), Cause> {
        let services = &self.processor.services;
        let region = &services.config.topology.region;
        let now_ms = services.queue.clock.now_at_most();
        let Some((mut record, is_whole)) = report.for_destination(&self.event, &terms.policy, region, now_ms)
        else {
            return Ok(());
        };
        if let Some(role) = &terms.role
            && !self.may_invoke(role, &record.target).await
        {
            metrics::counter!("lanternfish_destination_records_refused_total").increment(1);
            return Err(Cause::DestinationDenied);
        }
        policy::count_in_chain(&self.event, &mut record);
        let (limits, shard_weight) = self.backlog();
        if !self.processor.ledger.borrow_mut().records.reserve(&record, limits, shard_weight) {
            metrics::counter!("lanternfish_destination_records_refused_total").increment(1);
            return Err(Cause::DestinationFull);
        }
        record.function_id = Some(self.function_named(&record.target, terms).await.unwrap_or(NO_FUNCTION));
        loop {
            match services.queue.store(record.clone()).await {
                Ok(Written::Confirmed) => break,
                Ok(Written::Unconfirmed(slot, batch)) => {
                    break until_safe(self.processor, slot, &batch).await;
                }
                Err(_) => sleep(STORE_RETRY).await,
            }
        }
        is_whole.then_some(()).ok_or(Cause::DestinationFull)
    }

    async fn may_invoke(&self, role: &str, Target { tenant, function, qualifier }: &Target) -> bool {
        let Services { config, invoker, mirror, .. } = &*self.processor.services;
        let catalog = mirror.current_for(*tenant, |home| invoker.account_revision(home, *tenant)).await;
        let arn = model::function_arn(&config.topology.region, *tenant, function, qualifier.as_ref());
        let source_arn =
            &model::unqualified_arn(&config.topology.region, *tenant, &self.event.target.function);
        let role = iam::Assumed { role_arn: role, source_arn };
        catalog.accounts.get(tenant).is_some_and(|account| iam::role_allows(account, role, iam::INVOKE, &arn))
    }

    /// Asks the owner, as a front-end does. Our own catalog is a safe fallback: at worst it names a function that
    /// has just been replaced, and the record becomes a dead letter.
    async fn function_named(&self, target: &Target, terms: &Terms) -> Option<FunctionId> {
        let Services { invoker, mirror, .. } = &*self.processor.services;
        match timeout(AUTHORIZE_TIMEOUT, invoker.authorize(terms.partition, target, &AuthContext::default()))
            .await
        {
            Ok(Ok(authorized)) => Some(authorized.function),
            _ => policy::function_named(&mirror.catalog(), target),
        }
    }

    /// Backpressure. A record that waits to be written is held in memory, together with the run's response.
    fn has_no_room_for_record(&self) -> bool {
        let (limits, shard_weight) = self.backlog();
        self.processor.services.queue.is_congested(self.event.target.tenant)
            || self.processor.ledger.borrow().records.should_delay(&self.event, limits, shard_weight)
    }

    /// The limits on backlogs, and the weight of all that this shard holds.
    fn backlog(&self) -> (BacklogLimits, u64) {
        (
            BacklogLimits::new(&self.processor.services.config.settings),
            self.processor.ledger.borrow().weight(),
        )
    }

    /// By the stores' clock, since another dispatcher may be the one to read it.
    fn time_in(&self, wait: Duration) -> u64 {
        self.processor.services.queue.clock.now() + wait.as_millis() as u64
    }

    fn save(&self, new: Progress) {
        self.note(|progress| *progress = Progress { revision: progress.revision, ..new });
    }

    fn note(&self, change: impl FnOnce(&mut Progress)) {
        if !self.is_superseded() {
            self.processor.ledger.borrow_mut().progress(self.slot, change);
            self.revision.set(self.revision.get().saturating_add(1));
        }
    }

    /// Whether another dispatcher has moved the event on, or the tenant has redriven it, since this attempt began.
    /// Only a success still counts then.
    fn is_superseded(&self) -> bool {
        self.processor
            .ledger
            .borrow()
            .event(self.slot)
            .is_none_or(|it| it.progress.revision != self.revision.get())
    }
}

fn not_started(error: InvokeError) -> End {
    match error {
        InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit | InvokeError::TenantSuspended => {
            count("throttled", End::Throttled)
        }
        // "Not found" too: the owner may be behind the catalog, which will tell us if it is so.
        _ => count("unavailable", End::Unavailable),
    }
}

fn count(result: &'static str, end: End) -> End {
    metrics::counter!("lanternfish_event_attempts_total", "result" => result).increment(1);
    end
}

/// It is cut twice, since each byte that is not UTF-8 becomes three.
fn start_of(error: &[u8]) -> String {
    let text = String::from_utf8_lossy(&error[..error.len().min(ERROR_BYTES)]);
    text[..text.floor_char_boundary(ERROR_BYTES)].to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_that_is_not_text_takes_no_more_room_than_one_that_is() {
        assert_eq!(start_of(&[b'x'; 2000]).len(), ERROR_BYTES);
        assert_eq!(start_of(&[0xff; 2000]), "\u{fffd}".repeat(ERROR_BYTES / 3));
    }
}
