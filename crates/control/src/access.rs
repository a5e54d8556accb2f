//! Admits each call by [the table of operations](model::operations).
//!
//! Front-ends check invokes themselves. A call that names a function in its body must pass that name to
//! [`check_function`], as `Named::new` does.

use std::sync::Arc;

use axum::RequestPartsExt;
use axum::extract::{RawPathParams, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use model::KeyAction::Deploy;
use model::operations::{Need, Operation, is_rpc_path};
use model::{FunctionName, KeyScope, Principal};

use crate::Control;
use crate::caller::principal;
use crate::error::{Error, Result};
use crate::keys::{revoked, signing_key};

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
    request: Request,
    next: Next,
) -> Result<Response> {
    let key = signing_key(request.headers())
        .map(|id| control.mirror.catalog().keys.get(id).cloned().ok_or_else(revoked));
    let scope = key.transpose()?.and_then(|key| key.terms.scope.clone());
    let (mut head, body) = request.into_parts();
    let call = async {
        // The others are admitted once their bodies have been read.
        if !is_rpc_path(head.uri.path()) {
            let operation = Operation::at(&head.method, head.uri.path());
            let operation =
                operation.ok_or_else(|| Error::unsupported(format!("{} {}", head.method, head.uri.path())));
            admit(&mut head, operation)?;
        }
        let parameters = head.extract::<RawPathParams>().await;
        for (_, function) in parameters.iter().flatten().filter(|(name, _)| *name == "function") {
            check_function(FunctionName::parse(function).map_or(function, |named| named.name))?;
        }
        Ok(next.run(Request::from_parts(head, body)).await)
    };
    match scope {
        Some(scope) => SCOPE.scope(scope, call).await,
        None => call.await,
    }
}

/// `operation` is the call's row in the table, or the refusal for having none.
pub fn admit(head: &mut Parts, operation: Result<Operation>) -> Result<()> {
    let need = operation.as_ref().map_or(Need::WholeKey, |it| it.need);
    require(|scope| match need {
        Need::AnyKey => true,
        Need::Named(action) => scope.allows(action),
        Need::Account(action) => scope.allows(action) && scope.functions.covers_all(),
        Need::WholeKey | Need::Operator => false,
    })?;
    if need == Need::Operator && principal(head)? != Principal::Operator {
        return Err(needs_operator());
    }
    head.extensions.insert(operation?);
    Ok(())
}

/// No handler learns who is calling without this.
pub fn admitted(head: &Parts) -> Result<Operation> {
    head.extensions.get().copied().ok_or_else(|| Error::unsupported("this call"))
}

pub fn needs_operator() -> Error {
    Error::forbidden("This call needs an operator's key")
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
