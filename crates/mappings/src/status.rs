//! What the tenant is shown of a mapping. It is failing for as long as any one of its parts is.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use model::{InvokeError, TriggerStatus};
use tokio::time::sleep;

use crate::supervisor::lock;
use crate::tuning::{LONG_WAIT, MAX_ERROR_CHARS};

/// Only a part's own success ends its problem. The numbers are Kafka's partitions, or 0 for a queue.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Part {
    Settings,
    /// Asking about the queue or topic, and committing offsets.
    Broker,
    Read(i32),
    Run(i32),
    /// By a hash of its name.
    FifoGroup(u8),
    /// Deleting messages, or hiding them.
    Receipts,
    Wait,
}

#[derive(Clone, Default)]
pub struct Status(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    shown: TriggerStatus,
    problems: HashMap<Part, Problem>,
}

struct Problem {
    /// With its time.
    error: (u64, String),
    /// For a part that may never be tried again.
    until: Option<Instant>,
}

impl Status {
    pub fn get(&self) -> TriggerStatus {
        let State { shown, problems } = &*lock(&self.0);
        let standing = problems.values().filter(|it| it.until.is_none_or(|until| Instant::now() < until));
        let latest = standing.map(|it| &it.error).max();
        TriggerStatus {
            is_failing: latest.is_some(),
            last_error: latest.or(shown.last_error.as_ref()).cloned(),
            ..shown.clone()
        }
    }

    pub fn set_lag(&self, lag: u64) {
        lock(&self.0).shown.lag = Some(lag);
    }

    pub fn succeeded(&self, part: Part) {
        lock(&self.0).problems.remove(&part);
    }

    pub fn broker_failed(&self, part: Part, error: &anyhow::Error) {
        metrics::counter!("lanternfish_mapping_broker_errors_total").increment(1);
        self.failed(part, &format!("{error:#}"), None);
    }

    pub fn not_run(&self, lane: i32, error: InvokeError) {
        self.failed(Part::Run(lane), &format!("the function was not run: {error}"), None);
    }

    /// `error` says why, if any message failed.
    pub fn ran(&self, lane: i32, succeeded: usize, failed: usize, error: &str) {
        for (result, count) in [("succeeded", succeeded), ("failed", failed)] {
            metrics::counter!("lanternfish_mapping_messages_total", "result" => result)
                .increment(count as u64);
        }
        match failed {
            0 => self.succeeded(Part::Run(lane)),
            _ => self.failed(Part::Run(lane), error, None),
        }
        lock(&self.0).shown.last_run_unix_ms = Some(wire::unix_ms());
    }

    pub fn failed(&self, part: Part, error: &str, lasts: Option<Duration>) {
        let error = (wire::unix_ms(), error.chars().take(MAX_ERROR_CHARS).collect());
        let mut state = lock(&self.0);
        let error = state.shown.last_error.insert(error).clone();
        state.problems.insert(part, Problem { error, until: lasts.map(|time| Instant::now() + time) });
    }

    /// Shows `cause` as a problem if the wait is long.
    pub async fn waiting<T>(&self, cause: &str, wait: impl Future<Output = T>) -> T {
        let report = async {
            sleep(LONG_WAIT).await;
            loop {
                self.failed(Part::Wait, cause, Some(LONG_WAIT / 2));
                sleep(LONG_WAIT / 6).await;
            }
        };
        tokio::select! {
            biased;
            output = wait => output,
            never = report => never,
        }
    }
}
