//! Lambda's EventInvokeConfig: how a version's or an alias's events are retried, and where they go next.

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use model::{Account, Destination, EventPolicy, FunctionName, Qualifier};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use super::Reply;
use super::named::Named;
use crate::Routes;
use crate::error::{Error, Result};
use crate::request::{Body, Paging, Query, in_range};

pub fn routes() -> Routes {
    let path = "/2019-09-25/functions/{function}/event-invoke-config";
    Routes::new()
        .route(path, get(read).put(put).post(update).delete(delete))
        .route(&format!("{path}/list"), get(list))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    maximum_retry_attempts: Option<i64>,
    maximum_event_age_in_seconds: Option<i64>,
    destination_config: Option<Destinations>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Destinations {
    on_success: Option<Wanted>,
    on_failure: Option<Wanted>,
}

impl Destinations {
    const NONE: Self = Self { on_success: None, on_failure: None };
}

/// Without a destination it removes the one that there is.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Wanted {
    #[serde(default)]
    destination: String,
}

async fn put(named: Named, Body(request): Body<Request>) -> Reply {
    let Request { maximum_retry_attempts: retries, maximum_event_age_in_seconds: age, destination_config } =
        &request;
    if retries.or(*age).is_none() && destination_config.is_none() {
        return Err(Error::invalid(
            "You must specify at least one of error handling or destination setting.",
        ));
    }
    save(&named, &request, |_| Ok(EventPolicy::default())).await
}

async fn update(named: Named, Body(request): Body<Request>) -> Reply {
    save(&named, &request, |old| old.cloned().ok_or_else(|| has_none(&named))).await
}

async fn save(
    named: &Named,
    request: &Request,
    start_from: impl Fn(Option<&EventPolicy>) -> Result<EventPolicy>,
) -> Reply {
    let edit = |account: &mut Account| {
        let function = named.function_in(account)?;
        let role = named.version_in(function)?.role.clone();
        let mut policy = start_from(function.event_policies.get(&key(named)))?;
        if let Some(retries) = request.maximum_retry_attempts {
            policy.retries = Some(in_range("maximumRetryAttempts", retries, 0..=2)? as u8);
        }
        if let Some(age) = request.maximum_event_age_in_seconds {
            policy.max_age_s = Some(in_range("maximumEventAgeInSeconds", age, 60..=21_600)? as u32);
        }
        let Destinations { on_success, on_failure } =
            request.destination_config.as_ref().unwrap_or(&Destinations::NONE);
        for (wanted, field) in [(on_success, &mut policy.on_success), (on_failure, &mut policy.on_failure)] {
            if let Some(Wanted { destination: arn }) = wanted {
                *field = (!arn.is_empty()).then(|| destination(named, account, arn)).transpose()?;
                field.iter().try_for_each(|_| check_role(named, account, ("function", &role), arn))?;
            }
        }
        policy.modified_unix_ms = unix_ms();
        let answer = describe(named, &key(named), &policy);
        let function = named.function_in(account)?;
        function.event_policies.insert(key(named), policy);

        Ok(Json(answer))
    };
    named.caller.edit(edit).await
}

/// Terraform tries again on these words, as the policy may be on its way. `adjective` is the one that it expects of this call.
pub fn check_role(
    named: &Named,
    account: &Account,
    (adjective, role): (&str, &str),
    destination: &str,
) -> Result<()> {
    if iam::role_allows(
        account,
        iam::Assumed { role_arn: role, source_arn: &named.unqualified_arn() },
        iam::INVOKE,
        destination,
    ) {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "The {adjective} execution role does not have permissions to call InvokeFunction on {destination}"
    )))
}

pub fn destination(named: &Named, account: &Account, arn: &str) -> Result<Destination> {
    let is_ours = |parsed: &FunctionName| {
        parsed.region == Some(named.caller.region()) && parsed.tenant == Some(named.caller.id)
    };
    let Some(FunctionName { name, qualifier, .. }) = FunctionName::parse(arn).filter(is_ours) else {
        return Err(Error::invalid(format!("The destination {arn} is not the ARN of one of your functions")));
    };
    crate::access::check_function(name)?;
    let function = account.functions.get(name);
    function
        .and_then(|function| function.resolve(qualifier.as_ref().unwrap_or(&Qualifier::LATEST), 0))
        .ok_or_else(|| Error::invalid(format!("The destination {arn} does not exist")))?;
    Ok(Destination { function: name.to_owned(), qualifier })
}

async fn read(named: Named) -> Reply {
    let function = named.read().await?;
    let policy = function.event_policies.get(&key(&named)).ok_or_else(|| has_none(&named))?;
    Ok(Json(describe(&named, &key(&named), policy)))
}

async fn delete(named: Named) -> Result<StatusCode> {
    named
        .edit(|function| function.event_policies.remove(&key(&named)).ok_or_else(|| has_none(&named)))
        .await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list(named: Named, Query(paging): Query<Paging>) -> Reply {
    let function = named.read().await?;
    let policies = function.event_policies.iter().map(|(key, policy)| (key.clone(), (key, policy)));
    paging
        .page("FunctionEventInvokeConfigs", policies, |(key, policy)| describe(&named, key, policy))
        .map(Json)
}

fn key(named: &Named) -> String {
    named.qualifier.as_ref().unwrap_or(&Qualifier::LATEST).to_string()
}

fn has_none(named: &Named) -> Error {
    Error::not_found(format!("The function {} doesn't have an EventInvokeConfig", named.arn_of(key(named))))
}

fn describe(named: &Named, key: &str, policy: &EventPolicy) -> Value {
    let destination = |destination: &Option<Destination>| match destination {
        None => json!({}),
        Some(Destination { function, qualifier }) => {
            let (region, tenant) = (named.caller.region(), named.caller.id);
            json!({ "Destination": model::function_arn(region, tenant, function, qualifier.as_ref()) })
        }
    };
    let mut answer = json!({
        "FunctionArn": named.arn_of(key),
        "LastModified": policy.modified_unix_ms as f64 / 1000.0,
        "DestinationConfig": {
            "OnSuccess": destination(&policy.on_success),
            "OnFailure": destination(&policy.on_failure),
        },
    });
    if let Some(retries) = policy.retries {
        answer["MaximumRetryAttempts"] = retries.into();
    }
    if let Some(age) = policy.max_age_s {
        answer["MaximumEventAgeInSeconds"] = age.into();
    }
    answer
}
