//! The store, on a folder and with a clock that the tests set.

mod faults;
mod replicas;
mod restores;
mod simulation;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bucket::Bucket;
use catalog::seal::{Seal, create_seal_key};
use model::*;

use crate::compaction::{Round, has_work};
use crate::intake::Intake;
use crate::messages::{Receipt, Shipment};
use crate::reconciliation::Posting;
use crate::recorder::Recorder;
use crate::row::Shard;
use crate::spool::{Numbering, Unsent};
use crate::store::Store;
use crate::tuning::{MAX_PENDING_ROWS, MAX_REFUSED_SERIES};
use crate::watermarks::Reporters;
use crate::{Counts, HistoryBackup, Periods, Query, Run, Scope, Summaries, TooLarge};

const HOUR: u64 = 3600;
const DAY: u64 = 24 * HOUR;
/// A midnight.
const START: u64 = 20_833 * DAY;
const SHOP: TenantId = TenantId(32);

struct Cluster {
    folder: tempfile::TempDir,
    now: Arc<AtomicU64>,
    store: Arc<Store>,
}

impl Cluster {
    fn new() -> Self {
        let (folder, now) = (tempfile::tempdir().unwrap(), Arc::new(AtomicU64::new(START)));
        create_seal_key(folder.path()).unwrap();
        Self { store: Self::open(&folder, &now), folder, now }
    }

    fn open(folder: &tempfile::TempDir, now: &Arc<AtomicU64>) -> Arc<Store> {
        let (bucket, now) = (Bucket::folder(&folder.path().join("bucket")).unwrap(), now.clone());
        Store::new(bucket, Seal::load(folder.path()).unwrap(), Box::new(move || now.load(Ordering::Relaxed)))
    }

    /// A control node that has seen nothing yet.
    fn another_node(&self) -> Arc<Store> {
        Self::open(&self.folder, &self.now)
    }

    fn set_time(&self, now: u64) {
        self.now.store(now, Ordering::Relaxed);
    }

    async fn send(&self, shipment: &Shipment) {
        assert!(matches!(Intake::start(&self.store).store(shipment.clone()).await, Receipt::Stored));
    }

    async fn compact(&self) {
        for shard in [Shard::of(SHOP), Shard::BOOKS] {
            while has_work(&self.store.snapshot(shard).await.unwrap(), (self.store.clock)()) {
                Round::begin(&self.store, shard).await.unwrap().finish().await.unwrap();
            }
        }
    }

    /// In minutes from `START`.
    async fn gaps(&self, tenant: TenantId, minutes: Range<u64>) -> Vec<(u64, u64)> {
        let range = START + 60 * minutes.start..START + 60 * minutes.end;
        let gaps = self.another_node().gaps(vec![Shard::of(tenant)], range).await.unwrap();
        gaps.iter().map(|gap| ((gap.start - START) / 60, (gap.end - START) / 60)).collect()
    }

    async fn try_read(&self, scope: &Scope, range: Range<u64>, seconds: u64) -> anyhow::Result<Summaries> {
        let periods = Periods::new(range, seconds, (self.store.clock)()).unwrap();
        let queries = vec![Query { scope: scope.clone(), periods, with_percentiles: true }];
        Ok(self.another_node().summarize(SHOP, queries).await?.remove(0))
    }

    async fn total(&self, scope: &Scope, range: Range<u64>) -> Counts {
        self.try_read(scope, range, 1000 * DAY).await.unwrap().into_values().next().unwrap_or_default()
    }

    async fn invocations(&self) -> u64 {
        self.total(&Scope::default(), START..START + 500 * DAY).await.invocations
    }

    fn files(&self, folder: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.folder.path().join("bucket/usage/0").join(folder));
        entries.into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }
}

struct Worker(Recorder, Numbering);

impl Worker {
    fn new() -> Self {
        Self(Recorder::default(), Numbering::random())
    }

    /// Times are in milliseconds from `START`. Every function has 512 MB.
    fn run(&mut self, tenant: TenantId, (function, number): (&str, u32), time: Range<u64>) -> &mut Self {
        let version = Version {
            id: VersionId(tenant.0 << 32 | u64::from(crc32c::crc32c(function.as_bytes()) ^ number)),
            tenant,
            function_name: function.into(),
            number: VersionNumber::Published(number),
            memory_mb: 512,
            ..Version::default()
        };
        let run = Run {
            duration: Duration::from_millis(time.end - time.start),
            billed: Duration::from_millis(time.end - time.start),
            is_error: false,
            is_cold: false,
        };
        self.0.run(&version, Some(&"live".into()), run, START * 1000 + time.end);
        self
    }

    fn ship(&mut self) -> Shipment {
        self.ship_at(START, Unsent::default())
    }

    /// As a node does when it starts, in each minute, and when it stops.
    fn report(&mut self, minute: u64, is_running: bool) -> Shipment {
        let (mut unsent, now) = (Unsent::default(), START + 60 * minute);
        unsent.replace_debit(&mut self.1, is_running.then(|| Posting::for_node(now)));
        self.ship_at(now, unsent)
    }

    fn ship_at(&mut self, now: u64, mut unsent: Unsent) -> Shipment {
        std::mem::take(&mut self.0).into_rows().for_each(|(row, proof)| unsent.add(row, proof));
        unsent.seal(&mut self.1, now);
        unsent.shipment
    }

    fn ship_one_run(&mut self) -> Shipment {
        self.run(SHOP, ("pay", 1), 0..5).ship()
    }
}

fn function(name: &str) -> Scope {
    Scope { function: Some(name.into()), ..Scope::default() }
}

#[tokio::test]
async fn every_range_and_period_matches_a_record_of_the_runs_through_resends_and_rollups() {
    let (cluster, mut workers) = (Cluster::new(), [Worker::new(), Worker::new()]);
    let (mut record, mut sent) = (Vec::new(), Vec::<Shipment>::new());
    let names = ["a", "ab", "b"];
    for step in 1..=24 {
        let now = step * 3 * HOUR + rand::random_range(0..HOUR);
        cluster.set_time(START + now);
        let worker = &mut workers[rand::random_range(0..2)];
        for _ in 0..2000 {
            // Some are hours late.
            let began = (now - rand::random_range(60..now.min(4 * HOUR))) * 1000;
            let (tenant, name) = (TenantId(16 * rand::random_range(1..4)), names[rand::random_range(0..3)]);
            let ms = rand::random_range(1..3000);
            worker.run(tenant, (name, rand::random_range(1..3)), began..began + ms);
            record.push((tenant, name, START + began / 1000, ms));
        }
        sent.push(worker.ship());
        cluster.send(&sent[sent.len() - 1]).await;
        cluster.send(&sent[rand::random_range(0..sent.len())]).await;
        if rand::random_bool(0.6) {
            cluster.compact().await;
        }

        let (unit, period) =
            [(60, 60), (60, 420), (HOUR, HOUR), (HOUR, DAY), (60, 9 * DAY)][step as usize % 5];
        let from = START + rand::random_range(0..now / unit / 3 + 1) * unit;
        let range = from..START + rand::random_range(now / 120..now / 60 + 5) * 60;
        let (mut expected, mut usage) = (BTreeMap::new(), BTreeMap::new());
        for &(tenant, name, time, ms) in record.iter().filter(|run| range.contains(&run.2)) {
            *usage.entry(tenant).or_insert(0) += 512 * ms;
            if (tenant, name) == (SHOP, "ab") {
                *expected.entry(time - (time - from) % period).or_insert(0) += 1;
            }
        }
        let found = cluster.try_read(&function("ab"), range.clone(), period).await.unwrap();
        let found = found.into_iter().map(|(time, counts)| (time, counts.invocations)).filter(|it| it.1 > 0);
        assert_eq!(BTreeMap::from_iter(found), expected, "{range:?} by {period}");
        let billed = cluster.store.usage(range).await.unwrap().into_iter();
        assert_eq!(BTreeMap::from_iter(billed.map(|(tenant, counts)| (tenant, counts.megabyte_ms))), usage);
    }
    cluster.compact().await;

    let named = cluster.store.snapshot(Shard::of(SHOP)).await.unwrap().manifest.entries.len();
    let files = ["intake", "claims", "manifests", "tables"].map(|folder| cluster.files(folder).len());
    assert_eq!(files, [0, 1, 2, named]);
    assert!(named <= 73 + 4 + 2 + 6, "an hour has one table, but there are {named}");
}

#[tokio::test]
async fn concurrency_adds_up_across_workers_and_functions_only_where_runs_overlap() {
    let (cluster, mut one, mut other) = (Cluster::new(), Worker::new(), Worker::new());
    one.run(SHOP, ("pay", 1), 1000..2000).run(SHOP, ("pay", 1), 1000..2000).run(SHOP, ("pay", 1), 2000..3000);
    other.run(SHOP, ("pay", 2), 1500..2500).run(SHOP, ("brief", 1), 10..20);
    other.run(SHOP, ("mail", 1), 2100..130_000).run(SHOP, ("mail", 1), 9000..9900);
    cluster.send(&one.ship()).await;
    cluster.compact().await;
    cluster.send(&other.ship()).await;
    let version = |number| Scope {
        qualifier: Some(Some("live".into())),
        version: Some(VersionNumber::Published(number)),
        ..function("pay")
    };
    let scopes =
        [Scope::default(), function("pay"), version(1), version(2), function("mail"), function("brief")];

    for now in [START, START + 2 * HOUR, START + 20 * DAY] {
        cluster.set_time(now);
        for (scope, peak) in scopes.iter().zip([3, 3, 2, 1, 2, 1]) {
            assert_eq!(
                cluster.total(scope, START..START + DAY).await.peak_concurrency(scope),
                peak,
                "{scope:?}"
            );
        }
        if now < START + DAY {
            let minutes = cluster.try_read(&scopes[4], START..START + HOUR, 60).await.unwrap();
            assert_eq!(Vec::from_iter(minutes.values().map(|it| it.peak_concurrency(&scopes[4]))), [2, 1, 1]);
        }
        cluster.compact().await;
    }
}

#[tokio::test]
async fn a_large_account_is_read_within_the_bound_on_memory_and_too_large_an_answer_is_refused() {
    let (cluster, mut worker) = (Cluster::new(), Worker::new());
    let names = Vec::from_iter((0..200).map(|number| format!("f{number}")));
    for minute in 0..40 {
        for (name, run) in names.iter().flat_map(|name| std::iter::repeat(name).zip(1..=40)) {
            worker.run(SHOP, (name, 1), minute * 60_000 + 1..minute * 60_000 + 300 * run);
        }
        cluster.send(&worker.ship()).await;
    }

    for now in [START + HOUR, START + 2 * HOUR] {
        cluster.set_time(now);
        cluster.compact().await;
        let minutes = cluster.try_read(&Scope::default(), START..START + HOUR, 60).await.unwrap();
        let counts = minutes.values().map(|it| (it.invocations, it.peak_concurrency(&Scope::default())));
        assert_eq!(Vec::from_iter(counts), [(8000, 8000); 40]);
    }
    let read_each = |with_percentiles| {
        let periods = Periods::new(START..START + HOUR, 60, START).unwrap();
        let query =
            |name: &String| Query { scope: function(name), periods: periods.clone(), with_percentiles };
        cluster.store.summarize(SHOP, names.iter().map(query).collect())
    };
    assert!(read_each(true).await.unwrap_err().is::<TooLarge>());
    let durations = read_each(false).await.unwrap()[7][&START].durations.clone();
    assert_eq!((durations.count(), durations.min_us, durations.max_us), (40, 299_000, 11_999_000));
}

#[tokio::test]
async fn a_backup_brings_rolled_up_and_fresh_counts_to_another_cluster_once() {
    let (old, new, folder, mut worker) =
        (Cluster::new(), Cluster::new(), tempfile::tempdir().unwrap(), Worker::new());
    let backup =
        |cluster: &Cluster| HistoryBackup { store: cluster.another_node(), folder: folder.path().into() };
    old.send(&worker.ship_one_run()).await;
    old.set_time(START + 20 * DAY);
    old.compact().await;
    old.send(&worker.ship_one_run()).await;
    backup(&old).save().await.unwrap();
    std::fs::read_dir(&folder)
        .unwrap()
        .for_each(|file| std::fs::write(file.unwrap().path(), "damaged").unwrap());
    let saved = backup(&old).save().await.unwrap();

    for cluster in [&new, &new, &old] {
        cluster.set_time(START + 21 * DAY);
        backup(cluster).restore(&saved, &old.store.seal).await.unwrap();
        assert_eq!(cluster.invocations().await, 2);
        cluster.compact().await;
        assert_eq!(cluster.store.usage(START..START + DAY).await.unwrap()[&SHOP].invocations, 2);
    }
    std::fs::remove_dir_all(&folder).unwrap();
    assert!(backup(&Cluster::new()).check(&saved, &old.store.seal).await.is_err());
}

#[tokio::test]
async fn minutes_are_kept_for_15_days_and_hours_for_15_months() {
    let cluster = Cluster::new();
    cluster.send(&Worker::new().ship_one_run()).await;
    let after = async |age| {
        cluster.set_time(START + age);
        cluster.compact().await;
        (cluster.files("tables").len(), cluster.invocations().await)
    };

    assert_eq!(after(15 * DAY).await, (3, 1));
    assert_eq!(cluster.try_read(&function("pay"), START..START + 60, 60).await.unwrap().len(), 1);
    assert_eq!(after(15 * DAY + HOUR).await, (2, 1));
    assert_eq!(Periods::new(START..START + 60, 60, START + 15 * DAY + HOUR), None);
    assert_eq!(after(457 * DAY).await, (2, 1));
    assert_eq!(cluster.store.usage(START..START + DAY).await.unwrap()[&SHOP].invocations, 1);
    assert_eq!(after(500 * DAY).await, (0, 0));
}

#[tokio::test]
async fn rounds_that_overlap_or_are_cut_short_neither_lose_nor_repeat_a_count() {
    let (cluster, mut worker, shard) = (Cluster::new(), Worker::new(), Shard::of(SHOP));
    let (mut paused, mut sent) = (Vec::new(), 0);
    for step in 0..150 {
        cluster.set_time(START + step * 60);
        match rand::random_range(0..8) {
            0..2 => {
                cluster.send(&worker.ship_one_run()).await;
                sent += 1;
            }
            2..5 => paused.push(Round::begin(&cluster.another_node(), shard).await.unwrap()),
            _ if paused.is_empty() => {}
            choice => {
                let place = if choice == 5 { rand::random_range(0..paused.len()) } else { paused.len() - 1 };
                let time = Duration::from_millis(rand::random_range(0..100));
                // A round that was overtaken may find its inputs deleted.
                _ = tokio::time::timeout(time, paused.remove(place).finish()).await;
            }
        }
        assert_eq!(cluster.invocations().await, sent);
    }
}

#[tokio::test]
async fn what_the_bucket_hides_fails_reads_and_is_counted_once_it_is_back() {
    let (cluster, mut worker) = (Cluster::new(), Worker::new());
    for (sent, folder) in [(2, "tables"), (4, "manifests")] {
        cluster.send(&worker.ship_one_run()).await;
        cluster.compact().await;
        let hidden = cluster.files(folder);
        hidden.iter().for_each(|file| std::fs::rename(file, file.with_extension("hidden")).unwrap());

        cluster.send(&worker.ship_one_run()).await;
        for _ in 0..3 {
            if let Ok(round) = Round::begin(&cluster.another_node(), Shard::of(SHOP)).await {
                round.finish().await.unwrap();
            }
        }
        assert!(cluster.try_read(&Scope::default(), START..START + HOUR, 60).await.is_err());

        hidden.iter().for_each(|file| std::fs::rename(file.with_extension("hidden"), file).unwrap());
        assert_eq!(cluster.invocations().await, sent);
    }
}

#[tokio::test]
async fn a_damaged_table_is_an_error_and_names_are_not_readable_in_the_bucket() {
    let cluster = Cluster::new();
    cluster.send(&Worker::new().run(SHOP, ("secret-project", 1), 0..5).ship()).await;
    cluster.compact().await;
    let file = &cluster.files("tables")[0];
    let mut contents = std::fs::read(file).unwrap();
    assert!(!contents.windows(6).any(|window| window == b"secret"));

    contents[3] ^= 1;
    std::fs::write(file, contents).unwrap();

    assert!(cluster.try_read(&Scope::default(), START..START + HOUR, 60).await.is_err());
}

#[tokio::test]
async fn a_next_life_sends_the_spool_and_its_shipment_counts_once() {
    let (cluster, mut unsent) = (Cluster::new(), Unsent::default());
    let path = cluster.folder.path().join("spool");
    unsent.shipment = Worker::new().ship_one_run();
    Worker::new().ship_one_run().0.remove(0).rows.into_iter().for_each(|(row, proof)| unsent.add(row, proof));
    cluster.send(&unsent.shipment).await;
    unsent.write(&path).unwrap();

    let (mut inherited, mut numbering) = (Unsent::read(&path).unwrap(), Numbering::random());
    while !inherited.is_empty() {
        inherited.seal(&mut numbering, START);
        cluster.send(&std::mem::take(&mut inherited.shipment)).await;
    }

    assert_eq!(cluster.invocations().await, 2);
}

#[test]
fn a_node_that_is_killed_while_its_disk_syncs_keeps_the_newest_whole_spool() {
    let (folder, mut unsent) = (tempfile::tempdir().unwrap(), Unsent::default());
    let (path, draft) = (folder.path().join("spool"), folder.path().join("spool.new"));
    unsent.shipment = Worker::new().ship_one_run();
    unsent.write(&path).unwrap();
    let older = std::fs::read(&path).unwrap();
    Worker::new().ship_one_run().0.remove(0).rows.into_iter().for_each(|(row, proof)| unsent.add(row, proof));
    unsent.write(&path).unwrap();
    let newer = std::fs::read(&path).unwrap();

    for (written, rows) in [(&newer[..], 2), (&newer[..newer.len() - 1], 1)] {
        std::fs::write(&path, &older).unwrap();
        std::fs::write(&draft, written).unwrap();
        assert_eq!(Unsent::read(&path).unwrap().rows(), rows);
        assert_eq!(Unsent::read(&path).unwrap().rows(), rows);
    }

    std::fs::write(&draft, newer).unwrap();
    Unsent::default().write(&path).unwrap();
    assert!(Unsent::read(&path).unwrap().is_empty());
}

#[test]
fn made_up_names_and_long_outages_cost_detail_but_no_count() {
    let mut recorder = Recorder::default();
    for index in 0..2000 {
        let target = Target { tenant: SHOP, function: format!("f{index}"), qualifier: None };
        recorder.refusals(&target, START * 1000).unserved += 1;
    }
    let rows: Vec<_> = recorder.into_rows().map(|(row, _)| row).collect();
    assert_eq!(rows.len(), MAX_REFUSED_SERIES + 1);

    let (mut unsent, mut numbering, mut total) = (Unsent::default(), Numbering::random(), 0);
    for minute in 0..600 {
        rows.iter()
            .for_each(|row| unsent.add(crate::row::Row { time: START + minute * 60, ..row.clone() }, None));
    }
    assert!(unsent.rows() <= MAX_PENDING_ROWS + 10);
    while unsent.seal(&mut numbering, START) {
        total += unsent.shipment.0.remove(0).rows.iter().map(|(row, _)| row.counts.unserved).sum::<u64>();
    }
    assert_eq!(total, 600 * 2000);
}

#[test]
fn a_worker_can_count_only_for_tenants_whose_code_it_was_given() {
    let account =
        Account { tenant: Tenant { id: SHOP, log: LogId(7), ..Tenant::default() }, ..Account::default() };
    let catalog =
        Catalog { accounts: [(SHOP, Arc::new(account))].into_iter().collect(), ..Catalog::default() };
    let vetted = |tenant, proof, now| {
        let mut batch = Worker::new().run(tenant, ("deleted", 1), 0..5).ship().0.remove(0);
        batch.rows[0].1 = proof;
        crate::receiving::vet(&mut batch, &catalog, true, now);
        batch.rows.pop().map(|(row, _)| (row.series.function, row.time))
    };

    assert_eq!(vetted(SHOP, Some(LogId(7)), START + DAY), Some(("deleted".into(), START)));
    assert_eq!(vetted(SHOP, Some(LogId(7)), START - DAY), Some(("deleted".into(), START - DAY)));
    assert_eq!(vetted(SHOP, Some(LogId(8)), START), None);
    assert_eq!(vetted(SHOP, None, START), None);
    assert_eq!(vetted(TenantId(48), Some(LogId(7)), START), None);
}

#[tokio::test]
#[ignore = "a measurement; run it with --release and --nocapture"]
async fn time_to_compact_and_read_an_hour_of_one_shard_of_a_region() {
    const SERIES: u64 = 6250;
    let (cluster, mut worker, mut compacting) = (Cluster::new(), Worker::new(), Duration::ZERO);
    let mut timed_compaction = async |now| {
        cluster.set_time(now);
        let began = std::time::Instant::now();
        cluster.compact().await;
        compacting += began.elapsed();
        began.elapsed()
    };
    for minute in 0..60 {
        for series in 0..SERIES {
            let (tenant, name) =
                (TenantId(SHOP.0 + 16 * (series % 2500)), ["a", "b", "c"][series as usize / 2500]);
            for _ in 0..400_000 / (series + 1) {
                let began = minute * 60_000 + rand::random_range(0..57_000);
                worker.run(
                    tenant,
                    (name, 1),
                    began..began + 2_f64.powf(rand::random_range(0.0..10.0)) as u64,
                );
            }
        }
        cluster.send(&worker.ship()).await;
        timed_compaction(START + minute * 60).await;
    }
    let rollup = timed_compaction(START + 2 * HOUR).await;
    let began = std::time::Instant::now();
    assert_eq!(cluster.try_read(&function("a"), START..START + HOUR, 60).await.unwrap().len(), 60);
    println!("compacted in {compacting:?}, of which {rollup:?} rolled up; read in {:?}", began.elapsed());
    let manifest = cluster.store.snapshot(Shard::of(SHOP)).await.unwrap().manifest;
    manifest.entries.iter().for_each(|entry| println!("{:?}: {} bytes", entry.resolution, entry.table.bytes));
}

#[tokio::test]
async fn the_cache_does_not_keep_the_buffer_that_an_object_arrived_in() {
    let (cluster, buffer) = (Cluster::new(), bytes::Bytes::from(vec![7; 8192]));

    let cached = cluster.store.cached("key", 0..3, async { Ok(buffer.slice(..3)) }).await.unwrap();

    assert_eq!(cached[..], [7; 3]);
    assert!(buffer.is_unique());
}

#[tokio::test]
async fn the_minute_in_which_a_node_died_stays_a_gap_through_rollups_and_a_restore() {
    let (old, new, folder) = (Cluster::new(), Cluster::new(), tempfile::tempdir().unwrap());
    let (mut dying, mut stopping) = (Worker::new(), Worker::new());
    for minute in 0..3 {
        old.send(&dying.run(SHOP, ("pay", 1), 0..5).report(minute, true)).await;
        let shipment = stopping.run(SHOP, ("pay", 1), 0..5).report(100 + minute, minute < 2);
        old.send(&shipment).await;
        old.send(&shipment).await;
    }

    old.set_time(START + 3 * 60);
    assert_eq!(old.gaps(SHOP, 0..30).await, [], "its next report is not overdue yet");
    old.set_time(START + 3 * HOUR);
    assert_eq!(old.gaps(SHOP, 0..1).await, [(2, 3)], "its runs may have begun earlier");
    assert_eq!(old.gaps(SHOP, 4..300).await, []);

    old.set_time(START + 20 * DAY);
    old.compact().await;
    let backup =
        |cluster: &Cluster| HistoryBackup { store: cluster.another_node(), folder: folder.path().into() };
    let saved = backup(&old).save().await.unwrap();
    new.send(&Worker::new().report(10_000, true)).await;
    for cluster in [&new, &new, &old] {
        cluster.set_time(START + 21 * DAY);
        cluster.compact().await;
        backup(cluster).restore(&saved, &old.store.seal).await.unwrap();
        assert_eq!(cluster.gaps(SHOP, 0..300).await, [(0, 60)]);
        assert_eq!(
            Vec::from_iter(cluster.store.usage(START..START + DAY).await.unwrap().into_keys()),
            [SHOP]
        );
    }
}

#[tokio::test]
async fn whichever_of_a_nodes_batches_the_bucket_loses_there_is_a_gap_until_they_return() {
    for lost in 1..32 {
        let (cluster, mut worker) = (Cluster::new(), Worker::new());
        cluster.set_time(START + HOUR / 2);
        cluster.send(&worker.report(0, true)).await;
        let mut busy = || worker.run(SHOP, ("pay", 1), 0..5).ship().0;
        let mut kept = [busy(), busy(), worker.report(0, false).0].concat();
        let mut bits = (0..5).map(|place| lost >> place & 1 == 1);
        let hidden = Vec::from_iter(kept.extract_if(.., |_| bits.next().unwrap()));

        cluster.send(&Shipment(kept)).await;
        assert_eq!(cluster.gaps(SHOP, 0..5).await, [(0, 1)], "{lost:b}");

        cluster.send(&Shipment(hidden)).await;
        assert_eq!(cluster.gaps(SHOP, 0..5).await, [], "{lost:b}");
    }
}

#[tokio::test]
async fn minutes_are_overdue_while_every_node_is_silent_or_a_worker_that_has_had_leases_is() {
    let (cluster, mut worker, mut frontend) = (Cluster::new(), Worker::new(), Worker::new());
    let send = async |name, Shipment(batches)| {
        cluster.send(&cluster.store.with_watermark(name, batches)).await;
    };
    let overdue = async |lease_age| {
        let lease_ages =
            Box::new(move || Box::pin(async move { [("worker".to_owned(), lease_age)].into() }) as _);
        let reporters = Reporters {
            workers: Box::new(|| vec!["worker".into()]),
            others: vec!["frontend".into()],
            lease_ages,
        };
        let overdue = cluster.another_node().overdue(&reporters).await.unwrap();
        Vec::from_iter(overdue.iter().map(|it| ((it.start - START) / 60, (it.end - START) / 60)))
    };
    send("worker", worker.report(1, true)).await;
    send("frontend", frontend.report(2, true)).await;
    cluster.compact().await;
    cluster.set_time(START + 10 * 60 + 30);
    assert_eq!(overdue(HOUR).await, [(2, 10)]);

    send("frontend", frontend.report(10, true)).await;
    assert_eq!(overdue(HOUR).await, []);
    assert_eq!(overdue(5 * 60).await, [(1, 6)]);

    // No node can say for another that its counts have arrived.
    let Shipment(mut forged) = cluster.store.with_watermark("worker", Worker::new().report(10, true).0);
    send("frontend", Shipment(Vec::from_iter(forged.pop()))).await;
    assert_eq!(overdue(5 * 60).await, [(1, 6)]);

    send("worker", worker.report(10, true)).await;
    assert_eq!(overdue(0).await, []);
}

#[tokio::test]
async fn a_worker_that_has_never_been_heard_is_overdue() {
    let lease_ages = Box::new(|| Box::pin(async { [("worker".to_owned(), 300_u64)].into() }) as _);
    let reporters = Reporters {
        workers: Box::new(|| vec!["worker".into(), "idle".into()]),
        others: vec!["frontend".into()],
        lease_ages,
    };
    let cluster = Cluster::new();
    for start in [START, START + 120] {
        cluster
            .send(&cluster.another_node().first_watermarks(&(reporters.workers)(), start).await.unwrap())
            .await;
    }
    cluster.set_time(START + 10 * 60 + 30);
    let Shipment(batches) = Worker::new().report(10, true);
    cluster.send(&cluster.store.with_watermark("frontend", batches)).await;

    let overdue = cluster.store.overdue(&reporters).await.unwrap();

    assert_eq!(overdue, Vec::from_iter(Some(START..START + 6 * 60)));
}
