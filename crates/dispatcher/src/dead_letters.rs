//! Listing, showing, redriving and purging. A dead letter is an event whose progress says that it
//! failed, so it has the same copies, and the same repair, as any other.

use std::ops::Bound;

use anyhow::{Context, Result, ensure};
use event_log::{
    Action, BatchId, Inquiry, LetterRef, Progress, Purpose, Record, Reply, Responder, Search, Slot, Writer,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::{Catalog, Cause, DeadLetter, DeadLetterPage, Qualifier, TenantId, TriggerStatus};

use crate::bodies::load_event;
use crate::ledger::{DeadKey, Ledger};
use crate::policy;
use crate::processor::ShardProcessor;

const PAGE: usize = 1000;
/// A search by function ends its page after this many dead letters, since it holds up the dispatcher's one thread.
const MAX_SEARCHED: usize = 20_000;
const INQUIRIES_AT_ONCE: usize = 8;
/// A redrive skips this many revisions, to outrank the few notes that a dispatcher may write about an earlier run when it
/// wakes from a pause.
const REDRIVE_LEAD: u32 = 64;

pub async fn answer_inquiries(processor: &ShardProcessor) {
    let inquiries = processor.services.bus.inquiries(processor.shard);
    let answer_one = |(inquiry, responder): (Inquiry, Responder)| async move {
        // Otherwise stay silent: control asks again, and another dispatcher may be the one to answer.
        if processor.is_working() && processor.ledger.borrow().is_complete() {
            responder.answer(answer(processor, inquiry).await.map_err(|error| format!("{error:#}"))).await;
        }
    };
    inquiries.for_each_concurrent(INQUIRIES_AT_ONCE, answer_one).await;
}

async fn answer(processor: &ShardProcessor, Inquiry { tenant, action }: Inquiry) -> Result<Reply> {
    match action {
        Action::List(search) => {
            // A tenant's deletion asks until its events have become dead letters, which they do only when they are due.
            let account = processor.services.mirror.catalog().accounts.get(&tenant).cloned();
            if account.is_some_and(|it| it.tenant.deletion.is_some() && it.functions.is_empty()) {
                processor.end_waits(tenant);
            }
            let (ledger, names) = (processor.ledger.borrow(), processor.services.replicas.names());
            let mut reply = select(&ledger, tenant, &search)?;
            reply.page.unread_stores = ledger.unread().map(|server| names[server].clone()).collect();
            Ok(reply)
        }
        Action::Show(id) => {
            let mut reply =
                select(&processor.ledger.borrow(), tenant, &Search { id: Some(id), ..Search::default() })?;
            // A record that was stored twice has two letters with one ID.
            reply.page.dead_letters.truncate(1);
            if let (Some(found), Some(letter)) = (reply.letters.first(), reply.page.dead_letters.first_mut())
            {
                letter.payload = Some(
                    payload(processor, found.slot).await.context("no store that is up has its payload")?,
                );
            }
            Ok(reply)
        }
        Action::Redrive { letters, to_new_function } => {
            // A redrive must know of a function that was created or deleted just before it.
            let catalog = processor.services.mirror.catch_up().await?;
            let (mut skipped, now_ms) = (0, processor.services.queue.clock.now_at_most());
            let redrive = |ledger: &mut Ledger, slot| {
                let note = redrive(ledger, slot, &catalog, to_new_function, now_ms);
                skipped += u64::from(note.is_none());
                note
            };
            let mut reply = change(processor, letters, redrive).await?;
            reply.page.skipped = skipped;
            Ok(reply)
        }
        Action::Triggers(keys) => {
            let of_timers = processor.ticker.statuses(tenant, &keys).await.into_iter().zip(&keys);
            let catalog = processor.services.mirror.catalog();
            let triggers = of_timers.map(|(status, key)| {
                let status = status.or_else(|| processor.pollers.status(tenant, key));
                let status = status.map(|it| processor.trigger_notes.complete(&catalog, tenant, key, it));
                TriggerStatus {
                    is_polling: processor.pollers.is_polling(tenant, key),
                    ..status.unwrap_or_default()
                }
            });
            Ok(Reply { triggers: triggers.collect(), ..Reply::default() })
        }
        Action::TopicEnds(mapping) => {
            let topic_ends = processor.pollers.topic_ends(tenant, *mapping).await.transpose()?;
            Ok(Reply { topic_ends, ..Reply::default() })
        }
        Action::Purge(letters) => change(processor, letters, |ledger, slot| Some(ledger.finish(slot))).await,
    }
}

async fn change(
    processor: &ShardProcessor,
    letters: Vec<LetterRef>,
    apply: impl FnMut(&mut Ledger, Slot) -> Option<Record>,
) -> Result<Reply> {
    let (reply, notes) = apply_to_unchanged(&mut processor.ledger.borrow_mut(), letters, apply)?;
    processor.stir();
    save(processor, processor.services.replicas.names().len(), &notes).await?;
    Ok(reply)
}

/// Leaves out the letters that have been purged or redriven since they were listed. Returns the notes that `apply` gave.
fn apply_to_unchanged(
    ledger: &mut Ledger,
    mut letters: Vec<LetterRef>,
    mut apply: impl FnMut(&mut Ledger, Slot) -> Option<Record>,
) -> Result<(Reply, Vec<Record>)> {
    let has_read_all = letters.iter().all(|letter| ledger.has_reached(letter.slot, letter.revision));
    ensure!(has_read_all, "the shard has just changed hands");
    let named = letters.len();
    letters.retain(|letter| {
        let revision = ledger.event(letter.slot).map(|event| event.progress.revision);
        revision.is_some_and(|revision| revision <= letter.revision.saturating_add(REDRIVE_LEAD))
    });
    let (came_too_late, mut notes) = (letters.len() < named, Vec::new());
    letters.retain(|letter| apply(ledger, letter.slot).map(|note| notes.push(note)).is_some());
    Ok((Reply { letters, came_too_late, ..Reply::default() }, notes))
}

fn select(ledger: &Ledger, tenant: TenantId, search: &Search) -> Result<Reply> {
    let Some(backlog) = ledger.backlog(tenant) else { return Ok(Reply::default()) };
    let after = search.next.as_deref().map(|token| parse_token(token).context("the token is not valid"));
    let after = after.transpose()?.map_or(Bound::Unbounded, Bound::Excluded);
    let with_id = backlog.dead.range((after, Bound::Unbounded));
    let mut with_id = with_id.filter(|(_, id, _)| search.id.is_none_or(|wanted| wanted == *id));
    let letter = |&(.., slot): &DeadKey| {
        let event = ledger.event(slot)?;
        let failure = event.progress.failure.as_ref()?;
        let qualifier = event.target.qualifier.as_ref().unwrap_or(&Qualifier::LATEST);
        let wanted = search.function.as_ref().is_none_or(|function| *function == event.target.function)
            && search.qualifier.as_ref().is_none_or(|wanted| wanted == qualifier);
        let letter = || DeadLetter {
            id: event.id,
            function: event.target.function.clone(),
            qualifier: event.target.qualifier.as_ref().map(ToString::to_string),
            accepted_unix_ms: event.accepted_unix_ms,
            attempts: event.progress.runs(),
            cause: failure.cause,
            error: failure.error.clone(),
            payload: None,
        };
        wanted.then(|| (LetterRef { slot, revision: event.progress.revision }, letter()))
    };
    let mut last_searched = None;
    let searched = with_id.by_ref().take(MAX_SEARCHED).inspect(|key| last_searched = Some(**key));
    let (letters, dead_letters) = searched.filter_map(letter).take(PAGE).unzip();
    let next = with_id.next().and(last_searched).map(token);
    let queued = backlog.events - backlog.dead.len() as u64;
    let page = DeadLetterPage { dead_letters, next, queued, ..DeadLetterPage::default() };
    Ok(Reply { page, letters, ..Reply::default() })
}

fn token((accepted_unix_ms, id, Slot { batch, index }): DeadKey) -> String {
    let BatchId { writer: Writer { started_unix_s, nonce }, number } = batch;
    format!("{accepted_unix_ms}.{id}.{started_unix_s}.{nonce}.{number}.{index}")
}

fn parse_token(token: &str) -> Option<DeadKey> {
    let [accepted_unix_ms, id, started_unix_s, nonce, number, index] =
        token.split('.').collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let writer = Writer { started_unix_s: started_unix_s.parse().ok()?, nonce: nonce.parse().ok()? };
    let slot = Slot { batch: BatchId { writer, number: number.parse().ok()? }, index: index.parse().ok()? };
    Some((accepted_unix_ms.parse().ok()?, id.parse().ok()?, slot))
}

/// Queues a dead letter again, with fresh counts. Returns `None`, and changes nothing, if its function has been
/// deleted, unless another has taken the name and the tenant has asked for that one.
fn redrive(
    ledger: &mut Ledger,
    slot: Slot,
    catalog: &Catalog,
    to_new_function: bool,
    now_ms: u64,
) -> Option<Record> {
    let event = ledger.event(slot)?;
    let current = policy::function_named(catalog, &event.target)?;
    // For an event that was stored without a function ID, the cause is all that there is to go by.
    let was_gone = event.progress.failure.as_ref().is_some_and(|it| it.cause == Cause::FunctionGone);
    let is_replaced = event.progress.redriven_to.or(event.function_id).map_or(was_gone, |id| id != current);
    if is_replaced && !to_new_function {
        return None;
    }
    let revision = event.progress.revision.saturating_add(REDRIVE_LEAD);
    let fresh =
        Progress { revision, redriven_unix_ms: now_ms, redriven_to: Some(current), ..Progress::default() };
    ledger.progress(slot, |progress| *progress = fresh)
}

async fn payload(processor: &ShardProcessor, slot: Slot) -> Option<String> {
    let event = load_event(processor, slot).await?;
    Some(String::from_utf8_lossy(&event.payload).into_owned())
}

/// The keepers would write these by and by, but the tenant is about to be told that it is done.
async fn save(processor: &ShardProcessor, servers: usize, changes: &[Record]) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let replicas = (0..servers).filter_map(|server| processor.replica(server));
    let writes: FuturesUnordered<_> =
        replicas.map(async |replica| replica.append(Purpose::Drain, changes).await).collect();
    let majority = servers / 2 + 1;
    let saved = writes.filter(|written| std::future::ready(written.is_ok())).take(majority).count().await;
    ensure!(saved == majority, "too few stores took the change, so it may not last");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use event_log::Failure;
    use model::Event;

    use super::*;
    use crate::ledger::Part;
    use crate::policy::tests::event;

    #[test]
    fn a_search_through_many_dead_letters_is_split_into_pages() {
        let failure = Some(Box::new(Failure { cause: Cause::RetriesExhausted, error: None }));
        let dead = Progress { revision: 1, failure, ..Progress::default() };
        let letter = |index: u16| (index, dead.clone(), Event { accepted_unix_ms: index.into(), ..event() });
        let mut letters: Vec<_> = (0..=MAX_SEARCHED as u16).map(letter).collect();
        letters[MAX_SEARCHED].2.target.function = "rare".into();
        let mut ledger = Ledger::new(1);
        ledger.read(0, 1, &Record::Batch(BatchId::default(), letters), Part::News, Instant::now());
        let search = |next| {
            let search = Search { function: Some("rare".into()), next, ..Search::default() };
            select(&ledger, event().target.tenant, &search).unwrap().page
        };

        let first = search(None);
        assert!(first.dead_letters.is_empty());
        let second = search(first.next);
        assert_eq!((second.dead_letters.len(), second.next), (1, None));
    }

    #[test]
    fn both_copies_of_a_record_that_was_stored_twice_are_listed() {
        let failure = Some(Box::new(Failure { cause: Cause::RetriesExhausted, error: None }));
        let (dead, record) = (Progress { revision: 1, failure, ..Progress::default() }, event());
        let mut ledger = Ledger::new(1);
        for number in [1, 2] {
            let batch = BatchId { number, ..BatchId::default() };
            let batch = Record::Batch(batch, vec![(0, dead.clone(), record.clone())]);
            ledger.read(0, number, &batch, Part::News, Instant::now());
        }

        let page = select(&ledger, record.target.tenant, &Search::default()).unwrap().page;

        assert_eq!((page.dead_letters.len(), page.queued), (2, 0));
    }
}
