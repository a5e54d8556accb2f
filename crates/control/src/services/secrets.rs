//! Secrets Manager, for a tenant's keys.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::response::{IntoResponse, Response};
use model::{Account, StoredSecret};
use secrets::Operation;
use wire::unix_ms;

use super::Call;
use crate::Control;
use crate::caller::Caller;
use crate::error::{Error, Result};
use crate::request::parse;

const REMOVE_EXPIRED_EVERY: Duration = Duration::from_secs(600);

pub async fn serve(Call { caller, operation, body, .. }: Call) -> Result<Response> {
    let answer = async {
        let (operation, request) = (secrets::operation(&operation)?, parse(&body)?);
        let region = caller.region().to_owned();
        match operation {
            Operation::Read(read) => {
                caller
                    .scan(move |account| {
                        read(account, &secrets::Call::new(request, &region, unix_ms(), &|_, _| true)?)
                    })
                    .await
            }
            Operation::Change(change) => {
                let call = secrets::Call::new(request, &region, unix_ms(), &|_, _| true)?;

                let edit = |account: &mut Account| {
                    let answer = change(account, &call)?;
                    check_certificate(account, &call.request.secret_id).map(|()| answer)
                };
                caller.edit(edit).await
            }
        }
    };
    answer.await.map(|answer| Json(answer).into_response()).map_err(secrets::in_own_terms)
}

/// A broken certificate would take a domain down, so it must never become the current one.
fn check_certificate(account: &Account, id: &str) -> Result<()> {
    let Some(secret) = secrets::find(account, id) else { return Ok(()) };
    let Some(domain) = secret.name.strip_prefix(model::CERTIFICATE_PREFIX) else { return Ok(()) };
    if !model::is_domain(domain) {
        return Err(Error::invalid(format!(
            "A secret under {} must be named for a domain",
            model::CERTIFICATE_PREFIX
        )));
    }
    let checked = secret.current().map(|version| wire::certified_key(&version.value.0)).transpose();
    checked.map(drop).map_err(|error| Error::invalid(format!("{} is no certificate: {error}", secret.name)))
}

/// Removes the deleted secrets that can no longer be restored. A failure is tried again in the next round.
pub async fn remove_expired(control: Arc<Control>) {
    let first_expired = |account: &Account| {
        let mut all = account.resources::<StoredSecret>();
        all.find(|(_, secret)| secrets::is_expired(secret, unix_ms())).map(|(name, _)| name.to_owned())
    };
    loop {
        tokio::time::sleep(REMOVE_EXPIRED_EVERY).await;
        let accounts = control.mirror.catalog().accounts.clone();
        for account in accounts.values().filter(|account| first_expired(account).is_some()) {
            let remove = |it: &mut Account| Ok(first_expired(it).map(|name| secrets::remove(it, &name)));
            let platform = Caller::for_operator(&control, account.tenant.id);
            while let Ok(Some(_)) = platform.edit(remove).await {}
        }
    }
}
