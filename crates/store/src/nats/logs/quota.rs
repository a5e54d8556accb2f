//! Deletes the oldest lines of a tenant that is over its quota, or over its fair share of a store that is
//! filling up. A full stream deletes its oldest lines whoever printed them, so this keeps it from getting full.
//! A tenant's routine reports are counted and trimmed as a log of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use model::{LogEntry, LogId, Settings};
use serde_json::json;
use tokio::time::{Instant, sleep};
use wire::unix_ms;

use super::batch::{BATCH_BYTES, Batch, REPORTS_SUFFIX};
use crate::nats::report_failure;
use crate::nats::servers::{Server, within};
use crate::nats::session::{Extent, Session};

const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COUNT_INTERVAL: Duration = Duration::from_secs(30);

/// In bytes.
#[derive(Clone, Copy)]
pub struct LogLimits {
    per_tenant: u64,
    /// What the stream is trimmed to. The rest of it takes what arrives between two rounds.
    all_tenants: u64,
}

impl LogLimits {
    pub fn new(settings: &Settings) -> Self {
        Self { per_tenant: settings.log_quota_mb << 20, all_tenants: (settings.log_store_mb << 20) / 4 * 3 }
    }

    fn smaller(self) -> u64 {
        self.per_tenant.min(self.all_tenants)
    }
}

pub async fn enforce(server: &Server, limits: LogLimits) {
    let (mut within_limits_at, mut bytes_then, mut next_count) = (None, 0, Instant::now());
    loop {
        let (session, started) = (server.session().await, Instant::now());
        let round = async {
            // Counting takes a while with many tenants. So it waits until a tenant can have added much, and keeps the
            // server busy for a small part of the time, unless the stream is growing fast.
            let Extent { last, bytes, .. } = within(TIMEOUT, session.extent("LOGS")).await?;
            let much = limits.smaller() / 8 / BATCH_BYTES as u64;
            let is_due =
                started >= next_count && within_limits_at.is_none_or(|then| last.abs_diff(then) > much);
            if bytes > limits.smaller() && (is_due || bytes > bytes_then + limits.all_tenants / 16) {
                let trimmed = trim(server, &session, limits, bytes).await?;
                // Sizes are estimates, so after a trim the next round counts again.
                (within_limits_at, bytes_then) = ((!trimmed).then_some(last), bytes);
                next_count = Instant::now() + (started.elapsed() * 20).min(MAX_COUNT_INTERVAL);
            }
            anyhow::Ok(())
        };
        if let Err(error) = round.await {
            report_failure("trim_logs", &server.name, &error);
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[derive(Default)]
struct Usage<'a> {
    batches: u64,
    /// An estimate, since subjects round sizes up to a power of two.
    bytes: u64,
    /// Bytes and name.
    loudest_function: (u64, &'a str),
}

/// Returns whether any tenant was over its limit.
async fn trim(server: &Server, session: &Session, limits: LogLimits, stream_bytes: u64) -> Result<bool> {
    let subjects = within(TIMEOUT, session.subjects("LOGS", "log.>")).await?;
    let mut tenants = Vec::from_iter(usage_by_tenant(&subjects));
    tenants.sort_unstable_by_key(|(_, usage)| usage.bytes);
    let sizes: Vec<_> = tenants.iter().map(|(_, usage)| usage.bytes).collect();
    let share = fair_share(&sizes, limits.all_tenants as f64 / stream_bytes as f64);
    let limit = limits.per_tenant.min(share.max(BATCH_BYTES as u64));
    tenants.retain(|(_, usage)| usage.bytes > limit);
    for ((log, is_reports), usage) in tenants.iter().rev() {
        let delete_oldest = async {
            // A little under, so that there is room for the notice and the next lines.
            let keep = (limit * 7 / 8 / usage.bytes.div_ceil(usage.batches)).max(1);
            let suffix = if *is_reports { REPORTS_SUFFIX } else { "" };
            session
                .purge("LOGS", json!({ "filter": format!("log.{log}.*.*{suffix}"), "keep": keep }))
                .await?;
            if *is_reports {
                return Ok(());
            }
            let (subject, notice) = notice(limit).message(&format!("log.{log}.{}", usage.loudest_function.1));
            session.append(subject, notice).await.map(drop)
        };
        // One tenant's failure must not leave the others untrimmed.
        match within(TIMEOUT, delete_oldest).await {
            Err(error) if !session.is_open() => return Err(error),
            Err(error) => report_failure("trim_logs", &server.name, &error),
            Ok(()) => {}
        }
    }
    Ok(!tenants.is_empty())
}

/// By log, and by whether it is the routine reports of that log.
fn usage_by_tenant(subjects: &BTreeMap<String, u64>) -> BTreeMap<(LogId, bool), Usage<'_>> {
    let mut tenants = BTreeMap::<_, Usage>::new();
    for (subject, batches) in subjects {
        let reports = subject.strip_suffix(REPORTS_SUFFIX);
        let subject = reports.unwrap_or(subject);
        let ["log", log, function, size] = subject.split('.').collect::<Vec<_>>()[..] else { continue };
        // A worker can write anything here, and a wildcard would have us purge every tenant's lines.
        let Ok(log) = log.parse::<LogId>() else { continue };
        let (usage, bytes) = (
            tenants.entry((log, reports.is_some())).or_default(),
            batches * u64::from(size.parse::<u32>().unwrap_or(0)),
        );
        usage.batches += batches;
        usage.bytes += bytes;
        usage.loudest_function = usage.loudest_function.max((bytes, function));
    }
    tenants
}

/// The max-min fair share: the size to which the largest of `ascending` must be cut to leave `fraction` of their sum.
fn fair_share(ascending: &[u64], fraction: f64) -> u64 {
    let mut room = (ascending.iter().sum::<u64>() as f64 * fraction) as u64;
    for (index, &size) in ascending.iter().enumerate() {
        let share = room / (ascending.len() - index) as u64;
        if size > share {
            return share;
        }
        room -= size;
    }
    u64::MAX
}

/// Those of one minute have one ID, so that readers show them once, whichever servers hold them.
fn notice(limit: u64) -> Batch {
    let (now, limit_mb) = (unix_ms(), limit.div_ceil(1 << 20));
    let message = format!("your oldest lines were deleted: your logs are limited to {limit_mb} MB");
    Batch { sent_ms: now, id: now / 60_000, entries: vec![LogEntry::notice(now, &message)] }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_logs_are_cut_and_all_to_one_size() {
        assert_eq!(fair_share(&[10, 90, 300, 600], 0.5), 200);
        assert_eq!(fair_share(&[10, 90, 300, 600], 0.9), 500);
        assert_eq!(fair_share(&[10, 90, 300, 600], 1.5), u64::MAX);
    }
}
