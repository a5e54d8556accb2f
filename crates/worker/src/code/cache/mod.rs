//! Unpacked code on this worker's disk. All of it can be fetched again, so nothing here is synced.

mod container;
mod disk;
mod load;
mod name;
mod room;
mod standby;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use std::sync::{self, Arc};

use anyhow::Result;
use blobs::encrypted::EncryptedBlob;
use bytes::Bytes;
use futures::future::{FutureExt, LocalBoxFuture, Shared};
use model::{Code, ContainerImage, TenantId, Version};
use package::ChunkSender;
use protocol::Refusal;
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags, statvfs};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::Instant;

pub use self::name::Name;
use super::IO_POOL;
use super::loading::LoadingRoom;

const MAX_UNPACKERS: usize = 4;

pub struct Cache<S> {
    source: S,
    root: PathBuf,
    limit_bytes: u64,
    /// Zero if the file system has no fixed number.
    disk_inodes: u64,
    /// The worker's.
    memory_bytes: u64,
    unpackers: usize,
    entries: RefCell<HashMap<Name, Entry>>,
    used_bytes: Cell<u64>,
    recalled: RefCell<Vec<Recalled>>,
    /// The code of provisioned sandboxes. Evicting it would destroy them.
    provisioned: RefCell<HashSet<Name>>,
    loading: LoadingRoom,
    needs_disk: Notify,
    opened: Instant,
}

/// Evicted, and still on the disk until its last sandbox is gone and its files are removed. It is not counted as used.
struct Recalled {
    tenant: TenantId,
    bytes: u64,
    since: Instant,
    files: sync::Weak<()>,
    runs: Weak<()>,
}

/// Where zips come from when they are not on the disk.
pub trait Source: 'static {
    /// The zip from the store, checked against its hash.
    async fn fetch_whole(&self, tenant: TenantId, code: Code) -> Result<Bytes>;

    /// A part of a container image, from other workers or else the store, checked against its hash.
    async fn fetch_part(&self, tenant: TenantId, part: Code) -> Result<Bytes>;

    /// The zip from other workers: its chunks go to `sender`, and sealed to `copy`. Success means that they
    /// match its hash.
    async fn fetch_chunks(&self, tenant: TenantId, code: Code, sender: ChunkSender, copy: File)
    -> Result<()>;
}

/// A folder of code, which stays for as long as this is held.
#[derive(Debug)]
pub struct Unpacked {
    path: PathBuf,
    last_run: Cell<Instant>,
    is_recalled: Cell<bool>,
    /// Each [`Run`] has a clone.
    runs: Rc<()>,
    files: Arc<()>,
}

/// While it is held, evicting the code is not expected to free any disk.
pub struct Run {
    _count: Rc<()>,
}

impl Unpacked {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn note_run(&self) -> Run {
        self.last_run.set(Instant::now());
        Run { _count: self.runs.clone() }
    }

    /// Its room is needed, so its sandboxes should go as soon as they are idle.
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.get()
    }
}

impl Drop for Unpacked {
    fn drop(&mut self) {
        remove_later(self.path.clone(), self.files.clone());
    }
}

struct Entry {
    state: State,
    /// What it takes of the cache.
    bytes: u64,
    /// What it would take if its files were empty. On a small worker that can be more than any zip's bytes.
    charge_for_files: u64,
    /// What it may have written. That is more while only its zip has been admitted.
    disk_bytes: u64,
    /// Whatever has yet to remove some of its files holds a clone.
    files: Arc<()>,
    last_used: Instant,
}

impl Entry {
    fn zipped(bytes: u64) -> Self {
        Self {
            state: State::Zipped,
            bytes,
            charge_for_files: 0,
            disk_bytes: bytes,
            files: Arc::default(),
            last_used: Instant::now(),
        }
    }

    fn is_running(&self) -> bool {
        matches!(&self.state, State::Ready(unpacked) if Rc::strong_count(&unpacked.runs) > 1)
    }

    fn has_sandboxes(&self) -> bool {
        matches!(&self.state, State::Ready(unpacked) if Rc::strong_count(unpacked) > 1)
    }

    fn idle_since(&self) -> Instant {
        match &self.state {
            State::Ready(unpacked) => self.last_used.max(unpacked.last_run.get()),
            State::Zipped | State::Loading(_) => self.last_used,
        }
    }
}

enum State {
    /// Left by an earlier run. Power may have failed since, so only a zip is kept, which its hash vouches for.
    Zipped,
    Loading(Load),
    Ready(Rc<Unpacked>),
}

type Load = Shared<LocalBoxFuture<'static, Result<Rc<Unpacked>, Refusal>>>;

impl<S: Source> Cache<S> {
    pub fn open(
        root: PathBuf,
        limit_bytes: u64,
        memory_bytes: u64,
        cores: usize,
        source: S,
    ) -> Result<Rc<Self>> {
        fs::create_dir_all(&root)?;
        // Other file systems lack the flag, and don't need it.
        _ = spread_subfolders(&root);
        let mut entries = HashMap::new();
        for file in fs::read_dir(&root)? {
            let file = file?;
            match Name::of_zip(&file.path()) {
                Some(name) => _ = entries.insert(name, Entry::zipped(file.metadata()?.len())),
                None => remove_later(file.path(), Arc::default()),
            }
        }
        Ok(Rc::new(Self {
            source,
            disk_inodes: statvfs(&root).map_or(0, |disk| fixed_inodes(disk.f_files, disk.f_ffree)),
            root,
            limit_bytes,
            memory_bytes,
            // A machine's workers all unpack a sale's code at once, and must not take every core to do it.
            unpackers: cores.div_ceil(2).min(MAX_UNPACKERS),
            used_bytes: entries.values().map(|entry| entry.bytes).sum::<u64>().into(),
            entries: entries.into(),
            recalled: RefCell::default(),
            provisioned: RefCell::default(),
            loading: LoadingRoom::new(memory_bytes),
            needs_disk: Notify::new(),
            opened: Instant::now(),
        }))
    }

    /// One of a version's zips, with its bytecode if the version has that. Bytecode only saves time, so the upload
    /// serves instead when that can't be had, and meanwhile if the upload is unpacked already.
    pub async fn get_for(self: &Rc<Self>, version: &Version, upload: Code) -> Result<Rc<Unpacked>, Refusal> {
        // Python ignores another version's bytecode, so a zip that has that is as good as the upload.
        if let Some(compiled) =
            version.compiled.iter().find(|it| it.upload == upload.hash).and_then(|it| it.zip)
        {
            let load = self.get(version.tenant, compiled);
            let loaded =
                if self.is_ready(version.tenant, upload) { load.now_or_never() } else { Some(load.await) };
            if let Some(Ok(unpacked)) = loaded {
                return Ok(unpacked);
            }
        }
        self.get(version.tenant, upload).await
    }

    pub fn set_provisioned(&self, versions: &[Arc<Version>]) {
        let names = versions.iter().flat_map(|version| {
            let zips = version
                .uploads()
                .chain([version.code])
                .chain(version.compiled.iter().filter_map(|compiled| compiled.zip));
            zips.map(|zip| Name::new(version.tenant, EncryptedBlob::of(zip)))
        });
        self.provisioned.replace(names.collect());
    }

    fn is_ready(&self, tenant: TenantId, code: Code) -> bool {
        let entries = self.entries.borrow();
        entries
            .get(&Name::new(tenant, EncryptedBlob::of(code)))
            .is_some_and(|entry| matches!(entry.state, State::Ready(_)))
    }

    pub async fn get(self: &Rc<Self>, tenant: TenantId, zip: Code) -> Result<Rc<Unpacked>, Refusal> {
        self.get_or_load(tenant, zip, None).await
    }

    pub async fn get_image(self: &Rc<Self>, version: &Version) -> Result<Rc<Unpacked>, Refusal> {
        let image = version.container_image().ok_or(Refusal::CodeUnavailable)?;
        self.get_or_load(version.tenant, version.code, Some(image)).await
    }

    /// However many ask at once, the code is fetched once. The fetch goes on if they all give up.
    async fn get_or_load(
        self: &Rc<Self>,
        tenant: TenantId,
        code: Code,
        image: Option<&ContainerImage>,
    ) -> Result<Rc<Unpacked>, Refusal> {
        let load = {
            let mut entries = self.entries.borrow_mut();
            let entry =
                entries.entry(Name::new(tenant, EncryptedBlob::of(code))).or_insert_with(|| Entry::zipped(0));
            entry.last_used = Instant::now();
            match &entry.state {
                State::Ready(unpacked) => return Ok(unpacked.clone()),
                State::Loading(load) => load.clone(),
                State::Zipped => {
                    let load = self.clone().load(tenant, code, image.cloned()).boxed_local().shared();
                    spawn_local(load.clone());
                    entry.state = State::Loading(load.clone());
                    load
                }
            }
        };
        load.await
    }

    fn change(&self, name: Name, change: impl FnOnce(&mut Entry)) {
        change(self.entries.borrow_mut().get_mut(&name).expect("an entry is not evicted while it loads"));
    }
}

/// Some file systems, such as shared folders of virtual machines, make up a total that is below what they say is free.
fn fixed_inodes(total: u64, free: u64) -> u64 {
    if free > total { 0 } else { total }
}

/// Has ext4 put each zip's files in a block group of their own, as `chattr +T` does. Otherwise all unpacking on the
/// machine competes for one group's inodes, and without a journal, ext4 searches past every recently freed one.
fn spread_subfolders(folder: &Path) -> std::io::Result<()> {
    let folder = File::open(folder)?;
    Ok(ioctl_setflags(&folder, ioctl_getflags(&folder)? | IFlags::TOPDIR)?)
}

fn remove_later(path: PathBuf, files: Arc<()>) {
    IO_POOL.spawn_blocking(move || {
        _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        drop(files);
    });
}

#[cfg(test)]
mod tests;
