//! What is confirmed is counted once, whichever call to the bucket goes wrong.

use std::sync::atomic::AtomicUsize;

use bucket::faults::Fault;
use futures::future::join_all;
use rand::prelude::*;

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
async fn a_backup_that_succeeds_has_each_run_once() {
    at_each_call(async |cluster, store| {
        let (mut worker, folder, new) = (Worker::new(), tempfile::tempdir().unwrap(), Cluster::new());
        cluster.send(&worker.ship_one_run()).await;
        cluster.compact().await;
        cluster.send(&worker.ship_one_run()).await;
        let backup = HistoryBackup { store, folder: folder.path().into() };
        let saved = loop {
            if let Ok(saved) = backup.save().await {
                break saved;
            }
        };
        let restore = HistoryBackup { store: new.another_node(), folder: folder.path().into() };
        restore.restore(&saved, &cluster.store.seal).await.unwrap();
        new.invocations().await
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
    let mut numbering = Numbering::random();
    count_run(&mut unsent, &numbering);
    unsent.write(&path).unwrap();
    count_run(&mut unsent, &numbering);
    send_all(&cluster, &mut unsent, &mut numbering).await;

    cluster.set_time(START + 60);
    let (mut returned, mut numbering) = (Unsent::read(&path).unwrap(), Numbering::random());
    count_run(&mut returned, &numbering);
    send_all(&cluster, &mut returned, &mut numbering).await;

    assert_eq!(cluster.invocations().await, 3);
}

#[tokio::test]
async fn each_run_in_a_snapshot_or_the_spool_counts_once_wherever_lives_end() {
    for seed in 0..20 {
        let (cluster, mut luck) = (Cluster::new(), StdRng::seed_from_u64(seed));
        let (path, mut runs) = (cluster.folder.path().join("spool"), 0);
        for _life in 0..4 {
            let (mut unsent, mut numbering) = (Unsent::read(&path).unwrap(), Numbering::random());
            for _ in 0..luck.random_range(1..8) {
                let step = luck.random_range(0..4);
                if step < 2 {
                    count_run(&mut unsent, &numbering);
                    runs += 1;
                }
                match step {
                    0 => crate::spool::write_snapshot(&path, Some(unsent.contents())).unwrap(),
                    1 => unsent.write(&path).unwrap(),
                    2 => send_all(&cluster, &mut unsent, &mut numbering).await,
                    _ if unsent.seal(&mut numbering, START) => cluster.send(&unsent.shipment).await,
                    _ => {}
                }
            }
        }
        send_all(&cluster, &mut Unsent::read(&path).unwrap(), &mut Numbering::random()).await;

        assert_eq!(cluster.invocations().await, runs, "seed {seed}");
    }
}

#[test]
fn a_snapshot_outlasts_a_torn_write_of_either_of_its_files() {
    for torn in ["recent-counts", "recent-counts.copy"] {
        let (folder, mut unsent) = (tempfile::tempdir().unwrap(), Unsent::default());
        let path = folder.path().join("spool");
        count_run(&mut unsent, &Numbering::random());
        crate::spool::write_snapshot(&path, Some(unsent.contents())).unwrap();

        std::fs::write(folder.path().join(torn), "torn").unwrap();

        assert_eq!(Unsent::read(&path).unwrap().rows(), 1);
    }
}

#[test]
fn a_damaged_spool_leaves_the_snapshots_their_counts() {
    let (folder, mut unsent) = (tempfile::tempdir().unwrap(), Unsent::default());
    let path = folder.path().join("spool");
    count_run(&mut unsent, &Numbering::random());
    unsent.write(&path).unwrap();
    spoil(&path, |length| length / 2);
    assert!(Unsent::read(&path).is_err());

    crate::spool::write_snapshot(&path, Some(unsent.contents())).unwrap();

    assert_eq!(Unsent::read(&path).unwrap().rows(), 1);
}

fn count_run(unsent: &mut Unsent, numbering: &Numbering) {
    Worker::new().ship_one_run().0.remove(0).rows.into_iter().for_each(|(row, proof)| unsent.add(row, proof));
    unsent.number_pending(numbering);
}

async fn send_all(cluster: &Cluster, unsent: &mut Unsent, numbering: &mut Numbering) {
    while !unsent.is_empty() {
        unsent.seal(numbering, START);
        cluster.send(&std::mem::take(&mut unsent.shipment)).await;
    }
}
