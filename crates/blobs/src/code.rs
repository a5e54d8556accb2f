//! Zips and images in the bucket. Each is one object, whose chunks are read by range.

use std::collections::HashSet;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucket::{Bucket, Damage};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use linux::Spool;
use model::{Code, NodeConfig, Role};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::encrypted::{self, EncryptedBlob, HashCheck};
use crate::migration::OldStore;
use crate::presigned::PresignedReads;

const FETCHED_BYTES: &str = "lanternfish_code_origin_bytes_total";
const CHUNKS_IN_FLIGHT: usize = 8;
/// When a read takes this long, the bucket counts as unreachable until one succeeds.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(3);
/// A failure or a 404 may be temporary, so a read is tried for this long.
const RETRY_FOR: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Bounds the chunks that are being read only to be checked.
static CHECKS: Semaphore = Semaphore::const_new(2 * CHUNKS_IN_FLIGHT);

#[derive(Clone)]
pub struct CodeStore(Arc<Inner>);

struct Inner {
    access: Access,
    old: OldStore,
    is_reachable: AtomicBool,
}

enum Access {
    Direct(Bucket),
    /// A worker has no key to S3.
    Presigned(PresignedReads),
}

impl CodeStore {
    /// Returns at once, whether or not the bucket is up.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        metrics::counter!(FETCHED_BYTES).increment(0);
        let access = if config.node.role == Role::Worker && config.settings.bucket.is_s3() {
            Access::Presigned(PresignedReads::new(&config.settings.bucket)?)
        } else {
            Access::Direct(Bucket::open(config)?)
        };
        Ok(Self(Arc::new(Inner { access, old: OldStore::new(config), is_reachable: true.into() })))
    }

    /// Whether the last read was answered in time, if only with a 404.
    pub fn is_reachable(&self) -> bool {
        self.0.is_reachable.load(Relaxed)
    }

    /// Keeps [`Self::is_reachable`] up to date on a worker that fetches nothing, so that owners know before they send it a start.
    pub async fn keep_probing(self) {
        loop {
            _ = self.read_chunk_once(EncryptedBlob { name: [0; 32], zip_bytes: 1 }, 0).await;
            let next = Instant::now() + PROBE_INTERVAL;
            sleep(RETRY_DELAY).await;
            while self.is_reachable() && Instant::now() < next {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// `None` unless this node reads by presigned URLs.
    pub fn presigned(&self) -> Option<&PresignedReads> {
        match &self.0.access {
            Access::Presigned(reads) => Some(reads),
            Access::Direct(_) => None,
        }
    }

    pub fn bucket(&self) -> Result<&Bucket> {
        match &self.0.access {
            Access::Direct(bucket) => Ok(bucket),
            Access::Presigned(_) => anyhow::bail!("this node has no key to the bucket"),
        }
    }

    /// Returns once the bucket has the zip durably. It must be the one that `code` describes.
    pub async fn put(&self, code: Code, zip: Bytes) -> Result<()> {
        let sealed = spawn_blocking(move || {
            let mut sealed = Spool::with_capacity(EncryptedBlob::of(code).sealed_bytes() as usize);
            encrypted::seal_into(code, &zip, &mut sealed).and_then(|()| sealed.into_bytes())
        });
        let sealed = sealed.await??;
        let (bucket, blob) = (self.bucket()?, EncryptedBlob::of(code));
        let store = async {
            // A write that fails could take a good copy with it. Readers stop at the first copy, so a bad one is replaced.
            for copy in [blob, blob.spare()] {
                match is_sound(bucket, copy, &sealed).await? {
                    Some(true) => return Ok(()),
                    Some(false) => return bucket.put(&copy.key(), sealed).await,
                    None => {}
                }
            }
            bucket.put_either(&blob.key(), &blob.spare().key(), sealed).await
        };
        store.await.context("storing code")
    }

    /// Stores a zip under every name that it has among `in_use`, too. Uploads that overlapped each got a name of their own.
    pub async fn put_and_mend(&self, code: Code, zip: Bytes, in_use: &HashSet<Code>) -> Result<()> {
        for twin in in_use.iter().filter(|it| it.hash == code.hash && **it != code) {
            self.put(*twin, zip.clone()).await?;
        }
        self.put(code, zip).await
    }

    /// Whether the bucket says promptly that it has no whole copy of one of them.
    async fn lacks_any(&self, codes: Vec<Code>) -> bool {
        let lacks = |code| async move {
            let (bucket, blob) = (self.bucket().ok()?, EncryptedBlob::of(code));
            let whole = Some(blob.sealed_bytes());
            Some(
                bucket.size(&blob.key()).await.ok()? != whole
                    && bucket.size(&blob.spare().key()).await.ok()? != whole,
            )
        };
        let answers = stream::iter(codes).map(lacks).buffer_unordered(CHUNKS_IN_FLIGHT);
        timeout(UNREACHABLE_AFTER, answers.any(|it| std::future::ready(it == Some(true))))
            .await
            .unwrap_or(false)
    }

    /// The same, or else whether one of them is damaged. That takes reading them all.
    pub async fn lacks_or_has_damaged_any(&self, codes: Vec<Code>) -> bool {
        if self.lacks_any(codes.clone()).await {
            return true;
        }
        let check = |(code, index)| async move {
            let _turn = CHECKS.acquire().await;
            let sealed =
                timeout(UNREACHABLE_AFTER, self.read_chunk(EncryptedBlob::of(code), index)).await??;
            let Some(sealed) = sealed else { return Ok(()) };
            spawn_blocking(move || encrypted::open_chunk(code, index, &sealed))
                .await?
                .map(drop)
                .context(corrupt(code))
        };
        let chunks = codes
            .into_iter()
            .flat_map(|code| (0..EncryptedBlob::of(code).chunks()).map(move |index| (code, index)));
        let checked = stream::iter(Vec::from_iter(chunks))
            .map(check)
            .buffer_unordered(CHUNKS_IN_FLIGHT)
            .try_collect::<()>()
            .await;
        checked.is_err_and(|error| error.is::<Damage>())
    }

    /// Opened, and checked against its hash.
    pub async fn get(&self, code: Code) -> Result<Bytes> {
        let zip =
            wherever_it_is(EncryptedBlob::of(code), || self.get_from_bucket(code), self.0.old.get(code));
        zip.await
            .inspect_err(|error| _ = bucket::damage::report_if_corrupt(error))
            .inspect(|zip| metrics::counter!(FETCHED_BYTES).increment(zip.len() as u64))
    }

    /// Still sealed.
    pub async fn get_chunk(&self, blob: EncryptedBlob, index: usize) -> Result<Bytes> {
        let chunk =
            wherever_it_is(blob, || self.read_chunk(blob, index), self.0.old.chunk(blob, index, None));
        chunk.await.inspect(|chunk| metrics::counter!(FETCHED_BYTES).increment(chunk.len() as u64))
    }

    pub(crate) async fn get_from_bucket(&self, code: Code) -> Result<Option<Bytes>> {
        let blob = EncryptedBlob::of(code);
        let mut reads = stream::iter(0..blob.chunks())
            .map(|index| self.read_chunk(blob, index))
            .buffered(CHUNKS_IN_FLIGHT);
        let (mut zip, mut check) = (Spool::with_capacity(code.zip_bytes as usize), HashCheck::new(code));
        for index in 0..blob.chunks() {
            let Some(sealed) = reads.try_next().await?.flatten() else { return Ok(None) };
            let open = move || {
                let chunk = encrypted::open_chunk(code, index, &sealed).context(corrupt(code))?;
                check.push(&chunk);
                zip.write_all(&chunk)?;
                anyhow::Ok((zip, check))
            };
            (zip, check) = spawn_blocking(open).await??;
        }
        check.finish().context(corrupt(code))?;
        Ok(Some(zip.into_bytes()?))
    }

    pub(crate) fn old(&self) -> &OldStore {
        &self.0.old
    }

    async fn read_chunk(&self, blob: EncryptedBlob, index: usize) -> Result<Option<Bytes>> {
        let began = Instant::now();
        loop {
            let chunk = match self.read_chunk_once(blob, index).await {
                Ok(None) => self.read_chunk_once(blob.spare(), index).await,
                chunk => chunk,
            };
            match chunk {
                Err(_) if began.elapsed() < RETRY_FOR => sleep(RETRY_DELAY).await,
                Ok(None) => {
                    match &self.0.access {
                        Access::Direct(bucket) => bucket.prefer_another_endpoint(),
                        Access::Presigned(reads) => reads.reader.prefer_another_endpoint(),
                    }
                    return Ok(None);
                }
                chunk => return chunk,
            }
        }
    }

    async fn read_chunk_once(&self, blob: EncryptedBlob, index: usize) -> Result<Option<Bytes>> {
        let span = blob.span(index);
        let range = span.start as u64..span.end as u64;
        let mut read = Box::pin(async {
            match &self.0.access {
                Access::Direct(bucket) => Ok(bucket.get_range(&blob.key(), range).await?),
                Access::Presigned(reads) => reads.get_range(blob.name, range).await,
            }
        });
        let chunk = match timeout(UNREACHABLE_AFTER, &mut read).await {
            Ok(chunk) => chunk,
            Err(_slow) => {
                self.0.is_reachable.store(false, Relaxed);
                read.await
            }
        };
        self.0.is_reachable.store(chunk.is_ok(), Relaxed);
        let chunk = chunk?;
        ensure!(chunk.as_ref().is_none_or(|it| it.len() == span.len()), Damage::Corrupt(blob.key()));
        Ok(chunk)
    }
}

fn corrupt(code: Code) -> Damage {
    Damage::Corrupt(EncryptedBlob::of(code).key())
}

/// `None` if the bucket has no such object.
async fn is_sound(bucket: &Bucket, blob: EncryptedBlob, sealed: &Bytes) -> bucket::Result<Option<bool>> {
    let key = &blob.key();
    let size = bucket.size(key).await?;
    if size != Some(blob.sealed_bytes()) {
        return Ok(size.map(|_| false));
    }
    let matches = |index| async move {
        let span = blob.span(index);
        Ok(bucket.get_range(key, span.start as u64..span.end as u64).await? == Some(sealed.slice(span)))
    };
    stream::iter(0..blob.chunks())
        .map(matches)
        .buffered(CHUNKS_IN_FLIGHT)
        .try_all(std::future::ready)
        .await
        .map(Some)
}

/// What the bucket lacks may not have been migrated yet. The migration may also end between the two reads.
async fn wherever_it_is<F: Future<Output = Result<Option<Bytes>>>>(
    blob: EncryptedBlob,
    in_bucket: impl Fn() -> F,
    in_old_store: impl Future<Output = Result<Bytes>>,
) -> Result<Bytes> {
    let began = Instant::now();
    if let Some(found) = in_bucket().await? {
        return Ok(found);
    }
    if let Ok(found) = Box::pin(in_old_store).await {
        return Ok(found);
    }
    loop {
        match in_bucket().await? {
            None if began.elapsed() < RETRY_FOR => sleep(RETRY_DELAY).await,
            found => return found.with_context(|| Damage::Missing(blob.key())),
        }
    }
}
