//! A control node's part: it takes other nodes' counts, compacts them, and reads them for tenants and operators.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bucket::Bucket;
use catalog::Mirror;
use catalog::seal::Seal;
use model::{NodeConfig, Role, TenantId};
use rangemap::RangeSet;
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::messages::Receipt;
use crate::receiving::Receiving;
use crate::row::{Series, Shard};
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
        let data_dir = config.data_dir.clone();
        std::thread::Builder::new().name("usage".into()).spawn(move || {
            wire::event_loop().expect("a new thread can have an event loop").block_on(async {
                spawn_local(compaction);
                spawn_local(scrub);
                let receiving = Receiving::start(shared, mirror, &data_dir);
                spawn_local(receiving.clone().store_inherited_orphans());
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
async fn expect_workers(receiving: Receiving<Mirror>, reporters: Arc<Reporters>) {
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
