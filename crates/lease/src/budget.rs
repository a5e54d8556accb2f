//! The one policy by which tenants share a resource. An owner applies it to its partition's seats, and a worker to its
//! memory and its disk for code. `docs/limits.md` states the principles that it follows from.
//!
//! A tenant's *fair share* is an equal part for each tenant that holds or wants any. What it holds beyond that is
//! *borrowed*. [`rank`] says what is evicted when room is needed, and [`leaves_headroom`] limits what can't be evicted.

use std::cmp::Reverse;

use crate::Time;
use crate::tuning::{IN_USE_FOR, MAX_HELD_PER_AVAILABLE, UNUSED_AFTER};

/// An idle sandbox, a template, or a start that no invoke is waiting for. Amounts are seats or bytes.
#[derive(Clone, Copy)]
pub struct Reclaimable {
    pub size: u64,
    /// All that its tenant holds, this included.
    pub tenant_holds: u64,
    pub idle_since: Time,
    pub is_provisioned: bool,
}

/// The lowest is evicted first: by class, then from the tenant that holds the most, then least recently used (LRU).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub class: Class,
    tenant_keeps: Reverse<u64>,
    idle_since: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Idle for [`UNUSED_AFTER`] or longer.
    Unused,
    Borrowed,
    /// Borrowed, and idle for less than [`IN_USE_FOR`].
    BorrowedInUse,
    BorrowedProvisioned,
    WithinShare,
}

impl Reclaimable {
    pub fn is_in_use(&self, now: Time) -> bool {
        self.is_provisioned || now - self.idle_since < IN_USE_FOR
    }
}

/// `None` if `item` may not be evicted for a tenant that holds `requester_holds`.
pub fn rank(item: Reclaimable, requester_holds: u64, fair_share: u64, now: Time) -> Option<Rank> {
    // A share is rounded up to a whole item, so a tenant's only sandbox or template is never borrowed.
    let tenant_keeps = item.tenant_holds - item.size;
    let is_borrowed = tenant_keeps >= fair_share.max(1);
    let (class, is_allowed) = if item.is_provisioned {
        // The owner replaces it at once, so two tenants of nearly equal size would otherwise take turns for ever.
        (Class::BorrowedProvisioned, is_borrowed && requester_holds < tenant_keeps)
    } else if item.is_in_use(now) {
        let class = if is_borrowed { Class::BorrowedInUse } else { Class::WithinShare };
        (class, requester_holds < item.tenant_holds.max(fair_share))
    } else if item.idle_since.0 + UNUSED_AFTER.as_micros() as u64 > now.0 {
        (if is_borrowed { Class::Borrowed } else { Class::WithinShare }, true)
    } else {
        (Class::Unused, true)
    };
    is_allowed.then_some(Rank { class, tenant_keeps: Reverse(tenant_keeps), idle_since: item.idle_since })
}

/// Whether a tenant may add to what it has `committed`, which is what can't be evicted. `available` is all that is free
/// or can be evicted. This is a dynamic threshold, as in the shared buffers of network switches: however many tenants
/// grow at once, some room is left for the next.
pub fn leaves_headroom(committed: u64, available: u64) -> bool {
    committed < available.saturating_mul(MAX_HELD_PER_AVAILABLE)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: Time = Time(1_000_000_000);
    const FAIR_SHARE: u64 = 10;

    fn idle(tenant_holds: u64, seconds: u64) -> Reclaimable {
        let idle_since = NOW.earlier_by(Duration::from_secs(seconds));
        Reclaimable { size: 1, tenant_holds, idle_since, is_provisioned: false }
    }

    fn provisioned(tenant_holds: u64) -> Reclaimable {
        Reclaimable { is_provisioned: true, ..idle(tenant_holds, 500) }
    }

    fn may_evict(item: Reclaimable, requester_holds: u64) -> bool {
        rank(item, requester_holds, FAIR_SHARE, NOW).is_some()
    }

    #[test]
    fn what_is_unused_goes_first_then_what_is_borrowed_and_what_is_within_a_share_goes_last() {
        let in_order = [
            idle(50, 100),
            idle(1, 500),
            idle(1, 100),
            idle(50, 20),
            idle(11, 50),
            idle(90, 1),
            provisioned(90),
            idle(10, 1),
            idle(1, 50),
            idle(1, 1),
        ];

        let ranks = in_order.map(|item| rank(item, 0, FAIR_SHARE, NOW).unwrap());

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
        assert!(may_evict(provisioned(11), 0) && !may_evict(provisioned(10), 0));
        assert!(!may_evict(provisioned(50), 49));
    }
}
