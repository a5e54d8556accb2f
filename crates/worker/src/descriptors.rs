//! Divides the worker's limit on open files, so that nothing that tenants hold can leave a start without any.

use std::rc::Rc;

use fairness::{Charge, FairShare, Ledger};
use model::{NodeConfig, TenantId};
use rustix::process::{Resource, getrlimit};

/// For links, spares, and what starts and loads have open for a moment.
const RESERVE: u64 = 500;
/// Templates and connections may always have a quarter of the files, or half of those beyond this many.
const SMALL_LIMIT: u64 = 2048;
/// A template and its spare clone take no more than this many sandboxes do without their mailboxes.
const SANDBOXES_PER_TEMPLATE: u64 = 3;
/// Its doorbell, and its file until that is sealed.
const PER_MAILBOX: u64 = 2;
const PER_API_CONNECTION: u64 = 2;
/// Each also has buffers in the worker and in a front-end.
const MAX_API_CONNECTIONS: u64 = 8192;

/// How many of each the tenants share.
pub struct Budget {
    pub templates: FairShare,
    pub api_connections: FairShare,
    /// `None` if there are enough files for every seat.
    pub sandboxes: Option<u64>,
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
        let left = limit.saturating_sub(per_sandbox * seats + RESERVE).max(least);
        // Each has half, of which half is a `FairShare`'s reserve.
        let capacity = |each| left / 4 / each;
        Self {
            sandboxes: Some(limit.saturating_sub(RESERVE) / per_sandbox).filter(|most| *most < seats),
            templates: FairShare {
                capacity: capacity(SANDBOXES_PER_TEMPLATE * (per_sandbox - PER_MAILBOX)),
                guaranteed: 2,
            },
            api_connections: FairShare {
                capacity: capacity(PER_API_CONNECTION).min(MAX_API_CONNECTIONS),
                guaranteed: 16,
            },
        }
    }
}

/// Counts what each tenant holds of one of those.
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
        let Budget { templates, api_connections, .. } = Budget::new(4096, 400, 5);
        let most = |share| {
            let quota = Quota::new(share);
            (0..1000).flat_map(|tenant| take_all(&quota, tenant)).collect::<Vec<_>>().len() as u64
        };

        assert!(most(templates) * 9 + most(api_connections) * PER_API_CONNECTION <= 4096 - 2000 - RESERVE);
    }
}
