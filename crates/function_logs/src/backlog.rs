//! The appends that a holder has yet to store. While it is behind, a new read waits for them, so that a slow bucket or a
//! takeover makes the read late, or fails it, and never leaves it short.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::reader::Gap;
use crate::tuning::{CATCH_UP_TIMEOUT, RESEND_TIME, SLOW_APPEND};

#[derive(Default)]
pub struct Backlog {
    state: watch::Sender<State>,
    appends: AtomicU64,
}

#[derive(Default)]
struct State {
    /// When each append arrived, in that order, and the time of its oldest line.
    arrivals: BTreeMap<u64, (Instant, u64)>,
    /// Until then, workers may still be sending lines that they had to hold back.
    resent_by: Option<Instant>,
}

/// An append, until this is dropped.
pub struct Pending<'a>(&'a Backlog, u64);

impl Backlog {
    pub fn begin_append(&self, first_ms: u64) -> Pending<'_> {
        let number = self.appends.fetch_add(1, Ordering::Relaxed);
        self.state.send_modify(|state| _ = state.arrivals.insert(number, (Instant::now(), first_ms)));
        Pending(self, number)
    }

    pub fn expect_resends(&self) {
        self.state.send_modify(|state| state.resent_by = Some(Instant::now() + RESEND_TIME));
    }

    /// For a read of the lines up to `until_ms`. Returns at once unless the holder is behind with any that are so old. They may be
    /// of any function, since a worker holds back all of a shard's lines behind those that it has sent.
    pub async fn catch_up(&self, until_ms: Option<u64>) -> Result<(), Gap> {
        let until_ms = until_ms.unwrap_or(u64::MAX);
        let catch_up = async {
            self.until_stored(Instant::now() - SLOW_APPEND, until_ms).await;
            let Some(resent_by) = self.state.borrow().resent_by else { return };
            if Instant::now() < resent_by {
                sleep_until(resent_by).await;
            }
            self.until_stored(resent_by, until_ms).await;
        };
        let is_behind = timeout(CATCH_UP_TIMEOUT, catch_up).await.is_err();
        let oldest_ms = self.state.borrow().arrivals.values().map(|(_, first_ms)| *first_ms).min();
        oldest_ms
            .filter(|_| is_behind)
            .map_or(Ok(()), |oldest_ms| Err(Gap::Waiting(oldest_ms.saturating_sub(1))))
    }

    async fn until_stored(&self, arrived_by: Instant, until_ms: u64) {
        let is_over =
            |it: &State| it.arrivals.values().all(|(at, first_ms)| *at > arrived_by || *first_ms > until_ms);
        _ = self.state.subscribe().wait_for(is_over).await;
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| {
            // Its worker has sent the shard nothing since.
            if state.arrivals.remove(&self.1).is_some_and(|(arrived, _)| arrived.elapsed() >= SLOW_APPEND) {
                state.resent_by = Some(Instant::now() + RESEND_TIME);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_for_a_slow_append_and_for_the_lines_behind_it_but_not_for_a_prompt_one() {
        let (backlog, began) = (Backlog::default(), Instant::now());
        let at = |ms| sleep_until(began + Duration::from_millis(ms));
        let worker = async {
            for (sent, stored) in [(0, 300), (400, 2500), (2600, 3500), (3600, 3900)] {
                at(sent).await;
                let _pending = backlog.begin_append(sent);
                at(stored).await;
            }
        };
        let read = async |ms| {
            at(ms).await;
            backlog.catch_up(None).await.unwrap();
            began.elapsed().as_millis()
        };

        assert_eq!(tokio::join!(worker, read(200), read(2000), read(2550)), ((), 200, 3500, 3500));
    }
}
