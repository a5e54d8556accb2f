//! The verdict on a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Serialize, Serializer};

use crate::check;
use crate::session::Lab;

const EXAMPLES_OF_EACH_VIOLATION: usize = 3;

#[derive(Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub sandboxes: &'static str,
    pub invokes: usize,
    pub violations: usize,
    #[serde(serialize_with = "rounded")]
    pub metrics: BTreeMap<String, f64>,
}

impl Lab {
    /// Checks the record, and stops the cluster.
    pub fn close(mut self, scenario: String) -> Report {
        for (kind, count) in self.failures.take() {
            self.progress.say(&format!("{count:>8} × {kind}"));
        }
        let record = self.record.take();
        let mut violations = check::check(&record);
        violations.sort_by_key(|violation| (violation.broken, violation.entry.due_us));
        for alike in violations.chunk_by(|a, b| a.broken == b.broken) {
            self.progress.say(&format!("VIOLATED {} times: {:?}", alike.len(), alike[0].broken));
            for violation in alike.iter().take(EXAMPLES_OF_EACH_VIOLATION) {
                self.progress.say(&format!("  {:?}\n    {}", violation.entry, violation.detail));
            }
        }
        let violations = violations.len() + self.lost();
        if let Some(own) = &mut self.cluster.own {
            own.keep_files = self.options.keep || violations > 0;
        }
        Report {
            scenario,
            seed: self.options.seed,
            sandboxes: if self.simulated { "simulated" } else { "real" },
            invokes: record.lanes.values().map(|lane| lane.len()).sum(),
            violations,
            metrics: self.metrics.take(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, sandboxes, invokes, violations, metrics } = self;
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
