//! Tells code from the text in a string or a comment, by a file's source map: it lists where tokens begin.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;

use crate::files;

const DIGITS: &str = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// Their lines and columns.
pub struct Tokens(HashSet<(usize, usize)>);

#[derive(Deserialize)]
struct SourceMap {
    mappings: String,
}

impl Tokens {
    pub fn of(script: &Path) -> Result<Self> {
        let SourceMap { mappings } = files::read_json(&script.with_added_extension("map"))?;
        let mut places = HashSet::new();
        for (line, segments) in mappings.split(';').enumerate() {
            let mut column = 0;
            for segment in segments.split(',').filter(|it| !it.is_empty()) {
                column += first_number(segment);
                places.insert((line, column));
            }
        }
        Ok(Self(places))
    }

    /// `at` is an offset in the file's text. A line's start may be listed though no token begins there.
    pub fn begins_at(&self, text: &str, at: usize) -> bool {
        let before = &text[..at];
        let column = before.rsplit('\n').next().unwrap_or_default().encode_utf16().count();
        self.0.contains(&(before.matches('\n').count(), column))
    }
}

/// A base64 VLQ: five bits to a digit, of which the lowest of all is a sign. Columns only grow.
fn first_number(segment: &str) -> usize {
    let mut number = 0;
    for (index, digit) in segment.chars().filter_map(|it| DIGITS.find(it)).enumerate() {
        number |= (digit & 31) << (5 * index);
        if digit < 32 {
            break;
        }
    }
    number >> 1
}
