//! The appends to one shard that a node has yet to store. While it is behind, a new read waits for them, so that a slow bucket or a
//! takeover makes the read late, or fails it, and never leaves it short.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::batch::{Batch, Source};
use crate::reader::Gap;
use crate::tuning::{
    CATCH_UP_TIMEOUT, EXPECT_APPEND_FOR, RESEND_TIME, RETRY_INTERVAL, SHIPMENT_BYTES, SLOW_APPEND,
};

#[derive(Default)]
pub struct Backlog {
    state: watch::Sender<State>,
    appends: AtomicU64,
}

#[derive(Default)]
struct State {
    under_way: BTreeMap<u64, Arrival>,
    /// Resends, and the rest of what took several shipments, each with when it is no longer expected.
    expected: BTreeMap<Queue, (Arrival, Instant)>,
    /// Until then, workers may still be sending lines that they had to hold back.
    resent_by: Option<Instant>,
    /// The time of the oldest line that held them back.
    held_back_ms: u64,
}

/// A worker, and whether this is its queue of routine reports. Each has one append to a shard under way at a time.
type Queue = (Source, bool);

#[derive(Clone, Copy)]
struct Arrival {
    /// Of its first try.
    at: Instant,
    first_ms: u64,
}

/// An append, until this is dropped.
pub struct Pending<'a> {
    backlog: &'a Backlog,
    number: u64,
    queue: Queue,
    is_full: bool,
    pub is_stored: bool,
}

impl Backlog {
    pub fn begin_append(&self, batches: &[Batch]) -> Option<Pending<'_>> {
        let (number, now) = (self.appends.fetch_add(1, Ordering::Relaxed), Instant::now());
        let queue = batches.first().map(|batch| (batch.source, batch.is_reports))?;
        let mut arrival =
            Arrival { at: now, first_ms: batches.iter().map(|batch| batch.times.first_ms).min()? };
        self.state.send_modify(|state| {
            if let Some((earlier, _)) = state.expected.remove(&queue).filter(|(_, until)| now < *until) {
                arrival = Arrival { at: earlier.at, first_ms: earlier.first_ms.min(arrival.first_ms) };
            }
            state.under_way.insert(number, arrival);
        });
        let is_full = batches.iter().map(Batch::bytes).sum::<usize>() >= SHIPMENT_BYTES;
        Some(Pending { backlog: self, number, queue, is_full, is_stored: false })
    }

    pub fn expect_resends(&self, within: Duration) {
        self.state.send_modify(|state| state.resent_by = state.resent_by.max(Some(Instant::now() + within)));
    }

    /// For a read of the lines up to `until_ms`. Returns at once unless the node is behind with any that are so old. They may be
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
        timeout(CATCH_UP_TIMEOUT, catch_up).await.map_err(|_| {
            let state = self.state.borrow();
            let held_back_ms = state.resent_by.filter(|by| Instant::now() < *by).map(|_| state.held_back_ms);
            let oldest_ms = state.unstored().map(|it| it.first_ms).chain(held_back_ms).min();
            Gap::Waiting(oldest_ms.unwrap_or(state.held_back_ms).saturating_sub(1))
        })
    }

    async fn until_stored(&self, arrived_by: Instant, until_ms: u64) {
        let is_over = |it: &State| it.unstored().all(|it| it.at > arrived_by || it.first_ms > until_ms);
        // An expectation ends without a change.
        while timeout(RETRY_INTERVAL, self.state.subscribe().wait_for(is_over)).await.is_err() {}
    }
}

impl State {
    fn unstored(&self) -> impl Iterator<Item = &Arrival> {
        let expected = self.expected.values().filter(|(_, until)| Instant::now() < *until);
        self.under_way.values().chain(expected.map(|(arrival, _)| arrival))
    }
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.backlog.state.send_modify(|state| {
            let (Some(arrival), now) = (state.under_way.remove(&self.number), Instant::now()) else { return };
            if !self.is_stored || self.is_full {
                state.expected.insert(self.queue, (arrival, now + EXPECT_APPEND_FOR));
            } else if now >= arrival.at + SLOW_APPEND {
                // Its worker has sent the shard nothing since.
                let earlier_ms =
                    state.resent_by.filter(|by| now < *by).map(|_| state.held_back_ms).filter(|ms| *ms > 0);
                state.held_back_ms = arrival.first_ms.min(earlier_ms.unwrap_or(u64::MAX));
                state.resent_by = state.resent_by.max(Some(now + RESEND_TIME));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use model::LogId;

    use super::*;
    use crate::tests::line;

    /// When an append arrives and ends, whether it is stored, and its size.
    type Append = (u64, u64, bool, usize);

    /// When each read is let go, or `None` if it fails.
    async fn reads<const N: usize>(appends: &[Append], times: [u64; N]) -> Vec<Option<u128>> {
        let (backlog, began) = (Backlog::default(), Instant::now());
        let at = |ms| sleep_until(began + Duration::from_millis(ms));
        let worker = async {
            for &(sent, ended, is_stored, bytes) in appends {
                at(sent).await;
                let batch = Batch::new(LogId(1), "sample", 1, &[line(sent, &"x".repeat(bytes))]);
                let mut pending = backlog.begin_append(&[batch]).unwrap();
                at(ended).await;
                pending.is_stored = is_stored;
            }
        };
        let read = async |ms| {
            at(ms).await;
            backlog.catch_up(None).await.ok().map(|()| began.elapsed().as_millis())
        };
        tokio::join!(worker, futures::future::join_all(times.map(read))).1
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_for_a_slow_append_and_for_the_lines_behind_it_but_not_for_a_prompt_one() {
        let appends =
            [(0, 300), (400, 2500), (2600, 3500), (3600, 3900)].map(|(sent, stored)| (sent, stored, true, 1));

        assert_eq!(reads(&appends, [200, 2000, 2550]).await, [200, 3500, 3500].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_whose_time_ends_between_two_appends_fails() {
        for is_stored in [false, true] {
            assert_eq!(
                reads(&[(0, 20_000, is_stored, 1), (20_200, 40_000, false, 1)], [10_100]).await,
                [None]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_waits_for_what_was_turned_away_and_for_every_shipment_behind_it() {
        let refused = (0..10).map(|turn| (200 * turn, 200 * turn, false, 1));
        let stored =
            [(2000, 2100, SHIPMENT_BYTES), (2100, 2600, 1), (2650, 3000, SHIPMENT_BYTES), (3010, 3300, 1)];
        let appends =
            Vec::from_iter(refused.chain(stored.map(|(sent, ended, bytes)| (sent, ended, true, bytes))));

        assert_eq!(reads(&appends, [1900, 2050]).await, [3300, 3300].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn but_not_for_long_if_its_worker_is_gone() {
        assert_eq!(reads(&[(0, 0, false, 1)], [1000]).await, [Some(EXPECT_APPEND_FOR.as_millis())]);
    }
}
