//! Shares a thread's time equally among tenants, and begins no more work than the thread can finish.
//!
//! Most of an invoke's cost comes when it begins, so a thread that began all that arrived would, in
//! overload, finish nothing. Each iteration of the event loop therefore has a budget for new work. While the budget
//! lasts, a turn costs a subtraction. After that, work waits for its turn in a fair queue.

use std::cell::{Cell, RefCell};
use std::hash::Hash;
use std::rc::Rc;
use std::time::{Duration, Instant};

use fairness::FairQueue;
use tokio::sync::{Notify, oneshot};
use tokio::task::{spawn_local, yield_now};

/// Work is counted in bytes, and each invoke costs this many more than it has.
pub const INVOKE_COST: usize = 2 << 10;
/// In overload, an iteration of the event loop should last this long. An invoke needs about ten at a front-end.
const TARGET_ITERATION_TIME: Duration = Duration::from_millis(4);
/// The bounds on the work that begins in one iteration. Less would not share its system calls, and more would not
/// stay in the processor's cache.
const MIN_ITERATION_BUDGET: usize = 32 * INVOKE_COST;
const MAX_ITERATION_BUDGET: usize = 640 * INVOKE_COST;
/// An iteration may be longer by one target, and begin as much more, for each so many links. Otherwise none would carry a batch.
const LINKS_PER_TARGET: usize = 100;

/// `K` says whose work it is.
pub struct FairScheduler<K> {
    /// Multiplies the target time and the largest budget.
    scale: usize,
    budget: Cell<usize>,
    /// The cost of the work that has begun since the budget was last renewed.
    spent: Cell<usize>,
    waiting: RefCell<FairQueue<K, Waiter>>,
    /// The budget is renewed when it is half spent, so that a thread which keeps up makes nothing wait.
    needs_renewal: Notify,
}

struct Waiter {
    cost: usize,
    turn: oneshot::Sender<()>,
}

impl<K: Copy + Eq + Hash + 'static> FairScheduler<K> {
    /// Must be called where [`spawn_local`] works.
    pub fn start() -> Rc<Self> {
        Self::start_for_links(0)
    }

    /// For a thread whose work is spread over so many links.
    pub fn start_for_links(links: usize) -> Rc<Self> {
        let scheduler = Rc::new(Self {
            scale: 1 + links / LINKS_PER_TARGET,
            budget: Cell::new(2 * MIN_ITERATION_BUDGET),
            spent: Cell::new(0),
            waiting: RefCell::default(),
            needs_renewal: Notify::new(),
        });
        spawn_local(scheduler.clone().give_turns());
        scheduler
    }

    /// Takes a turn if that needs no wait. Waiters remain only while the budget is spent, so none is overtaken.
    pub fn try_turn(&self, cost: usize) -> bool {
        if !self.has_budget() {
            return false;
        }
        self.spent.update(|spent| spent + cost);
        if self.spent.get() >= self.budget.get() / 2 {
            self.needs_renewal.notify_one();
        }
        true
    }

    pub async fn turn(&self, key: K, cost: usize) {
        if !self.try_turn(cost) {
            let (turn, given) = oneshot::channel();
            self.waiting.borrow_mut().push(key, cost as u64, Waiter { cost, turn });
            given.await.expect("every waiter gets its turn");
        }
    }

    /// How many turns are awaited.
    pub fn waiting(&self) -> usize {
        self.waiting.borrow().len()
    }

    /// The most that a turn should cost. A tenant that waits for only one turn at a time can then get half of the thread.
    pub fn max_turn_cost(&self) -> usize {
        self.budget.get() / 2
    }

    async fn give_turns(self: Rc<Self>) {
        loop {
            while self.spent.get() < self.budget.get() / 2 {
                self.needs_renewal.notified().await;
            }
            let began = Instant::now();
            // This returns once the thread has polled its sockets, and has run every task that was ready.
            yield_now().await;
            self.renew_budget(began.elapsed());
            while self.has_budget()
                && let Some(Waiter { cost, turn }) = self.waiting.borrow_mut().pop()
            {
                if turn.send(()).is_ok() {
                    self.spent.update(|spent| spent + cost);
                }
            }
        }
    }

    /// Moves the budget an eighth of the way towards one that fills the target time. It grows only if it ran out.
    fn renew_budget(&self, iteration: Duration) {
        let error = (1.0 - iteration.div_duration_f64(TARGET_ITERATION_TIME * self.scale as u32)).max(-4.0);
        if error < 0.0 || !self.has_budget() {
            let budget = self.budget.get() as f64 * (1.0 + error / 8.0);
            self.budget.set((budget as usize).clamp(MIN_ITERATION_BUDGET, self.scale * MAX_ITERATION_BUDGET));
        }
        self.spent.set(0);
    }

    fn has_budget(&self) -> bool {
        self.spent.get() < self.budget.get()
    }
}
