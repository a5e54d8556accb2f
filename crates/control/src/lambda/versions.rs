//! Published versions: numbered copies of `$LATEST` that never change.

use std::sync::Arc;

use axum::Json;
use axum::routing::{get, post};
use model::{Account, Function, Version, VersionId, VersionNumber};
use serde::Deserialize;
use serde_json::json;

use super::configuration::{code_sha256, describe};
use super::named::Named;
use super::{Created, Reply, check_revision_id, created, new_revision_id, state};
use crate::Routes;
use crate::error::{Error, Result, within_quota};
use crate::request::{Body, Paging, Query, no_longer_than};

const MAX_VERSIONS: usize = 1000;

pub fn routes() -> Routes {
    Routes::new()
        .route("/2015-03-31/functions/{function}/versions", get(list).post(create))
        .route("/lanternfish/v1/functions/{function}/init-check", post(check_init))
}

/// Starts a sandbox of the version unless it has one, and runs no handler. The time is for finding a failure in the log.
async fn check_init(named: Named) -> Reply {
    let (account, control) = (named.caller.account().await?, &named.caller.control);
    let (function, unix_ms) = (named.found_in(&account)?, wire::unix_ms());
    let version = named.version_in(&function)?.id_in_grants(&control.mirror.catalog().runtimes);
    let state = control.owners.check_init(account.home(), account.tenant.id, function.id, version).await;
    Ok(Json(json!({ "state": state, "unix_ms": unix_ms })))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Publish {
    code_sha256: Option<String>,
    description: Option<String>,
    revision_id: Option<String>,
}

async fn create(named: Named, Body(request): Body<Publish>) -> Created {
    let named = named.unqualified()?;
    let edit = |account: &mut Account| {
        let function = named.function_in(account)?;
        check_revision_id(&request.revision_id, &function.latest.revision_id)?;
        super::container::check_is_not_updating(&function.latest)?;
        let actual = code_sha256(&function.latest);
        if let Some(expected) = request.code_sha256.as_ref().filter(|expected| **expected != actual) {
            return Err(Error::invalid(format!(
                "CodeSHA256 ({expected}) is different from current CodeSHA256 in $LATEST ({actual})"
            )));
        }
        let version = publish(function, request.description.as_deref())?;
        created(describe(&version, named.arn_of(version.number)))
    };
    named.caller.edit(edit).await
}

/// Gives the newest version again if `$LATEST` has not changed since, so a retry publishes nothing.
pub fn publish(function: &mut Function, description: Option<&str>) -> Result<Arc<Version>> {
    let mut latest =
        Version { snap_start: function.latest.snap_start_on_publish, ..Version::clone(&function.latest) };
    if let Some(container) = latest.container.as_mut().map(Arc::make_mut) {
        if container.pull_in_progress().is_some() {
            // It never runs the image that is being replaced.
            (container.image, latest.state) = (None, model::VersionState::AwaitingRuntime);
        } else {
            container.pull = None;
        }
    }
    if let Some(newest) = function.published.get(&function.last_published) {
        let Version { id, number, revision_id, modified_unix_ms, compiled, state, .. } =
            Version::clone(newest);
        // It may also have been changed and changed back, which leaves only these fields different.
        let mut renamed =
            Version { id, number, revision_id, modified_unix_ms, compiled, state, ..latest.clone() };
        // Uploads of one zip that raced each other have different keys.
        if renamed.code.hash == newest.code.hash {
            renamed.code = newest.code;
        }
        // A pull that fails changes no time, but leaves `$LATEST` with its old image and the published version with none.
        let has_same_image = latest.container_image().map(|it| it.source.digest)
            == newest.container_image().map(|it| it.source.digest);
        if (latest.modified_unix_ms == modified_unix_ms && has_same_image) || renamed == **newest {
            return Ok(newest.clone());
        }
    }
    function.last_published += 1;
    let version = Arc::new(Version {
        id: VersionId(rand::random()),
        number: VersionNumber::Published(function.last_published),
        revision_id: new_revision_id(),
        state: state::initial(&latest),
        description: no_longer_than("description", description.unwrap_or(&latest.description), 256)?.into(),
        ..latest
    });
    function.published.insert(function.last_published, version.clone());
    within_quota(function.published.len(), MAX_VERSIONS, "versions of a function")?;
    Ok(version)
}

pub fn delete(function: &mut Function, published: u32) -> Result<()> {
    let number = VersionNumber::Published(published);
    let uses =
        |alias: &model::Alias| alias.version == number || alias.canary.is_some_and(|c| c.version == number);
    if let Some((name, _)) = function.aliases.iter().find(|(_, alias)| uses(alias)) {
        return Err(Error::conflict(format!(
            "Unable to delete version because the alias {name} references it"
        )));
    }
    function.published.remove(&published);
    function.event_policies.remove(&number.to_string());
    function.policies.remove(&number.to_string());
    function.provisioned.remove(&number.to_string());
    Ok(())
}

async fn list(named: Named, Query(paging): Query<Paging>) -> Reply {
    let function = named.read_refreshed(|function| Ok(function.published.values().rev().collect())).await?;
    let versions = function.versions().map(|version| (marker(version), version));
    paging.page("Versions", versions, |version| describe(version, named.arn_of(version.number))).map(Json)
}

/// Sorts by function and then by version, since `!` comes before all that a name may hold.
pub fn marker(version: &Version) -> String {
    let number = match version.number {
        VersionNumber::Latest => 0,
        VersionNumber::Published(number) => number,
    };
    format!("{}!{number:010}", version.function_name)
}
