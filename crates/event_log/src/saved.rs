//! Messages of the log in a file, sealed, each after its length. It is a stored format.

use std::io::{BufRead, Read, Write};

use anyhow::{Context, Result};
use catalog::seal::Seal;

use crate::{Record, record};

pub fn write_saved(file: &mut impl Write, records: &[Record], seal: &Seal) -> Result<()> {
    if !records.is_empty() {
        let message = record::encode(records, seal);
        file.write_all(&u32::try_from(message.len())?.to_le_bytes())?;
        file.write_all(&message)?;
    }
    Ok(())
}

/// `None` at the end.
pub fn read_saved(file: &mut impl BufRead, seal: &Seal) -> Result<Option<Vec<Record>>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (mut length, mut message) = ([0; 4], Vec::new());
    file.read_exact(&mut length)?;
    file.take(u32::from_le_bytes(length).into()).read_to_end(&mut message)?;
    record::decode(&message, seal)?.context("the saved events are damaged").map(Some)
}
