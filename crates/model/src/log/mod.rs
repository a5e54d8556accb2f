//! A function's log: what its handler prints, and what the platform says about its runs.

mod group_tag;
mod report;

use std::fmt;

pub use group_tag::LogGroupTag;
pub use report::*;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{RequestId, Version, VersionNumber};

const MS_PER_DAY: u64 = 86_400_000;

/// The stored form of one or more lines. A run's START, END and REPORT are stored as numbers, and become text
/// only when somebody reads them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub unix_ms: u64,
    /// During an init, this is the request that was waiting for the sandbox, if any was.
    pub request_id: Option<RequestId>,
    /// `None` for notices about the log as a whole.
    pub stream: Option<LogStream>,
    pub content: LogContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogContent {
    /// A line or a multi-line record. It has a level only if its text lacks Lambda's prefix, as in Node's `console`.
    Text {
        level: Option<LogLevel>,
        text: String,
    },
    /// Written just before the first thing that a run prints. A run that prints nothing has only its report.
    Start,
    Report(RunReport),
    InitFailure {
        duration_us: u32,
        status: RunStatus,
    },
}

/// One line, or one multi-line record, as it is read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogLine {
    pub unix_ms: u64,
    pub request_id: Option<RequestId>,
    pub stream: Option<LogStream>,
    pub level: Option<LogLevel>,
    pub message: String,
}

impl LogEntry {
    pub const MAX_LINES: usize = 3;

    pub fn notice(unix_ms: u64, text: &str) -> Self {
        Self { unix_ms, request_id: None, stream: None, content: LogContent::notice(text) }
    }

    /// Whether this is all there is to say about a warm run that succeeded and printed nothing.
    pub fn is_routine_report(&self) -> bool {
        matches!(&self.content, LogContent::Report(report) if report.is_routine())
    }

    /// No line of the entry is earlier. A report may stand for its run's START too.
    pub fn first_ms(&self) -> u64 {
        match &self.content {
            LogContent::Report(report) if !report.has_start_entry => report.began_ms(self.unix_ms),
            _ => self.unix_ms,
        }
    }

    pub fn into_lines(self) -> Vec<LogLine> {
        let Self { unix_ms, request_id, stream, content } = self;
        let line = |(unix_ms, message)| LogLine { unix_ms, request_id, stream, level: None, message };
        let platform = PlatformLines { unix_ms, request_id, stream: stream.unwrap_or_default() };
        match content {
            LogContent::Text { level, text } => vec![LogLine { level, ..line((unix_ms, text)) }],
            LogContent::Start => vec![line(platform.start())],
            LogContent::Report(report) => platform.report(&report).map(line).collect(),
            LogContent::InitFailure { duration_us, status } => {
                vec![line(platform.init_failure(duration_us, &status))]
            }
        }
    }
}

impl LogContent {
    /// A message from the platform to the tenant.
    pub fn notice(text: &str) -> Self {
        Self::Text { level: None, text: format!("[lanternfish] {text}") }
    }
}

impl LogLine {
    /// The message as Lambda would have written it, with the time, request and level before a `console` record.
    pub fn lambda_text(&self) -> std::borrow::Cow<'_, str> {
        let Some(level) = self.level else { return self.message.as_str().into() };
        let request = self.request_id.map_or("undefined".into(), |id| id.to_string());
        format!("{}\t{request}\t{level}\t{}", log_time(self.unix_ms), self.message).into()
    }
}

/// Such as `2027-01-31T09:00:00.000Z`.
pub fn log_time(unix_ms: u64) -> String {
    format!("{:.3}", timestamp(unix_ms))
}

fn timestamp(unix_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default()
}

/// One sandbox's part of a function's log. It is displayed as Lambda names it: `2027/01/31/[$LATEST]HEX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogStream {
    /// Days since 1970.
    day: u16,
    version: VersionNumber,
    id: Uuid,
    is_json: bool,
}

impl LogStream {
    pub fn new(version: &Version, unix_ms: u64) -> Self {
        Self {
            day: (unix_ms / MS_PER_DAY) as u16,
            version: version.number,
            id: LogGroupTag::of(&version.log_group()).new_stream_id(),
            is_json: version.json_logging.is_some(),
        }
    }

    pub fn version(self) -> VersionNumber {
        self.version
    }

    /// `None` for a stream that a node of a release up to 0.3 had a part in starting.
    pub fn group(self) -> Option<LogGroupTag> {
        LogGroupTag::in_stream_id(self.id)
    }
}

impl fmt::Display for LogStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let date = timestamp(u64::from(self.day) * MS_PER_DAY).strftime("%Y/%m/%d");
        write!(f, "{date}/[{}]{}", self.version, self.id.simple())
    }
}

/// Notices about a log belong to no sandbox, but CloudWatch's clients expect every line to be in a stream.
pub fn stream_name(stream: Option<LogStream>) -> String {
    stream.map_or("lanternfish".into(), |stream| stream.to_string())
}

/// Whether it has the form of a whole name.
pub fn is_stream_name(name: &str) -> bool {
    name == stream_name(None)
        || name.split_once(']').is_some_and(|(_, id)| id.len() == uuid::fmt::Simple::LENGTH)
}

/// Lambda's `LoggingConfig` with the format `JSON`. Only that format has minimum levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JsonLogging {
    /// The runtime drops the handler's records below this level.
    pub application_level: LogLevel,
    /// Above `INFO`, the platform reports only the runs that fail.
    pub system_level: LogLevel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum LogLevel {
    Trace,
    Debug,
    Info,
    Warn,
    Error,
    Fatal,
}

impl LogLevel {
    pub const ALL: [Self; 6] = [Self::Trace, Self::Debug, Self::Info, Self::Warn, Self::Error, Self::Fatal];

    pub fn name(self) -> &'static str {
        ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"][self as usize]
    }
}

impl fmt::Display for LogLevel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
