//! Restoring into a bucket that has a history of its own.

use super::*;

struct Backups {
    saved: Cluster,
    folder: tempfile::TempDir,
    /// Of one run, and of three.
    monday: Vec<u8>,
    friday: Vec<u8>,
}

impl Backups {
    async fn new() -> Self {
        let (saved, folder, mut worker) = (Cluster::new(), tempfile::tempdir().unwrap(), Worker::new());
        let backup = HistoryBackup { store: saved.another_node(), folder: folder.path().into() };
        saved.send(&worker.run(SHOP, ("pay", 1), 0..5).report(0, true)).await;
        saved.compact().await;
        let monday = backup.save().await.unwrap();
        saved.send(&worker.ship_one_run()).await;
        saved.compact().await;
        saved.send(&worker.run(SHOP, ("pay", 1), 0..5).report(0, false)).await;
        Self { friday: backup.save().await.unwrap(), monday, saved, folder }
    }

    async fn restore(&self, manifests: &[u8], cluster: &Cluster) -> anyhow::Result<u64> {
        let backup = HistoryBackup { store: cluster.another_node(), folder: self.folder.path().into() };
        backup.check(manifests, &self.saved.store.seal).await?;
        backup.restore(manifests, &self.saved.store.seal).await.unwrap();
        cluster.compact().await;
        Ok(cluster.invocations().await)
    }
}

async fn run_once(cluster: &Cluster) {
    cluster.send(&Worker::new().ship_one_run()).await;
    cluster.compact().await;
}

#[tokio::test]
async fn a_later_backup_replaces_an_earlier_one_and_an_earlier_one_changes_nothing() {
    let (backups, new, mut idle) = (Backups::new().await, Cluster::new(), Worker::new());
    assert_eq!(backups.restore(&backups.monday, &new).await.unwrap(), 1);
    new.send(&idle.report(1, true)).await;
    new.send(&idle.report(1, false)).await;
    new.compact().await;

    for manifests in [&backups.friday, &backups.friday, &backups.monday] {
        assert_eq!(backups.restore(manifests, &new).await.unwrap(), 3);
    }
    new.set_time(START + HOUR);
    assert_eq!(new.gaps(SHOP, 0..5).await, []);
}

#[tokio::test]
async fn a_backup_is_added_once_to_an_unrelated_history() {
    let (backups, new) = (Backups::new().await, Cluster::new());
    run_once(&new).await;

    for _ in 0..2 {
        assert_eq!(backups.restore(&backups.friday, &new).await.unwrap(), 4);
    }
}

#[tokio::test]
async fn histories_that_have_diverged_are_refused_however_long_ago_they_did() {
    let (backups, new) = (Backups::new().await, Cluster::new());
    backups.restore(&backups.monday, &new).await.unwrap();
    run_once(&new).await;

    for age in [0, 100 * DAY] {
        new.set_time(START + age);
        new.compact().await;
        assert!(
            backups.restore(&backups.friday, &new).await.unwrap_err().to_string().contains("shares counts")
        );
        assert_eq!(new.invocations().await, 2);
    }
}

#[tokio::test]
async fn a_backup_whose_batches_the_ledger_has_forgotten_is_not_counted_again() {
    let (backups, new) = (Backups::new().await, Cluster::new());
    backups.restore(&backups.friday, &new).await.unwrap();

    for cluster in [&backups.saved, &new, &Cluster::new()] {
        cluster.set_time(START + 100 * DAY);
        run_once(cluster).await;
        assert_eq!(backups.restore(&backups.friday, cluster).await.unwrap(), 4);
    }
}
