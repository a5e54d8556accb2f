//! Orders about hosts, and about who owns a partition.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::routing::put;
use catalog::Change;
use model::{Catalog, HostId, HostOrder, PartitionId, PartitionRecord, PlacementId, Role};
use protocol::{Condition, PartitionStatus};
use serde::Deserialize;

use super::layout::{LayoutCheck, Zones};
use super::{Destination, existing};
use crate::caller::Operator;
use crate::error::{Error, Result};
use crate::liveness::check_client_is_waiting;
use crate::request::{Body, Path};
use crate::{Control, Routes};

/// A bid loses if the owner has just written to its cell, and a host may be silent for only a moment.
const TIME_TO_HAND_OVER: Duration = Duration::from_secs(10);
/// etcd takes 128 operations in a transaction.
const HOSTS_PER_WRITE: usize = 100;
const MAY_HAVE_MOVED: &str = "The partition may or may not have been handed over; read the status";

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/hosts", put(order_hosts))
        .route("/lanternfish/v1/hosts/{host}/partition", put(move_host))
        .route("/lanternfish/v1/partitions/{partition}", put(hand_over))
        .route("/lanternfish/v1/partitions/{partition}/hosts", put(take_hosts))
}

#[derive(Deserialize)]
struct Order {
    hosts: BTreeSet<HostId>,
    /// `None` lets them serve again.
    order: Option<HostOrder>,
    #[serde(default)]
    zones: Zones,
    /// Even if a partition is left without a host, or could not then lose a zone.
    #[serde(default)]
    force: bool,
}

async fn order_hosts(
    Operator(control): Operator,
    Body(Order { hosts, order, zones, force }): Body<Order>,
) -> Result<StatusCode> {
    // Only dead hosts are retired, which mends a layout, as resuming does.
    let layout = match order {
        Some(HostOrder::Drain) if !force => Some(LayoutCheck::new(&control, zones).await),
        _ => None,
    };
    let check = |catalog: &Catalog| layout.as_ref().map_or(Ok(()), |it| it.check_drain(catalog, &hosts));
    record(&control, &hosts, check, |change, host| change.set_host_order(host, order)).await
}

#[derive(Deserialize)]
struct Movers {
    hosts: BTreeSet<HostId>,
    #[serde(default)]
    zones: Zones,
}

async fn take_hosts(
    Operator(control): Operator,
    Path(partition): Path<PartitionId>,
    Body(Movers { hosts, zones }): Body<Movers>,
) -> Result<StatusCode> {
    existing(&control, partition)?;
    let layout = LayoutCheck::new(&control, zones).await;
    let check = |catalog: &Catalog| layout.check_move(catalog, &hosts, partition);
    record(&control, &hosts, check, |change, host| change.move_host(host, partition)).await
}

async fn move_host(
    operator: Operator,
    Path(host): Path<HostId>,
    Body(Destination { partition }): Body<Destination>,
) -> Result<StatusCode> {
    take_hosts(operator, Path(partition), Body(Movers { hosts: [host].into(), zones: Zones::new() })).await
}

/// Only writes an order down. The owners carry it out when they see it, which the status then shows.
///
/// A call that fails may have been carried out in part, and can be repeated.
async fn record(
    control: &Control,
    hosts: &BTreeSet<HostId>,
    check: impl Fn(&Catalog) -> Result<()>,
    order: impl Fn(&mut Change, HostId),
) -> Result<StatusCode> {
    for (written, hosts) in Vec::from_iter(hosts).chunks(HOSTS_PER_WRITE).enumerate() {
        let plan = |catalog: &Catalog| {
            check(catalog)?;
            let mut change = Change::operator(catalog.revision);
            hosts.iter().for_each(|&&host| order(&mut change, host));
            Ok((change, ()))
        };
        let in_part = Error::unavailable("Only some of the hosts have the order; give it again");
        control.transact(plan).await.map_err(|error| if written > 0 { in_part } else { error })?;
    }
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
struct Heir {
    owner: String,
    /// Even while one of its hosts is silent.
    #[serde(default)]
    force: bool,
}

async fn hand_over(
    Operator(control): Operator,
    Path(partition): Path<PartitionId>,
    Body(Heir { owner, force }): Body<Heir>,
) -> Result<StatusCode> {
    existing(&control, partition)?;
    let mut nodes = (0..).map(PlacementId).zip(control.topology.with_role(Role::Placement));
    let found = nodes.find(|(_, node)| node.name == owner);
    let (heir, _) = found.ok_or_else(|| Error::not_found(format!("No placement node is named {owner}")))?;
    let (deadline, mut silent) = (Instant::now() + TIME_TO_HAND_OVER, None);
    // Once the heir has been asked, its bid may land whatever becomes of this call.
    let mut has_asked = false;
    let failure = |error, has_asked| if has_asked { Error::unavailable(MAY_HAVE_MOVED) } else { error };
    while Instant::now() < deadline {
        let catalog = control.catalog().await.map_err(|error| failure(error, has_asked))?;
        let cell = &catalog.cell(partition).cell;
        let claim = current_claim(&control, partition, cell).await;
        if claim.as_ref().is_some_and(|(owner, _)| *owner == heir) {
            return Ok(StatusCode::NO_CONTENT);
        }
        silent = claim.filter(|_| !force).and_then(|(_, claim)| silent_host(&claim, cell));
        if silent.is_none() {
            check_client_is_waiting().await.map_err(|error| failure(error, has_asked))?;
            control.owners.ask_to_take_over(partition, cell.epoch, heir);
            has_asked = true;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Err(match silent {
        Some(host) if !has_asked => Error::conflict(format!(
            "Host {host} is silent, so a new owner would refuse functions with small limits until their timeouts \
             had passed. Start its worker or retire it, or use --force"
        )),
        _ => Error::unavailable(format!(
            "{owner} was asked to take the partition, and may still do so unless another node does first. \
             Is it up? Read the status"
        )),
    })
}

/// The node that says that it owns the partition. The record names it only by its place in its own cluster file.
async fn current_claim(
    control: &Control,
    partition: PartitionId,
    cell: &PartitionRecord,
) -> Option<(PlacementId, PartitionStatus)> {
    let answers = control.owners.status().await.into_iter();
    let mut claims = answers.flat_map(|(node, claims)| claims.into_iter().map(move |claim| (node, claim)));
    claims.find(|(_, claim)| (claim.partition, claim.epoch) == (partition, cell.epoch))
}

/// `None` if the owner does not serve, since a hand-over is then the cure.
fn silent_host(claim: &PartitionStatus, cell: &PartitionRecord) -> Option<HostId> {
    let mut hosts = claim.hosts.iter().filter(|_| claim.serving);
    hosts.find(|it| it.condition == Condition::Silent && !cell.stopped.contains(&it.host)).map(|it| it.host)
}
