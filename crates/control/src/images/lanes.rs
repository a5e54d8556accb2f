//! Shares a node's pulls by a feedback queue of three levels, so that slow pulls can't keep quick ones waiting.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

/// How many pulls each lane has, and for how long. Each takes a thread, and memory for four parts and for its paths. A tenant has one
/// pull at a time.
const LANES: [(usize, Duration); 3] =
    [(4, Duration::from_mins(1)), (2, Duration::from_mins(8)), (4, Duration::MAX)];

pub struct Lanes([Semaphore; LANES.len()]);

impl Default for Lanes {
    fn default() -> Self {
        Self(LANES.map(|(pulls, _)| Semaphore::new(pulls)))
    }
}

impl Lanes {
    /// A pull that outlasts its lane moves to the slowest that has room. If none has, it is dropped, and begun again at its turn in
    /// the next.
    pub async fn run<F: Future>(&self, begin: impl Fn() -> F) -> F::Output {
        let (mut lane, mut place) = (0, self.0[0].acquire().await.ok());
        let mut pull = Box::pin(begin());
        loop {
            if let Ok(result) = timeout(LANES[lane].1, &mut pull).await {
                return result;
            }
            drop(place);
            let free =
                (lane + 1..LANES.len()).rev().find_map(|it| Some((it, Some(self.0[it].try_acquire().ok()?))));
            if let Some(free) = free {
                (lane, place) = free;
            } else {
                drop(pull);
                (lane, place) = (lane + 1, self.0[lane + 1].acquire().await.ok());
                pull = Box::pin(begin());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// The minute in which each ends, of pulls that arrive together and take these minutes.
    async fn ends(minutes: &[u64]) -> Vec<u64> {
        let (lanes, threads, began) = (Lanes::default(), &Semaphore::new(10), Instant::now());
        let pull = async |minutes: u64| {
            let _thread = threads.try_acquire().expect("few run at once");
            sleep(Duration::from_secs(60 * minutes)).await;
            began.elapsed().as_secs() / 60
        };
        join_all(minutes.iter().map(|minutes| lanes.run(|| pull(*minutes)))).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_pull_passes_eight_slow_ones_and_they_all_end() {
        let mut ends = ends(&[30, 30, 30, 30, 30, 30, 30, 30, 0]).await;

        assert_eq!(ends.pop(), Some(2));
        ends.sort_unstable();
        assert_eq!(ends, [30, 30, 30, 30, 60, 60, 60, 60]);
    }

    #[tokio::test(start_paused = true)]
    async fn so_does_one_of_some_minutes_pass_five() {
        assert_eq!(ends(&[30, 30, 30, 30, 30, 5]).await[5], 6);
    }

    /// Expected to fail: see `journal/bugs/large_images_take_all_loads.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it waited")]
    async fn and_one_of_a_quarter_of_an_hour() {
        assert!(ends(&[30, 30, 30, 30, 15]).await[4] <= 16, "it waited");
    }
}
