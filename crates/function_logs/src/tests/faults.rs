//! What is confirmed can be read, whichever call to the bucket goes wrong and whenever the shard changes hands.

use std::sync::atomic::AtomicUsize;

use futures::{StreamExt, stream};

use super::*;

/// More than a takeover, three appends and a sweep make.
const CALLS: usize = 24;

async fn is_confirmed(node: &Store, batch: &Batch) -> bool {
    let request = Request::Append { shard: Shard::of(batch.log), source: Source::worker("worker-0") };
    matches!(node.serve(&request, &encode(&vec![batch]).into()).await, Reply::Stored(..))
}

#[tokio::test]
async fn a_resend_that_waits_behind_a_failing_write_is_not_confirmed_by_a_deposed_holder() {
    let check = async |_| {
        let (cluster, refused) = (Cluster::new(), tokio::sync::watch::Sender::new(None));
        let count = refused.clone();
        let first = cluster.faulty_node(move |operation| {
            let refuses =
                operation == "put" && count.send_if_modified(|it| it.as_mut().map(|it| *it += 1).is_some());
            refuses.then_some(Fault::Refuse)
        });
        let holder = first.holder(Shard::of(LOG)).await.unwrap();
        refused.send_replace(Some(0));
        let batch = cluster.batch(LOG, "sample", &[line(1, "never stored")]);
        let batch = Batch { source: Source::worker("worker-0"), ..batch };
        let append = || holder.append(postcard::from_bytes(&encode(&vec![&batch])).unwrap(), false);

        let (sent, (resent, _)) = tokio::join!(append(), async {
            refused.subscribe().wait_for(|count| *count > Some(0)).await.unwrap();
            tokio::join!(append(), async { read(&cluster.node(), all()).await })
        });

        assert!(sent.is_err() && resent.is_err());
    };
    // Whether the resend or the end of the term is seen first is up to the scheduler.
    join_all((0..16).map(check)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn confirmed_lines_are_read_once_whichever_call_goes_wrong() {
    let check = async |(seed, (fault, first_bad)): (usize, (Fault, usize))| {
        let (cluster, mut luck) = (Cluster::new(), StdRng::seed_from_u64(seed as u64));
        // With half of the seeds every later write goes wrong too, as in a full bucket.
        let (calls, is_lasting) = (AtomicUsize::new(0), luck.random());
        let faulty = cluster.faulty_node(move |operation| {
            let call = calls.fetch_add(1, Relaxed);
            (call == first_bad || (is_lasting && call > first_bad && operation == "put")).then_some(fault)
        });
        let (successor, mut confirmed) = (cluster.node(), Vec::new());
        for number in 0..4 {
            let batch = cluster.batch(LOG, "sample", &[line(number, &number.to_string())]);
            let confirmed_by = async |node, after_ms| {
                tokio::time::sleep(Duration::from_millis(after_ms)).await;
                while !is_confirmed(node, &batch).await {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            };
            tokio::select! {
                () = confirmed_by(&faulty, 0) => {}
                () = confirmed_by(&faulty, luck.random_range(20..100)) => {}
                () = async {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    sweep(&successor).await;
                    confirmed_by(&successor, 700).await;
                } => {}
            }
            confirmed.push(number.to_string());
            if number == 2 {
                _ = tokio::time::timeout(Duration::from_millis(500), sweep(&faulty)).await;
            }
        }

        assert_eq!(read(&cluster.node(), all()).await, confirmed, "{fault:?} at call {first_bad}");
    };
    let cases = Fault::ALL.into_iter().flat_map(|fault| (0..CALLS).map(move |call| (fault, call)));
    stream::iter(cases.enumerate()).for_each_concurrent(32, check).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn migrated_lines_that_each_server_gives_are_read_once_whichever_call_goes_wrong() {
    let check = async |(fault, bad_call)| {
        let (cluster, calls) = (Cluster::new(), AtomicUsize::new(0));
        let faulty = cluster.faulty_node(move |_| (calls.fetch_add(1, Relaxed) == bad_call).then_some(fault));
        let batches = ["0", "1", "2"].map(|text| cluster.batch(LOG, "sample", &[line(1, text)]));
        // Each server missed one batch, and each is drained through another holder than the last.
        for (node, has) in [(&faulty, [0, 1]), (&cluster.node(), [1, 2]), (&faulty, [2, 0])] {
            for number in has {
                send_from(Source::MIGRATION, node, &batches[number]).await;
            }
        }

        assert_eq!(read(&cluster.node(), all()).await, ["0", "1", "2"], "{fault:?} at call {bad_call}");
    };
    let cases = Fault::ALL.into_iter().flat_map(|fault| (0..CALLS).map(move |call| (fault, call)));
    stream::iter(cases).for_each_concurrent(32, check).await;
}

#[tokio::test]
async fn an_expiry_whose_marker_was_refused_is_no_loss_under_a_longer_retention() {
    let mut cluster = Cluster::new();
    cluster.print(&cluster.node(), 1, "old").await;
    cluster.skip(8 * DAY_MS);
    cluster.print(&cluster.node(), 2, "new").await;
    let full = cluster.faulty_node(|operation| (operation == "put").then_some(Fault::Refuse));
    assert!(retention::expire(&full.storage, Shard::of(LOG)).await.is_err());

    cluster.settings.log_retention_hours *= 2;
    let restarted = cluster.node();
    restarted.storage.past_horizons[Shard::of(LOG).index()].store(full.storage.horizon().0, Relaxed);

    assert_eq!(read(&restarted, all()).await, ["new"]);
}

#[tokio::test]
async fn a_node_that_was_paused_gives_workers_time_to_come_back_before_it_reads() {
    let cluster = Cluster::new();
    let node = cluster.node();
    cluster.print(&node, 1, "before").await;
    tokio::spawn(node.storage.clone().watch_for_pauses());
    tokio::task::yield_now().await;

    std::thread::sleep(crate::tuning::LINK_SILENCE);
    let resend = async {
        tokio::time::sleep(crate::tuning::RELINK_TIME / 4).await;
        cluster.print(&node, 2, "held back").await
    };

    assert_eq!(tokio::join!(read(&node, all()), resend).0, ["before", "held back"]);
}
