//! What a backend makes: sandboxes, templates, and monitors of both.

use std::time::Duration;

use linux::cgroup::RunWaits;
use model::Invocation;
use sandbox::{Deadlines, ResponseSink, RunResult};

/// Dropping one kills it.
#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait Sandbox: 'static {
    type Monitor;

    /// False once it has died or been left in a doubtful state. Its code may be running even so.
    fn is_usable(&mut self) -> bool;

    fn monitor(&self) -> Self::Monitor;

    /// Its tenant's, for all functions together.
    fn set_concurrency_limit(&self, _: u32) {}

    /// Returns by the end, and never hands over the payload after the start-by time.
    async fn invoke(&mut self, invocation: &Invocation, deadlines: Deadlines) -> RunResult;

    /// The same, but the response may go to `sink` in chunks instead of being in the outcome.
    async fn invoke_streaming(
        &mut self,
        invocation: &Invocation,
        deadlines: Deadlines,
        _sink: &impl ResponseSink,
    ) -> RunResult {
        self.invoke(invocation, deadlines).await
    }

    /// Returns when none of its code can run again, which may be long before it is gone.
    async fn halt(&self) {}

    /// Destroys an idle one. If it has extensions, they may finish until the future ends or is dropped.
    fn shut_down(self) -> Option<impl Future<Output = ()> + 'static>
    where
        Self: Sized,
    {
        None::<std::future::Ready<()>>
    }
}

/// Dropping one leaves its clones alive.
pub trait Template: 'static {
    type Monitor;

    fn is_usable(&self) -> bool;

    fn notes(&self) -> model::TemplateNotes {
        model::TemplateNotes::default()
    }

    fn monitor(&self) -> Self::Monitor;
}

/// Observes or kills a sandbox from outside, while a start or an invoke has the sandbox itself.
pub trait Monitor: Clone + Send + 'static {
    /// Without what it shares with its template.
    fn memory_bytes(&self) -> u64;

    /// For a template or a clone, its share of the memory of that template and all of its clones, living or dead.
    fn family_share_bytes(&self) -> Option<u64> {
        None
    }

    fn cpu_time(&self) -> Duration;

    /// For how much of the last `window` its init ran, and how long that waited meanwhile.
    fn init_within_last(&self, window: Duration) -> (Duration, RunWaits) {
        (window, RunWaits::default())
    }

    /// Its processes and threads.
    fn tasks(&self) -> u64 {
        0
    }

    /// How many are running or wait for a core, up to the number given. It may block.
    fn runnable_threads(&self, _at_most: usize) -> usize {
        0
    }

    /// It may block.
    fn kill(&self);
}
