use std::io::{Cursor, Write};
use std::time::Duration;

use anyhow::Context;
use blobs::encrypted;
use futures::future::join_all;
use lease::tuning::{IN_USE_FOR, UNUSED_AFTER};
use model::{Compiled, Runtime};
use tempfile::TempDir;
use tokio::task::{LocalSet, yield_now};
use tokio::time::timeout;

use super::*;

const TENANT: TenantId = TenantId(1);
/// Its zips never arrive, nor do those of the tenants after it.
const STALLED: TenantId = TenantId(900);
const ROOMY: u64 = 1 << 30;

/// Has nothing once `zips` is cleared, like a store that is down.
#[derive(Default)]
struct Store {
    zips: RefCell<HashMap<Code, Bytes>>,
    fetches: Cell<u32>,
    parts_to_serve: tokio::sync::watch::Sender<usize>,
}

impl Store {
    fn upload(&self, content: &str) -> Code {
        self.upload_with_empty_files(content, 0)
    }

    fn upload_padded(&self, number: usize, bytes: usize) -> Code {
        self.upload(&format!("{number}{}", " ".repeat(bytes)))
    }

    fn upload_with_empty_files(&self, content: &str, count: u32) -> Code {
        let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
        zip.start_file("app.py", zip::write::SimpleFileOptions::default()).unwrap();
        zip.write_all(content.as_bytes()).unwrap();
        for number in 0..count {
            zip.start_file(number.to_string(), zip::write::SimpleFileOptions::default()).unwrap();
        }
        let zip = zip.finish().unwrap().into_inner();
        // The same zip has the same key, as it does while its tenant uses it.
        let code = Code { key: model::CodeKey(package::hash(&zip).0), ..encrypted::describe(&zip, []) };
        self.zips.borrow_mut().insert(code, zip.into());
        code
    }
}

impl Source for Rc<Store> {
    async fn fetch_whole(&self, tenant: TenantId, code: Code) -> Result<Bytes> {
        self.fetches.set(self.fetches.get() + 1);
        if tenant >= STALLED {
            std::future::pending::<()>().await;
        }
        self.zips.borrow().get(&code).cloned().context("the store is down")
    }

    async fn fetch_part(&self, tenant: TenantId, part: Code) -> Result<Bytes> {
        self.parts_to_serve.subscribe().wait_for(|left| *left > 0).await?;
        self.parts_to_serve.send_modify(|left| *left -= 1);
        self.fetch_whole(tenant, part).await
    }

    async fn fetch_chunks(&self, _: TenantId, _: Code, _: ChunkSender, _: File) -> Result<()> {
        anyhow::bail!("there are no peers")
    }
}

#[derive(Clone)]
struct Worker {
    disk: Rc<TempDir>,
    store: Rc<Store>,
}

impl Worker {
    fn start(&self, limit_bytes: u64) -> Rc<Cache<Rc<Store>>> {
        Cache::open(self.disk.path().into(), limit_bytes, u64::MAX, 1, self.store.clone()).unwrap()
    }
}

async fn with_worker(test: impl AsyncFnOnce(Worker)) {
    let worker = Worker { disk: tempfile::tempdir().unwrap().into(), store: Rc::default() };
    LocalSet::new().run_until(test(worker)).await;
}

fn content(code: &Unpacked) -> String {
    fs::read_to_string(code.path().join("app.py")).unwrap()
}

#[tokio::test]
async fn a_stampede_fetches_once_but_tenants_never_share() {
    with_worker(async |worker| {
        let (cache, code) = (worker.start(ROOMY), worker.store.upload("checkout"));

        let ours = join_all((0..100).map(|_| cache.get(TENANT, code))).await;
        assert!(ours.iter().all(|code| content(code.as_ref().unwrap()) == "checkout"));
        assert_eq!(worker.store.fetches.get(), 1);

        let theirs = cache.get(TenantId(2), code).await.unwrap();
        assert_ne!(theirs.path(), ours[0].as_ref().unwrap().path());
    })
    .await;
}

#[tokio::test]
async fn a_restarted_worker_needs_no_store_and_trusts_only_the_hash() {
    with_worker(async |worker| {
        let (sound, damaged) = (worker.store.upload("sound"), worker.store.upload("damaged"));
        let cache = worker.start(ROOMY);
        let unpacked = cache.get(TENANT, sound).await.unwrap();
        cache.get(TENANT, damaged).await.unwrap();
        fs::write(unpacked.path().join("app.py"), "lost in a power cut").unwrap();
        let wrong = encrypted::seal(damaged, &worker.store.zips.take()[&sound]);
        fs::write(Name::new(TENANT, EncryptedBlob::of(damaged)).zip_in(&cache.root), wrong).unwrap();

        let cache = worker.start(ROOMY);

        assert_eq!(content(&cache.get(TENANT, sound).await.unwrap()), "sound");
        assert!(cache.get(TENANT, damaged).await.is_err());
        worker.store.upload("damaged");
        assert_eq!(content(&cache.get(TENANT, damaged).await.unwrap()), "damaged");
    })
    .await;
}

#[tokio::test]
async fn a_version_whose_bytecode_is_lost_runs_its_upload_until_the_bytecode_is_back() {
    with_worker(async |worker| {
        let (cache, zip) = (worker.start(ROOMY), Some(worker.store.upload("compiled")));
        worker.store.zips.take();
        let code = worker.store.upload("uploaded");
        let compiled = vec![Compiled { upload: code.hash, runtime: Runtime::PYTHON, zip }];
        let version = Version { tenant: TENANT, code, compiled, ..Version::default() };

        assert_eq!(content(&cache.get_for(&version, code).await.unwrap()), "uploaded");

        worker.store.upload("compiled");
        let switched = async {
            while content(&cache.get_for(&version, code).await.unwrap()) != "compiled" {
                yield_now().await;
            }
        };
        timeout(Duration::from_secs(30), switched).await.expect("the bytecode is fetched again");
    })
    .await;
}

async fn let_time_pass(duration: Duration) {
    tokio::time::pause();
    tokio::time::advance(duration).await;
    tokio::time::resume();
}

#[tokio::test]
async fn standby_templates_may_have_all_of_the_cache_but_what_is_in_use_or_within_others_shares() {
    const CHECKOUT_BYTES: u64 = 100 << 20;
    for (checkouts, tenants, is_running, is_short) in
        [(85, 85, false, false), (95, 95, false, true), (99, 3, false, false), (99, 3, true, true)]
    {
        with_worker(async |worker| {
            let (cache, mut templates) = (worker.start(100 * CHECKOUT_BYTES), Vec::new());
            for number in 0..checkouts {
                let code = worker.store.upload(&number.to_string());
                templates.push(cache.get(TenantId(number % tenants), code).await.unwrap());
            }
            cache.entries.borrow_mut().values_mut().for_each(|entry| entry.bytes = CHECKOUT_BYTES);
            cache.used_bytes.set(checkouts * CHECKOUT_BYTES);
            let _runs: Vec<_> = templates.iter().filter(|_| is_running).map(|it| it.note_run()).collect();
            let_time_pass(IN_USE_FOR).await;

            assert_eq!(cache.is_short_of_room_for_standby(), is_short, "{checkouts} of {tenants} tenants");
        })
        .await;
    }
}

#[tokio::test]
async fn code_that_no_sandbox_has_is_evicted_before_older_code_that_one_has() {
    with_worker(async |worker| {
        let room_for_two = 20_000;
        let cache = worker.start(room_for_two);
        let [first, second, third] = ["1", "2", "3"].map(|content| worker.store.upload(content));
        let oldest = cache.get(TENANT, first).await.unwrap();
        drop(cache.get(TENANT, second).await.unwrap());
        let_time_pass(UNUSED_AFTER).await;

        assert_eq!(content(&cache.get(TENANT, third).await.unwrap()), "3");

        assert!(!oldest.is_recalled());
    })
    .await;
}

#[tokio::test]
async fn a_tenant_whose_runs_keep_its_evicted_code_on_the_disk_is_refused_and_its_neighbour_is_not() {
    with_worker(async |worker| {
        let (limit, at_least_each) = (100_000, 8_000);
        let cache = worker.start(limit);
        let neighbours = cache.get(TenantId(2), worker.store.upload("checkout")).await.unwrap();
        let mut hoard = Vec::new();
        let refusal = loop {
            let_time_pass(UNUSED_AFTER).await;
            neighbours.note_run();
            match cache.get(TENANT, worker.store.upload(&hoard.len().to_string())).await {
                Ok(code) => hoard.push(code),
                Err(refusal) => break refusal,
            }
            assert!(hoard.len() as u64 * at_least_each <= 2 * limit);
        };

        assert_eq!(refusal, Refusal::NoRoom);
        assert!(hoard.len() > 5 && !neighbours.is_recalled());
        assert!(cache.get(TenantId(2), worker.store.upload("layers")).await.is_ok());
        assert!(cache.get(TenantId(3), worker.store.upload("checkout")).await.is_ok());
    })
    .await;
}

#[tokio::test]
async fn evicted_code_can_be_fetched_again_though_it_is_larger_than_a_share() {
    with_worker(async |worker| {
        let (cache, large) = (worker.start(100_000), worker.store.upload(&"x".repeat(30_000)));
        let first = cache.get(TENANT, large).await.unwrap();
        let mut others = Vec::new();
        while !first.is_recalled() {
            let tenant = TenantId(10 + others.len() as u64);
            others.push(cache.get(tenant, worker.store.upload("small")).await.unwrap());
        }

        assert!(cache.get(TENANT, large).await.is_ok());
    })
    .await;
}

#[tokio::test]
async fn the_hoards_of_many_tenants_make_way_for_a_newcomer_and_spare_a_running_sale() {
    with_worker(async |worker| {
        let cache = worker.start(400_000);
        let sale = cache.get(TENANT, worker.store.upload("checkout")).await.unwrap();
        let mut hoards: Vec<Rc<Unpacked>> = Vec::new();
        let sweep = |hoards: &mut Vec<Rc<Unpacked>>| hoards.retain(|code| !code.is_recalled());
        let mut versions = (1000..).map(|number| worker.store.upload(&number.to_string()));
        for hoarder in (10..20).map(TenantId) {
            // Each asks for more than the whole cache.
            for code in versions.by_ref().take(60) {
                hoards.extend(cache.get(hoarder, code).await);
                sale.note_run();
                sweep(&mut hoards);
            }
        }
        assert!(hoards.len() > 40);

        let first = cache.get(TenantId(2), worker.store.upload("first")).await.unwrap();
        let second = cache.get(TenantId(2), worker.store.upload("second")).await.unwrap();

        assert_eq!([content(&first), content(&second)], ["first", "second"]);
        assert!(!sale.is_recalled());
        let recalled = hoards.iter().find(|code| code.is_recalled()).expect("something made way");
        assert!(!content(recalled).is_empty(), "a run that is under way still needs it");
    })
    .await;
}

#[tokio::test]
async fn several_tenants_backlogs_of_fetches_do_not_hold_up_anothers() {
    with_worker(async |worker| {
        let cache = worker.start(ROOMY);
        for index in 0..40 {
            let large = Code { zip_bytes: 50 << 20, ..encrypted::describe(&[index], []) };
            assert!(cache.get(TenantId(STALLED.0 + u64::from(index % 4)), large).now_or_never().is_none());
        }
        while worker.store.fetches.get() == 0 {
            yield_now().await;
        }

        let theirs = timeout(Duration::from_secs(30), cache.get(TENANT, worker.store.upload("checkout")));

        assert_eq!(content(&theirs.await.expect("it waits behind the backlog").unwrap()), "checkout");
    })
    .await;
}

#[tokio::test]
async fn a_tenant_that_cycles_through_more_code_than_fits_replaces_its_own() {
    with_worker(async |worker| {
        let cache = worker.start(100_000);
        let neighbours = cache.get(TenantId(2), worker.store.upload("checkout")).await.unwrap();
        let_time_pass(IN_USE_FOR).await;

        for number in 0..30 {
            cache.get(TENANT, worker.store.upload(&number.to_string())).await.unwrap();
        }

        assert!(!neighbours.is_recalled());
    })
    .await;
}

#[tokio::test]
async fn a_tenant_has_only_a_few_zips_loading_at_once() {
    with_worker(async |worker| {
        let cache = worker.start(ROOMY);
        for number in 0..100 {
            assert!(cache.get(STALLED, worker.store.upload(&number.to_string())).now_or_never().is_none());
        }

        cache.get(TENANT, worker.store.upload("checkout")).await.unwrap();

        assert!(worker.store.fetches.get() <= 5);
    })
    .await;
}

#[tokio::test]
async fn a_tenant_within_its_share_loads_several_zips_at_once_whatever_others_runs_keep() {
    with_worker(async |worker| {
        let (cache, mut hoard) = (worker.start(100_000), Vec::new());
        while let Ok(code) = cache.get(TENANT, worker.store.upload(&hoard.len().to_string())).await {
            hoard.push(code);
            let_time_pass(UNUSED_AFTER).await;
        }

        let zips = ["code", "layers", "more"].map(|content| worker.store.upload(content));
        let loaded = join_all(zips.map(|zip| cache.get(TenantId(2), zip))).await;

        assert!(loaded.iter().all(Result::is_ok));
        drop(loaded);
        // Once it has filled its share, it replaces its own code.
        for number in 100..120 {
            cache.get(TenantId(2), worker.store.upload(&number.to_string())).await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn tenants_with_little_code_hardly_lower_the_share_that_others_runs_cannot_take() {
    with_worker(async |worker| {
        let (cache, mut hoard) = (worker.start(4_000_000), Vec::new());
        let upload = |tag: &str, bytes| worker.store.upload(&format!("{tag}{}", " ".repeat(bytes)));
        for small in (10..30).map(TenantId) {
            cache.get(small, worker.store.upload("small")).await.unwrap();
        }
        let warm = cache.get(TenantId(2), upload("warm", 240_000)).await.unwrap();
        while let Ok(code) = cache.get(TENANT, upload(&hoard.len().to_string(), 100_000)).await {
            hoard.push(code);
            warm.note_run();
            assert!(hoard.len() <= 80, "it has more than twice the cache");
        }

        for tag in ["1", "2", "3", "4"] {
            warm.note_run();
            cache.get(TenantId(2), upload(tag, 400_000)).await.unwrap();
        }

        assert!(!warm.is_recalled());
    })
    .await;
}

#[tokio::test]
async fn empty_files_leave_inodes_for_a_neighbour_on_a_disk_that_has_few() {
    with_worker(async |worker| {
        let (mut cache, disk_inodes) = (worker.start(ROOMY), 400);
        Rc::get_mut(&mut cache).unwrap().disk_inodes = disk_inodes;
        let idle = idle_sandboxes(&cache);
        for number in 0..10 {
            let code = worker.store.upload_with_empty_files(&number.to_string(), 50);
            let code = cache.get(TENANT, code).await.unwrap();
            idle.borrow_mut().push(code);
        }

        let theirs = cache.get(TenantId(2), worker.store.upload_with_empty_files("checkout", 50)).await;

        let idle = idle.borrow();
        let kept = idle.iter().filter(|code| !code.is_recalled()).chain([theirs.as_ref().unwrap()]);
        let files: usize = kept.map(|code| fs::read_dir(code.path()).unwrap().count()).sum();
        assert!(files as u64 <= disk_inodes / 2, "{files} files are kept");
    })
    .await;
}

/// Each zip of a hundred files counts for 40% of its cache.
fn start_with_little_memory(worker: &Worker) -> Rc<Cache<Rc<Store>>> {
    Cache::open(worker.disk.path().into(), 10 * ROOMY, 1 << 20, 1, worker.store.clone()).unwrap()
}

#[tokio::test]
async fn loads_of_more_files_than_fit_at_once_take_turns() {
    with_worker(async |worker| {
        let cache = start_with_little_memory(&worker);
        let zips = ["1", "2", "3", "4"].map(|content| worker.store.upload_with_empty_files(content, 1000));

        let loaded = join_all(zips.map(async |zip| cache.get(TENANT, zip).await.map(drop))).await;

        assert_eq!(loaded, [Ok(()); 4]);
    })
    .await;
}

#[tokio::test]
async fn a_load_waits_for_files_that_are_slow_to_be_removed() {
    with_worker(async |worker| {
        let cache = worker.start(1_000_000);
        let [old, new] = [0, 1].map(|number| worker.store.upload_padded(number, 950_000));
        let removal = cache.get(TENANT, old).await.unwrap().files.clone();
        cache.forget_unused();
        let_time_pass(Duration::from_secs(10)).await;

        let mut load = Box::pin(cache.get(TENANT, new));
        tokio::select! {
            biased;
            () = cache.until_disk_is_needed() => drop(removal),
            loaded = &mut load => panic!("it did not wait: {loaded:?}"),
        }

        assert!(load.await.is_ok());
    })
    .await;
}

#[tokio::test]
async fn standby_templates_of_more_files_than_fit_do_not_evict_one_another() {
    with_worker(async |worker| {
        let cache = start_with_little_memory(&worker);
        let zips = ["1", "2"].map(|content| worker.store.upload_with_empty_files(content, 100));
        let _templates = join_all(zips.map(|zip| cache.get(TENANT, zip))).await;
        let_time_pass(IN_USE_FOR).await;

        assert!(cache.is_short_of_room_for_standby());
    })
    .await;
}

#[test]
fn a_number_of_inodes_that_is_below_the_free_ones_is_no_limit() {
    assert_eq!(fixed_inodes(1000, 1_000_000), 0);
    assert_eq!(fixed_inodes(1000, 1000), 1000);
}

#[tokio::test]
async fn a_refusal_for_lack_of_inodes_says_so() {
    with_worker(async |worker| {
        let (mut cache, code) = (worker.start(ROOMY), worker.store.upload("checkout"));
        Rc::get_mut(&mut cache).unwrap().disk_inodes = 400;
        assert!(cache.get(STALLED, code).now_or_never().is_none());
        let refusal = |bytes, inodes| {
            cache.reserve(Name::new(STALLED, EncryptedBlob::of(code)), bytes, inodes).unwrap_err().to_string()
        };

        assert!(refusal(1000, 300).contains("inodes"));
        assert!(refusal(2 * ROOMY, 1).contains("code_cache_mb"));
    })
    .await;
}

/// The sizes of all files under `folder`, which may be vanishing.
fn bytes_in(folder: &Path) -> u64 {
    let size = |file: fs::DirEntry| match file.metadata() {
        Ok(metadata) if metadata.is_dir() => bytes_in(&file.path()),
        metadata => metadata.map_or(0, |metadata| metadata.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Loads code and starts a run in it until it is refused.
async fn hoard(worker: &Worker, cache: &Rc<Cache<Rc<Store>>>, tenant: TenantId) -> Vec<(Run, Rc<Unpacked>)> {
    let mut hoard = Vec::new();
    while let Ok(code) = cache.get(tenant, worker.store.upload_padded(hoard.len(), 100_000)).await {
        hoard.push((code.note_run(), code));
    }
    hoard
}

/// Idle sandboxes, which go as a worker's do when their code is recalled and a load waits for them.
fn idle_sandboxes(cache: &Rc<Cache<Rc<Store>>>) -> Rc<RefCell<Vec<Rc<Unpacked>>>> {
    let (cache, idle) = (cache.clone(), Rc::<RefCell<Vec<Rc<Unpacked>>>>::default());
    let swept = idle.clone();
    spawn_local(async move {
        loop {
            cache.until_disk_is_needed().await;
            swept.borrow_mut().retain(|code| !code.is_recalled());
        }
    });
    idle
}

#[tokio::test]
async fn the_runs_of_several_hogs_stay_within_twice_the_cache_and_leave_room_for_a_neighbour() {
    with_worker(async |worker| {
        let (cache, mut hoards) = (worker.start(10_000_000), Vec::new());
        for hog in (10..14).map(TenantId) {
            hoards.push(hoard(&worker, &cache, hog).await);
            assert!(bytes_in(&cache.root) <= 20_000_000);
        }

        let idle = idle_sandboxes(&cache);
        for number in 0..20 {
            let code = cache.get(TENANT, worker.store.upload_padded(number, 100_000)).await.unwrap();
            idle.borrow_mut().push(code);
            assert!(bytes_in(&cache.root) <= 20_000_000);
        }
    })
    .await;
}

/// journal/bugs/several_hogs_leave_little_disk.md
#[tokio::test]
#[should_panic = "it is within its share: NoRoom"]
async fn known_issue_a_newcomer_gets_its_share_beside_three_hogs() {
    with_worker(async |worker| {
        let (cache, mut hoards) = (worker.start(4_000_000), Vec::new());
        for hog in (10..13).map(TenantId) {
            hoards.push(hoard(&worker, &cache, hog).await);
        }

        cache.get(TENANT, worker.store.upload_padded(0, 990_000)).await.expect("it is within its share");
    })
    .await;
}

#[tokio::test]
async fn idle_code_makes_way_for_a_burst_of_newcomers_beside_a_hog() {
    with_worker(async |worker| {
        let cache = worker.start(4_000_000);
        let _hoard = hoard(&worker, &cache, TENANT).await;
        let (idle, code) = (idle_sandboxes(&cache), worker.store.upload_padded(0, 100_000));

        for burst in 1..10 {
            let tenants = (0..10).map(|number| TenantId(burst * 10 + number));
            let loaded = join_all(tenants.map(|tenant| cache.get(tenant, code))).await;
            idle.borrow_mut().extend(loaded.into_iter().map(Result::unwrap));
            assert!(bytes_in(&cache.root) <= 8_000_000);
        }
    })
    .await;
}

#[tokio::test]
async fn a_function_that_nearly_fills_the_cache_can_be_replaced_again_and_again() {
    with_worker(async |worker| {
        let cache = worker.start(1_000_000);
        let idle = idle_sandboxes(&cache);

        for number in 0..5 {
            let code = worker.store.upload_padded(number, 950_000);
            let code = cache.get(TENANT, code).await.unwrap();
            idle.borrow_mut().push(code);
            assert!(bytes_in(&cache.root) <= 2_000_000);
        }
    })
    .await;
}

#[tokio::test]
async fn a_zip_that_has_no_room_is_not_fetched() {
    with_worker(async |worker| {
        let cache = worker.start(1_000_000);
        let _hoard = hoard(&worker, &cache, TENANT).await;
        let large = Code { zip_bytes: 500_000, ..worker.store.upload("large") };
        let fetches = worker.store.fetches.get();

        assert_eq!(cache.get(TENANT, large).await.unwrap_err(), Refusal::NoRoom);

        assert_eq!(worker.store.fetches.get(), fetches);
    })
    .await;
}

/// Each part is one byte of a compressed stream of no steps, but claims to be of the largest size.
fn slow_image(store: &Store, tenant: TenantId, number: usize, disk_bytes: u64) -> Version {
    const EMPTY_ZSTD_FRAME: [u8; 9] = [0x28, 0xb5, 0x2f, 0xfd, 0x20, 0, 1, 0, 0];
    let zip_bytes = image::container::MAX_PART_BYTES as u64;
    let parts = EMPTY_ZSTD_FRAME.map(|byte| {
        let part = Code { zip_bytes, ..encrypted::describe(&[byte], []) };
        store.zips.borrow_mut().insert(part, vec![byte].into());
        part
    });
    let code = Code { zip_bytes: zip_bytes * parts.len() as u64, ..store.upload_padded(number, 0) };
    let mut version = Version { tenant, code, ..Version::default() };
    Arc::make_mut(version.container.get_or_insert_default()).image =
        Some(ContainerImage { parts: parts.into(), disk_bytes, ..ContainerImage::default() });
    version
}

#[tokio::test]
async fn images_that_fill_the_cache_while_they_load_leave_neighbours_their_shares() {
    for count in [1, 3] {
        with_worker(async |worker| {
            let cache = worker.start(3_000_000);
            for tenant in 0..count {
                let image = slow_image(&worker.store, TenantId(100 + tenant), 0, 3_000_000 / count);
                assert!(cache.get_image(&image).now_or_never().is_none());
            }
            while cache.used_bytes.get() < 3_000_000 {
                yield_now().await;
            }

            let code = worker.store.upload_padded(1, 400_000);
            let first = cache.get(TENANT, code).await.unwrap();
            cache.get(TenantId(2), code).await.unwrap();

            assert!(!first.is_recalled());
        })
        .await;
    }
}

#[tokio::test]
async fn a_zip_waits_for_a_part_of_each_loading_image_and_not_for_a_whole_one() {
    with_worker(async |worker| {
        let (cache, store) = (worker.start(ROOMY), &worker.store);
        let images =
            Vec::from_iter((0..24).map(|it| slow_image(store, TenantId(100 + it as u64 / 2), it, 1)));
        let mut loads = Box::pin(join_all(images.iter().map(|image| cache.get_image(image))));
        assert!(timeout(Duration::from_millis(50), &mut loads).await.is_err());

        store.parts_to_serve.send_replace(2 * images.len());
        let admitted = timeout(Duration::from_secs(30), cache.loading.enter(TENANT, 20 << 20)).await;
        drop(admitted.expect("the images have made way"));

        store.parts_to_serve.send_replace(usize::MAX);
        assert!(loads.await.iter().all(|image| image.as_ref().unwrap().path().join("tmp").is_dir()));
    })
    .await;
}

#[tokio::test]
async fn a_small_image_does_not_wait_for_other_tenants_large_ones() {
    with_worker(async |worker| {
        let store = &worker.store;
        let cache = Cache::open(worker.disk.path().into(), 1 << 40, 512 << 20, 1, store.clone()).unwrap();
        let large = (0..20).map(|tenant| cache.loading.enter_image(TenantId(100 + tenant), 10 << 30));
        let _places = Vec::from_iter(large.map(FutureExt::now_or_never));

        store.parts_to_serve.send_replace(usize::MAX);
        let small = slow_image(store, TENANT, 0, 1 << 20);
        timeout(Duration::from_secs(30), cache.get_image(&small)).await.expect("it has a place").unwrap();
    })
    .await;
}
