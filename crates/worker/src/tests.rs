//! A worker without its sockets, on the real clock, with fake sandboxes. The scheduler's decisions are tested in
//! `lease`. These test that they are carried out.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lease::Time;
use lease::time::GUARD_GRACE;
use model::*;
use protocol::*;
use scheduler::{MemoryReading, StartError};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::*;
use crate::backend::{CodeSource, Logs, Monitor, Readings, Sandbox, Starts, Template};
use crate::permits::PermitRequests;

const HOST: HostId = HostId(7);
const OWNER: PlacementId = PlacementId(0);
const AMPLE: Duration = Duration::from_secs(60);
const BRIEF: Duration = Duration::from_millis(100);

struct Fake {
    code_arrives: Semaphore,
    init_ends: Semaphore,
    starts: Cell<u64>,
    guard_fires_at: Cell<Option<Time>>,
    /// Reported until the sandboxes have been measured.
    shortfall: Cell<i64>,
    /// The sandboxes numbered up to this have died.
    dead_up_to: Arc<AtomicU64>,
}

/// It answers with its number, after as many milliseconds as the payload says.
#[derive(Clone)]
struct FakeSandbox {
    number: u64,
    has_timed_out: bool,
    dead_up_to: Arc<AtomicU64>,
}

impl Backend for Fake {
    fn set_guard(&self, time: Option<Time>) {
        self.guard_fires_at.set(time);
    }
}

impl CodeSource for Fake {
    type Code = ();

    async fn fetch(&self, _: &Arc<Version>) -> Result<(), Refusal> {
        self.code_arrives.acquire().await.map(drop).map_err(|_| Refusal::CodeUnavailable)
    }
}

impl Starts for Fake {
    type Template = FakeSandbox;
    type Sandbox = FakeSandbox;
    type Monitor = FakeSandbox;

    async fn start(
        &self,
        _: &Arc<Version>,
        (): (),
        _: Option<&FakeSandbox>,
        _: Option<model::RequestId>,
        on_init: impl FnOnce(FakeSandbox),
    ) -> Result<FakeSandbox, StartError> {
        self.starts.update(|starts| starts + 1);
        let sandbox = FakeSandbox {
            number: self.starts.get(),
            has_timed_out: false,
            dead_up_to: self.dead_up_to.clone(),
        };
        on_init(sandbox.clone());
        drop(self.init_ends.acquire().await);
        Ok(sandbox)
    }

    async fn build_template(
        &self,
        _: &Arc<Version>,
        (): (),
        _: Option<model::RequestId>,
        _: impl FnOnce(FakeSandbox),
    ) -> Result<FakeSandbox, StartError> {
        unreachable!("no version here has a template")
    }
}

impl Logs for Fake {}

impl Readings for Fake {
    fn cores(&self) -> usize {
        1
    }

    fn start_permits(&self) -> usize {
        1
    }

    fn memory(&self, _: u64, accounted: Option<u64>) -> Option<MemoryReading> {
        let shortfall = if accounted.is_some() { self.shortfall.take() } else { self.shortfall.get() };
        let free = if shortfall > 0 { -shortfall } else { 1000 };
        let capacity = accounted.unwrap_or(0).saturating_add_signed(free);
        Some(MemoryReading { budget: 1000, capacity, free, ..Default::default() })
    }
}

impl Sandbox for FakeSandbox {
    type Monitor = Self;

    async fn invoke(&mut self, invocation: &Invocation, deadlines: sandbox::Deadlines) -> sandbox::RunResult {
        let takes = Duration::from_millis(str::from_utf8(&invocation.payload).unwrap().parse().unwrap());
        let allowed = Time::from(deadlines.end) - now();
        self.has_timed_out = timeout(allowed, sleep(takes)).await.is_err();
        if self.has_timed_out {
            return sandbox::RunResult::billed_in_full(
                Outcome::timed_out(invocation.request_id, 1).after(allowed),
                allowed,
            );
        }
        sandbox::RunResult::billed_in_full(Outcome::success(self.number.to_string().into()), takes)
    }

    fn is_usable(&mut self) -> bool {
        !self.has_timed_out && Template::is_usable(self)
    }

    fn monitor(&self) -> Self {
        self.clone()
    }
}

impl Template for FakeSandbox {
    type Monitor = Self;

    fn is_usable(&self) -> bool {
        self.number > self.dead_up_to.load(Ordering::Relaxed)
    }

    fn monitor(&self) -> Self {
        self.clone()
    }
}

impl Monitor for FakeSandbox {
    fn memory_bytes(&self) -> u64 {
        10
    }

    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn kill(&self) {}
}

struct Rig {
    worker: Rc<Worker<Fake>>,
    heard: Rc<RefCell<Vec<FromHost>>>,
    incarnation: Incarnation,
    serial: Cell<u64>,
}

async fn with_admitted_worker(test: impl AsyncFnOnce(Rig)) {
    let address = ([127, 0, 0, 1], 1).into();
    let node = Node {
        name: "worker".into(),
        role: Role::Worker,
        machine: "here".into(),
        address,
        zone: None,
        peer_address: None,
        metrics: address,
        hosts: vec![HostSpec { id: HOST, partition: PartitionId(0) }],
    };
    let backend = Fake {
        code_arrives: Semaphore::new(1),
        init_ends: Semaphore::new(1),
        starts: Cell::default(),
        guard_fires_at: Cell::default(),
        shortfall: Cell::default(),
        dead_up_to: Arc::default(),
    };
    let worker = Worker::new(&node, &Settings::default(), backend);
    let heard = Rc::<RefCell<Vec<FromHost>>>::default();
    let record = heard.clone();
    let outbox = move |message: &FromWorker| {
        if let FromWorker::Host(message) = message {
            record.borrow_mut().push(message.clone());
        }
    };
    worker.state.borrow_mut().placements.insert(OWNER, Box::new(outbox));
    worker.schedule(|scheduler, now, out| scheduler.tick(Duration::ZERO, now, out));
    let incarnation = heard.borrow()[0].incarnation;
    let order = HostCommand::Fence { call: 1, stamp: Time(1) };
    let fence = ToHost {
        host: HOST,
        incarnation: Some(incarnation),
        partition: PartitionId(0),
        epoch: Epoch(1),
        order,
    };
    worker.schedule(|scheduler, now, out| scheduler.handle(OWNER, fence, now, out));
    let story = async {
        worker.start_upkeep();
        test(Rig { worker, heard, incarnation, serial: Cell::new(0) }).await
    };
    timeout(AMPLE, story).await.expect("the test is stuck");
}

impl Rig {
    fn lease(&self, seat: SeatNumber, version: u64, takes: Duration, budget: Duration) -> Box<Run> {
        self.serial.set(self.serial.get() + 1);
        let lease = Lease {
            epoch: Epoch(1),
            host: HOST,
            incarnation: self.incarnation,
            seat,
            serial: Serial(self.serial.get()),
            version: VersionId(version),
            claim: Claim { tenant: TenantId(0), function: FunctionId(1), reserved: false },
            allowance: 100,
            tenant_limit: 100,
            end: now() + AMPLE,
            renew_by: now() + AMPLE,
        };
        let invocation = Invocation { payload: takes.as_millis().to_string().into(), ..Default::default() };
        let start = Some(Arc::new(Version { id: lease.version, timeout_s: 1, ..Version::default() }));
        Box::new(Run { ticket: 0, lease, start, budget, start_by: lease.end, permit_until: None, invocation })
    }

    fn begin(&self, run: Box<Run>) -> impl Future<Output = Reply> + use<> {
        self.worker.begin(run, None, None, Rc::new(PermitRequests::new(|_| {})))
    }

    fn renew(&self, until: Time) {
        let ack = ToHost {
            host: HOST,
            incarnation: Some(self.incarnation),
            partition: PartitionId(0),
            epoch: Epoch(1),
            order: HostCommand::Ack { stamp: Time(1), would_be_charged: true, renewed_until: Some(until) },
        };
        self.worker.schedule(|scheduler, now, out| scheduler.handle(OWNER, ack, now, out));
    }

    /// Says which sandbox answered.
    async fn invoke(&self, seat: SeatNumber, version: u64) -> u64 {
        match self.begin(self.lease(seat, version, Duration::ZERO, AMPLE)).await {
            Reply::Done(_, outcome) => str::from_utf8(&outcome.payload).unwrap().parse().unwrap(),
            other => panic!("{other:?}"),
        }
    }

    /// What the owner was last told of the seat.
    fn holds(&self, seat: SeatNumber) -> Holding {
        let freed = |message: &FromHost| match message.news {
            HostEvent::Free { seat: freed, holds, .. } if freed == seat => Some(holds),
            _ => None,
        };
        self.heard.borrow().iter().rev().find_map(freed).expect("the seat was never freed")
    }
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(1)).await;
    }
}

fn timeout_in(reply: &Reply) -> Option<Timeout> {
    if let Reply::Done(_, outcome) = reply { outcome.timeout } else { None }
}

#[tokio::test(flavor = "local")]
async fn a_sandbox_is_reused_for_its_own_version_only() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        assert_eq!(rig.invoke(0, 1).await, first);
        assert_ne!(rig.invoke(0, 2).await, first);
        assert!(matches!(rig.holds(0), Holding::Idle { version: VersionId(2), .. }));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn a_run_is_killed_at_its_deadline_and_its_sandbox_replaced() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        rig.heard.borrow_mut().clear();
        let reply = rig.begin(rig.lease(0, 1, AMPLE * 2, BRIEF * 5)).await;
        assert!(matches!(timeout_in(&reply), Some(Timeout::InHandler { .. })), "{reply:?}");

        // A timeout is answered before its seat is free.
        until(|| rig.heard.borrow().iter().any(|it| matches!(it.news, HostEvent::Free { .. }))).await;
        until(|| matches!(rig.holds(0), Holding::Idle { .. })).await;
        assert_ne!(rig.invoke(0, 1).await, first);
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn a_run_that_is_read_after_its_callers_deadline_never_begins() {
    with_admitted_worker(async |rig| {
        rig.invoke(0, 1).await;
        let run = Box::new(Run { start_by: now(), ..*rig.lease(0, 1, Duration::ZERO, AMPLE) });

        assert_eq!(rig.begin(run).await, Reply::Refused(0, Refusal::Expired));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn the_guard_is_set_while_a_run_lives_and_only_then() {
    with_admitted_worker(async |rig| {
        let run = rig.lease(0, 1, BRIEF * 5, AMPLE);
        let (end, guard) = (run.lease.end, &rig.worker.backend.guard_fires_at);
        let reply = spawn_local(rig.begin(run));

        until(|| guard.get().is_some()).await;
        assert!((end..=end + GUARD_GRACE).contains(&guard.get().unwrap()));

        reply.await.unwrap();
        until(|| guard.get().is_none()).await;
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn a_lease_that_has_lapsed_does_not_start() {
    with_admitted_worker(async |rig| {
        let mut run = rig.lease(0, 1, Duration::ZERO, AMPLE);
        run.lease.renew_by = now();

        assert_eq!(rig.begin(run).await, Reply::Refused(0, Refusal::Expired));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn a_renewal_that_is_just_too_late_leaves_a_lapsed_run_its_time_to_die() {
    with_admitted_worker(async |rig| {
        let mut run = rig.lease(0, 1, AMPLE, AMPLE);
        let (lapse, guard) = (now() + BRIEF * 15, &rig.worker.backend.guard_fires_at);
        rig.renew(lapse);
        run.lease.renew_by = now() + BRIEF;
        spawn_local(rig.begin(run));
        until(|| now() > lapse).await;

        rig.renew(now() + AMPLE);
        rig.worker.tend_watchdog();

        // The guard may kill every sandbox of the worker, so it must not fire while this one is being killed.
        assert!(guard.get() > Some(lapse + GUARD_GRACE / 2));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn an_init_that_outlasts_its_invoke_serves_the_next() {
    with_admitted_worker(async |rig| {
        let slow_init = rig.worker.backend.init_ends.acquire().await;
        let reply = rig.begin(rig.lease(0, 1, Duration::ZERO, Duration::from_secs(1))).await;
        assert_eq!(
            (timeout_in(&reply), rig.holds(0)),
            (Some(Timeout::InInit), Holding::Starting(VersionId(1)))
        );

        drop(slow_init);

        rig.invoke(0, 1).await;
        assert_eq!(rig.worker.backend.starts.get(), 1);
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn an_init_that_uses_no_cpu_lets_the_next_start_begin() {
    with_admitted_worker(async |rig| {
        let _blocked = rig.worker.backend.init_ends.acquire().await;
        for seat in 0..3 {
            spawn_local(rig.begin(rig.lease(seat, 1, Duration::ZERO, AMPLE)));
        }
        until(|| rig.worker.backend.starts.get() == 3).await;
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn code_that_does_not_arrive_is_not_blamed_on_the_function() {
    with_admitted_worker(async |rig| {
        let _store_is_down = rig.worker.backend.code_arrives.acquire().await;
        let reply = rig.begin(rig.lease(0, 1, Duration::ZERO, BRIEF)).await;
        assert_eq!((reply, rig.holds(0)), (Reply::Refused(0, Refusal::CodeUnavailable), Holding::Nothing));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn an_invoke_whose_sandbox_died_while_idle_gets_a_new_one() {
    with_admitted_worker(async |rig| {
        let first = rig.invoke(0, 1).await;
        rig.worker.backend.dead_up_to.store(first, Ordering::Relaxed);
        let second = rig.invoke(0, 1).await;
        assert_ne!(second, first);

        rig.worker.backend.dead_up_to.store(second, Ordering::Relaxed);
        until(|| rig.holds(0) == Holding::Nothing).await;
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn short_of_memory_the_longest_idle_goes_first() {
    with_admitted_worker(async |rig| {
        for (seat, version) in [(0, 1), (1, 2), (0, 1)] {
            rig.invoke(seat, version).await;
            sleep(Duration::from_millis(1)).await;
        }

        rig.worker.backend.shortfall.set(1);

        until(|| rig.holds(1) == Holding::Nothing).await;
        assert!(matches!(rig.holds(0), Holding::Idle { .. }));
    })
    .await;
}

#[tokio::test(flavor = "local")]
async fn a_run_whose_permit_has_expired_begins_only_if_its_caller_renews_it() {
    with_admitted_worker(async |rig| {
        for answer in [Some(true), Some(false), None] {
            let run = Box::new(Run { permit_until: Some(now()), ..*rig.lease(0, 1, Duration::ZERO, AMPLE) });
            let (link, mut requests) = tokio::sync::mpsc::unbounded_channel();
            let permits = Rc::new(PermitRequests::new(move |_| _ = link.send(())));
            let reply = rig.worker.begin(run, None, None, permits.clone());
            spawn_local(async move {
                while requests.recv().await.is_some() {
                    answer.map_or_else(|| permits.close(), |is_renewed| permits.answer(0, is_renewed));
                }
            });

            assert_eq!(matches!(reply.await, Reply::Done(..)), answer == Some(true));
        }
    })
    .await;
}
