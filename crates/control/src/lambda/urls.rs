//! Function URLs' settings. Front-ends serve the URLs themselves.

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use model::{Cors, Function, FunctionUrl, ProtocolVersion, Qualifier, Version};
use rand::distr::{Alphanumeric, SampleString};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use wire::unix_ms;

use super::named::Named;
use super::{Created, Reply, check_revision_id, created, new_revision_id};
use crate::error::{Error, Result};
use crate::request::{Body, Paging, Query, in_range};
use crate::{Routes, timestamp};

/// They go into the headers of answers.
const CORS_BYTES: usize = 4096;
/// Older control nodes ask for no permission if the function has no role, and all must give one answer.
const EVERY_FUNCTION_FROM: ProtocolVersion = ProtocolVersion(12);

pub fn routes() -> Routes {
    Routes::new()
        .route("/2021-10-31/functions/{function}/url", get(read).post(create).put(update).delete(delete))
        .route("/2021-10-31/functions/{function}/urls", get(list))
}

/// What is left out stays as it is.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    auth_type: Option<String>,
    /// An empty object removes the settings, but one that only repeats the defaults does not.
    cors: Option<Map<String, Value>>,
    invoke_mode: Option<String>,
    /// Not one of Lambda's. With it, `deploy` opens a URL only to the version that it has just put there.
    alias_revision_id: Option<String>,
}

async fn create(named: Named, Body(request): Body<Request>) -> Created {
    if request.auth_type.is_none() {
        return Err(Error::malformed("authType", "not be null"));
    }
    let random = Alphanumeric.sample_string(&mut rand::rng(), 20).to_lowercase();
    let mut url = FunctionUrl {
        id: format!("{}{random}", named.caller.id),
        alias: alias(&named)?,
        created_unix_ms: unix_ms(),
        ..FunctionUrl::default()
    };
    request.apply(&mut url)?;
    let edit = |function: &mut Function| {
        let needs_permission = url.is_public && request.needs_permission(named.version_in(function)?);
        let url = FunctionUrl { needs_permission, ..url.clone() };
        if position(&named, function).is_ok() {
            return Err(Error::conflict(format!("{} has a URL already", named.arn())));
        }
        request.check_alias(function, &url, true)?;
        function.urls.push(url.clone());
        function.urls.sort_by(|a, b| a.alias.cmp(&b.alias));
        created(request.answer(function, &url, describe_new(&named, &url)))
    };
    named.edit(edit).await
}

async fn read(named: Named) -> Reply {
    let function = named.read().await?;
    Ok(Json(describe(&named, &function.urls[position(&named, &function)?])))
}

async fn update(named: Named, Body(request): Body<Request>) -> Reply {
    let edit = |function: &mut Function| {
        let position = position(&named, function)?;
        let mut url = function.urls[position].clone();
        request.apply(&mut url)?;
        let opens = url.is_public && !function.urls[position].is_public;
        if opens {
            url.needs_permission = request.needs_permission(named.version_in(function)?);
        }
        request.check_alias(function, &url, opens)?;
        function.urls[position] = url;
        let url = &function.urls[position];
        Ok(Json(request.answer(function, url, describe(&named, url))))
    };
    named.edit(edit).await
}

async fn delete(named: Named) -> Result<StatusCode> {
    named.edit(|function| Ok(function.urls.remove(position(&named, function)?))).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn list(named: Named, Query(paging): Query<Paging>) -> Reply {
    let function = named.read().await?;
    // The colon is there because a page never includes the empty key.
    let urls =
        function.urls.iter().map(|url| (format!(":{}", url.alias.as_deref().unwrap_or_default()), url));
    paging.page("FunctionUrlConfigs", urls, |url| describe(&named, url)).map(Json)
}

impl Request {
    /// As on Lambda, a URL is public only with a permission. The exception is one from `deploy`, whose file says who may call.
    fn needs_permission(&self, version: &Version) -> bool {
        let is_excused = iam::is_none(&version.role) && wire::cluster_version() < EVERY_FUNCTION_FROM;
        self.alias_revision_id.is_none() && !is_excused
    }

    /// `deploy` must not call a URL public that lacks its permission.
    fn answer(&self, function: &Function, url: &FunctionUrl, mut described: Value) -> Value {
        if self.alias_revision_id.is_some() {
            described["LacksPermission"] = json!(url.is_public && !function.is_open_to_everyone(url));
        }
        described
    }

    /// Opening also gives the alias a new revision, which fails the move of a command that has found the URL closed.
    fn check_alias(&self, function: &mut Function, url: &FunctionUrl, opens: bool) -> Result<()> {
        let alias = url.alias.as_ref().and_then(|name| function.aliases.get_mut(name));
        if let Some(alias) = alias.filter(|_| opens && self.alias_revision_id.is_some()) {
            check_revision_id(&self.alias_revision_id, &alias.revision_id)?;
            alias.revision_id = new_revision_id();
        }
        Ok(())
    }

    fn apply(&self, url: &mut FunctionUrl) -> Result<()> {
        url.is_public = match self.auth_type.as_deref() {
            None => url.is_public,
            Some("NONE") => true,
            Some("AWS_IAM") => false,
            Some(_) => return Err(Error::malformed("authType", "be NONE or AWS_IAM")),
        };
        url.is_streamed = match self.invoke_mode.as_deref() {
            None => url.is_streamed,
            Some("RESPONSE_STREAM") => true,
            Some("BUFFERED") => false,
            Some(_) => return Err(Error::malformed("invokeMode", "be BUFFERED or RESPONSE_STREAM")),
        };
        if let Some(fields) = &self.cors {
            let cors = Cors::deserialize(fields).map_err(Error::bad_content)?;
            in_range("cors.maxAge", cors.max_age, 0..=86_400)?;
            let text = json!(cors).to_string();
            if text.len() > CORS_BYTES || text.contains(|letter: char| letter == '\\' || !letter.is_ascii()) {
                return Err(Error::invalid(format!(
                    "Cors must be plain ASCII, at most {CORS_BYTES} bytes in all"
                )));
            }
            url.cors = (!fields.is_empty()).then_some(cors);
        }
        url.modified_unix_ms = unix_ms();
        Ok(())
    }
}

fn alias(named: &Named) -> Result<Option<String>> {
    match named.qualifier.clone() {
        None => Ok(None),
        Some(Qualifier::Alias(name)) => Ok(Some(name)),
        Some(Qualifier::Version(_)) => Err(Error::malformed("qualifier", "be an alias, not a version")),
    }
}

fn position(named: &Named, function: &Function) -> Result<usize> {
    let alias = alias(named)?;
    let position = function.urls.iter().position(|url| url.alias == alias);
    position.ok_or_else(|| Error::not_found(format!("{} has no URL", named.arn())))
}

fn describe(named: &Named, url: &FunctionUrl) -> Value {
    let mut described = describe_new(named, url);
    described["LastModifiedTime"] = timestamp(url.modified_unix_ms).into();
    described
}

fn describe_new(named: &Named, url: &FunctionUrl) -> Value {
    let caller = &named.caller;
    let mut described = json!({
        "FunctionUrl": url.address(&caller.control.url_base),
        "FunctionArn": model::function_arn(caller.region(), caller.id, &named.name, url.alias.as_ref()),
        "AuthType": if url.is_public { "NONE" } else { "AWS_IAM" },
        "InvokeMode": if url.is_streamed { "RESPONSE_STREAM" } else { "BUFFERED" },
        "CreationTime": timestamp(url.created_unix_ms),
    });
    if let Some(cors) = &url.cors {
        described["Cors"] = json!(cors);
    }
    described
}
