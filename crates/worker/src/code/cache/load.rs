//! Getting one zip from this worker's disk, its peers or the store, and unpacking it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use blobs::encrypted;
use blobs::encrypted::{CHUNK_BYTES, EncryptedBlob};
use model::{Code, ContainerImage, TenantId};
use package::{Chunks, Package};
use protocol::Refusal;
use tokio::time::{Instant, timeout_at};

use super::disk::MAX_WAIT_FOR_FILES;
use super::room::NoRoom;
use super::{Cache, IO_POOL, Name, Source, State, Unpacked, remove_later};

/// A load may wait several times: for its zip, for its files, and whenever other loads have taken the room first.
const MAX_WAIT_IN_VAIN: Duration = Duration::from_secs(5);
const MAX_UNPURGED_ZIP_BYTES: u64 = 8 << 20;

impl<S: Source> Cache<S> {
    pub(super) async fn load(
        self: Rc<Self>,
        tenant: TenantId,
        code: Code,
        image: Option<ContainerImage>,
    ) -> Result<Rc<Unpacked>, Refusal> {
        let name = Name::new(tenant, EncryptedBlob::of(code));
        let mut loaded = self.try_load(name, code, image.as_ref()).await;
        let (mut waited_in_vain, give_up_at) = (Duration::ZERO, Instant::now() + MAX_WAIT_FOR_FILES);
        while let Err(Some(no_room)) = loaded.as_ref().map_err(Error::downcast_ref)
            && Instant::now() < give_up_at
            && waited_in_vain < MAX_WAIT_IN_VAIN
        {
            let began = Instant::now();
            // It has left the loading room meanwhile, which others need.
            let has_progressed = match *no_room {
                NoRoom::Yet { bytes } => self.wait_for_disk(name, bytes).await,
                NoRoom::Behind(other) => timeout_at(give_up_at, self.wait_for_load(other)).await.is_ok(),
                _ => break,
            };
            if !has_progressed {
                waited_in_vain += began.elapsed();
            }
            loaded = self.try_load(name, code, image.as_ref()).await;
        }
        if code.zip_bytes > MAX_UNPURGED_ZIP_BYTES {
            // The next load may not be given the memory that this one has freed, and the two would then add up.
            IO_POOL.spawn_blocking(|| mimalloc::collect(true));
        }
        let unpacked = loaded.map_err(|error| {
            tracing::warn!(%tenant, hash = %code.hash, "can't load code: {error:#}");
            self.forget(name);
            let is_full = |cause: &io::Error| {
                matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            };
            if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_full) {
                self.forget_unused();
            }
            if error.is::<NoRoom>() { Refusal::NoRoom } else { Refusal::CodeUnavailable }
        })?;
        self.change(name, |entry| entry.state = State::Ready(unpacked.clone()));
        Ok(unpacked)
    }

    async fn try_load(&self, name: Name, code: Code, image: Option<&ContainerImage>) -> Result<Rc<Unpacked>> {
        let _place = match image {
            Some(image) => self.loading.enter_image(name.tenant, image.disk_bytes).await,
            None => self.loading.enter(name.tenant, code.zip_bytes).await,
        };
        let began = Instant::now();
        let (unpacked, fetched) = match image {
            Some(image) => self.fetch_and_unpack_image(name, image).await?,
            None => self.fetch_and_unpack(name, code).await?,
        };
        metrics::histogram!("lanternfish_code_fetch_seconds").record(fetched - began);
        metrics::histogram!("lanternfish_code_unpack_seconds").record(fetched.elapsed());
        Ok(unpacked)
    }

    /// Also returns the time at which the whole zip was at hand.
    async fn fetch_and_unpack(&self, name: Name, code: Code) -> Result<(Rc<Unpacked>, Instant)> {
        self.reserve_disk(name, self.charge(code.zip_bytes, 1))?;
        let zip_path = name.zip_in(&self.root);
        let kept = IO_POOL.spawn_blocking({
            let zip_path = zip_path.clone();
            move || encrypted::open(code, &fs::read(zip_path).ok()?).ok()
        });
        if let Some(zip) = kept.await? {
            let fetched = Instant::now();
            return Ok((self.unpack(name, code, zip.into()).await?, fetched));
        }
        // For a zip of one chunk, meeting a peer costs more than the store is spared.
        if code.zip_bytes > CHUNK_BYTES as u64 {
            // The chunks are unpacked as they arrive. No sandbox sees the folder unless they match the hash.
            let (sender, chunks) = Chunks::channel(code.zip_bytes, CHUNK_BYTES);
            let fetch = async |copy| self.source.fetch_chunks(name.tenant, code, sender, copy).await;
            match tokio::join!(self.save_zip(name, fetch), self.unpack(name, code, chunks)) {
                (Ok(fetched), unpacked) => return Ok((unpacked?, fetched)),
                (Err(error), _) => {
                    tracing::warn!(hash = %code.hash, "peers failed to supply code: {error:#}")
                }
            }
        }
        let zip = self.source.fetch_whole(name.tenant, code).await.context("fetching")?;
        let (fetched, chunks) = (Instant::now(), zip.clone().into());
        let save =
            IO_POOL.spawn_blocking(move || encrypted::seal_into(code, &zip, create_private(&zip_path)?));
        let (unpacked, saved) = tokio::join!(self.unpack(name, code, chunks), save);
        saved??;
        Ok((unpacked?, fetched))
    }

    /// Peers are served from the saved zip, so it gets its name only when `fill` has written all of it.
    pub(super) async fn save_zip(
        &self,
        name: Name,
        fill: impl AsyncFnOnce(File) -> Result<()>,
    ) -> Result<Instant> {
        let draft = self.unused_path(name);
        let save = async {
            let (to_create, to_rename, zip_path) = (draft.clone(), draft.clone(), name.zip_in(&self.root));
            fill(IO_POOL.spawn_blocking(move || create_private(&to_create)).await??).await?;
            IO_POOL.spawn_blocking(move || fs::rename(to_rename, zip_path)).await??;
            Ok(Instant::now())
        };
        save.await.inspect_err(|_| remove_later(draft, self.files_of(name)))
    }

    async fn unpack(&self, name: Name, code: Code, zip: Chunks) -> Result<Rc<Unpacked>> {
        let package = IO_POOL.spawn_blocking(move || Package::open_stored(zip)).await??;
        self.reserve(name, code.zip_bytes + package.unpacked_bytes(), 1 + package.inodes())?;
        let unpacked = self.new_folder(name);
        let (folder, threads) = (unpacked.path.clone(), self.unpackers);
        IO_POOL.spawn_blocking(move || package.unpack(&folder, threads)).await??;
        Ok(Rc::new(unpacked))
    }

    /// Dropping it removes the folder, which the caller is to make.
    pub(super) fn new_folder(&self, name: Name) -> Unpacked {
        Unpacked {
            path: self.unused_path(name),
            last_run: Instant::now().into(),
            is_recalled: false.into(),
            runs: Rc::default(),
            files: self.files_of(name),
        }
    }

    fn files_of(&self, name: Name) -> Arc<()> {
        self.entries.borrow()[&name].files.clone()
    }

    /// Never the name of a folder that is still being removed.
    fn unused_path(&self, name: Name) -> PathBuf {
        self.root.join(format!("{name}.{:08x}", rand::random::<u32>()))
    }
}

fn create_private(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(path)
}
