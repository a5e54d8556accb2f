//! What a seat holds between runs. A run takes it out, so no two runs can ever have the same sandbox.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use model::Version;
use tokio::task::spawn_local;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Worker;
use crate::backend::{Backend, Failure, Sandbox, Stage};

/// Dropping it destroys the sandbox.
pub enum Occupant<S> {
    Ready(S),
    Starting(Start<S>),
}

/// A task of its own, so that an init can outlast the invoke that asked for it (rule 10).
pub struct Start<S> {
    task: AbortOnDropHandle<Result<S, Failure>>,
    pub stage: Rc<Cell<Stage>>,
    pub timeout_s: u32,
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
}

impl<S: Sandbox> Start<S> {
    /// `ended` is told whether it went well.
    pub fn begin<B: Backend<Sandbox = S>>(
        worker: Rc<Worker<B>>,
        version: Arc<Version>,
        ended: impl FnOnce(bool) + 'static,
    ) -> Self {
        let stage = Rc::<Cell<Stage>>::default();
        let (progress, timeout_s) = (stage.clone(), version.timeout_s);
        let task = spawn_local(async move {
            let began = Instant::now();
            let result = worker.backend.start(&version, &progress).await;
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
        Self { task: AbortOnDropHandle::new(task), stage, timeout_s }
    }

    /// Cancelling this loses nothing. Once it has returned it must not be called again.
    pub async fn done(&mut self) -> Result<S, Failure> {
        (&mut self.task).await.expect("a start is aborted only by dropping it")
    }
}
