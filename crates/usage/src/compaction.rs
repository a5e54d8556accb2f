//! A round of compaction: it absorbs a shard's intake, rolls up finished hours, and drops what has expired.
//!
//! Any control node may run a round at any time. It claims a new epoch, builds on the newest manifest that it then finds,
//! and names its own manifest by that epoch. It deletes only if no higher claim exists afterwards, since every later round
//! must then build on its manifest. Even so it spares all that the parent manifest needs, for the reads that use that one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bucket::damage::report_if_corrupt;
use bytes::Bytes;
use catalog::seal::Seal;
use futures::{StreamExt, TryStreamExt, stream};
use rand::prelude::*;
use tokio::time::sleep;

use crate::luck;
use crate::manifest::{Entry, Ledger, Manifest};
use crate::row::{self, Resolution, Row, Shard};
use crate::store::{Folder, Snapshot, Store};
use crate::table::{Cursor, Table, WholeTable, Writer};
use crate::tuning::{COMPACTION_INTERVAL, FETCHES_AT_ONCE, INTAKE_PER_ROUND, SHARDS, SMALL_TABLE_BYTES};

/// An epoch's low bits are random, so that two nodes never choose the same one.
const TIE_BREAK_BITS: u32 = 28;

/// When the round of this epoch began, in Unix seconds.
pub fn time_of(epoch: u64) -> u64 {
    epoch >> TIE_BREAK_BITS
}

/// The shards are dealt to the control nodes, of which this is number `place` of `nodes`. A node stands in for
/// another once a shard that has work has had no new manifest for some intervals.
pub async fn keep_compacting(store: Arc<Store>, place: usize, nodes: usize) {
    let mut neglect = [(0, 0); SHARDS];
    for shard in std::iter::repeat_with(Shard::all).flatten() {
        sleep(COMPACTION_INTERVAL / SHARDS as u32).await;
        let (rank, (epoch, intervals)) = ((shard.index() + place) % nodes, &mut neglect[shard.index()]);
        let tend = async {
            let snapshot = store.snapshot(shard).await?;
            let has_work = has_work(&snapshot, (store.clock)());
            *intervals = if has_work && snapshot.epoch == *epoch { *intervals + 1 } else { 0 };
            *epoch = snapshot.epoch;
            if has_work && *intervals >= 2 * rank {
                while Round::begin(&store, shard).await?.finish().await? {}
            }
            anyhow::Ok(())
        };
        if let Err(error) = tend.await {
            report_if_corrupt(&error);
            wire::report_failure("compact_usage", "bucket", &error);
        }
    }
}

pub fn has_work(Snapshot { manifest, intake, .. }: &Snapshot, now: u64) -> bool {
    let is_due = |entry: &Entry| entry.has_expired(now) || entry.is_due_for_rollup(now);
    !intake.is_empty() || manifest.has_garbage || manifest.entries.iter().any(is_due)
}

pub struct Round {
    store: Arc<Store>,
    shard: Shard,
    pub epoch: u64,
    now: u64,
    parent: Snapshot,
    /// The tables that the bucket shows. One that it hides stays in the manifest, and is not merged.
    listed: BTreeSet<Table>,
    entries: Vec<Entry>,
}

impl Round {
    pub async fn begin(store: &Arc<Store>, shard: Shard) -> Result<Self> {
        let (now, last) = ((store.clock)(), store.epochs(shard, Folder::Claims).await?.pop_last());
        let step = now.max((last.unwrap_or(0) >> TIE_BREAK_BITS) + 1);
        let epoch = step << TIE_BREAK_BITS | luck::rng().random_range(0..1 << TIE_BREAK_BITS);
        store.bucket.put(&Folder::Claims.key(shard, epoch), Bytes::new()).await?;
        let parent = store.snapshot(shard).await?;
        ensure!(parent.epoch < epoch, "another node has compacted shard {} meanwhile", shard.index());
        let (listed, entries) = (store.tables(shard, Folder::Tables).await?, parent.manifest.entries.clone());
        Ok(Self { store: store.clone(), shard, epoch, now, parent, listed, entries })
    }

    /// `None` in a shard's first round, which must write no table.
    pub fn parent(&self) -> Option<&Manifest> {
        (self.parent.epoch > 0).then_some(&self.parent.manifest)
    }

    /// Drops all but the intake that has yet to be absorbed.
    pub fn clear(&mut self) {
        (self.entries, self.parent.manifest.ledger) = Default::default();
    }

    /// Takes in another history, whose tables are in the bucket.
    pub fn adopt(&mut self, other: Manifest) {
        self.parent.manifest.note_restore(&other, self.now);
        self.entries.extend(other.entries);
    }

    /// Returns whether intake is left that another round should take at once.
    pub async fn finish(mut self) -> Result<bool> {
        let Self { shard, epoch, now, .. } = self;
        if self.parent.epoch == 0 {
            // It comes before any table, so tables without a manifest show that the bucket has lost one.
            self.store.put_manifest(shard, epoch, Manifest { origin: epoch, ..Manifest::default() }).await?;
            return Ok(true);
        }
        let mut waiting = Vec::from_iter(self.parent.unabsorbed());
        waiting.sort_by_key(|table| self.store.is_corrupt(*table));
        waiting.truncate(INTAKE_PER_ROUND);
        let inputs = self.store.fetch_intake(shard, waiting).await?;
        let taken = Vec::from_iter(inputs.iter().map(|input| input.table));
        let mut ledger = self.absorb(inputs).await?;
        ledger.expire(now);
        let due = self.entries.iter().filter(|entry| entry.is_due_for_rollup(now));
        for hour in BTreeSet::from_iter(due.map(|entry| entry.window.start)) {
            self.roll_up(hour).await?;
        }
        self.entries.retain(|entry| !entry.has_expired(now));

        let parent = &self.parent.manifest;
        let manifest = Manifest {
            origin: parent.origin,
            entries: self.entries.clone(),
            ledger,
            absorbed: self.parent.intake.intersection(&parent.absorbed).chain(&taken).copied().collect(),
            has_garbage: self.entries != parent.entries,
        };
        self.store.put_manifest(shard, epoch, manifest).await?;
        self.collect_garbage().await?;
        Ok(taken.len() == INTAKE_PER_ROUND)
    }

    async fn absorb(&mut self, inputs: Vec<WholeTable>) -> Result<Ledger> {
        let (ledger, epoch, now) = (self.parent.manifest.ledger.clone(), self.epoch, self.now);
        let (ledger, hours) =
            self.store.compute(move |seal| split_by_hour(seal, epoch, inputs, ledger, now)).await?;
        for (hour, fresh) in hours {
            // Taking in the newer tables that are not much larger keeps an hour's tables few, and rewrites each row seldom.
            let window = Resolution::Minute.window(hour);
            let mut bytes = fresh.table.bytes;
            let is_small = |table: &Table| {
                let is_small = table.bytes <= SMALL_TABLE_BYTES.max(2 * bytes);
                bytes += table.bytes;
                is_small
            };
            let older =
                self.tables_of(Resolution::Minute, &window, false).into_iter().rev().take_while(is_small);
            self.replace(Resolution::Minute, window, false, older.collect(), fresh).await?;
        }
        Ok(ledger)
    }

    /// Settles an hour's new minutes, and adds them to every resolution.
    async fn roll_up(&mut self, hour: u64) -> Result<()> {
        const ALL: [Resolution; 3] = [Resolution::Minute, Resolution::Hour, Resolution::Day];
        let unsettled = self.tables_of(Resolution::Minute, &Resolution::Minute.window(hour), false);
        if unsettled.is_empty() {
            return Ok(());
        }
        let (inputs, epoch) = (self.fetch(unsettled.clone()).await?, self.epoch);
        let outputs = self.store.compute(move |seal| {
            let mut writers = ALL.map(|_| Writer::new(seal, epoch, Vec::new()));
            for_each_tenant(
                &mut open(seal, inputs)?,
                |_, _| true,
                |mut rows| {
                    row::settle(&mut rows);
                    for (resolution, writer) in ALL.iter().zip(&mut writers) {
                        rows = rows.iter().map(|row| resolution.roll_up(row)).collect();
                        row::merge(&mut rows);
                        rows.iter().for_each(|row| writer.push(0, row));
                    }
                },
            )?;
            anyhow::Ok(writers.map(Writer::finish))
        });
        for (resolution, fresh) in ALL.into_iter().zip(outputs.await?) {
            let window = resolution.window(hour);
            let older = self.tables_of(resolution, &window, true);
            self.replace(resolution, window, true, older, fresh).await?;
        }
        self.entries.retain(|entry| !unsettled.contains(&entry.table));
        Ok(())
    }

    /// Oldest first.
    fn tables_of(&self, resolution: Resolution, window: &Range<u64>, is_settled: bool) -> Vec<Table> {
        let is_wanted =
            |it: &&Entry| (it.resolution, &it.window, it.is_settled) == (resolution, window, is_settled);
        let tables = self.entries.iter().filter(is_wanted).map(|entry| entry.table);
        tables.filter(|table| self.listed.contains(table) && !self.store.is_corrupt(*table)).collect()
    }

    /// Stores one table with the rows of `older` and `fresh`.
    async fn replace(
        &mut self,
        resolution: Resolution,
        window: Range<u64>,
        is_settled: bool,
        older: Vec<Table>,
        mut fresh: WholeTable,
    ) -> Result<()> {
        if !older.is_empty() {
            let (mut inputs, epoch) = (self.fetch(older.clone()).await?, self.epoch);
            inputs.push(fresh);
            let merged = self.store.compute(move |seal| {
                let mut writer = Writer::new(seal, epoch, Vec::new());
                let write = |rows: Vec<Row>| rows.iter().for_each(|row| writer.push(0, row));
                for_each_tenant(&mut open(seal, inputs)?, |_, _| true, write)?;
                anyhow::Ok(writer.finish())
            });
            fresh = merged.await?;
        }
        let table = self.store.put(self.shard, Folder::Tables, &fresh).await?;
        let stored = self.store.fetch_whole(self.shard, Folder::Tables, table).await?;
        ensure!(stored.contents == fresh.contents, "{} differs from what was written", table.name());
        self.entries.retain(|entry| !older.contains(&entry.table));
        self.entries.push(Entry { table, resolution, window, is_settled });
        self.listed.insert(table);
        Ok(())
    }

    async fn fetch(&self, tables: Vec<Table>) -> Result<Vec<WholeTable>> {
        let fetches =
            stream::iter(tables).map(|table| self.store.fetch_whole(self.shard, Folder::Tables, table));
        fetches.buffered(FETCHES_AT_ONCE).try_collect().await
    }

    async fn collect_garbage(&self) -> Result<()> {
        let Self { store, shard, epoch, parent, listed, .. } = self;
        let claims = store.epochs(*shard, Folder::Claims).await?;
        if claims.last() != Some(epoch) {
            return Ok(());
        }
        let delete = async |keys: Vec<String>| {
            let deletions = stream::iter(keys).map(|key| async move { store.bucket.delete(&key).await });
            deletions.buffered(FETCHES_AT_ONCE).try_collect::<()>().await
        };
        // Manifests go first, so that any which can be seen is whole.
        let manifests = store.epochs(*shard, Folder::Manifests).await?;
        let stale = manifests.range(parent.manifest.origin..*epoch).filter(|it| **it != parent.epoch);
        delete(stale.map(|it| Folder::Manifests.key(*shard, it)).collect()).await?;

        let mut keys: Vec<_> = claims.range(..epoch).map(|it| Folder::Claims.key(*shard, it)).collect();
        let absorbed = parent.intake.intersection(&parent.manifest.absorbed);
        keys.extend(absorbed.map(|table| Folder::Intake.key(*shard, table.name())));
        let needed = BTreeSet::from_iter(parent.manifest.entries.iter().map(|entry| entry.table));
        // A missing table may mean that the parent is an old manifest, which an old disk has brought back.
        if needed.is_subset(listed) {
            let unused = listed.difference(&needed).filter(|it| it.epoch >= parent.manifest.origin);
            let is_garbage = |it: &&Table| self.entries.iter().all(|entry| entry.table != **it);
            let garbage = unused.filter(|it| it.epoch <= *epoch).filter(is_garbage);
            keys.extend(garbage.map(|table| Folder::Tables.key(*shard, table.name())));
        }
        Ok(delete(keys).await?)
    }
}

/// Gives a table for each hour, of the batches that the ledger lacks.
pub fn split_by_hour(
    seal: &Seal,
    epoch: u64,
    intake: Vec<WholeTable>,
    mut ledger: Ledger,
    now: u64,
) -> Result<(Ledger, Vec<(u64, WholeTable)>)> {
    let (mut cursors, mut hours) = (open(seal, intake)?, BTreeMap::new());
    let are_new: Vec<Vec<bool>> =
        cursors.iter().map(|it| it.batches.iter().map(|id| ledger.insert(*id, now)).collect()).collect();
    for_each_tenant(
        &mut cursors,
        |input, batch| are_new[input].get(batch) == Some(&true),
        |rows| {
            for row in rows {
                let hour = hours.entry(Resolution::Minute.window(row.time).start);
                hour.or_insert_with(|| Writer::new(seal, epoch, Vec::new())).push(0, &row);
            }
        },
    )?;
    Ok((ledger, hours.into_iter().map(|(hour, writer)| (hour, writer.finish())).collect()))
}

fn open(seal: &Seal, tables: Vec<WholeTable>) -> Result<Vec<Cursor>> {
    tables.into_iter().map(|whole| whole.open(seal)).collect()
}

/// Merges the inputs, with one tenant's rows in memory at a time. `is_wanted` is given the places of an input and a batch.
fn for_each_tenant(
    cursors: &mut [Cursor],
    is_wanted: impl Fn(usize, usize) -> bool,
    mut take: impl FnMut(Vec<Row>),
) -> Result<()> {
    while let Some(tenant) = cursors.iter().filter_map(Cursor::next_tenant).min() {
        let mut rows = Vec::new();
        for (input, cursor) in cursors.iter_mut().enumerate() {
            while let Some((batch, row)) = cursor.next_of(tenant)? {
                rows.extend(is_wanted(input, batch).then_some(row));
            }
        }
        row::merge(&mut rows);
        take(rows);
    }
    Ok(())
}
