//! Sandboxes that a function has no use for: those beyond its reserved concurrency, and those of versions that its aliases have left.
//!
//! Each may hold a connection to a database that was sized by the limit. They are stopped only once they have sat idle for a
//! moment, so that neither a prewarm for an alias's move nor a sandbox that is in use is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use model::{Alias, Function, FunctionId, VersionId, VersionNumber};

use super::member::MemberIndex;
use super::seats::Seats;
use crate::table::Table;
use crate::tuning::{LEFT_VERSION_KEEP_ALIVE, OVERLAP_KEEP_ALIVE, SURPLUS_KEEP_ALIVE};

/// What bounds a version's sandboxes. Most versions have none.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Bound {
    function: FunctionId,
    reserved: Option<u32>,
    is_left: bool,
}

/// The versions that a function's aliases have left without a trace in their histories: by a rollback, or as a canary.
/// `known` are those as of `before`.
pub fn rolled_back_from(
    function: &Function,
    before: &Function,
    known: &BTreeSet<VersionId>,
) -> Vec<VersionId> {
    let earlier =
        function.versions().take_while(|_| !known.is_empty()).map(|it| it.id).filter(|id| known.contains(id));
    let left =
        before.aliases.iter().filter_map(|(name, old)| Some((old, function.aliases.get(name)?))).flat_map(
            |(old, new)| {
                let leads_to = |alias: &Alias| [Some(alias.version), alias.canary.map(|it| it.version)];
                leads_to(old)
                    .into_iter()
                    .filter(move |it| !leads_to(new).contains(it))
                    .flatten()
                    .filter(|it| !new.history.contains(it))
            },
        );
    earlier.chain(left.filter_map(|number| Some(function.version(number)?.id))).collect()
}

pub fn bounds(
    function: &Function,
    rolled_back_from: &BTreeSet<VersionId>,
) -> impl Iterator<Item = (VersionId, Bound)> {
    let aliases = || function.aliases.values();
    let mut left = BTreeSet::from_iter(aliases().flat_map(|alias| alias.history.iter().copied()));
    left.extend(function.versions().filter(|it| rolled_back_from.contains(&it.id)).map(|it| it.number));
    for alias in aliases() {
        left.remove(&alias.version);
        alias.canary.inspect(|canary| _ = left.remove(&canary.version));
    }
    function.versions().filter_map(move |version| {
        let is_left = version.number != VersionNumber::Latest && left.contains(&version.number);
        let bound = Bound { function: function.id, reserved: function.reserved_concurrency, is_left };
        (is_left || bound.reserved.is_some()).then_some((version.id, bound))
    })
}

/// As of the start of a round of sweeps.
#[derive(Clone, Debug, Default, Hash)]
pub struct Surplus {
    /// Only those that may have some.
    versions: Table<VersionId, Bound>,
    /// The functions that hold more than their limit, each with how many more the versions that have not been left hold.
    excess: Table<FunctionId, u32>,
    /// How many a version holds beyond that limit by itself, which no prewarm explains.
    own_excess: Table<VersionId, u32>,
}

impl Surplus {
    /// The sandboxes of `unusable` hosts don't count, or those that replace them would be stopped again and again.
    pub fn count(
        seats: &Seats,
        bounds: &Table<VersionId, Bound>,
        unusable: impl Iterator<Item = MemberIndex>,
    ) -> Self {
        let with_all = Self::without(seats, bounds, &Table::default());
        if with_all.excess.is_empty() {
            return with_all;
        }
        let mut uncounted = Table::default();
        let held = unusable.flat_map(|index| seats.of(index)).filter_map(|seat| seat.state.version());
        held.filter(|version| with_all.versions.contains_key(version)).for_each(|it| uncounted.increment(it));
        if uncounted.is_empty() { with_all } else { Self::without(seats, &with_all.versions, &uncounted) }
    }

    fn without(seats: &Seats, bounds: &Table<VersionId, Bound>, uncounted: &Table<VersionId, u32>) -> Self {
        let bounded = seats.versions().filter_map(|version| Some((version, *bounds.get(&version)?)));
        let bounded: Vec<_> = if bounds.is_empty() { Vec::new() } else { bounded.collect() };
        let (mut held, mut surplus) = (Table::<_, (u32, u32)>::default(), Self::default());
        for (version, bound) in &bounded {
            let ((all, current), sandboxes) = (
                held.entry(bound.function).or_default(),
                seats.stock(*version).total() - uncounted.count(version),
            );
            *all += sandboxes;
            *current += if bound.is_left { 0 } else { sandboxes };
            if let Some(reserved) = bound.reserved.filter(|reserved| *all > *reserved) {
                surplus.excess.insert(bound.function, current.saturating_sub(reserved));
                surplus.own_excess.extend((sandboxes > reserved).then(|| (*version, sandboxes - reserved)));
            }
        }
        let may_have_some =
            |(_, bound): &(_, Bound)| bound.is_left || surplus.excess.contains_key(&bound.function);
        surplus.versions.extend(bounded.into_iter().filter(may_have_some));
        surplus
    }

    /// Whether to stop a sandbox that has been idle for so long. If so, it no longer counts.
    pub fn take(&mut self, version: VersionId, idle_for: Duration) -> bool {
        let Some(bound) = self.versions.get(&version).filter(|_| idle_for >= SURPLUS_KEEP_ALIVE) else {
            return false;
        };
        let excess = self.excess.get_mut(&bound.function);
        let is_surplus = match &excess {
            _ if self.own_excess.contains_key(&version) => true,
            Some(excess) => (bound.is_left || **excess > 0) && idle_for >= OVERLAP_KEEP_ALIVE,
            None => idle_for >= LEFT_VERSION_KEEP_ALIVE,
        };
        if is_surplus && self.own_excess.contains_key(&version) {
            self.own_excess.decrement(&version);
        }
        if let Some(excess) = excess.filter(|_| is_surplus && !bound.is_left) {
            *excess = excess.saturating_sub(1);
        }
        is_surplus
    }
}
