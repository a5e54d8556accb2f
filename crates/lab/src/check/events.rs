//! Every event that got a 202 ran, and every run had that 202's ID and that request's payload.

use super::{Broken, Violation};
use crate::record::{Entry, Outcome, Record};

pub fn check(record: &Record, entries: &[&Entry]) -> Vec<Violation> {
    let mut still_queued = record.still_queued.clone();
    let judge = |entry: &&Entry| match (record.receipts.get(&entry.token), entry.outcome) {
        (Some(receipt), Outcome::Accepted { fingerprint }) if receipt.fingerprint != Some(fingerprint) => {
            Some(Broken::EventChanged.by(entry, "a run had another ID or payload"))
        }
        (None, Outcome::Accepted { .. }) => match still_queued.get_mut(&entry.function) {
            Some(queued @ 1..) => {
                *queued -= 1;
                None
            }
            _ => Some(Broken::EventLost.by(entry, "it never ran, and the queue does not have it")),
        },
        _ => None,
    };
    entries.iter().filter_map(judge).collect()
}
