//! A control node's end of the links from the nodes that count.

use std::sync::Arc;

use anyhow::Result;
use catalog::Mirror;
use model::{Catalog, MAX_CLOCK_SKEW_MS, Qualifier, Role};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use wire::{Purpose, Receiver, Sender};

use crate::intake::Intake;
use crate::messages::{Batch, Receipt, Replicated, Replication, Shipment};
use crate::reconciliation::is_posting;
use crate::replica::Replica;
use crate::row::{Resolution, Series, Shard};
use crate::store::Store;
use crate::tuning::*;

/// The node at the other end of a link, as its certificate names it.
pub struct Peer {
    pub name: String,
    pub role: Role,
}

/// The catalog by which rows are vetted.
pub trait Catalogs {
    fn known(&self) -> Arc<Catalog>;

    async fn newest(&self) -> Result<Arc<Catalog>>;
}

impl Catalogs for Mirror {
    fn known(&self) -> Arc<Catalog> {
        self.catalog()
    }

    async fn newest(&self) -> Result<Arc<Catalog>> {
        self.catch_up().await
    }
}

#[derive(Clone)]
pub struct Receiving<C> {
    pub store: Arc<Store>,
    pub intake: Intake,
    catalogs: C,
    room_for_replicas: Arc<Semaphore>,
}

impl<C: Catalogs> Receiving<C> {
    pub fn start(store: Arc<Store>, catalogs: C) -> Self {
        let room_for_replicas = Arc::new(Semaphore::new(ALL_REPLICAS_BYTES));
        Self { intake: Intake::start(&store), store, catalogs, room_for_replicas }
    }

    pub async fn serve(self, stream: wire::Stream) {
        let peer = Peer { name: stream.peer().name.clone(), role: stream.peer().role };
        match stream.purpose() {
            Purpose::UsageReplica => self.keep_replica(&peer, wire::link(stream, LINK_LIMITS)).await,
            _ => self.take_shipments(&peer, wire::link(stream, LINK_LIMITS)).await,
        }
    }

    pub async fn take_shipments(
        &self,
        peer: &Peer,
        (sender, mut receiver): (Sender<Receipt>, Receiver<Shipment>),
    ) {
        while let Ok(Shipment(batches)) = receiver.recv().await {
            let rows: usize = batches.iter().map(|batch| batch.rows.len()).sum();
            if batches.len() > SHIPMENT_BATCHES || rows > SHIPMENT_ROWS {
                return;
            }
            sender.send(&self.store_batches(peer, batches).await);
        }
    }

    /// When the link ends, it goes on until the bucket has the replica.
    pub async fn keep_replica(
        &self,
        peer: &Peer,
        (sender, mut receiver): (Sender<Replicated>, Receiver<Replication>),
    ) {
        let (mut replica, version) = (Replica::new(self.room_for_replicas.clone()), sender.version());
        while let Ok(replication) = receiver.recv().await {
            match replica.update(replication) {
                Ok(bytes) => sender.send(&Replicated { held_bytes: bytes as u64 }),
                Err(error) => {
                    wire::report_failure("replicate_usage", "memory", &error);
                    break;
                }
            }
        }
        drop(receiver);
        // They are decoded for each attempt, so that an outage of the bucket leaves them within their room.
        while let Ok(batches) = version.scope(|| replica.batches())
            && let Receipt::Unavailable = self.store_batches(peer, batches).await
        {
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn store_batches(&self, from: &Peer, mut batches: Vec<Batch>) -> Receipt {
        let mut catalog = self.catalogs.known();
        let mut series = batches.iter().flat_map(|batch| &batch.rows).map(|(row, _)| &row.series);
        if series.any(|series| !catalog.accounts.contains_key(&series.tenant) && !is_posting(series)) {
            let Ok(newest) = self.catalogs.newest().await else { return Receipt::Unavailable };
            catalog = newest;
        }
        let (needs_proof, now) = (from.role == Role::Worker, (self.store.clock)());
        batches.iter_mut().for_each(|batch| vet(batch, &catalog, needs_proof, now));
        drop(catalog);
        self.intake.store(self.store.with_watermark(&from.name, batches)).await
    }
}

/// Drops the rows that the sender had no right to, and mends those that a made-up name or a wrong clock has spoilt.
pub fn vet(Batch { shard, rows, .. }: &mut Batch, catalog: &Catalog, needs_proof: bool, now: u64) {
    let believable = now.saturating_sub(Resolution::Hour.retention_s())..now + 2 * MAX_CLOCK_SKEW_MS / 1000;
    rows.retain_mut(|(row, proof)| {
        let series = &mut row.series;
        if Shard::of(series.tenant).index() != shard.index() {
            return false;
        }
        row.time = Resolution::Minute.floor(if believable.contains(&row.time) { row.time } else { now });
        let Some(account) = catalog.accounts.get(&series.tenant) else { return is_posting(series) };
        // A run proves its names, even if they have been deleted since. A refusal does not.
        if series.version.is_none() {
            let resolves = |function: &model::Function| {
                function.resolve(series.qualifier.as_ref().unwrap_or(&Qualifier::LATEST), 0).is_some()
            };
            match account.functions.get(&*series.function) {
                Some(function) if resolves(function) => {}
                Some(_) => series.qualifier = None,
                None => *series = Series::of_account(series.tenant),
            }
        }
        !needs_proof || *proof == Some(account.tenant.log)
    });
}
