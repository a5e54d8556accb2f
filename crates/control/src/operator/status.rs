//! The state of the cluster: what etcd has on record, beside what the partitions' owners say.

use std::collections::BTreeMap;

use axum::Json;
use model::{Catalog, Epoch, Node, PartitionId, PlacementId, Role, TenantId, Topology};
use protocol::PartitionStatus;
use serde_json::{Value, json};

use super::tenants::summary;
use crate::caller::Operator;

/// Wanted most when etcd is down, so it makes do with the last snapshot.
pub async fn read(Operator(control): Operator) -> Json<Value> {
    let (claims, _) =
        tokio::join!(control.owners.status(), control.recent_catalog(|it| it == model::Principal::Operator));
    let (catalog, topology) = (control.mirror.catalog(), &control.topology);

    let partitions =
        (0..topology.partitions).map(|id| describe(PartitionId(id), &claims, &catalog, topology));
    let worker = |node: &Node| (node.name.clone(), node.hosts.iter().map(|host| host.id).collect());
    let ever_moved = catalog.accounts.values().filter(|account| account.moved.is_some());
    let moving = ever_moved.map(|account| summary(account)).filter(|tenant| tenant.moving_from.is_some());
    Json(json!({
        "revision": catalog.revision,
        "bucket": control.bucket_health.status(),
        "tenants": catalog.tenants().count(),
        "partitions": partitions.collect::<Vec<_>>(),
        "workers": topology.with_role(Role::Worker).map(worker).collect::<BTreeMap<_, Vec<_>>>(),
        "placement_nodes": claims.iter().filter_map(|(id, _)| placement_name(topology, *id)).collect::<Vec<_>>(),
        "moving_tenants": moving.collect::<Vec<_>>(),
        "host_moves": catalog.host_moves.iter().collect::<BTreeMap<_, _>>(),
        "host_orders": catalog.host_orders.iter().collect::<BTreeMap<_, _>>(),
    }))
}

fn placement_name(topology: &Topology, id: PlacementId) -> Option<&String> {
    topology.with_role(Role::Placement).nth(id.0.into()).map(|node| &node.name)
}

fn describe(
    partition: PartitionId,
    claims: &[(PlacementId, Vec<PartitionStatus>)],
    catalog: &Catalog,
    topology: &Topology,
) -> Value {
    let stored = &catalog.cell(partition).cell;
    // A deposed owner may still claim the partition, and our snapshot may not have its successor yet.
    let live = claims
        .iter()
        .flat_map(|(node, claims)| claims.iter().map(move |claim| (*node, claim)))
        .filter(|(_, claim)| claim.partition == partition && claim.epoch >= stored.epoch)
        .max_by_key(|(_, claim)| claim.epoch);
    let (owner, epoch) = live.map_or((stored.owner, stored.epoch), |(node, claim)| (node, claim.epoch));
    let owner = placement_name(topology, owner).filter(|_| epoch > Epoch(0));
    let named = |(tenant, runs): &(TenantId, u32)| {
        Some(json!({ "tenant": catalog.accounts.get(tenant)?.tenant.name, "running": runs }))
    };
    json!({
        "id": partition,
        "epoch": epoch,
        "owner": owner,
        "roster": stored.roster,
        "busiest": live.map_or(Vec::new(), |(_, claim)| claim.busiest.iter().filter_map(named).collect()),
        "live": live.map(|(_, claim)| claim),
    })
}
