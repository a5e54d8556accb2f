//! Backups of tenants, their keys, functions, code, history and logs, and of added runtimes. The caller adds [`Events`].
//!
//! A backup is a zip that has etcd's records as of one revision, still sealed. The uploads that they name
//! are in a [`CodeFolder`], or, up to release 0.1, in the zip itself. Bytecode is left out, and compiled again after a restore.

mod code_folder;
mod origin;
pub mod retentions;
pub mod revocations;

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bucket::Bucket;
use bytes::Bytes;
use catalog::layout::Key;
use catalog::seal::Seal;
use catalog::versions::{Detail, Group};
use catalog::{Change, Etcd, layout};
use function_logs::{LogBackup, OtherLogs, SavedLogs};
use futures::{StreamExt, TryStreamExt, stream};
use model::*;
use usage::HistoryBackup;
use wire::unix_ms;
use zip::write::SimpleFileOptions;
use zip::{ZipArchive, ZipWriter};

use self::code_folder::BLOBS_AT_ONCE;
pub use self::code_folder::CodeFolder;
use self::origin::{Origin, check_region};
use crate::encrypted::EncryptedBlob;
use crate::{CodeStore, inheritance};

/// Releases up to 0.3 restore whatever is in this file, and check no version.
const RECORDS_FILE: &str = "records.json";
/// Later releases keep the records here, and leave only an error for those releases in the first file.
const VERSIONED_RECORDS_FILE: &str = "catalog.json";
/// Backups up to release 0.3 lack it.
const ORIGIN_FILE: &str = "origin.json";
/// The record in etcd that says which backup has been restored. No catalog holds it.
const RESTORED_PATH: &str = "restored";
/// Backups of release 0.1 lack it.
const HISTORY_FILE: &str = "history";
/// Backups up to release 0.3 lack it.
const LOGS_FILE: &str = "logs.json";
/// The hashes of the code that the bucket had lost or damaged. Backups up to release 0.3 lack it.
const LOST_CODE_FILE: &str = "lost-code.json";
/// Well within what etcd takes in one transaction.
const RECORDS_PER_WRITE: usize = 100;
const BYTES_PER_WRITE: usize = 512 << 10;

/// Sealed values, by key.
type Records = BTreeMap<String, Vec<u8>>;

/// Which of the parts that may be left out are wanted.
#[derive(Clone, Copy)]
pub struct Parts {
    pub history: bool,
    pub logs: bool,
}

/// The queue's part of a restore.
#[expect(async_fn_in_trait, reason = "the command has one thread, so its futures need not be `Send`")]
pub trait Events {
    /// Called before anything is changed. `seal` is the saved cluster's.
    async fn check(&mut self, seal: &Seal) -> Result<()>;
    /// Called once their tenants are back, and again if the restore is cut short.
    async fn restore(&mut self, seal: &Seal) -> Result<()>;
}

pub struct Saved {
    pub catalog: Catalog,
    /// How many zips the folder lacked.
    pub copied: usize,
    /// The objects of history that the bucket has lost or damaged.
    pub left_out: Vec<String>,
    /// The same for logs.
    pub logs_left_out: Vec<String>,
    /// True if no control node could say whether the bucket has lost the newest lines.
    pub has_unchecked_logs: bool,
    /// The code that the bucket has lost or damaged, each with what uses it.
    pub lost_code: Vec<String>,
}

/// The cluster serves meanwhile.
pub async fn save(
    config: &NodeConfig,
    file: impl Write + Seek,
    folder: &CodeFolder,
    parts: Parts,
) -> Result<Saved> {
    let (etcd, store) = (Etcd::connect(config).await?, CodeStore::connect(config)?);
    let noted = revocations::note_backup(store.bucket()?, &etcd).await;
    let (records, catalog) = read_all(&etcd).await?;
    ensure!(!catalog.is_being_restored, "a restore of this cluster has not finished");
    noted.context("neither the bucket nor etcd takes a note of this backup, so its restore could bring back revoked keys")?;
    let mut archive = ZipWriter::new(file);
    let text: BTreeMap<_, _> =
        records.iter().map(|(key, value)| (key, BASE64_STANDARD.encode(value))).collect();
    let origin = Origin { cluster_version: catalog.version, region: config.topology.region.clone() };
    archive.start_file(ORIGIN_FILE, SimpleFileOptions::default())?;
    serde_json::to_writer(&mut archive, &origin)?;
    archive.start_file(RECORDS_FILE, SimpleFileOptions::default().large_file(true))?;
    serde_json::to_writer(&mut archive, "this backup needs a newer release")?;
    archive.start_file(VERSIONED_RECORDS_FILE, SimpleFileOptions::default().large_file(true))?;
    archive.write_all(&serde_json::to_vec(&text)?)?;
    let copied = folder.fill(&store, catalog.uploads().collect()).await;
    let (copied, lost) = copied.with_context(|| format!("copying code to {}", folder.0.display()))?;
    if !lost.is_empty() {
        let in_use = HashSet::<_>::from_iter(read_all(&etcd).await?.1.uploads());
        ensure!(
            lost.iter().all(|code| in_use.contains(code)),
            "some code was deleted before it could be copied; try again"
        );
        ensure!(
            lost.len() < in_use.len(),
            "the bucket has lost or damaged all code, such as {}",
            describe_lost(lost[0], &catalog)
        );
    }
    archive.start_file(LOST_CODE_FILE, SimpleFileOptions::default())?;
    serde_json::to_writer(&mut archive, &Vec::from_iter(lost.iter().map(|code| code.hash.to_string())))?;
    let lost_code = lost.into_iter().map(|code| describe_lost(code, &catalog)).collect();
    let mut left_out = Vec::new();
    if parts.history {
        let history = HistoryBackup::new(config, &folder.0)?.save_what_is_sound().await;
        let manifests;
        (manifests, left_out) = history.context("copying history, which --without-history leaves out")?;
        archive.start_file(HISTORY_FILE, SimpleFileOptions::default())?;
        archive.write_all(&manifests)?;
    }
    let (mut logs_left_out, mut has_unchecked_logs) = (Vec::new(), false);
    if parts.logs {
        let saved;
        let logs = LogBackup::new(store.bucket()?.clone(), Seal::load(&config.credentials_dir)?, &folder.0);
        has_unchecked_logs = !logs.learn_ends(config, &etcd).await?;
        (saved, logs_left_out) =
            logs.save().await.context("copying logs, which --without-logs leaves out")?;
        archive.start_file(LOGS_FILE, SimpleFileOptions::default())?;
        archive.write_all(&serde_json::to_vec(&saved)?)?;
    }
    archive.finish()?;
    Ok(Saved { catalog, copied, left_out, logs_left_out, has_unchecked_logs, lost_code })
}

fn describe_lost(code: Code, catalog: &Catalog) -> String {
    let owner = catalog.accounts.values().find(|account| account.zips().contains(&code));
    let owner =
        owner.map_or("an added runtime".into(), |account| format!("the tenant {}", account.tenant.name));
    format!("{} of {owner}", EncryptedBlob::of(code).key())
}

/// Reads the records in a backup of this cluster as [`restore`] would, and fails wherever that would.
pub fn verify(config: &NodeConfig, file: impl Read + Seek) -> Result<()> {
    read_backup(&mut ZipArchive::new(file)?, &Seal::load(&config.credentials_dir)?).map(drop)
}

/// What a backup held.
pub enum Restored {
    Now {
        catalog: Catalog,
        /// False if the backup has none, or some could not be restored.
        has_logs: bool,
        /// How many log groups got the longer retention that they had after the backup.
        lengthened: usize,
    },
    /// The same restore had finished before, so nothing was changed.
    Earlier(Catalog),
}

/// Fills a cluster that has no tenants. If it is cut short, run it again.
/// `old_seal_key` and `old_prefix` are those of the cluster that was saved, and `operator` is the key that is to run this one.
pub async fn restore(
    config: &NodeConfig,
    file: impl Read + Seek,
    folder: &CodeFolder,
    old_seal_key: &Path,
    old_prefix: &str,
    operator: &KeyPair,
    (parts, events): (Parts, &mut impl Events),
) -> Result<Restored> {
    let mut archive = ZipArchive::new(file).context("this is not a backup")?;
    let origin =
        read_optional(&mut archive, ORIGIN_FILE)?.map(|json| serde_json::from_slice::<Origin>(&json));
    let origin = origin.transpose().context("this backup is damaged, or needs a newer release")?;
    origin.iter().try_for_each(Origin::check_version)?;
    let old_seal = Seal::from_file(old_seal_key)?;
    let (records, saved) = read_backup(&mut archive, &old_seal)?;
    check_region(config, origin, &saved)?;
    let highest_partition = |account: &Arc<Account>| {
        let last = account.left_behind().map(|runs| runs.partition);
        account.tenant.partition.max(account.home()).max(last.unwrap_or_default())
    };
    if let Some(highest) = saved.accounts.values().map(highest_partition).max() {
        ensure!(highest.0 < config.topology.partitions, "the backup needs {} partitions", highest.0 + 1);
    }

    ensure!(
        !is_revoked(&records, &operator.access_key_id),
        "the key in operator.json had been revoked when this backup was taken; put the present one there, or a new one"
    );

    let (etcd, store) = (Etcd::connect(config).await?, CodeStore::connect(config)?);
    let history = HistoryBackup::new(config, &folder.0)?;
    let manifests = if parts.history { read_optional(&mut archive, HISTORY_FILE)? } else { None };
    let saved_logs =
        read_optional(&mut archive, LOGS_FILE)?.map(|json| serde_json::from_slice::<SavedLogs>(&json));
    let (has_logs, saved_logs) = (saved_logs.is_some(), saved_logs.transpose()?.unwrap_or_default());
    let old_bucket = old_bucket(config, old_prefix)?;
    let logs = LogBackup::new(store.bucket()?.clone(), Seal::load(&config.credentials_dir)?, &folder.0);
    let old_logs = LogBackup::new(old_bucket.clone(), Seal::from_file(old_seal_key)?, &folder.0);
    let restored_key = layout::with_checksum(RESTORED_PATH);
    let identity = serde_json::to_vec(&(fingerprint(&records), manifests.as_deref().map(crc32c::crc32c)))?;
    let (present, catalog) = read_all(&etcd).await?;
    if let Some(mark) = present.get(&restored_key)
        && etcd.seal.open(&restored_key, mark)? == identity
        && !catalog.is_being_restored
        && catalog.tenants().next().is_some()
    {
        return Ok(Restored::Earlier(saved));
    }
    drop((present, catalog));
    let lost = read_optional(&mut archive, LOST_CODE_FILE)?.map(|json| serde_json::from_slice(&json));
    let lost = lost.transpose()?.unwrap_or_default();
    let code = SavedCode { archive: archive.into(), folder, store: &store, names: code_in(&saved), lost };
    // All of it is checked first, so that a restore does not begin what it can't finish.
    code.for_each(async |_, _| Ok(())).await?;
    if let Some(manifests) = &manifests {
        let checked = history.check(manifests, &old_seal).await;
        checked.context(
            "the backup's history can't be restored; if files are missing give their folder with --code, or else pass --without-history",
        )?;
    }
    if parts.logs {
        match logs.check(&saved_logs, &old_logs, &retentions::days_by_log(&saved)).await {
            Err(error) if error.is::<OtherLogs>() => return Err(error),
            checked => checked.context(
                "the backup's logs can't be restored; if files are missing give their folder with --code, or else pass --without-logs",
            )?,
        }
    }
    events.check(&old_seal).await.context(EVENTS_FAILED)?;
    revocations::inherit(store.bucket()?, &old_bucket)
        .await
        .context("reading which keys the saved cluster has revoked")?;
    let mut restore = Restore::begin(&etcd, &records).await?;
    raise_epochs(&etcd, config.topology.partitions, &saved).await?;
    code.for_each(async |code, zip| store.put(code, zip).await).await?;
    if let Some(manifests) = &manifests {
        history.restore(manifests, &old_seal).await.context("restoring history")?;
    }
    let has_logs =
        parts.logs && logs.restore(&saved_logs, &old_logs).await.context("restoring logs")? && has_logs;

    let (present, catalog) = read_all(&etcd).await?;
    // A runtime that has been added to this cluster stays as it is.
    let mut runtimes = AddedRuntimes::clone(&saved.runtimes);
    runtimes.extend(AddedRuntimes::clone(&catalog.runtimes));
    restore.next.set_runtimes(&runtimes);
    let id = &operator.access_key_id;
    if !present.contains_key(&Key::Entered(id).to_string()) {
        let secret = operator.secret_access_key.clone();
        let key = AccessKey::new(Principal::Operator, secret, unix_ms());
        restore.next.set_access_key(id, Some(&key));
        restore.next.mark_entered(id);
    }
    restore.write().await?;

    let revoked = revocations::revoked_keys(store.bucket()?).await?;
    let is_revoked_since =
        |key: &str| matches!(Key::mirrored(key), Some(Key::Access(id)) if revoked.contains(id));
    let of_stage = |stage| {
        let saved = &saved;
        records.iter().filter(move |(key, _)| stage_of(key, saved) == Some(stage) && !is_revoked_since(key))
    };
    let (mut count, mut bytes) = (0, 0);
    for (key, sealed) in of_stage(Stage::Accounts).chain(of_stage(Stage::Access)) {
        if count == RECORDS_PER_WRITE || bytes + sealed.len() > BYTES_PER_WRITE {
            restore.write().await?;
            (count, bytes) = (0, 0);
        }
        (count, bytes) = (count + 1, bytes + sealed.len());
        restore.next.put_record(key, as_restored(key, old_seal.open(key, sealed)?)?);
    }
    restore.write().await?;
    // From now on the marks keep a control node from entering a revoked key from its `operator.json`. One that runs
    // has done so already.
    let catalog = read_all(&etcd).await?.1;
    for id in catalog.keys.keys().filter(|id| is_revoked(&records, id)) {
        restore.next.set_access_key(id, None);
    }
    restore.write().await?;
    let hours = config.settings.log_retention_hours;
    let lengthened = retentions::lengthen(&etcd, &catalog, &old_bucket, &old_seal, hours).await?;
    events.restore(&old_seal).await.context(EVENTS_FAILED)?;
    inheritance::forget(store.bucket()?).await?;
    restore.finish(&restored_key, identity).await?;
    Ok(Restored::Now { catalog: saved, has_logs, lengthened })
}

/// The saved cluster's place in this cluster's store, or else this cluster's own.
fn old_bucket(config: &NodeConfig, old_prefix: &str) -> Result<Bucket> {
    let mut old = config.clone();
    if config.settings.bucket.shared_folder.as_ref().is_none_or(|shared| shared.join(old_prefix).exists()) {
        old.settings.bucket.prefix = old_prefix.into();
    }
    Bucket::open(&old)
}

/// Access keys and domains go last, so that nobody sees half of a tenant's functions.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Accounts,
    Access,
}

/// When a saved record is copied, if it is. Every kind is named, so that a new one can't be forgotten.
fn stage_of(key: &str, saved: &Catalog) -> Option<Stage> {
    let Some(key) = Key::mirrored(key) else {
        return ["entered/", "name/"].iter().any(|prefix| key.starts_with(prefix)).then_some(Stage::Accounts);
    };
    match key {
        Key::Tenant(_)
        | Key::Function(..)
        | Key::Versions(..)
        | Key::Outlines(..)
        | Key::Version(..)
        | Key::Layer(..)
        | Key::Resource(..)
        | Key::Home(_)
        | Key::UsedNumbers(_)
        | Key::TenantName(_)
        | Key::Entered(_) => Some(Stage::Accounts),
        Key::Access(id) => (saved.keys[id].holder != Principal::Operator).then_some(Stage::Access),
        Key::Domain(_) => Some(Stage::Access),
        // These are merged with the new cluster's.
        Key::Runtimes | Key::PartitionRecord(_) => None,
        // These describe the old cluster.
        Key::Allowances(_)
        | Key::HostOrder(_)
        | Key::HostMove(_)
        | Key::StagedRuntimes
        | Key::Intent(_)
        | Key::Restore
        | Key::Incarnation
        | Key::ClusterVersion
        | Key::Operator
        | Key::KeyUses => None,
    }
}

/// Whether this was once an operator's key, and is one no more.
fn is_revoked(records: &Records, id: &str) -> bool {
    records.contains_key(&Key::Entered(id).to_string()) && !records.contains_key(&Key::Access(id).to_string())
}

fn as_restored(key: &str, json: Vec<u8>) -> Result<Vec<u8>> {
    Ok(match Key::mirrored(key) {
        Some(Key::Function(..)) => {
            let mut function: Function = layout::decode(&json)?;
            Arc::make_mut(&mut function.latest).compiled.clear();
            serde_json::to_vec(&function)?
        }
        Some(Key::Version(..)) => {
            serde_json::to_vec(&Version { compiled: Vec::new(), ..layout::decode(&json)? })?
        }
        Some(Key::Versions(..)) => {
            let mut group: Group = layout::decode(&json)?;
            group.values_mut().for_each(|version| Arc::make_mut(version).compiled.clear());
            serde_json::to_vec(&group)?
        }
        Some(Key::Resource(..)) => match layout::decode::<Resource>(&json)? {
            resource if resource.timer().is_some() => serde_json::to_vec(&resource.restored_at(unix_ms()))?,
            _ => json,
        },
        _ => json,
    })
}

/// The old cluster went on after the backup, so its last epochs are unknown. But epochs rise far more slowly
/// than once a millisecond, so adding the time of day passes them, and those of any earlier restore too.
async fn raise_epochs(etcd: &Etcd, partitions: u16, saved: &Catalog) -> Result<()> {
    for partition in (0..partitions).map(PartitionId) {
        loop {
            let now = read_all(etcd).await?.1.cell(partition);
            let epoch = Epoch(now.cell.epoch.max(saved.cell(partition).cell.epoch).0 + unix_ms());
            // No placement node made this bid, so the hosts will ask for an owner.
            let cell = PartitionRecord { epoch, bid: rand::random(), ..now.cell.clone() };
            if etcd.swap_cell(partition, &PartitionWrite::new(now.revision, cell)).await? {
                break;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// A mark in etcd, from the start of a restore to its end. While it is set, control nodes refuse changes and collect no
/// code, so the same backup can be written again after a failure. Each write is a compare-and-swap on the mark, so none
/// can land late.
struct Restore<'a> {
    etcd: &'a Etcd,
    fingerprint: u32,
    /// Of the last write.
    revision: Revision,
    next: Change,
}

impl<'a> Restore<'a> {
    async fn begin(etcd: &'a Etcd, backup: &Records) -> Result<Self> {
        let (present, catalog) = read_all(etcd).await?;
        let (fingerprint, revision) = (fingerprint(backup), catalog.revision);
        let mut restore =
            Self { etcd, fingerprint, revision, next: Change::restore(revision, Some(fingerprint)) };
        let key = Key::Restore.to_string();
        let under_way = match present.get(&key) {
            Some(mark) => layout::decode(&etcd.seal.open(&key, mark)?)?,
            None => None,
        };
        if under_way != Some(fingerprint) {
            ensure!(
                catalog.tenants().next().is_none(),
                "this cluster has tenants; a backup is restored into a new one"
            );
            restore.next.require_same_tenants(revision);
        }
        restore.write().await?;
        Ok(restore)
    }

    async fn write(&mut self) -> Result<()> {
        let change = std::mem::replace(&mut self.next, Change::restore(self.revision, None));
        self.revision = self.etcd.commit(change).await?.context(INTERFERENCE)?;
        self.next = Change::restore(self.revision, Some(self.fingerprint));
        Ok(())
    }

    async fn finish(self, restored_key: &str, identity: Vec<u8>) -> Result<()> {
        let mut change = Change::restore(self.revision, None);
        change.put_record(restored_key, identity);
        self.etcd.commit(change).await?.context(INTERFERENCE).map(drop)
    }
}

fn fingerprint(backup: &Records) -> u32 {
    backup.values().fold(0, |sum, value| crc32c::crc32c_append(sum, value))
}

const EVENTS_FAILED: &str = "restoring events, which --without-events leaves out";
const INTERFERENCE: &str = "something else is restoring this cluster, or has made a tenant in it";

async fn read_all(etcd: &Etcd) -> Result<(Records, Catalog)> {
    let mut everything = Vec::new();
    let revision = etcd.read_everything(Detail::Whole, |page| everything.extend_from_slice(page)).await?;
    let (mut records, mut catalog) = (Records::new(), Catalog { revision, ..Catalog::default() });
    for record in everything {
        layout::put(&mut catalog, &etcd.seal, &record)?;
        records.insert(layout::key_of(&record)?.into(), record.value().into());
    }
    Ok((records, catalog))
}

fn read_backup(archive: &mut ZipArchive<impl Read + Seek>, seal: &Seal) -> Result<(Records, Catalog)> {
    let json = read_optional(archive, VERSIONED_RECORDS_FILE)?
        .map_or_else(|| read_entry(archive, RECORDS_FILE), Ok)?;
    let text: BTreeMap<String, String> = serde_json::from_slice(&json)?;
    let (mut records, mut catalog) = (Records::new(), Catalog::default());
    for (name, value) in text {
        let sealed = BASE64_STANDARD.decode(value)?;
        let json =
            seal.open(&name, &sealed).context("give the saved cluster's secrets/seal.key with --seal-key")?;
        if let Some(key) = Key::mirrored(&name) {
            layout::insert(&mut catalog, key, &json, Revision(0))
                .with_context(|| format!("reading {name}"))?;
        }
        records.insert(name, sealed);
    }
    Ok((records, catalog))
}

/// The places where a backup's code may be.
struct SavedCode<'a, R> {
    archive: RefCell<ZipArchive<R>>,
    folder: &'a CodeFolder,
    /// A cluster that has lost only etcd still has its code.
    store: &'a CodeStore,
    names: HashMap<Code, String>,
    /// Hashes of code that the saved cluster lacked. It may have been mended since.
    lost: HashSet<String>,
}

impl<R: Read + Seek> SavedCode<'_, R> {
    async fn for_each(&self, take: impl AsyncFn(Code, Bytes) -> Result<()>) -> Result<()> {
        let each = async |(code, name): (&Code, &String)| match self.read(*code, name).await {
            Err(_) if self.lost.contains(&code.hash.to_string()) => Ok(()),
            zip => take(*code, zip?).await,
        };
        stream::iter(&self.names).map(each).buffer_unordered(BLOBS_AT_ONCE).try_collect().await
    }

    async fn read(&self, code: Code, name: &str) -> Result<Bytes> {
        if self.archive.borrow().index_for_name(name).is_some() {
            let zip = read_entry(&mut self.archive.borrow_mut(), name)?;
            ensure!(package::hash(&zip) == code.hash, "{name} in the backup does not match its hash");
            return Ok(zip.into());
        }
        let error = match self.folder.read(code).await {
            Ok(zip) => return Ok(zip),
            Err(error) if self.folder.has(code) => error,
            Err(error) => error.context("some of the backup's code is missing; give its folder with --code"),
        };
        self.store.get_from_bucket(code).await.ok().flatten().ok_or(error)
    }
}

fn read_optional(archive: &mut ZipArchive<impl Read + Seek>, name: &str) -> Result<Option<Vec<u8>>> {
    archive.index_for_name(name).map(|_| read_entry(archive, name)).transpose()
}

fn read_entry(archive: &mut ZipArchive<impl Read + Seek>, name: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut read = || anyhow::Ok(archive.by_name(name)?.read_to_end(&mut bytes)?);
    read().with_context(|| format!("reading {name} in the backup"))?;
    Ok(bytes)
}

/// Each with the name that it has in a backup that holds its own code.
fn code_in(catalog: &Catalog) -> HashMap<Code, String> {
    let owned = catalog
        .accounts
        .iter()
        .flat_map(|(tenant, account)| account.zips().into_iter().map(|code| (*tenant, code)));
    let runtimes = catalog
        .runtimes
        .iter()
        .map(|(runtime, added)| (added.archive, format!("runtimes/{runtime}.tar.zst")));
    owned.map(|(tenant, code)| (code, format!("code/{tenant}/{}.zip", code.hash))).chain(runtimes).collect()
}
