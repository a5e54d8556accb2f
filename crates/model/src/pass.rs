//! What let an invoke in, for the owner to check again (rule 9).
//!
//! A front-end's catalog may be old, and for as long as it is cut off from etcd. The owner's has every change
//! that was acknowledged. So a front-end says what it relied on, and whoever knows more has the last word.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Catalog, Function, FunctionId, InvokeError, Revision, SeenGenerations, Target, UrlSettings};

/// A queued event has no key or URL, as those were checked when it was accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AuthContext {
    pub key: Option<Seen>,
    /// A function URL.
    pub url: Option<Seen>,
    /// The digest of the URL's settings by which the invoke is served. With no key beside it, the URL was public.
    /// `None` if the front-end only asks what they are.
    pub url_settings: Option<u64>,
    /// The function has run too often in this chain of invokes, unless it allows recursion.
    pub is_in_loop: bool,
    /// The function that a queued event was accepted for.
    pub function: Option<FunctionId>,
    /// The tenant's own host name, if that led to the URL.
    #[serde(default)]
    pub domain: Option<Box<str>>,
    /// Whether the event for a URL was made in a REST API's format.
    #[serde(default)]
    pub is_rest_event: Option<bool>,
    /// Set if a function is calling.
    #[serde(default)]
    pub generations: Option<Box<SeenGenerations>>,
}

/// The owner's word on a pass that is good.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Authorized {
    /// The one that has the target's name.
    pub function: FunctionId,
    /// Those of the pass's URL, if the owner's catalog is the newer one.
    pub url_settings: Option<Box<UrlSettings>>,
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

impl AuthContext {
    /// False if the invoke was meant for an earlier or later function of the same name.
    pub fn admits(&self, function: &Function) -> bool {
        self.function.is_none_or(|id| id == function.id)
    }

    /// The invoke was allowed when its first run began. A change of roles or settings since then would have a front-end judge it
    /// anew, which nobody does for a second run.
    pub fn for_second_run(&self) -> Self {
        Self { url_settings: None, is_rest_event: None, generations: None, ..self.clone() }
    }

    /// Looks up no key or URL unless `catalog` is newer than the front-end's, which is seldom. An older one could
    /// not tell a new key from a revoked one.
    pub fn check(&self, target: &Target, catalog: &Catalog) -> Result<(), InvokeError> {
        if self.key.as_ref().is_some_and(|key| key.is_revoked_key_in(catalog)) {
            return Err(InvokeError::KeyRevoked);
        }
        if let Some((newer, digest)) = self.newer_url_settings(target, catalog)?.zip(self.url_settings) {
            if self.key.is_none() && !newer.is_public {
                return Err(InvokeError::UrlClosed);
            }
            let wants_rest_event = find_function(catalog, target).is_some_and(Function::wants_rest_event);
            if newer.digest() != digest || self.is_rest_event.is_some_and(|it| it != wants_rest_event) {
                return Err(InvokeError::UrlChanged);
            }
        }
        if let Some(seen) = self.generations.as_ref().filter(|seen| seen.at < catalog.revision)
            && catalog.accounts.get(&target.tenant).is_some_and(|it| seen.differ_from(it.tenant.generations))
        {
            return Err(InvokeError::RightsChanged);
        }
        if self.is_in_loop && find_function(catalog, target).is_some_and(|it| !it.allows_recursion) {
            return Err(InvokeError::RecursiveLoop);
        }
        Ok(())
    }

    /// `None` if the pass has no URL, or `catalog` is no newer than the front-end's.
    pub fn newer_url_settings(
        &self,
        target: &Target,
        catalog: &Catalog,
    ) -> Result<Option<UrlSettings>, InvokeError> {
        let Some(seen) = self.url.as_ref().filter(|seen| seen.at < catalog.revision) else { return Ok(None) };
        let function = find_function(catalog, target);
        if let Some(domain) = &self.domain {
            let granted = function.filter(|_| catalog.domain_owner(domain) == Some(target.tenant));
            if granted.and_then(|it| it.url_for_domain(domain)).is_none_or(|url| url.id != seen.id) {
                return Err(InvokeError::UrlChanged);
            }
        }
        let function = function.ok_or(InvokeError::UrlClosed)?;
        let url = function.urls.iter().find(|url| url.id == seen.id).ok_or(InvokeError::UrlClosed)?;
        Ok(Some(UrlSettings::of(function, url)))
    }
}

fn find_function<'a>(catalog: &'a Catalog, target: &Target) -> Option<&'a Function> {
    Some(catalog.accounts.get(&target.tenant)?.functions.get(&target.function)?)
}
