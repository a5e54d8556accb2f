//! The way into the queue. Events that arrive while one write is under way share the next.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use model::{Event, NodeConfig, TenantId};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::{BatchId, Bus, Progress, Purpose, Record, Shard, Writer, record};
use crate::nats::servers::{Servers, spawn};
use crate::nats::session::Session;

const MOST_WAITING: usize = 8192;
const BATCH_WEIGHT: u64 = 1 << 20;
/// Each batch costs three syncs and three reads, so under load it pays to let a few events gather. One
/// that comes after a quiet spell is written at once.
const BATCH_EVERY: Duration = Duration::from_millis(4);
const CONNECT_PATIENCE: Duration = Duration::from_secs(1);
const WRITE_PATIENCE: Duration = Duration::from_secs(4);

/// One for a whole process, so that all its threads' events share batches.
#[derive(Clone)]
pub struct EventQueue {
    shards: Arc<[Intake]>,
    backlog_limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum AcceptError {
    #[error(
        "the account's queued events and dead letters have reached their limit; let the queue drain, \
         or make room with `lanternfish events purge`"
    )]
    BacklogFull,
    #[error("events are arriving faster than they can be stored; retry later")]
    Busy,
    #[error("the event is not safely stored, as too many stores are down or full; retry later")]
    NotStored,
}

struct Intake {
    waiting: mpsc::Sender<(Event, oneshot::Sender<bool>)>,
    /// Each tenant's backlog as its dispatcher last told it, plus what we have taken since. So there is
    /// a bound even while no dispatcher runs.
    backlogs: Arc<Mutex<HashMap<TenantId, u64>>>,
}

impl EventQueue {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let servers = Servers::connect(config)?;
        let writer = Writer { started_unix_s: wire::unix_s() as u32, nonce: rand::random() };
        let intake = |shard| {
            let (waiting, events) = mpsc::channel(MOST_WAITING);
            spawn(write_batches(servers.clone(), shard, writer, events));
            Intake { waiting, backlogs: Arc::default() }
        };
        let shards: Arc<[Intake]> = Shard::all().map(intake).collect();
        let backlogs = shards.iter().map(|intake| intake.backlogs.clone()).collect();
        spawn(follow_backlogs(Bus { servers }, backlogs));
        Ok(Self { shards, backlog_limit: config.settings.event_backlog_mb << 20 })
    }

    /// Returns once a majority of the servers has synced the event to disk.
    pub async fn accept(&self, event: Event) -> Result<(), AcceptError> {
        let (tenant, weight) = (event.target.tenant, event.weight());
        let backlogs = || self.shards[Shard::of(tenant).index()].backlogs.lock().expect("never poisoned");
        match backlogs().entry(tenant).or_default() {
            backlog if *backlog + weight > self.backlog_limit => return Err(AcceptError::BacklogFull),
            backlog => *backlog += weight,
        }
        self.store(event).await.inspect_err(|_| {
            backlogs().entry(tenant).and_modify(|backlog| *backlog = backlog.saturating_sub(weight));
        })
    }

    /// Like [`accept`](Self::accept), but whatever the backlog: for what follows from an accepted event.
    pub async fn store(&self, event: Event) -> Result<(), AcceptError> {
        let (confirm, confirmed) = oneshot::channel();
        let intake = &self.shards[Shard::of(event.target.tenant).index()];
        intake.waiting.try_send((event, confirm)).map_err(|_| AcceptError::Busy)?;
        if confirmed.await == Ok(true) { Ok(()) } else { Err(AcceptError::NotStored) }
    }
}

async fn write_batches(
    servers: Servers,
    shard: Shard,
    writer: Writer,
    mut waiting: mpsc::Receiver<(Event, oneshot::Sender<bool>)>,
) {
    let mut id = BatchId { writer, number: 0 };
    let (accepted, refused) = (counter("accepted"), counter("not_stored"));
    while let Some(first) = waiting.recv().await {
        let next_batch = Instant::now() + BATCH_EVERY;
        // An event on a minority would be refused and yet run, so don't write one knowingly.
        let connected = timeout(CONNECT_PATIENCE, servers.majority_up()).await.is_ok();
        let (mut events, mut confirms, mut weight) = (Vec::new(), Vec::new(), 0);
        let mut next = Some(first);
        while let Some((event, confirm)) = next {
            weight += event.weight();
            events.push((confirms.len() as u16, Progress::default(), event));
            confirms.push(confirm);
            next = if weight < BATCH_WEIGHT || !connected { waiting.try_recv().ok() } else { None };
        }
        let stored = connected && write(&servers, shard, Record::Batch(id, events)).await;
        // Numbers must have no gaps, so one that was never sent is used again.
        id.number += u64::from(connected);
        if stored { &accepted } else { &refused }.increment(confirms.len() as u64);
        confirms.into_iter().for_each(|confirm| _ = confirm.send(stored));
        if weight < BATCH_WEIGHT {
            sleep_until(next_batch).await;
        }
    }
}

async fn write(servers: &Servers, shard: Shard, batch: Record) -> bool {
    let message = record::encode(&[batch]);
    let append = move |session: Session| {
        let message = message.clone();
        async move { session.append(shard.subject(Purpose::Add), message).await.map(drop) }
    };
    let written = servers.write(WRITE_PATIENCE, append).await;
    written.inspect_err(|error| tracing::warn!("can't store events: {error:#}")).is_ok()
}

fn counter(result: &'static str) -> metrics::Counter {
    metrics::counter!("lanternfish_events_offered_total", "result" => result)
}

async fn follow_backlogs(bus: Bus, shards: Vec<Arc<Mutex<HashMap<TenantId, u64>>>>) {
    let mut heartbeats = bus.heartbeats();
    while let Some(heartbeat) = heartbeats.next().await {
        for (shard, backlogs) in heartbeat.shards {
            if let (Some(known), Some(backlogs)) = (shards.get(shard.index()), backlogs) {
                *known.lock().expect("never poisoned") = backlogs.into_iter().collect();
            }
        }
    }
}
