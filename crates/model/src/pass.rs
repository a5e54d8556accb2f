//! What let an invoke in, for the owner to check again (rule 9).
//!
//! A front-end's catalog may be old, and for as long as it is cut off from etcd. The owner's has every change
//! that was acknowledged. So a front-end says what it relied on, and whoever knows more has the last word.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Catalog, Function, FunctionId, FunctionUrl, InvokeError, Revision, Target};

/// A queued event has no key or URL, as those were checked when it was accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pass {
    pub key: Option<Seen>,
    /// A function URL. With no key beside it, it was public.
    pub url: Option<Seen>,
    /// The function that a queued event was accepted for.
    pub function: Option<FunctionId>,
}

/// An ID that a front-end found in its catalog.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Seen {
    /// A key's is short enough to need no allocation.
    pub id: SmolStr,
    pub at: Revision,
}

impl Seen {
    /// A catalog that is no newer than the one which had this key can't tell, and says no.
    pub fn is_revoked_key_in(&self, catalog: &Catalog) -> bool {
        self.at < catalog.revision && !catalog.keys.contains_key(self.id.as_str())
    }
}

impl Pass {
    /// False if the invoke was meant for an earlier or later function of the same name.
    pub fn admits(&self, function: &Function) -> bool {
        self.function.is_none_or(|id| id == function.id)
    }

    /// Looks nothing up unless `catalog` is newer than the front-end's, which is seldom. An older one could
    /// not tell a new key from a revoked one.
    pub fn check(&self, target: &Target, catalog: &Catalog) -> Result<(), InvokeError> {
        let is_outdated = |seen: &&Seen| seen.at < catalog.revision;
        if let Some(key) = self.key.as_ref().filter(is_outdated)
            && !catalog.keys.contains_key(key.id.as_str())
        {
            return Err(InvokeError::KeyRevoked);
        }
        if let Some(url) = self.url.as_ref().filter(is_outdated)
            && !find_url(catalog, target, &url.id)
                .is_some_and(|(function, url)| self.key.is_some() || function.is_open_to_everyone(url))
        {
            return Err(InvokeError::UrlClosed);
        }
        Ok(())
    }
}

fn find_url<'a>(catalog: &'a Catalog, target: &Target, id: &str) -> Option<(&'a Function, &'a FunctionUrl)> {
    let function = catalog.accounts.get(&target.tenant)?.functions.get(&target.function)?;
    Some((function, function.urls.iter().find(|url| url.id == id)?))
}
