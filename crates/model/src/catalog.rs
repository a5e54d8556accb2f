//! All that the control plane holds, as the data plane sees it.

use crate::*;
use imbl::OrdMap;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

/// A snapshot of etcd at one revision. The maps are persistent, so a snapshot costs nothing to keep,
/// and two that are close in time cost little to compare.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Catalog {
    pub revision: Revision,
    pub accounts: OrdMap<TenantId, Arc<Account>>,
    /// By access key ID.
    pub keys: OrdMap<String, Arc<AccessKey>>,
    pub cells: OrdMap<PartitionId, Arc<StoredCell>>,
    pub allowances: OrdMap<TenantId, Arc<Allowances>>,
    pub host_orders: OrdMap<HostId, HostOrder>,
}

impl Catalog {
    /// A partition that has never had an owner has an empty cell.
    pub fn cell(&self, partition: PartitionId) -> Arc<StoredCell> {
        self.cells.get(&partition).cloned().unwrap_or_default()
    }
}

/// A tenant with its functions and layers, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    pub tenant: Tenant,
    pub functions: BTreeMap<String, Arc<Function>>,
    pub layers: BTreeMap<String, Arc<Layer>>,
}

impl Account {
    /// Every zip that the account refers to.
    pub fn zips(&self) -> HashSet<Code> {
        let versions = self.functions.values().flat_map(|function| function.versions());
        let merged = |version: &Version| version.layers.as_ref().map(|layers| layers.merged);
        let in_use = versions.flat_map(|version| [Some(version.code), merged(version)]).flatten();
        let layers = self.layers.values().flat_map(|layer| layer.versions.values());
        in_use.chain(layers.map(|version| version.code)).collect()
    }

    /// What is left for the functions that have no concurrency of their own.
    pub fn unreserved_concurrency(&self) -> u32 {
        let reserved = self.functions.values().filter_map(|function| function.reserved_concurrency);
        reserved.fold(self.tenant.concurrency, u32::saturating_sub)
    }
}
