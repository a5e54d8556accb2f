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
    json: bool,
}

impl Output {
    pub fn print(&self, for_programs: &impl Serialize, for_people: impl FnOnce()) -> Result<()> {
        match self.json {
            true => say!("{}", serde_json::to_string(for_programs)?),
            false => for_people(),
        }
        Ok(())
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

pub fn line(text: fmt::Arguments) {
    if let Err(error) = writeln!(io::stdout(), "{text}") {
        assert!(error.kind() == ErrorKind::BrokenPipe, "can't print: {error}");
    }
}
