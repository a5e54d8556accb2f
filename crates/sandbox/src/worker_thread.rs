//! What the sandboxes on one of the worker's threads have in common.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use fairness::{Stalls, ThreadShare};
use model::TenantId;

const TENANT_PERCENT: u64 = 25;
const TENANT_BURST: Duration = Duration::from_millis(8);
const MIN_STALL: Duration = Duration::from_millis(150);

/// A tenant's share of the calling thread, for the work that its sandboxes cause outside their cgroups. While it is in
/// debt, its sockets fill up.
pub fn thread_share(tenant: TenantId) -> Rc<ThreadShare> {
    thread_local!(static SHARES: RefCell<HashMap<TenantId, Rc<ThreadShare>>> = RefCell::default());
    SHARES.with_borrow_mut(|shares| {
        // Unused entries are swept only when the map would otherwise grow.
        if shares.len() == shares.capacity() {
            let now = Instant::now();
            shares.retain(|_, share| Rc::strong_count(share) > 1 || !share.is_full(now));
        }
        shares.entry(tenant).or_insert_with(|| ThreadShare::new(TENANT_PERCENT, TENANT_BURST).into()).clone()
    })
}

/// A handler may have been waiting for the worker during a stall, to be sent its event or to have its output read.
pub fn thread_stalls() -> Rc<Stalls<Duration>> {
    thread_local!(static CURRENT: RefCell<Weak<Stalls<Duration>>> = RefCell::default());
    CURRENT.with_borrow(Weak::upgrade).unwrap_or_else(|| {
        let stalls = Stalls::watch(linux::now, MIN_STALL);
        CURRENT.set(Rc::downgrade(&stalls));
        stalls
    })
}
