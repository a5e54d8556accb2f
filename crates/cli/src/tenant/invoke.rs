//! `lanternfish invoke`

use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use http::Request;
use serde_json::{Value, json};

use super::lambda::{FUNCTIONS, Target};
use crate::api::Api;
use crate::files;
use crate::output::{Output, say};

#[derive(Args)]
pub struct Invoke {
    /// NAME, NAME:ALIAS or NAME:VERSION. By default, the alias in ./lanternfish.toml
    function: Option<Target>,
    /// The event: JSON, @FILE, or - for standard input
    #[arg(long, short, default_value = "{}")]
    data: String,
    /// Queue the event, and don't wait for the run
    #[arg(long)]
    queue: bool,
    /// Show the end of what the handler printed, on standard error
    #[arg(long, conflicts_with = "queue")]
    logs: bool,
    #[command(flatten)]
    output: Output,
}

/// The invoke went through, but the function failed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct FunctionFailed(String);

impl Invoke {
    pub async fn run(self) -> Result<()> {
        let target = Target::or_project(self.function)?;
        let event = match self.data.strip_prefix('@') {
            Some(path) => files::read(Path::new(path))?,
            None if self.data == "-" => io::read_to_string(io::stdin())?,
            None => self.data,
        };
        let request = Request::post(format!("{FUNCTIONS}/{target}/invocations"))
            .header("x-amz-invocation-type", if self.queue { "Event" } else { "RequestResponse" })
            .header("x-amz-log-type", if self.logs { "Tail" } else { "None" });
        let answer = Api::from_environment()?.send(request.body(event.into())?).await?;

        let header = |name| answer.headers().get(name).and_then(|value| value.to_str().ok());
        let request_id = header("x-amzn-requestid").unwrap_or_default();
        if self.queue {
            return self.output.print(&json!({ "request_id": request_id }), || say!("Queued {request_id}."));
        }
        if let Some(tail) = header("x-amz-log-result") {
            eprintln!("{}", String::from_utf8_lossy(&BASE64_STANDARD.decode(tail)?).trim_end());
        }
        let text = String::from_utf8_lossy(answer.body());
        let result = serde_json::from_str(&text).unwrap_or_else(|_| json!(text));
        let (version, failed) = (header("x-amz-executed-version"), header("x-amz-function-error").is_some());
        let field = if failed { "error" } else { "result" };
        self.output.print(
            &json!({ "request_id": request_id, "version": version, field: result }),
            || match (failed, io::stdout().is_terminal()) {
                (true, _) => {}
                (false, true) => say!("{result:#}"),
                (false, false) => say!("{text}"),
            },
        )?;
        ensure!(!failed, FunctionFailed(explain(&result, &target, request_id)));
        Ok(())
    }
}

fn explain(error: &Value, target: &Target, request_id: &str) -> String {
    let mut lines = vec![match (error["errorType"].as_str(), error["errorMessage"].as_str()) {
        (Some(kind), Some(message)) => format!("{target} failed with {kind}: {message}"),
        _ => format!("{target} failed with {error}"),
    }];
    // Python's frames are text, Node's too but under another name, and Go's are objects.
    for frame in error["stackTrace"].as_array().or(error["trace"].as_array()).into_iter().flatten() {
        let text = |field: &str| frame[field].as_str().unwrap_or("?");
        lines.push(match frame.as_str() {
            Some(frame) => frame.trim_end().into(),
            None => format!("  at {} ({}:{})", text("label"), text("path"), frame["line"]),
        });
    }
    lines.push(format!("What it printed: lanternfish logs {} --request-id {request_id}", target.function));
    lines.join("\n")
}
