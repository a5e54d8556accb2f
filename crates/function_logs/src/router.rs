//! Links to the control nodes, and the choice of one for each shard.
//!
//! Every node ranks them alike, by rendezvous hashing. A request goes to the first that can be reached, which passes it
//! on if it can reach an earlier one, and otherwise serves it. So nodes that disagree cost a hop or a takeover, and no more.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use model::{NodeConfig, Role};
use ring::digest::{SHA256, digest};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::LocalSet;
use tokio::time::{sleep, timeout};
use wire::{Identity, Limits, Receiver, Sender};

use crate::heads::Receipts;
use crate::messages::{FromHolder, Reply, Request, ToHolder};
use crate::shard::Shard;
use crate::tuning::{LINK_SILENCE, NODE_BYTES, READ_TIMEOUT};

const LIMITS: Limits = Limits { max_buffered_bytes: 2 * NODE_BYTES, silence: LINK_SILENCE };
/// A node answers within its own timeouts, so this one ends only a call to a node that is stuck.
const CALL_TIMEOUT: Duration = Duration::from_secs(READ_TIMEOUT.as_secs() + 2);
/// How long a command waits for a control node that may be paused or gone.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Router {
    started: Instant,
    /// Every control node but this one.
    pub others: Vec<Arc<Peer>>,
    /// For each shard, the control nodes in order of preference. On a control node, only those that come before it.
    routes: Vec<Vec<Arc<Peer>>>,
    receipts: Arc<Receipts>,
}

pub struct Peer {
    name: String,
    pub is_on_this_machine: bool,
    pub is_linked: watch::Sender<bool>,
    calls: mpsc::Sender<Call>,
}

struct Call {
    request: Request,
    payload: Bytes,
    reply: oneshot::Sender<Reply>,
}

impl Router {
    /// Starts a thread for the links, so that megabytes of logs never hold up invokes or calls. `task` runs there too.
    pub fn start<F: Future<Output = ()>>(
        config: &NodeConfig,
        receipts: Arc<Receipts>,
        task: impl FnOnce(Arc<Self>) -> F + Send + 'static,
    ) -> Result<Arc<Self>> {
        let identity = Identity::load(config)?;
        let (mut peers, mut links) = (Vec::new(), Vec::new());
        for node in config.topology.with_role(Role::Control) {
            let (calls, queue) = mpsc::channel(64);
            let peer = Arc::new(Peer {
                name: node.name.clone(),
                is_on_this_machine: node.machine == config.node.machine,
                is_linked: watch::Sender::new(false),
                calls,
            });
            links.extend((node.name != config.node.name).then(|| (peer.clone(), node.address, queue)));
            peers.push(peer);
        }
        let route = |shard: Shard| {
            let weight = |name: &str| digest(&SHA256, format!("{}/{name}", shard.index()).as_bytes());
            peers.sort_by_cached_key(|peer| weight(&peer.name).as_ref().to_vec());
            peers.iter().take_while(|peer| peer.name != config.node.name).cloned().collect()
        };
        let others = links.iter().map(|(peer, ..)| peer.clone()).collect();
        let router = Arc::new(Self {
            started: Instant::now(),
            others,
            routes: Shard::all().map(route).collect(),
            receipts,
        });
        let shared = router.clone();
        std::thread::Builder::new().name("log-links".into()).spawn(move || {
            let links = links
                .into_iter()
                .map(|(peer, address, queue)| keep_linked(&identity, &shared, peer, address, queue));
            let event_loop = wire::event_loop().expect("a new thread can have an event loop");
            event_loop.block_on(async { tokio::join!(join_all(links), task(shared.clone())) });
        })?;
        Ok(router)
    }

    /// The first answer other than [`Reply::Unavailable`], if any node gives one.
    pub async fn call(&self, request: &Request, payload: &Bytes) -> Reply {
        for peer in request.shard().map_or(&[][..], |shard| &self.routes[shard.index()]) {
            match timeout(CALL_TIMEOUT, peer.call(request, payload)).await {
                Ok(Reply::Unavailable) | Err(_) => {}
                Ok(reply) => {
                    if let Reply::Stored(_, receipt) = &reply {
                        self.receipts.keep(receipt);
                    }
                    return reply;
                }
            }
        }
        Reply::Unavailable
    }

    /// Returns at once unless this node has just started.
    pub async fn until_all_have_dialled(&self) {
        sleep(LINK_SILENCE.saturating_sub(self.started.elapsed())).await;
    }

    /// The answers of the other control nodes, as far as they come at once.
    pub async fn call_all(&self, request: &Request) -> Vec<Reply> {
        let call = |peer: Arc<Peer>| async move {
            // A node that has just started has yet to link.
            while !*peer.is_linked.borrow() && self.started.elapsed() < LINK_SILENCE {
                sleep(LINK_SILENCE / 100).await;
            }
            timeout(LINK_SILENCE, peer.call(request, &Bytes::new())).await.unwrap_or(Reply::Unavailable)
        };
        join_all(self.others.iter().cloned().map(call)).await
    }
}

impl Peer {
    pub async fn call(&self, request: &Request, payload: &Bytes) -> Reply {
        if !*self.is_linked.borrow() {
            return Reply::Unavailable;
        }
        let (reply, answer) = oneshot::channel();
        _ = self.calls.send(Call { request: request.clone(), payload: payload.clone(), reply }).await;
        answer.await.unwrap_or(Reply::Unavailable)
    }
}

/// For a command that acts as a control node. Gives the replies of those that answer.
pub async fn call_each_once(config: &NodeConfig, request: &Request) -> Result<Vec<Reply>> {
    let identity = Identity::load(config)?;
    let call = async |address| {
        let limits = Limits { silence: COMMAND_TIMEOUT, ..LIMITS };
        let (sender, mut receiver) = wire::link(wire::connect(&identity, address).await.ok()?, limits);
        sender.send(&ToHolder(0, request.clone()));
        receiver.recv().await.ok().map(|FromHolder(_, reply)| reply)
    };
    let calls =
        config.topology.addresses(Role::Control).into_iter().map(|it| timeout(COMMAND_TIMEOUT, call(it)));
    Ok(LocalSet::new().run_until(join_all(calls)).await.into_iter().flatten().flatten().collect())
}

async fn keep_linked(
    identity: &Identity,
    router: &Router,
    peer: Arc<Peer>,
    address: SocketAddr,
    mut queue: mpsc::Receiver<Call>,
) {
    type Link = (Sender<ToHolder>, HashMap<u64, oneshot::Sender<Reply>>);
    let link = RefCell::new(None::<Link>);
    let session = async |sender: Sender<ToHolder>, mut receiver: Receiver<FromHolder>| {
        sender.send(&ToHolder(0, Request::Receipts(router.receipts.all())));
        link.replace(Some((sender, HashMap::new())));
        peer.is_linked.send_replace(true);
        while let Ok(FromHolder(number, reply)) = receiver.recv().await {
            if let Some(caller) = link.borrow_mut().as_mut().and_then(|(_, callers)| callers.remove(&number))
            {
                _ = caller.send(reply);
            }
        }
        peer.is_linked.send_replace(false);
        link.take();
    };
    let send = async {
        let mut number = 0;
        // A call that finds the link gone is dropped, which tells its caller.
        while let Some(Call { request, payload, reply }) = queue.recv().await {
            if let Some((sender, callers)) = &mut *link.borrow_mut() {
                number += 1;
                sender.send_with_payload(&ToHolder(number, request), &payload);
                callers.insert(number, reply);
            }
        }
    };
    tokio::select! {
        _ = wire::keep_linked(identity, address, LIMITS, session) => {}
        () = send => {}
    }
}
