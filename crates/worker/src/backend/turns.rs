//! The start budget. Starting takes a core for tens of milliseconds, so a stampede left to itself would take
//! them all, finish no start early, and leave nothing for those who are already running.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use lease::message::Refusal;
use model::TenantId;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Failure;

/// An init that takes longer is probably waiting for the network, and goes on without a turn.
const LONGEST_TURN: Duration = Duration::from_millis(100);
/// About a second of work. Beyond it a quick refusal serves the client better than a late answer.
const WAITING_PER_TURN: usize = 48;

/// A tenant may hold half of the turns, so one tenant's stampede never makes another's start wait. Only that
/// many of its starts queue for the common turns, so with several stampedes each tenant gets an equal share.
pub struct Turns {
    per_tenant: usize,
    /// Its references count those who hold or await a turn, as do each tenant's.
    common: Rc<Semaphore>,
    tenants: RefCell<FxHashMap<TenantId, Rc<Semaphore>>>,
}

impl Turns {
    pub fn new(cores: usize) -> Self {
        let per_tenant = (cores / 2).max(2);
        Self { per_tenant, common: Semaphore::new(2 * per_tenant).into(), tenants: RefCell::default() }
    }

    pub async fn take<T>(
        &self,
        tenant: TenantId,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let mut work = pin!(work);
        {
            let own = self.queue_of(tenant);
            if Rc::strong_count(&own) > self.per_tenant * WAITING_PER_TURN {
                return Err(Failure::Refused(Refusal::NoRoom));
            }
            let _own_turn = own.acquire().await;
            let common = self.common.clone();
            if Rc::strong_count(&common) > 2 * self.per_tenant * WAITING_PER_TURN {
                return Err(Failure::Refused(Refusal::NoRoom));
            }
            let _common_turn = common.acquire().await;
            if let Ok(result) = timeout(LONGEST_TURN, &mut work).await {
                return result;
            }
        }
        work.await
    }

    pub fn are_used_up(&self) -> bool {
        let is_used_up = |turns: &Semaphore| turns.available_permits() == 0;
        is_used_up(&self.common) || self.tenants.borrow().values().any(|own| is_used_up(own))
    }

    fn queue_of(&self, tenant: TenantId) -> Rc<Semaphore> {
        let mut tenants = self.tenants.borrow_mut();
        tenants.retain(|_, queue| Rc::strong_count(queue) > 1);
        tenants.entry(tenant).or_insert_with(|| Semaphore::new(self.per_tenant).into()).clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{FutureExt, join_all};
    use tokio::time::{Instant, sleep};

    use super::*;

    const START: Duration = Duration::from_millis(20);

    /// When each tenant's start was done or refused, if all arrive at once.
    async fn arrive(tenants: Vec<u64>, takes: Duration) -> Vec<(bool, Duration)> {
        let (turns, began) = (&Turns::new(4), Instant::now());
        let start = async |tenant| {
            let result = turns.take(TenantId(tenant), async { sleep(takes).await }.map(Ok)).await;
            (result.is_ok(), began.elapsed())
        };
        join_all(tenants.into_iter().map(start)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_bystander_does_not_wait_behind_a_stampede() {
        let starts = arrive([vec![1; 20], vec![2]].concat(), START).await;
        assert_eq!(starts[19], (true, START * 10));
        assert_eq!(starts[20], (true, START));
    }

    #[tokio::test(start_paused = true)]
    async fn behind_two_stampedes_it_waits_one_turn() {
        let starts = arrive([vec![1; 10], vec![2; 10], vec![3]].concat(), START).await;
        assert_eq!(starts[20], (true, START * 2));
    }

    #[tokio::test(start_paused = true)]
    async fn the_excess_is_refused_at_once_and_the_rest_succeed() {
        for tenants in [vec![1; 500], (0..500).collect()] {
            let (served, refused): (Vec<_>, Vec<_>) =
                arrive(tenants, START).await.into_iter().partition(|(is_served, _)| *is_served);
            assert!(served.len() > 50 && served.iter().all(|(_, took)| *took <= Duration::from_secs(1)));
            assert!(!refused.is_empty() && refused.iter().all(|(_, took)| took.is_zero()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_inits_do_not_keep_their_turns() {
        let slow = Duration::from_secs(5);
        assert_eq!(arrive(vec![1; 4], slow).await[3], (true, LONGEST_TURN + slow));
    }
}
