//! Keeps one tenant from leasing every seat of a partition that others are using.
//!
//! When a worker or a front-end falls behind, a flood's leases last longer, until it holds as many as its limit
//! allows. Eviction can't help the others then, since a leased seat is never evicted.

use model::TenantId;

use crate::Time;
use crate::tuning::{MAX_LEASED_PER_FREE_SEAT, MIN_LEASES_FOR_HEADROOM, RECENTLY_USED};

#[derive(Clone, Debug, Default, Hash)]
pub struct Headroom {
    /// The tenant that asked last.
    latest: Option<TenantId>,
    /// Until this time, the partition counts as shared.
    shared_until: Time,
}

impl Headroom {
    pub fn note_acquire(&mut self, tenant: TenantId, now: Time) {
        if self.latest.replace(tenant).is_some_and(|previous| previous != tenant) {
            self.shared_until = now + RECENTLY_USED;
        }
    }

    /// A dynamic threshold on a pool's leases. A tenant that is alone may have every seat.
    pub fn allows(&self, leased_by_pool: u32, unleased_seats: usize, now: Time) -> bool {
        let max_leased = MIN_LEASES_FOR_HEADROOM.max(MAX_LEASED_PER_FREE_SEAT * unleased_seats);
        now >= self.shared_until || (leased_by_pool as usize) < max_leased
    }
}
