//! Sharing a worker's memory among tenants, by the one [`budget`] policy. A sandbox's limit reserves nothing, so this goes by what
//! processes really use, and acts on each new reading:
//!
//! 1. If memory is short, idle sandboxes, templates and unclaimed starts are evicted.
//! 2. A tenant whose runs would leave others no headroom gets no new process until the next reading.
//! 3. If a tenant still waits at its [grant](controller), or the machine is about to run out, one tenant's processes are
//!    killed, running or not.
//!
//! Evicting takes time, so a tenant's starts are also paced to what is free at each reading, and room is made for them ahead.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use controller::{Holding, MemoryReading};
use lease::budget::{Class, Rank, Reclaimable, Shares};
use lease::table::Table;
use lease::tuning::{IN_USE_FOR, ROOM_PER_START, START_BACKOFF, UNUSED_AFTER};
use lease::{Time, budget};
use model::{HostId, TenantId, Version, VersionId};
use protocol::Capacity;

use crate::pool::SandboxPool;
use crate::{SandboxId, Scheduler, StopReason, WorkerEffect};

/// While this is false nothing is evicted or refused, so processes need not be measured.
pub fn is_memory_tight(reading: &MemoryReading) -> bool {
    !is_plenty(reading, reading.free.max(0).unsigned_abs())
}

fn is_plenty(reading: &MemoryReading, free: u64) -> bool {
    budget::leaves_headroom(reading.budget, free) && free >= reading.max_start_room
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Memory {
    /// The memory fields of the next heartbeat.
    pub capacity: Capacity,
    /// The tenants that get no new process until the next reading.
    refused: Vec<TenantId>,
    max_starts: Option<u32>,
    /// The starts since the last reading, and those in the interval before, whose memory it may not have seen yet.
    starts: [Table<TenantId, u32>; 2],
    overprovisioned: Table<TenantId, Overprovisioned>,
    /// How many of each version's sandboxes are provisioned, as each host's owner has said.
    pinned: Table<HostId, Vec<(VersionId, u32)>>,
}

/// A tenant that has had a provisioned process evicted. The owner orders such a one again at once, so the tenant gets no more
/// until it would fit, or for [`UNUSED_AFTER`].
#[derive(Clone, Copy, Debug, Hash)]
struct Overprovisioned {
    size: u64,
    evicted_at: Time,
    /// It waits this long even if there seems to be room, which it may outgrow again (exponential backoff).
    backoff: Duration,
    is_waiting: bool,
}

/// A process that no invoke is using or waiting for.
type Candidate = budget::Candidate<SandboxId>;

impl Memory {
    pub fn admits(&self, tenant: TenantId) -> bool {
        !self.refused.contains(&tenant)
    }

    pub fn has_room_for_start(&self, tenant: TenantId) -> bool {
        self.max_starts.is_none_or(|max| self.starts.iter().map(|it| it.count(&tenant)).sum::<u32>() < max)
    }

    pub fn note_start(&mut self, tenant: TenantId) {
        if self.max_starts.is_some() {
            self.starts[0].increment(tenant);
        }
    }

    pub fn admits_provisioned(&self, tenant: TenantId) -> bool {
        !self.overprovisioned.get(&tenant).is_some_and(|it| it.is_waiting)
    }

    fn note_provisioned_eviction(&mut self, tenant: TenantId, size: u64, now: Time) {
        let backoff = match self.overprovisioned.get(&tenant) {
            None => Duration::ZERO,
            Some(last) if last.is_waiting => last.backoff,
            Some(last) => (4 * last.backoff).clamp(2 * START_BACKOFF, UNUSED_AFTER),
        };
        self.overprovisioned
            .insert(tenant, Overprovisioned { size, evicted_at: now, backoff, is_waiting: true });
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
}

impl Scheduler {
    pub fn measured(&mut self, id: SandboxId, bytes: u64) {
        self.ledger.measure(id, bytes);
    }

    /// The versions that have provisioned sandboxes here.
    pub fn provisioned_versions(&self) -> Vec<Arc<Version>> {
        let pinned = self.memory.pinned_by_version();
        pinned.keys().filter_map(|version| Some(self.pools.get(version)?.version.clone())).collect()
    }

    /// Its sandboxes and templates, with those that are starting.
    pub fn processes_of(&self, tenant: TenantId) -> impl Iterator<Item = SandboxId> {
        self.ledger.processes().iter().filter(move |(_, it)| it.tenant == tenant).map(|(&id, _)| id)
    }

    /// The sum of the last figures of all sandboxes and templates.
    pub fn measured_bytes(&self) -> u64 {
        self.ledger.processes().values().map(|process| process.bytes).sum()
    }

    /// Leaves out what is idle, since a warm worker is full of that.
    pub fn tenant_holding_over(&self, bytes: u64) -> Option<TenantId> {
        let (&tenant, &held) = self.ledger.bytes_by_tenant().iter().find(|&(_, &held)| held > bytes)?;
        let idle = self.eviction_candidates().into_iter().filter(|it| it.tenant == tenant);
        (held.saturating_sub(idle.map(|it| it.item.size).sum()) > bytes).then_some(tenant)
    }

    /// Replaces the last figures for the events and results that the worker holds for each tenant.
    pub fn measured_payloads(&mut self, bytes_by_tenant: Vec<(TenantId, u64)>) {
        self.ledger.measure_payloads(bytes_by_tenant);
    }

    /// Acts on a new reading. If it [is tight](is_memory_tight), measure the processes first.
    pub fn review_memory(&mut self, reading: MemoryReading, now: Time, out: &mut Vec<WorkerEffect>) {
        let shares = Shares::new(self.ledger.bytes_by_tenant().values().copied(), reading.capacity);
        let shortfall = reading.free.min(0).unsigned_abs();
        let mut freed = if shortfall > 0 { self.evict(shortfall, shares, now, out) } else { 0 };
        let room = reading.max_start_room.min(self.ledger.start_count() as u64 * ROOM_PER_START);
        let lacking = room.saturating_sub(reading.free.saturating_add_unsigned(freed).max(0).unsigned_abs());
        if lacking > 0 {
            freed += self.make_room_for_starts(lacking, shares, now, out);
        }
        let free = reading.free.saturating_add_unsigned(freed);

        self.memory.refused = if is_memory_tight(&reading) {
            self.tenants_without_headroom(free, shares, now)
        } else {
            Vec::new()
        };
        if freed < reading.critical_shortfall {
            self.kill_hog(reading.critical_shortfall - freed, reading, out);
        }
        let free = free.max(0).unsigned_abs();
        self.memory.overprovisioned.retain(|_, it| {
            let waited = now - it.evicted_at;
            it.is_waiting &= waited < it.backoff || free < it.size && waited < UNUSED_AFTER;
            waited < 2 * UNUSED_AFTER
        });
        self.memory.capacity = Capacity {
            used_memory_percent: 100 - (free * 100 / reading.budget.max(1)).min(100) as u8,
            is_short_of_memory: is_memory_tight(&reading)
                && !is_plenty(&reading, free + self.unused_bytes(now)),
            is_out_of_memory: !self.memory.refused.is_empty(),
            memory_mb: (reading.budget >> 20).try_into().unwrap_or(u32::MAX),
            ..Capacity::default()
        };
        self.memory.max_starts = reading.max_starts;
        if reading.max_starts.is_some() {
            self.memory.starts[1] = std::mem::take(&mut self.memory.starts[0]);
            self.begin_starts(now, out);
        }
    }

    /// Returns how many bytes were freed. Memory grows without anybody asking for it, so it is freed as if for a tenant
    /// that holds exactly its fair share. That spares what a tenant within its share is using.
    fn evict(&mut self, shortfall: u64, shares: Shares, now: Time, out: &mut Vec<WorkerEffect>) -> u64 {
        let victims = Self::victims(self.eviction_candidates(), shares, now);
        // What an eviction frees must not go at once to a borrower's next queued start.
        let borrowers = self.ledger.bytes_by_tenant().iter().filter(|&(_, &bytes)| bytes > shares.fair);
        self.memory.refused = borrowers.map(|(&tenant, _)| tenant).collect();
        self.evict_in_turn(victims, shortfall, now, out)
    }

    fn victims(candidates: Vec<Candidate>, shares: Shares, now: Time) -> Vec<(Rank, Candidate)> {
        let ranked = |it: Candidate| Some((budget::rank(it.item, shares.fair, shares, now)?, it));
        let mut victims: Vec<_> = candidates.into_iter().filter_map(ranked).collect();
        victims.sort_unstable_by_key(|(rank, it)| (*rank, it.id));
        victims
    }

    fn evict_in_turn(
        &mut self,
        victims: Vec<(Rank, Candidate)>,
        shortfall: u64,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> u64 {
        let mut freed = 0;
        for (_, Candidate { id, tenant, item }) in victims {
            if freed >= shortfall {
                break;
            }
            freed += item.size;
            if item.is_provisioned {
                self.memory.note_provisioned_eviction(tenant, item.size, now);
            }
            self.stop(id, StopReason::EvictedForMemory, now, out);
        }
        freed
    }

    /// Returns how much was freed. Nothing is short yet, so it takes only what is unused or borrowed, and nothing from a
    /// version that is at work, which would start another in its place.
    fn make_room_for_starts(
        &mut self,
        lacking: u64,
        shares: Shares,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) -> u64 {
        let mut victims = Self::victims(self.eviction_candidates(), shares, now);
        victims.retain(|(rank, it)| {
            let pool = &self.pools[&self.ledger.processes()[&it.id].version];
            let is_at_work = pool.busy + pool.starts() > 0 || pool.template.building().is_some();
            rank.class <= Class::BorrowedInUse && !it.item.is_provisioned && !is_at_work
        });
        self.evict_in_turn(victims, lacking, now, out)
    }

    /// A tenant within its fair share is never refused, since room can be made for it at the cost of larger ones.
    fn tenants_without_headroom(&self, free: i64, shares: Shares, now: Time) -> Vec<TenantId> {
        let (mut committed, mut available) = (self.ledger.bytes_by_tenant().clone(), free);
        for Candidate { tenant, item, .. } in self.eviction_candidates() {
            if item.is_provisioned {
                continue;
            }
            committed.entry(tenant).and_modify(|bytes| *bytes -= item.size);
            // This is what a shortfall would evict.
            if budget::rank(item, shares.fair, shares, now).is_some() {
                available = available.saturating_add_unsigned(item.size);
            }
        }
        let available = available.max(0).unsigned_abs();
        committed.retain(|_, &mut bytes| bytes > shares.fair && !budget::leaves_headroom(bytes, available));
        committed.keys().copied().collect()
    }

    fn unused_bytes(&self, now: Time) -> u64 {
        let items = self.eviction_candidates().into_iter().map(|it| it.item);
        items.filter(|item| item.is_unused(now)).map(|item| item.size).sum()
    }

    fn eviction_candidates(&self) -> Vec<Candidate> {
        let pinned = self.memory.pinned_by_version();
        let mut candidates = Vec::new();
        for (version, pool) in self.pools.iter() {
            self.add_candidates(pool, pinned.count(version) as usize, &mut candidates);
        }
        // The sort is stable, so a template stays behind its sandboxes.
        budget::line_up(&mut candidates, |tenant| {
            self.ledger.bytes_by_tenant().get(&tenant).copied().unwrap_or(0)
        });
        candidates
    }

    fn add_candidates(&self, pool: &SandboxPool, pinned: usize, candidates: &mut Vec<Candidate>) {
        let candidate = |(id, idle_since), is_provisioned| {
            let size = self.ledger.processes()[&id].bytes;
            let item =
                Reclaimable { size, tenant_holds: size, idle_since, is_provisioned, is_standby: false };
            Candidate { id, tenant: pool.version.tenant, item }
        };
        let since_it_began = |&id: &SandboxId| Some((id, self.ledger.start(id)?.began));
        let unclaimed = pool.starting.iter().skip(pool.waiters.len()).filter_map(since_it_began);
        let sandboxes: Vec<_> = unclaimed.chain(pool.idle.iter().copied()).collect();
        let unpinned = (sandboxes.len() + pool.busy).saturating_sub(pinned);
        candidates.extend(sandboxes.iter().enumerate().map(|(index, &it)| candidate(it, index >= unpinned)));

        // No start waits for a successor, so it gives way to whatever is in use.
        let successor = pool.successor.and_then(|id| since_it_began(&id));
        candidates.extend(successor.map(|(id, began)| candidate((id, began.earlier_by(IN_USE_FOR)), false)));

        // Nobody has asked for this template and nothing shares its pages, so it gives way to whatever is in use.
        let is_optional = |&id: &SandboxId| !pool.version.snap_start && !self.ledger.has_clones(id);
        if let Some(id) = pool.template.building().or(pool.template.ready()).filter(is_optional) {
            let last_wanted = since_it_began(&id).map_or(pool.last_used, |(_, began)| began);
            // But against a larger tenant it is as much in use as its version is, or that one's growth could take it in mid-ramp.
            let held = self.ledger.bytes_by_tenant();
            let is_protected =
                pool.busy + pool.idle.len() > 0 && held.values().max() > held.get(&pool.version.tenant);
            let used_until = if pool.busy > 0 { Time(u64::MAX) } else { pool.last_used };
            let last_run = if is_protected { used_until } else { Time(0) };
            let mut template = candidate((id, last_wanted.earlier_by(IN_USE_FOR).max(last_run)), false);
            template.item.is_standby = true;
            return candidates.push(template);
        }
        candidates.extend(
            pool.template.building().and_then(|id| since_it_began(&id)).map(|it| candidate(it, false)),
        );
        // Clones share their template's pages, so it goes after them, and not while an invoke needs one.
        if let Some(id) = pool.template.ready().filter(|_| pool.busy + pool.waiters.len() == 0) {
            let last_used = sandboxes.iter().map(|&(_, since)| since).fold(pool.last_used, Time::max);
            let mut template = candidate((id, last_used), pinned > 0);
            template.item.is_standby = pool.version.shares_import();
            candidates.push(template);
        }
    }

    fn kill_hog(&mut self, mut shortfall: u64, reading: MemoryReading, out: &mut Vec<WorkerEffect>) {
        let holding = |(&tenant, &bytes)| {
            let pools = self.pools.values().filter(|pool| pool.version.tenant == tenant);
            let latest = pools.filter_map(|pool| Some((pool.last_used, pool.tenant_limit?))).max();
            Holding { tenant, amount: bytes, concurrency_limit: latest.map_or(0, |(_, limit)| limit) }
        };
        let holdings: Vec<_> = self.ledger.bytes_by_tenant().iter().map(holding).collect();
        let Some(hog) = controller::choose_victim(&holdings, reading.starved, reading.budget) else { return };
        let own = self.ledger.processes().iter().filter(|(_, process)| process.tenant == hog);
        let mut own: Vec<_> = own.map(|(&id, process)| (Reverse(process.bytes), id)).collect();
        own.sort_unstable();
        for (Reverse(bytes), id) in own {
            if shortfall == 0 {
                break;
            }
            shortfall = shortfall.saturating_sub(bytes);
            out.push(WorkerEffect::Kill(id));
        }
    }
}
