//! Calls that need an operator's key: tenants, hosts and the state of the cluster.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::routing::{get, put};
use axum::{Json, http::StatusCode};
use model::api::{CreatedTenant, NewTenant, TenantSummary};
use model::*;
use serde::Deserialize;
use serde_json::{Value, json};
use store::Change;

use crate::caller::{Caller, Operator};
use crate::error::{Error, Result};
use crate::request::{Body, Path, in_range, plain_name};
use crate::{Routes, keys};

const MOST_CONCURRENCY: u32 = 10_000_000;
/// A bid loses if the owner has just written to its cell.
const MOST_BIDS: u32 = 50;

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/status", get(status))
        .route("/lanternfish/v1/tenants", get(list_tenants).post(create_tenant))
        .route("/lanternfish/v1/tenants/{name}", put(set_limit))
        .route("/lanternfish/v1/tenants/{name}/partition", put(move_tenant))
        .route("/lanternfish/v1/hosts/{host}", put(order_host))
        .route("/lanternfish/v1/hosts/{host}/partition", put(move_host))
        .route("/lanternfish/v1/partitions/{partition}", put(hand_over))
}

/// Nothing can be invoked until the tenant has a function, so there is no owner to wait for.
async fn create_tenant(
    Operator(control): Operator,
    Body(new): Body<NewTenant>,
) -> Result<(StatusCode, Json<CreatedTenant>)> {
    plain_name("name", &new.name, 64)?;
    let partitions = control.topology.partitions;
    let partition = match new.partition {
        Some(chosen) => in_range("partition", chosen.0, 0..=partitions - 1)?,
        None => (control.tenants_dealt.fetch_add(1, Ordering::Relaxed) % usize::from(partitions)) as u16,
    };
    let mut tenant = Tenant {
        id: TenantId::default(),
        name: new.name,
        partition: PartitionId(partition),
        concurrency: in_range("concurrency", new.concurrency, 0..=MOST_CONCURRENCY)?,
    };
    while tenant.id == TenantId::default() || control.mirror.catalog().accounts.contains_key(&tenant.id) {
        tenant.id = TenantId(rand::random_range(100_000_000_000..1_000_000_000_000));
    }
    let (pair, key) = keys::draw(Principal::Tenant(tenant.id));
    let mut change = Change::new_tenant(&tenant);
    change.set_access_key(&pair.access_key_id, Some(&key));
    if control.commit(change).await?.is_none() {
        return Err(Error::conflict(format!("A tenant named {} exists already", tenant.name)));
    }
    let tenant = summary(&Account { tenant, ..Account::default() });
    Ok((StatusCode::CREATED, Json(CreatedTenant { tenant, key: pair })))
}

async fn list_tenants(Operator(control): Operator) -> Result<Json<Value>> {
    let mut tenants: Vec<_> =
        control.catalog().await?.accounts.values().map(|account| summary(account)).collect();
    tenants.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    Ok(Json(json!({ "tenants": tenants })))
}

#[derive(Deserialize)]
struct Limit {
    concurrency: u32,
}

async fn set_limit(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Limit { concurrency }): Body<Limit>,
) -> Result<Json<TenantSummary>> {
    in_range("concurrency", concurrency, 0..=MOST_CONCURRENCY)?;
    let tenant = Caller::admit(&control, tenant_named(&*control.catalog().await?, &name)?)?;
    let edit = |account: &mut Account| {
        let reserved = account.tenant.concurrency - account.unreserved_concurrency();
        if concurrency < reserved {
            return Err(Error::invalid(format!("The tenant's functions have reserved {reserved}")));
        }
        account.tenant.concurrency = concurrency;
        Ok(Json(summary(account)))
    };
    tenant.edit(edit).await
}

#[derive(Deserialize)]
struct Destination {
    partition: PartitionId,
}

/// The owners carry it out. Until they have, the tenant's summary has a `moving_from`.
async fn move_tenant(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Destination { partition }): Body<Destination>,
) -> Result<Json<TenantSummary>> {
    in_range("partition", partition.0, 0..=control.topology.partitions - 1)?;
    let tenant = Caller::admit(&control, tenant_named(&*control.catalog().await?, &name)?)?;
    let edit = |account: &mut Account| {
        account.move_to(partition);
        Ok(Json(summary(account)))
    };
    tenant.edit(edit).await
}

async fn move_host(
    Operator(control): Operator,
    Path(host): Path<HostId>,
    Body(Destination { partition }): Body<Destination>,
) -> Result<StatusCode> {
    in_range("partition", partition.0, 0..=control.topology.partitions - 1)?;
    let plan = |catalog: &Catalog| {
        let mut change = Change::operator(catalog.revision);
        change.move_host(host, partition);
        Ok((change, ()))
    };
    control.transact(plan).await?;
    Ok(StatusCode::NO_CONTENT)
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
    let plan = |catalog: &Catalog| {
        let mut change = Change::operator(catalog.revision);
        change.set_host_order(host, order);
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
    in_range("partition", partition.0, 0..=control.topology.partitions - 1)?;
    let mut nodes = (0..).map(PlacementId).zip(control.topology.with_role(Role::Placement));
    let found = nodes.find(|(_, node)| node.name == owner);
    let (heir, _) = found.ok_or_else(|| Error::not_found(format!("No placement node is named {owner}")))?;
    for _ in 0..MOST_BIDS {
        let cell = &control.catalog().await?.cell(partition).cell;
        if cell.owner == heir {
            return Ok(StatusCode::NO_CONTENT);
        }
        control.owners.ask_to_take_over(partition, heir);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Err(Error::conflict(format!("{owner} did not take the partition; is it up?")))
}

/// Wanted most when etcd is down, so it makes do with the last snapshot.
async fn status(Operator(control): Operator) -> Json<Value> {
    let claims = control.owners.status().await;
    let catalog = control.mirror.catalog();
    let name =
        |node: PlacementId| Some(&control.topology.with_role(Role::Placement).nth(node.0.into())?.name);
    let named = |(tenant, runs): &(TenantId, u32)| {
        Some(json!({ "tenant": catalog.accounts.get(tenant)?.tenant.name, "running": runs }))
    };
    let moved = catalog.accounts.values().filter(|account| account.moved.is_some());
    let moving: Vec<_> =
        moved.map(|account| summary(account)).filter(|it| it.moving_from.is_some()).collect();
    let describe = |partition| {
        let stored = &catalog.cell(partition).cell;
        let live = claims
            .iter()
            .flat_map(|(node, claims)| claims.iter().map(move |claim| (*node, claim)))
            .filter(|(_, claim)| claim.partition == partition && claim.epoch >= stored.epoch)
            .max_by_key(|(_, claim)| claim.epoch);
        let (owner, epoch) = live.map_or((stored.owner, stored.epoch), |(node, claim)| (node, claim.epoch));
        json!({
            "id": partition,
            "epoch": epoch,
            "owner": name(owner).filter(|_| epoch > Epoch(0)),
            "roster": stored.roster,
            "busiest": live.map_or(Vec::new(), |(_, claim)| claim.busiest.iter().filter_map(named).collect()),
            "live": live.map(|(_, claim)| claim),
        })
    };
    let worker = |node: &Node| (node.name.clone(), node.hosts.iter().map(|host| host.id).collect());
    let partitions: Vec<_> = (0..control.topology.partitions).map(PartitionId).map(describe).collect();
    Json(json!({
        "revision": catalog.revision,
        "tenants": catalog.accounts.len(),
        "partitions": partitions,
        "workers": control.topology.with_role(Role::Worker).map(worker).collect::<BTreeMap<_, Vec<_>>>(),
        "moving_tenants": moving,
        "host_moves": catalog.host_moves.iter().collect::<BTreeMap<_, _>>(),
        "host_orders": catalog.host_orders.iter().collect::<BTreeMap<_, _>>(),
    }))
}

pub fn tenant_named(catalog: &Catalog, name: &str) -> Result<TenantId> {
    let account = catalog.accounts.values().find(|account| account.tenant.name == name);
    account
        .map(|account| account.tenant.id)
        .ok_or_else(|| Error::not_found(format!("No tenant is named {name}")))
}

fn summary(account: &Account) -> TenantSummary {
    let Tenant { id, name, partition, concurrency } = account.tenant.clone();
    let not_yet_left = Some(account.home()).filter(|&home| home != partition);
    let moving_from = not_yet_left.or(account.left_behind().map(|runs| runs.partition));
    TenantSummary {
        name,
        id: id.to_string(),
        partition,
        moving_from,
        concurrency,
        functions: account.functions.len(),
    }
}
