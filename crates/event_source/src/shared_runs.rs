//! One count of the runs that a tenant's events and mappings have in its unreserved concurrency.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use model::{Account, TenantId};
use tokio::sync::Notify;
use tokio::time::timeout;

/// Half of the limit is kept for a kind of source that was refused a run this recently.
const DEMAND_LASTS: Duration = Duration::from_millis(500);

/// A tenth is left over, so that a backlog doesn't turn the tenant's synchronous invokes away.
pub fn shared_limit(account: &Account) -> u32 {
    let all = account.unreserved_concurrency();
    all - all / 10
}

/// Of one shard's tenants.
#[derive(Clone, Default)]
pub struct SharedRuns(Arc<Mutex<HashMap<TenantId, Arc<TenantRuns>>>>);

impl SharedRuns {
    pub fn of(&self, tenant: TenantId) -> Arc<TenantRuns> {
        lock(&self.0).entry(tenant).or_default().clone()
    }

    /// This dispatcher's, by tenant.
    pub fn counts(&self) -> Vec<(TenantId, u32)> {
        let count = |(tenant, runs): (&TenantId, &Arc<TenantRuns>)| {
            (*tenant, lock(&runs.counts).iter().map(|it| it.runs).sum())
        };
        lock(&self.0).iter().map(count).filter(|(_, runs)| *runs > 0).collect()
    }

    /// The runs that the shard's earlier holders are finishing.
    pub fn set_elsewhere(&self, counts: impl Iterator<Item = (TenantId, u32)>) {
        let (mut tenants, mut sums) = (lock(&self.0), HashMap::new());
        for (tenant, count) in counts {
            tenants.entry(tenant).or_default();
            *sums.entry(tenant).or_default() += count;
        }
        for (tenant, runs) in &*tenants {
            runs.elsewhere.store(sums.get(tenant).copied().unwrap_or(0), Ordering::Relaxed);
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum SourceKind {
    Log,
    Mapping,
}

#[derive(Debug, Default)]
pub struct TenantRuns {
    /// By [`SourceKind`].
    counts: Mutex<[Count; 2]>,
    elsewhere: AtomicU32,
    ended: Notify,
    queue: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Count {
    runs: u32,
    refused_at: Option<Instant>,
}

/// Counts as a run until it is dropped.
#[derive(Debug)]
pub struct RunPermit(Arc<TenantRuns>, SourceKind);

impl TenantRuns {
    pub fn try_start(self: &Arc<Self>, kind: SourceKind, limit: u32, now: Instant) -> Option<RunPermit> {
        let mut counts = lock(&self.counts);
        let (other, own) = (counts[1 - kind as usize], &mut counts[kind as usize]);
        let kept = if other.refused_at.is_some_and(|at| now < at + DEMAND_LASTS) { limit / 2 } else { 0 };
        // A limit that can't be halved lets one of each kind try, and placement decides between them.
        if own.runs + other.runs.max(kept) + self.elsewhere.load(Ordering::Relaxed) >= limit
            && (own.runs > 0 || limit > 1)
        {
            own.refused_at = Some(now);
            return None;
        }
        own.runs += 1;
        Some(RunPermit(self.clone(), kind))
    }

    /// Callers start in the order in which they came.
    pub async fn start(self: &Arc<Self>, kind: SourceKind, limit: impl Fn() -> u32) -> RunPermit {
        let _first = self.queue.lock().await;
        loop {
            if let Some(permit) = self.try_start(kind, limit(), Instant::now()) {
                return permit;
            }
            _ = timeout(DEMAND_LASTS / 2, self.ended.notified()).await;
        }
    }
}

impl Drop for RunPermit {
    fn drop(&mut self) {
        lock(&self.0.counts)[self.1 as usize].runs -= 1;
        self.0.ended.notify_one();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("never poisoned")
}

#[test]
fn events_and_mappings_share_one_limit_and_neither_starves() {
    let (runs, now) = (Arc::<TenantRuns>::default(), Instant::now());
    let fill = |kind| Vec::from_iter(std::iter::from_fn(|| runs.try_start(kind, 10, now)));

    let events = fill(SourceKind::Log);
    assert_eq!((events.len(), fill(SourceKind::Mapping).len()), (10, 0));
    drop(events);
    let events = fill(SourceKind::Log);
    assert_eq!((events.len(), fill(SourceKind::Mapping).len()), (5, 5));
}
