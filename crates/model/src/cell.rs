//! The little that a partition's owner keeps in etcd: just enough for a successor to bound what a
//! silent host may be running.

use crate::{Epoch, FunctionId, HostId, PlacementId, Revision, TenantId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cell {
    pub epoch: Epoch,
    pub owner: PlacementId,
    /// Drawn by the owner for each bid, so that it can tell its own bid from one made before a restart.
    pub bid: u64,
    pub roster: BTreeSet<HostId>,
    /// Allowances depend on the roster, so these are kept while runs granted under them may live.
    pub past_rosters: Vec<BTreeSet<HostId>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredCell {
    pub cell: Cell,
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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bound {
    pub limit: u32,
    pub timeout_s: u32,
}

/// One transaction, which commits only if the cell is still the one written at `replaces`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CellWrite {
    pub replaces: Revision,
    pub cell: Cell,
    /// `None` deletes. At most [`CellWrite::MOST_TENANTS`].
    pub allowances: Vec<(TenantId, Option<Allowances>)>,
}

impl CellWrite {
    /// etcd takes 128 operations in a transaction.
    pub const MOST_TENANTS: usize = 120;
}

/// What an operator has said about a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostOrder {
    /// Grant nothing more there, and take it off the roster when its runs have ended.
    Drain,
    /// The operator vouches that it is gone for good, so its slots are free at once.
    Retire,
}
