//! The interface between the dispatcher and a source of events: our own log, or a tenant's queue or topic.
//!
//! Each source receives in its own way, since order and concurrency are what set them apart. It then passes each
//! [`Delivery`] to [`deliver`]. A source keeps what it has delivered until that is settled, so that a dispatcher may die at
//! any time.

mod shared_runs;

use std::pin::pin;
use std::time::{Duration, Instant};

use invoker::Invoker;
use model::{Answer, AuthContext, Ending, Invocation, InvokeError, PartitionId, Target};
pub use shared_runs::{RunPermit, SharedRuns, SourceKind, TenantRuns, shared_limit};
use tokio::time::{sleep, timeout};

/// Covers the wait for a lease, which is not part of an event's timeout.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(3);
const LOST_RUN_POLL: Duration = Duration::from_secs(1);

/// What a source has handed out for one run. If it is dropped, the source delivers the same events again.
#[expect(async_fn_in_trait, reason = "a delivery stays on its invoker's thread")]
pub trait Delivery {
    type Outcome;

    /// How much longer the run may last before the source must be told that it is still going on.
    fn extend_after(&self) -> Duration;

    /// Keeps the events from other dispatchers for this much longer. Only a run with a slow init outlasts that.
    async fn extend(&mut self, time: Duration);

    /// The longest that a run can go on for, if its link is lost now. `timeout` is the function's.
    fn time_left(&self, timeout: Duration) -> Duration {
        timeout
    }

    /// The handler has run, or may have. The source acknowledges what succeeded, and retries or dead-letters the rest.
    async fn settle(self, answer: Answer) -> Self::Outcome;

    /// The handler provably never got the events, so no attempt has been used.
    async fn release(self, error: InvokeError) -> Self::Outcome;
}

pub struct Run<'a> {
    pub partition: PartitionId,
    pub target: &'a Target,
    pub pass: &'a AuthContext,
    pub invocation: Invocation,
    /// The function's.
    pub timeout: Duration,
    /// Whether the events are still ours to run. See [`Invoker::invoke_event`].
    pub may_start: &'a dyn Fn() -> bool,
    /// Whether the function has been deleted.
    pub is_gone: &'a dyn Fn() -> bool,
}

pub async fn deliver<D: Delivery>(invoker: &Invoker, run: Run<'_>, mut delivery: D) -> D::Outcome {
    let answer = invoker.invoke_event(
        run.partition,
        run.target,
        run.pass,
        &run.invocation,
        run.timeout,
        run.may_start,
    );
    match extending(&mut delivery, run.timeout + TIMEOUT_MARGIN, answer).await {
        Ok(answer) => {
            if answer.outcome.ending == Ending::PlatformError {
                let left = delivery.time_left(run.timeout);
                _ = extending(&mut delivery, left + TIMEOUT_MARGIN, timeout(left, outwait(invoker, &run)))
                    .await;
            }
            delivery.settle(answer).await
        }
        Err(error) => delivery.release(error).await,
    }
}

/// A run goes on when its link is lost. The owner knows a function's runs but not whose they are, so this waits for all that have begun.
async fn outwait(invoker: &Invoker, run: &Run<'_>) {
    let now = Instant::now();
    // A refusal, as of a suspended tenant, says nothing of the run. Without its function, nothing can start again.
    while invoker.runs_before(run.partition, run.target, now).await != Ok(0) && !(run.is_gone)() {
        sleep(LOST_RUN_POLL).await;
    }
}

/// Keeps the events from other dispatchers until `work` is done, for `time` at a time.
pub async fn extending<T>(delivery: &mut impl Delivery, time: Duration, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        if let Ok(output) = timeout(delivery.extend_after(), &mut work).await {
            return output;
        }
        let mut extension = pin!(delivery.extend(time));
        tokio::select! {
            output = &mut work => {
                extension.await;
                return output;
            }
            () = &mut extension => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    struct HiddenUntil(Instant);

    impl Delivery for HiddenUntil {
        type Outcome = ();

        fn extend_after(&self) -> Duration {
            (self.0 - Instant::now()) / 2
        }

        async fn extend(&mut self, time: Duration) {
            assert!(Instant::now() < self.0);
            self.0 = Instant::now() + time;
        }

        async fn settle(self, _: Answer) {}

        async fn release(self, _: InvokeError) {}
    }

    #[tokio::test(start_paused = true)]
    async fn events_stay_hidden_through_a_slow_init_and_their_run() {
        let timeout = Duration::from_secs(20);
        let mut delivery = HiddenUntil(Instant::now() + timeout);

        extending(&mut delivery, timeout + TIMEOUT_MARGIN, sleep(2 * timeout)).await;

        assert!(Instant::now() < delivery.0);
    }
}
