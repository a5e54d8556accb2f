//! The set of servers: staying connected to each, and waiting for most of them.

use std::net::SocketAddr;
use std::ops::Deref;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use model::{NodeConfig, Role};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::config;
use crate::session::Session;
use crate::shard::Shard;

const REDIAL: Duration = Duration::from_millis(100);
const KNOCKS_AT_ONCE: u32 = 10;
/// Short, because a cut may have swallowed it. It doubles with each failure: hanging up on a server that is only
/// slow wastes its work, and when every node does so it never gets any faster.
const FIRST_HANDSHAKE: Duration = Duration::from_secs(1);
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

/// One connection to each server, in the topology's order.
#[derive(Clone)]
pub struct Servers(Arc<[Server]>);

impl Servers {
    /// Returns at once. The connections are made, and made again, in the background.
    pub fn connect(config: &NodeConfig) -> Result<Self> {
        let login = Arc::new(Login {
            inbox_prefix: config::inbox_prefix(&config.node),
            credentials_dir: config.credentials_dir.clone(),
            needs_streams: matches!(config.node.role, Role::Frontend | Role::Dispatcher),
        });
        let servers = config.topology.with_role(Role::Nats).map(|node| {
            let (publish, session) = watch::channel(None);
            spawn(keep_connected(node.address, login.clone(), publish));
            Server { name: node.name.as_str().into(), session }
        });
        let servers: Arc<[Server]> = servers.collect();
        ensure!(!servers.is_empty(), "the cluster has no NATS server");
        Ok(Self(servers))
    }

    pub fn majority(&self) -> usize {
        self.len() / 2 + 1
    }

    pub async fn majority_up(&self) {
        let sessions: FuturesUnordered<_> = self.iter().map(Server::session).collect();
        sessions.take(self.majority()).count().await;
    }

    /// Writes to every server, and returns once a majority is done. The others go on meanwhile.
    /// A server may be given the same write twice.
    pub async fn write<W, F>(&self, patience: Duration, write: W) -> Result<()>
    where
        W: Fn(Session) -> F + Clone + Send + 'static,
        F: Future<Output = Result<()>> + Send,
    {
        let start = |server: &Server| {
            let (server, write) = (server.clone(), write.clone());
            spawn(async move { within(patience, server.insist(write)).await.context(server.name) })
        };
        let mut writes: FuturesUnordered<_> = self.iter().map(start).collect();
        let (mut copies, mut failures) = (0, Vec::new());
        while copies < self.majority() {
            match writes.next().await.context("no write is left")?? {
                Ok(()) => copies += 1,
                Err(error) => failures.push(format!("{error:#}")),
            }
            if failures.len() > self.len() - self.majority() {
                bail!("too few stores took the write ({})", failures.join("; "));
            }
        }
        Ok(())
    }
}

impl Deref for Servers {
    type Target = [Server];

    fn deref(&self) -> &[Server] {
        &self.0
    }
}

#[derive(Clone)]
pub struct Server {
    pub name: Arc<str>,
    session: watch::Receiver<Option<Session>>,
}

impl Server {
    /// The present session, if the server is up.
    pub fn current(&self) -> Option<Session> {
        self.session.borrow().clone().filter(Session::is_open)
    }

    /// Waits for as long as the server is down.
    pub async fn session(&self) -> Session {
        let mut changes = self.session.clone();
        loop {
            if let Some(session) = self.current() {
                return session;
            }
            changes.changed().await.expect("the dialler lives as long as any receiver");
        }
    }

    /// Returns once the server has every event stream, which is how an empty disk gets them. It is the supervisor's to call.
    pub async fn make_streams(self) {
        for shard in Shard::all() {
            let make =
                |session: Session| async move { within(STREAM_TIMEOUT, session.make_stream(shard)).await };
            while let Err(error) = self.insist(make).await {
                wire::report_failure("watch_disk", &self.name, &error);
                sleep(REDIAL).await;
            }
        }
    }

    /// Tries in one session after another until the server itself answers. A short cut ends a session only after
    /// it has healed, and a server that has just come back may be needed, if another is going down.
    async fn insist<F: Future<Output = Result<()>>>(&self, write: impl Fn(Session) -> F) -> Result<()> {
        loop {
            let session = self.session().await;
            tokio::select! {
                biased;
                () = session.closed() => {}
                answer = write(session.clone()) => return answer,
            }
        }
    }
}

/// What every new session of this node needs.
pub struct Login {
    pub inbox_prefix: String,
    pub credentials_dir: PathBuf,
    needs_streams: bool,
}

async fn keep_connected(address: SocketAddr, login: Arc<Login>, publish: watch::Sender<Option<Session>>) {
    let mut complained = false;
    let mut patience = FIRST_HANDSHAKE;
    while !publish.is_closed() {
        match prepare(address, &login, patience).await {
            Ok(session) => {
                (complained, patience) = (false, FIRST_HANDSHAKE);
                publish.send_replace(Some(session.clone()));
                tokio::select! {
                    () = session.closed() => tracing::warn!(%address, "lost a NATS server"),
                    () = publish.closed() => {}
                }
                publish.send_replace(None);
            }
            Err(error) => {
                if !std::mem::replace(&mut complained, true) {
                    tracing::warn!(%address, "can't use a NATS server yet: {error:#}");
                }
                patience = (patience * 2).min(config::MAX_HANDSHAKE);
            }
        }
        tokio::select! {
            () = until_listening(address) => {}
            () = publish.closed() => {}
        }
    }
}

/// TCP repeats a lost greeting only after a second, so we send a new one without waiting for the last.
async fn until_listening(address: SocketAddr) {
    let pauses = stream::repeat(REDIAL).then(sleep);
    let knocks = pauses.map(|()| timeout(REDIAL * KNOCKS_AT_ONCE, TcpStream::connect(address)));
    let mut answers = pin!(knocks.buffer_unordered(KNOCKS_AT_ONCE as usize));
    while !matches!(answers.next().await, Some(Ok(Ok(_)))) {}
}

async fn prepare(address: SocketAddr, login: &Login, patience: Duration) -> Result<Session> {
    let session = Session::open(address, login, patience).await?;
    for shard in Shard::all().filter(|_| login.needs_streams) {
        within(STREAM_TIMEOUT, session.await_stream(shard)).await?;
    }
    Ok(session)
}

/// Runs a task on the process's NATS thread, so that megabytes of code or logs never hold up the
/// event loop that serves invokes.
pub fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("nats").enable_all().build().expect("a thread can be started")
    });
    RUNTIME.spawn(task)
}

pub async fn within<T>(patience: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(patience, work).await.unwrap_or_else(|_| Err(anyhow!("no answer in {patience:?}")))
}
