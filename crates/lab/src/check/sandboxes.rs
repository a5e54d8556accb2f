//! What each sandbox's own account of its runs reveals.

use rayon::prelude::*;

use super::{Broken, Violation};
use crate::record::{Entry, Outcome, Record};

/// `runs` is sorted [by sandbox](super::by_sandbox).
pub fn check(record: &Record, runs: &[&Entry]) -> Vec<Violation> {
    let neighbours = runs.par_windows(2).filter(|pair| pair[0].run.sandbox == pair[1].run.sandbox);
    let mut violations: Vec<_> = neighbours.filter_map(|pair| in_turn(pair[0], pair[1])).collect();
    violations.par_extend(runs.par_iter().filter_map(|entry| predecessor(record, entry)));

    // A run whose answer was lost is known only from its successor. No invoke may have two of those.
    let unseen = |entry: &&Entry| record.entry(entry.run.previous).is_some_and(|before| !before.succeeded());
    let mut witnesses: Vec<&Entry> = runs.par_iter().copied().filter(unseen).collect();
    witnesses.sort_by_key(|witness| witness.run.previous);
    for pair in witnesses.windows(2).filter(|pair| pair[0].run.previous == pair[1].run.previous) {
        violations
            .push(Broken::RanTwice.by(pair[1], format!("its predecessor also ran before {:?}", pair[0])));
    }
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
    let answered_from_here =
        (before.run.sandbox, before.run.number + 1) == (witness.run.sandbox, witness.run.number);
    let broken = match before.outcome {
        _ if before.function != witness.function => Broken::ForeignCode,
        Outcome::Success if !answered_from_here => Broken::RanTwice,
        Outcome::Throttled | Outcome::NotFound | Outcome::Refused | Outcome::NotSent => {
            Broken::RanThoughRefused
        }
        _ => return None,
    };
    Some(broken.by(before, format!("it ran just before {witness:?}")))
}
