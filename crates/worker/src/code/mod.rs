//! How a function's code gets from the store into a folder that a sandbox can be given.

mod cache;

use anyhow::Result;
use bytes::Bytes;
use model::{Code, TenantId};
use store::nats::CodeStore;

pub use cache::{Cache, Unpacked};

impl cache::Source for CodeStore {
    async fn fetch(&self, tenant: TenantId, code: Code) -> Result<Bytes> {
        self.get(tenant, code).await
    }
}
