//! One page of a function's log.
//!
//! A read has the lines that its shard held at the first page, in order of time and then of their numbers. Its cursor
//! says where the shard ended then, so no line that arrives later joins it, whatever its time. When a client that
//! follows the log reaches the end, its next read has exactly what has arrived since.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use model::{LogEntry, LogLine, log_time};
use serde::{Deserialize, Serialize};

use crate::LogQuery;
use crate::chain::Chain;
use crate::holder::Holder;
use crate::query::Filter;
use crate::reader::{Collector, LineNumber, candidates, scan};
use crate::segment::{Bounds, Segment};
use crate::shard::{Position, join_numbers, parse_numbers};

const MAX_PAGE_BYTES: usize = 1 << 20;
const MAX_PAGE_LINES: usize = 10_000;

#[derive(Debug, Serialize, Deserialize)]
pub struct LogPage {
    /// Oldest first, in either direction.
    pub lines: Vec<StoredLine>,
    /// Where the next page starts, in the direction of reading, if there is one.
    pub next: Option<LogCursor>,
    /// For the lines before this page, and for those after it, stored yet or not. On an empty page they are the cursor that was given.
    pub backward: LogCursor,
    pub forward: LogCursor,
    /// All that had arrived by then belongs to this read.
    pub arrived: Position,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredLine {
    /// Unique, and the same in every read.
    pub id: String,
    pub line: LogLine,
}

/// A line's place in the order of reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Key {
    /// Whether it arrived after the cursor's `start`. Such lines come last whatever their times, so that none is skipped.
    is_new: bool,
    unix_ms: u64,
    number: LineNumber,
}

/// How far a read has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    /// Where the shard ended when a client that follows the log last reached its end.
    start: Position,
    /// Where the shard ended at the first page since. Until then it equals `start`.
    end: Position,
    key: Key,
    /// If what was stored after these positions expires, the rest of the read may lack lines: going forward, and going back.
    ahead_from: Position,
    behind_from: Position,
}

impl LogCursor {
    /// It lies between the lines that had arrived by `start` and all others.
    fn at(start: Position, behind_from: Position) -> Self {
        let key = Key { is_new: true, ..Key::default() };
        Self { start, end: start, key, ahead_from: start, behind_from }
    }
}

/// A missing segment may have late lines of any earlier time. So a read that ends before it gets the lines that were stored before it,
/// and then a token for those that arrived since, which is refused while the segment is missing.
pub async fn read(holder: &Holder, query: LogQuery) -> Result<LogPage> {
    let (filter, page, segments, gap) = {
        let chain = holder.chain.borrow();
        let filter = Filter::new(query, &chain, holder.storage.horizon())?;
        let gap = gap_after(&chain, &filter);
        let page = PageBuilder::new(&filter.query, filter.floor, gap.unwrap_or(chain.head()));
        let segments = candidates(&chain, &filter, page.skips_until(), page.end)?;
        (filter, page, segments, gap)
    };
    let page = scan(holder, segments.clone(), filter, page).await?.finish(&segments);
    let at_gap =
        gap.filter(|gap| *gap == page.arrived).map(|gap| LogCursor::at(gap, page.forward.behind_from));
    Ok(LogPage { next: page.next.or(at_gap), ..page })
}

/// Where the first gap begins, if the read's range ends by then, and it has yet to get there.
fn gap_after(chain: &Chain, Filter { query, times, floor, .. }: &Filter) -> Option<Position> {
    let reached = query.cursor.unwrap_or_default().start.max(query.arrived_since).max(*floor);
    let start = chain.missing().find(|gap| gap.end > *floor)?.start;
    (!query.is_backward && reached < start && times.last_ms <= start.unix_ms()).then_some(start)
}

/// Keeps the first of the lines that it is given, or the last, as far as they fit in a page.
struct PageBuilder {
    given: Option<LogCursor>,
    arrived_since: Position,
    start: Position,
    end: Position,
    /// The read's lines have expired up to here.
    floor: Position,
    is_backward: bool,
    limit: usize,
    lines: BTreeMap<Key, LogLine>,
    bytes: usize,
    /// The nearest line that did not fit. Nothing beyond it may be kept, or the page would have a gap.
    left_out: Option<Key>,
}

impl Collector for PageBuilder {
    fn insert(&mut self, position: Position, number: LineNumber, line: LogLine) {
        let key = Key { is_new: position > self.start, unix_ms: line.unix_ms, number };
        if position > self.end || !self.overlaps(key, key) || self.lines.contains_key(&key) {
            return;
        }
        self.bytes += line.message.len();
        self.lines.insert(key, line);
        while self.lines.len() > self.limit || (self.bytes > MAX_PAGE_BYTES && self.lines.len() > 1) {
            let farthest = if self.is_backward { self.lines.pop_first() } else { self.lines.pop_last() };
            let (key, line) = farthest.expect("the page has lines");
            self.bytes -= line.message.len();
            self.left_out = Some(key);
        }
    }

    fn wants(&self, bounds: Bounds) -> bool {
        let (least, greatest) = self.keys_within(bounds);
        bounds.after < self.end && self.overlaps(least, greatest)
    }
}

impl PageBuilder {
    fn new(query: &LogQuery, floor: Position, head: Position) -> Self {
        let LogCursor { start, end, .. } = query.cursor.unwrap_or_default();
        Self {
            given: query.cursor,
            arrived_since: query.arrived_since,
            start,
            end: if end > start { end } else { head.max(start).max(query.arrived_since) },
            floor,
            is_backward: query.is_backward,
            limit: query.limit.unwrap_or(usize::MAX).clamp(1, MAX_PAGE_LINES),
            lines: BTreeMap::new(),
            bytes: 0,
            left_out: None,
        }
    }

    /// No line that had arrived by then can be on the page.
    fn skips_until(&self) -> Position {
        self.given
            .filter(|it| it.key.is_new && !self.is_backward)
            .map_or_else(Position::default, |it| it.start)
    }

    fn keys_within(&self, Bounds { after, last, times }: Bounds) -> (Key, Key) {
        let highest = LineNumber { batch: u64::MAX, index: u64::MAX };
        (
            Key { is_new: after >= self.start, unix_ms: times.first_ms, number: LineNumber::default() },
            Key { is_new: last > self.start, unix_ms: times.last_ms, number: highest },
        )
    }

    /// Whether any key in a range lies between the cursor and the first line that did not fit.
    fn overlaps(&self, least: Key, greatest: Key) -> bool {
        let given = self.given.map(|cursor| cursor.key);
        let (above, below) = if self.is_backward { (self.left_out, given) } else { (given, self.left_out) };
        above.is_none_or(|key| greatest > key) && below.is_none_or(|key| least < key)
    }

    /// `segments` are all that the read could have needed, oldest first.
    fn finish(self, segments: &[Segment]) -> LogPage {
        let (floor, arrived) = (self.floor, self.end);
        if let Some(given) = self.given {
            let has_lost_ahead = !self.is_backward && given.ahead_from < floor;
            if has_lost_ahead || (self.is_backward && self.lines.is_empty() && given.behind_from < floor) {
                let told = match has_lost_ahead {
                    true => LogCursor { ahead_from: floor, ..given },
                    false => LogCursor { behind_from: floor, ..given },
                };
                let (lines, next) = (vec![expiry_notice(floor)], has_lost_ahead.then_some(told));
                return LogPage { lines, next, backward: told, forward: told, arrived };
            }
        }
        let oldest = segments.first().map_or(self.end, |segment| segment.bounds.after);
        let behind_from = self.given.map_or(oldest, |given| given.behind_from);
        let cursor = |key: &Key| {
            let ahead = segments.iter().find(|segment| self.keys_within(segment.bounds).1 > *key);
            let ahead_from = ahead.map_or(self.end, |segment| segment.bounds.after.min(self.end)).max(floor);
            LogCursor { start: self.start, end: self.end, key: *key, ahead_from, behind_from }
        };
        let at_end = LogCursor::at(self.end, behind_from);
        let (first, last) = (self.lines.keys().next().map(cursor), self.lines.keys().next_back().map(cursor));
        let backward = first.or(self.given).unwrap_or(at_end);
        let (next, forward) = match (self.is_backward, self.given) {
            (true, given) => {
                let has_more = self.left_out.is_some() || behind_from < floor;
                (first.filter(|_| has_more), given.map_or(at_end, |given| last.unwrap_or(given)))
            }
            (false, Some(given)) if last.is_none() && given.start == given.end => (None, given),
            (false, _) => {
                let next = self.left_out.and(last);
                (next, next.unwrap_or(LogCursor { ahead_from: self.end.max(floor), ..at_end }))
            }
        };
        let has_follower_lost_lines =
            self.given.is_none() && (Position(1)..floor).contains(&self.arrived_since);
        let notice = has_follower_lost_lines.then(|| expiry_notice(floor));
        let lines = self.lines.into_iter().map(|(key, line)| stored(key.number, line));
        let mut lines: Vec<_> = notice.into_iter().chain(lines).collect();
        lines.sort_by_key(|stored| stored.line.unix_ms);
        LogPage { lines, next, backward, forward, arrived }
    }
}

fn stored(number: LineNumber, line: LogLine) -> StoredLine {
    StoredLine { id: format!("{:016x}{:04x}", number.batch, number.index), line }
}

fn expiry_notice(floor: Position) -> StoredLine {
    let until = log_time(floor.unix_ms());
    let text = format!(
        "any lines stored until {until} were deleted before this read reached them: their retention had ended"
    );
    stored(
        LineNumber { batch: floor.0, index: 0 },
        LogEntry::notice(floor.unix_ms(), &text).into_lines().remove(0),
    )
}

impl fmt::Display for LogCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start, end, key: Key { is_new, unix_ms, number }, ahead_from, behind_from } = *self;
        let numbers =
            [start.0, end.0, ahead_from.0, behind_from.0, is_new.into(), unix_ms, number.batch, number.index];
        f.write_str(&join_numbers(numbers))
    }
}

impl FromStr for LogCursor {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [positions @ .., is_new, unix_ms, batch, index] =
            parse_numbers::<8>(text).context("not a token")?;
        let [start, end, ahead_from, behind_from] = positions.map(Position);
        let key = Key { is_new: is_new != 0, unix_ms, number: LineNumber { batch, index } };
        Ok(Self { start, end, key, ahead_from, behind_from })
    }
}
