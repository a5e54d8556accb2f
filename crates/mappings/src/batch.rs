//! Records that wait for a run, the event that they make, and what the handler said of them.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use model::{Ending, Mapping, Outcome, limits};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::budget::Held;
use crate::tuning::MAX_ERROR_CHARS;

/// The rest of an invoke is for the event's other fields.
pub const MAX_RECORDS_BYTES: usize = limits::SYNC_REQUEST_BYTES - (8 << 10);
/// What a record takes beside its JSON, roughly.
const RECORD_OVERHEAD_BYTES: usize = 64;

/// In the order in which they came. `T` is what the broker knows each by.
pub struct Pending<T> {
    /// Each with the length of its part of `json`.
    records: VecDeque<(T, usize)>,
    /// A comma follows each record.
    json: BytesMut,
    /// Of so many records. A worker that has had these bytes is not sent them again, which it knows by their address.
    event: Option<(Bytes, usize)>,
    pub held: Held,
}

impl<T> Pending<T> {
    pub fn new(held: Held) -> Self {
        Self { records: VecDeque::new(), json: BytesMut::new(), event: None, held }
    }

    pub fn push(&mut self, id: T, json: &str) {
        self.json.extend_from_slice(json.as_bytes());
        self.json.put_u8(b',');
        self.records.push_back((id, json.len() + 1));
        self.account();
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = &T> {
        self.records.iter().map(|(id, _)| id)
    }

    pub fn is_full(&self, mapping: &Mapping) -> bool {
        self.len() >= mapping.batch_size as usize || self.fills_an_invoke()
    }

    pub fn fills_an_invoke(&self) -> bool {
        self.json.len() >= MAX_RECORDS_BYTES
    }

    /// As many of the first records as fit an invoke, up to `most`, as a list between `before` and `after`, and how many those are.
    pub fn event(&mut self, most: usize, before: &str, after: &str) -> (Bytes, usize) {
        let (mut bytes, mut count) = (0, 0);
        for (_, length) in self.records.iter().take(most) {
            if count > 0 && bytes + length > MAX_RECORDS_BYTES {
                break;
            }
            (bytes, count) = (bytes + length, count + 1);
        }
        let list = &self.json[..bytes.saturating_sub(1)];
        let new = || ([before.as_bytes(), b"[", list, b"]", after.as_bytes()].concat().into(), count);
        self.event.take_if(|(_, made_of)| *made_of != count);
        self.event.get_or_insert_with(new).clone()
    }

    pub fn take(&mut self, count: usize) -> Vec<T> {
        let forget = |(id, length)| {
            self.json.advance(length);
            id
        };
        let ids = self.records.drain(..count).map(forget).collect();
        if self.is_empty() {
            (self.records, self.json) = Default::default();
        }
        self.account();
        ids
    }

    /// Keeps the order of records whose keys are equal.
    pub fn sort_by_key<K: Ord>(&mut self, key: impl Fn(&T) -> K) {
        if self.ids().is_sorted_by_key(&key) {
            return;
        }
        let mut json = self.json.split();
        let mut records =
            Vec::from_iter(self.records.drain(..).map(|(id, length)| (id, json.split_to(length))));
        records.sort_by_cached_key(|(id, _)| key(id));
        for (id, json) in records {
            self.json.extend_from_slice(&json);
            self.records.push_back((id, json.len()));
        }
        self.account();
    }

    /// Frees all but the first records, and returns the first of those that have gone.
    pub fn truncate(&mut self, count: usize) -> Option<T> {
        let (first, _) = self.records.drain(count.min(self.len())..).next()?;
        self.json = self.json[..self.records.iter().map(|(_, length)| length).sum()].into();
        self.records.shrink_to_fit();
        self.account();
        Some(first)
    }

    /// After any change. Twice, for the event that is made of them.
    fn account(&mut self) {
        self.event = None;
        self.held.set(2 * self.json.len() + self.len() * RECORD_OVERHEAD_BYTES);
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Report<T> {
    batch_item_failures: Option<Vec<ItemFailure<T>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ItemFailure<T> {
    item_identifier: T,
}

/// The places in the batch of the records that failed, or why all have. `place` finds what a report names. As on Lambda, a
/// report that can't be understood fails the whole batch.
pub fn failures<T: DeserializeOwned>(
    outcome: &Outcome,
    reports_items: bool,
    place: impl Fn(T) -> Option<usize>,
) -> Result<Vec<usize>, String> {
    let payload = &outcome.payload[..];
    if outcome.ending != Ending::Success {
        let start = String::from_utf8_lossy(&payload[..payload.len().min(MAX_ERROR_CHARS)]);
        return Err(format!("the function failed: {start}"));
    }
    let text = payload.trim_ascii();
    if !reports_items || text.is_empty() {
        return Ok(Vec::new());
    }
    // A handler that returns no object reports nothing, unless it has left out the report's braces or has quoted them.
    if text[0] != b'{' && serde_json::from_slice::<serde::de::IgnoredAny>(text).is_ok() {
        return match String::from_utf8_lossy(text).contains("itemIdentifier") {
            true => {
                Err("the function's batchItemFailures must be in an object, not a list or a string".into())
            }
            false => Ok(Vec::new()),
        };
    }
    let report: Report<T> = serde_json::from_slice(text)
        .map_err(|error| format!("the function's batchItemFailures can't be read: {error}"))?;
    let places = report.batch_item_failures.into_iter().flatten().map(|it| place(it.item_identifier));
    places
        .collect::<Option<_>>()
        .ok_or_else(|| "the function's batchItemFailures name a message that it was not given".into())
}

pub const SOME_FAILED: &str = "the function reported batchItemFailures";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_clear_report_lets_part_of_a_batch_succeed() {
        let failed = |payload: &'static str| {
            failures(&Outcome::success(payload.into()), true, |id: String| {
                ["a", "b"].iter().position(|it| *it == id)
            })
            .ok()
        };

        for fine in
            ["", "null", "{}", r#""done""#, r#"{"batchItemFailures": null}"#, r#"{"batchItemFailures": []}"#]
        {
            assert_eq!(failed(fine), Some(vec![]), "{fine}");
        }
        assert_eq!(failed(r#"{"batchItemFailures": [{"itemIdentifier": "b"}]}"#), Some(vec![1]));
        for unclear in [
            "oops",
            r#"[{"itemIdentifier": "a"}]"#,
            r#""{\"batchItemFailures\": [{\"itemIdentifier\": \"a\"}]}""#,
            r#"{"batchItemFailures": "a"}"#,
            r#"{"batchItemFailures": [{"itemIdentifier": "c"}]}"#,
            r#"{"batchItemFailures": [{"itemIdentifier": null}]}"#,
            r#"{"batchItemFailures": [{"id": "a"}]}"#,
        ] {
            assert_eq!(failed(unclear), None, "{unclear}");
        }
    }
}
