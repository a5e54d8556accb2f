//! The list of a log's streams. Nothing stores it, so it is collected from the lines.

use std::collections::BTreeMap;

use anyhow::Result;
use model::{LogLine, LogStream};
use serde::{Deserialize, Serialize};

use crate::holder::Holder;
use crate::query::Filter;
use crate::reader::{Collector, LineNumber, candidates, scan};
use crate::{LogQuery, Position};

/// The list may grow to twice this before the streams that ended longest ago are dropped.
const MAX_STREAMS: usize = 10_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogStreamSpan {
    pub stream: Option<LogStream>,
    pub first_ms: u64,
    pub last_ms: u64,
}

pub async fn read(holder: &Holder, query: LogQuery) -> Result<Vec<LogStreamSpan>> {
    let filter = Filter::new(query, &holder.chain.borrow(), holder.storage.horizon())?;
    let segments = candidates(&holder.chain.borrow(), &filter, Position::default(), Position(u64::MAX))?;
    Ok(scan(holder, segments, filter, Streams(BTreeMap::new())).await?.finish())
}

struct Streams(BTreeMap<Option<LogStream>, LogStreamSpan>);

impl Collector for Streams {
    fn insert(&mut self, _: Position, _: LineNumber, line: LogLine) {
        self.add(LogStreamSpan { stream: line.stream, first_ms: line.unix_ms, last_ms: line.unix_ms });
    }
}

impl Streams {
    /// The most recent first.
    fn finish(self) -> Vec<LogStreamSpan> {
        let mut spans = Vec::from_iter(self.0.into_values());
        spans.sort_by_key(|span| std::cmp::Reverse(span.last_ms));
        spans.truncate(MAX_STREAMS);
        spans
    }

    fn add(&mut self, span: LogStreamSpan) {
        let known = self.0.entry(span.stream).or_insert(span);
        known.first_ms = known.first_ms.min(span.first_ms);
        known.last_ms = known.last_ms.max(span.last_ms);
        if self.0.len() > 2 * MAX_STREAMS {
            let recent = Self(std::mem::take(&mut self.0)).finish();
            self.0 = recent.into_iter().map(|span| (span.stream, span)).collect();
        }
    }
}
