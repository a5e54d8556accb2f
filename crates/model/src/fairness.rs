//! The two rules that bound one tenant's use of a shared resource: a share of a space, and a rate.

use std::time::{Duration, Instant};

/// Shares memory or disk by dynamic thresholds: a tenant may take more while it holds less than is free. A lone
/// tenant stops at half of the capacity, and two that grow together at a third each.
///
/// Tenants that arrive one after another and keep what they took would each halve the rest, so a dozen would
/// leave almost nothing. Each tenant is therefore guaranteed a small amount, from a reserve as large as the capacity.
#[derive(Clone, Copy, Debug)]
pub struct FairShare {
    pub capacity: u64,
    pub guaranteed: u64,
}

impl FairShare {
    /// Whether a tenant may take more. `total` is what all tenants hold, this one included.
    pub fn admits(self, held: u64, total: u64) -> bool {
        held + total < self.capacity || (held < self.guaranteed && total < 2 * self.capacity)
    }
}

/// A rate limit with a burst, kept as the time at which the bucket is full again (GCRA).
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    per_s: u64,
    burst: Duration,
    full_at: Instant,
}

impl TokenBucket {
    /// A full bucket, which holds the tokens that arrive in `burst`.
    pub fn new(per_s: u64, burst: Duration, now: Instant) -> Self {
        Self { per_s: per_s.max(1), burst, full_at: now }
    }

    /// Takes tokens, and returns how long to wait before using them. Takes none if that is over `max_wait`.
    /// The bucket may go into debt, so no amount is too large ever to pass.
    pub fn reserve(&mut self, tokens: u64, max_wait: Duration, now: Instant) -> Option<Duration> {
        let wait = self.full_at.saturating_duration_since(now + self.burst);
        (wait <= max_wait).then(|| {
            self.full_at = self.full_at.max(now) + Duration::from_secs_f64(tokens as f64 / self.per_s as f64);
            wait
        })
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.full_at <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn latecomers_get_their_guarantee_until_the_reserve_is_used_up() {
        let (share, mut total) = (FairShare { capacity: 1000, guaranteed: 10 }, 0);
        let mut take_all = |_| {
            let held = (0..).take_while(|&held| share.admits(held, total + held)).count() as u64;
            total += held;
            held
        };

        let shares: Vec<_> = (0..200).map(&mut take_all).collect();

        assert_eq!((shares[0], shares[1], shares[100], shares[199]), (500, 250, 10, 0));
        assert_eq!(total, 2000);
    }

    #[test]
    fn a_bucket_passes_a_burst_then_delays_and_then_refuses() {
        let now = Instant::now();
        let mut bucket = TokenBucket::new(100, SECOND, now);

        let waits = [(); 4].map(|()| bucket.reserve(100, SECOND, now));

        assert_eq!(waits, [Some(Duration::ZERO), Some(Duration::ZERO), Some(SECOND), None]);
        assert!(!bucket.is_full(now + 2 * SECOND) && bucket.is_full(now + 3 * SECOND));
    }
}
