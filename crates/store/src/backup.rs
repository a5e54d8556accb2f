//! Backups of tenants, their keys, functions and code, and of added runtimes. Queued events and logs are left out.
//!
//! A backup is a zip: `records.json` has etcd's records as of one revision, still sealed, and `code/` has
//! every uploaded zip that they name. Bytecode is left out, and compiled again after a restore.

use std::collections::BTreeMap;
use std::io::{Read, Seek, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp};
use model::*;
use wire::unix_ms;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

use crate::Etcd;
use crate::etcd::revision_of;
use crate::layout::{self, Key};
use crate::nats::CodeStore;
use crate::seal::Seal;

const RECORDS_FILE: &str = "records.json";
const RECORDS_PER_READ: i64 = 2000;
/// Well within what etcd takes in one transaction.
const RECORDS_PER_WRITE: usize = 100;
const BYTES_PER_WRITE: usize = 512 << 10;

/// Sealed values, by key.
type Records = BTreeMap<String, Vec<u8>>;

/// Returns what was saved. The cluster serves meanwhile.
pub async fn save(config: &NodeConfig, file: impl Write + Seek) -> Result<Catalog> {
    let (etcd, store) = (Etcd::connect(config).await?, CodeStore::connect(config)?);
    let (records, catalog) = read_all(&etcd).await?;
    let mut archive = ZipWriter::new(file);
    let text: BTreeMap<_, _> =
        records.iter().map(|(key, value)| (key, BASE64_STANDARD.encode(value))).collect();
    archive.start_file(RECORDS_FILE, SimpleFileOptions::default().large_file(true))?;
    archive.write_all(&serde_json::to_vec(&text)?)?;
    for (name, code) in code_in(&catalog) {
        let zip = store.get(code).await?;
        archive
            .start_file(name, SimpleFileOptions::default().compression_method(CompressionMethod::Stored))?;
        archive.write_all(&zip)?;
    }
    archive.finish()?;
    Ok(catalog)
}

/// Fills a cluster that has no tenants, and returns what the backup held. If it is cut short, run it again.
/// `old_seal_key` is that of the cluster that was saved.
pub async fn restore(config: &NodeConfig, file: impl Read + Seek, old_seal_key: &Path) -> Result<Catalog> {
    let mut archive = ZipArchive::new(file).context("this is not a backup")?;
    let old_seal = Seal::from_file(old_seal_key)?;
    let (records, saved) = read_backup(&mut archive, &old_seal)?;
    let highest_partition = |account: &Arc<Account>| {
        let last = account.left_behind().map(|runs| runs.partition);
        account.tenant.partition.max(account.home()).max(last.unwrap_or_default())
    };
    if let Some(highest) = saved.accounts.values().map(highest_partition).max() {
        ensure!(highest.0 < config.topology.partitions, "the backup needs {} partitions", highest.0 + 1);
    }

    let (etcd, store) = (Etcd::connect(config).await?, CodeStore::connect(config)?);
    let restore = Restore::begin(&etcd, &records).await?;
    raise_epochs(&etcd, config.topology.partitions, &saved).await?;
    for (name, code) in code_in(&saved) {
        let zip = read_entry(&mut archive, &name)?;
        ensure!(package::hash(&zip) == code.hash, "{name} in the backup does not match its hash");
        store.put(code, zip.into()).await?;
    }
    // Access keys go last, so that no tenant sees half of its functions.
    let is_a_tenants = |id: &str| saved.keys[id].holder != Principal::Operator;
    let accounts = records
        .iter()
        .filter(|(key, _)| ["name/", "runtimes#", "tenant/"].iter().any(|prefix| key.starts_with(prefix)));
    let keys = records
        .iter()
        .filter(|(key, _)| matches!(Key::mirrored(key), Some(Key::Access(id)) if is_a_tenants(id)));
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for (key, sealed) in accounts.chain(keys) {
        if batch.len() == RECORDS_PER_WRITE || bytes + sealed.len() > BYTES_PER_WRITE {
            restore.write(std::mem::take(&mut batch)).await?;
            bytes = 0;
        }
        bytes += sealed.len();
        let record = without_bytecode(key, old_seal.open(key, sealed)?)?;
        batch.push(TxnOp::put(key.as_str(), etcd.seal.seal(key, record), None));
    }
    restore.write(batch).await?;
    restore.finish().await?;
    Ok(saved)
}

fn without_bytecode(key: &str, json: Vec<u8>) -> Result<Vec<u8>> {
    Ok(match Key::mirrored(key) {
        Some(Key::Function(..)) => {
            let mut function: Function = layout::decode(&json)?;
            Arc::make_mut(&mut function.latest).compiled.clear();
            serde_json::to_vec(&function)?
        }
        Some(Key::Version(..)) => {
            serde_json::to_vec(&Version { compiled: Vec::new(), ..layout::decode(&json)? })?
        }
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
            let cell = Cell { epoch, bid: rand::random(), ..now.cell.clone() };
            if etcd.swap_cell(partition, &CellWrite::new(now.revision, cell)).await? {
                break;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    Ok(())
}

/// A mark in etcd, from the start of a restore to its end. It lets the same backup carry on after a failure,
/// and keeps a write that was delayed from undoing a tenant's later change.
struct Restore<'a> {
    etcd: &'a Etcd,
    key: String,
}

impl<'a> Restore<'a> {
    async fn begin(etcd: &'a Etcd, backup: &Records) -> Result<Self> {
        let fingerprint = backup.values().fold(0, |sum, value| crc32c::crc32c_append(sum, value));
        let restore = Self { etcd, key: Key::Restoring(fingerprint).to_string() };
        let (present, catalog) = read_all(etcd).await?;
        if present.contains_key(&restore.key) {
            return Ok(restore);
        }
        ensure!(catalog.accounts.is_empty(), "this cluster has tenants; a backup is restored into a new one");
        let mark = TxnOp::put(&*restore.key, etcd.seal.seal(&restore.key, Vec::new()), None);
        let still_empty = Compare::version("tenant/", CompareOp::Equal, 0).with_prefix();
        restore.commit(Txn::new().when([still_empty]).and_then([mark])).await?;
        Ok(restore)
    }

    async fn write(&self, operations: Vec<TxnOp>) -> Result<()> {
        let marked = Compare::version(&*self.key, CompareOp::Greater, 0);
        if !self.commit(Txn::new().when([marked]).and_then(operations)).await? {
            bail!("something else is changing this cluster's tenants");
        }
        Ok(())
    }

    async fn finish(self) -> Result<()> {
        self.commit(Txn::new().and_then([TxnOp::delete(&*self.key, None)])).await.map(drop)
    }

    async fn commit(&self, transaction: Txn) -> Result<bool> {
        let transaction = &transaction;
        let answer = self.etcd.ask(|mut member| async move { member.txn(transaction.clone()).await }).await?;
        Ok(answer.succeeded())
    }
}

async fn read_all(etcd: &Etcd) -> Result<(Records, Catalog)> {
    let (mut records, mut catalog, mut from) = (Records::new(), Catalog::default(), "\0".to_owned());
    loop {
        // Revision zero means the newest, and later pages keep to the one that the first found.
        let page =
            GetOptions::new().with_from_key().with_limit(RECORDS_PER_READ).with_revision(catalog.revision.0);
        let page = etcd.get(&from, page).await?;
        if catalog.revision == Revision(0) {
            catalog.revision = revision_of(page.header());
        }
        for record in page.kvs() {
            layout::put(&mut catalog, &etcd.seal, record)?;
            records.insert(record.key_str()?.into(), record.value().into());
        }
        match records.last_key_value().filter(|_| page.more()) {
            Some((last, _)) => from = format!("{last}\0"),
            None => return Ok((records, catalog)),
        }
    }
}

fn read_backup(archive: &mut ZipArchive<impl Read + Seek>, seal: &Seal) -> Result<(Records, Catalog)> {
    let text: BTreeMap<String, String> = serde_json::from_slice(&read_entry(archive, RECORDS_FILE)?)?;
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

fn read_entry(archive: &mut ZipArchive<impl Read + Seek>, name: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut read = || anyhow::Ok(archive.by_name(name)?.read_to_end(&mut bytes)?);
    read().with_context(|| format!("reading {name} in the backup"))?;
    Ok(bytes)
}

/// By its name in the backup.
fn code_in(catalog: &Catalog) -> BTreeMap<String, Code> {
    let owned = catalog
        .accounts
        .iter()
        .flat_map(|(tenant, account)| account.zips().into_iter().map(|code| (*tenant, code)));
    let runtimes = catalog
        .runtimes
        .iter()
        .map(|(runtime, added)| (format!("runtimes/{runtime}.tar.zst"), added.archive));
    owned.map(|(tenant, code)| (format!("code/{tenant}/{}.zip", code.hash), code)).chain(runtimes).collect()
}
