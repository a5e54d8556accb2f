//! Functions' logs, which go to the control nodes.

use std::sync::Arc;
use std::time::Duration;

use model::{LogContent, Outcome, RequestId, RunReport, RunStatus, Version};
use sandbox::LogWriter;

use super::Real;
use crate::backend::Logs;

impl Logs for Real {
    fn log_failure_in_init(
        &self,
        version: &Arc<Version>,
        id: RequestId,
        outcome: &Outcome,
        waited: Duration,
    ) {
        let mut log = self.log_for(version, Some(id));
        if outcome.timeout.is_some() {
            let seconds = version.timeout_s;
            let text = format!(
                "Task timed out after {seconds}.00 seconds, while its sandbox was still initializing"
            );
            log.write(LogContent::notice(&text));
        }
        log.write(LogContent::Report(RunReport {
            duration_us: waited.as_micros() as u32,
            memory_mb: version.memory_mb,
            status: outcome.platform_failure().map_or(RunStatus::HandlerError, |(status, _)| status),
            ..RunReport::default()
        }));
    }

    async fn save_logs(&self) {
        self.logs.close().await;
    }

    async fn until_logged(&self, run: RequestId) {
        self.logs.until_saved(run).await;
    }
}

impl Real {
    pub(super) fn log_for(&self, version: &Arc<Version>, cause: Option<RequestId>) -> LogWriter {
        let (logs, owner) = (self.logs.clone(), version.clone());
        let registration = logs.register(owner.log, &owner.function_name);
        LogWriter::new(version, cause, move |entry| {
            let _held = &registration;
            logs.push(owner.log, &owner.function_name, entry);
        })
    }

    /// A template outlives its function's traffic, so it keeps the function registered only until its own lines are stored.
    pub(super) fn log_for_template(&self, version: &Arc<Version>, cause: Option<RequestId>) -> LogWriter {
        let (logs, owner) = (self.logs.clone(), version.clone());
        LogWriter::new(version, cause, move |entry| {
            let _held = logs.register(owner.log, &owner.function_name);
            logs.push(owner.log, &owner.function_name, entry);
        })
    }
}
