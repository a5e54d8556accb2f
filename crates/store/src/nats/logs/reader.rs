//! Reading a function's log back, a page at a time, from the union of the servers.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use model::{LogContent, LogEntry, LogId, LogLine, NodeConfig, RequestId, stream_name};

use super::batch::Batch;
use super::page::PageBuilder;
use super::sink::WRITE_PATIENCE;
use super::streams::Streams;
use super::{LogCursor, LogPage, LogPattern, LogStreamSpan};
use crate::nats::servers::{Server, Servers, within};
use crate::nats::session::Start;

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
    /// Prefixes of the names of the streams to read. If there are none, all are read.
    pub streams: Vec<String>,
    pub pattern: LogPattern,
    /// Whether to include the platform's START, END and REPORT lines.
    pub with_reports: bool,
    /// The most lines in a page.
    pub limit: Option<usize>,
    pub after: Option<LogCursor>,
    pub before: Option<LogCursor>,
    /// Whether the page has the last lines that match, rather than the first.
    pub from_end: bool,
}

/// What a read builds from the lines that match: first on each server, and then from all the servers' results.
pub(super) trait Collector {
    fn new(query: &LogQuery) -> Self;

    fn insert(&mut self, cursor: LogCursor, line: LogLine);

    fn merge(&mut self, other: Self);

    /// Whether no batch that was sent at this time or later could change the result.
    fn is_complete_at(&self, _sent_ms: u64) -> bool {
        false
    }
}

impl LogReader {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        Ok(Self { servers: Servers::connect(config)? })
    }

    pub async fn read(&self, query: &LogQuery) -> Result<LogPage> {
        self.collect(query).await.map(PageBuilder::finish)
    }

    /// The streams that have matching lines, or the most recent of them if there are very many.
    pub async fn streams(&self, query: &LogQuery) -> Result<Vec<LogStreamSpan>> {
        self.collect(query).await.map(Streams::finish)
    }

    /// Needs a majority of the servers, since any other set could lack lines.
    async fn collect<C: Collector>(&self, query: &LogQuery) -> Result<C> {
        // Anything else could be a wildcard, or not a subject at all.
        ensure!(model::is_name(&query.function, 64), "not a function's name");

        let scan = |server| within(READ_PATIENCE, scan(server, query));
        let mut scans: FuturesUnordered<_> = self.servers.iter().map(scan).collect();
        let (mut page, mut answers) = (C::new(query), 0);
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
        Ok(page)
    }

    fn servers_up(&self) -> usize {
        self.servers.iter().filter_map(Server::current).count()
    }
}

/// Reads one server. It holds batches in order of arrival, which is near to the order of
/// `sent_ms`, so the scan starts a little early and ends a little late.
async fn scan<C: Collector>(server: &Server, query: &LogQuery) -> Result<C> {
    let session = within(STEP_PATIENCE, server.session().map(Ok)).await?;
    let filter =
        format!("log.{}.{}.{}", query.log, query.function, if query.with_reports { ">" } else { "*" });
    let from_ms = query.from_ms.max(query.after.map(|cursor| cursor.sent_ms));
    let mut start = from_ms.map_or(Start::Sequence(1), |ms| Start::UnixMs(ms.saturating_sub(SKEW_MS)));
    let mut page = C::new(query);
    loop {
        let messages = within(STEP_PATIENCE, session.read("LOGS", &filter, start)).await?;
        for batch in messages.iter().filter_map(|message| Batch::decode(&message.payload)) {
            query.lines_in(batch).for_each(|(cursor, line)| page.insert(cursor, line));
        }
        let Some(last) = messages.last() else { return Ok(page) };
        let sent_since = last.unix_ms.saturating_sub(SKEW_MS + WRITE_PATIENCE.as_millis() as u64);
        if page.is_complete_at(sent_since) {
            return Ok(page);
        }
        start = Start::Sequence(last.sequence + 1);
    }
}

impl LogQuery {
    fn lines_in(&self, batch: Batch) -> impl Iterator<Item = (LogCursor, LogLine)> {
        let Batch { sent_ms, id, entries } = batch;
        let wanted = entries.into_iter().enumerate().filter(|(_, entry)| self.may_match(entry));
        let lines = wanted.flat_map(move |(position, entry)| {
            let indexes = position * LogEntry::MAX_LINES..;
            indexes.map(move |index| LogCursor { sent_ms, batch: id, index }).zip(entry.into_lines())
        });
        lines.filter(|(cursor, line)| self.matches(*cursor, line))
    }

    /// The checks that can be made before an entry is turned into text.
    fn may_match(&self, entry: &LogEntry) -> bool {
        (self.with_reports || matches!(entry.content, LogContent::Text { .. }))
            && self.request_id.is_none_or(|id| entry.request_id == Some(id))
            && (self.streams.is_empty() || {
                let name = stream_name(entry.stream);
                self.streams.iter().any(|prefix| name.starts_with(prefix))
            })
    }

    fn matches(&self, cursor: LogCursor, line: &LogLine) -> bool {
        Some(cursor) > self.after
            && self.before.is_none_or(|before| cursor < before)
            && (self.from_ms.unwrap_or(0)..=self.until_ms.unwrap_or(u64::MAX)).contains(&line.unix_ms)
            && (self.pattern.is_empty() || self.pattern.matches(&line.lambda_text()))
    }
}
