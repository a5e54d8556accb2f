//! Looks after one replica of one shard: reads it into the ledger, writes the ledger's notes to it,
//! gives it the batches that it lacks, and trims it.
//!
//! Repair and compaction are one act: appending a fresh copy of a batch's unfinished events.

use std::cell::RefMut;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use event_log::{BatchId, Entry, MessageSize, Purpose, Record, Replica};
use futures::{Stream, StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::bodies::body;
use crate::ledger::{Part, View};
use crate::processor::ShardProcessor;

/// Notes are gathered for this long, to spare the disk. Losing them only repeats runs.
const NOTE_EVERY: Duration = Duration::from_millis(40);
/// With this many notes waiting, the next write does not wait for more.
const FULL_NOTES: usize = 4096;
/// The wait after a replica has refused notes.
const NOTE_RETRY: Duration = Duration::from_millis(500);
/// A replica that takes no notes is read afresh rather than have them pile up without end.
const MAX_UNWRITTEN_NOTES: usize = 500_000;
const TIDY_EVERY: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_secs(1);
const MAX_COPIES: usize = 512;
/// How much is copied forward before a trim, so that compaction works on a nearly full disk.
const COMPACTION_STEP: u64 = 8 << 20;
/// Garbage that a replica may hold beyond as much again as it needs. That of all shards must never fill a disk, since
/// a full disk takes none of the events that would bring about a compaction.
const SLACK_BYTES: u64 = 1 << 20;

pub async fn keep(processor: &ShardProcessor, server: usize) {
    loop {
        let replica = processor.services.replicas.open(server, processor.shard).await;
        processor.set_replica(server, Some(replica.clone()));
        let replica_sync = ReplicaSync { processor, server, replica };
        let ended = tokio::select! {
            () = replica_sync.replica.closed() => Ok(()),
            ended = replica_sync.read() => ended,
            ended = replica_sync.write() => ended,
        };
        processor.set_replica(server, None);
        if let Err(error) = ended {
            replica_sync.replica.report_failure("follow_events", error);
        }
        sleep(Duration::from_millis(250)).await;
    }
}

struct ReplicaSync<'a> {
    processor: &'a ShardProcessor,
    server: usize,
    replica: Replica,
}

impl ReplicaSync<'_> {
    /// Reads what the log held when the shard became ours and what is added later side by side, until it fails.
    async fn read(&self) -> Result<()> {
        let mut news = self.replica.news().await?.ready_chunks(4096);
        let mut extent = self.replica.extent().await?;
        let mut gaps = extent.gaps();
        self.view().news_read_to = extent.first.max(1);
        if self.processor.is_follower() {
            tokio::select! {
                Err(error) = self.follow(&mut news, extent.last) => return Err(error),
                _ = self.processor.taken.wait() => {}
            }
            extent = self.replica.extent().await?;
            let is_sound = extent.last + 1 >= self.view().news_read_to && extent.gaps() <= gaps;
            ensure!(is_sound, "the log has lost entries that were followed");
        }
        let unread = std::mem::replace(&mut self.view().news_read_to, extent.last + 1);
        let history = async {
            self.scan(unread, extent.last, Part::History).await?;
            self.processor.ledger.borrow_mut().history_read(self.server);
            self.processor.stir();
            Ok(())
        };
        let news = async {
            let mut checked_at = Instant::now();
            loop {
                if self.processor.ledger.borrow().must_catch_up(self.server) {
                    self.catch_up().await?;
                }
                let next = self.view().news_read_to;
                let mut last = match timeout(CHECK_EVERY, news.next()).await {
                    Ok(Some(positions)) => positions.into_iter().max().unwrap_or(0),
                    Ok(None) => bail!("the connection was lost"),
                    Err(_quiet) => 0,
                };
                if checked_at.elapsed() >= CHECK_EVERY {
                    (last, checked_at) = (self.check(&mut gaps).await?, Instant::now());
                }
                self.scan(next, last, Part::News).await?;
            }
        };
        tokio::try_join!(history, news).map(|((), ())| ())
    }

    /// Keeps up with a log that another dispatcher holds. All of it is history, since any event may have finished further on.
    async fn follow(
        &self,
        news: &mut (impl Stream<Item = Vec<u64>> + Unpin),
        mut last: u64,
    ) -> Result<Infallible> {
        loop {
            let next = self.view().news_read_to;
            if next <= last {
                // One read at a time, so that a takeover can go on from there.
                let next = self.read_some(next, u64::MAX, Part::History).await?;
                self.view().news_read_to = next;
                continue;
            }
            self.view().old_entries_read = true;
            last = match timeout(CHECK_EVERY, news.next()).await {
                Ok(positions) => positions.context("the connection was lost")?.into_iter().max().unwrap_or(0),
                Err(_quiet) => self.replica.extent().await?.last,
            };
        }
    }

    /// Fails if the log has lost anything since it was read, so that it is read afresh. A server drops messages that
    /// it finds damaged, and tells nobody. Returns the position of the log's end.
    async fn check(&self, gaps: &mut u64) -> Result<u64> {
        let next = self.view().news_read_to;
        let extent = self.replica.extent().await?;
        ensure!(extent.last + 1 >= next, "the log has lost its end");
        ensure!(extent.gaps() <= std::mem::replace(gaps, extent.gaps()), "the log has lost entries");
        let first_needed = Some(self.view()).filter(|it| it.history_read).and_then(|it| it.first_needed());
        ensure!(first_needed.is_none_or(|position| position >= extent.first), "the log has lost its start");
        Ok(extent.last)
    }

    /// Reads to the log's present end, which [`Ledger::whole_replicas`](crate::ledger::Ledger::whole_replicas)
    /// waits for.
    async fn catch_up(&self) -> Result<()> {
        let (as_of, next) = (Instant::now(), self.view().news_read_to);
        self.scan(next, self.replica.extent().await?.last, Part::News).await?;
        self.processor.ledger.borrow_mut().caught_up(self.server, as_of, Instant::now());
        Ok(())
    }

    async fn scan(&self, mut next: u64, last: u64, part: Part) -> Result<()> {
        while next <= last {
            next = self.read_some(next, last, part).await?;
            if part == Part::News {
                self.view().news_read_to = next;
            }
            self.processor.stir();
        }
        Ok(())
    }

    /// Returns the position to go on from.
    async fn read_some(&self, from: u64, last: u64, part: Part) -> Result<u64> {
        let entries = self.replica.read(from).await?;
        // An entry that the server can't read is stepped over, and repaired as a missing one.
        let Some(next) = entries.last().map(|entry| entry.position + 1) else {
            let first = self.replica.extent().await?.first;
            if first <= from {
                self.replica.report_failure("read_events", anyhow!("entry {from} is unreadable"));
            }
            return Ok(first.max(from + 1));
        };
        for entry in entries.into_iter().filter(|entry| part == Part::News || entry.position <= last) {
            self.enter(entry, part);
        }
        Ok(next)
    }

    fn enter(&self, entry: Entry, part: Part) {
        let (mut ledger, now) = (self.processor.ledger.borrow_mut(), Instant::now());
        for record in entry.records {
            if let (Record::Batch(batch, events), Part::News) = (&record, part)
                && !ledger.has_seen(*batch)
                // Ticks and destinations' records have a rate of their own.
                && batch.writer != self.processor.services.queue.writer
            {
                let (mut rates, now_ms) = (self.processor.write_rates.borrow_mut(), self.processor.now_ms());
                events.iter().for_each(|(.., event)| rates.count(event, now, now_ms));
            }
            ledger.read(self.server, entry.position, &record, part, now);
            if part == Part::News {
                self.processor.bodies.remember(record);
            }
        }
    }

    /// Each round writes the notes, copies in batches that the replica lacks, and copies its oldest batches
    /// forward so that they can be trimmed.
    ///
    /// One write at a time, so that a copy is never older than a note that comes before it in the log.
    /// A refused write does not end this, since the replica is still good for reading and trimming.
    async fn write(&self) -> Result<()> {
        let (mut tidy_at, mut repair_at, mut to_compact) = (Instant::now(), Instant::now(), 0_u64);
        loop {
            let noted = self.reported("note_events", self.write_notes().await).is_some();
            ensure!(self.view().notes.len() < MAX_UNWRITTEN_NOTES, "it takes no writes");
            let (now, mut copied) = (Instant::now(), 0);
            if noted && self.view().history_read && now >= repair_at {
                let missing = self.view().missing(now).take(MAX_COPIES).collect();
                match self.reported("repair_events", self.copy(Purpose::Add, missing).await) {
                    Some(weight) => copied += weight,
                    None => repair_at = now + TIDY_EVERY,
                }
            }
            if noted && to_compact > 0 {
                let oldest = self.view().oldest().take(MAX_COPIES).collect();
                let weight = self.reported("compact_events", self.copy(Purpose::Drain, oldest).await);
                // Without this a failure would be tried again only once another event had finished.
                self.view().untidy |= weight.is_none();
                let weight = weight.unwrap_or(0);
                copied += weight;
                to_compact = if weight == 0 { 0 } else { to_compact.saturating_sub(weight) };
                if weight > 0 && to_compact == 0 {
                    tidy_at = now;
                }
            }
            if now >= tidy_at {
                to_compact = self.tidy().await?.min(COMPACTION_STEP);
                tidy_at = Instant::now() + TIDY_EVERY;
            }
            if !noted {
                sleep(NOTE_RETRY).await;
            } else if copied == 0 && self.view().notes.len() < FULL_NOTES {
                sleep(NOTE_EVERY).await;
            }
        }
    }

    /// Logs and counts a failure after which the work can go on.
    fn reported<T>(&self, task: &'static str, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.replica.report_failure(task, error)).ok()
    }

    async fn write_notes(&self) -> Result<()> {
        let mut size = MessageSize::default();
        let notes: Vec<_> = self.view().notes.iter().take_while(|note| size.try_add(note)).cloned().collect();
        if !notes.is_empty() {
            self.replica.append(Purpose::Drain, &notes).await?;
            self.view().notes.drain(..notes.len());
            let of_events =
                notes.iter().filter(|it| matches!(it, Record::Progressed(..) | Record::Finished(_)));
            metrics::counter!("lanternfish_event_notes_written_total").increment(of_events.count() as u64);
        }
        Ok(())
    }

    /// Appends copies of as many of these batches as fit in one message, and returns their weight.
    async fn copy(&self, purpose: Purpose, batches: Vec<BatchId>) -> Result<u64> {
        let fetch = |batch| async move { (batch, body(self.processor, batch).await) };
        let mut bodies = stream::iter(batches).map(fetch).buffered(4);
        let (mut copies, mut size, mut weight) = (Vec::new(), MessageSize::default(), 0);
        while let Some((batch, body)) = bodies.next().await {
            let Some(body) = body else {
                self.write_off_if_nowhere(batch);
                continue;
            };
            if let Some(Record::Batch(batch, events)) = self.processor.ledger.borrow().copy(batch, &body) {
                if !size.try_add(&events) {
                    break;
                }
                weight += events.iter().map(|(.., event)| event.weight()).sum::<u64>();
                copies.push(Record::Batch(batch, events));
            }
        }
        drop(bodies);
        if !copies.is_empty() {
            let position = self.replica.append_and_read_back(purpose, &copies).await?;
            self.enter(Entry { position, records: copies }, Part::History);
        }
        Ok(weight)
    }

    fn write_off_if_nowhere(&self, batch: BatchId) {
        let mut ledger = self.processor.ledger.borrow_mut();
        if ledger.unread().next().is_none() && ledger.copies(batch).is_empty() {
            let events = ledger.write_off(batch);
            metrics::counter!("lanternfish_events_written_off_total").increment(events as u64);
            tracing::error!(
                events,
                "no store has these events: they were never confirmed, or two disks failed"
            );
        }
    }

    /// Trims, and says how much must be copied forward so that more can be trimmed.
    async fn tidy(&self) -> Result<u64> {
        if !self.view().history_read || !std::mem::take(&mut self.view().untidy) {
            return Ok(0);
        }
        let garbage_before = self.view().garbage_before();
        let summary = self.processor.ledger.borrow().summary();
        // A disk that is too full for this record must still be trimmed.
        self.reported("trim_events", self.replica.append(Purpose::Drain, &summary).await);
        self.replica.trim(garbage_before).await?;
        let held = self.replica.extent().await?.bytes;
        let needed = self.processor.ledger.borrow().weight();
        // One copy of all that is needed leaves only garbage behind it.
        Ok(held.saturating_sub(2 * needed + SLACK_BYTES).min(needed))
    }

    fn view(&self) -> RefMut<'_, View> {
        RefMut::map(self.processor.ledger.borrow_mut(), |ledger| {
            ledger.view(self.server).expect("it is connected")
        })
    }
}
