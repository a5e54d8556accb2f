//! What each sandbox's own account of its runs reveals.

use rayon::prelude::*;

use super::{Broken, Violation};
use crate::record::{Entry, Outcome, Record};

/// `runs` is sorted [by sandbox](super::by_sandbox).
pub fn check(record: &Record, runs: &[&Entry]) -> Vec<Violation> {
    let neighbours = runs.par_windows(2).filter(|pair| pair[0].run.sandbox == pair[1].run.sandbox);
    let mut violations: Vec<_> = neighbours.filter_map(|pair| in_turn(pair[0], pair[1])).collect();
    violations.par_extend(runs.par_iter().filter_map(|entry| predecessor(record, entry)));

    // A run whose answer nobody saw is known only from its successor, which names it.
    let names_unseen_run = |witness: &&Entry| {
        record.entry(witness.run.previous).is_some_and(|before| !answered_from(before, witness))
    };
    let mut witnesses: Vec<&Entry> = runs.par_iter().copied().filter(names_unseen_run).collect();
    witnesses.sort_by_key(|witness| witness.run.previous);
    let by_invoke = witnesses.chunk_by(|a, b| a.run.previous == b.run.previous);
    violations.extend(by_invoke.filter_map(|witnesses| too_many_runs(record, witnesses)));
    violations
}

fn in_turn(first: &Entry, second: &Entry) -> Option<Violation> {
    if first.run.stamp != second.run.stamp {
        return Some(Broken::ForeignCode.by(second, format!("the same sandbox ran {first:?}")));
    }
    let overlap = second.run.start_us < first.run.start_us + u64::from(first.run.took_us);
    (overlap || first.run.number == second.run.number)
        .then(|| Broken::DoubleBooked.by(second, format!("it overlaps {first:?}")))
}

/// The sandbox says which invoke it ran before this one. That invoke's own answer must agree.
fn predecessor(record: &Record, witness: &Entry) -> Option<Violation> {
    let before = record.entry(witness.run.previous)?;
    let broken = match before.outcome {
        _ if before.function != witness.function => Broken::ForeignCode,
        Outcome::Throttled | Outcome::NotFound | Outcome::Refused | Outcome::NotSent => {
            Broken::RanThoughRefused
        }
        _ => return None,
    };
    Some(broken.by(before, format!("it ran just before {witness:?}")))
}

/// Whether `before` was answered by the run that came just before the witness's in the same sandbox.
fn answered_from(before: &Entry, witness: &Entry) -> bool {
    before.succeeded()
        && (before.run.sandbox, before.run.number + 1) == (witness.run.sandbox, witness.run.number)
}

/// Each witness names another unseen run of one invoke.
fn too_many_runs(record: &Record, witnesses: &[&Entry]) -> Option<Violation> {
    let invoke = record.entry(witnesses[0].run.previous)?;
    let runs = witnesses.len() + usize::from(invoke.succeeded());
    let allowed = if record.function(invoke).may_run_twice { 2 } else { 1 };
    (runs > allowed).then(|| Broken::RanTwice.by(invoke, format!("it ran {runs} times; see {witnesses:?}")))
}
