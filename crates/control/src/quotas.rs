//! One tenant's share of etcd, of the catalog and of the code store. `docs/limits.md` lists the bounds.
//!
//! Every change to an account is measured here before it is committed, and what it uses is written with it, as the
//! tenant's [`QuotaUsage`].

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use blobs::unused_code_lifetime;
use bucket::Bucket;
use catalog::{Change, Mirror};
use fairness::DynamicThreshold;
use model::{Account, Catalog, Code, QuotaUsage, RateUsage, Settings};
use wire::unix_ms;

use crate::catalog_share;
use crate::error::{Error, Result, within_quota};

/// In one account. Every node that mirrors the catalog holds them all in memory.
const MAX_VERSIONS: usize = 50_000;
/// A function with its aliases, URLs and policies is one record, which every change to it rewrites.
const MAX_RECORD_BYTES: u64 = 1 << 20;
/// What any change writes besides its records: the tenant's own record, and etcd's bookkeeping.
const BYTES_PER_CHANGE: u64 = 1024;
/// Mirrors and owners work through a whole account at each change, so a change counts once more for each this many versions.
const VERSIONS_PER_EXTRA_CHANGE: usize = 1000;
/// Quotas may add up to more than the catalog or a folder bucket's disk can hold. So a tenant may also hold only a part of their free
/// space. As they fill, the largest tenants are stopped first, and each leaves room for smaller ones.
pub const TENANT_PART: DynamicThreshold = DynamicThreshold::ratio(1, 4);
const CATALOG_MEASURE_INTERVAL: Duration = Duration::from_secs(1);
/// A deletion holds one of a front-end's connections to control while it is slowed down.
const MAX_DELETION_DELAY: Duration = Duration::from_secs(1);

pub struct Quotas {
    settings: Settings,
    bucket: Bucket,
    /// For each tenant, as of a moment ago.
    catalog_limit: AtomicU64,
}

/// How the quotas apply to a call.
#[derive(Clone, Copy, PartialEq)]
pub enum Enforcement {
    Refuse,
    /// For deletions and revocations, which a tenant must always be able to make.
    SlowDown,
    /// For an operator's calls.
    Exempt,
}

/// A change that the quotas allow.
pub struct Metered {
    pub change: Change,
    /// How long the tenant's next change must wait.
    pub delay: Duration,
}

impl Quotas {
    pub fn new(settings: Settings, bucket: Bucket) -> Self {
        Self { catalog_limit: catalog_share::limit(&settings, &[]).into(), settings, bucket }
    }

    /// Keeps the size of the whole catalog up to date, until it is dropped.
    pub async fn measure_catalog(self: Arc<Self>, mirror: Mirror) {
        metrics::gauge!("lanternfish_catalog_limit_bytes").set((self.settings.catalog_mb << 20) as f64);
        let mut catalogs = mirror.subscribe();
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            let accounts =
                Vec::from_iter(catalog.tenants().map(|it| it.tenant.usage.catalog_bytes.unwrap_or(0)));
            let bytes: u64 = accounts.iter().sum();
            self.catalog_limit.store(catalog_share::limit(&self.settings, &accounts), Ordering::Relaxed);
            metrics::gauge!("lanternfish_catalog_bytes").set(bytes as f64);
            tokio::time::sleep(CATALOG_MEASURE_INTERVAL).await;
            if catalogs.changed().await.is_err() {
                return;
            }
        }
    }

    pub fn code_quota_bytes(&self) -> u64 {
        self.settings.code_quota_mb << 20
    }

    /// Fails with 429 if the tenant has used up a rate. It needs no change to look at, so a flood is refused cheaply.
    pub fn check_rates(usage: &QuotaUsage, is_upload: bool) -> Result<()> {
        let check = |rate: RateUsage, quota, what| match rate.retry_after(unix_ms()) {
            None => Ok(()),
            Some(wait) => {
                let message = format!("Rate Exceeded: {what}. Retry in {} s.", wait.as_secs() + 1);
                Err(refusal(quota, Error::throttled(message)))
            }
        };
        check(usage.changes, "changes", "the account has made too many changes")?;
        check(usage.change_bytes, "change_bytes", "the account's changes have written too much data")?;
        if is_upload {
            check(usage.upload_bytes, "upload_bytes", "the account has uploaded too much code")?;
        }
        Ok(())
    }

    /// Makes the change from `old` to `new`, for which `uploads` are stored, and adds what it uses to `new`.
    pub fn meter(
        &self,
        catalog: &Catalog,
        (old, new): (&Account, &mut Account),
        uploads: &[Code],
        enforcement: Enforcement,
    ) -> Result<Metered> {
        let now = unix_ms();
        // Most changes touch one function of an account that may have thousands.
        let (before, after) = (old.without_parts_shared_with(new), new.without_parts_shared_with(old));
        let mut change = Change::account(catalog.revision, &before, &after);
        let bytes_written = |from: &Account, to: &Account| {
            Change::account(catalog.revision, from, to).record_sizes().sum::<u64>()
        };
        let (written, replaced) = (change.record_sizes().sum::<u64>(), bytes_written(&after, &before));
        let empty = Account::default();
        let mut usage = old.tenant.usage.clone();
        let stored_before = usage.catalog_bytes.unwrap_or_else(|| bytes_written(&empty, old));
        let stored = (stored_before + written).saturating_sub(replaced);
        usage.catalog_bytes = Some(stored);

        let mut dropped = stored_zips(&before);
        dropped.extend(uploads);
        for user in [&after, &*new] {
            if !dropped.is_empty() {
                dropped = &dropped - &stored_zips(user);
            }
        }
        usage.unused_code.add(zip_bytes(&dropped), unused_code_lifetime(&self.settings), now);

        let published = new.functions.values().map(|function| function.published.len()).sum();
        if enforcement == Enforcement::Refuse {
            if written > replaced {
                within_quota(published, MAX_VERSIONS, "versions in an account")?;
                self.check_catalog(stored, &change)?;
            }
            if !uploads.is_empty() {
                self.check_code(zip_bytes(&new.zips()), usage.unused_code.bytes(now))?;
            }
        }

        // The partition's owner may rewrite its record of the tenant's limits because of this change.
        let record = catalog.allowances.get(&new.tenant.id).map_or(0, |record| record.max_encoded_bytes());
        let changes = 1 + (published + new.functions.len()) / VERSIONS_PER_EXTRA_CHANGE;
        // Such deletions are no more than the changes that made what they delete, and those kept to the rates.
        // Deleting a function also notes the last version number that it had.
        let noted = Account { used_numbers: after.used_numbers.clone(), ..before.clone() };
        let only_frees = bytes_written(&noted, &after) == 0;
        let spend = |rate: &mut RateUsage, amount: u64, per_s: u64| {
            let cost = Duration::from_secs_f64(amount as f64 / per_s.max(1) as f64);
            let is_slowed =
                enforcement == Enforcement::SlowDown && !only_frees && rate.retry_after(now).is_some();
            rate.spend(cost, now);
            if is_slowed { cost.min(MAX_DELETION_DELAY) } else { Duration::ZERO }
        };
        let settings = &self.settings;
        let bytes = BYTES_PER_CHANGE + written + change.group_bytes() + record as u64;
        let for_changes = spend(&mut usage.changes, changes as u64, settings.changes_per_tenant_per_s);
        let for_bytes = spend(&mut usage.change_bytes, bytes, settings.change_kb_per_tenant_per_s << 10);
        if !uploads.is_empty() {
            spend(&mut usage.upload_bytes, zip_bytes(uploads), settings.upload_kb_per_tenant_per_s << 10);
        }

        new.tenant.usage = usage;
        new.tenant.generations.count(&before, &after);
        change.set_tenant(&new.tenant);
        Ok(Metered { change, delay: for_changes.max(for_bytes) })
    }

    /// Fails if storing `uploads` would take the tenant over its share of the free disk, where the bucket is a folder.
    pub fn check_disks(&self, account_after: &Account, uploads: &[Code]) -> Result<()> {
        let Some(room) = self.bucket.room() else { return Ok(()) };
        let Some(room_after) = room.checked_sub(zip_bytes(uploads)) else {
            let message = "The code store is full and nothing was changed; retry later";
            return Err(refusal("code_disk", Error::unavailable(message)));
        };
        let held = held_bytes(account_after);
        if held > TENANT_PART.limit(room_after) {
            let reason =
                format!("the account would hold {held} bytes, which is more than its share of the free disk");
            return Err(refusal("code_disk", self.code_storage_exceeded(&reason)));
        }
        Ok(())
    }

    /// Fails if the account has no room for an image's parts, which none of its versions names yet.
    pub fn check_parts(&self, account: &Account, parts: &[Code]) -> Result<()> {
        let (mut after, now) = (account.clone(), unix_ms());
        let unused = &mut after.tenant.usage.unused_code;
        self.check_code(zip_bytes(&account.zips()) + zip_bytes(parts), unused.bytes(now))?;
        unused.add(zip_bytes(parts), unused_code_lifetime(&self.settings), now);
        self.check_disks(&after, &parts[parts.len().saturating_sub(1)..])
    }

    /// Compiled zips don't count towards the code quota, but have an allowance of the same size. They are made only
    /// while the account is well within its share of the disks, so that they leave room for its uploads.
    pub fn has_room_for_compiled(&self, account: &Account, bytes: u64) -> bool {
        let unused = account.tenant.usage.unused_code.bytes(unix_ms());
        zip_bytes(&account.compiled_zips()) + unused + bytes <= self.code_quota_bytes()
            && self
                .bucket
                .room()
                .is_none_or(|room| held_bytes(account) + bytes <= TENANT_PART.limit(room) / 2)
    }

    fn check_catalog(&self, stored: u64, change: &Change) -> Result<()> {
        if change.record_sizes().any(|bytes| bytes > MAX_RECORD_BYTES) {
            let message = format!(
                "A function's aliases, URLs, tags and event settings may take {MAX_RECORD_BYTES} bytes in all; delete some first"
            );
            return Err(refusal("record_bytes", Error::invalid(message)));
        }
        let limit = self.catalog_limit.load(Ordering::Relaxed);
        if stored > limit {
            let message = format!(
                "The account's configuration would take {stored} bytes, and its limit is {limit}; \
                 delete old versions or functions first"
            );
            return Err(refusal("catalog_bytes", Error::invalid(message)));
        }
        Ok(())
    }

    /// Unused code has room beyond the quota, so that a tenant who deletes old versions can upload again at once.
    fn check_code(&self, used: u64, unused: u64) -> Result<()> {
        let quota = self.code_quota_bytes();
        let reason = if used > quota {
            format!("the account would use {used} of {quota} bytes")
        } else if used + unused > 2 * quota {
            format!(
                "the account would hold {} bytes with the code that awaits deletion, and may hold {}",
                used + unused,
                2 * quota
            )
        } else {
            return Ok(());
        };
        Err(refusal("code_bytes", self.code_storage_exceeded(&reason)))
    }

    fn code_storage_exceeded(&self, reason: &str) -> Error {
        let minutes = unused_code_lifetime(&self.settings).as_secs().div_ceil(60);
        let message = format!(
            "Code storage limit exceeded: {reason}. Delete old versions. Code that is replaced or deleted stays on disk \
             for about {minutes} min."
        );
        Error::new(StatusCode::BAD_REQUEST, "CodeStorageExceededException", message)
    }
}

fn stored_zips(account: &Account) -> HashSet<Code> {
    account.zips().into_iter().chain(account.compiled_zips()).collect()
}

/// All that the account has in the bucket.
fn held_bytes(account: &Account) -> u64 {
    zip_bytes(&stored_zips(account)) + account.tenant.usage.unused_code.bytes(unix_ms())
}

pub fn zip_bytes<'a>(zips: impl IntoIterator<Item = &'a Code>) -> u64 {
    zips.into_iter().map(|code| code.zip_bytes).sum()
}

/// Counts a refusal under the name of its quota.
fn refusal(quota: &'static str, error: Error) -> Error {
    metrics::counter!("lanternfish_quota_refusals_total", "quota" => quota).increment(1);
    error
}
