//! One node's term as the holder of a shard: taking it over, and appending to it.
//!
//! Fencing needs no conditional write, only a listing that shows every finished write. A successor writes its claim,
//! and then lists the segments. A holder writes a segment, and then lists the claims before it confirms. So either the
//! successor sees the segment, or the holder sees the claim and confirms nothing.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout_at};
use wire::report_failure;

use crate::batch::{Batch, Source};
use crate::chain::Chain;
use crate::heads::Head;
use crate::ledger::{Ledger, OverQuota, notices_instead_of};
use crate::segment::{Fetched, SegmentWriter};
use crate::shard::{Position, Shard};
use crate::storage::Storage;
use crate::tuning::*;

/// How long the set of migrated batches is kept after its last use.
const MIGRATION_MEMORY: Duration = Duration::from_secs(600);
/// In one segment, for logs of no known tenant.
const MAX_UNKNOWN_NOTICES: usize = 64;
const MIN_LEDGER_MEMORY_MS: u64 = 7 * 86_400_000;
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub struct Holder {
    pub storage: Arc<Storage>,
    pub shard: Shard,
    pub epoch: Position,
    /// Has only segments that were written before any successor's claim.
    pub chain: watch::Sender<Chain>,
    has_ended: watch::Sender<bool>,
    appends: mpsc::Sender<Append>,
}

struct Append {
    /// The caller owns them, so a call that is given up frees them, and resends can't pile up while the bucket is down.
    batches: Weak<Mutex<Vec<Batch>>>,
    /// Whether the batches are stored elsewhere, and will be deleted there.
    is_copy: bool,
    confirm: oneshot::Sender<Arc<OverQuota>>,
}

impl Holder {
    /// If the listing ends sooner than any control node remembers, the rest is a gap.
    pub async fn take_over(storage: Arc<Storage>, shard: Shard) -> Result<Arc<Self>> {
        storage.heads.recall().await;
        let newest = storage.newest_epoch(shard).await?;
        if newest > Position::default() {
            storage.heads.until_known(shard).await;
        }
        sleep(MIN_TERM.saturating_sub(Duration::from_millis((storage.clock)().abs_diff(newest.unix_ms()))))
            .await;
        let epoch = newest.next((storage.clock)());
        storage.claim(shard, epoch).await?;
        let listing = storage.list(shard).await?;
        ensure!(listing.segments.iter().all(|segment| segment.epoch < epoch), "another node took the shard");
        let chain = Chain::choose(&listing);
        let mut ledger = load_ledger(&storage, &chain).await?;
        let head = storage.heads.take_over(shard, epoch, chain.head());
        // The missing segments' batches are not in it, so it must not replace their parts of the ledger.
        ledger.is_checkpoint &= head == chain.head();

        let (appends, queue) = mpsc::channel(1024);
        let (chain, has_ended) = (watch::Sender::new(chain), watch::Sender::new(false));
        let holder = Arc::new(Self { storage, shard, epoch, chain, has_ended, appends });
        let appender = Appender { holder: holder.clone(), head, ledger, written: 0, migrated: None };
        // An empty segment settles where the predecessor's chain ended, whatever it writes later.
        let (appender, _) = appender.write(Vec::new(), false).await?;
        metrics::counter!("lanternfish_log_takeovers_total").increment(1);
        if head > Position::default() {
            holder.storage.backlogs[shard.index()].expect_resends(RESEND_TIME);
        }
        holder.spawn(appender.run(queue));
        Ok(holder)
    }

    /// Returns once each batch, or a notice that it was over the quota, is in the bucket exactly once.
    pub async fn append(&self, batches: Vec<Batch>, is_copy: bool) -> Result<Arc<OverQuota>> {
        let (confirm, confirmed) = oneshot::channel();
        // A copy frees as much as it takes.
        while !is_copy && !self.storage.bucket.has_room_for_logs() && !self.has_ended() {
            report_failure("store_logs", "bucket", &anyhow!("its disk is too full for more logs"));
            sleep(FULL_DISK_INTERVAL).await;
        }
        let batches = Arc::new(Mutex::new(batches));
        _ = self.appends.send(Append { batches: Arc::downgrade(&batches), is_copy, confirm }).await;
        confirmed.await.context("the batches could not be stored")
    }

    /// Fails unless no successor had claimed the shard when this was called.
    pub async fn check_claim(&self) -> Result<()> {
        if self.storage.newest_epoch(self.shard).await? > self.epoch {
            self.end();
        }
        ensure!(!self.has_ended(), "another node took the shard");
        Ok(())
    }

    /// Adds a segment to the chain. A write that failed may yet land, so the same one is tried until the term ends.
    pub async fn commit(&self, whole: Fetched, is_copy: bool) -> Result<()> {
        let mut pause = RETRY_INTERVAL;
        let segment = loop {
            let written = self.storage.put(&whole, is_copy).await;
            match self.check_claim().await.and(written) {
                Ok(segment) => break segment,
                Err(error) if self.has_ended() => return Err(error),
                Err(error) => report_failure("store_logs", "bucket", &error),
            }
            sleep(pause).await;
            pause = (pause * 2).min(MAX_RETRY_INTERVAL);
        };
        self.storage.heads.raise(self.shard, Head { epoch: self.epoch, position: segment.bounds.last });
        self.storage.heads.exchange().await;
        self.chain.send_modify(|chain| chain.insert(segment));
        Ok(())
    }

    pub fn end(&self) {
        self.has_ended.send_replace(true);
    }

    pub fn has_ended(&self) -> bool {
        *self.has_ended.borrow()
    }

    /// Runs a task until the term ends.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut has_ended = self.has_ended.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                () = task => {}
                _ = has_ended.wait_for(|has_ended| *has_ended) => {}
            }
        });
    }
}

/// A group may keep lines for longer than a short retention of the cluster's, and their resends must still count once.
fn forgotten_until(storage: &Storage) -> Position {
    storage.horizon().min(Position::at((storage.clock)().saturating_sub(MIN_LEDGER_MEMORY_MS)))
}

/// Reads back to the last checkpoint. The result is one itself, unless a segment on the way is missing or damaged.
async fn load_ledger(storage: &Arc<Storage>, chain: &Chain) -> Result<Ledger> {
    let forgotten = forgotten_until(storage);
    let newest_first = Vec::from_iter(chain.since(forgotten).iter().rev().copied());
    let mut fetches = stream::iter(newest_first)
        .map(|it| storage.fetch(it, it.ledger_range()))
        .buffered(SEGMENTS_PER_CHECKPOINT);
    let (mut parts, mut is_whole, mut reached) = (Vec::<Ledger>::new(), true, chain.head());
    while !parts.last().is_some_and(|part| part.is_checkpoint) {
        let Some(fetched) = fetches.try_next().await? else {
            is_whole &= reached <= chain.floor.max(forgotten);
            break;
        };
        is_whole &=
            std::mem::replace(&mut reached, fetched.segment.bounds.after) == fetched.segment.bounds.last;
        match storage.compute(move |seal| fetched.decode(seal, &fetched.segment.ledger_range())).await {
            Ok(part) => parts.push(part),
            Err(error) => {
                report_failure("store_logs", "bucket", &error);
                bucket::damage::report(&error);
                is_whole = false;
            }
        }
    }
    let mut ledger = Ledger::default();
    parts.iter().rev().for_each(|part| ledger.extend(part));
    ledger.is_checkpoint = is_whole;
    Ok(ledger)
}

/// Writes the shard's new segments, one at a time, each with all that has arrived since the last (group commit).
struct Appender {
    holder: Arc<Holder>,
    head: Position,
    ledger: Ledger,
    written: usize,
    migrated: Option<(Migrated, Instant)>,
}

impl Appender {
    async fn run(mut self, mut queue: mpsc::Receiver<Append>) {
        let mut due = Instant::now();
        while let Some(first) = queue.recv().await {
            let (mut batches, mut confirms, mut is_copy, mut bytes) = (Vec::new(), Vec::new(), false, 0);
            let mut next = Some(first);
            while let Some(append) = next {
                if let Some(waiting) = append.batches.upgrade() {
                    let mut waiting = waiting.lock().expect("nothing panics while it is held");
                    bytes += waiting.iter().map(Batch::bytes).sum::<usize>();
                    is_copy |= append.is_copy;
                    batches.append(&mut waiting);
                    confirms.push(append.confirm);
                }
                next = match bytes {
                    ..EAGER_SEGMENT_BYTES => timeout_at(due, queue.recv()).await.ok().flatten(),
                    _ if (bytes as u64) < FULL_SEGMENT_BYTES => queue.try_recv().ok(),
                    _ => None,
                };
            }
            due = Instant::now() + SEGMENT_INTERVAL;
            let shard = self.holder.shard.index();
            let log = |error: anyhow::Error| tracing::info!(shard, "can't store logs: {error:#}");
            let Ok(batches) = self.without_migrated(batches).await.map_err(log) else { continue };
            let Ok((appender, over_quota)) = self.write(batches, is_copy).await.map_err(log) else { return };
            confirms.into_iter().for_each(|confirm| _ = confirm.send(over_quota.clone()));
            self = appender;
        }
    }

    /// Gives the appender back only once the segment is committed. Until then its ledger has batches that the bucket may
    /// lack, and would confirm their resends. A commit fails only when the term has ended.
    async fn write(mut self, batches: Vec<Batch>, is_copy: bool) -> Result<(Self, Arc<OverQuota>)> {
        let Holder { storage, shard, epoch, .. } = &*self.holder.clone();
        let positions = self.head..self.head.max(*epoch).next((storage.clock)());
        let (mut admitted, refused, mut part) = self.admit(batches, positions.end);
        let printed = refused.iter().filter(|batch| !batch.is_reports);
        let over_quota = Arc::new(printed.map(|batch| (batch.log, batch.function.clone())).collect());
        admitted.extend(notices_instead_of(refused));
        if admitted.is_empty() && self.written > 0 {
            return Ok((self, over_quota));
        }
        if self.written.is_multiple_of(SEGMENTS_PER_CHECKPOINT) && self.ledger.is_checkpoint {
            self.ledger.forget_until(forgotten_until(storage));
            part = self.ledger.clone();
        }
        (self.head, self.written) = (positions.end, self.written + 1);
        let (shard, epoch) = (*shard, *epoch);
        let whole = storage.compute(move |seal| {
            admitted.sort_by(|a, b| (a.log, &a.function).cmp(&(b.log, &b.function)));
            let mut writer = SegmentWriter::new(seal, shard, epoch, positions, 0);
            admitted.into_iter().for_each(|batch| writer.push(batch));
            writer.finish(&part)
        });
        let whole = whole.await;
        let bytes = whole.segment.bytes;
        self.holder.commit(whole, is_copy).await?;
        metrics::counter!("lanternfish_log_stored_bytes_total").increment(bytes);
        Ok((self, over_quota))
    }

    /// Returns the new batches that are within the quota, those that are not, and the segment's part of the ledger.
    fn admit(&mut self, batches: Vec<Batch>, position: Position) -> (Vec<Batch>, Vec<Batch>, Ledger) {
        let (mut admitted, mut refused, mut part) = (Vec::new(), Vec::new(), Ledger::default());
        let storage = &self.holder.storage;
        for batch in batches.into_iter().map(|batch| Batch { position, ..batch }) {
            if self.ledger.has(&batch) {
                continue;
            }
            self.ledger.mark(&batch);
            part.mark(&batch);
            // A worker that has been broken into could make up logs without end, so those of no tenant share one quota.
            let is_known = (storage.is_tenants)(batch.log);
            let payer = if is_known { (batch.log, batch.function.as_str()) } else { Default::default() };
            if self.ledger.admits(&batch, payer, storage.bytes_per_day) {
                self.ledger.charge(&batch, payer);
                part.charge(&batch, payer);
                admitted.push(batch);
            } else if is_known || refused.len() < MAX_UNKNOWN_NOTICES {
                refused.push(batch);
            }
        }
        (admitted, refused, part)
    }

    /// Leaves out the batches from NATS that the shard already has. Their numbers are too scattered for the ledger.
    async fn without_migrated(&mut self, mut batches: Vec<Batch>) -> Result<Vec<Batch>> {
        if batches.iter().all(|batch| batch.source != Source::MIGRATION) {
            self.migrated.take_if(|(_, used)| used.elapsed() > MIGRATION_MEMORY);
            return Ok(batches);
        }
        let mut migrated = match self.migrated.take() {
            Some((migrated, _)) => migrated,
            None => Migrated::load(&self.holder).await?,
        };
        batches.retain(|batch| migrated.insert(batch));
        self.migrated = Some((migrated, Instant::now()));
        Ok(batches)
    }
}

/// The numbers of the migrated batches, each with a hash of its function: one trim gave many functions' notices one number.
#[derive(Default)]
struct Migrated(HashSet<(u64, u64)>, RandomState);

impl Migrated {
    /// The batches of a segment that is missing or damaged are taken again. If it returns, a read gives each line once by its number.
    async fn load(holder: &Holder) -> Result<Self> {
        let (chain, mut migrated) = (holder.chain.borrow().clone(), Self::default());
        for segment in chain.segments.into_iter().filter(|segment| segment.has_migrated_batches) {
            let mut part = Self(HashSet::new(), migrated.1.clone());
            let add = holder.storage.scan(segment, 0..segment.bytes, move |seal, whole| {
                whole.batches(seal)?.try_for_each(|batch| batch.map(|batch| _ = part.insert(&batch)))?;
                Ok(part.0)
            });
            match add.await {
                Ok(numbers) => migrated.0.extend(numbers),
                Err(error) if bucket::damage::report(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(migrated)
    }

    /// False for a migrated batch that was known.
    fn insert(&mut self, batch: &Batch) -> bool {
        batch.source != Source::MIGRATION
            || self.0.insert((batch.number, self.1.hash_one((batch.log, &batch.function))))
    }
}
