//! Listing, showing, redriving and purging. A dead letter is an event whose progress says that it
//! failed, so it has the same copies, and the same repair, as any other.

use std::ops::Bound;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::{DeadLetter, DeadLetterAction, DeadLetterPage, RequestId};
use store::nats::events::{Inquiry, Progress, Purpose, Record, Responder, Slot};
use wire::unix_ms;

use crate::bodies::body;
use crate::desk::Desk;
use crate::ledger::Ledger;

const PAGE: usize = 1000;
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
    let (slots, mut page) = select(&desk.ledger.borrow(), inquiry)?;
    let names = desk.services.replicas.names();
    page.unread_stores = desk.ledger.borrow().unread().map(|server| names[server].clone()).collect();
    let change_each = |change: &dyn Fn(&mut Ledger, Slot) -> Option<Record>| -> Vec<_> {
        slots.iter().filter_map(|&slot| change(&mut desk.ledger.borrow_mut(), slot)).collect()
    };
    let changes = match inquiry.action {
        DeadLetterAction::List => return Ok(page),
        DeadLetterAction::Show => {
            if let (Some(&slot), Some(letter)) = (slots.first(), page.dead_letters.first_mut()) {
                letter.payload =
                    Some(payload(desk, slot).await.context("no store that is up has its payload")?);
            }
            return Ok(page);
        }
        DeadLetterAction::Redrive => change_each(&|ledger, slot| ledger.progress(slot, start_afresh)),
        DeadLetterAction::Purge => change_each(&|ledger, slot| Some(ledger.finish(slot))),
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
    let with_id = with_id.filter(|((_, id), _)| filter.id.is_none_or(|wanted| wanted == *id));
    let letter = |(_, &slot): (_, &Slot)| {
        let event = ledger.event(slot)?;
        let failure = event.progress.failure.as_ref()?;
        let wanted = filter.function.as_ref().is_none_or(|function| *function == event.target.function);
        let letter = || DeadLetter {
            id: event.id,
            function: event.target.function.clone(),
            qualifier: event.target.qualifier.as_ref().map(ToString::to_string),
            accepted_unix_ms: event.accepted_unix_ms,
            attempts: event.progress.attempts,
            cause: failure.cause,
            error: failure.error.clone(),
            payload: None,
        };
        wanted.then(|| (slot, letter()))
    };
    let (slots, dead_letters): (Vec<_>, Vec<_>) = with_id.filter_map(letter).take(PAGE).unzip();
    let next = dead_letters.get(PAGE - 1).map(|last| format!("{}.{}", last.accepted_unix_ms, last.id));
    let queued = backlog.events - backlog.dead.len() as u64;
    Ok((slots, DeadLetterPage { dead_letters, next, queued, unread_stores: Vec::new() }))
}

fn parse_token(token: &str) -> Option<(u64, RequestId)> {
    let (accepted_unix_ms, id) = token.split_once('.')?;
    Some((accepted_unix_ms.parse().ok()?, id.parse().ok()?))
}

fn start_afresh(progress: &mut Progress) {
    *progress = Progress { revision: progress.revision, redriven_unix_ms: unix_ms(), ..Progress::default() };
}

async fn payload(desk: &Desk, slot: Slot) -> Option<String> {
    let body = body(desk, slot.batch).await?;
    let (_, event) = body.iter().find(|(index, _)| *index == slot.index)?;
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
