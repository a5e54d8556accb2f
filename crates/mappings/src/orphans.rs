//! The runs that a lost dispatcher has left behind count against a queue's `MaximumConcurrency` until they end, and a
//! topic's partitions and a FIFO queue's repeats wait for them.
//!
//! The owner knows a function's runs, but not whose they are. So all that began before the takeover are taken for orphans.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};

use crate::poller::Poller;
use crate::status::Part;
use crate::supervisor::lock;
use crate::tuning::{DRAIN_TIMEOUT, LONG_WAIT, MAX_ORPHAN_AGE, ORPHAN_CHECK_INTERVAL};

/// When the shard was taken over from a dispatcher that had been lost, if that was this recently.
pub fn takeover_within(poller: &Poller, time: Duration) -> Option<Instant> {
    let takeover = *lock(&poller.links.shared.orphaned_at);
    takeover.filter(|at| at.elapsed() < time)
}

/// Waits until the function has no run left from before the last takeover. False if the poller stops first.
pub async fn outwait(poller: &Poller) -> bool {
    let Some(takeover) = takeover_within(poller, MAX_ORPHAN_AGE) else { return true };
    let count =
        async || poller.links.invoker.runs_before(poller.home()?, &poller.spec().target, takeover).await;
    while timeout(DRAIN_TIMEOUT, count()).await != Ok(Ok(0)) {
        if !poller.is_running() {
            return false;
        }
        sleep(ORPHAN_CHECK_INTERVAL).await;
    }
    true
}

/// Keeps `orphans` at the number of runs from before `began`, until it is 0.
pub async fn follow(poller: &Poller, began: Instant, orphans: &Cell<u32>) {
    while orphans.get() > 0 {
        let spec = poller.spec();
        if let Ok(home) = poller.home()
            && let Ok(runs) = poller.links.invoker.runs_before(home, &spec.target, began).await
        {
            orphans.set(runs);
        }
        if began.elapsed() > LONG_WAIT
            && spec.mapping.max_concurrency.is_some_and(|most| orphans.get() >= most)
        {
            let cause = "runs from before a dispatcher was lost still take all of MaximumConcurrency";
            poller.status.failed(Part::Wait, cause, Some(4 * ORPHAN_CHECK_INTERVAL));
        }
        sleep(ORPHAN_CHECK_INTERVAL).await;
    }
}
