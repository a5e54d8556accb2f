//! Quoted text in filter patterns.

use anyhow::{Result, bail};

/// Takes the text after an opening quote, and gives what is quoted and what follows. A backslash escapes a quote or a backslash.
pub fn split_quoted(text: &str, quote: char) -> Result<(String, &str)> {
    let (mut quoted, mut letters) = (String::new(), text.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' if letters.as_str().starts_with([quote, '\\']) => quoted.extend(letters.next()),
            _ if letter == quote => return Ok((quoted, letters.as_str())),
            _ => quoted.push(letter),
        }
    }
    bail!("A quote in the pattern is not closed")
}
