//! `retry_on_host_loss` in `lanternfish.toml`, which the API knows as a tag.

use std::collections::BTreeMap;

use anyhow::Result;
use http::Method;
use model::Function;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::api::Api;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Tagged {
    tags: BTreeMap<String, String>,
}

/// Turns second runs on or off for all of a function's versions, and says whether that changed anything.
pub async fn set_retry(api: &Api, function: &str, retry: bool) -> Result<bool> {
    let (path, tag) = (format!("/2017-03-31/tags/{function}"), Function::RETRY_ON_HOST_LOSS_TAG);
    let Tagged { tags } = api.get(&path).await?;
    let differs = tags.get(tag).is_some_and(|value| value == "true") != retry;
    if differs {
        api.call::<IgnoredAny>(Method::POST, &path, &json!({ "Tags": { tag: retry.to_string() } })).await?;
    }
    Ok(differs)
}
