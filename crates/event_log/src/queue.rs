//! Adds events to the queue. Events that arrive while one write is under way share the next.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use catalog::seal::Seal;
use fairness::ItemId;
use futures::StreamExt;
use jetstream::StoreClock;
use jetstream::servers::{Servers, spawn};
use jetstream::session::Session;
use model::{Event, NodeConfig, Role, TenantId};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::backlog::{BacklogLimits, Backlogs};
use crate::write_queue::WriteQueue;
use crate::{
    BatchId, Bus, MAX_EVENT_BYTES, MessageSize, Progress, Purpose, Record, Shard, Slot, Writer, record,
};

/// Each batch costs three syncs and three reads, so under load it pays to let a few events gather. One
/// that comes after a quiet spell is written at once.
const BATCH_EVERY: Duration = Duration::from_millis(4);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);

/// One for a whole process, so that all its threads' events share batches.
#[derive(Clone)]
pub struct EventQueue {
    shards: Arc<[Arc<Intake>]>,
    limits: BacklogLimits,
    pub clock: StoreClock,
    /// This process, as its batches name it.
    pub writer: Writer,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum AcceptError {
    #[error(
        "the account's queued events and dead letters have reached their limit; let the queue drain, \
         or make room with `lanternfish events purge`"
    )]
    BacklogFull,
    #[error(
        "the event store is filling up, and the account's queued events and dead letters have reached their share \
         of it; let the queue drain, or make room with `lanternfish events purge`"
    )]
    ShareFull,
    #[error("the account's events are arriving faster than its share of the stores can take them; slow down")]
    RateExceeded,
    #[error("the event is larger than {MAX_EVENT_BYTES} bytes")]
    TooLarge,
    #[error("the event is not safely stored, as too many stores are down or full; retry later")]
    NotStored,
}

/// What became of an event that was sent to the servers.
#[derive(Debug)]
pub enum Written {
    /// A majority has synced it to disk.
    Confirmed,
    /// Any number of servers may have its batch, or may yet get it.
    Unconfirmed(Slot, Arc<Record>),
}

/// One shard's state.
struct Intake {
    waiting: Mutex<WriteQueue<Pending>>,
    arrived: Notify,
    backlogs: Mutex<Backlogs>,
}

/// An event, and where to say what became of it, if it was sent.
type Pending = (Event, oneshot::Sender<Written>);

/// An event's share of the write queue. Dropping it withdraws the event, unless its write has begun.
struct Admission<'a> {
    intake: &'a Intake,
    tenant: TenantId,
    weight: u64,
    item: Option<ItemId>,
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        lock(&self.intake.waiting).release(self.tenant, self.weight, self.item);
    }
}

impl EventQueue {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let servers = Servers::connect(config)?;
        let seal = Arc::new(Seal::load(&config.credentials_dir)?);
        let writer = Writer::of_new_life();
        let intake = |shard| {
            let waiting = Mutex::new(WriteQueue::new(config.settings.event_write_mb_per_s << 20));
            let intake = Arc::new(Intake { waiting, arrived: Notify::new(), backlogs: Mutex::default() });
            spawn(write_batches(servers.clone(), shard, writer, seal.clone(), intake.clone()));
            intake
        };
        let shards: Arc<[_]> = Shard::all().map(intake).collect();
        let clock = StoreClock::follow(&servers);
        // Ticks and destinations' records must not wait behind the flood that they may follow from.
        let shares_rates = config.node.role != Role::Dispatcher;
        spawn(follow_heartbeats(Bus { servers }, shards.clone(), shares_rates));
        Ok(Self { shards, limits: BacklogLimits::new(&config.settings), clock, writer })
    }

    /// Returns once a majority of the servers has synced the event to disk.
    pub async fn accept(&self, event: Event) -> Result<(), AcceptError> {
        let (tenant, weight) = (event.target.tenant, event.weight());
        let backlogs = &self.shards[Shard::of(tenant).index()].backlogs;
        lock(backlogs).add(tenant, weight, self.limits)?;
        let confirmed = self.store(event).await.and_then(|written| match written {
            Written::Confirmed => Ok(()),
            Written::Unconfirmed(..) => Err(AcceptError::NotStored),
        });
        confirmed.inspect_err(|_| lock(backlogs).refund(tenant, weight))
    }

    /// Whether the tenant's events come to this process faster than they are written.
    pub fn is_congested(&self, tenant: TenantId) -> bool {
        lock(&self.shards[Shard::of(tenant).index()].waiting).is_congested(tenant)
    }

    /// Like [`accept`](Self::accept), but whatever the backlog: for what follows from an accepted event.
    /// After an error, no server has the event.
    pub async fn store(&self, event: Event) -> Result<Written, AcceptError> {
        if event.payload.len() > MAX_EVENT_BYTES {
            return Err(AcceptError::TooLarge);
        }
        let (tenant, weight) = (event.target.tenant, event.weight());
        let intake = &self.shards[Shard::of(tenant).index()];
        let wait = lock(&intake.waiting).admit(tenant, weight, Instant::now().into_std());
        let wait = wait.ok_or(AcceptError::RateExceeded)?;
        let mut admission = Admission { intake, tenant, weight, item: None };
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let (confirm, confirmed) = oneshot::channel();
        admission.item = Some(lock(&intake.waiting).push(tenant, weight, (event, confirm)));
        intake.arrived.notify_one();
        let written = confirmed.await.map_err(|_not_sent| AcceptError::NotStored);
        drop(admission);
        written
    }
}

impl Intake {
    /// Takes waiting events in fair order while they fit, and says whether any were left.
    fn take(&self, mut fits: impl FnMut(&Event) -> bool) -> (Vec<Pending>, bool) {
        let mut waiting = lock(&self.waiting);
        let taken = std::iter::from_fn(|| waiting.pop_if(|(event, _)| fits(event))).collect();
        (taken, !waiting.is_empty())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}

async fn write_batches(servers: Servers, shard: Shard, writer: Writer, seal: Arc<Seal>, intake: Arc<Intake>) {
    let mut id = BatchId { writer, number: 0 };
    let (accepted, refused) = (counter("accepted"), counter("not_stored"));
    loop {
        while lock(&intake.waiting).is_empty() {
            intake.arrived.notified().await;
        }
        let next_batch = Instant::now() + BATCH_EVERY;
        // An event on a minority would be refused and yet run, so don't write one knowingly.
        let connected = timeout(CONNECT_TIMEOUT, servers.majority_up()).await.is_ok();
        let mut size = MessageSize::default();
        let (batch, has_more) = intake.take(|event| !connected || size.try_add(event));
        let (events, confirms): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        // Batch numbers must have no gaps, so only a batch that is sent gets one.
        if connected && !events.is_empty() {
            let events = (0..).zip(events).map(|(index, event)| (index, Progress::default(), event));
            let batch = Arc::new(Record::Batch(id, events.collect()));
            let stored = write(&servers, shard, &batch, &seal).await;
            if stored { &accepted } else { &refused }.increment(confirms.len() as u64);
            for (index, confirm) in (0..).zip(confirms) {
                let unconfirmed = || Written::Unconfirmed(Slot { batch: id, index }, batch.clone());
                _ = confirm.send(if stored { Written::Confirmed } else { unconfirmed() });
            }
            id.number += 1;
        } else {
            refused.increment(confirms.len() as u64);
            drop(confirms);
        }
        if !has_more {
            sleep_until(next_batch).await;
        }
    }
}

async fn write(servers: &Servers, shard: Shard, batch: &Record, seal: &Seal) -> bool {
    let message = record::encode(std::slice::from_ref(batch), seal);
    let append = move |session: Session| {
        let message = message.clone();
        async move { session.append(shard.subject(Purpose::Add), message).await.map(drop) }
    };
    let written = servers.write(WRITE_TIMEOUT, append).await;
    written.inspect_err(|error| tracing::warn!("can't store events: {error:#}")).is_ok()
}

fn counter(result: &'static str) -> metrics::Counter {
    metrics::counter!("lanternfish_events_offered_total", "result" => result)
}

async fn follow_heartbeats(bus: Bus, shards: Arc<[Arc<Intake>]>, shares_rates: bool) {
    let mut heartbeats = bus.heartbeats();
    while let Some(heartbeat) = heartbeats.next().await {
        for (tenant, ms) in heartbeat.write_debts.into_iter().filter(|_| shares_rates) {
            let mut waiting = lock(&shards[Shard::of(tenant).index()].waiting);
            waiting.raise_debt(tenant, Duration::from_millis(ms.into()), Instant::now().into_std());
        }
        for (shard, backlogs) in heartbeat.shards {
            if let (Some(intake), Some(backlogs)) = (shards.get(shard.index()), backlogs) {
                *lock(&intake.backlogs) = Backlogs::reported(backlogs);
            }
        }
    }
}
