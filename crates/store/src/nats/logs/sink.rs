//! The way out of a worker for what its handlers print.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use model::{LogId, LogLine, NodeConfig};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use wire::unix_ms;

use crate::nats::servers::{Servers, spawn, within};

const FLUSH_EVERY: Duration = Duration::from_millis(100);
/// What may wait in a worker, for one tenant and for all. Lines beyond it are dropped.
const TENANT_BYTES: usize = 8 << 20;
const TOTAL_BYTES: usize = 64 << 20;
pub(super) const BATCH_BYTES: usize = 256 << 10;
const BATCHES_IN_FLIGHT: usize = 128;
/// How long after its `sent_ms` a batch may still be stored.
pub(super) const WRITE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct LogSink(Arc<Mutex<Waiting>>);

impl LogSink {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let waiting = Arc::default();
        spawn(flush_forever(Servers::connect(config)?, Arc::downgrade(&waiting)));
        Ok(Self(waiting))
    }

    /// Never waits. A line that finds no room is counted, and the function's log says so.
    pub fn push(&self, log: LogId, function: &str, line: LogLine) {
        lock(&self.0).push(log, function, line);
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
    fn push(&mut self, log: LogId, function: &str, mut line: LogLine) {
        line.message.truncate(line.message.floor_char_boundary(BATCH_BYTES));
        let tenant = self.tenants.entry(log).or_default();
        let function = match tenant.functions.get_mut(function) {
            Some(lines) => lines,
            None => tenant.functions.entry(function.to_owned()).or_default(),
        };
        let bytes = weight(&line);
        if tenant.bytes + bytes > TENANT_BYTES || self.bytes + bytes > TOTAL_BYTES {
            function.dropped += 1;
            metrics::counter!("lanternfish_log_lines_dropped_total").increment(1);
        } else {
            function.lines.push(line);
            tenant.bytes += bytes;
            self.bytes += bytes;
        }
    }

    /// Each function's batches, in order, with the start of their subject.
    fn into_batches(self) -> Vec<(String, Vec<Vec<LogLine>>)> {
        let of_tenant = |(log, lines): (LogId, TenantLines)| {
            let functions = lines.functions.into_iter();
            functions.map(move |(function, lines)| (format!("log.{log}.{function}"), lines.into_batches()))
        };
        self.tenants.into_iter().flat_map(of_tenant).collect()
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
    while let Some(mut taken) = waiting.upgrade().map(|waiting| std::mem::take(&mut *lock(&waiting))) {
        let flushes = std::mem::take(&mut taken.flushes);
        let store_in_order = |(subject, batches): (String, Vec<_>)| async move {
            for lines in batches {
                let id = ids.fetch_add(1, Ordering::Relaxed);
                store(servers, &subject, Batch { sent_ms: 0, id, lines }).await;
            }
        };
        stream::iter(taken.into_batches()).for_each_concurrent(BATCHES_IN_FLIGHT, store_in_order).await;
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
        let mut waiting = Waiting::default();
        for _ in 0..100 {
            waiting.push(LogId(1), "flood", line(&"x".repeat(200_000)));
        }
        waiting.push(LogId(2), "quiet", line("hello"));

        let logs: HashMap<_, _> = waiting.into_batches().into_iter().collect();

        assert_eq!(logs["log.2.quiet"], [[line("hello")]]);
        let flood = logs["log.1.flood"].concat();
        let (notice, kept) = flood.split_last().unwrap();
        assert!(notice.message.contains(&format!(" {} lines were dropped", 100 - kept.len())));
    }
}
