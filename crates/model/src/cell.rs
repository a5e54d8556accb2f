//! The little that a partition's owner keeps in etcd: just enough for a successor to bound what a
//! silent host may be running.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Epoch, FunctionId, HostId, PartitionId, PlacementId, Revision, TenantId};

/// Upper bounds on the JSON of a record's fixed fields with its key, of one function's entry, and of an ID alone.
const RECORD_BYTES: usize = 256;
const ENTRY_BYTES: usize = 60;
const ID_BYTES: usize = 21;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PartitionRecord {
    pub epoch: Epoch,
    pub owner: PlacementId,
    /// Drawn by the owner for each bid, so that it can tell its own bid from one made before a restart.
    pub bid: u64,
    pub roster: BTreeSet<HostId>,
    /// Hosts on the roster that stopped in the ordinary way, or vanished. They have no runs, and get none until they are taken out of this.
    #[serde(default)]
    pub stopped: BTreeSet<HostId>,
    /// The hosts that have allowances, in the order that those refer to. It is `None` if an older release wrote the cell, and the past
    /// rosters are then not in that order either.
    #[serde(default)]
    pub ring: Option<Vec<HostId>>,
    /// Allowances depend on the ring, so these are kept while runs granted under them may live.
    pub past_rosters: Vec<Vec<HostId>>,
    /// Most of the roster has stored demand levels that bound every run. Otherwise a successor assumes the highest level.
    #[serde(default)]
    pub follows_demand: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredPartition {
    pub cell: PartitionRecord,
    /// When it was last written; zero if never.
    pub revision: Revision,
}

/// The most that each of a tenant's pools may have been granted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Allowances {
    pub shared: Bound,
    pub reserved: BTreeMap<FunctionId, Bound>,
    /// Functions that have changed pool, and may still have runs in the one that they left.
    pub moving: BTreeSet<FunctionId>,
    /// The longest timeout of the deleted functions that were dropped from `reserved`, and may still have runs.
    #[serde(default)]
    pub deleted_timeout_s: u32,
    /// The sum of their limits.
    #[serde(default)]
    pub deleted_limit: u32,
}

impl Allowances {
    pub fn longest_timeout_s(&self) -> u32 {
        let bounds = self.reserved.values().chain([&self.shared]);
        bounds.map(|bound| bound.timeout_s).fold(self.deleted_timeout_s, u32::max)
    }

    /// An upper bound on the size of this record in etcd.
    pub fn max_encoded_bytes(&self) -> usize {
        RECORD_BYTES + self.reserved.len() * ENTRY_BYTES + self.moving.len() * ID_BYTES
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bound {
    pub limit: u32,
    pub timeout_s: u32,
}

/// Where a tenant is served, once it has been asked to move. One owner at a time writes this: that of the
/// partition where runs are left behind, or else that of the tenant's own.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Home {
    pub partition: PartitionId,
    pub left_behind: Option<LeftBehind>,
}

/// The most runs that a tenant may still have in the partition that it came from.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeftBehind {
    pub partition: PartitionId,
    pub runs: BTreeMap<FunctionId, Runs>,
    /// The longest timeout that any of them has.
    pub timeout_s: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Runs {
    pub all: u32,
    /// Those that were granted from the tenant's unreserved concurrency.
    pub shared: u32,
}

/// One transaction, which commits only if the cell is still the one written at `replaces`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PartitionWrite {
    pub replaces: Revision,
    pub cell: PartitionRecord,
    /// `None` deletes.
    pub allowances: Vec<(TenantId, Option<Allowances>)>,
    pub homes: Vec<(TenantId, Home)>,
}

impl PartitionWrite {
    /// etcd takes 128 operations in a transaction.
    const MAX_TENANTS: usize = 120;
    /// etcd takes 1.5 MiB in a transaction. A write that is just short of this size has room for the cell, and for
    /// one more tenant with [`MAX_FUNCTIONS`](crate::limits::MAX_FUNCTIONS) entries, which take under 800 KiB.
    const FULL_AT_BYTES: usize = 256 << 10;

    pub fn new(replaces: Revision, cell: PartitionRecord) -> Self {
        Self { replaces, cell, allowances: Vec::new(), homes: Vec::new() }
    }

    /// Whether one more tenant might make the transaction too large for etcd.
    pub fn is_full(&self) -> bool {
        let records = self.allowances.iter().filter_map(|(_, record)| record.as_ref());
        let left_behind = self.homes.iter().filter_map(|(_, home)| home.left_behind.as_ref());
        let bytes = records.map(Allowances::max_encoded_bytes).sum::<usize>()
            + left_behind.map(|left| RECORD_BYTES + left.runs.len() * ENTRY_BYTES).sum::<usize>();
        self.allowances.len() + self.homes.len() >= Self::MAX_TENANTS || bytes >= Self::FULL_AT_BYTES
    }
}

/// What an operator has said about a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostOrder {
    /// Grant nothing more there, and take it off the roster when its runs have ended.
    Drain,
    /// The operator vouches that it is gone for good, so its slots are free at once.
    Retire,
}
