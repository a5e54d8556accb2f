//! All that the control plane holds, as the data plane sees it.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::*;

/// A snapshot of etcd at one revision. The maps are persistent, so a snapshot costs nothing to keep,
/// and two that are close in time cost little to compare.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Catalog {
    pub revision: Revision,
    /// The cluster version, whose rules and formats every node knows.
    pub version: ProtocolVersion,
    pub accounts: OrdMap<TenantId, Arc<Account>>,
    /// The revision of each account's last change.
    pub account_revisions: OrdMap<TenantId, Revision>,
    /// By access key ID.
    pub keys: OrdMap<String, Arc<AccessKey>>,
    /// The domains that have been granted. Those of different tenants never overlap.
    pub domains: OrdMap<String, TenantId>,
    pub cells: OrdMap<PartitionId, Arc<StoredPartition>>,
    pub allowances: OrdMap<TenantId, Arc<Allowances>>,
    pub host_orders: OrdMap<HostId, HostOrder>,
    /// Where an operator has sent a host. The others belong where the topology says.
    pub host_moves: OrdMap<HostId, PartitionId>,
    pub runtimes: Arc<AddedRuntimes>,
    /// Images that workers install ahead of time, and that no grant names yet.
    pub staged_runtimes: Arc<AddedRuntimes>,
    /// From the start of a restore to its end. Code is then stored before the records that name it, and any record may
    /// yet be overwritten, so nothing is collected or changed.
    pub is_being_restored: bool,
    /// Whose change may yet commit, with the revision at which it was announced. It can't once its intent is gone.
    pub intents: OrdMap<Principal, Revision>,
}

impl Catalog {
    /// The accounts that have not been deleted.
    pub fn tenants(&self) -> impl Iterator<Item = &Arc<Account>> {
        self.accounts.values().filter(|account| !account.tenant.is_deleted())
    }

    /// Every zip and image in use that can't be made again. Some may come twice.
    pub fn uploads(&self) -> impl Iterator<Item = Code> {
        let images = self.runtimes.values().map(|added| added.archive);
        self.accounts.values().flat_map(|account| account.zips()).chain(images)
    }

    /// Those, and all else that the bucket must keep.
    pub fn blobs(&self) -> impl Iterator<Item = Code> {
        let compiled = self.accounts.values().flat_map(|account| account.compiled_zips());
        self.uploads().chain(compiled).chain(self.staged_runtimes.values().map(|added| added.archive))
    }

    /// The added images that workers should have.
    pub fn images(&self) -> impl Iterator<Item = (Runtime, Code)> {
        self.runtimes.iter().chain(&*self.staged_runtimes).map(|(runtime, added)| (*runtime, added.archive))
    }

    /// A partition that has never had an owner has an empty cell.
    pub fn cell(&self, partition: PartitionId) -> Arc<StoredPartition> {
        self.cells.get(&partition).cloned().unwrap_or_default()
    }

    /// The partition that a host should serve now. One that is moving must first leave its old roster.
    pub fn partition_of(&self, host: HostSpec) -> PartitionId {
        let Some(&destination) = self.host_moves.get(&host.id) else { return host.partition };
        let mut others = self.cells.iter().filter(|&(&partition, _)| partition != destination);
        let old = others.find(|(_, stored)| stored.cell.roster.contains(&host.id));
        old.map_or(destination, |(&partition, _)| partition)
    }
}

/// A tenant with its functions and layers, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    pub tenant: Tenant,
    pub functions: BTreeMap<String, Arc<Function>>,
    pub layers: BTreeMap<String, Arc<Layer>>,
    /// `None` until an operator first moves the tenant.
    pub moved: Option<Home>,
    pub used_numbers: Arc<UsedNumbers>,
    pub resources: Resources,
}

/// The version numbers that deleted functions had reached. A namesake goes on from there, so that a version's ARN never
/// comes to mean other code.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UsedNumbers {
    /// By function name, oldest first.
    recent: Vec<(String, u32)>,
    /// The highest that has been dropped from `recent`. It stands for every other name.
    floor: u32,
}

impl UsedNumbers {
    const MAX_NAMES: usize = 256;

    pub fn last_of(&self, function: &str) -> u32 {
        self.recent.iter().find(|(name, _)| name == function).map_or(self.floor, |(_, last)| *last)
    }

    pub fn record(&mut self, function: &str, last: u32) {
        if last <= self.last_of(function) {
            return;
        }
        self.recent.retain(|(name, _)| name != function);
        self.recent.push((function.to_owned(), last));
        if self.recent.len() > Self::MAX_NAMES {
            // The lowest, so that new names skip as few numbers as possible.
            let lowest = (0..self.recent.len()).min_by_key(|index| self.recent[*index].1).unwrap_or(0);
            self.floor = self.floor.max(self.recent.remove(lowest).1);
        }
    }
}

impl Account {
    /// The partition whose owner grants the tenant's leases.
    pub fn home(&self) -> PartitionId {
        self.moved.as_ref().map_or(self.tenant.partition, |home| home.partition)
    }

    pub fn left_behind(&self) -> Option<&LeftBehind> {
        self.moved.as_ref()?.left_behind.as_ref()
    }

    /// Asks for a move. The tenant stays where it is until the owner there hands it over.
    pub fn move_to(&mut self, partition: PartitionId) {
        self.moved.get_or_insert(Home { partition: self.tenant.partition, left_behind: None });
        self.tenant.partition = partition;
    }

    /// A copy with only the functions, layers and resources that `other` does not share. Between an account and an edited clone of it,
    /// those are the ones that the edit touched.
    pub fn without_parts_shared_with(&self, other: &Self) -> Self {
        Self {
            tenant: self.tenant.clone(),
            functions: unshared(&self.functions, &other.functions),
            layers: unshared(&self.layers, &other.layers),
            resources: unshared(&self.resources, &other.resources),
            moved: self.moved.clone(),
            used_numbers: self.used_numbers.clone(),
        }
    }

    /// Every function's versions, `$LATEST` included.
    pub fn versions(&self) -> impl Iterator<Item = &Arc<Version>> {
        self.functions.values().flat_map(|function| function.versions())
    }

    /// Every uploaded zip that the account refers to.
    pub fn zips(&self) -> HashSet<Code> {
        let layers = self.layers.values().flat_map(|layer| layer.versions.values());
        self.versions()
            .flat_map(|version| version.uploads())
            .chain(layers.map(|version| version.code))
            .collect()
    }

    /// The zips that were derived from those by adding bytecode. Losing one costs only time.
    pub fn compiled_zips(&self) -> HashSet<Code> {
        self.versions().flat_map(|version| &version.compiled).filter_map(|compiled| compiled.zip).collect()
    }

    /// What is left for the functions that have no concurrency of their own.
    pub fn unreserved_concurrency(&self) -> u32 {
        let reserved = self.functions.values().filter_map(|function| function.reserved_concurrency);
        reserved.fold(self.tenant.concurrency, u32::saturating_sub)
    }
}

/// Walks both maps in order, and compares pointers only.
fn unshared<T>(
    ours: &BTreeMap<String, Arc<T>>,
    theirs: &BTreeMap<String, Arc<T>>,
) -> BTreeMap<String, Arc<T>> {
    let mut theirs = theirs.iter().peekable();
    let is_unshared = |(name, ours): &(&String, &Arc<T>)| {
        while theirs.next_if(|(other, _)| other < name).is_some() {}
        theirs.next_if(|(other, theirs)| other == name && Arc::ptr_eq(ours, theirs)).is_none()
    };
    ours.iter().filter(is_unshared).map(|(name, part)| (name.clone(), part.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_version_number_is_forgotten_however_many_functions_are_deleted() {
        let (mut used, last) = (UsedNumbers::default(), |index: u32| 1 + index % 7);

        (0..1000).for_each(|index| used.record(&format!("f{index}"), last(index)));

        assert!((0..1000).all(|index| used.last_of(&format!("f{index}")) >= last(index)));
        assert_eq!(used.recent.len(), UsedNumbers::MAX_NAMES);
    }
}
