//! A record, outside etcd, of tenants' keys that have been revoked, so that a restore does not bring them back.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bucket::Bucket;
use bytes::Bytes;
use catalog::{Etcd, Mirror};
use futures::TryFutureExt;
use imbl::ordmap::DiffItem;
use model::{AccessKey, Catalog, MAX_CLOCK_SKEW_MS, Principal, Revision};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wire::{report_failure, unix_ms};

/// Beneath it is an empty object for each key, named by its ID.
const REVOKED: &str = "revoked-keys";
/// The same for each backup, named by its time.
const BACKUPS: &str = "backup-times";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// In a control node's folder: the revocations that the bucket has yet to take. There are two copies, in case one is damaged.
const UNRECORDED_FILES: [&str; 2] = ["unrecorded-revocations", "unrecorded-revocations.copy"];
/// A disk that hangs delays a revocation's answer by no more than this.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// When each key was created, by its ID.
type Revoked = BTreeMap<String, u64>;

/// A control node's recording of revocations. They wait on its disk while the bucket is down.
pub struct Revocations {
    /// The disk or the bucket has every revocation up to this revision of the catalog.
    kept_until: watch::Receiver<Revision>,
}

#[derive(Clone)]
struct Unrecorded {
    keys: Revoked,
    noticed_until: Revision,
}

impl Revocations {
    pub fn start(bucket: Bucket, etcd: Etcd, mirror: &Mirror, data_dir: &Path) -> Self {
        let (files, mut catalogs) = (UNRECORDED_FILES.map(|name| data_dir.join(name)), mirror.subscribe());
        let first = catalogs.borrow_and_update().clone();
        let unrecorded = watch::Sender::new(Unrecorded { keys: read(&files), noticed_until: first.revision });
        let (kept, kept_until) = watch::channel(first.revision);
        tokio::spawn(notice(catalogs, first, unrecorded.clone()));
        tokio::spawn(keep_on_disk(files, unrecorded.subscribe(), kept));
        tokio::spawn(keep_recording(bucket, etcd, unrecorded));
        Self { kept_until }
    }

    /// Returns once the revocations up to `revision` would outlast a loss of this node's power. A key must be revoked even if
    /// the disk fails, so it also returns after a timeout.
    pub async fn until_kept(&self, revision: Revision) {
        _ = timeout(DISK_TIMEOUT, self.kept_until.clone().wait_for(|kept| *kept >= revision)).await;
    }
}

async fn notice(
    mut catalogs: watch::Receiver<Arc<Catalog>>,
    mut known: Arc<Catalog>,
    unrecorded: watch::Sender<Unrecorded>,
) {
    while catalogs.changed().await.is_ok() {
        let catalog = catalogs.borrow_and_update().clone();
        let revoked = known.keys.diff(&catalog.keys).filter_map(|change| match change {
            DiffItem::Remove(id, key) if has_holder(&catalog, key) => Some((id.clone(), key.created_unix_ms)),
            _ => None,
        });
        unrecorded.send_modify(|unrecorded| {
            unrecorded.keys.extend(revoked);
            unrecorded.noticed_until = catalog.revision;
        });
        known = catalog;
    }
}

async fn keep_on_disk(
    files: [PathBuf; 2],
    mut changes: watch::Receiver<Unrecorded>,
    kept: watch::Sender<Revision>,
) {
    // The first write mends a copy that is damaged.
    let mut saved = None;
    loop {
        let Unrecorded { keys, noticed_until } = changes.borrow_and_update().clone();
        if saved.as_ref() != Some(&keys) {
            let (files, written) = (files.clone(), keys.clone());
            if let Ok(Err(error)) = spawn_blocking(move || write(&files, &written)).await {
                report_failure("record_revocations", "disk", &error);
                saved = None;
                sleep(RETRY_INTERVAL).await;
                continue;
            }
            saved = Some(keys);
        }
        kept.send_replace(noticed_until);
        if changes.changed().await.is_err() {
            return;
        }
    }
}

async fn keep_recording(bucket: Bucket, etcd: Etcd, unrecorded: watch::Sender<Unrecorded>) {
    let (started_ms, mut changes) = (unix_ms(), unrecorded.subscribe());
    while let Ok(keys) = changes.wait_for(|it| !it.keys.is_empty()).map_ok(|it| it.keys.clone()).await {
        match record(&bucket, &etcd, &keys, started_ms).await {
            Ok(()) => unrecorded.send_modify(|all| all.keys.retain(|id, _| !keys.contains_key(id))),
            Err(error) => {
                report_failure("record_revocations", "bucket", &error);
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Gives the keys of both copies, since recording one again does no harm. A damaged copy is reported, and set aside.
fn read(files: &[PathBuf; 2]) -> Revoked {
    let mut keys = Revoked::new();
    for file in files.iter().filter(|file| file.exists()) {
        let read = || anyhow::Ok(serde_json::from_slice::<Revoked>(&std::fs::read(file)?)?);
        match read() {
            // Damage may have made one of the two times later, and a key that is too new is not recorded.
            Ok(copy) => copy.into_iter().for_each(|(id, created_ms)| {
                keys.entry(id).and_modify(|kept| *kept = created_ms.min(*kept)).or_insert(created_ms);
            }),
            Err(error) => {
                let aside = file.with_added_extension("damaged");
                _ = durable::rename(file, &aside);
                let context =
                    format!("a copy of the waiting revocations is damaged, and is now {}", aside.display());
                report_failure("record_revocations", "disk", &error.context(context));
            }
        }
    }
    keys
}

fn write(files: &[PathBuf; 2], keys: &Revoked) -> Result<()> {
    let contents = serde_json::to_vec(keys)?;
    let write = |file: &PathBuf| {
        if keys.is_empty() { durable::remove(file) } else { durable::replace(file, &contents) }
    };
    Ok(files.iter().try_for_each(write)?)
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
