//! What a tenant has used of the control plane's quotas.
//!
//! This is part of the tenant's record in etcd, which each of its changes rewrites by compare-and-swap. So all control
//! nodes enforce one set of limits, and a restart forgets nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct QuotaUsage {
    /// The size of the account's functions and layers in etcd. `None` until the account's next change measures it.
    pub catalog_bytes: Option<u64>,
    pub changes: RateUsage,
    pub change_bytes: RateUsage,
    pub upload_bytes: RateUsage,
    pub unused_code: UnusedCode,
}

impl QuotaUsage {
    /// Whether the platform can make a change of its own to the account, and still leave the tenant half of its bursts.
    pub fn has_spare_changes(&self, unix_ms: u64) -> bool {
        let rates = [self.changes, self.change_bytes, self.upload_bytes];
        rates.iter().all(|rate| rate.debt(unix_ms) < RateUsage::BURST / 2)
    }
}

/// A token bucket that is stored as one number, the Unix microsecond at which it will be full again. This form is known
/// as the generic cell rate algorithm. A cost is the time that the rate takes to pay for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RateUsage(u64);

impl RateUsage {
    /// A full bucket holds what the rate allows in this time. It is far longer than control nodes' clocks may differ.
    pub const BURST: Duration = Duration::from_secs(900);

    /// How long the bucket stays empty, or `None` if it has tokens.
    pub fn retry_after(self, unix_ms: u64) -> Option<Duration> {
        self.debt(unix_ms).checked_sub(Self::BURST)
    }

    /// The last spending may overdraw the bucket, so a cost need not be known in advance. Overdrafts do not add up.
    pub fn spend(&mut self, cost: Duration, unix_ms: u64) {
        let debt = self.debt(unix_ms).min(Self::BURST) + cost.min(Self::BURST);
        self.0 = unix_ms * 1000 + debt.as_micros() as u64;
    }

    fn debt(self, unix_ms: u64) -> Duration {
        let debt = Duration::from_micros(self.0.saturating_sub(unix_ms * 1000));
        // Only a node with a wrong clock can have written such a debt, and it must not lock the tenant out.
        if debt > 3 * Self::BURST { Duration::ZERO } else { debt }
    }
}

/// The bytes of zips that the account no longer refers to and that the stores may still hold, by the Unix millisecond
/// at which they will have been deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UnusedCode(BTreeMap<u64, u64>);

impl UnusedCode {
    /// Times are rounded up to this fraction of the lifetime, which bounds the number of entries.
    const STEPS: u64 = 8;

    /// Counts `bytes` for at least `lifetime` from now, and forgets what has expired.
    pub fn add(&mut self, bytes: u64, lifetime: Duration, unix_ms: u64) {
        self.0.retain(|&deleted_at, _| deleted_at > unix_ms);
        if bytes > 0 {
            let lifetime_ms = lifetime.as_millis() as u64;
            let deleted_at = (unix_ms + lifetime_ms).next_multiple_of((lifetime_ms / Self::STEPS).max(1));
            *self.0.entry(deleted_at).or_default() += bytes;
        }
    }

    pub fn bytes(&self, unix_ms: u64) -> u64 {
        self.0.range(unix_ms + 1..).map(|(_, bytes)| bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const SECOND: Duration = Duration::from_secs(1);

    fn spend_all(rate: &mut RateUsage, unix_ms: u64) -> u64 {
        let mut spent = 0;
        while rate.retry_after(unix_ms).is_none() {
            rate.spend(SECOND, unix_ms);
            spent += 1;
        }
        spent
    }

    #[test]
    fn a_bucket_allows_its_burst_and_then_its_rate() {
        let mut rate = RateUsage::default();
        assert_eq!(spend_all(&mut rate, NOW), RateUsage::BURST.as_secs());
        assert_eq!(spend_all(&mut rate, NOW + 10_000), 10);
    }

    #[test]
    fn nodes_whose_clocks_differ_share_one_bucket() {
        let mut rate = RateUsage::default();
        let spent: u64 =
            [NOW, NOW + 60_000].repeat(10).into_iter().map(|now| spend_all(&mut rate, now)).sum();
        assert_eq!(spent, RateUsage::BURST.as_secs() + 60);
    }

    #[test]
    fn neither_overdrafts_nor_a_wrong_clock_lock_a_tenant_out() {
        let mut rate = RateUsage::default();
        (0..10_000).for_each(|_| rate.spend(SECOND, NOW));
        assert_eq!(rate.retry_after(NOW), Some(SECOND));

        rate.spend(SECOND, NOW + 86_400_000);
        assert_eq!(rate.retry_after(NOW), None);
    }

    #[test]
    fn unused_code_counts_for_its_lifetime_in_a_few_entries() {
        let mut unused = UnusedCode::default();
        (0..1000).for_each(|second| unused.add(1, 80 * SECOND, NOW + second * 1000));

        assert!((80..=90).contains(&unused.bytes(NOW + 999_000)) && unused.0.len() <= 9);
        assert_eq!(unused.bytes(NOW + 1_090_000), 0);
    }
}
