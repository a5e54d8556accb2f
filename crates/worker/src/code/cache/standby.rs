//! Whether the cache can take the code of standby templates that no tenant has asked for.
//!
//! Those may displace idle code that is beyond its tenant's fair share. If they displaced any more, templates that don't all fit
//! would evict one another for ever.

use std::collections::HashMap;

use lease::budget::Shares;
use lease::tuning::{IN_USE_FOR, MAX_DEFAULT_STANDBY_VERSIONS};
use model::TenantId;
use model::limits::UNZIPPED_BYTES;

use super::{Cache, Source, State};

impl<S: Source> Cache<S> {
    pub fn is_short_of_room_for_standby(&self) -> bool {
        self.is_half_held() && self.share_of_newcomer() < self.need_of_newcomer()
    }

    /// What one tenant's may need. It also leaves room for those that are ordered before the owner hears that the cache is full.
    fn need_of_newcomer(&self) -> u64 {
        let largest =
            self.entries.borrow().values().map(|it| it.charge_for_files).fold(UNZIPPED_BYTES, u64::max);
        MAX_DEFAULT_STANDBY_VERSIONS as u64 * largest
    }

    /// The max-min fair share of what is left by code that is loading, in use or provisioned.
    fn share_of_newcomer(&self) -> u64 {
        let (mut left, mut idle) = (self.limit_bytes, HashMap::<TenantId, u64>::new());
        let provisioned = self.provisioned.borrow();
        for (name, entry) in self.entries.borrow().iter() {
            let is_in_use =
                entry.is_running() || entry.idle_since().elapsed() < IN_USE_FOR || provisioned.contains(name);
            if matches!(entry.state, State::Loading(_)) || entry.has_sandboxes() && is_in_use {
                left = left.saturating_sub(entry.bytes);
            } else if entry.has_sandboxes() {
                *idle.entry(name.tenant).or_default() += entry.bytes;
            }
        }
        Shares::new(idle.into_values(), left).fair
    }
}
