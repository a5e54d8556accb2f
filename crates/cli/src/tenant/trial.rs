//! Starts one sandbox of a new version before its alias moves, so that code which can't load never goes live.
//! That runs its init and not its handler, whose effects we can't know.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use http::Method;
use protocol::InitCheck;
use serde::Deserialize;
use serde_json::{Value, json};

use super::lambda::Configuration;
use crate::api::{Api, Refusal};

const MIN_INIT_TIMEOUT_S: u32 = 10;
/// For a worker to fetch the code and unpack the runtime.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than an owner holds a version back after a start that failed.
const ROOM_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SHOWN_LINES: usize = 20;

pub enum Trial {
    Started,
    /// With the end of what the init logged.
    Failed(String),
    /// For this reason, it is not known whether the version starts.
    Unknown(&'static str),
}

#[derive(Deserialize)]
struct Progress {
    state: InitCheck,
    unix_ms: u64,
}

pub async fn run(api: &Api, version: &Configuration) -> Result<Trial> {
    let since_ms = OnceCell::new();
    // A group that functions share can't be read, and each one's default group has its lines.
    let groups = BTreeSet::from([
        format!("/aws/lambda/{}", version.function_name),
        version.logging_config.log_group.clone(),
    ]);
    // The log only ends the wait early. While it can't be read, a failure is found by the deadline.
    let failed = async {
        loop {
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
            let Some(&since_ms) = since_ms.get() else { continue };
            for group in &groups {
                if let Ok(Some(output)) = failed_init(api, version, group, since_ms).await {
                    return Trial::Failed(output);
                }
            }
        }
    };
    let init_timeout = Duration::from_secs(version.timeout.max(MIN_INIT_TIMEOUT_S).into());
    tokio::select! {
        trial = start(api, version, &since_ms) => trial,
        trial = failed => Ok(trial),
        () = tokio::time::sleep(init_timeout + PREPARATION_TIMEOUT) => Ok(Trial::Unknown("no sandbox of it started in time")),
    }
}

/// Asks until a sandbox has started, or none may. Sets `since_ms` to the cluster's time at its first answer.
async fn start(api: &Api, version: &Configuration, since_ms: &OnceCell<u64>) -> Result<Trial> {
    let path = format!("/lanternfish/v1/functions/{}:{}/init-check", version.function_name, version.version);
    let (mut interval, mut had_room, mut full_since) = (FIRST_POLL_INTERVAL, false, None);
    loop {
        let state = match api.call(Method::POST, &path, &json!({})).await {
            Ok(Progress { state, unix_ms }) => {
                since_ms.get_or_init(|| unix_ms);
                state
            }
            Err(error) if Refusal::is_final(&error) => return Err(error),
            Err(_) => InitCheck::Pending,
        };
        match state {
            InitCheck::Succeeded => return Ok(Trial::Started),
            InitCheck::Stopped => return Ok(Trial::Unknown("the function's concurrency is 0")),
            // A sandbox that was starting and is gone may have failed.
            InitCheck::NoRoom if !had_room => {
                if full_since.get_or_insert_with(Instant::now).elapsed() > ROOM_TIMEOUT {
                    return Ok(Trial::Unknown("the account or the cluster has no room for another sandbox"));
                }
            }
            InitCheck::Starting => had_room = true,
            InitCheck::NoRoom | InitCheck::Pending => full_since = None,
        }
        tokio::time::sleep(interval).await;
        interval = (interval * 5 / 4).min(MAX_POLL_INTERVAL);
    }
}

/// What a sandbox of this version logged, if its init has failed.
async fn failed_init(
    api: &Api,
    version: &Configuration,
    group: &str,
    since_ms: u64,
) -> Result<Option<String>> {
    let read = async |mut query: Value| {
        query["logGroupName"] = group.into();
        query["startTime"] = since_ms.into();
        let mut page = api.call_logs("FilterLogEvents", &query).await?;
        anyhow::Ok(serde_json::from_value::<Vec<Value>>(page["events"].take())?)
    };
    let of_version = format!("[{}]", version.version);
    let is_ours =
        |event: &&Value| event["logStreamName"].as_str().is_some_and(|name| name.contains(&of_version));
    for report in ["\"INIT_REPORT\"", "\"platform.initReport\""] {
        if let Some(event) =
            read(json!({ "filterPattern": report })).await?.iter().filter(is_init_report).find(is_ours)
        {
            let events = read(json!({ "logStreamNames": [event["logStreamName"]] })).await?;
            let lines: Vec<_> =
                events.iter().filter_map(|event| event["message"].as_str()).map(str::trim_end).collect();
            return Ok(Some(lines[lines.len().saturating_sub(MAX_SHOWN_LINES)..].join("\n")));
        }
    }
    Ok(None)
}

/// The function's own lines may have the same words.
fn is_init_report(event: &&Value) -> bool {
    let message = event["message"].as_str().unwrap_or_default();
    message.starts_with("INIT_REPORT Init Duration: ")
        || serde_json::from_str::<Value>(message).is_ok_and(|it| it["type"] == "platform.initReport")
}
