//! Lambda's management calls. Each module has the routes of one kind of resource.

mod account;
mod alias_prewarm;
mod aliases;
mod configuration;
mod container;
mod download;
mod event_policies;
mod functions;
mod integrations;
mod layers;
mod logging;
pub mod named;
mod new_code;
mod policies;
mod provenance;
mod provisioned;
mod recursion;
mod runtime_management;
pub mod state;
mod tags;
mod template;
mod upload;
mod urls;
mod versions;

use axum::Json;
use axum::http::StatusCode;
use serde_json::Value;

pub use self::provisioned::{ProvisioningCheck, check_provisioned_are_published};
use crate::Routes;
use crate::error::{Error, Result};

pub fn routes() -> Routes {
    Routes::new()
        .merge(account::routes())
        .merge(aliases::routes())
        .merge(download::routes())
        .merge(event_policies::routes())
        .merge(functions::routes())
        .merge(layers::routes())
        .merge(policies::routes())
        .merge(provisioned::routes())
        .merge(recursion::routes())
        .merge(runtime_management::routes())
        .merge(tags::routes())
        .merge(urls::routes())
        .merge(versions::routes())
        .merge(template::routes())
}

type Reply = Result<Json<Value>>;
type Created = Result<(StatusCode, Json<Value>)>;

fn created(body: Value) -> Created {
    Ok((StatusCode::CREATED, Json(body)))
}

fn new_revision_id() -> String {
    uuid::Uuid::new_v4().to_string()
}

fn check_revision_id(expected: &Option<String>, actual: &str) -> Result<()> {
    if expected.as_ref().is_some_and(|expected| expected != actual) {
        let message = "The Revision Id provided does not match the latest Revision Id. \
                       Call the GetFunction/GetAlias API to retrieve the latest Revision Id";
        return Err(Error::new(StatusCode::PRECONDITION_FAILED, "PreconditionFailedException", message));
    }
    Ok(())
}
