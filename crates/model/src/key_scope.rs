//! What an access key may do, and until when.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{AccessKey, ApiError};

/// What is chosen when a key is made, and never changes. It is also the body of `POST /lanternfish/v1/keys`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyTerms {
    pub name: String,
    pub expires: Option<jiff::Timestamp>,
    /// `None` for a key that may do all that its holder may.
    pub scope: Option<KeyScope>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyScope {
    pub actions: BTreeSet<KeyAction>,
    #[serde(default)]
    pub functions: FunctionPatterns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyAction {
    Invoke,
    /// Includes reading.
    Deploy,
    /// Settings, logs and figures, but no code and no variables.
    Read,
}

/// Functions' names, each of which may end in `*`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FunctionPatterns(pub Vec<String>);

impl Default for FunctionPatterns {
    fn default() -> Self {
        Self(vec!["*".into()])
    }
}

impl FunctionPatterns {
    pub fn covers(&self, function: &str) -> bool {
        let matches =
            |it: &String| it.strip_suffix('*').map_or(it == function, |it| function.starts_with(it));
        self.0.iter().any(matches)
    }

    /// Covers the functions that both cover.
    pub fn intersection(&self, other: &Self) -> Self {
        // Of two patterns that overlap, one covers the other's text.
        let within = |inner: &Self, outer: &Self| {
            Vec::from_iter(inner.0.iter().filter(|it| outer.covers(it)).cloned())
        };
        let mut both = within(self, other);
        let more = Vec::from_iter(within(other, self).into_iter().filter(|it| !both.contains(it)));
        both.extend(more);
        Self(both)
    }

    pub fn covers_all(&self) -> bool {
        self.0.iter().any(|pattern| pattern == "*")
    }
}

impl KeyScope {
    pub fn allows(&self, action: KeyAction) -> bool {
        self.actions.contains(&action)
            || action == KeyAction::Read && self.actions.contains(&KeyAction::Deploy)
    }

    pub fn check(&self, action: KeyAction, function: &str) -> Result<(), ApiError> {
        if self.allows(action) && self.functions.covers(function) { Ok(()) } else { Err(self.refusal()) }
    }

    pub fn refusal(&self) -> ApiError {
        ApiError::forbidden(format!("This key may not do that. It is limited to: {self}."))
    }
}

impl fmt::Display for KeyScope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let actions: Vec<_> =
            self.actions.iter().map(|action| format!("{action:?}").to_lowercase()).collect();
        write!(f, "{} on {}", actions.join(", "), self.functions.0.join(", "))
    }
}

impl AccessKey {
    /// The time of last use is saved again only once it is this old, since each saving is a write to etcd.
    pub const LAST_USE_PRECISION_MS: u64 = 15 * 60 * 1000;

    pub fn check_unexpired(&self, now: jiff::Timestamp) -> Result<(), ApiError> {
        match self.terms.expires.filter(|expires| *expires <= now) {
            Some(expired) => Err(ApiError::forbidden(format!("This key expired at {expired}."))),
            None => Ok(()),
        }
    }

    pub fn is_last_use_stale(&self, now_unix_ms: u64) -> bool {
        self.last_used_unix_ms.is_none_or(|last| last + Self::LAST_USE_PRECISION_MS <= now_unix_ms)
    }
}

/// Where front-ends send control the IDs of keys whose time of last use is stale, and how many at once.
pub const KEY_USES_PATH: &str = "/lanternfish/v1/key-uses";
pub const MAX_KEY_USES: usize = 100;
