//! The controller on a simulated worker, whose tenants grow as far as their grants let them.

use std::time::Duration;

use controller::tuning::FLOOR;
use controller::{Holding, MemoryController, MemoryDecision, MemorySample, choose_victim};
use model::TenantId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MB: u64 = 1 << 20;
const TOTAL: u64 = 1000 * MB;
const ROUND: Duration = Duration::from_millis(10);

struct Worker {
    controller: MemoryController,
    tenants: Vec<MemorySample>,
}

impl Worker {
    fn with_limits(limits: &[u32]) -> Self {
        let tenant = |(index, &concurrency_limit)| MemorySample {
            tenant: TenantId(index as _),
            concurrency_limit,
            ..MemorySample::default()
        };
        Self {
            controller: MemoryController::default(),
            tenants: limits.iter().enumerate().map(tenant).collect(),
        }
    }

    /// Each tenant takes what it wants at once, or waits at its grant. One that wants nothing is idle.
    fn round(&mut self, wants_mb: &[u64]) -> MemoryDecision {
        for (tenant, wants) in self.tenants.iter_mut().zip(wants_mb.iter().map(|mb| mb * MB)) {
            (tenant.held, tenant.is_waiting, tenant.is_active) =
                (wants.min(tenant.grant), wants > tenant.grant, wants > 0);
        }
        let available = TOTAL - self.tenants.iter().map(|it| it.held).sum::<u64>();
        let decision = self.controller.decide(ROUND, TOTAL, available, &self.tenants);
        for &(TenantId(index), grant) in &decision.grants {
            assert!(grant >= self.tenants[index as usize].held, "a grant took back what was held");
            self.tenants[index as usize].grant = grant;
        }
        let granted = self.tenants.iter().map(|it| it.grant).sum::<u64>() + decision.unassigned;
        assert!(granted <= TOTAL - (TOTAL as f64 * FLOOR) as u64, "{} MB are granted", granted / MB);
        decision
    }

    fn rounds(&mut self, count: usize, wants_mb: &[u64]) -> MemoryDecision {
        (0..count).map(|_| self.round(wants_mb)).last().unwrap()
    }

    fn held_mb(&self) -> Vec<u64> {
        self.tenants.iter().map(|it| it.held / MB).collect()
    }

    fn victim(&self, starved: Option<TenantId>) -> usize {
        let holding = |it: &MemorySample| Holding {
            tenant: it.tenant,
            concurrency_limit: it.concurrency_limit,
            amount: it.held,
        };
        choose_victim(&self.tenants.iter().map(holding).collect::<Vec<_>>(), starved, TOTAL).unwrap().0
            as usize
    }
}

#[test]
fn a_tenant_among_idle_ones_can_have_nearly_everything_within_a_few_rounds() {
    let (mut worker, mut wants) = (Worker::with_limits(&[1; 20]), [0; 20]);
    wants[0] = 880;
    worker.rounds(8, &wants);
    assert_eq!(worker.held_mb(), wants);
}

#[test]
fn a_steady_worker_changes_no_grant_and_is_seldom_sampled_if_it_has_room() {
    let mut worker = Worker::with_limits(&[1000, 1000]);
    let decision = worker.rounds(20, &[50, 0]);
    assert!(decision.grants.is_empty() && decision.next_round > 3 * ROUND, "{decision:?}");
}

#[test]
fn a_hog_cannot_borrow_what_a_neighbour_has_lately_needed() {
    let mut worker = Worker::with_limits(&[1000, 1000]);
    worker.rounds(10, &[0, 250]);
    assert_eq!(worker.rounds(100, &[2000, 100]).starved, Some(TenantId(0)));

    worker.round(&[2000, 250]);

    assert!(worker.held_mb()[1] > 220, "{:?}", worker.held_mb());
}

#[test]
fn the_tenant_that_grows_loses_unless_another_is_clearly_further_over_its_share() {
    for (limits, steady_mb, victim) in
        [([1000, 1000], 500, 1), ([1000, 1000], 750, 0), ([1000, 10], 750, 1), ([1000, 1], 880, 0)]
    {
        let mut worker = Worker::with_limits(&limits);
        worker.rounds(20, &[steady_mb, 0]);
        let starved = worker.rounds(100, &[steady_mb, 2000]).starved;
        assert_eq!((starved, worker.victim(starved)), (Some(TenantId(1)), victim), "{:?}", worker.held_mb());
    }
}

#[test]
fn whatever_tenants_do_grants_add_up_nobody_waits_for_ever_and_a_modest_tenant_loses_no_run() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let limits: Vec<u32> =
            (0..rng.random_range(2..6)).map(|_| 10_u32.pow(rng.random_range(0..4))).collect();
        let (mut worker, mut wants, mut waited) = (Worker::with_limits(&limits), vec![0; limits.len()], 0);
        for _ in 0..2000 {
            if waited == 0 && rng.random_ratio(1, 10) {
                for index in (0..wants.len()).filter(|_| rng.random()).collect::<Vec<_>>() {
                    wants[index] = rng.random_range(0..if index == 0 { 120 } else { 1200 });
                }
            }
            if let starved @ Some(_) = worker.round(&wants).starved {
                let victim = worker.victim(starved);
                assert_ne!(victim, 0, "seed {seed}: {:?}", worker.held_mb());
                wants[victim] = 0;
            }
            waited = if worker.tenants.iter().any(|it| it.is_waiting) { waited + 1 } else { 0 };
            assert!(waited < 300, "seed {seed}: {:?} of {wants:?}", worker.held_mb());
        }
    }
}

#[test]
fn a_tenant_within_its_reservation_loses_no_run_to_a_neighbour_with_a_higher_limit() {
    // The first one's share is an eighth of the worker, and about an eleventh of what is left after two eighths.
    let mut worker = Worker::with_limits(&[100, 1000]);
    worker.rounds(20, &[145, 0]);
    let starved = worker.rounds(100, &[145, 2000]).starved;
    assert_eq!((starved, worker.victim(starved)), (Some(TenantId(1)), 1), "{:?}", worker.held_mb());
}

#[test]
fn whatever_the_limits_a_steady_tenant_within_its_share_is_never_the_victim() {
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let limits: Vec<u32> =
            (0..rng.random_range(2..5)).map(|_| 10_u32.pow(rng.random_range(0..5))).collect();
        // What is left when the floor, the headroom and everybody's eighth are taken.
        let divided = 930 - 125 * limits.len() as u64;
        let share = 125 + divided * u64::from(limits[0]) / u64::from(limits.iter().sum::<u32>());
        let mut wants: Vec<u64> = limits.iter().map(|_| rng.random_range(0..200)).collect();
        let mut worker = Worker::with_limits(&limits);
        wants[0] = share * 9 / 10;
        worker.rounds(20, &wants);
        wants[1] = 2000;
        let starved = worker.rounds(100, &wants).starved;
        assert_ne!(worker.victim(starved), 0, "seed {seed}: {:?} for {limits:?}", worker.held_mb());
    }
}

#[test]
fn tenants_that_grants_only_slow_down_reach_their_hard_limits_before_the_worker_runs_out() {
    for hogs in 1..12 {
        let (mut worker, mut kills) = (Worker::with_limits(&vec![1000; hogs]), 0);
        for _ in 0..3000 {
            let held: u64 = worker.tenants.iter().map(|it| it.held).sum();
            assert!(held < TOTAL, "{hogs} tenants took the whole worker");
            let decision = worker.controller.decide(ROUND, TOTAL, TOTAL - held, &worker.tenants);
            decision.grants.iter().for_each(|&(id, grant)| worker.tenants[id.0 as usize].grant = grant);
            for tenant in &mut worker.tenants {
                tenant.held += 2 * MB;
                let hard_limit = tenant.grant + decision.max_overshoot_of(tenant.tenant);
                if tenant.held > hard_limit {
                    (tenant.held, kills) = (hard_limit, kills + 1);
                }
                (tenant.is_active, tenant.is_waiting) = (true, tenant.held > tenant.grant);
            }
        }
        assert!(kills > 0);
    }
}

#[test]
fn when_a_worker_is_over_its_budget_the_tenant_that_holds_most_beyond_its_share_loses() {
    let holding =
        |id, concurrency_limit, mb| Holding { tenant: TenantId(id), concurrency_limit, amount: mb * MB };
    let victim = |small, large| choose_victim(&[holding(0, 10, small), holding(1, 1280, large)], None, TOTAL);
    assert_eq!([victim(143, 960), victim(300, 800)], [Some(TenantId(1)), Some(TenantId(0))]);
}

#[test]
fn a_tenant_within_its_share_does_not_reach_its_hard_limit_before_a_hog_has_lost_a_run() {
    const BATCH: f64 = 256.0 * 1024.0;
    for processes in [1.0, 2.0, 4.0] {
        let mut worker = Worker::with_limits(&[1000, 1000]);
        worker.rounds(50, &[0, 700]);
        while worker.round(&[400, 700]).starved.is_none() {}
        // It is starved after 0.2 s, and then the hog's sandbox must die.
        for _ in 0..40 {
            let MemorySample { held, grant, .. } = &mut worker.tenants[0];
            // The kernel's delay for each batch above `memory.high`.
            let delay_s = (64.0 * (*held as f64 / *grant as f64 - 1.0).powi(2)).clamp(0.002, 2.0);
            *held += (processes * BATCH * ROUND.as_secs_f64() / delay_s) as u64;
            let overshoot = *held - *grant;
            let available = TOTAL - worker.tenants.iter().map(|it| it.held).sum::<u64>();
            let decision = worker.controller.decide(ROUND, TOTAL, available, &worker.tenants);
            assert!(overshoot < decision.max_overshoot_of(TenantId(0)), "with {processes} processes");
        }
    }
}

#[test]
fn one_whose_many_processes_are_not_slowed_down_is_frozen_until_the_hog_has_lost_a_run() {
    let (mut worker, shop) = (Worker::with_limits(&[1000, 1000]), TenantId(0));
    worker.rounds(50, &[0, 700]);
    while worker.round(&[400, 700]).starved.is_none() {}
    let is_frozen = |worker: &mut Worker| {
        let available = TOTAL - worker.tenants.iter().map(|it| it.held).sum::<u64>();
        let decision = worker.controller.decide(ROUND, TOTAL, available, &worker.tenants);
        decision.grants.iter().for_each(|&(id, grant)| worker.tenants[id.0 as usize].grant = grant);
        let overshoot = worker.tenants[0].held.saturating_sub(worker.tenants[0].grant);
        assert!(overshoot < decision.max_overshoot_of(shop), "the kernel killed one of them");
        assert!(!decision.must_freeze(TenantId(1), TOTAL), "a hog is killed, and not frozen");
        decision.must_freeze(shop, overshoot)
    };

    for _ in 0..200 {
        if !is_frozen(&mut worker) {
            worker.tenants[0].held += 2 * MB;
        }
    }
    assert!(is_frozen(&mut worker));

    while worker.tenants[1].held > 400 * MB {
        worker.tenants[1].held -= MB;
        is_frozen(&mut worker);
    }
    assert!(!is_frozen(&mut worker));
}

#[test]
fn before_a_tenant_is_seen_to_grow_its_hard_limit_covers_its_share_and_the_hog_is_the_kernels_victim() {
    let (shop, hog) = (TenantId(0), TenantId(1));
    for (limits, share_mb) in [([1000, 1000], 465), ([1, 1000], 125)] {
        let mut worker = Worker::with_limits(&limits);
        assert_eq!(worker.rounds(50, &[10, 500]).oom_victim, None);

        let decision = worker.rounds(50, &[10, 880]);

        assert_eq!(decision.oom_victim, Some(hog));
        assert!(decision.hard_limit_of(shop, worker.tenants[0].grant) >= share_mb * MB, "{decision:?}");
        assert!(decision.hard_limit_of(hog, worker.tenants[1].grant) + 10 * MB < TOTAL, "{decision:?}");
    }
}

fn credits_mb(limits: &[u32], wants_mb: &[u64], in_hogs_tmp_mb: u64) -> Vec<u64> {
    let mut worker = Worker { controller: MemoryController::with_credit(0.5), ..Worker::with_limits(limits) };
    worker.tenants[0].shared = in_hogs_tmp_mb * MB;
    let decision = worker.rounds(50, wants_mb);
    let credit = |it: &MemorySample| {
        let credit = decision.credit_of(it.tenant);
        assert!(credit == 0 || (decision.oom_victim == Some(TenantId(0)) && it.grant + credit <= TOTAL / 2));
        credit / MB
    };
    worker.tenants.iter().map(credit).collect()
}

#[test]
fn what_a_hog_has_borrowed_is_its_active_neighbours_credit() {
    assert!(matches!(credits_mb(&[1000, 1000], &[800, 10], 0)[..], [0, 290..=300]));
    assert!(matches!(credits_mb(&[1000; 4], &[800, 10, 10, 0], 0)[..], [0, 140..=150, 140..=150, 0]));
    assert!(matches!(credits_mb(&[1, 1000], &[800, 10], 0)[..], [0, 380..=490]));
}

#[test]
fn there_is_no_credit_that_killing_a_borrowers_processes_would_not_repay() {
    assert_eq!(credits_mb(&[1000, 1000], &[490, 10], 0), [0, 0], "it is within its share");
    assert_eq!(credits_mb(&[1000, 1000], &[800, 10], 795), [0, 0], "its files would stay");
    assert_eq!(credits_mb(&[1, 1000, 1000], &[300, 550, 10], 0), [0; 3], "the kernel might kill the second");
}

#[test]
fn all_that_small_tenants_are_owed_is_taken_back_in_one_step() {
    let mut worker = Worker::with_limits(&[1000; 4]);
    worker.rounds(50, &[2000, 0, 0, 0]);
    let decision = worker.rounds(25, &[2000, 110, 110, 110]);
    assert_eq!(worker.victim(decision.starved), 0);

    let left_mb = worker.held_mb()[0] - decision.owed_bytes / MB;
    worker.rounds(10, &[left_mb, 110, 110, 110]);

    assert_eq!(worker.held_mb()[1..], [110; 3]);
    assert!(left_mb > 550, "the hog lost more than their parts");
}

#[test]
fn a_trickle_of_memory_does_not_keep_a_small_tenant_waiting() {
    let mut worker = Worker::with_limits(&[1000; 2]);
    worker.rounds(50, &[2000, 0]);
    let hog_mb = worker.held_mb()[0];

    let mut decisions = (0..30).map(|round| worker.round(&[hog_mb - round, 120]));

    assert!(decisions.any(|it| it.starved == Some(TenantId(1)) && it.owed_bytes > 0));
}

#[test]
fn a_small_tenant_has_credit_for_its_part_though_two_hogs_share_the_worker() {
    let mut worker =
        Worker { controller: MemoryController::with_credit(0.5), ..Worker::with_limits(&[1000; 3]) };
    let decision = worker.rounds(50, &[450, 440, 10]);
    assert!(worker.tenants[2].grant + decision.credit_of(TenantId(2)) > 115 * MB, "{decision:?}");
}

#[test]
fn an_idle_tenant_beside_a_hog_has_credit_with_which_to_wake() {
    let mut worker =
        Worker { controller: MemoryController::with_credit(0.5), ..Worker::with_limits(&[1000; 2]) };
    worker.tenants[1].sandboxes = 1;
    assert_eq!(worker.rounds(50, &[300, 0]).credit_of(TenantId(1)), 0, "its grant has slack enough");
    assert_eq!(worker.rounds(50, &[2000, 0]).credit_of(TenantId(1)), 16 * MB);
}

#[test]
fn the_kernel_keeps_its_victim_for_a_while_after_the_worker_was_full() {
    let mut worker = Worker::with_limits(&[1000; 2]);
    worker.rounds(50, &[880, 10]);
    assert_eq!(worker.rounds(500, &[400, 10]).oom_victim, Some(TenantId(0)));
    assert_eq!(worker.rounds(600, &[400, 10]).oom_victim, None);
}
