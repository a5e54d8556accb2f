//! Calls that need an operator's key.

mod cells;
mod cluster_version;
mod deletion;
mod domains;
mod layout;
mod status;
mod tenants;

use axum::routing::{get, put};
use model::{Catalog, PartitionId};
use serde::Deserialize;

pub use self::tenants::tenant_named;
use crate::error::Result;
use crate::request::in_range;
use crate::{Control, Routes};

pub fn routes() -> Routes {
    Routes::new()
        .merge(domains::routes())
        .route("/lanternfish/v1/status", get(status::read))
        .route("/lanternfish/v1/cluster-version", put(cluster_version::raise))
        .merge(tenants::routes())
        .merge(cells::routes())
}

/// Where a tenant or a host is to move.
#[derive(Deserialize)]
struct Destination {
    partition: PartitionId,
}

fn existing(control: &Control, partition: PartitionId) -> Result<PartitionId> {
    in_range("partition", partition.0, 0..=control.topology.partitions - 1).map(PartitionId)
}

/// Those that can take a tenant. Until any host has joined, that is all in which the cluster file has one.
fn partitions_with_hosts(control: &Control, catalog: &Catalog) -> Vec<PartitionId> {
    let is_new = catalog.host_orders.is_empty() && catalog.cells.values().all(|it| it.cell.roster.is_empty());
    let layout = layout::Layout::of(catalog);
    (0..control.topology.partitions).map(PartitionId).filter(|&it| is_new || layout.serves(it)).collect()
}
