//! Which lines a read wants.

use std::collections::BTreeMap;

use anyhow::Result;
use memchr::memmem;
use model::{LogContent, LogEntry, LogGroupTag, LogId, LogLine, LogStream, RequestId, Since, stream_name};
use serde::{Deserialize, Serialize};

use crate::batch::{Batch, Times};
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
    #[serde(default, with = "Since::<11>")]
    pub groups: GroupLimits,
}

/// The time of the oldest line that is wanted of each log group, in Unix milliseconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GroupLimits {
    pub tagged: BTreeMap<LogGroupTag, u64>,
    /// For streams with any other tag.
    pub others: u64,
    pub untagged: u64,
    /// For the lines that are in no stream.
    pub notices: u64,
}

impl GroupLimits {
    pub(crate) fn oldest_of(&self, stream: Option<LogStream>) -> u64 {
        match stream.map(LogStream::group) {
            Some(Some(tag)) => self.tagged.get(&tag).copied().unwrap_or(self.others),
            Some(None) => self.untagged,
            None => self.notices,
        }
    }
}

/// A query, ready to be applied.
pub struct Filter {
    pub query: LogQuery,
    pub times: Times,
    pattern: LogPattern,
    search: String,
}

impl Filter {
    pub fn new(query: LogQuery) -> Result<Self> {
        let times =
            Times { first_ms: query.from_ms.unwrap_or(0), last_ms: query.until_ms.unwrap_or(u64::MAX) };
        Ok(Self { pattern: query.pattern.parse()?, search: query.search.to_lowercase(), times, query })
    }

    /// False if encoded entries certainly have no line of the wanted request.
    pub fn may_be_in(&self, encoded: &[u8]) -> bool {
        self.query.request_id.is_none_or(|id| memmem::find(encoded, &crate::batch::encode(&id)).is_some())
    }

    /// The lines that match, each with its place in the batch.
    pub fn lines_in(&self, batch: &Batch) -> impl Iterator<Item = (u64, LogLine)> {
        let is_wanted = batch.log == self.query.log
            && batch.function == self.query.function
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
        lines.filter(|(_, line)| self.matches(line))
    }

    fn may_match(&self, entry: &LogEntry) -> bool {
        (self.query.with_reports || matches!(entry.content, LogContent::Text { .. }))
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
            && line.unix_ms >= self.query.groups.oldest_of(line.stream)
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
