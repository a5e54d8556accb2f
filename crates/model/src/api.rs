//! The bodies of our own calls, under `/lanternfish/v1/`.

use serde::{Deserialize, Serialize};

use crate::{KeyPair, PartitionId};

/// `POST tenants`
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTenant {
    pub name: String,
    pub concurrency: u32,
    /// By default tenants are dealt to the partitions in turn.
    pub partition: Option<PartitionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreatedTenant {
    #[serde(flatten)]
    pub tenant: TenantSummary,
    #[serde(flatten)]
    pub key: KeyPair,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantSummary {
    pub name: String,
    /// Twelve digits, as in ARNs.
    pub id: String,
    pub partition: PartitionId,
    /// Where it is still served, or still has runs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moving_from: Option<PartitionId>,
    pub concurrency: u32,
    pub functions: usize,
    #[serde(default)]
    pub suspended: bool,
    #[serde(default)]
    pub private_networks: crate::PrivateNetworks,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub being_deleted: bool,
}

#[derive(Serialize, Deserialize)]
pub struct DeletionRequest {
    /// The tenant's twelve digits.
    pub id: String,
}

/// What was left before or after one step of a tenant's deletion. With nothing, it is done.
#[derive(Serialize, Deserialize)]
pub struct DeletionProgress {
    pub records: usize,
    pub events: u64,
}

/// The bucket, as one control node sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketStatus {
    pub location: String,
    /// Why the last trial write and read failed.
    pub error: Option<String>,
    /// Zips and images that are in use, and that the last listing lacked.
    pub missing_code: usize,
    /// The keys of objects of logs or history that were found damaged or missing in the last hour.
    #[serde(default)]
    pub damaged: std::collections::BTreeSet<String>,
    /// How many items each unfinished migration has left.
    pub migrating: std::collections::BTreeMap<String, u64>,
}
