//! A worker resets its functions' connections to a front-end that has fallen silent. Such a function has then had an error, and
//! perhaps the answer to its retry, so its call must not begin afterwards. The front-end may never hear of the reset.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lease::Time;
use lease::time::at_most;
use lease::tuning::PERMIT_TERM;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A calling worker's promise to reset no connection before a time on our clock. No start permit outlasts it.
#[derive(Debug, Default)]
pub struct RelayLease(AtomicU64);

/// `None` for a client that no worker resets.
pub type Relayed<'a> = Option<&'a Arc<RelayLease>>;

impl RelayLease {
    pub fn extend_to(&self, until: Time) {
        self.0.fetch_max(until.0, Relaxed);
    }

    pub(crate) fn covers(&self, term: Duration, now: Time) -> bool {
        now + at_most(term) < Time(self.0.load(Relaxed))
    }

    pub(crate) async fn until_it_covers_a_first_permit(&self) {
        while !self.covers(PERMIT_TERM, wire::now()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
