//! The quota for destination records.
//!
//! Records count toward the backlog at which front-ends refuse a tenant's events. That alone does not bound
//! them, because a tiny event that was admitted can produce a large record. So a tenant's records may take at most
//! one quota of their own. Were they to share one with the events, a full queue could never drain.

use std::collections::{HashMap, HashSet};

use model::{Event, RequestId, TenantId};

#[derive(Default)]
pub struct RecordQuota {
    /// The weight of each tenant's unfinished records, including dead letters and those in `reserved`.
    used: HashMap<TenantId, u64>,
    /// Records that this dispatcher is storing, and has not yet read back from the log.
    reserved: HashSet<RequestId>,
}

impl RecordQuota {
    /// Backpressure: whether an event should wait, rather than run and produce another record. The other half
    /// of the quota is for runs that are under way. Records never wait, since only running them makes room.
    pub fn should_delay(&self, event: &Event, quota: u64) -> bool {
        event.hops == 0 && self.used(event.target.tenant) > quota / 2
    }

    /// Takes room for a record that is about to be stored, unless that would exceed the quota. A tenant may
    /// always have one record, however small the quota is.
    pub fn reserve(&mut self, record: &Event, quota: u64) -> bool {
        let used = self.used(record.target.tenant);
        let fits = used == 0 || used + record.weight() <= quota;
        if fits {
            self.stored(record);
            self.reserved.insert(record.id);
        }
        fits
    }

    /// Counts a record that was read from the log.
    pub fn stored(&mut self, record: &Event) {
        if !self.reserved.remove(&record.id) {
            *self.used.entry(record.target.tenant).or_default() += record.weight();
        }
    }

    pub fn finished(&mut self, tenant: TenantId, weight: u64) {
        match self.used(tenant).saturating_sub(weight) {
            0 => self.used.remove(&tenant),
            left => self.used.insert(tenant, left),
        };
    }

    fn used(&self, tenant: TenantId) -> u64 {
        self.used.get(&tenant).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::tests::event;

    #[test]
    fn a_record_counts_once_from_its_reservation_until_it_finishes() {
        let [first, second, third] = [(); 3].map(|()| Event { hops: 1, ..event() });
        let (mut records, quota) = (RecordQuota::default(), 2 * first.weight());

        assert!(records.reserve(&first, quota));
        records.stored(&first);
        assert!(!records.should_delay(&event(), quota));
        assert!(records.reserve(&second, quota));
        assert!(!records.reserve(&third, quota));
        assert!(records.should_delay(&event(), quota));
        assert!(!records.should_delay(&first, quota));

        records.finished(first.target.tenant, first.weight());
        assert!(records.reserve(&third, quota));
    }
}
