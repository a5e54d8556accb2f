//! What a seat holds between runs. A run takes it out, so no two runs can ever have the same sandbox.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use lease::message::Refusal;
use model::{Version, VersionId};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::backend::{Backend, Failure, Sandbox, Stage};

/// A start that nobody waits for is given up if it is found queueing after this long. The guess is stale by then.
const LONGEST_GUESS: Duration = Duration::from_secs(1);

/// Dropping it destroys the sandbox.
pub enum Occupant<S> {
    Ready(VersionId, S),
    Starting(Start<S>),
}

/// A task of its own, so that an init can outlast the invoke that asked for it (rule 10).
pub struct Start<S> {
    task: AbortOnDropHandle<Result<S, Failure>>,
    version: VersionId,
    pub progress: Rc<Progress<S>>,
    pub timeout_s: u32,
}

pub struct Progress<S> {
    pub stage: Cell<Stage>,
    /// False for one that was ordered ahead, until an invoke comes for it.
    pub is_awaited: Cell<bool>,
    /// The sandbox whose seat this start took. It lives until the start has its turn, and gets the seat back if
    /// that never comes. Otherwise a long queue would destroy sandboxes far faster than it made them.
    pub displaced: Cell<Option<Occupant<S>>>,
}

impl<S: Sandbox> Occupant<S> {
    pub fn version(&self) -> VersionId {
        match self {
            Self::Ready(version, _) | Self::Starting(Start { version, .. }) => *version,
        }
    }

    /// `None` if the sandbox has died or its start has failed.
    pub fn if_usable(self) -> Option<Self> {
        let version = self.version();
        let mut sandbox = match self {
            Self::Ready(_, sandbox) => sandbox,
            Self::Starting(mut start) => match tokio::task::unconstrained(start.done()).now_or_never() {
                Some(result) => result.ok()?,
                None => return Some(Self::Starting(start)),
            },
        };
        sandbox.is_usable().then_some(Self::Ready(version, sandbox))
    }

    /// What is left in the seat when its invoke has gone. A start that has had no turn is dropped, or the queue
    /// would fill with work that nobody wants. One that has is kept, or a slow machine would never finish any.
    pub fn abandon(self) -> Option<Self> {
        match &self {
            Self::Starting(start) if start.progress.stage.get() < Stage::Building => {
                start.progress.displaced.take()
            }
            _ => Some(self),
        }
    }
}

impl<S: Sandbox> Start<S> {
    /// `ended` is told whether it went well.
    pub fn begin<B: Backend<Sandbox = S>>(
        worker: Rc<Worker<B>>,
        version: Arc<Version>,
        displaced: Option<Occupant<S>>,
        ended: impl FnOnce(bool) + 'static,
    ) -> Self {
        let (stage, is_awaited) = Default::default();
        let progress = Rc::new(Progress { stage, is_awaited, displaced: Cell::new(displaced) });
        let (shared, id, timeout_s) = (progress.clone(), version.id, version.timeout_s);
        let task = spawn_local(async move {
            let began = Instant::now();
            let result = tokio::select! {
                biased;
                result = worker.backend.start(&version, |stage| shared.reach(stage)) => result,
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
        Self { task: AbortOnDropHandle::new(task), version: id, progress, timeout_s }
    }

    /// Cancelling this loses nothing. Once it has returned it must not be called again.
    pub async fn done(&mut self) -> Result<S, Failure> {
        (&mut self.task).await.expect("a start is aborted only by dropping it")
    }
}

impl<S> Progress<S> {
    fn reach(&self, stage: Stage) {
        self.stage.set(stage);
        if stage >= Stage::Building {
            self.displaced.set(None);
        }
    }

    async fn until_unwanted(&self) {
        loop {
            sleep(LONGEST_GUESS).await;
            if !self.is_awaited.get() && self.stage.get() == Stage::AwaitingTurn {
                return;
            }
        }
    }
}
