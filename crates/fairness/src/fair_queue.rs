//! Self-clocked fair queueing (Golestani, 1994). With equal costs it is round robin.
//!
//! An owner at its peak queues every acquire, and most keys then have one item for a moment. So items lie in one slab,
//! linked by key, where they cost no allocation and are never moved.

use std::collections::{BTreeMap, HashMap, hash_map};
use std::hash::{Hash, Hasher};

use slab::Slab;

/// A queue that has emptied keeps room for no more items than this.
const MAX_IDLE_CAPACITY: usize = 8192;

/// A queue that serves an equal cost for every key that has items waiting, and each key's items in order.
/// A cheap item of a key that has nothing else waiting is served next, or nearly.
///
/// An item that leaves without being served costs its key nothing. So a backlog of expired items is gone within one round,
/// however long it is. It is its user's task to bound the queue.
#[derive(Clone, Debug)]
pub struct FairQueue<K, T> {
    items: Slab<Entry<K, T>>,
    /// A key may be an address that a client chose, so the hash is seeded. Nothing may depend on its order.
    flows: HashMap<K, Flow>,
    /// The place of each flow's first item.
    turns: BTreeMap<Turn, usize>,
    /// The virtual finish time of the item that was served last.
    virtual_now: u64,
    /// Numbers items and turns in the order in which they come.
    sequence: u64,
}

/// Names an item for [`FairQueue::remove`]. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ItemId {
    sequence: u64,
    place: usize,
}

#[derive(Clone, Debug)]
struct Entry<K, T> {
    key: K,
    cost: u64,
    sequence: u64,
    /// The places of its neighbours in its flow.
    earlier: Option<usize>,
    later: Option<usize>,
    item: T,
}

/// One key's items. There is at least one.
#[derive(Clone, Debug)]
struct Flow {
    len: usize,
    last: usize,
    /// The virtual time at which the first item would start, if all keys were served at once.
    start: u64,
    turn: Turn,
}

/// The virtual time at which a flow's first item would finish, and a sequence number for ties.
type Turn = (u64, u64);

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    pub fn push(&mut self, key: K, cost: u64, item: T) -> ItemId {
        self.sequence += 1;
        let (cost, start, sequence) = (cost.max(1), self.virtual_now, self.sequence);
        let place = self.items.insert(Entry { key, cost, sequence, earlier: None, later: None, item });
        let flow = self.flows.entry(key).or_insert(Flow {
            len: 0,
            last: place,
            start,
            turn: (start + cost, sequence),
        });
        if flow.len == 0 {
            self.turns.insert(flow.turn, place);
        } else {
            self.items[flow.last].later = Some(place);
            self.items[place].earlier = Some(flow.last);
        }
        (flow.len, flow.last) = (flow.len + 1, place);
        ItemId { sequence, place }
    }

    pub fn peek(&self) -> Option<&T> {
        self.turns.first_key_value().map(|(_, &place)| &self.items[place].item)
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_or_drop(|_| true)
    }

    /// Takes the next item. Its key pays for it only if it `is_served`.
    pub fn pop_or_drop(&mut self, is_served: impl FnOnce(&T) -> bool) -> Option<T> {
        let (_, &place) = self.turns.first_key_value()?;
        Some(self.take(place, is_served(&self.items[place].item)))
    }

    /// Takes an item out, if it is still there.
    pub fn remove(&mut self, key: K, ItemId { sequence, place }: ItemId) -> Option<T> {
        self.items.get(place).filter(|entry| (entry.key, entry.sequence) == (key, sequence))?;
        Some(self.take(place, false))
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        let unwanted = self.items.iter().filter(|(_, entry)| !keep(&entry.item));
        for place in unwanted.map(|(place, _)| place).collect::<Vec<_>>() {
            self.take(place, false);
        }
    }

    fn take(&mut self, place: usize, is_served: bool) -> T {
        let Entry { key, earlier, later, item, .. } = self.items.remove(place);
        let hash_map::Entry::Occupied(mut of_key) = self.flows.entry(key) else {
            unreachable!("a key that has an item has a flow")
        };
        let flow = of_key.get_mut();
        flow.len -= 1;
        if let Some(later) = later {
            self.items[later].earlier = earlier;
        }
        if let Some(earlier) = earlier {
            self.items[earlier].later = later;
            if later.is_none() {
                flow.last = earlier;
            }
            return item;
        }
        self.turns.remove(&flow.turn);
        if is_served {
            self.sequence += 1;
            self.virtual_now = self.virtual_now.max(flow.turn.0);
            (flow.start, flow.turn.1) = (self.virtual_now, self.sequence);
        }
        if let Some(first) = later {
            flow.turn.0 = flow.start + self.items[first].cost;
            self.turns.insert(flow.turn, first);
        } else if self.items.is_empty() && self.items.capacity() > MAX_IDLE_CAPACITY {
            (self.items, self.flows) = Default::default();
        } else {
            of_key.remove();
        }
        item
    }

    pub fn len_of(&self, key: K) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.len)
    }

    /// How many keys have items.
    pub fn keys(&self) -> usize {
        self.flows.len()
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
        let (items, flows, turns) = Default::default();
        Self { items, flows, turns, virtual_now: 0, sequence: 0 }
    }
}

/// Counters and places are left out, so that a model checker takes queues with the same items in the same order for one state.
impl<K: Hash, T: Hash> Hash for FairQueue<K, T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.items.len().hash(state);
        for &first in self.turns.values() {
            let flow = std::iter::successors(Some(&self.items[first]), |it| Some(&self.items[it.later?]));
            flow.for_each(|entry| (&entry.key, &entry.item).hash(state));
        }
    }
}
