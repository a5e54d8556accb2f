//! The one eviction policy. An owner applies it to a full host's seats, and a worker to its memory.
//!
//! It is LRU with max-min fairness among tenants:
//!
//! 1. Long-idle sandboxes go before all others.
//! 2. Within each of those two groups, the tenant that holds the most loses its least recently used sandbox.
//!    Running, provisioned and just-prewarmed sandboxes are not counted, so a sale is not penalized for its size.
//! 3. A recently used sandbox is never taken for a prewarm, or for a tenant that holds over twice as much.

use std::cmp::Reverse;

use model::TenantId;
use rustc_hash::FxHashMap;

use crate::Time;
use crate::tuning::{LONG_IDLE, RECENTLY_USED};

/// A sandbox on the host or worker that needs room.
#[derive(Clone, Copy)]
pub struct Resident<K> {
    pub key: K,
    pub tenant: TenantId,
    /// One when seats are short, and its bytes when memory is.
    pub size: u64,
    /// `None` if it can't be evicted, because it is running, starting or provisioned.
    pub idle: Option<Idleness>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Idleness {
    pub since: Time,
    /// It has not served an invoke yet.
    pub is_prewarmed: bool,
}

/// Who needs the room.
#[derive(Clone, Copy)]
pub enum Requester {
    Prewarm,
    /// `slack` is added to twice another tenant's holding before the two are compared.
    Tenant {
        id: TenantId,
        slack: u64,
    },
}

pub struct Victim<K> {
    pub key: K,
    pub size: u64,
    pub rank: Rank,
}

/// The lowest is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub was_used_lately: bool,
    /// What its tenant holds in the same group once the older sandboxes are gone.
    tenant_holds: Reverse<u64>,
    since: Time,
}

/// The sandboxes that may be evicted for `requester`, in no particular order.
pub fn victims<K: Copy>(mut residents: Vec<Resident<K>>, requester: Requester, now: Time) -> Vec<Victim<K>> {
    residents.sort_unstable_by_key(|it| (it.tenant, Reverse(it.idle.map(|idle| idle.since))));
    let by_tenant = || residents.chunk_by(|one, other| one.tenant == other.tenant);
    let totals: FxHashMap<_, u64> =
        by_tenant().map(|own| (own[0].tenant, own.iter().map(|it| it.size).sum())).collect();
    let mut victims = Vec::new();
    for own in by_tenant() {
        let spares_recent =
            requester.spares_recent(own[0].tenant, |tenant| totals.get(&tenant).copied().unwrap_or(0));
        let mut held_by_group = [0; 3];
        for resident in own {
            let Some(group) = resident.idle.map(|idleness| Group::of(idleness, now)) else { continue };
            let held = &mut held_by_group[group as usize];
            *held += resident.size;
            victims
                .extend(resident.as_victim(group, *held).filter(|it| !(spares_recent && it.is_recent(now))));
        }
    }
    victims
}

/// The lowest ranked of the [`victims`], found in one pass. An owner needs one for every cold start in a full cell,
/// and sorting for it would take as long as thirty warm leases.
pub fn first_victim<K: Copy>(
    residents: impl Iterator<Item = Resident<K>>,
    requester: Requester,
    now: Time,
) -> Option<Victim<K>> {
    // Of one tenant's sandboxes in one group, the least recently used has the lowest rank.
    let mut groups = FxHashMap::<(TenantId, Option<Group>), (u64, Resident<K>)>::default();
    groups.reserve(residents.size_hint().1.unwrap_or(0));
    for resident in residents {
        let group = resident.idle.map(|idleness| Group::of(idleness, now));
        let (held, oldest) = groups.entry((resident.tenant, group)).or_insert((0, resident));
        *held += resident.size;
        if resident.idle.map(|idle| idle.since) < oldest.idle.map(|idle| idle.since) {
            *oldest = resident;
        }
    }
    let holds = |tenant| {
        let all = [None, Some(Group::LongIdle), Some(Group::UsedLately), Some(Group::JustPrewarmed)];
        all.into_iter().filter_map(|group| groups.get(&(tenant, group))).map(|(held, _)| held).sum()
    };
    let mut first: Option<Victim<K>> = None;
    for (&(tenant, group), (held, oldest)) in &groups {
        if let Some(victim) = group.and_then(|group| oldest.as_victim(group, *held))
            && first.as_ref().is_none_or(|first| victim.rank < first.rank)
            && !(victim.is_recent(now) && requester.spares_recent(tenant, holds))
        {
            first = Some(victim);
        }
    }
    first
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    LongIdle,
    UsedLately,
    JustPrewarmed,
}

impl Group {
    fn of(Idleness { since, is_prewarmed }: Idleness, now: Time) -> Self {
        if since.0 + LONG_IDLE.as_micros() as u64 <= now.0 {
            Self::LongIdle
        } else if is_prewarmed && now - since < RECENTLY_USED {
            Self::JustPrewarmed
        } else {
            Self::UsedLately
        }
    }
}

impl<K: Copy> Resident<K> {
    /// `held` is the size of this and of its tenant's newer sandboxes in its `group`.
    fn as_victim(&self, group: Group, held: u64) -> Option<Victim<K>> {
        let since = self.idle?.since;
        let tenant_holds = Reverse(if group == Group::JustPrewarmed { 0 } else { held });
        let rank = Rank { was_used_lately: group != Group::LongIdle, tenant_holds, since };
        Some(Victim { key: self.key, size: self.size, rank })
    }
}

impl<K> Victim<K> {
    fn is_recent(&self, now: Time) -> bool {
        now - self.rank.since < RECENTLY_USED
    }
}

impl Requester {
    /// Whether it must leave alone the sandboxes that `tenant` has used recently.
    fn spares_recent(self, tenant: TenantId, holds: impl Fn(TenantId) -> u64) -> bool {
        match self {
            Self::Prewarm => true,
            Self::Tenant { id, slack } => is_over_fair_share(holds(id), holds(tenant), slack),
        }
    }
}

/// Whether a tenant that holds `ours` must leave alone what a tenant that holds `theirs` is using.
pub fn is_over_fair_share(ours: u64, theirs: u64, slack: u64) -> bool {
    ours > 2 * theirs + slack
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: Time = Time(1_000_000_000);
    const NEWCOMER: Requester = Requester::Tenant { id: TenantId(9), slack: 0 };

    fn idle(key: &'static str, tenant: u64, seconds: u64) -> Resident<&'static str> {
        let since = NOW.earlier_by(Duration::from_secs(seconds));
        Resident {
            key,
            tenant: TenantId(tenant),
            size: 1,
            idle: Some(Idleness { since, is_prewarmed: false }),
        }
    }

    fn running(tenant: u64) -> Resident<&'static str> {
        Resident { idle: None, ..idle("running", tenant, 0) }
    }

    fn order(residents: Vec<Resident<&'static str>>, requester: Requester) -> Vec<&'static str> {
        let first = first_victim(residents.iter().copied(), requester, NOW);
        let mut victims = victims(residents, requester, NOW);
        victims.sort_by_key(|victim| victim.rank);
        assert_eq!(first.map(|victim| victim.key), victims.first().map(|victim| victim.key));
        victims.into_iter().map(|victim| victim.key).collect()
    }

    #[test]
    fn long_idle_sandboxes_go_first_from_the_tenant_with_the_most_of_them() {
        let residents = vec![
            idle("lone", 1, 500),
            idle("older", 2, 200),
            idle("newer", 2, 100),
            idle("a", 3, 30),
            idle("b", 3, 20),
            idle("c", 3, 15),
        ];
        assert_eq!(order(residents, NEWCOMER), ["older", "lone", "newer", "a", "b", "c"]);
    }

    #[test]
    fn a_tenant_that_cycles_through_functions_evicts_its_own() {
        let residents = vec![idle("neighbour", 1, 40), idle("own", 2, 2), idle("newest", 2, 1)];
        assert_eq!(order(residents, Requester::Tenant { id: TenantId(2), slack: 0 })[0], "own");
    }

    #[test]
    fn running_and_just_prewarmed_sandboxes_do_not_count_against_a_sale() {
        let spare = || {
            let idle = Some(Idleness { since: NOW, is_prewarmed: true });
            Resident { key: "spare", idle, ..running(1) }
        };
        let residents =
            vec![running(1), running(1), spare(), spare(), idle("sale", 1, 1), idle("other", 2, 30)];
        assert_eq!(order(residents, NEWCOMER), ["other", "sale", "spare", "spare"]);
    }

    #[test]
    fn a_recently_used_sandbox_is_spared_by_a_prewarm_and_by_a_much_larger_tenant() {
        let residents = || vec![running(1), running(1), running(1), idle("recent", 2, 5), idle("old", 3, 15)];
        assert_eq!(order(residents(), Requester::Prewarm), ["old"]);
        assert_eq!(order(residents(), Requester::Tenant { id: TenantId(1), slack: 0 }), ["old"]);
        assert_eq!(order(residents(), NEWCOMER), ["old", "recent"]);
    }
}
