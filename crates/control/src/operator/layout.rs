//! Which hosts each partition has, and the one check of every order that takes some away.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use model::{Catalog, HostId, HostSpec, PartitionId};
use protocol::Condition;

use crate::Control;
use crate::error::{Error, Result};

/// A host that is silent for this long counts as down. A busy one can be silent for a moment.
const DOWN_AFTER: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The zone of each host in the operator's cluster file, which may be newer than this node's.
pub type Zones = BTreeMap<HostId, String>;

/// The hosts that will be in service once all orders have been carried out.
#[derive(Clone)]
pub struct Layout(BTreeMap<HostId, Host>);

#[derive(Clone)]
struct Host {
    partition: PartitionId,
    zone: Option<String>,
    is_up: bool,
}

impl Layout {
    /// A host that is only in the cluster file does not count, since it may never have started.
    pub fn of(catalog: &Catalog) -> Self {
        let rosters =
            catalog.cells.iter().flat_map(|(&id, it)| it.cell.roster.iter().map(move |&host| (host, id)));
        let place = |(host, partition)| {
            let partition = *catalog.host_moves.get(&host).unwrap_or(&partition);
            (host, Host { partition, zone: None, is_up: true })
        };
        Self(rosters.filter(|(host, _)| !catalog.host_orders.contains_key(host)).map(place).collect())
    }

    pub fn serves(&self, partition: PartitionId) -> bool {
        self.hosts_in(partition).any(|host| host.is_up)
    }

    fn share_up(&self, partition: PartitionId) -> f64 {
        self.hosts_in(partition).filter(|host| host.is_up).count() as f64
            / self.hosts_in(partition).count() as f64
    }

    fn hosts_in(&self, partition: PartitionId) -> impl Iterator<Item = &Host> {
        self.0.values().filter(move |host| host.partition == partition)
    }

    fn partitions(&self) -> BTreeSet<PartitionId> {
        self.0.values().map(|host| host.partition).collect()
    }

    /// The zone with most of the partition's working hosts, and its share of them.
    fn largest_zone(&self, partition: PartitionId) -> Option<(&str, f64)> {
        let working = || self.hosts_in(partition).filter(|host| host.is_up);
        let mut counts = BTreeMap::<&str, u32>::new();
        working()
            .filter_map(|host| host.zone.as_deref())
            .for_each(|zone| *counts.entry(zone).or_default() += 1);
        let (zone, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        Some((zone, f64::from(count) / working().count() as f64))
    }

    fn zones(&self) -> BTreeSet<&str> {
        self.0.values().filter(|host| host.is_up).filter_map(|host| host.zone.as_deref()).collect()
    }
}

/// Refuses an order that makes the layout unsafe, or more so. It holds what the catalog does not say.
pub struct LayoutCheck {
    down: BTreeSet<HostId>,
    zones: Zones,
    configured: Vec<HostSpec>,
}

impl LayoutCheck {
    pub async fn new(control: &Control, mut zones: Zones) -> Self {
        for node in &control.topology.nodes {
            for (host, zone) in node.hosts.iter().zip(node.zone.iter().cycle()) {
                zones.entry(host.id).or_insert_with(|| zone.clone());
            }
        }
        let (deadline, mut down) = (Instant::now() + DOWN_AFTER, hosts_not_serving(control).await);
        while !down.is_empty() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
            down = &down & &hosts_not_serving(control).await;
        }
        let configured = control.topology.nodes.iter().flat_map(|node| node.hosts.clone()).collect();
        Self { down, zones, configured }
    }

    /// A move lasts, so it is held to the rules of the cluster file, both now and once every host is back in service.
    /// Only a host's complaint gets a partition an owner.
    pub fn check_move(&self, catalog: &Catalog, hosts: &BTreeSet<HostId>, to: PartitionId) -> Result<()> {
        let check = |before: Layout| {
            let mut after = before.clone();
            after.0.iter_mut().filter(|(id, _)| hosts.contains(id)).for_each(|(_, host)| host.partition = to);
            before.partitions().into_iter().try_for_each(|partition| {
                check_keeps_a_host(&before, &after, partition)?;
                check_can_lose_a_zone(&before, &after, partition, |share| share < 0.5)
            })
        };
        let checked = check(self.layout(catalog)).and_then(|()| check(self.with_every_host(catalog)));
        checked.map_err(|problem| {
            Error::conflict(format!("{problem}. Move fewer hosts, or as many from each zone"))
        })
    }

    /// A partition without tenants needs no host. Draining one whole zone is the loss that zones are there for.
    pub fn check_drain(&self, catalog: &Catalog, hosts: &BTreeSet<HostId>) -> Result<()> {
        let before = self.layout(catalog);
        let mut after = before.clone();
        let drained = Layout(after.0.extract_if(.., |id, _| hosts.contains(id)).collect());
        let (lost, left) = (drained.zones(), after.zones());
        let is_one_zone = lost.len() == 1 && lost.is_disjoint(&left) && left.len() > 1;
        let homes = catalog.tenants().flat_map(|account| [account.tenant.partition, account.home()]);
        BTreeSet::from_iter(homes)
            .into_iter()
            .try_for_each(|partition| {
                check_keeps_a_host(&before, &after, partition)?;
                // A new owner needs half of the roster.
                check_can_lose_a_zone(&before, &after, partition, |share| is_one_zone || share <= 0.5)
            })
            .map_err(|problem| {
                Error::conflict(format!("{problem}. Add or resume a worker, or use `worker drain --force`"))
            })
    }

    fn with_every_host(&self, catalog: &Catalog) -> Layout {
        let mut layout = Layout::of(catalog);
        for spec in &self.configured {
            let partition = *catalog.host_moves.get(&spec.id).unwrap_or(&spec.partition);
            layout.0.entry(spec.id).or_insert(Host { partition, zone: None, is_up: true });
        }
        layout.0.iter_mut().for_each(|(id, host)| host.zone = self.zones.get(id).cloned());
        layout
    }

    fn layout(&self, catalog: &Catalog) -> Layout {
        let mut layout = Layout::of(catalog);
        for (id, host) in &mut layout.0 {
            (host.zone, host.is_up) = (self.zones.get(id).cloned(), !self.down.contains(id));
        }
        layout
    }
}

fn check_keeps_a_host(
    before: &Layout,
    after: &Layout,
    partition: PartitionId,
) -> std::result::Result<(), String> {
    if before.serves(partition) && !after.serves(partition) {
        return Err(format!("Partition {partition} would have no host that serves"));
    }
    if after.share_up(partition) < before.share_up(partition).min(0.5) {
        return Err(format!(
            "Most of partition {partition}'s hosts would be down, so it could get no new owner"
        ));
    }
    Ok(())
}

fn check_can_lose_a_zone(
    before: &Layout,
    after: &Layout,
    partition: PartitionId,
    is_safe: impl Fn(f64) -> bool,
) -> std::result::Result<(), String> {
    match (before.largest_zone(partition), after.largest_zone(partition)) {
        (Some((_, was)), Some((zone, share))) if !is_safe(share) && share > was => Err(format!(
            "Losing zone {zone} could stop partition {partition}, as it would have {:.0}% of its hosts",
            share * 100.0
        )),
        _ => Ok(()),
    }
}

async fn hosts_not_serving(control: &Control) -> BTreeSet<HostId> {
    let claims = control.owners.status().await.into_iter().flat_map(|(_, claims)| claims);
    let hosts = claims.filter(|claim| claim.serving).flat_map(|claim| claim.hosts);
    hosts
        .filter(|it| !matches!(it.condition, Condition::Serving | Condition::Outside))
        .map(|it| it.host)
        .collect()
}
