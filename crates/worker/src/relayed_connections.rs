//! The quota of connections that the relay holds for sandboxes, from which idle ones are evicted, least recently used first.
//!
//! SDKs keep their connections, so after a burst a tenant's idle sandboxes would otherwise hold all that it may have.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use fairness::FairShare;
use model::TenantId;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::descriptors::{Permit, Quota};

/// A sandbox has no run during its init either. So a connection must also have been quiet for this long.
const MIN_IDLE_TIME: Duration = Duration::from_millis(250);

pub struct Connections {
    quota: Quota,
    all: RefCell<Vec<Weak<Connection>>>,
}

pub struct Connection {
    tenant: TenantId,
    has_run: Box<dyn Fn() -> bool>,
    /// `None` once it has been evicted.
    permit: RefCell<Option<Permit>>,
    /// `None` while the last bytes were a request's.
    quiet_since: Cell<Option<Instant>>,
    eviction: Notify,
}

impl Connections {
    pub fn new(share: FairShare) -> Self {
        Self { quota: Quota::new(share), all: RefCell::default() }
    }

    /// `has_run` says whether its sandbox has a run at the moment.
    pub fn open(&self, tenant: TenantId, has_run: impl Fn() -> bool + 'static) -> Option<Rc<Connection>> {
        let connection = Rc::new(Connection {
            tenant,
            has_run: Box::new(has_run),
            permit: Some(self.take(tenant)?).into(),
            quiet_since: Some(Instant::now()).into(),
            eviction: Notify::new(),
        });
        let mut all = self.all.borrow_mut();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        all.push(Rc::downgrade(&connection));
        Some(connection)
    }

    /// The tenant's own idle connections go first. Others' lower its share too.
    pub fn take(&self, tenant: TenantId) -> Option<Permit> {
        self.quota.take(tenant).or_else(|| {
            let mut idle: Vec<_> =
                self.all.borrow().iter().filter_map(Weak::upgrade).filter(|it| it.is_idle()).collect();
            idle.sort_by_key(|it| (it.tenant != tenant, it.quiet_since.get()));
            idle.into_iter().find_map(|victim| {
                victim.permit.take();
                victim.eviction.notify_one();
                self.quota.take(tenant)
            })
        })
    }
}

impl Connection {
    pub fn note_request(&self) {
        self.quiet_since.set(None);
    }

    pub fn note_response(&self) {
        self.quiet_since.set(Some(Instant::now()));
    }

    pub async fn evicted(&self) {
        self.eviction.notified().await;
    }

    fn is_idle(&self) -> bool {
        self.permit.borrow().is_some()
            && !(self.has_run)()
            && self.quiet_since.get().is_some_and(|since| since.elapsed() >= MIN_IDLE_TIME)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn only_the_quietest_connection_of_a_sandbox_without_a_run_is_evicted() {
        let connections = Connections::new(FairShare { capacity: 8, guaranteed: 0 });
        let open = |has_run| connections.open(TenantId(1), move || has_run);
        let held = [true, false, false, false].map(|has_run| open(has_run).unwrap());
        held[1].note_request();
        tokio::time::sleep(MIN_IDLE_TIME).await;

        let _new = open(true).unwrap();

        assert_eq!(
            held.each_ref().map(|it| it.evicted().now_or_never().is_some()),
            [false, false, true, false]
        );
        let _last = open(true).unwrap();
        assert!(open(true).is_none());
    }
}
