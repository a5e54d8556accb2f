//! One tenant's share of the thread that serves a control node's calls.
//!
//! Calls differ in cost by a factor of a hundred, since listing or changing a large account means working through all of it.
//! So each call's CPU time is measured, and a tenant that has used more than its share waits before its next call starts.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use model::{Principal, TenantId, TokenBucket};
use rustix::time::{ClockId, clock_gettime};

use crate::caller::principal;

/// A tenant may use its share of this much time at once.
const BURST: Duration = Duration::from_secs(4);
/// Well within the time that a front-end waits for an answer.
const MAX_DELAY: Duration = Duration::from_secs(5);

pub struct CpuShares {
    microseconds_per_s: u64,
    buckets: Mutex<HashMap<TenantId, TokenBucket>>,
}

impl CpuShares {
    pub fn new(percent: u64) -> Arc<Self> {
        Arc::new(Self { microseconds_per_s: percent * 10_000, buckets: Mutex::default() })
    }

    /// Adds to what the tenant has used, and returns how far it was over its share before. An operator has no limit.
    fn charge(&self, principal: Option<Principal>, cpu: Duration) -> Duration {
        let Some(Principal::Tenant(tenant)) = principal else { return Duration::ZERO };
        let (now, mut buckets) =
            (Instant::now(), self.buckets.lock().expect("nothing panics while it is held"));
        let bucket = buckets.entry(tenant).or_insert(TokenBucket::new(self.microseconds_per_s, BURST, now));
        bucket.reserve(cpu.as_micros() as u64, Duration::MAX, now).unwrap_or_default()
    }
}

/// Comes before the call has a task of its own, so that a client that hangs up leaves nothing waiting here.
pub async fn delay_call(State(shares): State<Arc<CpuShares>>, request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    let delay = shares.charge(principal(&parts).ok(), Duration::ZERO);
    if !delay.is_zero() {
        metrics::counter!("lanternfish_control_calls_delayed_total").increment(1);
        tokio::time::sleep(delay.min(MAX_DELAY)).await;
    }
    next.run(Request::from_parts(parts, body)).await
}

pub async fn meter_call(State(shares): State<Arc<CpuShares>>, request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    let principal = principal(&parts).ok();
    let (response, cpu) = with_cpu_time(next.run(Request::from_parts(parts, body))).await;
    shares.charge(principal, cpu);
    response
}

async fn with_cpu_time<T>(work: impl Future<Output = T>) -> (T, Duration) {
    let thread_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (mut work, mut used) = (pin!(work), Duration::ZERO);
    let output = poll_fn(|context| {
        let before = thread_cpu_time();
        let progress = work.as_mut().poll(context);
        used += thread_cpu_time() - before;
        progress
    });
    (output.await, used)
}
