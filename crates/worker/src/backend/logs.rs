//! What the worker itself has to do with functions' logs. A sandbox writes its own output.

use std::sync::Arc;
use std::time::Duration;

use model::{Outcome, RequestId, Version};

#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait Logs {
    /// Logs an invoke that waited this long for an init, which failed or was too slow.
    fn log_failure_in_init(&self, _: &Arc<Version>, _: RequestId, _: &Outcome, _waited: Duration) {}

    /// Called before an orderly stop.
    async fn save_logs(&self) {}

    /// Returns once what the run printed would outlast this process.
    async fn until_logged(&self, _run: RequestId) {}
}
