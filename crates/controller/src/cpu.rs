//! The one rule for CPU: **a tenant may use what the others leave, once the busiest of them has room to grow.**
//!
//! One that is starting sandboxes gets room to double, and a steady one only a little, so that cores don't stay idle.
//! For the same reason a small tenant counts with its mean over a second, and not with its bursts.
//! When that is not enough for all, the cores are divided by weighted max-min fairness, and a tenant's weight is its
//! concurrency limit. The operator sets that, so neither declared memory nor sleeping runs buy anything. A tenant that uses
//! more than its share gets a quota, because on a saturated machine the kernel's weights alone leave every start waiting
//! for a lock whose holder waits for a core.

use std::collections::BTreeMap;
use std::time::Duration;

use fairness::{Claim, water_level};
use model::TenantId;

use crate::tuning::*;

/// One tenant's part in a round. A tenant that has none is taken to have done nothing.
#[derive(Clone, Copy, Debug)]
pub struct CpuSample {
    pub tenant: TenantId,
    /// Zero until its first run, since the limit comes with a lease. It then weighs as much as the busiest tenant.
    pub concurrency_limit: u32,
    /// The mean since its last sample.
    pub cores: f64,
    /// Its clones that are being made. One that waits for a lock uses no CPU, so each counts as wanting a core.
    pub starts: u32,
}

/// What a worker's cores have lately been doing, in cores.
#[derive(Clone, Debug, Default)]
pub struct CpuReading {
    /// The worker's part of its machine.
    pub cores: f64,
    /// How much more its sandboxes could have had.
    pub idle: f64,
    /// By any program.
    pub in_use: f64,
    /// See [`Slowdown`](crate::Slowdown).
    pub wait_per_second: f64,
    /// While much is idle, tenants are not sampled, and none is listed.
    pub tenants: Vec<TenantCpu>,
}

#[derive(Clone, Copy, Debug)]
pub struct TenantCpu {
    pub tenant: TenantId,
    pub used: f64,
    pub quota: Option<f64>,
}

/// How many cores a sandbox with this much memory may keep busy.
pub fn cores_for_memory(memory_mb: u32) -> f64 {
    (f64::from(memory_mb) / MB_PER_CORE).max(1.0)
}

/// All figures are in cores.
#[derive(Debug)]
pub struct CpuController {
    cores: f64,
    idle: f64,
    tenants: BTreeMap<TenantId, Tenant>,
}

#[derive(Debug)]
struct Tenant {
    weight: f64,
    usage: f64,
    starts: f64,
    /// The sum of those two, over a longer time.
    sustained: f64,
    /// Since it was first sampled, or last had a start.
    steady_for: Duration,
    quota: Option<Quota>,
}

#[derive(Clone, Copy, Debug)]
struct Quota {
    target: f64,
    /// What the kernel was last told.
    in_force: f64,
    unsaturated_for: Duration,
}

impl CpuController {
    pub fn new(cores: f64) -> Self {
        Self { cores, idle: cores, tenants: BTreeMap::new() }
    }

    /// Whether a round in which so many cores were idle needs tenants' samples, which cost the kernel some work.
    pub fn needs_samples(&self, idle: f64) -> bool {
        idle.min(self.idle) < self.cores * QUIET_ABOVE_IDLE
            || self.tenants.values().any(|it| it.quota.is_some())
    }

    pub fn reading(&self) -> CpuReading {
        let of = |(&tenant, it): (_, &Tenant)| TenantCpu {
            tenant,
            used: it.usage,
            quota: it.quota.map(|quota| quota.in_force),
        };
        let tenants = self.tenants.iter().map(of).collect();
        let in_use = (self.cores - self.idle).max(0.0);
        CpuReading { cores: self.cores, idle: self.idle, in_use, wait_per_second: 0.0, tenants }
    }

    /// Returns the quotas that change. `None` lifts one.
    pub fn decide(
        &mut self,
        elapsed: Duration,
        idle: f64,
        samples: &[CpuSample],
    ) -> Vec<(TenantId, Option<f64>)> {
        self.observe(elapsed, idle, samples);
        let used: f64 = self.tenants.values().map(|tenant| tenant.usage).sum();
        let capacity = (used + self.idle).clamp(self.cores * MIN_CAPACITY, self.cores);
        let large =
            self.tenants.iter().filter(|(_, it)| it.quota.is_some() || it.usage > capacity * MIN_QUOTA);
        let shares: Vec<_> = large.map(|(&id, _)| (id, self.share_of(id, capacity))).collect();

        let mut changes = Vec::new();
        for (id, share) in shares {
            let tenant = self.tenants.get_mut(&id).expect("it was just listed");
            let before = tenant.quota.map(|quota| quota.in_force);
            tenant.quota = tenant.next_quota(share, capacity, elapsed);
            let after = tenant.quota.map(|quota| quota.in_force);
            changes.extend((after != before).then_some((id, after)));
        }
        changes
    }

    fn observe(&mut self, elapsed: Duration, idle: f64, samples: &[CpuSample]) {
        const NEGLIGIBLE_CORES: f64 = 1e-3;
        let kept = (-elapsed.div_duration_f64(SMOOTHING_TIME)).exp();
        let sustained = (-elapsed.div_duration_f64(SUSTAINED_TIME)).exp();
        self.idle = self.idle * kept + idle * (1.0 - kept);
        self.tenants.retain(|_, tenant| {
            (tenant.usage, tenant.starts) = (tenant.usage * kept, 0.0);
            tenant.sustained *= sustained;
            tenant.steady_for += elapsed;
            tenant.quota.is_some() || tenant.usage.max(tenant.sustained) > NEGLIGIBLE_CORES
        });
        let known = samples.iter().filter(|it| it.concurrency_limit > 0);
        let busiests_limit =
            known.max_by(|a, b| a.cores.total_cmp(&b.cores)).map_or(1, |it| it.concurrency_limit);
        for sample in samples {
            let limit = if sample.concurrency_limit == 0 { busiests_limit } else { sample.concurrency_limit };
            // A first sample counts in full, so that a sudden load is met in one round.
            let first = Tenant {
                weight: 1.0,
                usage: sample.cores * kept,
                starts: 0.0,
                sustained: 0.0,
                steady_for: Duration::ZERO,
                quota: None,
            };
            let tenant = self.tenants.entry(sample.tenant).or_insert(first);
            tenant.usage += sample.cores * (1.0 - kept);
            (tenant.weight, tenant.starts) = (limit.into(), sample.starts.into());
            tenant.sustained += (sample.cores + tenant.starts) * (1.0 - sustained);
            if sample.starts > 0 {
                tenant.steady_for = Duration::ZERO;
            }
        }
    }

    /// What this tenant would get if it wanted everything.
    fn share_of(&self, id: TenantId, capacity: f64) -> f64 {
        let others = self.tenants.iter().filter(|(other, _)| **other != id).map(|(_, other)| other);
        let mut claims: Vec<_> = others.clone().map(Tenant::claim).collect();
        // Many small tenants' bursts even out, so only the busiest needs room to grow.
        let bounded = claims.iter_mut().zip(others.clone()).filter(|(claim, _)| claim.demand.is_finite());
        if let Some((claim, busiest)) = bounded.max_by(|a, b| a.0.demand.total_cmp(&b.0.demand)) {
            let is_steady = busiest.steady_for >= STEADY_AFTER;
            claim.demand += claim.demand.min(if is_steady { capacity * STEADY_ROOM } else { capacity });
        }
        let weight = self.tenants[&id].weight;
        claims.push(Claim { demand: f64::INFINITY, weight });
        let unused = capacity - others.map(|other| other.usage).sum::<f64>();
        let floor = (capacity * MIN_QUOTA).max(unused * MIN_PART_OF_UNUSED);
        (weight * water_level(claims, capacity)).max(floor)
    }
}

impl Tenant {
    fn claim(&self) -> Claim {
        Claim { demand: if self.is_saturated() { f64::INFINITY } else { self.demand() }, weight: self.weight }
    }

    fn demand(&self) -> f64 {
        match self.usage + self.starts {
            ..=SMALL_BURST => self.sustained.min(SMALL_BURST),
            burst => burst,
        }
    }

    fn is_saturated(&self) -> bool {
        self.quota.is_some_and(|quota| self.usage >= quota.in_force * SATURATED_ABOVE)
    }

    fn next_quota(&self, share: f64, capacity: f64, elapsed: Duration) -> Option<Quota> {
        let next = match self.quota {
            // A quota above a tenant's mean usage would still delay its bursts, so none begins until it is needed.
            None if self.usage.min(self.demand()) <= share => return None,
            None => Quota { target: share, in_force: share, unsaturated_for: Duration::ZERO },
            Some(last) => {
                let target = share.min(last.target + capacity * elapsed.div_duration_f64(QUOTA_RISE_TIME));
                let has_moved = (target - last.in_force).abs() > last.in_force * MIN_QUOTA_CHANGE;
                Quota {
                    target,
                    in_force: if has_moved { target } else { last.in_force },
                    unsaturated_for: if self.is_saturated() {
                        Duration::ZERO
                    } else {
                        last.unsaturated_for + elapsed
                    },
                }
            }
        };
        (next.target <= capacity * MAX_QUOTA && next.unsaturated_for < QUOTA_HOLD_TIME).then_some(next)
    }
}
