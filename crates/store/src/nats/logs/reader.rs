//! Reading a function's log back, a page at a time, from the union of the servers.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use model::{LogId, LogLine, NodeConfig, RequestId};

use super::LogPattern;
use super::sink::{Batch, WRITE_PATIENCE};
use crate::nats::servers::{Server, Servers, within};
use crate::nats::session::Start;

const PAGE_BYTES: usize = 1 << 20;
/// How far a worker's clock may be from a server's before reads by time miss lines at their edges.
const SKEW_MS: u64 = 2000;
/// For each step of a scan, and for all of it. One page of a burst takes reading the whole burst.
const STEP_PATIENCE: Duration = Duration::from_secs(20);
const READ_PATIENCE: Duration = Duration::from_secs(40);
/// How long to wait for the last server once a majority has answered.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct LogReader {
    servers: Servers,
}

#[derive(Clone, Debug, Default)]
pub struct LogQuery {
    pub log: LogId,
    pub function: String,
    /// Both ends are included.
    pub from_ms: Option<u64>,
    pub until_ms: Option<u64>,
    pub request_id: Option<RequestId>,
    pub pattern: LogPattern,
    /// The most lines in a page.
    pub limit: Option<usize>,
    pub after: Option<LogCursor>,
}

#[derive(Debug)]
pub struct LogPage {
    pub lines: Vec<StoredLine>,
    pub next: Option<LogCursor>,
}

#[derive(Debug)]
pub struct StoredLine {
    /// Unique, and the same in every read.
    pub id: String,
    pub line: LogLine,
}

/// A line's place in its function's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogCursor {
    sent_ms: u64,
    batch: u64,
    index: usize,
}

impl LogReader {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        Ok(Self { servers: Servers::connect(config)? })
    }

    /// Needs a majority of the servers, since any other set could lack lines.
    pub async fn read(&self, query: &LogQuery) -> Result<LogPage> {
        // Anything else could be a wildcard, or not a subject at all.
        ensure!(model::is_name(&query.function, 64), "not a function's name");

        let scan = |server| within(READ_PATIENCE, scan(server, query));
        let mut scans: FuturesUnordered<_> = self.servers.iter().map(scan).collect();
        let (mut page, mut answers) = (Earliest::new(query), 0);
        loop {
            let (enough, up) = (answers >= self.servers.majority(), self.servers_up());
            let patience = match (enough, answers < up) {
                (false, _) => READ_PATIENCE,
                (true, true) => STRAGGLER_PATIENCE,
                (true, false) => break,
            };
            match tokio::time::timeout(patience, scans.next()).await {
                Ok(Some(Ok(found))) => {
                    answers += 1;
                    page.merge(found);
                }
                Ok(Some(Err(error))) => tracing::warn!("can't read logs from a server: {error:#}"),
                Ok(None) | Err(_) => break,
            }
        }
        ensure!(answers >= self.servers.majority(), "only {answers} of the log stores answered");
        Ok(page.finish())
    }

    fn servers_up(&self) -> usize {
        self.servers.iter().filter_map(Server::current).count()
    }
}

/// One server's first page. It holds batches in order of arrival, which is near to the order of
/// `sent_ms`, so the scan starts a little early and ends a little late.
async fn scan(server: &Server, query: &LogQuery) -> Result<Earliest> {
    let session = within(STEP_PATIENCE, server.session().map(Ok)).await?;
    let filter = format!("log.{}.{}.*", query.log, query.function);
    let from_ms = query.from_ms.max(query.after.map(|cursor| cursor.sent_ms));
    let mut start = from_ms.map_or(Start::Sequence(1), |ms| Start::UnixMs(ms.saturating_sub(SKEW_MS)));
    let mut page = Earliest::new(query);
    loop {
        let messages = within(STEP_PATIENCE, session.read("LOGS", &filter, start)).await?;
        for message in &messages {
            let Ok(Batch { sent_ms, id, lines }) = postcard::from_bytes(&message.payload) else { continue };
            for (index, line) in lines.into_iter().enumerate() {
                let cursor = LogCursor { sent_ms, batch: id, index };
                if Some(cursor) > query.after && query.matches(&line) {
                    page.insert(cursor, line);
                }
            }
        }
        let Some(last) = messages.last() else { return Ok(page) };
        let sent_since = last.unix_ms.saturating_sub(SKEW_MS + WRITE_PATIENCE.as_millis() as u64);
        if page.left_out.is_some_and(|cursor| cursor.sent_ms < sent_since) {
            return Ok(page);
        }
        start = Start::Sequence(last.sequence + 1);
    }
}

impl LogQuery {
    fn matches(&self, line: &LogLine) -> bool {
        (self.from_ms.unwrap_or(0)..=self.until_ms.unwrap_or(u64::MAX)).contains(&line.unix_ms)
            && self.request_id.is_none_or(|id| line.request_id == Some(id))
            && self.pattern.matches(&line.message)
    }
}

/// The earliest of the lines it was given that fit in a page.
struct Earliest {
    lines: BTreeMap<LogCursor, LogLine>,
    bytes: usize,
    limit: usize,
    /// The first line that did not fit. Nothing after it may be kept, or the page would have a gap.
    left_out: Option<LogCursor>,
}

impl Earliest {
    fn new(query: &LogQuery) -> Self {
        let limit = query.limit.unwrap_or(usize::MAX).clamp(1, 10_000);
        Self { lines: BTreeMap::new(), bytes: 0, limit, left_out: None }
    }

    fn insert(&mut self, cursor: LogCursor, line: LogLine) {
        if self.left_out.is_some_and(|left_out| cursor >= left_out) || self.lines.contains_key(&cursor) {
            return;
        }
        self.bytes += line.message.len();
        self.lines.insert(cursor, line);
        while (self.bytes > PAGE_BYTES || self.lines.len() > self.limit)
            && let Some((&last, _)) = self.lines.last_key_value()
        {
            self.cut_at(last);
        }
    }

    fn merge(&mut self, other: Self) {
        if let Some(cursor) = other.left_out {
            self.cut_at(cursor);
        }
        other.lines.into_iter().for_each(|(cursor, line)| self.insert(cursor, line));
    }

    fn cut_at(&mut self, cursor: LogCursor) {
        self.bytes -= self.lines.split_off(&cursor).values().map(|line| line.message.len()).sum::<usize>();
        self.left_out = Some(self.left_out.map_or(cursor, |left_out| left_out.min(cursor)));
    }

    fn finish(self) -> LogPage {
        let next = self.left_out.and(self.lines.keys().next_back().copied());
        // A batch that was sent again is here twice, with two times.
        let mut seen = HashSet::new();
        let once = self.lines.into_iter().filter(|(cursor, _)| seen.insert((cursor.batch, cursor.index)));
        let id = |cursor: LogCursor| format!("{:016x}{:04x}", cursor.batch, cursor.index);
        let mut lines: Vec<_> = once.map(|(cursor, line)| StoredLine { id: id(cursor), line }).collect();
        lines.sort_by_key(|stored| stored.line.unix_ms);
        LogPage { lines, next }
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
