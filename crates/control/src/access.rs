//! What a limited key may call. Whatever is not listed here is denied to it.
//!
//! Front-ends check invokes themselves. A call that names a function in its body must pass that name to
//! [`check_function`], as `Named::new` does.

use std::sync::Arc;

use axum::RequestExt;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use model::KeyAction::{Deploy, Read};
use model::{FunctionName, KeyAction, KeyScope};

use crate::Control;
use crate::error::Result;
use crate::keys::{revoked, signing_key};

#[derive(Clone, Copy)]
enum Need {
    /// Any key will do.
    Nothing,
    /// For the functions that the call names. A list leaves out the others.
    Named(KeyAction),
    /// The key must be for all functions.
    Account(KeyAction),
}

/// By the route without its first segment, which for Lambda is a date.
fn need_of_route(method: &Method, route: &str) -> Option<Need> {
    // These are checked by operation.
    if matches!(route, "/" | "/service/{service}/operation/{operation}") {
        return Some(Need::Nothing);
    }
    let route = route[1..].split_once('/').map_or("", |(_, rest)| rest);
    let of_function =
        route.strip_prefix("functions/{function}").or(route.strip_prefix("v1/functions/{function}"));
    Some(match (method.as_str(), of_function, route) {
        (_, Some(part), _) => Need::Named(match (method.as_str(), part) {
            (
                "GET",
                ""
                | "/configuration"
                | "/code-signing-config"
                | "/versions"
                | "/aliases"
                | "/aliases/{alias}"
                | "/policy"
                | "/url"
                | "/urls"
                | "/concurrency"
                | "/provisioned-concurrency"
                | "/recursion-config"
                | "/runtime-management-config"
                | "/event-invoke-config"
                | "/event-invoke-config/list"
                | "/template"
                | "/logs",
            ) => Read,
            (
                _,
                "/configuration"
                | "/code"
                | "/versions"
                | "/init-check"
                | "/aliases"
                | "/aliases/{alias}"
                | "/aliases/{alias}/rollback"
                | "/url"
                | "/triggers"
                | "/event-invoke-config",
            ) => Deploy,
            _ => return None,
        }),
        ("GET", _, "functions" | "functions/" | "tags/{function}" | "v1/account" | "v1/triggers") => {
            Need::Named(Read)
        }
        (_, _, "functions" | "tags/{function}") => Need::Named(Deploy),
        (
            "GET",
            _,
            "v1/figures" | "v1/history" | "v1/history/functions" | "account-settings" | "account-settings/",
        ) => Need::Account(Read),
        ("GET", _, "layers" | "layers/{layer}/versions" | "layers/{layer}/versions/{number}") => {
            Need::Account(Read)
        }
        ("POST", _, "layers/{layer}/versions") => Need::Account(Deploy),
        ("GET", _, "v1/code/{hash}/{key}/{expiry}/{signature}") => Need::Named(Deploy),
        _ => return None,
    })
}

fn need_of_operation(service: &str, operation: &str) -> Option<Need> {
    Some(match (service, operation) {
        ("sts", "GetCallerIdentity") => Need::Nothing,
        ("monitoring", "GetMetricStatistics" | "GetMetricData" | "ListMetrics") => Need::Account(Read),
        ("logs", "FilterLogEvents" | "GetLogEvents" | "DescribeLogGroups" | "DescribeLogStreams") => {
            Need::Named(Read)
        }
        _ => return None,
    })
}

tokio::task_local! {
    /// Set only while a limited key's call is served.
    static SCOPE: KeyScope;
}

/// That of the key which signed the call that this task serves.
pub fn scope() -> Option<KeyScope> {
    SCOPE.try_with(Clone::clone).ok()
}

pub async fn authorize(
    State(control): State<Arc<Control>>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let Some(id) = signing_key(request.headers()) else { return Ok(next.run(request).await) };
    let key = control.mirror.catalog().keys.get(id).cloned().ok_or_else(revoked)?;
    let Some(scope) = key.terms.scope.clone() else { return Ok(next.run(request).await) };
    let call = async {
        let route = request.extensions().get().map(MatchedPath::as_str);
        check(route.and_then(|route| need_of_route(request.method(), route)))?;
        let parameters = request.extract_parts::<RawPathParams>().await;
        for (_, function) in parameters.iter().flatten().filter(|(name, _)| *name == "function") {
            check_function(FunctionName::parse(function).map_or(function, |named| named.name))?;
        }
        Ok(next.run(request).await)
    };
    SCOPE.scope(scope, call).await
}

pub fn check_operation(service: &str, operation: &str) -> Result<()> {
    check(need_of_operation(service, operation))
}

fn check(need: Option<Need>) -> Result<()> {
    require(|scope| match need {
        None => false,
        Some(Need::Nothing) => true,
        Some(Need::Named(action)) => scope.allows(action),
        Some(Need::Account(action)) => scope.allows(action) && scope.functions.covers_all(),
    })
}

pub fn check_function(name: &str) -> Result<()> {
    require(|scope| scope.functions.covers(name))
}

/// For a list, which leaves out what the key may not see.
pub fn covers(function: &str) -> bool {
    check_function(function).is_ok()
}

/// Whoever may deploy could make a function print both.
pub fn may_see_code_and_variables() -> bool {
    require(|scope| scope.allows(Deploy)).is_ok()
}

/// Passes for a key that is not limited.
pub fn require(is_allowed: impl FnOnce(&KeyScope) -> bool) -> Result<()> {
    SCOPE.try_with(|scope| if is_allowed(scope) { Ok(()) } else { Err(scope.refusal()) }).unwrap_or(Ok(()))
}
