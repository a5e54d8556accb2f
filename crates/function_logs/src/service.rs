//! A control node's part in logs: it takes workers' batches, and reads for tenants.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bucket::Bucket;
use bytes::Bytes;
use catalog::seal::Seal;
use catalog::{Etcd, Mirror};
use jetstream::StoreClock;
use jetstream::servers::Servers;
use model::{NodeConfig, Role};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::Limits;

use crate::batch::Source;
use crate::limits::Rules;
use crate::messages::{FromHolder, Reply, Request, ToHolder};
use crate::replica::Replica;
use crate::router::Router;
use crate::rulebook::{LimitsOf, Rulebook, keep_shards_held};
use crate::storage::{IsTenants, Storage};
use crate::store::Store;
use crate::tuning::{
    EXPECT_APPEND_FOR, LINK_BYTES, NODE_BYTES, NODE_REPLICA_BYTES, RETRY_INTERVAL, SHARDS, SHIPMENT_BYTES,
};
use crate::witness::{AskOwners, LastLeases, Witness, keep_announcing};
use crate::{LogPage, LogQuery, LogStreamSpan, migration, retention, scrub};

const LIMITS: Limits = Limits { max_buffered_bytes: NODE_BYTES, silence: Duration::from_secs(10) };
/// They talk to the bucket and keep the ledgers. Compressing and scanning have threads of their own.
const THREADS: usize = 4;
/// What a request counts for besides its payload.
const REQUEST_BYTES: usize = 1 << 10;
/// Enough for a new cluster to find that it has nothing to migrate.
const MIGRATION_WAIT: Duration = Duration::from_secs(5);
const HEADS_FILE: &str = "log-heads";
const HORIZON_FILE: &str = "log-horizon";
const WITNESS_FILE: &str = "log-workers";

#[derive(Clone)]
pub struct LogService {
    node: Node,
    links: mpsc::Sender<wire::Stream>,
    is_migrated: watch::Receiver<bool>,
}

impl LogService {
    /// Returns at once, whether or not the bucket and the other nodes are up.
    pub async fn start(
        config: &NodeConfig,
        bucket: Bucket,
        clock: StoreClock,
        mirror: Mirror,
        ask_owners: Box<dyn AskOwners>,
        limits_of: LimitsOf,
    ) -> Result<Self> {
        let clock = Box::new(move || clock.now_at_least());
        let (rules, current_rules) = watch::channel(<[Rules; SHARDS]>::default());
        let storage = Storage::new(
            bucket,
            Seal::load(&config.credentials_dir)?,
            clock,
            tenants_logs(mirror.clone()),
            Box::new(move |shard| current_rules.borrow()[shard.index()].clone()),
            &config.settings,
        );
        let heads_file = config.data_dir.join(HEADS_FILE);
        storage.heads.merge_encoded(&std::fs::read(&heads_file).unwrap_or_default());
        _ = storage.heads.etcd.set(Etcd::connect(config).await?);
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS)
            .thread_name("logs")
            .on_thread_park(bucket::heaps::trim)
            .enable_all()
            .build()?;
        let runtime: &'static Handle = Box::leak(Box::new(runtime)).handle();
        let store = Arc::new(Store::new(storage.clone()));
        let (links, accepted) = mpsc::channel(4096);
        let witness = Arc::new(Witness::open(config.data_dir.join(WITNESS_FILE)));
        let node_with = move |router| Node { router, store, witness, runtime };
        let links_node = node_with.clone();
        let router =
            Router::start(config, Arc::default(), move |router| links_node(router).accept(accepted))?;
        _ = storage.heads.peers.set(router.clone());
        let node = node_with(router);
        runtime.spawn(Rulebook::new(storage.clone(), limits_of, rules).keep_current(mirror.clone()));
        runtime.spawn(storage.clone().watch_for_pauses());
        runtime.spawn(keep_shards_held(node.clone()));
        runtime.spawn(keep_announcing(node.clone(), mirror, LastLeases::new(&config.topology, ask_owners)));
        let (migrated, is_migrated) = watch::channel(false);
        runtime.spawn(migration::run(Servers::connect(config)?, node.clone(), migrated));
        runtime.spawn(retention::remember_horizon(storage.clone(), config.data_dir.join(HORIZON_FILE)));
        runtime.spawn(retention::expire_forever(storage.clone()));
        let (name, scrubbed) = (config.node.name.clone(), storage.clone());
        runtime.spawn(bucket::scrub::repeat(&config.settings, move || scrub::check_all(scrubbed.clone())));
        runtime.spawn(async move {
            tokio::join!(storage.heads.keep_exchanging(&name), storage.heads.keep_saving(heads_file))
        });
        Ok(Self { node, links, is_migrated })
    }

    /// Takes a connection from a worker or from another control node.
    pub fn accept(&self, stream: wire::Stream) {
        // If too many are waiting, the peer dials again.
        _ = self.links.try_send(stream);
    }

    /// An error's message is for the tenant.
    pub async fn read(&self, query: LogQuery) -> Result<LogPage> {
        let Reply::Page(page) = self.ask(Request::Page(query)).await? else { bail!("The answer is no page") };
        Ok(*page)
    }

    /// The streams that have matching lines, or the most recent of them if there are very many.
    pub async fn streams(&self, query: LogQuery) -> Result<Vec<LogStreamSpan>> {
        let Reply::Streams(list) = self.ask(Request::Streams(query)).await? else {
            bail!("The answer is no list")
        };
        Ok(list)
    }

    async fn ask(&self, request: Request) -> Result<Reply> {
        let mut is_migrated = self.is_migrated.clone();
        if timeout(MIGRATION_WAIT, is_migrated.wait_for(|it| *it)).await.is_err() {
            bail!("Logs are still being moved to the bucket, or it is out of reach; retry later");
        }
        let mut reply = self.node.call(request.clone(), Bytes::new()).await;
        if matches!(reply, Reply::Unavailable) {
            // A node that was cut off learns of the bucket's return only with its next probe.
            sleep(2 * RETRY_INTERVAL).await;
            reply = self.node.call(request, Bytes::new()).await;
        }
        match reply {
            Reply::Failed(reason) => bail!(reason),
            Reply::Unavailable => bail!("The bucket that holds the logs is out of reach; retry later"),
            reply => Ok(reply),
        }
    }
}

/// The catalog is not indexed by log, so its logs are listed again when one is not found.
fn tenants_logs(mirror: Mirror) -> IsTenants {
    let known = Mutex::new((HashSet::new(), Instant::now()));
    Box::new(move |log| {
        let (logs, listed) = &mut *known.lock().expect("nothing panics while it is held");
        if !logs.contains(&log) {
            let accounts = &mirror.catalog().accounts;
            if accounts.len() != logs.len() || listed.elapsed() > Duration::from_secs(1) {
                (*logs, *listed) =
                    (accounts.values().map(|account| account.tenant.log).collect(), Instant::now());
            }
        }
        logs.contains(&log)
    })
}

#[derive(Clone)]
pub struct Node {
    pub router: Arc<Router>,
    pub store: Arc<Store>,
    pub witness: Arc<Witness>,
    runtime: &'static Handle,
}

impl Node {
    /// Passes a request on to a node that comes earlier for its shard, or else serves it.
    pub async fn call(&self, request: Request, payload: Bytes) -> Reply {
        let Self { router, store, runtime, .. } = self.clone();
        let task = runtime.spawn(async move {
            let reply = router.call(&request, &payload).await;
            if !matches!(reply, Reply::Unavailable) {
                return reply;
            }
            // Reads go to the earlier nodes first, which must go on expecting an append for as long as it waits here.
            let offer_again = async {
                loop {
                    sleep(EXPECT_APPEND_FOR / 2).await;
                    if let stored @ Reply::Stored(..) = router.call(&request, &payload).await {
                        return stored;
                    }
                }
            };
            if matches!(request, Request::Append { .. }) {
                return tokio::select! {
                    reply = store.serve(&request, &payload) => reply,
                    stored = offer_again => stored,
                };
            }
            let reply = store.serve(&request, &payload).await;
            // An earlier node that has come back meanwhile gets the workers' next lines, so this one may have waited in vain.
            match router.call(&request, &payload).await {
                Reply::Unavailable => reply,
                earlier => earlier,
            }
        });
        AbortOnDropHandle::new(task).await.unwrap_or(Reply::Unavailable)
    }

    async fn accept(self, mut accepted: mpsc::Receiver<wire::Stream>) {
        let [room, replicas_room] = [NODE_BYTES, NODE_REPLICA_BYTES].map(|it| Arc::new(Semaphore::new(it)));
        while let Some(stream) = accepted.recv().await {
            let (node, room, mut replica) = (self.clone(), room.clone(), Replica::new(replicas_room.clone()));
            spawn_local(async move {
                let source = Source::worker(&stream.peer().name);
                node.serve_link(stream, room, &mut replica).await;
                replica.store(node, source).await;
            });
        }
    }

    /// Workers wait for room in turn. What another control node passes on has taken room there, and takes none of the
    /// workers' here, or two full nodes would wait for each other.
    async fn serve_link(&self, stream: wire::Stream, workers_room: Arc<Semaphore>, replica: &mut Replica) {
        let worker = (stream.peer().role != Role::Control).then(|| Source::worker(&stream.peer().name));
        let notices = Source::notices_of(&stream.peer().name);
        let address = stream.socket().peer_addr().ok().map(|it| it.ip().to_canonical());
        let (sender, mut receiver) = wire::link(stream, LIMITS);
        let (links_room, mut calls) = (Arc::new(Semaphore::new(LINK_BYTES)), JoinSet::new());
        while let Ok((ToHolder(number, mut request), payload)) = receiver.recv_with_payload().await {
            match (&mut request, worker) {
                _ if payload.len() > 2 * SHIPMENT_BYTES => return,
                (Request::Append { source, .. }, Some(worker)) => *source = worker,
                (Request::Receipts(receipts), _) => {
                    receipts.iter().take(SHARDS).for_each(|receipt| receipt.redeem(&self.store.storage));
                    continue;
                }
                (Request::Printing(printing), Some(_)) => {
                    if self.witness.hear(notices, address, std::mem::take(printing)) {
                        self.witness.save().await;
                    }
                    sender.send(&FromHolder(number, Reply::Noted));
                    continue;
                }
                (Request::Replicate { stored_until }, Some(_)) => {
                    replica.update(stored_until, &payload);
                    sender.send(&FromHolder(number, Reply::Noted));
                    continue;
                }
                (Request::Liveness { source, life }, None) => {
                    sender.send(&FromHolder(number, self.witness.liveness(*source, *life)));
                    continue;
                }
                (_, Some(_)) => return,
                (_, None) => {}
            }
            let bytes = (payload.len() + REQUEST_BYTES) as u32;
            let mut room = vec![links_room.clone().acquire_many_owned(bytes).await];
            if worker.is_some() {
                room.push(workers_room.clone().acquire_many_owned(bytes).await);
            }
            let (node, sender) = (self.clone(), sender.clone());
            calls.spawn_local(async move {
                sender.send(&FromHolder(number, node.call(request, payload).await));
                drop(room);
            });
            while calls.try_join_next().is_some() {}
        }
    }
}
