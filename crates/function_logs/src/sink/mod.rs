//! The way out of a worker for its functions' logs.
//!
//! Lines wait here, in a write-ahead log and in a [replica](crate::replica), until a control node has confirmed them. The reports of
//! runs that print nothing have a queue of their own, which is flushed seldom and keeps only so many of each function's, so that such
//! runs cost almost nothing.

mod draft;
mod flusher;
mod printing;
mod queue;
mod replicator;
mod wal;
mod wal_writer;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join, join_all};
use model::limits::LOG_EVENT_BYTES;
use model::{LogContent, LogEntry, LogId, NodeConfig, RequestId};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use self::flusher::Flusher;
use self::printing::PrintingList;
pub use self::printing::Registration;
use self::queue::{LINES, Queue, ROUTINE_REPORTS};
use self::replicator::Replicator;
use self::wal::{Contents, Wal};
use self::wal_writer::{Unsaved, keep_syncing, keep_writing, report};
use crate::batch::Source;
use crate::heads::Receipts;
use crate::router::Router;
use crate::state_file::StateFile;
use crate::tuning::{
    BATCH_BYTES, LINK_SILENCE, LONG_EVENTS_SINCE, RECEIPTS_SAVE_INTERVAL, WAL_ROTATION_INTERVAL, WAL_TIMEOUT,
};

/// Enough for a takeover and two writes.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// A disk that hangs holds up a stop for no longer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const WAL_FOLDER: &str = "unsent-logs";
/// Names the latest life that stopped in order. It is outside that folder, which is empty when all is stored.
const STOPPED_LIFE_FILE: &str = "logs-closed";
const RECEIPTS_FILE: &str = "log-receipts";

#[derive(Clone)]
pub struct LogSink(Arc<Shared>);

impl LogSink {
    /// Returns once it has read what the worker's last life left, whether or not any control node is up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let sink = Self::new(config.settings.log_write_mb_per_s << 20, &config.data_dir);
        let (mut wal, mut inherited) = (Wal::new(config.data_dir.join(WAL_FOLDER)), Contents::default());
        report(wal.recover(&mut inherited));
        sink.inherit(inherited);
        let stopped_life_file = config.data_dir.join(STOPPED_LIFE_FILE);
        let stopped_life = std::fs::read_to_string(&stopped_life_file).ok().and_then(|it| it.parse().ok());
        sink.0.printing.set_stopped_life(stopped_life);

        let (shared, folder, source) =
            (sink.0.clone(), wal.folder.clone(), Source::worker(&config.node.name));
        Router::start(config, sink.0.receipts.clone(), async move |router| {
            let flush = |queue, replicator| {
                Flusher { router: router.clone(), source, shared: shared.clone(), queue }.run(replicator)
            };
            tokio::join!(
                flush(0, Some(Replicator::new(&router))),
                flush(1, None),
                keep_syncing(shared.clone(), folder),
                shared.keep_listing(&router),
                shared.keep_saving_receipts()
            );
        })?;
        let shared = sink.0.clone();
        std::thread::Builder::new()
            .name("log-wal".into())
            .spawn(move || keep_writing(&shared, wal, &stopped_life_file))?;
        Ok(sink)
    }

    fn new(bytes_per_s: u64, folder: &Path) -> Self {
        let (receipts_file, receipts) = StateFile::open::<Receipts>(folder.join(RECEIPTS_FILE));
        let queues = [LINES, ROUTINE_REPORTS].map(|policy| Queue::new(policy, bytes_per_s));
        let state = Mutex::new(State { queues, unsaved: Unsaved::default() });
        Self(Arc::new(Shared {
            state,
            has_unsaved: Condvar::new(),
            printing: PrintingList::new(),
            receipts: receipts.into(),
            receipts_file,
        }))
    }

    /// Queues the last life's batches again. If it died, the functions that were printing are told, since their runs may have been cut short.
    fn inherit(&self, Contents { drafts, printed_ms }: Contents) {
        let died_ms = printed_ms.values().max().map_or(0, |last| last + 1);
        let text = "a worker that ran this function died or came back with an old disk, so the last lines of its unfinished runs may be missing";
        // Only a worker that stopped in order has drafts of a function and no time for it.
        let saved = drafts.values().filter(|it| !it.is_reports).map(|it| (it.log, it.function.clone()));
        let mut recovered = BTreeSet::from_iter(saved.filter(|it| !printed_ms.contains_key(it)));
        for ((log, function), last_ms) in printed_ms {
            if Duration::from_millis(died_ms - last_ms) < WAL_ROTATION_INTERVAL {
                self.push(log, &function, LogEntry::notice(died_ms, text));
                recovered.insert((log, function));
            }
        }
        self.0.printing.set_recovered(recovered.into_iter().collect());
        // These come last, since they may leave no room for a notice.
        for (number, draft) in drafts {
            self.register(draft.log, &draft.function);
            self.0.lock().queues[usize::from(draft.is_reports)].inherit(number, draft, Instant::now());
        }
    }

    /// Hold the result for as long as entries of that function may be pushed.
    pub fn register(&self, log: LogId, function: &str) -> Arc<Registration> {
        self.0.printing.register(log, function)
    }

    /// Never waits. An entry that finds no room is counted, and the function's log says so.
    pub fn push(&self, log: LogId, function: &str, entry: LogEntry) {
        let most = if wire::cluster_version() >= LONG_EVENTS_SINCE { LOG_EVENT_BYTES } else { BATCH_BYTES };
        match &entry.content {
            LogContent::Text { level, text } if text.len() > most => {
                let mut rest = text.as_str();
                while !rest.is_empty() {
                    let piece;
                    (piece, rest) = rest.split_at(rest.floor_char_boundary(most));
                    let content = LogContent::Text { level: *level, text: piece.into() };
                    self.push_whole(log, function, LogEntry { content, ..entry });
                }
            }
            _ => self.push_whole(log, function, entry),
        }
    }

    fn push_whole(&self, log: LogId, function: &str, entry: LogEntry) {
        let (copy, mut state) = (entry.clone(), self.0.lock());
        let (now, was_empty) = (Instant::now(), state.unsaved.is_empty());
        let admission = state.queues[usize::from(entry.is_routine_report())].push(log, function, entry, now);
        state.unsaved.push(log, function, copy, admission, now);
        drop(state);
        if was_empty {
            self.0.has_unsaved.notify_one();
        }
    }

    /// Returns once what the run printed would outlast this process: at once if that is nothing, and soon even if the disk hangs.
    pub async fn until_saved(&self, run: RequestId) {
        let Some(written) = self.0.lock().unsaved.wait_for(run) else { return };
        self.0.has_unsaved.notify_one();
        _ = timeout(WAL_TIMEOUT, written).await;
    }

    /// Gives the entries that were pushed before this call a moment to be stored, and says whether they were.
    pub async fn flush(&self) -> bool {
        let flushes = self.0.lock().queues.each_mut().map(|queue| queue.flush(Instant::now()));
        timeout(FLUSH_TIMEOUT, join_all(flushes.into_iter().flatten())).await.is_ok()
    }

    /// For a worker that is stopping. What can't be stored in a moment is left on its disk, for its next life.
    pub async fn close(&self) {
        if self.flush().await {
            self.0.printing.set_stopped_life(Some(self.0.printing.life()));
        }
        let (closed, done) = oneshot::channel();
        self.0.lock().unsaved.stop = Some(closed);
        self.0.has_unsaved.notify_one();
        let done = join(done, self.0.save_receipts());
        _ = tokio::join!(timeout(CLOSE_TIMEOUT, done), timeout(LINK_SILENCE, self.0.printing.close()));
    }
}

struct Shared {
    state: Mutex<State>,
    has_unsaved: Condvar,
    printing: PrintingList,
    receipts: Arc<Receipts>,
    receipts_file: StateFile,
}

struct State {
    /// Printed lines, and routine reports.
    queues: [Queue; 2],
    unsaved: Unsaved,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn keep_listing(&self, router: &Router) {
        let send = router.others.iter().map(|peer| self.printing.keep_sending(peer));
        let renew = async {
            loop {
                sleep(WAL_ROTATION_INTERVAL).await;
                let (now, unconfirmed_since) = (Instant::now(), self.lock().unconfirmed_since());
                self.printing.renew(unconfirmed_since.unwrap_or(now));
            }
        };
        tokio::select! {
            _ = join_all(send) => {}
            () = renew => {}
        }
    }

    async fn keep_saving_receipts(&self) {
        loop {
            sleep(RECEIPTS_SAVE_INTERVAL).await;
            self.save_receipts().await;
        }
    }

    async fn save_receipts(&self) {
        self.receipts_file.save(|| &*self.receipts).await;
    }

    fn wait_until(&self, limit: Duration, is_met: impl Fn(&Unsaved) -> bool) -> MutexGuard<'_, State> {
        let woken = self.has_unsaved.wait_timeout_while(self.lock(), limit, |state| !is_met(&state.unsaved));
        woken.unwrap_or_else(PoisonError::into_inner).0
    }
}

impl State {
    fn unconfirmed_since(&self) -> Option<Instant> {
        self.queues.iter().filter_map(Queue::unconfirmed_since).min()
    }
}

#[cfg(test)]
mod tests {
    use super::draft::Draft;
    use super::*;
    use crate::shard::Shard;
    use crate::tests::line;

    #[test]
    fn a_function_is_told_that_its_worker_died_though_its_old_lines_fill_its_buffer() {
        let (sink, log, mut contents) =
            (LogSink::new(8 << 20, Path::new("none")), LogId(1), Contents::default());
        for number in 0..100 {
            let draft = contents.drafts.entry(number).or_insert(Draft::new(log, "busy", false));
            draft.add(line(1, &"x".repeat(100_000)), true);
        }
        contents.printed_ms.insert((log, "busy".into()), 1);

        sink.inherit(contents);

        let mut group = sink.0.lock().queues[0].begin_sending(Shard::of(log)).unwrap();
        let entries = group.take_batches(Instant::now()).flat_map(|batch| batch.entries());
        let messages = entries.flat_map(LogEntry::into_lines).map(|line| line.message);
        let notices = Vec::from_iter(messages.filter(|message| !message.starts_with('x')));
        assert!(matches!(&notices[..], [notice] if notice.contains("died or came back")), "{notices:?}");
    }
}
