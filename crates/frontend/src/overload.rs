//! Turning requests away when a thread has more than it can do.
//!
//! Otherwise its queue grows until every answer is late, and all its work is wasted. The sign is the time
//! that the thread takes for one lap of its tasks. A burst or a pause is let through: only a backlog that
//! lasts is shed, and then from the connections that send the most.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

const SHORTEST_LAP: Duration = Duration::from_millis(50);
const LONG_LAP: Duration = Duration::from_millis(250);
/// Shedding begins when laps have been long, and full of requests, for this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// While shedding, this many are let in during one lap: about what a thread can serve in the shortest.
const REQUESTS_PER_LAP: u32 = 2000;
/// Every connection is allowed these in each lap, whatever the others send.
const REQUESTS_PER_CONNECTION: u32 = 4;

#[derive(Default)]
pub struct Overload {
    lap: Cell<u64>,
    arrivals: Cell<u32>,
    behind_for: Cell<Duration>,
}

/// How many requests one connection has made, and in which lap.
#[derive(Default)]
pub struct Share(Cell<(u64, u32)>);

impl Overload {
    pub fn watch() -> Rc<Self> {
        let overload = Rc::new(Self::default());
        let watched = overload.clone();
        tokio::task::spawn_local(async move {
            loop {
                let began = Instant::now();
                tokio::time::sleep(SHORTEST_LAP).await;
                watched.end_lap(began.elapsed());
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

    fn end_lap(&self, took: Duration) {
        self.lap.update(|lap| lap + 1);
        let is_behind = self.arrivals.take() > REQUESTS_PER_LAP && (took >= LONG_LAP || self.is_shedding());
        // However long a pause was, it is one lap.
        self.behind_for.update(|sum| if is_behind { sum + took.min(PATIENCE / 2) } else { Duration::ZERO });
    }
}

#[test]
fn only_a_lasting_flood_is_shed_and_only_from_those_who_flood() {
    let (overload, flooder, neighbour) = (Overload::default(), Share::default(), Share::default());
    let lap = |requests: u32, took_ms| {
        let admitted = (0..requests).filter(|_| overload.admits(&flooder)).count() as u32;
        assert!(overload.admits(&neighbour));
        overload.end_lap(Duration::from_millis(took_ms));
        admitted
    };
    // A burst, and then the backlog after a long pause.
    assert_eq!(
        [lap(20_000, 600), lap(100, 5000), lap(20_000, 5000), lap(5000, 100)],
        [20_000, 100, 20_000, 5000]
    );
    // A flood.
    assert_eq!(
        [lap(20_000, 600), lap(20_000, 600), lap(20_000, 200), lap(5000, 80)],
        [20_000, 20_000, 2000, 2000]
    );
    // Its end.
    assert_eq!([lap(1500, 50), lap(5000, 100)], [1500, 5000]);
}
