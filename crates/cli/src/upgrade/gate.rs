//! Whether the cluster can spare another node.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use event_log::Shard;
use model::Role;
use protocol::Condition;
use tokio::time::sleep;

use super::metrics::{Page, Scraper};
use super::traffic::Traffic;
use crate::fan_out::ask_all;
use crate::machine::Health;
use crate::operator::{NodeRow, Status};
use crate::output::note;

/// A node dials a restarted peer again within 400 ms, and a dispatcher's gauges are up to 250 ms old.
const SETTLE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(100);
/// A shorter wait is not worth a line.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
/// An etcd node's companion adds to this every second while its last scrub has passed.
const SCRUB_HEARTBEATS: [&str; 3] =
    ["grpc_server_handled_total", r#"grpc_method="LeaseLeases""#, r#"grpc_code="OK""#];

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Upgrade,
    /// A front-end that is being shut out rejects a worker's new certificate, and owners shun that worker on its word.
    NewAuthority,
}

pub struct Gate<'a> {
    dir: &'a Path,
    purpose: Purpose,
    timeout: Duration,
    scraper: Scraper,
    traffic: Traffic,
    /// The nodes that have yet to be restarted.
    outdated: BTreeSet<String>,
}

impl<'a> Gate<'a> {
    pub async fn new(
        dir: &'a Path,
        purpose: Purpose,
        outdated: Vec<String>,
        timeout: Duration,
    ) -> Result<Self> {
        let scraper = Scraper::new(dir)?;
        let traffic = Traffic::take_baseline(&scraper).await;
        Ok(Self { dir, purpose, timeout, scraper, traffic, outdated: outdated.into_iter().collect() })
    }

    pub async fn restarted(&mut self, node: &NodeRow) {
        self.outdated.remove(&node.name);
        let has_next = self.scraper.nodes(node.role).any(|it| self.outdated.contains(&it.name));
        if node.role == Role::Frontend && has_next {
            self.traffic.until_readmitted(&self.scraper, &node.name).await;
        }
    }

    /// Waits until every node and host serves, `besides` one, and if asked until each store has all that the others have.
    pub async fn until_healthy(&mut self, besides: Option<&str>, with_stores: bool) -> Result<()> {
        sleep(SETTLE).await;
        let (began, mut said_at, mut stores) = (Instant::now(), Instant::now(), Stores::default());
        loop {
            let check = async {
                let status = Status::gather(self.dir).await?;
                check_serving(&status, besides, self.purpose)?;
                self.check_new_workers(&status).await?;
                self.traffic.check_error_rate(&self.scraper).await?;
                if with_stores { stores.check_whole(&self.scraper).await } else { Ok(()) }
            };
            let Err(obstacle) = check.await else { return Ok(()) };
            ensure!(began.elapsed() < self.timeout, "the cluster is not healthy: {obstacle:#}");
            if said_at.elapsed() > EXPLAIN_AFTER {
                note!("Waiting, because {obstacle:#}");
                said_at = Instant::now();
            }
            sleep(POLL).await;
        }
    }

    /// Cold starts avoid a worker that can't make them, so no invoke would fail until the last sound one was restarted.
    async fn check_new_workers(&self, status: &Status) -> Result<()> {
        let in_service = status.hosts.iter().filter(|host| host.order.is_none()).map(|host| &host.worker);
        let new: BTreeSet<_> = in_service.filter(|worker| !self.outdated.contains(*worker)).collect();
        let workers = self.scraper.nodes(Role::Worker).filter(|node| new.contains(&node.name));
        for page in ask_all(workers.map(|node| self.scraper.scrape(node))).await {
            let page = page?;
            let is_failing = page.sum(&["lanternfish_worker_failing"]) > 0.0;
            ensure!(!is_failing, "{} can't fetch code or start sandboxes; its log says why", page.node);
        }
        Ok(())
    }
}

fn check_serving(status: &Status, besides: Option<&str>, purpose: Purpose) -> Result<()> {
    for node in nodes_in_service(status).filter(|node| besides != Some(&node.name)) {
        ensure!(node.state == Health::Ready, "{} is not ready", node.name);
    }
    if let Some(error) = &status.error {
        bail!("{error}");
    }
    check_removed_workers_have_left(status)?;
    for partition in &status.partitions {
        ensure!(partition.serving, "no owner serves partition {}", partition.id);
    }
    for host in status.hosts.iter().filter(|host| host.order.is_none() && besides != Some(&host.worker)) {
        let is_excused = purpose == Purpose::NewAuthority && host.condition == Some(Condition::Shunned);
        ensure!(host.is_serving() || is_excused, "host {} of {} does not serve", host.id, host.worker);
    }
    Ok(())
}

/// Restarted nodes would not know such a worker or accept it, and a partition needs half of its roster to get an owner.
pub fn check_removed_workers_have_left(status: &Status) -> Result<()> {
    let names = Vec::from_iter(status.removed_workers()).join(" ");
    ensure!(
        names.is_empty(),
        "hosts that have left the cluster file are still on a roster. First run `lanternfish worker drain {names}`, or \
         `worker retire` for a machine that is dead or can't be trusted"
    );
    Ok(())
}

pub fn nodes_in_service(status: &Status) -> impl Iterator<Item = &NodeRow> {
    status.nodes.iter().filter(|node| node.state == Health::Ready || !is_out_of_service(status, &node.name))
}

/// A worker that has been drained or retired, and then switched off.
pub fn is_out_of_service(status: &Status, name: &str) -> bool {
    let mut hosts = status.hosts.iter().filter(|host| host.worker == name).peekable();
    let is_off = |node: &NodeRow| node.name == name && matches!(node.state, Health::Down | Health::Silent);
    hosts.peek().is_some() && hosts.all(|host| host.order.is_some()) && status.nodes.iter().any(is_off)
}

#[derive(Default)]
struct Stores {
    /// Each etcd node's, when this wait began.
    first_heartbeats: Option<Vec<f64>>,
}

impl Stores {
    async fn check_whole(&mut self, scraper: &Scraper) -> Result<()> {
        let members = scraper.scrape_all(Role::Etcd).await?;
        let heartbeats = || members.iter().map(|page| page.sum(&SCRUB_HEARTBEATS));
        let first = self.first_heartbeats.get_or_insert_with(|| heartbeats().collect());
        for ((page, first), now) in members.iter().zip(first).zip(heartbeats()) {
            ensure!(now != *first && now > 0.0, "{} has not passed its scrub", page.node);
        }
        let copies = scraper.nodes(Role::Nats).count() as f64;
        let dispatchers = scraper.scrape_all(Role::Dispatcher).await?;
        let all_are_whole = |page: &Page| page.sum(&["lanternfish_event_fewest_whole_replicas"]) == copies;
        if dispatchers.iter().all(all_are_whole) {
            return Ok(());
        }
        // Before cluster version 10, a dispatcher knows this only of its own shards.
        for shard in Shard::all().map(Shard::index) {
            let series = ["lanternfish_event_replicas_whole", &format!(r#"shard="{shard}""#)];
            let is_whole = dispatchers.iter().any(|page| page.sum(&series) == copies);
            ensure!(is_whole, "a NATS server may lack events of shard {shard}");
        }
        Ok(())
    }
}
