//! The one policy by which tenants share a resource. An owner applies it to its partition's seats, and a worker to its
//! memory and its disk for code. `docs/limits.md` states the principles that it follows from.
//!
//! What a tenant holds beyond its [fair share](Shares::fair) is *borrowed*. [`rank`] says what is evicted when room is
//! needed, and [`leaves_headroom`] limits what can't be evicted.

use std::cmp::Reverse;

use fairness::{DynamicThreshold, max_min_share};
use model::TenantId;

use crate::Time;
use crate::tuning::{IN_USE_FOR, MAX_HELD_PER_AVAILABLE, UNUSED_AFTER};

/// Two measures of one tenant's share of a resource, in seats or bytes. Both leave room for a tenant that has not arrived
/// yet, so even a tenant that is alone can be over its share.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Shares {
    /// An equal part for each tenant.
    pub equal: u64,
    /// The max-min fair share: what the newcomer would get if it wanted everything. Small tenants hardly lower it.
    pub fair: u64,
}

/// An idle sandbox, a template, or a start that no invoke is waiting for.
#[derive(Clone, Copy)]
pub struct Reclaimable {
    pub size: u64,
    /// All that its tenant holds, this included.
    pub tenant_holds: u64,
    pub idle_since: Time,
    pub is_provisioned: bool,
    /// It is kept for traffic that has not come yet, as a `SnapStart` template is, so being idle does not show that it is unused.
    pub is_standby: bool,
}

pub struct Candidate<Id> {
    pub id: Id,
    pub tenant: TenantId,
    pub item: Reclaimable,
}

/// The lowest is evicted first: by class, then from the tenant that holds the most, then least recently used (LRU).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rank {
    pub class: Class,
    tenant_keeps: Reverse<u64>,
    is_provisioned: bool,
    idle_since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// Idle for [`UNUSED_AFTER`] or longer.
    Unused,
    Borrowed,
    /// Borrowed, and either provisioned or idle for less than [`IN_USE_FOR`].
    BorrowedInUse,
    Idle,
    InUse,
}

impl Shares {
    pub fn new(holdings: impl ExactSizeIterator<Item = u64>, capacity: u64) -> Self {
        let equal = capacity / (holdings.len() as u64 + 1);
        Self { equal, fair: max_min_share(holdings.chain([u64::MAX]), capacity) }
    }
}

impl Rank {
    /// Whether its tenant holds no more than an equal share.
    pub fn is_of_small_tenant(&self, shares: Shares) -> bool {
        self.tenant_keeps.0 < shares.equal.max(1)
    }
}

impl Reclaimable {
    pub fn is_in_use(&self, now: Time) -> bool {
        self.is_provisioned || now - self.idle_since < IN_USE_FOR
    }

    pub fn is_unused(&self, now: Time) -> bool {
        !self.is_provisioned && !self.is_standby && now - self.idle_since >= UNUSED_AFTER
    }
}

/// `None` if `item` may not be evicted for a tenant that holds `requester_holds`.
pub fn rank(item: Reclaimable, requester_holds: u64, shares: Shares, now: Time) -> Option<Rank> {
    let Reclaimable { tenant_holds, idle_since, is_provisioned, .. } = item;
    // A share is rounded up to a whole item, so a tenant's only sandbox or template is not borrowed, unless it is provisioned.
    let tenant_keeps = tenant_holds - item.size;
    let is_borrowed = tenant_keeps >= shares.fair.max(1);
    let (class, is_allowed) = if is_provisioned {
        // An evicted provisioned sandbox is started again at once. So the requester must hold clearly less, or two tenants of
        // similar size would evict each other for ever. The share is not rounded up, so that one huge sandbox can be evicted.
        (Class::BorrowedInUse, tenant_holds > shares.fair.max(1) && requester_holds + 1 < tenant_holds)
    } else if item.is_in_use(now) {
        let class = if is_borrowed { Class::BorrowedInUse } else { Class::InUse };
        (class, requester_holds < tenant_holds.max(shares.equal))
    } else if !item.is_unused(now) {
        (if is_borrowed { Class::Borrowed } else { Class::Idle }, true)
    } else {
        (Class::Unused, true)
    };
    is_allowed.then_some(Rank { class, tenant_keeps: Reverse(tenant_keeps), is_provisioned, idle_since })
}

/// Prepares for evicting several at once. It puts each tenant's candidates in the order in which they would go, and sets each
/// one's `tenant_holds` to what would be left by its turn. So a tenant counts as a borrower only for what it has borrowed.
pub fn line_up<Id>(candidates: &mut [Candidate<Id>], holds: impl Fn(TenantId) -> u64) {
    candidates.sort_by_key(|it| (it.tenant, it.item.is_provisioned, it.item.idle_since));
    for own in candidates.chunk_by_mut(|one, other| one.tenant == other.tenant) {
        let mut held = holds(own[0].tenant);
        for Candidate { item, .. } in own {
            item.tenant_holds = held;
            held -= item.size;
        }
    }
}

/// Whether a tenant may add to what it has `committed`, which is what can't be evicted. `available` is all that is free
/// or can be evicted.
pub fn leaves_headroom(committed: u64, available: u64) -> bool {
    committed < DynamicThreshold::ratio(MAX_HELD_PER_AVAILABLE, 1).limit(available)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: Time = Time(1_000_000_000);
    const SHARES: Shares = Shares { equal: 10, fair: 30 };

    fn idle(tenant_holds: u64, seconds: u64) -> Reclaimable {
        let idle_since = NOW.earlier_by(Duration::from_secs(seconds));
        Reclaimable { size: 1, tenant_holds, idle_since, is_provisioned: false, is_standby: false }
    }

    fn provisioned(tenant_holds: u64) -> Reclaimable {
        Reclaimable { is_provisioned: true, ..idle(tenant_holds, 500) }
    }

    fn may_evict(item: Reclaimable, requester_holds: u64) -> bool {
        rank(item, requester_holds, SHARES, NOW).is_some()
    }

    #[test]
    fn what_is_unused_goes_first_then_what_is_borrowed_and_what_is_in_use_goes_last() {
        let in_order = [
            idle(50, 100),
            idle(1, 500),
            idle(1, 100),
            idle(50, 20),
            idle(90, 1),
            provisioned(90),
            idle(31, 1),
            idle(30, 11),
            idle(1, 50),
            idle(30, 1),
            idle(1, 1),
        ];

        let ranks = in_order.map(|item| rank(item, 0, SHARES, NOW).unwrap());

        assert!(ranks.is_sorted(), "{ranks:#?}");
    }

    #[test]
    fn what_is_in_use_is_taken_only_for_a_tenant_that_holds_less_or_is_below_its_share() {
        assert!(may_evict(idle(50, 1), 49) && !may_evict(idle(50, 1), 50));
        assert!(may_evict(idle(1, 1), 9) && !may_evict(idle(1, 1), 10));
        assert!(may_evict(idle(1, 11), 1000));
    }

    #[test]
    fn provisioned_sandboxes_within_a_share_are_never_evicted() {
        assert!(may_evict(provisioned(31), 0) && !may_evict(provisioned(30), 0));
        assert!(!may_evict(provisioned(50), 49));
    }

    #[test]
    fn small_tenants_get_all_they_ask_and_the_rest_share_alike() {
        assert_eq!(max_min_share([60, 10, 30].into_iter(), 100), u64::MAX);
        assert_eq!(max_min_share([1000, 10, 30].into_iter(), 100), 60);
        assert_eq!(max_min_share([1000, 10, 50].into_iter(), 100), 45);
        assert_eq!(Shares::new([80, 10, 10].into_iter(), 100).fair, 40);
    }
}
