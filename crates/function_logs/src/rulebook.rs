//! Works out each shard's [`Rules`] from the catalog, whenever etcd shows that this node's copy is current.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use catalog::Mirror;
use futures::TryFutureExt;
use model::{Account, Catalog, LogId, Revision};
use ring::digest::{SHA256, digest};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::LogQuery;
use crate::limits::{Rules, TenantLimits};
use crate::messages::Request;
use crate::service::Node;
use crate::shard::{Shard, join_numbers, parse_numbers};
use crate::storage::Storage;
use crate::tuning::{PRUNING_PERIOD_MS, RESTORE_WITHIN_MS, RULES_INTERVAL, SHARDS, SWEEP_INTERVAL};

/// Beneath it, each incarnation of etcd says when it first decided how long lines are kept.
const CATALOGS: &str = "logs/catalogs";

/// An account's limits at a time in Unix milliseconds, if it has any.
pub type LimitsOf = fn(&Account, u64) -> Option<TenantLimits>;

pub struct Rulebook {
    storage: Arc<Storage>,
    limits_of: LimitsOf,
    rules: watch::Sender<[Rules; SHARDS]>,
    known: Known,
    /// With whether any group had a retention when it was looked up.
    trusted_from_ms: Option<(bool, u64)>,
}

/// Each tenant's limits, with the revision of its account and the time for which they were worked out.
type Known = HashMap<LogId, (Option<Revision>, u64, Option<Arc<TenantLimits>>)>;

impl Rulebook {
    pub fn new(storage: Arc<Storage>, limits_of: LimitsOf, rules: watch::Sender<[Rules; SHARDS]>) -> Self {
        Self { storage, limits_of, rules, known: Known::new(), trusted_from_ms: None }
    }

    pub async fn keep_current(mut self, mirror: Mirror) {
        loop {
            let now = (self.storage.clock)();
            let update = async { self.update(mirror.catch_up().await?, mirror.incarnation(), now).await };
            if let Err(error) = update.await {
                tracing::debug!("no more log lines expire for now: {error:#}");
            }
            let mut catalogs = mirror.subscribe();
            if let Ok(Ok(_)) =
                timeout(RULES_INTERVAL, catalogs.wait_for(|it| it.is_being_restored).map_ok(drop)).await
            {
                // Old lines are coming, of groups that these rules don't know.
                self.rules.send_replace(Default::default());
                _ = catalogs.wait_for(|it| !it.is_being_restored).await;
            }
        }
    }

    /// The catalog was current at `now`, or later.
    pub async fn update(
        &mut self,
        catalog: Arc<Catalog>,
        incarnation: Option<&[u8]>,
        now: u64,
    ) -> Result<()> {
        let (known, trusted_from_ms) = (&mut self.known, &mut self.trusted_from_ms);
        ensure!(!catalog.is_being_restored, "a restore is under way");
        // A restore may be about to begin, and a node that is paused or cut off would not see it.
        let has_tenants = !catalog.accounts.is_empty();
        let (earlier, limits_of) = (std::mem::take(known), self.limits_of);
        // Limits move in steps, so that a segment is not rewritten for each line that ends.
        let step_ms = now - now % PRUNING_PERIOD_MS;
        *known = self.storage.compute(move |_| work_out(&catalog, step_ms, limits_of, earlier)).await;
        let mut shards: [HashMap<_, _>; SHARDS] = Default::default();
        for (log, (.., limits)) in known {
            shards[Shard::of(*log).index()].extend(limits.clone().map(|limits| (*log, limits)));
        }

        let has_retentions = shards.iter().flat_map(HashMap::values).any(|it| it.longest_days > 0);
        if trusted_from_ms.is_none_or(|(had_retentions, _)| has_retentions && !had_retentions) {
            let incarnation = incarnation.context("etcd is new")?;
            let from_ms = trusted_from(&self.storage, incarnation, has_retentions).await?;
            *trusted_from_ms = Some((has_retentions, from_ms));
        }
        let is_trusted = has_tenants && trusted_from_ms.is_some_and(|(_, from_ms)| from_ms <= now);
        self.rules.send_modify(|all| {
            for (rules, tenants) in all.iter_mut().zip(shards) {
                rules.as_of_ms = if is_trusted { now } else { 0 };
                rules.longest_days = tenants.values().map(|it| it.longest_days).max().unwrap_or(0);
                if *rules.tenants != tenants {
                    rules.tenants = Arc::new(tenants);
                }
            }
        });
        Ok(())
    }
}

fn work_out(catalog: &Catalog, unix_ms: u64, limits_of: LimitsOf, mut earlier: Known) -> Known {
    let of_account = |(tenant, account): (_, &Arc<Account>)| {
        let (log, revision) = (account.tenant.log, catalog.account_revisions.get(tenant).copied());
        let unchanged = earlier.remove(&log).filter(|it| (it.0, it.1) == (revision, unix_ms));
        (log, unchanged.unwrap_or_else(|| (revision, unix_ms, limits_of(account, unix_ms).map(Arc::new))))
    };
    catalog.accounts.iter().map(of_account).collect()
}

/// From when lines may end by this incarnation's word. An etcd that replaces a lost one knows no group's retention until a
/// backup is restored, so it waits if an earlier one had any.
pub async fn trusted_from(storage: &Storage, incarnation: &[u8], has_retentions: bool) -> Result<u64> {
    let (own, now) = (u64::from(crc32c::crc32c(digest(&SHA256, incarnation).as_ref())), (storage.clock)());
    let records =
        Vec::from_iter(storage.names(CATALOGS).await?.iter().filter_map(|it| parse_numbers::<3>(it)));
    let began_ms = records.iter().filter(|[whose, ..]| *whose == own).map(|[_, began_ms, _]| *began_ms).min();
    let has_predecessor = records.iter().any(|[whose, ..]| *whose != own);
    if began_ms.is_none() && (has_retentions || has_predecessor) {
        let key = move |attempt: u32| format!("{CATALOGS}/{}", join_numbers([own, now, attempt.into()]));
        storage.bucket.put_unique(key, Bytes::new()).await?;
    }
    Ok(if has_predecessor { began_ms.unwrap_or(now) + RESTORE_WITHIN_MS } else { 0 })
}

/// Only a holder erases lines, and a shard that nobody uses has none. So each that has limits is read now and then.
pub async fn keep_shards_held(node: Node) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        for shard in Shard::all() {
            if let Some(&log) = (node.store.storage.rules)(shard).tenants.keys().next() {
                let nothing =
                    LogQuery { log, from_ms: Some(u64::MAX), until_ms: Some(0), ..LogQuery::default() };
                node.call(Request::Page(nothing), Bytes::new()).await;
            }
        }
    }
}
