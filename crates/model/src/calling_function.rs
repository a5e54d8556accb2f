//! A function that calls the platform's own API.

use serde::{Deserialize, Serialize};

use crate::{FunctionPatterns, LogId, TenantId, Version, VersionNumber};

/// Comes first on each connection that a sandbox makes to the platform, and stands in for a signature on all of that
/// connection's requests. The worker writes it, so tenant code can neither read nor change it. It is in JSON, after its
/// length in two bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallingFunction {
    pub tenant: TenantId,
    /// Shows that the worker has really been given one of that tenant's functions to run.
    pub proof: LogId,
    pub name: String,
    pub version: VersionNumber,
    /// The rest is as the sandbox's code was deployed. Its version may have been replaced or deleted since.
    pub role: String,
    pub has_created_role: bool,
    pub boundary: Option<FunctionPatterns>,
    /// That which resets this connection if the front-end falls silent. The worker adds it as it relays.
    #[serde(default)]
    pub watch: Option<WatchId>,
}

/// Names a worker's watch of a front-end's heartbeats. It is random, and never used again once that has found silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchId(pub u64);

impl CallingFunction {
    pub fn of(version: &Version) -> Self {
        Self {
            tenant: version.tenant,
            proof: version.log,
            name: version.function_name.to_string(),
            version: version.number,
            role: version.role.to_string(),
            has_created_role: version.integrations.has_created_role,
            boundary: version.integrations.boundary.clone(),
            watch: None,
        }
    }
}
