//! A queue for each tenant, served in turn.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use model::TenantId;

/// Unlike a [`model::FairQueue`], it lets an item be dropped without costing its tenant a turn. So a tenant's backlog of
/// expired items is gone within one round, however long it is.
#[derive(Clone, Debug, Hash)]
pub(crate) struct RoundRobin<T> {
    queues: BTreeMap<TenantId, VecDeque<T>>,
    /// The tenants that have items, in the order of their next turns.
    turns: VecDeque<TenantId>,
    len: usize,
}

impl<T> RoundRobin<T> {
    pub fn push(&mut self, tenant: TenantId, item: T) {
        let queue = self.queues.entry(tenant).or_default();
        if queue.is_empty() {
            self.turns.push_back(tenant);
        }
        queue.push_back(item);
        self.len += 1;
    }

    /// Takes the oldest item of the tenant whose turn it is. The turn passes on only if the item `is_served`.
    pub fn pop(&mut self, is_served: impl FnOnce(&T) -> bool) -> Option<T> {
        let Entry::Occupied(mut queue) = self.queues.entry(*self.turns.front()?) else {
            unreachable!("a tenant that has a turn has a queue");
        };
        let item = queue.get_mut().pop_front().expect("an empty queue is removed");
        self.len -= 1;
        if queue.get().is_empty() {
            queue.remove();
            self.turns.pop_front();
        } else if is_served(&item) {
            self.turns.rotate_left(1);
        }
        Some(item)
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&keep);
            !queue.is_empty()
        });
        self.turns.retain(|tenant| self.queues.contains_key(tenant));
        self.len = self.queues.values().map(VecDeque::len).sum();
    }

    pub fn len_of(&self, tenant: TenantId) -> usize {
        self.queues.get(&tenant).map_or(0, VecDeque::len)
    }

    pub fn tenants(&self) -> usize {
        self.turns.len()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl<T> Default for RoundRobin<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new(), len: 0 }
    }
}
