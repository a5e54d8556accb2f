//! Orders about hosts, and about who owns a partition.

use std::time::Duration;

use axum::http::StatusCode;
use axum::routing::put;
use model::{Catalog, HostId, HostOrder, PartitionId, PlacementId, Role};
use serde::Deserialize;
use store::Change;

use super::{Destination, existing};
use crate::caller::Operator;
use crate::error::{Error, Result};
use crate::liveness::check_client_is_waiting;
use crate::request::{Body, Path};
use crate::{Control, Routes};

/// A bid loses if the owner has just written to its cell.
const MOST_BIDS: u32 = 50;

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/hosts/{host}", put(order_host))
        .route("/lanternfish/v1/hosts/{host}/partition", put(move_host))
        .route("/lanternfish/v1/partitions/{partition}", put(hand_over))
}

#[derive(Deserialize)]
struct Order {
    /// `None` lets the host serve again.
    order: Option<HostOrder>,
}

async fn order_host(
    Operator(control): Operator,
    Path(host): Path<HostId>,
    Body(Order { order }): Body<Order>,
) -> Result<StatusCode> {
    record(&control, |change| change.set_host_order(host, order)).await
}

async fn move_host(
    Operator(control): Operator,
    Path(host): Path<HostId>,
    Body(Destination { partition }): Body<Destination>,
) -> Result<StatusCode> {
    existing(&control, partition)?;
    record(&control, |change| change.move_host(host, partition)).await
}

/// Only writes an order down. The owners carry it out when they see it, which the status then shows.
async fn record(control: &Control, order: impl Fn(&mut Change)) -> Result<StatusCode> {
    let plan = |catalog: &Catalog| {
        let mut change = Change::operator(catalog.revision);
        order(&mut change);
        Ok((change, ()))
    };
    control.transact(plan).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize)]
struct Heir {
    owner: String,
}

async fn hand_over(
    Operator(control): Operator,
    Path(partition): Path<PartitionId>,
    Body(Heir { owner }): Body<Heir>,
) -> Result<StatusCode> {
    existing(&control, partition)?;
    let mut nodes = (0..).map(PlacementId).zip(control.topology.with_role(Role::Placement));
    let found = nodes.find(|(_, node)| node.name == owner);
    let (heir, _) = found.ok_or_else(|| Error::not_found(format!("No placement node is named {owner}")))?;
    for _ in 0..MOST_BIDS {
        let cell = &control.catalog().await?.cell(partition).cell;
        if cell.owner == heir {
            return Ok(StatusCode::NO_CONTENT);
        }
        check_client_is_waiting().await?;
        control.owners.ask_to_take_over(partition, heir);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Err(Error::conflict(format!("{owner} did not take the partition; is it up?")))
}
