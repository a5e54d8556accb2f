//! When a thread's event loop has stood still, as when its process or its machine was paused.

use std::cell::Cell;
use std::ops::Sub;
use std::rc::Rc;
use std::time::Duration;

const HEARTBEAT: Duration = Duration::from_millis(50);
/// A loop has served all that was ready at the end of a stall by this many heartbeats later, however slowly it runs.
const HEARTBEATS_TO_CATCH_UP: usize = 5;

/// `T` is a reading of its user's clock.
pub struct Stalls<T> {
    max_gap: Duration,
    last_heartbeat: Cell<T>,
    last: Cell<Option<Stall<T>>>,
    total_at_heartbeat: Cell<Duration>,
    /// The totals at the timer's last heartbeats, oldest first.
    recent_totals: Cell<[Duration; HEARTBEATS_TO_CATCH_UP]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stall<T> {
    pub began: T,
    pub ended: T,
}

impl<T: Copy + Ord + Sub<Output = Duration> + 'static> Stalls<T> {
    /// Watches the calling thread for as long as anything holds the result. A gap of up to `max_gap` between two
    /// heartbeats is the usual delay of a busy machine. Must be called where `spawn_local` works.
    pub fn watch(clock: fn() -> T, max_gap: Duration) -> Rc<Self> {
        let stalls = Rc::new(Self::new(clock(), max_gap));
        let watched = Rc::downgrade(&stalls);
        tokio::task::spawn_local(async move {
            while watched.upgrade().map(|stalls| stalls.beat(clock())).is_some() {
                tokio::time::sleep(HEARTBEAT).await;
            }
        });
        stalls
    }

    fn new(now: T, max_gap: Duration) -> Self {
        Self {
            max_gap,
            last_heartbeat: now.into(),
            last: None.into(),
            total_at_heartbeat: Cell::default(),
            recent_totals: Cell::default(),
        }
    }

    fn beat(&self, now: T) {
        self.last(now);
        let mut totals = self.recent_totals.get();
        totals[0] = self.total(now);
        totals.rotate_left(1);
        self.recent_totals.set(totals);
    }

    /// The time lost in the stalls whose backlog the loop may still be working off.
    pub fn recent(&self, now: T) -> Duration {
        self.total(now).saturating_sub(self.recent_totals.get()[0])
    }

    /// The time lost so far. It includes a stall that has only just ended, whichever task is the first to run again.
    pub fn total(&self, now: T) -> Duration {
        let gap = now - self.last_heartbeat.get().min(now);
        let lost = if gap > self.max_gap { gap.saturating_sub(HEARTBEAT) } else { Duration::ZERO };
        self.total_at_heartbeat.get() + lost
    }

    /// The newest stall. The call counts as a heartbeat, so `now` must be a fresh reading.
    pub fn last(&self, now: T) -> Option<Stall<T>> {
        let began = self.last_heartbeat.get();
        if now - began > self.max_gap {
            self.total_at_heartbeat.set(self.total(now));
            // Working off the backlog of a long stall can itself be a short one.
            let backlog_of = |last: &Stall<T>| {
                began - last.ended < self.max_gap && last.ended - last.began > 2 * (now - began)
            };
            let began = self.last.get().filter(backlog_of).map_or(began, |last| last.began);
            self.last.set(Some(Stall { began, ended: now }));
        }
        self.last_heartbeat.set(now);
        self.last.get()
    }
}

#[test]
fn stalls_stay_recent_and_add_up_until_the_loop_has_caught_up() {
    let ms = Duration::from_millis;
    let (stalls, mut now) = (Stalls::new(ms(0), ms(250)), ms(0));
    let recent = [6050, 200, 3050, 200, 200, 200, 50, 50].map(|gap| {
        now += ms(gap);
        stalls.beat(now);
        stalls.recent(now).as_secs()
    });
    assert_eq!(recent, [6, 6, 9, 9, 3, 3, 0, 0]);
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn only_long_gaps_count_and_they_count_before_the_next_heartbeat(gaps in proptest::collection::vec(0..600_u64, 0..50)) {
        let (mut now, mut lost, max_gap) = (Duration::ZERO, Duration::ZERO, 4 * HEARTBEAT);
        let stalls = Stalls::new(now, max_gap);
        for gap in gaps.into_iter().map(Duration::from_millis) {
            let (began, before) = (now, stalls.last(now));
            now += gap;
            lost += if gap > max_gap { gap - HEARTBEAT } else { Duration::ZERO };

            assert_eq!(stalls.total(now), lost);
            match stalls.last(now) {
                last if gap <= max_gap => assert_eq!(last, before),
                last => assert!(last.is_some_and(|stall| stall.began <= began && stall.ended == now)),
            }
            assert_eq!(stalls.total(now), lost);
        }
    }
}
