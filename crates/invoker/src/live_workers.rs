//! Which workers there are now, by the word of the placement nodes.

use std::net::SocketAddr;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::owners::NodeIndex;

/// Each linked node's list. A node of 0.4.0 sends none.
#[derive(Default)]
pub struct LiveWorkers(FxHashMap<NodeIndex, FxHashSet<SocketAddr>>);

impl LiveWorkers {
    pub fn hear(&mut self, node: NodeIndex, joined: &[SocketAddr], left: &[SocketAddr]) {
        let list = self.0.entry(node).or_default();
        list.extend(joined);
        left.iter().for_each(|worker| _ = list.remove(worker));
    }

    pub fn link_lost(&mut self, node: NodeIndex) {
        self.0.remove(&node);
    }

    /// A worker that is in several partitions comes once for each of their owners.
    pub fn iter(&self) -> impl Iterator<Item = SocketAddr> {
        self.0.values().flatten().copied()
    }

    /// Without any list, no worker is known to have gone.
    pub fn has_gone(&self, worker: SocketAddr) -> bool {
        !self.0.is_empty() && !self.0.values().any(|list| list.contains(&worker))
    }
}

#[test]
fn a_worker_has_gone_only_if_some_node_has_a_list_and_none_has_it() {
    let worker = SocketAddr::from(([127, 0, 0, 1], 1));
    let mut live = LiveWorkers::default();
    assert!(!live.has_gone(worker));

    live.hear(0, &[worker], &[]);
    live.hear(1, &[worker], &[]);
    live.hear(0, &[], &[worker]);
    assert!(!live.has_gone(worker));

    live.link_lost(1);
    assert!(live.has_gone(worker));
}
