//! How much of the catalog one tenant may fill. Tenants' quotas add up to more than it holds.

use model::Settings;

use crate::quotas::TENANT_PART;

/// This share of the catalog is only for accounts of up to `SMALL_ACCOUNT_BYTES`, among them those yet to be created.
const RESERVE_DIVISOR: u64 = 8;
const SMALL_ACCOUNT_BYTES: u64 = 256 << 10;
/// This share is split equally among the tenants that exist, whether they use it or not.
const GUARANTEED_DIVISOR: u64 = 4;

/// The most bytes that one tenant may have, given how many each has.
pub fn limit(settings: &Settings, accounts: &[u64]) -> u64 {
    let size = settings.catalog_mb << 20;
    let guaranteed = SMALL_ACCOUNT_BYTES.min(size / GUARANTEED_DIVISOR / accounts.len().max(1) as u64);
    let unused = size.saturating_sub(accounts.iter().sum());
    let free = size.saturating_sub(accounts.iter().map(|&bytes| bytes.max(guaranteed)).sum());
    let for_any_account = TENANT_PART.limit(free.saturating_sub(size / RESERVE_DIVISOR));
    let for_a_small_account = SMALL_ACCOUNT_BYTES.min(TENANT_PART.limit(free));
    // Tenants may have been added to a catalog that was full already.
    let at_least = guaranteed.min(unused);
    for_any_account.max(for_a_small_account).max(at_least).min(settings.catalog_quota_mb << 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_hundred_tenants_at_their_bounds_leave_room_for_a_new_small_account() {
        let (settings, mut accounts) = (Settings::default(), Vec::new());
        assert_eq!(limit(&settings, &accounts), settings.catalog_quota_mb << 20);

        (0..500).for_each(|_| accounts.push(limit(&settings, &accounts)));

        assert_eq!(limit(&settings, &accounts), SMALL_ACCOUNT_BYTES);
    }

    #[test]
    fn no_number_of_tenants_at_their_bounds_takes_anothers_share() {
        let (settings, mut accounts) = (Settings::default(), vec![0; 3000]);

        (1..accounts.len()).for_each(|hog| accounts[hog] = limit(&settings, &accounts));

        let size = settings.catalog_mb << 20;
        assert!(limit(&settings, &accounts) >= size / 4 / 3000);
        assert!(accounts.iter().sum::<u64>() + limit(&settings, &accounts) <= size);
    }
}
