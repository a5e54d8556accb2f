//! Which lines a read wants.

use anyhow::Result;
use memchr::memmem;
use model::{LogContent, LogEntry, LogId, LogLine, MAX_CLOCK_SKEW_MS, RequestId, stream_name};
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Times};
use crate::chain::Chain;
use crate::limits::GroupLimits;
use crate::pruning::ERASED;
use crate::{LogCursor, LogPattern, Position};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogQuery {
    pub log: LogId,
    pub function: String,
    /// Both ends are included.
    pub from_ms: Option<u64>,
    pub until_ms: Option<u64>,
    pub request_id: Option<RequestId>,
    /// Prefixes of the names of the streams to read. If there are none, all are read.
    pub streams: Vec<String>,
    /// A [`LogPattern`].
    pub pattern: String,
    /// Plain text that a line's message, level or request ID must contain, in any case.
    pub search: String,
    /// Whether to include the platform's START, END and REPORT lines.
    pub with_reports: bool,
    /// The most lines in a page.
    pub limit: Option<usize>,
    /// Whether the page has the last lines that match, or those before the cursor, rather than the first or those after it.
    pub is_backward: bool,
    pub cursor: Option<LogCursor>,
    /// For following a log: leaves out what had been stored by then.
    pub arrived_since: Position,
    #[serde(default)]
    pub groups: GroupLimits,
    /// More functions of the same log, whose lines are read with the first's.
    #[serde(default)]
    pub also: Vec<(String, GroupLimits)>,
}

impl LogQuery {
    pub fn functions(&self) -> impl Iterator<Item = (&str, &GroupLimits)> {
        let also = self.also.iter().map(|(function, limits)| (function.as_str(), limits));
        std::iter::once((self.function.as_str(), &self.groups)).chain(also)
    }
}

/// A query, ready to be applied.
pub struct Filter {
    pub query: LogQuery,
    pub times: Times,
    /// All of the read's lines that were stored up to here have ended.
    pub floor: Position,
    /// What was stored up to here is past the cluster's retention.
    past: Position,
    pattern: LogPattern,
    search: String,
}

impl Filter {
    /// `horizon` is that of the cluster's retention.
    pub fn new(query: LogQuery, chain: &Chain, horizon: Position) -> Result<Self> {
        let kept = query.functions().filter_map(|(_, limits)| limits.notices.oldest_kept_ms);
        let kept = kept.map(|unix_ms| Position::at(unix_ms.saturating_sub(2 * MAX_CLOCK_SKEW_MS)));
        let (floor, past) = (chain.floor_at(kept.fold(horizon, Ord::min)), chain.floor_at(horizon));
        let times =
            Times { first_ms: query.from_ms.unwrap_or(0), last_ms: query.until_ms.unwrap_or(u64::MAX) };
        Ok(Self {
            pattern: query.pattern.parse()?,
            search: query.search.to_lowercase(),
            times,
            floor,
            past,
            query,
        })
    }

    /// False if encoded entries certainly have no line of the wanted request.
    pub fn may_be_in(&self, encoded: &[u8]) -> bool {
        self.query.request_id.is_none_or(|id| memmem::find(encoded, &crate::batch::encode(&id)).is_some())
    }

    /// The lines that match, each with its place in the batch.
    pub fn lines_in(&self, batch: &Batch) -> impl Iterator<Item = (u64, LogLine)> {
        let limits = self.query.functions().find(|(function, _)| *function == batch.function);
        let is_within_limits = move |line: &LogLine| {
            limits.is_some_and(|(_, it)| {
                batch.time_for_limits(line.unix_ms) >= it.of(line.stream).oldest(batch.position <= self.past)
            })
        };
        let is_wanted = batch.log == self.query.log
            && limits.is_some()
            && (self.query.with_reports || !batch.is_reports)
            && batch.position > self.query.arrived_since
            && batch.times.overlaps(self.times)
            && self.may_be_in(&batch.entries);
        let entries = if is_wanted { batch.entries() } else { Vec::new() };
        let mut last_stream = None;
        let wanted = entries.into_iter().enumerate().filter(move |(_, entry)| {
            // Naming a stream is slow, and neighbouring entries are mostly of one.
            last_stream.take_if(|(stream, _)| *stream != entry.stream);
            self.may_match(entry)
                && last_stream.get_or_insert_with(|| (entry.stream, self.has_stream_of(entry))).1
        });
        let lines = wanted
            .flat_map(|(number, entry)| ((number * LogEntry::MAX_LINES) as u64..).zip(entry.into_lines()));
        lines.filter(move |(_, line)| is_within_limits(line) && self.matches(line))
    }

    fn may_match(&self, entry: &LogEntry) -> bool {
        *entry != ERASED
            && (self.query.with_reports || matches!(entry.content, LogContent::Text { .. }))
            && self.query.request_id.is_none_or(|id| entry.request_id == Some(id))
    }

    fn has_stream_of(&self, entry: &LogEntry) -> bool {
        self.query.streams.is_empty() || {
            let name = stream_name(entry.stream);
            self.query.streams.iter().any(|prefix| name.starts_with(prefix))
        }
    }

    fn matches(&self, line: &LogLine) -> bool {
        (self.times.first_ms..=self.times.last_ms).contains(&line.unix_ms)
            && (self.pattern.is_empty() || self.pattern.matches(&line.lambda_text()))
            && (self.search.is_empty() || self.is_found_in(line))
    }

    /// The level is searched as it is shown, in front of the message.
    fn is_found_in(&self, line: &LogLine) -> bool {
        let shown = match line.level {
            Some(level) => format!("{level} {}", line.message).to_lowercase(),
            None => line.message.to_lowercase(),
        };
        shown.contains(&self.search)
            || line.request_id.is_some_and(|id| id.to_string().contains(&self.search))
    }
}
