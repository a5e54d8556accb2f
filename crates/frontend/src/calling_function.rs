//! Connections that a function makes to the API, through its worker.
//!
//! The connection says whose it is, and not the signature on each request. So a sandbox holds no key that could leak,
//! or expire in a template, and the keys in its environment may be the tenant's own for AWS.

use std::io;
use std::sync::Arc;

use model::{Account, ApiError, CallingFunction, Catalog, FunctionName, FunctionPatterns, Revision};
use sigv4::{Claim, NormalizedRequest};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use wire::{Identity, Stream};

use crate::directory::Directory;

/// Fails unless the other end proves that it is one of the cluster's workers. One that names no function wants only heartbeats.
pub async fn accept(identity: Identity, socket: TcpStream) -> io::Result<(Option<CallingFunction>, Stream)> {
    let mut stream = wire::admit_on_shared_port(identity, socket).await?;
    let mut greeting = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut greeting).await?;
    let function = (!greeting.is_empty()).then(|| serde_json::from_slice(&greeting)).transpose()?;
    Ok((function, stream))
}

/// Whether an IAM action is allowed both to the code as it was deployed, and to its version as it is now. So a change takes
/// rights from running code, and gives it none. A version that is gone, or too new for `account`, goes by `$LATEST`.
pub fn may(account: &Account, caller: &CallingFunction, action: &str, resource: &str) -> bool {
    let Some(function) = account.functions.get(&caller.name) else { return false };
    let version = function.version(caller.version).unwrap_or(&function.latest);
    had_right(account, caller, action, resource)
        && allows(account, (&version.role, &version.integrations.boundary), action, resource)
}

fn had_right(account: &Account, caller: &CallingFunction, action: &str, resource: &str) -> bool {
    // A deleted role is forgotten once no version names it, and must not then pass for one that was never created.
    (!caller.has_created_role || iam::is_created(account, &caller.role))
        && allows(account, (&caller.role, &caller.boundary), action, resource)
}

fn allows(
    account: &Account,
    (role, boundary): (&str, &Option<FunctionPatterns>),
    action: &str,
    resource: &str,
) -> bool {
    let is_in_boundary = |boundary: &FunctionPatterns| {
        action == iam::INVOKE
            && FunctionName::parse(resource).is_some_and(|callee| boundary.covers(callee.name))
    };
    boundary.iter().all(is_in_boundary) && iam::role_allows(account, role, action, resource)
}

/// Asks etcd only before it says no. A right that is withdrawn lasts until our catalog hears of that.
pub async fn check_may_invoke(
    caller: &CallingFunction,
    directory: &Directory,
    arn: &str,
) -> Result<(), ApiError> {
    let check = |catalog: &Catalog| {
        let account = catalog.accounts.get(&caller.tenant)?;
        // A saved catalog leaves out the functions that nothing restricts.
        let is_known = account.functions.contains_key(&caller.name);
        if is_known {
            Some(may(account, caller, iam::INVOKE, arn))
        } else {
            (catalog.revision == Revision(0)).then(|| had_right(account, caller, iam::INVOKE, arn))
        }
    };
    if check(&directory.catalog()) == Some(true) {
        return Ok(());
    }
    let unsure = || ApiError::unavailable("The calling function's rights can't be looked up just now.");
    let catalog = directory.caught_up().await.ok_or_else(unsure)?;
    // The last runs of a deleted function.
    let had_right = || {
        catalog
            .accounts
            .get(&caller.tenant)
            .is_some_and(|it| !it.has_roles() && had_right(it, caller, iam::INVOKE, arn))
    };
    if check(&catalog).unwrap_or_else(had_right) {
        return Ok(());
    }
    Err(ApiError::forbidden(format!(
        "The role of {}, or the limited key that deployed it, does not allow lambda:InvokeFunction on {arn}.",
        caller.name
    )))
}

pub async fn authenticate(
    function: &CallingFunction,
    directory: &Directory,
    request: &NormalizedRequest,
) -> Result<Arc<Account>, ApiError> {
    // Any key will do. But a function that can be tricked into fetching a URL can't be made to send a signature
    // in a header.
    if request.is_presigned() {
        return Err(ApiError::forbidden("A function's own calls can't be presigned."));
    }
    Claim::parse(request, jiff::Timestamp::now())?;
    let find = |catalog: &Catalog| {
        catalog.accounts.get(&function.tenant).filter(|account| account.tenant.log == function.proof).cloned()
    };
    if let Some(account) = find(&directory.catalog()) {
        return Ok(account);
    }
    let unsure = || ApiError::unavailable("This account is new, and can't be looked up just now.");
    let catalog = directory.caught_up().await.ok_or_else(unsure)?;
    find(&catalog).ok_or_else(|| ApiError::forbidden("The calling function's account does not exist."))
}
