//! Listing, showing, redriving and purging. A dead letter is an event whose progress says that it
//! failed, so it has the same copies, and the same repair, as any other.

use std::ops::Bound;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::{Catalog, Cause, DeadLetter, DeadLetterAction, DeadLetterPage, RequestId};
use store::nats::events::{Inquiry, Progress, Purpose, Record, Responder, Slot};
use wire::unix_ms;

use crate::bodies::load_event;
use crate::desk::Desk;
use crate::ledger::Ledger;
use crate::policy;

const PAGE: usize = 1000;
/// A search by function ends its page after this many dead letters, since it holds up the dispatcher's one thread.
const MAX_SEARCHED: usize = 20_000;
const INQUIRIES_AT_ONCE: usize = 8;

pub async fn answer_inquiries(desk: &Desk) {
    let inquiries = desk.services.bus.inquiries(desk.shard);
    let answer_one = |(inquiry, responder): (Inquiry, Responder)| async move {
        // Otherwise stay silent: control asks again, and another dispatcher may be the one to answer.
        if desk.is_working() && desk.ledger.borrow().is_complete() {
            responder.answer(answer(desk, &inquiry).await.map_err(|error| format!("{error:#}"))).await;
        }
    };
    inquiries.for_each_concurrent(INQUIRIES_AT_ONCE, answer_one).await;
}

async fn answer(desk: &Desk, inquiry: &Inquiry) -> Result<DeadLetterPage> {
    // A redrive must know of a function that was created or deleted just before it.
    let catalog = match inquiry.action {
        DeadLetterAction::Redrive => desk.services.mirror.catch_up().await?,
        _ => desk.services.mirror.catalog(),
    };
    let (slots, mut page) = select(&desk.ledger.borrow(), inquiry)?;
    let names = desk.services.replicas.names();
    page.unread_stores = desk.ledger.borrow().unread().map(|server| names[server].clone()).collect();
    let changes = match inquiry.action {
        DeadLetterAction::List => return Ok(page),
        DeadLetterAction::Show => {
            if let (Some(&slot), Some(letter)) = (slots.first(), page.dead_letters.first_mut()) {
                letter.payload =
                    Some(payload(desk, slot).await.context("no store that is up has its payload")?);
            }
            return Ok(page);
        }
        DeadLetterAction::Redrive => {
            let (mut ledger, mut changes) = (desk.ledger.borrow_mut(), Vec::new());
            let mut slots = slots.iter();
            page.dead_letters.retain(|_| {
                let change = slots.next().and_then(|&slot| redrive(&mut ledger, slot, &catalog, inquiry));
                page.skipped += u64::from(change.is_none());
                change.map(|change| changes.push(change)).is_some()
            });
            changes
        }
        DeadLetterAction::Purge => slots.iter().map(|&slot| desk.ledger.borrow_mut().finish(slot)).collect(),
    };
    desk.stir();
    save(desk, names.len(), &changes).await?;
    Ok(page)
}

fn select(ledger: &Ledger, inquiry: &Inquiry) -> Result<(Vec<Slot>, DeadLetterPage)> {
    let Some(backlog) = ledger.backlog(inquiry.tenant) else { return Ok(Default::default()) };
    let filter = &inquiry.filter;
    let after = filter.next.as_deref().map(|token| parse_token(token).context("the token is not valid"));
    let after = after.transpose()?.map_or(Bound::Unbounded, Bound::Excluded);
    let with_id = backlog.dead.range((after, Bound::Unbounded));
    let mut with_id = with_id.filter(|((_, id), _)| filter.id.is_none_or(|wanted| wanted == *id));
    let letter = |(_, &slot): (_, &Slot)| {
        let event = ledger.event(slot)?;
        let failure = event.progress.failure.as_ref()?;
        let wanted = filter.function.as_ref().is_none_or(|function| *function == event.target.function);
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
        wanted.then(|| (slot, letter()))
    };
    let mut last_searched = None;
    let searched = with_id.by_ref().take(MAX_SEARCHED).inspect(|(key, _)| last_searched = Some(**key));
    let (slots, dead_letters): (Vec<_>, Vec<_>) = searched.filter_map(letter).take(PAGE).unzip();
    let next =
        with_id.next().and(last_searched).map(|(accepted_unix_ms, id)| format!("{accepted_unix_ms}.{id}"));
    let queued = backlog.events - backlog.dead.len() as u64;
    Ok((slots, DeadLetterPage { dead_letters, next, queued, ..DeadLetterPage::default() }))
}

fn parse_token(token: &str) -> Option<(u64, RequestId)> {
    let (accepted_unix_ms, id) = token.split_once('.')?;
    Some((accepted_unix_ms.parse().ok()?, id.parse().ok()?))
}

/// Queues a dead letter again, with fresh counts. Returns `None`, and changes nothing, if its function has been
/// deleted, unless another has taken the name and the tenant has asked for that one.
fn redrive(ledger: &mut Ledger, slot: Slot, catalog: &Catalog, inquiry: &Inquiry) -> Option<Record> {
    let event = ledger.event(slot)?;
    let current = policy::function_named(catalog, &event.target)?;
    // For an event that was stored without a function ID, the cause is all that there is to go by.
    let was_gone = event.progress.failure.as_ref().is_some_and(|it| it.cause == Cause::FunctionGone);
    let is_replaced = event.progress.redriven_to.or(event.function_id).map_or(was_gone, |id| id != current);
    if is_replaced && !inquiry.filter.to_new_function {
        return None;
    }
    let fresh = Progress { redriven_unix_ms: unix_ms(), redriven_to: Some(current), ..Progress::default() };
    ledger.progress(slot, |progress| *progress = Progress { revision: progress.revision, ..fresh })
}

async fn payload(desk: &Desk, slot: Slot) -> Option<String> {
    let event = load_event(desk, slot).await?;
    Some(String::from_utf8_lossy(&event.payload).into_owned())
}

/// The keepers would write these by and by, but the tenant is about to be told that it is done.
async fn save(desk: &Desk, servers: usize, changes: &[Record]) -> Result<()> {
    if changes.is_empty() {
        return Ok(());
    }
    let replicas = (0..servers).filter_map(|server| desk.replica(server));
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

    use model::{DeadLetterFilter, Event};
    use store::nats::events::{BatchId, Failure};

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
            let filter = DeadLetterFilter { function: Some("rare".into()), next, ..Default::default() };
            let inquiry = Inquiry { tenant: event().target.tenant, action: DeadLetterAction::List, filter };
            select(&ledger, &inquiry).unwrap().1
        };

        let first = search(None);
        assert!(first.dead_letters.is_empty());
        let second = search(first.next);
        assert_eq!((second.dead_letters.len(), second.next), (1, None));
    }
}
