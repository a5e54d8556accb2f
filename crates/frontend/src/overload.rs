//! Turning requests away when a thread has more than it can do.
//!
//! Otherwise its queue grows until every answer is late, and all its work is wasted. The signs are the time
//! that the thread takes for one lap of its tasks, and the wait of the lap's *luckiest* invoke, which one slow
//! partition or worker does not lengthen. A burst or a pause is let through: only a backlog that lasts is
//! shed, and then from the connections that send the most.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use invoker::Invoker;

const SHORTEST_LAP: Duration = Duration::from_millis(50);
/// For a lap, and for a wait.
const SLOW: Duration = Duration::from_millis(250);
/// Shedding begins when laps have been slow, and full of requests, for this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// While shedding, this many are let in during one lap: about what a thread can serve in the shortest.
const REQUESTS_PER_LAP: u32 = 2000;
/// Every connection is allowed these in each lap, whatever the others send.
const REQUESTS_PER_CONNECTION: u32 = 4;

#[derive(Default)]
pub struct Overload {
    lap: Cell<u64>,
    arrivals: Cell<u32>,
    /// In the last lap that sent anything.
    shortest_wait: Cell<Duration>,
    behind_for: Cell<Duration>,
}

/// How many requests one connection has made, and in which lap.
#[derive(Default)]
pub struct Share(Cell<(u64, u32)>);

impl Overload {
    pub fn watch(invoker: Rc<Invoker>) -> Rc<Self> {
        let overload = Rc::new(Self::default());
        let watched = overload.clone();
        tokio::task::spawn_local(async move {
            loop {
                let began = Instant::now();
                tokio::time::sleep(SHORTEST_LAP).await;
                watched.end_lap(began.elapsed(), invoker.take_shortest_wait());
            }
        });
        overload
    }

    pub fn admits(&self, Share(share): &Share) -> bool {
        self.arrivals.update(|arrivals| arrivals.saturating_add(1));
        share.update(|(lap, made)| (self.lap.get(), if lap == self.lap.get() { made + 1 } else { 1 }));
        !self.is_shedding()
            || self.arrivals.get() <= REQUESTS_PER_LAP
            || share.get().1 <= REQUESTS_PER_CONNECTION
    }

    fn is_shedding(&self) -> bool {
        self.behind_for.get() >= PATIENCE
    }

    fn end_lap(&self, took: Duration, shortest_wait: Option<Duration>) {
        self.lap.update(|lap| lap + 1);
        self.shortest_wait.update(|last| shortest_wait.unwrap_or(last));
        let is_slow = took.max(self.shortest_wait.get()) >= SLOW;
        let is_behind = self.arrivals.take() > REQUESTS_PER_LAP && (is_slow || self.is_shedding());
        // However long a pause was, it is one lap.
        let took = took.min(PATIENCE / 2);
        // Laps are uneven, so one good lap does not show that a backlog is gone.
        self.behind_for.update(|sum| match is_behind {
            true => (sum + took).min(2 * PATIENCE),
            false => sum.saturating_sub(took),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a flooder's requests get in, in each lap of so many requests and milliseconds.
    fn admitted<const N: usize>(overload: &Overload, wait_ms: u64, laps: [(u32, u64); N]) -> [usize; N] {
        let (flooder, neighbour) = (Share::default(), Share::default());
        laps.map(|(requests, took_ms)| {
            let admitted = (0..requests).filter(|_| overload.admits(&flooder)).count();
            assert!(overload.admits(&neighbour));
            overload.end_lap(Duration::from_millis(took_ms), Some(Duration::from_millis(wait_ms)));
            admitted
        })
    }

    #[test]
    fn a_burst_and_the_backlog_after_a_pause_are_served() {
        let laps = [(20_000, 600), (100, 5000), (20_000, 5000), (5000, 100)];
        assert_eq!(admitted(&Overload::default(), 0, laps), [20_000, 100, 20_000, 5000]);
    }

    #[test]
    fn a_flood_is_shed_after_a_second_of_long_laps() {
        let laps = [(20_000, 600), (20_000, 600), (20_000, 200), (5000, 80)];
        assert_eq!(admitted(&Overload::default(), 0, laps), [20_000, 20_000, 2000, 2000]);
    }

    #[test]
    fn a_flood_is_shed_through_its_lulls_and_for_at_most_a_second_afterwards() {
        let overload = Overload::default();
        let laps = [(20_000, 600), (1500, 50), (20_000, 600), (20_000, 600), (1500, 50), (5000, 80)];
        assert_eq!(admitted(&overload, 0, laps), [20_000, 1500, 20_000, 20_000, 1500, 2000]);
        assert_eq!(admitted(&overload, 0, [(5000, 80); 100]), [2000; 100]);

        admitted(&overload, 0, [(1500, 51); 20]);
        assert_eq!(admitted(&overload, 0, [(5000, 100)]), [5000]);
    }

    #[test]
    fn a_standing_queue_is_shed_before_laps_grow_long() {
        let laps = [(5000, 200); 6];
        assert_eq!(admitted(&Overload::default(), 100, laps), [5000; 6]);
        assert_eq!(admitted(&Overload::default(), 300, laps), [5000, 5000, 5000, 5000, 5000, 2000]);
    }
}
