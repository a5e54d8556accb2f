//! The start gate, which stands between an etcd node's disk and its vote.
//!
//! Raft assumes that a disk remembers. A member that comes back with an old one can help to elect a leader
//! that lacks acknowledged writes, and nothing on the disk says that it is old. So a node starts etcd only
//! in one of these ways, which lose nothing as long as at most one of the three or five disks is bad:
//!
//! 1. **A majority commits without it, and is sound.** It gives up its membership and its disk, and joins as a new
//!    member. If one of them is bad, then this disk is not, and it starts from that.
//! 2. **Its log is ahead of that of another node that waits at the gate.** A majority that lacked an acknowledged write
//!    would be the bad disk and every disk that never had it. The last of those is ahead of nobody, so it stays at the gate.
//!    Of five, its vote must be ahead of a waiting node's too, so that a forgotten vote can't elect a second leader.
//! 3. **Of three, it was cut short while it joined, and another node has lost its disk.** Then this disk is not old, so the
//!    new member has indeed promised nothing. Of five, the other three can carry on.
//! 4. **An operator gave a [`Permit`].**
//!
//! `journal/start-gate.md` has the reasoning, and the designs that this replaced.

mod audit;
mod bolt;
mod disk;
mod launch;
mod medium;
mod order;
mod permit;
mod rejoin;
mod scrub;
mod trial;
mod wal;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, pending, select_all};
use model::{Node, NodeConfig, Role};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use self::disk::Disk;
use self::launch::Launch;
pub use self::launch::release_in_url;
use self::order::Order;
pub use self::permit::Permit;
use self::rejoin::{Others, Verdict, members_known_to};
pub use self::scrub::until_repair_is_due;

const POLL: Duration = Duration::from_millis(50);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Waits for as long as it isn't safe to start etcd, logging why, and returns the arguments to start it with.
pub async fn wait(config: &NodeConfig, etcd: &Path) -> Result<Vec<OsString>> {
    let identity = wire::Identity::load(config)?;
    // Taking etcd's own port also proves that this node isn't running already.
    let listener = wire::Listener::bind(&identity, config.node.address)?;
    let disk = examine(config, etcd).await?;
    tracing::info!("at the start gate with {disk}");
    let is_trusted = Permit::TrustDisk.is_for(&disk, &config.data_dir);
    let trusts_peer = Permit::TrustPeer.is_for(&disk, &config.data_dir);
    let gate = Gate { config, identity, disk, is_trusted, trusts_peer, heard: RefCell::default() };
    let launch = gate.open(listener).await?;
    // Also one that was not needed, which would otherwise wait for a start that it was never meant for.
    for permit in Permit::ALL {
        // This start may end before the member has a log. Its companion spends that permit.
        if !matches!((permit, &launch), (Permit::Bootstrap, Launch::NewCluster)) {
            permit.spend(&config.data_dir)?;
        }
    }
    disk::remove(&disk::member_dir(&config.data_dir), permit::FAILED_TRIAL_FILE)?;
    Ok(launch.arguments(config))
}

async fn examine(config: &NodeConfig, etcd: &Path) -> Result<Disk> {
    disk::remove(&disk::member_dir(&config.data_dir), permit::FAILED_TRIAL_FILE)?;
    let disk = Disk::examine(&config.data_dir);
    if Permit::Bootstrap.is_for(&disk, &config.data_dir) {
        return Ok(Disk::New);
    }
    if disk::unfinished_join(&config.data_dir).is_some() {
        return Ok(Disk::Empty);
    }
    if disk.position().is_none() {
        return Ok(disk);
    }
    let arguments = [Launch::OwnDisk.arguments(config), trial::isolation(config)].concat();
    let max_memory = trial::max_memory(&disk::member_dir(&config.data_dir))?;
    let Some(cause) = trial::cause_of_death(etcd, arguments, max_memory).await? else { return Ok(disk) };
    let why = format!("etcd dies of it: {cause}");
    disk::write(&disk::member_dir(&config.data_dir), permit::FAILED_TRIAL_FILE, why.as_bytes())?;
    Ok(Disk::Damaged(why))
}

struct Gate<'a> {
    config: &'a NodeConfig,
    identity: wire::Identity,
    disk: Disk,
    is_trusted: bool,
    trusts_peer: bool,
    /// What was last learned of each peer, for the operator.
    heard: RefCell<BTreeMap<&'a str, String>>,
}

impl<'a> Gate<'a> {
    async fn open(&self, listener: wire::Listener) -> Result<Launch> {
        // The last three only inform others meanwhile, and end only if they fail.
        tokio::select! {
            launch = self.decide() => launch,
            failed = self.show_disk(listener) => failed,
            failed = answer_not_ready(self.config) => failed,
            failed = self.explain() => failed,
        }
    }

    async fn decide(&self) -> Result<Launch> {
        let (others, data_dir) = (Others::connect(self.config).await?, &self.config.data_dir);
        let mut pause = 4 * POLL;
        loop {
            let orders = Order::all_for(self.peers().count() + 1).iter();
            let quorum = tokio::select! {
                behind = join_all(orders.map(|&order| self.until_ahead_of_one(order))) => {
                    tracing::info!("starting from this disk, which is ahead of {}'s", behind[0].name);
                    return Ok(Launch::OwnDisk);
                }
                () = self.until_all_are_new(), if matches!(self.disk, Disk::New) => {
                    disk::wipe(data_dir)?;
                    return Ok(Launch::NewCluster);
                }
                members = self.until_join_may_resume(), if self.peers().count() == 2 => {
                    tracing::info!("going on with the join that was cut short");
                    disk::wipe(data_dir)?;
                    return Ok(Launch::Join { members });
                }
                () = sleep(2 * PEER_TIMEOUT), if self.is_trusted => {
                    tracing::warn!("starting from this disk on the operator's word");
                    return Ok(Launch::OwnDisk);
                }
                (peer, members) = self.until_one_runs(), if self.trusts_peer => {
                    tracing::warn!("going by {}'s disk alone on the operator's word", peer.name);
                    disk::wipe(data_dir)?;
                    return Ok(Launch::Join { members });
                }
                quorum = others.until_quorum() => quorum,
            };
            match self.go_back_to(&quorum).await {
                Ok(Launch::Join { members }) => {
                    tracing::info!("the others commit without this node; joining them as a new member");
                    disk::wipe(data_dir).context("wiping the old disk")?;
                    return Ok(Launch::Join { members });
                }
                Ok(launch) => return Ok(launch),
                Err(error) => tracing::warn!("can't rejoin the others yet: {error:#}"),
            }
            sleep(pause).await;
            pause = (pause * 2).min(2 * PEER_TIMEOUT);
        }
    }

    /// The first way through the gate.
    async fn go_back_to(&self, others: &Others<'_>) -> Result<Launch> {
        if let Verdict::Split(states) = others.judge().await? {
            let log = self.disk.position().and_then(|_| disk::log(&self.config.data_dir).ok());
            let keeps_disk = others.mend_split(&states, log).await;
            if keeps_disk.or_else(|error| if self.is_trusted { Ok(true) } else { Err(error) })? {
                tracing::warn!("starting from this disk, because one of the others is damaged");
                return Ok(Launch::OwnDisk);
            }
        }
        if others.members.len() < self.peers().count() {
            self.take_turn(others).await?;
        }
        let (id, members) = others.replace_me().await?;
        disk::record_join(&self.config.data_dir, id, &members)?;
        others.until_applied().await;
        Ok(Launch::Join { members })
    }

    /// Two of five may return together. They join one after the other, in the order of their names.
    async fn take_turn(&self, others: &Others<'_>) -> Result<()> {
        let check_none_is_before = async || {
            for peer in self.peers().filter(|peer| peer.name < self.config.node.name) {
                let is_waiting = matches!(timeout(PEER_TIMEOUT, self.ask(peer)).await, Ok(Ok(_)));
                ensure!(!is_waiting, "{} joins first", peer.name);
            }
            Ok(())
        };
        check_none_is_before().await?;
        others.let_join_end().await;
        check_none_is_before().await
    }

    fn peers(&self) -> impl Iterator<Item = &'a Node> {
        self.config.topology.with_role(Role::Etcd).filter(|node| node.name != self.config.node.name)
    }

    /// The second way through the gate.
    async fn until_ahead_of_one(&self, order: Order) -> &'a Node {
        let ours = (&self.disk, &*self.config.node.name);
        let until_ahead_of = async |peer: &'a Node| {
            self.until_waits_with(peer, |theirs| order.is_ahead(ours, (theirs, &peer.name))).await;
            peer
        };
        select_all(self.peers().map(|peer| Box::pin(until_ahead_of(peer)))).await.0
    }

    /// The third way through the gate.
    async fn until_join_may_resume(&self) -> String {
        let Some(members) = disk::unfinished_join(&self.config.data_dir) else { return pending().await };
        let is_lost = |disk: &Disk| disk.position().is_none();
        select_all(self.peers().map(|peer| Box::pin(self.until_waits_with(peer, is_lost)))).await;
        members
    }

    /// The peer that is furthest on, and the members that it knows. They are only two if one has left and not yet rejoined.
    async fn until_one_runs(&self) -> (&'a Node, String) {
        loop {
            // By then the others have been heard, if they commit.
            sleep(2 * PEER_TIMEOUT).await;
            let progress = join_all(self.peers().map(committed_entries)).await;
            let furthest = progress.iter().max().copied().flatten();
            // One that is still joining shows no metrics.
            for (peer, _) in self.peers().zip(progress).filter(|(_, entries)| *entries == furthest) {
                let members =
                    timeout(PEER_TIMEOUT, members_known_to(peer, self.config, &self.identity)).await;
                match members.context("it does not answer").flatten() {
                    Ok(members) => return (peer, members),
                    Err(error) => tracing::warn!("can't ask {} for its members: {error:#}", peer.name),
                }
            }
        }
    }

    /// Any write is on two disks or more, and one of those is not old. So if no peer has ever had one, there has been none.
    async fn until_all_are_new(&self) {
        let until_new = async |peer| {
            let is_new =
                |disk: &Disk| matches!(disk, Disk::New) || disk.position().is_some_and(|end| end.term == 1);
            while !matches!(timeout(PEER_TIMEOUT, self.ask(peer)).await, Ok(Ok(disk)) if is_new(&disk))
                && committed_entries(peer).await != Some(self.peers().count() + 1)
            {
                sleep(POLL / 2).await;
            }
        };
        join_all(self.peers().map(until_new)).await;

        // A new member waits a second for each peer that listens but is itself still starting, so they start in turn.
        let earlier =
            self.config.topology.with_role(Role::Etcd).take_while(|it| it.name != self.config.node.name);
        let Some(previous) = earlier.last() else { return };
        let has_started = async {
            while committed_entries(previous).await.is_none() {
                sleep(POLL / 5).await;
            }
        };
        let _ = timeout(PEER_TIMEOUT, has_started).await;
    }

    async fn until_waits_with(&self, peer: &'a Node, is_awaited: impl Fn(&Disk) -> bool) {
        let mut pause = POLL / 4;
        loop {
            let heard = match timeout(PEER_TIMEOUT, self.ask(peer)).await {
                Ok(Ok(theirs)) if is_awaited(&theirs) => return,
                Ok(Ok(theirs)) => format!("waits with {theirs}"),
                Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => "is down".into(),
                Ok(Err(_)) | Err(_) => "is past its gate, or out of reach".into(),
            };
            self.heard.borrow_mut().insert(&peer.name, heard);
            sleep(pause).await;
            pause = (pause * 5 / 4).min(PEER_TIMEOUT);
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
            let _ = timeout(PEER_TIMEOUT, reply).await;
        }
    }

    async fn explain(&self) -> Result<Launch> {
        let mut said = String::new();
        loop {
            sleep(2 * PEER_TIMEOUT).await;
            let heard = self.heard.borrow();
            let peers: Vec<_> = heard.iter().map(|(name, state)| format!("{name} {state}")).collect();
            let why = format!(
                "not starting etcd, because nothing shows that no acknowledged write would be lost. \
                 This node has {}; {}. Start the nodes that are down; \
                 if one is gone for good, see \"etcd waits at its gate\" in docs/recovery.md",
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

/// How much of its log a running member knows to be committed. A new cluster's log has one entry for each member, until
/// its first election. Without a leader, etcd answers on no other port.
async fn committed_entries(member: &Node) -> Option<usize> {
    let page = health::page(member.metrics, "metrics", PEER_TIMEOUT).await.ok()?;
    let count = page.lines().find_map(|line| line.strip_prefix("etcd_server_proposals_committed_total "))?;
    count.parse::<f64>().ok().map(|count| count as usize)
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
        let _ = timeout(PEER_TIMEOUT, reply).await;
    }
}

#[cfg(test)]
mod tests;
