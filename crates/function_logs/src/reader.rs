//! Scanning a shard's segments for one function's lines.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use model::{LogLine, MAX_CLOCK_SKEW_MS, log_time};
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use crate::batch::Batch;
use crate::chain::Chain;
use crate::directory;
use crate::holder::Holder;
use crate::query::Filter;
use crate::segment::{Bounds, Index, Segment};
use crate::shard::Position;
use crate::storage::Storage;

const INDEXES_AT_ONCE: usize = 64;
const FETCHES_AT_ONCE: usize = 8;
const BLOCKS_PER_FETCH: usize = 8;

/// The number that its worker gave a line: that of its batch, and its place in the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LineNumber {
    pub batch: u64,
    pub index: u64,
}

/// What a read builds from the lines that match. They come in any order.
pub trait Collector: Send + 'static {
    fn insert(&mut self, position: Position, number: LineNumber, line: LogLine);

    /// Whether lines within these bounds could change the result.
    fn wants(&self, _: Bounds) -> bool {
        true
    }
}

/// A read would lack lines. The message is for the tenant.
#[derive(Debug, thiserror::Error)]
pub enum Gap {
    #[error("Part of the log is missing from the bucket, perhaps for now. Retry later, or read from {} or until {}", log_time(*.0), log_time(*.1))]
    Missing(u64, u64),
    #[error("Part of the log is missing or damaged, perhaps for now. Retry later, or read from {}", log_time(*.0))]
    Unreadable(u64),
    #[error("The newest lines are waiting for the bucket, which is slow or full. Retry later, or read until {}", log_time(*.0))]
    Waiting(u64),
}

/// Tells the operator which object is damaged, and the tenant which reads don't need it.
fn explain(error: anyhow::Error, segment: Segment) -> anyhow::Error {
    match bucket::damage::report(&error) {
        true => error.context(Gap::Unreadable(segment.bounds.times.last_ms.saturating_add(1))),
        false => error,
    }
}

/// The segments that may have lines for a read of what arrived after `since`, and by `until`.
pub fn candidates(
    chain: &Chain,
    filter: &Filter,
    since: Position,
    until: Position,
) -> Result<Vec<Segment>, Gap> {
    let since = since.max(filter.query.arrived_since).max(filter.floor);
    let gaps = || chain.missing().filter(|gap| gap.end > since && gap.start < until);
    if let Some((first, last)) = gaps().next().zip(gaps().last()) {
        let whole_from_ms = last.end.unix_ms() + 2 * MAX_CLOCK_SKEW_MS;
        if filter.times.first_ms < whole_from_ms {
            return Err(Gap::Missing(whole_from_ms, first.start.unix_ms()));
        }
    }
    Ok(chain
        .since(since)
        .iter()
        .filter(|segment| segment.bounds.times.overlaps(filter.times))
        .copied()
        .collect())
}

/// Goes in the direction of the read, so that a page fills early and the rest of the log is passed over.
pub async fn scan<C: Collector>(
    Holder { storage, chain, .. }: &Holder,
    segments: Vec<Segment>,
    filter: Filter,
    collector: C,
) -> Result<C> {
    let directories = chain.borrow().directories.clone();
    let mut segments = directory::narrow(storage, directories, segments, &filter.query).boxed().await;
    if filter.query.is_backward {
        segments.reverse();
    }
    let scan = Arc::new(Scan { storage: storage.clone(), filter, collector: Mutex::new(collector) });
    let steps = stream::iter(segments).map(|segment| scan.clone().plan(segment)).buffered(INDEXES_AT_ONCE);
    let steps = steps.map_ok(|steps| stream::iter(steps).map(Ok)).try_flatten();
    steps.try_for_each_concurrent(FETCHES_AT_ONCE, |step| scan.clone().read(step)).boxed().await?;
    let scan = Arc::into_inner(scan).expect("every step has ended");
    Ok(scan.collector.into_inner().expect("nothing panics while it is held"))
}

struct Scan<C> {
    storage: Arc<Storage>,
    filter: Filter,
    collector: Mutex<C>,
}

/// Neighbouring blocks, which are fetched together.
struct Step {
    segment: Segment,
    blocks: Vec<(std::ops::Range<u64>, Bounds)>,
}

impl<C: Collector> Scan<C> {
    fn wants(&self, bounds: Bounds) -> bool {
        bounds.last > self.filter.query.arrived_since
            && bounds.times.overlaps(self.filter.times)
            && self.collector.lock().expect("nothing panics while it is held").wants(bounds)
    }

    async fn plan(self: Arc<Self>, segment: Segment) -> Result<Vec<Step>> {
        if !self.wants(segment.bounds) {
            return Ok(Vec::new());
        }
        // A task of its own, since this future is not polled while the steps before it are read. It could otherwise
        // hold a whole index, or a turn to scan that those steps or other reads wait for.
        let plan = async move { anyhow::Ok(self.steps(segment, &*self.storage.index(segment).await?)) };
        AbortOnDropHandle::new(tokio::spawn(plan)).await?.map_err(|error| explain(error, segment))
    }

    fn steps(&self, segment: Segment, index: &Index) -> Vec<Step> {
        let query = &self.filter.query;
        let extents = query.functions().flat_map(|(function, _)| index.of(query.log, function));
        let mut extents = Vec::from_iter(extents.filter(|extent| self.wants(extent.bounds)));
        extents.sort_by_key(|extent| extent.block.start);
        let blocks = extents.chunk_by(|a, b| a.block == b.block).map(|of_block| {
            let bounds = of_block.iter().map(|extent| extent.bounds);
            (of_block[0].block.clone(), bounds.fold(of_block[0].bounds, Bounds::union))
        });
        let blocks = Vec::from_iter(blocks);
        let groups =
            blocks.chunk_by(|a, b| a.0.end == b.0.start).flat_map(|run| run.chunks(BLOCKS_PER_FETCH));
        let mut steps: Vec<_> = groups.map(|blocks| Step { segment, blocks: blocks.to_vec() }).collect();
        if query.is_backward {
            steps.reverse();
        }
        steps
    }

    async fn read(self: Arc<Self>, Step { segment, mut blocks }: Step) -> Result<()> {
        blocks.retain(|(_, bounds)| self.wants(*bounds));
        let (Some((first, _)), Some((last, _))) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let (storage, range) = (self.storage.clone(), first.start..last.end);
        if self.filter.query.is_backward {
            blocks.reverse();
        }
        let scan = storage.scan(segment, range, move |seal, fetched| {
            let mut wanted = blocks.iter().filter(|(_, bounds)| self.wants(*bounds));
            wanted.try_for_each(|(block, _)| self.collect(&fetched.open(seal, block)?))
        });
        scan.await.map_err(|error| explain(error, segment))
    }

    fn collect(&self, block: &[u8]) -> Result<()> {
        if !self.filter.may_be_in(block) {
            return Ok(());
        }
        for batch in postcard::from_bytes::<Vec<Batch>>(block)? {
            let lines: Vec<_> = self.filter.lines_in(&batch).collect();
            let mut collector = self.collector.lock().expect("nothing panics while it is held");
            for (index, line) in lines {
                collector.insert(batch.position, LineNumber { batch: batch.number, index }, line);
            }
        }
        Ok(())
    }
}
