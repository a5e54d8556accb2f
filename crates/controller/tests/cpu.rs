//! The controller on a simulated machine, whose kernel gives tenants equal weights and honours quotas.

use std::collections::BTreeMap;

use controller::tuning::ROUND;
use controller::{CpuController, CpuSample};
use model::TenantId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CORES: f64 = 32.0;
const EVERYTHING: f64 = 1000.0;

#[derive(Clone, Copy, Debug)]
struct Load {
    limit: u32,
    wants: f64,
    starts: u32,
}

fn load(limit: u32, wants: f64) -> Load {
    Load { limit, wants, starts: 0 }
}

struct Machine {
    controller: CpuController,
    quotas: BTreeMap<TenantId, f64>,
}

impl Machine {
    fn new() -> Self {
        Self { controller: CpuController::new(CORES), quotas: BTreeMap::new() }
    }

    /// Returns what each tenant got in the last round.
    fn run(&mut self, seconds: f64, loads: &[Load]) -> Vec<f64> {
        let mut got = vec![0.0; loads.len()];
        for _ in 0..(seconds / ROUND.as_secs_f64()).round() as u32 {
            let allowed = |index: usize| loads[index].wants.min(self.quota(index).unwrap_or(CORES));
            let mut order: Vec<_> = (0..loads.len()).collect();
            order.sort_by(|&a, &b| allowed(a).total_cmp(&allowed(b)));
            let mut idle = CORES;
            for (served, &index) in order.iter().enumerate() {
                got[index] = allowed(index).min(idle / (loads.len() - served) as f64);
                idle -= got[index];
            }
            let sample = |(index, load): (usize, &Load)| CpuSample {
                tenant: TenantId(index as _),
                concurrency_limit: load.limit,
                cores: got[index],
                starts: load.starts,
            };
            let is_sampled = self.controller.needs_samples(idle);
            let samples: Vec<_> = loads.iter().enumerate().filter(|_| is_sampled).map(sample).collect();
            for (tenant, quota) in self.controller.decide(ROUND, idle, &samples) {
                self.quotas.remove(&tenant);
                self.quotas.extend(quota.map(|quota| (tenant, quota)));
            }
        }
        got
    }

    fn quota(&self, index: usize) -> Option<f64> {
        self.quotas.get(&TenantId(index as _)).copied()
    }
}

#[test]
fn a_tenant_that_is_alone_or_among_small_ones_gets_no_quota() {
    for small_ones in [0, 50] {
        let (mut machine, mut loads) = (Machine::new(), vec![load(10, EVERYTHING)]);
        loads.extend(vec![load(5000, 0.03); small_ones]);
        machine.run(5.0, &loads);
        assert_eq!(machine.quotas, BTreeMap::new());
    }
}

#[test]
fn a_hog_leaves_a_sale_room_to_double_within_a_tenth_of_a_second() {
    let mut machine = Machine::new();
    machine.run(1.0, &[load(1000, EVERYTHING)]);

    let got = machine.run(0.1, &[load(1000, EVERYTHING), load(4000, 8.0)]);

    assert!((15.0..18.0).contains(&got[0]), "{got:?}");
    assert_eq!(machine.quota(1), None);
}

#[test]
fn starts_that_wait_for_a_lock_count_as_demand_but_only_up_to_their_tenants_share() {
    let stalled = |limit| Load { starts: 1000, ..load(limit, 0.0) };

    assert_eq!(Machine::new().run(1.0, &[load(1000, EVERYTHING), stalled(3000)])[0].round(), 8.0);
    assert_eq!(Machine::new().run(1.0, &[load(3000, EVERYTHING), stalled(1000)])[0].round(), 24.0);
    // The limit of a tenant that has yet to run is unknown.
    assert_eq!(Machine::new().run(1.0, &[load(10, EVERYTHING), stalled(0)])[0].round(), 16.0);
}

#[test]
fn a_sale_that_starts_many_sandboxes_keeps_its_cores_beside_a_neighbours_stalled_clone() {
    let mut machine = Machine::new();
    machine.run(5.0, &[Load { starts: 30, ..load(1000, 20.0) }, Load { starts: 1, ..load(1000, 0.1) }]);
    assert_eq!(machine.quotas, BTreeMap::new());
}

#[test]
fn many_small_tenants_need_little_more_than_they_use() {
    let mut loads = vec![load(1000, EVERYTHING)];
    loads.extend([load(1000, 0.25); 40]);
    assert!(Machine::new().run(5.0, &loads)[0] > 19.5);
}

#[test]
fn whatever_came_before_each_tenant_gets_its_weighted_share_and_quotas_end_with_the_load() {
    for seed in 0..300 {
        let (mut machine, rng) = (Machine::new(), &mut StdRng::seed_from_u64(seed));
        let limits: Vec<u32> = (0..rng.random_range(1..6)).map(|_| rng.random_range(500..5000)).collect();
        for _ in 0..4 {
            let mut draw = |&limit| Load {
                limit,
                wants: [0.0, rng.random_range(0.0..20.0), EVERYTHING][rng.random_range(0..3)],
                starts: [0, rng.random_range(0..40)][rng.random_range(0..2)],
            };
            let loads: Vec<_> = limits.iter().map(&mut draw).collect();
            for (got, load) in machine.run(6.0, &loads).into_iter().zip(&loads) {
                let share = CORES * f64::from(load.limit) / f64::from(limits.iter().sum::<u32>());
                // Quotas are changed in steps of a tenth.
                assert!(
                    got >= load.wants.min(share) - CORES / 10.0,
                    "seed {seed}: {got} for {load:?} of {loads:?}"
                );
            }
        }
        machine.run(1.5, &[]);
        assert_eq!(machine.quotas, BTreeMap::new(), "seed {seed}");
    }
}

#[test]
fn a_tenant_with_a_low_limit_gets_the_cores_that_a_steady_large_one_leaves_idle() {
    let got = Machine::new().run(10.0, &[load(10, EVERYTHING), load(20_000, 16.0)]);
    assert!(got[0] > 10.5 && got[1] == 16.0, "{got:?}");
}

#[test]
fn endless_starts_keep_a_tenant_with_a_low_limit_from_only_three_quarters_of_the_idle_cores() {
    let got = Machine::new().run(10.0, &[load(10, EVERYTHING), Load { starts: 32, ..load(20_000, 4.0) }]);
    assert!(got[0] > 6.2, "{got:?}");
}

#[test]
fn a_light_neighbours_bursts_leave_no_cores_of_a_small_worker_idle() {
    let mut controller = CpuController::new(2.0);
    for round in 0..400 {
        // It has a start, and then a run, in every second.
        let (cores, starts) = [(0.8, 1), (0.6, 0)].get(round % 40).copied().unwrap_or_default();
        let sample = |tenant, cores, starts| CpuSample {
            tenant: TenantId(tenant),
            concurrency_limit: 1000,
            cores,
            starts,
        };
        let changes = controller.decide(ROUND, 0.0, &[sample(0, 2.0 - cores, 0), sample(1, cores, starts)]);
        assert_eq!(changes, [], "in round {round}");
    }
}
