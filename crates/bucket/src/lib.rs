//! The cluster's object store: an S3 bucket, or a folder whose writes are synced.
//!
//! A write or a deletion may take effect twice, or after its call has failed or been dropped. So a key must never be
//! reused for other contents, nor written again once it may have been deleted. Absence may be temporary: a store that
//! has lost a disk answers 404 until it has healed.

pub mod damage;
mod drafts;
#[cfg(feature = "faults")]
pub mod faults;
pub mod heaps;
mod hedge;
pub mod migration;
mod s3;
pub mod scrub;

use std::fs::File;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt};
use model::{NodeConfig, Role};
pub use object_store;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::sync::watch;
use tokio::time::timeout;

pub use crate::damage::Damage;
use crate::hedge::Hedger;
pub use crate::s3::{KEY_FILE, SignedReader, UrlSigner};

/// Beside the nodes' own folders, in a machine's `data/`.
pub const FOLDER: &str = "bucket";
/// As many as S3 returns for one request.
const KEYS_PER_PAGE: usize = 1000;
/// Calls whose answer's size is unknown are given the time for this.
const USUAL_BYTES: u64 = 8 << 20;
/// Longer than any caller waits.
pub const MAX_WRITE_TIME: std::time::Duration = std::time::Duration::from_secs(600);
const SILENCE_PROBE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);
const MAX_SILENCE: std::time::Duration = std::time::Duration::from_secs(8);
/// Code may not use the last of a folder's disk, which etcd and events may share: this much, or 3/16 of a small one.
const RESERVE_BYTES: u64 = 384 << 20;

/// The message may name the store's addresses, so it is for operators and not for tenants.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the bucket did not answer in {0:.0?}")]
    Timeout(std::time::Duration),
    #[error("the bucket failed: {0}")]
    Failed(String),
}

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone)]
pub struct Bucket {
    /// The same objects, through each endpoint.
    stores: Arc<[Arc<dyn ObjectStore>]>,
    hedger: Hedger,
    /// `None` for S3.
    folder: Option<Arc<PathBuf>>,
    location: Arc<str>,
    /// Each write of [`put`](Self::put) holds a receiver.
    writes: watch::Sender<()>,
    #[cfg(feature = "faults")]
    faults: Option<faults::Schedule>,
}

impl Bucket {
    /// Returns at once, whether or not the store is up. Only control and placement nodes have the key to S3.
    pub fn open(config: &NodeConfig) -> anyhow::Result<Self> {
        let settings = &config.settings.bucket;
        if !settings.is_s3() {
            let folder = folder_of(config)?;
            // Only `configure` creates a shared one, so that a machine that lacks the mount can't write to its own disk.
            let may_create = config.node.role == Role::Control && settings.shared_folder.is_none();
            return if may_create { Self::folder(&folder) } else { Self::at(&folder) };
        }
        let prefixed = |store| Arc::new(PrefixStore::new(store, settings.prefix.as_str())) as _;
        let stores = s3::connect(config)?.into_iter().map(prefixed).collect();
        let location = format!("s3://{}/{}", settings.name, settings.prefix).into();
        Ok(Self::new(stores, None, location))
    }

    /// The folder is created if it is missing.
    pub fn folder(path: &std::path::Path) -> anyhow::Result<Self> {
        if !path.exists() {
            let create =
                || std::fs::create_dir_all(path).and_then(|()| File::open(path.join(".."))?.sync_all());
            create().with_context(|| format!("creating {}", path.display()))?;
        }
        Self::at(path)
    }

    /// Calls fail for as long as the folder is missing.
    fn at(path: &std::path::Path) -> anyhow::Result<Self> {
        let (parent, name) = path.parent().zip(path.file_name()).context("a bucket's folder needs a name")?;
        let store = PrefixStore::new(
            LocalFileSystem::new_with_prefix(parent)?.with_fsync(true),
            Path::parse(name.to_string_lossy())?,
        );
        Ok(Self::new(Arc::new([Arc::new(store) as _]), Some(path.into()), path.to_string_lossy().into()))
    }

    fn new(stores: Arc<[Arc<dyn ObjectStore>]>, folder: Option<PathBuf>, location: Arc<str>) -> Self {
        Self {
            stores,
            // A second write to a folder would only slow the same disk.
            hedger: if folder.is_some() { Hedger::single_attempt() } else { Hedger::default() },
            folder: folder.map(Arc::new),
            location,
            writes: watch::Sender::default(),
            #[cfg(feature = "faults")]
            faults: None,
        }
    }

    /// For operators: a path, or an `s3://` URL.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// How much more code a folder's disk can take. S3 doesn't say.
    pub fn room(&self) -> Option<u64> {
        self.free_and_reserve().map(|(free, reserve)| free.saturating_sub(reserve))
    }

    /// Logs stop one reserve sooner than code, so that printing fails nobody's deploys or events.
    pub fn has_room_for_logs(&self) -> bool {
        self.free_and_reserve().is_none_or(|(free, reserve)| free > 2 * reserve)
    }

    fn free_and_reserve(&self) -> Option<(u64, u64)> {
        let disk = rustix::fs::statvfs(self.folder.as_deref()?).ok()?;
        let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 16 * 3);
        Some((disk.f_bavail * disk.f_frsize, reserve))
    }

    /// Writes a small object of this name, and reads it back.
    pub async fn probe(&self, name: &str) -> anyhow::Result<()> {
        let (key, contents) =
            (format!("probes/{name}"), Bytes::from_static(b"Lanternfish can write here.\n"));
        self.put(&key, contents.clone()).await?;
        ensure!(self.get(&key).await? == Some(contents), "the bucket does not return what it was given");
        ensure!(self.room() != Some(0), "the bucket's disk is too full for more code");
        Ok(())
    }

    /// For after an unexpected 404: another of the store's nodes may have the object.
    pub fn prefer_another_endpoint(&self) {
        self.hedger.rotate();
    }

    /// Through the endpoint that answered last, without the timeouts and retries of the other methods.
    pub fn store(&self) -> &Arc<dyn ObjectStore> {
        &self.stores[self.hedger.preferred() % self.stores.len()]
    }

    /// Returns once the store has the whole object durably. Readers see all of it or none.
    ///
    /// In Garage, a write that is interrupted can replace a confirmed one of the same key, and then be deleted. So this is
    /// not hedged, and goes on if it is dropped or late. Don't write over an object that must be kept.
    pub async fn put(&self, key: &str, contents: Bytes) -> Result<()> {
        self.put_after(0, key, contents).await
    }

    /// Passes over so many endpoints at first.
    async fn put_after(&self, skipped: usize, key: &str, contents: Bytes) -> Result<()> {
        let apart = Self { hedger: self.hedger.apart(skipped), ..self.clone() };
        let mut hedger = apart.hedger.one_at_a_time();
        if self.folder.is_none() {
            // Finds an endpoint that answers. No other call may then turn the write to one that hangs.
            apart.size(key).await?;
            hedger = hedger.patient();
        }
        let unhedged = Self { hedger, ..self.clone() };
        let bytes = contents.len() as u64;
        let writes = self.writes.clone();
        let write = move |store: Arc<dyn ObjectStore>, path| {
            let (contents, under_way) = (contents.clone(), writes.subscribe());
            let write = async move {
                let _under_way = under_way;
                timeout(MAX_WRITE_TIME, store.put(&path, contents.into())).await
            };
            async move {
                match tokio::spawn(write).await {
                    Ok(Ok(written)) => written.map(drop),
                    _ => Err(object_store::Error::Generic {
                        store: "bucket",
                        source: "it was given up".into(),
                    }),
                }
            }
        };
        tokio::select! {
            outcome = unhedged.call("put", key, bytes, write) => outcome,
            silence = self.until_silent(key) => Err(silence),
        }
    }

    /// A write shows no progress, so small calls beside it tell a busy store from one that hangs or fails.
    async fn until_silent(&self, key: &str) -> Error {
        let answer = async || {
            tokio::time::sleep(SILENCE_PROBE_INTERVAL).await;
            while self.size(key).await.is_err() {
                tokio::time::sleep(SILENCE_PROBE_INTERVAL).await;
            }
        };
        while timeout(MAX_SILENCE, answer()).await.is_ok() {}
        Error::Timeout(MAX_SILENCE)
    }

    /// Returns when none of this node's writes by [`put`](Self::put) is going on, even of those whose calls have ended.
    pub async fn until_writes_end(&self) {
        self.writes.closed().await;
    }

    /// As [`put`](Self::put), but a write that is slow is hedged by one to `spare`. Readers must look for both.
    pub async fn put_either(&self, key: &str, spare: &str, contents: Bytes) -> Result<()> {
        let mut first = pin!(self.put_after(0, key, contents.clone()));
        if self.folder.is_some() {
            return first.await;
        }
        let second = pin!(self.put_after(1, spare, contents.clone()));
        // A second copy stays, so this waits longer than other calls do.
        let either = async {
            match timeout(3 * hedge::hedge_delay(contents.len() as u64), &mut first).await {
                Ok(outcome) => outcome,
                Err(_slow) => select_ok([first, second]).await.map(drop),
            }
        };
        tokio::select! {
            outcome = either => outcome,
            silence = self.until_silent(key) => Err(silence),
        }
    }

    /// As [`put`](Self::put), but each attempt has a key of its own, made from a random number. Returns the number of one
    /// that is stored; others may be too. On Garage, an attempt that is cut short can destroy a finished one of the same key.
    pub async fn put_unique(
        &self,
        key: impl Fn(u32) -> String + Send + Sync + 'static,
        contents: Bytes,
    ) -> Result<u32> {
        self.call("put", "", contents.len() as u64, move |store, _| {
            let number = rand::random();
            let (path, contents) = (Path::from(key(number)), contents.clone());
            async move { store.put(&path, contents.into()).await.map(|_| number) }
        })
        .await
    }

    /// For objects of up to some megabytes. Read larger ones by range.
    pub async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        let get = |store: Arc<dyn ObjectStore>, path| async move {
            unless_absent(async { store.get(&path).await?.bytes().await }.await)
        };
        self.call("get", key, USUAL_BYTES, get).await
    }

    /// The range is cut short at the object's end, and so may be empty.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let Range { start, end } = range;
        self.call("get", key, end.saturating_sub(start), move |store, path| async move {
            match unless_absent(store.get_range(&path, start..end).await) {
                Err(_) if store.head(&path).await.is_ok_and(|it| it.size <= start) => Ok(Some(Bytes::new())),
                outcome => outcome,
            }
        })
        .await
    }

    pub async fn size(&self, key: &str) -> Result<Option<u64>> {
        Ok(self.head(key).await?.map(|object| object.size))
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMeta>> {
        self.call("head", key, 0, |store, path| async move { unless_absent(store.head(&path).await) }).await
    }

    /// Succeeds if the object is absent.
    pub async fn delete(&self, key: &str) -> Result<()> {
        self.call("delete", key, 0, |store, path| async move { unless_absent(store.delete(&path).await) })
            .await
            .map(drop)
    }

    /// Every object beneath a prefix of whole segments, such as `logs/7`, in the order of their keys.
    pub async fn list(&self, prefix: &str) -> Result<Vec<ObjectMeta>> {
        // S3 lists in the order of keys, so a listing can be continued. A folder doesn't.
        let (page_size, bytes) =
            if self.folder.is_none() { (KEYS_PER_PAGE, USUAL_BYTES) } else { (usize::MAX, 16 * USUAL_BYTES) };
        let mut objects: Vec<ObjectMeta> = Vec::new();
        loop {
            let last = objects.last().map(|object| object.location.clone());
            let read_page = move |store: Arc<dyn ObjectStore>, path| {
                let rest = match &last {
                    Some(last) => store.list_with_offset(Some(&path), last),
                    None => store.list(Some(&path)),
                };
                rest.take(page_size).try_collect::<Vec<_>>()
            };
            let page = self.call("list", prefix, bytes, read_page).await?;
            let is_last = page.len() < page_size;
            objects.extend(page);
            if is_last {
                objects.sort_by(|a, b| a.location.cmp(&b.location));
                return Ok(objects);
            }
        }
    }

    async fn call<T, F>(
        &self,
        operation: &'static str,
        key: &str,
        bytes: u64,
        attempt: impl Fn(Arc<dyn ObjectStore>, Path) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let (stores, folder, path) = (self.stores.clone(), self.folder.clone(), Path::from(key));
        let attempt = move |endpoint: usize| {
            let (attempt, folder) = (attempt(stores[endpoint].clone(), path.clone()), folder.clone());
            async move {
                // A write would otherwise make the folder anew, beneath a mount that has gone.
                if let Some(folder) = folder {
                    let look = move || {
                        heaps::trim();
                        folder.metadata().map_err(|error| format!("{}: {error}", folder.display()))
                    };
                    tokio::task::spawn_blocking(look).await.map_err(|error| error.to_string())??;
                }
                attempt.await.map_err(|error| with_causes(&error))
            }
        };
        #[cfg(feature = "faults")]
        if let Some(fault) = self.faults.as_ref().and_then(|schedule| schedule(operation)) {
            return fault.apply(|| attempt(0)).await;
        }
        self.hedger.call(operation, self.stores.len(), bytes, attempt).await
    }
}

/// Tries what the node will need of the bucket, and describes the result.
pub async fn diagnose(config: &NodeConfig) -> anyhow::Result<String> {
    let settings = &config.settings.bucket;
    if settings.is_s3() && config.node.role == Role::Worker {
        return s3::check_endpoints(settings).await;
    }
    let bucket = Bucket::open(config)?;
    let name = format!("doctor-{:08x}", rand::random::<u32>());
    bucket.probe(&name).await?;
    bucket.list("probes").await?;
    bucket.delete(&format!("probes/{name}")).await?;
    let endpoints =
        if settings.is_s3() { format!("; {}", s3::check_endpoints(settings).await?) } else { String::new() };
    Ok(format!("{} can be written, read and listed{endpoints}", bucket.location))
}

fn folder_of(NodeConfig { settings, topology, node, .. }: &NodeConfig) -> anyhow::Result<PathBuf> {
    let Some(shared) = &settings.bucket.shared_folder else {
        ensure!(
            topology.nodes.iter().all(|other| other.machine == node.machine),
            "a cluster of several machines needs a bucket; add [settings.bucket] to the cluster file, run \
             `lanternfish configure`, and copy this machine's folder again (see docs/bucket.md)"
        );
        return settings.bucket.own_folder.clone().context(
            "this cluster's bucket is a folder on its only machine; run this there, with that machine's folder in \
             /var/lib/lanternfish",
        );
    };
    ensure!(shared.is_dir(), "{} is missing; mount the cluster's shared folder there", shared.display());
    Ok(shared.join(&settings.bucket.prefix))
}

/// `object_store` quotes the first of an error's sources, and leaves out the last, which name a certificate or a refused connection.
fn with_causes(error: &object_store::Error) -> String {
    let mut text = error.to_string();
    for cause in std::iter::successors(std::error::Error::source(error), |cause| cause.source()) {
        let cause = cause.to_string();
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    text
}

fn unless_absent<T>(outcome: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match outcome {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    fn slow_bucket(seconds_per_put: u64) -> (Bucket, Arc<ThrottledStore<InMemory>>) {
        let slow =
            ThrottleConfig { wait_put_per_call: Duration::from_secs(seconds_per_put), ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        (Bucket::new(Arc::new([store.clone() as _]), None, "memory".into()), store)
    }

    #[tokio::test]
    async fn a_large_write_waits_for_a_busy_store_and_not_for_one_that_falls_silent() {
        let ((busy, _), (hung, store)) = (slow_bucket(13), slow_bucket(13));
        let hang = async {
            while hung.writes.is_closed() {
                tokio::task::yield_now().await;
            }
            store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(60));
        };
        let write = async |bucket: &Bucket, mb: usize| bucket.put("key", vec![0; mb << 20].into()).await;

        let outcomes = tokio::join!(write(&busy, 8), write(&hung, 40), hang);

        assert!(matches!(outcomes, (Ok(()), Err(Error::Timeout(_)), ())), "{outcomes:?}");
    }

    #[tokio::test]
    async fn nor_for_one_of_which_a_node_is_dead_and_the_rest_hang() {
        let ((_, hung), folder) = (slow_bucket(60), tempfile::tempdir().unwrap());
        // A link to itself fails every call.
        std::os::unix::fs::symlink("dead", folder.path().join("dead")).unwrap();
        let dead = PrefixStore::new(LocalFileSystem::new_with_prefix(folder.path()).unwrap(), "dead");
        let bucket = Bucket::new(Arc::new([hung.clone() as _, Arc::new(dead) as _]), None, "memory".into());
        let hang = async {
            while bucket.writes.is_closed() {
                tokio::task::yield_now().await;
            }
            hung.config_mut(|config| config.wait_get_per_call = Duration::from_secs(60));
        };
        let write = bucket.put_either("key", "spare", vec![0; 30 << 20].into());

        let (outcome, ()) = tokio::join!(timeout(Duration::from_secs(40), write), hang);

        assert!(matches!(outcome, Ok(Err(_))), "{outcome:?}");
    }

    #[tokio::test]
    async fn nor_for_a_folder_that_does() {
        let ((_, store), folder) = (slow_bucket(13), tempfile::tempdir().unwrap());
        store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(60));
        let hung = Bucket::new(Arc::new([store as _]), Some(folder.path().into()), "folder".into());

        assert!(matches!(hung.put("key", vec![0; 40 << 20].into()).await, Err(Error::Timeout(_))));
    }

    /// Expected to fail: see `journal/bugs/upload_fails_on_busy_bucket.md`.
    #[tokio::test]
    #[should_panic(expected = "it waits")]
    async fn nor_for_a_folder_that_answers_lookups_and_takes_no_write() {
        let ((_, store), folder) = (slow_bucket(60), tempfile::tempdir().unwrap());
        let frozen = Bucket::new(Arc::new([store as _]), Some(folder.path().into()), "folder".into());

        let write =
            timeout(MAX_SILENCE + Duration::from_secs(2), frozen.put("key", vec![0; 40 << 20].into()));

        assert!(write.await.is_ok(), "it waits");
    }

    /// Expected to fail: see `journal/bugs/upload_fails_on_busy_bucket.md`.
    #[tokio::test]
    #[should_panic(expected = "it is sent twice")]
    async fn a_store_that_is_only_busy_is_sent_no_spare() {
        let (busy, _) = slow_bucket(30);
        let until_doubled = async {
            while busy.writes.receiver_count() < 2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };

        tokio::select! {
            outcome = busy.put_either("key", "spare", vec![0; 8 << 20].into()) => outcome.unwrap(),
            () = until_doubled => panic!("it is sent twice"),
        }
    }

    #[tokio::test]
    async fn other_calls_turn_no_write_to_an_endpoint_that_hangs() {
        let ((_, sound), (_, hung)) = (slow_bucket(0), slow_bucket(60));
        hung.config_mut(|config| config.wait_get_per_call = Duration::from_secs(60));
        let bucket = Bucket::new(Arc::new([sound as _, hung as _]), None, "memory".into());
        let mut write = pin!(bucket.put("key", Bytes::new()));

        // Whenever the write waits, another call finds its own endpoint slow, or gets a 404 there.
        let outcome = std::future::poll_fn(|context| {
            if bucket.hedger.preferred().is_multiple_of(2) {
                bucket.prefer_another_endpoint();
            }
            write.as_mut().poll(context)
        });

        outcome.await.unwrap();
    }

    #[tokio::test]
    async fn a_write_whose_call_was_given_up_can_be_waited_for() {
        let (bucket, _) = slow_bucket(2);
        let until_begun = async {
            while bucket.writes.is_closed() {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            _ = bucket.put("key", Bytes::new()) => {}
            () = until_begun => {}
        }

        bucket.until_writes_end().await;

        assert_eq!(bucket.size("key").await.unwrap(), Some(0));
    }

    #[tokio::test]
    async fn a_folder_keeps_lists_and_deletes_objects() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::folder(&folder.path().join("new")).unwrap();
        for key in ["a/2", "a/1", "ab/3"] {
            bucket.put(key, Bytes::from_static(b"contents")).await.unwrap();
        }

        let listed = bucket.list("a").await.unwrap();
        assert_eq!(listed.iter().map(|object| object.location.as_ref()).collect::<Vec<_>>(), ["a/1", "a/2"]);
        assert_eq!(bucket.get("a/1").await.unwrap().unwrap(), "contents");
        assert_eq!(bucket.get_range("a/1", 3..99).await.unwrap().unwrap(), "tents");
        assert_eq!(bucket.get_range("a/1", 8..99).await.unwrap().unwrap(), "");
        assert_eq!(bucket.size("a/1").await.unwrap(), Some(8));

        bucket.delete("a/1").await.unwrap();
        bucket.delete("a/1").await.unwrap();
        assert_eq!(bucket.get("a/1").await.unwrap(), None);
    }
}
