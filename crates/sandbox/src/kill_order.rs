//! The worker's end of the table by which its guard kills runs that have outlived their leases.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use init::{Pulse, WatchFiles};
use linux::SharedMemory;
use linux::cgroup::{Cgroup, OwnedCgroup};
use linux::guard::Table;

pub(crate) struct KillOrderTable {
    root: Cgroup,
    shared: Mutex<Shared>,
}

struct Shared {
    table: SharedMemory,
    free_places: Vec<usize>,
    pulse: Pulse,
}

impl Shared {
    fn table(&self) -> Table<'_> {
        Table::new(self.table.words())
    }
}

/// Dropping it cancels the order, unless that is too late. The sandbox is then not usable.
pub struct KillOrder {
    table: Arc<KillOrderTable>,
    index: usize,
    cgroup: Arc<OwnedCgroup>,
}

impl KillOrderTable {
    pub fn new(root: Cgroup, seats: usize) -> std::io::Result<(Arc<Self>, WatchFiles)> {
        let (table, table_file) = SharedMemory::create("kill-orders", seats * Table::BYTES_PER_ORDER)?;
        let (pulse, pulse_file) = Pulse::create()?;
        let shared = Shared { table, free_places: (0..seats).rev().collect(), pulse }.into();
        Ok((Arc::new(Self { root, shared }), WatchFiles { table: table_file, pulse: pulse_file }))
    }

    pub fn place(self: &Arc<Self>, cgroup: &Arc<OwnedCgroup>, time: Duration) -> KillOrder {
        let mut shared = self.lock();
        let index = shared.free_places.pop().expect("every run has a seat");
        shared.table().place(index, cgroup.path_from(&self.root), time);
        KillOrder { table: self.clone(), index, cgroup: cgroup.clone() }
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("nothing panics while holding it")
    }
}

impl KillOrder {
    pub fn postpone(&self, time: Duration) {
        self.table.lock().table().postpone(self.index, time);
    }

    pub(crate) fn has_guard_stalled_since(&self, time: Duration) -> bool {
        self.table.lock().pulse.has_stalled_since(time)
    }

    pub(crate) fn is_carried_out(&self) -> bool {
        self.table.lock().table().is_claimed(self.index)
    }
}

impl Drop for KillOrder {
    fn drop(&mut self) {
        let mut shared = self.table.lock();
        if !shared.table().cancel(self.index) {
            self.cgroup.killed_by_platform.store(true, Ordering::SeqCst);
            self.cgroup.set_reusable(false);
        }
        shared.free_places.push(self.index);
    }
}
