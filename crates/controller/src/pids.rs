//! Limits on processes and threads, which grow with the number of sandboxes where pid numbers are scarce.
//!
//! Tenants' limits overlap, since a process that reaches one can't wait. So when few pids are left, some are taken back from the
//! tenant that is furthest over its share, by the same rule as memory. That takes a moment, so the very last go only to small tenants.

use std::collections::BTreeMap;
use std::time::Duration;

use model::TenantId;

use crate::memory::divide_shares;
use crate::tuning::{PID_CAP_LIFETIME, PID_RESERVE_DIVISOR, SMALL_TENANT};
use crate::{Holding, choose_victim};

/// A process also keeps the numbers of its group and its session in use after their leaders have died. No cgroup counts those.
const MAX_NUMBERS_PER_TASK: u64 = 3;
/// A sandbox's first three tasks are its init, that one's thread and the runtime, which leads its own session or shares
/// init's. So they hold at most four numbers, and not nine.
const NUMBERS_SAVED_PER_SANDBOX: u64 = 5;

/// A Node sandbox has nine tasks and a Java one about twenty, nearly all of them threads, which hold one number each.
const USUAL_MAX_TASKS_PER_SANDBOX: u64 = 32;

/// Keeps some pids free, for whoever needs them next.
#[derive(Debug)]
pub struct PidController {
    limits: PidLimits,
    /// What was free for any tenant in the last round.
    lendable: u64,
    /// With the time that each has left.
    caps: BTreeMap<TenantId, (u64, Duration)>,
}

/// A tenant must give up so many tasks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PidReclaim {
    pub tenant: TenantId,
    pub tasks: u64,
    /// If not, it is alone or within its share, and loses only idle sandboxes.
    pub may_end_runs: bool,
}

impl PidController {
    pub fn new(limits: PidLimits) -> Self {
        Self { limits, lendable: 0, caps: BTreeMap::new() }
    }

    /// `used` and `limit` are of all tenants. Each one's tasks are asked for only if few are free.
    pub fn decide(
        &mut self,
        elapsed: Duration,
        (used, limit): (u64, u64),
        holdings: impl FnOnce() -> Vec<Holding>,
    ) -> Option<PidReclaim> {
        self.caps.retain(|_, (_, left)| {
            *left = left.saturating_sub(elapsed);
            !left.is_zero()
        });
        let free = limit.saturating_sub(used);
        self.lendable = free.saturating_sub(self.limits.for_small_tenants());
        let holdings = (free <= self.limits.reserve()).then(holdings)?;
        let tasks = 2 * self.limits.reserve() - free;
        let target = holdings.iter().map(|it| it.amount).sum::<u64>().saturating_sub(tasks);
        let tenant = choose_victim(&holdings, None, target)?;
        let victim = holdings.iter().find(|it| it.tenant == tenant)?;
        let excess = victim.amount.saturating_sub(divide_shares(&holdings, target)(victim) as u64);
        if excess == 0 || holdings.len() == 1 {
            return Some(PidReclaim { tenant, tasks, may_end_runs: false });
        }
        let tasks = tasks.min(excess);
        self.caps.insert(tenant, (victim.amount - tasks, PID_CAP_LIFETIME));
        Some(PidReclaim { tenant, tasks, may_end_runs: true })
    }

    /// The limit that keeps a tenant from the last pids, and from taking again at once what it had to give up. There is none if it
    /// could not get that far with the `most` that it can have. Only otherwise is it asked what it `holds`.
    pub fn cap_of(&self, tenant: TenantId, most: u64, holds: impl FnOnce() -> u64) -> Option<u64> {
        let borrowing = (most > self.cap_when_holding(0)).then(|| self.cap_when_holding(holds()));
        borrowing.into_iter().chain(self.caps.get(&tenant).map(|&(cap, _)| cap)).min()
    }

    pub fn cap_when_holding(&self, tasks: u64) -> u64 {
        (tasks + self.lendable).max(self.limits.of_a_small_tenant())
    }
}

/// What the whole machine has now.
#[derive(Clone, Copy, Debug)]
pub struct PidSample {
    pub tasks: u64,
    pub processes: u64,
    /// This worker's.
    pub sandboxes: u64,
}

/// What one worker's part of the machine has room for.
#[derive(Clone, Copy, Debug)]
pub struct PidLimits {
    /// The kernel's `pid_max`.
    pub numbers: u64,
    /// The least of the kernel's `threads-max` and the limits of the cgroups around the worker.
    pub tasks: u64,
    /// Whether the kernel itself keeps the sandboxes from an eighth of the numbers.
    pub are_numbers_counted: bool,
}

impl PidLimits {
    /// A quarter is kept for the platform.
    pub fn for_all_tenants(self, sandboxes: u64) -> u64 {
        self.part(3, sandboxes)
    }

    /// Another quarter is kept for other tenants.
    pub fn for_one_tenant(self, sandboxes: u64) -> u64 {
        self.part(2, sandboxes)
    }

    /// A start waits until more than so many are free, since its runtime's forks can't wait.
    pub fn too_few_to_start(self) -> u64 {
        self.reserve().min(self.for_small_tenants() + self.for_one_start())
    }

    /// Each of a machine's workers counts on all of its numbers. So on each, a tenant that is not small may grow only by that worker's
    /// part of what the machine has free, less an eighth. The other arguments are as for [`PidController::cap_of`].
    pub fn cap_among(
        self,
        workers: u64,
        machine_tasks: u64,
        most: u64,
        holds: impl FnOnce() -> u64,
    ) -> Option<u64> {
        let (part, small) =
            ((self.numbers / 8 * 7).saturating_sub(machine_tasks) / workers, self.of_a_small_tenant());
        (most > part.max(small)).then(|| (holds() + part).max(small))
    }

    pub fn of_a_small_tenant(self) -> u64 {
        (self.for_all_tenants(0) as f64 * SMALL_TENANT) as u64
    }

    /// With only so many free, some are taken back.
    fn reserve(self) -> u64 {
        self.for_one_start().max(self.for_all_tenants(0) / PID_RESERVE_DIVISOR)
    }

    fn for_small_tenants(self) -> u64 {
        self.for_one_start().max(self.reserve() / 4)
    }

    fn for_one_start(self) -> u64 {
        USUAL_MAX_TASKS_PER_SANDBOX.min(self.for_all_tenants(0) / 8)
    }

    /// The limit for this round. Where ordinary sandboxes could reach the one that allows for the worst, they [borrow](Self::lend).
    /// Only then is `sample` asked for the machine's figures, and for the number of tasks that these sandboxes have.
    pub fn limit(
        self,
        sandboxes: u64,
        is_one_tenant: bool,
        sample: impl FnOnce() -> Option<(PidSample, u64)>,
    ) -> u64 {
        let safe =
            if is_one_tenant { self.for_one_tenant(sandboxes) } else { self.for_all_tenants(sandboxes) };
        // Without this room, one tenant that has all the sandboxes would fill the limit of all.
        let for_others = if is_one_tenant { 0 } else { self.numbers.min(self.tasks) / 16 };
        let needed = sandboxes * USUAL_MAX_TASKS_PER_SANDBOX + for_others;
        let Some((machine, tasks)) = (needed > safe).then(sample).flatten() else { return safe };
        safe.max(self.lend(machine, (sandboxes, tasks), is_one_tenant).min(needed))
    }

    /// A limit, by what the machine really uses, for sandboxes that now have so many tasks. It must be renewed in every round.
    /// An eighth of the numbers is kept for the platform, and from one tenant another sixteenth for the others.
    fn lend(self, machine: PidSample, (sandboxes, tasks): (u64, u64), is_one_tenant: bool) -> u64 {
        let further_processes = machine.processes.saturating_sub(2 * machine.sandboxes);
        let held = machine.tasks + further_processes * (MAX_NUMBERS_PER_TASK - 1);
        let (sixteenths, quarters) = if is_one_tenant { (13, 2) } else { (14, 3) };
        let numbers = self.numbers * sixteenths / 16;
        let Some(free) = numbers.checked_sub(held) else { return 0 };
        // A limit stays while the worker is paused, and threads can then be swapped for processes.
        let most = if self.are_numbers_counted { numbers } else { tasks_within(numbers, sandboxes) };
        (tasks + free / MAX_NUMBERS_PER_TASK).min(most).min(self.tasks * quarters / 4)
    }

    fn part(self, quarters: u64, sandboxes: u64) -> u64 {
        tasks_within(self.numbers * quarters / 4, sandboxes).min(self.tasks * quarters / 4)
    }
}

/// How many tasks can at worst hold no more than these numbers.
fn tasks_within(numbers: u64, sandboxes: u64) -> u64 {
    ((numbers + sandboxes * NUMBERS_SAVED_PER_SANDBOX) / MAX_NUMBERS_PER_TASK).min(numbers)
}

#[cfg(test)]
const SMALLEST_USUAL: PidLimits = PidLimits { numbers: 32_768, tasks: 1 << 20, are_numbers_counted: true };

#[cfg(test)]
fn in_container(tasks: u64) -> PidLimits {
    PidLimits { numbers: 1 << 22, tasks, ..SMALLEST_USUAL }
}

#[test]
fn the_smallest_usual_pid_max_holds_4000_sandboxes_of_one_tenant() {
    let limits = SMALLEST_USUAL;

    assert!(limits.for_one_tenant(4000) >= 3 * 4000);
    for sandboxes in (0..6000).step_by(100) {
        let further_tasks = limits.for_all_tenants(sandboxes) - 3 * sandboxes;
        assert!(4 * sandboxes + 3 * further_tasks <= 32_768 * 3 / 4);
    }
}

#[test]
fn sandboxes_raise_no_limit_that_a_container_has_set() {
    assert_eq!(in_container(400).for_all_tenants(100), 300);
}

#[test]
fn a_sale_of_threaded_sandboxes_borrows_what_is_free_and_as_many_processes_do_not() {
    let limits = SMALLEST_USUAL;
    let lent = |processes| {
        limits.limit(2300, true, || Some((PidSample { tasks: 24_000, processes, sandboxes: 2700 }, 9 * 2300)))
    };

    assert!(lent(2 * 2700 + 300) > 9 * 2300 + 500);
    assert_eq!(lent(9 * 2300), limits.for_one_tenant(2300));
}

#[test]
fn a_tenant_that_fills_its_limit_with_threads_leaves_room_for_a_neighbours() {
    let limits = SMALLEST_USUAL;
    for sandboxes in (0..2400).step_by(50) {
        let limit = |tasks: u64, is_one_tenant| {
            let machine = PidSample { tasks: tasks + 500, processes: 2 * sandboxes + 100, sandboxes };
            limits.limit(sandboxes, is_one_tenant, || Some((machine, tasks)))
        };
        let taken = (0..50).fold(3 * sandboxes, |tasks, _| limit(tasks, true).max(tasks));

        assert!(limit(taken, false) >= taken + 512, "{sandboxes} sandboxes took {taken}");
    }
}

#[test]
fn sandboxes_of_twenty_threads_can_have_most_of_the_machines_numbers() {
    let limits = SMALLEST_USUAL;
    for sandboxes in 1..1200 {
        let machine = PidSample { tasks: 20 * sandboxes + 500, processes: 2 * sandboxes + 300, sandboxes };
        assert!(limits.limit(sandboxes, true, || Some((machine, 20 * sandboxes))) >= 20 * (sandboxes + 1));
    }
}

#[test]
fn however_many_tenants_take_all_that_they_can_some_are_left_and_a_small_one_loses_none() {
    let limits = in_container(4000);
    let (all, each) = (limits.for_all_tenants(0), limits.for_one_tenant(0));
    for hogs in 2..7 {
        let (mut controller, mut held) = (PidController::new(limits), vec![0; hogs + 1]);
        held[0] = 100;
        for _ in 0..50 {
            for hog in 1..=hogs {
                let limit = controller
                    .cap_of(TenantId(hog as _), each, || held[hog])
                    .map_or(each, |cap| cap.min(each));
                held[hog] = limit.min(held[hog] + all - held.iter().sum::<u64>());
            }
            let holding =
                |(index, &amount)| Holding { tenant: TenantId(index), concurrency_limit: 10, amount };
            let holdings = || (0..).zip(&held).map(holding).collect();
            if let Some(reclaim) = controller.decide(crate::tuning::ROUND, (held.iter().sum(), all), holdings)
            {
                held[reclaim.tenant.0 as usize] -= reclaim.tasks;
            }
        }
        assert!(controller.decide(Duration::ZERO, (held.iter().sum(), all), || panic!("{held:?}")).is_none());
        assert_eq!(held[0], 100);
    }
}

#[test]
fn no_tenant_is_taken_below_its_share_and_one_that_is_alone_loses_no_run() {
    let decide = |held: &[u64]| {
        let holding = |(index, &amount)| Holding { tenant: TenantId(index), concurrency_limit: 10, amount };
        let mut controller = PidController::new(in_container(4000));
        controller.decide(Duration::ZERO, (3000, 3000), || (0..).zip(held).map(holding).collect()).unwrap()
    };
    for tenants in 2..7 {
        let reclaim = decide(&vec![3000 / tenants; tenants as usize]);
        assert!(reclaim.may_end_runs && reclaim.tasks > 0);
        assert!(3000 / tenants - reclaim.tasks >= 3000 / 8 * 7 / tenants, "{reclaim:?} among {tenants}");
    }
    assert!(!decide(&[3000]).may_end_runs);
}

#[test]
fn tenants_that_take_all_that_they_can_in_turn_leave_a_small_one_some_before_any_are_taken_back() {
    let limits = in_container(4000);
    let (all, each) = (limits.for_all_tenants(0), limits.for_one_tenant(0));
    let (mut controller, mut used) = (PidController::new(limits), 0);
    let taken = [0, 1, 2].map(|tenant| {
        controller.decide(Duration::ZERO, (used, all), Vec::new);
        let taken = controller.cap_of(TenantId(tenant), each, || 0).unwrap_or(each).min(all - used);
        used += taken;
        taken
    });
    assert_eq!(taken, [2000, 954, 3000 / 64]);
}

#[test]
fn a_tenants_threads_on_all_of_a_machines_workers_leave_an_eighth_of_its_numbers() {
    let limits = SMALLEST_USUAL;
    let each = limits.for_one_tenant(30);
    for workers in [8, 16] {
        let grow = |held, _| {
            limits.cap_among(workers, workers * held, each, || held).map_or(each, |cap| cap.min(each))
        };

        assert!(workers * each > limits.numbers);
        assert_eq!(workers * (0..50).fold(0, grow), limits.numbers / 8 * 7);
    }
}

#[test]
fn unless_the_kernel_counts_numbers_a_limit_that_was_lent_for_threads_is_safe_for_processes() {
    let limits = PidLimits { are_numbers_counted: false, ..SMALLEST_USUAL };
    let lent = |sandboxes, is_one_tenant| {
        let machine = PidSample { tasks: 9 * sandboxes, processes: 2 * sandboxes, sandboxes };
        limits.limit(sandboxes, is_one_tenant, || Some((machine, machine.tasks)))
    };
    for sandboxes in (0..6000).step_by(100) {
        let further_tasks = lent(sandboxes, false).max(lent(sandboxes, true)) - 3 * sandboxes;
        assert!(4 * sandboxes + MAX_NUMBERS_PER_TASK * further_tasks <= limits.numbers / 8 * 7);
    }
    assert!(lent(1200, true) > 9 * 1200);
}

/// A known issue: journal/bugs/two_tenants_take_all_pids.md.
#[test]
#[should_panic = "too many"]
fn what_two_workers_of_a_machine_have_lent_for_threads_is_safe_for_processes() {
    let limits = PidLimits { are_numbers_counted: false, ..SMALLEST_USUAL };
    let (workers, sandboxes, tasks) = (2, 1000, 9 * 1000);
    let machine = PidSample { tasks: workers * tasks, processes: workers * 2 * sandboxes, sandboxes };
    let limit = limits.limit(sandboxes, true, || Some((machine, tasks)));
    let limit = limits.cap_among(workers, machine.tasks, limit, || tasks).map_or(limit, |cap| cap.min(limit));
    let at_worst = 4 * sandboxes + MAX_NUMBERS_PER_TASK * (limit - 3 * sandboxes);

    assert!(workers * at_worst < limits.numbers, "too many");
}
