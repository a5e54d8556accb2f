//! Saving and restoring logs.

use std::sync::atomic::AtomicUsize;

use futures::{StreamExt, stream};
use model::{Account, Catalog, TenantId};

use super::groups::until_only;
use super::*;
use crate::limits::Limit;
use crate::rulebook::Rulebook;
use crate::segment::Segment;
use crate::tuning::MAX_JOINED_RAW_BYTES;
use crate::{LogBackup, OtherLogs, SavedLogs};

impl Cluster {
    fn backup(&self, folder: &tempfile::TempDir, fault: Option<(Fault, usize)>) -> LogBackup {
        let calls = AtomicUsize::new(0);
        let bucket = Bucket::folder(self.folder.path()).unwrap().with_faults(move |operation| {
            let (fault, bad_call) = fault.filter(|_| operation != "list")?;
            (calls.fetch_add(1, Relaxed) == bad_call).then_some(fault)
        });
        LogBackup::new(bucket, Seal::load(self.folder.path()).unwrap(), folder.path())
    }

    /// `old` is in another store, so only its key is of use.
    async fn restore(
        &self,
        old: &Self,
        folder: &tempfile::TempDir,
        saved: &SavedLogs,
        fault: Option<(Fault, usize)>,
    ) -> bool {
        let bucket = Bucket::folder(self.folder.path()).unwrap();
        let old = LogBackup::new(bucket, Seal::load(old.folder.path()).unwrap(), folder.path());
        let backup = self.backup(folder, fault);
        loop {
            if let Ok(is_whole) = backup.restore(saved, &old).await {
                return is_whole;
            }
        }
    }

    /// Prints until the shard's first segment is a merged one, and its inputs are gone. Returns the lines.
    async fn print_until_merged(&self) -> Vec<String> {
        let (node, texts) = (self.node(), Vec::from_iter((0..MERGE_FAN_IN).map(|number| number.to_string())));
        for text in &texts {
            self.print(&node, 9, text).await;
        }
        let holder = node.holder(Shard::of(LOG)).await.unwrap();
        holder.chain.subscribe().wait_for(|chain| chain.segments[0].level > 0).await.unwrap();
        while self.segments().len() > holder.chain.borrow().segments.len() {
            sweep(&node).await;
        }
        holder.end();
        texts
    }

    async fn with_lines(texts: &[&str]) -> Self {
        let cluster = Self::new();
        let node = cluster.node();
        for (time, text) in (1..).zip(texts) {
            cluster.print(&node, time, text).await;
        }
        node.holder(Shard::of(LOG)).await.unwrap().end();
        cluster
    }
}

#[tokio::test]
async fn a_backup_and_a_restore_that_succeed_have_each_line_once_whichever_call_goes_wrong() {
    let old = Cluster::with_lines(&["one", "two"]).await;
    let check = async |fault| {
        let (folder, new) = (tempfile::tempdir().unwrap(), Cluster::new());
        let backup = old.backup(&folder, Some(fault));
        let (saved, left_out) = match backup.save().await {
            Ok(saved) => saved,
            Err(_) => backup.save().await.unwrap(),
        };

        assert!(left_out.is_empty() && new.restore(&old, &folder, &saved, Some(fault)).await);

        let node = new.node();
        new.numbers.store(100, Relaxed);
        new.print(&node, 3, "three").await;
        assert_eq!(read(&node, all()).await, ["one", "two", "three"], "{fault:?}");
    };
    let cases = Fault::ALL.into_iter().flat_map(|fault| (0..6).map(move |call| (fault, call)));
    stream::iter(cases).for_each_concurrent(16, check).await;
}

#[tokio::test]
async fn a_restore_leaves_later_lines_alone_even_if_they_are_another_clusters() {
    let (old, folder) = (Cluster::with_lines(&["one"]).await, tempfile::tempdir().unwrap());
    let (saved, _) = old.backup(&folder, None).save().await.unwrap();
    old.print(&old.node(), 2, "two").await;
    let other = Cluster::new();
    other.numbers.store(100, Relaxed);
    other.print(&other.node(), 2, "other").await;

    assert!(old.restore(&old, &folder, &saved, None).await);
    assert!(other.restore(&old, &folder, &saved, None).await);

    assert_eq!(read(&old.node(), all()).await, ["one", "two"]);
    assert_eq!(read(&other.node(), all()).await, ["one", "other"]);
}

#[tokio::test]
async fn a_bucket_that_has_merged_the_backups_lines_with_later_ones_is_whole() {
    let (cluster, folder) = (Cluster::with_lines(&["one", "two"]).await, tempfile::tempdir().unwrap());
    let (saved, _) = cluster.backup(&folder, None).save().await.unwrap();
    let later = cluster.print_until_merged().await;

    assert!(cluster.restore(&cluster, &folder, &saved, None).await);

    assert_eq!(read(&cluster.node(), all()).await, [vec!["one".into(), "two".into()], later].concat());
}

#[tokio::test]
async fn a_bucket_that_went_on_from_an_earlier_backup_takes_a_later_one() {
    for is_merged in [false, true] {
        let (cluster, folder) = (Cluster::with_lines(&["monday"]).await, tempfile::tempdir().unwrap());
        let backup = cluster.backup(&folder, None);
        let (monday, _) = backup.save().await.unwrap();
        let node = cluster.node();
        cluster.print(&node, 2, "tuesday").await;
        node.holder(Shard::of(LOG)).await.unwrap().end();
        let (tuesday, _) = backup.save().await.unwrap();
        let lose_logs = || std::fs::remove_dir_all(cluster.folder.path().join("logs")).unwrap();
        lose_logs();
        assert!(backup.restore(&monday, &backup).await.unwrap());
        cluster.numbers.store(100, Relaxed);
        let since = if is_merged { cluster.print_until_merged().await } else { Vec::new() };
        let running = cluster.node();
        assert_eq!(read(&running, all()).await[0], "monday");

        backup.check(&tuesday, &backup, &[]).await.unwrap();
        assert!(backup.restore(&tuesday, &backup).await.unwrap());

        assert_eq!(read(&running, all()).await, [vec!["monday".into(), "tuesday".into()], since].concat());
    }
}

#[tokio::test]
async fn a_restore_mends_what_the_bucket_has_damaged_or_lost_whichever_call_goes_wrong() {
    let check = async |fault| {
        let (cluster, folder, mut files) = (Cluster::new(), tempfile::tempdir().unwrap(), Vec::new());
        let node = cluster.node();
        for (time, text) in [(1, "damaged"), (2, "lost"), (3, "kept")] {
            cluster.print(&node, time, text).await;
            files.push(cluster.last_segment(&node).await);
        }
        let (saved, _) = cluster.backup(&folder, None).save().await.unwrap();
        cluster.print(&node, 4, "later").await;
        std::fs::write(&files[0], b"rot").unwrap();
        std::fs::remove_file(&files[1]).unwrap();

        assert!(cluster.restore(&cluster, &folder, &saved, Some(fault)).await, "{fault:?}");

        for _ in 0..2 {
            assert_eq!(read(&node, all()).await, ["damaged", "lost", "kept", "later"], "{fault:?}");
            sweep(&node).await;
        }
    };
    let cases = Fault::ALL.into_iter().flat_map(|fault| (0..10).map(move |call| (fault, call)));
    stream::iter(cases).for_each_concurrent(16, check).await;
}

#[tokio::test]
async fn a_restore_brings_back_what_a_deletion_has_erased_since() {
    let (cluster, folder) = (Cluster::new(), tempfile::tempdir().unwrap());
    let node = cluster.node();
    for entries in [
        vec![cluster.line_in("deleted", "alone")],
        ["deleted", "plain"].map(|it| cluster.line_in(it, it)).into(),
    ] {
        send(&node, &cluster.batch(LOG, "sample", &entries)).await;
    }
    let (saved, _) = cluster.backup(&folder, None).save().await.unwrap();
    cluster.skip(1000);
    cluster.set_limit("deleted", Limit::default().not_before(cluster.now()), 0);
    until_only(&node, &["plain"]).await;
    cluster.rules.send_replace(Rules::default());
    cluster.print(&node, cluster.now(), "later").await;

    assert!(cluster.restore(&cluster, &folder, &saved, None).await);

    for _ in 0..2 {
        assert_eq!(read(&node, all()).await, ["alone", "deleted", "plain", "later"]);
        sweep(&node).await;
    }
}

#[tokio::test]
async fn a_restore_is_refused_if_too_much_falls_into_one_segment_of_the_buckets() {
    let large = "x".repeat(MAX_JOINED_RAW_BYTES as usize);
    let (old, folder) = (Cluster::with_lines(&[&large]).await, tempfile::tempdir().unwrap());
    let (saved, _) = old.backup(&folder, None).save().await.unwrap();
    let other = Cluster::new();
    other.skip(HOUR_MS);
    other.print(&other.node(), 2, "other").await;

    let checked = other.backup(&folder, None).check(&saved, &other.backup(&folder, None), &[]).await;

    assert!(checked.unwrap_err().is::<OtherLogs>());
}

#[tokio::test]
async fn or_if_the_bucket_has_expired_what_the_backups_retention_keeps() {
    let (cluster, folder) = (Cluster::with_lines(&["saved"]).await, tempfile::tempdir().unwrap());
    let backup = cluster.backup(&folder, None);
    let (saved, _) = backup.save().await.unwrap();
    cluster.skip(8 * DAY_MS);
    retention::expire(&cluster.node().storage, Shard::of(LOG)).await.unwrap();

    assert!(backup.check(&saved, &backup, &[(LOG, 30)]).await.unwrap_err().is::<OtherLogs>());
    backup.check(&saved, &backup, &[(LogId(LOG.0 + 1), 30)]).await.unwrap();
}

#[tokio::test]
async fn a_lost_end_is_named_and_its_restored_log_is_not_called_whole() {
    let (old, folder, new) = (Cluster::new(), tempfile::tempdir().unwrap(), Cluster::new());
    let (node, backup) = (old.node(), old.backup(&folder, None));
    old.print(&node, 1, "kept").await;
    old.print(&node, 2, "lost").await;
    backup.storage.heads.merge(&node.storage.heads.all());
    assert!(backup.save().await.unwrap().1.is_empty());
    let _hidden = old.hide(old.last_segment(&node).await);

    let (saved, left_out) = backup.save().await.unwrap();

    assert_eq!(left_out.len(), 1);
    assert!(!new.restore(&old, &folder, &saved, None).await);
    assert_eq!(read(&new.node(), all()).await, ["kept"]);
}

#[tokio::test]
async fn a_damaged_segment_is_named_and_its_restored_log_is_not_called_whole() {
    let (old, folder, new) =
        (Cluster::with_lines(&["one"]).await, tempfile::tempdir().unwrap(), Cluster::new());
    let node = old.node();
    old.print(&node, 2, "two").await;
    let damaged = old.last_segment(&node).await;
    old.print(&node, 3, "three").await;
    std::fs::write(&damaged, b"rot").unwrap();

    let (saved, left_out) = old.backup(&folder, None).save().await.unwrap();
    assert!(!new.restore(&old, &folder, &saved, None).await);

    assert!(matches!(&left_out[..], [key] if damaged.ends_with(key)));
    assert!(page(&new.node(), all()).await.is_err());
    std::fs::remove_file(damaged).unwrap();
    assert_eq!(old.backup(&folder, None).save().await.unwrap().1.len(), 1);
}

#[tokio::test]
async fn a_restore_takes_from_the_old_bucket_only_what_follows_the_backup_without_a_gap() {
    let (old, folder, new) =
        (Cluster::with_lines(&["saved"]).await, tempfile::tempdir().unwrap(), Cluster::new());
    let node = old.node();
    old.print(&node, 2, "also saved").await;
    let (saved, _) = old.backup(&folder, None).save().await.unwrap();
    let later = Vec::from_iter((0..MERGE_FAN_IN).map(|number| number.to_string()));
    for text in &later {
        old.print(&node, 3, text).await;
    }
    let holder = node.holder(Shard::of(LOG)).await.unwrap();
    // The merged segment has lines from both sides of the backup.
    holder.chain.subscribe().wait_for(|chain| chain.segments[0].level > 0).await.unwrap();
    old.print(&node, 4, "lost").await;
    let _hidden = old.hide(old.last_segment(&node).await);
    old.print(&node, 5, "after the gap").await;

    for _run in 0..2 {
        assert!(!new.backup(&folder, None).restore(&saved, &old.backup(&folder, None)).await.unwrap());
    }

    assert_eq!(read(&new.node(), all()).await, [vec!["saved".into(), "also saved".into()], later].concat());
}

#[tokio::test]
async fn and_keeps_the_backups_lines_though_the_old_cluster_has_erased_those_between() {
    let (old, folder, mut new) =
        (Cluster::with_lines(&["saved"]).await, tempfile::tempdir().unwrap(), Cluster::new());
    let (saved, _) = old.backup(&folder, None).save().await.unwrap();
    old.print(&old.node(), 2, "expired").await;
    old.skip(8 * DAY_MS);
    new.skip(8 * DAY_MS + HOUR_MS);
    new.settings.log_retention_hours *= 2;
    let node = old.node();
    old.print(&node, 3, "later").await;
    retention::expire(&node.storage, Shard::of(LOG)).await.unwrap();

    assert!(new.backup(&folder, None).restore(&saved, &old.backup(&folder, None)).await.unwrap());

    assert_eq!(read(&new.node(), all()).await, ["saved", "later"]);
}

#[tokio::test]
async fn rules_from_before_a_restore_expire_none_of_its_segments() {
    let cluster = Cluster::with_lines(&["restored"]).await;
    let (node, segments) = (cluster.node(), cluster.segments().len());
    cluster.skip(8 * DAY_MS);
    cluster.rules.send_replace(Rules { as_of_ms: (node.storage.clock)() - 1000, ..Rules::default() });

    retention::expire(&node.storage, Shard::of(LOG)).await.unwrap();

    assert_eq!(cluster.segments().len(), segments);
}

#[tokio::test]
async fn a_catalog_with_no_tenants_ends_no_lines() {
    let cluster = Cluster::with_lines(&["restored"]).await;
    cluster.skip(8 * DAY_MS);
    let (storage, shard) = (cluster.node().storage, Shard::of(LOG));
    let (sender, rules) = tokio::sync::watch::channel(Default::default());
    let mut rulebook = Rulebook::new(storage.clone(), |_, _| None, sender);
    let mut is_kept_by = async |catalog: Catalog| {
        rulebook.update(catalog.into(), Some(b"etcd"), (storage.clock)()).await.unwrap();
        let (rules, listing) =
            (rules.borrow()[shard.index()].clone(), storage.names(&shard.segments()).await);
        let mut segments = listing.unwrap().into_iter().filter_map(|name| Segment::parse(shard, &name));
        // Expiry goes by the first, and thinning by the second.
        let ended = storage.horizon_by(&rules).max(storage.past_retention(&rules));
        segments.all(|segment| segment.bounds.last > ended)
    };
    let mut with_tenant = Catalog::default();
    with_tenant.accounts.insert(TenantId(1), Arc::new(Account::default()));

    assert!(is_kept_by(Catalog::default()).await);
    assert!(!is_kept_by(with_tenant).await);
}
