//! A record, outside etcd, of tenants' keys that have been revoked, so that a restore does not bring them back.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use bucket::Bucket;
use bytes::Bytes;
use catalog::Mirror;
use imbl::ordmap::DiffItem;
use model::{AccessKey, Catalog, MAX_CLOCK_SKEW_MS, NodeConfig, Principal};
use wire::{report_failure, unix_ms};

/// Beneath it is an empty object for each key, named by its ID.
const REVOKED: &str = "revoked-keys";
/// The same for each backup, named by its time.
const BACKUPS: &str = "backup-times";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// For a control node. A revocation does not wait for this, since it must work while the bucket is down.
pub async fn keep_recording(bucket: Bucket, mirror: Mirror) {
    let (started_ms, mut recorded) = (unix_ms(), mirror.catalog().keys.clone());
    let mut catalogs = mirror.subscribe();
    while catalogs.changed().await.is_ok() {
        let catalog = catalogs.borrow_and_update().clone();
        let gone = Vec::from_iter(recorded.diff(&catalog.keys).filter_map(|change| match change {
            DiffItem::Remove(id, key) if has_holder(&catalog, key) => Some((id.clone(), key.created_unix_ms)),
            _ => None,
        }));
        recorded = catalog.keys.clone();
        drop(catalog);
        while let Err(error) = record(&bucket, gone.clone(), started_ms).await {
            report_failure("record_revocations", "bucket", &error);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// A tenant that was deleted comes back whole with its backup, keys and all.
fn has_holder(catalog: &Catalog, key: &AccessKey) -> bool {
    let Principal::Tenant(tenant) = key.holder else { return false };
    catalog.accounts.get(&tenant).is_some_and(|account| account.tenant.deletion.is_none())
}

/// A key that is newer than every backup is in none, so churning keys fills no bucket. Releases up to 0.3 note no backups,
/// but took them before this node started.
async fn record(bucket: &Bucket, gone: Vec<(String, u64)>, started_ms: u64) -> Result<()> {
    if gone.is_empty() {
        return Ok(());
    }
    let last_backup_ms =
        names(bucket, BACKUPS).await?.iter().filter_map(|it| it.parse().ok()).fold(started_ms, u64::max);
    for (id, created_ms) in gone {
        if created_ms <= last_backup_ms + MAX_CLOCK_SKEW_MS {
            add(bucket, REVOKED, id).await?;
        }
    }
    Ok(())
}

pub(super) async fn note_backup(bucket: &Bucket) -> Result<()> {
    add(bucket, BACKUPS, unix_ms().to_string()).await
}

/// Copies the record of a cluster that had another prefix in the same bucket, if there was one.
pub(super) async fn inherit(config: &NodeConfig, bucket: &Bucket, old_prefix: &str) -> Result<()> {
    let mut old = config.clone();
    old.settings.bucket.prefix = old_prefix.into();
    if config.settings.bucket.shared_folder.as_ref().is_some_and(|shared| !shared.join(old_prefix).exists()) {
        return Ok(());
    }
    for id in revoked_keys(&Bucket::open(&old)?).await?.difference(&revoked_keys(bucket).await?) {
        add(bucket, REVOKED, id.clone()).await?;
    }
    Ok(())
}

pub(super) async fn revoked_keys(bucket: &Bucket) -> Result<HashSet<String>> {
    names(bucket, REVOKED).await
}

async fn add(bucket: &Bucket, prefix: &'static str, name: String) -> Result<()> {
    Ok(bucket
        .put_unique(move |attempt| format!("{prefix}/{name}.{attempt}"), Bytes::new())
        .await
        .map(drop)?)
}

async fn names(bucket: &Bucket, prefix: &str) -> Result<HashSet<String>> {
    let objects = bucket.list(prefix).await?;
    Ok(objects.iter().filter_map(|it| Some(it.location.filename()?.rsplit_once('.')?.0.to_owned())).collect())
}
