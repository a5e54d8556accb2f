//! Limits the second runs that race a first one, so that they can't double the load of a cluster that is only slow.
//!
//! This is Finagle's retry budget. A tenant earns a fifth of a second run with each first run, and what it has not
//! spent within ten seconds lapses. So a sale whose runs last up to two seconds can repeat all of them at once, but
//! not again and again. Each tenant has a budget of its own on each thread, so none can spend another's.

use std::cell::RefCell;
use std::time::Duration;

use model::TenantId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;
use tower::retry::budget::{Budget, TpsBudget};

const SECOND_RUNS_PER_FIRST: f32 = 0.2;
const LIFETIME: Duration = Duration::from_secs(10);
/// What a tenant may spend without having earned it.
const MIN_SECOND_RUNS_PER_S: u32 = 1;

/// Each budget is kept with the time of its last use.
#[derive(Default)]
pub struct RetryBudgets(RefCell<FxHashMap<TenantId, (TpsBudget, Instant)>>);

impl RetryBudgets {
    pub fn count_first_run(&self, tenant: TenantId) {
        self.with(tenant, TpsBudget::deposit);
    }

    pub fn try_second_run(&self, tenant: TenantId) -> bool {
        self.with(tenant, TpsBudget::withdraw)
    }

    fn with<T>(&self, tenant: TenantId, change: fn(&TpsBudget) -> T) -> T {
        let mut budgets = self.0.borrow_mut();
        let now = Instant::now();
        // A budget that has not been used for its lifetime equals a new one.
        if budgets.len() == budgets.capacity() {
            budgets.retain(|_, (_, used_at)| now - *used_at < LIFETIME);
        }
        let new = || (TpsBudget::new(LIFETIME, MIN_SECOND_RUNS_PER_S, SECOND_RUNS_PER_FIRST), now);
        let (budget, used_at) = budgets.entry(tenant).or_insert_with(new);
        *used_at = now;
        change(budget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sale_can_repeat_all_its_runs_once_but_only_a_fifth_of_them_for_long() {
        let (budgets, sale, neighbour) = (RetryBudgets::default(), TenantId(1), TenantId(2));
        let one_second = async |second_runs| {
            tokio::time::advance(Duration::from_millis(1001)).await;
            (0..1000).for_each(|_| budgets.count_first_run(sale));
            (0..second_runs).filter(|_| budgets.try_second_run(sale)).count()
        };
        for _ in 0..5 {
            one_second(0).await;
        }

        assert_eq!(one_second(1000).await, 1000);

        let mut repeated = 0;
        for _ in 0..100 {
            repeated += one_second(1000).await;
        }
        assert!((18_000..22_000).contains(&repeated), "{repeated}");
        assert!(budgets.try_second_run(neighbour));
    }
}
