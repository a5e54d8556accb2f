//! A control node's part: it takes other nodes' counts, compacts them, and reads them for tenants and operators.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bucket::Bucket;
use catalog::Mirror;
use catalog::seal::Seal;
use model::{Catalog, MAX_CLOCK_SKEW_MS, NodeConfig, Qualifier, Role, TenantId};
use rangemap::RangeSet;
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use crate::intake::Intake;
use crate::messages::{Batch, Receipt, Shipment};
use crate::reconciliation::is_posting;
use crate::reporter::LIMITS;
use crate::row::{Resolution, Series, Shard};
use crate::store::{Clock, Store};
use crate::tuning::{LONGEST_RUN_S, MAX_SHIPMENTS, REPORT_INTERVAL, SHARDS, SHIPMENT_ROWS};
use crate::watermarks::{LeaseAges, Reporters};
use crate::{Counts, Query, Summaries, TenantUsage, compaction};

#[derive(Clone)]
pub struct UsageService {
    store: Arc<Store>,
    links: mpsc::Sender<wire::Stream>,
    reporters: Arc<Reporters>,
}

impl UsageService {
    /// Returns at once, whether or not the bucket is up. `clock` gives Unix seconds.
    pub fn start(
        config: &NodeConfig,
        bucket: Bucket,
        clock: Clock,
        mirror: Mirror,
        lease_ages: LeaseAges,
    ) -> Result<Self> {
        let store = Store::new(bucket, Seal::load(&config.credentials_dir)?, clock);
        let controls: Vec<_> = config.topology.with_role(Role::Control).collect();
        let place = controls.iter().position(|node| node.name == config.node.name).unwrap_or(0);
        let compaction = compaction::keep_compacting(store.clone(), place, controls.len().max(1));
        let ((links, mut accepted), shared) = (mpsc::channel(MAX_SHIPMENTS), store.clone());
        let names = |role| config.topology.with_role(role).map(|node| node.name.clone());
        let (workers, others) = (names(Role::Worker), names(Role::Frontend).chain(names(Role::Dispatcher)));
        let reporters =
            Arc::new(Reporters { workers: workers.collect(), others: others.collect(), lease_ages });
        let (workers, scrubbed) = (reporters.workers.clone(), store.clone());
        let scrub =
            bucket::scrub::repeat(&config.settings, move || crate::scrub::check_all(scrubbed.clone()));
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            wire::event_loop().expect("a new thread can have an event loop").block_on(async {
                spawn_local(compaction);
                spawn_local(scrub);
                let intake = Intake::start(&shared);
                spawn_local(expect_workers(shared.clone(), intake.clone(), workers));
                while let Some(stream) = accepted.recv().await {
                    spawn_local(serve_link(stream, shared.clone(), intake.clone(), mirror.clone()));
                }
            })
        })?;
        Ok(Self { store, links, reporters })
    }

    /// Takes a connection that was made by [`wire::connect_for_usage`].
    pub fn accept(&self, stream: wire::Stream) {
        // If too many are waiting, the peer dials again.
        _ = self.links.try_send(stream);
    }

    /// In Unix seconds. Retention is judged by it.
    pub fn now(&self) -> u64 {
        (self.store.clock)()
    }

    /// One answer for each query. They must all have one range.
    pub async fn summarize(&self, tenant: TenantId, queries: Vec<Query>) -> Result<Vec<Summaries>> {
        self.store.summarize(tenant, queries).await
    }

    /// Each of a tenant's series that has counts in the range, with their sum.
    pub async fn series(&self, tenant: TenantId, range: Range<u64>) -> Result<BTreeMap<Series, Counts>> {
        self.store.series(tenant, range).await
    }

    /// The times from which counts are missing that may belong to this range, and to this tenant or else to any.
    pub async fn gaps(&self, tenant: Option<TenantId>, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        let shards = Shard::of_tenants().filter(|shard| tenant.is_none_or(|it| Shard::of(it) == *shard));
        let mut gaps = RangeSet::from_iter(self.store.gaps(shards.collect(), range.clone()).await?);

        let overdue = self.store.overdue(&self.reporters).await?.into_iter();
        // A run is counted in the minute in which it began.
        gaps.extend(overdue.filter(|it| it.start < range.end + LONGEST_RUN_S && range.start < it.end));
        Ok(gaps.into_iter().collect())
    }

    /// Every tenant's totals, without durations or concurrency.
    pub async fn usage(&self, range: Range<u64>) -> Result<TenantUsage> {
        self.store.usage(range).await
    }
}

async fn expect_workers(store: Arc<Store>, intake: Intake, workers: Vec<String>) {
    let started = (store.clock)();
    loop {
        if let Ok(watermarks) = store.first_watermarks(&workers, started).await
            && let Receipt::Stored = intake.store(watermarks).await
        {
            return;
        }
        tokio::time::sleep(REPORT_INTERVAL).await;
    }
}

async fn serve_link(stream: wire::Stream, store: Arc<Store>, intake: Intake, mirror: Mirror) {
    let (node, needs_proof) = (stream.peer().name.clone(), stream.peer().role == Role::Worker);
    let (sender, mut receiver) = wire::link::<Receipt, Shipment>(stream, LIMITS);
    while let Ok(Shipment(mut batches)) = receiver.recv().await {
        let rows = || batches.iter().flat_map(|batch| &batch.rows).map(|(row, _)| row);
        if batches.len() > SHARDS || rows().count() > SHIPMENT_ROWS {
            return;
        }
        let mut catalog = mirror.catalog();
        if rows().any(|row| !catalog.accounts.contains_key(&row.series.tenant) && !is_posting(&row.series)) {
            let Ok(newest) = mirror.catch_up().await else {
                sender.send(&Receipt::Unavailable);
                continue;
            };
            catalog = newest;
        }
        batches.iter_mut().for_each(|batch| vet(batch, &catalog, needs_proof, (store.clock)()));
        drop(catalog);
        sender.send(&intake.store(store.with_watermark(&node, batches)).await);
    }
}

/// Drops the rows that the sender had no right to, and mends those that a made-up name or a wrong clock has spoilt.
pub fn vet(Batch { shard, rows, .. }: &mut Batch, catalog: &Catalog, needs_proof: bool, now: u64) {
    let believable = now.saturating_sub(Resolution::Hour.retention_s())..now + 2 * MAX_CLOCK_SKEW_MS / 1000;
    rows.retain_mut(|(row, proof)| {
        let series = &mut row.series;
        if Shard::of(series.tenant).index() != shard.index() {
            return false;
        }
        row.time = Resolution::Minute.floor(if believable.contains(&row.time) { row.time } else { now });
        let Some(account) = catalog.accounts.get(&series.tenant) else { return is_posting(series) };
        // A run proves its names, even if they have been deleted since. A refusal does not.
        if series.version.is_none() {
            let resolves = |function: &model::Function| {
                function.resolve(series.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), 0).is_some()
            };
            match account.functions.get(&*series.function) {
                Some(function) if resolves(function) => {}
                Some(_) => series.qualifier = None,
                None => *series = Series::of_account(series.tenant),
            }
        }
        !needs_proof || *proof == Some(account.tenant.log)
    });
}
