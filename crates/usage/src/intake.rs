//! Writing batches to the bucket as they come. Any control node may write to any shard, with one object for many batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::messages::{Batch, Receipt, Shipment};
use crate::row::Shard;
use crate::store::{Folder, Store};
use crate::table::Writer;
use crate::tuning::{INTAKE_BURST, INTAKE_INTERVAL, MAX_SHIPMENTS};

/// One shipment's batches for a shard. They are confirmed by sending on the channel.
type Waiting = (Vec<Batch>, oneshot::Sender<()>);

#[derive(Clone)]
pub struct Intake(Arc<[mpsc::Sender<Waiting>]>);

impl Intake {
    pub fn start(store: &Arc<Store>) -> Self {
        let start = |shard| {
            let (queue, waiting) = mpsc::channel(MAX_SHIPMENTS);
            tokio::spawn(keep_writing(store.clone(), shard, waiting));
            queue
        };
        Self(Shard::all().map(start).collect())
    }

    /// The batches of each shard go into one object, so they are stored together or not at all.
    pub async fn store(&self, Shipment(batches): Shipment) -> Receipt {
        let mut shards = BTreeMap::<usize, Vec<Batch>>::new();
        batches.into_iter().for_each(|batch| shards.entry(batch.shard.index()).or_default().push(batch));
        let store = async |(shard, batches): (usize, Vec<Batch>)| {
            let (confirm, confirmed) = oneshot::channel();
            _ = self.0[shard].send((batches, confirm)).await;
            confirmed.await.is_ok()
        };
        let stored = join_all(shards.into_iter().map(store)).await;
        if stored.contains(&false) { Receipt::Unavailable } else { Receipt::Stored }
    }
}

async fn keep_writing(store: Arc<Store>, shard: Shard, mut queue: mpsc::Receiver<Waiting>) {
    let (mut waiting, mut paid_until) = (Vec::new(), Instant::now());
    while queue.recv_many(&mut waiting, MAX_SHIPMENTS).await > 0 {
        paid_until = paid_until.max(Instant::now()) + INTAKE_INTERVAL;
        let pause = sleep((paid_until - Instant::now()).saturating_sub(INTAKE_BURST * INTAKE_INTERVAL));
        let (batches, confirmations): (Vec<_>, Vec<_>) = waiting.drain(..).unzip();
        match write(&store, shard, batches.into_iter().flatten().collect()).await {
            Ok(()) => confirmations.into_iter().for_each(|confirm| _ = confirm.send(())),
            Err(error) => {
                wire::report_failure("store_usage", "bucket", &error);
                drop(confirmations);
            }
        }
        pause.await;
    }
}

async fn write(store: &Arc<Store>, shard: Shard, batches: Vec<Batch>) -> Result<()> {
    ensure!(store.bucket.room() != Some(0), "the bucket's disk is too full for counts of usage");
    let now = (store.clock)();
    let whole = store.compute(move |seal| {
        let mut writer = Writer::new(seal, now, batches.iter().map(|batch| batch.id).collect());
        let places = batches.iter().enumerate();
        let mut rows: Vec<_> =
            places.flat_map(|(place, batch)| batch.rows.iter().map(move |(row, _)| (place, row))).collect();
        rows.sort_by_key(|(_, row)| &row.series);
        rows.into_iter().for_each(|(place, row)| writer.push(place, row));
        writer.finish()
    });
    store.put(shard, Folder::Intake, &whole.await).await.map(drop)
}
