//! The runs that a lost dispatcher has left behind count against a queue's `MaximumConcurrency` until they end.
//!
//! The owner knows a function's runs, but not whose they are. So all that began before the takeover are taken for orphans.

use std::cell::Cell;
use std::time::Instant;

use tokio::time::sleep;

use crate::poller::Poller;
use crate::status::Part;
use crate::supervisor::lock;
use crate::tuning::{LONG_WAIT, ORPHAN_CHECK_INTERVAL, ORPHANS_COUNT_FROM, TAKEOVER_TIME};

/// How many a new poller must assume, before the owner has answered.
pub fn assumed(poller: &Poller) -> u32 {
    let is_takeover = lock(&poller.links.shared.orphaned_at).is_some_and(|at| at.elapsed() < TAKEOVER_TIME);
    let must_count = is_takeover && wire::cluster_version() >= ORPHANS_COUNT_FROM;
    poller.spec().mapping.max_concurrency.filter(|_| must_count).unwrap_or(0)
}

/// Keeps `orphans` up to date, until it is 0.
pub async fn follow(poller: &Poller, orphans: &Cell<u32>) {
    let began = Instant::now();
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
