//! A version's settings that on Lambda involve other AWS services, and log groups.

use serde::{Deserialize, Serialize};

use crate::{Destination, FunctionPatterns, OnlyInRecords, Provenance, Tags, Version};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Integrations {
    /// Only stored, and only by releases before 0.4.0. What a function reaches is decided by its tenant's private networks.
    #[serde(with = "OnlyInRecords")]
    pub vpc: Option<VpcConfig>,
    /// Only stored.
    #[serde(with = "OnlyInRecords")]
    pub is_traced: bool,
    /// Stands in for an `OnFailure` destination.
    #[serde(with = "OnlyInRecords")]
    pub dead_letter_target: Option<Destination>,
    /// A limited key's functions, if that key deployed this version and nobody else gave it a role that exists. It may then
    /// invoke only those, and read no secret. It is empty if the version [needs a role](Provenance::needs_role).
    pub boundary: Option<FunctionPatterns>,
    /// See [`Version::update_provenance`].
    #[serde(with = "OnlyInRecords")]
    pub provenance: Option<Box<Provenance>>,
    /// Its role has been created in this account. No other role reads the account's secrets, so with any other the function's
    /// SDKs are left to call AWS for theirs.
    pub has_created_role: bool,
    /// Unless it is `/aws/lambda/NAME`.
    pub log_group: Option<String>,
}

/// As Lambda's API gives it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub struct VpcConfig {
    pub subnet_ids: Vec<String>,
    pub security_group_ids: Vec<String>,
    pub ipv6_allowed_for_dual_stack: bool,
}

impl Version {
    pub fn log_group(&self) -> String {
        let chosen = self.integrations.log_group.clone();
        chosen.unwrap_or_else(|| format!("/aws/lambda/{}", self.function_name))
    }
}

/// A log group that a tenant has created or changed. A function has one without that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogGroup {
    pub created_unix_ms: u64,
    pub retention_days: Option<u32>,
    pub class: Option<String>,
    pub tags: Tags,
    /// Older lines have been deleted, or have expired under an earlier retention.
    pub hidden_before_unix_ms: u64,
    /// It is kept for as long as it hides lines.
    pub is_deleted: bool,
    /// Whoever removes a retention wants lines to last, so it still holds where the cluster's is shorter.
    #[serde(default)]
    pub removed_retention_days: Option<u32>,
    /// In the record that a function has left a group: its deleted versions that wrote there.
    #[serde(default)]
    pub deleted_versions: std::collections::BTreeSet<u32>,
}

impl LogGroup {
    /// `None` stands for the cluster's retention.
    pub fn kept_days(&self) -> Option<u32> {
        self.retention_days.or(self.removed_retention_days)
    }

    pub fn oldest_readable(&self, now_unix_ms: u64) -> u64 {
        self.retention_days.and(self.oldest_kept(now_unix_ms)).unwrap_or(self.hidden_before_unix_ms)
    }

    /// Among the lines that are past the cluster's retention.
    pub fn oldest_kept(&self, now_unix_ms: u64) -> Option<u64> {
        let retained = now_unix_ms.saturating_sub(u64::from(self.kept_days()?) * 86_400_000);
        Some(retained.max(self.hidden_before_unix_ms))
    }
}
