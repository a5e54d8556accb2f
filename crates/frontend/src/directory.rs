//! One thread's view of the catalog.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use catalog::Mirror;
use model::{Catalog, TenantId};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::links::Links;

/// Long enough for etcd to elect a leader, and short enough to leave an invoke most of its time.
const CATCH_UP_WITHIN: Duration = Duration::from_millis(1500);
/// Long enough for a partition to get a new owner.
const PROVE_WITHIN: Duration = Duration::from_secs(3);

pub struct Directory {
    mirror: Mirror,
    updates: RefCell<watch::Receiver<Arc<Catalog>>>,
    /// Counted by this thread alone, so that requests write to no memory that other threads read.
    current: RefCell<Rc<Catalog>>,
    /// The last host that was found to be no tenant's, in the current catalog. It is nearly always the API's own.
    unowned_host: RefCell<String>,
}

impl Directory {
    pub fn new(mirror: Mirror) -> Self {
        let mut updates = mirror.subscribe();
        updates.mark_changed();
        Self {
            mirror,
            updates: updates.into(),
            current: RefCell::default(),
            unowned_host: RefCell::default(),
        }
    }

    /// May lag etcd, so what it lacks may exist all the same.
    pub fn catalog(&self) -> Rc<Catalog> {
        let mut updates = self.updates.borrow_mut();
        if updates.has_changed().unwrap_or(false) {
            self.unowned_host.borrow_mut().clear();
            self.current.replace(Rc::new(Catalog::clone(&updates.borrow_and_update())));
        }
        self.current.borrow().clone()
    }

    /// Whether a request's host is in a domain that has been granted to a tenant.
    pub fn is_tenants_domain(&self, host: &str) -> bool {
        let catalog = self.catalog();
        if catalog.domains.is_empty() || *self.unowned_host.borrow() == host {
            return false;
        }
        let is_owned = catalog.domain_owner(&model::domain_of_host(host)).is_some();
        if !is_owned {
            host.clone_into(&mut self.unowned_host.borrow_mut());
        }
        is_owned
    }

    pub fn reaches_etcd(&self) -> bool {
        self.mirror.reaches_etcd()
    }

    /// Has every change to the tenant's account that was acknowledged before this call, by the word of its owner or of etcd.
    pub async fn current_for(&self, tenant: TenantId, links: &Links) -> Option<Rc<Catalog>> {
        let current = self.mirror.current_for(tenant, |home| links.account_revision(home, tenant));
        timeout(PROVE_WITHIN, current).await.ok().map(|_| self.catalog())
    }

    /// Has every change that was acknowledged before this call. `None` if etcd is out of reach.
    pub async fn caught_up(&self) -> Option<Rc<Catalog>> {
        // Boxed, since it is rare and would otherwise enlarge the future of every request.
        Box::pin(timeout(CATCH_UP_WITHIN, self.mirror.catch_up())).await.ok()?.ok()?;
        Some(self.catalog())
    }
}
