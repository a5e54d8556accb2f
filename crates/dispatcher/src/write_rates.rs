//! Counts each tenant's events over all front-ends, which then hold it to one rate together.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use event_log::WRITE_BURST;
use fairness::TokenBucket;
use model::{Event, TenantId};

pub struct WriteRates {
    bytes_per_s: u64,
    tenants: HashMap<TenantId, TokenBucket>,
}

impl WriteRates {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, tenants: HashMap::new() }
    }

    /// As of when it was accepted, so that a log that is read late does not look like a burst.
    pub fn count(&mut self, event: &Event, now: Instant, now_unix_ms: u64) {
        let age = Duration::from_millis(now_unix_ms.saturating_sub(event.accepted_unix_ms));
        if let Some(then) = now.checked_sub(age).filter(|_| event.hops == 0) {
            let new = || TokenBucket::new(self.bytes_per_s, WRITE_BURST, then);
            self.tenants.entry(event.target.tenant).or_insert_with(new).take(event.weight(), then);
        }
    }

    /// See [`Heartbeat::write_debts`](event_log::Heartbeat::write_debts).
    pub fn debts(&mut self, now: Instant) -> Vec<(TenantId, u32)> {
        self.tenants.retain(|_, bucket| !bucket.is_full(now));
        let debts =
            self.tenants.iter().map(|(tenant, bucket)| (*tenant, bucket.debt(now).as_millis() as u32));
        debts.filter(|(_, ms)| *ms > 0).collect()
    }
}
