//! Deletes the oldest lines of a tenant that is over its quota, so that its flood can't push other
//! tenants' lines out of the store.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use model::{LogId, LogLine};
use serde_json::json;
use tokio::time::{Instant, sleep};
use wire::unix_ms;

use super::sink::{BATCH_BYTES, Batch};
use crate::nats::servers::{Server, within};
use crate::nats::session::Session;

const PATIENCE: Duration = Duration::from_secs(30);

pub async fn enforce(server: &Server, quota: u64) {
    let mut counted_at = 0;
    loop {
        let (session, started) = (server.session().await, Instant::now());
        let round = async {
            // Counting takes a while with many tenants, so wait until one can have added much.
            let extent = session.extent("LOGS").await?;
            if extent.bytes > quota && extent.last.abs_diff(counted_at) > quota / 8 / BATCH_BYTES as u64 {
                cut_back(&session, quota).await?;
                counted_at = extent.last;
            }
            Ok(())
        };
        if let Err(error) = within(PATIENCE, round).await {
            tracing::warn!(store = %server.name, "can't enforce the log quota: {error:#}");
        }
        // However many functions there are, this keeps the server busy for a small part of the time.
        sleep((started.elapsed() * 20).clamp(Duration::from_secs(1), PATIENCE)).await;
    }
}

#[derive(Default)]
struct Usage<'a> {
    batches: u64,
    bytes: u64,
    /// Bytes and name.
    loudest_function: (u64, &'a str),
}

async fn cut_back(session: &Session, quota: u64) -> Result<()> {
    let subjects = session.subjects("LOGS", "log.>").await?;
    let mut tenants = BTreeMap::<_, Usage>::new();
    for (subject, batches) in &subjects {
        let ["log", log, function, size] = subject.split('.').collect::<Vec<_>>()[..] else { continue };
        // A worker can write anything here, and a wildcard would have us purge every tenant's lines.
        let Ok(log) = log.parse::<LogId>() else { continue };
        let (usage, bytes) =
            (tenants.entry(log).or_default(), batches * u64::from(size.parse::<u32>().unwrap_or(0)));
        usage.batches += batches;
        usage.bytes += bytes;
        usage.loudest_function = usage.loudest_function.max((bytes, function));
    }
    for (log, usage) in tenants.into_iter().filter(|(_, usage)| usage.bytes > quota) {
        // A little under, so that there is room for the notice and the next lines.
        let keep = (quota * 7 / 8 / usage.bytes.div_ceil(usage.batches)).max(1);
        session.purge("LOGS", json!({ "filter": format!("log.{log}.>"), "keep": keep })).await?;
        let (subject, notice) = notice(quota).message(&format!("log.{log}.{}", usage.loudest_function.1));
        session.append(subject, notice).await?;
    }
    Ok(())
}

/// Those of one minute have one ID, so that readers show them once, whichever servers hold them.
fn notice(quota: u64) -> Batch {
    let (now, quota_mb) = (unix_ms(), quota >> 20);
    let message =
        format!("[lanternfish] your oldest lines were deleted: your logs are limited to {quota_mb} MB");
    Batch { sent_ms: now, id: now / 60_000, lines: vec![LogLine { unix_ms: now, request_id: None, message }] }
}
