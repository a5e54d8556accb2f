//! The thread that appends new lines to the [`Wal`], so that a slow disk never holds up the worker's own.

use std::collections::HashSet;
use std::io::Result;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use model::{LogContent, LogEntry, LogId, RequestId};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use wire::report_failure;

use super::Shared;
use super::draft::{Draft, Drafts};
use super::queue::Admission;
use super::wal::{Record, Wal};
use crate::tuning::{WAL_IDLE_INTERVAL, WAL_INTERVAL, WAL_ROTATION_INTERVAL, WAL_SYNC_INTERVAL, WAL_TIMEOUT};

/// A copy of what has been pushed and is not in the write-ahead log yet.
#[derive(Default)]
pub struct Unsaved {
    drafts: Drafts,
    /// The runs that printed those lines, and the runs whose lines are being written now.
    runs: [HashSet<RequestId>; 2],
    /// Dropped after the next write, which then begins at once.
    waiters: Vec<oneshot::Sender<()>>,
    /// When the writer took lines that it has yet to write.
    busy_since: Option<Instant>,
    /// Dropped once the log is closed.
    pub stop: Option<oneshot::Sender<()>>,
}

impl Unsaved {
    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty()
    }

    pub fn push(&mut self, log: LogId, function: &str, entry: LogEntry, admission: Admission, now: Instant) {
        let has_printed = !matches!(&entry.content, LogContent::Report(report) if !report.has_start_entry);
        if has_printed && !self.is_stalled(now) {
            self.runs[0].extend(entry.request_id);
        }
        let new = || Draft::new(log, function, entry.is_routine_report());
        self.drafts.entry(admission.number).or_insert_with(new).add(entry, admission.is_kept);
    }

    /// Batches that are stored need no saving. This bounds what waits for a disk that hangs.
    pub fn forget(&mut self, stored: Range<u64>) {
        self.drafts.extract_if(stored, |_, _| true).for_each(drop);
    }

    /// `None` if the run has nothing to wait for, or the disk is too slow to be waited for.
    pub fn wait_for(&mut self, run: RequestId) -> Option<oneshot::Receiver<()>> {
        let has_lines = self.runs.iter().any(|runs| runs.contains(&run));
        (has_lines && !self.is_stalled(Instant::now())).then(|| {
            let (written, done) = oneshot::channel();
            self.waiters.push(written);
            done
        })
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.busy_since.is_some_and(|since| now > since + WAL_TIMEOUT)
    }

    fn is_urgent(&self) -> bool {
        !self.waiters.is_empty() || self.stop.is_some()
    }
}

/// Returns when the sink is closed.
pub(super) fn keep_writing(shared: &Shared, mut wal: Wal, stopped_life_file: &Path) {
    let (mut rotated, mut records) = (Instant::now(), Vec::new());
    report(wal.reserve_room());
    loop {
        drop(shared.wait_until(WAL_IDLE_INTERVAL, |it| !it.is_empty() || it.is_urgent()));
        let mut state = shared.wait_until(WAL_INTERVAL, Unsaved::is_urgent);
        let (now, unconfirmed_since) = (Instant::now(), state.unconfirmed_since());
        let unsaved = &mut state.unsaved;
        unsaved.busy_since.get_or_insert(now);
        unsaved.runs[1] = std::mem::take(&mut unsaved.runs[0]);
        let (waiters, stop) = (std::mem::take(&mut unsaved.waiters), unsaved.stop.take());
        // Records that could not be written are tried again before more are taken.
        let may_take = records.is_empty() || stop.is_some();
        let drafts = if may_take { std::mem::take(&mut unsaved.drafts) } else { Drafts::new() };
        drop(state);

        drafts.into_iter().for_each(|(number, draft)| Record::Lines(number, draft).write_to(&mut records));
        if stop.is_some() {
            let closed = close(wal, records, unconfirmed_since.is_some());
            let life = shared.printing.life().to_string();
            return report(closed.and_then(|()| std::fs::write(stopped_life_file, life)));
        }
        let appended = wal.append(&records);
        drop(waiters);
        if now > rotated + WAL_ROTATION_INTERVAL && unconfirmed_since.is_none_or(|since| since > rotated) {
            report(wal.rotate());
            rotated = now;
        } else if wal.needs_compaction() {
            let stored = Vec::from_iter(shared.lock().queues.iter().flat_map(|queue| queue.confirmed()));
            report(wal.compact(|number| stored.iter().any(|range| range.contains(&number))));
        }
        if appended.is_ok() {
            records = Vec::new();
            let unsaved = &mut shared.lock().unsaved;
            unsaved.runs[1].clear();
            unsaved.busy_since = None;
        } else {
            report(appended);
            drop(shared.wait_until(WAL_IDLE_INTERVAL, |it| it.stop.is_some()));
        }
    }
}

fn close(mut wal: Wal, mut records: Vec<u8>, has_unconfirmed: bool) -> Result<()> {
    if !has_unconfirmed {
        return wal.rotate().and_then(|()| wal.rotate());
    }
    tracing::warn!("some log lines are not stored yet; start this worker again to send them");
    Record::Stopped.write_to(&mut records);
    wal.append(&records).or_else(|_| wal.append_to_reserve(&records)).and_then(|()| Wal::sync(&wal.folder))
}

/// Syncs the log while printed lines wait for the bucket. No answer waits for this.
pub(super) async fn keep_syncing(shared: Arc<Shared>, folder: PathBuf) {
    loop {
        tokio::time::sleep(WAL_SYNC_INTERVAL).await;
        let (since, folder) = (shared.lock().queues[0].unconfirmed_since(), folder.clone());
        if since.is_some() {
            report(spawn_blocking(move || Wal::sync(&folder)).await.unwrap_or(Ok(())));
        }
    }
}

pub fn report(outcome: Result<()>) {
    if let Err(error) = outcome {
        report_failure("store_logs", "disk", &error.into());
    }
}
