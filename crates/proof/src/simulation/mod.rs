//! One seed makes a region, a load and a storm of faults. When the storm is over, all must be well again.

mod recovery;
mod storm;
mod zones;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use model::{Language, TenantId};

use crate::adversary;
use crate::judge::Violation;
use crate::world::{Change, Luck, Name, Setup, Weather, World};

const fn name(tenant: u64, function: &'static str) -> Name {
    Name { tenant: TenantId(tenant), function }
}

/// Its limit never changes, and it has exactly as many clients, so it must never see 429.
const PATIENT: Name = name(1, "patient");
/// These are changed during the storm, and have more clients than their limits allow.
const GREEDY: [Name; 3] = [name(2, "a"), name(2, "b"), name(3, "c")];

/// In these, whole zones fail for longer than a lease's term, under long runs and high limits.
pub const SEEDS_WITH_ZONES: Range<u64> = 250_000_000..500_000_000;
/// In these, workers are also stopped in the ordinary way.
pub const SEEDS_WITH_STOPS: Range<u64> = 500_000_000..1_000_000_000;
/// In these, which are the last of those, most workers are also stopped at once.
pub const SEEDS_WITH_SCALE_INS: Range<u64> = 900_000_000..SEEDS_WITH_STOPS.end;
/// In these, and in as many at the end of every further so many seeds, the nodes are on several machines.
pub const SEEDS_ON_MACHINES: Range<u64> = 40_000_000..50_000_000;
/// From this seed on, every function asks to be run again when its host is lost.
pub const FIRST_SEED_WITH_SECOND_RUNS: u64 = 1_000_000_000;
/// From this seed on, owners are also too slow for their load, and callers' windows are small.
pub const FIRST_SEED_WITH_SLOW_OWNERS: u64 = 2_000_000_000;

/// What a number of seeds have been through.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub seeds: u64,
    pub simulated: Duration,
    pub faults: u64,
    pub takeovers: u64,
    pub invokes: u64,
    pub successes: u64,
    pub second_runs: u64,
    pub evictions: u64,
    pub lapsed_leases: u64,
}

/// Runs seeds on every core, and stops at the first that fails. Its error says how to replay it.
pub fn sweep(seeds: Range<u64>) -> Result<Tally, String> {
    let (next, outcome) = (AtomicU64::new(seeds.start), Mutex::new(Ok(Tally::default())));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            // A panic names its thread, so it shows the seed even where it ends the process.
            let run =
                thread::Builder::new().name(format!("seed {seed}")).spawn(move || simulate(seed, false));
            let result = run.expect("a thread can be started").join();
            let mut outcome = outcome.lock().expect("it is not held across a simulation");
            let Ok(total) = &mut *outcome else { return };
            let replay = format!("To see why: cargo run --release -p proof -- replay {seed}");
            match result {
                Ok(Ok(tally)) => total.add(tally),
                Ok(Err(violation)) => *outcome = Err(format!("seed {seed}: {violation}\n{replay}")),
                Err(_) => *outcome = Err(format!("seed {seed} panicked\n{replay}")),
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    outcome.into_inner().expect("every thread has ended")
}

pub fn simulate(seed: u64, traced: bool) -> Result<Tally, Violation> {
    if seed >= adversary::FIRST_SEED {
        return adversary::simulate(seed, traced);
    }
    if SEEDS_WITH_ZONES.contains(&seed) {
        return zones::simulate(seed, traced);
    }
    let mut world = populate(seed, traced);
    let faults =
        storm::rage(&mut world, SEEDS_WITH_STOPS.contains(&seed), SEEDS_WITH_SCALE_INS.contains(&seed));
    recovery::expect(&mut world);
    Tally::of(world, faults)
}

fn populate(seed: u64, traced: bool) -> World {
    let mut luck = Luck::seeded(seed);
    let second_runs = seed >= FIRST_SEED_WITH_SECOND_RUNS;
    let patience = luck.pick(&[1, 2, 3]);
    let mut changes = vec![
        Change::Tenant { id: PATIENT.tenant, concurrency: patience },
        Change::Tenant { id: TenantId(2), concurrency: 4 },
        Change::Tenant { id: TenantId(3), concurrency: luck.pick(&[1, 3, 8]) },
    ];
    for name in [PATIENT].into_iter().chain(GREEDY) {
        changes.push(Change::Deploy { name, timeout_s: luck.pick(&[1, 2, 4, 8]) });
        changes.extend(second_runs.then_some(Change::RetryOnHostLoss(name)));
    }
    changes.push(Change::Reserve(PATIENT, luck.pick(&[None, Some(patience)])));
    changes.push(Change::Reserve(GREEDY[0], luck.pick(&[None, Some(1), Some(2)])));

    let partitions = luck.pick(&[1, 1, 2, 2, 3]);
    let setup = Setup {
        partitions,
        placements: luck.pick(&[2, 3, 3, 4]),
        workers: luck.pick(&[2, 3, 3, 4, 5, 7]),
        hosts_per_worker: luck.pick(&[1, partitions, 2]).max(partitions.div_ceil(2)),
        zones: 0,
        machines: if seed % SEEDS_ON_MACHINES.end >= SEEDS_ON_MACHINES.start {
            2 + (seed % 3) as u16
        } else {
            1
        },
        seats: luck.pick(&[3, 8, 16]),
        callers: luck.pick(&[1, 2, 3]),
        keep_alive: Duration::from_secs(luck.pick(&[1, 600])),
        drift: luck.percent(80),
        weather: Weather {
            least_latency: Duration::from_micros(luck.pick(&[0, 50, 1000])),
            late_message_percent: luck.pick(&[0, 1, 10]),
            failed_start_percent: luck.pick(&[0, 0, 10]),
        },
        start_permits: luck.pick(&[4, 8, 16]),
        snap_start: luck.percent(40),
        cloned_languages: luck.percent(50).then_some(Language::Python).into_iter().collect(),
        init_time: Duration::ZERO,
        memory: None,
        time_to_die: Duration::from_millis(luck.pick(&[0, 0, 300])),
        acquires_per_tick: (seed >= FIRST_SEED_WITH_SLOW_OWNERS).then_some(1),
        acquire_window: if seed >= FIRST_SEED_WITH_SLOW_OWNERS { 2 } else { lease::tuning::ACQUIRE_WINDOW },
        changes,
        traced,
    };
    let mut world = World::new(setup, luck);
    world.note("SETUP", format_args!("{:?}", world.setup));

    const RUN_SCALES: [&[u64]; 4] = [&[100], &[20, 20, 20, 1000], &[200, 3000], &[500, 20_000]];
    let scales = world.luck.pick(&RUN_SCALES[..3]);
    (0..patience).for_each(|_| world.add_client(PATIENT, scales));
    for name in GREEDY {
        let scales = world.luck.pick(&RUN_SCALES[1..]);
        (0..world.luck.pick(&[2, 5, 9])).for_each(|_| world.add_client(name, scales));
    }
    world
}

impl Tally {
    pub fn of(world: World, faults: u64) -> Result<Self, Violation> {
        let calls = &world.judge.calls;
        let tally = Self {
            seeds: 1,
            simulated: world.now.into(),
            faults,
            takeovers: world.etcd.catalog.cells.values().map(|stored| stored.cell.epoch.0 - 1).sum(),
            invokes: calls.len() as u64,
            successes: calls.iter().filter(|call| call.succeeded()).count() as u64,
            second_runs: calls.iter().filter(|call| call.first_run.is_some() && call.host().is_some()).count()
                as u64,
            evictions: world.evictions.len() as u64,
            lapsed_leases: world.judge.lapsed_leases.into(),
        };
        world.judge.verdict.map_or(Ok(tally), Err)
    }

    fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.simulated += other.simulated;
        self.faults += other.faults;
        self.takeovers += other.takeovers;
        self.invokes += other.invokes;
        self.successes += other.successes;
        self.second_runs += other.second_runs;
        self.evictions += other.evictions;
        self.lapsed_leases += other.lapsed_leases;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_seed_breaks_a_promise() {
        let tally = sweep(0..300).unwrap_or_else(|failure| panic!("{failure}"));
        assert!(tally.takeovers > tally.seeds, "the storms were too mild: {tally:?}");
        assert!(tally.successes > tally.invokes / 10, "too little got through to be judged: {tally:?}");
    }

    #[test]
    fn no_seed_with_second_runs_breaks_a_promise() {
        let seeds = FIRST_SEED_WITH_SECOND_RUNS..FIRST_SEED_WITH_SECOND_RUNS + 150;
        let tally = sweep(seeds).unwrap_or_else(|failure| panic!("{failure}"));
        assert!(tally.second_runs > tally.seeds, "too few hosts were lost under a run: {tally:?}");
    }

    #[test]
    fn no_seed_with_slow_owners_breaks_a_promise() {
        let seeds = FIRST_SEED_WITH_SLOW_OWNERS..FIRST_SEED_WITH_SLOW_OWNERS + 60;
        sweep(seeds).unwrap_or_else(|failure| panic!("{failure}"));
    }

    #[test]
    fn no_seed_with_stops_breaks_a_promise() {
        sweep(SEEDS_WITH_STOPS.start..SEEDS_WITH_STOPS.start + 100)
            .unwrap_or_else(|failure| panic!("{failure}"));
    }

    #[test]
    fn no_seed_with_scale_ins_breaks_a_promise() {
        sweep(SEEDS_WITH_SCALE_INS.start..SEEDS_WITH_SCALE_INS.start + 60)
            .unwrap_or_else(|failure| panic!("{failure}"));
    }

    #[test]
    fn no_seed_on_several_machines_breaks_a_promise() {
        for first in [0, FIRST_SEED_WITH_SLOW_OWNERS].map(|kind| kind + SEEDS_ON_MACHINES.start) {
            sweep(first..first + 30).unwrap_or_else(|failure| panic!("{failure}"));
        }
    }

    #[test]
    fn no_seed_with_zones_breaks_a_promise() {
        let seeds = SEEDS_WITH_ZONES.start..SEEDS_WITH_ZONES.start + 40;
        let tally = sweep(seeds).unwrap_or_else(|failure| panic!("{failure}"));
        assert!(tally.lapsed_leases > tally.seeds, "too few hosts fenced themselves: {tally:?}");
    }

    #[test]
    fn seeds_that_once_failed_break_no_promise() {
        for seed in [
            10_201,
            2_000_011_383,
            1_100_101_834,
            1_700_008_774,
            1_700_016_735,
            3_100_100_601,
            3_700_001_818,
            3_700_006_611,
        ] {
            sweep(seed..seed + 1).unwrap_or_else(|failure| panic!("{failure}"));
        }
    }

    #[test]
    fn a_seed_replays_exactly() {
        assert_eq!(format!("{:?}", simulate(7, false)), format!("{:?}", simulate(7, false)));
    }
}
