//! Hedged requests: a call that fails or is slow is made again through the next endpoint, and the first answer wins.

use std::fmt::Display;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Result};

/// An attempt is slow after this, plus the time for its bytes at the usual rate.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const USUAL_BYTES_PER_S: f64 = 20e6;
/// A call fails after this, plus the time for its bytes at the lowest rate.
const CALL_TIMEOUT: Duration = Duration::from_secs(7);
const MIN_BYTES_PER_S: f64 = 2e6;
/// As many as a control node takes uploads at once.
const CALLS_THAT_SHARE_A_STORE: f64 = 8.0;
/// Even through one endpoint, behind which a new connection may reach another of the store's nodes.
const MIN_ATTEMPTS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
/// How stores ask for fewer calls. `object_store` gives an answer's status and body only as text, and a HEAD has no body.
const THROTTLING: [&str; 3] = ["SlowDown", "503 Service Unavailable", "429 Too Many Requests"];

/// Hashing and TLS run here, so that they never hold up a node's own thread.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    // Each call to a folder takes a blocking thread, whose heap stays when it is idle.
    let runtime = Builder::new_multi_thread()
        .worker_threads(4)
        .max_blocking_threads(16)
        .thread_name("bucket")
        .on_thread_park(crate::heaps::trim)
        .enable_all()
        .build();
    runtime.expect("starting the bucket's threads")
});

pub fn hedge_delay(bytes: u64) -> Duration {
    HEDGE_DELAY + Duration::from_secs_f64(bytes as f64 / USUAL_BYTES_PER_S)
}

#[derive(Clone)]
pub struct Hedger {
    /// The endpoint that answered last. Calls begin there, so a paused node delays only those that are under way.
    preferred: Arc<AtomicUsize>,
    min_attempts: usize,
    may_overlap: bool,
    min_bytes_per_s: f64,
}

impl Default for Hedger {
    fn default() -> Self {
        Self {
            preferred: Arc::new(usize::from(rand::random::<u16>()).into()),
            min_attempts: MIN_ATTEMPTS,
            may_overlap: true,
            min_bytes_per_s: MIN_BYTES_PER_S,
        }
    }
}

impl Hedger {
    pub fn single_attempt() -> Self {
        Self { min_attempts: 1, ..Self::default() }
    }

    /// Makes another attempt only when the last has failed.
    pub fn one_at_a_time(&self) -> Self {
        Self { may_overlap: false, ..self.clone() }
    }

    /// Begins so many endpoints after the preferred one, and from then on goes only by the answers to its own calls.
    pub fn apart(&self, skipped: usize) -> Self {
        Self { preferred: Arc::new((self.preferred() + skipped).into()), ..self.clone() }
    }

    /// For a call whose caller watches for the store's silence by itself.
    pub fn patient(self) -> Self {
        Self { min_bytes_per_s: MIN_BYTES_PER_S / CALLS_THAT_SHARE_A_STORE, ..self }
    }

    pub fn preferred(&self) -> usize {
        self.preferred.load(Ordering::Relaxed)
    }

    /// Has later calls begin with the next endpoint.
    pub fn rotate(&self) {
        self.preferred.fetch_add(1, Ordering::Relaxed);
    }

    /// `attempt` is given an endpoint's index, and moves about `bytes`.
    pub async fn call<T, E, F>(
        &self,
        operation: &'static str,
        endpoints: usize,
        bytes: u64,
        attempt: impl Fn(usize) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        E: Display + Send + 'static,
        F: Future<Output = std::result::Result<T, E>> + Send + 'static,
    {
        let task = AbortOnDropHandle::new(RUNTIME.spawn(self.clone().race(endpoints, bytes, attempt)));
        let answer = task.await.unwrap_or_else(|error| Err(Error::Failed(error.to_string())));
        let outcome = if answer.is_ok() { "ok" } else { "failed" };
        metrics::counter!("lanternfish_bucket_calls_total", "operation" => operation, "outcome" => outcome)
            .increment(1);
        answer
    }

    async fn race<T, E, F>(self, endpoints: usize, bytes: u64, attempt: impl Fn(usize) -> F) -> Result<T>
    where
        E: Display,
        F: Future<Output = std::result::Result<T, E>>,
    {
        let (slow, limit) =
            (hedge_delay(bytes), CALL_TIMEOUT + Duration::from_secs_f64(bytes as f64 / self.min_bytes_per_s));
        let (first, attempts) = (self.preferred(), endpoints.max(self.min_attempts));
        let (began, mut failure) = (Instant::now(), None);
        let try_after = |pause: Duration, endpoint: usize| {
            let attempt = attempt(endpoint);
            async move {
                if !pause.is_zero() {
                    sleep(pause).await;
                }
                (endpoint, attempt.await)
            }
        };
        let race = async {
            let (mut running, mut started, mut pause) = (FuturesUnordered::new(), 0, Duration::ZERO);
            loop {
                if started < attempts && (self.may_overlap || running.is_empty()) {
                    running.push(try_after(std::mem::take(&mut pause), (first + started) % endpoints));
                    started += 1;
                }
                // Each wait is longer, so that a store that is merely busy is not sent everything three times.
                match timeout(slow * started as u32, running.select_next_some()).await {
                    Ok((endpoint, Ok(answer))) => {
                        self.preferred.store(endpoint, Ordering::Relaxed);
                        return Some(answer);
                    }
                    Ok((endpoint, Err(error))) => {
                        let message = format!("{error:#}");
                        let is_throttled = THROTTLING.iter().any(|sign| message.contains(sign));
                        failure = Some(Error::Failed(message));
                        pause = if started >= endpoints { RETRY_DELAY } else { Duration::ZERO };
                        if started == attempts && attempts > 1 && is_throttled {
                            // Exponential backoff with jitter.
                            let backoff = began.elapsed().clamp(RETRY_DELAY, MAX_BACKOFF);
                            running.push(try_after(backoff.mul_f64(rand::random_range(0.5..1.0)), endpoint));
                        } else if started == attempts && attempts > 1 && began.elapsed() >= slow {
                            // A sound node that waits in vain for a hung peer fails slowly, and may succeed the next time.
                            running.push(try_after(HEDGE_DELAY / 2, endpoint));
                        } else if started == attempts && running.is_empty() {
                            return None;
                        }
                    }
                    Err(_slow) => {}
                }
            }
        };
        let answer = timeout(limit, race).await.ok().flatten();
        answer.ok_or_else(|| failure.unwrap_or(Error::Timeout(limit)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy)]
    enum Endpoint {
        Up,
        Down,
        Paused,
    }
    use Endpoint::*;

    /// Which endpoint answered, and after how long.
    async fn call(hedger: &Hedger, endpoints: &[Endpoint]) -> (Result<usize>, Duration) {
        let attempt = |index: usize| async move {
            match endpoints[index] {
                Up => Ok(index),
                Down => Err("refused"),
                Paused => std::future::pending().await,
            }
        };
        let started = Instant::now();
        (hedger.clone().race(endpoints.len(), 0, attempt).await, started.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_paused_endpoint_delays_one_call_and_a_dead_one_none() {
        let hedger = Hedger { preferred: Arc::default(), ..Hedger::default() };

        assert!(matches!(call(&hedger, &[Paused, Down, Up]).await, (Ok(2), HEDGE_DELAY)));
        assert!(matches!(call(&hedger, &[Paused, Down, Up]).await, (Ok(2), Duration::ZERO)));
        assert!(matches!(call(&hedger, &[Up, Down, Down]).await, (Ok(0), Duration::ZERO)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_is_repeated_after_a_failure_and_never_beside_a_slow_attempt() {
        let hedger = || Hedger { preferred: Arc::default(), ..Hedger::default() }.one_at_a_time();

        assert!(matches!(call(&hedger(), &[Down, Up]).await.0, Ok(1)));
        assert!(matches!(call(&hedger(), &[Paused, Up]).await.0, Err(Error::Timeout(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn endpoints_that_fail_for_a_hung_peer_are_tried_until_they_have_given_it_up() {
        let (hedger, began) = (Hedger { preferred: Arc::default(), ..Hedger::default() }, Instant::now());
        let attempt = |index: usize| async move {
            sleep(Duration::from_secs(if index == 0 { 1000 } else { 1 })).await;
            if began.elapsed() < Duration::from_secs(4) { Err("no quorum") } else { Ok(()) }
        };

        assert!(hedger.race(3, 0, attempt).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttled_call_backs_off_until_it_is_taken() {
        let (began, calls) = (Instant::now(), &AtomicUsize::new(0));
        let attempt = |_| async move {
            calls.fetch_add(1, Ordering::Relaxed);
            if began.elapsed() < Duration::from_secs(4) { Err("503 Service Unavailable") } else { Ok(()) }
        };

        assert!(Hedger::default().race(1, 0, attempt).await.is_ok());
        assert!(calls.load(Ordering::Relaxed) < 15);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_ends_when_no_endpoint_answers() {
        let hedger = Hedger::default();

        assert!(matches!(call(&hedger, &[Paused]).await, (Err(Error::Timeout(_)), CALL_TIMEOUT)));
        assert!(matches!(call(&hedger, &[Paused, Down]).await, (Err(Error::Failed(_)), CALL_TIMEOUT)));
        let (outcome, took) = call(&hedger, &[Down]).await;
        assert_eq!(
            (outcome.unwrap_err().to_string().as_str(), took),
            ("the bucket failed: refused", 2 * RETRY_DELAY)
        );
    }
}
