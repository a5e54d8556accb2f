//! Waiting for a local cluster to serve, and saying why if it won't.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use lease::message::Condition;

use crate::files;
use crate::machine::{Health, Machine, Manifest};
use crate::operator::Status;

const PATIENCE: Duration = Duration::from_secs(120);

/// Returns once every node is ready, and every host takes invokes.
pub async fn until_serving(machine: &Machine, manifest: &Manifest) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let deadline = Instant::now() + PATIENCE;
    let mut late: Vec<_> = manifest.nodes.iter().collect();
    loop {
        let mut health = join_all(late.iter().map(|node| node.health(&http))).await.into_iter();
        late.retain(|_| health.next() != Some(Health::Ready));
        if let Some(dead) = manifest.nodes.iter().find(|node| !node.is_running()) {
            bail!("{} has died. {}", dead.name, last_words(machine, &dead.name));
        }
        let obstacle = match late.first() {
            Some(node) => Some(format!("{} isn't ready. {}", node.name, last_words(machine, &node.name))),
            None => what_is_missing(&Status::gather(&machine.dir).await?),
        };
        let Some(obstacle) = obstacle else { return Ok(()) };
        ensure!(Instant::now() < deadline, obstacle);
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

fn what_is_missing(status: &Status) -> Option<String> {
    let partition = status.partitions.iter().find(|partition| !partition.serving);
    let host =
        status.hosts.iter().find(|host| host.order.is_none() && host.condition != Some(Condition::Serving));
    (status.error.clone())
        .or(partition.map(|partition| format!("no owner serves partition {}", partition.id)))
        .or(host.map(|host| format!("host {} of {} hasn't joined its partition", host.id, host.worker)))
}

fn last_words(machine: &Machine, name: &str) -> String {
    let path = machine.log_file(name);
    let log = files::read(&path).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    format!("{} ends with:\n{}", path.display(), lines[lines.len().saturating_sub(3)..].join("\n"))
}
