//! The events and results that the worker holds in its own memory, which count as their tenants'.

use std::cell::Cell;
use std::rc::Rc;

use fairness::{Charge, Ledger};
use model::TenantId;
use scheduler::MemoryReading;

/// Anything smaller is little beside the sandbox that its invoke has, so warm invokes are spared the counting.
const MIN_COUNTED_BYTES: usize = 64 << 10;
/// A runtime has an event as bytes, as text, and parsed.
const COPIES_IN_SANDBOX: u64 = 3;

#[derive(Default)]
pub struct Payloads {
    held: Rc<Ledger<TenantId>>,
    /// The last one, less the events that have come since.
    reading: Cell<Option<MemoryReading>>,
    /// The tenant whose runs and payloads held over half of the budget then.
    hog: Cell<Option<TenantId>>,
}

/// A payload counts until this is dropped.
pub type HeldPayload = Charge<TenantId>;

impl Payloads {
    pub fn note_reading(&self, reading: MemoryReading, hog: Option<TenantId>) {
        self.reading.set(Some(reading));
        self.hog.set(hog);
    }

    /// No cgroup limits the worker's own memory, and events can arrive far faster than it is read. An event that waits for
    /// an init also has most of its cost still to come. So once what is free would not cover that, a tenant that has a
    /// sixteenth of the budget in payloads gets no more in.
    pub fn admits(&self, tenant: TenantId, event_bytes: usize) -> bool {
        let Some(reading) = self.reading.get().filter(|_| event_bytes >= MIN_COUNTED_BYTES) else {
            return true;
        };
        let own = self.held.held(tenant);
        // The copies of a sixteenth are more than the reserve, so the one that has filled the worker must count them.
        let cost = if self.hog.get() == Some(tenant) { 1 + COPIES_IN_SANDBOX } else { 1 };
        let is_admitted = own == 0
            || cost * own < reading.budget / 16
            || reading.free > (COPIES_IN_SANDBOX * self.held.total()) as i64;
        if is_admitted {
            self.reading.set(Some(MemoryReading { free: reading.free - event_bytes as i64, ..reading }));
        }
        is_admitted
    }

    pub fn hold(&self, tenant: TenantId, bytes: usize) -> Option<HeldPayload> {
        (bytes >= MIN_COUNTED_BYTES).then(|| self.held.charge(tenant, bytes as u64))
    }

    pub fn bytes_by_tenant(&self) -> Vec<(TenantId, u64)> {
        self.held.holders_above(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tenants_events_stop_at_what_is_free_and_anothers_still_come_in() {
        let (payloads, event) = (Payloads::default(), 1 << 20);
        let reading = MemoryReading { budget: 160 << 20, free: 80 << 20, ..Default::default() };
        payloads.note_reading(reading, None);

        let hold = || payloads.admits(TenantId(1), event).then(|| payloads.hold(TenantId(1), event));
        let held: Vec<_> = std::iter::from_fn(hold).take(1000).collect();

        assert_eq!(held.len(), 20);
        assert!(payloads.admits(TenantId(2), event) && payloads.admits(TenantId(1), 2));
    }

    #[test]
    fn on_a_full_worker_the_tenant_that_has_filled_it_gets_the_fewest_events_in() {
        let (payloads, event) = (Payloads::default(), 1 << 20);
        payloads.note_reading(MemoryReading { budget: 128 << 20, ..Default::default() }, Some(TenantId(1)));

        let counts = [TenantId(1), TenantId(2)].map(|tenant| {
            let hold = || payloads.admits(tenant, event).then(|| payloads.hold(tenant, event));
            std::iter::from_fn(hold).take(1000).collect::<Vec<_>>().len()
        });

        assert_eq!(counts, [2, 8]);
    }
}
