//! Memory grants. **Memory is overcommitted within a tenant, and never between tenants.**
//!
//! Each tenant's cgroup is limited to its *grant*, and the grants never add up to more than the worker has. A process that
//! reaches its tenant's grant waits there. So however quickly a tenant grows, no kernel kills a neighbour for it.
//!
//! A grant is what the tenant holds, and a part of what is free. An active tenant first gets its *reservation*: its recent
//! peak and a quarter, up to its share by weighted max-min fairness. What it holds beyond that is borrowed, and borrowers
//! must leave some headroom. A tenant that has waited a while is *starved*. The scheduler then evicts idle sandboxes, and if
//! there are none, [one tenant](choose_victim) loses a run.
//!
//! With cgroup v1 a system call can't wait, and fails. So what one tenant has borrowed is the others' *credit*: they can pass their
//! grants by that much, and if the worker runs out before they have been frozen, the kernel kills the borrower's processes.

use std::collections::BTreeMap;
use std::time::Duration;

use fairness::{Claim, water_level};
use model::TenantId;

use crate::tuning::*;

/// All sizes are in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemorySample {
    pub tenant: TenantId,
    pub concurrency_limit: u32,
    /// Its sandboxes, templates and `/tmp`s, without the cached files that the kernel can drop.
    pub held: u64,
    /// The part of that in `/tmp` and shared memory, which outlives a process.
    pub shared: u64,
    /// The one that is in force.
    pub grant: u64,
    pub sandboxes: u64,
    /// Its invokes and inits that are under way.
    pub runs: u32,
    /// It has had runs or starts lately, or has grown.
    pub is_active: bool,
    /// One of its processes is waiting at the grant.
    pub is_waiting: bool,
}

#[derive(Debug, Default)]
pub struct MemoryDecision {
    /// The grants that change. Those that fall come first, and after one that can't be set none may be.
    pub grants: Vec<(TenantId, u64)>,
    /// What is granted to nobody, for tenants that arrive before the next round.
    pub unassigned: u64,
    max_overshoot: u64,
    /// They wait for memory that a neighbour must give up.
    owed: Vec<TenantId>,
    /// They hold more than a small tenant's part, so there are only a few.
    large: Vec<TenantId>,
    pub starved: Option<TenantId>,
    /// What a neighbour must give up in one step, if the starved tenant is owed memory. It covers all that are.
    pub owed_bytes: u64,
    /// If the worker runs out between two rounds, the kernel should kill this tenant's processes. `None` while that is far off.
    pub oom_victim: Option<TenantId>,
    /// What each tenant can hold and still be owed memory.
    owed_up_to: BTreeMap<TenantId, u64>,
    credits: BTreeMap<TenantId, u64>,
    /// How soon an active tenant could reach its grant.
    pub next_round: Duration,
}

impl MemoryDecision {
    /// Where a grant only slows a tenant down, its hard limit is this far above. That shrinks with what is available, so the kernel
    /// kills one of its processes before the worker runs out. One that is owed memory gets longer, so that the neighbour loses first.
    pub fn max_overshoot_of(&self, tenant: TenantId) -> u64 {
        self.max_overshoot * if self.owed.contains(&tenant) { OWED_OVERSHOOT_FACTOR } else { 1 }
    }

    /// Where the kernel kills one of its processes. That is never within what it would be owed, however late the next round is.
    pub fn hard_limit_of(&self, tenant: TenantId, grant: u64) -> u64 {
        (grant + self.max_overshoot_of(tenant)).max(self.owed_up_to.get(&tenant).copied().unwrap_or(0))
    }

    /// How far a tenant can pass its grant before it is refused memory, once the kernel knows the [victim](Self::oom_victim).
    pub fn credit_of(&self, tenant: TenantId) -> u64 {
        self.credits.get(&tenant).copied().unwrap_or(0)
    }

    pub fn is_small(&self, tenant: TenantId) -> bool {
        !self.large.contains(&tenant)
    }

    /// Whether a tenant that is so far above its grant must be frozen. One that is owed memory is, where another would be killed.
    pub fn must_freeze(&self, tenant: TenantId, overshoot: u64) -> bool {
        overshoot > self.max_overshoot && self.owed.contains(&tenant)
    }
}

#[derive(Debug, Default)]
pub struct MemoryController {
    tenants: BTreeMap<TenantId, History>,
    max_overshoot: u64,
    victims_lead: f64,
    /// How much longer the kernel is told of a victim. That takes a while, and a worker that was full soon is again.
    names_victim_for: Duration,
}

#[derive(Clone, Copy, Debug)]
struct History {
    peak: u64,
    peak_age: Duration,
    sandboxes: u64,
    waited: Duration,
    /// It was owed memory when it last waited. Its waits then add up, or a trickle of raises could keep it waiting for ever.
    was_owed: bool,
}

impl MemoryController {
    /// For a worker whose grants can refuse memory. The kernel takes each process of the [victim](MemoryDecision::oom_victim) to
    /// be larger by `victims_lead`, which is a part of the worker's memory.
    pub fn with_credit(victims_lead: f64) -> Self {
        Self { victims_lead, ..Self::default() }
    }

    /// `total` and `available` are the worker's. Every tenant that has a cgroup must have a sample.
    pub fn decide(
        &mut self,
        elapsed: Duration,
        total: u64,
        available: u64,
        samples: &[MemorySample],
    ) -> MemoryDecision {
        let before = std::mem::take(&mut self.tenants);
        self.tenants
            .extend(samples.iter().map(|it| (it.tenant, History::next(before.get(&it.tenant), it, elapsed))));

        let (free, headroom) = (available.saturating_sub(part(total, FLOOR)), part(total, HEADROOM));
        let budget = free + samples.iter().map(|it| it.held).sum::<u64>();
        let reservations = self.reservations(samples, total, budget.saturating_sub(headroom));
        let unused = |index: usize| reservations[index].saturating_sub(samples[index].held);
        let all_unused: u64 = (0..samples.len()).map(unused).sum();
        let reserved = all_unused.min(part(free, MAX_RESERVED));
        let lendable = free - reserved;
        let weights = ACTIVE_WEIGHT + samples.iter().map(slack_weight).sum::<u64>();

        let wanted = |(index, sample): (usize, &MemorySample)| {
            let base = sample.held + scale(unused(index), reserved, all_unused);
            let may_grow =
                unused(index) > 0 || free >= all_unused + headroom || sample.held < part(total, SMALL_TENANT);
            next_grant(sample, base, scale(lendable, slack_weight(sample), weights), may_grow)
        };
        let mut grants: Vec<u64> = samples.iter().enumerate().map(wanted).collect();
        let unassigned = fit(&mut grants, samples, budget);

        let mut changes: Vec<_> =
            samples.iter().zip(&grants).filter(|(it, grant)| it.grant != **grant).collect();
        changes.sort_by_key(|(it, grant)| **grant > it.grant);
        let large = large_holdings(samples, total);
        let owed = find_owed(samples, &large, total);
        for (sample, &grant) in samples.iter().zip(&grants) {
            let history = self.tenants.get_mut(&sample.tenant).expect("every sample has one");
            if sample.is_waiting {
                history.was_owed = owed.contains(&sample.tenant);
            }
            if grant > sample.grant && !history.was_owed {
                history.waited = Duration::ZERO;
            }
        }
        let starved =
            samples.iter().filter(|it| it.is_waiting && self.tenants[&it.tenant].waited >= STARVED_AFTER);
        let starved = starved.max_by_key(|it| (owed.contains(&it.tenant), it.held)).map(|it| it.tenant);
        let active = samples.iter().zip(&grants).filter(|(it, _)| it.is_active);
        let least_slack = active.map(|(it, grant)| grant.saturating_sub(it.held)).min().unwrap_or(u64::MAX);
        let for_each = available / samples.iter().filter(|it| it.is_waiting).count().max(1) as u64;
        // A change is a system call for every tenant.
        if !(for_each / 4..=for_each / 2).contains(&self.max_overshoot) {
            self.max_overshoot = for_each / 8 * 3;
        }
        let (debtor, owed_up_to) = find_debtor(samples, &large, total).unzip();
        let is_near_oom = available < part(total, NEAR_OOM);
        self.names_victim_for =
            if is_near_oom { PEAK_LIFETIME } else { self.names_victim_for.saturating_sub(elapsed) };
        let credits =
            divide_credit(samples, &grants, debtor, total, part(total, self.victims_lead), is_near_oom);
        let owed_up_to = owed_up_to.unwrap_or_default();
        let step_of =
            |it: &MemorySample| next_step(it, owed_up_to.get(&it.tenant).copied().unwrap_or(0), total);
        let owed_bytes = match starved.is_some_and(|tenant| owed.contains(&tenant)) {
            true => samples.iter().filter(|it| owed.contains(&it.tenant)).map(step_of).sum(),
            false => 0,
        };
        MemoryDecision {
            oom_victim: debtor.filter(|_| !self.names_victim_for.is_zero() || !credits.is_empty()),
            credits,
            owed_up_to,
            owed,
            large: large.iter().map(|it| it.tenant).collect(),
            owed_bytes,
            max_overshoot: self.max_overshoot.max(MIN_STEP),
            grants: changes.into_iter().map(|(it, grant)| (it.tenant, *grant)).collect(),
            unassigned,
            starved,
            next_round: Duration::from_nanos(least_slack / FASTEST_GROWTH_PER_NS)
                .clamp(MIN_MEMORY_ROUND, MAX_MEMORY_ROUND),
        }
    }

    fn reservations(&self, samples: &[MemorySample], total: u64, capacity: u64) -> Vec<u64> {
        let small = part(total, SMALL_TENANT);
        let demand = |it: &MemorySample| {
            if it.is_active { part(self.tenants[&it.tenant].peak, PEAK_MARGIN) } else { 0 }
        };
        let weight = |it: &MemorySample| f64::from(it.concurrency_limit.max(1));
        let claims = samples
            .iter()
            .map(|it| Claim { demand: demand(it).saturating_sub(small) as f64, weight: weight(it) });
        let guaranteed: u64 = samples.iter().map(|it| demand(it).min(small)).sum();
        let level = water_level(claims.collect(), capacity.saturating_sub(guaranteed) as f64);
        samples.iter().map(|it| demand(it).min(small.saturating_add((weight(it) * level) as u64))).collect()
    }
}

impl History {
    fn next(last: Option<&Self>, sample: &MemorySample, elapsed: Duration) -> Self {
        let waited = match last {
            Some(last) if sample.is_waiting => (last.waited + elapsed).min(STARVED_AFTER),
            Some(last) if last.was_owed => last.waited.saturating_sub(elapsed),
            _ => Duration::ZERO,
        };
        // What dead sandboxes held is not reserved, or evicting them would free nothing.
        let holds = |last: &&Self| {
            last.peak > sample.held && last.peak_age < PEAK_LIFETIME && last.sandboxes <= sample.sandboxes
        };
        let (peak, peak_age) =
            last.filter(holds).map_or((sample.held, Duration::ZERO), |it| (it.peak, it.peak_age + elapsed));
        Self {
            peak,
            peak_age,
            sandboxes: sample.sandboxes,
            waited,
            was_owed: last.is_some_and(|it| it.was_owed),
        }
    }
}

/// A grant is left alone while it has between half of the slack and all of it above the base, since every change is a system call.
fn next_grant(sample: &MemorySample, base: u64, slack: u64, may_grow: bool) -> u64 {
    let fresh = base + slack / 4 * 3;
    if sample.grant > base + slack {
        fresh.max(sample.held + if sample.is_active { MIN_SLACK } else { MIN_STEP }).min(sample.grant)
    } else if may_grow && sample.grant < base + slack / 2 && fresh >= sample.grant + MIN_STEP {
        fresh
    } else {
        sample.grant
    }
}

/// Cuts the raises until the grants add up, the largest tenants' first. Returns what is left of the budget.
fn fit(grants: &mut [u64], samples: &[MemorySample], budget: u64) -> u64 {
    let kept = |index: usize| grants[index].min(samples[index].grant).max(samples[index].held);
    let mut raises: Vec<_> =
        (0..samples.len()).map(|index| (samples[index].held, index, kept(index))).collect();
    let mut left = budget.saturating_sub(raises.iter().map(|(.., kept)| kept).sum());
    raises.retain(|&(_, index, _)| grants[index] > samples[index].grant);
    raises.sort_unstable();
    for (_, index, kept) in raises {
        let raise = grants[index].saturating_sub(kept).min(left);
        grants[index] = if raise < MIN_STEP { samples[index].grant } else { kept + raise };
        left -= raise;
    }
    left
}

fn large_holdings(samples: &[MemorySample], total: u64) -> Vec<Holding> {
    samples.iter().filter(|it| it.held > part(total, SMALL_TENANT)).map(holding_of).collect()
}

fn holding_of(sample: &MemorySample) -> Holding {
    Holding { tenant: sample.tenant, concurrency_limit: sample.concurrency_limit, amount: sample.held }
}

/// The waiting tenants for whose sake another would lose a run.
fn find_owed(samples: &[MemorySample], large: &[Holding], total: u64) -> Vec<TenantId> {
    let waiting = samples.iter().filter(|it| it.is_waiting).map(|it| it.tenant);
    waiting.filter(|&id| choose_victim(large, Some(id), total).is_some_and(|victim| victim != id)).collect()
}

/// What is taken back at once for a tenant that is owed memory: all of a small tenant's part, or else a reservation's margin.
/// On a large worker that is far more than its runs are likely to want, so their number bounds it.
fn next_step(sample: &MemorySample, owed_up_to: u64, total: u64) -> u64 {
    let due = part(sample.held, PEAK_MARGIN).min(owed_up_to).max(part(total, SMALL_TENANT));
    due.saturating_sub(sample.held).min(u64::from(sample.runs.max(1)) * STEP_PER_RUN)
}

/// The large tenant that is furthest over its share, and how far each other one could grow at its cost.
fn find_debtor(
    samples: &[MemorySample],
    large: &[Holding],
    total: u64,
) -> Option<(TenantId, BTreeMap<TenantId, u64>)> {
    let share_of = divide_shares(large, total);
    let ratios = large.iter().map(|it| (it.tenant, it.amount as f64 / share_of(it)));
    let (debtor, ratio) = ratios.max_by(|a, b| a.1.total_cmp(&b.1))?;
    // Every change is a system call.
    let step = part(total, SMALL_TENANT / 2.0).max(1);
    let owed_up_to = |it: &MemorySample| {
        let bytes = total.min((share_of(&holding_of(it)) * ratio / STARVED_HANDICAP) as u64);
        (it.tenant, (bytes / step * step).max(part(total, SMALL_TENANT)))
    };
    Some((debtor, samples.iter().filter(|it| it.tenant != debtor).map(owed_up_to).collect()))
}

/// Divides among the other active tenants what the debtor would lose to each, if the two wanted the whole worker. On a full
/// worker that is at least a small tenant's part, which any large one must give up.
/// The kernel might kill a process of over `lead` bytes in the debtor's place, so there is no credit where one could exist.
fn divide_credit(
    samples: &[MemorySample],
    grants: &[u64],
    debtor: Option<TenantId>,
    total: u64,
    lead: u64,
    is_near_oom: bool,
) -> BTreeMap<TenantId, u64> {
    let others = samples.iter().zip(grants).filter(|(it, _)| Some(it.tenant) != debtor);
    let debtor = samples.iter().find(|it| Some(it.tenant) == debtor);
    let Some(debtor) = debtor.filter(|_| others.clone().all(|(it, _)| it.held <= lead)) else {
        return BTreeMap::new();
    };
    let (small, step) = (part(total, SMALL_TENANT), part(total, CREDIT_STEP).max(1));
    let weight = |it: &MemorySample| u64::from(it.concurrency_limit.max(1));
    let active = others.clone().filter(|(it, _)| it.is_active);
    let surplus = debtor.held.saturating_sub(small.max(debtor.shared));
    // An idle tenant has almost no slack, and would meet its limit as it woke. Few wake at once, so these are not added up.
    let may_wake =
        |it: &MemorySample| !it.is_active && it.sandboxes > 0 && it.held + WAKING_CREDIT <= small.min(lead);
    let idle = others.filter(|(it, _)| is_near_oom && surplus >= WAKING_CREDIT && may_wake(it));
    let count = active.clone().count() as u64;
    let credit = |(it, &grant): (&MemorySample, &u64)| {
        let debtors_share = small + scale(total - 2 * small, weight(debtor), weight(debtor) + weight(it));
        let borrowed = debtor.held.saturating_sub(debtors_share.max(debtor.shared));
        let guaranteed = if is_near_oom { small.saturating_sub(grant) } else { 0 };
        let guaranteed = guaranteed.min(surplus / count);
        (it.tenant, (borrowed / count).max(guaranteed).min(lead.saturating_sub(grant)) / step * step)
    };
    active
        .map(credit)
        .filter(|&(_, bytes)| bytes > 0)
        .chain(idle.map(|(it, _)| (it.tenant, WAKING_CREDIT)))
        .collect()
}

fn slack_weight(sample: &MemorySample) -> u64 {
    match sample {
        MemorySample { is_waiting: true, .. } => WAITING_WEIGHT,
        MemorySample { is_active: true, .. } => ACTIVE_WEIGHT,
        _ => 1,
    }
}

/// What one tenant has on a worker: bytes of memory with its payloads, or tasks.
#[derive(Clone, Copy, Debug)]
pub struct Holding {
    pub tenant: TenantId,
    pub concurrency_limit: u32,
    pub amount: u64,
}

/// The tenant that loses a run when nothing else can be freed. It is the starved one, unless another is clearly further over
/// its share. If none is starved, it is the one that holds the most beyond its share. A small tenant is spared while there is a large one.
pub fn choose_victim(holdings: &[Holding], starved: Option<TenantId>, total: u64) -> Option<TenantId> {
    let small = part(total, SMALL_TENANT);
    let share_of = divide_shares(holdings, total);
    let rank = |it: &Holding| {
        let amount = it.amount as f64 * if Some(it.tenant) == starved { STARVED_HANDICAP } else { 1.0 };
        let share = share_of(it);
        match starved {
            _ if it.amount <= small => (false, amount),
            Some(_) => (true, amount / share),
            None => (true, amount - share),
        }
    };
    holdings
        .iter()
        .max_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("they are numbers"))
        .map(|it| it.tenant)
}

pub(crate) fn divide_shares(holdings: &[Holding], total: u64) -> impl Fn(&Holding) -> f64 {
    let small = part(total, SMALL_TENANT);
    let weight = |it: &Holding| f64::from(it.concurrency_limit.max(1));
    // Shares are worked out as reservations are: weights divide only what lies beyond every tenant's first part.
    let large = holdings.iter().filter(|it| it.amount > small);
    let claim =
        |it: &Holding| Claim { demand: (part(it.amount, PEAK_MARGIN) - small) as f64, weight: weight(it) };
    let overdraft = holdings.iter().map(|it| it.amount).sum::<u64>().saturating_sub(total);
    let divided = large.clone().map(|it| it.amount - small).sum::<u64>().saturating_sub(overdraft);
    let level = water_level(large.map(claim).collect(), divided as f64);
    move |it| small as f64 + weight(it) * level
}

fn part(bytes: u64, fraction: f64) -> u64 {
    (bytes as f64 * fraction) as u64
}

fn scale(bytes: u64, numerator: u64, denominator: u64) -> u64 {
    (u128::from(bytes) * u128::from(numerator) / u128::from(denominator.max(1))) as u64
}
