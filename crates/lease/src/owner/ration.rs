//! How much of a cell provisioned concurrency may have.
//!
//! Provisioned sandboxes are never evicted, and a tenant's limit may be larger than its cell. Unchecked, one
//! tenant could take every seat and leave the others no room for a cold start.

use model::{TenantId, VersionId};

use super::accounts::Provision;
use crate::table::Table;

/// Of a cell's seats, all tenants together.
const MOST_PROVISIONED_PERCENT: u64 = 75;

/// How many sandboxes to keep for each version that can't have all that were asked for. Those tenants that
/// ask most go short first, so that nobody gains by asking for more.
pub fn ration(provisions: &Table<VersionId, Provision>, seats: u64) -> Table<VersionId, u32> {
    let mut asked = Table::<TenantId, u64>::default();
    for provision in provisions.values() {
        *asked.entry(provision.version.tenant).or_default() += u64::from(provision.sandboxes);
    }
    let room = (seats * MOST_PROVISIONED_PERCENT).div_ceil(100);
    let share = fair_share(asked.values().copied().collect(), room);

    let mut rations = Table::default();
    for (&id, Provision { version, sandboxes, .. }) in provisions.iter() {
        let asked = asked[&version.tenant];
        if asked > share {
            rations.insert(id, (u64::from(*sandboxes) * share / asked) as u32);
        }
    }
    rations
}

/// The most that any one may have, if what the modest leave over is divided among the rest.
fn fair_share(mut wishes: Vec<u64>, mut room: u64) -> u64 {
    wishes.sort_unstable();
    for (served, wish) in wishes.iter().enumerate() {
        let share = room / (wishes.len() - served) as u64;
        if *wish > share {
            return share;
        }
        room -= wish;
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_modest_get_all_they_ask_and_the_rest_share_alike() {
        assert_eq!(fair_share(vec![60, 10, 30], 100), u64::MAX);
        assert_eq!(fair_share(vec![1000, 10, 30], 100), 60);
        assert_eq!(fair_share(vec![1000, 10, 50], 100), 45);
    }
}
