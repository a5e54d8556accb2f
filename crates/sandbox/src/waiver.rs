//! Bounds the CPU that one tenant gets for free, in runs that failed by the platform's fault.
//!
//! A tenant can crowd a worker with its own runs, and so make each of them wait. Without a bound it would have that worker
//! for nothing, and events that spin would be retried for ever. This is a leaky bucket for each tenant.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use model::TenantId;

/// A tenant may waste all of a worker's cores for this many of its timeouts.
const WASTED_TIMEOUTS: u32 = 10;
/// After that, it may waste this part of them.
const LEAK: f64 = 0.01;

/// One tenant's. It outlives that tenant's sandboxes.
pub(crate) struct Waiver {
    pub all: Arc<Mutex<Waivers>>,
    pub tenant: TenantId,
}

impl Waiver {
    pub fn is_spent(&self) -> bool {
        self.lock().is_spent(self.tenant, linux::now())
    }

    pub fn waive(&self, cpu_time: Duration, timeout: Duration) {
        self.lock().waive(self.tenant, cpu_time, timeout, linux::now());
    }

    fn lock(&self) -> MutexGuard<'_, Waivers> {
        self.all.lock().expect("nothing panics while holding it")
    }
}

pub(crate) struct Waivers {
    cores: f64,
    debts: HashMap<TenantId, Debt>,
}

#[derive(Clone, Copy, Default)]
struct Debt {
    cpu_time: Duration,
    as_of: Duration,
    /// The longest among the runs that made this debt.
    timeout: Duration,
}

impl Waivers {
    pub fn new(cores: f64) -> Self {
        Self { cores, debts: HashMap::new() }
    }

    fn is_spent(&self, tenant: TenantId, now: Duration) -> bool {
        let limit = |debt: &Debt| (debt.timeout * WASTED_TIMEOUTS).mul_f64(self.cores);
        self.debts.get(&tenant).is_some_and(|debt| debt.left(self.cores, now) > limit(debt))
    }

    fn waive(&mut self, tenant: TenantId, cpu_time: Duration, timeout: Duration, now: Duration) {
        // Paid debts are swept only when the map would otherwise grow.
        if self.debts.len() == self.debts.capacity() {
            self.debts.retain(|_, debt| !debt.left(self.cores, now).is_zero());
        }
        let debt = self.debts.entry(tenant).or_default();
        let left = debt.left(self.cores, now);
        debt.timeout = if left.is_zero() { timeout } else { debt.timeout.max(timeout) };
        debt.cpu_time = left + cpu_time;
        debt.as_of = now;
    }
}

impl Debt {
    fn left(&self, cores: f64, now: Duration) -> Duration {
        self.cpu_time.saturating_sub(now.saturating_sub(self.as_of).mul_f64(cores * LEAK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_tenant_that_keeps_crowding_its_worker_gets_a_hundredth_of_it_for_free() {
        let (mut waivers, hog, timeout) = (Waivers::new(2.0), TenantId(1), 3 * SECOND);
        let mut free_rounds = Vec::new();
        for round in 0..1000 {
            if !waivers.is_spent(hog, timeout * round) {
                waivers.waive(hog, 2 * timeout, timeout, timeout * round);
                free_rounds.push(round);
            }
            assert!(!waivers.is_spent(TenantId(2), timeout * round));
        }
        assert_eq!((free_rounds[10], free_rounds.len()), (10, 20));
    }

    #[test]
    fn a_long_run_that_was_cut_short_leaves_the_waiver_to_brief_ones() {
        let (mut waivers, tenant) = (Waivers::new(2.0), TenantId(1));
        waivers.waive(tenant, 800 * SECOND, 900 * SECOND, SECOND);
        waivers.waive(tenant, SECOND, 3 * SECOND, SECOND);
        assert!(!waivers.is_spent(tenant, SECOND));
    }
}
