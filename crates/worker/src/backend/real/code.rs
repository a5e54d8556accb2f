//! Code from the worker's cache, which gets it from a peer or the bucket.

use std::rc::Rc;
use std::sync::Arc;

use blobs::presigned::PresignedReads;
use futures::future::{OptionFuture, try_join};
use model::{Revision, Runtime, Version};
use protocol::Refusal;
use sandbox::Folders;

use super::Real;
use crate::backend::CodeSource;
use crate::code::{self, Run, Unpacked};

/// A version's unpacked zips or container image, which the cache keeps for as long as this is held.
#[derive(Clone)]
pub struct Code {
    function: Rc<Unpacked>,
    layers: Option<Rc<Unpacked>>,
}

impl CodeSource for Real {
    type Code = Code;

    async fn fetch(&self, version: &Arc<Version>) -> Result<Code, Refusal> {
        if version.container.is_some() {
            return Ok(Code { function: self.code.get_image(version).await?, layers: None });
        }
        let get = |code| self.code.get_for(version, code);
        let layers = OptionFuture::from(version.layers.as_ref().map(|layers| get(layers.merged)));
        let (function, layers) = try_join(get(version.code), async { layers.await.transpose() }).await?;
        let has_image = self.runtimes.ensure(version.runtime, version.image()).await;
        has_image.then_some(Code { function, layers }).ok_or(Refusal::CodeUnavailable)
    }

    fn is_store_reachable(&self) -> bool {
        self.relay.has_origin()
    }

    fn is_short_of_disk(&self) -> bool {
        self.code.is_short_of_room_for_standby()
    }

    fn prefetch_images(&self, revision: Revision, images: Vec<(Runtime, model::Code)>) {
        self.runtimes.prefetch(revision, images);
    }

    fn presigned_reads(&self) -> Option<&PresignedReads> {
        self.store.presigned()
    }

    fn set_provisioned(&self, versions: &[Arc<Version>]) {
        self.code.set_provisioned(versions);
    }

    async fn until_disk_is_needed(&self) {
        self.code.until_disk_is_needed().await;
    }

    fn serve_peer(&self, peer: wire::Stream) {
        code::serve_peer(self.relay.clone(), peer);
    }
}

impl Code {
    pub(super) fn folders(&self) -> Folders<'_> {
        Folders { code: self.function.path(), layers: self.layers.as_deref().map(Unpacked::path) }
    }

    /// The cache needs its room back.
    pub(super) fn is_recalled(&self) -> bool {
        self.parts().any(Unpacked::is_recalled)
    }

    pub(super) fn note_run(&self) -> (Run, Option<Run>) {
        (self.function.note_run(), self.layers.as_deref().map(Unpacked::note_run))
    }

    fn parts(&self) -> impl Iterator<Item = &Unpacked> {
        std::iter::once(&*self.function).chain(self.layers.as_deref())
    }
}
