//! Control nodes' stores over one folder, without links.

mod backups;
mod faults;
mod groups;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bucket::Bucket;
use bucket::faults::Fault;
use catalog::seal::Seal;
use futures::future::join_all;
use model::{LogContent, LogEntry, LogId, LogLevel, RequestId, RunReport, Settings};
use rand::prelude::*;

use crate::batch::{Batch, Source, encode};
use crate::compaction::{Sweeper, write_due_directories};
use crate::heads::Receipt;
use crate::limits::Rules;
use crate::messages::{Reply, Request};
use crate::shard::Shard;
use crate::storage::Storage;
use crate::store::Store;
use crate::tuning::{MERGE_FAN_IN, SHARDS};
use crate::{LogCursor, LogPage, LogQuery, retention};

const LOG: LogId = LogId(1);
/// Another tenant of the same shard. Higher IDs are of no tenant.
const NEIGHBOUR: LogId = LogId(1 + SHARDS as u64);
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

struct Cluster {
    folder: tempfile::TempDir,
    /// How far the clock is ahead of the real one.
    skipped_ms: Arc<AtomicU64>,
    numbers: AtomicU64,
    settings: Settings,
    /// They are always current, unless they have a time.
    rules: tokio::sync::watch::Sender<Rules>,
}

impl Cluster {
    /// It starts at midnight, so that no test crosses one by accident.
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        catalog::create_seal_key(folder.path()).unwrap();
        let skipped_ms = Arc::new((DAY_MS - wire::unix_ms() % DAY_MS).into());
        Self {
            folder,
            skipped_ms,
            numbers: 1.into(),
            rules: Default::default(),
            settings: Settings { log_mb_per_day: 1, ..Settings::default() },
        }
    }

    fn node(&self) -> Store {
        self.faulty_node(|_| None)
    }

    fn faulty_node(&self, faults: impl Fn(&str) -> Option<Fault> + Send + Sync + 'static) -> Store {
        let (skipped_ms, seal) = (self.skipped_ms.clone(), Seal::load(self.folder.path()).unwrap());
        let clock = Box::new(move || wire::unix_ms() + skipped_ms.load(Relaxed));
        let (now, rules) = (clock.clone(), self.rules.subscribe());
        let rules = Box::new(move |_| match rules.borrow().clone() {
            rules @ Rules { as_of_ms: 0, .. } => Rules { as_of_ms: now(), ..rules },
            rules => rules,
        });
        let bucket = Bucket::folder(self.folder.path()).unwrap().with_faults(faults);
        Store::new(Storage::new(bucket, seal, clock, Box::new(|log| log <= NEIGHBOUR), rules, &self.settings))
    }

    fn skip(&self, ms: u64) {
        self.skipped_ms.fetch_add(ms, Relaxed);
    }

    fn batch(&self, log: LogId, function: &str, entries: &[LogEntry]) -> Batch {
        Batch::new(log, function, self.numbers.fetch_add(1, Relaxed), entries)
    }

    async fn print(&self, node: &Store, unix_ms: u64, text: &str) -> Batch {
        let batch = self.batch(LOG, "sample", &[line(unix_ms, text)]);
        send(node, &batch).await;
        batch
    }

    async fn last_segment(&self, node: &Store) -> PathBuf {
        let holder = node.holder(Shard::of(LOG)).await.unwrap();
        self.folder.path().join(holder.chain.borrow().segments.last().unwrap().key())
    }

    fn segments(&self) -> Vec<Vec<u8>> {
        let files = self.folder.path().join(Shard::of(LOG).segments()).read_dir().unwrap();
        files.filter_map(|file| std::fs::read(file.unwrap().path()).ok()).collect()
    }

    /// The bucket has lost the object until the result is called.
    fn hide(&self, path: PathBuf) -> impl FnOnce() + use<> {
        let hidden = self.folder.path().join("hidden");
        std::fs::rename(&path, &hidden).unwrap();
        move || std::fs::rename(hidden, path).unwrap()
    }
}

pub fn line(unix_ms: u64, text: &str) -> LogEntry {
    LogEntry { content: LogContent::Text { level: None, text: text.into() }, ..LogEntry::notice(unix_ms, "") }
}

async fn send(node: &Store, batch: &Batch) {
    send_from(Source::worker("worker-0"), node, batch).await;
}

/// Sends until it is confirmed, as a worker does.
async fn send_from(source: Source, node: &Store, batch: &Batch) {
    let (request, payload) =
        (Request::Append { shard: Shard::of(batch.log), source }, encode(&vec![batch]).into());
    while !matches!(node.serve(&request, &payload).await, Reply::Stored(..)) {}
}

fn all() -> LogQuery {
    LogQuery { log: LOG, function: "sample".into(), ..LogQuery::default() }
}

async fn page(node: &Store, query: LogQuery) -> Result<LogPage, String> {
    let query = LogQuery { cursor: query.cursor.map(|cursor| cursor.to_string().parse().unwrap()), ..query };
    loop {
        match node.serve(&Request::Page(query.clone()), &Default::default()).await {
            Reply::Page(page) => return Ok(*page),
            Reply::Failed(reason) => return Err(reason),
            _ => {}
        }
    }
}

fn texts(page: &LogPage) -> Vec<String> {
    page.lines.iter().map(|stored| stored.line.message.clone()).collect()
}

async fn read(node: &Store, mut query: LogQuery) -> Vec<String> {
    let mut pages = Vec::new();
    while pages.is_empty() || query.cursor.is_some() {
        let page = page(node, query.clone()).await.unwrap();
        pages.insert(if query.is_backward { 0 } else { pages.len() }, texts(&page));
        query.cursor = page.next;
    }
    pages.concat()
}

/// Reads until it gets its own cursor back, as clients of GetLogEvents do.
async fn follow(node: &Store, cursor: &mut LogCursor, is_backward: bool) -> Vec<String> {
    let mut lines = Vec::new();
    loop {
        let query = LogQuery { cursor: Some(*cursor), is_backward, limit: Some(7), ..all() };
        let page = page(node, query).await.unwrap();
        lines.extend(texts(&page));
        let next = if is_backward { page.backward } else { page.forward };
        if std::mem::replace(cursor, next) == next {
            return lines;
        }
    }
}

async fn sweep(node: &Store) {
    if let Ok(holder) = node.holder(Shard::of(LOG)).await {
        _ = Sweeper::new(holder).sweep(Duration::ZERO).await;
    }
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

#[tokio::test]
async fn a_resend_counts_once_on_any_node_and_after_any_merge() {
    let (cluster, mut batches) = (Cluster::new(), Vec::new());
    let (first, second) = (cluster.node(), cluster.node());
    let printed: Vec<_> = (0..3 * MERGE_FAN_IN + 5).map(|number| number.to_string()).collect();
    for text in &printed {
        batches.push(cluster.print(&first, 5, text).await);
    }
    while cluster.segments().len() > MERGE_FAN_IN + 4 {
        sweep(&first).await;
    }

    for node in [&first, &second, &first] {
        join_all(batches.iter().map(|batch| send(node, batch))).await;
        assert_eq!(read(node, LogQuery { limit: Some(3), ..all() }).await, printed);
    }
}

#[tokio::test]
async fn a_deleted_segments_index_leaves_memory() {
    let cluster = Cluster::new();
    let node = cluster.node();
    cluster.print(&node, 1, "tailed").await;
    let segment = *node.holder(Shard::of(LOG)).await.unwrap().chain.borrow().segments.last().unwrap();
    let index = Arc::downgrade(&node.storage.index(segment).await.unwrap());

    while cluster.folder.path().join(segment.key()).exists() {
        cluster.print(&node, 1, "more").await;
        sweep(&node).await;
    }

    assert_eq!(index.strong_count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_token_gives_each_line_once_while_nodes_take_the_shard_from_one_another() {
    let (cluster, is_done) = (&Cluster::new(), AtomicBool::new(false));
    let nodes = &[cluster.node(), cluster.node(), cluster.node()];
    let start = page(&nodes[0], all()).await.unwrap().forward;
    let worker = async |worker: usize| {
        for number in 0..60 {
            // Its clock says anything.
            let node = &nodes[(worker + number / 6) % 3];
            cluster.print(node, rand::random(), &format!("{worker}/{number}")).await;
        }
    };
    let follower = async {
        let (mut cursor, mut given) = (start, Vec::new());
        for node in nodes.iter().cycle() {
            let was_done = is_done.load(Relaxed);
            sweep(node).await;
            given.extend(follow(node, &mut cursor, false).await);
            if was_done {
                break;
            }
        }
        given
    };

    let (given, ()) = tokio::join!(follower, async {
        join_all((0..3).map(worker)).await;
        is_done.store(true, Relaxed);
    });

    let printed = sorted((0..180).map(|number| format!("{}/{}", number / 60, number % 60)).collect());
    assert_eq!(sorted(given), printed);
    assert_eq!(sorted(read(&cluster.node(), all()).await), printed);
}

#[tokio::test]
async fn a_read_has_what_was_stored_when_it_began_in_order_of_time() {
    let (cluster, mut query, mut lines) = (Cluster::new(), LogQuery { limit: Some(3), ..all() }, Vec::new());
    let node = cluster.node();
    for time in (0..50).map(|number| 100 + number * 37 % 50) {
        cluster.print(&node, time, &time.to_string()).await;
    }

    while lines.is_empty() || query.cursor.is_some() {
        let page = page(&node, query.clone()).await.unwrap();
        lines.extend(texts(&page));
        query.cursor = page.next;
        cluster.print(&node, 140, "late").await;
    }

    assert_eq!(lines, Vec::from_iter((100..150).map(|time| time.to_string())));
}

#[tokio::test]
async fn any_page_of_a_growing_log_has_every_other_line_once_before_or_after_it() {
    let check = async |seed| {
        let (cluster, mut printed, mut luck) = (Cluster::new(), Vec::new(), StdRng::seed_from_u64(seed));
        let (node, mut query) =
            (cluster.node(), LogQuery { is_backward: luck.random(), limit: Some(5), ..all() });
        for _ in 0..30 {
            let new =
                Vec::from_iter((0..luck.random_range(0..8)).map(|more| (printed.len() + more).to_string()));
            let now = 1000 + printed.len() as u64 / 2;
            let entries: Vec<_> = new.iter().map(|text| line(now - luck.random_range(0..30), text)).collect();
            send(&node, &cluster.batch(LOG, "sample", &entries)).await;
            printed.extend(new);

            let page = page(&node, query.clone()).await.unwrap();
            if !page.lines.is_empty() {
                let before = follow(&node, &mut { page.backward }, true).await;
                let after = follow(&node, &mut { page.forward }, false).await;
                assert_eq!(
                    sorted([before, texts(&page), after].concat()),
                    sorted(printed.clone()),
                    "seed {seed}"
                );
            }
            query.is_backward = luck.random_ratio(1, 4);
            query.cursor = Some(if query.is_backward { page.backward } else { page.forward });
        }
    };
    join_all((0..20).map(check)).await;
}

#[tokio::test]
async fn lines_are_found_by_time_request_and_text_and_only_by_their_tenant() {
    let cluster = Cluster::new();
    let (node, id) = (cluster.node(), "5f0e77aa-0000-4000-8000-000000000001".parse::<RequestId>().unwrap());
    let content = LogContent::Text { level: Some(LogLevel::Error), text: "[KeyError] Größe -1".into() };
    let entries =
        [line(1, "first"), LogEntry { request_id: Some(id), content, ..line(2, "") }, line(3, "last")];
    send(&node, &cluster.batch(LOG, "sample", &entries)).await;
    send(&node, &cluster.batch(NEIGHBOUR, "sample", &[line(2, "a secret")])).await;

    let searches = ["keyerror", "error [key", "GRÖßE -1", "5F0E77"]
        .map(|text| LogQuery { search: text.into(), ..all() });
    let others = [
        LogQuery { request_id: Some(id), ..all() },
        LogQuery { from_ms: Some(2), until_ms: Some(2), ..all() },
        LogQuery { pattern: "-first -last".into(), ..all() },
    ];
    for query in searches.into_iter().chain(others) {
        assert_eq!(read(&node, query).await, ["[KeyError] Größe -1"]);
    }
    let newest = LogQuery { is_backward: true, limit: Some(1), ..all() };
    assert_eq!(texts(&page(&node, newest.clone()).await.unwrap()), ["last"]);
    assert_eq!(read(&node, newest).await, read(&node, all()).await);
    assert!(memchr::memmem::find(&cluster.segments().concat(), b"secret").is_none());
}

#[tokio::test]
async fn a_flood_uses_up_only_its_own_functions_day_and_every_dropped_line_is_counted() {
    let cluster = Cluster::new();
    let nodes = [cluster.node(), cluster.node()];
    cluster.print(&nodes[0], 0, "the first line").await;
    let flood = vec![line(1, &"x".repeat(1000)); 100];
    for round in 0..30 {
        send(&nodes[round / 8 % 2], &cluster.batch(LOG, "sample", &flood)).await;
    }
    let (node, report) = (&nodes[0], LogContent::Report(RunReport::default()));
    send(node, &cluster.batch(LOG, "sample", &[LogEntry::notice(1, "7 lines were dropped")])).await;
    send(node, &cluster.batch(LOG, "sample", &[LogEntry { content: report, ..line(2, "") }])).await;

    let lines = read(node, all()).await;
    let kept = lines.iter().filter(|line| line.starts_with('x')).count();
    let counts = lines.iter().filter_map(|line| line.split(' ').nth(1)?.parse::<usize>().ok());
    assert_eq!((lines[0].as_str(), kept, counts.sum::<usize>()), ("the first line", 1100, 1900 + 7));
    assert_eq!(read(node, LogQuery { with_reports: true, pattern: "REPORT".into(), ..all() }).await.len(), 1);
    for (log, function) in [(LOG, "quiet"), (NEIGHBOUR, "sample")] {
        send(node, &cluster.batch(log, function, &[line(2, "hello")])).await;
        assert_eq!(read(node, LogQuery { log, function: function.into(), ..all() }).await, ["hello"]);
    }
    let ship = async |log| {
        let request = Request::Append { shard: Shard::of(log), source: Source::worker("worker-1") };
        let payload = encode(&vec![cluster.batch(log, "sample", &[line(3, "more")])]).into();
        let Reply::Stored(over_quota, _) = node.serve(&request, &payload).await else { panic!("not stored") };
        Vec::from_iter(over_quota)
    };
    assert_eq!(tokio::join!(ship(LOG), ship(NEIGHBOUR)), (vec![(LOG, "sample".into())], vec![]));
    cluster.skip(DAY_MS);
    cluster.print(node, 9, "the next day").await;
    assert_eq!(read(node, all()).await.pop().unwrap(), "the next day");
}

#[tokio::test]
async fn made_up_logs_share_one_quota() {
    let cluster = Cluster::new();
    let (node, noise) = (cluster.node(), Vec::from_iter(rand::random_iter::<u8>().take(200_000)));

    for log in (2..50).map(|number| LogId(LOG.0 + number * SHARDS as u64)) {
        send(&node, &Batch { entries: noise.clone().into(), ..cluster.batch(log, "sample", &[]) }).await;
    }
    cluster.print(&node, 1, "honest").await;

    let chain = node.holder(Shard::of(LOG)).await.unwrap().chain.borrow().clone();
    assert!(chain.segments.iter().map(|segment| segment.raw_bytes).sum::<u64>() < 1_500_000);
    assert_eq!(read(&node, all()).await, ["honest"]);
}

#[tokio::test]
async fn every_token_is_told_once_when_lines_expire_before_it_reaches_them() {
    let mut cluster = Cluster::new();
    let node = cluster.node();
    // The worker's clock is years ahead.
    let time = 2 * wire::unix_ms();
    for text in ["one", "two", "three"] {
        cluster.print(&node, time, text).await;
    }
    let first = |is_backward, limit| page(&node, LogQuery { is_backward, limit: Some(limit), ..all() });
    let (paging, back, end) =
        (first(false, 1).await.unwrap(), first(true, 1).await.unwrap(), first(false, 9).await.unwrap());
    cluster.print(&node, time, "unread").await;
    cluster.skip(6 * DAY_MS);
    cluster.print(&node, time, "recent").await;
    let mut up_to_date = first(false, 9).await.unwrap().forward;
    // The older segments are now being merged. A merge that ended after the expiry would last until the next one.
    let mut chain = node.holder(Shard::of(LOG)).await.unwrap().chain.subscribe();
    chain.wait_for(|chain| chain.segments.len() == 2).await.unwrap();

    cluster.skip(DAY_MS + HOUR_MS);
    retention::expire(&node.storage, Shard::of(LOG)).await.unwrap();
    assert_eq!(cluster.segments().iter().filter(|bytes| !bytes.is_empty()).count(), 1);

    cluster.settings.log_retention_hours *= 2;
    let node = cluster.node();
    for (mut cursor, is_backward) in [(paging.forward, false), (end.forward, false), (back.backward, true)] {
        let mut lines = follow(&node, &mut cursor, is_backward).await;
        assert!(lines.remove(0).contains("were deleted"));
        assert_eq!(lines, if is_backward { vec![] } else { vec!["recent"] });
    }
    let filtered = LogQuery { pattern: "two".into(), ..all() };
    for query in [
        LogQuery { cursor: paging.next, ..filtered.clone() },
        LogQuery { arrived_since: end.arrived, ..filtered },
    ] {
        assert!(matches!(&read(&node, query).await[..], [notice] if notice.contains("were deleted")));
    }
    assert!(follow(&node, &mut up_to_date, false).await.is_empty());
    assert_eq!(read(&node, all()).await, ["recent"]);
}

#[tokio::test]
async fn a_read_of_a_whole_log_opens_only_the_old_segments_that_have_its_lines() {
    let (cluster, shard) = (Cluster::new(), Shard::of(LOG));
    let node = cluster.node();
    let holder = node.holder(shard).await.unwrap();
    let mut unneeded = Vec::new();
    for function in ["other", "sample", "other", "sample"] {
        cluster.skip(DAY_MS);
        send(&node, &cluster.batch(LOG, function, &[line(1, function)])).await;
        unneeded.extend((function == "other").then_some(cluster.last_segment(&node).await));
    }
    write_due_directories(&holder, &mut Default::default()).await;
    let directory = cluster.folder.path().join(holder.chain.borrow().directories[0].key());

    let restore = cluster.hide(directory.clone());
    assert_eq!(read(&node, all()).await, ["sample"; 2]);
    restore();
    assert_eq!(read(&node, LogQuery { function: "other".into(), ..all() }).await, ["other"; 2]);
    unneeded.iter().for_each(|path| std::fs::write(path, vec![0; 1000]).unwrap());
    assert_eq!(read(&cluster.node(), all()).await, ["sample"; 2]);

    cluster.skip(8 * DAY_MS);
    retention::expire(&node.storage, shard).await.unwrap();
    assert!(!directory.exists());
}

#[tokio::test]
async fn a_workers_receipt_shows_a_hidden_end_and_a_forged_one_fails_no_read() {
    let cluster = Cluster::new();
    let (first, second, third) = (cluster.node(), cluster.node(), cluster.node());
    cluster.print(&first, 1, "older").await;
    let mut forged = Receipt::new(&first.storage, Shard::of(LOG));
    forged.head.position.0 += 1;
    forged.redeem(&second.storage);
    assert_eq!(read(&second, all()).await, ["older"]);

    cluster.print(&second, 2, "hidden").await;
    _ = cluster.hide(cluster.last_segment(&second).await);
    Receipt::new(&second.storage, Shard::of(LOG)).redeem(&third.storage);

    assert!(page(&third, all()).await.unwrap_err().contains("missing"));
}

#[tokio::test]
async fn a_receipt_that_comes_after_a_takeover_shows_what_it_missed() {
    let (cluster, shard) = (Cluster::new(), Shard::of(LOG));
    let (first, second) = (cluster.node(), cluster.node());
    cluster.print(&first, 1, "kept").await;
    let of_kept = Receipt::new(&first.storage, shard);
    cluster.print(&first, 2, "hidden").await;
    _ = cluster.hide(cluster.last_segment(&first).await);
    assert_eq!(read(&second, all()).await, ["kept"]);

    of_kept.redeem(&second.storage);
    assert_eq!(second.storage.heads.missed(shard), None);
    Receipt::new(&first.storage, shard).redeem(&second.storage);
    assert_eq!(second.storage.heads.missed(shard), Some(first.storage.heads.of(shard).position));
}

#[tokio::test]
async fn a_longer_retention_keeps_what_is_there() {
    let mut cluster = Cluster::new();
    cluster.print(&cluster.node(), 1, "kept").await;

    cluster.settings.log_retention_hours = 30 * 24;
    cluster.skip(10 * DAY_MS);

    assert_eq!(read(&cluster.node(), all()).await, ["kept"]);
}

#[tokio::test]
async fn a_read_fails_while_a_segment_is_missing_and_writes_go_on() {
    let cluster = Cluster::new();
    let (first, second) = (cluster.node(), cluster.node());
    let hidden = cluster.print(&first, 1, "hidden").await;
    let restore = cluster.hide(cluster.last_segment(&first).await);
    cluster.print(&first, 2, "visible").await;

    for node in [&first, &second] {
        assert!(page(node, all()).await.unwrap_err().contains("missing"));
    }
    cluster.print(&second, u64::MAX, "meanwhile").await;
    assert_eq!(read(&second, LogQuery { from_ms: Some(2 * wire::unix_ms()), ..all() }).await, ["meanwhile"]);

    restore();
    sweep(&second).await;
    send(&second, &hidden).await;
    assert_eq!(read(&second, all()).await, ["hidden", "visible", "meanwhile"]);
}

#[tokio::test]
async fn the_last_segment_is_not_lost_if_the_bucket_hides_it_from_a_successor() {
    let cluster = Cluster::new();
    let mut cursor = page(&cluster.node(), all()).await.unwrap().forward;
    let (first, second) = (cluster.node(), cluster.node());
    cluster.print(&first, 1, "hidden").await;
    let restore = cluster.hide(cluster.last_segment(&first).await);
    cluster.print(&second, 2, "later").await;
    let mut given = follow(&second, &mut cursor, false).await;

    restore();
    sweep(&second).await;

    given.extend(follow(&cluster.node(), &mut cursor, false).await);
    assert_eq!(sorted(given), ["hidden", "later"]);
}

#[tokio::test]
async fn a_deposed_holder_gives_no_stale_log_though_the_bucket_hides_all_that_its_successor_wrote() {
    let cluster = Cluster::new();
    let (first, second, shard) = (cluster.node(), cluster.node(), Shard::of(LOG));
    cluster.print(&first, 1, "older").await;
    let bucket = &first.storage.bucket;
    let older = bucket.list("logs").await.unwrap();
    cluster.print(&second, 2, "hidden").await;
    first.serve(&Request::Heads(second.storage.heads.all()), &Default::default()).await;
    second.holder(shard).await.unwrap().end();

    for object in bucket.list("logs").await.unwrap().iter().filter(|object| !older.contains(object)) {
        bucket.delete(object.location.as_ref()).await.unwrap();
    }

    assert!(page(&first, all()).await.unwrap_err().contains("missing"));
}

#[tokio::test]
async fn a_second_attempt_at_a_segment_neither_repeats_its_lines_nor_takes_them_when_it_vanishes() {
    for attempt in [0, u64::MAX, 999_999_999_999] {
        let cluster = Cluster::new();
        let (first, second) = (cluster.node(), cluster.node());
        cluster.print(&first, 1, "once").await;
        let confirmed = *first.holder(Shard::of(LOG)).await.unwrap().chain.borrow().segments.last().unwrap();
        let twin = cluster.folder.path().join(crate::segment::Segment { attempt, ..confirmed }.key());
        std::fs::copy(cluster.last_segment(&first).await, &twin).unwrap();

        sweep(&second).await;
        assert_eq!(read(&second, all()).await, ["once"]);

        std::fs::remove_file(twin).unwrap();
        sweep(&second).await;
        assert_eq!(read(&second, all()).await, ["once"]);
    }
}

#[tokio::test]
async fn a_damaged_segment_fails_the_reads_that_need_it_and_stops_no_merge() {
    let cluster = Cluster::new();
    let node = cluster.node();
    cluster.print(&node, 1, "damaged").await;
    let path = cluster.last_segment(&node).await;
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[3] ^= 1;
    std::fs::write(&path, bytes).unwrap();

    for _ in 0..2 * MERGE_FAN_IN {
        cluster.print(&node, 2, "sound").await;
    }
    while cluster.segments().len() > MERGE_FAN_IN + 3 {
        sweep(&node).await;
    }

    assert!(path.exists() && page(&node, all()).await.unwrap_err().contains("damaged"));
    assert_eq!(read(&node, LogQuery { from_ms: Some(2), ..all() }).await.len(), 2 * MERGE_FAN_IN);
}

#[tokio::test]
async fn three_servers_copies_are_migrated_once_whichever_node_crashes() {
    let (cluster, mut given) = (Cluster::new(), Vec::new());
    let mut cursor = page(&cluster.node(), all()).await.unwrap().forward;
    // Together they are over the daily quota, and another function's batch has the same number.
    let text = |number: u64| number.to_string().repeat(200_000);
    for copies in [&[1, 2, 3, 4, 5][..], &[3, 4, 5, 6, 7], &[7, 6, 1, 2, 8, 8]] {
        let node = cluster.node();
        for (&number, function) in copies.iter().flat_map(|number| [(number, "other"), (number, "sample")]) {
            send_from(
                Source::MIGRATION,
                &node,
                &Batch::new(LOG, function, number, &[line(1, &text(number))]),
            )
            .await;
        }
        given.extend(follow(&node, &mut cursor, false).await);
    }

    assert!(given == Vec::from_iter((1..=8).map(text)));
}

#[tokio::test]
async fn a_migration_goes_on_without_a_missing_segment_and_repeats_no_line_when_it_returns() {
    let cluster = Cluster::new();
    let (first, second) = (cluster.node(), cluster.node());
    let batch = |number: u64| Batch::new(LOG, "sample", number, &[line(1, &number.to_string())]);
    send_from(Source::MIGRATION, &first, &batch(1)).await;
    let restore = cluster.hide(cluster.last_segment(&first).await);
    send_from(Source::MIGRATION, &first, &batch(2)).await;

    second.holder(Shard::of(LOG)).await.unwrap().append([1, 2, 3].map(batch).into(), true).await.unwrap();

    restore();
    sweep(&second).await;
    assert_eq!(read(&second, LogQuery { limit: Some(1), ..all() }).await, ["1", "2", "3"]);
}

#[tokio::test]
async fn the_lines_before_a_missing_segment_can_be_read_and_that_read_ends_only_when_it_is_back() {
    let cluster = Cluster::new();
    let (first, second) = (cluster.node(), cluster.node());
    cluster.print(&first, 2, "before").await;
    cluster.print(&first, 1, "late").await;
    let restore = cluster.hide(cluster.last_segment(&first).await);
    cluster.print(&first, 9, "after").await;
    let mut query = LogQuery { until_ms: Some(5), ..all() };

    let given = page(&second, query.clone()).await.unwrap();

    assert_eq!(texts(&given), ["before"]);
    query.cursor = given.next;
    assert!(page(&second, query.clone()).await.unwrap_err().contains("missing"));
    restore();
    sweep(&second).await;
    assert_eq!(read(&second, query).await, ["late"]);
}

#[tokio::test]
async fn a_token_from_before_a_missing_segment_is_not_given_back_for_ever() {
    let cluster = Cluster::new();
    let (first, second) = (cluster.node(), cluster.node());
    cluster.print(&first, 1, "given").await;
    let token = page(&first, all()).await.unwrap().forward;
    send(&first, &cluster.batch(LOG, "other", &[line(2, "another function's")])).await;
    cluster.print(&first, 3, "lost").await;
    let _hidden = cluster.hide(cluster.last_segment(&first).await);
    cluster.print(&first, 9, "after").await;
    let query = |cursor| LogQuery { until_ms: Some(5), cursor, ..all() };

    let next = page(&second, query(Some(token))).await.unwrap().next;

    assert!(page(&second, query(next)).await.unwrap_err().contains("missing"));
}
