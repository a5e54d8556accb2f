//! Making tenants, setting their limits, partitions and private networks, and suspending them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{get, post, put};
use catalog::Change;
use model::api::{CreatedTenant, NewTenant, TenantSummary};
use model::{
    Account, Catalog, LogId, NetworkError, PartitionId, Principal, PrivateNetworks, Tenant, TenantId,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Destination, deletion, existing, partitions_with_hosts};
use crate::caller::{Caller, Operator};
use crate::error::{Error, Result};
use crate::lambda::ProvisioningCheck;
use crate::request::{Body, Path, in_range, plain_name};
use crate::{Control, Routes, keys};

const MAX_CONCURRENCY: u32 = 10_000_000;
const NO_HOST: &str = "No host could serve the tenant there. Resume a worker, or add one";

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/tenants", get(list).post(create))
        .route("/lanternfish/v1/tenants/{name}", put(set_limit))
        .route("/lanternfish/v1/tenants/{name}/partition", put(move_to))
        .route("/lanternfish/v1/tenants/{name}/suspension", put(set_suspension))
        .route("/lanternfish/v1/tenants/{name}/deletion", put(deletion::step))
        .route("/lanternfish/v1/tenants/{name}/networks/grant", post(grant_networks))
        .route("/lanternfish/v1/tenants/{name}/networks/withdraw", post(withdraw_networks))
}

/// Nothing can be invoked until the tenant has a function, so there is no owner to wait for.
async fn create(
    Operator(control): Operator,
    Body(new): Body<NewTenant>,
) -> Result<(StatusCode, Json<CreatedTenant>)> {
    plain_name("name", &new.name, 64)?;
    let mut partitions = match new.partition {
        Some(chosen) => vec![existing(&control, chosen)?],
        None => (0..control.topology.partitions).map(PartitionId).collect(),
    };
    let mut served = partitions_with_hosts(&control, &control.mirror.catalog());
    if !partitions.iter().all(|partition| served.contains(partition)) {
        served = partitions_with_hosts(&control, &*control.catalog().await?);
    }
    partitions.retain(|partition| served.contains(partition));
    if partitions.is_empty() {
        return Err(Error::conflict(NO_HOST));
    }
    let turn = control.tenants_dealt.fetch_add(usize::from(new.partition.is_none()), Ordering::Relaxed);
    let partition = partitions[turn % partitions.len()];
    let mut tenant = Tenant {
        id: TenantId::default(),
        name: new.name,
        partition,
        concurrency: in_range("concurrency", new.concurrency, 0..=MAX_CONCURRENCY)?,
        log: LogId(rand::random()),
        ..Tenant::default()
    };
    while tenant.id == TenantId::default() || control.mirror.catalog().accounts.contains_key(&tenant.id) {
        tenant.id = TenantId(rand::random_range(100_000_000_000..1_000_000_000_000));
    }
    let plan = |catalog: &Catalog| {
        if catalog.tenants().any(|account| account.tenant.name == tenant.name) {
            return Err(Error::conflict(format!("A tenant named {} exists already", tenant.name)));
        }
        let (pair, key) = keys::draw(catalog, Principal::Tenant(tenant.id), Default::default())?;
        let mut change = Change::new_tenant(&tenant);
        change.set_access_key(&pair.access_key_id, Some(&key));
        Ok((change, pair))
    };
    let (_, pair) = control.transact(plan).await?;
    let tenant = summary(&Account { tenant, ..Account::default() });
    Ok((StatusCode::CREATED, Json(CreatedTenant { tenant, key: pair })))
}

async fn list(Operator(control): Operator) -> Result<Json<Value>> {
    let catalog = control.settled_catalog(|_| true).await?;
    let mut tenants: Vec<_> = catalog.tenants().map(|account| summary(account)).collect();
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
    in_range("concurrency", concurrency, 0..=MAX_CONCURRENCY)?;
    let tenant = act_as(&control, &name).await?;
    let edit = |account: &mut Account| {
        let reserved = account.tenant.concurrency - account.unreserved_concurrency();
        if concurrency < reserved {
            return Err(Error::invalid(format!("The tenant's functions have reserved {reserved}")));
        }
        let limits = ProvisioningCheck::before(account);
        account.tenant.concurrency = concurrency;
        limits.after(account)?;
        Ok(Json(summary(account)))
    };
    tenant.edit(edit).await
}

#[derive(Deserialize)]
struct Suspension {
    suspended: bool,
}

/// Answers once the tenant's owner has the change, so no run of a suspended tenant is granted after that.
async fn set_suspension(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Suspension { suspended }): Body<Suspension>,
) -> Result<Json<TenantSummary>> {
    let edit = |account: &mut Account| {
        if account.tenant.is_suspended && !suspended {
            account.tenant.resumed_unix_ms = control.store_clock.now_at_most();
        }
        account.tenant.is_suspended = suspended;
        Ok(Json(summary(account)))
    };
    act_as(&control, &name).await?.edit(edit).await
}

#[derive(Deserialize)]
struct Networks {
    networks: Vec<String>,
}

async fn grant_networks(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Networks { networks }): Body<Networks>,
) -> Result<Json<TenantSummary>> {
    edit_networks(&control, &name, |granted| networks.iter().try_for_each(|network| granted.grant(network)))
        .await
}

async fn withdraw_networks(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Networks { networks }): Body<Networks>,
) -> Result<Json<TenantSummary>> {
    edit_networks(&control, &name, |granted| granted.withdraw(&networks)).await
}

/// Answers once the tenant's owner has the change. Workers hold its networks only on a short lease from that owner.
async fn edit_networks(
    control: &Arc<Control>,
    name: &str,
    change: impl Fn(&mut PrivateNetworks) -> std::result::Result<(), NetworkError>,
) -> Result<Json<TenantSummary>> {
    let edit = |account: &mut Account| match change(&mut account.tenant.private_networks) {
        Ok(()) => Ok(Json(summary(account))),
        Err(error @ NetworkError::NotGranted(_)) => Err(Error::not_found(error.to_string())),
        Err(error) => Err(Error::invalid(error.to_string())),
    };
    act_as(control, name).await?.edit(edit).await
}

/// The owners carry it out. Until they have, the tenant's summary has a `moving_from`.
async fn move_to(
    Operator(control): Operator,
    Path(name): Path<String>,
    Body(Destination { partition }): Body<Destination>,
) -> Result<Json<TenantSummary>> {
    existing(&control, partition)?;
    if !partitions_with_hosts(&control, &*control.catalog().await?).contains(&partition) {
        return Err(Error::conflict(NO_HOST));
    }
    let tenant = act_as(&control, &name).await?;
    let edit = |account: &mut Account| {
        account.move_to(partition);
        Ok(Json(summary(account)))
    };
    tenant.edit(edit).await
}

async fn act_as(control: &Arc<Control>, name: &str) -> Result<Caller> {
    Ok(Caller::for_operator(control, tenant_named(&*control.catalog().await?, name)?))
}

pub fn tenant_named(catalog: &Catalog, name: &str) -> Result<TenantId> {
    let account = catalog.tenants().find(|account| account.tenant.name == name);
    let tenant = &account.ok_or_else(|| Error::not_found(format!("No tenant is named {name}")))?.tenant;
    if tenant.deletion.is_some() {
        return Err(Error::conflict(format!(
            "{name} is partly deleted. Run `lanternfish tenant delete` again"
        )));
    }
    Ok(tenant.id)
}

pub fn summary(account: &Account) -> TenantSummary {
    let Tenant { id, name, partition, concurrency, .. } = account.tenant.clone();
    let not_yet_left = Some(account.home()).filter(|&home| home != partition);
    let moving_from = not_yet_left.or(account.left_behind().map(|runs| runs.partition));
    TenantSummary {
        name,
        id: id.to_string(),
        partition,
        moving_from,
        concurrency,
        functions: account.functions.len(),
        suspended: account.tenant.is_suspended,
        private_networks: account.tenant.private_networks.clone(),
        being_deleted: account.tenant.deletion.is_some(),
    }
}
