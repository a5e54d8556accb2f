//! etcd, by its guarantees: one history, conditional writes that may land long after their sender has
//! given up or died, linearizable reads whose answers may be late, and ordered watches that may lag.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use lease::Time;
use model::{Allowances, Catalog, PartitionId, PartitionWrite, Revision, StoredPartition};

use super::{Event, Node, World};

const MAX_REQUEST_BYTES: usize = 1536 << 10;

#[derive(Clone, Debug, Hash)]
pub struct Etcd {
    pub catalog: Arc<Catalog>,
    /// On their way, under their sender and a number.
    writes: BTreeMap<(Node, u32), (PartitionId, PartitionWrite)>,
    /// What each node's watch has yet to show it.
    watches: BTreeMap<Node, VecDeque<Arc<Catalog>>>,
    pub deaf: BTreeMap<Node, Time>,
}

impl Default for Etcd {
    fn default() -> Self {
        // Every rule is in force.
        let catalog = Arc::new(Catalog { version: model::Release::current().protocol, ..Catalog::default() });
        Self { catalog, writes: BTreeMap::new(), watches: BTreeMap::new(), deaf: BTreeMap::new() }
    }
}

impl Etcd {
    pub fn deaf_until(&self, node: Node) -> Time {
        self.deaf.get(&node).copied().unwrap_or_default()
    }

    /// Begins a watch, from the catalog that it returns.
    pub fn subscribe(&mut self, node: Node) -> Arc<Catalog> {
        self.watches.insert(node, VecDeque::new());
        self.catalog.clone()
    }

    pub fn has_shown(&self, node: Node, revision: Revision) -> bool {
        self.watches[&node].front().is_none_or(|unseen| unseen.revision > revision)
    }

    pub fn unsubscribe(&mut self, node: Node) {
        self.watches.remove(&node);
    }
}

impl World {
    pub fn commit(&mut self, edit: impl FnOnce(&mut Catalog)) {
        let catalog = Arc::make_mut(&mut self.etcd.catalog);
        catalog.revision.0 += 1;
        edit(catalog);
        self.judge.committed(&self.etcd.catalog);
        for node in self.etcd.watches.keys().copied().collect::<Vec<_>>() {
            let unseen = self.etcd.watches.entry(node).or_default();
            unseen.push_back(self.etcd.catalog.clone());
            if unseen.len() == 1 {
                let latency = self.latency(Node::Etcd, node);
                self.after(latency, Event::Watch(node));
            }
        }
    }

    pub fn write(&mut self, node: Node, partition: PartitionId, write: PartitionWrite) {
        let write = (partition, write);
        // Of two that are the same, the second can only fail.
        if !self.etcd.writes.values().any(|other| *other == write) {
            let number = (0..).find(|&number| !self.etcd.writes.contains_key(&(node, number)));
            let number = number.expect("few writes are on their way");
            self.etcd.writes.insert((node, number), write);
            let latency = self.latency(node, Node::Etcd) + self.luck.span(&[2, 2, 20, 200]);
            self.after(latency, Event::Land(node, number));
        }
    }

    pub(super) fn land(&mut self, node: Node, number: u32) {
        let (partition, write) = self.etcd.writes.remove(&(node, number)).expect("it is on its way");
        let is_lost = self.luck.percent(self.setup.weather.late_message_percent);
        let records = write.allowances.iter().filter_map(|(_, record)| record.as_ref());
        let is_too_large = records.map(Allowances::max_encoded_bytes).sum::<usize>() > MAX_REQUEST_BYTES;
        if is_lost || is_too_large || self.etcd.catalog.cell(partition).revision != write.replaces {
            return;
        }
        self.note_write(node, partition, &write);
        self.commit(|catalog| {
            let stored = StoredPartition { cell: write.cell, revision: catalog.revision };
            catalog.cells.insert(partition, Arc::new(stored));
            for (tenant, record) in write.allowances {
                catalog.allowances = catalog.allowances.alter(|_| record.map(Arc::new), tenant);
            }
            for (tenant, home) in write.homes {
                Arc::make_mut(&mut catalog.accounts[&tenant]).moved = Some(home);
            }
        });
    }

    pub(super) fn read_epoch(&mut self, node: Node, partition: PartitionId, asked_at: Time) {
        let epoch = self.etcd.catalog.cell(partition).cell.epoch;
        let latency = self.latency(Node::Etcd, node);
        self.after(latency, Event::EpochArrives(node, partition, asked_at, epoch));
    }

    pub(super) fn watch(&mut self, node: Node) {
        let unseen = self.etcd.watches.get_mut(&node).expect("only a subscriber has a watch");
        // A node that is busy sees only the latest of several catalogs.
        unseen.drain(..self.luck.below(unseen.len() as u64) as usize);
        let catalog = unseen.pop_front().expect("a watch that is up to date is not on the agenda");
        if !unseen.is_empty() {
            let latency = self.latency(Node::Etcd, node);
            self.after(latency, Event::Watch(node));
        }
        self.note(node, format_args!("sees revision {}", catalog.revision));
        self.place(node, |placement, now, out| placement.observe(catalog, now, out));
    }
}
