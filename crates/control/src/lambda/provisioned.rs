//! Lambda's provisioned concurrency: sandboxes that the partition's owner keeps ready for a version or alias.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use futures::future::join_all;
use model::{Account, Function, Provisioned, Qualifier, VersionNumber};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use super::Reply;
use super::named::Named;
use crate::error::{Error, Result};
use crate::request::{Body, Paging, Query, in_range};
use crate::{Routes, timestamp};

pub fn routes() -> Routes {
    let path = "/2019-09-30/functions/{function}/provisioned-concurrency";
    Routes::new().route(path, get(read_or_list).put(put).delete(delete))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    provisioned_concurrent_executions: i64,
}

async fn put(named: Named, Body(request): Body<Request>) -> Result<(StatusCode, Json<Value>)> {
    let key = key(&named)?;
    let wanted = request.provisioned_concurrent_executions;
    let sandboxes = in_range("provisionedConcurrentExecutions", wanted, 1..=i32::MAX.into())? as u32;
    let provisioned = Provisioned { sandboxes, modified_unix_ms: unix_ms() };
    let edit = |account: &mut Account| {
        let limits = ProvisioningCheck::before(account);
        let function = named.function_in(account)?;
        if named.version_in(function)?.number == VersionNumber::Latest {
            return Err(unpublished());
        }
        function.provisioned.insert(key.clone(), provisioned);
        limits.after(account)
    };
    named.caller.edit(edit).await?;
    Ok((StatusCode::ACCEPTED, Json(describe(provisioned, 0))))
}

/// For every change: no alias that has provisioned concurrency may come to point at `$LATEST`. One that an older release let do
/// so may stay.
pub fn check_provisioned_are_published(old: &Account, new: &Account) -> Result<()> {
    let is_unpublished = |function: &Function, alias: &String| {
        function.provisioned.contains_key(alias)
            && function.aliases.get(alias).is_some_and(|alias| alias.version == VersionNumber::Latest)
    };
    for (name, function) in &new.functions {
        let was_so = |alias| old.functions.get(name).is_some_and(|old| is_unpublished(old, alias));
        let mut aliases = function.provisioned.keys();
        if let Some(alias) = aliases.find(|alias| is_unpublished(function, alias) && !was_so(alias)) {
            return Err(Error::invalid(format!(
                "The alias {alias} has provisioned concurrency, and so can't point to $LATEST. Delete that configuration first."
            )));
        }
    }
    Ok(())
}

/// No more may be provisioned than may run. A change that only lessens an excess passes.
pub struct ProvisioningCheck(BTreeMap<Option<String>, Pool>);

#[derive(Clone, Copy, Default)]
struct Pool {
    provisioned: u64,
    limit: u64,
}

impl ProvisioningCheck {
    pub fn before(account: &Account) -> Self {
        Self(pools(account))
    }

    pub fn after(&self, account: &Account) -> Result<()> {
        let excess = |pool: &Pool| pool.provisioned.saturating_sub(pool.limit);
        let is_worse = |(name, pool): &(Option<String>, Pool)| {
            // A limit of none is how a function or an account is stopped in an emergency.
            let is_stopped = account.tenant.concurrency == 0 || name.is_some() && pool.limit == 0;
            let old = self.0.get(name).copied().unwrap_or_default();
            excess(pool) > excess(&old)
                && (!is_stopped || name.is_none() && pool.provisioned > old.provisioned)
        };
        let Some((function, Pool { provisioned, limit })) = pools(account).into_iter().find(is_worse) else {
            return Ok(());
        };
        Err(Error::invalid(match function {
            Some(name) => format!(
                "{name} would have {provisioned} provisioned but only {limit} reserved concurrent executions"
            ),
            None => format!(
                "Functions without reserved concurrency would have {provisioned} provisioned executions, \
                 but the account has only {limit} unreserved. Provision less, or ask the operator for a higher limit."
            ),
        }))
    }
}

/// By the name of the function that has reserved it.
fn pools(account: &Account) -> BTreeMap<Option<String>, Pool> {
    let (mut pools, unreserved) = (BTreeMap::<_, Pool>::new(), account.unreserved_concurrency());
    for function in account.functions.values() {
        let pool = pools.entry(function.reserved_concurrency.map(|_| function.name.to_string())).or_default();
        pool.limit = function.reserved_concurrency.unwrap_or(unreserved).into();
        pool.provisioned += function.provisioned.values().map(|it| u64::from(it.sandboxes)).sum::<u64>();
    }
    pools
}

/// Lambda gives both calls one path, and the listing has no qualifier.
async fn read_or_list(named: Named, Query(paging): Query<Paging>) -> Reply {
    let function = named.read().await?;
    if named.qualifier.is_none() {
        let keys = function.provisioned.keys().map(|key| (key.clone(), key));
        let mut page = paging.page("ProvisionedConcurrencyConfigs", keys, |key| json!(key))?;
        let items = page["ProvisionedConcurrencyConfigs"].as_array_mut().expect("a page holds a list");
        let fill = async |item: &mut Value| {
            let key = item.as_str().unwrap_or_default().to_owned();
            *item = progress(&named, &function, &key).await?;
            item["FunctionArn"] = named.arn_of(key).into();
            Ok(())
        };
        join_all(items.iter_mut().map(fill)).await.into_iter().collect::<Result<()>>()?;
        return Ok(Json(page));
    }
    named.version_in(&function)?;
    progress(&named, &function, &key(&named)?).await.map(Json)
}

async fn delete(named: Named) -> Result<StatusCode> {
    let key = key(&named)?;
    let edit = |function: &mut Function| {
        named.version_in(function)?;
        function.provisioned.remove(&key);
        Ok(StatusCode::NO_CONTENT)
    };
    named.edit(edit).await
}

/// The configuration, with how much of it the owner has ready.
async fn progress(named: &Named, function: &Function, key: &str) -> Result<Value> {
    let provisioned = *function.provisioned.get(key).ok_or_else(|| {
        let message = "No Provisioned Concurrency Config found for this function";
        Error::new(StatusCode::NOT_FOUND, "ProvisionedConcurrencyConfigNotFoundException", message)
    })?;
    let partition = named.caller.account().await?.home();
    let mut ready = 0;
    for (version, wanted) in function.share_out(&key.into(), provisioned.sandboxes) {
        let id = version.id_in_grants(&named.caller.control.mirror.catalog().runtimes);
        let initialized = named.caller.control.owners.initialized(partition, id).await;
        // A version's sandboxes go to the configurations that lead to it, oldest first.
        let earlier = function.provisioned.iter().filter(|(other, it)| {
            (it.modified_unix_ms, other.as_str()) < (provisioned.modified_unix_ms, key)
        });
        let shares = earlier.flat_map(|(other, it)| function.share_out(&other.as_str().into(), it.sandboxes));
        let taken = shares.filter(|(other, _)| other.id == version.id).map(|(_, share)| share);
        ready += taken.fold(initialized, u32::saturating_sub).min(wanted);
    }
    Ok(describe(provisioned, ready))
}

fn describe(provisioned: Provisioned, ready: u32) -> Value {
    json!({
        "RequestedProvisionedConcurrentExecutions": provisioned.sandboxes,
        "AllocatedProvisionedConcurrentExecutions": ready,
        "AvailableProvisionedConcurrentExecutions": ready,
        "Status": if ready < provisioned.sandboxes { "IN_PROGRESS" } else { "READY" },
        "LastModified": timestamp(provisioned.modified_unix_ms),
    })
}

fn key(named: &Named) -> Result<String> {
    match &named.qualifier {
        None => Err(Error::malformed("qualifier", "name a version or an alias")),
        Some(Qualifier::LATEST) => Err(unpublished()),
        Some(qualifier) => Ok(qualifier.to_string()),
    }
}

fn unpublished() -> Error {
    Error::invalid("Provisioned Concurrency Configs cannot be applied to unpublished function versions.")
}
