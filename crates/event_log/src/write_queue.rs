//! The events that wait in one process to be written to one shard. It does no I/O.
//!
//! A token bucket limits each tenant's bytes a second. When the stores are slower than that, a fair queue
//! shares them by bytes, so a small event overtakes every tenant's flood.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use fairness::{FairQueue, ItemId, TokenBucket};
use model::TenantId;

pub const WRITE_BURST: Duration = Duration::from_secs(1);
/// A tenant may have waiting what its rate limit lets through in this time.
const MAX_WAIT: Duration = Duration::from_secs(2);

pub(super) struct WriteQueue<T> {
    bytes_per_s: u64,
    tenants: HashMap<TenantId, Flow>,
    items: FairQueue<TenantId, T>,
}

struct Flow {
    rate: TokenBucket,
    /// Admitted, and not yet released.
    bytes: u64,
}

impl<T> WriteQueue<T> {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, tenants: HashMap::new(), items: FairQueue::default() }
    }

    /// How long the tenant must wait before it may [`push`](Self::push) an item of this size, or `None` if it
    /// has too much waiting. Whatever is admitted must be [released](Self::release).
    pub fn admit(&mut self, tenant: TenantId, bytes: u64, now: Instant) -> Option<Duration> {
        let (max_bytes, flow) = (self.bytes_per_s * MAX_WAIT.as_secs(), self.flow(tenant, now));
        if flow.bytes > max_bytes {
            return None;
        }
        let wait = flow.rate.reserve(bytes, MAX_WAIT, now)?;
        flow.bytes += bytes;
        Some(wait)
    }

    /// Takes in how far ahead of its rate the tenant is, counting what other processes have written.
    pub fn raise_debt(&mut self, tenant: TenantId, debt: Duration, now: Instant) {
        let (bytes_per_s, flow) = (self.bytes_per_s, self.flow(tenant, now));
        if debt > flow.rate.debt(now) {
            flow.rate = TokenBucket::new(bytes_per_s, WRITE_BURST, now);
            flow.rate.take(((WRITE_BURST + debt).as_secs_f64() * bytes_per_s as f64) as u64, now);
        }
    }

    pub fn push(&mut self, tenant: TenantId, bytes: u64, item: T) -> ItemId {
        self.items.push(tenant, bytes, item)
    }

    /// Takes the next item, if there is one and it is wanted.
    pub fn pop_if(&mut self, wanted: impl FnOnce(&T) -> bool) -> Option<T> {
        if self.items.peek().is_some_and(wanted) { self.items.pop() } else { None }
    }

    /// Frees what was admitted, and drops its item if that is still queued.
    pub fn release(&mut self, tenant: TenantId, bytes: u64, item: Option<ItemId>) {
        self.tenants.get_mut(&tenant).expect("the item was admitted").bytes -= bytes;
        item.and_then(|item| self.items.remove(tenant, item));
    }

    /// Whether the tenant has more waiting than its burst.
    pub fn is_congested(&self, tenant: TenantId) -> bool {
        self.tenants.get(&tenant).is_some_and(|flow| flow.bytes > self.bytes_per_s * WRITE_BURST.as_secs())
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    fn flow(&mut self, tenant: TenantId, now: Instant) -> &mut Flow {
        let new = || Flow { rate: TokenBucket::new(self.bytes_per_s, WRITE_BURST, now), bytes: 0 };
        self.tenants.entry(tenant).or_insert_with(new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;
    const NEIGHBOUR: TenantId = TenantId(99);

    fn offer(queue: &mut WriteQueue<TenantId>, tenant: TenantId, bytes: u64, now: Instant) -> Option<ItemId> {
        queue.admit(tenant, bytes, now).map(|_| queue.push(tenant, bytes, tenant))
    }

    #[test]
    fn a_small_event_overtakes_the_floods_of_twenty_tenants() {
        let (mut queue, now) = (WriteQueue::new(64 * MB), Instant::now());
        for tenant in 0..20 {
            while offer(&mut queue, TenantId(tenant), MB, now).is_some() {}
        }
        let first: Vec<_> = (0..40).filter_map(|_| queue.pop_if(|_| true)).map(|tenant| tenant.0).collect();
        assert_eq!(first, Vec::from_iter((0..20).chain(0..20)));

        offer(&mut queue, NEIGHBOUR, 1024, now).unwrap();

        assert_eq!(queue.pop_if(|_| true), Some(NEIGHBOUR));
    }

    #[test]
    fn what_waits_for_stalled_stores_is_bounded_and_is_freed_when_its_client_leaves() {
        let (mut queue, start) = (WriteQueue::new(MB), Instant::now());
        let each_minute = (0..10).map(|minute| start + Duration::from_secs(60 * minute));

        let queued: Vec<_> = each_minute.filter_map(|now| offer(&mut queue, NEIGHBOUR, MB, now)).collect();
        assert_eq!(queued.len(), 3);
        assert!(queue.is_congested(NEIGHBOUR));

        queued.into_iter().for_each(|item| queue.release(NEIGHBOUR, MB, Some(item)));
        assert!(queue.is_empty() && !queue.is_congested(NEIGHBOUR));
        assert!(queue.admit(NEIGHBOUR, MB, start + Duration::from_secs(600)).is_some());
    }
}
