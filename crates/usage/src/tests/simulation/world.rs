//! The simulated nodes, and how each fault is done to them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use bucket::Bucket;
use catalog::seal::{Seal, create_seal_key};
use model::*;
use rand::prelude::*;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet, spawn_local};
use tokio::time::{Instant, sleep};
use wire::{Purpose, Receiver, Sender, link_over};

use super::Fault;
use super::network::Network;
use super::record::{Disk, Injected, Outcome, Record, Run};
use crate::environment::Environment;
use crate::receiving::{ControlEnvironment, Peer, Receiving};
use crate::recorder::Counted;
use crate::replicator::{Distance, Replicator};
use crate::row::{Resolution, Row, Series, Shard};
use crate::store::Store;
use crate::tests::START;
use crate::tuning::{LINK_LIMITS, OVERDUE_AFTER_S};
use crate::{Counts, compaction, luck, reporter, spool};

pub const WORKERS: usize = 2;
pub const CONTROLS: usize = 2;
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
pub const MAX_DISK_DELAY: Duration = Duration::from_millis(20);
/// Each is in a shard of its own.
const TENANTS: [TenantId; 2] = [TenantId(32), TenantId(33)];
/// The faults then span the start of a minute.
const FIRST_SECOND: u64 = START + 35;
/// A function has so many runs, each with three bits of its `megabyte_ms`.
const RUNS_PER_FUNCTION: usize = 20;
const PROOF: LogId = LogId(7);

pub struct World {
    began: Instant,
    folder: tempfile::TempDir,
    bucket: Bucket,
    weather: Arc<Mutex<Weather>>,
    network: Rc<Network>,
    controls: RefCell<[Option<Control>; CONTROLS]>,
    workers: RefCell<[Option<Life>; WORKERS]>,
    record: RefCell<Record>,
    disk_copied_at: [Cell<Option<Duration>>; WORKERS],
    has_runs: Cell<bool>,
}

/// How the bucket behaves.
struct Weather {
    down_until: Instant,
    flaky_until: Instant,
    calls: Vec<(Instant, String)>,
}

struct Control {
    receiving: Receiving<Arc<Catalog>>,
    /// They end when it is dropped.
    tasks: JoinSet<()>,
    /// A dead node's calls to the bucket have no effect.
    is_dead: Arc<AtomicBool>,
}

struct Life {
    task: JoinHandle<()>,
    stop: oneshot::Sender<()>,
    node: Rc<WorkerNode>,
}

struct WorkerNode {
    world: Rc<World>,
    number: usize,
    began: Duration,
    counts: RefCell<Vec<Counted>>,
}

impl World {
    pub fn start() -> Rc<Self> {
        // The workers sync their files twenty times in each simulated second.
        let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        create_seal_key(folder.path()).unwrap();
        let began = Instant::now();
        let weather = Weather { down_until: began, flaky_until: began, calls: Vec::new() };
        let world = Rc::new(Self {
            began,
            folder,
            bucket: Bucket::in_memory(),
            weather: Arc::new(Mutex::new(weather)),
            network: Rc::default(),
            controls: RefCell::default(),
            workers: RefCell::default(),
            record: RefCell::default(),
            disk_copied_at: Default::default(),
            has_runs: Cell::new(true),
        });
        (0..CONTROLS).for_each(|number| world.start_control(number));
        for number in 0..WORKERS {
            world.start_worker(number);
            spawn_local(world.clone().keep_running(number));
        }
        world
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// A node that is down is left alone. One that is stopped or killed starts again after `length`.
    pub fn inject(self: &Rc<Self>, fault: Fault, worker: usize, control: usize, length: Duration) {
        let (world, end) = (self.clone(), Instant::now() + length);
        match fault {
            Fault::BucketDown => self.weather.lock().unwrap().down_until = end,
            Fault::BucketFlaky => self.weather.lock().unwrap().flaky_until = end,
            Fault::Cut => self.network.cut(worker, control, length),
            Fault::Reset => self.network.reset(worker),
            Fault::ControlKilled => {
                let Some(node) = self.controls.borrow_mut()[control].take() else { return };
                node.is_dead.store(true, Ordering::Relaxed);
                spawn_local(async move {
                    sleep(length).await;
                    world.start_control(control);
                });
            }
            Fault::WorkerStopped | Fault::WorkerKilled(_) => {
                let Some(life) = self.workers.borrow_mut()[worker].take() else { return };
                spawn_local(async move {
                    world.end_life(life, fault, length).await;
                    sleep(length).await;
                    world.start_worker(worker);
                });
            }
        }
        self.record.borrow_mut().faults.push(Injected {
            fault,
            worker,
            during: self.now()..self.now() + length,
        });
    }

    async fn end_life(&self, Life { task, stop, node }: Life, fault: Fault, length: Duration) {
        let (disk, earlier) = (self.disk(node.number), self.disk(node.number).with_extension("earlier"));
        let Fault::WorkerKilled(next_disk) = fault else {
            drop(stop);
            return task.await.unwrap();
        };
        task.abort();
        _ = task.await;
        if next_disk != Disk::Kept {
            // A machine that has gone closes no connection.
            (0..CONTROLS).for_each(|control| self.network.cut(node.number, control, length));
            fs::remove_dir_all(&disk).unwrap();
        }
        if let (Disk::Old, Some(copied)) = (next_disk, self.disk_copied_at[node.number].get()) {
            self.record.borrow_mut().disk_copies.push((node.number, copied));
            copy_folder(&earlier, &disk);
        }
    }

    fn disk(&self, worker: usize) -> PathBuf {
        self.folder.path().join(format!("worker-{worker}"))
    }

    fn store(&self, bucket: Bucket) -> Arc<Store> {
        let began = self.began;
        let clock = Box::new(move || FIRST_SECOND + began.elapsed().as_secs());
        Store::new(bucket, Seal::load(self.folder.path()).unwrap(), clock)
    }

    fn start_control(&self, number: usize) {
        let (weather, is_dead) = (self.weather.clone(), Arc::new(AtomicBool::new(false)));
        let (has_died, luck) = (is_dead.clone(), Mutex::new(luck::rng()));
        let bucket = self.bucket.clone().with_faults(move |operation| {
            use bucket::faults::Fault;
            let (weather, luck, now) =
                (&mut *weather.lock().unwrap(), &mut *luck.lock().unwrap(), Instant::now());
            weather.calls.push((now, operation.into()));
            let longest_ms = if operation == "put" { 600 } else { 20 };
            let sound = Fault::Latency(Duration::from_millis(luck.random_range(0..longest_ms)));
            Some(if has_died.load(Ordering::Relaxed) || now < weather.down_until {
                Fault::Refuse
            } else if now < weather.flaky_until && luck.random() {
                *Fault::ALL.choose(luck).unwrap()
            } else {
                sound
            })
        });
        let account = |id| {
            (
                id,
                Arc::new(Account {
                    tenant: Tenant { id, log: PROOF, ..Tenant::default() },
                    ..Account::default()
                }),
            )
        };
        let catalog =
            Arc::new(Catalog { accounts: TENANTS.map(account).into_iter().collect(), ..Catalog::default() });
        let (store, mut tasks) = (self.store(bucket), JoinSet::new());
        tasks.spawn_local(compaction::keep_compacting(store.clone(), number, CONTROLS));
        let receiving =
            Receiving::start(store, catalog, &self.folder.path().join(format!("control-{number}")));
        tasks.spawn_local(receiving.clone().store_inherited_orphans());
        self.controls.borrow_mut()[number] = Some(Control { receiving, tasks, is_dead });
    }

    fn start_worker(self: &Rc<Self>, number: usize) {
        let (disk, (stop, stopping)) = (self.disk(number), oneshot::channel());
        fs::create_dir_all(&disk).unwrap();
        let node = Rc::new(WorkerNode {
            world: self.clone(),
            number,
            began: self.now(),
            counts: RefCell::default(),
        });
        let controls =
            Vec::from_iter((0..CONTROLS as u16).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let replicator = Replicator::new(controls.iter().map(|it| (Distance::OtherMachine, *it)).collect());
        let environment = node.clone();
        let task = spawn_local(async move {
            reporter::report(&*environment, &disk, controls, Some(replicator), stopping).await
        });
        self.workers.borrow_mut()[number] = Some(Life { task, stop, node });
    }

    /// Runs come in bursts. Now and then it also copies the disk, to have an old one.
    async fn keep_running(self: Rc<Self>, worker: usize) {
        let mut luck = luck::rng();
        while self.has_runs.get() {
            if let Some(life) = &self.workers.borrow()[worker] {
                let (tenant, runs) =
                    (*TENANTS.choose(&mut luck).unwrap(), &mut self.record.borrow_mut().runs);
                let (series, shift) = series_of(tenant, runs.len());
                let counts = Counts { invocations: 1, megabyte_ms: 1 << shift, ..Counts::default() };
                let row = Row { series, time: minute_of(self.now()), counts, ..Row::default() };
                life.node.counts.borrow_mut().push((row, Some(PROOF)));
                runs.push(Run { at: self.now(), worker, life: life.node.began, tenant });
                if luck.random_bool(0.02) {
                    copy_folder(&self.disk(worker), &self.disk(worker).with_extension("earlier"));
                    self.disk_copied_at[worker].set(Some(self.now()));
                }
            }
            let longest_ms = if luck.random_bool(0.9) { 80 } else { 2000 };
            sleep(Duration::from_millis(luck.random_range(1..longest_ms))).await;
        }
    }

    pub fn end_runs(&self) {
        self.has_runs.set(false);
    }

    pub async fn stop_and_read(&self) -> Outcome {
        for life in self.workers.take() {
            self.end_life(
                life.expect("every worker has started again"),
                Fault::WorkerStopped,
                Duration::ZERO,
            )
            .await;
        }
        sleep(Duration::from_secs(5)).await;
        drop(self.controls.take());
        sleep(Duration::from_secs(60 + OVERDUE_AFTER_S)).await;

        let bucket =
            self.bucket.clone().with_faults(|_| Some(bucket::faults::Fault::Latency(Duration::ZERO)));
        let (reader, mut record) = (self.store(bucket), self.record.take());
        let (mut sums, mut has_gap) = (BTreeMap::new(), BTreeMap::new());
        for tenant in TENANTS {
            sums.extend(reader.series(tenant, START..START + 600).await.unwrap());
            for minute in [START, START + 60] {
                let gaps = reader.gaps(vec![Shard::of(tenant)], minute..minute + 60).await.unwrap();
                has_gap.insert((tenant, minute), !gaps.is_empty());
            }
        }
        let count = |(number, run): (usize, &Run)| {
            let (series, shift) = series_of(run.tenant, number);
            (
                sums.get(&series).map_or(0, |sum| sum.megabyte_ms >> shift & 7),
                has_gap[&(run.tenant, minute_of(run.at))],
            )
        };
        let counts = record.runs.iter().enumerate().map(count).collect();
        let calls = std::mem::take(&mut self.weather.lock().unwrap().calls);
        record.bucket_calls = calls.into_iter().map(|(at, operation)| (at - self.began, operation)).collect();
        Outcome { record, counts }
    }
}

/// With the place of that run's bits.
fn series_of(tenant: TenantId, run: usize) -> (Series, usize) {
    let function = format!("f{}", run / RUNS_PER_FUNCTION).into();
    let series = Series { tenant, function, qualifier: None, version: Some(VersionNumber::Latest) };
    (series, 3 * (run % RUNS_PER_FUNCTION))
}

fn minute_of(time: Duration) -> u64 {
    Resolution::Minute.floor(FIRST_SECOND + time.as_secs())
}

fn copy_folder(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

impl ControlEnvironment for Arc<Catalog> {
    fn catalog(&self) -> Arc<Catalog> {
        self.clone()
    }

    async fn newest_catalog(&self) -> anyhow::Result<Arc<Catalog>> {
        Ok(self.clone())
    }

    async fn on_disk<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        sleep(luck::rng().random_range(Duration::ZERO..MAX_DISK_DELAY)).await;
        work()
    }
}

impl Environment for WorkerNode {
    fn unix_ms(&self) -> u64 {
        1000 * FIRST_SECOND + self.world.now().as_millis() as u64
    }

    fn cluster_version(&self) -> ProtocolVersion {
        Release::current().protocol
    }

    fn take_counts(&self) -> Vec<Counted> {
        self.counts.take()
    }

    async fn dial<Out: LinkMessage, In: LinkMessage>(
        &self,
        address: SocketAddr,
        purpose: Purpose,
    ) -> io::Result<(Sender<Out>, Receiver<In>)> {
        let (World { network, controls, .. }, number) = (&*self.world, usize::from(address.port()));
        if network.cut_until(self.number, number).is_some() {
            sleep(DIAL_TIMEOUT).await;
            return Err(io::ErrorKind::TimedOut.into());
        }
        let control = &mut controls.borrow_mut()[number];
        let control = control.as_mut().ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((ours, theirs), version) = (network.connect(self.number, number), self.cluster_version());
        let peer = Peer { role: Role::Worker, name: format!("worker-{}", self.number) };
        let receiving = control.receiving.clone();
        control.tasks.spawn_local(async move {
            match purpose {
                Purpose::UsageReplica => {
                    receiving.keep_replica(&peer, link_over(theirs, version, LINK_LIMITS)).await
                }
                _ => receiving.take_shipments(&peer, link_over(theirs, version, LINK_LIMITS)).await,
            }
        });
        Ok(link_over(ours, version, LINK_LIMITS))
    }

    async fn write_snapshot(&self, path: PathBuf, contents: Option<Vec<u8>>) -> anyhow::Result<()> {
        sleep(luck::rng().random_range(Duration::ZERO..MAX_DISK_DELAY)).await;
        spool::write_snapshot(&path, contents)
    }
}
