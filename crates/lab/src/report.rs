//! The verdict on a run.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use serde::{Serialize, Serializer};

use crate::check::{self, Broken, Violation};
use crate::record::Entry;
use crate::session::Lab;

const EXAMPLES_OF_EACH_VIOLATION: usize = 3;

#[derive(Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub sandboxes: &'static str,
    pub invokes: usize,
    pub violations: usize,
    /// How many there are of each kind that has any.
    pub violation_kinds: BTreeMap<String, usize>,
    #[serde(serialize_with = "rounded")]
    pub metrics: BTreeMap<String, f64>,
}

/// A violation, and where in the scenario it happened.
#[derive(Serialize)]
struct Finding {
    kind: Broken,
    load: String,
    /// Counted from the start of that load.
    sent_s: f64,
    waited_s: f64,
    detail: String,
    entry: Entry,
}

/// Things that were confirmed as saved, and are gone. Each is a violation.
#[derive(Serialize)]
pub(crate) struct Loss {
    kind: Broken,
    count: usize,
    detail: String,
}

impl Lab {
    pub fn lose(&self, count: usize, what: &str) {
        self.progress.say(&format!("LOST {count}: {what}"));
        self.losses.borrow_mut().push(Loss { kind: Broken::DataLost, count, detail: what.into() });
    }

    pub fn lost(&self) -> usize {
        self.losses.borrow().iter().map(|loss| loss.count).sum()
    }

    /// Checks the record, and stops the cluster.
    pub fn close(mut self, scenario: String) -> Report {
        for (kind, count) in self.failures.take() {
            self.progress.say(&format!("{count:>8} × {kind}"));
        }
        let record = self.record.take();
        let mut findings: Vec<_> = check::check(&record).into_iter().map(|it| self.locate(it)).collect();
        findings.sort_by_key(|it| (it.kind, it.entry.due_us));
        for alike in findings.chunk_by(|a, b| (a.kind, &a.load) == (b.kind, &b.load)) {
            let Finding { kind, load, .. } = &alike[0];
            self.progress.say(&format!("VIOLATED {} times: {kind:?}, in [{load}]", alike.len()));
            for finding in alike.iter().take(EXAMPLES_OF_EACH_VIOLATION) {
                self.progress.say(&format!("  {:?}\n    {}", finding.entry, finding.detail));
            }
        }
        let losses = self.losses.take();
        let kinds = findings.chunk_by(|a, b| a.kind == b.kind);
        let mut violation_kinds: BTreeMap<_, _> =
            kinds.map(|alike| (format!("{:?}", alike[0].kind), alike.len())).collect();
        for Loss { kind, count, .. } in &losses {
            *violation_kinds.entry(format!("{kind:?}")).or_default() += count;
        }
        let violations: usize = violation_kinds.values().sum();
        if let Some(own) = &mut self.cluster.own {
            own.keep_files = self.options.keep || violations > 0;
        }
        if violations > 0 {
            self.progress.say(&match self.save(&findings, &losses) {
                Ok(path) => format!("The violations are in {}", path.display()),
                Err(error) => format!("The violations could not be saved: {error:#}"),
            });
        }
        Report {
            scenario,
            seed: self.options.seed,
            sandboxes: if self.simulated { "simulated" } else { "real" },
            invokes: record.lanes.values().map(|lane| lane.len()).sum(),
            violations,
            violation_kinds,
            metrics: self.metrics.take(),
        }
    }

    fn locate(&self, Violation { broken, entry, detail }: Violation) -> Finding {
        let (load, start) = self.loads.borrow()[&entry.lane()].clone();
        let sent_s = entry.sent_us().saturating_sub(start.0) as f64 / 1e6;
        let waited_s = (entry.answered_us() - entry.sent_us()) as f64 / 1e6;
        Finding { kind: broken, load, sent_s, waited_s, detail, entry }
    }

    /// Writes one line of JSON for each, beside the nodes' logs if the lab started the cluster.
    fn save(&self, findings: &[Finding], losses: &[Loss]) -> anyhow::Result<PathBuf> {
        let dir = match &self.cluster.own {
            Some(own) => own.dir.clone(),
            None => tempfile::Builder::new().prefix("lanternfish-lab-").tempdir()?.keep(),
        };
        let path = dir.join("violations.jsonl");
        let mut file = BufWriter::new(File::create(&path)?);
        for line in findings.iter().map(serde_json::to_string).chain(losses.iter().map(serde_json::to_string))
        {
            writeln!(file, "{}", line?)?;
        }
        file.flush()?;
        Ok(path)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, sandboxes, invokes, violations, metrics, .. } = self;
        for (name, value) in metrics {
            writeln!(f, "{name:<44} {:>12}", round(*value))?;
        }
        write!(
            f,
            "{scenario}, seed {seed}, {sandboxes} sandboxes: {invokes} invokes, {violations} violations"
        )
    }
}

/// JSON has no infinity, and a `null` is easily taken for "fine", so an infinite wait is written as 1e300.
/// What could not be measured is `null`.
fn rounded<S: Serializer>(metrics: &BTreeMap<String, f64>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(metrics.iter().map(|(name, value)| (name, round(*value).clamp(-1e300, 1e300))))
}

fn round(value: f64) -> f64 {
    let unit = if value.abs() < 1.0 { 1e6 } else { 1e2 };
    (value * unit).round() / unit + 0.0
}
