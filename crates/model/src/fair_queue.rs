//! Self-clocked fair queueing (Golestani, 1994), for sharing a thread's time among tenants.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

/// A queue that serves an equal cost for every key that has items waiting, and each key's items in order.
/// A cheap item of a key that has nothing else waiting is served next, or nearly.
///
/// It is its user's task to bound it.
#[derive(Clone, Debug, Hash)]
pub struct FairQueue<K, T> {
    /// By the virtual time at which each would finish, if all keys were served at once.
    items: BTreeMap<(u64, K), T>,
    /// The virtual finish time of each key's newest item.
    last_finish: BTreeMap<K, u64>,
    /// The virtual finish time of the item that was served last.
    virtual_now: u64,
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn push(&mut self, key: K, cost: usize, item: T) {
        let finish = self.last_finish.entry(key).or_insert(self.virtual_now);
        *finish += cost.max(1) as u64;
        self.items.insert((*finish, key), item);
    }

    pub fn pop(&mut self) -> Option<T> {
        let ((finish, key), item) = self.items.pop_first()?;
        self.virtual_now = finish;
        if let Entry::Occupied(last) = self.last_finish.entry(key)
            && *last.get() == finish
        {
            last.remove();
        }
        Some(item)
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), last_finish: BTreeMap::new(), virtual_now: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_served_an_equal_cost_whatever_the_size_of_their_items() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push("large", 10, "large"));
        (0..1000).for_each(|_| queue.push("small", 1, "small"));

        let large = (0..110).filter(|_| queue.pop() == Some("large")).count();

        assert_eq!(large, 10);
    }

    #[test]
    fn a_newcomer_does_not_wait_for_a_backlog_and_nothing_is_left_behind() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|number| queue.push("flood", 10, number));
        assert_eq!(queue.pop(), Some(0));

        queue.push("newcomer", 1, -1);

        assert_eq!(queue.pop(), Some(-1));
        assert!(std::iter::from_fn(|| queue.pop()).eq(1..1000));
        assert!(queue.last_finish.is_empty());
    }
}
