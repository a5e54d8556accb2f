//! What log groups' retentions and deletions do to the stored lines.

use model::{LogGroupTag, LogStream, Version};

use super::*;
use crate::limits::{GroupLimits, Limit, TenantLimits};
use crate::rulebook::trusted_from;
use crate::segment::Segment;

impl Cluster {
    pub(super) fn now(&self) -> u64 {
        wire::unix_ms() + self.skipped_ms.load(Relaxed)
    }

    pub(super) fn line_in(&self, group: &str, text: &str) -> LogEntry {
        let mut version = Version::default();
        Arc::make_mut(&mut version.integrations).log_group = Some(group.into());
        LogEntry { stream: Some(LogStream::new(&version, 0)), ..line(self.now(), text) }
    }

    pub(super) fn set_limit(&self, group: &str, limit: Limit, longest_days: u32) {
        let limits = GroupLimits {
            tagged: [(LogGroupTag::of(group), limit)].into(),
            notices: limit.union(Limit::default()),
            ..GroupLimits::default()
        };
        let (tagged, functions) = (limits.tagged.clone(), [("sample".into(), limits)].into());
        let tenants = Arc::new(
            [(LOG, Arc::new(TenantLimits { longest_days, tagged, functions, ..Default::default() }))].into(),
        );
        self.rules.send_replace(Rules { as_of_ms: 0, longest_days, tenants });
    }

    fn retain(&self, group: &str, days: u64) {
        let oldest_ms = self.now() - days * DAY_MS;
        // A neighbour keeps its lines for a year.
        self.set_limit(group, Limit { oldest_ms, oldest_kept_ms: Some(oldest_ms) }, 365);
    }

    fn query(&self) -> LogQuery {
        LogQuery { groups: self.rules.borrow().of_function(LOG, "sample").unwrap().clone(), ..all() }
    }
}

/// Waits until the shard's objects, in the chain or not, have just these lines.
pub(super) async fn until_only(node: &Store, expected: &[&str]) {
    let (storage, shard, began) = (&node.storage, Shard::of(LOG), std::time::Instant::now());
    loop {
        sweep(node).await;
        retention::expire(storage, shard).await.unwrap();
        let mut stored = Vec::new();
        for name in storage.names(&shard.segments()).await.unwrap() {
            let Some(segment) = Segment::parse(shard, &name) else { continue };
            let whole = storage.fetch_whole(segment).await.unwrap();
            let entries = whole.batches(&storage.seal).unwrap().flat_map(|batch| batch.unwrap().entries());
            let printed = entries.filter(|entry| *entry != crate::pruning::ERASED);
            stored.extend(printed.flat_map(LogEntry::into_lines).map(|line| line.message));
        }
        if sorted(stored.clone()) == expected {
            return;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "the bucket still has {stored:?}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn each_line_is_stored_for_its_own_groups_retention() {
    let cluster = Cluster::new();
    let node = cluster.node();
    cluster.retain("long", 30);
    let entries = [cluster.line_in("plain", "a week"), cluster.line_in("long", "a month")];
    send(&node, &cluster.batch(LOG, "sample", &entries)).await;
    send(&node, &cluster.batch(NEIGHBOUR, "sample", &[cluster.line_in("long", "a neighbour's")])).await;
    let id = page(&node, cluster.query()).await.unwrap().lines.remove(1).id;

    for node in [&node, &cluster.node()] {
        cluster.skip(14 * DAY_MS);
        cluster.retain("long", 30);
        assert_eq!(read(node, cluster.query()).await, ["a month"]);
        until_only(node, &["a month"]).await;
        let all = LogQuery { with_reports: true, is_backward: true, ..cluster.query() };
        assert_eq!(read(node, all.clone()).await, ["a month"]);
        assert_eq!(page(node, all).await.unwrap().lines[0].id, id);
    }

    until_only(&node, &["a month"]).await;
    cluster.skip(3 * DAY_MS);
    cluster.retain("long", 30);
    until_only(&node, &[]).await;
}

#[tokio::test]
async fn a_deleted_groups_lines_are_erased_and_no_new_one_whose_workers_clock_is_behind() {
    let cluster = Cluster::new();
    let node = cluster.node();
    let entries = [cluster.line_in("deleted", "secret"), cluster.line_in("plain", "kept")];
    let batch = cluster.batch(LOG, "sample", &entries);
    send(&node, &batch).await;
    cluster.skip(1000);

    cluster.set_limit("deleted", Limit::default().not_before(cluster.now()), 0);

    until_only(&node, &["kept"]).await;
    cluster.skip(1000);
    let late = [LogEntry { unix_ms: cluster.now() - 40_000, ..cluster.line_in("deleted", "new") }];
    send(&node, &cluster.batch(LOG, "sample", &late)).await;
    until_only(&node, &["kept", "new"]).await;
    let successor = cluster.node();
    send(&successor, &batch).await;
    assert_eq!(read(&successor, all()).await, ["new", "kept"]);
}

#[tokio::test]
async fn a_node_that_has_missed_a_longer_retention_erases_nothing() {
    let cluster = Cluster::new();
    let node = cluster.node();
    send(&node, &cluster.batch(LOG, "sample", &[cluster.line_in("long", "kept")])).await;
    cluster.rules.send_modify(|rules| rules.as_of_ms = cluster.now());

    cluster.skip(20 * DAY_MS);
    until_only(&node, &["kept"]).await;

    cluster.retain("long", 30);
    assert_eq!(read(&node, cluster.query()).await, ["kept"]);
}

#[tokio::test]
async fn a_catalog_that_replaces_one_with_retentions_waits_for_a_restore() {
    let cluster = Cluster::new();
    let storage = cluster.node().storage;
    for (incarnation, has_retentions) in [(b"one", false), (b"two", true), (b"two", true)] {
        assert_eq!(trusted_from(&storage, incarnation, has_retentions).await.unwrap(), 0);
    }

    let from_ms = trusted_from(&storage, b"new", false).await.unwrap();

    assert!(from_ms > cluster.now() + DAY_MS);
    cluster.skip(HOUR_MS);
    assert_eq!(trusted_from(&storage, b"new", true).await.unwrap(), from_ms);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn kept_lines_outlast_merges_erasure_and_expiry_whichever_call_goes_wrong() {
    let check = async |(fault, bad): (Fault, u64)| {
        let cluster = Cluster::new();
        let first = cluster.node();
        cluster.print(&first, cluster.now(), "past every retention").await;
        cluster.rules.send_modify(|rules| rules.as_of_ms = cluster.now());
        cluster.skip(400 * DAY_MS);
        for text in ["one", "two"] {
            let entries = [cluster.line_in("plain", "ended"), cluster.line_in("long", text)];
            send(&first, &cluster.batch(LOG, "sample", &entries)).await;
        }
        first.holder(Shard::of(LOG)).await.unwrap().end();
        cluster.skip(9 * DAY_MS);
        cluster.retain("long", 30);

        let calls = AtomicU64::new(0);
        let faulty = cluster.faulty_node(move |_| (calls.fetch_add(1, Relaxed) == bad).then_some(fault));
        _ = retention::expire(&faulty.storage, Shard::of(LOG)).await;
        if let Ok(holder) = faulty.holder(Shard::of(LOG)).await {
            while !holder.has_ended() && !holder.chain.borrow().segments[0].is_thinned {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            sweep(&faulty).await;
        }

        let successor = cluster.node();
        assert_eq!(read(&successor, cluster.query()).await, ["one", "two"], "{fault:?} at call {bad}");
    };
    let cases = Fault::ALL.into_iter().flat_map(|fault| (0..28).map(move |call| (fault, call)));
    futures::StreamExt::for_each_concurrent(futures::stream::iter(cases), 32, check).await;
}
