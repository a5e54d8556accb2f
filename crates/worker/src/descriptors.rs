//! Divides the worker's limit on open files, so that nothing that tenants hold can leave a start without any.
//!
//! The parts add up to no more than the limit. The worker offers only the seats that it has files for, so owners share
//! those files as they share seats.

use std::rc::Rc;

use fairness::{Charge, FairShare, Ledger};
use linux::cgroup::OpenFiles;
use model::{NodeConfig, TenantId};
use rustix::process::{Resource, getrlimit};
use sandbox::{DESCRIPTORS_PER_MAILBOX, OptionalFiles};

/// For links, spares, and what starts and loads have open for a moment.
const RESERVE: u64 = 500;
/// Seats take at most this many sixteenths of the other files.
const MAX_SIXTEENTHS_FOR_SEATS: u64 = 13;
const MIN_SIXTEENTHS_FOR_TEMPLATES: u64 = 2;
/// A template and its spare clone take no more than this many sandboxes do without their mailboxes.
const SANDBOXES_PER_TEMPLATE: u64 = 3;
const PER_API_CONNECTION: u64 = 2;
/// Each also has buffers in the worker and in a front-end.
const MAX_API_CONNECTIONS: u64 = 8192;

/// How many of each the tenants share.
pub struct Budget {
    pub templates: FairShare,
    pub api_connections: FairShare,
    pub seats_per_host: u16,
    pub optional: OptionalFiles,
}

impl Budget {
    pub fn of(config: &NodeConfig) -> Self {
        let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u32::MAX.into());
        let (hosts, wanted) = (config.node.hosts.len().max(1) as u64, config.settings.sandboxes_per_host);
        let budget = Self::new(limit, hosts, wanted, sandbox::descriptors_per_sandbox());
        if budget.seats_per_host < wanted {
            let seats = budget.seats_per_host;
            tracing::warn!(
                "with {limit} open files each host has {seats} of its {wanted} seats; raise `ulimit -Hn`"
            );
        }
        budget
    }

    fn new(limit: u64, hosts: u64, wanted_per_host: u16, per_sandbox: u64) -> Self {
        let seats_in = |files: u64| {
            let per_host = files * MAX_SIXTEENTHS_FOR_SEATS / 16 / per_sandbox / hosts;
            per_host.max(1).min(wanted_per_host.into()) as u16
        };
        let (files, cache) = (limit.saturating_sub(RESERVE), OpenFiles::capacity_under(limit));
        // The cache costs no seat. It borrows the files of those that are empty.
        let borrowed = if seats_in(files.saturating_sub(cache)) < wanted_per_host { cache } else { 0 };
        let files = files.saturating_sub(cache - borrowed);
        let seats_per_host = seats_in(files);
        let seats = hosts * u64::from(seats_per_host);

        let (left, all_mailboxes) =
            (files.saturating_sub(per_sandbox * seats), u64::from(DESCRIPTORS_PER_MAILBOX) * seats);
        let templates =
            (left.saturating_sub(all_mailboxes) / 2).max(files * MIN_SIXTEENTHS_FOR_TEMPLATES / 16).min(left);
        let optional = all_mailboxes.min((left - templates) / 2);
        let connections = left - templates - optional;
        // Half of each is a `FairShare`'s reserve.
        Self {
            templates: FairShare {
                capacity: templates / 2 / (SANDBOXES_PER_TEMPLATE * per_sandbox),
                guaranteed: 2,
            },
            api_connections: FairShare {
                capacity: (connections / 2 / PER_API_CONNECTION).min(MAX_API_CONNECTIONS),
                guaranteed: 16,
            },
            seats_per_host,
            optional: OptionalFiles {
                for_sandboxes: optional,
                max_sandboxes_beside_cache: (borrowed > 0)
                    .then(|| seats.saturating_sub(borrowed.div_ceil(per_sandbox))),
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
        let connections = Quota::new(Budget::new(1 << 20, 1, 400, 3).api_connections);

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
        let most = |share| {
            let quota = Quota::new(share);
            (0..5000).flat_map(|tenant| take_all(&quota, tenant)).collect::<Vec<_>>().len() as u64
        };
        for limit in [1024, 4096, 8192, 20_000, 65_536] {
            for (hosts, each) in [(1, 3), (1, 5), (4, 3), (12, 3), (30, 3), (30, 5)] {
                let Budget { templates, api_connections, seats_per_host, optional } =
                    Budget::new(limit, hosts, 400, each);
                let seats = hosts * u64::from(seats_per_host);
                let with_cache = optional.max_sandboxes_beside_cache.unwrap_or(seats) * each
                    + OpenFiles::capacity_under(limit);

                let total = with_cache.max(seats * each)
                    + optional.for_sandboxes
                    + most(templates) * SANDBOXES_PER_TEMPLATE * each
                    + most(api_connections) * PER_API_CONNECTION;

                assert!(total + RESERVE <= limit, "{total} of {limit}, with {hosts} hosts");
            }
        }
    }

    #[test]
    fn seats_are_given_up_only_when_files_are_short() {
        let plenty = Budget::new(1 << 20, 30, 400, 3);
        assert_eq!((plenty.seats_per_host, plenty.optional.for_sandboxes), (400, 24_000));
        assert_eq!(plenty.optional.max_sandboxes_beside_cache, None);
        assert_eq!(Budget::new(4096, 2, 400, 3).seats_per_host, 400);
        assert_eq!(Budget::new(20_000, 30, 400, 3).seats_per_host, 176);
    }
}
