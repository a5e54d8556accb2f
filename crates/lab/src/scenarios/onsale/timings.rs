//! Every buyer's wait by stage, as CSV. `scripts/time_split.py` reads it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;

use super::Sale;
use super::figures::among;
use crate::clock::now_us;
use crate::session::Invokes;
use crate::stages::STAGES;

/// A buyer who failed has an infinite wait, and no stages.
pub(super) fn write(sale: &Sale, invokes: &Invokes, path: &Path) -> Result<()> {
    let opening_us = invokes.start.plus_us(sale.ramp.start) as f64;
    let opened_unix_s = wire::unix_ms() as f64 / 1e3 - (now_us() as f64 - opening_us) / 1e6;
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(
        file,
        "opened_unix_s,due_s,endpoint,is_cold,wait_ms,start_cpu_ms,run_cpu_ms,{}",
        STAGES.join(",")
    )?;
    for entry in invokes.all().filter(among(&sale.checkouts)) {
        let due_s = (entry.due_us as f64 - opening_us) / 1e6;
        let (endpoint, is_cold) = (entry.endpoint, u8::from(entry.was_cold()));
        write!(file, "{opened_unix_s:.3},{due_s:.4},{endpoint},{is_cold},{:.3}", entry.added_ms())?;
        if let Some(detail) = invokes.detail(entry).filter(|_| entry.succeeded())
            && let Some(timing) = detail.timing
        {
            let start_cpu_us = if entry.was_cold() { detail.cpu_before_us } else { 0 };
            write!(file, ",{:.3},{:.3}", start_cpu_us as f64 / 1e3, detail.cpu_us as f64 / 1e3)?;
            timing.split(entry).iter().try_for_each(|ms| write!(file, ",{ms:.3}"))?;
        }
        writeln!(file)?;
    }
    Ok(file.flush()?)
}
