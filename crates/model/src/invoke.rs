//! One invoke: what goes in, and the ways in which it can end.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Qualifier, RequestId, RunStatus, TenantId, VersionNumber};

/// What the client asked to run. The partition's owner turns it into a version.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub tenant: TenantId,
    pub function: String,
    /// `None` runs `$LATEST`, but differs from naming it in the ARN that the handler sees.
    pub qualifier: Option<Qualifier>,
}

/// What the handler is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invocation {
    pub request_id: RequestId,
    /// As the client named it. The rest of the invoked ARN is the same for all of a sandbox's invokes.
    pub qualifier: Option<Qualifier>,
    /// JSON, already decoded from base64.
    pub client_context: Option<String>,
    /// The caller's `traceparent` header, its X-Ray header, or both in that order with a semicolon between.
    pub trace: Option<String>,
    pub wants_log_tail: bool,
    /// Whether the caller takes the response in chunks, if the handler writes it that way.
    pub accepts_stream: bool,
    pub payload: Bytes,
}

impl Invocation {
    pub fn without_payload(&self) -> Self {
        Self {
            qualifier: self.qualifier.clone(),
            client_context: self.client_context.clone(),
            trace: self.trace.clone(),
            payload: Bytes::new(),
            ..*self
        }
    }
}

/// How a run ended, once it had started or may have. The client gets 200 either way.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcome {
    pub ending: Ending,
    /// The handler's result, or Lambda's `{errorType, errorMessage}`.
    pub payload: Bytes,
    /// The run has only started its response, and `payload` is that response's content type. Another outcome
    /// follows its last chunk.
    pub is_streaming: bool,
    /// Set if `payload` is a stream that was collected for a caller that takes none: its content type, which may be empty.
    pub stream_type: Option<Box<str>>,
    pub log_tail: Option<Bytes>,
    /// How long it waited on its worker for a sandbox to start, if it had to.
    pub cold_start_us: Option<u32>,
    /// Set if the worker timed the run out. The dispatcher uses it to decide whether an event has used an attempt.
    pub timeout: Option<Timeout>,
    pub timing: WorkerTiming,
}

/// Where a run's time ran out. It travels as the handler's milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub enum Timeout {
    /// The sandbox was still initializing, so the handler never got the event.
    InInit,
    InHandler {
        after_ms: u32,
    },
}

impl From<u32> for Timeout {
    fn from(after_ms: u32) -> Self {
        if after_ms == 0 { Self::InInit } else { Self::InHandler { after_ms } }
    }
}

impl From<Timeout> for u32 {
    fn from(timeout: Timeout) -> Self {
        match timeout {
            Timeout::InInit => 0,
            Timeout::InHandler { after_ms } => after_ms,
        }
    }
}

/// Where an invoke's time on its worker went.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WorkerTiming {
    /// From its arrival to its answer. The other three are parts of this.
    pub total_us: u32,
    /// Waiting for a sandbox, other than for the two reasons below.
    pub queue_us: u32,
    /// Waiting while its sandbox's code was fetched.
    pub code_us: u32,
    /// Waiting while its sandbox was cloned or initialized.
    pub start_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    Success,
    /// The function's own doing: it threw, exited, timed out or failed its init.
    FunctionError,
    /// Our doing: the run was cut short, or we lost sight of it. It may have had effects, so it must not
    /// look like an error that SDKs retry.
    PlatformError,
}

impl Outcome {
    pub fn success(payload: Bytes) -> Self {
        Self {
            ending: Ending::Success,
            payload,
            is_streaming: false,
            stream_type: None,
            log_tail: None,
            cold_start_us: None,
            timeout: None,
            timing: WorkerTiming::default(),
        }
    }

    pub fn streaming(content_type: Bytes) -> Self {
        Self { is_streaming: true, ..Self::success(content_type) }
    }

    pub fn function_error(error_type: &str, message: &str) -> Self {
        Self::error(Ending::FunctionError, error_type, message)
    }

    pub fn timed_out(request_id: RequestId, timeout_s: u32) -> Self {
        let message = format!("RequestId: {request_id} Error: Task timed out after {timeout_s}.00 seconds");
        Self::function_error("Sandbox.Timedout", &message)
    }

    /// Records how long the handler had before this timeout.
    pub fn after(self, handler_time: Duration) -> Self {
        let after_ms = (handler_time.as_micros().div_ceil(1000) as u32).max(1);
        Self { timeout: Some(Timeout::InHandler { after_ms }), ..self }
    }

    /// The run may or may not have started or finished.
    pub fn unknown(reason: &str) -> Self {
        let message = format!("{reason}. The function may have run; check its effects before you retry.");
        Self::error(Ending::PlatformError, "Lanternfish.OutcomeUnknown", &message)
    }

    /// The run was within its function's limit, but was killed as it alone was too large for its worker.
    pub fn outgrew_worker() -> Self {
        Self::unknown("The function took more memory than its worker could give it")
    }

    /// Such a run would end in the same way again.
    pub fn has_outgrown_worker(&self) -> bool {
        self.ending == Ending::PlatformError && self.payload == Self::outgrew_worker().payload
    }

    /// A worker reports a timeout before the deadline, so its silence says nothing about the function.
    pub fn unanswered() -> Self {
        Self::unknown("Its worker had not answered by the deadline")
    }

    /// The status and message of an error that the platform wrote, rather than the function's runtime.
    pub fn platform_failure(&self) -> Option<(RunStatus, String)> {
        let error = self.small_error()?;
        let (error_type, message) = (error["errorType"].as_str()?, error["errorMessage"].as_str()?);
        let status = match error_type {
            "Sandbox.Timedout" => RunStatus::Timeout,
            "Runtime.ExitError"
            | "Runtime.OutOfMemory"
            | "Runtime.InvalidResponse"
            | "Function.ResponseSizeTooLarge"
            | "Lanternfish.TooManyProcesses"
            | "Lanternfish.OutcomeUnknown" => RunStatus::Error(error_type.into()),
            _ => return None,
        };
        Some((status, message.into()))
    }

    /// A failed init's outcome, as the answer to one of the invokes that waited for it.
    pub fn of_init_for(mut self, invocation: &Invocation) -> Self {
        if let (Some((_, message)), Some(mut error)) = (self.platform_failure(), self.small_error()) {
            error["errorMessage"] = format!("RequestId: {} Error: {message}", invocation.request_id).into();
            self.payload = error.to_string().into();
        }
        Self { log_tail: self.log_tail.filter(|_| invocation.wants_log_tail), ..self }
    }

    /// The platform's own errors are all small, and a tenant's may be too large to parse on an event loop.
    fn small_error(&self) -> Option<serde_json::Value> {
        const MAX_BYTES: usize = 1024;
        (self.ending != Ending::Success && self.payload.len() <= MAX_BYTES)
            .then(|| serde_json::from_slice(&self.payload).ok())?
    }

    fn error(ending: Ending, error_type: &str, message: &str) -> Self {
        let body = serde_json::json!({ "errorType": error_type, "errorMessage": message });
        Self { ending, ..Self::success(body.to_string().into()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    pub version: VersionNumber,
    pub outcome: Outcome,
}

/// The handler provably never saw this invoke, so it is safe to send again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum InvokeError {
    #[error("the function, version or alias does not exist")]
    NotFound,
    /// 403.
    #[error("the access key has been revoked")]
    KeyRevoked,
    /// 403.
    #[error("the function URL has been deleted, or is no longer public")]
    UrlClosed,
    /// 403.
    #[error("the account has been suspended by the operator")]
    TenantSuspended,
    /// 429.
    #[error("all of the function's reserved concurrency is in use; retry later or reserve more")]
    FunctionAtLimit,
    /// 429.
    #[error("all of the account's unreserved concurrency is in use; retry later or ask for more")]
    TenantAtLimit,
    /// 503.
    #[error(
        "no host has the room or the cores for another run; retry later, or ask the operator to add workers"
    )]
    OutOfCapacity,
    /// 503.
    #[error("hosts that are silent, or were left in a move, may be using the rest of the limit; retry later")]
    HostsSilent,
    /// 503.
    #[error("the function's code can't be fetched just now; retry later")]
    CodeUnavailable,
    /// 503.
    #[error("no sandbox could be reached in time; retry later")]
    Unavailable,
    /// 503.
    #[error("the account is sending more than its share of what its partition can serve; retry later")]
    Overloaded,
    /// 503, unless the front-end can learn the new settings.
    #[error("the function URL's settings have just changed; retry")]
    UrlChanged,
    /// 400.
    #[error(
        "The function has already run 16 times in this chain of invokes, which looks like a loop. \
         PutFunctionRecursionConfig can allow that."
    )]
    RecursiveLoop,
    /// 503.
    #[error("the account's roles have just changed; retry")]
    RightsChanged,
}

impl InvokeError {
    /// Whether it is a failure of ours, which is answered with 503.
    pub fn is_our_fault(self) -> bool {
        matches!(
            self,
            Self::OutOfCapacity
                | Self::HostsSilent
                | Self::CodeUnavailable
                | Self::Unavailable
                | Self::Overloaded
                | Self::RightsChanged
        )
    }
}
