//! Connections that a function makes to the API, through its worker.
//!
//! The connection says whose it is, and not the signature on each request. So a sandbox holds no key that could leak,
//! or expire in a template, and the keys in its environment may be the tenant's own for AWS.

use std::io;
use std::sync::Arc;

use model::{Account, ApiError, CallingFunction, Catalog};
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
