//! Granting domains to tenants.

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, put};
use catalog::Change;
use model::{Catalog, FunctionUrl, domain_of_host, with_parents};
use serde_json::{Value, json};

use super::tenant_named;
use crate::Routes;
use crate::caller::{Caller, Operator};
use crate::error::{Error, Result, unavailable};
use crate::request::Path;

pub fn routes() -> Routes {
    Routes::new()
        .route("/lanternfish/v1/domains", get(list))
        .route("/lanternfish/v1/tenants/{name}/domains/{domain}", put(grant).delete(withdraw))
}

async fn list(Operator(control): Operator) -> Result<Json<Value>> {
    let catalog = control.settled_catalog(|subject| subject == model::Principal::Operator).await?;
    let name = |tenant| catalog.accounts.get(tenant).map(|account| &account.tenant.name);
    Ok(Json(
        catalog
            .domains
            .iter()
            .map(|(domain, owner)| json!({ "domain": domain, "tenant": name(owner) }))
            .collect(),
    ))
}

async fn grant(
    Operator(control): Operator,
    Path((name, domain)): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<()> {
    if !model::is_domain(&domain) {
        return Err(Error::invalid(
            "A domain is written like shop.example.com, in lower case. It covers its subdomains.",
        ));
    }
    let overlaps = |other: &str| {
        with_parents(&domain).any(|it| it == other) || with_parents(other).any(|it| it == domain)
    };
    // Every request for the domain goes to the tenant, so these would no longer reach the platform.
    let origin =
        headers.get(model::ORIGIN_HEADER).and_then(|origin| origin.to_str().ok()).unwrap_or_default();
    let [urls, called] =
        [&control.url_base, origin].map(|base| domain_of_host(FunctionUrl::split_base(base).1));
    let covers = |own: &str| with_parents(own).any(|it| it == domain);
    if covers(&format!("lambda-url.{urls}"))
        || covers(&called)
        || domain.split('.').any(|it| it == "lambda-url")
    {
        return Err(Error::invalid(format!("{domain} covers the platform's own addresses")));
    }
    let plan = |catalog: &Catalog| {
        let tenant = tenant_named(catalog, &name)?;
        if let Some((other, _)) =
            catalog.domains.iter().find(|(other, owner)| **owner != tenant && overlaps(other))
        {
            return Err(Error::conflict(format!(
                "Another tenant has been granted {other}; withdraw that first"
            )));
        }
        let mut change = Change::operator(catalog.revision);
        change.set_domain(&domain, Some(tenant));
        Ok((change, ()))
    };
    control.transact(plan).await.map(drop)
}

/// Answers once no new request for the domain will run a function of the tenant's (rule 9).
async fn withdraw(Operator(control): Operator, Path((name, domain)): Path<(String, String)>) -> Result<()> {
    let plan = |catalog: &Catalog| {
        if catalog.domains.get(&domain) != Some(&tenant_named(catalog, &name)?) {
            return Err(Error::not_found(format!("{name} has not been granted {domain}")));
        }
        let mut change = Change::operator(catalog.revision);
        change.set_domain(&domain, None);
        Ok((change, ()))
    };
    let withdrawn = control.transact(plan).await.map(drop);
    // A 404 waits too, since it may answer the retry of a withdrawal that was saved but not confirmed.
    if withdrawn.as_ref().err().is_none_or(|error| error.status == StatusCode::NOT_FOUND) {
        let tenant = Caller::for_operator(&control, tenant_named(&control.mirror.catalog(), &name)?);
        let confirmed = tenant.confirm_all().await;
        confirmed.map_err(|cause| {
            unavailable("The domain is withdrawn, but requests may not see that yet", &cause)
        })?;
    }
    withdrawn
}
