//! One page of a function's log.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use model::LogLine;

use super::LogQuery;
use super::reader::Collector;

const MAX_PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_LINES: usize = 10_000;

#[derive(Debug)]
pub struct LogPage {
    pub lines: Vec<StoredLine>,
    /// Where the next page starts, in the direction of reading, if there is one.
    pub next: Option<LogCursor>,
    /// For a query with `arrived_since`: all that had arrived by now is on this page or the following ones.
    pub arrived: Option<LogArrivals>,
}

/// A point in each server's order of arrival, as a time by that server's clock. Empty, it is the start.
#[derive(Clone, Debug, Default)]
pub struct LogArrivals(pub(super) Vec<u64>);

#[derive(Debug)]
pub struct StoredLine {
    /// Unique, and the same in every read.
    pub id: String,
    pub cursor: LogCursor,
    pub line: LogLine,
}

/// A line's place in its function's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogCursor {
    /// When its worker sent it to the stores, by the worker's clock.
    pub sent_ms: u64,
    pub(super) batch: u64,
    pub(super) index: usize,
}

/// Keeps the first of the lines that it is given, or the last, as far as they fit in a page.
pub(super) struct PageBuilder {
    lines: BTreeMap<LogCursor, LogLine>,
    bytes: usize,
    limit: usize,
    from_end: bool,
    /// The nearest line that did not fit. Nothing beyond it may be kept, or the page would have a gap.
    left_out: Option<LogCursor>,
}

impl Collector for PageBuilder {
    fn new(query: &LogQuery) -> Self {
        let limit = query.limit.unwrap_or(usize::MAX).clamp(1, MAX_PAGE_LINES);
        Self { lines: BTreeMap::new(), bytes: 0, limit, from_end: query.from_end, left_out: None }
    }

    fn insert(&mut self, cursor: LogCursor, line: LogLine) {
        if self.is_left_out(cursor) || self.lines.contains_key(&cursor) {
            return;
        }
        self.bytes += line.message.len();
        self.lines.insert(cursor, line);
        self.trim();
    }

    fn merge(&mut self, other: Self) {
        if other.left_out.is_some_and(|cursor| !self.is_left_out(cursor)) {
            self.left_out = other.left_out;
            self.trim();
        }
        other.lines.into_iter().for_each(|(cursor, line)| self.insert(cursor, line));
    }

    fn is_complete_at(&self, sent_ms: u64) -> bool {
        !self.from_end && self.left_out.is_some_and(|cursor| cursor.sent_ms < sent_ms)
    }
}

impl PageBuilder {
    pub fn finish(self) -> LogPage {
        let next = self.left_out.and(self.farthest());
        // A trim's notice may be here with several times, and so may a batch that an older release sent again.
        let mut seen = HashSet::new();
        let once = self.lines.into_iter().filter(|(cursor, _)| seen.insert((cursor.batch, cursor.index)));
        let id = |cursor: LogCursor| format!("{:016x}{:04x}", cursor.batch, cursor.index);
        let mut lines: Vec<_> =
            once.map(|(cursor, line)| StoredLine { id: id(cursor), cursor, line }).collect();
        lines.sort_by_key(|stored| stored.line.unix_ms);
        LogPage { lines, next, arrived: None }
    }

    fn is_left_out(&self, cursor: LogCursor) -> bool {
        self.left_out.is_some_and(|edge| if self.from_end { cursor <= edge } else { cursor >= edge })
    }

    fn farthest(&self) -> Option<LogCursor> {
        if self.from_end { self.lines.keys().next() } else { self.lines.keys().next_back() }.copied()
    }

    fn trim(&mut self) {
        while let Some(cursor) = self.farthest() {
            if !self.is_left_out(cursor) {
                if self.bytes <= MAX_PAGE_BYTES && self.lines.len() <= self.limit {
                    return;
                }
                self.left_out = Some(cursor);
            }
            self.bytes -= self.lines.remove(&cursor).map_or(0, |line| line.message.len());
        }
    }
}

impl fmt::Display for LogArrivals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(u64::to_string).collect::<Vec<_>>().join("-"))
    }
}

impl FromStr for LogArrivals {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(Self(text.split_terminator('-').map(str::parse).collect::<Result<_, _>>()?))
    }
}

impl fmt::Display for LogCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.sent_ms, self.batch, self.index)
    }
}

impl FromStr for LogCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, '-');
        let mut part = || parts.next().context("the token is cut short");
        Ok(Self { sent_ms: part()?.parse()?, batch: part()?.parse()?, index: part()?.parse()? })
    }
}
