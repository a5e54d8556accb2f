//! Tenants' zips, by tenant and hash, in chunks.

use super::{
    servers::{Servers, spawn, within},
    session::Session,
};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream, stream::FuturesUnordered};
use model::{Code, CodeHash, NodeConfig, TenantId};
use std::time::Duration;

const FETCHED_BYTES: &str = "lanternfish_code_origin_bytes_total";
pub const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 4;

#[derive(Clone)]
pub struct CodeStore {
    servers: Servers,
}

impl CodeStore {
    /// Returns at once, whether or not the servers are up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        metrics::counter!(FETCHED_BYTES).increment(0);
        Ok(Self { servers: Servers::connect(config)? })
    }

    /// Returns once a majority of the servers has synced the zip to disk.
    pub async fn put(&self, tenant: TenantId, zip: Bytes) -> Result<Code> {
        let code = Code { hash: hash(zip.clone()).await?, zip_bytes: zip.len() as u64 };
        let blob = Blob { tenant, code };
        let write = move |session| {
            let zip = zip.clone();
            async move { blob.write(&session, &zip).await }
        };
        self.servers.write(blob.patience(), write).await.context("storing code")?;
        Ok(code)
    }

    /// The first copy that matches the hash.
    pub async fn get(&self, tenant: TenantId, code: Code) -> Result<Bytes> {
        metrics::counter!(FETCHED_BYTES).increment(code.zip_bytes);
        let servers = self.servers.clone();
        spawn(async move { Blob { tenant, code }.read_any(&servers).await }).await?
    }

    /// [`CHUNK_BYTES`] of a zip, or the rest of it. Only the whole can be checked against the hash.
    pub async fn get_chunk(&self, tenant: TenantId, code: Code, index: usize) -> Result<Bytes> {
        let (blob, servers) = (Blob { tenant, code }, self.servers.clone());
        let read = move |session| async move { blob.read_chunk(&session, index).await };
        let chunk = spawn(async move { blob.ask_any(&servers, read).await }).await??;
        metrics::counter!(FETCHED_BYTES).increment(chunk.len() as u64);
        Ok(chunk)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Blob {
    pub tenant: TenantId,
    pub code: Code,
}

impl Blob {
    pub async fn read_any(self, servers: &Servers) -> Result<Bytes> {
        self.ask_any(servers, move |session| async move { self.read(&session).await }).await
    }

    /// Asks one server, and the next as well whenever one fails or is slow.
    async fn ask_any<F>(self, servers: &Servers, read: impl Fn(Session) -> F + Copy) -> Result<Bytes>
    where
        F: Future<Output = Result<Bytes>>,
    {
        let mut untried: Vec<_> = servers.iter().collect();
        untried.sort_by_cached_key(|server| (server.current().is_some(), rand::random::<u8>()));
        let slow = Duration::from_millis(50 + 20 * self.chunks() as u64);
        let (mut reads, mut failures) = (FuturesUnordered::new(), Vec::new());
        loop {
            reads.extend(untried.pop().map(|server| async move {
                let read = async { read(server.session().await).await };
                within(self.patience(), read).await.context(server.name.clone())
            }));
            match tokio::time::timeout(slow, reads.next()).await {
                Ok(Some(Ok(zip))) => return Ok(zip),
                Ok(Some(Err(error))) => failures.push(format!("{error:#}")),
                Ok(None) => bail!("no store has code {} ({})", self.code.hash, failures.join("; ")),
                Err(_slow) => {}
            }
        }
    }

    pub async fn read(self, session: &Session) -> Result<Bytes> {
        let read = |index| self.read_chunk(session, index);
        let mut chunks = stream::iter(0..self.chunks()).map(read).buffered(CHUNKS_IN_FLIGHT);
        let mut zip = Vec::with_capacity(self.code.zip_bytes as usize);
        while let Some(chunk) = chunks.try_next().await? {
            zip.extend_from_slice(&chunk);
        }
        let zip = Bytes::from(zip);
        ensure!(hash(zip.clone()).await? == self.code.hash, "the copy does not match its hash");
        Ok(zip)
    }

    async fn read_chunk(self, session: &Session, index: usize) -> Result<Bytes> {
        session.last("CODE", &self.subject(index)).await?.context("a chunk is missing")
    }

    pub async fn write(self, session: &Session, zip: &Bytes) -> Result<()> {
        let write = |index: usize| {
            let chunk = zip.slice(index * CHUNK_BYTES..zip.len().min((index + 1) * CHUNK_BYTES));
            session.append(self.subject(index), chunk).map_ok(drop)
        };
        stream::iter(0..self.chunks()).map(write).buffered(CHUNKS_IN_FLIGHT).try_collect().await
    }

    fn chunks(self) -> usize {
        (self.code.zip_bytes as usize).div_ceil(CHUNK_BYTES)
    }

    pub fn name(self) -> String {
        format!("code.{}.{}", self.tenant, self.code.hash)
    }

    fn subject(self, chunk: usize) -> String {
        format!("{}.{chunk}", self.name())
    }

    pub fn patience(self) -> Duration {
        Duration::from_millis(5000 + 500 * self.chunks() as u64)
    }
}

async fn hash(zip: Bytes) -> Result<CodeHash> {
    Ok(tokio::task::spawn_blocking(move || package::hash(&zip)).await?)
}
