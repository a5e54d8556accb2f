//! A holder's background work: merging small segments into large ones, erasing lines, writing their directories, and deleting those that are no longer needed.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use wire::report_failure;

use crate::batch::{Batch, Times};
use crate::chain::Chain;
use crate::directory::Directory;
use crate::holder::Holder;
use crate::ledger::Ledger;
use crate::limits::Rules;
use crate::pruning::{Pruner, erase_ended};
use crate::segment::{Fetched, Segment, SegmentWriter};
use crate::shard::Position;
use crate::tuning::*;

/// A segment expires whole, so it spans no more than this fraction of the retention.
const PERIODS_PER_RETENTION: u64 = 8;
/// A listing is not atomic, so older claims stay for a while beside the newest.
const CLAIMS_KEPT: usize = 4;
const REQUESTS_AT_ONCE: usize = 8;

pub fn start(holder: &Arc<Holder>) {
    holder.spawn(merge_forever(holder.clone()));
    holder.spawn(write_directories(holder.clone()));
    holder.spawn(Sweeper::new(holder.clone()).run());
}

async fn merge_forever(holder: Arc<Holder>) {
    let (mut changes, mut damaged) = (holder.chain.subscribe(), HashSet::new());
    let (storage, period_ms, mut pruner) = (&holder.storage, period_ms(&holder), Pruner::default());
    loop {
        let rules = (storage.rules)(holder.shard);
        // Only this task drops segments from the chain, so a merge's inputs are still in it when the merge ends.
        holder.chain.send_modify(|chain| chain.expire(storage.horizon_by(&rules)));
        let inputs = plan(changes.borrow_and_update().unbroken(), period_ms, &damaged).map(<[_]>::to_vec);
        let has_worked = match inputs {
            Some(inputs) => merge(&holder, inputs, &rules, &mut damaged).await.map(|()| true),
            None => {
                pruner
                    .step(storage, &rules, &holder.chain, |it| merge(&holder, vec![it], &rules, &mut damaged))
                    .await
            }
        };
        match has_worked {
            Ok(true) => tokio::task::yield_now().await,
            Ok(false) => _ = timeout(RULES_INTERVAL, changes.changed()).await,
            Err(_) if holder.has_ended() => return,
            Err(error) => {
                report_failure("merge_logs", "bucket", &error);
                sleep(GAP_SWEEP_INTERVAL).await;
            }
        }
    }
}

fn period_ms(holder: &Holder) -> u64 {
    (holder.storage.retention.as_millis() as u64 / PERIODS_PER_RETENTION).max(1)
}

async fn write_directories(holder: Arc<Holder>) {
    let mut covered = Position::default();
    loop {
        sleep(SWEEP_INTERVAL).await;
        write_due_directories(&holder, &mut covered).await;
    }
}

/// Takes the segments after `covered` that will be merged no further. A directory that fails is left out, since a segment
/// may be damaged for good.
pub async fn write_due_directories(holder: &Holder, covered: &mut Position) {
    let chain = holder.chain.borrow().clone();
    let rest = chain.since(chain.directories.iter().map(|it| it.last).fold(*covered, Ord::max));
    let period = |position: Position| position.unix_ms() / period_ms(holder);
    let is_final =
        |it: &Segment| until_full(&[*it]).is_some() || period(it.bounds.last) < period(chain.head());
    for segments in rest[..rest.iter().rposition(is_final).map_or(0, |last| last + 1)].as_chunks().0 {
        match Directory::write(&holder.storage, segments).await {
            Ok(directory) => holder.chain.send_modify(|chain| chain.directories.push(directory)),
            Err(error) if error.is::<bucket::Error>() => {
                return report_failure("merge_logs", "bucket", &error);
            }
            Err(error) => report_failure("merge_logs", "bucket", &error),
        }
        *covered = segments[SEGMENTS_PER_DIRECTORY - 1].bounds.last;
    }
}

/// Size-tiered compaction of neighbours. `damaged` has the last positions of segments that can't be read.
fn plan<'a>(segments: &'a [Segment], period_ms: u64, damaged: &HashSet<Position>) -> Option<&'a [Segment]> {
    let head = segments.last()?;
    let is_open = |it: &Segment| until_full(&[*it]).is_none() && !damaged.contains(&it.bounds.last);
    let period = |it: &Segment| (it.bounds.last.unix_ms() / period_ms, it.is_thinned);
    let mut runs = segments.chunk_by(|a, b| is_open(a) && is_open(b) && period(a) == period(b));
    let inputs = runs.find_map(|run| match run {
        [_] => None,
        [.., last] if last == head => {
            let mut tiers = run.chunk_by(|a, b| a.level <= b.level);
            tiers.find(|tier| tier.len() >= MERGE_FAN_IN || until_full(tier).is_some())
        }
        _ => Some(run),
    })?;
    Some(&inputs[..until_full(inputs).unwrap_or(inputs.len())])
}

/// How many of the first segments make a full one.
fn until_full(segments: &[Segment]) -> Option<usize> {
    let (mut bytes, mut raw_bytes) = (0, 0);
    let last = segments.iter().position(|segment| {
        (bytes, raw_bytes) = (bytes + segment.bytes, raw_bytes + segment.raw_bytes);
        bytes >= FULL_SEGMENT_BYTES || raw_bytes >= FULL_SEGMENT_RAW_BYTES
    });
    last.map(|index| index + 1)
}

async fn merge(
    holder: &Holder,
    inputs: Vec<Segment>,
    rules: &Rules,
    damaged: &mut HashSet<Position>,
) -> Result<()> {
    let (storage, epoch) = (&holder.storage, holder.epoch);
    let _turn = storage.merges.acquire().await?;
    let fetches = stream::iter(inputs).map(|segment| storage.fetch_whole(segment));
    let inputs: Vec<_> = fetches.buffered(MERGE_FAN_IN).try_collect().await?;
    let (past, rules) = (storage.past_retention(rules), rules.clone());
    let merged = storage.compute(move |seal| {
        let merge = |inputs| merge_sorted(seal, epoch, inputs, &rules, past);
        merge(&inputs).map_err(|error| {
            let alone = inputs.chunks(1).filter(|input| merge(input).is_err());
            (error, Vec::from_iter(alone.map(|input| input[0].segment.bounds.last)))
        })
    });
    match merged.await {
        Ok(Some(merged)) => holder.commit(merged, true).await,
        Ok(None) => Ok(()),
        Err((error, culprits)) => {
            bucket::damage::report(&error);
            damaged.extend(culprits);
            Err(error)
        }
    }
}

/// A k-way merge, which has one block of each input open at a time. It leaves out the lines that have ended, and gives `None` if
/// it would change nothing. The cluster's retention has ended up to `past`.
fn merge_sorted(
    seal: &Seal,
    epoch: Position,
    inputs: &[Fetched],
    rules: &Rules,
    past: Position,
) -> Result<Option<Fetched>> {
    let (first, last) = (inputs[0].segment, inputs[inputs.len() - 1].segment);
    let is_past = last.bounds.last <= past;
    let mut has_changed = inputs.len() > 1 || (is_past && !last.is_thinned);
    let level = inputs.iter().map(|input| input.segment.level + 1).max().unwrap_or(0);
    let mut writer =
        SegmentWriter::new(seal, first.shard, epoch, first.bounds.after..last.bounds.last, level);
    let (mut ledger, mut readers, mut order) = (Ledger::default(), Vec::new(), BinaryHeap::new());
    for (number, input) in inputs.iter().enumerate() {
        ledger.extend(&input.decode(seal, &input.segment.ledger_range())?);
        readers.push(input.batches(seal)?.peekable());
        order.push(Reverse((Default::default(), String::new(), number)));
    }
    while let Some(Reverse((log, function, number))) = order.pop() {
        let is_next =
            |it: &Result<Batch>| it.as_ref().ok().is_none_or(|it| it.log == log && it.function == function);
        while let Some(batch) = readers[number].next_if(is_next) {
            let mut batch = batch?;
            has_changed |= erase_ended(&mut batch, rules, is_past);
            if batch.times != Times::NONE {
                writer.push(batch);
            }
        }
        if let Some(Ok(next)) = readers[number].peek() {
            order.push(Reverse((next.log, next.function.clone(), number)));
        }
    }
    let mut merged = writer.finish(&ledger);
    merged.segment.is_thinned = is_past;
    Ok(has_changed.then_some(merged))
}

/// Compares the bucket with the chain.
pub struct Sweeper {
    holder: Arc<Holder>,
    /// Since when the chain is known to have all of each stray's lines.
    redundant: HashMap<String, Instant>,
}

impl Sweeper {
    pub fn new(holder: Arc<Holder>) -> Self {
        Self { holder, redundant: HashMap::new() }
    }

    async fn run(mut self) {
        loop {
            let has_gap = self.holder.chain.borrow().gaps().last() > Some(self.holder.storage.horizon());
            sleep(if has_gap { GAP_SWEEP_INTERVAL } else { SWEEP_INTERVAL }).await;
            if let Err(error) = self.sweep(DELETION_DELAY).await
                && !self.holder.has_ended()
            {
                report_failure("sweep_logs", "bucket", &error);
            }
        }
    }

    pub async fn sweep(&mut self, deletion_delay: Duration) -> Result<()> {
        let holder = self.holder.clone();
        let (storage, mut chain) = (&holder.storage, holder.chain.borrow().clone());
        let mut listing = storage.list(holder.shard).await?;
        holder.check_claim().await?;
        chain.expire(listing.horizon);
        let listed: HashSet<_> = listing.segments.iter().map(Segment::key).collect();
        let chained: HashSet<_> = chain.segments.iter().map(Segment::key).collect();
        let has_healed = Chain::choose(&listing).gaps().count() < chain.gaps().count();
        let has_longer_retention = listing.segments.iter().any(|it| it.bounds.last <= chain.floor);
        if has_healed || has_longer_retention || !chained.is_subset(&listed) {
            // The next request takes the shard over afresh, from what the bucket has now.
            holder.end();
            return Ok(());
        }

        self.redundant.retain(|key, _| listed.contains(key));
        let unbroken_from = chain.gaps().last().unwrap_or_default();
        listing.segments.retain(|it| it.bounds.after >= unbroken_from || chain.has_twin_of(it));
        listing.segments.retain(|it| !chained.contains(&it.key()));
        let mut doomed = Vec::new();
        for stray in listing.segments {
            let (key, is_superseded) = (stray.key(), chain.supersedes(&stray));
            if stray.epoch == holder.epoch && !is_superseded {
                continue; // It was written during this sweep, or is another attempt at one of the chain.
            }
            // Adopting any other would bring back lines that have ended.
            let may_have_more = !chain.has_twin_of(&stray) && stray.bounds.last > storage.horizon();
            if stray.epoch != holder.epoch
                && may_have_more
                && !self.redundant.contains_key(&key)
                && let Err(error) = self.adopt(stray).await
            {
                report_failure("sweep_logs", "bucket", &error);
                continue;
            }
            let since = *self.redundant.entry(key.clone()).or_insert_with(Instant::now);
            doomed.extend((is_superseded && since.elapsed() >= deletion_delay).then_some(key));
        }
        let old_claims = storage.claims(holder.shard).await?.into_iter().rev().skip(CLAIMS_KEPT);
        doomed.extend(old_claims.map(|(_, name)| format!("{}/{name}", holder.shard.claims())));
        let deletions = stream::iter(doomed).map(|key| async move { storage.delete(&key).await });
        deletions.buffer_unordered(REQUESTS_AT_ONCE).try_collect().await
    }

    /// Appends those of another holder's batches that the chain lacks. If the bucket hid the segment during the takeover,
    /// they were confirmed, and no worker will send them again.
    async fn adopt(&self, stray: Segment) -> Result<()> {
        let storage = &self.holder.storage;
        let _turn = storage.adoptions.acquire().await?;
        let whole = storage.fetch_whole(stray).await?;
        let batches = storage.compute(move |seal| whole.batches(seal)?.collect::<Result<Vec<_>>>()).await?;
        self.holder.append(batches, true).await.map(drop)
    }
}
