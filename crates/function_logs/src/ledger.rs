//! What a shard remembers besides lines: which batches it has, so that a resend counts once, and how much each
//! function has stored today. Each segment carries its own part, so the two are saved together or not at all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use model::{LogContent, LogEntry, LogId, LogStream, RequestId};
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Source};
use crate::shard::Position;

const MS_PER_DAY: u64 = 86_400_000;
/// Each start of a worker begins two spans. The least recently used go.
pub const MAX_SPANS_PER_SOURCE: usize = 256;
/// A function's first batch of a day costs this much more, which bounds the number of functions in a ledger.
const FUNCTION_BYTES: u64 = 1 << 10;
/// Beyond its tenant's quota, a function may go on while it has stored less than this fraction of the unused reserve.
const RESERVE_DIVISOR: u64 = 16;
/// So many runs of a function get a notice of their own in one segment. Notices are outside the quota.
const MAX_NAMED_RUNS: usize = 4;
pub const OVER_QUOTA: &str =
    "lines were dropped: your account has used its daily log quota, which starts again at 00:00 UTC";
const REPORTS_OVER_QUOTA: &str =
    "more runs succeeded without printing anything. Their reports were not kept: the daily quota is used up";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Whether this covers all earlier segments too.
    pub is_checkpoint: bool,
    spans: BTreeMap<Source, Vec<Span>>,
    /// Since 1970.
    day: u64,
    /// By log, and by whether it is of routine reports.
    usage: BTreeMap<(LogId, bool), Usage>,
}

/// Consecutive numbers of batches. Both ends are included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Span {
    first: u64,
    last: u64,
    extended_at: Position,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Usage {
    bytes: u64,
    functions: BTreeMap<String, u64>,
}

/// The log and function against whose quota a batch counts.
pub type Payer<'a> = (LogId, &'a str);

/// Functions whose printed lines were refused.
pub type OverQuota = BTreeSet<(LogId, String)>;

impl Ledger {
    pub fn has(&self, batch: &Batch) -> bool {
        let mut spans = self.spans.get(&batch.source).into_iter().flatten();
        spans.any(|span| (span.first..=span.last).contains(&batch.number))
    }

    /// Once a tenant has stored `quota` bytes in a day, a reserve as large is left for its quiet functions.
    pub fn admits(&self, batch: &Batch, (log, function): Payer, quota: u64) -> bool {
        let is_counted = batch.source != Source::MIGRATION && day_of(batch) == self.day;
        self.usage.get(&(log, batch.is_reports)).filter(|_| is_counted).is_none_or(|usage| {
            let own = usage.functions.get(function).copied().unwrap_or(0);
            usage.bytes < quota || own < quota.saturating_mul(2).saturating_sub(usage.bytes) / RESERVE_DIVISOR
        })
    }

    pub fn mark(&mut self, batch: &Batch) {
        if batch.source != Source::MIGRATION {
            let span = Span { first: batch.number, last: batch.number, extended_at: batch.position };
            self.add_span(batch.source, span);
        }
    }

    pub fn charge(&mut self, batch: &Batch, (log, function): Payer) {
        if batch.source != Source::MIGRATION {
            self.add_usage(day_of(batch), (log, batch.is_reports), function, batch.bytes() as u64);
        }
    }

    /// Adds the ledger of the next segment.
    pub fn extend(&mut self, next: &Self) {
        if next.is_checkpoint {
            return self.clone_from(next);
        }
        for (source, spans) in &next.spans {
            spans.iter().for_each(|span| self.add_span(*source, *span));
        }
        for (account, usage) in &next.usage {
            usage.functions.iter().for_each(|(name, bytes)| self.add_usage(next.day, *account, name, *bytes));
        }
    }

    pub fn forget_until(&mut self, expired: Position) {
        self.spans.values_mut().for_each(|spans| spans.retain(|span| span.extended_at > expired));
        self.spans.retain(|_, spans| !spans.is_empty());
    }

    fn add_span(&mut self, source: Source, mut new: Span) {
        let spans = self.spans.entry(source).or_default();
        spans.retain(|old| {
            let is_apart = old.last.saturating_add(1) < new.first || new.last.saturating_add(1) < old.first;
            if !is_apart {
                (new.first, new.last) = (new.first.min(old.first), new.last.max(old.last));
                new.extended_at = new.extended_at.max(old.extended_at);
            }
            is_apart
        });
        spans.push(new);
        if spans.len() > MAX_SPANS_PER_SOURCE {
            spans.sort_by_key(|span| Reverse(span.extended_at));
            spans.pop();
        }
    }

    fn add_usage(&mut self, day: u64, account: (LogId, bool), function: &str, bytes: u64) {
        if day > self.day {
            (self.day, self.usage) = (day, BTreeMap::new());
        }
        let usage = self.usage.entry(account).or_default();
        usage.bytes += bytes;
        if let Some(own) = usage.functions.get_mut(function) {
            *own += bytes;
        } else {
            usage.functions.insert(function.to_owned(), bytes);
            usage.bytes += FUNCTION_BYTES;
        }
    }
}

fn day_of(batch: &Batch) -> u64 {
    batch.position.unix_ms() / MS_PER_DAY
}

/// Counts of one function's dropped lines, by run and sandbox, so that a read of either has the notice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Dropped(BTreeMap<Run, u64>);

type Run = (Option<RequestId>, Option<LogStream>);

impl Dropped {
    pub fn count(&mut self, entry: &LogEntry, max_named_runs: usize) {
        let max_named_runs = if entry.is_routine_report() { 0 } else { max_named_runs };
        self.add((entry.request_id, entry.stream), lines_in(entry), max_named_runs);
    }

    pub fn extend(&mut self, other: Self, max_named_runs: usize) {
        other.0.into_iter().for_each(|(run, lines)| self.add(run, lines, max_named_runs));
    }

    fn add(&mut self, run: Run, lines: u64, max_named_runs: usize) {
        let is_named = self.0.len() < max_named_runs || self.0.contains_key(&run);
        *self.0.entry(if is_named { run } else { (None, None) }).or_default() += lines;
    }

    /// `reason` follows each count.
    pub fn into_notices(self, unix_ms: u64, reason: &str) -> impl Iterator<Item = LogEntry> {
        self.0.into_iter().map(move |((request_id, stream), count)| LogEntry {
            request_id,
            stream,
            ..LogEntry::notice(unix_ms, &format!("{count} {reason}"))
        })
    }
}

/// An earlier notice of dropped lines stands for those lines, so that its count is not lost when it is dropped in turn.
fn lines_in(entry: &LogEntry) -> u64 {
    let LogContent::Text { text, .. } = &entry.content else { return 1 };
    let count = text.strip_prefix("[lanternfish] ").and_then(|text| text.split_once(' '));
    count.and_then(|(count, _)| count.parse::<u32>().ok()).map_or(1, u64::from)
}

/// What is stored in place of batches that are over the quota: one batch of notices for each function.
pub fn notices_instead_of(mut refused: Vec<Batch>) -> Vec<Batch> {
    fn account(batch: &Batch) -> (LogId, &str, bool) {
        (batch.log, &batch.function, batch.is_reports)
    }
    refused.sort_by(|a, b| account(a).cmp(&account(b)));
    let notices = |batches: &[Batch]| {
        let (mut dropped, mut lines, last) = (Dropped::default(), 0, &batches[batches.len() - 1]);
        for entry in batches.iter().flat_map(Batch::entries) {
            dropped.count(&entry, MAX_NAMED_RUNS);
            lines += if last.is_reports { 0 } else { lines_in(&entry) };
        }
        metrics::counter!("lanternfish_log_lines_over_quota_total").increment(lines);
        let reason = if last.is_reports { REPORTS_OVER_QUOTA } else { OVER_QUOTA };
        let notices = Vec::from_iter(dropped.into_notices(last.times.last_ms, reason));
        let batch = Batch::new(last.log, &last.function, last.number, &notices);
        Batch { source: last.source, position: last.position, is_reports: last.is_reports, ..batch }
    };
    refused.chunk_by(|a, b| account(a) == account(b)).map(notices).collect()
}
