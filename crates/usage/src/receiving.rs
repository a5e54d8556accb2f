//! A control node's end of the links from the nodes that count.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use catalog::Mirror;
use model::{Catalog, MAX_CLOCK_SKEW_MS, Qualifier, Role};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use wire::{Purpose, Receiver, Sender, report_failure};

use crate::intake::Intake;
use crate::messages::{Batch, Receipt, Replicated, Replication, Shipment};
use crate::orphans::Orphan;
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

/// What a control node's part needs from outside itself. The simulation in the tests has another implementation.
pub trait ControlEnvironment {
    fn catalog(&self) -> Arc<Catalog>;

    async fn newest_catalog(&self) -> Result<Arc<Catalog>>;

    /// Runs work that waits for the disk, without holding up the caller's thread.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T>;
}

impl ControlEnvironment for Mirror {
    fn catalog(&self) -> Arc<Catalog> {
        Mirror::catalog(self)
    }

    async fn newest_catalog(&self) -> Result<Arc<Catalog>> {
        self.catch_up().await
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        tokio::task::spawn_blocking(work).await?
    }
}

#[derive(Clone)]
pub struct Receiving<E> {
    pub store: Arc<Store>,
    pub intake: Intake,
    environment: E,
    data_dir: Arc<Path>,
    room_for_replicas: Arc<Semaphore>,
}

impl<E: ControlEnvironment> Receiving<E> {
    pub fn start(store: Arc<Store>, environment: E, data_dir: &Path) -> Self {
        let room_for_replicas = Arc::new(Semaphore::new(ALL_REPLICAS_BYTES));
        Self {
            intake: Intake::start(&store),
            store,
            environment,
            data_dir: data_dir.into(),
            room_for_replicas,
        }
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
        let mut replica = Replica::new(self.room_for_replicas.clone());
        while let Ok(replication) = receiver.recv().await {
            match replica.update(replication) {
                Ok(bytes) => sender.send(&Replicated { held_bytes: bytes as u64 }),
                Err(error) => {
                    report_failure("replicate_usage", "memory", &error);
                    break;
                }
            }
        }
        drop(receiver);
        if replica.is_empty() {
            return;
        }
        // `replica` keeps its room until the end, so that an outage of the bucket leaves the orphans within a bound.
        let orphan = Orphan { worker: peer.name.clone(), replica: replica.as_one_message() };
        let file = Orphan::new_file(&self.data_dir);
        let (copy, path) = (orphan.clone(), file.clone());
        let (saved, ()) =
            tokio::join!(self.environment.on_disk(move || copy.write(&path)), self.store_orphan(&orphan));
        _ = saved.inspect_err(|error| report_failure("store_usage", "disk", error));
        self.remove(file).await;
    }

    /// Lists the files of this node's last life at once, and then stores them one at a time.
    pub fn store_inherited_orphans(self) -> impl Future<Output = ()> {
        let files = Orphan::files(&self.data_dir);
        async move {
            for file in files {
                let path = file.clone();
                match self.environment.on_disk(move || Orphan::read(&path)).await {
                    Ok(orphan) => self.store_orphan(&orphan).await,
                    Err(error) => {
                        report_failure(
                            "store_usage",
                            "disk",
                            &error.context(format!("reading {}", file.display())),
                        );
                    }
                }
                self.remove(file).await;
            }
        }
    }

    async fn store_orphan(&self, Orphan { worker, replica }: &Orphan) {
        let peer = Peer { name: worker.clone(), role: Role::Worker };
        while let Ok(batches) = replica.unstored_batches()
            && let Receipt::Unavailable = self.store_batches(&peer, batches).await
        {
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// A file that stays is stored again by the next life, which does no harm.
    async fn remove(&self, file: PathBuf) {
        _ = self.environment.on_disk(move || Ok(durable::remove(&file)?)).await;
    }

    async fn store_batches(&self, from: &Peer, mut batches: Vec<Batch>) -> Receipt {
        let mut catalog = self.environment.catalog();
        let mut series = batches.iter().flat_map(|batch| &batch.rows).map(|(row, _)| &row.series);
        if series.any(|series| !catalog.accounts.contains_key(&series.tenant) && !is_posting(series)) {
            let Ok(newest) = self.environment.newest_catalog().await else { return Receipt::Unavailable };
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
