//! What can be told from one invoke alone.

use super::{Broken, Violation, drift_us};
use crate::clock::SECOND_US;
use crate::record::{Entry, Outcome, Record};

/// The platform's deadline runs from arrival at the front-end. This covers the way there and back.
const TRANSIT_US: u64 = SECOND_US;

pub fn check(record: &Record, entry: &Entry) -> Option<Violation> {
    genuine(entry).or_else(|| routed(record, entry)).or_else(|| timely(record, entry))
}

fn genuine(entry: &Entry) -> Option<Violation> {
    let took_us = u64::from(entry.run.took_us);
    let waited_us = entry.answered_us() - entry.sent_us();
    let detail = match entry.outcome {
        Outcome::WrongAnswer => "the answer does not match the request",
        Outcome::Success if took_us + 1 < entry.meant_us.into() => "the run was cut short",
        Outcome::Success if took_us > waited_us + drift_us(took_us) => "the answer came before the run ended",
        _ => return None,
    };
    Some(Broken::FalseSuccess.by(entry, detail))
}

fn routed(record: &Record, entry: &Entry) -> Option<Violation> {
    let seen = misrouted(record, entry)?;
    Some(match staleness_us(record, entry) {
        Some(late_us) => {
            Broken::StaleRoute.by(entry, format!("sent {late_us} µs after the change was acknowledged"))
        }
        None if seen.is_none() => Broken::StaleRoute.by(entry, "the function exists"),
        None => Broken::ForeignCode.by(entry, "the function had no such version"),
    })
}

/// If an invoke missed an acknowledged change, how long after the acknowledgement it was sent.
pub fn staleness_us(record: &Record, entry: &Entry) -> Option<u64> {
    let replaced_us = record.function(entry).route.replaced_us(misrouted(record, entry)?, entry.sent_us())?;
    Some(entry.sent_us().saturating_sub(replaced_us))
}

/// Where the invoke went, if it should not have.
fn misrouted(record: &Record, entry: &Entry) -> Option<Option<u32>> {
    let seen = match entry.outcome {
        Outcome::Success => Some(entry.run.stamp),
        Outcome::NotFound => None,
        _ => return None,
    };
    record.function(entry).route.possible(record.span(entry)).all(|possible| possible != seen).then_some(seen)
}

fn timely(record: &Record, entry: &Entry) -> Option<Violation> {
    let late = entry.answered_us() - entry.sent_us() > record.function(entry).timeout_us + TRANSIT_US;
    if entry.outcome == Outcome::NotSent || !(late || entry.outcome == Outcome::Unanswered) {
        return None;
    }
    let excused =
        record.faults_during(record.span(entry)).any(|fault| fault.endpoint == Some(entry.endpoint));
    (!excused).then(|| Broken::NoTimelyAnswer.by(entry, "its front-end was up and within reach"))
}
