//! The worker's end of the table by which its guard kills runs that have outlived their leases.

use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use init::KillOrders;
use linux::cgroup::{Cgroup, OwnedCgroup};

pub(crate) struct KillOrderTable {
    root: Cgroup,
    /// With the places that are free.
    orders: Mutex<(KillOrders, Vec<usize>)>,
}

/// Dropping it cancels the order, unless that is too late. The sandbox is then not usable.
pub struct KillOrder {
    table: Arc<KillOrderTable>,
    index: usize,
    cgroup: Arc<OwnedCgroup>,
}

impl KillOrderTable {
    /// Returns the file for the guard too.
    pub fn new(root: Cgroup, seats: usize) -> std::io::Result<(Arc<Self>, OwnedFd)> {
        let (orders, file) = KillOrders::create(seats)?;
        Ok((Arc::new(Self { root, orders: Mutex::new((orders, (0..seats).rev().collect())) }), file))
    }

    pub fn place(self: &Arc<Self>, cgroup: &Arc<OwnedCgroup>, time: Duration) -> KillOrder {
        let (orders, free) = &mut *self.lock();
        let index = free.pop().expect("every run has a seat");
        orders.place(index, cgroup.path_from(&self.root), time);
        KillOrder { table: self.clone(), index, cgroup: cgroup.clone() }
    }

    fn lock(&self) -> MutexGuard<'_, (KillOrders, Vec<usize>)> {
        self.orders.lock().expect("nothing panics while holding it")
    }
}

impl KillOrder {
    pub fn postpone(&self, time: Duration) {
        self.table.lock().0.postpone(self.index, time);
    }

    pub(crate) fn has_guard_stalled_since(&self, time: Duration) -> bool {
        self.table.lock().0.has_guard_stalled_since(time)
    }

    pub(crate) fn is_carried_out(&self) -> bool {
        self.table.lock().0.is_claimed(self.index)
    }
}

impl Drop for KillOrder {
    fn drop(&mut self) {
        let (orders, free) = &mut *self.table.lock();
        if !orders.cancel(self.index) {
            self.cgroup.killed_by_platform.store(true, Ordering::SeqCst);
            self.cgroup.set_reusable(false);
        }
        free.push(self.index);
    }
}
