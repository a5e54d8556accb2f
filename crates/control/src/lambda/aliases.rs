//! Aliases: names for a version, or for a weighted pair of versions.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::routing::{get, post};
use model::{Alias, Canary, Function, Qualifier, Version, VersionNumber};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep_until;
use wire::unix_ms;

use super::alias_prewarm::prewarm;
use super::named::Named;
use super::{Created, Reply, check_revision_id, created, new_revision_id};
use crate::Routes;
use crate::error::{Error, Result, within_quota};
use crate::request::{Body, Paging, Path, Query, in_range, no_longer_than, plain_name};

const MAX_ALIASES: usize = 200;
const MAX_HISTORY: usize = 20;

pub fn routes() -> Routes {
    Routes::new()
        .route("/2015-03-31/functions/{function}/aliases", get(list).post(create))
        .route("/2015-03-31/functions/{function}/aliases/{alias}", get(read).put(update).delete(delete))
        .route("/lanternfish/v1/functions/{function}/aliases/{alias}/rollback", post(roll_back))
}

/// What is left out stays as it is.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Request {
    #[serde(default)]
    name: String,
    function_version: Option<String>,
    description: Option<String>,
    routing_config: Option<Routing>,
    revision_id: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Routing {
    /// As text, since serde_json may round a number's last digit wrongly.
    additional_version_weights: Option<BTreeMap<String, Box<serde_json::value::RawValue>>>,
}

#[derive(Deserialize)]
struct InPath {
    alias: String,
}

async fn create(named: Named, Body(request): Body<Request>) -> Created {
    let name = &request.name;
    plain_name("name", name, 128)?;
    if name.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Error::malformed("name", "not be a number"));
    }
    if request.function_version.is_none() {
        return Err(Error::malformed("functionVersion", "not be null"));
    }
    let edit = |function: &mut Function| {
        let alias = request.apply(&named, function, Alias::default())?;
        if function.aliases.insert(name.clone(), alias).is_some() {
            return Err(Error::conflict(format!("Alias already exists: {}", named.arn_of(name))));
        }
        within_quota(function.aliases.len(), MAX_ALIASES, "aliases of a function")?;
        created(describe(&named, name, &function.aliases[name]))
    };
    named.edit(edit).await
}

async fn read(named: Named, Path(InPath { alias: name }): Path<InPath>) -> Reply {
    Ok(Json(describe(&named, &name, find(&named, &*named.read().await?, &name)?)))
}

async fn update(
    named: Named,
    Path(InPath { alias: name }): Path<InPath>,
    Body(request): Body<Request>,
) -> Reply {
    let updated = |function: &Function| -> Result<Alias> {
        let old = find(&named, function, &name)?;
        check_revision_id(&request.revision_id, &old.revision_id)?;
        let mut alias = request.apply(&named, function, old.clone())?;
        if alias.version != old.version {
            alias.history.push(old.version);
            alias.history.drain(..alias.history.len().saturating_sub(MAX_HISTORY));
        }
        Ok(alias)
    };
    let catalog = named.caller.settled_catalog().await?;
    let account = named.caller.account_in(&catalog)?;
    named.caller.check_may_change(account)?;
    // Any refusal is left to the edit, which makes it final.
    let mut wait = None;
    if let Ok(function) = named.found_in(account)
        && let (Ok(old), Ok(new)) = (find(&named, &function, &name), updated(&function))
    {
        wait = prewarm(&named.caller.control, (account, catalog.revision), &function, old, &new).await;
    }

    let edit = |function: &mut Function| {
        let mut alias = updated(function)?;
        if let Some(wait) = &wait {
            alias.revision_id = wait.revision_after(find(&named, function, &name)?).ok_or_else(|| Error::conflict(format!(
                "The alias {name} was changed while this call waited for sandboxes to start, so this call changed nothing"
            )))?;
        }
        function.aliases.insert(name.clone(), alias);
        Ok(Json(describe(&named, &name, &function.aliases[&name])))
    };
    let reply = named.edit(edit).await?;
    if let Some(wait) = wait {
        sleep_until(wait.shift_ends).await;
    }
    Ok(reply)
}

/// Not one of Lambda's calls. It goes by the alias's history, since the version numbered one lower may be
/// the very one that was rolled back last time.
async fn roll_back(named: Named, Path(InPath { alias: name }): Path<InPath>) -> Reply {
    let edit = |function: &mut Function| {
        let mut alias = Alias { revision_id: new_revision_id(), ..find(&named, function, &name)?.clone() };
        if alias.canary.take().is_none() {
            let current = alias.version;
            let earlier = std::iter::from_fn(|| alias.history.pop())
                .find(|earlier| *earlier != current && function.version(*earlier).is_some());
            alias.version = earlier.ok_or_else(|| {
                Error::conflict(format!("The alias {name} has no earlier version; point it at one by number"))
            })?;
            if alias.version == VersionNumber::Latest {
                return Err(Error::conflict(format!(
                    "The alias {name} was on $LATEST before, which may have other code by now; point it at a version by number"
                )));
            }
        }
        let mut answer = describe(&named, &name, &alias);
        answer["Restricted"] = json!(restrict(function, &name, alias.version));
        function.aliases.insert(name.clone(), alias);
        Ok(Json(answer))
    };
    named.edit(edit).await
}

/// Takes away what a version was deployed without, as an alias returns to it. Returns the names of those settings.
fn restrict(function: &mut Function, alias: &str, to: VersionNumber) -> Vec<&'static str> {
    let description = |number| function.version(number).map(|it| it.description.clone()).unwrap_or_default();
    let (from, to) = (description(function.aliases[alias].version), description(to));
    let mut restricted = Vec::new();
    let url = function.urls.iter_mut().find(|url| url.alias.as_deref() == Some(alias) && url.is_public);
    if let Some(url) = url.filter(|_| Version::is_more_private(&from, &to)) {
        (url.is_public, url.modified_unix_ms) = (false, unix_ms());
        restricted.push("url");
    }
    if function.retries_on_host_loss() && Version::is_less_idempotent(&from, &to) {
        function.tags.insert(Function::RETRY_ON_HOST_LOSS_TAG.into(), "false".into());
        restricted.push("retry_on_host_loss");
    }
    restricted
}

/// As on Lambda, deleting an alias that isn't there succeeds.
async fn delete(named: Named, Path(InPath { alias: name }): Path<InPath>) -> Result<StatusCode> {
    let edit = |function: &mut Function| {
        function.urls.retain(|url| url.alias.as_ref() != Some(&name));
        if function.aliases.remove(&name).is_some() {
            function.policies.remove(&name);
            function.event_policies.remove(&name);
            function.provisioned.remove(&name);
        }
        Ok(StatusCode::NO_CONTENT)
    };
    named.edit(edit).await
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    function_version: Option<String>,
}

async fn list(named: Named, Query(listing): Query<Listing>, Query(paging): Query<Paging>) -> Reply {
    let function = named.read().await?;
    let wanted =
        |alias: &Alias| listing.function_version.as_ref().is_none_or(|v| *v == alias.version.to_string());
    let aliases = function.aliases.iter().filter(|(_, alias)| wanted(alias));
    let aliases = aliases.map(|(name, alias)| (name.clone(), (name, alias)));
    paging.page("Aliases", aliases, |(name, alias)| describe(&named, name, alias)).map(Json)
}

impl Request {
    fn apply(&self, named: &Named, function: &Function, mut alias: Alias) -> Result<Alias> {
        let existing = |text: &str| match Qualifier::parse(text) {
            Some(Qualifier::Version(number)) if function.version(number).is_some() => Ok(number),
            Some(Qualifier::Version(_)) => {
                Err(Error::not_found(format!("Function not found: {}", named.arn_of(text))))
            }
            _ => Err(Error::malformed("functionVersion", "be $LATEST or a number")),
        };
        if let Some(version) = &self.function_version {
            alias.version = existing(version)?;
        }
        if let Some(description) = &self.description {
            alias.description = no_longer_than("description", description, 256)?;
        }
        if let Some(routing) = &self.routing_config {
            let weights: Vec<_> = routing.additional_version_weights.iter().flatten().collect();
            alias.canary = match weights[..] {
                [] => None,
                [(version, _)] if version == "$LATEST" => {
                    return Err(Error::malformed("routingConfig", "have a version's number as its key"));
                }
                [(version, weight)] => {
                    let version = existing(version)?;
                    let weight = weight
                        .get()
                        .parse()
                        .map_err(|_| Error::bad_content("A version's weight must be a number"))?;
                    let parts = (in_range::<f64>("routingConfig", weight, 0.0..=1.0)? * 1e6).round();
                    let weight_bits = (parts / 1e6 != weight).then(|| weight.to_bits());
                    Some(Canary { version, parts_per_million: parts as u32, weight_bits })
                }
                _ => {
                    return Err(Error::invalid(
                        "Number of items in AdditionalVersionWeights cannot be greater than 1",
                    ));
                }
            };
        }
        if let Some(canary) = alias.canary {
            if [alias.version, canary.version].contains(&VersionNumber::Latest) {
                return Err(Error::invalid(
                    "$LATEST is not supported for an alias pointing to more than 1 version",
                ));
            }
            if alias.version == canary.version {
                return Err(Error::invalid(format!(
                    "Version {} is already included in the routing configuration; send an empty RoutingConfig too",
                    alias.version
                )));
            }
        }
        Ok(Alias { revision_id: new_revision_id(), ..alias })
    }
}

fn find<'a>(named: &Named, function: &'a Function, name: &str) -> Result<&'a Alias> {
    function
        .aliases
        .get(name)
        .ok_or_else(|| Error::not_found(format!("Alias not found: {}", named.arn_of(name))))
}

fn describe(named: &Named, name: &str, alias: &Alias) -> Value {
    let mut described = json!({
        "AliasArn": named.arn_of(name),
        "Name": name,
        "FunctionVersion": alias.version.to_string(),
        "Description": alias.description,
        "RevisionId": alias.revision_id,
    });
    if let Some(Canary { version, parts_per_million, weight_bits }) = alias.canary {
        let weight = weight_bits.map_or(f64::from(parts_per_million) / 1e6, f64::from_bits);
        let weights = json!({ version.to_string(): weight });
        described["RoutingConfig"] = json!({ "AdditionalVersionWeights": weights });
    }
    described
}
