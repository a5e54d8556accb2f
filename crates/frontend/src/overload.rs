//! Letting requests in no faster than a thread can finish them, and turning the excess away.
//!
//! Most of an invoke's cost comes before it is sent. A thread that began all that arrived would, in overload,
//! finish none. So it begins only so many in each lap of its tasks, and the others queue before any work is
//! spent on them. What has queued for too long is refused.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use model::Time;
use tokio::sync::{Notify, oneshot};
use tokio::task::{spawn_local, yield_now};
use wire::{Patience, now};

/// Enough to share a lap's system calls, and few enough that it lasts about 20 ms.
const REQUESTS_PER_LAP: usize = 512;
/// Every connection is allowed these in each lap, whatever the others send.
const REQUESTS_PER_CONNECTION: u32 = 4;
const PATIENCE_WITH_BURSTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Overload {
    lap: Cell<u64>,
    arrivals: Cell<usize>,
    /// Bounded by the thread's memory budget, to which each request has been charged.
    queue: RefCell<VecDeque<Waiter>>,
    lap_is_full: Notify,
}

struct Waiter {
    since: Time,
    turn: oneshot::Sender<()>,
}

/// How many requests one connection has made, and in which lap.
#[derive(Default)]
pub struct Share(Cell<(u64, u32)>);

impl Overload {
    pub fn watch() -> Rc<Self> {
        let overload = Rc::new(Self::default());
        spawn_local(overload.clone().count_laps());
        overload
    }

    /// For how long the request had to wait, unless it is refused.
    pub async fn admit(&self, Share(share): &Share) -> Option<Duration> {
        self.arrivals.update(|arrivals| arrivals + 1);
        share.update(|(lap, made)| (self.lap.get(), if lap == self.lap.get() { made + 1 } else { 1 }));
        if self.arrivals.get() == REQUESTS_PER_LAP {
            self.lap_is_full.notify_one();
        }
        if self.arrivals.get() <= REQUESTS_PER_LAP || share.get().1 <= REQUESTS_PER_CONNECTION {
            return Some(Duration::ZERO);
        }
        let (since, (turn, has_turn)) = (now(), oneshot::channel());
        self.queue.borrow_mut().push_back(Waiter { since, turn });
        has_turn.await.ok().map(|()| now() - since)
    }

    /// A thread with time to spare fills a lap only slowly, so this costs it nothing.
    async fn count_laps(self: Rc<Self>) {
        let mut patience = Patience::new(PATIENCE_WITH_BURSTS);
        loop {
            if self.arrivals.get() < REQUESTS_PER_LAP {
                self.lap_is_full.notified().await;
            }
            yield_now().await;
            self.begin_lap(&mut patience, now());
        }
    }

    fn begin_lap(&self, patience: &mut Patience, now: Time) {
        let mut queue = self.queue.borrow_mut();
        while queue.pop_front_if(|waiter| patience.refuses(now - waiter.since, now)).is_some() {}
        let let_in = queue.len().min(REQUESTS_PER_LAP);
        queue.drain(..let_in).for_each(|waiter| _ = waiter.turn.send(()));
        self.arrivals.set(let_in);
        self.lap.update(|lap| lap + 1);
    }
}
