//! How a function's code gets from the store into a folder that a sandbox can be given.

mod cache;
mod loading;
mod relay;

use std::fs::File;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use blobs::CodeStore;
use bytes::Bytes;
pub use cache::{Cache, Run, Unpacked};
use model::{Code, TenantId};
use package::ChunkSender;
use tokio::runtime::{Builder, Runtime};

pub type Relay = relay::Relay<CodeStore>;

/// Megabytes are moved, hashed and unpacked on these threads, which give way to those that serve invokes.
static IO_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    // On Linux this sets the calling thread's priority alone. If it fails, only latency suffers.
    let give_way = || _ = rustix::process::setpriority_process(None, 10);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("code").on_thread_start(give_way).enable_all();
    builder.build().expect("a worker can make threads")
});

/// Called as the worker starts, because threads may be scarce later.
pub fn start_threads() {
    LazyLock::force(&IO_POOL);
}

pub fn serve_peer(relay: Arc<Relay>, peer: wire::Stream) {
    IO_POOL.spawn(async move { relay.serve(peer).await });
}

/// An added runtime's archive, checked against its hash.
pub async fn fetch_image(relay: Arc<Relay>, image: Code) -> Result<Bytes> {
    IO_POOL.spawn(async move { relay.fetch_image(TenantId::OPERATOR, image).await }).await?
}

impl<O: relay::Origin> cache::Source for Arc<relay::Relay<O>> {
    async fn fetch_whole(&self, tenant: TenantId, code: Code) -> Result<Bytes> {
        let relay = self.clone();
        IO_POOL.spawn(async move { relay::Relay::fetch_whole(&relay, tenant, code).await }).await?
    }

    async fn fetch_part(&self, tenant: TenantId, part: Code) -> Result<Bytes> {
        let relay = self.clone();
        IO_POOL.spawn(async move { relay.fetch_image(tenant, part).await }).await?
    }

    async fn fetch_chunks(
        &self,
        tenant: TenantId,
        code: Code,
        sender: ChunkSender,
        copy: File,
    ) -> Result<()> {
        IO_POOL.spawn(self.clone().fetch_chunks(tenant, code, sender, copy)).await?
    }
}

impl relay::Origin for CodeStore {
    fn is_reachable(&self) -> bool {
        self.is_reachable()
    }

    async fn zip(&self, code: Code) -> Result<Bytes> {
        self.get(code).await
    }

    async fn chunk(&self, chunk: relay::Chunk) -> Result<Bytes> {
        self.get_chunk(chunk.parcel, chunk.index).await
    }
}
