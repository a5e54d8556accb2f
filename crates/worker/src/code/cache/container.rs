//! Unpacking a container image while its parts arrive. The whole image is one entry of the cache.
//!
//! Each sealed part is then kept as an entry of its own, if there is room. It serves peers, this worker's next life, and the
//! tenant's next image that has the same layer.

use std::fs;
use std::io::{self, Read};
use std::rc::Rc;

use anyhow::Result;
use blobs::encrypted::{self, EncryptedBlob};
use bytes::{Buf, Bytes};
use model::{Code, ContainerImage};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::{Cache, Entry, IO_POOL, Name, Source, State, Unpacked};

impl<S: Source> Cache<S> {
    /// Also returns the time at which the last part was at hand.
    pub(super) async fn fetch_and_unpack_image(
        &self,
        name: Name,
        image: &ContainerImage,
    ) -> Result<(Rc<Unpacked>, Instant)> {
        self.reserve(name, image.disk_bytes, image.inodes)?;
        let (unpacked, (sender, parts)) = (self.new_folder(name), mpsc::channel(1));
        let (root, parts) = (unpacked.path.clone(), Joined { parts, part: None });
        let working_directory = image.command.working_directory.clone();
        let unpack = IO_POOL.spawn_blocking(move || {
            image::container::unpack(parts, &root, init::native::PRELOAD)
                .map(|()| image::container::make_working_directory(&root, &working_directory))
        });
        let fetch = async move {
            let mut previous: Option<(_, oneshot::Receiver<()>)> = None;
            for &part in &image.parts {
                let next =
                    async { (self.loading.enter_part(part.zip_bytes).await, self.part(name, part).await) };
                // Memory is freed while more is awaited, or images could wait for each other for ever.
                let free_previous = async {
                    if let Some((_memory, until_read)) = previous.take() {
                        _ = until_read.await;
                    }
                };
                let ((memory, bytes), ()) = tokio::join!(next, free_previous);
                let (_unread, until_read) = oneshot::channel();
                // If unpacking has failed, its error is the one to report.
                let Ok(()) = sender.send(Part { bytes: bytes?, _unread }).await else { break };
                previous = Some((memory, until_read));
            }
            anyhow::Ok((Instant::now(), previous))
        };
        let (fetched, result) = tokio::join!(fetch, unpack);
        let (fetched, _last_part) = fetched?;
        result?.map(|()| (Rc::new(unpacked), fetched))
    }

    async fn part(&self, image: Name, part: Code) -> Result<Bytes> {
        let (tenant, blob) = (image.tenant, EncryptedBlob::of(part));
        let path = Name::new(tenant, blob).zip_in(&self.root);
        if let Some(kept) =
            IO_POOL.spawn_blocking(move || encrypted::open(part, &fs::read(path).ok()?).ok()).await?
        {
            return Ok(kept);
        }
        let bytes = self.source.fetch_part(tenant, part).await?;
        self.keep(image, part, bytes.clone()).await;
        Ok(bytes)
    }

    async fn keep(&self, image: Name, part: Code, bytes: Bytes) {
        let name = Name::new(image.tenant, EncryptedBlob::of(part));
        {
            let mut entries = self.entries.borrow_mut();
            let (State::Loading(load), false) = (&entries[&image].state, entries.contains_key(&name)) else {
                return;
            };
            let entry = Entry { state: State::Loading(load.clone()), ..Entry::zipped(0) };
            entries.insert(name, entry);
        }
        let write = async |file: fs::File| {
            Ok(IO_POOL.spawn_blocking(move || encrypted::seal_into(part, &bytes, file)).await??)
        };
        // It is not worth anybody's sandbox.
        if !self.is_half_held()
            && self.reserve(name, part.zip_bytes, 1).is_ok()
            && self.save_zip(name, write).await.is_ok()
        {
            self.change(name, |entry| entry.state = State::Zipped);
        } else {
            self.forget(name);
        }
    }
}

struct Part {
    bytes: Bytes,
    /// Dropping it frees the part's place in the loading room.
    _unread: oneshot::Sender<()>,
}

/// The parts as one stream, for a thread that may block.
struct Joined {
    parts: mpsc::Receiver<Part>,
    part: Option<Part>,
}

impl Read for Joined {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(mut part) = self.part.take().or_else(|| self.parts.blocking_recv()) else { return Ok(0) };
        let read = (&mut part.bytes).reader().read(buffer);
        self.part = part.bytes.has_remaining().then_some(part);
        read
    }
}
