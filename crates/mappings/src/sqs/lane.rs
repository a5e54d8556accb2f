//! One run's worth of an SQS mapping's concurrency.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use event_source::{Delivery, extending};
use invoker::lineage::Lineage;
use model::{Answer, InvokeError};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::client::{Client, Message, Received, Refusal, Results};
use super::{MAX_VISIBILITY_S, Queue};
use crate::batch::{self, MAX_RECORDS_BYTES, Pending};
use crate::lanes::LanePermit;
use crate::orphans;
use crate::poller::{Backoff, Event};
use crate::status::Part;
use crate::tuning::{
    DRAIN_TIMEOUT, REFRESH_INTERVAL, SQS_LONG_POLL_S, SQS_MAX_RETRY_TIME, SQS_MIN_HOLD, SQS_MIN_RETRY_TIME,
};

/// SQS's limit on the messages of one call.
const AT_ONCE: usize = 10;

pub struct Lane {
    queue: Rc<Queue>,
    permit: LanePermit,
    client: Client,
    pending: Pending<Receipt>,
    /// The handles of messages that wait for the filters to be confirmed.
    unfiltered: Vec<String>,
    /// When the first of all those messages was asked for.
    received_at: Instant,
    /// When it can be received by another.
    hidden_until: Instant,
}

struct Receipt {
    id: String,
    handle: String,
    /// Only in a FIFO queue.
    group: Option<String>,
    is_repeat: bool,
    lineage: Lineage,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Record<'a> {
    #[serde(flatten)]
    message: &'a Message,
    event_source: &'static str,
    #[serde(rename = "eventSourceARN")]
    event_source_arn: &'a str,
    aws_region: &'a str,
}

impl Lane {
    /// Unless the mapping has all that it may.
    pub fn start(queue: &Rc<Queue>) {
        if let Some(permit) = queue.poller.try_take_lane(0, queue.max_lanes()) {
            queue.receivers.update(|receivers| receivers + 1);
            let lane = Self {
                queue: queue.clone(),
                permit,
                client: Client::new(queue.poller.clone()),
                pending: queue.poller.pending(),
                unfiltered: Vec::new(),
                received_at: Instant::now(),
                hidden_until: Instant::now(),
            };
            queue.poller.spawn(lane.run());
        }
    }

    async fn run(mut self) {
        let (queue, mut backoff) = (self.queue.clone(), Backoff::default());
        let poller = &queue.poller;
        loop {
            poller.until_room(&self.pending.held).await;
            match self.gather().await {
                Ok(()) => backoff = Backoff::default(),
                Err(error) => poller.status.broker_failed(Part::Read(0), &error),
            }
            let is_idle = self.pending.is_empty();
            if is_idle && queue.receivers.get() == 1 && self.may_receive() {
                // A server may fail, or ignore the time that it was told to wait.
                poller.pause(backoff.next()).await;
                continue;
            }
            queue.receivers.update(|receivers| receivers - 1);
            if !is_idle && poller.is_running() {
                let wanted = if self.pending.is_full(&poller.spec().mapping) {
                    queue.wanted_receivers.get()
                } else {
                    1
                };
                (queue.receivers.get()..wanted).take(2).for_each(|_| Self::start(&queue));
            }
            self.run_pending().await;
            if !self.may_receive()
                || queue.receivers.get() >= if is_idle { 1 } else { 2 * queue.wanted_receivers.get() }
            {
                break;
            }
            queue.receivers.update(|receivers| receivers + 1);
        }
    }

    fn may_receive(&self) -> bool {
        self.queue.poller.is_running() && self.permit.is_within(self.queue.max_lanes())
    }

    /// Until the batch is full, or its window has passed since its first message.
    async fn gather(&mut self) -> Result<()> {
        let (poller, mut opened) = (self.queue.poller.clone(), None::<Instant>);
        let window = || poller.spec().mapping.window();
        while self.may_receive() && !self.pending.is_full(&poller.spec().mapping) {
            let left = opened.map(|opened| window().saturating_sub(opened.elapsed()));
            let wait_s =
                left.map_or(SQS_LONG_POLL_S, |left| (left.as_secs_f64().ceil() as u64).min(SQS_LONG_POLL_S));
            // The window may have been made longer.
            if let Some(left) = left.filter(|left| self.time_hidden() < *left + SQS_MIN_HOLD / 2) {
                self.extend(left + self.queue.visibility().step()).await;
            }
            let count =
                self.receive(wait_s, self.queue.visibility().at_receive(left.unwrap_or_else(window))).await?;
            if self.pending.is_empty() {
                if count == 0 {
                    break;
                }
                continue;
            }
            if opened.get_or_insert_with(Instant::now).elapsed() >= window() || !self.pending.held.has_room()
            {
                break;
            }
        }
        Ok(())
    }

    /// Returns how many messages came, filtered out or not.
    async fn receive(&mut self, wait_s: u64, hold: Duration) -> Result<usize> {
        let (queue, asked) = (self.queue.clone(), Instant::now());
        let wanted = (queue.poller.spec().mapping.batch_size as usize)
            .saturating_sub(self.pending.len())
            .clamp(1, AT_ONCE);
        let hold = hold.min(Duration::from_secs(MAX_VISIBILITY_S));
        let request = json!({
            "QueueUrl": queue.url,
            "MaxNumberOfMessages": wanted,
            "WaitTimeSeconds": wait_s,
            "VisibilityTimeout": hold.as_secs(),
            "AttributeNames": ["All"],
            "MessageAttributeNames": ["All"],
        });
        queue.poller.receives.update(|count| count + 1);
        let received = self.client.call::<Received>("ReceiveMessage", &request).await;
        queue.poller.receives.update(|count| count - 1);
        let messages = received?.messages.unwrap_or_default();
        let count = messages.len();
        ensure!(count <= wanted, "the queue sent more messages than it was asked for");
        queue.poller.status.succeeded(Part::Read(0));
        // This process may have been paused with the answer on its way.
        let hidden_until = self.client.answered_at.min(asked + Duration::from_secs(wait_s)) + hold;
        if self.pending.is_empty() {
            (self.received_at, self.hidden_until) = (asked, hidden_until);
        } else if count > 0 {
            self.hidden_until = self.hidden_until.min(hidden_until);
        }
        if count > 0 {
            queue.note_transfer(self.client.answered_at.elapsed());
            self.filter(messages).await?;
            self.note_if_late();
        }
        Ok(count)
    }

    /// Adds the messages that pass to the batch, and deletes the others.
    async fn filter(&mut self, messages: Vec<Message>) -> Result<()> {
        let (queue, mut unwanted, mut too_large) = (self.queue.clone(), Vec::new(), None);
        let mut held = queue.poller.budget.hold();
        held.set(messages.iter().map(|it| it.body.len()).sum());
        self.unfiltered = messages.iter().map(|it| it.receipt_handle.clone()).collect();
        let spec = self.keep_hidden(queue.poller.current_spec()).await;
        let unfiltered = std::mem::take(&mut self.unfiltered);
        let Some(spec) = spec else {
            self.give_back(unfiltered).await;
            return Ok(());
        };
        for message in messages {
            let (event_source_arn, aws_region) = (&*queue.arn, &*queue.name.region);
            let record = Record { message: &message, event_source: "aws:sqs", event_source_arn, aws_region };
            let json = serde_json::to_string(&record)?;
            let group = message.attributes.get("MessageGroupId").filter(|_| queue.name.is_fifo()).cloned();
            let is_repeat =
                message.attributes.get("ApproximateReceiveCount").is_none_or(|count| count != "1");
            let lineage =
                message.attributes.get("AWSTraceHeader").map(|it| Lineage::of(it)).unwrap_or_default();
            let receipt =
                Receipt { id: message.message_id, handle: message.receipt_handle, group, is_repeat, lineage };
            match spec.filters.pass_message(&json, &message.body) {
                false => unwanted.push(receipt.handle),
                true if json.len() >= MAX_RECORDS_BYTES => too_large = Some(receipt.id),
                // It must not overtake that one.
                true if too_large.is_some() && queue.name.is_fifo() => {}
                true => self.pending.push(receipt, &json),
            }
        }
        drop(held);
        self.change(unwanted, Change::Delete).await;
        too_large.map_or(Ok(()), |id| Err(anyhow!("message {id} is too large for an invoke")))
    }

    /// Giving a message back uses up one of its receives. So a batch whose function has no room waits here, hidden, and a
    /// lane whose poller has stopped still runs what it holds.
    async fn run_pending(&mut self) {
        let (poller, mut backoff, mut failing_since) = (self.queue.poller.clone(), Backoff::default(), None);
        if self.queue.name.is_fifo() && self.pending.ids().any(|it| it.is_repeat) {
            // A lost dispatcher's run may still have these messages.
            let cause = "a FIFO group waits for the runs from before a dispatcher was lost";
            if !self.keep_hidden(poller.status.waiting(cause, orphans::outwait(&poller))).await {
                return self.give_back_all().await;
            }
        }
        while !self.pending.is_empty() {
            let Some(admission) = self.keep_hidden(poller.admit()).await else { break };
            // Another may have received them too. In a standard queue that costs a repeat, where letting go may cost their only run.
            if self.time_hidden().is_zero() && (self.queue.name.is_fifo() || !poller.is_running()) {
                break;
            }
            self.hide_for_run().await;
            let (most, lineage) = self.next_batch();
            let (payload, count) = self.pending.event(most, r#"{"Records":"#, "}");
            let (is_fifo, hidden_until) = (self.queue.name.is_fifo(), self.hidden_until);
            let may_start = || !is_fifo || Instant::now() < hidden_until;
            if let Err(error) = poller
                .deliver(
                    admission,
                    Event { payload, lineage: Some(&lineage) },
                    &may_start,
                    Batch { lane: self, count, reports_items: poller.reports_items() },
                )
                .await
            {
                poller.status.not_run(0, error);
                let is_throttled = matches!(
                    error,
                    InvokeError::FunctionAtLimit | InvokeError::TenantAtLimit | InvokeError::OutOfCapacity
                );
                if !is_throttled
                    && !poller.is_running()
                    && failing_since.get_or_insert_with(Instant::now).elapsed() >= DRAIN_TIMEOUT
                {
                    break;
                }
                self.keep_hidden(sleep(backoff.next())).await;
            }
        }
        self.give_back_all().await;
    }

    /// How many of the first messages may run together, and the lineage that their run carries on.
    ///
    /// A run has one count of its function's runs. With a batch's highest, sound chains would inherit from one another until they
    /// were stopped, and with its lowest a loop would hide among new messages. So only those with the same count run together.
    fn next_batch(&mut self) -> (usize, Lineage) {
        let spec = self.queue.poller.spec();
        let runs = |it: &Receipt| (!spec.allows_recursion).then(|| it.lineage.runs_of(&spec.target.function));
        if !self.queue.name.is_fifo() {
            self.pending.sort_by_key(runs);
        }
        let first = self.pending.ids().next().map(runs);
        let alike = self.pending.ids().take(spec.mapping.batch_size as usize);
        let alike: Vec<_> = alike.take_while(|it| Some(runs(it)) == first).map(|it| &it.lineage).collect();
        (alike.len(), alike.into_iter().min_by_key(|it| it.runs()).cloned().unwrap_or_default())
    }

    /// The last change before the handler has the receipts. The key may not allow it, and a run can do without. So it is neither
    /// tried again nor reported.
    async fn hide_for_run(&mut self) {
        let left = self.time_hidden();
        let Some(time) = self.queue.visibility().before_run(left).filter(|_| !left.is_zero()) else { return };
        let until = Instant::now() + time;
        self.hidden_until = self.hidden_until.min(until);
        for some in handles(self.pending.ids()).chunks(AT_ONCE) {
            let results = self.call(some, Change::Hide(time)).await;
            if !results.is_ok_and(|it| it.failed.is_none_or(|failed| failed.is_empty())) {
                return;
            }
        }
        self.hidden_until = until;
    }

    async fn give_back_all(&mut self) {
        let left = self.pending.take(self.pending.len());
        self.give_back(handles(&left)).await;
    }

    async fn keep_hidden<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let time = self.queue.visibility().step();
        extending(&mut Batch { lane: self, count: 0, reports_items: false }, time, wait).await
    }

    fn time_hidden(&self) -> Duration {
        self.hidden_until.saturating_duration_since(Instant::now())
    }

    async fn extend(&mut self, time: Duration) {
        self.note_if_late();
        let (until, handles) =
            (Instant::now() + time, [handles(self.pending.ids()), self.unfiltered.clone()].concat());
        if self.change(handles, Change::Hide(time)).await {
            self.note_if_late();
            self.hidden_until = until;
        }
    }

    /// A lane acts when half of the time is left, so it has been held up if there is much less.
    fn note_if_late(&self) {
        if self.time_hidden() < SQS_MIN_HOLD / 8 {
            self.queue.late_at.set(Some(Instant::now()));
        }
    }

    async fn give_back(&mut self, handles: Vec<String>) {
        if !self.time_hidden().is_zero() {
            self.change(handles, Change::Hide(Duration::ZERO)).await;
        }
    }

    /// Each message succeeds or fails alone. Says whether any has succeeded, and none is left that still could.
    async fn change(&mut self, mut handles: Vec<String>, change: Change) -> bool {
        let (poller, mut backoff) = (self.queue.poller.clone(), Backoff::default());
        let retry_until = Instant::now() + self.time_hidden().clamp(SQS_MIN_RETRY_TIME, SQS_MAX_RETRY_TIME);
        let report = |error: &anyhow::Error| {
            poller.status.failed(Part::Receipts, &format!("{error:#}"), Some(2 * REFRESH_INTERVAL))
        };
        let (count, mut changed) = (handles.len(), 0);
        while !handles.is_empty() {
            let some: Vec<_> = handles.drain(..handles.len().min(AT_ONCE)).collect();
            let again = match self.call(&some, change).await {
                Ok(Results { failed }) => {
                    let failed = failed.unwrap_or_default();
                    changed += some.len().saturating_sub(failed.len());
                    failed.first().inspect(|it| report(&anyhow!("{}: {}", change.operation(), it.code)));
                    let may_succeed =
                        |index: usize| failed.iter().any(|it| !it.sender_fault && it.id == index.to_string());
                    some.into_iter()
                        .enumerate()
                        .filter(|(index, _)| may_succeed(*index))
                        .map(|(_, it)| it)
                        .collect()
                }
                Err(error) => {
                    metrics::counter!("lanternfish_mapping_broker_errors_total").increment(1);
                    report(&error);
                    if Refusal::is_final(&error) { Vec::new() } else { some }
                }
            };
            if !again.is_empty() {
                let Some(left) = retry_until.checked_duration_since(Instant::now()) else { return false };
                sleep(backoff.next().min(left)).await;
                handles.splice(..0, again);
            }
        }
        if changed > 0 && changed == count {
            poller.status.succeeded(Part::Receipts);
        }
        changed > 0
    }

    async fn call(&mut self, handles: &[String], change: Change) -> Result<Results> {
        // SQS's limit counts from the receive.
        let most_s = MAX_VISIBILITY_S.saturating_sub(self.received_at.elapsed().as_secs() + 2);
        let entry = |(index, handle): (usize, &String)| {
            let mut entry = json!({ "Id": index.to_string(), "ReceiptHandle": handle });
            if let Change::Hide(time) = change {
                entry["VisibilityTimeout"] = (time.as_secs_f64().ceil() as u64).min(most_s).into();
            }
            entry
        };
        let entries = Value::from_iter(handles.iter().enumerate().map(entry));
        self.client.call(change.operation(), &json!({ "QueueUrl": self.queue.url, "Entries": entries })).await
    }
}

#[derive(Clone, Copy)]
enum Change {
    /// What can't be deleted runs again.
    Delete,
    /// From now, for this long.
    Hide(Duration),
}

impl Change {
    fn operation(self) -> &'static str {
        match self {
            Self::Delete => "DeleteMessageBatch",
            Self::Hide(_) => "ChangeMessageVisibilityBatch",
        }
    }
}

fn handles<'a>(receipts: impl IntoIterator<Item = &'a Receipt>) -> Vec<String> {
    receipts.into_iter().map(|receipt| receipt.handle.clone()).collect()
}

/// The first of a lane's messages, while they run. With a `count` of 0, all of them wait.
struct Batch<'a> {
    lane: &'a mut Lane,
    count: usize,
    reports_items: bool,
}

impl Delivery for Batch<'_> {
    type Outcome = Result<(), InvokeError>;

    fn extend_after(&self) -> Duration {
        let left = self.lane.time_hidden();
        let after = match self.count {
            // What has become visible may be another's by now.
            _ if left.is_zero() => Duration::MAX,
            0 => left / 2,
            _ => self.lane.queue.visibility().extend_run_after(left),
        };
        after.max(SQS_MIN_HOLD / 10)
    }

    /// Not for all the time that a run may take, since a message that fails stays hidden for as long.
    async fn extend(&mut self, _: Duration) {
        self.lane.extend(self.lane.queue.visibility().step()).await;
    }

    async fn settle(self, answer: Answer) -> Self::Outcome {
        let ran = self.lane.pending.ids().take(self.count);
        let places: HashMap<_, _> = ran.enumerate().map(|(place, it)| (it.id.as_str(), place)).collect();
        let reports_items = self.reports_items || self.lane.queue.poller.reports_items();
        let failures =
            batch::failures(&answer.outcome, reports_items, |id: String| places.get(&*id).copied());
        self.finish(failures).await;
        Ok(())
    }

    /// As on Lambda, messages that are stopped as a loop fail, and so reach the queue's dead letters.
    async fn release(self, error: InvokeError) -> Self::Outcome {
        if error != InvokeError::RecursiveLoop {
            return Err(error);
        }
        self.finish(Err(error.to_string())).await;
        Ok(())
    }
}

impl Batch<'_> {
    /// What failed is left alone. It comes back when its time is up, and the queue's own redrive policy dead-letters it.
    async fn finish(self, failures: Result<Vec<usize>, String>) {
        let (poller, lane) = (self.lane.queue.poller.clone(), self.lane);
        let ran = lane.pending.take(self.count);
        let failed_ids: Option<HashSet<_>> =
            failures.as_ref().ok().map(|places| places.iter().map(|place| ran[*place].id.clone()).collect());

        // What follows a failure in its FIFO group must run again after it.
        let mut failed_groups = HashSet::new();
        let has_failed = |receipt: &Receipt| {
            let has_failed = failed_ids.as_ref().is_none_or(|ids| ids.contains(&receipt.id))
                || receipt.group.as_ref().is_some_and(|group| failed_groups.contains(group));
            failed_groups.extend(receipt.group.clone().filter(|_| has_failed));
            has_failed
        };
        let (failed, succeeded): (Vec<_>, Vec<_>) = ran.into_iter().partition(has_failed);
        let error = failures.as_ref().err().map_or(batch::SOME_FAILED, String::as_str);
        poller.status.ran(0, succeeded.len(), failed.len(), error);
        // A group that fails is held up, however the others do, unless the queue dead-letters its message.
        let part = |group: &String| Part::FifoGroup(crc32c::crc32c(group.as_bytes()) as u8);
        succeeded.iter().flat_map(|it| &it.group).for_each(|group| poller.status.succeeded(part(group)));
        let until_retried = lane.time_hidden() + lane.received_at.elapsed() + REFRESH_INTERVAL;
        failed_groups.iter().for_each(|group| poller.status.failed(part(group), error, Some(until_retried)));
        if !failed_groups.is_empty() {
            lane.pending.take(lane.pending.len());
        }
        lane.change(handles(&succeeded), Change::Delete).await;
        lane.note_if_late();
    }
}
