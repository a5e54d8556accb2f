//! How many templates a version keeps while it has no traffic.
//!
//! A template takes most of a second to build, and a sale's first second sets its p99, so the templates must exist
//! before the traffic does. A function's concurrency limit says how large a burst its tenant expects, so a version
//! keeps templates in proportion to that limit.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use model::{Alias, Function, Version};
use protocol::LimitScope;

use super::accounts::{Startable, Terms};
use crate::table::Table;
use crate::tuning::{
    LIMIT_PER_STANDBY_TEMPLATE, MAX_DEFAULT_STANDBY_VERSIONS, MAX_FULL_STANDBY_VERSIONS,
    MIN_STANDBY_TEMPLATES,
};

#[derive(Clone, Debug, Hash)]
pub struct Standby {
    pub of: Startable,
    /// On how many workers, if the partition has that many.
    pub copies: usize,
}

/// Returns those of a tenant's versions that keep templates, sorted by ID.
pub fn plan(terms: &Terms) -> Vec<Standby> {
    let functions = terms.account.functions.values().filter(|function| terms.limit(function) > 0);
    let likely = functions.flat_map(|function| likely_versions(function).map(move |it| (function, it)));
    let (asked, mut others): (Vec<_>, Vec<_>) =
        likely.filter(|(_, (it, _))| it.shares_import()).partition(|(_, (it, _))| it.snap_start);
    // A reservation shows which function is expected to have the bursts.
    others.sort_by_key(|&(function, (version, is_live))| {
        Reverse((is_live, function.reserved_concurrency, version.modified_unix_ms, version.id))
    });
    let mut seen = BTreeSet::new();
    others.retain(|(_, (version, _))| seen.len() < MAX_DEFAULT_STANDBY_VERSIONS && seen.insert(version.id));

    let startable = |(function, (version, _)): (&Arc<Function>, _)| terms.startable(function, version);
    let mut planned: Vec<_> = [asked, others]
        .into_iter()
        .flat_map(|it| share_copies(it.into_iter().map(startable).collect()))
        .collect();
    planned.sort_unstable_by_key(|it| it.of.version.id);
    planned
}

fn share_copies(mut versions: Vec<Startable>) -> Vec<Standby> {
    versions.sort_unstable_by_key(|it| it.version.id);
    versions.dedup_by_key(|it| it.version.id);

    let mut versions_in_pool = Table::<LimitScope, u32>::default();
    versions.iter().for_each(|it| versions_in_pool.increment(it.pool));
    let standby = |of: Startable| {
        let sharing = versions_in_pool.count(&of.pool).max(MAX_FULL_STANDBY_VERSIONS);
        let share_of_limit = u64::from(of.limit) * u64::from(MAX_FULL_STANDBY_VERSIONS) / u64::from(sharing);
        let copies = share_of_limit.div_ceil(LIMIT_PER_STANDBY_TEMPLATE) as usize;
        Standby { of, copies: copies.max(MIN_STANDBY_TEMPLATES) }
    };
    versions.into_iter().map(standby).collect()
}

/// The versions that may be invoked at any moment: the newest, those that an alias points at or can be rolled back to, and
/// `$LATEST` if there is no alias. Each comes with whether it is more than a version to roll back to.
fn likely_versions(function: &Function) -> impl Iterator<Item = (&Arc<Version>, bool)> {
    let targets = |alias: &Alias| {
        [
            (Some(alias.version), true),
            (alias.canary.map(|it| it.version), true),
            (alias.history.last().copied(), false),
        ]
    };
    let aliased = function.aliases.values().flat_map(targets);
    let aliased = aliased.filter_map(|(number, is_live)| Some((function.version(number?)?, is_live)));
    let latest = function.aliases.is_empty().then_some(&function.latest);
    aliased.chain(function.published.values().next_back().into_iter().chain(latest).map(|it| (it, true)))
}
