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

fn spoil(file: &std::path::Path, offset: impl Fn(usize) -> usize) {
    let mut contents = std::fs::read(file).unwrap();
    let offset = offset(contents.len());
    contents[offset] ^= 1;
    std::fs::write(file, contents).unwrap();
}

#[tokio::test]
async fn damaged_intake_is_a_gap_that_stops_no_read_round_or_backup_and_counts_once_it_is_mended() {
    for offset in [|_| 3, |length| length - 5] {
        let (cluster, mut worker, folder) = (Cluster::new(), Worker::new(), tempfile::tempdir().unwrap());
        cluster.send(&worker.run(SHOP, ("pay", 1), 0..5).report(0, true)).await;
        let file = cluster.files("intake").remove(0);
        spoil(&file, offset);
        cluster.send(&worker.run(SHOP, ("pay", 1), 60_000..60_005).report(1, false)).await;
        cluster.set_time(START + 600);

        for _ in 0..3 {
            assert_eq!((cluster.invocations().await, cluster.gaps(SHOP, 0..5).await), (1, vec![(0, 1)]));
            Round::begin(&cluster.store, Shard::of(SHOP)).await.unwrap().finish().await.unwrap();
        }
        let backup = HistoryBackup { store: cluster.another_node(), folder: folder.path().into() };
        assert!(matches!(&backup.save_what_is_sound().await.unwrap().1[..], [key] if file.ends_with(key)));

        spoil(&file, offset);
        cluster.compact().await;
        assert_eq!((cluster.invocations().await, cluster.gaps(SHOP, 0..5).await), (2, vec![]));
    }
}

#[tokio::test]
async fn the_manifest_before_a_lost_or_damaged_one_has_every_count() {
    for is_lost in [true, false] {
        let (cluster, mut worker) = (Cluster::new(), Worker::new());
        cluster.send(&worker.ship_one_run()).await;
        cluster.compact().await;
        cluster.send(&worker.ship_one_run()).await;
        Round::begin(&cluster.store, Shard::of(SHOP)).await.unwrap().finish().await.unwrap();
        cluster.store.snapshot(Shard::of(SHOP)).await.unwrap();

        let newest = cluster.files("manifests").into_iter().max().unwrap();
        if is_lost {
            std::fs::remove_file(newest).unwrap()
        } else {
            spoil(&newest, |_| 3)
        }

        assert_eq!(cluster.invocations().await, 2);
        cluster.send(&worker.ship_one_run()).await;
        cluster.compact().await;
        assert_eq!(cluster.invocations().await, 3);
    }
}

#[tokio::test]
async fn an_old_copy_of_the_spool_counts_no_run_again_and_takes_no_new_one_with_it() {
    let (cluster, mut unsent) = (Cluster::new(), Unsent::default());
    let path = cluster.folder.path().join("spool");
    let count_run = |unsent: &mut Unsent| {
        Worker::new()
            .ship_one_run()
            .0
            .remove(0)
            .rows
            .into_iter()
            .for_each(|(row, proof)| unsent.add(row, proof));
        unsent.number_pending();
    };
    let send_all = async |mut unsent: Unsent| {
        while unsent.seal(&mut Numbering::random(), START) {
            cluster.send(&std::mem::take(&mut unsent.shipment)).await;
        }
    };
    count_run(&mut unsent);
    unsent.write(&path).unwrap();
    count_run(&mut unsent);
    send_all(unsent).await;

    cluster.set_time(START + 60);
    let mut returned = Unsent::read(&path).unwrap();
    count_run(&mut returned);
    send_all(returned).await;

    assert_eq!(cluster.invocations().await, 3);
}
