//! Adds the ticks of a shard's schedules to its log, as ordinary events, and then notes there how far it has got.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use event_log::{AcceptError, Shard, Slot};
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use model::{Catalog, Event, RequestId, TenantId, TriggerStatus};
use schedules::{Offer, Tick, Timetable};
use tokio::sync::Mutex;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};

use crate::Services;
use crate::processor::ShardProcessor;
use crate::tuning::{TICK_POLL_INTERVAL, TICK_RETRY_INTERVAL, TICKS_AT_ONCE};

#[derive(Default)]
pub struct Ticker {
    /// `None` while the shard is not ours. A tenant chooses what its timers cost, so a blocking thread works through them.
    timetable: Arc<Mutex<Option<Timetable>>>,
    is_storing: Cell<bool>,
    confirmed_at: RefCell<HashMap<TenantId, Rc<ConfirmedAt>>>,
    /// The log's latest events when the shard became ours.
    inherited: RefCell<HashMap<RequestId, Slot>>,
}

/// When our copy of an account was last known to be current. Its ticks queue at the lock, and so share one question.
type ConfirmedAt = Mutex<Option<Instant>>;

/// What became of one try to queue one of a tick's events.
enum Offered {
    Queued,
    /// With the cause, if it is the tenant's.
    Waits(Option<String>),
    Dropped(String),
}

impl Ticker {
    pub fn is_storing(&self) -> bool {
        self.is_storing.get()
    }

    pub async fn statuses(&self, tenant: TenantId, keys: &[String]) -> Vec<Option<TriggerStatus>> {
        let timetable = self.timetable.lock().await;
        keys.iter().map(|key| timetable.as_ref().and_then(|it| it.status(tenant, key))).collect()
    }

    pub async fn run(&self, processor: &ShardProcessor) {
        loop {
            if processor.is_working() && processor.ledger.borrow().is_complete() {
                let (checkpoint, now) = (processor.ledger.borrow().ticked(), processor.now_ms());
                let is_first = checkpoint.is_none();
                // Or the shard's first tick would be lost if it came in a long stop.
                if is_first {
                    processor.ledger.borrow_mut().note_ticked(Timetable::first_checkpoint(now), [].into());
                }
                self.inherited.replace(processor.ledger.borrow().latest_events());
                *self.timetable.lock().await = Some(Timetable::new(checkpoint, now));
                self.tick_while_working(processor, is_first).await;
                *self.timetable.lock().await = None;
            }
            sleep(TICK_POLL_INTERVAL).await;
        }
    }

    async fn tick_while_working(&self, processor: &ShardProcessor, mut must_note: bool) {
        // Once it is false it stays so, since a tick that has been let go is only found again by a new timetable.
        let was_ours = Cell::new(true);
        let is_ours = || {
            was_ours.update(|was_ours| was_ours && processor.is_working());
            was_ours.get()
        };
        let (mut storing, mut due) = (FuturesUnordered::new(), Vec::new().into_iter());
        while is_ours() || !storing.is_empty() {
            if is_ours() && due.len() == 0 {
                due = self.take_due(processor).await.into_iter();
            }
            if is_ours() {
                storing.extend(due.by_ref().take(TICKS_AT_ONCE).map(|tick| store(processor, tick, &is_ours)));
            }
            self.is_storing.set(!storing.is_empty());
            let wait = if due.len() > 0 && is_ours() { Duration::ZERO } else { TICK_POLL_INTERVAL };
            let first = match storing.is_empty() {
                true => sleep(wait).map(|()| None).await,
                false => timeout(wait, storing.next()).await.ok().flatten(),
            };
            let more = std::iter::from_fn(|| storing.next().now_or_never()?).take(TICKS_AT_ONCE);
            let ended: Vec<_> = first.into_iter().chain(more).collect();

            let mut timetable = self.timetable.lock().await;
            let timetable = timetable.as_mut().expect("it is there while we tick");
            for tick in ended.into_iter().flatten() {
                must_note = true;
                timetable.finish(tick);
            }
            if must_note && !timetable.is_empty() {
                let (checkpoint, lagging) = timetable.checkpoint();
                // Ticks of the same time may still be under way, and then there is more to note after them.
                must_note = !processor.ledger.borrow_mut().note_ticked(checkpoint, lagging);
            }
            self.is_storing.set(!storing.is_empty());
            yield_now().await;
        }
    }

    async fn take_due(&self, processor: &ShardProcessor) -> Vec<Tick> {
        let (mirror, shard, now) = (&processor.services.mirror, processor.shard, processor.now_ms());
        let guard = self.timetable.lock().await;
        let Some(timetable) = guard.as_ref().filter(|it| it.has_work(&mirror.catalog(), now)) else {
            return Vec::new();
        };
        let may_tick = timetable.is_due(now);
        drop(guard);
        let (mut timetable, catalog) = (self.timetable.clone().lock_owned().await, mirror.catalog());
        let take = move || {
            // A restore writes an account in parts, so its functions may still lack their secrets.
            let timetable = timetable.as_mut().filter(|_| !catalog.is_being_restored)?;
            timetable.follow(catalog, now, |tenant| Shard::of(tenant) == shard);
            may_tick.then(|| timetable.take_due(now))
        };
        spawn_blocking(take).await.ok().flatten().unwrap_or_default()
    }

    /// With every change to the account that was acknowledged before this call.
    async fn current_catalog(
        &self,
        Services { mirror, invoker, .. }: &Services,
        tenant: TenantId,
    ) -> Arc<Catalog> {
        let (called_at, shared) =
            (Instant::now(), self.confirmed_at.borrow_mut().entry(tenant).or_default().clone());
        let mut confirmed_at = shared.lock().await;
        if *confirmed_at < Some(called_at) {
            let asked_at = Instant::now();
            mirror.current_for(tenant, |home| invoker.account_revision(home, tenant)).await;
            *confirmed_at = Some(asked_at);
        }
        mirror.catalog()
    }
}

/// Returns the tick once its events have been queued or dropped, or `None` if the shard's next holder must store it.
async fn store(processor: &ShardProcessor, mut tick: Tick, is_ours: impl Fn() -> bool) -> Option<Tick> {
    let (services, notes) = (&*processor.services, &processor.trigger_notes);
    let (region, mut settled, mut dropped) = (&services.config.topology.region, HashSet::new(), None);
    if tick.follows_gap {
        notes.not_queued(
            &tick,
            "earlier ticks were skipped, since the platform could queue none for over an hour".into(),
        );
    }
    loop {
        let until_lost = async {
            while is_ours() {
                sleep(TICK_RETRY_INTERVAL).await;
            }
        };
        let catalog = tokio::select! {
            catalog = processor.ticker.current_catalog(services, tick.tenant()) => is_ours().then_some(catalog)?,
            () = until_lost => return None,
        };
        if !catalog.accounts.get(&tick.tenant()).is_some_and(|account| tick.follow(account)) {
            return Some(tick);
        }
        if let Some(refusal) = tick.refusal(region) {
            dropped = Some(refusal);
            break;
        }
        let offers = tick.offers(region).into_iter().filter(|offer| !settled.contains(&offer.event.id));
        let mut must_retry = false;
        for (id, offered) in join_all(offers.map(async |it| (it.event.id, offer(processor, it).await))).await
        {
            match offered {
                Offered::Queued => _ = settled.insert(id),
                Offered::Dropped(cause) => (_, dropped) = (settled.insert(id), Some(cause)),
                Offered::Waits(cause) => {
                    must_retry = true;
                    cause
                        .into_iter()
                        .for_each(|cause| notes.not_queued(&tick, format!("the tick is waiting: {cause}")));
                }
            }
        }
        if !must_retry {
            break;
        }
        drop(catalog);
        sleep(TICK_RETRY_INTERVAL).await;
    }
    let result = if dropped.is_some() { "dropped" } else { "queued" };
    metrics::counter!("lanternfish_ticks_total", "result" => result).increment(1);
    match dropped {
        Some(cause) => {
            notes.not_queued(&tick, cause);
            notes.until_stored(&tick, || is_ours() && services.mirror.reaches_etcd()).await;
        }
        None => {
            let late_ms = processor.now_ms().saturating_sub(tick.due_unix_ms());
            metrics::histogram!("lanternfish_tick_lateness_seconds").record(late_ms as f64 / 1000.0);
            notes.queued(&tick);
        }
    }
    Some(tick)
}

/// The stores' failures use up no retries, since they are ours. A full backlog does.
async fn offer(
    processor: &ShardProcessor,
    Offer { event, until_unix_ms, retry_until_unix_ms }: Offer,
) -> Offered {
    let (queue, now) = (&processor.services.queue, processor.now_ms());
    if let Some(&slot) = processor.ticker.inherited.borrow().get(&event.id) {
        let ledger = processor.ledger.borrow();
        // An event that was written off has reached no revision.
        if ledger.is_safe(slot) && ledger.has_reached(slot, 0) {
            return Offered::Queued;
        }
    }
    if now > until_unix_ms {
        return Offered::Dropped("the tick was older than its maximum age before it could be queued".into());
    }
    match queue.accept(Event { accepted_unix_ms: queue.clock.now_at_most(), ..event }).await {
        Ok(()) => Offered::Queued,
        Err(AcceptError::NotStored | AcceptError::RateExceeded) => Offered::Waits(None),
        Err(full @ (AcceptError::BacklogFull | AcceptError::ShareFull)) if now < retry_until_unix_ms => {
            Offered::Waits(Some(full.to_string()))
        }
        Err(refusal) => Offered::Dropped(refusal.to_string()),
    }
}
