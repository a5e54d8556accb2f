//! Waiting for the partitions' owners to carry out an order.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::status::{HostRow, Status};
use crate::output::note;

/// The longest that a run may take, with time to spare.
pub const FOR_RUNS_TO_END: Duration = Duration::from_secs(960);

/// Tells what is pending whenever that changes, until nothing is.
pub async fn until_done(
    dir: &Path,
    patience: Duration,
    pending: impl Fn(&Status) -> Option<String>,
) -> Result<()> {
    let (deadline, mut said) = (Instant::now() + patience, String::new());
    loop {
        let what = match Status::gather(dir).await?.complete() {
            Ok(status) => pending(&status),
            Err(error) => Some(format!("the cluster to answer ({error})")),
        };
        let Some(what) = what else { return Ok(()) };
        ensure!(Instant::now() < deadline, "the order stands, but this gave up waiting for {what}");
        if what != said {
            note!("Waiting for {what}");
            said = what;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// What is pending while these hosts are not yet as ordered.
pub fn for_hosts<'a>(hosts: impl Iterator<Item = &'a HostRow>) -> Option<String> {
    let (count, runs) = hosts.fold((0, 0), |(count, runs), host| (count + 1, runs + host.running));
    (count > 0).then(|| format!("{count} host(s) with {runs} run(s)"))
}
