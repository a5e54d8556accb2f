//! A tenant's limits, and the concurrency that its functions reserve.

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{get, put};
use model::{Account, limits};
use serde::Deserialize;
use serde_json::json;

use super::ProvisioningCheck;
use super::Reply;
use super::named::Named;
use crate::Routes;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::quotas::zip_bytes;
use crate::request::{Body, in_range};

pub fn routes() -> Routes {
    Routes::new()
        .route("/2016-08-19/account-settings", get(settings))
        // Older SDKs end this path with a slash.
        .route("/2016-08-19/account-settings/", get(settings))
        .route("/2017-10-31/functions/{function}/concurrency", put(reserve).delete(release))
        .route("/2019-09-30/functions/{function}/concurrency", get(read_reservation))
}

async fn settings(caller: Caller) -> Reply {
    let account = caller.account().await?;
    Ok(Json(json!({
        "AccountLimit": {
            "TotalCodeSize": caller.control.quotas.code_quota_bytes(),
            "CodeSizeUnzipped": limits::UNZIPPED_BYTES,
            "CodeSizeZipped": limits::ZIP_BYTES,
            "ConcurrentExecutions": account.tenant.concurrency,
            "UnreservedConcurrentExecutions": account.unreserved_concurrency(),
        },
        "AccountUsage": { "TotalCodeSize": zip_bytes(&account.zips()), "FunctionCount": account.functions.len() },
    })))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Reservation {
    reserved_concurrent_executions: i64,
}

async fn reserve(named: Named, Body(request): Body<Reservation>) -> Reply {
    let named = named.unqualified()?;
    let wanted = request.reserved_concurrent_executions;
    let wanted = in_range("reservedConcurrentExecutions", wanted, 0..=i32::MAX.into())? as u32;
    let edit = |account: &mut Account| {
        let limits = ProvisioningCheck::before(account);
        named.function_in(account)?.reserved_concurrency = None;
        let free = account.unreserved_concurrency();
        if wanted > free {
            return Err(Error::invalid(format!(
                "Specified ReservedConcurrentExecutions for function decreases account's UnreservedConcurrentExecution \
                 below its minimum value of [0]. The account has {free} concurrent executions left to reserve. \
                 Reserve less for other functions, or ask the operator for a higher limit."
            )));
        }
        named.function_in(account)?.reserved_concurrency = Some(wanted);
        limits.after(account)
    };
    named.caller.edit(edit).await?;
    Ok(Json(json!({ "ReservedConcurrentExecutions": wanted })))
}

async fn release(named: Named) -> Result<StatusCode> {
    let named = named.unqualified()?;
    let edit = |account: &mut Account| {
        let limits = ProvisioningCheck::before(account);
        named.function_in(account)?.reserved_concurrency = None;
        limits.after(account).map(|()| StatusCode::NO_CONTENT)
    };
    named.caller.edit(edit).await
}

async fn read_reservation(named: Named) -> Reply {
    Ok(Json(match named.read().await?.reserved_concurrency {
        Some(reserved) => json!({ "ReservedConcurrentExecutions": reserved }),
        None => json!({}),
    }))
}
