//! Unpacked code on this worker's disk. All of it can be fetched again, so nothing here is synced.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::{FutureExt, LocalBoxFuture, Shared};
use model::{Code, TenantId};
use package::Package;
use store::parcel::{self, Parcel};
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::PORTERS;
use super::loading::LoadingRoom;

const MOST_UNPACKERS: usize = 4;

/// Two tenants never share an entry, even for the same bytes: they would share its pages in memory.
pub struct Cache<S> {
    source: S,
    root: PathBuf,
    limit_bytes: u64,
    unpackers: usize,
    /// By [`name`].
    entries: RefCell<HashMap<String, Entry>>,
    used_bytes: Cell<u64>,
    /// Recalled, and still on the disk until its last sandbox is gone. It is not counted as used.
    leaving: RefCell<Vec<(Weak<Unpacked>, u64)>>,
    loading: LoadingRoom,
}

/// Where zips come from when they are not on the disk.
pub trait Source: 'static {
    /// The zip, checked against its hash.
    async fn fetch(&self, tenant: TenantId, code: Code) -> Result<Bytes>;
}

/// A folder of code, which stays for as long as this is held.
#[derive(Debug)]
pub struct Unpacked {
    path: PathBuf,
    last_run: Cell<Instant>,
    is_recalled: Cell<bool>,
}

impl Unpacked {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn note_run(&self) {
        self.last_run.set(Instant::now());
    }

    /// Its room is needed, so its sandboxes should go as soon as they are idle.
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.get()
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        remove_later(self.path.clone());
    }
}

struct Entry {
    state: State,
    bytes: u64,
    last_used: Instant,
}

impl Entry {
    fn is_in_use(&self) -> bool {
        match &self.state {
            State::Zipped => false,
            State::Loading(_) => true,
            State::Ready(unpacked) => Rc::strong_count(unpacked) > 1,
        }
    }
}

enum State {
    /// Left by an earlier run. Power may have failed since, so only a zip is kept, which its hash vouches for.
    Zipped,
    Loading(Load),
    Ready(Rc<Unpacked>),
}

type Load = Shared<LocalBoxFuture<'static, Result<Rc<Unpacked>, Rc<anyhow::Error>>>>;

impl<S: Source> Cache<S> {
    pub fn open(root: PathBuf, limit_bytes: u64, cores: usize, source: S) -> Result<Rc<Self>> {
        fs::create_dir_all(&root)?;
        let mut entries = HashMap::new();
        for file in fs::read_dir(&root)? {
            let file = file?;
            match file.file_name().to_str().and_then(|name| name.strip_suffix(".zip")) {
                Some(name) => {
                    let bytes = file.metadata()?.len();
                    entries.insert(
                        name.to_owned(),
                        Entry { state: State::Zipped, bytes, last_used: Instant::now() },
                    );
                }
                None => remove_later(file.path()),
            }
        }
        Ok(Rc::new(Self {
            source,
            root,
            limit_bytes,
            // A machine's workers all unpack a sale's code at once, and must not take every core to do it.
            unpackers: (cores / 2).min(MOST_UNPACKERS),
            used_bytes: entries.values().map(|entry| entry.bytes).sum::<u64>().into(),
            entries: entries.into(),
            leaving: RefCell::default(),
            loading: LoadingRoom::default(),
        }))
    }

    /// However many ask at once, the code is fetched once. The fetch goes on if they all give up.
    pub async fn get(self: &Rc<Self>, tenant: TenantId, code: Code) -> Result<Rc<Unpacked>> {
        let load = {
            let mut entries = self.entries.borrow_mut();
            let unknown = || Entry { state: State::Zipped, bytes: 0, last_used: Instant::now() };
            let entry = entries.entry(name(tenant, Parcel::of(code))).or_insert_with(unknown);
            entry.last_used = Instant::now();
            match &entry.state {
                State::Ready(unpacked) => return Ok(unpacked.clone()),
                State::Loading(load) => load.clone(),
                State::Zipped => {
                    let load = self.clone().load(tenant, code).boxed_local().shared();
                    spawn_local(load.clone());
                    entry.state = State::Loading(load.clone());
                    load
                }
            }
        };
        load.await.map_err(|error| anyhow!("{error:#}"))
    }

    async fn load(self: Rc<Self>, tenant: TenantId, code: Code) -> Result<Rc<Unpacked>, Rc<anyhow::Error>> {
        let name = name(tenant, Parcel::of(code));
        // Never the name of a folder that is still being removed.
        let path = self.root.join(format!("{name}.{:08x}", rand::random::<u32>()));
        if let Err(error) = self.fill(&name, tenant, code, path.clone()).await {
            tracing::warn!(%tenant, hash = %code.hash, "can't load code: {error:#}");
            remove_later(path);
            self.forget(&name);
            return Err(error.into());
        }
        let unpacked = Rc::new(Unpacked { path, last_run: Instant::now().into(), is_recalled: false.into() });
        self.change(&name, |entry| entry.state = State::Ready(unpacked.clone()));
        Ok(unpacked)
    }

    async fn fill(&self, name: &str, tenant: TenantId, code: Code, folder: PathBuf) -> Result<()> {
        let _room = self.loading.enter(tenant, code.zip_bytes).await;
        let began = Instant::now();
        let zip_path = zip_path(&self.root, name);
        let kept = PORTERS.spawn_blocking({
            let zip_path = zip_path.clone();
            move || parcel::open(code, &fs::read(zip_path).ok()?).ok()
        });
        let (zip, is_kept) = match kept.await? {
            Some(zip) => (zip, true),
            None => (self.source.fetch(tenant, code).await.context("fetching")?, false),
        };
        let fetched = Instant::now();
        metrics::histogram!("lanternfish_code_fetch_seconds").record(fetched - began);
        let package = PORTERS.spawn_blocking({
            let zip = zip.clone();
            move || Package::open(zip)
        });
        let package = package.await??;
        self.reserve(name, tenant, code.zip_bytes + package.unpacked_bytes())?;
        let threads = self.unpackers;
        let unpack = PORTERS.spawn_blocking(move || package.unpack(&folder, threads));
        let keep = PORTERS.spawn_blocking(move || {
            if is_kept { Ok(()) } else { write_private(&zip_path, &parcel::seal(code, &zip)) }
        });
        let (unpacked, kept) = tokio::join!(unpack, keep);
        unpacked??;
        metrics::histogram!("lanternfish_code_unpack_seconds").record(fetched.elapsed());
        Ok(kept??)
    }

    /// Charges an entry for its size, and evicts what has gone unused for longest until all fits.
    /// If that is not enough, it recalls code that is in use.
    fn reserve(&self, name: &str, tenant: TenantId, bytes: u64) -> Result<()> {
        self.change(name, |entry| {
            self.used_bytes.set(self.used_bytes.get() - entry.bytes + bytes);
            entry.bytes = bytes;
        });
        self.leaving.borrow_mut().retain(|(unpacked, _)| unpacked.strong_count() > 0);
        let own = format!("{tenant}-");
        while self.exceeds_share(&own, bytes) {
            let oldest = self.oldest_unused(&own);
            self.forget(&oldest.context("this tenant's code in use fills its share; raise code_cache_mb")?);
        }
        while self.used_bytes.get() > self.limit_bytes
            && let Some(evicted) = self.oldest_unused("").or_else(|| self.least_deserving(&own))
        {
            self.forget(&evicted);
        }
        metrics::gauge!("lanternfish_code_cache_bytes").set(self.used_bytes.get() as f64);
        ensure!(
            self.used_bytes.get() <= self.limit_bytes,
            "code in use fills the cache; raise code_cache_mb"
        );
        Ok(())
    }

    /// Idle sandboxes keep their code in place. So that one tenant's can't shut everyone else out, it may add
    /// more only while it has less than half of the room that others are not using, or than an equal share.
    fn exceeds_share(&self, prefix: &str, adding: u64) -> bool {
        if self.used_bytes.get() <= self.limit_bytes / 2 {
            return false;
        }
        let entries = self.entries.borrow();
        let own: u64 =
            entries.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, entry)| entry.bytes).sum();
        let mut others = holdings(&entries);
        others.remove(prefix);
        let left = self.limit_bytes.saturating_sub(others.values().sum());
        // Among the others, this tenant, and one that is yet to come.
        let equal_share = self.limit_bytes / (others.len() as u64 + 2);
        own - adding > equal_share.max(left / 2)
    }

    /// The code in use that should make way: of a tenant that has more than the one who asks, the more it has
    /// and the longer since the code ran. So a hoard goes first, and a sale's code, which always runs, last.
    fn least_deserving(&self, prefix: &str) -> Option<String> {
        if self.leaving.borrow().iter().map(|(_, bytes)| bytes).sum::<u64>() > self.limit_bytes / 10 {
            return None;
        }
        let (entries, now) = (self.entries.borrow(), Instant::now());
        let held = holdings(&entries);
        let scores = entries.iter().filter_map(|(name, entry)| {
            let State::Ready(unpacked) = &entry.state else { return None };
            let bytes = *held.get(prefix_of(name)).filter(|bytes| **bytes > held[prefix])?;
            Some((u128::from(bytes) * (now - unpacked.last_run.get()).as_micros(), name))
        });
        scores.max().map(|(_, name)| name.clone())
    }

    fn oldest_unused(&self, prefix: &str) -> Option<String> {
        let entries = self.entries.borrow();
        let unused = entries.iter().filter(|(name, entry)| name.starts_with(prefix) && !entry.is_in_use());
        unused.min_by_key(|(_, entry)| entry.last_used).map(|(name, _)| name.clone())
    }

    fn forget(&self, name: &str) {
        let Some(entry) = self.entries.borrow_mut().remove(name) else { return };
        self.used_bytes.set(self.used_bytes.get() - entry.bytes);
        remove_later(zip_path(&self.root, name));
        if let State::Ready(unpacked) = entry.state
            && Rc::strong_count(&unpacked) > 1
        {
            unpacked.is_recalled.set(true);
            self.leaving.borrow_mut().push((Rc::downgrade(&unpacked), entry.bytes));
        }
    }

    fn change(&self, name: &str, change: impl FnOnce(&mut Entry)) {
        change(self.entries.borrow_mut().get_mut(name).expect("an entry is not evicted while it loads"));
    }
}

/// Where a sealed zip lies, if the cache in `root` has it. It may be only partly written.
pub fn kept_zip(root: &Path, tenant: TenantId, parcel: Parcel) -> PathBuf {
    zip_path(root, &name(tenant, parcel))
}

fn zip_path(root: &Path, name: &str) -> PathBuf {
    root.join(format!("{name}.zip"))
}

fn name(tenant: TenantId, parcel: Parcel) -> String {
    format!("{tenant}-{}", hex::encode(parcel.name))
}

/// The part of a [`name`] that says whose it is.
fn prefix_of(name: &str) -> &str {
    name.split_inclusive('-').next().unwrap_or(name)
}

/// The bytes that each tenant has in use, by [`prefix_of`].
fn holdings(entries: &HashMap<String, Entry>) -> HashMap<&str, u64> {
    let mut held = HashMap::new();
    for (name, entry) in entries.iter().filter(|(_, entry)| entry.is_in_use()) {
        *held.entry(prefix_of(name)).or_default() += entry.bytes;
    }
    held
}

fn write_private(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    fs::OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?.write_all(bytes)
}

fn remove_later(path: PathBuf) {
    PORTERS.spawn_blocking(move || fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)));
}

#[cfg(test)]
mod tests;
