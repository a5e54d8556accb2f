//! A record as Lambda's events have it.

use std::fmt::Write;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use super::records::Record;
use crate::tuning::KAFKA_MAX_RECORD_BYTES;

/// For one partition.
pub struct RecordFormat {
    name: String,
    /// What all of its records begin with.
    start: String,
}

impl RecordFormat {
    pub fn new(topic: &str, partition: i32) -> Self {
        let start = format!(r#"{{"topic":{},"partition":{partition},"offset":"#, json!(topic));
        Self { name: format!("{topic}-{partition}"), start }
    }

    pub fn json(&self, record: &Record) -> Result<String> {
        let Record { offset, unix_ms, key, value, headers, .. } = record;
        let too_large =
            || format!("the record at offset {offset} of {} is too large for an invoke", self.name);
        let data = [key, value].into_iter().flatten().map(|it| it.len()).sum::<usize>();
        let bytes = data + headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>();
        ensure!(bytes < KAFKA_MAX_RECORD_BYTES, too_large());
        let kind = if record.is_append_time { "LOG_APPEND_TIME" } else { "CREATE_TIME" };
        let mut json = String::with_capacity(self.start.len() + data * 4 / 3 + 160);
        let mut digits = itoa::Buffer::new();
        json.extend([&self.start, digits.format(*offset), r#","timestamp":"#]);
        json.extend([digits.format(*unix_ms), r#","timestampType":""#, kind, "\","]);
        for (field, bytes) in [(r#""key":""#, key), (r#""value":""#, value)] {
            if let Some(bytes) = bytes {
                json.push_str(field);
                BASE64_STANDARD.encode_string(bytes, &mut json);
                json.push_str("\",");
            }
        }
        json.push_str(r#""headers":["#);
        for (index, (name, value)) in headers.iter().enumerate() {
            // Lambda writes Java's bytes, which are signed, and its libraries read no others.
            let value = serde_json::to_string(&Vec::from_iter(value.iter().map(|byte| byte.cast_signed())))?;
            let name = json!(String::from_utf8_lossy(name));
            write!(json, "{}{{{name}:{value}}}", if index == 0 { "" } else { "," })?;
        }
        json.push_str("]}");
        ensure!(json.len() < KAFKA_MAX_RECORD_BYTES, too_large());
        Ok(json)
    }
}
