//! Creating, reading, changing and deleting functions.

use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{get, put};
use model::{
    Account, Function, FunctionId, Qualifier, Runtime, Version, VersionId, VersionNumber, VersionState,
    limits,
};
use serde::Deserialize;
use serde_json::{Value, json};
use wire::unix_ms;

use super::configuration::{Settings, Unsupported, describe};
use super::named::Named;
use super::new_code::{NewCode, PutCode};
use super::upload::{self, Place};
use super::{
    Created, Reply, check_revision_id, container, created, download, new_revision_id, provenance, state,
    tags, versions,
};
use crate::caller::Caller;
use crate::error::{Error, Result, unavailable, within_quota};
use crate::logs::groups::{keep_groups_of_versions, keep_hidden};
use crate::request::{Body, Paging, Query};
use crate::{Routes, access};

pub fn routes() -> Routes {
    Routes::new()
        .route("/2015-03-31/functions", get(list).post(create))
        // Older SDKs end this path with a slash.
        .route("/2015-03-31/functions/", get(list))
        .route("/2015-03-31/functions/{function}", get(read).delete(delete))
        .route("/2015-03-31/functions/{function}/configuration", get(read_configuration).put(configure))
        .route("/2015-03-31/functions/{function}/code", put(update_code))
        .route("/2020-06-30/functions/{function}/code-signing-config", get(read_code_signing))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Create {
    function_name: String,
    code: Option<ImageCode>,
    package_type: Option<String>,
    #[serde(default)]
    publish: bool,
    tags: Option<tags::Tags>,
    #[serde(flatten)]
    settings: Settings,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ImageCode {
    image_uri: Option<String>,
}

async fn create(caller: Caller, body: axum::body::Body) -> Created {
    let (mut request, zip) = upload::receive::<Create>(&caller, body, Place::InCode).await?;
    let named = Named::new(caller, &request.function_name)?.unqualified()?;
    let is_image = match request.package_type.as_deref() {
        None | Some("Zip" | "") => false,
        Some("Image") => true,
        Some(_) => return Err(Error::malformed("packageType", "satisfy enum value set: [Zip, Image]")),
    };
    if request.settings.runtime.is_none() && !is_image || request.settings.role.is_none() {
        return Err(Error::invalid(
            "Runtime and Role are mandatory parameters, but for PackageType Image only Role is",
        ));
    }
    let code =
        NewCode::new(&named.caller, is_image, zip, request.code.take().and_then(|it| it.image_uri)).await?;
    let merged = request.settings.prepare(&named.caller).await?;
    let tags = request.tags.take().unwrap_or_default();
    let granted = tags::granted_domains(&named, &tags).await?;
    let defaults = Version {
        tenant: named.caller.id,
        log: named.caller.tenant().await?.log,
        function_name: named.name.as_str().into(),
        runtime: Runtime::CONTAINER,
        timeout_s: 3,
        memory_mb: 128,
        tmp_mb: 512,
        ..Version::default()
    };
    let edit = |account: &mut Account, put_code: PutCode| {
        let mut function = Function {
            id: FunctionId(rand::random()),
            name: named.name.clone(),
            latest: Arc::new(defaults.clone()),
            last_published: account.used_numbers.last_of(&named.name),
            ..Function::default()
        };
        put_code(Arc::make_mut(&mut function.latest));
        request.settings.apply(&named, account, &mut function)?;
        provenance::note_creation(account, Arc::make_mut(&mut function.latest));
        tags::add(&mut function, &tags)?;
        let version =
            if request.publish { versions::publish(&mut function, None)? } else { function.latest.clone() };
        keep_hidden(&named.caller, account, &named.name, Some(function.latest.log_group()))?;
        if account.functions.insert(named.name.clone(), Arc::new(function)).is_some() {
            return Err(Error::conflict(format!("Function already exist: {}", named.name)));
        }
        tags::check_domains(&named, account, &tags, &granted)?;
        within_quota(account.functions.len(), limits::MAX_FUNCTIONS, "functions")?;
        created(describe(&version, named.arn()))
    };
    code.store_and_edit(merged, &named, edit).await
}

async fn read(named: Named) -> Reply {
    let function = read_with_state(&named).await?;
    let version = named.version_in(&function)?;
    let mut code = json!({ "RepositoryType": "S3" });
    match &version.container {
        Some(container) => code = container::describe_code(container),
        None => download::add_location(&named.caller, version.code, &mut code),
    }
    let mut answer = json!({ "Configuration": describe(version, named.arn()), "Code": code });
    if !function.tags.is_empty() {
        answer["Tags"] = json!(function.tags);
    }
    if let Some(reserved) = function.reserved_concurrency {
        answer["Concurrency"] = json!({ "ReservedConcurrentExecutions": reserved });
    }
    Ok(Json(answer))
}

async fn read_configuration(named: Named) -> Reply {
    Ok(Json(describe(named.version_in(&*read_with_state(&named).await?)?, named.arn())))
}

async fn read_with_state(named: &Named) -> Result<Arc<Function>> {
    let function = named.read_refreshed(|function| Ok(vec![named.version_in(function)?])).await?;
    if function.latest.container.is_some() {
        // A client that reads that a pull has ended expects its next invoke to run the new image.
        let confirmed = named.caller.confirm_all().await;
        confirmed.map_err(|cause| {
            unavailable("Invokes may not see the function's image yet; retry later", &cause)
        })?;
    }
    Ok(function)
}

/// Terraform asks this of every function.
async fn read_code_signing(named: Named) -> Reply {
    Ok(Json(json!({ "FunctionName": named.read().await?.name, "CodeSigningConfigArn": "" })))
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    function_version: Option<String>,
}

async fn list(caller: Caller, Query(listing): Query<Listing>, Query(paging): Query<Paging>) -> Reply {
    let all = match listing.function_version.as_deref() {
        None => false,
        Some("ALL") => true,
        Some(_) => return Err(Error::malformed("functionVersion", "be ALL")),
    };
    let account = caller.account().await?;
    let is_pending = |version: &&Arc<Version>| all && matches!(version.state, VersionState::Pending { .. });
    let pending: Vec<_> = account.versions().filter(is_pending).collect();
    let account = state::refresh(&caller, &account, pending).await?;
    let each = if all { usize::MAX } else { 1 };
    let functions = account.functions.values().filter(|function| access::covers(&function.name));
    let versions = functions.flat_map(|function| function.versions().take(each));
    let describe = |version: &Arc<Version>| {
        let qualifier = all.then_some(version.number);
        describe(version, model::function_arn(caller.region(), caller.id, &version.function_name, qualifier))
    };
    paging.page("Functions", versions.map(|version| (versions::marker(version), version)), describe).map(Json)
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Configure {
    revision_id: Option<String>,
    #[serde(flatten)]
    settings: Settings,
}

async fn configure(named: Named, Body(mut request): Body<Configure>) -> Reply {
    let named = named.unqualified()?;
    let merged = request.settings.prepare(&named.caller).await?;
    let edit = |account: &mut Account| {
        let mut function = Function::clone(&*named.found_in(account)?);
        check_revision_id(&request.revision_id, &function.latest.revision_id)?;
        let old = function.latest.clone();
        request.settings.apply(&named, account, &mut function)?;
        // Another role could have rights that the key lacks.
        access::require(|_| function.latest.role == old.role)?;
        provenance::note_settings(&old, Arc::make_mut(&mut function.latest), request.settings.role.is_some());
        keep_hidden(&named.caller, account, &named.name, Some(function.latest.log_group()))?;
        let answer = describe(&function.latest, named.arn());
        account.functions.insert(named.name.clone(), Arc::new(function));
        Ok(Json(answer))
    };
    upload::store_and_edit(merged, &named.caller, Some(&named.name), edit).await
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct UpdateCode {
    #[serde(default)]
    publish: bool,
    #[serde(default)]
    dry_run: bool,
    image_uri: Option<String>,
    revision_id: Option<String>,
    #[serde(flatten)]
    unsupported: Unsupported,
}

async fn update_code(named: Named, body: axum::body::Body) -> Reply {
    let named = named.unqualified()?;
    let (request, zip) = upload::receive::<UpdateCode>(&named.caller, body, Place::Top).await?;
    request.unsupported.refuse()?;
    let is_image = request.image_uri.is_some();
    let code = NewCode::new(&named.caller, is_image, zip, request.image_uri.clone()).await?;
    let edit = |account: &mut Account, put_code: PutCode| -> Result<Json<Value>> {
        let function = named.function_in(account)?;
        check_revision_id(&request.revision_id, &function.latest.revision_id)?;
        if function.latest.container.is_some() != is_image {
            return Err(Error::invalid(
                "A function's PackageType can't change: give ImageUri for an Image, and ZipFile for a Zip",
            ));
        }
        put_code(revise(function));
        provenance::note_code(Arc::make_mut(&mut function.latest));
        if !request.publish {
            return Ok(Json(describe(&function.latest, named.arn())));
        }
        let version = versions::publish(function, None)?;
        Ok(Json(describe(&version, named.arn_of(version.number))))
    };
    if request.dry_run {
        return edit(&mut Account::clone(&*named.caller.account().await?), &|version| code.put_in(version));
    }
    code.store_and_edit(None, &named, edit).await
}

async fn delete(named: Named) -> Result<StatusCode> {
    match &named.qualifier {
        None => {
            let remove = |account: &mut Account| {
                keep_hidden(&named.caller, account, &named.name, None)?;
                keep_groups_of_versions(account, &named.name, None);
                let function = account.functions.remove(&named.name).ok_or_else(|| named.not_found())?;
                Arc::make_mut(&mut account.used_numbers).record(&named.name, function.last_published);
                crate::triggers::declared::remove(account, &named.name);
                Ok(())
            };
            named.caller.edit(remove).await?;
        }
        Some(Qualifier::Version(VersionNumber::Latest)) => {
            return Err(Error::invalid("$LATEST version cannot be deleted without deleting the function."));
        }
        Some(Qualifier::Version(VersionNumber::Published(number))) => {
            let remove = |account: &mut Account| {
                keep_groups_of_versions(account, &named.name, Some(*number));
                versions::delete(named.function_in(account)?, *number)
            };
            named.caller.edit(remove).await?
        }
        Some(Qualifier::Alias(_)) => return Err(Error::invalid("To delete an alias, use DeleteAlias")),
    }
    Ok(StatusCode::NO_CONTENT)
}

/// The only way to change `$LATEST`. Its new ID keeps the old sandboxes from being used again.
pub fn revise(function: &mut Function) -> &mut Version {
    let latest = Arc::make_mut(&mut function.latest);
    latest.id = VersionId(rand::random());
    latest.revision_id = new_revision_id();
    // Rises even if the nodes' clocks disagree: publishing tells by it whether anything has changed.
    latest.modified_unix_ms = unix_ms().max(latest.modified_unix_ms + 1);
    latest
}
