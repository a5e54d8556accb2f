//! Calls that need an operator's key.

mod cells;
mod status;
mod tenants;

use axum::routing::get;
use model::PartitionId;
use serde::Deserialize;

pub use self::tenants::tenant_named;
use crate::error::Result;
use crate::request::in_range;
use crate::{Control, Routes};

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/status", get(status::read))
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
