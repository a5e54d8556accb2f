//! Has the kernel stop a tenant's growth before its worker runs out of memory, so that the tenant that grows is the one
//! that fails. The worker's readings are too slow for that, and the machine's OOM killer knows nothing of tenants.
//!
//! After each reading, a tenant's cgroup is limited to what it holds plus a part of what is available. So slow growth goes on
//! until the worker acts on it. A tenant that is clearly smaller than the largest is not held back, since the worker would
//! take memory from the largest for it. If it is too quick for the worker, the kernel [does so](crate::oom_victim).
//!
//! Pids can't be taken back, so a tenant gets only a part of those that the others leave (a dynamic threshold).

use std::collections::HashMap;
use std::iter::zip;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use model::TenantId;

use crate::cgroup::{Memory, OwnedCgroup};
use crate::cpu_shares::TenantCgroups;
use crate::oom_victim::OomVictim;

/// A tenant may always grow by this much of the worker's memory, if it is available. A worker that is full of idle sandboxes has little more.
const MIN_STEP_PERCENT: u64 = 12;
/// A tenant is small if it holds less than this, or than [`PEER_PERCENT`] of what the largest does.
const ALWAYS_SMALL_PERCENT: u64 = 6;
const PEER_PERCENT: u64 = 75;
/// Beyond this it is small only while its growth would cost the largest one run at most, or one run could cost a sale many.
const MAX_SMALL_PERCENT: u64 = 15;
/// The machine's OOM killer is pointed at a tenant only while the largest holds more than this.
const VICTIM_PERCENT: u64 = 33;
/// Enough for a sandbox of any runtime. Any tenant may have this many, if they are free.
const MIN_PIDS: u64 = 32;
/// Tenants that are at rest are looked at this often, or when what is available has changed by a quarter.
const FULL_ROUND_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct GrowthLimits {
    for_new_tenant: AtomicU64,
    state: Mutex<State>,
    victim: OomVictim,
}

#[derive(Default)]
struct State {
    tenants: HashMap<TenantId, Tenant>,
    /// When, how far a tenant could grow then, and how many pids were free.
    last_full_round: Option<(Instant, [u64; 2])>,
    /// The largest tenant's, in bytes.
    largest_sandbox: Option<(TenantId, u64)>,
}

struct Tenant {
    cgroup: Weak<OwnedCgroup>,
    held: u64,
    /// Its moving average, over a second or two.
    usual: u64,
    is_growing: bool,
}

impl Default for GrowthLimits {
    fn default() -> Self {
        Self { for_new_tenant: u64::MAX.into(), state: Mutex::default(), victim: OomVictim::default() }
    }
}

impl GrowthLimits {
    pub fn apply_to_new(&self, tenant: &OwnedCgroup, worker: &OwnedCgroup) -> anyhow::Result<()> {
        // Version 1 refuses a limit that it can't meet. The next round tries again.
        _ = tenant.limit_total_memory(self.for_new_tenant.load(Ordering::Relaxed));
        renew_pids_limit(tenant, worker.pids()?)
    }

    /// It blocks, unless another round is under way.
    pub fn renew(
        &self,
        worker: &OwnedCgroup,
        table: &TenantCgroups,
        memory: Memory,
        read_again: impl FnOnce() -> Memory,
    ) {
        let Ok(mut state) = self.state.try_lock() else { return };
        // Whoever has the table may be waiting for the kernel's cgroup lock. New tenants can wait for the next round.
        for (&id, cgroup) in table.try_lock().iter().flat_map(|table| table.iter()) {
            if !state.tenants.get(&id).is_some_and(|known| known.cgroup.ptr_eq(cgroup)) {
                state
                    .tenants
                    .insert(id, Tenant { cgroup: cgroup.clone(), held: 0, usual: 0, is_growing: true });
            }
        }
        let pids = worker.pids().ok();
        let spare = [step(memory), pids.map_or(0, |(used, limit)| limit.saturating_sub(used))];
        let is_recent = |(at, then): (Instant, [u64; 2])| {
            at.elapsed() < FULL_ROUND_INTERVAL
                && zip(then, spare).all(|(then, now)| then.abs_diff(now) <= then / 4)
        };
        let is_full_round = !state.last_full_round.is_some_and(is_recent);
        if is_full_round {
            state.last_full_round = Some((Instant::now(), spare));
        }
        state.tenants.retain(|_, tenant| tenant.cgroup.strong_count() > 0);
        let is_due = |tenant: &Tenant, cgroup: &OwnedCgroup| {
            is_full_round || tenant.is_growing || cgroup.runs.load(Ordering::Relaxed) > 0
        };
        let mut measured = Vec::new();
        for (&id, tenant) in &mut state.tenants {
            let cgroup = tenant.cgroup.upgrade().filter(|cgroup| is_due(tenant, cgroup));
            if let Some((used, cgroup)) =
                cgroup.and_then(|cgroup| Some((cgroup.memory_bytes().ok()?, cgroup)))
            {
                // Its cached files are part of what is available, so they must not count twice.
                let is_large = used > memory.total / 100 * ALWAYS_SMALL_PERCENT;
                let held = used.saturating_sub(if is_large { cgroup.cached_file_bytes() } else { 0 });
                (tenant.is_growing, tenant.held) = (held > tenant.held, held);
                measured.push((id, cgroup));
            }
            tenant.usual = (tenant.usual * 15 + tenant.held) / 16;
        }
        let (small, victim) = state.judge(memory, is_full_round);
        // Nor must what a tenant has taken since the reading.
        let step = step(read_again());
        self.for_new_tenant.store(step.max(small), Ordering::Relaxed);
        for (id, cgroup) in measured {
            let tenant = state.tenants.get_mut(&id).expect("it has just been measured");
            // The victim can leave nothing available, and the others' runs must still be able to go on.
            let is_spared = victim.as_ref().is_some_and(|victim| !Arc::ptr_eq(victim, &cgroup));
            let step = if is_spared { step.max(memory.total / 100) } else { step };
            tenant.is_growing |=
                cgroup.limit_total_memory(tenant.held.saturating_add(step).max(small)).is_err();
            tenant.is_growing |= pids.is_none_or(|pids| renew_pids_limit(&cgroup, pids).is_err());
        }
        // That can be slow, and must not hold up the next round.
        drop(state);
        self.victim.choose(victim);
    }
}

impl State {
    /// Returns what any tenant may hold, and whose processes the kernel is to kill first. Both are as the scheduler would decide.
    fn judge(&mut self, memory: Memory, is_full_round: bool) -> (u64, Option<Arc<OwnedCgroup>>) {
        let largest = self.tenants.iter().max_by_key(|(_, tenant)| tenant.held);
        let Some((&id, &Tenant { held, ref cgroup, .. })) = largest else {
            return (small_limit(0, 0, memory), None);
        };
        let Some(cgroup) = cgroup.upgrade().filter(|_| held > memory.total / 100 * VICTIM_PERCENT) else {
            return (small_limit(held, 0, memory), None);
        };
        if cgroup.runs.load(Ordering::Relaxed) == 0 {
            return (small_limit(held, held, memory), Some(cgroup));
        }
        self.largest_sandbox.take_if(|(of, _)| is_full_round || *of != id);
        let measure =
            || cgroup.sandboxes().iter().flat_map(|sandbox| sandbox.memory_bytes()).max().unwrap_or(0);
        let small = small_limit(held, self.largest_sandbox.get_or_insert_with(|| (id, measure())).1, memory);
        let rivals = self.tenants.values().filter(|tenant| tenant.held > small);
        let victim = rivals.max_by_key(|tenant| (tenant.held.saturating_sub(tenant.usual), tenant.held));
        (small, victim.and_then(|tenant| tenant.cgroup.upgrade()))
    }
}

/// It is less than what is available, so that the tenant's own limit is reached before the machine's. While there is plenty,
/// that holds even if two tenants grow at once.
fn step(Memory { total, available, .. }: Memory) -> u64 {
    (available / 2).max((total / 100 * MIN_STEP_PERCENT).min(available / 10 * 9))
}

/// What any tenant may hold, however little is available. `expendable` is what the largest can lose with one run at most.
fn small_limit(largest: u64, expendable: u64, Memory { total, .. }: Memory) -> u64 {
    let most = expendable.max(total / 100 * MAX_SMALL_PERCENT);
    (largest / 100 * PEER_PERCENT).clamp(total / 100 * ALWAYS_SMALL_PERCENT, most)
}

fn renew_pids_limit(tenant: &OwnedCgroup, pids_of_all: (u64, u64)) -> anyhow::Result<()> {
    let limit = next_pids_limit(tenant.pids_in_use()?, pids_of_all);
    if limit != tenant.pids_limit.load(Ordering::Relaxed) {
        tenant.limit_pids(limit)?;
        tenant.pids_limit.store(limit, Ordering::Relaxed);
    }
    Ok(())
}

/// Two thirds of what the others leave, in steps that two tenants can take at once.
fn next_pids_limit(held: u64, (used_by_all, limit_for_all): (u64, u64)) -> u64 {
    // Most workers are always so, and then no limit needs writing again.
    if used_by_all <= limit_for_all / 8 {
        return limit_for_all * 2 / 5;
    }
    let free = limit_for_all.saturating_sub(used_by_all);
    // It may have taken more since the worker's were read, and those must not count twice.
    let held = held.min(used_by_all);
    ((held + free) * 2 / 3).min(held + free * 2 / 5).max(MIN_PIDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(available: u64) -> Memory {
        Memory { total: 1000, available, sandboxes: 1000 - available, leftovers: 0 }
    }

    #[test]
    fn one_burst_leaves_room_for_others_and_the_largest_never_takes_the_last() {
        assert_eq!(step(with(900)), 450);
        assert_eq!(step(with(100)), 90);
    }

    #[test]
    fn a_large_tenant_that_fills_the_worker_does_not_hold_a_small_one_back() {
        assert_eq!(small_limit(800, 800, with(60)), 600);
    }

    #[test]
    fn tenants_that_take_all_the_pids_that_they_may_leave_some_for_the_next() {
        assert_eq!(next_pids_limit(6000, (6000, 9000)), 6000);
        assert_eq!(next_pids_limit(1500, (7500, 9000)), 2000);
        assert!(1000 + 2 * next_pids_limit(0, (1000, 9000)) < 9000);
    }

    #[test]
    fn one_of_many_small_sandboxes_gives_up_only_a_part() {
        assert_eq!(small_limit(800, 20, with(60)), 150);
    }
}
