//! What is confirmed is counted once, whichever call to the bucket goes wrong.

use std::sync::atomic::AtomicUsize;

use bucket::faults::Fault;
use futures::future::join_all;

use super::*;

/// Runs `scenario` with the fault at each of its node's calls in turn. Listings are left alone, since they change nothing.
async fn at_each_call(scenario: impl AsyncFn(&Cluster, Arc<Store>) -> u64) {
    let with_fault = async |fault| {
        for bad_call in 0.. {
            let (cluster, calls) = (Cluster::new(), Arc::new(AtomicUsize::new(0)));
            let (counter, now) = (calls.clone(), cluster.now.clone());
            let bucket = cluster.store.bucket.clone().with_faults(move |operation| {
                (operation != "list" && counter.fetch_add(1, Ordering::Relaxed) == bad_call).then_some(fault)
            });
            let seal = Seal::load(cluster.folder.path()).unwrap();

            let confirmed =
                scenario(&cluster, Store::new(bucket, seal, Box::new(move || now.load(Ordering::Relaxed))))
                    .await;

            cluster.compact().await;
            assert_eq!(cluster.invocations().await, confirmed, "{fault:?} at call {bad_call}");
            if calls.load(Ordering::Relaxed) <= bad_call {
                break;
            }
        }
    };
    join_all(Fault::ALL.map(with_fault)).await;
}

#[tokio::test]
async fn intake_and_compaction_count_each_run_once() {
    at_each_call(async |cluster, node| {
        let (intake, shipment) = (Intake::start(&node), Worker::new().ship_one_run());
        while !matches!(intake.store(shipment.clone()).await, Receipt::Stored) {}
        for now in [START, START, START + 2 * HOUR] {
            cluster.set_time(now);
            _ = async { Round::begin(&node, Shard::of(SHOP)).await?.finish().await }.await;
        }
        1
    })
    .await;
}

#[tokio::test]
async fn a_restore_that_is_repeated_until_it_succeeds_counts_each_run_once() {
    let (old, folder) = (Cluster::new(), tempfile::tempdir().unwrap());
    old.send(&Worker::new().ship_one_run()).await;
    let saved =
        HistoryBackup { store: old.another_node(), folder: folder.path().into() }.save().await.unwrap();

    at_each_call(async |_, store| {
        let backup = HistoryBackup { store, folder: folder.path().into() };
        while backup.restore(&saved, &old.store.seal).await.is_err() {}
        1
    })
    .await;
}
