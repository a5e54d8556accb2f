//! Priming: a template's handler is invoked with an event that the tenant supplies, before the template is cloned.
//!
//! The imports, caches and compiled code of a first invoke are then shared by all clones. The calls are ordinary invokes,
//! so they cover every style of handler and have the usual limits. `journal/priming.md` has the reasons for these rules.

use std::fs::File;
use std::io::{self, Read};
use std::mem::replace;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use model::{Ending, Invocation, LogContent, Outcome, PRIMING_EVENT_FILE, RequestId, limits};
use rustix::fs::{Mode, OFlags};
use serde::de::IgnoredAny;

use super::TemplateError;
use crate::sandbox::tenant_phrase;
use crate::{Sandbox, StartError};

/// Python specializes its bytecode, and V8 compiles its own, only for functions that have run several times.
const MAX_CALLS: u32 = 30;
/// No call begins later than this after the first, because a burst may be waiting for the template.
const TIME_BUDGET: Duration = Duration::from_secs(1);
/// A larger error is not parsed, because that would stall the worker's event loop.
const MAX_PARSED_ERROR_BYTES: usize = 64 << 10;

/// Returns the package's priming event if it has one. An error is a phrase for the tenant.
pub(super) async fn read_event(code: &Path) -> Result<Option<Bytes>, String> {
    let path = code.join(PRIMING_EVENT_FILE);
    let read = move || {
        // A link would be followed on this machine, not in the sandbox.
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = match rustix::fs::open(&path, flags, Mode::empty()) {
            Err(rustix::io::Errno::NOENT) => return Ok(None),
            Err(rustix::io::Errno::LOOP) => anyhow::bail!("it is a link"),
            file => File::from(file.map_err(io::Error::from)?),
        };
        let mut event = Vec::new();
        file.take(limits::SYNC_REQUEST_BYTES as u64 + 1).read_to_end(&mut event)?;
        ensure!(event.len() <= limits::SYNC_REQUEST_BYTES, "it is larger than an invoke's payload may be");
        let event = model::decode_text(&event)?;
        ensure!(event.len() <= limits::SYNC_REQUEST_BYTES, "it is too large in UTF-8");
        serde_json::from_str::<IgnoredAny>(&event)?;
        Ok(Some(event.into()))
    };
    let event = tokio::task::spawn_blocking(read).await.unwrap_or_else(|error| Err(error.into()));
    event.map_err(|error| format!("{PRIMING_EVENT_FILE} can't be read as JSON ({error})"))
}

/// Invokes a template that has imported its handler, and then tells it to finish its init. Returns a line for the log.
/// Any call that fails is an error, because every clone would inherit what it left, such as a cached failure or a full `/tmp`.
pub(super) async fn prime(template: &mut Sandbox, event: Bytes) -> Result<String, StartError> {
    let began = linux::now();
    let log = template.log_writer().clone();
    let timeout_s = template.timeout_s.min(limits::INIT_TIMEOUT.as_secs() as u32);
    let function_timeout_s = replace(&mut template.timeout_s, timeout_s);

    let mut calls = 0;
    while calls < MAX_CALLS && linux::now() - began < TIME_BUDGET {
        // One call's output is enough to debug with. No call is reported, because reports count as the function's invokes.
        let is_first = calls == 0;
        *template.log_writer() =
            log.filtered(move |content| is_first && matches!(content, LogContent::Text { .. }));
        let invocation =
            Invocation { request_id: RequestId::random(), payload: event.clone(), ..Invocation::default() };
        let outcome =
            template.invoke(&invocation, linux::now() + Duration::from_secs(timeout_s.into())).await;
        let outcome = outcome.outcome().unwrap_or_else(|| Outcome::unknown("Its worker was held up"));
        calls += 1;
        if outcome.ending != Ending::Success || !template.is_usable() {
            return Err(StartError::Init(outcome));
        }
    }

    template.timeout_s = function_timeout_s;
    *template.log_writer() = log;
    let took_ms = (linux::now() - began).as_millis();
    template.resume_init().await;
    Ok(format!("Primed with {PRIMING_EVENT_FILE} in {took_ms} ms. Only call 1 of {calls} was logged."))
}

/// Says why a template that was being primed has failed, unless the platform is at fault.
pub(super) fn explain(error: TemplateError) -> Result<String, TemplateError> {
    match error {
        TemplateError::NotCloneable(reason) => Ok(format!("priming would have prevented cloning: {reason}")),
        TemplateError::Start(StartError::Init(outcome)) if outcome.ending != Ending::PlatformError => {
            Ok(format!("priming failed ({})", describe(&outcome)))
        }
        error => Err(error),
    }
}

fn describe(failure: &Outcome) -> String {
    let payload = Some(&failure.payload).filter(|payload| payload.len() <= MAX_PARSED_ERROR_BYTES);
    let error: Option<serde_json::Value> = payload.and_then(|payload| serde_json::from_slice(payload).ok());
    let field = |name| error.as_ref()?[name].as_str();
    match field("errorType").zip(field("errorMessage")) {
        Some((kind, message)) => tenant_phrase(format!("{kind}: {message}").as_bytes()),
        None => "see the function's log".into(),
    }
}
