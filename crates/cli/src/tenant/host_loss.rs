//! `retry_on_host_loss` in `lanternfish.toml`, which the API knows as a tag.

use std::collections::BTreeMap;

use anyhow::Result;
use http::Method;
use model::Function;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::lambda::{Alias, Configuration, FUNCTIONS, all_pages};
use crate::api::Api;
use crate::output::note;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tagged {
    tags: BTreeMap<String, String>,
}

/// Turns second runs on or off for all of a function's versions, and says whether that changed anything.
pub async fn set_retry(api: &Api, function: &str, retry: bool) -> Result<bool> {
    let (path, tag) = (tags_path(function), Function::RETRY_ON_HOST_LOSS_TAG);
    let differs = is_on(api, function).await? != retry;
    if differs {
        api.call::<IgnoredAny>(Method::POST, &path, &json!({ "Tags": { tag: retry.to_string() } })).await?;
    }
    Ok(differs)
}

/// Only if every version that an alias runs was deployed with the setting, since it applies to them all.
pub async fn turn_retry_on(api: &Api, function: &str) -> Result<()> {
    if is_on(api, function).await? {
        return Ok(());
    }
    for alias in all_pages::<Alias>(api, &format!("{FUNCTIONS}/{function}/aliases"), "Aliases").await? {
        for version in alias.versions() {
            if !Configuration::of(api, function, version).await?.is_idempotent() {
                note!(
                    "`retry_on_host_loss` stays off, as {} runs version {version}, which was deployed without it. \
                     Deploy again once no alias does.",
                    alias.name
                );
                return Ok(());
            }
        }
    }
    set_retry(api, function, true).await.map(drop)
}

async fn is_on(api: &Api, function: &str) -> Result<bool> {
    let Tagged { tags } = api.get(&tags_path(function)).await?;
    Ok(tags.get(Function::RETRY_ON_HOST_LOSS_TAG).is_some_and(|value| value == "true"))
}

fn tags_path(function: &str) -> String {
    format!("/2017-03-31/tags/{function}")
}
