//! One sandbox's log stream: it attributes output to requests, adds the platform's reports, and keeps the tail
//! that an invoke may ask for.

use std::rc::Rc;
use std::time::SystemTime;

use bytes::Bytes;
use model::{LogContent, LogEntry, LogLevel, LogStream, RequestId, RunReport, RunStatus, Version, limits};

#[derive(Clone)]
pub struct LogWriter {
    /// Called on the worker's loop, so it must not block.
    store: Rc<dyn Fn(LogEntry)>,
    stream: LogStream,
    reports_every_run: bool,
    /// The latest request to have begun, or else the one that caused the start.
    request_id: Option<RequestId>,
    /// When the current run began, until its START has been written.
    unannounced_start_ms: Option<u64>,
    /// The time of the current run's last line. Reads go by time, so it never steps back, though the clock may.
    last_ms: u64,
    /// The last lines, while an init or a run that asked for them is under way.
    tail: Option<Vec<u8>>,
}

impl LogWriter {
    /// `cause` is the request that waits for this sandbox. What init prints is filed under it.
    pub fn new(version: &Version, cause: Option<RequestId>, store: impl Fn(LogEntry) + 'static) -> Self {
        Self {
            store: Rc::new(store),
            stream: LogStream::new(version, unix_ms()),
            reports_every_run: version.json_logging.is_none_or(|json| json.system_level <= LogLevel::Info),
            request_id: cause,
            unannounced_start_ms: None,
            last_ms: 0,
            tail: Some(Vec::new()),
        }
    }

    pub fn write(&mut self, content: LogContent) {
        self.announce_start();
        self.write_at(unix_ms(), content);
    }

    /// A writer to the same stream that stores only the entries that `keep` accepts.
    pub(crate) fn filtered(&self, keep: impl Fn(&LogContent) -> bool + 'static) -> Self {
        let store = self.store.clone();
        let store = move |entry: LogEntry| {
            if keep(&entry.content) {
                store(entry);
            }
        };
        Self { store: Rc::new(store), ..self.clone() }
    }

    /// A writer that files under the current request even when later ones have begun, and adds to no tail.
    pub(crate) fn for_late_lines(&mut self) -> Self {
        self.announce_start();
        Self { tail: None, ..self.clone() }
    }

    fn announce_start(&mut self) {
        if let Some(began_ms) = self.unannounced_start_ms.take() {
            self.write_at(began_ms, LogContent::Start);
        }
    }

    pub(crate) fn stream(&self) -> LogStream {
        self.stream
    }

    pub(crate) fn begin_run(&mut self, request_id: RequestId, wants_tail: bool) {
        // As on Lambda, the first tail also has what init printed.
        self.tail = wants_tail.then(|| self.tail.take().unwrap_or_default());
        self.request_id = Some(request_id);
        self.unannounced_start_ms = self.reports_every_run.then(unix_ms);
    }

    /// Takes back `begin_run`, for an event that the runtime never saw.
    pub(crate) fn cancel_run(&mut self) {
        self.unannounced_start_ms = None;
    }

    /// Returns the run's tail, if it asked for one.
    pub(crate) fn end_run(&mut self, report: RunReport) -> Option<Bytes> {
        let has_start_entry = self.unannounced_start_ms.take().is_none();
        if self.reports_every_run || report.status != RunStatus::Success {
            self.write(LogContent::Report(RunReport { has_start_entry, ..report }));
        }
        self.last_ms = 0;
        self.take_tail()
    }

    pub(crate) fn take_tail(&mut self) -> Option<Bytes> {
        self.tail.take().map(|tail| Bytes::copy_from_slice(last_bytes(&tail)))
    }

    fn write_at(&mut self, unix_ms: u64, content: LogContent) {
        self.last_ms = self.last_ms.max(unix_ms);
        let entry = LogEntry {
            unix_ms: self.last_ms,
            request_id: self.request_id,
            stream: Some(self.stream),
            content,
        };
        if let Some(tail) = &mut self.tail {
            for line in entry.clone().into_lines() {
                tail.extend(last_bytes(line.lambda_text().as_bytes()));
                tail.push(b'\n');
            }
            if tail.len() > 2 * limits::LOG_TAIL_BYTES {
                *tail = last_bytes(tail).to_vec();
            }
        }
        (self.store)(entry);
    }
}

fn last_bytes(text: &[u8]) -> &[u8] {
    &text[text.len().saturating_sub(limits::LOG_TAIL_BYTES)..]
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
