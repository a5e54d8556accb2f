//! What a backup needs of the cluster that it is restored into.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use model::{Catalog, NodeConfig, ProtocolVersion};
use serde::{Deserialize, Serialize};

/// The cluster that was saved. Its encoding is a stored format.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub cluster_version: ProtocolVersion,
    pub region: String,
}

impl Origin {
    pub fn check_version(&self) -> Result<()> {
        let (needed, known) = (self.cluster_version.0, model::Release::current().protocol.0);
        ensure!(
            needed <= known,
            "this backup needs a newer release: it is of cluster version {needed}, and this program knows up to {known}"
        );
        Ok(())
    }
}

/// Roles and triggers name functions by ARN, so in another region an `Allow` or a `Deny` would match nothing.
pub fn check_region(config: &NodeConfig, origin: Option<Origin>, saved: &Catalog) -> Result<()> {
    let ours = config.topology.region.clone();
    let regions = origin.map_or_else(|| regions_named_in(saved), |origin| [origin.region].into());
    ensure!(
        regions.is_empty() || regions.contains(&ours),
        "the backup is of the region {}, and this cluster's is {ours}; restore it into a cluster of the same region",
        Vec::from_iter(regions).join(" or ")
    );
    Ok(())
}

/// Backups up to release 0.3 don't record their region, but their tenants' ARNs of their own resources show it.
fn regions_named_in(saved: &Catalog) -> BTreeSet<String> {
    let mut regions = BTreeSet::new();
    for (tenant, account) in &saved.accounts {
        let (tenant, text) =
            (tenant.to_string(), serde_json::to_string(&account.resources).unwrap_or_default());
        for arn in text.split("arn:aws:").skip(1) {
            if let [_service, region, owner, _] = arn.splitn(4, ':').collect::<Vec<_>>()[..]
                && owner == tenant
                && !region.is_empty()
                && !region.contains(['*', '?', '$'])
            {
                regions.insert(region.to_owned());
            }
        }
    }
    regions
}
