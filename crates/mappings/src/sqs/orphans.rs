//! The runs that a lost dispatcher has left behind count against a queue's `MaximumConcurrency` until they end.
//!
//! The owner knows how many runs a function has, but not whose they are. So after such a takeover all that are not the
//! poller's own are taken for orphans, until there are none or they must have timed out.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::sleep;

use crate::poller::Poller;
use crate::supervisor::lock;
use crate::tuning::{ORPHAN_CHECK_INTERVAL, TAKEOVER_TIME};

/// How many a new poller must assume, before the owner has answered.
pub fn assumed(poller: &Poller) -> u32 {
    let is_takeover = lock(&poller.links.shared.orphaned_at).is_some_and(|at| at.elapsed() < TAKEOVER_TIME);
    poller.spec().mapping.max_concurrency.filter(|_| is_takeover).unwrap_or(0)
}

/// Keeps `orphans` up to date, until it is 0.
pub async fn follow(poller: &Poller, orphans: &Cell<u32>) {
    let (began, mut last) = (std::time::Instant::now(), 0);
    while orphans.get() > 0 {
        let own = poller.runs();
        if let Ok(terms) = poller.terms().await {
            // An init may take as long as a run.
            let may_be_running = began.elapsed() < 2 * Duration::from_secs(terms.timeout_s.into());
            let others = if may_be_running { terms.runs.saturating_sub(own.min(poller.runs())) } else { 0 };
            // One answer can be too low, since a run of ours may not have had its lease yet.
            orphans.set(others.max(std::mem::replace(&mut last, others)));
        }
        sleep(ORPHAN_CHECK_INTERVAL).await;
    }
}
