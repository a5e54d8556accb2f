//! What commands print on standard output: text for people, or JSON for programs.

use std::fmt;
use std::io::{self, ErrorKind, Write};

use anyhow::Result;
use clap::Args;
use serde::Serialize;

#[derive(Args)]
pub struct Output {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl Output {
    pub fn print(&self, for_programs: &impl Serialize, for_people: impl FnOnce()) -> Result<()> {
        match self.json {
            true => say!("{}", serde_json::to_string(for_programs)?),
            false => for_people(),
        }
        Ok(())
    }

    /// For what is shown only once. A reader that has gone is an error here.
    pub fn print_secret(&self, for_programs: &impl Serialize, for_people: impl fmt::Display) -> Result<()> {
        let printed =
            if self.json { try_line(serde_json::to_string(for_programs)?) } else { try_line(for_people) };
        printed.map_err(|error| anyhow::anyhow!("can't print the new key: {error}"))
    }
}

/// Plain columns, which read well in a terminal and through `awk`.
pub fn table<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl IntoIterator<Item = [String; COLUMNS]>,
) {
    let rows: Vec<_> = std::iter::once(heading.map(String::from)).chain(rows).collect();
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    for row in &rows {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        say!("{}", cells.trim_end());
    }
}

/// Like `println!`, but a reader that has seen enough, such as `head`, doesn't end the command half way.
macro_rules! say {
    ($($format:tt)*) => {
        $crate::output::line(format_args!($($format)*))
    };
}
pub(crate) use say;

/// Like `eprintln!`, for a message that may quote a stranger's text. It never fails, as there is nowhere left to say so.
macro_rules! note {
    ($($format:tt)*) => {
        $crate::output::error_line(format_args!($($format)*))
    };
}
pub(crate) use note;

pub fn line(text: fmt::Arguments) {
    if let Err(error) = try_line(text)
        && error.kind() != ErrorKind::BrokenPipe
    {
        note!("error: can't print the outcome: {error}. What has been done so far stands.");
        std::process::exit(1);
    }
}

pub fn error_line(text: fmt::Arguments) {
    _ = writeln!(io::stderr(), "{}", escape_controls(&text.to_string()));
}

/// Fails when the reader has gone, which ends a command that prints a stream of lines.
pub fn try_line(text: impl fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape_controls(&text.to_string()))
}

/// Makes visible the characters that a terminal would obey or that reorder text, except newlines and tabs.
///
/// Anyone who can call a function can get text into its logs, errors and events. The escapes are JSON's, so
/// `--json` output keeps its meaning. Pipes are treated like terminals, since most of them end in one.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidi_control = matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidi_control || (character.is_control() && !matches!(character, '\n' | '\t')) {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}
