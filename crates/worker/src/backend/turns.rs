//! The start budget. Starting takes a core for tens of milliseconds, so a stampede left to itself would bury
//! them all, finish no start early, and leave nothing for those who are already running. A tenant gets a turn for each
//! core but one. That leaves more room than it seems, since a start spends part of its turn waiting for the kernel.

use std::cell::RefCell;
use std::hash::Hash;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lease::message::Refusal;
use model::{TenantId, Version, VersionId};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::Failure;

/// An init that takes longer is probably waiting for the network, and goes on without a turn.
const LONGEST_INIT_TURN: Duration = Duration::from_millis(100);
/// About a second of work. Beyond it a quick refusal serves the client better than a late answer.
const WAITING_PER_TURN: usize = 48;

/// A start passes three gates: its version's, its tenant's and the common one. A tenant may hold half of the
/// turns, so one tenant's stampede never makes another's start wait. Each gate lets only that many on to the
/// next, so tenants get equal shares, and so do a tenant's versions.
pub struct Turns {
    per_tenant: usize,
    versions: RefCell<FxHashMap<VersionId, Gate>>,
    tenants: RefCell<FxHashMap<TenantId, Gate>>,
    common: Gate,
}

/// Its references count those who have passed it or are waiting to.
type Gate = Arc<Semaphore>;

/// Dropping it ends the turn.
pub struct Turn {
    _passes: [OwnedSemaphorePermit; 3],
}

impl Turns {
    pub fn new(cores: usize) -> Self {
        let per_tenant = cores.saturating_sub(1).max(2);
        let (versions, tenants) = Default::default();
        Self { per_tenant, versions, tenants, common: Semaphore::new(2 * per_tenant).into() }
    }

    pub async fn take(&self, version: &Version) -> Result<Turn, Failure> {
        let most_waiting = self.per_tenant * WAITING_PER_TURN;
        // Only the seats bound a version's own queue. It moves ever faster, as each sandbox that has been
        // started comes back to serve those in it.
        let passes = [
            pass(self.gate_of(&self.versions, version.id), usize::MAX).await?,
            pass(self.gate_of(&self.tenants, version.tenant), most_waiting).await?,
            pass(self.common.clone(), 2 * most_waiting).await?,
        ];
        Ok(Turn { _passes: passes })
    }

    pub fn are_used_up(&self) -> bool {
        let is_used_up = |gate: &Gate| gate.available_permits() == 0;
        is_used_up(&self.common) || self.tenants.borrow().values().any(is_used_up)
    }

    fn gate_of<K: Eq + Hash>(&self, gates: &RefCell<FxHashMap<K, Gate>>, key: K) -> Gate {
        let mut gates = gates.borrow_mut();
        gates.retain(|_, gate| Arc::strong_count(gate) > 1);
        gates.entry(key).or_insert_with(|| Semaphore::new(self.per_tenant).into()).clone()
    }
}

async fn pass(gate: Gate, most_waiting: usize) -> Result<OwnedSemaphorePermit, Failure> {
    if Arc::strong_count(&gate) > most_waiting {
        return Err(Failure::Refused(Refusal::NoRoom));
    }
    Ok(gate.acquire_owned().await.expect("no gate is ever closed"))
}

impl Turn {
    /// Only an init can outlast its turn. Were building to, a slow machine would be given ever more of it at once.
    pub async fn end_with<T>(self, init: impl Future<Output = T>) -> T {
        let mut init = pin!(init);
        if let Ok(result) = timeout(LONGEST_INIT_TURN, &mut init).await {
            return result;
        }
        drop(self);
        init.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const START: Duration = Duration::from_millis(20);

    /// When each tenant's start of a version was done or refused, if all arrive at once.
    async fn arrive(starts: Vec<(u64, u64)>, init: Duration) -> Vec<(bool, Duration)> {
        let (turns, began) = (&Turns::new(3), Instant::now());
        let start = async |(tenant, id)| {
            let version = Version { tenant: TenantId(tenant), id: VersionId(id), ..Version::default() };
            let Ok(turn) = turns.take(&version).await else { return (false, began.elapsed()) };
            turn.end_with(sleep(init)).await;
            (true, began.elapsed())
        };
        join_all(starts.into_iter().map(start)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_bystander_does_not_wait_behind_a_stampede() {
        let starts = arrive([vec![(1, 1); 20], vec![(2, 2)]].concat(), START).await;
        assert_eq!(starts[19], (true, START * 10));
        assert_eq!(starts[20], (true, START));
    }

    #[tokio::test(start_paused = true)]
    async fn behind_two_stampedes_it_waits_one_turn() {
        let starts = arrive([vec![(1, 1); 10], vec![(2, 2); 10], vec![(3, 3)]].concat(), START).await;
        assert_eq!(starts[20], (true, START * 2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_version_waits_one_turn_behind_its_tenants_stampede_of_which_none_is_refused() {
        let starts = arrive([vec![(1, 1); 500], vec![(1, 2)]].concat(), START).await;
        assert_eq!(starts[500], (true, START * 2));
        assert!(starts.iter().all(|(is_served, _)| *is_served));
    }

    #[tokio::test(start_paused = true)]
    async fn of_too_many_versions_the_excess_is_refused_at_once_and_the_rest_succeed() {
        for tenants in [1, 500] {
            let starts = arrive((0..500).map(|id| (id % tenants, id)).collect(), START).await;
            let (served, refused): (Vec<_>, Vec<_>) =
                starts.into_iter().partition(|(is_served, _)| *is_served);
            assert!(served.len() > 50 && served.iter().all(|(_, took)| *took <= Duration::from_secs(1)));
            assert!(!refused.is_empty() && refused.iter().all(|(_, took)| took.is_zero()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_inits_do_not_keep_their_turns() {
        let slow = Duration::from_secs(5);
        assert_eq!(arrive(vec![(1, 1); 4], slow).await[3], (true, LONGEST_INIT_TURN + slow));
    }
}
