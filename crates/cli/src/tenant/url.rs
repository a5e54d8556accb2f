//! An alias's URL. Access is tightened before the alias moves and loosened after, so that a command which stops half way
//! leaves no code more open than it was deployed to be.

use anyhow::{Result, bail};
use http::Method;
use serde_json::json;

use super::lambda::{Alias, UrlConfig, all_pages, if_found};
use super::project::{Access, PROJECT_FILE};
use crate::api::Api;
use crate::output::note;

const PUBLIC: &str = "NONE";
const SIGNED: &str = "AWS_IAM";

pub struct Url<'a> {
    api: &'a Api,
    path: String,
}

impl<'a> Url<'a> {
    pub fn of(api: &'a Api, function: &str, alias: &str) -> Self {
        Self { api, path: format!("/2021-10-31/functions/{function}/url?Qualifier={alias}") }
    }

    async fn find(&self) -> Result<Option<UrlConfig>> {
        if_found(self.api.get(&self.path).await)
    }

    /// Whether [`Self::open`] would let in somebody who is now kept out.
    pub async fn is_tighter_than(&self, access: Access) -> Result<bool> {
        Ok(self.find().await?.is_none_or(|url| access == Access::Public && url.auth_type != PUBLIC))
    }

    /// Fails if that would let more in, and the alias is no longer as it was in `moved`.
    /// Returns its address, unless it is closed for want of a permission.
    pub async fn open(&self, moved: &Alias, access: Access, is_streamed: bool) -> Result<Option<String>> {
        let auth_type = if access == Access::Public { PUBLIC } else { SIGNED };
        let mode = if is_streamed { "RESPONSE_STREAM" } else { "BUFFERED" };
        let settings =
            json!({ "AuthType": auth_type, "InvokeMode": mode, "AliasRevisionId": moved.revision_id });
        let opened: UrlConfig = match if_found(self.api.call(Method::PUT, &self.path, &settings).await)? {
            Some(updated) => updated,
            None => self.api.call(Method::POST, &self.path, &settings).await?,
        };
        if opened.lacks_permission {
            note!(
                "{} stays closed until `aws lambda add-permission` lets * call lambda:InvokeFunctionUrl on {}.",
                opened.function_url,
                opened.function_arn
            );
            return Ok(None);
        }
        Ok(Some(opened.function_url))
    }

    /// Returns whether it was public.
    pub async fn require_signatures(&self) -> Result<bool> {
        let is_public = self.find().await?.is_some_and(|url| url.auth_type == PUBLIC);
        if is_public {
            if_found::<UrlConfig>(
                self.api.call(Method::PUT, &self.path, &json!({ "AuthType": SIGNED })).await,
            )?;
        }
        Ok(is_public)
    }

    /// Returns the URL that the alias had, however it was made.
    pub async fn close(&self) -> Result<Option<String>> {
        let Some(open) = self.find().await? else { return Ok(None) };
        if_found(self.api.delete(&self.path).await)?;
        Ok(Some(open.function_url))
    }
}

/// Such a URL serves whatever is uploaded, at once.
pub async fn check_latest_is_not_public(api: &Api, function: &str) -> Result<()> {
    let path = format!("/2021-10-31/functions/{function}/urls");
    let urls = if_found(all_pages::<UrlConfig>(api, &path, "FunctionUrlConfigs").await)?.unwrap_or_default();
    for url in urls.iter().filter(|url| url.auth_type == PUBLIC) {
        let target = url.function_arn.split_once(":function:").unwrap_or_default().1;
        let is_latest = match target.split_once(':') {
            Some((_, alias)) => {
                Alias::find(api, function, alias).await?.is_some_and(|it| it.function_version == "$LATEST")
            }
            None => true,
        };
        if is_latest {
            bail!(
                "{PROJECT_FILE} asks for signed requests, but {} is public and serves $LATEST, which a deploy replaces. \
                 Delete that URL, or set its AuthType to {SIGNED}",
                url.function_url
            );
        }
    }
    Ok(())
}
