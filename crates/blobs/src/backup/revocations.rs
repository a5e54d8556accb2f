//! A record, outside etcd, of tenants' keys that have been revoked, so that a restore does not bring them back.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use bucket::Bucket;
use bytes::Bytes;
use catalog::{Etcd, Mirror};
use futures::TryFutureExt;
use imbl::ordmap::DiffItem;
use model::{AccessKey, Catalog, MAX_CLOCK_SKEW_MS, Principal};
use tokio::sync::watch;
use tokio::time::timeout;
use wire::{report_failure, unix_ms};

/// Beneath it is an empty object for each key, named by its ID.
const REVOKED: &str = "revoked-keys";
/// The same for each backup, named by its time.
const BACKUPS: &str = "backup-times";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// In a control node's folder: the revocations that the bucket has yet to take.
const UNRECORDED_FILE: &str = "unrecorded-revocations";

/// When each key was created, by its ID.
type Revoked = BTreeMap<String, u64>;

/// For a control node. A revocation does not wait for this, since it must work while the bucket is down.
pub async fn keep_recording(bucket: Bucket, etcd: Etcd, mirror: Mirror, data_dir: PathBuf) {
    let (started_ms, file) = (unix_ms(), data_dir.join(UNRECORDED_FILE));
    let saved = serde_json::from_slice(&std::fs::read(&file).unwrap_or_default());
    let unrecorded = watch::Sender::<Revoked>::new(saved.unwrap_or_default());
    let notice = async {
        let (mut catalogs, mut known) = (mirror.subscribe(), mirror.catalog().keys.clone());
        while catalogs.changed().await.is_ok() {
            let catalog = catalogs.borrow_and_update().clone();
            for change in known.diff(&catalog.keys) {
                if let DiffItem::Remove(id, key) = change
                    && has_holder(&catalog, key)
                {
                    unrecorded.send_modify(|all| _ = all.insert(id.clone(), key.created_unix_ms));
                }
            }
            known = catalog.keys.clone();
        }
    };
    let mut changes = unrecorded.subscribe();
    let keep_on_disk = async {
        while changes.changed().await.is_ok() {
            let keys = changes.borrow_and_update().clone();
            if let Err(error) = save(&file, &keys).await {
                report_failure("record_revocations", "disk", &error);
            }
        }
    };
    let send = async {
        while let Ok(keys) =
            unrecorded.subscribe().wait_for(|it| !it.is_empty()).map_ok(|it| it.clone()).await
        {
            match record(&bucket, &etcd, &keys, started_ms).await {
                Ok(()) => unrecorded.send_modify(|all| all.retain(|id, _| !keys.contains_key(id))),
                Err(error) => {
                    report_failure("record_revocations", "bucket", &error);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    };
    tokio::join!(notice, keep_on_disk, send);
}

async fn save(file: &Path, keys: &Revoked) -> Result<()> {
    let draft = file.with_extension("new");
    tokio::fs::write(&draft, serde_json::to_vec(keys)?).await?;
    tokio::fs::File::open(&draft).await?.sync_data().await?;
    Ok(tokio::fs::rename(draft, file).await?)
}

/// A tenant that was deleted comes back whole with its backup, keys and all.
fn has_holder(catalog: &Catalog, key: &AccessKey) -> bool {
    let Principal::Tenant(tenant) = key.holder else { return false };
    catalog.accounts.get(&tenant).is_some_and(|account| account.tenant.deletion.is_none())
}

/// A key that is newer than every backup is in none, so churning keys fills no bucket. Releases up to 0.3 note no backups,
/// but took them before this node started.
async fn record(bucket: &Bucket, etcd: &Etcd, gone: &Revoked, started_ms: u64) -> Result<()> {
    let noted = names(bucket, BACKUPS).await?;
    // If etcd can't say, a backup may just have been taken.
    let in_etcd = timeout(RETRY_INTERVAL, etcd.backup_time())
        .await
        .ok()
        .and_then(Result::ok)
        .unwrap_or(Some(unix_ms()));
    let last_backup_ms =
        noted.iter().filter_map(|it| it.parse().ok()).chain(in_etcd).fold(started_ms, u64::max);
    for (id, &created_ms) in gone {
        if created_ms <= last_backup_ms + MAX_CLOCK_SKEW_MS {
            add(bucket, REVOKED, id.clone()).await?;
        }
    }
    Ok(())
}

/// A backup must be possible while either of the two is full.
pub(super) async fn note_backup(bucket: &Bucket, etcd: &Etcd) -> Result<()> {
    add(bucket, BACKUPS, unix_ms().to_string()).or_else(|_| etcd.put_backup_time(unix_ms())).await
}

/// Copies the record of a cluster that had another prefix in the same bucket, if there was one.
pub(super) async fn inherit(bucket: &Bucket, old: &Bucket) -> Result<()> {
    for id in revoked_keys(old).await?.difference(&revoked_keys(bucket).await?) {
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
