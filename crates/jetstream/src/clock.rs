//! A node's knowledge of the servers' clocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use model::MAX_CLOCK_SKEW_MS;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::servers::{Server, Servers, spawn, within};

/// A slower answer says too little about the time.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const READ_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The median of the servers' times of day. Events' ages are counted by it, because nodes' own clocks may differ by a minute.
///
/// The two bounds are equal once every server has answered. Before a majority has, they are as far from our own clock as any may be.
#[derive(Clone)]
pub struct StoreClock(Arc<[ServerClock]>);

impl StoreClock {
    pub fn follow(servers: &Servers) -> Self {
        Self(servers.iter().cloned().map(ServerClock::follow).collect())
    }

    /// The best estimate, for what must be neither early nor late.
    pub fn now(&self) -> u64 {
        let (own, times) = self.times();
        let middle = |index: usize| times.get(index / 2).copied().unwrap_or(own);
        own.clamp(middle(times.len().saturating_sub(1)), middle(times.len()))
    }

    /// For recording when an age begins.
    pub fn now_at_most(&self) -> u64 {
        let (own, times) = self.times();
        times.get(self.0.len() / 2).copied().unwrap_or(own + MAX_CLOCK_SKEW_MS)
    }

    /// For judging an age.
    pub fn now_at_least(&self) -> u64 {
        let (own, times) = self.times();
        times.into_iter().nth_back(self.0.len() / 2).unwrap_or(own.saturating_sub(MAX_CLOCK_SKEW_MS))
    }

    /// Our own, and those of the servers, sorted. One that agrees with ours as far as we can tell is given as ours, so that
    /// times don't step back with each new reading.
    fn times(&self) -> (u64, Vec<u64>) {
        let own = wire::unix_ms();
        let readings = self.0.iter().filter_map(|clock| *clock.0.borrow());
        let nearest = |it: Reading| {
            let earliest = it.now_ms();
            // Either clock is read to whole milliseconds.
            own.clamp(earliest.saturating_sub(2), earliest + it.round_trip.as_millis() as u64 + 3)
        };
        let mut times: Vec<_> = readings.map(nearest).collect();
        times.sort_unstable();
        (own, times)
    }
}

#[derive(Clone)]
pub struct ServerClock(watch::Receiver<Option<Reading>>);

#[derive(Clone, Copy)]
struct Reading {
    unix_ms: u64,
    arrived: Instant,
    round_trip: Duration,
    /// False once its connection has been lost, since the server may come back on another machine.
    is_current: bool,
}

impl Reading {
    fn now_ms(self) -> u64 {
        self.unix_ms + self.arrived.elapsed().as_millis() as u64
    }
}

impl ServerClock {
    /// Reads it in the background until the last clone is dropped.
    pub fn follow(server: Server) -> Self {
        let (reading, clock) = watch::channel(None);
        spawn(async move {
            let follow = async {
                loop {
                    let session = server.session().await;
                    let asked = Instant::now();
                    let time = within(READ_TIMEOUT, session.unix_ms()).await;
                    if let Ok(unix_ms) = time {
                        let (arrived, round_trip) = (Instant::now(), asked.elapsed());
                        reading.send_replace(Some(Reading {
                            unix_ms,
                            arrived,
                            round_trip,
                            is_current: true,
                        }));
                    }
                    tokio::select! {
                        () = sleep(if time.is_ok() { READ_INTERVAL } else { RETRY_INTERVAL }) => {}
                        () = session.closed() => {
                            reading.send_modify(|last| last.iter_mut().for_each(|it| it.is_current = false));
                        }
                    }
                }
            };
            tokio::select! {
                () = follow => {}
                () = reading.closed() => {}
            }
        });
        Self(clock)
    }

    /// `None` unless it has been read on the present connection.
    pub fn now_ms(&self) -> Option<u64> {
        self.0.borrow().filter(|reading| reading.is_current).map(Reading::now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bounds, with the estimate between them, in seconds from our own time, with servers that are so far ahead, or have not answered.
    fn bounds(ahead_s: [Option<i64>; 3]) -> [i64; 3] {
        let own = wire::unix_ms();
        let reading = |s| Reading {
            unix_ms: own.saturating_add_signed(s * 1000),
            arrived: Instant::now(),
            round_trip: Duration::ZERO,
            is_current: true,
        };
        let clock = StoreClock(ahead_s.map(|s| ServerClock(watch::channel(s.map(reading)).1)).into());
        [clock.now_at_least(), clock.now(), clock.now_at_most()]
            .map(|ms| (ms as i64 - own as i64 + 100).div_euclid(10_000) * 10)
    }

    #[test]
    fn the_bounds_enclose_the_median_whichever_servers_have_answered() {
        assert_eq!(bounds([Some(30), Some(-20), Some(10)]), [10, 10, 10]);
        assert_eq!(bounds([Some(30), Some(-20), None]), [-20, 0, 30]);
        assert_eq!(bounds([Some(30), None, None]), [-60, 30, 60]);
        assert_eq!(bounds([None; 3]), [-60, 0, 60]);
    }
}
