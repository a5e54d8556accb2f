//! A seeded model of one worker: the real scheduler and CPU controller, over cores that tenants share equally.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use controller::{CpuController, CpuSample};
use lease::Time;
use lease::time::{HEARTBEAT, LEASE_SLACK};
use model::*;
use protocol::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use scheduler::*;

const HOST: HostId = HostId(0);
const SEATS: u16 = 2500;
const STEP: Duration = Duration::from_millis(1);
const BOOT: Time = Time(1_000_000_000);
const START_CPU_S: f64 = 0.02;

/// In seconds.
#[derive(Clone, Copy, Debug)]
pub struct Handler {
    pub sleeps_first: f64,
    pub computes: f64,
    pub sleeps_last: f64,
    pub threads: u32,
    /// Each run's CPU time is drawn from an exponential distribution.
    pub varies: bool,
}

pub fn computing(computes: f64) -> Handler {
    Handler { sleeps_first: 0.0, computes, sleeps_last: 0.0, threads: 1, varies: false }
}

pub fn sleeping(seconds: f64) -> Handler {
    Handler { sleeps_last: seconds, ..computing(0.001) }
}

/// Poisson arrivals.
#[derive(Clone, Debug)]
pub struct Traffic {
    pub version: Arc<Version>,
    pub handler: Handler,
    pub per_s: f64,
    pub during: Range<f64>,
    pub is_event: bool,
}

pub fn function(tenant: u64, id: u64, timeout_s: u32) -> Arc<Version> {
    let (id, tenant) = (VersionId(id), TenantId(tenant));
    let version = Version { id, tenant, timeout_s, memory_mb: 10_240, ..Version::default() };
    Arc::new(Version { runtime: Runtime::PROVIDED, ..version })
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    Served,
    Refused,
    TimedOut,
}

#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub version: VersionId,
    pub sent: f64,
    pub ended: f64,
    /// Beyond what its handler takes on an idle machine.
    pub wait: f64,
    pub cpu: f64,
    pub end: End,
}

struct Invoke {
    run: Run,
    tenant: TenantId,
    sent: Time,
    deadline: Time,
    asked: Handler,
    left: Handler,
    sandbox: Option<SandboxId>,
}

pub struct Machine {
    pub records: Vec<Record>,
    pub sandboxes_started: usize,
    /// What the cores deliver, all together.
    pub speed: f64,
    cores: f64,
    now: Time,
    rng: StdRng,
    scheduler: Scheduler,
    controller: CpuController,
    quotas: BTreeMap<TenantId, f64>,
    used_in_round: BTreeMap<TenantId, f64>,
    next_sampling: Time,
    serial: u64,
    invokes: BTreeMap<SeatNumber, Invoke>,
    /// With the CPU that each still needs.
    starts: BTreeMap<SandboxId, (TenantId, f64)>,
    cpu_s: BTreeMap<SandboxId, f64>,
}

impl Machine {
    pub fn new(cores: usize, seed: u64) -> Self {
        let config = SchedulerConfig {
            address: ([127, 0, 0, 1], 1).into(),
            zone: None,
            incarnation: Incarnation(1),
            hosts: vec![HOST],
            seats_per_host: SEATS,
            start_permits: (cores - 1).max(2),
            cloned_languages: Vec::new(),
        };
        let mut machine = Self {
            records: Vec::new(),
            sandboxes_started: 0,
            speed: cores as f64,
            cores: cores as f64,
            now: BOOT,
            rng: StdRng::seed_from_u64(seed),
            scheduler: Scheduler::new(config, BOOT),
            controller: CpuController::new(cores as f64),
            quotas: BTreeMap::new(),
            used_in_round: BTreeMap::new(),
            next_sampling: BOOT,
            serial: 0,
            invokes: BTreeMap::new(),
            starts: BTreeMap::new(),
            cpu_s: BTreeMap::new(),
        };
        let (incarnation, order) = (Some(Incarnation(1)), HostCommand::Fence { call: 1, stamp: BOOT });
        let fence = ToHost { host: HOST, incarnation, partition: PartitionId(0), epoch: Epoch(1), order };
        machine.step(|scheduler, now, out| scheduler.handle(PlacementId(0), fence, now, out));
        machine.beat();
        machine
    }

    pub fn seconds(&self) -> f64 {
        (self.now - BOOT).as_secs_f64()
    }

    pub fn run_until(&mut self, end: f64, traffic: &[Traffic]) {
        while self.seconds() < end {
            let now = self.seconds();
            for stream in traffic.iter().filter(|stream| stream.during.contains(&now)) {
                let mut left = stream.per_s * STEP.as_secs_f64() - self.exponential();
                while left > 0.0 {
                    self.invoke(&stream.version, stream.handler, stream.is_event);
                    left -= self.exponential();
                }
            }
            self.now = self.now + STEP;
            self.compute();
            self.end_what_is_done();
            if self.now >= self.next_sampling {
                self.sample();
            }
            if (self.now - BOOT).as_micros().is_multiple_of(HEARTBEAT.as_micros()) {
                self.beat();
            }
        }
        self.scheduler.assert_consistent();
    }

    /// Those whose handlers have begun.
    pub fn running(&self) -> usize {
        self.invokes.values().filter(|it| it.sandbox.is_some()).count()
    }

    pub fn count(&self, version: &Version, end: End) -> usize {
        self.records.iter().filter(|it| it.version == version.id && it.end == end).count()
    }

    pub fn burst(&mut self, count: usize, version: &Arc<Version>, handler: Handler) {
        (0..count).for_each(|_| self.invoke(version, handler, false));
    }

    pub fn invoke(&mut self, version: &Arc<Version>, mut handler: Handler, is_event: bool) {
        if handler.varies {
            handler.computes *= self.exponential();
        }
        let rank = |seat: &SeatReport| match seat.state {
            SeatState::Idle { version: held, .. } if held == version.id => Some(0),
            SeatState::Starting { version: held } if held == version.id => Some(1),
            SeatState::Empty => Some(2),
            _ => None,
        };
        let seats = self.scheduler.seats(HOST).iter().zip(0..);
        let (_, seat) =
            seats.filter_map(|(it, number)| Some((rank(it)?, number))).min().expect("seats suffice");
        self.serial += 1;
        let lease = Lease {
            epoch: Epoch(1),
            host: HOST,
            incarnation: Incarnation(1),
            seat,
            serial: Serial(self.serial),
            version: version.id,
            claim: Claim { tenant: version.tenant, function: FunctionId(version.id.0), reserved: false },
            allowance: SEATS.into(),
            tenant_limit: SEATS.into(),
            end: self.now + version.timeout() + LEASE_SLACK,
            renew_by: Time(u64::MAX),
        };
        let run = Run {
            ticket: 0,
            lease,
            start: Some(version.clone()),
            budget: version.timeout() + if is_event { LEASE_SLACK } else { Duration::ZERO },
            start_by: if is_event { self.now + LEASE_SLACK } else { Time(u64::MAX) },
            permit_until: None,
            invocation: Invocation::default(),
        };
        let invoke = Invoke {
            run: run.clone(),
            tenant: version.tenant,
            sent: self.now,
            deadline: run.deadline(self.now),
            asked: handler,
            left: handler,
            sandbox: None,
        };
        self.invokes.insert(seat, invoke);
        match self.step(|scheduler, now, out| scheduler.admit(&run, now, out)) {
            Ok(Some(sandbox)) => self.assign(seat, sandbox),
            Ok(None) => {}
            Err(_) => self.record(seat, End::Refused),
        }
    }

    fn exponential(&mut self) -> f64 {
        -(1.0 - self.rng.random::<f64>()).ln()
    }

    /// One step of the kernel's work.
    fn compute(&mut self) {
        let mut threads = BTreeMap::<TenantId, f64>::new();
        self.invokes.values().for_each(|it| *threads.entry(it.tenant).or_default() += it.runnable());
        self.starts.values().for_each(|(tenant, _)| *threads.entry(*tenant).or_default() += 1.0);
        let quota = |tenant| self.quotas.get(tenant).copied().unwrap_or(f64::INFINITY);
        let wanted =
            |(tenant, threads): (_, &f64)| ((threads * self.speed / self.cores).min(quota(tenant)), *tenant);
        let mut wants: Vec<_> = threads.iter().filter(|(_, threads)| **threads > 0.0).map(wanted).collect();
        wants.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut left, mut per_thread) = (self.speed, BTreeMap::new());
        for (served, &(wanted, tenant)) in wants.iter().enumerate() {
            let got = wanted.min(left / (wants.len() - served) as f64);
            left -= got;
            per_thread.insert(tenant, got / threads[&tenant] * STEP.as_secs_f64());
        }
        let mut charge = |id, tenant, needed: &mut f64, threads: f64| {
            let got = needed.min(per_thread[&tenant] * threads);
            *needed -= got;
            *self.cpu_s.entry(id).or_default() += got;
            *self.used_in_round.entry(tenant).or_default() += got;
        };
        self.starts.iter_mut().for_each(|(&id, (tenant, needed))| charge(id, *tenant, needed, 1.0));
        for invoke in self.invokes.values_mut() {
            match (invoke.sandbox, invoke.runnable()) {
                (None, _) => {}
                (Some(id), threads @ 1.0..) => charge(id, invoke.tenant, &mut invoke.left.computes, threads),
                _ if invoke.left.sleeps_first > 0.0 => invoke.left.sleeps_first -= STEP.as_secs_f64(),
                _ => invoke.left.sleeps_last -= STEP.as_secs_f64(),
            }
        }
    }

    fn end_what_is_done(&mut self) {
        let started: Vec<_> = self.starts.extract_if(.., |_, (_, needed)| *needed <= 0.0).collect();
        for (id, _) in started {
            self.step(|scheduler, now, out| {
                scheduler.note_start_cpu(id, Duration::from_secs_f64(START_CPU_S), now);
                scheduler.started(id, Ok(1 << 20), now, out);
            });
        }
        let is_over = |it: &Invoke| it.sandbox.is_some() && (it.is_done() || self.now >= it.deadline);
        let over: Vec<_> = self.invokes.iter().filter(|(_, it)| is_over(it)).map(|(seat, _)| *seat).collect();
        for seat in over {
            let is_done = self.invokes[&seat].is_done();
            self.finish(seat, if is_done { End::Served } else { End::TimedOut });
        }
    }

    fn finish(&mut self, seat: SeatNumber, end: End) {
        let Invoke { run: Run { lease, .. }, sandbox: Some(id), .. } = self.invokes[&seat] else { return };
        let cpu_time = Duration::from_secs_f64(self.cpu_s[&id]);
        self.record(seat, end);
        self.step(|scheduler, now, out| {
            let end = if end == End::TimedOut { RunEnd::TimedOut } else { RunEnd::Reusable };
            scheduler.note_run_cpu(id, || cpu_time, end, now);
            scheduler.finish(&lease, id, end, now, out);
        });
    }

    fn sample(&mut self) {
        let (requests, interval) = self.scheduler.samples_due(self.now);
        self.next_sampling = self.now + interval;
        let runs = self.invokes.values().filter(|_| !requests.is_empty());
        let runnable: BTreeMap<_, _> = runs.filter_map(|it| Some((it.sandbox?, it.runnable()))).collect();
        let sample = |id| RunSample {
            cpu_time: Duration::from_secs_f64(self.cpu_s[&id]),
            runnable_threads: runnable[&id] as usize,
        };
        let samples: Vec<_> = requests.into_iter().map(|it| (it, sample(it.sandbox))).collect();
        self.step(|scheduler, now, out| scheduler.sampled(&samples, now, out));
    }

    fn beat(&mut self) {
        let sample = |(tenant, used): (TenantId, f64)| CpuSample {
            tenant,
            concurrency_limit: SEATS.into(),
            cores: used / HEARTBEAT.as_secs_f64(),
            starts: self.starts.values().filter(|(of, _)| *of == tenant).count() as u32,
        };
        let mut samples: Vec<_> = std::mem::take(&mut self.used_in_round).into_iter().map(sample).collect();
        let idle = (self.speed - samples.iter().map(|it| it.cores).sum::<f64>()).max(0.0);
        samples.retain(|_| self.controller.needs_samples(idle));
        for (tenant, quota) in self.controller.decide(HEARTBEAT, idle, &samples) {
            self.quotas.remove(&tenant);
            self.quotas.extend(quota.map(|quota| (tenant, quota)));
        }
        // As the real sampler does.
        let mut reading = self.controller.reading();
        let used: f64 = reading.tenants.iter().map(|tenant| tenant.used).sum();
        reading.idle = reading.idle.min(self.cores - used).max(0.0);
        self.scheduler.set_cpu(&reading);
        self.step(|scheduler, now, out| scheduler.tick(Duration::ZERO, now, out));
    }

    fn assign(&mut self, seat: SeatNumber, sandbox: SandboxId) {
        let invoke = self.invokes.get_mut(&seat).expect("an invoke waits in that seat");
        invoke.sandbox = Some(sandbox);
        if self.now >= invoke.run.start_by {
            self.finish(seat, End::Refused);
        }
    }

    fn record(&mut self, seat: SeatNumber, end: End) {
        let Invoke { run, sent, asked, .. } = self.invokes.remove(&seat).expect("it is under way");
        let alone = asked.sleeps_first + asked.computes / f64::from(asked.threads) + asked.sleeps_last;
        self.records.push(Record {
            version: run.lease.version,
            sent: (sent - BOOT).as_secs_f64(),
            ended: self.seconds(),
            wait: (self.now - sent).as_secs_f64() - if end == End::Served { alone } else { 0.0 },
            cpu: asked.computes,
            end,
        });
    }

    fn step<T>(&mut self, step: impl FnOnce(&mut Scheduler, Time, &mut Vec<WorkerEffect>) -> T) -> T {
        let mut effects = Vec::new();
        let result = step(&mut self.scheduler, self.now, &mut effects);
        self.obey(effects);
        result
    }

    fn obey(&mut self, effects: Vec<WorkerEffect>) {
        for effect in effects {
            match effect {
                WorkerEffect::Fetch(version) => {
                    self.step(|it, now, out| it.fetched(version.id, Ok(()), now, out))
                }
                WorkerEffect::Start { id, version, .. } => {
                    self.sandboxes_started += 1;
                    self.starts.insert(id, (version.tenant, START_CPU_S));
                }
                WorkerEffect::Destroy(id, _) => _ = self.starts.remove(&id),
                WorkerEffect::Assign(seat, id, _) => self.assign(seat.number, id),
                WorkerEffect::Fail(seat, _) => self.record(seat.number, End::Refused),
                _ => {}
            }
        }
    }
}

impl Invoke {
    fn runnable(&self) -> f64 {
        let is_computing =
            self.sandbox.is_some() && self.left.sleeps_first <= 0.0 && self.left.computes > 0.0;
        if is_computing { self.left.threads.into() } else { 0.0 }
    }

    fn is_done(&self) -> bool {
        self.left.sleeps_first <= 0.0 && self.left.computes <= 0.0 && self.left.sleeps_last <= 0.0
    }
}
