//! Divides the worker's limit on open files, so that nothing that tenants hold can leave a start without any.
//!
//! Sandboxes, templates and connections to the API are all charged to one [`Files`], which tenants share as they do seats.

use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use fairness::{Charge, DynamicThreshold, FairShare, Ledger};
use lease::budget::leaves_headroom;
use model::{NodeConfig, TenantId};
use rustix::process::{Resource, getrlimit};
use sandbox::MAX_DESCRIPTORS_PER_MAILBOX;

/// For links, spares, and what starts and loads have open for a moment.
const RESERVE: u64 = 500;
/// Templates and connections may always have a quarter of the files, or half of those beyond this many.
const SMALL_LIMIT: u64 = 2048;
/// A template and its spare clone take no more than this many sandboxes do without their mailboxes.
pub const SANDBOXES_PER_TEMPLATE: u64 = 3;
const PER_API_CONNECTION: u64 = 2;
/// Each also has buffers in the worker and in a front-end.
const MAX_API_CONNECTIONS: u64 = 8192;
/// A mailbox only makes invokes faster, so a tenant's new sandboxes go without long before files are short.
const FOR_MAILBOXES: DynamicThreshold = DynamicThreshold::ratio(1, 4);
/// Unused and borrowed sandboxes are evicted to keep this part of the files free.
const KEPT_FREE_DIVISOR: u64 = 8;
/// Starts leave this part to connections, for which nothing is evicted.
const KEPT_FROM_STARTS_DIVISOR: u64 = 32;

/// How many of each the tenants share.
pub struct Budget {
    pub templates: FairShare,
    pub api_connections: FairShare,
    pub files: Arc<Files>,
}

impl Budget {
    pub fn of(config: &NodeConfig) -> Self {
        let seats = config.node.hosts.len() as u64 * u64::from(config.settings.sandboxes_per_host);
        Self::new(
            getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) - linux::cgroup::OpenFiles::capacity(),
            seats,
            sandbox::descriptors_per_sandbox(),
        )
    }

    fn new(limit: u64, seats: u64, per_sandbox: u64) -> Self {
        // A worker that has more seats than it could fill must still have some. `lanternfish doctor` warns of it.
        let least = (limit / 4).max(limit.saturating_sub(SMALL_LIMIT) / 2);
        let left =
            limit.saturating_sub((per_sandbox + MAX_DESCRIPTORS_PER_MAILBOX) * seats + RESERVE).max(least);
        // Each has half, of which half is a `FairShare`'s reserve.
        let capacity = |each| left / 4 / each;
        Self {
            files: Arc::new(Files {
                capacity: limit.saturating_sub(RESERVE),
                per_sandbox,
                held: Mutex::default(),
            }),
            templates: FairShare { capacity: capacity(SANDBOXES_PER_TEMPLATE * per_sandbox), guaranteed: 2 },
            api_connections: FairShare {
                capacity: capacity(PER_API_CONNECTION).min(MAX_API_CONNECTIONS),
                guaranteed: 16,
            },
        }
    }
}

/// The files that each tenant has the worker hold open.
pub struct Files {
    capacity: u64,
    per_sandbox: u64,
    held: Mutex<Ledger<TenantId>>,
}

/// Dropping it frees them.
pub struct HeldFiles {
    files: Arc<Files>,
    tenant: TenantId,
    count: u64,
}

impl Files {
    pub fn has_room_for(&self, tenant: TenantId, sandboxes: u64) -> bool {
        self.admits(tenant, sandboxes * self.per_sandbox + self.capacity / KEPT_FROM_STARTS_DIVISOR)
    }

    /// For starts that there [is room for](Self::has_room_for), or for which others have been evicted.
    pub fn hold_for(self: &Arc<Self>, tenant: TenantId, sandboxes: u64) -> HeldFiles {
        self.hold(tenant, sandboxes * self.per_sandbox)
    }

    pub fn take_for_connection(self: &Arc<Self>, tenant: TenantId) -> Option<HeldFiles> {
        self.admits(tenant, PER_API_CONNECTION).then(|| self.hold(tenant, PER_API_CONNECTION))
    }

    /// How many sandboxes would have to go for there to be plenty.
    pub fn excess_sandboxes(&self) -> u64 {
        let plenty_below = self.capacity - self.capacity / KEPT_FREE_DIVISOR;
        self.ledger().total().saturating_sub(plenty_below).div_ceil(self.per_sandbox)
    }

    fn admits(&self, tenant: TenantId, count: u64) -> bool {
        let ledger = self.ledger();
        leaves_headroom(ledger.held(tenant), self.capacity.saturating_sub(ledger.total() + count))
    }

    fn hold(self: &Arc<Self>, tenant: TenantId, count: u64) -> HeldFiles {
        let mut held = HeldFiles { files: self.clone(), tenant, count: 0 };
        held.set(count);
        held
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger<TenantId>> {
        self.held.lock().expect("nothing panics while holding it")
    }
}

impl HeldFiles {
    /// Returns false if its tenant may have no more of them.
    pub fn add_mailbox(&mut self) -> bool {
        let is_allowed = {
            let ledger = self.files.ledger();
            FOR_MAILBOXES.allows(ledger.held(self.tenant), ledger.total(), self.files.capacity)
        };
        if is_allowed {
            self.set(self.count + MAX_DESCRIPTORS_PER_MAILBOX);
        }
        is_allowed
    }

    pub fn set(&mut self, count: u64) {
        if count != self.count {
            self.files.ledger().replace(self.tenant, std::mem::replace(&mut self.count, count), count);
        }
    }
}

impl Drop for HeldFiles {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Counts each tenant's templates, or its connections.
pub struct Quota {
    share: FairShare,
    held: Rc<Ledger<TenantId>>,
}

pub type Permit = Charge<TenantId>;

impl Quota {
    pub fn new(share: FairShare) -> Self {
        Self { share, held: Rc::default() }
    }

    pub fn take(&self, tenant: TenantId) -> Option<Permit> {
        self.share.admits(self.held.held(tenant), self.held.total()).then(|| self.held.charge(tenant, 1))
    }
}

/// Templates that nobody has asked for get at most half of the room, and use up none of a tenant's share for `SnapStart`.
/// The scheduler divides that half among tenants.
pub struct TemplateQuota {
    snap_start: Quota,
    default: Quota,
}

impl TemplateQuota {
    pub fn new(share: FairShare) -> Self {
        Self {
            snap_start: Quota::new(share),
            default: Quota::new(FairShare { capacity: share.capacity / 2, guaranteed: u64::MAX }),
        }
    }

    pub fn take(&self, tenant: TenantId, has_snap_start: bool) -> Option<Permit> {
        let total = self.snap_start.held.total() + self.default.held.total();
        let quota = if has_snap_start { &self.snap_start } else { &self.default };
        quota.take(tenant).filter(|_| total < 2 * self.snap_start.share.capacity)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(quota: &Quota, tenant: u32) -> Vec<Permit> {
        std::iter::from_fn(|| quota.take(TenantId(tenant.into()))).collect()
    }

    #[test]
    fn a_tenant_that_holds_too_many_connections_leaves_room_for_others() {
        let connections = Quota::new(Budget::new(1 << 20, 400, 3).api_connections);

        let mut held = take_all(&connections, 1);

        assert_eq!(held.len(), 4096);
        let _other = connections.take(TenantId(2)).unwrap();
        held.truncate(4094);
        assert!(connections.take(TenantId(1)).is_some());
    }

    #[test]
    fn two_sales_fit_in_20_000_files_and_leave_room_for_a_neighbour() {
        let files = Budget::new(20_000 - 1988, 8000, 3).files;
        let start = |tenant| {
            let mut held = files.has_room_for(tenant, 1).then(|| files.hold_for(tenant, 1))?;
            held.add_mailbox();
            Some(held)
        };

        let sales: Vec<_> = (0..).map_while(|turn| start(TenantId(turn % 2))).collect();

        assert!(sales.len() > 2 * 2300, "{}", sales.len());
        assert!(sales.iter().map(|it| it.count).sum::<u64>() < files.capacity);
        assert_eq!(start(TenantId(2)).unwrap().count, 5);
        assert!(files.take_for_connection(TenantId(0)).is_some());
        assert!(files.excess_sandboxes() > 0);
        drop(sales);
        assert_eq!(files.ledger().total(), 0);
    }

    #[test]
    fn default_templates_leave_room_for_snap_start() {
        let quota = TemplateQuota::new(FairShare { capacity: 20, guaranteed: 2 });
        let take_all = |has_snap_start| {
            (0..1000).filter_map(|turn| quota.take(TenantId(turn / 4), has_snap_start)).collect::<Vec<_>>()
        };

        let (default, snap_start) = (take_all(false), take_all(true));

        assert_eq!((default.len(), snap_start.len()), (20, 20));
    }

    #[test]
    fn any_number_of_tenants_leave_enough_for_the_seats() {
        let Budget { templates, api_connections, .. } = Budget::new(4096, 400, 3);
        let most = |share| {
            let quota = Quota::new(share);
            (0..1000).flat_map(|tenant| take_all(&quota, tenant)).collect::<Vec<_>>().len() as u64
        };

        assert!(most(templates) * 9 + most(api_connections) * PER_API_CONNECTION <= 4096 - 2000 - RESERVE);
    }
}
