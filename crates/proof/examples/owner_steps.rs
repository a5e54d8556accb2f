//! Times each kind of an owner's steps, with no I/O: 300 full hosts, 4,000 tenants with the lab's skew, and 100,000
//! leases a second of simulated time. Run it with `cargo run --release -p proof --example owner_steps`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lease::{CallerId, Effect, Placement, PlacementConfig, Time};
use model::*;
use protocol::*;
use scheduler::{Scheduler, SchedulerConfig, WorkerEffect};

const PARTITION: PartitionId = PartitionId(0);
const INCARNATION: Incarnation = Incarnation(u64::MAX);
const TENANTS: usize = 4000;
const WORKERS: usize = 50;
const MEAN_RUN_MS: f64 = 300.0;
const MAX_RUN_MS: usize = 5000;

fn main() {
    let mut rig = Rig::new();
    rig.run(5000, |_| Vec::new());
    rig.deploy();
    rig.run(2000, |_| Vec::new());
    rig.run(TENANTS, |ms| vec![ms; 30]);
    rig.run(12_000, |_| Vec::new());

    let rows = include_str!("../../lab/traces/azure2019.csv").lines().skip(1);
    let weights = rows.map(|row| row.split(',').next().unwrap().parse::<f64>().unwrap().max(1.0));
    let add_up = |sum: &mut f64, weight| {
        *sum += weight;
        Some(*sum)
    };
    let sums: Vec<f64> = weights.cycle().take(TENANTS).scan(0.0, add_up).collect();
    let tenant_at = |share: f64| sums.partition_point(|&sum| sum < share * sums[TENANTS - 1]);
    let draw = |count: usize| (0..count).map(|_| tenant_at(fastrand::f64())).collect::<Vec<_>>();

    rig.times.clear();
    rig.run(4000, |ms| draw(ms / 40));
    rig.report("Rising to 100,000 a second");
    rig.run(10_000, |_| draw(100));
    rig.times.clear();
    for second in 0..10 {
        rig.lower_limit(second);
        rig.step("status", |it, now, _| drop(it.status(now)));
        rig.run(1000, |_| draw(100));
    }
    rig.step("a caller's link breaks", |it, now, out| it.callers_lost(&[CallerId(0)], now, out));
    rig.run(100, |_| draw(100));
    rig.report("Steady");

    for (caller, worker) in (0..128).flat_map(|caller| (0..WORKERS as u8 / 3).map(move |it| (caller, it))) {
        let complaint = Request::Reach { worker: ([10, 0, 0, worker], 7000).into(), reachable: false };
        rig.step("complaint", |it, now, out| it.request(CallerId(caller), complaint, now, out));
    }
    rig.run(3000, |_| draw(100));
    rig.report("While callers can't reach a third of the workers");
}

struct Rig {
    ms: usize,
    catalog: Catalog,
    placement: Placement,
    /// They only send heartbeats, and never see a lease.
    workers: Vec<Scheduler>,
    /// What hosts will say, by millisecond, round and round.
    agenda: Vec<Vec<FromHost>>,
    times: BTreeMap<&'static str, Vec<Duration>>,
    effects: Vec<Effect>,
    tenants: Vec<TenantId>,
}

impl Rig {
    fn new() -> Self {
        fastrand::seed(1);
        let (now, keep_alive) = (Time(1_000_000_000), Duration::from_secs(600));
        let config = PlacementConfig {
            machine: None,
            id: PlacementId(0),
            bid: 1,
            placements: 1,
            partitions: 1,
            keep_alive,
        };
        let worker = |index: u8| SchedulerConfig {
            address: ([10, 0, 0, index], 7000).into(),
            zone: None,
            incarnation: INCARNATION,
            hosts: (index.into()..300).step_by(WORKERS).map(HostId).collect(),
            seats_per_host: 400,
            start_permits: 100,
            cloned_languages: Vec::new(),
        };
        Self {
            ms: 0,
            catalog: Catalog::default(),
            placement: Placement::new(config, Arc::default(), now),
            workers: (0..WORKERS as u8).map(|index| Scheduler::new(worker(index), now)).collect(),
            agenda: vec![Vec::new(); MAX_RUN_MS + 1],
            times: BTreeMap::new(),
            effects: Vec::new(),
            tenants: (0..TENANTS).map(|_| TenantId(fastrand::u64(1..999_999_999_999))).collect(),
        }
    }

    fn deploy(&mut self) {
        for &id in &self.tenants {
            let version =
                Version { id: VersionId(fastrand::u64(..)), tenant: id, timeout_s: 10, ..Version::default() };
            let (name, latest) = ("checkout".to_owned(), Arc::new(version));
            let function = Function {
                id: FunctionId(fastrand::u64(..)),
                name: name.clone(),
                latest,
                ..Function::default()
            };
            let tenant = Tenant { id, concurrency: 50_000, ..Tenant::default() };
            let functions = [(name, Arc::new(function))].into();
            self.catalog.accounts.insert(id, Arc::new(Account { tenant, functions, ..Account::default() }));
        }
        self.commit();
    }

    fn lower_limit(&mut self, tenant: usize) {
        Arc::make_mut(&mut self.catalog.accounts[&self.tenants[tenant]]).tenant.concurrency -= 1;
        self.commit();
    }

    /// `arrivals` lists the tenants that invoke in a millisecond.
    fn run(&mut self, ms: usize, arrivals: impl Fn(usize) -> Vec<usize>) {
        for elapsed in 0..ms {
            self.ms += 1;
            let now = self.now();
            for index in (self.ms % 25..WORKERS).step_by(25) {
                self.at_worker(index, |it, out| it.tick(Duration::ZERO, now, out));
            }
            for news in std::mem::take(&mut self.agenda[self.ms % (MAX_RUN_MS + 1)]) {
                self.step("release", |it, now, out| it.hear(PARTITION, news, now, out));
            }
            for tenant in arrivals(elapsed) {
                let target =
                    Target { tenant: self.tenants[tenant], function: "checkout".into(), qualifier: None };
                let (pass, seed, caller) =
                    (AuthContext::default(), fastrand::u32(..), CallerId(fastrand::u32(..128)));
                let request = Request::Acquire(
                    PARTITION,
                    Acquire { ticket: 0, target, pass, seed, refused_by: Vec::new(), is_patient: false },
                );
                self.step("warm grant", |it, now, out| it.request(caller, request, now, out));
            }
            let mut is_ticking = self.ms.is_multiple_of(10);
            while is_ticking {
                self.step("part of a tick", |it, now, out| {
                    is_ticking = it.tick_partition(PARTITION, now, out)
                });
            }
        }
    }

    fn now(&self) -> Time {
        Time(1_000_000_000 + 1000 * self.ms as u64)
    }

    fn step(&mut self, name: &'static str, step: impl FnOnce(&mut Placement, Time, &mut Vec<Effect>)) {
        let (mut effects, now) = (std::mem::take(&mut self.effects), self.now());
        let began = Instant::now();
        step(&mut self.placement, now, &mut effects);
        self.carry_out(name, began.elapsed(), effects);
    }

    fn carry_out(&mut self, mut name: &'static str, took: Duration, mut effects: Vec<Effect>) {
        let now = self.now();
        for effect in effects.drain(..) {
            match effect {
                Effect::Respond(_, Response::Granted(_, _, Grant { lease, start, .. })) => {
                    name = if start.is_some() && name == "warm grant" { "grant that starts" } else { name };
                    let ms = -MEAN_RUN_MS * fastrand::f64().ln();
                    self.free_after(ms as usize, lease.host, lease.seat, lease.serial, lease.version);
                }
                Effect::Respond(..) => name = "denied or held",
                Effect::ToHost(ToHost {
                    host,
                    order: HostCommand::Prewarm { seat, serial, version, .. },
                    ..
                }) => {
                    name = if name == "warm grant" { "grant that starts" } else { name };
                    self.free_after(10, host, seat, serial, version.id)
                }
                Effect::ToHost(
                    order @ ToHost { order: HostCommand::Fence { .. } | HostCommand::Ack { .. }, .. },
                ) => self.at_worker(order.host.0 as usize % WORKERS, |it, out| {
                    it.handle(PlacementId(0), order, now, out)
                }),
                Effect::Write(_, write) => {
                    let revision = Revision(self.catalog.revision.0 + 1);
                    self.catalog
                        .cells
                        .insert(PARTITION, Arc::new(StoredPartition { cell: write.cell, revision }));
                    for (tenant, record) in write.allowances {
                        self.catalog.allowances =
                            self.catalog.allowances.alter(|_| record.map(Arc::new), tenant);
                    }
                    self.commit();
                }
                Effect::Confirm(_, at) => {
                    self.placement.confirmed(PARTITION, at, self.catalog.cell(PARTITION).cell.epoch)
                }
                _ => {}
            }
        }
        self.effects = effects;
        self.times.entry(name).or_default().push(took);
    }

    fn free_after(&mut self, ms: usize, host: HostId, seat: SeatNumber, serial: Serial, version: VersionId) {
        let news = HostEvent::Free { seat, serial, holds: Holding::Idle { version, for_us: 0 } };
        let message = FromHost {
            host,
            incarnation: INCARNATION,
            partition: Some(PARTITION),
            epoch: Some(Epoch(1)),
            news,
        };
        self.agenda[(self.ms + ms.clamp(1, MAX_RUN_MS)) % (MAX_RUN_MS + 1)].push(message);
    }

    fn commit(&mut self) {
        self.catalog.revision.0 += 1;
        let catalog = Arc::new(self.catalog.clone());
        self.step("new catalog", |it, now, out| it.observe(catalog, now, out));
    }

    fn at_worker(&mut self, index: usize, step: impl FnOnce(&mut Scheduler, &mut Vec<WorkerEffect>)) {
        let mut effects = Vec::new();
        step(&mut self.workers[index], &mut effects);
        for effect in effects {
            if let WorkerEffect::Send(_, news) | WorkerEffect::Broadcast(news) = effect {
                self.step("heartbeat", |it, now, out| it.hear(PARTITION, news, now, out));
            }
        }
    }

    fn report(&mut self, title: &str) {
        println!("{title}: count; p50, mean, p99 and longest in ns; how many took over 20 µs, and their ms");
        for (name, mut times) in std::mem::take(&mut self.times) {
            times.sort_unstable();
            let (count, mean) =
                (times.len(), times.iter().sum::<Duration>().as_nanos() / times.len() as u128);
            let [p50, p99, longest] =
                [count / 2, count * 99 / 100, count - 1].map(|rank| times[rank].as_nanos());
            let long = &times[times.partition_point(|time| time.as_micros() < 20)..];
            let (many, ms) = (long.len(), long.iter().sum::<Duration>().as_millis());
            println!("  {name:23}{count:8}{p50:8}{mean:8}{p99:8}{longest:9}{many:7}{ms:6}");
        }
    }
}
