//! The start gate, which stands between an etcd node's disk and its vote.
//!
//! Raft assumes that a disk remembers. A member that comes back with an old one can help to elect a leader
//! that lacks acknowledged writes, and nothing on the disk says that it is old. So a node starts etcd only
//! in one of these ways, which lose nothing as long as at most one of the three disks is bad:
//!
//! 1. **The other two commit without it.** It gives up its membership and its disk, and joins as a new member.
//! 2. **Its log is ahead of that of another node that waits at the gate.** Of three, the one that is furthest
//!    behind never starts this way. If a bad disk gets through, it holds all that the node behind it held, and
//!    the third has the rest.
//! 3. **An operator gave a [`Permit`].**
//!
//! `journal/start-gate.md` has the reasoning, and the designs that this replaced.

mod bolt;
mod disk;
mod launch;
mod rejoin;
mod trial;
mod wal;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::select_all;
use model::{Node, NodeConfig, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use self::disk::Disk;
use self::launch::Launch;

const POLL: Duration = Duration::from_millis(50);
const PEER_PATIENCE: Duration = Duration::from_secs(1);

/// Waits for as long as it isn't safe to start etcd, logging why, and returns the arguments to start it with.
pub async fn wait(config: &NodeConfig, etcd: &Path) -> Result<Vec<OsString>> {
    let identity = wire::Identity::load(config)?;
    // Taking etcd's own port also proves that this node isn't running already.
    let listener = wire::Listener::bind(&identity, config.node.address)?;
    let launch = if Permit::Bootstrap.take(&config.data_dir)? {
        take_turns(config).await;
        Launch::NewCluster
    } else {
        let disk = examine(config, etcd).await?;
        tracing::info!("at the start gate with {disk}");
        let gate = Gate { config, identity, disk, heard: RefCell::default() };
        gate.open(listener, Permit::TrustDisk.take(&config.data_dir)?).await?
    };
    Ok(launch.arguments(config))
}

/// A new member waits a second for each peer that listens but is itself still starting, so they start in turn.
async fn take_turns(config: &NodeConfig) {
    let earlier = config.topology.with_role(Role::Etcd).take_while(|node| node.name != config.node.name);
    let Some(previous) = earlier.last() else { return };
    let has_started = async {
        while TcpStream::connect(previous.metrics).await.is_err() {
            sleep(POLL / 5).await;
        }
    };
    let _ = timeout(PEER_PATIENCE, has_started).await;
}

async fn examine(config: &NodeConfig, etcd: &Path) -> Result<Disk> {
    let disk = Disk::examine(&config.data_dir);
    if disk.position().is_none() {
        return Ok(disk);
    }
    let arguments = [Launch::OwnDisk.arguments(config), trial::isolation(config)].concat();
    let death = trial::cause_of_death(etcd, arguments).await?;
    Ok(death.map_or(disk, |cause| Disk::Damaged(format!("etcd dies of it: {cause}"))))
}

/// An operator's word, good for one start. It lies on the node's disk, so losing the disk loses it too.
#[derive(Clone, Copy)]
pub enum Permit {
    /// The cluster is new, so an empty disk is not a lost one.
    Bootstrap,
    /// Start without comparing disks. If this one is old, changes that were acknowledged may be lost.
    TrustDisk,
}

impl Permit {
    pub fn grant(self, data_dir: &Path) -> Result<()> {
        let has_data = disk::member_dir(data_dir).exists();
        match self {
            Self::Bootstrap => anyhow::ensure!(!has_data, "{} was bootstrapped before", data_dir.display()),
            Self::TrustDisk => anyhow::ensure!(has_data, "{} holds no etcd data", data_dir.display()),
        }
        fs::create_dir_all(data_dir)?;
        File::create(data_dir.join(self.file_name()))?;
        Ok(File::open(data_dir)?.sync_all()?)
    }

    fn take(self, data_dir: &Path) -> Result<bool> {
        match fs::remove_file(data_dir.join(self.file_name())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            removed => Ok(removed.and_then(|()| File::open(data_dir)?.sync_all()).map(|()| true)?),
        }
    }

    fn file_name(self) -> &'static str {
        match self {
            Self::Bootstrap => "BOOTSTRAP",
            Self::TrustDisk => "TRUST-DISK",
        }
    }
}

struct Gate<'a> {
    config: &'a NodeConfig,
    identity: wire::Identity,
    disk: Disk,
    /// What was last learned of each peer, for the operator.
    heard: RefCell<BTreeMap<&'a str, String>>,
}

impl<'a> Gate<'a> {
    async fn open(&self, listener: wire::Listener, trusted: bool) -> Result<Launch> {
        if trusted {
            tracing::warn!("starting from this disk on the operator's word");
            return Ok(Launch::OwnDisk);
        }
        let others = rejoin::Others::connect(self.config).await?;
        let rejoin = async {
            loop {
                match others.replace_me(others.until_they_commit().await.clone()).await {
                    Ok(members) => return members,
                    Err(error) => tracing::warn!("can't rejoin the others yet: {error:#}"),
                }
                sleep(4 * POLL).await;
            }
        };
        let ahead = select_all(self.peers().map(|peer| Box::pin(self.until_ahead_of(peer))));
        // The last three only inform others meanwhile, and end only if they fail.
        tokio::select! {
            (peer, ..) = ahead => {
                tracing::info!("starting from this disk, which is ahead of {}'s", peer.name);
                Ok(Launch::OwnDisk)
            }
            members = rejoin => {
                tracing::info!("the others commit without this node; joining them as a new member");
                disk::wipe(&self.config.data_dir).context("wiping the old disk")?;
                Ok(Launch::Join { members })
            }
            failed = self.show_disk(listener) => failed,
            failed = answer_not_ready(self.config) => failed,
            failed = self.explain() => failed,
        }
    }

    fn peers(&self) -> impl Iterator<Item = &'a Node> {
        self.config.topology.with_role(Role::Etcd).filter(|node| node.name != self.config.node.name)
    }

    async fn until_ahead_of(&self, peer: &'a Node) -> &'a Node {
        let mut pause = POLL / 4;
        loop {
            let heard = match timeout(PEER_PATIENCE, self.ask(peer)).await {
                Ok(Ok(theirs)) if is_ahead((&self.disk, &self.config.node.name), (&theirs, &peer.name)) => {
                    return peer;
                }
                Ok(Ok(theirs)) => format!("waits with {theirs}"),
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => "is down".into(),
                Ok(Err(_)) | Err(_) => "is past its gate, or out of reach".into(),
            };
            self.heard.borrow_mut().insert(&peer.name, heard);
            sleep(pause).await;
            pause = (pause * 5 / 4).min(PEER_PATIENCE);
        }
    }

    async fn ask(&self, peer: &Node) -> io::Result<Disk> {
        let mut answer = Vec::new();
        wire::connect(&self.identity, peer.address).await?.take(4096).read_to_end(&mut answer).await?;
        Ok(serde_json::from_slice(&answer)?)
    }

    async fn show_disk(&self, mut listener: wire::Listener) -> Result<Launch> {
        let answer = serde_json::to_vec(&self.disk)?;
        loop {
            let (_, mut stream) = listener.accept().await;
            let reply = async { stream.write_all(&answer).await.and(stream.shutdown().await) };
            let _ = timeout(PEER_PATIENCE, reply).await;
        }
    }

    async fn explain(&self) -> Result<Launch> {
        let mut said = String::new();
        loop {
            sleep(2 * PEER_PATIENCE).await;
            let heard = self.heard.borrow();
            let peers: Vec<_> = heard.iter().map(|(name, state)| format!("{name} {state}")).collect();
            let why = format!(
                "not starting etcd, because nothing shows that no acknowledged write would be lost. \
                 This node has {}; {}. Start the nodes that are down; \
                 if one is gone for good, see \"etcd waits at its gate\" in docs/operations.md",
                self.disk,
                peers.join("; ")
            );
            if why != said {
                tracing::warn!("{why}");
                said = why;
            }
        }
    }
}

/// So that `lanternfish status` can tell a node that waits from one that is down.
async fn answer_not_ready(config: &NodeConfig) -> Result<Launch> {
    let listener = wire::listen(config.node.metrics)?;
    loop {
        let (mut caller, _) = listener.accept().await?;
        let reply = async {
            let _request = caller.read(&mut [0; 4096]).await?;
            caller.write_all(b"HTTP/1.0 503 Waiting at the start gate\r\n\r\n").await
        };
        let _ = timeout(PEER_PATIENCE, reply).await;
    }
}

/// The second way through the gate. Names break ties, so that of three equal disks two start.
fn is_ahead((ours, our_name): (&Disk, &str), (theirs, their_name): (&Disk, &str)) -> bool {
    ours.position().is_some() && (ours.position(), their_name) > (theirs.position(), our_name)
}

#[cfg(test)]
mod tests;
