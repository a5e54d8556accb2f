//! A quota on busy connections: those that wait for an answer.
//!
//! Only idle connections are evicted when a thread has too many, so without this quota one tenant's slow
//! invokes could occupy them all. It is a dynamic threshold, as in [`crate::admission::memory`].

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::Rc;

use rustc_hash::FxHashMap;

use super::Holder;
use super::tuning::MAX_BUSY_PER_FREE;

/// The busy connections of one thread.
pub struct BusyConnections {
    capacity: usize,
    total: Cell<usize>,
    by_holder: Counts,
}

impl BusyConnections {
    pub fn new(capacity: usize) -> Rc<Self> {
        Rc::new(Self { capacity, total: Cell::new(0), by_holder: Counts::default() })
    }
}

/// The requests that wait for an answer on one connection. With HTTP/2 they may be of several tenants, and the
/// connection then counts once for each.
pub struct RunningRequests {
    thread: Rc<BusyConnections>,
    by_holder: Counts,
}

impl RunningRequests {
    pub fn new(thread: &Rc<BusyConnections>) -> Self {
        Self { thread: thread.clone(), by_holder: Counts::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_holder.0.borrow().is_empty()
    }

    /// Whether another request would leave the holder within its quota.
    pub fn has_room_for(&self, holder: Holder) -> bool {
        let BusyConnections { capacity, total, by_holder } = &*self.thread;
        self.by_holder.get(holder) > 0
            || by_holder.get(holder) <= MAX_BUSY_PER_FREE * capacity.saturating_sub(total.get() + 1)
    }

    pub fn begin(&self, holder: Holder) {
        self.thread.total.update(|total| total + usize::from(self.is_empty()));
        if self.by_holder.increment(holder) == 1 {
            self.thread.by_holder.increment(holder);
        }
    }

    pub fn end(&self, holder: Holder) {
        if self.by_holder.decrement(holder) == 0 {
            self.thread.by_holder.decrement(holder);
        }
        self.thread.total.update(|total| total - usize::from(self.is_empty()));
    }
}

/// A count for each holder. Counts of zero are not stored.
#[derive(Default)]
struct Counts(RefCell<FxHashMap<Holder, usize>>);

impl Counts {
    fn get(&self, holder: Holder) -> usize {
        self.0.borrow().get(&holder).copied().unwrap_or(0)
    }

    fn increment(&self, holder: Holder) -> usize {
        *self.0.borrow_mut().entry(holder).and_modify(|count| *count += 1).or_insert(1)
    }

    fn decrement(&self, holder: Holder) -> usize {
        let mut counts = self.0.borrow_mut();
        let Entry::Occupied(mut entry) = counts.entry(holder) else { return 0 };
        *entry.get_mut() -= 1;
        if *entry.get() == 0 { entry.remove() } else { *entry.get() }
    }
}
