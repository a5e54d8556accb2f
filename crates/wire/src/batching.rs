//! Adaptive batching: a link spaces its writes out while they queue on the way to the peer.
//!
//! In a large cluster each link carries little, so every message would be a packet and a wake-up of its own. When
//! the network or the peer can't keep up with that, the round trip grows. As in TCP Vegas, a link takes the round
//! trip beyond its minimum for queueing delay. It then waits between writes in proportion, which puts more messages
//! in each packet. With no queueing delay it never waits. See `journal/batching.md`.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

use crate::frame::Timestamps;

/// The interval between writes is this many times the queueing delay, so that a short queue is enough to lengthen it.
const INTERVAL_PER_DELAY: u32 = 2;
/// A shorter delay is ordinary scheduling noise, and the runtime's timers could not wait for less in any case.
const MIN_DELAY: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(5);
/// A thread with few links sends few packets in any case, so its interval is at most this for each link that it has.
const MAX_INTERVAL_PER_LINK: Duration = Duration::from_micros(100);
/// The delay is the least of this many samples, as in CoDel, so that one stall is not taken for a standing queue.
const SAMPLES: usize = 4;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The minimum round trip is measured afresh after this long, in case the route has changed.
const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(120);

thread_local! {
    static LINKS: Cell<u32> = const { Cell::new(0) };
    static MEAN_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A moving average of the intervals that this thread's links keep between writes.
pub fn mean_write_interval() -> Duration {
    MEAN_INTERVAL.get()
}

/// Measures one link's round trip, and decides when the link may next write.
pub struct Pacer {
    opened: Instant,
    wrote_at: Instant,
    stamped_at: Instant,
    /// The peer's last timestamp, and when we read it.
    to_echo: Option<(u32, Instant)>,
    round_trips: [Duration; SAMPLES],
    min_round_trip: Option<(Duration, Instant)>,
    interval: Duration,
    round_trip_seconds: metrics::Histogram,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        LINKS.set(LINKS.get() + 1);
        Self {
            opened: now,
            wrote_at: now,
            stamped_at: now,
            to_echo: None,
            round_trips: [Duration::ZERO; SAMPLES],
            min_round_trip: None,
            interval: Duration::ZERO,
            round_trip_seconds: metrics::histogram!("lanternfish_link_round_trip_seconds"),
        }
    }

    /// When the next write is due, unless that is now.
    pub fn hold_until(&self, now: Instant) -> Option<Instant> {
        Some(self.wrote_at + self.interval).filter(|due| *due > now)
    }

    /// Notes a write, and says whether it should carry timestamps.
    pub fn note_write(&mut self, now: Instant) -> bool {
        self.wrote_at = now;
        now - self.stamped_at >= SAMPLE_INTERVAL
    }

    /// The echo is moved on by the time for which we held it, so that our own batching is not counted as delay.
    pub fn stamp(&mut self, now: Instant) -> Timestamps {
        self.stamped_at = now;
        let echo = self.to_echo.take().map(|(stamp, read_at)| stamp.wrapping_add(micros(now - read_at)));
        Timestamps { sent: micros(now - self.opened), echo }
    }

    pub fn hear(&mut self, Timestamps { sent, echo }: Timestamps, now: Instant) {
        self.to_echo = Some((sent, now));
        let Some(echo) = echo else { return };
        // Rounding and the drift between two clocks can make it negative.
        let round_trip_us = micros(now - self.opened).wrapping_sub(echo).cast_signed().max(0);
        self.adapt(Duration::from_micros(round_trip_us as u64), now);
    }

    fn adapt(&mut self, round_trip: Duration, now: Instant) {
        self.round_trip_seconds.record(round_trip);
        self.round_trips.rotate_right(1);
        self.round_trips[0] = round_trip;
        self.min_round_trip.take_if(|(min, at)| round_trip <= *min || now - *at > MIN_ROUND_TRIP_LIFETIME);
        let (min, _) = *self.min_round_trip.get_or_insert((round_trip, now));
        let delay = self.round_trips.into_iter().min().unwrap_or_default().saturating_sub(min);
        let max_interval = MAX_INTERVAL.min(MAX_INTERVAL_PER_LINK * LINKS.get());
        let interval = (delay * INTERVAL_PER_DELAY).min(max_interval);
        self.interval = if delay.min(interval) < MIN_DELAY { Duration::ZERO } else { interval };
        MEAN_INTERVAL.set((MEAN_INTERVAL.get() * 31 + self.interval) / 32);
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        LINKS.set(LINKS.get() - 1);
    }
}

/// Timestamps wrap round after 71 minutes, which does not affect their differences.
fn micros(span: Duration) -> u32 {
    span.as_micros() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// How long one of so many links holds a write back, after round trips of these milliseconds.
    fn interval(links: usize, round_trips_ms: &[u64]) -> Duration {
        let mut now = Instant::now();
        let mut pacers: Vec<_> = (0..links).map(|_| Pacer::new(now)).collect();
        let (ours, mut theirs) = (&mut pacers[0], Pacer::new(now - ms(7)));
        for one_way in round_trips_ms.iter().map(|&round_trip| ms(round_trip) / 2) {
            theirs.hear(ours.stamp(now), now + one_way);
            // The peer's own batching must not count.
            now += one_way + ms(20);
            ours.hear(theirs.stamp(now), now + one_way);
            now += one_way;
        }
        ours.note_write(now);
        ours.hold_until(now).map_or(Duration::ZERO, |due| due - now)
    }

    #[test]
    fn a_standing_queue_spaces_writes_out_until_it_is_gone() {
        assert_eq!(interval(100, &[2, 4, 4, 4, 4]), ms(4));
        assert_eq!(interval(100, &[2, 80, 80, 80, 80]), MAX_INTERVAL);
        assert_eq!(interval(100, &[2, 80, 80, 80, 80, 2]), Duration::ZERO);
    }

    #[test]
    fn distance_or_one_stall_is_no_reason_to_wait() {
        assert_eq!(interval(100, &[30; 8]), Duration::ZERO);
        assert_eq!(interval(100, &[2, 2, 2, 2, 500]), Duration::ZERO);
    }

    #[test]
    fn a_thread_with_few_links_never_waits() {
        assert_eq!(interval(4, &[2, 80, 80, 80, 80]), Duration::ZERO);
    }
}
