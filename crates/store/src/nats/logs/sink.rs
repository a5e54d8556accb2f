//! The way out of a worker for what its handlers print.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use model::{FairShare, LogId, LogLine, NodeConfig, TokenBucket};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use wire::unix_ms;

use crate::nats::servers::{Servers, spawn, within};

const FLUSH_EVERY: Duration = Duration::from_millis(100);
/// What may wait in a worker, for one tenant and for all. Lines beyond it are dropped.
const TENANT_BYTES: usize = 8 << 20;
const TOTAL_BYTES: FairShare = FairShare { capacity: 64 << 20, guaranteed: 256 << 10 };
/// A tenant may print this much of its rate limit at once.
const BURST: Duration = Duration::from_secs(2);
pub(super) const BATCH_BYTES: usize = 256 << 10;
const BATCHES_IN_FLIGHT: usize = 128;
/// How long after its `sent_ms` a batch may still be stored.
pub(super) const WRITE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct LogSink(Arc<Mutex<Waiting>>);

impl LogSink {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let waiting = Arc::new(Mutex::new(Waiting::new(config.settings.log_write_mb_per_s << 20)));
        spawn(flush_forever(Servers::connect(config)?, Arc::downgrade(&waiting)));
        Ok(Self(waiting))
    }

    /// Never waits. A line that finds no room is counted, and the function's log says so.
    pub fn push(&self, log: LogId, function: &str, line: LogLine) {
        lock(&self.0).push(log, function, line, Instant::now());
    }

    /// Gives the lines that were pushed before this call a moment to be stored.
    pub async fn flush(&self) {
        let (stored, done) = oneshot::channel();
        lock(&self.0).flushes.push(stored);
        let _ = tokio::time::timeout(WRITE_PATIENCE, done).await;
    }
}

/// Some of one function's lines: the unit that is stored, and that readers tell apart by `id`.
#[derive(Serialize, Deserialize)]
pub(super) struct Batch {
    pub sent_ms: u64,
    pub id: u64,
    pub lines: Vec<LogLine>,
}

impl Batch {
    /// JetStream counts a subject's messages but not its bytes, so the subject ends in the size.
    pub fn message(&self, log_subject: &str) -> (String, Bytes) {
        let payload = postcard::to_stdvec(self).expect("lines can be encoded");
        (format!("{log_subject}.{}", payload.len().next_power_of_two()), payload.into())
    }
}

#[derive(Default)]
struct Waiting {
    bytes: usize,
    tenants: HashMap<LogId, TenantLines>,
    /// Dropped once these lines are stored.
    flushes: Vec<oneshot::Sender<()>>,
    bytes_per_s: u64,
    /// Of the tenants that have printed lately.
    rates: HashMap<LogId, TokenBucket>,
}

#[derive(Default)]
struct TenantLines {
    bytes: usize,
    functions: BTreeMap<String, FunctionLines>,
}

#[derive(Default)]
struct FunctionLines {
    lines: Vec<LogLine>,
    dropped: u64,
}

impl Waiting {
    fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, ..Self::default() }
    }

    fn push(&mut self, log: LogId, function: &str, mut line: LogLine, now: Instant) {
        line.message.truncate(line.message.floor_char_boundary(BATCH_BYTES));
        let tenant = self.tenants.entry(log).or_default();
        let function = match tenant.functions.get_mut(function) {
            Some(lines) => lines,
            None => tenant.functions.entry(function.to_owned()).or_default(),
        };
        let bytes = weight(&line);
        let has_room = tenant.bytes + bytes <= TENANT_BYTES
            && TOTAL_BYTES.admits(tenant.bytes as u64, self.bytes as u64);
        let rate = self.rates.entry(log).or_insert_with(|| TokenBucket::new(self.bytes_per_s, BURST, now));
        if !has_room || rate.reserve(bytes as u64, Duration::ZERO, now).is_none() {
            function.dropped += 1;
            metrics::counter!("lanternfish_log_lines_dropped_total").increment(1);
        } else {
            function.lines.push(line);
            tenant.bytes += bytes;
            self.bytes += bytes;
        }
    }

    /// Removes each function's batches, in order, with the start of their subject. Quiet tenants come first.
    fn take_batches(&mut self, now: Instant) -> impl Iterator<Item = (String, Vec<Vec<LogLine>>)> + use<> {
        self.rates.retain(|_, rate| !rate.is_full(now));
        self.bytes = 0;
        let mut tenants: Vec<_> = self.tenants.drain().collect();
        tenants.sort_unstable_by_key(|(_, lines)| lines.bytes);
        let of_tenant = |(log, lines): (LogId, TenantLines)| {
            let functions = lines.functions.into_iter();
            functions.map(move |(function, lines)| (format!("log.{log}.{function}"), lines.into_batches()))
        };
        tenants.into_iter().flat_map(of_tenant)
    }
}

impl FunctionLines {
    fn into_batches(self) -> Vec<Vec<LogLine>> {
        let notice = (self.dropped > 0).then(|| LogLine {
            unix_ms: unix_ms(),
            request_id: None,
            message: format!(
                "[lanternfish] {} lines were dropped: they were printed faster than they could be stored",
                self.dropped
            ),
        });
        let (mut batches, mut room) = (Vec::<Vec<_>>::new(), 0);
        for line in self.lines.into_iter().chain(notice) {
            let bytes = weight(&line);
            match batches.last_mut() {
                Some(batch) if bytes <= room => batch.push(line),
                _ => {
                    batches.push(vec![line]);
                    room = BATCH_BYTES;
                }
            }
            room = room.saturating_sub(bytes);
        }
        batches
    }
}

fn weight(line: &LogLine) -> usize {
    size_of::<LogLine>() + line.message.len()
}

fn lock(waiting: &Mutex<Waiting>) -> MutexGuard<'_, Waiting> {
    waiting.lock().unwrap_or_else(PoisonError::into_inner)
}

async fn flush_forever(servers: Servers, waiting: Weak<Mutex<Waiting>>) {
    // Rising IDs keep one worker's batches in order within a millisecond.
    let ids = AtomicU64::new(rand::random::<u64>() >> 1);
    let (servers, ids) = (&servers, &ids);
    let take = |waiting: Arc<Mutex<Waiting>>| {
        let mut waiting = lock(&waiting);
        (waiting.take_batches(Instant::now()), std::mem::take(&mut waiting.flushes))
    };
    while let Some((batches, flushes)) = waiting.upgrade().map(take) {
        let batches: Vec<_> = batches.collect();
        let store_in_order = |(subject, batches): (String, Vec<_>)| async move {
            for lines in batches {
                let id = ids.fetch_add(1, Ordering::Relaxed);
                store(servers, &subject, Batch { sent_ms: 0, id, lines }).await;
            }
        };
        stream::iter(batches).for_each_concurrent(BATCHES_IN_FLIGHT, store_in_order).await;
        drop(flushes);
        tokio::time::sleep(FLUSH_EVERY).await;
    }
}

/// Goes on until a majority has the batch. New lines pile up meanwhile, to their bound.
async fn store(servers: &Servers, subject: &str, mut batch: Batch) {
    let mut lacking: Vec<_> = (0..servers.len()).collect();
    loop {
        // Readers need one copy that was stored soon after this time, and all copies alike.
        if lacking.len() == servers.len() {
            batch.sent_ms = unix_ms();
        }
        let (subject, payload) = batch.message(subject);
        let write = |&index: &usize| {
            let (session, subject, payload) = (servers[index].current()?, subject.clone(), payload.clone());
            let write = async move { session.append(subject, payload).await.map(|_| index) };
            Some(spawn(within(WRITE_PATIENCE, write)))
        };
        let mut writes: FuturesUnordered<_> = lacking.iter().filter_map(write).collect();
        while let Some(result) = writes.next().await {
            if let Ok(Ok(done)) = result {
                lacking.retain(|&index| index != done);
            }
            if servers.len() - lacking.len() >= servers.majority() {
                return;
            }
        }
        tokio::time::sleep(FLUSH_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(message: &str) -> LogLine {
        LogLine { unix_ms: 0, request_id: None, message: message.to_owned() }
    }

    #[test]
    fn a_flood_loses_only_its_own_lines_and_is_told_how_many() {
        let (mut waiting, now) = (Waiting::new(8 << 20), Instant::now());
        for _ in 0..100 {
            waiting.push(LogId(1), "flood", line(&"x".repeat(200_000)), now);
        }
        waiting.push(LogId(2), "quiet", line("hello"), now);

        let logs: HashMap<_, _> = waiting.take_batches(now).collect();

        assert_eq!(logs["log.2.quiet"], [[line("hello")]]);
        let flood = logs["log.1.flood"].concat();
        let (notice, kept) = flood.split_last().unwrap();
        assert!(notice.message.contains(&format!(" {} lines were dropped", 100 - kept.len())));
    }

    #[test]
    fn the_floods_of_twenty_tenants_leave_room_for_a_neighbour_whose_lines_go_first() {
        let (mut waiting, now) = (Waiting::new(8 << 20), Instant::now());
        for tenant in 100..120 {
            (0..9000).for_each(|_| waiting.push(LogId(tenant), "flood", line(&"x".repeat(1000)), now));
        }
        let hello = line(&"hello".repeat(1000));
        waiting.push(LogId(2), "quiet", hello.clone(), now);

        assert_eq!(waiting.take_batches(now).next(), Some(("log.2.quiet".into(), vec![vec![hello]])));
    }
}
