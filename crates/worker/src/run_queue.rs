//! Limits how many brief runs of one version are under way at once, as a completion port limits its threads.
//!
//! Once brief runs fill the cores, more of them would only wait in the kernel's run queues, each in a sandbox that
//! has left the processor's cache and that its JIT compiler has hardly seen. If they wait here, they take turns in
//! the few sandboxes that ran last. An invoke waits before its lease is checked, so to the scheduler the wait is
//! no different from a delay on the network. See `journal/warm-path.md`.
//!
//! Runs that take turns end one by one, so each reply would be a packet of its own. While invokes are waiting, the
//! worker therefore corks its links for a moment at a time.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use lease::Time;
use model::VersionId;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};
use wire::Cork;

use crate::now;

/// A run that lasts longer may be waiting for something other than a core, so it stops counting against the limit.
const BRIEF_RUN: Duration = Duration::from_millis(1);
/// With only one, a core would be idle while the worker passes its sandbox the next event.
const BRIEF_RUNS_PER_CORE: usize = 2;
/// The longest that an invoke waits here. A version has no limit when its last brief run ended longer ago than this.
const MAX_WAIT: Duration = Duration::from_millis(10);
/// The links stay corked until a brief run ends after this long, or until the next tick of the timer.
const CORK_TIME: Duration = Duration::from_micros(500);
const PRUNE_INTERVAL: Duration = Duration::from_secs(1);

/// Resolves to the time at which the invoke left the queue.
pub type Turn = oneshot::Receiver<Time>;

pub struct RunQueues {
    limit: usize,
    /// Only versions that have had a brief run lately.
    queues: RefCell<FxHashMap<VersionId, RunQueue>>,
    has_waiters: Notify,
    /// And since when. It is set only while invokes wait, so the timer is running and will remove it.
    cork: RefCell<Option<(Cork, Time)>>,
}

#[derive(Default)]
struct RunQueue {
    last_brief_end: Time,
    /// When the runs that count against the limit began, oldest first.
    running: VecDeque<Time>,
    /// Each invoke and when it arrived, oldest first. None stays for more than `MAX_WAIT`, which bounds the queue.
    waiting: VecDeque<(Time, oneshot::Sender<Time>)>,
}

impl RunQueues {
    pub fn new(cores: usize) -> Self {
        Self {
            limit: BRIEF_RUNS_PER_CORE * cores.max(1),
            queues: RefCell::default(),
            has_waiters: Notify::new(),
            cork: RefCell::default(),
        }
    }

    /// Returns `None` if the invoke may begin at once.
    pub fn enter(&self, version: VersionId, now: Time) -> Option<Turn> {
        let mut queues = self.queues.borrow_mut();
        let queue = queues.get_mut(&version).filter(|queue| queue.is_limited(now))?;
        queue.release(self.limit, now);
        if queue.running.len() < self.limit {
            queue.running.push_back(now);
            return None;
        }
        let (sender, turn) = oneshot::channel();
        queue.waiting.push_back((now, sender));
        self.has_waiters.notify_one();
        Some(turn)
    }

    /// Notes the end of a run, whose sandbox must be idle again before another task runs.
    pub fn leave(&self, version: VersionId, began: Time, now: Time) {
        if now - began >= BRIEF_RUN {
            return;
        }
        let mut queues = self.queues.borrow_mut();
        let queue = queues.entry(version).or_default();
        queue.last_brief_end = now;
        if let Ok(index) = queue.running.binary_search(&began) {
            queue.running.remove(index);
        }
        queue.release(self.limit, now);

        let mut cork = self.cork.borrow_mut();
        match &*cork {
            None if !queue.waiting.is_empty() => *cork = Some((Cork::links(), now)),
            Some((_, since)) if queue.waiting.is_empty() || now - *since >= CORK_TIME => *cork = None,
            _ => {}
        }
    }

    /// Keeps the queues moving when no run arrives or ends. It never returns.
    pub async fn release_on_timer(&self) {
        loop {
            if self.release_all(now()) {
                sleep(BRIEF_RUN).await;
            } else {
                let _ = timeout(PRUNE_INTERVAL, self.has_waiters.notified()).await;
            }
        }
    }

    /// Returns whether any invoke is still waiting.
    fn release_all(&self, now: Time) -> bool {
        self.cork.take();
        let mut queues = self.queues.borrow_mut();
        queues.retain(|_, queue| {
            queue.release(self.limit, now);
            queue.is_limited(now)
        });
        queues.values().any(|queue| !queue.waiting.is_empty())
    }
}

impl RunQueue {
    fn is_limited(&self, now: Time) -> bool {
        now - self.last_brief_end < MAX_WAIT
    }

    /// Lets every invoke begin that need wait no longer.
    fn release(&mut self, limit: usize, now: Time) {
        while self.running.pop_front_if(|began| now - *began >= BRIEF_RUN).is_some() {}
        let limit = if self.is_limited(now) { limit } else { usize::MAX };
        while let Some((_, turn)) =
            self.waiting.pop_front_if(|(arrived, _)| self.running.len() < limit || now - *arrived >= MAX_WAIT)
        {
            self.running.push_back(now);
            // This fails only while the worker shuts down.
            let _ = turn.send(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION: VersionId = VersionId(1);
    const START: Time = Time(1_000_000);
    const MOMENT: Duration = Duration::from_micros(100);

    /// One core's queues, in which a brief run has just ended, and the turns of a burst that has filled the core.
    fn after_burst(waiters: usize) -> (RunQueues, Vec<Turn>) {
        let queues = RunQueues::new(1);
        queues.leave(VERSION, START, START);
        let turns: Vec<_> =
            (0..BRIEF_RUNS_PER_CORE + waiters).filter_map(|_| queues.enter(VERSION, START)).collect();
        assert_eq!(turns.len(), waiters);
        (queues, turns)
    }

    /// How many have been released, which must be the oldest.
    fn released(turns: &[Turn]) -> usize {
        assert!(turns.is_sorted_by_key(Turn::is_empty));
        turns.iter().filter(|turn| !turn.is_empty()).count()
    }

    #[test]
    fn each_brief_run_that_ends_lets_the_oldest_invoke_begin() {
        let (queues, turns) = after_burst(5);
        assert_eq!(released(&turns), 0);

        queues.leave(VERSION, START, START + MOMENT);
        assert_eq!(released(&turns), 1);
    }

    #[test]
    fn the_links_are_corked_only_while_invokes_wait_and_only_for_a_moment() {
        let (queues, _turns) = after_burst(5);
        let is_corked_after_an_end_at = |now| {
            queues.leave(VERSION, START, now);
            queues.cork.borrow().is_some()
        };
        assert!(is_corked_after_an_end_at(START + MOMENT));
        assert!(!is_corked_after_an_end_at(START + MOMENT + CORK_TIME));
        assert!(is_corked_after_an_end_at(START + MOMENT + CORK_TIME));

        queues.release_all(START + BRIEF_RUN);
        assert!(queues.cork.borrow().is_none());
        assert!(queues.enter(VERSION, START + BRIEF_RUN).is_some());

        queues.leave(VERSION, START + MAX_WAIT * 2, START + MAX_WAIT * 2);
        assert!(queues.cork.borrow().is_none());
    }

    #[test]
    fn a_version_whose_runs_are_long_never_waits_even_beside_one_that_does() {
        let (queues, _turns) = after_burst(5);
        let slow = VersionId(2);
        queues.leave(slow, START.earlier_by(BRIEF_RUN), START);

        assert!((0..100).all(|_| queues.enter(slow, START).is_none()));
    }

    #[test]
    fn runs_that_turn_slow_stop_counting_and_then_the_limit_is_lifted() {
        let (queues, turns) = after_burst(100);

        assert!(queues.release_all(START + BRIEF_RUN));
        assert_eq!(released(&turns), BRIEF_RUNS_PER_CORE);

        assert!(!queues.release_all(START + MAX_WAIT));
        assert_eq!(released(&turns), 100);
        assert!(queues.queues.borrow().is_empty());
    }

    #[test]
    fn no_invoke_waits_longer_than_the_maximum_while_brief_runs_go_on() {
        let (queues, turns) = after_burst(100);

        queues.leave(VERSION, START + MAX_WAIT, START + MAX_WAIT);

        assert_eq!(released(&turns), 100);
    }
}
