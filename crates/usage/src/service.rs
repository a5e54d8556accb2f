//! A control node's part: it takes other nodes' counts, compacts them, and reads them for tenants and operators.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bucket::Bucket;
use catalog::Mirror;
use catalog::seal::Seal;
use model::{Catalog, MAX_CLOCK_SKEW_MS, NodeConfig, Qualifier, Role, TenantId};
use rangemap::RangeSet;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::sleep;
use wire::Purpose;

use crate::intake::Intake;
use crate::messages::{Batch, Receipt, Replicated, Replication, Shipment};
use crate::reconciliation::is_posting;
use crate::replica::Replica;
use crate::reporter::LIMITS;
use crate::row::{Resolution, Series, Shard};
use crate::store::{Clock, Store};
use crate::tuning::*;
use crate::watermarks::{LeaseAges, Reporters, WorkerNames};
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
        workers: WorkerNames,
        lease_ages: LeaseAges,
    ) -> Result<Self> {
        let store = Store::new(bucket, Seal::load(&config.credentials_dir)?, clock);
        let controls: Vec<_> = config.topology.with_role(Role::Control).collect();
        let place = controls.iter().position(|node| node.name == config.node.name).unwrap_or(0);
        let compaction = compaction::keep_compacting(store.clone(), place, controls.len().max(1));
        let ((links, mut accepted), shared) = (mpsc::channel(MAX_SHIPMENTS), store.clone());
        let names = |role| config.topology.with_role(role).map(|node| node.name.clone());
        let others = names(Role::Frontend).chain(names(Role::Dispatcher)).collect();
        let reporters = Arc::new(Reporters { workers, others, lease_ages });
        let (expected, scrubbed) = (reporters.clone(), store.clone());
        let scrub =
            bucket::scrub::repeat(&config.settings, move || crate::scrub::check_all(scrubbed.clone()));
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            wire::event_loop().expect("a new thread can have an event loop").block_on(async {
                spawn_local(compaction);
                spawn_local(scrub);
                let room_for_replicas = Arc::new(Semaphore::new(ALL_REPLICAS_BYTES));
                let receiving =
                    Receiving { intake: Intake::start(&shared), store: shared, mirror, room_for_replicas };
                spawn_local(expect_workers(receiving.clone(), expected));
                while let Some(stream) = accepted.recv().await {
                    spawn_local(receiving.clone().serve(stream));
                }
            })
        })?;
        Ok(Self { store, links, reporters })
    }

    /// Takes a connection that was made by [`wire::connect_for_usage`] or [`wire::connect_for_usage_replica`].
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

/// Gives each worker a first watermark, also one that is added while this node runs.
async fn expect_workers(receiving: Receiving, reporters: Arc<Reporters>) {
    let Receiving { store, intake, .. } = &receiving;
    let (mut expected, mut since) = (BTreeSet::new(), (store.clock)());
    loop {
        let now = (store.clock)();
        let new = Vec::from_iter((reporters.workers)().into_iter().filter(|name| !expected.contains(name)));
        let store_watermarks = async |new, since| {
            let watermarks = store.first_watermarks(new, since).await.ok()?;
            matches!(intake.store(watermarks).await, Receipt::Stored).then_some(())
        };
        if new.is_empty() || store_watermarks(&new, since).await.is_some() {
            expected.extend(new);
            since = now;
            sleep(NEW_WORKERS_INTERVAL).await;
        } else {
            sleep(REPORT_INTERVAL).await;
        }
    }
}

/// What serves the links of the nodes that count.
#[derive(Clone)]
struct Receiving {
    store: Arc<Store>,
    intake: Intake,
    mirror: Mirror,
    room_for_replicas: Arc<Semaphore>,
}

impl Receiving {
    async fn serve(self, stream: wire::Stream) {
        match stream.purpose() {
            Purpose::UsageReplica => self.keep_replica(stream).await,
            _ => self.take_shipments(stream).await,
        }
    }

    async fn take_shipments(&self, stream: wire::Stream) {
        let peer = stream.peer().clone();
        let (sender, mut receiver) = wire::link::<Receipt, Shipment>(stream, LIMITS);
        while let Ok(Shipment(batches)) = receiver.recv().await {
            let rows: usize = batches.iter().map(|batch| batch.rows.len()).sum();
            if batches.len() > SHIPMENT_BATCHES || rows > SHIPMENT_ROWS {
                return;
            }
            sender.send(&self.store_batches(&peer, batches).await);
        }
    }

    /// When the link ends, it goes on until the bucket has the replica.
    async fn keep_replica(&self, stream: wire::Stream) {
        let (peer, version) = (stream.peer().clone(), stream.version());
        let mut replica = Replica::new(self.room_for_replicas.clone());
        let (sender, mut receiver) = wire::link::<Replicated, Replication>(stream, LIMITS);
        while let Ok(replication) = receiver.recv().await {
            match replica.update(replication) {
                Ok(bytes) => sender.send(&Replicated { held_bytes: bytes as u64 }),
                Err(error) => {
                    wire::report_failure("replicate_usage", "memory", &error);
                    break;
                }
            }
        }
        drop(receiver);
        // They are decoded for each attempt, so that an outage of the bucket leaves them within their room.
        while let Ok(batches) = version.scope(|| replica.batches())
            && let Receipt::Unavailable = self.store_batches(&peer, batches).await
        {
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn store_batches(&self, from: &wire::Peer, mut batches: Vec<Batch>) -> Receipt {
        let mut catalog = self.mirror.catalog();
        let mut series = batches.iter().flat_map(|batch| &batch.rows).map(|(row, _)| &row.series);
        if series.any(|series| !catalog.accounts.contains_key(&series.tenant) && !is_posting(series)) {
            let Ok(newest) = self.mirror.catch_up().await else { return Receipt::Unavailable };
            catalog = newest;
        }
        let (needs_proof, now) = (from.role == Role::Worker, (self.store.clock)());
        batches.iter_mut().for_each(|batch| vet(batch, &catalog, needs_proof, now));
        drop(catalog);
        self.intake.store(self.store.with_watermark(&from.name, batches)).await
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
