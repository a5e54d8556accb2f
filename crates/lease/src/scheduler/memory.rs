//! Sharing a worker's memory among tenants. Memory is overcommitted, so this goes by what sandboxes really use.
//!
//! When memory is short, idle sandboxes are evicted by the one [eviction](crate::eviction) policy. If that is not
//! enough, the worker is *out of memory*: it starts nothing ahead of demand, and nothing for the tenants that hold
//! the most. If the machine itself is about to run out, the largest tenant's sandboxes are killed, running or not,
//! before the kernel picks somebody else's.

use std::cmp::Reverse;

use model::{HostId, TenantId, VersionId};

use super::templates::Template;
use super::{SandboxId, Scheduler, StopReason, WorkerEffect};
use crate::Time;
use crate::eviction::{self, Requester, is_over_fair_share};
use crate::message::Capacity;
use crate::table::Table;
use crate::tuning::{MAX_PROVISIONED_PERCENT, TEMPLATE_MEMORY_PERCENT};

/// In bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryReading {
    /// What this worker's sandboxes may use.
    pub budget: u64,
    /// What is left of it. It is negative when sandboxes must give memory up.
    pub free: i64,
    /// What must be freed at any cost, because the machine is about to run out.
    pub critical_shortfall: u64,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Memory {
    /// Every sandbox and template, including those that are still starting.
    pub residents: Table<SandboxId, Resident>,
    /// The memory fields of the next heartbeat.
    pub capacity: Capacity,
    /// The tenants that get no new sandbox until the next reading.
    over_share: Vec<TenantId>,
    is_provisioning_full: bool,
    /// How many of each version's sandboxes are provisioned, as each host's owner has said.
    pinned: Table<HostId, Vec<(VersionId, u32)>>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Resident {
    pub version: VersionId,
    pub tenant: TenantId,
    /// When it was last measured.
    pub bytes: u64,
}

impl Memory {
    pub fn admits(&self, tenant: TenantId) -> bool {
        !self.over_share.contains(&tenant)
    }

    pub fn admits_prewarm(&self, is_provisioned: bool) -> bool {
        !(self.capacity.is_out_of_memory || is_provisioned && self.is_provisioning_full)
    }

    pub fn pin(&mut self, host: HostId, pinned: Vec<(VersionId, u32)>) {
        self.pinned.insert(host, pinned);
    }

    /// Protects a new provisioned sandbox until the owner next sends the host's whole list.
    pub fn pin_one_more(&mut self, host: HostId, version: VersionId) {
        self.pinned.entry(host).or_default().push((version, 1));
    }

    fn pinned_by_version(&self) -> Table<VersionId, u32> {
        let mut pinned = Table::<VersionId, u32>::default();
        for &(version, count) in self.pinned.values().flatten() {
            *pinned.entry(version).or_default() += count;
        }
        pinned
    }

    fn bytes(&self, id: SandboxId) -> u64 {
        self.residents[&id].bytes
    }
}

impl Scheduler {
    pub fn measured(&mut self, id: SandboxId, bytes: u64) {
        self.memory.residents.entry(id).and_modify(|resident| resident.bytes = bytes);
    }

    /// Acts on a new reading. If memory is short, measure the sandboxes first.
    pub fn review_memory(&mut self, reading: MemoryReading, now: Time, out: &mut Vec<WorkerEffect>) {
        let template_budget = reading.budget / 100 * TEMPLATE_MEMORY_PERCENT;
        let template_bytes = self.trim_templates(template_budget, now, out);
        let shortfall = reading.free.min(0).unsigned_abs();
        let freed = if shortfall > 0 { self.evict(shortfall, now, out) } else { 0 };
        let is_out_of_memory = freed < shortfall;

        self.memory.over_share = if is_out_of_memory { self.largest_tenants() } else { Vec::new() };
        if freed < reading.critical_shortfall {
            self.kill_largest(reading.critical_shortfall - freed, out);
        }
        self.memory.is_provisioning_full =
            self.pinned_bytes() >= reading.budget / 100 * MAX_PROVISIONED_PERCENT;
        let free = reading.free.max(0).unsigned_abs();
        self.memory.capacity = Capacity {
            used_memory_percent: 100 - (free * 100 / reading.budget.max(1)).min(100) as u8,
            is_out_of_memory,
            // The margin keeps owners from rebuilding a template that has just been evicted.
            templates_are_full: template_bytes + template_budget / 4
                > template_budget.min(template_bytes + free),
            ..Capacity::default()
        };
    }

    /// Evicts the least recently used template of the tenant with the most, until they fit. Returns their size.
    fn trim_templates(&mut self, budget: u64, now: Time, out: &mut Vec<WorkerEffect>) -> u64 {
        loop {
            let ready = self.pools.values().filter_map(|pool| match pool.template {
                Template::Ready { id, last_used, .. } => Some((self.memory.residents[&id], last_used)),
                _ => None,
            });
            let held = holdings(ready.clone().map(|(resident, _)| resident));
            let total = held.values().sum();
            let victim =
                ready.min_by_key(|(resident, last_used)| (Reverse(held[&resident.tenant]), *last_used));
            match victim {
                Some((resident, _)) if total > budget => {
                    self.drop_template(resident.version, StopReason::EvictedForMemory, now, out)
                }
                _ => return total,
            }
        }
    }

    /// Returns how many bytes were freed. The room is taken to be for the tenant that holds the most.
    fn evict(&mut self, shortfall: u64, now: Time, out: &mut Vec<WorkerEffect>) -> u64 {
        let Some(&largest) = self.largest_tenants().first() else { return 0 };
        let (pinned, mut evictable) = (self.memory.pinned_by_version(), Table::default());
        for (version, pool) in self.pools.iter() {
            let unpinned = (pool.idle.len() + pool.busy).saturating_sub(pinned.count(version) as usize);
            evictable.extend(pool.idle.iter().take(unpinned).copied());
        }
        let residents = self.memory.residents.iter().map(|(&key, &Resident { tenant, bytes, .. })| {
            eviction::Resident { key, tenant, size: bytes, idle: evictable.get(&key).copied() }
        });
        let mut victims =
            eviction::victims(residents.collect(), Requester::Tenant { id: largest, slack: 0 }, now);
        victims.sort_unstable_by_key(|victim| (victim.rank, victim.key));
        let mut freed = 0;
        for victim in victims {
            if freed >= shortfall {
                break;
            }
            freed += victim.size;
            self.stop(victim.key, StopReason::EvictedForMemory, now, out);
        }
        freed
    }

    /// The tenant that holds the most memory, followed by all that hold at least half as much.
    fn largest_tenants(&self) -> Vec<TenantId> {
        let mut held: Vec<_> = holdings(self.memory.residents.values().copied()).drain().collect();
        held.sort_unstable_by_key(|&(tenant, bytes)| (Reverse(bytes), tenant));
        let most = held.first().map_or(0, |&(_, bytes)| bytes);
        held.into_iter()
            .filter(|&(_, bytes)| !is_over_fair_share(most, bytes, 0))
            .map(|(tenant, _)| tenant)
            .collect()
    }

    fn kill_largest(&mut self, mut shortfall: u64, out: &mut Vec<WorkerEffect>) {
        let largest = self.memory.over_share.first().copied();
        let residents = self.memory.residents.iter().filter(|(_, resident)| Some(resident.tenant) == largest);
        let mut sandboxes: Vec<_> = residents.map(|(&id, resident)| (Reverse(resident.bytes), id)).collect();
        sandboxes.sort_unstable();
        for (Reverse(bytes), id) in sandboxes {
            if shortfall == 0 {
                break;
            }
            shortfall = shortfall.saturating_sub(bytes);
            out.push(WorkerEffect::Kill(id));
        }
    }

    /// Estimated from one idle sandbox of each version.
    fn pinned_bytes(&self) -> u64 {
        let each = |version| self.pools.get(version)?.idle.last().map(|&(id, _)| self.memory.bytes(id));
        let pinned = self.memory.pinned.values().flatten();
        pinned.map(|(version, count)| each(version).unwrap_or(0) * u64::from(*count)).sum()
    }
}

fn holdings(residents: impl Iterator<Item = Resident>) -> Table<TenantId, u64> {
    let mut held = Table::<TenantId, u64>::default();
    for Resident { tenant, bytes, .. } in residents {
        *held.entry(tenant).or_default() += bytes;
    }
    held
}
