//! Has the kernel stop a tenant's growth before its worker runs out of memory, so that the tenant that grows is the one
//! that fails. The worker's readings are too slow for that, and the machine's OOM killer knows nothing of tenants.
//!
//! After each reading, a tenant's cgroup is limited to what it holds plus what is available, less a floor. Only a tenant
//! that is far smaller than the largest may go below the floor, and the worker then takes memory back from the largest.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Weak};
use std::time::{Duration, Instant};

use model::TenantId;

use crate::cgroup::{Memory, OwnedCgroup};
use crate::cpu_shares::TenantCgroups;

/// In thousandths of the worker's memory. The worker evicts below 100, and kills below 50.
const FLOOR: u64 = 65;
/// What a tenant is left to grow by when others have taken all that was available. It is not renewed.
const CUSHION: u64 = 10;
/// A tenant is small if it holds less than this, or than half as much as the largest.
const ALWAYS_SMALL: u64 = 60;
/// Tenants that are at rest are looked at this often, or when what is available has changed by a quarter.
const FULL_ROUND_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct GrowthLimits {
    for_new_tenant: AtomicU64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    tenants: HashMap<TenantId, Tenant>,
    /// When, and how much was above the floor then.
    last_full_round: Option<(Instant, u64)>,
}

struct Tenant {
    cgroup: Weak<OwnedCgroup>,
    held: u64,
    limit: u64,
    is_growing: bool,
}

impl Default for GrowthLimits {
    fn default() -> Self {
        Self { for_new_tenant: u64::MAX.into(), state: Mutex::default() }
    }
}

impl GrowthLimits {
    pub fn apply_to_new(&self, tenant: &OwnedCgroup) {
        // Version 1 refuses a limit that it can't meet. The next round tries again.
        _ = tenant.limit_total_memory(self.for_new_tenant.load(Ordering::Relaxed));
    }

    /// It blocks, unless another round is under way.
    pub fn renew(&self, table: &TenantCgroups, memory: Memory, read_again: impl FnOnce() -> Memory) {
        let Ok(mut state) = self.state.try_lock() else { return };
        // Whoever has the table may be waiting for the kernel's cgroup lock. New tenants can wait for the next round.
        for (&id, cgroup) in table.try_lock().iter().flat_map(|table| table.iter()) {
            if !state.tenants.get(&id).is_some_and(|known| known.cgroup.ptr_eq(cgroup)) {
                state.tenants.insert(
                    id,
                    Tenant { cgroup: cgroup.clone(), held: 0, limit: u64::MAX, is_growing: true },
                );
            }
        }
        let spare = above_floor(memory);
        let is_recent = |(at, then): (Instant, u64)| {
            at.elapsed() < FULL_ROUND_INTERVAL && then.abs_diff(spare) <= then / 4
        };
        let is_full_round = !state.last_full_round.is_some_and(is_recent);
        if is_full_round {
            state.last_full_round = Some((Instant::now(), spare));
        }
        state.tenants.retain(|_, tenant| tenant.cgroup.strong_count() > 0);
        let is_due = |tenant: &Tenant, cgroup: &OwnedCgroup| {
            is_full_round || tenant.is_growing || cgroup.runs.load(Ordering::Relaxed) > 0
        };
        let (mut measured, mut largest) = (Vec::new(), 0);
        for tenant in state.tenants.values_mut() {
            let cgroup = tenant.cgroup.upgrade().filter(|cgroup| is_due(tenant, cgroup));
            let used = cgroup.and_then(|cgroup| Some((cgroup.memory_bytes().ok()?, cgroup)));
            if let Some((used, cgroup)) = &used {
                // Its cached files are part of what is available, so they must not count twice.
                let is_large = *used > memory.total / 1000 * ALWAYS_SMALL;
                let held = used.saturating_sub(if is_large { cgroup.cached_file_bytes() } else { 0 });
                (tenant.is_growing, tenant.held) = (held > tenant.held, held);
            }
            largest = largest.max(tenant.held);
            measured.extend(used.map(|(_, cgroup)| (tenant, cgroup)));
        }
        // Nor must what a tenant has taken since the reading.
        let memory = read_again();
        self.for_new_tenant.store(next_limit(0, u64::MAX, largest, memory), Ordering::Relaxed);
        for (tenant, cgroup) in measured {
            tenant.limit = next_limit(tenant.held, tenant.limit, largest, memory);
            tenant.is_growing |= cgroup.limit_total_memory(tenant.limit).is_err();
        }
    }
}

fn above_floor(Memory { total, available, .. }: Memory) -> u64 {
    available.saturating_sub(total / 1000 * FLOOR)
}

fn next_limit(held: u64, last_limit: u64, largest: u64, memory: Memory) -> u64 {
    let part = |thousandths| memory.total / 1000 * thousandths;
    let for_anybody = held.saturating_add(above_floor(memory));
    let cushioned = last_limit.min(held + part(CUSHION));
    let while_small =
        (largest / 2).max(part(ALWAYS_SMALL)).min(held.saturating_add(memory.available / 4 * 3));
    for_anybody.max(cushioned).max(while_small)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit(held: u64, last_limit: u64, largest: u64, available: u64) -> u64 {
        next_limit(
            held,
            last_limit,
            largest,
            Memory { total: 1000, available, sandboxes: 1000 - available, leftovers: 0 },
        )
    }

    #[test]
    fn at_the_floor_a_tenant_that_has_grown_gets_no_more_and_a_steady_one_keeps_a_little() {
        assert_eq!(limit(300, 1000, 500, 200), 435);
        assert_eq!(limit(435, 435, 500, 65), 435);
        assert_eq!(limit(500, 635, 500, 65), 510);
    }

    #[test]
    fn a_large_tenant_at_the_floor_does_not_keep_a_small_one_from_growing() {
        assert_eq!(limit(100, 110, 835, 64), 148);
    }
}
