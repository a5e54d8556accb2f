//! Workers pass a zip among themselves, so that the store serves it about once however many want it.
//!
//! Each chunk has a tree of its own over all the workers, which everyone can work out from the topology.
//! A worker asks its parent, and only the root asks the store. So the chunks come from all sides at once,
//! nobody coordinates, and a dead worker is passed over for its parent. Peers are not trusted: they pass
//! on chunks that they can't open, and the whole zip must match its hash, or it is fetched again from the store.

mod silent_peers;

use std::collections::VecDeque;
use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blobs::encrypted;
use blobs::encrypted::{CHUNK_BYTES, EncryptedBlob, HashCheck};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Code, MAX_IMAGE_BYTES, NodeConfig, Role, TenantId};
use package::{ChunkSender, MAX_STORED_ZIP_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::OnceCell;
use tokio::time::error::Elapsed;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use wire::{Identity, Stream};

use self::silent_peers::SilentPeers;
use super::cache::Name;

const CHILDREN: usize = 16;
/// A prime, so that the roots of successive chunks go round all the workers, whatever their number.
const STRIDE: usize = 7919;
const CHUNKS_IN_FLIGHT: usize = 12;
/// These hold the table of contents of a zip of up to 8,000 files or so. The last may be very short.
const TAIL_CHUNKS: usize = 2;
/// How many are remembered for children that ask late. Once the zip is on disk, that serves them.
const CHUNKS_KEPT: usize = 64;
/// A peer that is alive shakes hands at once, and is then given time to ask its own parent.
const SIGN_OF_LIFE: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);
const ORIGIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct Relay<O> {
    origin: O,
    identity: Identity,
    address: SocketAddr,
    workers: Vec<SocketAddr>,
    cache_root: PathBuf,
    recent: Mutex<VecDeque<(Chunk, Place)>>,
    silent_peers: Arc<SilentPeers>,
}

/// Where a recent chunk is. It leaves memory once it has been written to the `copy` of a zip that is being fetched.
#[derive(Clone, Default)]
struct Place {
    memory: Arc<OnceCell<Bytes>>,
    copy: Weak<File>,
}

/// The code store.
pub trait Origin: Send + Sync + 'static {
    fn is_reachable(&self) -> bool;
    /// Checked against its hash.
    fn zip(&self, code: Code) -> impl Future<Output = Result<Bytes>> + Send;
    fn chunk(&self, chunk: Chunk) -> impl Future<Output = Result<Bytes>> + Send;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Chunk {
    pub tenant: TenantId,
    pub parcel: EncryptedBlob,
    pub index: usize,
}

impl<O: Origin> Relay<O> {
    pub fn new(origin: O, identity: Identity, config: &NodeConfig, cache_root: PathBuf) -> Arc<Self> {
        let (address, workers) = (config.node.address, config.topology.addresses(Role::Worker));
        let (recent, silent_peers) = Default::default();
        Arc::new(Self { origin, identity, address, workers, cache_root, recent, silent_peers })
    }

    pub fn has_origin(&self) -> bool {
        self.origin.is_reachable()
    }

    /// The zip from the store, or from any worker's disk while the store is out of reach. It is checked against its hash.
    pub async fn fetch_whole(&self, tenant: TenantId, code: Code) -> Result<Bytes> {
        tokio::select! {
            zip = self.origin.zip(code) => zip,
            Some(zip) = self.search_peers(tenant, code) => Ok(zip),
        }
    }

    async fn search_peers(&self, tenant: TenantId, code: Code) -> Option<Bytes> {
        while self.has_origin() {
            tokio::time::sleep(ORIGIN_POLL_INTERVAL).await;
        }
        let parcel = EncryptedBlob::of(code);
        let chunk = move |index| Chunk { tenant, parcel, index };
        let peers = Vec::from_iter(self.workers.iter().copied().filter(|peer| *peer != self.address));
        let probe = |peer| async move { (peer, self.ask(peer, chunk(0)).await) };
        let mut probes = stream::iter(peers).map(probe).buffer_unordered(CHUNKS_IN_FLIGHT);
        while let Some((peer, first)) = probes.next().await {
            let fetch = async {
                let mut chunks = vec![first?];
                for index in 1..parcel.chunks() {
                    chunks.push(self.ask(peer, chunk(index)).await?);
                }
                tokio::task::spawn_blocking(move || encrypted::open_chunks(code, chunks)).await?
            };
            if let Ok(zip) = fetch.await {
                return Some(zip);
            }
        }
        None
    }

    /// Gets the zip from peers. Each chunk goes to `sender` as it arrives, and still sealed to its place in `copy`.
    /// They are known to be the zip only when this succeeds.
    pub async fn fetch_chunks(
        self: Arc<Self>,
        tenant: TenantId,
        code: Code,
        sender: ChunkSender,
        copy: File,
    ) -> Result<()> {
        let copy = Arc::new(copy);
        let gathered = self.gather(tenant, code, Arc::new((sender, copy.clone()))).await;
        if gathered.is_err() {
            self.recent.lock().unwrap().retain(|(chunk, _)| chunk.parcel != EncryptedBlob::of(code));
        } else {
            // It serves children until the caller has given the file its name.
            tokio::spawn(async move {
                tokio::time::sleep(TIMEOUT).await;
                drop(copy);
            });
        }
        gathered
    }

    /// A runtime's image, or a part of a container's. It too comes through peers, or from the store if they fail.
    pub async fn fetch_image(&self, tenant: TenantId, image: Code) -> Result<Bytes> {
        let parcel = EncryptedBlob::of(image);
        let from_peers = async {
            let chunks = (0..parcel.chunks()).map(|index| Chunk { tenant, parcel, index });
            let chunks = stream::iter(chunks).map(|chunk| self.chunk(chunk)).buffered(CHUNKS_IN_FLIGHT);
            let chunks = chunks.try_collect().await?;
            tokio::task::spawn_blocking(move || encrypted::open_chunks(image, chunks)).await?
        };
        match from_peers.await {
            Ok(archive) => Ok(archive),
            Err(_) => self.fetch_whole(tenant, image).await,
        }
    }

    /// Answers the one request that a peer's stream carries. Hanging up says that we can't.
    pub async fn serve(&self, mut peer: Stream) -> Result<()> {
        let answer = async {
            let chunk = Chunk::read(&mut peer).await?;
            let bytes =
                if self.has_origin() { self.chunk(chunk).await? } else { self.read_from_disk(chunk)? };
            peer.write_all(&bytes).await?;
            Ok(peer.shutdown().await?)
        };
        timeout(TIMEOUT * 2, answer).await?
    }

    async fn gather(
        self: &Arc<Self>,
        tenant: TenantId,
        code: Code,
        sinks: Arc<(ChunkSender, Arc<File>)>,
    ) -> Result<()> {
        let parcel = EncryptedBlob::of(code);
        let fetch = |index| {
            let (relay, sinks) = (self.clone(), sinks.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                let ((sender, copy), id) = (&*sinks, Chunk { tenant, parcel, index });
                let sealed = relay.chunk(id).await?;
                let chunk = encrypted::open_chunk(code, index, &sealed)?;
                sender.send(index, chunk.clone());
                copy.write_all_at(&sealed, parcel.span(index).start as u64)?;
                if let Some((_, place)) = relay.recent.lock().unwrap().iter_mut().find(|(it, _)| *it == id) {
                    *place = Place { copy: Arc::downgrade(copy), ..Place::default() };
                }
                anyhow::Ok(chunk)
            }))
        };
        // Nothing can be unpacked without the table of contents, which is at the end. So the end is asked for first.
        let tail_start = parcel.chunks().saturating_sub(TAIL_CHUNKS);
        let tail: Vec<_> = (tail_start..parcel.chunks()).map(fetch).collect();
        let head = stream::iter(0..tail_start).map(fetch).buffered(CHUNKS_IN_FLIGHT);
        let (mut chunks, mut check) = (head.chain(stream::iter(tail).buffered(1)), HashCheck::new(code));
        while let Some(chunk) = chunks.try_next().await? {
            check.push(&chunk?);
        }
        check.finish()
    }

    /// Fetched once, for this worker and for all its children.
    async fn chunk(&self, chunk: Chunk) -> Result<Bytes> {
        let place = self.place_for(chunk);
        if let Some(copy) = place.copy.upgrade() {
            return chunk.read_from(&copy);
        }
        let fetch = async || {
            if let Ok(bytes) = self.read_from_disk(chunk) {
                return Ok(bytes);
            }
            for peer in ancestors(&self.workers, self.address, chunk) {
                if self.silent_peers.contains(peer) {
                    continue;
                }
                let error = match self.ask(peer, chunk).await {
                    Ok(bytes) => return Ok(bytes),
                    Err(error) => error,
                };
                tracing::debug!(%peer, "passed over a peer: {error:#}");
                if error.is::<Elapsed>() {
                    self.pass_over(peer);
                }
            }
            self.origin.chunk(chunk).await
        };
        place.memory.get_or_try_init(fetch).await.cloned()
    }

    fn pass_over(&self, peer: SocketAddr) {
        let identity = self.identity.clone();
        self.silent_peers.insert(peer, move || {
            let identity = identity.clone();
            // A refusal is an answer too, since it keeps nobody waiting.
            async move { timeout(SIGN_OF_LIFE, wire::connect(&identity, peer)).await.is_ok() }
        });
    }

    fn place_for(&self, chunk: Chunk) -> Place {
        let mut recent = self.recent.lock().unwrap();
        if let Some((_, place)) = recent.iter().find(|(kept, _)| *kept == chunk) {
            return place.clone();
        }
        recent.truncate(CHUNKS_KEPT - 1);
        recent.push_front((chunk, Place::default()));
        recent[0].1.clone()
    }

    fn read_from_disk(&self, chunk: Chunk) -> Result<Bytes> {
        chunk.read_from(&File::open(Name::new(chunk.tenant, chunk.parcel).zip_in(&self.cache_root))?)
    }

    async fn ask(&self, peer: SocketAddr, chunk: Chunk) -> Result<Bytes> {
        let mut peer = timeout(SIGN_OF_LIFE, wire::connect(&self.identity, peer)).await??;
        let exchange = async {
            peer.write_all(&chunk.encode()).await?;
            peer.flush().await?;
            let mut bytes = vec![0; chunk.len()];
            peer.read_exact(&mut bytes).await?;
            Ok(bytes.into())
        };
        timeout(TIMEOUT, exchange).await.context("it is too slow")?
    }
}

/// Our parent in the chunk's tree, then its parent, and so on up to the root.
fn ancestors(workers: &[SocketAddr], us: SocketAddr, chunk: Chunk) -> Vec<SocketAddr> {
    // The tree is the list of workers read as a heap, from a starting point that moves with each chunk.
    let [a, b, c, d, ..] = chunk.parcel.name;
    let root = (u32::from_le_bytes([a, b, c, d]) as usize + chunk.index * STRIDE) % workers.len();
    let position = workers.iter().position(|&worker| worker == us).unwrap_or(root);
    let rank = (position + workers.len() - root) % workers.len();
    let ranks = std::iter::successors(Some(rank), |rank| Some(rank.checked_sub(1)? / CHILDREN));
    ranks.skip(1).map(|rank| workers[(root + rank) % workers.len()]).collect()
}

impl Chunk {
    fn len(self) -> usize {
        self.parcel.span(self.index).len()
    }

    fn read_from(self, zip: &File) -> Result<Bytes> {
        let mut bytes = vec![0; self.len()];
        zip.read_exact_at(&mut bytes, self.parcel.span(self.index).start as u64)?;
        Ok(bytes.into())
    }

    fn encode(self) -> Vec<u8> {
        let numbers = [self.tenant.0, self.parcel.zip_bytes, self.index as u64].map(u64::to_be_bytes);
        [numbers.as_flattened(), &self.parcel.name].concat()
    }

    async fn read(peer: &mut Stream) -> Result<Self> {
        let (tenant, zip_bytes) = (TenantId(peer.read_u64().await?), peer.read_u64().await?);
        let (index, mut name) = (peer.read_u64().await?, [0; 32]);
        peer.read_exact(&mut name).await?;
        ensure!(
            zip_bytes <= MAX_STORED_ZIP_BYTES.max(MAX_IMAGE_BYTES)
                && index < zip_bytes.div_ceil(CHUNK_BYTES as u64),
            "no such chunk"
        );
        Ok(Self { tenant, parcel: EncryptedBlob { name, zip_bytes }, index: index as usize })
    }
}

#[cfg(test)]
mod tests;
