//! What a seat holds between runs. A run takes it out, so no two runs can ever have the same sandbox.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lease::message::Refusal;
use model::Version;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::backend::{Backend, Failure, Sandbox, Stage};

/// A start that nobody waits for is given up if it is found queueing after this long. The guess is stale by then.
const LONGEST_GUESS: Duration = Duration::from_secs(1);

/// Dropping it destroys the sandbox.
pub enum Occupant<S> {
    Ready(S),
    Starting(Start<S>),
}

/// A task of its own, so that an init can outlast the invoke that asked for it (rule 10).
pub struct Start<S> {
    task: AbortOnDropHandle<Result<S, Failure>>,
    pub progress: Rc<Progress>,
    pub timeout_s: u32,
}

#[derive(Default)]
pub struct Progress {
    pub stage: Cell<Stage>,
    /// False for one that was ordered ahead, until an invoke comes for it.
    pub is_awaited: Cell<bool>,
}

impl<S: Sandbox> Occupant<S> {
    /// `None` if the sandbox has died or its start has failed.
    pub fn if_usable(self) -> Option<Self> {
        let mut sandbox = match self {
            Self::Ready(sandbox) => sandbox,
            Self::Starting(mut start) => match tokio::task::unconstrained(start.done()).now_or_never() {
                Some(result) => result.ok()?,
                None => return Some(Self::Starting(start)),
            },
        };
        sandbox.is_usable().then_some(Self::Ready(sandbox))
    }

    /// For when its invoke has gone. A start that has had no turn is dropped, or the queue would fill with work
    /// that nobody wants. One that has is kept, or a slow machine would never finish any.
    pub fn if_under_way(self) -> Option<Self> {
        match &self {
            Self::Starting(start) if start.progress.stage.get() < Stage::Building => None,
            _ => Some(self),
        }
    }
}

impl<S: Sandbox> Start<S> {
    /// `ended` is told whether it went well.
    pub fn begin<B: Backend<Sandbox = S>>(
        worker: Rc<Worker<B>>,
        version: Arc<Version>,
        ended: impl FnOnce(bool) + 'static,
    ) -> Self {
        let progress = Rc::<Progress>::default();
        let (shared, timeout_s) = (progress.clone(), version.timeout_s);
        let task = spawn_local(async move {
            let began = Instant::now();
            let result = tokio::select! {
                biased;
                result = worker.backend.start(&version, &shared.stage) => result,
                () = shared.until_unwanted() => Err(Failure::Refused(Refusal::NoRoom)),
            };
            let labels = [("runtime", version.runtime.name())];
            match result {
                Ok(_) => {
                    metrics::histogram!("lanternfish_sandbox_start_seconds", &labels).record(began.elapsed())
                }
                Err(_) => metrics::counter!("lanternfish_sandbox_start_failures_total", &labels).increment(1),
            }
            ended(result.is_ok());
            result
        });
        Self { task: AbortOnDropHandle::new(task), progress, timeout_s }
    }

    /// Cancelling this loses nothing. Once it has returned it must not be called again.
    pub async fn done(&mut self) -> Result<S, Failure> {
        (&mut self.task).await.expect("a start is aborted only by dropping it")
    }
}

impl Progress {
    async fn until_unwanted(&self) {
        loop {
            sleep(LONGEST_GUESS).await;
            if !self.is_awaited.get() && self.stage.get() == Stage::AwaitingTurn {
                return;
            }
        }
    }
}
