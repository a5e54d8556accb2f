//! The configuration that an owner grants by.
//!
//! A change takes effect only once the tenant's [`Allowances`] in etcd cover it (rule 4). Until then the
//! previous configuration stays in force, so an etcd outage at the wrong moment stops nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use imbl::ordmap::DiffItem;
use model::*;
use protocol::{Claim, LimitScope};

use super::standby::{self, Standby};
use super::surplus::{self, Bound};
use crate::Time;
use crate::table::Table;
use crate::time::{LEASE_SLACK, surely_over};

#[derive(Clone, Debug, Hash)]
pub struct Accounts {
    partition: PartitionId,
    in_force: Table<TenantId, Terms>,
    versions: Table<VersionId, TenantId>,
    pub provisions: Table<VersionId, Provision>,
    pub bounds: Table<VersionId, Bound>,
    /// Each tenant's, as far as this owner has seen. Tenants that have none are left out.
    rolled_back_from: Table<TenantId, BTreeSet<VersionId>>,
    /// The versions that keep templates without any traffic, sorted by ID. Tenants that have none are left out.
    pub standby: BTreeMap<TenantId, Vec<Standby>>,
    /// Those of them that have appeared since this owner took over, and have not had a template ordered yet.
    pub newly_templated: BTreeSet<VersionId>,
    /// Those of them that have just been given bytecode. The clones of their earlier templates would go on without it.
    pub recompiled: BTreeSet<VersionId>,
    /// Tenants whose record must grow, with the last revision at which we were up to date with them.
    pub unrecorded: BTreeMap<TenantId, Revision>,
    /// The versions in those tenants' newest configurations, which are not in force yet but soon will be.
    pending_versions: Table<TenantId, BTreeSet<VersionId>>,
    /// Tenants whose record can shrink, once the runs granted up to this time have ended.
    pub unsettled: BTreeMap<TenantId, Time>,
    /// Tenants that are to move, and have no runs left from a move before.
    pub leaving: BTreeSet<TenantId>,
    /// Tenants that have moved, with what etcd says they still have here.
    pub departed: BTreeMap<TenantId, LeftBehind>,
    /// Tenants that have come here and left runs behind, with the time by which those have surely ended. `None` once it has passed.
    arrived: BTreeMap<TenantId, Option<Time>>,
}

#[derive(Clone, Debug, Hash)]
pub struct Terms {
    pub account: Arc<Account>,
    shared_limit: u32,
    /// The highest that any live run may have been granted under.
    pub recorded_shared_limit: u32,
    /// The sum of its pools' limits.
    pub account_limit: u32,
    /// The pools that may have runs from under a higher limit, each with the limit that it has now.
    pub lowered: Vec<(LimitScope, u32)>,
    /// The most runs that deleted functions may have, besides those in `lowered`.
    pub deleted_limit: u32,
    /// Functions that have given up their reserved concurrency, and may still have runs from before. It is sorted.
    pub lapsed: Vec<FunctionId>,
    /// Functions that have gained reserved concurrency, and may still have runs from before. Each is listed with the room that
    /// its reservation has for runs in this partition.
    pub newly_reserved: Vec<(FunctionId, u32)>,
    /// The runs of the shared pool that may be left in the partition that the tenant came from.
    shared_left_behind: u32,
    /// The same for all of its pools.
    pub all_left_behind: u32,
}

impl Terms {
    pub fn claim(&self, function: &Function) -> Claim {
        let reserved = function.reserved_concurrency.is_some();
        Claim { tenant: self.account.tenant.id, function: function.id, reserved }
    }

    pub fn has_lapsed(&self, pool: LimitScope) -> bool {
        matches!(pool, LimitScope::Reserved(function) if self.lapsed.binary_search(&function).is_ok())
    }

    /// That of the pool which the function runs in.
    pub fn limit(&self, function: &Function) -> u32 {
        function.reserved_concurrency.unwrap_or(self.shared_limit)
    }

    pub fn startable(&self, function: &Function, version: &Arc<Version>) -> Startable {
        Startable { version: version.clone(), pool: self.claim(function).pool(), limit: self.limit(function) }
    }

    /// The most runs that a function's pool may have in the partition that the tenant came from (rule 11).
    pub fn left_behind(&self, function: &Function) -> u32 {
        let own = self
            .account
            .left_behind()
            .filter(|_| self.all_left_behind > 0)
            .and_then(|left| left.runs.get(&function.id));
        match function.reserved_concurrency {
            Some(_) => own.map_or(0, |runs| runs.all),
            None => self.shared_left_behind,
        }
    }
}

/// A version, with what decides the hosts that it may run on.
#[derive(Clone, Debug, Hash)]
pub struct Startable {
    pub version: Arc<Version>,
    pub pool: LimitScope,
    pub limit: u32,
}

/// How many sandboxes to keep for a version, through whichever aliases.
#[derive(Clone, Debug, Hash)]
pub struct Provision {
    pub of: Startable,
    pub sandboxes: u32,
}

impl Accounts {
    pub fn new(partition: PartitionId, catalog: &Catalog, now: Time) -> Self {
        let mut accounts = Self {
            partition,
            in_force: Table::default(),
            versions: Table::default(),
            provisions: Table::default(),
            bounds: Table::default(),
            rolled_back_from: Table::default(),
            standby: BTreeMap::new(),
            newly_templated: BTreeSet::new(),
            recompiled: BTreeSet::new(),
            unrecorded: BTreeMap::new(),
            pending_versions: Table::default(),
            unsettled: BTreeMap::new(),
            leaving: BTreeSet::new(),
            departed: BTreeMap::new(),
            arrived: BTreeMap::new(),
        };
        let is_of_concern = |account: &&Arc<Account>| account.home() == partition || account.moved.is_some();
        for account in catalog.accounts.values().filter(is_of_concern) {
            accounts.review(account.tenant.id, catalog, None, Revision(0), now);
        }
        accounts.newly_templated.clear();
        accounts
    }

    pub fn observe(
        &mut self,
        previous: &Catalog,
        catalog: &Catalog,
        in_flight: Option<&PartitionWrite>,
        now: Time,
    ) {
        let changed = previous.accounts.diff(&catalog.accounts).map(tenant_of);
        let recorded = previous.allowances.diff(&catalog.allowances).map(tenant_of);
        for tenant in changed.chain(recorded).collect::<BTreeSet<_>>() {
            self.review(tenant, catalog, in_flight, previous.revision, now);
        }
    }

    /// Stops counting the runs left behind that must have timed out. Their partition may have no owner to say so.
    pub fn expire_left_behind(&mut self, catalog: &Catalog, in_flight: Option<&PartitionWrite>, now: Time) {
        let expired = self
            .arrived
            .iter_mut()
            .filter_map(|(&tenant, over_by)| over_by.take_if(|it| now >= *it).map(|_| tenant));
        for tenant in expired.collect::<Vec<_>>() {
            self.review(tenant, catalog, in_flight, catalog.revision, now);
        }
    }

    pub fn terms(&self, tenant: TenantId) -> Option<&Terms> {
        self.in_force.get(&tenant)
    }

    /// Obsolete versions all get the default, which is no tenant's ID.
    pub fn tenant_of(&self, version: VersionId) -> TenantId {
        self.versions.get(&version).copied().unwrap_or_default()
    }

    pub fn standby_of(&self, version: VersionId) -> Option<&Standby> {
        find(self.standby.get(&self.tenant_of(version))?, version)
    }

    pub fn tenants(&self) -> usize {
        self.in_force.len()
    }

    pub fn oldest_unapplied(&self) -> Option<Revision> {
        self.unrecorded.values().min().copied()
    }

    /// True if no invoke can run this version, because it is gone or its tenant is suspended.
    pub fn is_obsolete(&self, version: VersionId) -> bool {
        !self.versions.contains_key(&version)
            && !self.pending_versions.values().any(|ids| ids.contains(&version))
    }

    /// Grants the tenant nothing more.
    pub fn forget(&mut self, tenant: TenantId) {
        self.unrecorded.remove(&tenant);
        self.unsettled.remove(&tenant);
        self.leaving.remove(&tenant);
        self.arrived.remove(&tenant);
        self.put_in_force(tenant, None);
    }

    fn review(
        &mut self,
        tenant: TenantId,
        catalog: &Catalog,
        in_flight: Option<&PartitionWrite>,
        seen: Revision,
        now: Time,
    ) {
        let account = catalog.accounts.get(&tenant);
        match account.and_then(|it| it.left_behind()).filter(|left| left.partition == self.partition) {
            Some(left_behind) => self.departed.insert(tenant, left_behind.clone()),
            None => self.departed.remove(&tenant),
        };
        let is_handed_over = in_flight.is_some_and(|write| write.homes.iter().any(|(id, _)| *id == tenant));
        let Some(account) = account.filter(|account| account.home() == self.partition && !is_handed_over)
        else {
            return self.forget(tenant);
        };
        if account.tenant.partition != self.partition && account.left_behind().is_none() {
            self.leaving.insert(tenant);
        } else {
            self.leaving.remove(&tenant);
        }
        let left = self.live_left_behind(account, now);
        // A write that shrinks the record may be about to commit, so it must cover the change as well.
        let recorded = catalog.allowances.get(&tenant).cloned().unwrap_or_default();
        let proposed = in_flight.and_then(|write| write.allowances.iter().find(|(id, _)| *id == tenant));
        let covers = |record: &Allowances| widened(record, account) == *record;
        if !covers(&recorded)
            || proposed.is_some_and(|(_, record)| !covers(&record.clone().unwrap_or_default()))
        {
            self.unrecorded.entry(tenant).or_insert(seen);
            self.pending_versions.insert(tenant, version_ids(account).collect());
            self.unsettled.remove(&tenant);
            return;
        }
        self.unrecorded.remove(&tenant);
        if *recorded == needed(account) {
            self.unsettled.remove(&tenant);
        } else {
            self.unsettled.insert(tenant, now);
        }
        let unreserved =
            account.functions.values().filter(|function| function.reserved_concurrency.is_none());
        let lapsed = unreserved.map(|function| function.id).filter(|id| recorded.reserved.contains_key(id));
        let mut lapsed: Vec<_> = lapsed.collect();
        lapsed.sort_unstable();
        let shared_limit = account.unreserved_concurrency();
        let reservations = account.functions.values().filter_map(|function| function.reserved_concurrency);
        let left_behind = left.into_iter().flat_map(|left| left.runs.values());
        let moving = account.functions.values().filter(|function| recorded.moving.contains(&function.id));
        let newly_reserved = moving.filter_map(|function| {
            let elsewhere = left.and_then(|left| left.runs.get(&function.id)).map_or(0, |runs| runs.all);
            Some((function.id, function.reserved_concurrency?.saturating_sub(elsewhere)))
        });
        let terms = Terms {
            account: account.clone(),
            shared_limit,
            recorded_shared_limit: recorded.shared.limit,
            newly_reserved: newly_reserved.collect(),
            account_limit: reservations.fold(shared_limit, u32::saturating_add),
            lowered: lowered(&recorded, account),
            deleted_limit: recorded.deleted_limit,
            lapsed,
            shared_left_behind: left.map_or(0, |left| shared_left_behind(account, left)),
            all_left_behind: left_behind.map(|runs| runs.all).sum(),
        };
        self.put_in_force(tenant, Some(terms));
    }

    /// Every run that a tenant has left behind was granted before we saw it arrive.
    fn live_left_behind<'a>(&mut self, account: &'a Account, now: Time) -> Option<&'a LeftBehind> {
        let Some(left) = account.left_behind() else {
            self.arrived.remove(&account.tenant.id);
            return None;
        };
        let life = Duration::from_secs(left.timeout_s.into()) + LEASE_SLACK;
        self.arrived.entry(account.tenant.id).or_insert(Some(now + surely_over(life))).map(|_| left)
    }

    fn put_in_force(&mut self, tenant: TenantId, terms: Option<Terms>) {
        self.pending_versions.remove(&tenant);
        let previous = self.standby.remove(&tenant).unwrap_or_default();
        let (before, known) =
            (self.in_force.remove(&tenant), self.rolled_back_from.remove(&tenant).unwrap_or_default());
        for version in before.iter().flat_map(|terms| version_ids(&terms.account)) {
            self.versions.remove(&version);
            self.provisions.remove(&version);
            self.bounds.remove(&version);
        }
        if let Some(terms) = terms {
            let mut rolled_back_from = BTreeSet::new();
            // A suspended tenant's versions count as obsolete, so their sandboxes and templates are destroyed.
            for function in terms.account.functions.values().filter(|_| !terms.account.tenant.is_suspended) {
                self.versions.extend(function.versions().map(|version| (version.id, tenant)));
                self.note_provisions(&terms, function);
                if let Some(before) = before.as_ref().and_then(|it| it.account.functions.get(&function.name))
                {
                    rolled_back_from.extend(surplus::rolled_back_from(function, before, &known));
                }
                self.bounds.extend(surplus::bounds(function, &rolled_back_from));
            }
            self.rolled_back_from
                .extend((!rolled_back_from.is_empty()).then_some((tenant, rolled_back_from)));
            let planned = standby::plan(&terms);
            if !planned.is_empty() && !terms.account.tenant.is_suspended {
                for version in planned.iter().map(|it| &it.of.version) {
                    match find(&previous, version.id) {
                        None => _ = self.newly_templated.insert(version.id),
                        Some(known)
                            if !version.snap_start && known.of.version.compiled != version.compiled =>
                        {
                            self.recompiled.insert(version.id);
                        }
                        Some(_) => {}
                    }
                }
                self.standby.insert(tenant, planned);
            }
            self.in_force.insert(tenant, terms);
        }
    }

    fn note_provisions(&mut self, terms: &Terms, function: &Function) {
        for (qualifier, provisioned) in &function.provisioned {
            for (version, share) in function.share_out(&qualifier.as_str().into(), provisioned.sandboxes) {
                let none = Provision { of: terms.startable(function, version), sandboxes: 0 };
                let provision = self.provisions.entry(version.id).or_insert(none);
                provision.sandboxes = provision.sandboxes.saturating_add(share).min(terms.limit(function));
            }
        }
    }
}

fn find(sorted: &[Standby], version: VersionId) -> Option<&Standby> {
    sorted.binary_search_by_key(&version, |it| it.of.version.id).ok().map(|index| &sorted[index])
}

fn version_ids(account: &Account) -> impl Iterator<Item = VersionId> {
    account.functions.values().flat_map(|function| function.versions()).map(|version| version.id)
}

/// The smallest record that covers an account, when no older run is left.
pub fn needed(account: &Account) -> Allowances {
    Allowances { moving: BTreeSet::new(), ..widened(&Allowances::default(), account) }
}

/// The smallest record that covers an account and all that `record` did.
pub fn widened(record: &Allowances, account: &Account) -> Allowances {
    let mut wider = record.clone();
    let shared_limit = account.unreserved_concurrency();
    for function in account.functions.values() {
        if function.reserved_concurrency.is_some() != record.reserved.contains_key(&function.id) {
            wider.moving.insert(function.id);
        }
        let (bound, limit) = match function.reserved_concurrency {
            Some(limit) => (wider.reserved.entry(function.id).or_default(), limit),
            None => (&mut wider.shared, shared_limit),
        };
        bound.limit = bound.limit.max(limit);
        bound.timeout_s =
            function.versions().map(|version| version.timeout_s).fold(bound.timeout_s, u32::max);
    }
    wider
}

fn lowered(record: &Allowances, account: &Account) -> Vec<(LimitScope, u32)> {
    let present = needed(account);
    let limit_of = |id| present.reserved.get(id).map_or(0, |bound| bound.limit);
    let reserved =
        record.reserved.iter().map(|(id, was)| (LimitScope::Reserved(*id), was.limit, limit_of(id)));
    let shared =
        (LimitScope::Shared(account.tenant.id), record.shared.limit, account.unreserved_concurrency());
    reserved.chain([shared]).filter(|(_, was, is)| was > is).map(|(pool, _, is)| (pool, is)).collect()
}

/// A run counts in the pool that its function is in now. One that a reservation has no room for also counts where it was granted.
fn shared_left_behind(account: &Account, LeftBehind { runs, .. }: &LeftBehind) -> u32 {
    let mut count = runs.values().map(|runs| runs.shared).sum();
    for function in account.functions.values() {
        let Some(runs) = runs.get(&function.id) else { continue };
        let reserved = runs.all - runs.shared;
        match function.reserved_concurrency {
            Some(limit) => count -= runs.all.min(limit).saturating_sub(reserved),
            None => count += reserved,
        }
    }
    count
}

fn tenant_of<V>(item: DiffItem<TenantId, V>) -> TenantId {
    match item {
        DiffItem::Add(tenant, _)
        | DiffItem::Remove(tenant, _)
        | DiffItem::Update { new: (tenant, _), .. } => *tenant,
    }
}
