//! The platform's own lines about a run, in Lambda's text and JSON formats.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{LogStream, log_time};
use crate::RequestId;

/// The figures of a REPORT line.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// Whether the run's START has an entry of its own. If not, it is derived from this report.
    pub has_start_entry: bool,
    pub duration_us: u32,
    pub memory_mb: u32,
    /// `None` if the invoke never reached a sandbox.
    pub max_memory_used_mb: Option<u32>,
    /// Only a sandbox's first run has this.
    pub startup: Option<Startup>,
    pub status: RunStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Startup {
    Init {
        duration_us: u32,
    },
    /// From a `SnapStart` template.
    Restore {
        duration_us: u32,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunStatus {
    #[default]
    Success,
    /// The runtime reported an error. Lambda's text format does not mention these.
    HandlerError,
    Timeout,
    /// The sandbox failed, with this error type.
    Error(Box<str>),
}

impl RunReport {
    pub(super) fn is_routine(&self) -> bool {
        !self.has_start_entry && self.startup.is_none() && self.status == RunStatus::Success
    }

    pub(super) fn began_ms(&self, ended_ms: u64) -> u64 {
        ended_ms.saturating_sub((self.duration_us / 1000).into())
    }

    /// Each figure's label in the text format, its key in the JSON format, and its value.
    fn figures(&self) -> impl Iterator<Item = (&'static str, &'static str, Figure)> {
        let (startup, init_us) = match self.startup {
            None => (None, 0),
            Some(Startup::Init { duration_us }) => {
                (Some(("Init Duration", "initDurationMs", Figure::Micros(duration_us))), duration_us)
            }
            Some(Startup::Restore { duration_us }) => {
                (Some(("Restore Duration", "restoreDurationMs", Figure::Micros(duration_us))), 0)
            }
        };
        let billed_ms = match &self.status {
            RunStatus::Error(kind) if &**kind == "Lanternfish.OutcomeUnknown" => 0,
            _ => self.duration_us.saturating_add(init_us).div_ceil(1000).max(1),
        };
        let used = self.max_memory_used_mb.map(|mb| ("Max Memory Used", "maxMemoryUsedMB", Figure::Mb(mb)));
        let always = [
            ("Duration", "durationMs", Figure::Micros(self.duration_us)),
            ("Billed Duration", "billedDurationMs", Figure::Millis(billed_ms)),
            ("Memory Size", "memorySizeMB", Figure::Mb(self.memory_mb)),
        ];
        let billed_restore = match self.startup {
            Some(Startup::Restore { duration_us }) => {
                let billed = Figure::Millis(duration_us.div_ceil(1000));
                Some(("Billed Restore Duration", "billedRestoreDurationMs", billed))
            }
            _ => None,
        };
        always.into_iter().chain(used).chain(startup).chain(billed_restore)
    }
}

enum Figure {
    Micros(u32),
    Millis(u32),
    Mb(u32),
}

impl Figure {
    fn text(&self) -> String {
        match self {
            Self::Micros(us) => format!("{:.2} ms", f64::from(*us) / 1000.0),
            Self::Millis(ms) => format!("{ms} ms"),
            Self::Mb(mb) => format!("{mb} MB"),
        }
    }

    fn json(&self) -> Value {
        match self {
            Self::Micros(us) => json!(f64::from(*us) / 1000.0),
            Self::Millis(number) | Self::Mb(number) => json!(number),
        }
    }
}

impl RunStatus {
    fn text(&self) -> String {
        match self {
            Self::Success | Self::HandlerError => String::new(),
            Self::Timeout => "Status: timeout".into(),
            Self::Error(error_type) => format!("Status: error\tError Type: {error_type}"),
        }
    }

    fn json(&self) -> Value {
        match self {
            Self::Success => json!({ "status": "success" }),
            Self::HandlerError => json!({ "status": "error" }),
            Self::Timeout => json!({ "status": "timeout" }),
            Self::Error(error_type) => json!({ "status": "error", "errorType": error_type }),
        }
    }
}

/// Writes one entry's lines, each with its time.
#[derive(Clone, Copy)]
pub(super) struct PlatformLines {
    pub unix_ms: u64,
    pub request_id: Option<RequestId>,
    pub stream: LogStream,
}

impl PlatformLines {
    pub fn start(self) -> (u64, String) {
        let id = self.request_id.unwrap_or_default();
        let version = self.stream.version.to_string();
        match self.stream.is_json {
            true => self.json("platform.start", json!({ "requestId": id, "version": version })),
            false => (self.unix_ms, format!("START RequestId: {id} Version: {version}")),
        }
    }

    pub fn report(self, report: &RunReport) -> impl Iterator<Item = (u64, String)> {
        let id = self.request_id.unwrap_or_default();
        let began_ms = report.began_ms(self.unix_ms);
        let start = (!report.has_start_entry).then(|| Self { unix_ms: began_ms, ..self }.start());
        let end = (!self.stream.is_json).then(|| (self.unix_ms, format!("END RequestId: {id}")));
        let last = if self.stream.is_json {
            let mut record = report.status.json();
            record["requestId"] = json!(id);
            record["metrics"] = report.figures().map(|(_, key, figure)| (key, figure.json())).collect();
            self.json("platform.report", record)
        } else {
            let figures: String =
                report.figures().map(|(label, _, figure)| format!("{label}: {}\t", figure.text())).collect();
            (self.unix_ms, format!("REPORT RequestId: {id}\t{figures}{}", report.status.text()))
        };
        start.into_iter().chain(end).chain([last])
    }

    pub fn init_failure(self, duration_us: u32, status: &RunStatus) -> (u64, String) {
        let duration = Figure::Micros(duration_us);
        if self.stream.is_json {
            let mut record = status.json();
            record["phase"] = "init".into();
            record["metrics"] = json!({ "durationMs": duration.json() });
            return self.json("platform.initReport", record);
        }
        let status = if *status == RunStatus::HandlerError { "Status: error".into() } else { status.text() };
        (self.unix_ms, format!("INIT_REPORT Init Duration: {}\tPhase: init\t{status}", duration.text()))
    }

    fn json(self, kind: &str, record: Value) -> (u64, String) {
        (
            self.unix_ms,
            format!(r#"{{"time":"{}","type":"{kind}","record":{record}}}"#, log_time(self.unix_ms)),
        )
    }
}
