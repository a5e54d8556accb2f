//! How a pool's limit is turned into an allowance on each host (rule 4).
//!
//! Any owner works out the same allowances from a limit, a demand level and a roster, so only those need to be recorded.
//! A larger limit or level never gives a host less, so the largest that are recorded bound all the others.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use model::{FunctionId, HostId, PartitionRecord, TenantId, ZoneId};
use protocol::{DemandLevel, DemandLevels, LimitScope};

/// Allowances add up to at most this many times the limit, so a pool can use all of it with half its hosts gone.
const SLACK: u64 = 2;
/// Even a pool of one has a choice of hosts.
const NARROWEST: u64 = 4;
/// Without any demand, allowances still come to this many for each host, if the slack allows.
const BASE_PER_HOST: u64 = 2;
const LEVELS_PER_LIMIT: u64 = 16;
/// The level of a pool for which none is stored. It lets an idle function reach half its limit without waiting for anybody.
pub const BASE_LEVEL: DemandLevel = (LEVELS_PER_LIMIT / 2) as DemandLevel;
pub const MAX_LEVEL: DemandLevel = (LEVELS_PER_LIMIT * SLACK) as DemandLevel;
/// Pools share this many levels, which bounds what hosts store however many pools tenants make. Sharing only raises a level.
const LEVEL_KEYS: u64 = 4096;

pub fn level_key(pool: LimitScope) -> u16 {
    (hash(pool) % LEVEL_KEYS) as u16
}

pub fn level_in(levels: &DemandLevels, key: u16) -> DemandLevel {
    levels.get(&key).copied().unwrap_or(BASE_LEVEL)
}

/// Returns whether the level was lower.
pub fn raise(levels: &mut DemandLevels, key: u16, level: DemandLevel) -> bool {
    let is_higher = level > level_in(levels, key);
    if is_higher {
        levels.insert(key, level);
    }
    is_higher
}

/// Hosts in an order that keeps each zone's apart, and each machine's and worker's, and changes little when one joins or leaves.
pub fn arrange(hosts: impl Iterator<Item = (HostId, Option<ZoneId>, Option<SocketAddr>)>) -> Vec<HostId> {
    let mut zones = BTreeMap::<_, BTreeMap<_, BTreeMap<_, Vec<_>>>>::new();
    for (host, zone, worker) in hosts {
        let machines = zones.entry(zone).or_default();
        machines.entry(worker.map(|it| it.ip())).or_default().entry(worker).or_default().push(host);
    }
    interleave(
        zones.into_values().map(|machines| {
            interleave(machines.into_values().map(|workers| interleave(workers.into_values())))
        }),
    )
}

/// Spaces each group's hosts evenly round the ring.
fn interleave(groups: impl Iterator<Item = Vec<HostId>>) -> Vec<HostId> {
    let mut places = Vec::new();
    for group in groups {
        let gap = u64::MAX / group.len() as u64;
        let first = scatter(group.iter().min().map_or(0, |host| host.0.into())) / group.len() as u64;
        places.extend((0..).zip(group).map(|(step, host)| (first + step * gap, host)));
    }
    places.sort_unstable();
    places.into_iter().map(|(_, host)| host).collect()
}

/// A cell's ring, and its past ones. Older releases recorded no order, and sorted hosts by a hash.
pub fn rings(cell: &PartitionRecord) -> (Vec<HostId>, Vec<Vec<HostId>>) {
    let by_hash = |mut hosts: Vec<HostId>| {
        hosts.sort_by_key(|host| scatter(host.0.into()));
        hosts
    };
    let past = cell.past_rosters.clone();
    match &cell.ring {
        Some(ring) => (ring.clone(), past),
        None => (by_hash(cell.roster.iter().copied().collect()), past.into_iter().map(by_hash).collect()),
    }
}

/// Whether some pool might not reach its limit without the marked positions of a ring. A stretch is the whole ring or is made up
/// of fours and sixes, and has twice its pool's limit. So all is well if under half of any six neighbours are marked.
pub fn may_cap_a_pool(is_unusable: &[bool]) -> bool {
    let width = is_unusable.len().min(6);
    let unusable_from =
        |first| (first..first + width).filter(|at| is_unusable[at % is_unusable.len()]).count();
    (0..is_unusable.len()).any(|first| is_unusable[first] && unusable_from(first) >= width.div_ceil(2).max(2))
}

/// The stretch of a ring where a pool may run: all of it for a large pool, a few hosts for a small one.
///
/// Allowances are dealt one at a time round the stretch, so they add up exactly and differ by at most one.
#[derive(Clone, Copy, Debug)]
pub struct Spread {
    first: usize,
    width: usize,
    ring_size: usize,
    limit: u32,
    /// Each host's allowance, but for the first few, which have one more.
    each: u32,
    with_one_more: usize,
}

impl Spread {
    /// At the highest demand level.
    pub fn new(pool: LimitScope, limit: u32, ring_size: usize) -> Self {
        let first = ((u128::from(hash(pool)) * ring_size as u128) >> 64) as usize;
        let width = (SLACK * u64::from(limit)).max(NARROWEST).min(ring_size as u64) as usize;
        Self { first, width, ring_size, limit, each: 0, with_one_more: 0 }.at_level(MAX_LEVEL)
    }

    pub fn at_level(self, level: DemandLevel) -> Self {
        let (limit, width) = (u64::from(self.limit), self.width.max(1) as u64);
        let total = (limit * u64::from(level) / LEVELS_PER_LIMIT).max(self.base_total()).min(limit * width);
        Self { each: (total / width) as u32, with_one_more: (total % width) as usize, ..self }
    }

    pub fn allowance_at(&self, position: usize) -> u32 {
        let place = self.place_of(position);
        if place < self.width { self.each + u32::from(place < self.with_one_more) } else { 0 }
    }

    /// The lowest level at which a host of the stretch that has this many runs may have one more.
    pub fn level_for_another(&self, position: usize, runs: u32) -> DemandLevel {
        self.level_for(u64::from(runs) * self.width as u64 + self.place_of(position) as u64 + 1)
    }

    /// The lowest level at which allowances add up to this, or else the highest.
    pub fn level_for(&self, total: u64) -> DemandLevel {
        if total <= self.base_total() {
            return BASE_LEVEL;
        }
        (total * LEVELS_PER_LIMIT).div_ceil(self.limit.max(1).into()).min(MAX_LEVEL.into()) as DemandLevel
    }

    /// A small pool has its whole slack at every level, since less would keep its invokes from their warm sandboxes.
    fn base_total(&self) -> u64 {
        let limit = u64::from(self.limit);
        let small = (SLACK * limit).min(BASE_PER_HOST * (self.ring_size as u64).max(NARROWEST));
        (limit * u64::from(BASE_LEVEL) / LEVELS_PER_LIMIT).max(small).max(NARROWEST)
    }

    fn place_of(&self, position: usize) -> usize {
        (if position < self.first { position + self.ring_size } else { position }) - self.first
    }

    /// Every position in the stretch, starting from one that `seed` picks.
    pub fn positions(self, seed: u32) -> impl Iterator<Item = usize> + Clone {
        (0..self.width).map(move |step| (self.first + (seed as usize + step) % self.width) % self.ring_size)
    }
}

fn hash(pool: LimitScope) -> u64 {
    let (LimitScope::Reserved(FunctionId(id))
    | LimitScope::Shared(TenantId(id))
    | LimitScope::Account(TenantId(id))) = pool;
    scatter(id)
}

/// SplitMix64's finalizer. It is spelled out because owners of different builds must agree on it.
fn scatter(id: u64) -> u64 {
    let id = (id ^ (id >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let id = (id ^ (id >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    id ^ (id >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowances(function: u64, limit: u32, hosts: usize) -> Vec<u32> {
        let spread = Spread::new(LimitScope::Reserved(FunctionId(function)), limit, hosts);
        (0..hosts).map(|position| spread.allowance_at(position)).collect()
    }

    #[test]
    fn every_pool_reaches_its_limit_unless_the_ring_is_said_to_cap_one() {
        for (hosts, marks) in (1..=9).flat_map(|hosts| (0..(1 << hosts) - 1).map(move |marks| (hosts, marks)))
        {
            let is_unusable: Vec<_> = (0..hosts).map(|at| marks >> at & 1 == 1).collect();
            for limit in (1..40).filter(|_| !may_cap_a_pool(&is_unusable)) {
                let usable = allowances(1, limit, hosts).into_iter().zip(&is_unusable).filter(|it| !it.1);
                assert!(usable.map(|it| it.0).sum::<u32>() >= limit, "{limit} on {is_unusable:?}");
            }
        }
    }

    #[test]
    fn a_silent_host_costs_a_large_pool_under_one_percent() {
        assert!(allowances(1, 20_000, 300).iter().all(|&allowance| allowance < 200));
    }

    #[test]
    fn no_pool_is_confined_to_one_worker_or_one_machine() {
        for (machines, workers, hosts) in [(1, 3, 12), (1, 2, 4), (2, 2, 4), (2, 8, 1), (75, 1, 4)] {
            let worker = |host: u32| {
                SocketAddr::from(([10, 0, 0, (host / hosts / workers) as u8], (host / hosts) as u16))
            };
            let ring =
                arrange((0..machines * workers * hosts).map(|host| (HostId(host), None, Some(worker(host)))));
            let workers: Vec<_> = ring.iter().chain(&ring).map(|host| worker(host.0)).collect();
            for stretch in workers.windows(NARROWEST as usize) {
                assert!(
                    stretch
                        .iter()
                        .any(|it| *it != stretch[0] && (machines == 1 || it.ip() != stretch[0].ip()))
                );
            }
        }
    }

    #[test]
    fn neighbours_on_the_ring_are_in_different_zones() {
        let place = |host: u32| {
            (HostId(host), Some(ZoneId(host / 100)), Some(([10, 0, 0, (host / 4) as u8], 1).into()))
        };
        let zones: Vec<_> = arrange((0..300).map(place)).iter().map(|host| host.0 / 100).collect();
        assert!(zones.windows(3).all(|three| three.iter().sum::<u32>() == 3 && three[0] != three[1]));
    }

    #[test]
    fn allowances_add_up_exactly() {
        for limit in [2, 10, 60, 151, 200, 20_000] {
            assert_eq!(allowances(9, limit, 300).iter().sum::<u32>(), 2 * limit);
        }
    }

    #[test]
    fn the_level_for_another_run_is_the_lowest_that_allows_it() {
        for (limit, hosts) in [1, 3, 9, 100, 1000].into_iter().flat_map(|it| [(it, 1), (it, 3), (it, 40)]) {
            let spread = Spread::new(LimitScope::Reserved(FunctionId(9)), limit, hosts);
            for (position, level) in
                (0..hosts).flat_map(|at| (BASE_LEVEL..=MAX_LEVEL).map(move |it| (at, it)))
            {
                for runs in 0..spread.allowance_at(position) {
                    let is_allowed = runs < spread.at_level(level).allowance_at(position);
                    assert_eq!(is_allowed, spread.level_for_another(position, runs) <= level);
                }
            }
        }
    }

    #[test]
    fn a_silent_host_holds_up_few_small_pools() {
        let on_host_seven = (0..10_000).filter(|&function| allowances(function, 1, 300)[7] > 0);
        assert!(on_host_seven.count() < 200);
    }

    #[test]
    fn a_larger_limit_never_gives_a_host_less_and_always_fits() {
        for hosts in [1, 2, 3, 4, 7, 300] {
            for limit in 0..700 {
                let (smaller, larger) = (allowances(9, limit, hosts), allowances(9, limit + 1, hosts));
                assert!(smaller.iter().zip(&larger).all(|(smaller, larger)| smaller <= larger));
                assert!(smaller.iter().sum::<u32>() >= limit);
            }
        }
    }
}
