//! How long an invoke waits for a start, and what it does when that is slow.

use std::time::Duration;

use lease::Time;
use lease::message::{Refusal, Run};
use model::Outcome;
use tokio::time::timeout;

use crate::backend::{Backend, Failure, Stage};
use crate::seat::{Occupant, Start};
use crate::{Worker, now};

/// Most starts are over by now, so few pay for a search of every seat.
const LOOK_AROUND_AFTER: Duration = Duration::from_millis(50);
/// An invoke queues here for a third of its time, or at least this long. Then the caller can still try other
/// hosts, which by now may have a warm sandbox.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// If a start is still waiting on us this near the deadline, the invoke is refused while the caller is
/// still listening. It can then say that nothing ran, where otherwise it would not know.
const LAST_CALL: Duration = Duration::from_millis(200);

impl<B: Backend> Worker<B> {
    /// After a failure the seat is left with the start, if that is under way, or else with what it held before.
    pub async fn wait_for(
        &self,
        start: Start<B::Sandbox>,
        seat: &mut Option<Occupant<B::Sandbox>>,
        run: &Run,
        deadline: Time,
    ) -> Result<B::Sandbox, Failure> {
        let (progress, timeout_s) = (start.progress.clone(), start.timeout_s);
        let waiter = self.waiting.join(run.lease.version, start);
        let (joined, left) = (now(), deadline - now());
        let served_within = async |span| timeout(joined + span - now(), waiter.served()).await;
        let last_call = left - LAST_CALL.min(left / 4);

        let wait = async {
            if let Ok(result) = served_within(LOOK_AROUND_AFTER.min(last_call)).await {
                return result;
            }
            // The owner takes a start that was left in a seat for a warm sandbox, and may have passed over a real one.
            if let Some(idle) = self.hosts.trade_for_idle(run.lease.version, || waiter.leave()) {
                return Ok(idle);
            }
            if let Ok(result) = served_within((left / 3).max(LEAST_PATIENCE).min(last_call)).await {
                return result;
            }
            if progress.stage.get() != Stage::AwaitingTurn
                && let Ok(result) = served_within(last_call).await
            {
                return result;
            }
            match progress.stage.get() {
                Stage::FetchingCode => Err(Failure::Refused(Refusal::CodeUnavailable)),
                Stage::AwaitingTurn | Stage::Building => Err(Failure::Refused(Refusal::NoRoom)),
                Stage::Init => served_within(left).await.unwrap_or_else(|_| {
                    Err(Failure::Init(
                        Outcome::timed_out(run.invocation.request_id, timeout_s).after(Duration::ZERO),
                    ))
                }),
            }
        };
        wait.await.inspect_err(|_| *seat = waiter.leave().or_else(|| progress.displaced.take()))
    }
}
