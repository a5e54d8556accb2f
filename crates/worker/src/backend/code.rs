//! Getting functions' code and runtimes' images onto a worker.

use std::sync::Arc;

use blobs::presigned::PresignedReads;
use model::{Revision, Runtime, Version};
use protocol::Refusal;

#[expect(async_fn_in_trait, reason = "the worker has one thread, so its futures need not be `Send`")]
pub trait CodeSource {
    type Code;

    /// Gets a version's code onto this machine. It is called again for every start, so must be quick if the code
    /// is here already.
    async fn fetch(&self, version: &Arc<Version>) -> Result<Self::Code, Refusal>;

    fn is_store_reachable(&self) -> bool {
        true
    }

    fn is_short_of_disk(&self) -> bool {
        false
    }

    /// Starts installing the added images that a placement node has listed.
    fn prefetch_images(&self, _: Revision, _: Vec<(Runtime, model::Code)>) {}

    /// `Some` if it needs placement nodes to presign its reads of the bucket.
    fn presigned_reads(&self) -> Option<&PresignedReads> {
        None
    }

    /// Names all the versions that have provisioned sandboxes here, whose code is to be kept. Replaces the last call.
    fn set_provisioned(&self, _: &[Arc<Version>]) {}

    /// Returns while a fetch is waiting for idle sandboxes that are no longer usable to be destroyed.
    async fn until_disk_is_needed(&self) {
        std::future::pending().await
    }

    /// Answers another worker's request for code. Hanging up sends it elsewhere.
    fn serve_peer(&self, _peer: wire::Stream) {}
}
