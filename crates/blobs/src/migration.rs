//! Moves code and images to the bucket from the NATS servers, where releases up to 0.1 kept a message for each chunk.
//!
//! The only record of progress is the data itself: a server's stream is deleted once every blob in use has been read back
//! from the bucket and matched its hash. So a crash at any step loses only time, and any number of nodes may migrate at once.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucket::MAX_WRITE_TIME;
use bucket::migration::set_remaining;
use bytes::Bytes;
use catalog::Mirror;
use futures::future::{join_all, select_ok};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use jetstream::servers::{Server, Servers, spawn, within};
use jetstream::session::Session;
use model::{Code, NodeConfig};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use wire::report_failure;

use crate::CodeStore;
use crate::encrypted::{self, EncryptedBlob};

const STREAM: &str = "CODE";
/// Beneath it, the name of each node that may be writing blobs.
const COPYING: &str = "copying-code";
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const DELETE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(2);
const BLOBS_AT_ONCE: usize = 4;
const CHUNKS_AT_ONCE: usize = 4;

/// Reads what has not been migrated yet. It connects only when it is first needed.
pub(crate) struct OldStore {
    config: NodeConfig,
    servers: OnceLock<Option<Servers>>,
}

impl OldStore {
    pub fn new(config: &NodeConfig) -> Self {
        Self { config: config.clone(), servers: OnceLock::new() }
    }

    pub fn has_every_server(&self) -> bool {
        self.has_servers(|servers| servers.len())
    }

    pub fn has_most_servers(&self) -> bool {
        self.has_servers(Servers::majority)
    }

    fn has_servers(&self, needed: fn(&Servers) -> usize) -> bool {
        let servers = self.servers.get().and_then(Option::as_ref);
        servers.is_some_and(|all| all.iter().filter(|it| it.current().is_some()).count() >= needed(all))
    }

    /// Each chunk comes from any server that has it intact.
    pub async fn get(&self, code: Code) -> Result<Bytes> {
        let blob = EncryptedBlob::of(code);
        let chunks = stream::iter(0..blob.chunks()).map(|index| self.chunk(blob, index, Some(code)));
        let chunks = chunks.buffered(CHUNKS_AT_ONCE).try_collect().await?;
        spawn_blocking(move || encrypted::open_chunks(code, chunks)).await?
    }

    /// Still sealed. With the `code`, damaged copies are passed over.
    pub async fn chunk(&self, blob: EncryptedBlob, index: usize, code: Option<Code>) -> Result<Bytes> {
        let servers = self.servers.get_or_init(|| Servers::connect(&self.config).ok());
        let subject = &format!("code.{}.{index}", hex::encode(blob.name));
        let read = |server: &Server| {
            let server = server.clone();
            let read = async move {
                let chunk =
                    server.session().await.last(STREAM, subject).await?.context("a chunk is missing")?;
                code.map(|code| encrypted::open_chunk(code, index, &chunk)).transpose()?;
                Ok(chunk)
            };
            within(READ_TIMEOUT, read).boxed()
        };
        let reads: Vec<_> = servers.as_ref().context("there is no NATS server")?.iter().map(read).collect();
        Ok(select_ok(reads).await?.0)
    }
}

/// Runs in the background from now on. The answer becomes true once most servers are known to hold no code.
pub fn start(config: &NodeConfig, store: CodeStore, mirror: Mirror) -> Result<watch::Receiver<bool>> {
    let marker = format!("{COPYING}/{}", config.node.name);
    let (servers, migration) =
        (Servers::connect(config)?, Migration { store, mirror, marker, done: Mutex::default() });
    let (finish, is_finished) = watch::channel(false);
    spawn(async move {
        let cleared = watch::Sender::new(HashSet::new());
        let until_most_are_clear = async {
            _ = cleared.subscribe().wait_for(|names| names.len() >= servers.majority()).await;
            finish.send_replace(true);
        };
        tokio::join!(
            join_all(servers.iter().map(|server| migration.empty(server, &cleared))),
            until_most_are_clear
        )
    });
    Ok(is_finished)
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Copy,
    Check,
}

struct Migration {
    store: CodeStore,
    mirror: Mirror,
    marker: String,
    /// The blobs that each of two passes has read back. The lock lets one server's task copy at a time.
    done: Mutex<[HashSet<Code>; 2]>,
}

impl Migration {
    /// Looks whenever the server connects, since it may have come back with an old disk. The gauge is 1 while the server is
    /// known to hold no code.
    async fn empty(&self, server: &Server, cleared: &watch::Sender<HashSet<Arc<str>>>) {
        let is_clear = metrics::gauge!("lanternfish_code_store_whole", "store" => server.name.to_string());
        loop {
            is_clear.set(0);
            let session = server.session().await;
            let migrate = async {
                while let Err(error) = self.empty_once(&session).await {
                    report_failure("migrate_code", &server.name, &error);
                    sleep(RETRY_DELAY).await;
                }
                is_clear.set(1);
                cleared.send_modify(|names| _ = names.insert(server.name.clone()));
                std::future::pending().await
            };
            tokio::select! {
                () = session.closed() => {}
                () = migrate => {}
            }
        }
    }

    async fn empty_once(&self, session: &Session) -> Result<()> {
        if within(DELETE_TIMEOUT, session.extent_if_exists(STREAM)).await?.is_none() {
            // Another node may have finished what this one could not.
            if self.done.try_lock().is_ok() {
                set_remaining("code", 0);
            }
            return Ok(());
        }
        self.copy_and_check().await?;
        within(DELETE_TIMEOUT, session.delete_stream(STREAM)).await?;
        tracing::info!("all code is in the bucket, and a NATS server's copies have been deleted");
        Ok(())
    }

    /// Another node may be interrupted while it writes the same blob, which in Garage can undo our write. So a node writes only
    /// while its marker is there, and a second pass, which writes nothing, reads every blob once no marker is. A node that
    /// begins later finds every blob there, and writes none.
    async fn copy_and_check(&self) -> Result<()> {
        let ([copied, checked], bucket) = (&mut *self.done.lock().await, self.store.bucket()?);
        bucket.put(&self.marker, Bytes::new()).await?;
        self.copy_all(copied, Pass::Copy).await?;
        // A write that was too slow for its call goes on.
        bucket.until_writes_end().await;
        bucket.delete(&self.marker).await?;
        if checked.len() < copied.len() {
            let began = Instant::now();
            // A node that is paused may write at any later time, unless it has left the cluster.
            let nodes = &self.store.old().config.topology.nodes;
            let may_write = |name: Option<&str>| {
                began.elapsed() < MAX_WRITE_TIME || nodes.iter().any(|node| name == Some(&node.name))
            };
            while bucket.list(COPYING).await?.iter().any(|it| may_write(it.location.filename())) {
                sleep(RETRY_DELAY).await;
            }
            sleep(RETRY_DELAY).await;
        }
        self.copy_all(checked, Pass::Check).await.inspect_err(|_| *copied = std::mem::take(checked))
    }

    /// New uploads go straight to the bucket, so what the catalog names now is all that there is to copy.
    async fn copy_all(&self, done: &mut HashSet<Code>, pass: Pass) -> Result<()> {
        let catalog = self.mirror.catch_up().await?;
        ensure!(!catalog.is_being_restored, "a backup is being restored");
        let (uploads, all): (HashSet<_>, HashSet<_>) =
            (catalog.uploads().collect(), catalog.blobs().collect());
        drop(catalog);
        // A set's order differs on each node, so they seldom copy the same blob.
        let waiting: Vec<_> = all.difference(done).copied().collect();
        let (mut remaining, mut outcome) = (waiting.len() as u64, Ok(()));
        set_remaining("code", remaining);
        let copy = |code| self.copy(code, uploads.contains(&code), pass).map(move |copied| (code, copied));
        let mut copies = stream::iter(waiting).map(copy).buffer_unordered(BLOBS_AT_ONCE);
        while let Some((code, copied)) = copies.next().await {
            if copied.is_ok() {
                done.insert(code);
                remaining -= 1;
                set_remaining("code", remaining);
            }
            outcome =
                outcome.and(copied.with_context(|| format!("copying the zip with SHA-256 {}", code.hash)));
        }
        outcome
    }

    async fn copy(&self, code: Code, is_upload: bool, pass: Pass) -> Result<()> {
        if let Ok(Some(_)) = self.store.get_from_bucket(code).await {
            return Ok(());
        }
        let old = self.store.old();
        let zip = match old.get(code).or_else(|_| old.get(code)).await {
            // Workers use the upload when its bytecode is lost.
            Err(_) if !is_upload && old.has_every_server() => return Ok(()),
            zip => zip.context("no NATS server has it")?,
        };
        ensure!(pass == Pass::Copy, "the bucket has lost it since it was copied");
        self.store.put(code, zip).await?;
        self.store.get_from_bucket(code).await?.map(drop).context("the bucket did not keep it")
    }
}
