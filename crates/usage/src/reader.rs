//! Reading a shard: one tenant's history, or every tenant's totals. Any control node may.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bucket::damage::report_if_corrupt;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use model::TenantId;
use smol_str::SmolStr;

use crate::counts::Counts;
use crate::manifest::{Entry, Ledger};
use crate::row::{self, Resolution, Row, Samples, Series, Shard};
use crate::slice::Slice;
use crate::store::{Folder, Store};
use crate::summary::{Query, Summaries};
use crate::table::{Index, Table};
use crate::tuning::{BLOCKS_PER_SLICE, FETCHES_AT_ONCE, MAX_READ_BYTES, READ_ATTEMPTS};

pub type TenantUsage = BTreeMap<TenantId, Counts>;

/// The message is for the tenant.
#[derive(Debug, thiserror::Error)]
#[error(
    "This read needs too much memory. Ask for fewer points, or for fewer functions or a shorter range at once."
)]
pub struct TooLarge;

fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_READ_BYTES { Err(TooLarge.into()) } else { Ok(()) }
}

/// A table whose index has been read.
struct OpenTable {
    folder: Folder,
    table: Table,
    /// `None` if its rows are in no rollup yet.
    resolution: Option<Resolution>,
    /// With only the blocks that may have selected rows.
    index: Index,
}

#[derive(Clone)]
pub struct Selection {
    shard: Shard,
    /// `None` for all of the shard's.
    tenant: Option<TenantId>,
    function: Option<SmolStr>,
    /// Which stored resolution to read for each part of the range.
    plan: Arc<[(Resolution, Range<u64>)]>,
}

impl Selection {
    pub fn of(tenant: TenantId, function: Option<SmolStr>, range: Range<u64>, coarsest: Resolution) -> Self {
        Self { shard: Shard::of(tenant), tenant: Some(tenant), function, plan: plan(range, coarsest).into() }
    }

    /// `None` stands for rows that are in no rollup yet, and so are wanted throughout the range.
    fn ranges(&self, resolution: Option<Resolution>) -> impl Iterator<Item = &Range<u64>> {
        self.plan
            .iter()
            .filter(move |(it, _)| resolution.is_none_or(|wanted| wanted == *it))
            .map(|(_, it)| it)
    }

    fn includes(&self, resolution: Option<Resolution>, Row { series, time, .. }: &Row) -> bool {
        self.tenant.is_none_or(|tenant| tenant == series.tenant)
            && self.function.as_ref().is_none_or(|function| *function == series.function)
            && self.ranges(resolution).any(|range| range.contains(time))
    }
}

/// Covers the range with the coarsest rows that fit.
pub fn plan(range: Range<u64>, coarsest: Resolution) -> Vec<(Resolution, Range<u64>)> {
    let finer = match coarsest {
        _ if range.is_empty() => return Vec::new(),
        Resolution::Minute => return vec![(coarsest, range)],
        Resolution::Hour => Resolution::Minute,
        Resolution::Day => Resolution::Hour,
    };
    let whole = range.start.next_multiple_of(coarsest.seconds())..coarsest.floor(range.end);
    if whole.is_empty() {
        return plan(range, finer);
    }
    let (before, after) = (plan(range.start..whole.start, finer), plan(whole.end..range.end, finer));
    [before, vec![(coarsest, whole)], after].concat()
}

impl Store {
    /// The queries must all have one range.
    pub async fn summarize(
        self: &Arc<Self>,
        tenant: TenantId,
        queries: Vec<Query>,
    ) -> Result<Vec<Summaries>> {
        let Some(first) = queries.first() else { return Ok(Vec::new()) };
        let function = first.scope.function.clone();
        let function =
            function.filter(|it| queries.iter().all(|query| query.scope.function.as_ref() == Some(it)));
        let coarsest =
            queries.iter().map(|query| query.periods.coarsest()).min().unwrap_or(Resolution::Minute);
        let selection = Selection::of(tenant, function, first.periods.range.clone(), coarsest);
        let empty = (vec![Summaries::new(); queries.len()], 0);
        let fold = self.fold(selection, empty, move |(all, bytes), rows| {
            queries.iter().zip(all).for_each(|(query, summaries)| query.add(rows, summaries, bytes));
            check_size(*bytes)
        });
        Ok(fold.await?.0)
    }

    /// Each series that has counts in the range, with their sum.
    pub async fn series(
        self: &Arc<Self>,
        tenant: TenantId,
        range: Range<u64>,
    ) -> Result<BTreeMap<Series, Counts>> {
        let selection = Selection::of(tenant, None, range, Resolution::Hour);
        let fold = self.fold(selection, (BTreeMap::<Series, Counts>::new(), 0), |(sums, bytes), rows| {
            for rows in rows.chunk_by(|a, b| a.series == b.series) {
                let series = sums.entry(rows[0].series.clone());
                let sum = series.and_modify(|sum| *bytes -= sum.memory_bytes()).or_default();
                rows.iter().for_each(|row| sum.add(&row.counts));
                *bytes += sum.memory_bytes();
            }
            check_size(*bytes)
        });
        Ok(fold.await?.0)
    }

    /// Leaves out durations and concurrency.
    pub async fn usage(self: &Arc<Self>, range: Range<u64>) -> Result<TenantUsage> {
        let plan: Arc<[_]> = plan(range, Resolution::Day).into();
        let of_shard = |shard: Shard| {
            let selection = Selection { shard, tenant: None, function: None, plan: plan.clone() };
            self.fold(selection, TenantUsage::new(), move |sums, rows| {
                for Row { series, counts, .. } in
                    rows.iter().filter(|row| row.series.tenant != shard.bookkeeper())
                {
                    let totals = Counts { durations: Default::default(), peaks: [0; 4], ..*counts };
                    sums.entry(series.tenant).or_default().add(&totals);
                }
                Ok(())
            })
        };
        let shards = stream::iter(Vec::from_iter(Shard::of_tenants())).map(of_shard).buffered(2);
        Ok(shards.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Gives `take` the selected rows, some at a time. One tenant's are sorted and settled.
    pub async fn fold<T: Clone + Send + 'static>(
        self: &Arc<Self>,
        selection: Selection,
        empty: T,
        take: impl Fn(&mut T, &[Row]) -> Result<()> + Send + Sync + 'static,
    ) -> Result<T> {
        let (take, _turn) = (Arc::new(take), self.reads.acquire().await?);
        let selection = &selection;
        with_retries(move || self.try_fold(selection, empty.clone(), take.clone())).await
    }

    /// With the batches that are only in the intake so far.
    pub async fn whole_ledger(self: &Arc<Self>, shard: Shard) -> Result<Ledger> {
        let (nothing, _turn) =
            (Selection::of(shard.bookkeeper(), None, 0..0, Resolution::Minute), self.reads.acquire().await?);
        Ok(with_retries(|| self.windows(&nothing)).await?.0)
    }

    async fn try_fold<T: Send + 'static>(
        self: &Arc<Self>,
        selection: &Selection,
        mut folded: T,
        take: Arc<impl Fn(&mut T, &[Row]) -> Result<()> + Send + Sync + 'static>,
    ) -> Result<T> {
        let open_window = async |(entries, intake): (Vec<Entry>, Vec<Row>)| {
            let mut tables = Vec::new();
            for entry in entries {
                tables.push(self.open(selection, Folder::Tables, entry.table, rolled_up_as(&entry)).await?);
            }
            anyhow::Ok((tables, intake))
        };
        let mut windows = self.windows(selection).await?.1.into_iter();
        loop {
            let next = try_join_all(windows.by_ref().take(FETCHES_AT_ONCE).map(&open_window)).await?;
            if next.is_empty() {
                return Ok(folded);
            }
            for (tables, intake) in next {
                folded = self.fold_window(selection, &tables, intake, folded, &take).await?;
            }
        }
    }

    /// The whole ledger. Then each window's tables, and its rows that are only in the intake so far.
    async fn windows(
        self: &Arc<Self>,
        selection: &Selection,
    ) -> Result<(Ledger, Vec<(Vec<Entry>, Vec<Row>)>)> {
        let mut snapshot = self.snapshot(selection.shard).await?;
        let (mut windows, mut bytes) = (BTreeMap::<(Resolution, u64), (Vec<Entry>, Vec<Row>)>::new(), 0);
        let intake = Vec::from_iter(snapshot.unabsorbed().filter(|table| !self.is_corrupt(*table)));
        for tables in intake.chunks(FETCHES_AT_ONCE) {
            let opening =
                Vec::from_iter(tables.iter().map(|it| self.open(selection, Folder::Intake, *it, None)));
            for table in join_all(opening).await {
                let read = async {
                    let table = table?;
                    anyhow::Ok((self.read(selection, &table, &Slice::ALL, &mut bytes).await?, table))
                };
                let (rows, table) = match read.await {
                    // It is left out whole, with its postings, so reconciliation shows that counts are missing.
                    Err(error) if report_if_corrupt(&error) => continue,
                    read => read?,
                };
                let ledger = &mut snapshot.manifest.ledger;
                let are_new = Vec::from_iter(table.index.batches.iter().map(|id| ledger.insert(*id, 0)));
                for (batch, row) in rows {
                    let window = (Resolution::Minute, Resolution::Minute.window(row.time).start);
                    windows
                        .entry(window)
                        .or_default()
                        .1
                        .extend((are_new.get(batch) == Some(&true)).then_some(row));
                }
            }
        }
        for entry in snapshot.manifest.entries {
            let overlaps =
                |range: &Range<u64>| range.start < entry.window.end && entry.window.start < range.end;
            if selection.ranges(rolled_up_as(&entry)).any(overlaps) {
                windows.entry((entry.resolution, entry.window.start)).or_default().0.push(entry);
            }
        }
        Ok((snapshot.manifest.ledger, windows.into_values().collect()))
    }

    async fn fold_window<T: Send + 'static>(
        self: &Arc<Self>,
        selection: &Selection,
        tables: &[OpenTable],
        mut intake: Vec<Row>,
        mut folded: T,
        take: &Arc<impl Fn(&mut T, &[Row]) -> Result<()> + Send + Sync + 'static>,
    ) -> Result<T> {
        let (slices, mut samples) =
            (Slice::cut(tables.iter().flat_map(|it| &it.index.blocks)), Samples::default());
        for slice in slices {
            let (mut rows, mut bytes) = (Vec::from_iter(intake.extract_if(.., |row| slice.includes(row))), 0);
            for table in tables {
                rows.extend(
                    self.read(selection, table, &slice, &mut bytes).await?.into_iter().map(|(_, row)| row),
                );
            }
            let (take, is_one_tenant) = (take.clone(), selection.tenant.is_some());
            let fold = move |_: &_| {
                if is_one_tenant {
                    row::merge(&mut rows);
                    samples.add(&rows);
                    row::settle(&mut rows);
                }
                take(&mut folded, &rows).map(|()| (folded, samples))
            };
            let _turn = self.decodes.acquire().await?;
            (folded, samples) = self.compute(fold).await?;
        }
        // No slice had all of the account's runs, so its peaks come last, in rows of their own.
        for (tenant, (time, peak)) in selection.tenant.into_iter().cycle().zip(samples.peaks()) {
            let counts = Counts { peaks: [peak, 0, 0, 0], ..Counts::default() };
            take(&mut folded, &[Row { series: Series::of_account(tenant), time, counts, ..Row::default() }])?;
        }
        Ok(folded)
    }

    async fn open(
        &self,
        selection: &Selection,
        folder: Folder,
        table: Table,
        resolution: Option<Resolution>,
    ) -> Result<OpenTable> {
        let reading = || self.note_corrupt(selection.shard, folder, table);
        let packed = self.fetch_part(selection.shard, folder, table, table.index_range()).await?;
        let mut index = table.cipher(&self.seal).index(table, &packed).with_context(reading)?;
        if let Some(tenant) = selection.tenant {
            index.blocks.retain(|block| block.may_hold(tenant, selection.function.as_deref()));
            index.blocks.shrink_to_fit();
        }
        // Most tenants have a block or two. Fetching those into the cache now overlaps the waits of several tables.
        if let Some((first, last)) = index.blocks.first().zip(index.blocks.last())
            && index.blocks.len() <= BLOCKS_PER_SLICE
        {
            self.fetch_part(selection.shard, folder, table, first.range.start..last.range.end).await?;
        }
        Ok(OpenTable { folder, table, resolution, index })
    }

    /// The selected rows, each with the place of its batch. Adds the memory that they take to `bytes`.
    async fn read(
        self: &Arc<Self>,
        selection: &Selection,
        &OpenTable { folder, table, resolution, ref index }: &OpenTable,
        slice: &Slice,
        bytes: &mut usize,
    ) -> Result<Vec<(usize, Row)>> {
        let (shard, mut rows) = (selection.shard, Vec::new());
        let blocks = Vec::from_iter(index.blocks.iter().filter(|block| slice.overlaps(block)).cloned());
        for blocks in blocks.chunks(BLOCKS_PER_SLICE) {
            let (start, end) = (blocks[0].range.start, blocks[blocks.len() - 1].range.end);
            let packed = self.fetch_part(shard, folder, table, start..end).await?;
            let (wanted, slice, blocks) = (selection.clone(), slice.clone(), blocks.to_vec());
            let decode = move |seal: &_| {
                let (cipher, mut rows) = (table.cipher(seal), Vec::new());
                for block in &blocks {
                    let part =
                        &packed[(block.range.start - start) as usize..(block.range.end - start) as usize];
                    let stored = cipher.rows(block, part)?.into_iter();
                    rows.extend(
                        stored.filter(|(_, row)| wanted.includes(resolution, row) && slice.includes(row)),
                    );
                }
                anyhow::Ok(rows)
            };
            let _turn = self.decodes.acquire().await?;
            let decoded = self.compute(decode).await;
            let decoded = decoded.with_context(|| self.note_corrupt(shard, folder, table))?;
            *bytes += decoded.iter().map(|(_, row)| row.memory_bytes()).sum::<usize>();
            // An operator's read of all usage must not fail for one tenant's rows.
            selection.tenant.map_or(Ok(()), |_| check_size(*bytes))?;
            rows.extend(decoded);
        }
        Ok(rows)
    }
}

/// Compaction may delete an object under a read.
async fn with_retries<T, F: Future<Output = Result<T>>>(mut read: impl FnMut() -> F) -> Result<T> {
    for _ in 1..READ_ATTEMPTS {
        match read().await {
            Err(error) if !error.is::<bucket::Error>() && !error.is::<TooLarge>() => {}
            outcome => return outcome,
        }
    }
    read().await.inspect_err(|error| _ = bucket::damage::report(error))
}

fn rolled_up_as(entry: &Entry) -> Option<Resolution> {
    entry.is_settled.then_some(entry.resolution)
}
