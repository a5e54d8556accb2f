//! Secrets Manager's secrets, as they are stored.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Secret;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredSecret {
    /// It ends in six random characters, so that a policy for it does not cover a later namesake.
    pub arn: String,
    pub name: String,
    pub description: String,
    pub tags: BTreeMap<String, String>,
    pub created_unix_ms: u64,
    pub changed_unix_ms: u64,
    /// When it was deleted, and until when it can be restored.
    pub deleted_unix_ms: Option<(u64, u64)>,
    /// Oldest first.
    pub versions: Vec<SecretVersion>,
    /// The IDs of the versions that were dropped last, oldest first, so that a late retry can't make one anew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dropped_versions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SecretVersion {
    pub id: String,
    /// In base64 if it is binary. It is empty if a [`SecretValue`] has it, which is never so for the current version.
    pub value: Secret,
    pub is_binary: bool,
    pub stages: BTreeSet<String>,
    pub created_unix_ms: u64,
}

/// A large value of a version that is not current. A hundred would not fit in the secret's own record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SecretValue(pub Secret);

impl StoredSecret {
    pub const CURRENT_STAGE: &str = "AWSCURRENT";

    /// `None` once the secret is deleted.
    pub fn current(&self) -> Option<&SecretVersion> {
        let current = self.versions.iter().find(|version| version.stages.contains(Self::CURRENT_STAGE));
        current.filter(|_| self.deleted_unix_ms.is_none())
    }
}
